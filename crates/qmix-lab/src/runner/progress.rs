//! Counters of one machine, for the progress line and for deciding when to stop.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};

use qmix::devnet::RelayId;

#[derive(Default)]
pub struct Progress {
    pub offered: AtomicU64,
    pub saved: AtomicU64,
    pub refused: AtomicU64,
    pub delivered: AtomicU64,
    /// The longest time from submission to receipt since the last line.
    pub max_receipt_ms: AtomicU32,
    /// The longest time from submission to inbox since the last line.
    pub max_end_to_end_ms: AtomicU32,
    /// The time at which a local relay last accepted a batch certificate.
    pub last_batch_ms: AtomicU32,
    /// The highest certified batch of each group index, over the local relays.
    certified_batches: Mutex<BTreeMap<u8, u64>>,
}

impl Progress {
    pub fn observe_batch(&self, relay: RelayId, batch: u64, time_ms: u32) {
        self.last_batch_ms.fetch_max(time_ms, Relaxed);
        let mut batches = self.certified_batches.lock().expect("the lock is never poisoned");
        let highest_batch = batches.entry(relay.group).or_default();
        *highest_batch = batch.max(*highest_batch);
    }

    /// Formats the counters and resets the latency maximums.
    pub fn take_line(&self, seconds: f64) -> String {
        let mut line = format!("{seconds:5.0} s");
        if self.offered.load(Relaxed) > 0 {
            let take_seconds = |maximum: &AtomicU32| f64::from(maximum.swap(0, Relaxed)) / 1e3;
            let _ = write!(
                line,
                "  offered {:?}  saved {:?}  refused {:?}  delivered {:?}  slowest receipt {:.1} s  \
                 slowest tip {:.1} s",
                self.offered,
                self.saved,
                self.refused,
                self.delivered,
                take_seconds(&self.max_receipt_ms),
                take_seconds(&self.max_end_to_end_ms),
            );
        }
        let batches = self.certified_batches.lock().expect("the lock is never poisoned");
        if !batches.is_empty() {
            let _ = write!(line, "  certified batch by group {batches:?}");
        }
        line
    }
}
