//! Packets without a receipt, kept on disk for later runs.
//!
//! An entry is `<name>.json`. While a process sends it, it holds a lock on `<name>.lock`, so two
//! processes never replace one packet with two. The name is random: a file system may keep the name
//! of a deleted file, and the newsroom knows the tip's identifier.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use qmix_crypto::{Digest, TipId};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use zeroize::Zeroizing;

use super::Packet;
use super::submission::Submission;
use crate::files::{
    FileError, create_directory, get_parent_directory, read_text, replace_secret_file,
    sync_directory,
};
use crate::threads::run_blocking;

const FORMAT_VERSION: u32 = 1;

/// The bytes whose hexadecimal encoding is the stem of an entry's file names.
type EntryName = [u8; 16];

#[derive(Serialize, Deserialize)]
struct EntryFile {
    format_version: u32,
    network: Digest,
    #[serde(flatten)]
    submission: Submission,
}

/// A directory of pending packets.
///
/// While a tip is being sent, its entry holds only the encrypted packet. If sending stops without a
/// receipt, the recipient and text are added, because a later run may have to build a new packet.
#[derive(Clone, Debug)]
pub struct Outbox {
    path: PathBuf,
    keeps_text: bool,
}

impl Outbox {
    /// Creates the directory, with mode 0700, if it does not exist.
    pub fn open(path: &Path) -> Result<Self, FileError> {
        let result = create_directory(path, 0o700);
        result.map_err(|cause| FileError::Write { path: path.into(), cause })?;
        Ok(Self { path: path.into(), keeps_text: true })
    }

    /// Never writes a recipient or text. A later run then ends with [`super::SendError::Excluded`]
    /// if the packet's epoch closed without it.
    pub fn without_text(self) -> Self {
        Self { keeps_text: false, ..self }
    }

    pub fn keeps_text(&self) -> bool {
        self.keeps_text
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Locks and returns the entries of `network` that no other process is sending. An unreadable
    /// entry is logged and left on disk.
    pub fn claim_entries(&self, network: Digest) -> Result<Vec<OutboxEntry>, FileError> {
        let mut entries = Vec::new();
        for path in self.list_entry_paths()? {
            let Some(entry) = self.lock_entry(&path, network)? else { continue };
            match read_entry_file(&path) {
                Ok(Some(file)) if file.network == network => {
                    entries.push(OutboxEntry { tip_id: file.submission.get_tip_id(), ..entry });
                }
                Ok(_) => {}
                Err(error) => tracing::warn!("outbox: skipping an entry: {error}"),
            }
        }
        Ok(entries)
    }

    /// `tip_id` is `None` for cover. Fails if an entry holds the text of that tip.
    pub(super) fn create_entry(
        &self,
        tip_id: Option<TipId>,
        network: Digest,
    ) -> Result<OutboxEntry, FileError> {
        let has_tip = |path: &PathBuf| matches!(read_entry_file(path), Ok(Some(file)) if file.submission.get_tip_id() == tip_id);
        if tip_id.is_some()
            && let Some(path) = self.list_entry_paths()?.into_iter().find(has_tip)
        {
            return Err(FileError::Exists { path });
        }
        let path = self.path.join(format!("{}.json", hex::encode(rand::random::<EntryName>())));
        let entry = self.lock_entry(&path, network)?.ok_or(FileError::Exists { path })?;
        Ok(OutboxEntry { tip_id, ..entry })
    }

    fn list_entry_paths(&self) -> Result<Vec<PathBuf>, FileError> {
        let paths: io::Result<Vec<_>> =
            fs::read_dir(&self.path).and_then(|items| items.map(|item| Ok(item?.path())).collect());
        let paths = paths.map_err(|cause| FileError::Read { path: self.path.clone(), cause })?;
        Ok(paths.into_iter().filter(|path| parse_entry_name(path).is_some()).collect())
    }

    /// Returns `None` if another holder has the lock.
    fn lock_entry(&self, path: &Path, network: Digest) -> Result<Option<OutboxEntry>, FileError> {
        let lock_path = path.with_extension("lock");
        let lock = EntryLock::acquire(&lock_path);
        let lock = lock.map_err(|cause| FileError::Write { path: lock_path, cause })?;
        let (path, keeps_text) = (path.into(), self.keeps_text);
        let build_entry = |lock| OutboxEntry { tip_id: None, network, path, keeps_text, lock };
        Ok(lock.map(|lock| build_entry(Arc::new(Mutex::new(lock)))))
    }
}

fn parse_entry_name(path: &Path) -> Option<EntryName> {
    let name = path.file_name()?.to_str()?.strip_suffix(".json")?;
    hex::FromHex::from_hex(name).ok()
}

/// An exclusive lock on a file, which is deleted on release.
#[derive(Debug)]
struct EntryLock {
    path: PathBuf,
    _file: File,
}

impl EntryLock {
    fn acquire(path: &Path) -> io::Result<Option<Self>> {
        use std::os::unix::fs::MetadataExt;
        let file = File::create(path)?;
        match file.try_lock() {
            // The previous holder may have deleted the file between `create` and `try_lock`.
            Ok(()) if file.metadata()?.nlink() == 0 => Ok(None),
            Ok(()) => Ok(Some(Self { path: path.into(), _file: file })),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }
}

impl Drop for EntryLock {
    fn drop(&mut self) {
        // A lock file that remains is empty and is reused.
        drop(fs::remove_file(&self.path));
    }
}

/// The exclusive right to send one outbox entry.
#[derive(Debug)]
pub struct OutboxEntry {
    tip_id: Option<TipId>,
    network: Digest,
    path: PathBuf,
    keeps_text: bool,
    /// Each write holds the mutex, so a write whose future was cancelled precedes the next one.
    lock: Arc<Mutex<EntryLock>>,
}

impl OutboxEntry {
    /// Returns `None` for cover, and for an earlier run's packet whose text was not stored.
    pub fn tip_id(&self) -> Option<TipId> {
        self.tip_id
    }

