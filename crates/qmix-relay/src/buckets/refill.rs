//! Finds the pages that the store lacks, and fetches them from its peers as a newsroom would.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::{StreamExt, stream};
use qmix_client::buckets::BucketReader;
use qmix_protocol::BatchNumber;
use qmix_protocol::ids::BucketIndex;
use tokio::time::{sleep, timeout};

use super::BucketStore;
use super::state::BucketRange;

const CONCURRENT_BUCKET_COUNT: usize = 8;
/// Limit on the pages of one bucket that wait for the database, which is slower than the peers.
const BUFFER_BYTES: usize = 8 << 20;
/// A download that makes no progress for this long is retried in the next round.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);
/// Exceeds the number of pages of any bucket in one batch.
const SCAN_RECORD_COUNT: usize = 4096;

impl BucketStore {
    pub(super) fn report_damage(&self, range: BucketRange, tier: &str) {
        let BucketRange { bucket, first_batch, last_batch } = range;
        if self.lock_state().damaged_ranges.insert(range) {
            tracing::warn!(
                "cascade {}: batches {first_batch} to {last_batch} of bucket {bucket} are \
                 unreadable in {tier} and will be fetched from other members",
                self.group.committee.cascade
            );
        }
    }

    /// Starts again from the floors whenever the backlog loses its content.
    pub(super) async fn run_refill_loop(self: &Arc<Self>) {
        let mut replacements = self.backlog.watch_replacements();
        loop {
            tokio::select! {
                biased;
                _ = replacements.changed() => self.lock_state().complete_batch = BatchNumber(0),
                () = self.run_refill_rounds() => {}
            }
        }
    }

    async fn run_refill_rounds(self: &Arc<Self>) {
        // For each bucket, the batch up to which no page is missing.
        let mut complete_batches = BTreeMap::new();
        loop {
            let last_batch = self.group.get_latest_batch();
            sleep(self.limits.refill_interval).await;
            let outcome = self.refill_buckets(&mut complete_batches, last_batch).await;
            self.record_outcome("refilling buckets", outcome);
            self.record_outcome("replacing damaged pages", self.replace_damaged_pages().await);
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
            .map(|range| async move { (range.bucket, self.refill_range(range).await) })
            .buffer_unordered(CONCURRENT_BUCKET_COUNT);
        let mut outcome = Ok(());
        while let Some((bucket, result)) = results.next().await {
            match result {
                Ok(()) => drop(complete_batches.insert(bucket, last_batch)),
                Err(error) => outcome = Err(error),
            }
        }
        outcome.map(|()| self.lock_state().complete_batch = last_batch)
    }

    async fn refill_range(self: &Arc<Self>, mut range: BucketRange) -> Result<()> {
        while let Some(gap) = self.run_blocking(move |store| store.find_gap(range)).await? {
            self.download_range(gap).await?;
            range.first_batch = gap.last_batch.next();
        }
        Ok(())
    }

    /// Returns the first consecutive batches in `range` of which a page is missing.
    fn find_gap(&self, range: BucketRange) -> Result<Option<BucketRange>> {
        let mut batch = range.first_batch;
        loop {
            // The tiers are searched in the order in which data moves.
            let state = self.lock_state();
            batch = batch.max(state.floors.get(range.bucket).next());
            let mut gap_end = state.find_certified_batch(batch).unwrap_or(BatchNumber(u64::MAX));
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

    async fn download_range(self: &Arc<Self>, range: BucketRange) -> Result<()> {
        let BucketRange { bucket, first_batch, last_batch } = range;
        let batches = first_batch..=last_batch;
        let mut reader =
            BucketReader::start(self.group.clone(), self.peers, bucket, batches, BUFFER_BYTES);
        let describe_stall =
            || format!("no member serves batches {first_batch} to {last_batch} of bucket {bucket}");
        while let Some(chunk) =
            timeout(STALL_TIMEOUT, reader.read_chunk()).await.with_context(describe_stall)?
        {
            if let Some(gap) = chunk.gaps.last()
                && let Some(floor) = self.lock_state().floors.listed.get_mut(bucket.index())
            {
                *floor = *gap.end().max(floor);
            }
            let pages = chunk.pages.into_iter().map(move |page| (bucket, page.page().clone()));
            self.run_blocking(|store| {
                store.volume.check_writable()?;
                store.backlog.insert_pages(pages)
            })
            .await?;
            self.raise_served_batch(chunk.completed_batch);
        }
        Ok(())
    }

    async fn replace_damaged_pages(self: &Arc<Self>) -> Result<()> {
        let ranges = self.lock_state().damaged_ranges.clone();
        for range in ranges {
            self.download_range(range).await?;
            self.lock_state().damaged_ranges.remove(&range);
        }
        Ok(())
    }
}
