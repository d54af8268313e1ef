//! The newsroom client: keys, the inbox, and a follower that fills it.

mod follower;
mod inbox;
mod key;
mod network;
mod subscription;

use std::io;
use std::path::{Path, PathBuf};

use qmix_protocol::ids::BucketIndex;

pub use follower::{CascadeProgress, Follower, FollowerMonitor, find_mailbox};
pub use inbox::{Inbox, StoredTip, TipCounts, TipFilter};
pub use key::{KeyFormatError, NewsroomKey, NewsroomPublicKey};
pub use network::ExitNetwork;

use crate::directory::LoadError;
use crate::files::FileError;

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
    #[error("directory version {directory_version} lists no mailbox with this key")]
    UnknownMailbox { directory_version: u64 },
    #[error("the mailboxes of one follower must share one bucket, but theirs are {buckets:?}")]
    NotOneBucket { buckets: Vec<BucketIndex> },
    #[error("cannot use the inbox {path}: {cause}")]
    Database { path: PathBuf, cause: rusqlite::Error },
    #[error("{path} is a database, but not an inbox")]
    NotAnInbox { path: PathBuf },
    #[error("the inbox {path} has format version {version}; this program reads version {expected}")]
    InboxVersion { path: PathBuf, version: i32, expected: i32 },
    #[error("the inbox {path} belongs to another key or network")]
    WrongOwner { path: PathBuf },
    #[error("the tip is deleted, but another process that reads {path} delays its erasure")]
    ErasureBlocked { path: PathBuf },
}

impl NewsroomError {
    fn for_path(path: &Path) -> impl Fn(io::Error) -> Self {
        move |cause| Self::Access { path: path.into(), cause }
    }
}

/// Runs `function` on Tokio's threads for blocking calls.
async fn run_blocking<T: Send + 'static>(function: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(function).await {
        Ok(result) => result,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down and drops this task.
        Err(_) => std::future::pending().await,
    }
}
