//! The newsroom client: keys, the inbox, and a follower that fills it.
//!
//! A program that prints each new tip:
//!
//! ```no_run
//! use qmix_client::config::ClientConfig;
//! use qmix_newsroom::{ExitNetwork, Follower, Inbox, NewsroomError, NewsroomKey};
//!
//! # async fn print_tips() -> Result<(), NewsroomError> {
//! let network = ExitNetwork::open(&ClientConfig::load("client.toml".as_ref())?).await?;
//! let key = NewsroomKey::load("newsroom.key".as_ref())?;
//! let mut follower = Follower::start(&network, key, Inbox::open("newsroom.inbox".as_ref())?)?;
//! loop {
//!     let (_, tips) = follower.next_tips().await?;
//!     tips.iter().for_each(|tip| println!("{:?}", String::from_utf8_lossy(&tip.body)));
//! }
//! # }
//! ```
//!
//! The key and the inbox need no network:
//!
//! ```
//! use qmix_newsroom::{Inbox, NewsroomKey, TipFilter};
//! use qmix_crypto::TipId;
//! use qmix_protocol::{BatchNumber, CascadeId};
//!
//! let directory = tempfile::tempdir()?;
//! let key = NewsroomKey::generate();
//! key.save(&directory.path().join("newsroom.key"))?;
//! println!("send this to the directory authority: {}", key.get_public());
//!
//! // A follower makes this call for each part of the bucket that it downloads.
//! let inbox = Inbox::open(&directory.path().join("newsroom.inbox"))?;
//! let tips = [(TipId([7; 16]), b"The audit was edited.".to_vec())];
//! assert_eq!(inbox.store_tips(CascadeId(0), BatchNumber(1), &tips)?, 1);
//!
//! let found = inbox.search_tips(&TipFilter { text: "AUDIT".into(), ..Default::default() }, 10)?;
//! inbox.delete_tips(&[found[0].sequence])?;
//! // A deleted tip does not come back when it is delivered again.
//! assert_eq!(inbox.store_tips(CascadeId(0), BatchNumber(2), &tips)?, 0);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

// These macros panic on a full or closed stream.
#![deny(clippy::print_stdout, clippy::print_stderr)]

mod backup;
mod directory_sync;
mod dormancy;
mod follower;
mod inbox;
mod key;
mod key_ring;
mod network;
mod outages;
mod passphrase;
mod position;
mod query;
mod reply_sender;
mod ring_follower;
mod segment;
mod signed_batches;
mod sink;
mod spool;
mod spool_model;
mod subscription;

use std::io;
use std::path::{Path, PathBuf};

use qmix_protocol::ids::BucketIndex;
use qmix_protocol::{BatchNumber, CascadeId};

pub use backup::{restore_backup, restore_encrypted_backup, restore_inbox, write_backup};
pub use follower::{CascadeProgress, Follower, FollowerMonitor};
pub use inbox::{
    Inbox, ListWindow, Notice, ReplyRefusal, ReplySlot, ReplyState, StoredReply, StoredTip,
    TagError, Thread, ThreadPosition, ThreadTag, TipCounts, TipFilter, TipList,
    normalize_reply_text,
};
pub use key::{KeyFormatError, NewsroomKey, NewsroomPublicKey};
pub use key_ring::{KeyProblem, KeyRing, find_mailbox};
pub use network::ExitNetwork;
pub use outages::Outages;
pub use passphrase::Passphrase;
pub use query::{SearchQuery, transcode_body};
pub use reply_sender::{ReplyChannel, compute_next_round_time, run_reply_round, send_replies};
pub use ring_follower::{RingFollower, RingMonitor, RingProgress};
pub use spool::drain_spool;

use qmix_client::directory::LoadError;
use qmix_client::files::{FileError, get_parent_directory};
use qmix_client::replies::ReplyError;

/// A disk with less free space counts as the cause of an I/O error.
const FULL_DISK_BYTES: u64 = 64 << 10;

