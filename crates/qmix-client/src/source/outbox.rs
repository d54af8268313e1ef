//! Tips and packets without a receipt, kept on disk for later runs.
//!
//! An entry is `<name>.json`. While a process sends it, it holds a lock on `<name>.lock`, so two
//! processes never replace one packet with two. That file is empty only during the first attempt of
//! a single send. The name is random: a file system may keep the name of a deleted file, and the
//! newsroom knows the tip's identifier.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use filetime::FileTime;
use qmix_crypto::{Digest, TipId};
use qmix_protocol::directory::Directory;
use tokio::sync::Mutex;

use super::entry_file::{encode_entry_file, read_entry_file};
use super::sealed::Fingerprint;
use super::submission::Submission;
use super::{ContentKind, Packet, Tip};
use crate::files::{
    FileError, create_directory, get_parent_directory, is_file_at_path, replace_secret_file,
    sync_directory,
};
use crate::threads::run_blocking;

/// Format 2 could have a second file, with further encryptions of the tip in the first.
const OBSOLETE_TABLE_EXTENSION: &str = "sealed";
/// 2000-01-01, which every file system can represent.
const FIXED_FILE_TIME: FileTime = FileTime::from_unix_time(946_684_800, 0);

/// The bytes whose hexadecimal encoding is the stem of an entry's file names.
pub(super) type EntryName = [u8; 16];

/// A directory of packets and of tips that are sealed to their newsrooms.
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

    /// Stores only packets. A later run then ends with [`super::SendError::Excluded`]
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
    pub fn claim_entries(&self, network: Digest) -> Result<Vec<ClaimedEntry>, FileError> {
        let claims =
            self.list_entry_names()?.into_iter().map(|name| self.claim_entry(name, network));
        claims.filter_map(Result::transpose).collect()
    }

    /// Looks for a pending tip with the recipient and text of `tip`. A tip whose first attempt
    /// still runs is not pending, so concurrent equal tips stay separate. A pending tip keeps the
    /// reply key of its first attempt, or its lack of one.
    pub fn claim_tip(&self, mut tip: Tip, network: Digest) -> Result<TipClaim, FileError> {
        let stored_entries = self.read_entries(network)?;
        for (name, stored) in &stored_entries {
            let (name, path) = (*name, self.get_entry_path(*name));
            let Some(fingerprint) = &stored.fingerprint else { continue };
            let Some(id) = fingerprint.recover_id(&tip) else { continue };
            if let Some(mut claim) = self.claim_entry(name, network)? {
                tip.thread.take_if(|thread| !thread.is_follow_up);
                // Only the sealed entry has the reply key of the first attempt's passphrase.
                claim.submission.tip = (!fingerprint.starts_thread(&tip)).then(|| tip.with_id(id));
                claim.submission.abandon_expired_packet();
                return Ok(TipClaim::Pending { id, claim });
            }
            if fs::metadata(path.with_extension("lock")).is_ok_and(|lock| lock.len() > 0) {
                let packet = stored
                    .packet
                    .clone()
                    .filter(|_| !stored.is_expired && stored.count_parts().1 == 1);
                let build_error = || FileError::invalid(&path, "another qmix process has this tip");
                let (packet, requires_proxy) =
                    (packet.ok_or_else(build_error)?, stored.requires_proxy);
                return Ok(TipClaim::Locked { id, packet, requires_proxy });
            }
        }
        let fingerprint = self.keeps_text.then(|| Fingerprint::new(&tip));
        let number = find_max_number(&stored_entries).saturating_add(1);
        let submission = Submission { fingerprint, number, ..Submission::from_tip(tip) };
        Ok(TipClaim::New(ClaimedEntry { entry: self.create_entry(network, false)?, submission }))
    }

    /// Makes the stored packets and sealed tips of `network` require a proxy, for an outbox whose
    /// format did not record that.
    pub async fn require_proxy(&self, network: Digest) -> Result<(), FileError> {
        for ClaimedEntry { entry, submission } in self.claim_entries(network)? {
            if submission.tip.is_none() {
                entry.store(&Submission { requires_proxy: true, ..submission }).await?;
            }
        }
        Ok(())
    }

    /// Returns the readable entries of `network`, locked or not.
    pub(super) fn read_entries(
        &self,
        network: Digest,
    ) -> Result<Vec<(EntryName, Submission)>, FileError> {
        let read_entry =
            |name| Some((name, read_entry_file(&self.get_entry_path(name), network).ok()??));
        Ok(self.list_entry_names()?.into_iter().filter_map(read_entry).collect())
    }

    /// With `is_pending`, [`Self::claim_tip`] recognises the entry's tip while the lock is held.
    pub(super) fn create_entry(
        &self,
        network: Digest,
        is_pending: bool,
    ) -> Result<OutboxEntry, FileError> {
        let name = rand::random();
        self.lock_entry(name, network, is_pending)?
            .ok_or_else(|| FileError::Exists { path: self.get_entry_path(name) })
    }

    fn claim_entry(
        &self,
        name: EntryName,
        network: Digest,
    ) -> Result<Option<ClaimedEntry>, FileError> {
        let Some(entry) = self.lock_entry(name, network, true)? else { return Ok(None) };
        let submission = read_entry_file(&entry.path, network)
            .inspect_err(|error| tracing::warn!("outbox: skipping an entry: {error}"));
        if let Ok(Some(_)) = submission {
            drop(fs::remove_file(entry.path.with_extension(OBSOLETE_TABLE_EXTENSION)));
        }
        // A text that an earlier run stored is sealed, not dropped.
        let entry = OutboxEntry { keeps_text: true, ..entry };
        Ok(submission.ok().flatten().map(|submission| ClaimedEntry { entry, submission }))
    }

    fn get_entry_path(&self, name: EntryName) -> PathBuf {
        self.path.join(format!("{}.json", hex::encode(name)))
    }

    fn list_entry_names(&self) -> Result<Vec<EntryName>, FileError> {
        let paths: io::Result<Vec<_>> =
            fs::read_dir(&self.path).and_then(|items| items.map(|item| Ok(item?.path())).collect());
        let paths = paths.map_err(|cause| FileError::Read { path: self.path.clone(), cause })?;
        Ok(paths.iter().filter_map(|path| parse_entry_name(path)).collect())
    }

    /// Returns `None` if another holder has the lock.
    fn lock_entry(
        &self,
        name: EntryName,
        network: Digest,
        is_pending: bool,
    ) -> Result<Option<OutboxEntry>, FileError> {
        let (path, keeps_text) = (self.get_entry_path(name), self.keeps_text);
        let lock_path = path.with_extension("lock");
        let lock = EntryLock::acquire(&lock_path, is_pending);
        let lock = lock.map_err(|cause| FileError::Write { path: lock_path, cause })?;
        let build_entry = |lock| OutboxEntry { name, network, path, keeps_text, lock };
        Ok(lock.map(|lock| build_entry(Arc::new(Mutex::new(lock)))))
    }
}

