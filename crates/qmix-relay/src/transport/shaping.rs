//! The development network's link delay and bandwidth cap.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use super::wire::Class;
use crate::config::LinkDelayConfig;
use crate::hooks::Direction;

/// Unused capacity is kept for this long, which compensates for the timer's resolution.
const BURST_DURATION: Duration = Duration::from_millis(10);

/// With the default configuration it delays nothing.
pub struct Shaper {
    config: LinkDelayConfig,
    /// The time until which each [`Direction`] is busy.
    busy_until: Mutex<[Instant; 2]>,
}

impl Shaper {
    pub fn new(config: LinkDelayConfig) -> Self {
        Self { config, busy_until: Mutex::new([Instant::now(); 2]) }
    }

    /// Returns the earliest time at which to write a message to `relay_name`, if it is delayed.
    pub fn draw_send_time(&self, relay_name: &str) -> Option<Instant> {
        let delay_ms = u64::from(self.config.delay_ms.get(relay_name).copied().unwrap_or(0));
        let jitter_ms = u64::from(self.config.jitter_ms);
        (delay_ms + jitter_ms > 0).then(|| {
            Instant::now() + Duration::from_millis(delay_ms + rand::random_range(0..=jitter_ms))
        })
    }

    /// Charges `byte_count` to the cap. Only bulk data waits, as behind a fair queue in a router.
    pub async fn wait_for_bandwidth(&self, direction: Direction, class: Class, byte_count: usize) {
        let Some(bandwidth_mbit) = self.config.bandwidth_mbit else { return };
        let cost = Duration::from_nanos(byte_count as u64 * 8000 / u64::from(bandwidth_mbit.get()));
        let finish_time = {
            let busy_until = &mut self.busy_until.lock()[direction as usize];
            *busy_until = (*busy_until).max(Instant::now() - BURST_DURATION) + cost;
            *busy_until
        };
        if class == Class::Bulk && finish_time > Instant::now() {
            sleep_until(finish_time).await;
        }
    }
}
