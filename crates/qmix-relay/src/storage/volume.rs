//! The file system that holds the data directory.

use std::io;
use std::path::PathBuf;

use rustix::fs::{Access, access, statvfs};

pub trait Volume: Send + Sync {
    fn measure_free_bytes(&self) -> io::Result<u64>;

    /// Fails while the volume takes no writes. The relay then starts none, and retries later.
    fn check_writable(&self) -> io::Result<()>;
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