pub(super) fn find_max_number(entries: &[(EntryName, Submission)]) -> u32 {
    entries.iter().map(|(_, submission)| submission.number).max().unwrap_or(0)
}

/// Hides the time of a post or receipt, which would identify the tip's batch. This fails harmlessly
/// in a directory of another user.
fn reset_file_times(path: &Path) {
    drop(filetime::set_file_times(path, FIXED_FILE_TIME, FIXED_FILE_TIME));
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
    fn acquire(path: &Path, is_pending: bool) -> io::Result<Option<Self>> {
        let file = File::options().create(true).write(true).truncate(false).open(path)?;
        match file.try_lock() {
            // The previous holder may have deleted the file between `create` and `try_lock`.
            Ok(()) if !is_file_at_path(&file, path)? => Ok(None),
            Ok(()) => {
                file.set_len(is_pending.into())?;
                Ok(Some(Self { path: path.into(), _file: file }))
            }
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }
}

impl Drop for EntryLock {
    fn drop(&mut self) {
        // A lock file that remains is reused.
        drop(fs::remove_file(&self.path));
        reset_file_times(get_parent_directory(&self.path));
    }
}

/// The result of [`Outbox::claim_tip`].
#[derive(Debug)]
pub enum TipClaim {
    /// The entry is not on disk yet.
    New(ClaimedEntry),
    Pending {
        id: TipId,
        claim: ClaimedEntry,
    },
    /// Another process has resumed the tip, and only that one may replace `packet`.
    Locked {
        id: TipId,
        packet: Packet,
        requires_proxy: bool,
    },
}

impl TipClaim {
    pub fn tip_id(&self) -> TipId {
        match self {
            Self::New(claim) => claim.tip_id().expect("it has the tip"),
            Self::Pending { id, .. } | Self::Locked { id, .. } => *id,
        }
    }
}

/// An outbox entry with its content, which only this process may send.
#[derive(Debug)]
pub struct ClaimedEntry {
    pub(super) entry: OutboxEntry,
    pub(super) submission: Submission,
}

impl ClaimedEntry {
    pub fn kind(&self) -> ContentKind {
        self.submission.kind
    }

    /// Returns `None` for cover and for a sealed tip.
    pub fn tip_id(&self) -> Option<TipId> {
        self.submission.tip.as_ref().map(Tip::id)
    }

    pub fn path(&self) -> &Path {
        &self.entry.path
    }

    /// Records that a sealed tip is for none of `names`. See [`super::SendError::UncertainRecipient`].
    pub fn exclude_recipients(&mut self, directory: &Directory, names: &[String]) {
        if let Some(sealed) = &mut self.submission.sealed {
            sealed.exclude_candidates(directory, names);
        }
    }
}

/// The locked files of one entry.
#[derive(Clone, Debug)]
pub(super) struct OutboxEntry {
    pub name: EntryName,
    pub keeps_text: bool,
    network: Digest,
    path: PathBuf,
    /// Each write holds the mutex, so a write whose future was cancelled precedes the next one.
    lock: Arc<Mutex<EntryLock>>,
}

impl OutboxEntry {
    /// Replaces the entry's file atomically and durably.
    pub async fn store(&self, submission: &Submission) -> Result<(), FileError> {
        let content = encode_entry_file(self.network, submission);
        self.run_exclusively(move |path| {
            replace_secret_file(path, &content).inspect(|()| reset_file_times(path))
        })
        .await
    }

    pub async fn remove(&self) -> Result<(), FileError> {
        self.run_exclusively(|path| {
            let remove_file = || match fs::remove_file(path) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
                _ => sync_directory(get_parent_directory(path)),
            };
            remove_file().map_err(|cause| FileError::Write { path: path.into(), cause })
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
            let result = operation(&path);
            reset_file_times(get_parent_directory(&path));
            result
        })
        .await
    }
}
