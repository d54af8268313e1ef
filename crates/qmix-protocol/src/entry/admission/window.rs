//! The feedback loop of admission, for a cascade that is slower than its `admission_rate`.
//!
//! Throughput shows the capacity only while batches queue. Otherwise it shows the offered load, and
//! a limit derived from it would refuse a ramp that the cascade can carry. So the window applies
//! only after a batch was late, and only for as long as the load fills it.
//!
//! All counts are packets of lanes, without cover, whose amount per batch is constant.

use std::collections::VecDeque;
use std::mem;
use std::time::Duration;

use crate::ids::BatchNumber;

/// A batch is late if it takes longer from decision to delivery.
const MAX_LATENCY: Duration = Duration::from_secs(24);
/// The window holds what the cascade delivers in this time, so under overload a packet takes this
/// long from admission to delivery.
const TARGET_LATENCY: Duration = Duration::from_secs(22);
/// The rate limit is 0 while the oldest undelivered batch exceeds this age. That happens only if
/// the backlog grows even with a window of `min_size`.
const CLOSING_LATENCY: Duration = Duration::from_secs(60);
/// With f faults, the entry group certifies a batch sooner after its decision. It has the most work, so
/// a longer time shows an overload long before a batch is late.
const MAX_MIXING_LATENCY: Duration = Duration::from_secs(9);
/// The smallest window, in multiples of a batch's cover. With fewer tips, most bytes are cover, and
/// refusing them would hardly speed a batch up.
const MIN_COVER_MULTIPLE: f64 = 6.0;
/// The time constant of the delivery rate's exponential average.
const RATE_TIME_CONSTANT: Duration = Duration::from_secs(24);
/// The rate falls by this many percent for each percent by which the backlog exceeds the window. A
/// hard limit admits a burst after each delivery, and the same bursts then recur in every round.
const BACKLOG_GAIN: f64 = 3.0;
/// While the backlog is below the window, the rate limit exceeds `delivery_rate` by at most the
/// factor (`TARGET_LATENCY` / `latency`) ^ `GROWTH_EXPONENT`, or `MIN_GROWTH_FACTOR` if that is
/// higher. A higher exponent overshoots the capacity.
const GROWTH_EXPONENT: f64 = 0.25;
const MIN_GROWTH_FACTOR: f64 = 1.05;
/// The load fills the window while it is at least this part of the window's rate.
const MIN_FILL_FRACTION: f64 = 0.75;

/// The effect that late batches or slow processors have on new tips.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Alarm {
    Late,
    Limited,
    Closed,
    Slow,
}

impl Alarm {
    pub fn describe(self) -> String {
        let effect = match self {
            Self::Late => "delivers late",
            Self::Limited => "limits new tips",
            Self::Closed => "refuses all tips",
            Self::Slow => {
                return "the cascade limits new tips: the processors of more than f members of a \
                        group are too slow or too busy for admission_rate"
                    .into();
            }
        };
        format!(
            "the cascade {effect}: batches took over {} s, because links are slower than their \
             descriptors state or lose packets, or admission_rate is too high",
            MAX_LATENCY.as_secs()
        )
    }
}

#[derive(Debug)]
struct UndeliveredBatch {
    number: BatchNumber,
    lane_packet_counts: Vec<u64>,
    /// A value of [`Window::clock`].
    decided_at: Duration,
    /// The packets of this batch and those ahead of it, at that time.
    queued_count: u64,
}

#[derive(Debug, Default)]
pub(super) struct Window {
    min_size: f64,
    /// The time for which the cascade was able to deliver.
    clock: Duration,
    batches: VecDeque<UndeliveredBatch>,
    /// The first batch that the entry group has not certified.
    pub first_unmixed_batch: Option<BatchNumber>,
    /// The packets of each lane in `batches`.
    lane_packet_counts: Vec<u64>,
    /// In packets per second.
    delivery_rate: f64,
    /// The value of `clock` at the latest sample, and that sample's latency.
    sampled_at: Duration,
    latency: Duration,
    /// While `clock` is below these values, a batch was late recently, and the load has recently
    /// filled the window. The window applies in either case.
    late_until: Duration,
    filled_until: Duration,
}

impl Window {
    pub fn new(lane_count: usize, batch_cover_count: u64) -> Self {
        Self {
            min_size: MIN_COVER_MULTIPLE * batch_cover_count as f64,
            lane_packet_counts: vec![0; lane_count],
            ..Self::default()
        }
    }

    pub fn count_batches(&self) -> u64 {
        self.batches.len() as u64
    }

    pub fn count_lane_packets(&self, lane: usize) -> u64 {
        self.lane_packet_counts[lane]
    }

    /// Returns an empty list unless the batch is decided and undelivered.
    pub fn get_lane_packet_counts(&self, number: BatchNumber) -> &[u64] {
        let batch = self.batches.iter().find(|batch| batch.number == number);
        batch.map_or(&[], |batch| &batch.lane_packet_counts)
    }

