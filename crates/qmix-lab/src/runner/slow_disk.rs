//! The fault `slow_disk` of this process.

use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// The program passes every `fsync` and `fdatasync` through it.
pub static SLOW_DISK: SlowDisk =
    SlowDisk { sync_ms: AtomicU32::new(0), delayed_count: AtomicU64::new(0) };

pub struct SlowDisk {
    sync_ms: AtomicU32,
    delayed_count: AtomicU64,
}

impl SlowDisk {
    /// With 0, a sync takes its real time.
    pub(super) fn set_sync_ms(&self, sync_ms: u32) {
        self.sync_ms.store(sync_ms, Relaxed);
    }

    pub(super) fn get_delayed_count(&self) -> u64 {
        self.delayed_count.load(Relaxed)
    }

    /// Calls `sync`. If that returns 0, which is success, it waits for the rest of `sync_ms`.
    pub fn run_sync<T: Default + PartialEq>(&self, sync: impl FnOnce() -> T) -> T {
        let (start, sync_ms) = (Instant::now(), self.sync_ms.load(Relaxed));
        let result = sync();
        if sync_ms > 0 && result == T::default() {
            self.delayed_count.fetch_add(1, Relaxed);
            std::thread::sleep(
                Duration::from_millis(sync_ms.into()).saturating_sub(start.elapsed()),
            );
        }
        result
    }
}
