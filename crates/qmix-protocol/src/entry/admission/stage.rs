//! One group's time per batch and throughput, from the times at which it certifies batches.
//!
//! A throughput is the group's capacity only while batches wait for it. That is certain once they take longer than
//! f faulty members can cause, so cheaters cannot lower the estimated capacity by stalling.
//!
//! All times are seconds on the controller's clock.

use std::time::Duration;

use crate::directory::capacity::NEAR_LINK_DELAY;
use crate::message::heartbeat::GroupHealth;

/// A group's latency is this many link delays, plus up to the seconds below with two stalling leaders.
const LINK_DELAY_COUNT: f64 = 12.0;
const MAX_OTHER_SECONDS: f64 = 3.0;
/// No part of a batch's time counts as work before this.
const MIN_LATENCY_SECONDS: f64 = 1.0;
/// The estimated cost reaches the measured one this far above the highest latency.
const SATURATION_SECONDS: f64 = 1.0;
/// A batch waits for at least this many writes in sequence in each group.
const WRITE_COUNT: f64 = 6.0;
/// The weight of the latest batch in the mean time.
const SAMPLE_WEIGHT: f64 = 0.5;
/// The shortest time constant of the throughput, in seconds of work.
const THROUGHPUT_SECONDS: f64 = 7.0;
/// The time constant with which a cost falls while the group is not saturated.
const COST_DECAY_SECONDS: f64 = 60.0;

/// A batch that the group has to certify.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sample {
    pub arrival_time: f64,
    /// Includes the cover.
    pub packet_count: f64,
}

#[derive(Clone, Copy, Debug, Default)]
struct History {
    mean_seconds: f64,
    last_seconds: f64,
    finish_time: f64,
    /// Exponentially weighted sums over the batches.
    work_seconds: f64,
    packet_count: f64,
    /// The number of the latest batches that have each exceeded the highest latency.
    slow_batch_count: u32,
}

impl History {
    fn add_sample(self, sample: Sample, now: f64, link_delay: Duration) -> Self {
        let seconds = now - sample.arrival_time;
        let gap_seconds = now - self.finish_time;
        let max_work_seconds = (seconds - MIN_LATENCY_SECONDS).max(0.0);
        let work_seconds = max_work_seconds.min(gap_seconds);
        // A slow member works on all of its batches at once, so their certificates come together.
        let time_constant = THROUGHPUT_SECONDS.max(self.mean_seconds);
        let weight = (-work_seconds / time_constant).exp();
        // The batches behind a delayed one are slow too, but finish right after it.
        let is_slow =
            seconds > compute_max_latency(link_delay) && gap_seconds > MIN_LATENCY_SECONDS;
        let packet_count = weight * self.packet_count + sample.packet_count;
        Self {
            mean_seconds: self.mean_seconds + SAMPLE_WEIGHT * (seconds - self.mean_seconds),
            last_seconds: seconds,
            finish_time: now,
            // One fast batch disproves a high cost.
            work_seconds: (weight * self.work_seconds + work_seconds)
                .min(max_work_seconds * packet_count / sample.packet_count),
            packet_count,
            slow_batch_count: self.slow_batch_count.saturating_add(1) * u32::from(is_slow),
        }
    }

    /// It rises with the mean, and falls with the latest batch.
    fn get_seconds(&self) -> f64 {
        self.mean_seconds.min(self.last_seconds)
    }

    fn compute_cost(&self) -> f64 {
        self.work_seconds / self.packet_count.max(1.0)
    }
}

/// Cheaters can lower the measured delay, so a short one does not lower the result.
fn compute_max_latency(link_delay: Duration) -> f64 {
    LINK_DELAY_COUNT * link_delay.max(NEAR_LINK_DELAY).as_secs_f64() + MAX_OTHER_SECONDS
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Estimate {
    /// The time that a batch takes in the group, with its wait.
    pub seconds: f64,
    /// The seconds per packet at the group's capacity, or 0 if nothing shows a capacity.
    pub cost: f64,
    /// The group was slow with two batches in a row.
    pub is_repeatedly_slow: bool,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Stage {
    history: History,
    cost: f64,
    updated_at: f64,
}

impl Stage {
    pub fn record_certificate(&mut self, sample: Sample, now: f64, link_delay: Duration) {
        self.history = self.history.add_sample(sample, now, link_delay);
    }

    /// The `oldest` uncertified batch counts as if it finished now, if that is worse. So does what the
    /// members measure of their own processors and disks.
    pub fn update_estimate(
        &mut self,
        oldest: Option<Sample>,
        now: f64,
        link_delay: Duration,
        health: GroupHealth,
    ) -> Estimate {
        let past = self.history;
        let bound = oldest.map_or(past, |sample| past.add_sample(sample, now, link_delay));
        let disk_seconds = match health.write_ms {
            0 => 0.0,
            write_ms => {
                LINK_DELAY_COUNT * link_delay.as_secs_f64()
                    + WRITE_COUNT * f64::from(write_ms) / 1e3
            }
        };
        let seconds = past.get_seconds().max(bound.get_seconds()).max(disk_seconds);
        let saturation =
            ((seconds - compute_max_latency(link_delay)) / SATURATION_SECONDS).clamp(0.0, 1.0);
        let max_cost = past.compute_cost().max(bound.compute_cost());
        // Without this memory, the limit would vanish whenever it has drained the queue.
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        self.cost = (self.cost * (-elapsed / COST_DECAY_SECONDS).exp())
            .clamp(saturation * max_cost, max_cost);
        Estimate {
            seconds,
            cost: self.cost.max(f64::from(health.packet_nanoseconds) / 1e9),
            is_repeatedly_slow: past.slow_batch_count.max(bound.slow_batch_count) >= 2,
        }
    }
}
