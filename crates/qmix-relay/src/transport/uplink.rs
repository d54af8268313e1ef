//! Shares the machine's bandwidth among all links.
//!
//! The relay sends no faster than its link, so the queue forms here and not in a router,
//! which knows no priorities. Control messages never wait. Of the bulk messages, lane blocks go first
//! and then the oldest batch, whichever peers they are for.

use std::collections::VecDeque;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use qmix_protocol::directory::capacity::PAYLOAD_FRACTION;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

use super::Link;

/// Unused capacity is kept for this long, which compensates for late timers.
const BURST_DURATION: Duration = Duration::from_millis(10);

pub struct Uplink {
    /// The bytes of messages per second at the configured bandwidth.
    pub max_rate: f64,
    busy_until: Mutex<Instant>,
}

impl Uplink {
    pub fn new(bandwidth_mbit: NonZeroU32) -> Self {
        Self {
            max_rate: PAYLOAD_FRACTION * f64::from(bandwidth_mbit.get()) * 1e6 / 8.0,
            busy_until: Mutex::new(Instant::now()),
        }
    }

    pub(super) fn charge_bytes(&self, byte_count: usize) {
        let cost = Duration::from_secs_f64(byte_count as f64 / self.max_rate);
        let mut busy_until = self.busy_until.lock();
        *busy_until = (*busy_until).max(Instant::now() - BURST_DURATION) + cost;
    }

    /// Passes the bulk messages of `links` to their connections. A link whose connection takes no
    /// more is skipped. `readiness` is notified when a link may have become ready.
    pub(super) async fn schedule_links(&self, mut links: VecDeque<Arc<Link>>, readiness: &Notify) {
        loop {
            let busy_until = *self.busy_until.lock();
            if busy_until > Instant::now() {
                sleep_until(busy_until).await;
            }
            let ready_links = (links.iter().zip(0..))
                .filter_map(|(link, index)| Some((link.get_ready_priority()?, index)));
            match ready_links.min().and_then(|(_, index)| links.remove(index)) {
                None => readiness.notified().await,
                Some(link) => {
                    self.charge_bytes(link.release_bulk_message());
                    // Links of equal priority take turns.
                    links.push_back(link);
                }
            }
        }
    }
}
