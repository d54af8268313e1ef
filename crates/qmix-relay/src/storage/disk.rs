//! The data directory: its lock, its free space, the retry of failed writes and the timing of hung ones.

use std::collections::VecDeque;
use std::fmt::Display;
use std::fs::TryLockError;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use parking_lot::{Mutex, MutexGuard};
use qmix_protocol::CascadeId;
use serde::{Deserialize, Serialize};

use super::{Volume, create_directory, create_file};
use crate::runtime::scope::Scope;

const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// A write error is reported for this long after its last occurrence.
const ERROR_LIFETIME: Duration = Duration::from_secs(2);
/// The disk is stalled while one operation has taken longer. With the [`PROBE_INTERVAL`], peers learn
/// of a hung disk as soon as they would of a crash.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(3);
pub const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// Free space below this is low. It holds the largest backlog that admission control allows.
pub const LOW_FREE_BYTES: u64 = 2 << 30;
const HISTORY_INTERVAL: Duration = Duration::from_secs(60);
/// The consumption rate is averaged over this many intervals.
const HISTORY_LENGTH: usize = 60;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskStatus {
    pub free_bytes: u64,
    pub is_low: bool,
    /// The time until space is low at the last hour's rate, if free space is decreasing.
    pub remaining_seconds: Option<u64>,
    /// The error of a write that is being retried.
    pub write_error: Option<String>,
}

/// Holds the lock on the data directory until it is dropped.
pub struct Disk {
    directory: PathBuf,
    volume: Arc<dyn Volume>,
    state: Mutex<State>,
    lock_file: std::fs::File,
}

#[derive(Default)]
struct State {
    free_bytes: u64,
    /// Free and retained bytes.
    usable_bytes: u64,
    history: VecDeque<(Instant, u64)>,
    last_error: Option<(Instant, String)>,
    /// The start time of each running operation, in ascending order.
    operation_starts: Vec<Instant>,
}

impl State {
    fn get_write_error(&self) -> Option<&String> {
        let recent = self.last_error.as_ref().filter(|(time, _)| time.elapsed() < ERROR_LIFETIME);
        recent.map(|(_, message)| message)
    }

    fn is_low(&self) -> bool {
        self.free_bytes < LOW_FREE_BYTES || self.get_write_error().is_some()
    }
}

impl Disk {
    /// Creates and locks `directory`.
    pub fn open(directory: &Path, volume: Arc<dyn Volume>) -> Result<Self> {
        let lock_file = create_directory(directory)
            .and_then(|()| create_file(&directory.join("lock")))
            .with_context(|| format!("cannot write to data_directory {}", directory.display()))?;
        match lock_file.try_lock() {
            Err(TryLockError::WouldBlock) => {
                bail!("another relay is using data_directory {}", directory.display())
            }
            result => result.context("cannot lock data_directory")?,
        }
        let state = Mutex::default();
        let disk = Self { directory: directory.into(), volume, state, lock_file };
        disk.measure_free_space(0);
        Ok(disk)
    }

    pub fn get_cascade_directory(&self, cascade: CascadeId) -> PathBuf {
        self.directory.join(format!("cascade-{cascade}"))
    }

    /// Calls `write` until it succeeds. Returns `false` if `scope` is cancelled first.
    #[must_use]
    pub(crate) fn retry_write<E: Display>(
        &self,
        scope: &Scope,
        mut write: impl FnMut() -> Result<(), E>,
    ) -> bool {
        while !scope.is_cancelled() {
            let attempt = || self.volume.check_writable().map(|()| write());
            let message = match self.time_operation(attempt) {
                Ok(Ok(())) => return true,
                Ok(Err(error)) => format!("{error:#}"),
                Err(error) => error.to_string(),
            };
            self.record_write_error(message);
            std::thread::sleep(RETRY_INTERVAL);
        }
        false
    }

