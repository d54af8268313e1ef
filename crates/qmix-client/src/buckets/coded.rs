//! Reads large batches as shards from all members, while the reader is current.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use qmix_protocol::BatchNumber;
use qmix_protocol::ids::BucketIndex;
use qmix_protocol::mailbox::{
    CODED_BATCH_COUNT, LARGE_BATCH_PACKET_COUNT, MAX_WAIT_MS, PartDecoder, PartShard, ShardQuery,
    VerifiedPage, get_part_page_count,
};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::ExitGroup;
use super::latencies::MIN_HEDGE_DELAY;
use super::progress::ByteCounts;
use super::reader::PREFETCH_FACTOR;
use crate::threads::run_computation;

/// A certified part is given up if, in this time, fewer than 2f+1 members have sent a shard or a part
/// of one. That takes more than f members that are faulty, behind or unreachable.
pub const SHARD_TIMEOUT: Duration = MIN_HEDGE_DELAY;
/// Members that send slowly extend the wait to at most this many timeouts.
const MAX_TIMEOUT_COUNT: u32 = 8;
/// After a part was given up, this many batches are read from single members.
const SUSPENDED_BATCH_COUNT: u64 = 16;
/// Shards are requested for this many batches, because two can be certified within one round trip.
const REQUESTED_BATCH_COUNT: u64 = 2;
/// Limit on the parts of one batch that are requested and not consumed.
const MAX_REQUESTED_PART_COUNT: u32 = 4;

/// Each request is for a batch and a part index. Dropping it cancels it.
type PartRequests = BTreeMap<(BatchNumber, u32), AbortOnDropHandle<Option<Vec<VerifiedPage>>>>;

/// Its requests depend only on certified sizes and on the members' replies, never on the tips.
pub(super) struct CodedReader {
    group: Arc<ExitGroup>,
    bucket: BucketIndex,
    /// Shards are read from this batch on, and up to `last_batch`.
    first_batch: BatchNumber,
    last_batch: BatchNumber,
    /// The number of parts that are requested for a batch whose size is unknown.
    expected_part_count: u32,
    requests: PartRequests,
}

impl CodedReader {
    pub fn new(group: Arc<ExitGroup>, bucket: BucketIndex) -> Self {
        Self {
            group,
            bucket,
            first_batch: BatchNumber(1),
            last_batch: BatchNumber(0),
            expected_part_count: 1,
            requests: PartRequests::new(),
        }
    }

    /// Takes the sizes of the latest batch that has been read from `page`, which belongs to it.
    pub fn record_page(&mut self, page: &VerifiedPage) {
        let batch = page.page().get_batch();
        if page.page().certificate.statement.packet_count >= LARGE_BATCH_PACKET_COUNT {
            self.last_batch = BatchNumber(batch.0.saturating_add(CODED_BATCH_COUNT));
        }
        let page_count = page.page_count().saturating_mul(PREFETCH_FACTOR as u32);
        self.expected_part_count = self.count_parts(page_count).min(MAX_REQUESTED_PART_COUNT);
    }

    fn count_parts(&self, page_count: u32) -> u32 {
        page_count.div_ceil(get_part_page_count(&self.group.committee))
    }

    /// Returns whether `batch`, which is the reader's next one, is to be read from shards.
    pub fn is_coded(&self, batch: BatchNumber) -> bool {
        (self.first_batch..=self.last_batch).contains(&batch)
            && self.group.get_latest_batch().0 < batch.0 + REQUESTED_BATCH_COUNT
    }

    /// Returns the part of `batch` that starts at `page_index`, or `None` if the batch must be read
    /// from single members from there on. `page_count` is the batch's, or 1 while that is unknown.
    pub async fn read_part(
        &mut self,
        batch: BatchNumber,
        page_index: u32,
        page_count: u32,
    ) -> Option<Vec<VerifiedPage>> {
        let part_index = self.count_parts(page_index);
        if part_index == 0 {
            self.requests = self.requests.split_off(&(batch, 0));
            if !self.is_coded(batch) {
                return None;
            }
            for number in (batch.0..=self.last_batch.0).take(REQUESTED_BATCH_COUNT as usize) {
                self.request_parts(BatchNumber(number), 0..self.expected_part_count);
            }
        }
        let end_index = self.count_parts(page_count).min(part_index + MAX_REQUESTED_PART_COUNT);
        self.request_parts(batch, part_index..end_index);
        let pages = self.requests.remove(&(batch, part_index))?.await.ok().flatten();
        if let Some(pages) = &pages {
            self.record_page(&pages[0]);
        } else {
            self.requests.clear();
            // Without a certificate, the long polls have expired on an idle cascade.
            match self.group.get_latest_batch() < batch {
                true => self.last_batch = BatchNumber(0),
                false => self.first_batch = BatchNumber(batch.0 + SUSPENDED_BATCH_COUNT),
            }
        }
        pages
    }

    fn request_parts(&mut self, batch: BatchNumber, part_indexes: std::ops::Range<u32>) {
        for part_index in part_indexes {
            let query = ShardQuery { bucket: self.bucket, batch, part_index, wait_ms: MAX_WAIT_MS };
            let start_request = || tokio::spawn(fetch_part(self.group.clone(), query));
            (self.requests.entry((batch, part_index)))
                .or_insert_with(|| AbortOnDropHandle::new(start_request()));
        }
    }
}

/// Returns `None` once fewer than 2f+1 members can be expected to send their shards.
async fn fetch_part(group: Arc<ExitGroup>, query: ShardQuery) -> Option<Vec<VerifiedPage>> {
    let (group, committee) = (&*group, group.committee.clone());
    let request_shard = |member| async move {
        let reply = group.post::<Option<PartShard>>(member, "shard", &query).await;
        (member, reply.ok().flatten())
    };
    let mut unanswered_members = committee.members();
    let mut replies: FuturesUnordered<_> = unanswered_members.iter().map(request_shard).collect();
    let mut decoder = PartDecoder::new(query);
    let wait_for_certificate = async {
        let max_wait = Duration::from_millis(query.wait_ms.into());
        timeout(max_wait, group.wait_until_certified(query.batch)).await.ok();
    };
    let mut timer = wait_for_certificate.boxed();
    let (mut byte_counts, mut timeout_count) = (ByteCounts::new(group), 0);
    while decoder.count_shards() + unanswered_members.len() >= committee.quorum_size() {
        tokio::select! {
            biased;
            reply = replies.next() => {
                let (member, reply) = reply?;
                unanswered_members.remove(member);
                let Some(reply) = reply else { continue };
                let (is_costly, committee) = (decoder.is_next_shard_costly(&committee), committee.clone());
                let insert_shard = move || (decoder.insert_shard(&committee, member, reply), decoder);
                let pages;
                (pages, decoder) = if is_costly { run_computation(insert_shard).await } else { insert_shard() };
                if decoder.is_certified() {
                    group.record_certified_batch(query.batch);
                }
                if pages.is_some() {
                    return pages;
                }
            }
            () = &mut timer => {
                let sending_members = byte_counts.take_sending_members(group, unanswered_members);
                let has_quorum = decoder.count_shards() + sending_members.len() >= committee.quorum_size();
                // The first expiry only marks the certificate, from which the timeouts count.
                if timeout_count > 0 && !has_quorum || timeout_count == MAX_TIMEOUT_COUNT {
                    return None;
                }
                timeout_count += 1;
                timer = Box::pin(sleep(SHARD_TIMEOUT));
            }
        }
    }
    None
}
