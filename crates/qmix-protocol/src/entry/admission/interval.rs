//! The batch interval, which puts every open page in every batch and limits the cost of cover.

use std::time::Duration;

use crate::committee::{Committee, select_honest_lower_bound};
use crate::context::Context;
use crate::directory::capacity::FULL_BATCH_COVER_MULTIPLE;

/// A later group that keeps up has at most this many batches waiting for its agreement.
const MAX_UNDECIDED_BATCH_COUNT: u32 = 3;

#[derive(Clone, Copy, Debug)]
pub struct BatchInterval {
    /// The cover packets of one batch.
    pub(super) cover_count: u64,
    min: Duration,
    pub(super) max: Duration,
}

impl BatchInterval {
    pub(super) fn new(context: &Context) -> Self {
        let parameters = &context.config.parameters;
        let min = parameters.get_min_batch_interval();
        let max = Duration::from_millis(parameters.max_batch_wait_ms.into()).max(min);
        Self { cover_count: parameters.min_batch_size.into(), min, max }
    }

    pub fn is_batch_full(&self, packet_count: u64) -> bool {
        packet_count as f64 >= FULL_BATCH_COVER_MULTIPLE * self.cover_count as f64
    }

    /// Returns whether half of a batch with `lane_packet_counts` would be full. Sources choose gateways
    /// at random, so it counts 2f+1 times the (f+1)-th fullest lane, which f flooding lanes cannot raise.
    pub fn is_batch_loaded(&self, committee: &Committee, lane_packet_counts: &[u64]) -> bool {
        let lane_count =
            select_honest_lower_bound(committee.fault_count(), lane_packet_counts.iter().copied());
        self.is_batch_full(lane_count * committee.quorum_size() as u64 / 2)
    }

    /// Returns the time between two full batches. Agreement takes no longer for a large batch, so a
    /// later group that lags in it gets fewer and larger ones.
    pub fn get_minimum(&self, undecided_batch_count: u8) -> Duration {
        (self.min * undecided_batch_count.into() / MAX_UNDECIDED_BATCH_COUNT)
            .max(self.min)
            .min(self.max)
    }
}
