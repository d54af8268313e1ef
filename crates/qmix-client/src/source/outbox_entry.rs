//! The files of one outbox entry.
//!
//! | File | Content |
//! |---|---|
//! | `<name>.json` | The entry |
//! | `<name>.tmp` | Its next version, during a write |
//! | `<name>.lock` | Locked by the process that sends the entry. It is empty only at the start of the first attempt of a single send. |
//! | `<name>.proxy` | Empty. Any process may create it, to make the entry require a proxy. |
//! | `<name>.reported` | Empty. A command has reported the tip as saved, so the entry needs no record. |
//! | `<name>.command` | Empty. A command has repeated the tip, so [`Submission::is_unreported`] applies. |

use std::collections::HashSet;
use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex as SyncMutex};
use std::time::Duration;

use filetime::FileTime;
use qmix_crypto::Digest;
use qmix_source_core::{EntryMarkers, EntryName, Submission, encode_entry_file};
use tokio::sync::Mutex;

use super::Outbox;
use crate::files::{
    FileError, create_directory, get_parent_directory, is_file_at_path, sync_directory,
};
use crate::threads::run_blocking;

pub(super) const PROXY_MARKER_EXTENSION: &str = "proxy";
pub(super) const COMMAND_MARKER_EXTENSION: &str = "command";
pub(super) const REPORT_MARKER_EXTENSION: &str = "reported";
/// See [`super::attempt`].
pub(super) const ATTEMPT_EXTENSION: &str = "attempt";
pub(super) const PROBE_EXTENSION: &str = "probe";
const TEMPORARY_EXTENSION: &str = "tmp";
/// Format 2 could have a second file, with further encryptions of the tip in the first.
const OBSOLETE_TABLE_EXTENSION: &str = "sealed";
/// 2000-01-01, which every file system can represent.
const FIXED_FILE_TIME: FileTime = FileTime::from_unix_time(946_684_800, 0);
const MARKER_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The entries that one [`Outbox`] and its clones have locked.
pub(super) type LockedNames = Arc<SyncMutex<HashSet<EntryName>>>;

/// Hides the time of a post or receipt, which would identify the tip's batch. This fails harmlessly
/// in a directory of another user.
pub(super) fn reset_file_times(path: &Path) {
    drop(filetime::set_file_times(path, FIXED_FILE_TIME, FIXED_FILE_TIME));
}

/// Keeps the modification time, which orders the entries of formats 1 and 2.
pub(super) fn reset_access_time(path: &Path) {
    drop(filetime::set_file_atime(path, FIXED_FILE_TIME));
}

/// An exclusive lock on a file, which is deleted on release.
#[derive(Debug)]
struct EntryLock {
    name: EntryName,
    path: PathBuf,
    file: File,
    locked_names: LockedNames,
}

