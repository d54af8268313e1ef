//! Shares the machine's bandwidth among all links.
//!
//! The relay sends no faster than its link, so the queue forms here and not in a router,
//! which knows no priorities. Control messages never wait. Of the bulk messages, lane blocks go first
//! and then the oldest batch, whichever peers they are for.

use std::collections::VecDeque;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

use super::Link;

/// Unused capacity is kept for this long, which compensates for late timers.
const BURST_DURATION: Duration = Duration::from_millis(10);
/// The part of a link that the headers of Ethernet, IP, UDP and QUIC leave, at an MTU of 1,500.
const PAYLOAD_FRACTION: f64 = 0.93;

pub struct Uplink {
    /// The bytes of messages per second at the configured bandwidth.
    pub max_rate: f64,
    /// The configured bandwidth, or the measured one if that is lower.
    bandwidth_mbit: AtomicU32,
    /// The bytes of all datagrams that peers have acknowledged.
    pub(super) acknowledged_bytes: Arc<AtomicU64>,
    busy_until: Mutex<Instant>,
}

fn compute_payload_rate(bandwidth_mbit: u32) -> f64 {
    PAYLOAD_FRACTION * f64::from(bandwidth_mbit) * 1e6 / 8.0
}

impl Uplink {
    pub fn new(bandwidth_mbit: NonZeroU32) -> Self {
        Self {
            max_rate: compute_payload_rate(bandwidth_mbit.get()),
            bandwidth_mbit: bandwidth_mbit.get().into(),
            acknowledged_bytes: Arc::default(),
            busy_until: Mutex::new(Instant::now()),
        }
    }

    pub(super) fn set_bandwidth(&self, bandwidth_mbit: NonZeroU32) {
        self.bandwidth_mbit.store(bandwidth_mbit.get(), Ordering::Relaxed);
    }

    pub(super) fn charge_bytes(&self, byte_count: usize) {
        let rate = compute_payload_rate(self.bandwidth_mbit.load(Ordering::Relaxed));
        let cost = Duration::from_secs_f64(byte_count as f64 / rate);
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
