//! Limits on the backlog of each lane: its packets that the exit group has not certified yet.

use std::collections::VecDeque;
use std::time::Duration;

use super::mixing_load::MixingLoad;
use crate::directory::Parameters;
use crate::health::select_vouched;
use crate::ids::{BatchNumber, Time};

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
/// A lower mixing limit applies to health checks at once, and to packets after this time.
const POST_GRACE: Duration = Duration::from_secs(2);
/// Under congestion, at least this part of a batch is not the relays' cover.
const MIN_SOURCE_FRACTION: f64 = 0.6;
/// Deliveries are remembered for this long.
const SAMPLE_WINDOW: Duration = Duration::from_secs(20);
/// A short stall lowers the limit no further than to the directory's cap divided by this.
const FLOOR_DIVISOR: u64 = 8;
/// A lane may exceed the others by the directory's cap divided by this.
const IMBALANCE_DIVISOR: u64 = 128;
/// A lane's packets in no batch may exceed twice those of the others by the cap divided by this.
const BATCH_IMBALANCE_DIVISOR: u64 = 512;
/// With this many undelivered batches, a member starts no further one.
const MAX_UNDELIVERED_BATCH_COUNT: usize = 32;

#[derive(Debug)]
struct UndeliveredBatch {
    number: BatchNumber,
    decided_at: Time,
    lane_packet_counts: Vec<u64>,
    /// The packets of this batch and of those ahead of it, when it was decided.
    queued_packet_count: u64,
}

impl UndeliveredBatch {
    /// Returns the sample that a delivery at `now` gives, unless the latency is zero.
    fn measure_delivery(&self, now: Time) -> Option<Delivery> {
        let latency = now.since(self.decided_at);
        (!latency.is_zero()).then(|| Delivery {
            delivered_at: now,
            latency,
            packet_count: self.lane_packet_counts.iter().sum(),
            drain_rate: self.queued_packet_count as f64 / latency.as_secs_f64(),
        })
    }
}

#[derive(Clone, Copy, Debug)]
struct Delivery {
    delivered_at: Time,
    latency: Duration,
    packet_count: u64,
    /// A lower bound on the capacity in packets/s: `queued_packet_count` over `latency`.
    drain_rate: f64,
}

#[derive(Debug)]
pub(super) struct Admission {
    pub mixing_load: MixingLoad,
    parameters: Parameters,
    batches: VecDeque<UndeliveredBatch>,
    /// The packets of each lane in `batches`.
    lane_packet_counts: Vec<u64>,
    deliveries: VecDeque<Delivery>,
    /// The drain rate limits the backlog until this time.
    congested_until: Time,
    slow_until: Time,
    has_floor: bool,
    /// The backlog of all lanes that would drain in time.
    backlog_limit: u64,
    /// The descending maxima of the backlog that `mixing_load` allowed within [`POST_GRACE`].
    mixing_limits: VecDeque<(Time, u64)>,
}

impl Admission {
    pub fn new(parameters: Parameters, member_count: usize) -> Self {
        Self {
            mixing_load: MixingLoad::default(),
            backlog_limit: parameters.max_undelivered_packet_count.into(),
            mixing_limits: VecDeque::new(),
            parameters,
            batches: VecDeque::new(),
            lane_packet_counts: vec![0; member_count],
            deliveries: VecDeque::new(),
            congested_until: Time::default(),
            slow_until: Time::default(),
            has_floor: true,
        }
    }

    pub fn handle_decision(
        &mut self,
        now: Time,
        number: BatchNumber,
        lane_packet_counts: Vec<u64>,
    ) {
        (self.lane_packet_counts.iter_mut().zip(&lane_packet_counts))
            .for_each(|(total, count)| *total += count);
        let lane_count = lane_packet_counts.len();
        let cover_count = lane_count * self.parameters.get_cover_packet_count((lane_count - 1) / 3);
        let packet_count = lane_packet_counts.iter().sum::<u64>() + cover_count as u64;
        self.mixing_load.handle_decision(now, number, packet_count);
        let queued_packet_count = self.lane_packet_counts.iter().sum();
        let batch =
            UndeliveredBatch { number, decided_at: now, lane_packet_counts, queued_packet_count };
        self.batches.push_back(batch);
    }

