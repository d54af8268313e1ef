//! A token bucket whose tokens are durations.

use std::time::Duration;

use crate::ids::Time;

#[derive(Clone, Copy, Debug, Default)]
pub struct RateLimit {
    /// The time at which the bucket is full again.
    full_at: Time,
}

impl RateLimit {
    /// Returns whether the cost that has not been refilled yet is at most `burst`.
    pub fn is_available(&self, now: Time, burst: Duration) -> bool {
        self.full_at.since(now) <= burst
    }

    pub fn consume(&mut self, now: Time, cost: Duration) {
        self.full_at = self.full_at.max(now) + cost;
    }

    /// Consumes `cost` if [`Self::is_available`] holds for `burst`, and returns whether it did.
    pub fn try_consume(&mut self, now: Time, cost: Duration, burst: Duration) -> bool {
        let is_available = self.is_available(now, burst);
        if is_available {
            self.consume(now, cost);
        }
        is_available
    }
}
