//! Timeouts and hedging delays.

use std::time::Duration;

/// When a source stops waiting for one entry member and also contacts others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timing {
    /// Time without a usable health answer after which f more members are asked.
    pub health_hedge_delay: Duration,
    /// Limit on the health check of one cascade.
    pub health_timeout: Duration,
    /// Time without a receipt after which the packet is also posted to the next member.
    pub post_hedge_delay: Duration,
    /// Time from the start of the health check by which f+1 members have been tried.
    pub hedge_budget: Duration,
    /// Time by which the connection for a hedged post precedes it.
    pub connection_lead: Duration,
    /// Limit on one post or inclusion query, with its connection.
    pub request_timeout: Duration,
    /// The first delay before a retry. It doubles up to `max_retry_delay`.
    pub min_retry_delay: Duration,
    pub max_retry_delay: Duration,
    /// Time from a gateway's challenge to the post with the stamp, however fast the device is.
    pub stamp_duration: Duration,
}

impl Timing {
    /// For round trips of up to 600 ms: a health answer takes two, and a receipt up to 2 s more.
    pub const DIRECT: Self = Self {
        health_hedge_delay: Duration::from_millis(1500),
        health_timeout: Duration::from_millis(7500),
        post_hedge_delay: Duration::from_secs(4),
        hedge_budget: Duration::from_millis(4200),
        connection_lead: Duration::from_secs(1),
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
        hedge_budget: Duration::from_secs(25),
        connection_lead: Duration::from_secs(2),
        request_timeout: Duration::from_secs(60),
        min_retry_delay: Duration::from_secs(1),
        max_retry_delay: Duration::from_secs(10),
        stamp_duration: Duration::from_secs(2),
    };

    /// Returns the delay after `retry_count` earlier retries, reduced by up to a quarter at random
    /// so that clients do not return from an outage together.
    pub(super) fn draw_retry_delay(&self, retry_count: usize) -> Duration {
        let delay = self.min_retry_delay * (1 << retry_count.min(16));
        delay.min(self.max_retry_delay).mul_f64(rand::random_range(0.75..1.0))
    }
}
