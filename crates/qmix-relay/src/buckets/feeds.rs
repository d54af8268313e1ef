//! Pushes this member's shards of each new batch, and encodes each one once for all its readers.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures_util::{Stream, stream};
use qmix_protocol::certificate::BatchCertificate;
use qmix_protocol::ids::BucketIndex;
use qmix_protocol::mailbox::{FeedCode, FeedQuery, MAX_WAIT_MS, PartId, PartShard};
use qmix_protocol::{BatchNumber, MemberIndex};
use tokio::sync::{OnceCell, watch};
use tokio::time::timeout;

use super::BucketStore;
use super::outputs::OutputFile;

/// The feed of a reader that is further behind ends, and the reader requests pages instead.
const SERVED_BATCH_COUNT: u64 = 3;
/// A feed ends after this long without a batch.
const IDLE_TIMEOUT: Duration = Duration::from_millis(MAX_WAIT_MS as u64);

/// Has `None` if the output file is damaged or removed.
type CachedFrame = Arc<OnceCell<Option<Bytes>>>;
/// The key's number is the part index.
type BatchFrames = HashMap<(BucketIndex, FeedCode, u32), CachedFrame>;

/// Has only parts with entries, so its size is at most that of a copy and a shard of each served output.
pub(super) struct FrameCache {
    member: MemberIndex,
    batches: parking_lot::Mutex<BTreeMap<BatchNumber, BatchFrames>>,
}

impl FrameCache {
    pub fn new(member: MemberIndex) -> Self {
        Self { member, batches: Default::default() }
    }

    fn get_frame(&self, query: FeedQuery, id: PartId, first_batch: BatchNumber) -> CachedFrame {
        let mut batches = self.batches.lock();
        batches.retain(|&batch, _| batch >= first_batch);
        batches
            .entry(id.0)
            .or_default()
            .entry((query.bucket, query.code, id.1))
            .or_default()
            .clone()
    }
}

/// Does not keep its store open.
struct Feed {
    store: Weak<BucketStore>,
    served_batch: watch::Receiver<BatchNumber>,
    query: FeedQuery,
    next_id: PartId,
}

impl Feed {
    /// Returns `None` if this member cannot send the next part.
    async fn read_frame(mut self) -> Option<(Bytes, Self)> {
        let (query, id @ (batch, part_index)) = (self.query, self.next_id);
        let arrival = self.served_batch.wait_for(|&served_batch| served_batch >= batch);
        let served_batch = *timeout(IDLE_TIMEOUT, arrival).await.ok()?.ok()?;
        let first_batch = BatchNumber(served_batch.0.saturating_sub(SERVED_BATCH_COUNT - 1));
        let store = self.store.upgrade().filter(|_| batch >= first_batch)?;
        let (output, certificate) = store.lock_state().get_certified_output(batch)?;
        let page_range = query.code.get_page_range(&store.group.committee, part_index);
        let location = output.table.locate_page(query.bucket, page_range.start)?;
        self.next_id = match page_range.end < location.page_count {
            true => (batch, part_index + 1),
            false => (batch.next(), 0),
        };
        // Without entries, nothing is read from the file.
        if location.byte_range.is_empty() {
            return Some((store.encode_frame(&output, &certificate, query, part_index)?, self));
        }
        let build_frame = || {
            store.run_in_pool(&store.read_threads, move |store| {
                let read = || store.encode_frame(&output, &certificate, query, part_index);
                Ok(store.file_reads.run_operation(read))
            })
        };
        let cached_frame = store.frame_cache.get_frame(query, id, first_batch);
        Some((cached_frame.get_or_try_init(build_frame).await.ok()?.clone()?, self))
    }
}

impl BucketStore {
    /// Yields one frame for each part, in order and without a gap.
    pub(super) fn open_feed(
        self: &Arc<Self>,
        query: FeedQuery,
    ) -> impl Stream<Item = Bytes> + use<> {
        let (store, served_batch) = (Arc::downgrade(self), self.served_batch.subscribe());
        let feed = Feed { store, served_batch, query, next_id: (query.first_batch, 0) };
        stream::unfold(feed, Feed::read_frame)
    }

    /// Returns `None` if the file is damaged or removed. Damage is reported when the file expires.
    fn encode_frame(
        &self,
        output: &OutputFile,
        certificate: &BatchCertificate,
        FeedQuery { bucket, code, .. }: FeedQuery,
        part_index: u32,
    ) -> Option<Bytes> {
        let (committee, member) = (&self.group.committee, self.frame_cache.member);
        let read_page = |index| output.read_page(certificate, bucket, index).transpose();
        let pages: anyhow::Result<_> =
            code.get_page_range(committee, part_index).map_while(read_page).collect();
        Some(PartShard::encode(committee, code, member, part_index, pages.ok()?)?.encode_frame())
    }
}