    /// Records that the exit group has certified every batch up to `delivered_batch`.
    pub fn handle_delivery(&mut self, now: Time, delivered_batch: BatchNumber) {
        while let Some(batch) = self.batches.pop_front_if(|batch| batch.number <= delivered_batch) {
            (self.lane_packet_counts.iter_mut().zip(&batch.lane_packet_counts))
                .for_each(|(total, count)| *total -= count);
            self.deliveries.extend(batch.measure_delivery(now));
        }
        let is_expired = |item: &mut Delivery| now.since(item.delivered_at) > SAMPLE_WINDOW;
        while self.deliveries.pop_front_if(is_expired).is_some() {}
        let batched_count: u64 = self.lane_packet_counts.iter().sum();
        let mixing_limit =
            self.mixing_load.estimate_unbatched_limit().map(|limit| batched_count + limit);
        let limit = mixing_limit.unwrap_or(self.parameters.max_undelivered_packet_count.into());
        self.mixing_limits
            .retain(|&(time, earlier)| earlier > limit && now.since(time) < POST_GRACE);
        self.mixing_limits.push_back((now, limit));
        self.backlog_limit = self.estimate_backlog_limit(now);
    }

    /// Returns whether the cascade is short of capacity, of which larger batches spend less on cover.
    pub fn is_congested(&self, now: Time) -> bool {
        now < self.congested_until.max(self.slow_until) || self.mixing_load.is_overloaded()
    }

    pub fn is_pipeline_full(&self) -> bool {
        self.batches.len() >= MAX_UNDELIVERED_BATCH_COUNT
    }

    /// Throughput shows the capacity only while batches queue. Otherwise it shows the offered load,
    /// and a limit derived from it would refuse a ramp that the cascade can carry.
    fn estimate_backlog_limit(&mut self, now: Time) -> u64 {
        let cap = u64::from(self.parameters.max_undelivered_packet_count);
        let oldest = self.batches.front().and_then(|batch| batch.measure_delivery(now));
        let samples = self.deliveries.back().copied().into_iter().chain(oldest);
        let Some(slowest) = samples.max_by_key(|sample| sample.latency) else { return cap };
        if slowest.latency >= SLOW_LATENCY {
            self.slow_until = now + SAMPLE_WINDOW;
        }
        let rates = self.deliveries.iter().map(|delivery| delivery.drain_rate);
        // Later groups can presumably carry what the entry can, unless they are saturated.
        let entry_rate = (!self.mixing_load.has_later_bottleneck())
            .then(|| self.mixing_load.estimate_capacity() * MIN_SOURCE_FRACTION);
        let drain_rate = rates.chain(entry_rate).fold(slowest.drain_rate, f64::max);
        self.has_floor =
            slowest.latency < if self.has_floor { FLOOR_REMOVAL_LATENCY } else { HIGH_LATENCY };
        let may_be_stall = self.has_floor && !self.mixing_load.has_later_bottleneck();
        let floor = if may_be_stall { cap / FLOOR_DIVISOR } else { 0 };
        // These rates are maxima. A high latency shows that they overestimate the capacity.
        let correction = FLOOR_REMOVAL_LATENCY.div_duration_f64(slowest.latency).min(1.0);
        let limit =
            ((drain_rate * correction * TARGET_DRAIN_TIME.as_secs_f64()) as u64).clamp(floor, cap);

        let earlier_latencies = (self.deliveries.iter().rev())
            .filter(|earlier| earlier.delivered_at < slowest.delivered_at)
            .map(|earlier| earlier.latency);
        let is_growing = ([slowest.latency].into_iter().chain(earlier_latencies).take(3))
            .is_sorted_by(|&later, &earlier| later >= earlier + QUEUE_GROWTH);
        let is_queueing = self.deliveries.iter().any(|earlier| {
            4 * earlier.packet_count >= 3 * slowest.packet_count
                && slowest.latency >= earlier.latency + QUEUEING_DELAY
                && (is_growing || 2 * slowest.latency >= earlier.latency + PROJECTED_LATENCY)
        });
        let was_congested = now < self.congested_until;
        let is_congested = is_queueing || slowest.latency >= MAX_LATENCY;
        if is_congested || (was_congested && slowest.latency >= HIGH_LATENCY) {
            self.congested_until = now + CONGESTION_HOLD_TIME;
        }
        if is_congested || was_congested { limit } else { cap }
    }

