//! Pacing of bulk data, and the development network's link delay and bandwidth cap.

use std::num::NonZeroU32;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use super::wire::Class;
use crate::Direction;
use crate::config::LinkDelayConfig;

/// Unused capacity is kept for this long, which compensates for the timer's resolution.
const BURST_DURATION: Duration = Duration::from_millis(10);

/// Spreads bytes over time.
pub struct Pacer {
    rate_mbit: NonZeroU32,
    busy_until: Mutex<Instant>,
}

impl Pacer {
    pub fn new(rate_mbit: NonZeroU32) -> Self {
        Self { rate_mbit, busy_until: Mutex::new(Instant::now()) }
    }

    /// Charges `byte_count` to the rate. Only bulk data waits, as behind a fair queue in a router.
    pub async fn wait_for_capacity(&self, class: Class, byte_count: usize) {
        let cost = Duration::from_nanos(byte_count as u64 * 8000 / u64::from(self.rate_mbit.get()));
        let finish_time = {
            let mut busy_until = self.busy_until.lock();
            *busy_until = (*busy_until).max(Instant::now() - BURST_DURATION) + cost;
            *busy_until
        };
        if class == Class::Bulk && finish_time > Instant::now() {
            sleep_until(finish_time).await;
        }
    }
}

/// With the default configuration it delays nothing.
pub struct Shaper {
    config: LinkDelayConfig,
    /// The bandwidth cap of each [`Direction`].
    caps: [Option<Pacer>; 2],
}

impl Shaper {
    pub fn new(config: LinkDelayConfig) -> Self {
        Self { caps: [(); 2].map(|()| config.bandwidth_mbit.map(Pacer::new)), config }
    }

    /// Returns the earliest time at which to write a message to `relay_name`, if it is delayed.
    pub fn draw_send_time(&self, relay_name: &str) -> Option<Instant> {
        let delay_ms = u64::from(self.config.delay_ms.get(relay_name).copied().unwrap_or(0));
        let jitter_ms = u64::from(self.config.jitter_ms);
        (delay_ms + jitter_ms > 0).then(|| {
            Instant::now() + Duration::from_millis(delay_ms + rand::random_range(0..=jitter_ms))
        })
    }

    pub async fn wait_for_bandwidth(&self, direction: Direction, class: Class, byte_count: usize) {
        if let Some(cap) = &self.caps[direction as usize] {
            cap.wait_for_capacity(class, byte_count).await;
        }
    }
}
