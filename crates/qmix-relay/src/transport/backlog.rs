//! An estimate of the bytes that a connection has accepted and not yet sent.
//!
//! quinn accepts a whole flow control window at once. A message that it has accepted can be neither
//! cancelled nor overtaken, and uses the uplink at an unknown time, so it gets the next one only when
//! it has almost none left.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use tokio::sync::Notify;

/// Enough to keep a fast path busy until the next message is written.
const LOW_WATER_BYTES: u64 = 512 << 10;
/// Upper bound on the QUIC headers and the tag of a datagram.
const DATAGRAM_OVERHEAD_BYTES: u64 = 40;

pub struct Backlog {
    byte_count: AtomicU64,
    became_low: Arc<Notify>,
}

impl Backlog {
    pub fn new(became_low: Arc<Notify>) -> Self {
        Self { byte_count: AtomicU64::new(0), became_low }
    }

    pub fn is_low(&self) -> bool {
        self.byte_count.load(SeqCst) < LOW_WATER_BYTES
    }

    pub fn add_bytes(&self, byte_count: u64) {
        self.byte_count.fetch_add(byte_count, SeqCst);
    }

    pub fn remove_datagrams(&self, byte_count: u64, datagram_count: u64) {
        self.remove_bytes(byte_count.saturating_sub(datagram_count * DATAGRAM_OVERHEAD_BYTES));
    }

    pub fn clear(&self) {
        self.remove_bytes(u64::MAX);
    }

    fn remove_bytes(&self, byte_count: u64) {
        let previous = self.byte_count.update(SeqCst, SeqCst, |sum| sum.saturating_sub(byte_count));
        if previous >= LOW_WATER_BYTES && previous.saturating_sub(byte_count) < LOW_WATER_BYTES {
            self.became_low.notify_one();
        }
    }
}
