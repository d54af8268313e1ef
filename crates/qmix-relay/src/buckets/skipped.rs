//! Acknowledged pages that 2f peers have deleted.
//!
//! The other f peers may be their last holders and merely slow, or they may be down or cheating. So a
//! refill skips such pages, and each peer is then asked for them separately until it answers. The
//! store's recovery waits for a peer until the fault timeout, and its answer to an inbox without limit,
//! unless the `settled_floors` cover the pages.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use qmix_client::buckets::MIN_HEDGE_DELAY;
use qmix_protocol::ids::BucketIndex;
use qmix_protocol::mailbox::{REFILL_WAIT_MS, ReadQuery, ReadReply};
use qmix_protocol::{BatchNumber, MemberIndex, MemberSet};
use tokio::time::{sleep, timeout};

use super::BucketStore;
use super::refill::{Purpose, run_concurrently};
use super::state::{BucketRange, Floors};

#[derive(Default)]
struct PeerQueue {
    ranges: BTreeSet<(BucketRange, Purpose)>,
    /// The time of the first request since the queue was last empty.
    start_time: Option<Instant>,
}

/// For each peer, the skipped ranges that it has neither served nor denied. No queue is empty.
#[derive(Default)]
pub struct SkippedRanges(BTreeMap<MemberIndex, PeerQueue>);

impl SkippedRanges {
    /// Returns the last batch below all ranges of the peers that have had less than `fault_timeout`.
    pub fn find_settled_batch(&self, fault_timeout: Duration) -> Option<BatchNumber> {
        let is_awaited =
            |queue: &&PeerQueue| queue.start_time.is_none_or(|time| time.elapsed() < fault_timeout);
        let ranges = self.0.values().filter(is_awaited).flat_map(|queue| &queue.ranges);
        ranges.map(|(range, _)| range.first_batch.previous().unwrap_or_default()).min()
    }

    /// Returns the last batch of `bucket` before `peer_count` peers may hold one from `first_batch` on.
    pub fn find_denied_batch(
        &self,
        bucket: BucketIndex,
        first_batch: BatchNumber,
        peer_count: usize,
    ) -> Option<BatchNumber> {
        let find_pending_batch = |queue: &PeerQueue| {
            let start =
                BucketRange { bucket, first_batch: BatchNumber(0), last_batch: BatchNumber(0) };
            let ranges = queue.ranges.range((start, Purpose::Delivery)..).map(|(range, _)| range);
            let mut ranges = ranges.take_while(|range| range.bucket == bucket);
            Some(ranges.find(|range| range.last_batch >= first_batch)?.first_batch)
        };
        let mut batches = Vec::from_iter(self.0.values().filter_map(find_pending_batch));
        batches.sort();
        Some(batches.get(peer_count.saturating_sub(1))?.previous().unwrap_or_default())
    }

    fn start_requests(&mut self, peer: MemberIndex) -> Vec<(BucketRange, Purpose)> {
        let Some(queue) = self.0.get_mut(&peer) else { return Vec::new() };
        queue.start_time.get_or_insert_with(Instant::now);
        queue.ranges.iter().copied().collect()
    }

    fn remove_range(&mut self, peer: MemberIndex, item: (BucketRange, Purpose)) {
        if let Some(queue) = self.0.get_mut(&peer) {
            queue.ranges.remove(&item);
        }
        self.0.retain(|_, queue| !queue.ranges.is_empty());
    }
}

impl BucketStore {
    /// Returns the batch up to which no refill will add an acknowledged page that `query` asks for. If f+1
    /// honest members had the page, f peers still do, and so never deny it.
    pub(super) fn find_unrefillable_batch(&self, query: &ReadQuery) -> BatchNumber {
        let (state, fault_count) = (self.lock_state(), self.group.committee.fault_count());
        let refilled_batch = state.find_refilled_batch(self.limits.get_fault_timeout());
        let denied_batch =
            state.skipped_ranges.find_denied_batch(query.bucket, query.batch, fault_count);
        let denied_batch =
            denied_batch.map(|batch| batch.max(state.settled_floors.get(query.bucket)));
        let expired_batch = state.expired_floors.get(&query.bucket).copied().unwrap_or_default();
        denied_batch.map_or(refilled_batch, |batch| batch.min(refilled_batch)).max(expired_batch)
    }

    /// Returns `batch`, or the one before the first stored page of `bucket` if that is lower.
    fn limit_to_absent_prefix(
        &self,
        bucket: BucketIndex,
        batch: BatchNumber,
    ) -> Result<BatchNumber> {
        let stored_batch = self.find_stored_batch(bucket, BatchNumber(0))?;
        Ok(stored_batch.map_or(batch, |stored| batch.min(stored.previous().unwrap_or_default())))
    }

    /// Sets the settled floors to `saved`, or derives them from the `floors` of an earlier release. Blocks.
    pub(super) fn restore_settled_floors(
        &self,
        saved: Option<Floors>,
        floors: Floors,
    ) -> Result<()> {
        let settled_floors = saved.map_or_else(|| self.derive_settled_floors(floors), Ok)?;
        self.lock_state().settled_floors = settled_floors;
        Ok(())
    }

