//! Limits the batches that recovering members get from a closed reserve cascade. A cheater could
//! otherwise claim to be recovering for ever, and make it mix cover at the full rate.

use std::time::Duration;

use crate::context::Context;
use crate::directory::CascadeState;
use crate::ids::Time;
use crate::ledger::entry::EpochStage;
use crate::rate_limit::RateLimit;

/// It suffices for two recoveries.
const BURST_BATCH_COUNT: u32 = 16;
/// After the burst, one batch is granted in this many epoch durations.
const INTERVAL_EPOCH_COUNT: u32 = 2;

#[derive(Debug, Default)]
pub struct IdleBatchLimit(RateLimit);

impl IdleBatchLimit {
    /// Returns the cost of a requested batch, or `None` if such batches have no limit. During an outage
    /// the cascade needs its recovering members.
    pub fn find_cost(context: &Context, stage: EpochStage, has_outage: bool) -> Option<Duration> {
        let cascade = context.config.directory.get_cascade(context.committee().cascade)?;
        let epoch_duration = Duration::from_secs(cascade.parameters.epoch_seconds.into());
        (cascade.state == CascadeState::Reserve && !stage.is_active() && !has_outage)
            .then_some(epoch_duration * INTERVAL_EPOCH_COUNT)
    }

    pub fn is_available(&self, now: Time, cost: Duration) -> bool {
        self.0.get_ready_time(cost * (BURST_BATCH_COUNT - 1)) <= now
    }

    pub fn record_batch(&mut self, now: Time, cost: Duration) {
        self.0.consume(now, cost);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn endless_requests_get_the_burst_and_then_one_batch_per_cost() {
        let (mut limit, cost, mut batch_count) =
            (IdleBatchLimit::default(), Duration::from_secs(1200), 0);
        for now in (0..=3600).step_by(4).map(|seconds| Time(Duration::from_secs(seconds))) {
            if limit.is_available(now, cost) {
                limit.record_batch(now, cost);
                batch_count += 1;
            }
        }
        assert_eq!(batch_count, BURST_BATCH_COUNT + 3);
    }
}