#[derive(Debug, thiserror::Error)]
pub enum NewsroomError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Directory(#[from] LoadError),
    #[error("cannot access {path}: {cause}")]
    Access { path: PathBuf, cause: io::Error },
    #[error("{path} is not a newsroom's secret key: {cause}")]
    InvalidKeyFile { path: PathBuf, cause: KeyFormatError },
    #[error("{path} needs a passphrase")]
    PassphraseRequired { path: PathBuf },
    #[error("the passphrase of {path} is wrong, or the file is damaged")]
    WrongPassphrase { path: PathBuf },
    #[error("another process has {path} open; stop it first")]
    InUse { path: PathBuf },
    #[error(
        "{path} has the format of an earlier release, and another process has it open; stop that \
         release's `serve` or `fetch`, so that this one can convert the file"
    )]
    OpenInEarlierRelease { path: PathBuf },
    #[error(
        "{path} has the format of an earlier release, and is read-only until it is converted: {cause}"
    )]
    NotConverted { path: PathBuf, cause: String },
    #[error("directory version {directory_version} lists no mailbox with this key")]
    UnknownMailbox { directory_version: u64 },
    #[error(transparent)]
    Key(#[from] KeyProblem),
    #[error(transparent)]
    ReplyRefused(#[from] ReplyRefusal),
    #[error(
        "the record in {} of its network is damaged, so no source could read this reply; run `fetch` \
         or restart `serve`, which repairs it, and reply again",
        path.display()
    )]
    DamagedNetwork { path: PathBuf },
    #[error(transparent)]
    Reply(#[from] ReplyError),
    #[error("the directory names no cascade for replies")]
    NoReplyCascade,
    #[error("reply {reply_id} is not posted: {cause}")]
    HeldReply { reply_id: u64, cause: TagError },
    #[error("no exit group confirmed that directory version {directory_version} is the newest")]
    UnconfirmedDirectory { directory_version: u64 },
    #[error("the mailboxes of one follower must share one bucket, but theirs are {buckets:?}")]
    NotOneBucket { buckets: Vec<BucketIndex> },
    #[error("cannot use the database {path}: {cause}")]
    Database { path: PathBuf, cause: rusqlite::Error },
    #[error(
        "the inbox {path} is damaged: {cause}; make a backup and restore it, which recovers the tips \
         that the file or the relays still have"
    )]
    DamagedDatabase { path: PathBuf, cause: rusqlite::Error },
    #[error(
        "{path} is read-only; check the permissions and the mount of the file, its directory, and \
         any {path}-shm and {path}-wal"
    )]
    ReadOnly { path: PathBuf },
    #[error("the disk of {path} is full")]
    DiskFull { path: PathBuf },
    #[error(
        "{path} was deleted, moved or replaced while this command ran; restart the command to use \
         the file that has this path now"
    )]
    Replaced { path: PathBuf },
    #[error("{path} is a database, but not an inbox")]
    NotAnInbox { path: PathBuf },
    #[error(
        "{path} has format version {version}; this program reads versions up to {expected}, so the \
         file is from a newer release or its header is damaged"
    )]
    FormatVersion { path: PathBuf, version: i32, expected: i32 },
    #[error("the inbox {path} belongs to another key or network")]
    WrongOwner { path: PathBuf },
    #[error(
        "the inbox {path} is damaged: tip {sequence} has changed since it was stored (damaged tips: \
         {damaged_count}); the inbox page shows what remains of each, and they are downloaded again \
         if the relays still have them"
    )]
    DamagedTip { path: PathBuf, sequence: u64, damaged_count: usize },
    #[error(
        "the inbox {path} is damaged: it has lost tips (count: {tip_count}); make a backup and restore \
         it, which recovers those that the file or the relays still have, or restore an earlier one"
    )]
    LostTips { path: PathBuf, tip_count: u64 },
    #[error(
        "the inbox {path} is damaged: it has lost reply keys (count: {key_count}); they are downloaded \
         again if the relays still have them, or arrive with their sources' next tips"
    )]
    DamagedReplyKeys { path: PathBuf, key_count: usize },
    #[error(
        "the download {path} is damaged; its tips arrive in the next run if the relays still have \
         them, and are lost otherwise"
    )]
    DamagedSegment { path: PathBuf },
    #[error(
        "the spool of {path} has lost a part of batch {batch} of cascade {cascade}; its tips are \
         downloaded again if the relays still have them, and are lost otherwise"
    )]
    MissingSegment { path: PathBuf, cascade: CascadeId, batch: BatchNumber },
    #[error(
        "the inbox {path} lacks tips of earlier batches; they are downloaded again if the relays \
         still have them"
    )]
    RescanPending { path: PathBuf },
    #[error(
        "the free disk space limits one download into {path} to {} MiB; the relays keep the rest \
         for the next scheduled run, and more free space raises the limit",
        capacity_bytes >> 20
    )]
    SpoolFull { path: PathBuf, capacity_bytes: u64 },
    #[error(
        "the disk of {path} has {} MiB free, and the download needs {} MiB; the relays keep the rest",
        free_bytes >> 20,
        required_bytes >> 20
    )]
    DiskLow { path: PathBuf, free_bytes: u64, required_bytes: u64 },
    #[error("the deletion is done, but another process that reads {path} delays the erasure")]
    ErasureBlocked { path: PathBuf },
    #[error("the deletion is done, but the erasure is delayed: {cause}")]
    ErasureFailed { cause: Box<Self> },
    #[error(
        "the passphrase is set, but unused parts of the inbox may keep unencrypted text until \
         `set-passphrase` runs with as much free space as the inbox takes: {cause}"
    )]
    PlaintextRemains { cause: Box<Self> },
}

