//! The work that waits for the entry group's layers, and the rate at which the group does it.
//!
//! The entry has more work than a later group, so it usually saturates first. Its progress through
//! each batch shows an overload within seconds, whereas the exit's takes a trip through the cascade.

use std::collections::VecDeque;
use std::time::Duration;

use crate::ids::{BatchNumber, Time};

/// While a batch is in the layers for this long, the measured rate counts as the capacity.
const SATURATION_AGE: Duration = Duration::from_secs(5);
/// Under overload, the admitted work lasts for this long at the measured rate.
const TARGET_MIXING_TIME: Duration = Duration::from_secs(12);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
/// The time constant of the moving average of the rate.
const AVERAGING_TIME: Duration = Duration::from_secs(2);
/// The time constant with which the peak rate decays, so that a stall lowers it only slowly.
const PEAK_DECAY_TIME: Duration = Duration::from_secs(60);

#[derive(Debug)]
struct UnmixedBatch {
    number: BatchNumber,
    decided_at: Time,
    packet_count: f64,
    mixed_fraction: f64,
}

/// Work is counted in packets that pass all layers, and rates in such packets per second.
#[derive(Debug, Default)]
pub(super) struct MixingLoad {
    batches: VecDeque<UnmixedBatch>,
    sampled_at: Time,
    average_rate: f64,
    peak_rate: f64,
}

impl MixingLoad {
    /// `packet_count` includes cover.
    pub fn handle_decision(&mut self, now: Time, number: BatchNumber, packet_count: u64) {
        let packet_count = packet_count as f64;
        let batch = UnmixedBatch { number, decided_at: now, packet_count, mixed_fraction: 0.0 };
        self.batches.push_back(batch);
    }

    pub fn sample_progress(&mut self, now: Time, get_mixed_fraction: impl Fn(BatchNumber) -> f64) {
        let elapsed = now.since(self.sampled_at);
        if elapsed < SAMPLE_INTERVAL {
            return;
        }
        let mut work = 0.0;
        self.batches.retain_mut(|batch| {
            let fraction = get_mixed_fraction(batch.number).max(batch.mixed_fraction);
            work += batch.packet_count * (fraction - batch.mixed_fraction);
            batch.mixed_fraction = fraction;
            fraction < 1.0
        });
        let compute_decay = |time_constant| (-elapsed.div_duration_f64(time_constant)).exp();
        let rate = work / elapsed.as_secs_f64();
        self.average_rate = rate + (self.average_rate - rate) * compute_decay(AVERAGING_TIME);
        self.peak_rate = self.average_rate.max(self.peak_rate * compute_decay(PEAK_DECAY_TIME));
        self.sampled_at = now;
    }

    /// Returns the limit on the packets that are in no batch yet, if the group is saturated.
    pub fn estimate_unbatched_limit(&self) -> Option<u64> {
        let oldest = self.batches.front()?;
        let remaining_work =
            self.batches.iter().map(|batch| batch.packet_count * (1.0 - batch.mixed_fraction));
        let limit = self.peak_rate * TARGET_MIXING_TIME.as_secs_f64() - remaining_work.sum::<f64>();
        (self.sampled_at.since(oldest.decided_at) >= SATURATION_AGE).then_some(limit as u64)
    }
}
