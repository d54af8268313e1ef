//! Finds the pages that the store lacks, and fetches them from its peers as a newsroom would.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use qmix_client::buckets::BucketReader;
use qmix_protocol::ids::BucketIndex;
use qmix_protocol::{BatchNumber, MemberSet};
use tokio::time::{sleep, timeout};

use super::BucketStore;
use super::state::{BucketRange, State};

const CONCURRENT_BUCKET_COUNT: usize = 8;
/// Limit on the pages of one bucket that wait for the database, which is slower than the peers.
const BUFFER_BYTES: usize = 8 << 20;
/// A download that makes no progress for this long is retried in the next round.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);
/// Exceeds the number of pages of any bucket in one batch.
const SCAN_RECORD_COUNT: usize = 4096;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Purpose {
    /// Pages above the floor.
    Delivery,
    /// Acknowledged pages, for restored inboxes.
    Retention,
    /// Damaged pages of either kind.
    Repair,
}

/// Runs all `operations`, several at a time, and returns the last error.
pub(super) async fn run_concurrently(
    operations: Vec<impl Future<Output = Result<()>>>,
) -> Result<()> {
    let results = stream::iter(operations).buffer_unordered(CONCURRENT_BUCKET_COUNT);
    results.fold(Ok(()), |outcome, result| std::future::ready(result.and(outcome))).await
}

impl BucketStore {
    /// Starts again from the floors whenever the backlog loses its content.
    pub(super) async fn run_refill_loop(self: &Arc<Self>) {
        let mut replacements = self.backlog.watch_replacements();
        loop {
            let rounds = async {
                let requests = self.peers.iter().map(|peer| self.run_skipped_range_loop(peer));
                tokio::join!(
                    self.run_refill_rounds(),
                    self.run_retention_refill_rounds(),
                    join_all(requests)
                );
            };
            tokio::select! {
                biased;
                _ = replacements.changed() => {
                    let mut state = self.lock_state();
                    (state.complete_batch, state.retained_batch) = Default::default();
                    (state.survey, state.settled_floors) = Default::default();
                }
                () = rounds => {}
            }
        }
    }

    async fn run_refill_rounds(self: &Arc<Self>) {
        // For each bucket, the batch up to which no page is missing.
        let mut complete_batches = BTreeMap::new();
        let is_behind =
            |state: &State| state.complete_batch < state.required_batch.min(state.floors.unlisted);
        loop {
            let latest_batch = self.group.get_latest_batch();
            let last_batch = timeout(self.limits.refill_interval, self.wait_for_state(is_behind))
                .await
                .map_or(latest_batch, |()| self.lock_state().required_batch);
            let outcome = self.refill_buckets(&mut complete_batches, last_batch).await;
            self.finish_round("refilling buckets", outcome).await;
        }
    }

    async fn refill_buckets(
        self: &Arc<Self>,
        complete_batches: &mut BTreeMap<BucketIndex, BatchNumber>,
        last_batch: BatchNumber,
    ) -> Result<()> {
        let floors = self.lock_state().floors.clone();
        // Later batches may have buckets that this store's directory lacks.
        let last_batch = last_batch.min(floors.unlisted);
        let list_range = |(bucket, floor): (BucketIndex, BatchNumber)| {
            let complete_batch = complete_batches.get(&bucket).copied().unwrap_or_default();
            let first_batch = complete_batch.max(floor).next();
            (first_batch <= last_batch).then_some(BucketRange { bucket, first_batch, last_batch })
        };
        let ranges: Vec<_> = floors.iter().filter_map(list_range).collect();
        let mut results = stream::iter(ranges)
            .map(|range| async move {
                (range.bucket, self.refill_range(range, Purpose::Delivery, self.peers).await)
            })
            .buffer_unordered(CONCURRENT_BUCKET_COUNT);
        let mut outcome = Ok(());
        while let Some((bucket, result)) = results.next().await {
            match result {
                Ok(()) => drop(complete_batches.insert(bucket, last_batch)),
                Err(error) => outcome = Err(error),
            }
        }
        outcome?;
        self.raise_served_batch(last_batch);
        let mut state = self.lock_state();
        state.complete_batch = state.complete_batch.max(last_batch);
        Ok(())
    }

    /// Follows [`Self::run_refill_rounds`], so that a floor that rises in between hides no page.
    async fn run_retention_refill_rounds(self: &Arc<Self>) {
        loop {
            let lag = self.wait_for_state(|state| state.retained_batch < state.complete_batch);
            if timeout(self.limits.refill_interval, lag).await.is_err()
                && self.lock_state().unretained_batch.is_none()
            {
                continue;
            }
            let outcome = self.refill_retained_batches().await;
            self.finish_round("refilling retained batches", outcome).await;
        }
    }