/// Returns `None` if another holder has the lock. Creates the outbox again if it was deleted.
fn lock_file(path: &Path, is_pending: bool) -> io::Result<Option<File>> {
    create_directory(get_parent_directory(path), 0o700)?;
    let file = File::options().create(true).write(true).truncate(false).open(path)?;
    match file.try_lock() {
        // The previous holder may have deleted the file between `create` and `try_lock`.
        Ok(()) if !is_file_at_path(&file, path)? => Ok(None),
        Ok(()) => {
            file.set_len(is_pending.into())?;
            reset_file_times(path);
            Ok(Some(file))
        }
        Err(TryLockError::WouldBlock) => Ok(None),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

impl EntryLock {
    /// Locks a new file if the locked one was deleted.
    fn renew(&mut self) -> io::Result<()> {
        if !is_file_at_path(&self.file, &self.path)? {
            self.file = lock_file(&self.path, true)?.ok_or(io::ErrorKind::ResourceBusy)?;
        }
        Ok(())
    }
}

impl Drop for EntryLock {
    fn drop(&mut self) {
        // A lock file that remains is reused, or removed by the next `Outbox::open`.
        if is_file_at_path(&self.file, &self.path).unwrap_or(false) {
            drop(fs::remove_file(&self.path));
        }
        reset_file_times(get_parent_directory(&self.path));
        self.locked_names.lock().expect("no code panics under the lock").remove(&self.name);
    }
}

/// The locked files of one entry.
#[derive(Clone, Debug)]
pub(super) struct OutboxEntry {
    pub name: EntryName,
    pub keeps_text: bool,
    pub path: PathBuf,
    network: Digest,
    outbox: Outbox,
    /// Each write holds the mutex, so a write whose future was cancelled precedes the next one.
    lock: Arc<Mutex<EntryLock>>,
}

impl OutboxEntry {
    /// Returns `None` if another holder has the lock. Removes what a killed holder has left.
    pub fn acquire(
        outbox: &Outbox,
        name: EntryName,
        network: Digest,
        is_pending: bool,
    ) -> Result<Option<Self>, FileError> {
        let path = outbox.get_entry_path(name);
        let (lock_path, locked_names) = (path.with_extension("lock"), outbox.locked_names.clone());
        let mut names = outbox.locked_names.lock().expect("no code panics under the lock");
        if names.contains(&name) {
            return Ok(None);
        }
        let result = lock_file(&lock_path, is_pending);
        let result = result.map_err(|cause| FileError::Write { path: lock_path.clone(), cause });
        let Some(file) = result? else { return Ok(None) };
        names.insert(name);
        drop(names);
        let lock = Arc::new(Mutex::new(EntryLock { name, path: lock_path, file, locked_names }));
        drop(fs::remove_file(path.with_extension(TEMPORARY_EXTENSION)));
        if path.try_exists().is_ok_and(|exists| !exists) {
            remove_side_files(&path);
        }
        let (keeps_text, outbox) = (outbox.keeps_text(), outbox.clone());
        Ok(Some(Self { name, keeps_text, path, network, outbox, lock }))
    }

    /// Returns a new entry in the same outbox.
    pub fn create_sibling(&self) -> Result<Self, FileError> {
        self.outbox.create_entry(self.network, true)
    }

    pub fn remove_obsolete_table(&self) {
        drop(fs::remove_file(self.path.with_extension(OBSOLETE_TABLE_EXTENSION)));
    }

    /// Lets [`Outbox::claim_tip`] recognise the entry's tip while the lock is held.
    pub async fn mark_pending(&self) {
        let lock = self.lock.lock().await;
        drop(lock.file.set_len(1));
        reset_file_times(&lock.path);
    }

    pub fn has_proxy_marker(&self) -> bool {
        self.path.with_extension(PROXY_MARKER_EXTENSION).exists()
    }

    /// After a failure, the marker has its effect again.
    pub fn remove_proxy_marker(&self) {
        drop(fs::remove_file(self.path.with_extension(PROXY_MARKER_EXTENSION)));
    }

    pub fn read_markers(&self) -> EntryMarkers {
        EntryMarkers {
            is_repeated: self.path.with_extension(COMMAND_MARKER_EXTENSION).exists(),
            is_reported: self.path.with_extension(REPORT_MARKER_EXTENSION).exists(),
        }
    }

    pub async fn wait_for_proxy_marker(&self) {
        while !self.has_proxy_marker() {
            tokio::time::sleep(MARKER_POLL_INTERVAL).await;
        }
    }

    pub async fn store(&self, submission: &Submission) -> Result<(), FileError> {
        self.write_content(encode_entry_file(self.network, submission)).await
    }

    /// Replaces the entry's file atomically and durably.
    pub async fn write_content(&self, content: Vec<u8>) -> Result<(), FileError> {
        self.run_exclusively(move |path| {
            // The name is fixed, so that the next holder of the lock finds the file after a kill.
            let temporary_path = path.with_extension(TEMPORARY_EXTENSION);
            drop(fs::remove_file(&temporary_path));
            let mut file = tempfile::Builder::new()
                .prefix(temporary_path.file_name().unwrap_or_default())
                .rand_bytes(0)
                .tempfile_in(get_parent_directory(path))?;
            file.write_all(&content)?;
            reset_file_times(file.path());
            file.as_file().sync_all()?;
            file.persist(path)?;
            sync_directory(get_parent_directory(path))
        })
        .await
    }

    pub async fn remove(&self) -> Result<(), FileError> {
        self.run_exclusively(|path| match fs::remove_file(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => {
                result.and_then(|()| sync_directory(get_parent_directory(path)))?;
                remove_side_files(path);
                Ok(())
            }
        })
        .await
    }

    async fn run_exclusively(
        &self,
        operation: impl FnOnce(&Path) -> io::Result<()> + Send + 'static,
    ) -> Result<(), FileError> {
        let (mut lock, path) = (self.lock.clone().lock_owned().await, self.path.clone());
        run_blocking(move || {
            let result = lock.renew().and_then(|()| operation(&path));
            reset_file_times(get_parent_directory(&path));
            result.map_err(|cause| FileError::Write { path, cause })
        })
        .await
    }
}

pub(super) fn remove_side_files(entry_path: &Path) {
    for extension in [
        PROXY_MARKER_EXTENSION,
        COMMAND_MARKER_EXTENSION,
        REPORT_MARKER_EXTENSION,
        OBSOLETE_TABLE_EXTENSION,
        ATTEMPT_EXTENSION,
        PROBE_EXTENSION,
    ] {
        drop(fs::remove_file(entry_path.with_extension(extension)));
    }
}
