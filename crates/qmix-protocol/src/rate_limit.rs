//! The token bucket behind every rate limit of a member and a relay. Its tokens are durations.

use std::time::Duration;

use crate::ids::Time;

#[derive(Clone, Copy, Debug, Default)]
pub struct RateLimit {
    /// The time at which the bucket is full again.
    full_at: Time,
}

impl RateLimit {
    /// Returns the time from which the cost that has not been refilled is at most `burst`.
    pub fn get_ready_time(&self, burst: Duration) -> Time {
        Time(self.full_at.0.saturating_sub(burst))
    }

    /// Consumes `cost`, even if that delays the ready time beyond `now`.
    pub fn consume(&mut self, now: Time, cost: Duration) {
        self.full_at = self.full_at.max(now) + cost;
    }

    /// Consumes `cost` if the ready time for `burst` has come, and returns whether it did.
    pub fn try_consume(&mut self, now: Time, cost: Duration, burst: Duration) -> bool {
        let is_available = self.get_ready_time(burst) <= now;
        if is_available {
            self.consume(now, cost);
        }
        is_available
    }
}