    pub fn handle_decision(&mut self, number: BatchNumber, lane_packet_counts: Vec<u64>) {
        (self.lane_packet_counts.iter_mut().zip(&lane_packet_counts))
            .for_each(|(total, count)| *total += count);
        let (decided_at, queued_count) = (self.clock, self.lane_packet_counts.iter().sum());
        self.batches.push_back(UndeliveredBatch {
            number,
            lane_packet_counts,
            decided_at,
            queued_count,
        });
    }

    pub fn advance_clock(&mut self, elapsed: Duration, delivered_batch: BatchNumber) {
        self.clock += elapsed;
        while let Some(batch) = self.batches.pop_front_if(|batch| batch.number <= delivered_batch) {
            (self.lane_packet_counts.iter_mut().zip(&batch.lane_packet_counts))
                .for_each(|(total, count)| *total -= count);
            self.add_sample(batch.queued_count, self.clock - batch.decided_at);
        }
        let age = self.get_oldest_age();
        if age > MAX_LATENCY {
            self.add_sample(self.batches[0].queued_count, age);
        }
    }

    fn get_oldest_age(&self) -> Duration {
        self.batches.front().map_or(Duration::ZERO, |batch| self.clock - batch.decided_at)
    }

    /// Records that the cascade has needed at least `latency` to deliver `packet_count` packets.
    fn add_sample(&mut self, packet_count: u64, latency: Duration) {
        if latency.is_zero() {
            return;
        }
        let elapsed = self.clock - mem::replace(&mut self.sampled_at, self.clock);
        // A member that catches up sees tiny latencies, which must not outweigh the real ones.
        let weight = 1.0 - (-elapsed.min(latency).div_duration_f64(RATE_TIME_CONSTANT)).exp();
        self.delivery_rate +=
            weight * (packet_count as f64 / latency.as_secs_f64() - self.delivery_rate);
        self.latency = latency;
        if latency > MAX_LATENCY {
            self.late_until = self.clock + MAX_LATENCY;
        }
    }

    /// Returns whether the entry group's mixing is behind, and refusing packets would speed it up.
    pub fn is_mixing_behind(&self) -> bool {
        let is_unmixed = |batch: &&UndeliveredBatch| {
            self.first_unmixed_batch.is_some_and(|first| batch.number >= first)
        };
        let mut batches = self.batches.iter().filter(is_unmixed);
        let packet_count: u64 = batches.clone().flat_map(|batch| &batch.lane_packet_counts).sum();
        packet_count as f64 > self.min_size
            && batches
                .next()
                .is_some_and(|batch| self.clock - batch.decided_at > MAX_MIXING_LATENCY)
    }

    pub fn is_in_force(&self) -> bool {
        self.clock < self.late_until.max(self.filled_until)
    }

    /// Returns the packets per second that all lanes may take together, if the window applies.
    /// `backlog` counts the admitted and undelivered packets, and `recent_rate` is the lanes' load.
    pub fn update_rate_limit(&mut self, backlog: u64, recent_rate: f64) -> Option<f64> {
        let rate = self.is_in_force().then(|| self.compute_rate_limit(backlog))?;
        if recent_rate >= MIN_FILL_FRACTION * rate {
            self.filled_until = self.clock + MAX_LATENCY;
        }
        Some(rate)
    }

    fn compute_rate_limit(&self, backlog: u64) -> f64 {
        if self.get_oldest_age() > CLOSING_LATENCY {
            return 0.0;
        }
        let target_seconds = TARGET_LATENCY.as_secs_f64();
        let size = (self.delivery_rate * target_seconds).max(self.min_size);
        let growth_factor = TARGET_LATENCY.div_duration_f64(self.latency).powf(GROWTH_EXPONENT);
        let factor = 1.0 + BACKLOG_GAIN * (1.0 - backlog as f64 / size);
        size / target_seconds * factor.clamp(0.0, growth_factor.max(MIN_GROWTH_FACTOR))
    }

    pub fn get_alarm(&self) -> Option<Alarm> {
        if self.get_oldest_age() > CLOSING_LATENCY {
            Some(Alarm::Closed)
        } else if self.clock < self.filled_until {
            Some(Alarm::Limited)
        } else {
            self.is_in_force().then_some(Alarm::Late)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entry_group_whose_mixing_falls_behind_refuses_before_a_batch_is_late() {
        for (packet_count, seconds, first_unmixed_batch, is_expected) in
            [(6001, 10, 1, true), (6000, 10, 1, false), (6001, 9, 1, false), (6001, 10, 2, false)]
        {
            let mut window = Window::new(1, 1000);
            window.first_unmixed_batch = Some(BatchNumber(first_unmixed_batch));
            window.handle_decision(BatchNumber(1), vec![packet_count]);
            window.advance_clock(Duration::from_secs(seconds), BatchNumber(0));
            assert_eq!((window.is_mixing_behind(), window.is_in_force()), (is_expected, false));
        }
    }
}