impl NewsroomError {
    /// Returns whether the same call can succeed later with the same files and arguments, as after
    /// a full disk or a lock.
    pub fn is_transient(&self) -> bool {
        use rusqlite::ErrorCode::*;
        match self {
            Self::Database { cause, .. } => matches!(
                cause.sqlite_error_code(),
                Some(
                    DatabaseBusy
                        | DatabaseLocked
                        | FileLockingProtocolFailed
                        | OutOfMemory
                        | SystemIoFailure
                )
            ),
            Self::Access { cause, .. }
            | Self::File(FileError::Read { cause, .. } | FileError::Write { cause, .. }) => {
                use rustix::io::Errno;
                let transient_codes =
                    [Errno::NOSPC, Errno::DQUOT, Errno::IO, Errno::MFILE, Errno::NFILE];
                Errno::from_io_error(cause).is_some_and(|code| transient_codes.contains(&code))
            }
            Self::DiskFull { .. }
            | Self::DiskLow { .. }
            | Self::InUse { .. }
            | Self::NotConverted { .. }
            | Self::OpenInEarlierRelease { .. }
            | Self::PlaintextRemains { .. }
            | Self::Replaced { .. } => true,
            _ => false,
        }
    }

    /// SQLite reports an exhausted quota like any other failed write.
    fn may_be_full_disk(&self) -> bool {
        match self {
            Self::Database { cause, .. } => {
                cause.sqlite_error_code() == Some(rusqlite::ErrorCode::SystemIoFailure)
            }
            Self::Access { cause, .. } => {
                matches!(cause.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
            }
            _ => matches!(self, Self::DiskFull { .. }),
        }
    }

    fn for_path(path: &Path) -> impl Fn(io::Error) -> Self {
        move |cause| Self::Access { path: path.into(), cause }
    }

    fn for_database(path: &Path) -> impl Fn(rusqlite::Error) -> Self {
        move |cause| match cause.sqlite_error_code() {
            Some(rusqlite::ErrorCode::ReadOnly) => Self::ReadOnly { path: path.into() },
            Some(rusqlite::ErrorCode::DiskFull) => Self::DiskFull { path: path.into() },
            // Even a reader must create the log and its shared index.
            Some(rusqlite::ErrorCode::CannotOpen) if is_on_read_only_mount(path) => {
                Self::ReadOnly { path: path.into() }
            }
            // SQLite reports a full disk in this way when it creates the log or its shared index.
            Some(rusqlite::ErrorCode::SystemIoFailure | rusqlite::ErrorCode::CannotOpen)
                if inbox::measure_free_bytes(get_parent_directory(path)) < FULL_DISK_BYTES =>
            {
                Self::DiskFull { path: path.into() }
            }
            _ => Self::Database { path: path.into(), cause },
        }
    }
}

fn is_on_read_only_mount(path: &Path) -> bool {
    use rustix::fs::{StatVfsMountFlags, statvfs};
    statvfs(path).is_ok_and(|disk| disk.f_flag.contains(StatVfsMountFlags::RDONLY))
}
