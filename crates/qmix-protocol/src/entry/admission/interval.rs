//! The batch interval, which limits the share of the work that goes to cover.

use std::time::Duration;

use crate::context::Context;

/// A batch is full, and waits no longer, once its lanes have this multiple of its cover.
const FULL_BATCH_COVER_MULTIPLE: f64 = 2.0;
/// Near the cascade's capacity, batches wait this much longer, so that cover displaces fewer tips.
const SATURATED_WAIT_FACTOR: f64 = 4.0 / 3.0;
/// A later group that keeps up has at most this many batches waiting for its agreement.
const MAX_UNDECIDED_BATCH_COUNT: u32 = 3;

#[derive(Clone, Copy, Debug)]
pub struct BatchInterval {
    /// The cover packets of one batch.
    pub(super) cover_count: u64,
    min: Duration,
    pub(super) max: Duration,
    wait_factor: f64,
}

impl BatchInterval {
    pub(super) fn new(context: &Context) -> Self {
        let (committee, parameters) = (context.committee(), &context.config.parameters);
        let block_packet_count = parameters.get_cover_packet_count(committee.fault_count());
        let min = Duration::from_millis(parameters.min_batch_interval_ms.max(1).into());
        let max = Duration::from_millis(parameters.max_batch_wait_ms.into()).max(min);
        Self {
            cover_count: (committee.quorum_size() * block_packet_count) as u64,
            min,
            max,
            wait_factor: 1.0,
        }
    }

    pub(super) fn set_saturated(&mut self, is_saturated: bool) {
        self.wait_factor = if is_saturated { SATURATED_WAIT_FACTOR } else { 1.0 };
    }

    /// Returns the interval for a batch whose tips also wait for a grace or a slow agreement.
    pub fn without_saturation(self) -> Self {
        Self { wait_factor: 1.0, ..self }
    }

    pub fn is_batch_full(&self, packet_count: u64) -> bool {
        packet_count as f64
            >= self.wait_factor * FULL_BATCH_COVER_MULTIPLE * self.cover_count as f64
    }

    /// Returns the time between two full batches. Agreement takes no longer for a large batch, so a
    /// later group that lags in it gets fewer and larger ones.
    pub fn get_minimum(&self, undecided_batch_count: u8) -> Duration {
        (self.min * undecided_batch_count.into() / MAX_UNDECIDED_BATCH_COUNT)
            .max(self.min.mul_f64(self.wait_factor))
            .min(self.max)
    }

    /// Returns the cover packets per second while no batch is full.
    pub(super) fn get_min_cover_rate(&self) -> f64 {
        self.cover_count as f64 / self.max.as_secs_f64()
    }

    /// Returns what the cover of a saturated cascade leaves of `total_rate` packets per second.
    pub(super) fn subtract_cover_rate(&self, total_rate: f64) -> f64 {
        let max_cover_rate =
            self.cover_count as f64 / (SATURATED_WAIT_FACTOR * self.min.as_secs_f64());
        let cover_rate = total_rate / (1.0 + SATURATED_WAIT_FACTOR * FULL_BATCH_COVER_MULTIPLE);
        total_rate - cover_rate.min(max_cover_rate)
    }
}