    pub(super) fn read_submission(&self) -> Result<Submission, FileError> {
        let file = read_entry_file(&self.path)?;
        file.map(|file| file.submission).ok_or_else(|| FileError::invalid(&self.path, "is missing"))
    }

    /// Durably stores `packet`, without adding or removing content.
    pub(super) async fn store_packet(&self, packet: Packet) -> Result<(), FileError> {
        self.update_file(|stored| stored.packet = Some(packet)).await
    }

    /// Stores what a later run needs to continue.
    pub(super) async fn suspend(&self, submission: Submission) -> Result<(), FileError> {
        let content = submission.content.filter(|_| self.keeps_text);
        self.update_file(move |stored| {
            *stored =
                Submission { packet: submission.packet, content: content.or(stored.content.take()) }
        })
        .await
    }

    pub(super) async fn remove(&self) -> Result<(), FileError> {
        self.run_exclusively(|path| {
            let result = match fs::remove_file(path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
                result => result.and_then(|()| sync_directory(get_parent_directory(path))),
            };
            result.map_err(|cause| FileError::Write { path: path.into(), cause })
        })
        .await
    }

    async fn update_file(
        &self,
        update: impl FnOnce(&mut Submission) + Send + 'static,
    ) -> Result<(), FileError> {
        let network = self.network;
        self.run_exclusively(move |path| {
            let stored = read_entry_file(path)?.map(|file| file.submission);
            let mut submission = stored.unwrap_or(Submission { packet: None, content: None });
            update(&mut submission);
            if submission.packet.is_none() && submission.content.is_none() {
                return Ok(());
            }
            let file = EntryFile { format_version: FORMAT_VERSION, network, submission };
            let text = serde_json::to_vec_pretty(&file).expect("all keys are strings");
            replace_secret_file(path, &Zeroizing::new(text))
        })
        .await
    }

    async fn run_exclusively(
        &self,
        operation: impl FnOnce(&Path) -> Result<(), FileError> + Send + 'static,
    ) -> Result<(), FileError> {
        let (guard, path) = (self.lock.clone().lock_owned().await, self.path.clone());
        run_blocking(move || {
            let _guard = guard;
            operation(&path)
        })
        .await
    }
}

/// Returns `None` if there is no file at `path`.
fn read_entry_file(path: &Path) -> Result<Option<EntryFile>, FileError> {
    #[derive(Deserialize)]
    struct Header {
        format_version: u32,
    }
    let text = match read_text(path) {
        Err(FileError::Read { cause, .. }) if cause.kind() == io::ErrorKind::NotFound => {
            return Ok(None);
        }
        result => result?,
    };
    let build_error = |error| FileError::invalid(path, error);
    let Header { format_version } = serde_json::from_str(&text).map_err(build_error)?;
    if format_version != FORMAT_VERSION {
        let reason = format!("format_version is {format_version}; expected {FORMAT_VERSION}");
        return Err(FileError::invalid(path, reason));
    }
    serde_json::from_str(&text).map(Some).map_err(build_error)
}
