//! Tells an overload, which keeps the processor or the links in use, from a stall, which does not.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::ids::Time;
use crate::moving_average::MovingAverage;

/// The processor is saturated if the member computes layers for more than this part of the time.
const MAX_UTILIZATION: f64 = 0.7;
/// Saturation lasts for this long after its last sign.
const HOLD_TIME: Duration = Duration::from_secs(5);

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub enum SaturationLevel {
    #[default]
    None,
    /// Cheaters can feign this with false manifests, so it may limit admission but excuses no delay.
    Apparent,
    Proven,
}

#[derive(Debug, Default)]
pub struct Saturation {
    last_poll_time: Time,
    was_computing: bool,
    utilization: MovingAverage,
    apparent_until: Time,
    proven_until: Time,
}

impl Saturation {
    /// `link_level` is what the downloads show.
    pub fn poll(
        &mut self,
        now: Time,
        is_computing: bool,
        link_level: SaturationLevel,
    ) -> SaturationLevel {
        let elapsed = now.since(std::mem::replace(&mut self.last_poll_time, now));
        let was_computing = std::mem::replace(&mut self.was_computing, is_computing);
        self.utilization.add_sample(was_computing.into(), elapsed);
        if link_level == SaturationLevel::Proven || self.utilization.value > MAX_UTILIZATION {
            self.proven_until = now + HOLD_TIME;
        } else if link_level == SaturationLevel::Apparent {
            self.apparent_until = now + HOLD_TIME;
        }
        if now < self.proven_until {
            SaturationLevel::Proven
        } else if now < self.apparent_until {
            SaturationLevel::Apparent
        } else {
            SaturationLevel::None
        }
    }
}

#[cfg(test)]
mod tests {
    use super::SaturationLevel::{Apparent, None, Proven};
    use super::*;

    /// Returns the result of each poll in 30 s. `get_inputs` takes the index of a step of 0.1 s.
    fn poll_steps(get_inputs: impl Fn(u64) -> (bool, SaturationLevel)) -> Vec<SaturationLevel> {
        let mut saturation = Saturation::default();
        let poll_step = |step| {
            let (is_computing, link_level) = get_inputs(step);
            saturation.poll(Time(Duration::from_millis(100 * step)), is_computing, link_level)
        };
        (0..300).map(poll_step).collect()
    }

    #[test]
    fn only_sustained_computing_saturates() {
        assert_eq!(poll_steps(|step| (step % 20 < 10, None)), [None; 300]);
        assert_eq!(poll_steps(|step| (step % 20 < 18, None))[50..], [Proven; 250]);
    }

    #[test]
    fn download_queue_saturates_for_the_hold_time() {
        for level in [Apparent, Proven] {
            let results = poll_steps(|step| (false, if step == 10 { level } else { None }));
            assert_eq!([9, 10, 59, 60].map(|step| results[step]), [None, level, level, None]);
        }
    }
}
