//! A [`RateLimit`] on bytes, with Tokio's clock.

use std::time::Duration;

use parking_lot::Mutex;
use qmix_protocol::Time;
use qmix_protocol::rate_limit::RateLimit;
use tokio::time::{Instant, sleep_until};

#[derive(Debug)]
pub struct ByteRateLimit {
    bytes_per_second: Mutex<f64>,
    /// Unused capacity is kept for this long.
    burst: Duration,
    start: Instant,
    limit: Mutex<RateLimit>,
}

impl ByteRateLimit {
    pub fn new(bytes_per_second: f64, burst: Duration) -> Self {
        let bytes_per_second = bytes_per_second.into();
        Self { bytes_per_second, burst, start: Instant::now(), limit: Mutex::default() }
    }

    /// Applies to the bytes that are counted from now on.
    pub fn set_rate(&self, bytes_per_second: f64) {
        *self.bytes_per_second.lock() = bytes_per_second;
    }

    /// Counts `byte_count` bytes without waiting. Returns the ready time before they were counted.
    pub fn charge_bytes(&self, byte_count: usize) -> Instant {
        let mut limit = self.limit.lock();
        let ready_time = limit.get_ready_time(self.burst);
        limit.consume(Time(self.start.elapsed()), self.compute_cost(byte_count));
        self.start + ready_time.0
    }

    /// Counts `byte_count` bytes if those before them are within the limit. Returns whether it did.
    pub fn try_charge_bytes(&self, byte_count: usize) -> bool {
        let now = Time(self.start.elapsed());
        self.limit.lock().try_consume(now, self.compute_cost(byte_count), self.burst)
    }

    fn compute_cost(&self, byte_count: usize) -> Duration {
        Duration::from_secs_f64(byte_count as f64 / *self.bytes_per_second.lock())
    }

    /// Returns whether the counted bytes are within the limit.
    pub fn is_ready(&self) -> bool {
        self.try_charge_bytes(0)
    }

    /// Waits until the bytes that were counted before this call are within the limit.
    pub async fn wait_until_ready(&self) {
        self.acquire_bytes(0).await;
    }

    /// Counts `byte_count` bytes, and waits until those before them are within the limit.
    pub async fn acquire_bytes(&self, byte_count: usize) {
        let ready_time = self.charge_bytes(byte_count);
        if ready_time > Instant::now() {
            sleep_until(ready_time).await;
        }
    }
}
