//! The entry members' time, which replaces a system clock that is hours off.

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use crate::Now;

/// Honest clocks may be an hour apart, and a timestamp is a few minutes old.
const TOLERANCE_MINUTES: i64 = 75;

#[derive(Default)]
pub(crate) struct NetworkClock {
    error_minutes: AtomicI64,
}

impl NetworkClock {
    /// Returns by how much the system clock is ahead, or 0 if it is within the tolerance.
    pub fn get_error_minutes(&self) -> i64 {
        self.error_minutes.load(Relaxed)
    }

    pub fn get_age_minutes(&self, now: Now, unix_minute: u32) -> i64 {
        i64::from(now.get_unix_minute()) - self.get_error_minutes() - i64::from(unix_minute)
    }

    /// `proven_minutes` has one lower bound on the time from each of several members. A member can
    /// send an old one, so it takes more than `fault_count` to move the clock back.
    pub fn adjust_time(&self, now: Now, proven_minutes: &[u32], fault_count: usize) {
        let Some(&minute) = proven_minutes.iter().max() else { return };
        let age = self.get_age_minutes(now, minute);
        if age < -TOLERANCE_MINUTES
            || (age > TOLERANCE_MINUTES && proven_minutes.len() > fault_count)
        {
            let error = i64::from(now.get_unix_minute()) - i64::from(minute);
            let is_wrong = error.abs() > TOLERANCE_MINUTES;
            self.error_minutes.store(if is_wrong { error } else { 0 }, Relaxed);
            if is_wrong {
                tracing::warn!(
                    "this computer's clock is {:.1} hours {} the relays, which can make your \
                     connections recognisable; correct its time and time zone",
                    error.abs() as f64 / 60.0,
                    if error > 0 { "ahead of" } else { "behind" }
                );
            }
        }
    }
}
