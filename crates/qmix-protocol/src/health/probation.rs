//! Keeps a member that was unreachable or lagging out of the mixing plan for some time.
//!
//! Its return changes the plan, and another failure stalls every batch in flight.

use std::time::Duration;

use crate::ids::Time;

/// The duration doubles if the member fails again within `MAX_DURATION` of its return.
const MIN_DURATION: Duration = Duration::from_secs(60);
const MAX_DURATION: Duration = Duration::from_secs(960);

#[derive(Debug, Default)]
pub struct Probation {
    duration: Duration,
    end: Time,
}

impl Probation {
    /// Records that f+1 members count the member as unable to mix at `now`.
    pub fn handle_failure(&mut self, now: Time) {
        if now.since(self.end) >= MAX_DURATION {
            self.duration = MIN_DURATION;
        } else if !self.is_active(now) {
            self.duration = (2 * self.duration).clamp(MIN_DURATION, MAX_DURATION);
        }
        self.end = now + self.duration;
    }

    pub fn is_active(&self, now: Time) -> bool {
        now < self.end
    }

    pub fn is_for_first_failure(&self) -> bool {
        self.duration == MIN_DURATION
    }

    pub fn end_early(&mut self, now: Time) {
        self.end = self.end.min(now);
    }
}
