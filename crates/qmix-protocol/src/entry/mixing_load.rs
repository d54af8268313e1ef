//! The work that waits for the entry group, and the rate at which the group does it.
//!
//! The entry has more work than a later group, so it usually saturates first. Its progress through
//! each batch gives the capacity within seconds, whereas the exit's takes a trip through the cascade.

use std::collections::VecDeque;
use std::time::Duration;

use crate::ids::{BatchNumber, Time};
use crate::moving_average::MovingAverage;

/// Batches count as queued while one has been in the group for this long.
const MIN_QUEUED_AGE: Duration = Duration::from_secs(7);
/// The admitted work may last for this long at the measured rate.
const MAX_WORK_TIME: Duration = Duration::from_secs(8);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Debug)]
struct UnfinishedBatch {
    number: BatchNumber,
    decided_at: Time,
    packet_count: f64,
    progress: f64,
}

/// Work is counted in packets that pass through the whole group.
#[derive(Debug, Default)]
pub(super) struct MixingLoad {
    batches: VecDeque<UnfinishedBatch>,
    sampled_at: Time,
    /// In packets per second.
    rate: MovingAverage,
}

impl MixingLoad {
    /// `packet_count` includes cover.
    pub fn handle_decision(&mut self, now: Time, number: BatchNumber, packet_count: u64) {
        let packet_count = packet_count as f64;
        let batch = UnfinishedBatch { number, decided_at: now, packet_count, progress: 0.0 };
        self.batches.push_back(batch);
    }

    /// `get_progress` returns the fraction of the group's work on a batch that is done.
    pub fn sample_progress(&mut self, now: Time, get_progress: impl Fn(BatchNumber) -> f64) {
        let elapsed = now.since(self.sampled_at);
        if elapsed < SAMPLE_INTERVAL {
            return;
        }
        let mut work = 0.0;
        self.batches.retain_mut(|batch| {
            let progress = get_progress(batch.number).max(batch.progress);
            work += batch.packet_count * (progress - batch.progress);
            batch.progress = progress;
            progress < 1.0
        });
        self.rate.add_sample(work / elapsed.as_secs_f64(), elapsed);
        self.sampled_at = now;
    }

    /// Returns a limit on the packets that are in no batch yet, if batches are queued. It takes the
    /// measured rate for the capacity, which holds only while the cascade is saturated.
    pub fn estimate_unbatched_limit(&self) -> Option<u64> {
        let age = self.sampled_at.since(self.batches.front()?.decided_at);
        let remaining_work: f64 =
            self.batches.iter().map(|batch| batch.packet_count * (1.0 - batch.progress)).sum();
        let limit = self.rate.value * MAX_WORK_TIME.as_secs_f64() - remaining_work;
        (age >= MIN_QUEUED_AGE).then_some(limit as u64)
    }
}
