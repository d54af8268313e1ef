//! The time of a run, on a monotonic clock that all processes of a machine share.

use std::sync::OnceLock;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

const START_POLL_INTERVAL: Duration = Duration::from_millis(20);

pub fn get_monotonic_seconds() -> f64 {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec as f64 + time.tv_nsec as f64 * 1e-9
}

/// Counts seconds from the start of the load. Until that is set, the time is minus infinity.
#[derive(Default)]
pub struct Clock(OnceLock<f64>);

impl Clock {
    /// Has no effect if the start is set already. `delay_seconds` may be negative.
    pub fn start_after(&self, delay_seconds: f64) {
        self.0.get_or_init(|| get_monotonic_seconds() + delay_seconds);
    }

    pub fn convert_monotonic(&self, monotonic_seconds: f64) -> f64 {
        self.0.get().map_or(f64::NEG_INFINITY, |start| monotonic_seconds - start)
    }

    pub fn get_seconds(&self) -> f64 {
        self.convert_monotonic(get_monotonic_seconds())
    }

    pub async fn sleep_until(&self, seconds: f64) {
        while let remaining = seconds - self.get_seconds()
            && remaining > 0.0
        {
            let duration = Duration::try_from_secs_f64(remaining).unwrap_or(START_POLL_INTERVAL);
            tokio::time::sleep(duration).await;
        }
    }
}
