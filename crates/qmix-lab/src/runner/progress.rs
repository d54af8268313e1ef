//! Counters of one machine, for the progress line and for deciding when to stop.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

use qmix::devnet::RelayId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Counts {
    pub offered: u64,
    pub saved: u64,
    pub refused: u64,
    pub pending: u64,
    pub delivered: u64,
    /// The longest time from submission to receipt.
    pub max_receipt_ms: u32,
    /// The longest time from submission to inbox.
    pub max_end_to_end_ms: u32,
}

#[derive(Default)]
struct State {
    counts: Counts,
    /// The highest certified batch of each group index, over the local relays.
    certified_batches: BTreeMap<u8, u64>,
}

#[derive(Default)]
pub struct Progress(Mutex<State>);

impl Progress {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("the lock is never poisoned")
    }

    pub fn add_counts(&self, increment: Counts) {
        let counts = &mut self.lock_state().counts;
        counts.offered += increment.offered;
        counts.saved += increment.saved;
        counts.refused += increment.refused;
        counts.pending += increment.pending;
        counts.delivered += increment.delivered;
        counts.max_receipt_ms = counts.max_receipt_ms.max(increment.max_receipt_ms);
        counts.max_end_to_end_ms = counts.max_end_to_end_ms.max(increment.max_end_to_end_ms);
    }

    pub fn take_counts(&self) -> Counts {
        std::mem::take(&mut self.lock_state().counts)
    }

    pub fn observe_batch(&self, relay: RelayId, batch: u64) {
        let mut state = self.lock_state();
        let highest_batch = state.certified_batches.entry(relay.group).or_default();
        *highest_batch = batch.max(*highest_batch);
    }

    /// Formats the counts and resets the latency maximums.
    pub fn take_line(&self, seconds: f64) -> String {
        let State { counts, certified_batches, .. } = &mut *self.lock_state();
        let Counts { offered, saved, refused, pending, delivered, .. } = *counts;
        let mut line = format!("{seconds:5.0} s");
        if offered > 0 {
            let take_seconds = |maximum: &mut u32| f64::from(std::mem::take(maximum)) / 1e3;
            line += &format!(
                "  offered {offered}  saved {saved}  refused {refused}  pending {pending}  \
                 delivered {delivered}  slowest receipt {:.1} s, tip {:.1} s",
                take_seconds(&mut counts.max_receipt_ms),
                take_seconds(&mut counts.max_end_to_end_ms),
            );
        }
        if !certified_batches.is_empty() {
            line += &format!("  batch by group {certified_batches:?}");
        }
        line
    }
}
