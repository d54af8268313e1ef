//! The file system that holds the data directory.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use rustix::fs::{Access, access, statvfs};

pub trait Volume: Send + Sync {
    fn measure_free_bytes(&self) -> io::Result<u64>;

    /// Fails while the volume takes no writes. The relay then starts none, and retries later.
    fn check_writable(&self) -> io::Result<()>;

    /// Overwrites one byte of `file` durably, which blocks while the volume hangs.
    fn write_probe(&self, file: &File) -> io::Result<()> {
        file.write_all_at(&[0], 0).and_then(|()| file.sync_data())
    }
}

/// The volume of this machine that holds the given directory.
pub struct LocalVolume(pub PathBuf);

impl Volume for LocalVolume {
    fn measure_free_bytes(&self) -> io::Result<u64> {
        let statistics = statvfs(&self.0)?;
        Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
    }

    /// The kernel makes a file system read-only after an error of its disk.
    fn check_writable(&self) -> io::Result<()> {
        Ok(access(&self.0, Access::WRITE_OK)?)
    }
}
