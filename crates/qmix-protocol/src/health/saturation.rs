//! Tells an overload, which keeps the processor or the links in use, from a stall, which does not.

use std::time::Duration;

use crate::ids::Time;
use crate::moving_average::MovingAverage;

/// The processor is saturated if the member computes layers for more than this part of the time.
const MAX_UTILIZATION: f64 = 0.7;
/// Saturation lasts for this long after its last sign.
const HOLD_TIME: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub struct Saturation {
    last_poll_time: Time,
    was_computing: bool,
    utilization: MovingAverage,
    saturated_until: Time,
}

impl Saturation {
    /// Returns whether the member is saturated.
    pub fn poll(&mut self, now: Time, is_computing: bool, has_download_queue: bool) -> bool {
        let elapsed = now.since(std::mem::replace(&mut self.last_poll_time, now));
        let was_computing = std::mem::replace(&mut self.was_computing, is_computing);
        self.utilization.add_sample(was_computing.into(), elapsed);
        if has_download_queue || self.utilization.value > MAX_UTILIZATION {
            self.saturated_until = now + HOLD_TIME;
        }
        now < self.saturated_until
    }
}
