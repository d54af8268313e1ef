//! Concurrent requests whose timeout follows the latency of this computer's link.

use std::sync::Mutex;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

/// Applies while few requests have succeeded. A status takes three round trips.
const INITIAL_TIMEOUT: Duration = Duration::from_secs(15);
const DURATION_FACTOR: u32 = 3;
const MAX_TIMEOUT: Duration = Duration::from_secs(45);

/// Once more than a third of the requests have succeeded, the timeout is a multiple of the longest of
/// their durations. One of those relays is honest, so cheaters cannot make a slow link seem fast.
pub struct AdaptiveTimeout {
    min_timeout: Duration,
    sample_count: usize,
    durations: Mutex<Vec<Duration>>,
    timeout: watch::Sender<Duration>,
}

impl AdaptiveTimeout {
    pub fn new(request_count: usize, min_timeout: Duration) -> Self {
        Self {
            min_timeout,
            sample_count: request_count / 3 + 1,
            durations: Mutex::default(),
            timeout: watch::Sender::new(INITIAL_TIMEOUT.max(min_timeout)),
        }
    }

    /// The outer error is the timeout that has expired.
    pub async fn run_request<T, E>(
        &self,
        request: impl Future<Output = Result<T, E>>,
    ) -> Result<Result<T, E>, Duration> {
        let start_time = Instant::now();
        let result = tokio::select! {
            result = request => result,
            timeout = self.wait_for_expiry(start_time) => return Err(timeout),
        };
        Ok(result.inspect(|_| self.record_duration(start_time.elapsed())))
    }

    async fn wait_for_expiry(&self, start_time: Instant) -> Duration {
        let mut receiver = self.timeout.subscribe();
        loop {
            let timeout = *receiver.borrow_and_update();
            tokio::select! {
                () = sleep_until(start_time + timeout) => return timeout,
                _ = receiver.changed() => {}
            }
        }
    }

    fn record_duration(&self, duration: Duration) {
        let mut durations = self.durations.lock().expect("no holder of the lock panics");
        durations.push(duration);
        if durations.len() == self.sample_count {
            let longest = durations.iter().copied().fold(duration, Duration::max);
            let timeout = (DURATION_FACTOR * longest).min(MAX_TIMEOUT).max(self.min_timeout);
            self.timeout.send_replace(timeout);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use tokio::time::sleep;

    use super::*;

    const STALLED: u64 = 3_600_000;

    /// Returns the number of answers, and the seconds until the last request has ended.
    async fn run_requests(durations_ms: [u64; 7]) -> (usize, u64) {
        let timeout = AdaptiveTimeout::new(durations_ms.len(), Duration::from_secs(4));
        let start_time = Instant::now();
        let requests = durations_ms.map(|duration_ms| {
            timeout.run_request(async move {
                sleep(Duration::from_millis(duration_ms)).await;
                Ok::<_, ()>(())
            })
        });
        (join_all(requests).await.iter().flatten().count(), start_time.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn link_with_long_queues_gets_every_answer_despite_two_early_ones() {
        // Three round trips of 0.1 to 0.6 s, each with 1.6 s of queueing.
        assert_eq!(run_requests([5100, 5400, 5700, 6000, 6200, 6400, 6600]).await, (7, 6));
        assert_eq!(run_requests([0, 0, 5100, 6000, 6200, 6400, 6600]).await, (7, 6));
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_relays_do_not_prolong_the_timeout_of_a_fast_link() {
        assert_eq!(run_requests([300, 600, 900, 1200, 1800, 4100, STALLED]).await, (5, 4));
        assert_eq!(run_requests([STALLED; 7]).await, (0, INITIAL_TIMEOUT.as_secs()));
    }
}