    /// Returns each lane's equal share of `limit`.
    fn compute_share(&self, limit: u64, active_lane_count: usize) -> u64 {
        (limit / active_lane_count as u64).max(self.parameters.min_batch_size.into())
    }

    /// Returns whether the gateway of `lane` should fail health checks. Its headroom lasts longer,
    /// because a refused packet is posted again and again, whereas a failed check ends a submission.
    pub fn has_used_share(
        &self,
        unbatched_count: u64,
        active_lane_count: usize,
        lane: usize,
    ) -> bool {
        let mixing_limit = self.mixing_limits.back().map_or(u64::MAX, |item| item.1);
        let limit = mixing_limit.min(self.backlog_limit * 19 / 20);
        self.lane_packet_counts[lane] + unbatched_count
            >= self.compute_share(limit, active_lane_count)
    }

    /// Returns the number of further packets that each lane may take. `unbatched_counts` has the
    /// admitted packets of each lane that are in no batch yet.
    ///
    /// Each of `active_lane_count` lanes gets an equal share. Sources spread over the gateways
    /// evenly, so a lane is also held close to the (f+1)-th largest, which no flood can raise.
    /// Other lanes than `own_lane` get 25% more, so that the gateway refuses before a peer defers.
    pub fn compute_headroom(
        &self,
        unbatched_counts: impl Iterator<Item = u64>,
        active_lane_count: usize,
        own_lane: usize,
    ) -> Vec<u64> {
        let cap = u64::from(self.parameters.max_undelivered_packet_count);
        if self.lane_packet_counts.iter().sum::<u64>() >= cap {
            return vec![0; self.lane_packet_counts.len()];
        }
        let unbatched_counts: Vec<u64> = unbatched_counts.collect();
        let backlogs: Vec<u64> = (unbatched_counts.iter().zip(&self.lane_packet_counts))
            .map(|(left, right)| left + right)
            .collect();
        let min_limit = self.parameters.min_batch_size.into();
        let mixing_limit = self.mixing_limits.front().map_or(u64::MAX, |item| item.1 * 6 / 5);
        let backlog_limit = self
            .compute_share(self.backlog_limit.min(mixing_limit), active_lane_count)
            .min(select_honest_count(&backlogs) + cap / IMBALANCE_DIVISOR);
        // A large batch is slow, and delays all later ones.
        let unbatched_limit =
            2 * select_honest_count(&unbatched_counts) + cap / BATCH_IMBALANCE_DIVISOR;
        let get_headroom = |lane: usize| {
            let subtract = |limit: u64, count| {
                let limit = limit.max(min_limit);
                (if lane == own_lane { limit } else { limit + limit / 4 }).saturating_sub(count)
            };
            subtract(backlog_limit, backlogs[lane])
                .min(subtract(unbatched_limit, unbatched_counts[lane]))
        };
        (0..backlogs.len()).map(get_headroom).collect()
    }
}

/// Returns the (f+1)-th largest of the counts of 3f+1 lanes.
fn select_honest_count(counts: &[u64]) -> u64 {
    select_vouched((counts.len() - 1) / 3, counts.iter().copied())
}
