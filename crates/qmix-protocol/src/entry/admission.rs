//! Limits on the backlog of each lane: its packets that the exit group has not certified yet.

use std::collections::VecDeque;
use std::time::Duration;

use crate::directory::Parameters;
use crate::ids::{BatchNumber, Time};

/// Under overload the backlog settles where a batch takes this long from decision to exit.
const TARGET_LATENCY: Duration = Duration::from_secs(19);
/// From this latency on, the measured drain rate alone limits the backlog.
const HIGH_LATENCY: Duration = Duration::from_secs(16);
/// A latency this far above the recent minimum shows that batches queue.
const QUEUEING_DELAY: Duration = Duration::from_secs(5);
/// Deliveries are remembered for this long.
const SAMPLE_WINDOW: Duration = Duration::from_secs(20);
/// Below [`HIGH_LATENCY`], the limit is at least the directory's cap divided by this.
const MIN_LIMIT_DIVISOR: u64 = 8;
/// A lane may exceed the others by the directory's cap divided by this.
const IMBALANCE_DIVISOR: u64 = 32;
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

#[derive(Debug)]
struct Delivery {
    delivered_at: Time,
    latency: Duration,
    /// Packets per second: the batch's `queued_packet_count` over `latency`.
    drain_rate: f64,
}

#[derive(Debug)]
pub(super) struct Admission {
    parameters: Parameters,
    batches: VecDeque<UndeliveredBatch>,
    /// The packets of each lane in `batches`.
    lane_packet_counts: Vec<u64>,
    deliveries: VecDeque<Delivery>,
}

impl Admission {
    pub fn new(parameters: Parameters, member_count: usize) -> Self {
        let (batches, deliveries) = Default::default();
        Self { parameters, batches, lane_packet_counts: vec![0; member_count], deliveries }
    }

    pub fn handle_decision(
        &mut self,
        now: Time,
        number: BatchNumber,
        lane_packet_counts: Vec<u64>,
    ) {
        (self.lane_packet_counts.iter_mut().zip(&lane_packet_counts))
            .for_each(|(total, count)| *total += count);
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
            // A batch that was delivered when the member learned its decision measures nothing.
            let latency = now.since(batch.decided_at);
            if !latency.is_zero() {
                let drain_rate = batch.queued_packet_count as f64 / latency.as_secs_f64();
                self.deliveries.push_back(Delivery { delivered_at: now, latency, drain_rate });
            }
        }
        let is_expired = |item: &mut Delivery| now.since(item.delivered_at) > SAMPLE_WINDOW;
        while self.deliveries.pop_front_if(is_expired).is_some() {}
    }

    pub fn is_pipeline_full(&self) -> bool {
        self.batches.len() >= MAX_UNDELIVERED_BATCH_COUNT
    }

    /// Returns the backlog of all lanes that would drain in time.
    ///
    /// Throughput shows the capacity only while batches queue. Otherwise it shows the offered load,
    /// and a limit derived from it would refuse a ramp that the cascade can carry.
    fn estimate_backlog_limit(&self, now: Time) -> u64 {
        let cap = u64::from(self.parameters.max_undelivered_packet_count);
        let (mut latency, mut drain_rate) = (self.deliveries.back())
            .map_or((Duration::ZERO, 0.0), |delivery| (delivery.latency, delivery.drain_rate));
        if let Some(batch) = self.batches.front()
            && now.since(batch.decided_at) > latency
        {
            latency = now.since(batch.decided_at);
            drain_rate = batch.queued_packet_count as f64 / latency.as_secs_f64();
        }
        let min_latency = self.deliveries.iter().map(|delivery| delivery.latency).min();
        let drainable_count = (drain_rate * TARGET_LATENCY.as_secs_f64()) as u64;
        if latency >= HIGH_LATENCY {
            drainable_count.min(cap)
        } else if min_latency.is_some_and(|minimum| latency >= minimum + QUEUEING_DELAY) {
            drainable_count.clamp(cap / MIN_LIMIT_DIVISOR, cap)
        } else {
            cap
        }
    }

    /// Returns the number of further packets that each lane may take. `unbatched_counts` has the
    /// admitted packets of each lane that are in no batch yet.
    ///
    /// Each of `active_lane_count` lanes gets an equal share. Sources spread over the gateways
    /// evenly, so a lane is also held close to the (f+1)-th largest, which no flood can raise.
    /// Other lanes than `own_lane` get 25% more, so that the gateway refuses before a peer defers.
    pub fn compute_headroom(
        &self,
        now: Time,
        unbatched_counts: impl Iterator<Item = u64>,
        active_lane_count: usize,
        own_lane: usize,
    ) -> Vec<u64> {
        let cap = u64::from(self.parameters.max_undelivered_packet_count);
        if self.lane_packet_counts.iter().sum::<u64>() >= cap {
            return vec![0; self.lane_packet_counts.len()];
        }
        let backlogs: Vec<u64> = unbatched_counts
            .zip(&self.lane_packet_counts)
            .map(|(left, right)| left + right)
            .collect();
        let mut sorted_backlogs = backlogs.clone();
        sorted_backlogs.sort_unstable_by(|left, right| right.cmp(left));
        let honest_backlog = sorted_backlogs[(backlogs.len() - 1) / 3];
        let limit = (self.estimate_backlog_limit(now) / active_lane_count as u64)
            .min(honest_backlog + cap / IMBALANCE_DIVISOR)
            .max(self.parameters.min_batch_size.into());
        let get_headroom = |(lane, backlog): (usize, u64)| {
            (if lane == own_lane { limit } else { limit + limit / 4 }).saturating_sub(backlog)
        };
        backlogs.into_iter().enumerate().map(get_headroom).collect()
    }
}
