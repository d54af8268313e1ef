//! A [`RateLimit`] on bytes, with Tokio's clock.

use std::time::Duration;

use parking_lot::Mutex;
use qmix_protocol::Time;
use qmix_protocol::rate_limit::RateLimit;
use tokio::time::{Instant, sleep_until};

#[derive(Debug)]
pub struct ByteRateLimit {
    start: Instant,
    state: Mutex<State>,
}

#[derive(Debug)]
struct State {
    bytes_per_second: f64,
    /// Unused capacity is kept for this long.
    burst: Duration,
    limit: RateLimit,
}

impl State {
    fn compute_cost(&self, byte_count: usize) -> Duration {
        Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second)
    }
}

impl ByteRateLimit {
    pub fn new(bytes_per_second: f64, burst: Duration) -> Self {
        let state = State { bytes_per_second, burst, limit: RateLimit::default() };
        Self { start: Instant::now(), state: state.into() }
    }

    fn get_time(&self) -> Time {
        Time(self.start.elapsed())
    }

    /// Applies to the bytes that are counted from now on.
    pub fn set_rate(&self, bytes_per_second: f64) {
        self.state.lock().bytes_per_second = bytes_per_second;
    }

    /// A longer `burst` adds no capacity at once, and a shorter one delays no bytes.
    pub fn set_burst(&self, burst: Duration) {
        let mut state = self.state.lock();
        let old_burst = std::mem::replace(&mut state.burst, burst);
        state.limit.change_burst(self.get_time(), old_burst, burst);
    }

    /// Counts `byte_count` bytes without waiting. Returns the ready time before they were counted.
    pub fn charge_bytes(&self, byte_count: usize) -> Instant {
        let mut state = self.state.lock();
        let (ready_time, cost) =
            (state.limit.get_ready_time(state.burst), state.compute_cost(byte_count));
        state.limit.consume(self.get_time(), cost);
        self.start + ready_time.0
    }

    /// Counts `byte_count` bytes if those before them are within the limit. Returns whether it did.
    pub fn try_charge_bytes(&self, byte_count: usize) -> bool {
        let mut state = self.state.lock();
        let (cost, burst) = (state.compute_cost(byte_count), state.burst);
        state.limit.try_consume(self.get_time(), cost, burst)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn change_of_the_burst_neither_adds_capacity_nor_delays_bytes() {
        let limit = ByteRateLimit::new(1.0, Duration::from_secs(8));
        let drain_capacity = || (0..).take_while(|_| limit.try_charge_bytes(1)).count() - 1;
        for (used_count, burst_seconds, expected_count) in [(0, 4, 4), (0, 8, 4), (7, 4, 1)] {
            tokio::time::sleep(Duration::from_secs(60)).await;
            limit.charge_bytes(used_count);
            limit.set_burst(Duration::from_secs(burst_seconds));
            assert_eq!(drain_capacity(), expected_count);
        }
    }
}
