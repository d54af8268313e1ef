//! The work that waits for the entry group's layers, and the rate at which the group does it.
//!
//! The entry has more work than a later group, so it usually saturates first. Its progress through
//! each batch shows an overload within seconds, whereas the exit's takes a trip through the cascade.

use std::collections::VecDeque;
use std::time::Duration;

use crate::ids::{BatchNumber, Time};

/// The limit applies while a batch has been in the layers for this long.
const SATURATION_AGE: Duration = Duration::from_secs(5);
/// The admitted work may keep this member computing for this long.
const MAX_BUSY_TIME: Duration = Duration::from_secs(8);
/// The admitted work may last for this long at the peak rate. This limit covers saturated links,
/// which leave the member idle. So does a stall, which must not cause refusals.
const MAX_MIXING_TIME: Duration = Duration::from_secs(14);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
/// The time constant of the moving averages.
const AVERAGING_TIME: Duration = Duration::from_secs(3);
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
    /// The time of the previous poll, if the member was computing layers then.
    busy_since: Option<Time>,
    /// The time spent computing since `sampled_at`.
    busy_time: Duration,
    utilization: f64,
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

    pub fn poll(
        &mut self,
        now: Time,
        is_busy: bool,
        get_mixed_fraction: impl Fn(BatchNumber) -> f64,
    ) {
        self.busy_time += now.since(self.busy_since.unwrap_or(now));
        self.busy_since = is_busy.then_some(now);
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
        let update_average = |average: &mut f64, amount: f64| {
            let sample = amount / elapsed.as_secs_f64();
            *average = sample + (*average - sample) * compute_decay(AVERAGING_TIME);
        };
        update_average(&mut self.average_rate, work);
        update_average(&mut self.utilization, std::mem::take(&mut self.busy_time).as_secs_f64());
        self.peak_rate = self.average_rate.max(self.peak_rate * compute_decay(PEAK_DECAY_TIME));
        self.sampled_at = now;
    }

    /// Returns the limit on the packets that are in no batch yet, if the group may be saturated.
    pub fn estimate_unbatched_limit(&self) -> Option<u64> {
        let oldest = self.batches.front()?;
        let max_work = (self.peak_rate * MAX_MIXING_TIME.as_secs_f64())
            .min(self.average_rate / self.utilization * MAX_BUSY_TIME.as_secs_f64());
        let remaining_work: f64 = (self.batches.iter())
            .map(|batch| batch.packet_count * (1.0 - batch.mixed_fraction))
            .sum();
        (self.sampled_at.since(oldest.decided_at) >= SATURATION_AGE)
            .then_some((max_work - remaining_work) as u64)
    }
}