    /// An earlier release took the absence of any page up to `floors` for final. The result stays below
    /// the stored pages, whose loss must not count as a deletion.
    fn derive_settled_floors(&self, mut floors: Floors) -> Result<Floors> {
        for (bucket, floor) in (0..).map(BucketIndex).zip(&mut floors.listed) {
            *floor = self.limit_to_absent_prefix(bucket, *floor)?;
        }
        let unlisted_bucket = BucketIndex(floors.listed.len() as u32);
        floors.unlisted = self.limit_to_absent_prefix(unlisted_bucket, floors.unlisted)?;
        Ok(floors)
    }

    /// Settles the batches that the store has reported as deleted, before it refills them. Blocks.
    pub(super) fn settle_expired_batches(&self) -> Result<()> {
        let (expired_batch, floors) =
            (self.find_expired_batch()?, self.lock_state().floors.clone());
        for (bucket, floor) in (0..).map(BucketIndex).zip(floors.listed) {
            let batch = self.limit_to_absent_prefix(bucket, floor.min(expired_batch))?;
            self.lock_state().settled_floors.raise_floor(bucket, batch);
        }
        Ok(())
    }

    pub(super) fn queue_skipped_range(&self, range: BucketRange, purpose: Purpose) {
        let mut state = self.lock_state();
        state.require_batch(range.last_batch);
        for peer in self.peers.iter() {
            state.skipped_ranges.0.entry(peer).or_default().ranges.insert((range, purpose));
        }
    }

    /// Queues the start of `range` that 2f peers have deleted, and returns its last batch. A download
    /// would take any page that arrives, so a cheater that keeps expired batches could prolong it, and
    /// fill the space before the recent ones arrive.
    pub(super) async fn skip_deleted_prefix(&self, range: BucketRange) -> Option<BatchNumber> {
        let (bucket, batch) = (range.bucket, range.first_batch);
        let query =
            ReadQuery { bucket, batch, page_index: 0, batch_count: 1, wait_ms: REFILL_WAIT_MS };
        let request_deletion = async |peer| match self.query_peer(peer, "read", &query).await? {
            ReadReply::DeletedThrough(last_batch) if last_batch >= batch => Some(last_batch),
            _ => None,
        };
        let mut requests = FuturesUnordered::from_iter(self.peers.iter().map(request_deletion));
        let quorum = 2 * self.group.committee.fault_count();
        let mut deletions = Vec::new();
        while deletions.len() < quorum {
            if deletions.len() + requests.len() < quorum {
                return None;
            }
            deletions.extend(requests.next().await?);
        }
        // The first answers may understate it.
        while let Ok(Some(deletion)) = timeout(MIN_HEDGE_DELAY, requests.next()).await {
            deletions.extend(deletion);
        }
        deletions.sort();
        let last_batch = deletions.into_iter().nth_back(quorum - 1)?.min(range.last_batch);
        self.queue_skipped_range(BucketRange { last_batch, ..range }, Purpose::Retention);
        Some(last_batch)
    }

    pub(super) async fn run_skipped_range_loop(self: &Arc<Self>, peer: MemberIndex) {
        loop {
            // The first refill of the other retained pages has priority for the space.
            self.wait_for_state(|state| {
                state.retained_batch.0 > 0 && state.skipped_ranges.0.contains_key(&peer)
            })
            .await;
            let items = self.lock_state().skipped_ranges.start_requests(peer);
            let requests = items.into_iter().map(|item| self.request_skipped_range(peer, item));
            // A peer that is down is no fault of this store, so it raises no alarm.
            if run_concurrently(requests.collect()).await.is_err() {
                sleep(self.limits.refill_interval).await;
            }
        }
    }

    async fn request_skipped_range(
        self: &Arc<Self>,
        peer: MemberIndex,
        (range, purpose): (BucketRange, Purpose),
    ) -> Result<()> {
        let mut settled_batch = None;
        if purpose == Purpose::Repair {
            if self.download_range(range, purpose, MemberSet::of(peer)).await? {
                self.lock_state().abandoned_ranges.remove(&range);
            }
        } else {
            let first_batch = self.run_blocking(Self::find_expired_batch).await?.next();
            let rest = BucketRange { first_batch: first_batch.max(range.first_batch), ..range };
            self.refill_range(rest, purpose, MemberSet::of(peer)).await?;
            if range.first_batch <= first_batch {
                let limit = move |store: &Self| {
                    store.limit_to_absent_prefix(range.bucket, range.last_batch)
                };
                settled_batch = Some(self.run_blocking(limit).await?);
            }
        }
        let (mut state, fault_count) = (self.lock_state(), self.group.committee.fault_count());
        state.skipped_ranges.remove_range(peer, (range, purpose));
        // The next start queues the range again, perhaps while f peers are down.
        let BucketRange { bucket, first_batch, last_batch } = range;
        let denied_batch = state.skipped_ranges.find_denied_batch(bucket, first_batch, fault_count);
        if let Some(settled_batch) = settled_batch
            && denied_batch.is_none_or(|batch| batch >= last_batch)
        {
            state.settled_floors.raise_floor(bucket, settled_batch);
        }
        Ok(())
    }
}
