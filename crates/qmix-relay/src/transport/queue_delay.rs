//! Detects a send queue that drains too slowly. Only the status reads the result.

use std::time::Duration;

use tokio::time::Instant;

/// At the derived admission rate, a link sends a whole batch in half of this time.
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(5);
/// A queue is emptied when its batches retire, so a delay is reported for this long.
const REPORT_DURATION: Duration = Duration::from_secs(30);

/// Times how long a queue takes to remove as many bytes as it held when the measurement started.
#[derive(Default)]
pub struct QueueDelay {
    /// The start of the measurement, and the bytes that remain to be removed.
    measurement: Option<(Instant, usize)>,
    reported_until: Option<Instant>,
}

impl QueueDelay {
    /// Records a change of the queue, which now holds `queued_bytes`.
    pub fn update(&mut self, now: Instant, removed_bytes: usize, queued_bytes: usize) {
        if self.is_overdue(now) {
            self.reported_until = Some(now + REPORT_DURATION);
        }
        self.measurement = match self.measurement {
            Some((start, bytes)) if bytes > removed_bytes => Some((start, bytes - removed_bytes)),
            _ => (queued_bytes > 0).then_some((now, queued_bytes)),
        };
    }

    fn is_overdue(&self, now: Instant) -> bool {
        self.measurement.is_some_and(|(start, _)| now - start > MAX_QUEUE_DELAY)
    }

    pub fn is_backlogged(&self, now: Instant) -> bool {
        self.is_overdue(now) || self.reported_until.is_some_and(|end| now < end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends 100 bytes per second for a minute from a queue that always holds `queued_bytes`.
    fn run_queue(queued_bytes: usize) -> (QueueDelay, Instant) {
        let (mut delay, start) = (QueueDelay::default(), Instant::now());
        let times = (0..=60).map(|second| start + Duration::from_secs(second));
        times.for_each(|now| delay.update(now, 100, queued_bytes));
        (delay, start + Duration::from_secs(60))
    }

    #[test]
    fn busy_queue_is_backlogged_only_if_its_bytes_wait_for_long() {
        let (delay, now) = run_queue(400);
        assert!(!delay.is_backlogged(now));
        let (mut delay, now) = run_queue(700);
        delay.update(now, 700, 0);
        assert!(delay.is_backlogged(now + REPORT_DURATION / 2));
        assert!(!delay.is_backlogged(now + REPORT_DURATION));
    }
}
