//! Limits the connections to a member that is down. Through Tor, each one builds a circuit.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use crate::connection::ConnectionError;

const MIN_DELAY: Duration = Duration::from_secs(1);
/// A reader reconnects this long after a member's return at most. In the delivery bound of
/// `docs/architecture.md`, its stage starts more than twice as long after a tip's receipt.
const MAX_DELAY: Duration = Duration::from_secs(10);

/// Depends only on the failures that the member causes, and never on what a reader has downloaded.
#[derive(Debug, Default)]
pub(super) struct Backoff {
    /// Follows the next failure. It is zero after a response, so a single failure delays nothing.
    next_delay: Duration,
    /// The last failure, and the earliest time of the next connection.
    failure: Option<(Arc<ConnectionError>, Instant)>,
}

impl Backoff {
    pub fn record_failure(&mut self, error: Arc<ConnectionError>) {
        // Without jitter, the readers of a group would all reconnect at once.
        let delay = self.next_delay.mul_f64(rand::random_range(0.5..=1.0));
        self.failure = Some((error, Instant::now() + delay));
        self.next_delay = (2 * self.next_delay).clamp(MIN_DELAY, MAX_DELAY);
    }

    /// Returns the last failure until its delay has passed.
    pub fn check_delay(&self) -> Result<(), Arc<ConnectionError>> {
        match &self.failure {
            Some((error, retry_time)) if Instant::now() < *retry_time => Err(error.clone()),
            _ => Ok(()),
        }
    }
}
