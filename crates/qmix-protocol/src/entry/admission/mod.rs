//! Limits on the backlog of each lane: its packets that the exit group has not certified yet.

use std::collections::VecDeque;

use crate::committee::select_vouched;
use crate::directory::Parameters;
use crate::ids::BatchNumber;

/// Health checks fail at this much of the backlog limit, up to which packets are admitted.
const HEALTH_CHECK_PERCENT: u64 = 95;
/// A lane may exceed the others by the directory's cap divided by this.
const IMBALANCE_DIVISOR: u64 = 128;
/// A lane's packets in no batch may exceed twice those of the others by the cap divided by this.
const BATCH_IMBALANCE_DIVISOR: u64 = 512;
/// With this many undelivered batches, a member starts no further one.
const MAX_UNDELIVERED_BATCH_COUNT: usize = 32;

#[derive(Debug)]
struct UndeliveredBatch {
    number: BatchNumber,
    lane_packet_counts: Vec<u64>,
}

#[derive(Debug)]
pub(super) struct Admission {
    parameters: Parameters,
    batches: VecDeque<UndeliveredBatch>,
    /// The packets of each lane in `batches`.
    lane_packet_counts: Vec<u64>,
}

impl Admission {
    pub fn new(parameters: Parameters, member_count: usize) -> Self {
        Self { parameters, batches: VecDeque::new(), lane_packet_counts: vec![0; member_count] }
    }

    pub fn handle_decision(&mut self, number: BatchNumber, lane_packet_counts: Vec<u64>) {
        (self.lane_packet_counts.iter_mut().zip(&lane_packet_counts))
            .for_each(|(total, count)| *total += count);
        self.batches.push_back(UndeliveredBatch { number, lane_packet_counts });
    }

    /// Records that the exit group has certified every batch up to `delivered_batch`.
    pub fn handle_delivery(&mut self, delivered_batch: BatchNumber) {
        while let Some(batch) = self.batches.pop_front_if(|batch| batch.number <= delivered_batch) {
            (self.lane_packet_counts.iter_mut().zip(&batch.lane_packet_counts))
                .for_each(|(total, count)| *total -= count);
        }
    }

    pub fn is_pipeline_full(&self) -> bool {
        self.batches.len() >= MAX_UNDELIVERED_BATCH_COUNT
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
        let limit =
            u64::from(self.parameters.max_undelivered_packet_count) * HEALTH_CHECK_PERCENT / 100;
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
        let backlog_limit = self
            .compute_share(cap, active_lane_count)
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
