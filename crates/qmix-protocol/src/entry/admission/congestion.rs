//! Detects congestion of the whole cascade from the exit's certificates, and estimates its drain rate.
//!
//! Throughput shows the capacity only while batches queue. Otherwise it shows the offered load, and
//! a limit derived from it would refuse a ramp that the cascade can carry.

use std::collections::VecDeque;
use std::time::Duration;

use crate::entry::mixing_load::MixingLoad;
use crate::ids::Time;

/// Under overload the backlog settles where a packet takes this long from admission to exit.
const TARGET_DRAIN_TIME: Duration = Duration::from_secs(24);
/// A batch that takes this long from decision to exit shows congestion by itself.
const MAX_LATENCY: Duration = Duration::from_secs(24);
/// From this latency on, the limit may fall below the floor that [`FLOOR_DIVISOR`] sets.
const FLOOR_REMOVAL_LATENCY: Duration = Duration::from_secs(22);
/// Congestion ends, and the floor returns, below this latency.
const HIGH_LATENCY: Duration = Duration::from_secs(18);
/// From this latency on, batches are larger, before anything is refused.
const SLOW_LATENCY: Duration = Duration::from_secs(15);
/// Batches queue if one takes this much longer than a recent one of at least 3/4 of its size.
const QUEUEING_DELAY: Duration = Duration::from_millis(2500);
/// During a ramp the drain rate is far below the load, so a limit after each stall would refuse much
/// of it. A queue counts as congestion only if it grew by this much with each of two batches, or if
/// twice its delay would give `PROJECTED_LATENCY`.
const QUEUE_GROWTH: Duration = Duration::from_millis(400);
const PROJECTED_LATENCY: Duration = Duration::from_secs(21);
/// The limit stays in force for this long after the last sign of congestion.
const CONGESTION_HOLD_TIME: Duration = Duration::from_secs(5);
/// Under congestion, at least this part of a batch is not the relays' cover.
const MIN_SOURCE_FRACTION: f64 = 0.6;
/// Latencies are remembered for this long.
const LATENCY_WINDOW: Duration = Duration::from_secs(20);
/// Drain rates are remembered for longer than a stall lasts, since its batches understate the capacity.
const RATE_WINDOW: Duration = Duration::from_secs(40);
/// A short stall lowers the limit no further than to the directory's cap divided by this.
const FLOOR_DIVISOR: u64 = 8;

#[derive(Clone, Copy, Debug)]
pub(super) struct Delivery {
    pub delivered_at: Time,
    pub latency: Duration,
    pub packet_count: u64,
    /// A lower bound on the capacity in packets/s: `queued_packet_count` over `latency`.
    pub drain_rate: f64,
}

#[derive(Debug, Default)]
pub(super) struct Congestion {
    pub deliveries: VecDeque<Delivery>,
    /// The drain rate limits the backlog until this time.
    congested_until: Time,
    slow_until: Time,
    is_floor_removed: bool,
}

impl Congestion {
    pub fn is_slow(&self, now: Time) -> bool {
        now < self.congested_until.max(self.slow_until)
    }

    /// Returns the backlog that would drain in time, up to `cap`. `oldest` is the sample that the
    /// oldest undelivered batch would give at `now`.
    pub fn estimate_backlog_limit(
        &mut self,
        now: Time,
        oldest: Option<Delivery>,
        mixing_load: &MixingLoad,
        cap: u64,
    ) -> u64 {
        let is_expired = |item: &mut Delivery| now.since(item.delivered_at) > RATE_WINDOW;
        while self.deliveries.pop_front_if(is_expired).is_some() {}
        let samples = self.deliveries.back().copied().into_iter().chain(oldest);
        let Some(slowest) = samples.max_by_key(|sample| sample.latency) else { return cap };
        if slowest.latency >= SLOW_LATENCY {
            self.slow_until = now + LATENCY_WINDOW;
        }
        let rates = self.deliveries.iter().map(|delivery| delivery.drain_rate);
        // Later groups can presumably carry what the entry can, unless they are saturated.
        let entry_rate = (!mixing_load.has_later_bottleneck())
            .then(|| mixing_load.estimate_capacity() * MIN_SOURCE_FRACTION);
        let drain_rate = rates.chain(entry_rate).fold(slowest.drain_rate, f64::max);
        self.is_floor_removed = slowest.latency
            >= if self.is_floor_removed { HIGH_LATENCY } else { FLOOR_REMOVAL_LATENCY };
        let may_be_stall = !self.is_floor_removed && !mixing_load.has_later_bottleneck();
        let floor = if may_be_stall { cap / FLOOR_DIVISOR } else { 0 };
        // These rates are maxima. A high latency shows that they overestimate the capacity.
        let correction = FLOOR_REMOVAL_LATENCY.div_duration_f64(slowest.latency).min(1.0);
        let limit =
            ((drain_rate * correction * TARGET_DRAIN_TIME.as_secs_f64()) as u64).clamp(floor, cap);

        let was_congested = now < self.congested_until;
        let is_congested = self.is_queueing(now, &slowest) || slowest.latency >= MAX_LATENCY;
        if is_congested || (was_congested && slowest.latency >= HIGH_LATENCY) {
            self.congested_until = now + CONGESTION_HOLD_TIME;
        }
        if is_congested || was_congested { limit } else { cap }
    }

    fn is_queueing(&self, now: Time, slowest: &Delivery) -> bool {
        let earlier_latencies = (self.deliveries.iter().rev())
            .filter(|earlier| earlier.delivered_at < slowest.delivered_at)
            .map(|earlier| earlier.latency);
        let is_growing = ([slowest.latency].into_iter().chain(earlier_latencies).take(3))
            .is_sorted_by(|&later, &earlier| later >= earlier + QUEUE_GROWTH);
        self.deliveries.iter().any(|earlier| {
            now.since(earlier.delivered_at) <= LATENCY_WINDOW
                && 4 * earlier.packet_count >= 3 * slowest.packet_count
                && slowest.latency >= earlier.latency + QUEUEING_DELAY
                && (is_growing || 2 * slowest.latency >= earlier.latency + PROJECTED_LATENCY)
        })
    }
}