    fn record_write_error(&self, message: String) {
        let mut state = self.state.lock();
        if state.get_write_error().is_none() {
            tracing::error!("retrying a write in {}: {message}", self.directory.display());
        }
        state.last_error = Some((Instant::now(), message));
    }

    /// Calls `operation`, which stalls the disk if it takes longer than [`STALL_TIMEOUT`].
    pub(crate) fn time_operation<T>(&self, operation: impl FnOnce() -> T) -> T {
        let mut state = self.state.lock();
        let start = Instant::now();
        state.operation_starts.push(start);
        let result = MutexGuard::unlocked(&mut state, operation);
        let index = state.operation_starts.partition_point(|&other| other < start);
        state.operation_starts.remove(index);
        result
    }

    pub fn is_stalled(&self) -> bool {
        let state = self.state.lock();
        state.operation_starts.first().is_some_and(|start| start.elapsed() > STALL_TIMEOUT)
    }

    /// Writes to the lock file once. Between batches the members write nothing, and would notice a
    /// hung or failing disk only after the cascade had taken further tips.
    pub(crate) fn write_probe(&self) {
        match self.time_operation(|| self.volume.write_probe(&self.lock_file)) {
            // A suspended member would delete nothing from a full disk.
            Err(error)
                if !matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) =>
            {
                self.record_write_error(error.to_string());
            }
            _ => {}
        }
    }

    /// Updates the free space. A file system that cannot be queried counts as full.
    /// The forecast counts `retained_bytes` as free, since they are deleted when space is short.
    pub fn measure_free_space(&self, retained_bytes: u64) {
        let free_bytes = self.volume.measure_free_bytes().unwrap_or(0);
        let usable_bytes = free_bytes.saturating_add(retained_bytes);
        let mut state = self.state.lock();
        (state.free_bytes, state.usable_bytes) = (free_bytes, usable_bytes);
        if state.history.back().is_none_or(|(time, _)| time.elapsed() >= HISTORY_INTERVAL) {
            state.history.push_back((Instant::now(), usable_bytes));
        }
        if state.history.len() > HISTORY_LENGTH {
            state.history.pop_front();
        }
    }

    /// Returns whether a write is being retried.
    pub fn has_write_error(&self) -> bool {
        self.state.lock().get_write_error().is_some()
    }

    pub fn is_low(&self) -> bool {
        self.state.lock().is_low()
    }

    pub fn get_status(&self) -> DiskStatus {
        let state = self.state.lock();
        let oldest = state.history.front().filter(|_| state.history.len() > 1);
        let remaining_seconds = oldest.and_then(|(time, usable_bytes)| {
            let bytes_per_second =
                usable_bytes.saturating_sub(state.usable_bytes) / time.elapsed().as_secs();
            state.usable_bytes.saturating_sub(LOW_FREE_BYTES).checked_div(bytes_per_second)
        });
        DiskStatus {
            free_bytes: state.free_bytes,
            is_low: state.is_low(),
            remaining_seconds,
            write_error: state.get_write_error().cloned(),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io;

    use super::*;

    struct FailingVolume(ErrorKind);

    impl Volume for FailingVolume {
        fn measure_free_bytes(&self) -> io::Result<u64> {
            Ok(u64::MAX)
        }

        fn check_writable(&self) -> io::Result<()> {
            Ok(())
        }

        fn write_probe(&self, _: &std::fs::File) -> io::Result<()> {
            Err(self.0.into())
        }
    }

    #[test]
    fn probe_records_no_write_error_for_a_full_disk_or_quota() {
        let records_error = |kind| {
            let directory = tempfile::tempdir().unwrap();
            let disk = Disk::open(directory.path(), Arc::new(FailingVolume(kind))).unwrap();
            disk.write_probe();
            disk.state.lock().last_error.is_some()
        };
        let kinds = [ErrorKind::StorageFull, ErrorKind::QuotaExceeded, ErrorKind::Other];
        assert_eq!(kinds.map(records_error), [false, false, true]);
    }
}
