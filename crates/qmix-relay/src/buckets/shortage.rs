//! Refills the acknowledged data that the store has deleted for lack of space, once there is space again.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Result;
use qmix_client::files::write_public_file;
use qmix_protocol::BatchNumber;

use super::BucketStore;

/// Whether space has been short since the last refill. An empty file at `path` keeps that across a restart.
pub struct ShortageMarker {
    path: PathBuf,
    is_set: AtomicBool,
}

impl ShortageMarker {
    /// Blocks.
    pub fn load(path: PathBuf) -> Self {
        Self { is_set: path.exists().into(), path }
    }

    /// A full disk may refuse the file, so each round of deletion repeats this call. Blocks.
    pub fn set(&self) {
        self.is_set.store(true, Ordering::Relaxed);
        if !self.path.exists() {
            write_public_file(&self.path, &[]).ok();
        }
    }

    /// A file that remains only causes one more refill after a restart. Blocks.
    fn clear(&self) {
        self.is_set.store(false, Ordering::Relaxed);
        std::fs::remove_file(&self.path).ok();
    }
}

impl BucketStore {
    /// Requires twice the free space that the retained data needs, so that a store whose space stays short
    /// does not refill and delete the same pages in turn. Blocks.
    pub(super) fn refill_after_shortage(&self) -> Result<()> {
        if !self.shortage.is_set.load(Ordering::Relaxed) {
            return Ok(());
        }
        let state = self.lock_state();
        let retained_bytes = state.is_measured.then_some(state.status.retained_bytes);
        drop(state);
        let free_bytes = self.volume.measure_free_bytes()?;
        let has_space = retained_bytes
            .is_some_and(|byte_count| free_bytes > 2 * (self.limits.reserved_bytes + byte_count));
        // Each round does this, so that the maintenance has normally saved the result before the reset.
        self.settle_expired_batches()?;
        if !has_space || !self.backlog.reset_evicted_batch()? {
            self.shortage.set();
            return Ok(());
        }
        self.retained_files.reset_evicted_batch();
        let mut state = self.lock_state();
        state.retained_batch = BatchNumber(0);
        // A round of the refill that is under way raises `retained_batch` again.
        state.record_unretained_batch(BatchNumber(1));
        drop(state);
        self.shortage.clear();
        Ok(())
    }
}