    async fn refill_retained_batches(self: &Arc<Self>) -> Result<()> {
        let has_space = self.run_blocking(Self::can_retain_pages).await?;
        let (first_batch, last_batch, floors) = {
            let mut state = self.lock_state();
            if let Some(batch) = state.unretained_batch.take_if(|_| has_space) {
                state.retained_batch =
                    state.retained_batch.min(batch.previous().unwrap_or_default());
                state.abandoned_ranges.clear();
            }
            (state.retained_batch.next(), state.complete_batch, state.floors.listed.clone())
        };
        let find = move |store: &Self| store.list_unretained_spans(first_batch..=last_batch);
        let mut spans = self.run_blocking(find).await?;
        if let Some(span) = spans.first().filter(|_| !has_space) {
            self.lock_state().record_unretained_batch(*span.start());
            spans.clear();
        }
        let spans = &spans;
        let refill_bucket = |(bucket, floor): (BucketIndex, BatchNumber)| async move {
            for span in spans.iter().filter(|span| *span.start() <= floor) {
                let (first_batch, last_batch) = (*span.start(), floor.min(*span.end()));
                let range = BucketRange { bucket, first_batch, last_batch };
                self.refill_range(range, Purpose::Retention, self.peers).await?;
            }
            Ok(())
        };
        run_concurrently((0..).map(BucketIndex).zip(floors).map(refill_bucket).collect()).await?;
        self.lock_state().retained_batch = last_batch;
        Ok(())
    }

    /// Returns the parts of `batches` that should be retained, but have no file.
    fn list_unretained_spans(
        &self,
        batches: RangeInclusive<BatchNumber>,
    ) -> Result<Vec<RangeInclusive<BatchNumber>>> {
        // The files are listed in the order in which they move.
        let state = self.lock_state();
        let recent = state.recent.keys().copied();
        let mut stored = BTreeSet::from_iter(
            recent.filter(|&batch| state.get_certified_output(batch).is_some()),
        );
        drop(state);
        // A new backlog lacks the pages that outlive an expired file, whose deletion may still wait for
        // the peers' expiry limit.
        let is_backlog_new = self.backlog.get_evicted_batch()?.is_none();
        let max_age = if is_backlog_new { self.limits.retention } else { Duration::MAX };
        stored.extend(self.retained_files.list_batches(*batches.start(), max_age));
        stored.retain(|batch| batches.contains(batch));
        let expired_batch = self.find_expired_batch()?;
        let (mut spans, mut start) = (Vec::new(), expired_batch.next().max(*batches.start()));
        for batch in stored.into_iter().chain([batches.end().next()]) {
            spans.extend(batch.previous().filter(|&end| start <= end).map(|end| start..=end));
            start = start.max(batch.next());
        }
        Ok(spans)
    }

    pub(super) async fn refill_range(
        self: &Arc<Self>,
        mut range: BucketRange,
        purpose: Purpose,
        peers: MemberSet,
    ) -> Result<()> {
        while let Some(mut gap) =
            self.run_blocking(move |store| store.find_gap(range, purpose)).await?
        {
            self.lock_state().require_batch(gap.last_batch);
            if (purpose, peers) == (Purpose::Retention, self.peers)
                && let Some(batch) = self.skip_deleted_prefix(gap).await
            {
                gap.first_batch = batch.next();
            }
            // The peers may have deleted what a floor passes, and too few of them may be up to say so.
            let is_outdated = |state: &State| {
                purpose == Purpose::Delivery && state.floors.get(gap.bucket) >= gap.first_batch
            };
            tokio::select! {
                result = self.download_range(gap, purpose, peers) => {
                    result?;
                    range.first_batch = gap.last_batch.next();
                }
                () = self.wait_for_state(is_outdated) => {}
            }
        }
        Ok(())
    }

