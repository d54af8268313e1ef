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

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the result of each poll in 30 s. `get_inputs` takes the index of a step of 0.1 s.
    fn poll_steps(get_inputs: impl Fn(u64) -> (bool, bool)) -> Vec<bool> {
        let mut saturation = Saturation::default();
        let poll_step = |step| {
            let (is_computing, has_download_queue) = get_inputs(step);
            saturation.poll(
                Time(Duration::from_millis(100 * step)),
                is_computing,
                has_download_queue,
            )
        };
        (0..300).map(poll_step).collect()
    }

    #[test]
    fn only_sustained_computing_saturates() {
        assert!(!poll_steps(|step| (step % 20 < 10, false)).contains(&true));
        assert!(!poll_steps(|step| (step % 20 < 18, false))[50..].contains(&false));
    }

    #[test]
    fn download_queue_saturates_for_the_hold_time() {
        let results = poll_steps(|step| (false, step == 10));
        assert_eq!([9, 10, 59, 60].map(|step| results[step]), [false, true, true, false]);
    }
}
