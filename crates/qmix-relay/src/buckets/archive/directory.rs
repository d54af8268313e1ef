//! Tells an archive directory whose disk is not mounted from one that has lost its content.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Result, ensure};
use qmix_client::files::{create_directory, read_bytes, replace_secret_file};

/// In the store's directory, and in the data directory for the stores of later cascades. It has the
/// archive's location and the mount point of its file system.
const MOUNT_FILE_NAME: &str = "archive-mount";
const MAX_MOUNT_FILE_BYTES: usize = 16 << 10;

/// Its methods block, for ever if the file system hangs.
pub struct ArchiveDirectory {
    location: PathBuf,
    /// An empty directory that no upload creates.
    marker_path: PathBuf,
    mount_file_paths: [PathBuf; 2],
    is_in_use: AtomicBool,
}

impl ArchiveDirectory {
    pub fn new(
        location: &Path,
        member_path: &str,
        data_directory: &Path,
        store_path: &Path,
    ) -> Self {
        Self {
            location: location.into(),
            marker_path: location.join(member_path).join("in-use"),
            mount_file_paths: [store_path, data_directory].map(|path| path.join(MOUNT_FILE_NAME)),
            is_in_use: AtomicBool::new(false),
        }
    }

    /// Fails if the directory is not the one that the store has used. Only after a start does it
    /// accept an empty one, and only on the same mount point.
    pub fn check_presence(&self) -> Result<()> {
        let has_marker = self.marker_path.try_exists().map_err(wrap_error)?;
        if self.is_in_use.load(Ordering::SeqCst) {
            ensure!(
                has_marker,
                "the archive directory has vanished; mount its disk, or restart the relay to \
                 refill the directory from other members"
            );
            return Ok(());
        }
        if !has_marker {
            for path in &self.mount_file_paths {
                ensure!(
                    self.is_mounted(path).map_err(wrap_error)?,
                    "the archive's disk is not mounted; mount it, or set another location"
                );
            }
            create_directory(&self.marker_path, 0o777).map_err(wrap_error)?;
        }
        let mount_point = find_mount_point(&self.location).map_err(wrap_error)?;
        let content = serde_json::to_vec(&(&self.location, mount_point)).unwrap_or_default();
        // A full disk must not keep the store from using its archive.
        for path in &self.mount_file_paths {
            if let Err(error) = replace_secret_file(path, &content) {
                tracing::warn!("{error}");
            }
        }
        self.is_in_use.store(true, Ordering::SeqCst);
        Ok(())
    }

    /// Returns false if the location was on a mount point that is none now.
    fn is_mounted(&self, mount_file_path: &Path) -> io::Result<bool> {
        let bytes = read_bytes(mount_file_path, MAX_MOUNT_FILE_BYTES).unwrap_or_default();
        match serde_json::from_slice::<(PathBuf, PathBuf)>(&bytes) {
            Ok((location, path)) if location == self.location => {
                Ok(path.try_exists()? && find_mount_point(&path)? == path)
            }
            _ => Ok(true),
        }
    }
}

/// Returns the highest ancestor of `path` on the same device.
fn find_mount_point(path: &Path) -> io::Result<PathBuf> {
    let mut path = path.canonicalize()?;
    let device = path.metadata()?.dev();
    while let Some(parent) = path.parent()
        && parent.metadata()?.dev() == device
    {
        path.pop();
    }
    Ok(path)
}

/// Marks `error` as one of the archive, whose details no public alarm shows.
pub fn wrap_error(error: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> anyhow::Error {
    object_store::Error::Generic { store: "LocalFileSystem", source: error.into() }.into()
}
