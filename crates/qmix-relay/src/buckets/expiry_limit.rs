//! The peers' limit on what a store deletes because of its age.
//!
//! A member cannot tell a jump of its clock from a downtime, and does not refill what has expired. So
//! its own clock deletes nothing that the clocks or the floor histories of f+1 peers show to be younger.

use std::time::{Duration, SystemTime};

use futures_util::future::join_all;
use qmix_protocol::BatchNumber;

use super::BucketStore;
use super::floor_history::compute_hour;
use super::state::Floors;

/// The highest value that SQLite stores.
pub const UNLIMITED_BATCH: BatchNumber = BatchNumber(i64::MAX as u64);

#[derive(Clone, Copy)]
pub struct ExpiryLimit {
    /// The clock of an honest peer has reached this hour.
    hour: u64,
    /// For an honest peer, no later batch was acknowledged one retention period ago.
    batch: BatchNumber,
}

impl BucketStore {
    /// `past_floors` are the peers' answers for the retention period. A peer without a history limits
    /// no batch. Keeps the previous limit if fewer than 2f peers answer.
    pub(super) async fn update_expiry_limit(&self, past_floors: &[Vec<BatchNumber>]) {
        let queries = self.peers.iter().map(|peer| self.query_peer::<u64>(peer, "hour", &()));
        let mut hours = Vec::from_iter(join_all(queries).await.into_iter().flatten());
        let mut batches =
            Vec::from_iter(past_floors.iter().filter_map(|floors| floors.iter().copied().max()));
        hours.sort();
        batches.sort();
        let fault_count = self.group.committee.fault_count();
        if hours.len().min(past_floors.len()) >= 2 * fault_count {
            self.lock_state().expiry_limit = Some(ExpiryLimit {
                hour: hours
                    .into_iter()
                    .nth_back(fault_count)
                    .unwrap_or(compute_hour(Duration::ZERO)),
                batch: batches.get(fault_count).copied().unwrap_or(UNLIMITED_BATCH),
            });
        }
    }

    /// Returns whether the peers have had the chance to correct the time of newly retained data.
    pub(super) fn is_clock_checked(&self) -> bool {
        let state = self.lock_state();
        self.limits.retention.is_zero() || state.expiry_limit.is_some() || state.has_queried_clocks
    }

    /// Returns the start of the peers' hour if this member's clock is behind it. Data with an earlier
    /// time would expire at the correction of the clock.
    pub(super) fn find_later_group_time(&self) -> Option<SystemTime> {
        let hour = self.lock_state().expiry_limit?.hour;
        let time = SystemTime::UNIX_EPOCH.checked_add(Duration::from_secs(hour.checked_mul(3600)?));
        time.filter(|&time| time > SystemTime::now())
    }

    /// Returns the time and the batch up to which acknowledged data has expired.
    pub(super) fn compute_expiry(
        &self,
        floors: &Floors,
        now: SystemTime,
    ) -> (SystemTime, BatchNumber) {
        let retention = self.limits.retention;
        if retention.is_zero() {
            return (now, UNLIMITED_BATCH);
        }
        let Some(ExpiryLimit { hour, batch }) = self.lock_state().expiry_limit else {
            return (SystemTime::UNIX_EPOCH, BatchNumber(0));
        };
        let end_hour = hour.min(compute_hour(Duration::ZERO)) + 1;
        let time = now.min(SystemTime::UNIX_EPOCH + Duration::from_hours(end_hour));
        // The backlog has the pages of a file that no bucket's floor has reached.
        let has_later_floor = floors.listed.iter().any(|&floor| floor > batch);
        (
            time.checked_sub(retention).unwrap_or(SystemTime::UNIX_EPOCH),
            if has_later_floor { batch } else { UNLIMITED_BATCH },
        )
    }
}
