//! Makes syncs fail in tests as they do on Linux: the unsynced writes are lost.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;

static DIRECTORIES: Mutex<BTreeMap<PathBuf, DirectoryState>> = Mutex::new(BTreeMap::new());

#[derive(Default)]
struct DirectoryState {
    is_failing: bool,
    /// By inode.
    synced_contents: BTreeMap<u64, Vec<u8>>,
}

/// The first call for `directory` must precede the first write in it.
pub fn set_failing(directory: &Path, is_failing: bool) {
    DIRECTORIES.lock().entry(directory.into()).or_default().is_failing = is_failing;
}

pub(super) fn inject_failure(file: &File) -> io::Result<()> {
    let Ok(path) = fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd())) else {
        return Ok(());
    };
    let mut directories = DIRECTORIES.lock();
    let Some((_, state)) = directories.iter_mut().find(|item| path.starts_with(item.0)) else {
        return Ok(());
    };
    let synced_content = state.synced_contents.entry(file.metadata()?.ino()).or_default();
    if state.is_failing {
        fs::write(path, synced_content)?;
        return Err(io::Error::other("the sync failed"));
    }
    *synced_content = fs::read(path)?;
    Ok(())
}
