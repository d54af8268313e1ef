//! The work that waits for the entry group, and the rate at which the group does it.
//!
//! The entry has more work than a later group, so it usually saturates first. Its progress through
//! each batch gives the capacity within seconds, whereas the exit's takes a trip through the cascade.

use std::collections::VecDeque;
use std::time::Duration;

use crate::ids::{BatchNumber, Time};
use crate::moving_average::MovingAverage;

/// Batches count as queued while one has been in the group for this long, and a resource is
/// saturated. The measured rate is then the capacity.
const MIN_QUEUED_AGE: Duration = Duration::from_secs(7);
/// At the measured capacity, the admitted packets must leave the group within this time.
const MAX_RESIDENCE_TIME: Duration = Duration::from_millis(12_500);
/// During an overload, packets are admitted at most this much faster than the capacity. Bursts would
/// queue in every group, and leave it idle in between.
const PACING_FACTOR: f64 = 1.1;
/// Pacing lets at most this much work accumulate outside batches. A large batch is slow in every group.
const MAX_UNBATCHED_TIME: Duration = Duration::from_secs(5);
/// An overload outlasts a queue by this multiple of its duration, up to `MAX_HOLD_TIME`. Without a
/// limit, the next burst would restore the queue at once.
const HOLD_FACTOR: u32 = 3;
const MAX_HOLD_TIME: Duration = Duration::from_secs(30);
/// The time constants of the rate, of the capacity while batches queue, and of its decay otherwise.
const RATE_TIME_CONSTANT: Duration = Duration::from_millis(2500);
const CAPACITY_TIME_CONSTANT: Duration = Duration::from_secs(5);
const DECAY_TIME_CONSTANT: Duration = Duration::from_secs(60);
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
    /// The average of `rate` while batches were queued, or its peak if there is no overload.
    capacity: MovingAverage,
    unbatched_limit: f64,
    is_saturated: bool,
    has_queue: bool,
    overloaded_until: Time,
}

impl MixingLoad {
    /// `packet_count` includes cover.
    pub fn handle_decision(&mut self, now: Time, number: BatchNumber, packet_count: u64) {
        let packet_count = packet_count as f64;
        let batch = UnfinishedBatch { number, decided_at: now, packet_count, progress: 0.0 };
        self.batches.push_back(batch);
        self.unbatched_limit = (self.unbatched_limit - packet_count).max(0.0);
    }

    /// `get_progress` returns the fraction of the group's work on a batch that is done.
    pub fn sample_progress(
        &mut self,
        now: Time,
        is_saturated: bool,
        get_progress: impl Fn(BatchNumber) -> f64,
    ) {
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
        self.rate.add_sample(work / elapsed.as_secs_f64(), elapsed, RATE_TIME_CONSTANT);
        self.sampled_at = now;
        let age = self.batches.front().map(|batch| now.since(batch.decided_at));
        self.is_saturated = is_saturated;
        self.has_queue = is_saturated && age >= Some(MIN_QUEUED_AGE);
        if self.has_queue {
            let hold_time = self.overloaded_until.since(now) + elapsed * (1 + HOLD_FACTOR);
            self.overloaded_until = now + hold_time.min(MAX_HOLD_TIME);
        }
        if !self.is_overloaded() {
            self.capacity.add_sample(0.0, elapsed, DECAY_TIME_CONSTANT);
            self.capacity.value = self.rate.value.max(self.capacity.value);
        } else if self.has_queue || self.rate.value > self.capacity.value {
            self.capacity.add_sample(self.rate.value, elapsed, CAPACITY_TIME_CONSTANT);
        }
        self.update_unbatched_limit(elapsed);
    }

    fn update_unbatched_limit(&mut self, elapsed: Duration) {
        let batched_count: f64 = self.batches.iter().map(|batch| batch.packet_count).sum();
        let max_count = self.capacity.value * MAX_RESIDENCE_TIME.as_secs_f64();
        let limit = (max_count - batched_count).max(0.0);
        let paced_limit = (self.unbatched_limit
            + PACING_FACTOR * self.capacity.value * elapsed.as_secs_f64())
        .min(self.capacity.value * MAX_UNBATCHED_TIME.as_secs_f64());
        self.unbatched_limit = if self.is_overloaded() { limit.min(paced_limit) } else { limit };
    }

    /// Returns whether a further batch would wait for the group's processors or links.
    pub fn has_queue(&self) -> bool {
        self.has_queue
    }

    /// Returns whether the cascade is saturated although the entry group keeps up.
    pub fn has_later_bottleneck(&self) -> bool {
        self.is_saturated && !self.is_overloaded()
    }

    pub fn is_overloaded(&self) -> bool {
        self.sampled_at < self.overloaded_until
    }

    /// Returns the packets per second that the group has shown it can carry.
    pub fn estimate_capacity(&self) -> f64 {
        self.capacity.value
    }

    /// Returns the limit on the packets that are in no batch yet, during saturation or an overload.
    pub fn estimate_unbatched_limit(&self) -> Option<u64> {
        (self.is_overloaded() || self.is_saturated).then_some(self.unbatched_limit as u64)
    }
}