    /// Returns the first consecutive batches in `range` of which a page is missing. For a repair, only
    /// the backlog counts.
    pub(super) fn find_gap(
        &self,
        range: BucketRange,
        purpose: Purpose,
    ) -> Result<Option<BucketRange>> {
        let mut batch = range.first_batch;
        loop {
            // The tiers are searched in the order in which data moves.
            let state = self.lock_state();
            if purpose == Purpose::Delivery {
                batch = batch.max(state.floors.get(range.bucket).next());
            }
            let file_batch =
                state.find_certified_batch(batch).filter(|_| purpose != Purpose::Repair);
            let mut gap_end = file_batch.unwrap_or(BatchNumber(u64::MAX));
            drop(state);
            if batch > range.last_batch {
                return Ok(None);
            }
            if gap_end == batch {
                batch = batch.next();
                continue;
            }
            let first_batch = batch;
            let records = self.backlog.list_records(range.bucket, batch, SCAN_RECORD_COUNT)?;
            for pages in records.chunk_by(|left, right| left.range == right.range) {
                if pages[0].range.first_batch > batch {
                    gap_end = gap_end.min(pages[0].range.first_batch);
                    break;
                }
                if pages.len() == pages[0].page_count as usize {
                    // A damaged index may return records out of order.
                    batch = batch.max(pages[0].range.last_batch.next());
                }
            }
            if batch == first_batch {
                let last_batch = BatchNumber(gap_end.0 - 1).min(range.last_batch);
                return Ok(Some(BucketRange { first_batch, last_batch, ..range }));
            }
        }
    }

    /// Returns false if it skipped a page, because the peers have deleted it or the store has no space
    /// to retain it. `peers` are either all or one.
    pub(super) async fn download_range(
        self: &Arc<Self>,
        range: BucketRange,
        purpose: Purpose,
        peers: MemberSet,
    ) -> Result<bool> {
        let BucketRange { bucket, first_batch, last_batch } = range;
        // If f+1 peers have deleted a page, no mailbox needs it. Only 2f are sure to answer.
        let fault_count = self.group.committee.fault_count();
        let quorum = if purpose == Purpose::Delivery { 0 } else { 2 * fault_count };
        let mut reader = BucketReader::start_with_deletion_quorum(
            self.group.clone(),
            peers,
            bucket,
            first_batch..=last_batch,
            BUFFER_BYTES,
            quorum.max(fault_count + 1).min(peers.len()),
        );
        let describe_stall =
            || format!("no member serves batches {first_batch} to {last_batch} of bucket {bucket}");
        let mut has_all_pages = first_batch <= last_batch;
        loop {
            while self.run_blocking(move |store| store.must_archive_first(bucket)).await? {
                sleep(self.limits.maintenance_interval).await;
            }
            let is_acknowledged = last_batch <= self.lock_state().floors.get(bucket);
            if is_acknowledged && !self.run_blocking(Self::can_retain_pages).await? {
                self.lock_state().record_unretained_batch(first_batch);
                return Ok(false);
            }
            let chunk = timeout(STALL_TIMEOUT, reader.read_chunk()).await;
            let Some(chunk) = chunk.with_context(describe_stall)? else { return Ok(has_all_pages) };
            has_all_pages &= chunk.gaps.is_empty();
            // One peer's claim of a deletion proves nothing.
            if peers == self.peers {
                chunk.gaps.iter().for_each(|gap| self.record_deletion(range, gap, purpose));
            }
            let mut batches = chunk.pages.iter().map(|page| page.page().get_batch());
            let Some(chunk_start) = batches.next() else { continue };
            let chunk_end = batches.next_back().unwrap_or(chunk_start);
            let pages = chunk.pages.into_iter().map(move |page| (bucket, page.page().clone()));
            // One peer may answer after another has repaired the object, and withhold its earlier pages.
            let replaces_object = (purpose, chunk_end) == (Purpose::Repair, last_batch)
                && (peers == self.peers || self.has_damaged_object(range).await?);
            self.run_blocking(move |store| {
                store.volume.check_writable()?;
                if replaces_object {
                    store.backlog.delete_spanning_object(range)?;
                }
                store.backlog.insert_pages(pages)?;
                let (first_batch, last_batch) = (chunk_start, chunk_end);
                store.backlog.recount_releases(BucketRange { bucket, first_batch, last_batch })
            })
            .await?;
            self.raise_served_batch(chunk.completed_batch);
        }
    }

    /// Records that f+1 or more peers have deleted `gap`, which starts within `range`.
    fn record_deletion(
        &self,
        range: BucketRange,
        gap: &RangeInclusive<BatchNumber>,
        purpose: Purpose,
    ) {
        if let Some(floor) = self.lock_state().floors.listed.get_mut(range.bucket.index()) {
            *floor = *gap.end().max(floor);
        }
        if purpose != Purpose::Delivery {
            let (first_batch, last_batch) = (*gap.start(), range.last_batch.min(*gap.end()));
            self.queue_skipped_range(BucketRange { first_batch, last_batch, ..range }, purpose);
        }
    }

    /// Records the `outcome` of a round of `task`, and delays the next one after a failure.
    pub(super) async fn finish_round(&self, task: &'static str, outcome: Result<()>) {
        let has_failed = outcome.is_err();
        self.record_outcome(task, outcome);
        if has_failed {
            sleep(self.limits.refill_interval).await;
        }
    }
}
