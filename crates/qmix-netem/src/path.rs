//! When a datagram arrives, if it does.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A bottleneck drops the datagrams that would wait longer in its queue.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(500);

/// A link of limited rate behind a FIFO queue.
pub struct Bottleneck {
    rate_mbit: NonZeroU32,
    busy_until: Mutex<Instant>,
}

impl Bottleneck {
    pub fn new(rate_mbit: NonZeroU32) -> Self {
        Self { rate_mbit, busy_until: Mutex::new(Instant::now()) }
    }

    /// Returns the time at which the last byte leaves, or `None` if the queue is full.
    fn enqueue_bytes(&self, now: Instant, byte_count: usize) -> Option<Instant> {
        let cost = Duration::from_micros(8 * byte_count as u64) / self.rate_mbit.get();
        let mut busy_until = self.busy_until.lock();
        (*busy_until <= now + MAX_QUEUE_DELAY).then(|| {
            *busy_until = now.max(*busy_until) + cost;
            *busy_until
        })
    }
}

/// One direction of a socket.
pub struct Path {
    pub delay: Duration,
    pub jitter: Duration,
    pub bottleneck: Option<Arc<Bottleneck>>,
    pub is_open: Box<dyn Fn() -> bool + Send + Sync>,
}

impl Path {
    /// Returns `None` if the datagram is lost.
    pub fn draw_arrival_time(&self, byte_count: usize) -> Option<Instant> {
        let now = (self.is_open)().then(Instant::now)?;
        let departure_time = match &self.bottleneck {
            Some(bottleneck) => bottleneck.enqueue_bytes(now, byte_count)?,
            None => now,
        };
        Some(departure_time + self.delay + self.jitter.mul_f64(rand::random()))
    }

    /// Returns whether a datagram can bypass the emulation, which saves its copy.
    pub fn is_transparent(&self) -> bool {
        (self.delay + self.jitter).is_zero() && self.bottleneck.is_none() && (self.is_open)()
    }
}
