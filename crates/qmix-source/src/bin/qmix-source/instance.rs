//! One running program per data directory and edition. A second one would double the rate of cover
//! traffic, and its page would not list the tips that the first is sending.

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use qmix_client::files::{FileError, replace_secret_file};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub enum Instance {
    First(InstanceLock),
    /// Another process serves the page at `url`.
    Second {
        url: String,
    },
}

/// The operating system releases the lock when the process ends.
pub struct InstanceLock {
    _file: File,
    /// Separate from the locked file, which no other process can read on Windows.
    url_path: PathBuf,
}

impl Instance {
    /// Waits until this process has the lock, or the holder of the lock has published its URL.
    /// The names of both files start with `prefix`.
    pub async fn acquire(data_directory: &Path, prefix: &str) -> anyhow::Result<Self> {
        let [lock_path, url_path] =
            ["lock", "url"].map(|name| data_directory.join(format!("{prefix}{name}")));
        let describe_failure = || format!("cannot lock {}", lock_path.display());
        let file = File::options().create(true).write(true).truncate(false).open(&lock_path);
        let file = file.with_context(describe_failure)?;
        loop {
            match file.try_lock() {
                Ok(()) => {
                    // It is left over from an earlier run, if it exists.
                    drop(fs::remove_file(&url_path));
                    return Ok(Self::First(InstanceLock { _file: file, url_path }));
                }
                Err(TryLockError::WouldBlock) => tokio::time::sleep(POLL_INTERVAL).await,
                Err(TryLockError::Error(error)) => {
                    return Err(error).with_context(describe_failure);
                }
            }
            if let Ok(url) = fs::read_to_string(&url_path) {
                return Ok(Self::Second { url });
            }
        }
    }
}

impl InstanceLock {
    pub fn publish_url(&self, url: &str) -> Result<(), FileError> {
        replace_secret_file(&self.url_path, url.as_bytes())
    }
}
