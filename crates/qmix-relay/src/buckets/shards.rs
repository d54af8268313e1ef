//! Serves this member's shards of the newest batches, and encodes each one once for all its readers.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use qmix_protocol::certificate::BatchCertificate;
use qmix_protocol::context::encode;
use qmix_protocol::ids::BucketIndex;
use qmix_protocol::mailbox::{PartShard, ShardQuery};
use qmix_protocol::{BatchNumber, MemberIndex};
use tokio::sync::OnceCell;

use super::BucketStore;
use super::outputs::OutputFile;
use super::read::ReadSlot;

/// A reader that is further behind gets no shards, and reads pages instead.
const SERVED_BATCH_COUNT: u64 = 3;

/// An encoded `Option<PartShard>`.
type CachedReply = Arc<OnceCell<Vec<u8>>>;
/// The key is a bucket and a part index.
type BatchReplies = HashMap<(BucketIndex, u32), CachedReply>;

/// Has only parts with entries, so its size is at most that of one shard of each served output.
pub(super) struct ShardCache {
    member: MemberIndex,
    batches: parking_lot::Mutex<BTreeMap<BatchNumber, BatchReplies>>,
}

impl ShardCache {
    pub fn new(member: MemberIndex) -> Self {
        Self { member, batches: Default::default() }
    }

    fn get_reply(&self, query: ShardQuery, first_served_batch: BatchNumber) -> CachedReply {
        let mut batches = self.batches.lock();
        batches.retain(|&batch, _| batch >= first_served_batch);
        let replies = batches.entry(query.batch).or_default();
        replies.entry((query.bucket, query.part_index)).or_default().clone()
    }
}

impl BucketStore {
    /// Returns an encoded `Option<PartShard>`.
    pub(super) async fn read_shard(
        self: &Arc<Self>,
        query: ShardQuery,
    ) -> anyhow::Result<(Vec<u8>, ReadSlot)> {
        self.wait_until_served(query.batch, query.wait_ms).await;
        let first_served_batch =
            BatchNumber(self.served_batch.borrow().0.saturating_sub(SERVED_BATCH_COUNT - 1));
        let first_page_index = query.get_page_range(&self.group.committee).start;
        let certified_output = self.lock_state().get_certified_output(query.batch);
        let Some((output, certificate)) =
            certified_output.filter(|_| query.batch >= first_served_batch)
        else {
            return Ok((encode(&None::<PartShard>), None));
        };
        // Without entries, nothing is read from the file.
        let location = output.table.locate_page(query.bucket, first_page_index);
        if location.is_none_or(|location| location.byte_range.is_empty()) {
            return Ok((self.encode_shard(&output, &certificate, query), None));
        }
        let cached_reply = self.shard_cache.get_reply(query, first_served_batch);
        let build_reply = || {
            self.run_in_pool(&self.read_threads, move |store| {
                let read = || store.encode_shard(&output, &certificate, query);
                Ok(store.file_reads.run_operation(read))
            })
        };
        let reply = cached_reply.get_or_try_init(build_reply).await?;
        let slot = self.local_read_slots.clone().acquire_owned().await?;
        Ok((reply.clone(), Some(slot.into())))
    }

    /// The reply is `None` if the file is damaged or removed. Damage is reported when the file expires.
    fn encode_shard(
        &self,
        output: &OutputFile,
        certificate: &BatchCertificate,
        query: ShardQuery,
    ) -> Vec<u8> {
        let (committee, member) = (&self.group.committee, self.shard_cache.member);
        let read_page = |index| output.read_page(certificate, query.bucket, index).transpose();
        let pages: anyhow::Result<_> =
            query.get_page_range(committee).map_while(read_page).collect();
        encode(&pages.ok().and_then(|pages| PartShard::encode(committee, member, pages)))
    }
}
