//! Replaces damaged pages by copies from the peers. The damaged copy stays until then.

use std::sync::Arc;

use anyhow::Result;
use qmix_protocol::BatchNumber;
use qmix_protocol::ids::BucketIndex;
use tokio::time::sleep;

use super::BucketStore;
use super::refill::{Purpose, run_concurrently};
use super::state::BucketRange;

impl BucketStore {
    /// Returns whether the pages of `range` will be fetched again.
    pub(super) fn report_damage(&self, range: BucketRange, tier: &str) -> bool {
        let BucketRange { bucket, first_batch, last_batch } = range;
        let mut state = self.lock_state();
        // A damaged index entry may name a batch that does not exist.
        let exists = last_batch <= self.group.get_latest_batch().max(state.floors.unlisted);
        let is_pending = exists && !state.abandoned_ranges.contains(&range);
        if is_pending && state.damaged_ranges.insert(range) {
            tracing::warn!(
                "cascade {}: batches {first_batch} to {last_batch} of bucket {bucket} are \
                 unreadable in {tier} and will be fetched from other members",
                self.group.committee.cascade
            );
        }
        is_pending
    }

    /// Reports that reading `bucket` from the file of `batch` failed with `error`, unless the backlog
    /// has those pages. Returns whether they will be fetched again.
    pub(super) fn report_file_damage(
        &self,
        bucket: BucketIndex,
        batch: BatchNumber,
        error: &anyhow::Error,
    ) -> Result<bool> {
        let range = BucketRange { bucket, first_batch: batch, last_batch: batch };
        // Anyone can ask for a bucket that no mailbox has.
        let is_listed = self.lock_state().floors.iter().any(|(listed, _)| listed == bucket);
        Ok(is_listed
            && self.find_gap(range, Purpose::Repair)?.is_some()
            && self.report_damage(range, &format!("an output file ({error:#})")))
    }

    /// Returns whether readers should wait for the repair of pages that are damaged for certain. If
    /// these are lost at most members, each would otherwise wait for the others' repairs.
    pub(super) fn is_repair_expected(&self) -> bool {
        !self.lock_state().is_repair_late
    }

    pub(super) async fn run_repair_loop(self: &Arc<Self>) {
        loop {
            self.wait_for_state(|state| !state.damaged_ranges.is_empty()).await;
            let ranges = self.lock_state().damaged_ranges.clone();
            let repairs = ranges.into_iter().map(|range| self.repair_range(range)).collect();
            self.finish_round("replacing damaged pages", run_concurrently(repairs).await).await;
        }
    }

    async fn repair_range(self: &Arc<Self>, range: BucketRange) -> Result<()> {
        let report_delay = async {
            sleep(self.limits.get_fault_timeout()).await;
            self.lock_state().is_repair_late = true;
            std::future::pending().await
        };
        let result = tokio::select! {
            result = self.download_range(range, Purpose::Repair, self.peers) => result,
            never = report_delay => never,
        };
        let mut state = self.lock_state();
        state.is_repair_late |= result.is_err();
        let is_repaired = result?;
        state.damaged_ranges.remove(&range);
        state.is_repair_late &= !state.damaged_ranges.is_empty();
        if !is_repaired {
            state.abandoned_ranges.insert(range);
        }
        Ok(())
    }
}
