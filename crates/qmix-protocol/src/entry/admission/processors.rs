//! Limits the lanes to what the processors of the slowest group can mix in time. Every batch measures
//! them, even one of only cover, so the limit is known before a load arrives.

use std::time::Duration;

use crate::context::Context;
use crate::entry::View;
use crate::ids::Time;
use crate::peel_timer::compute_mixing_rate;

/// The lowest limit, in reserves per second: 400 packets/s by default. Below it, the cover is much of
/// the work, and the time of a small job is mostly its scheduling delay.
const MIN_RATE_FRACTION: f64 = 0.2;
/// The alarm lasts this long after the load has last reached the limit.
const ALARM_DURATION: Duration = Duration::from_secs(24);
/// The load has reached the limit at this part of it.
const MIN_FILL_FRACTION: f64 = 0.9;

#[derive(Debug)]
pub(super) struct ProcessorLimit {
    /// The limit applies only above this backlog, so a short burst is never refused.
    reserve: f64,
    filled_until: Time,
}

impl ProcessorLimit {
    pub fn new(reserve: f64) -> Self {
        Self { reserve, filled_until: Time::default() }
    }

    /// Returns the packets per second that all lanes may take together, if the limit applies.
    /// `backlog` counts the admitted and undelivered packets, and `recent_rate` is the lanes' load.
    pub fn update_rate_limit(
        &mut self,
        context: &Context,
        view: &View,
        backlog: u64,
        recent_rate: f64,
    ) -> Option<f64> {
        if view.peel_nanoseconds == 0 || backlog as f64 <= self.reserve {
            return None;
        }
        let rate = compute_mixing_rate(
            &context.config.parameters,
            context.committee().layout,
            view.peel_nanoseconds,
        )
        .max(MIN_RATE_FRACTION * self.reserve);
        if recent_rate >= MIN_FILL_FRACTION * rate {
            self.filled_until = context.now + ALARM_DURATION;
        }
        Some(rate)
    }

    /// Returns whether the load has recently reached the limit.
    pub fn is_filled(&self, now: Time) -> bool {
        now < self.filled_until
    }
}
