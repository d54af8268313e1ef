//! A token bucket whose tokens are durations.

use std::time::Duration;

use crate::ids::Time;

#[derive(Clone, Copy, Debug, Default)]
pub struct RateLimit {
    /// The time at which the bucket is full again.
    full_at: Time,
}

impl RateLimit {
    /// Consumes `cost` if the cost that has not been refilled yet is at most `burst`, and returns
    /// whether it did.
    pub fn try_consume(&mut self, now: Time, cost: Duration, burst: Duration) -> bool {
        let is_available = self.full_at.since(now) <= burst;
        if is_available {
            self.full_at = self.full_at.max(now) + cost;
        }
        is_available
    }
}
