//! Timeouts and hedging delays.

use std::time::Duration;

use rand::Rng;

/// When a source stops waiting for one entry member and also contacts others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timing {
    /// Time without a usable health answer after which f more members are asked.
    pub health_hedge_delay: Duration,
    /// Limit on the health check of one cascade.
    pub health_timeout: Duration,
    /// Time without a receipt after which the packet is also posted to the next member.
    pub post_hedge_delay: Duration,
    /// Time from the start of the health check at which a source without a receipt connects to
    /// f+1 members in all, and posts to them.
    pub hedge_budget: Duration,
    /// Limit on one post or inclusion query, with its connection.
    pub request_timeout: Duration,
    /// The first delay before a retry. It doubles up to `max_retry_delay`.
    pub min_retry_delay: Duration,
    pub max_retry_delay: Duration,
    /// Time from a gateway's challenge to the post with the stamp, however fast the device is.
    pub stamp_duration: Duration,
}

impl Timing {
    /// For round trips of up to 600 ms: a health answer takes three, and a receipt up to 2.5 s more. A hedge
    /// posts two round trips after `hedge_budget`. See `journal/hedging.md`.
    pub const DIRECT: Self = Self {
        health_hedge_delay: Duration::from_millis(1500),
        health_timeout: Duration::from_millis(7500),
        post_hedge_delay: Duration::from_secs(4),
        hedge_budget: Duration::from_millis(3200),
        request_timeout: Duration::from_secs(20),
        min_retry_delay: Duration::from_millis(400),
        max_retry_delay: Duration::from_secs(5),
        stamp_duration: Duration::from_secs(2),
    };

    /// For Tor, where each connection first builds a circuit.
    pub const PROXIED: Self = Self {
        health_hedge_delay: Duration::from_secs(8),
        health_timeout: Duration::from_secs(40),
        post_hedge_delay: Duration::from_secs(10),
        hedge_budget: Duration::from_secs(23),
        request_timeout: Duration::from_secs(60),
        min_retry_delay: Duration::from_secs(1),
        max_retry_delay: Duration::from_secs(10),
        stamp_duration: Duration::from_secs(2),
    };

    /// Returns the time from the first post to the first hedge. A long `health_check_duration`
    /// shortens it, down to a quarter of `post_hedge_delay`.
    pub fn compute_first_hedge_delay(&self, health_check_duration: Duration) -> Duration {
        self.hedge_budget.saturating_sub(health_check_duration).max(self.post_hedge_delay / 4)
    }

    /// Returns the delay after `retry_count` earlier retries, reduced by up to a quarter at random
    /// so that clients do not return from an outage together.
    pub(crate) fn draw_retry_delay(&self, rng: &mut impl Rng, retry_count: usize) -> Duration {
        let delay = self.min_retry_delay * (1 << retry_count.min(16));
        delay.min(self.max_retry_delay).mul_f64(rng.random_range(0.75..1.0))
    }
}
