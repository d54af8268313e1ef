//! A member's durable state.
//!
//! Each file starts with an 8-byte magic number, a 2-byte format version, and that version minus 1,
//! which tells a damaged version from a newer one. Integers are
//! little-endian, lists are Borsh, and checksums are 32 bytes of BLAKE3.
//!
//! - `records` (`qmix-log`): a random 8-byte marker, frames, then zeros. A frame is the marker, a
//!   checksum, a 4-byte length, and a list of (key, optional value).
//! - `secrets` (`qmix-sec`): a checksum and the secrets.
//! - `blobs/<id in hexadecimal>` (`qmix-blb`): a checksum of the id and the index, the index as a
//!   list of (length, digest), and the chunks.

mod blobs;
mod direct_io;
mod disk;
mod record_log;
mod secrets;
#[cfg(test)]
pub(crate) mod sync_failures;
mod verification_record;
mod volume;

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::time::Duration;

use qmix_client::files::{self, sync_directory};
use qmix_protocol::driver::{DiskState, Secrets};

pub use blobs::BlobStore;
pub use disk::{Disk, DiskStatus, LOW_FREE_BYTES};
pub(crate) use disk::{PROBE_INTERVAL, STALL_TIMEOUT};
pub use record_log::{RecordChange, RecordLog};
pub use secrets::SecretsFile;
pub use volume::{LocalVolume, Volume};

/// The version of every format in this module. It must grow with each new kind of record too, or an
/// older release would treat that record as invalid and discard the state.
///
/// Versions 2 and 3 have the layout of version 1, and more kinds of record.
const FORMAT_VERSION: u16 = 3;
/// Minimum time between two comparisons of a running member's files with its memory.
pub(crate) const REPAIR_INTERVAL: Duration = Duration::from_secs(20);
const READ_ATTEMPT_COUNT: usize = 3;
const READ_RETRY_INTERVAL: Duration = Duration::from_millis(500);
const BLOB_DIRECTORY_NAME: &str = "blobs";
/// The length of the magic number and the format version with which every file starts.
const PREAMBLE_BYTES: usize = 12;

#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("{path} has format version {version}, and this program reads up to {FORMAT_VERSION}")]
    UnsupportedVersion { path: PathBuf, version: u16 },
    #[error("cannot read {path}: {cause}")]
    Unreadable { path: PathBuf, cause: io::Error },
    #[error("{path} is corrupt at offset {offset}")]
    Corrupt { path: PathBuf, offset: usize },
    #[error("the frame at offset {offset} of {path} passes its checksum but does not decode")]
    InvalidFrame { path: PathBuf, offset: usize },
}

impl StorageError {
    /// Returns whether the file's content is unusable although it is not known to be corrupt.
    pub(crate) fn is_invalid_state(&self) -> bool {
        match self {
            Self::InvalidFrame { .. } => true,
            Self::Unreadable { cause, .. } => is_device_error(cause),
            _ => false,
        }
    }
}

/// The files of one member.
pub struct MemberStorage {
    pub records: RecordLog,
    pub secrets: SecretsFile,
    pub blobs: BlobStore,
}

impl MemberStorage {
    /// Creates or loads the state in `directory`. Everything returned is durable.
    ///
    /// If synced records or secrets are corrupt, both are discarded. The member then recovers from
    /// its peers as it does with an empty disk.
    pub fn open(directory: &Path) -> Result<(Self, DiskState), StorageError> {
        create_directory(directory)?;
        check_versions(directory)?;
        match Self::load(directory) {
            Err(error @ StorageError::Corrupt { .. }) => {
                tracing::error!(
                    "{error}; discarding the records and secrets to recover from peers"
                );
                Self::discard_state(directory)?;
                Self::load(directory)
            }
            result => result,
        }
    }

    /// Renames the record log and erases the secrets. No member may be using `directory`.
    pub(crate) fn discard_state(directory: &Path) -> io::Result<()> {
        // The log goes first: secrets without records are an old disk, which the member detects.
        RecordLog::discard(directory)?;
        SecretsFile::discard(directory)
    }

    /// Deletes every blob durably. No member may be using `directory`.
    pub(crate) fn discard_blobs(directory: &Path) -> io::Result<()> {
        let directory = directory.join(BLOB_DIRECTORY_NAME);
        fs::read_dir(&directory)?.try_for_each(|entry| blobs::discard_file(&entry?.path()))?;
        sync_directory(&directory)
    }

    fn load(directory: &Path) -> Result<(Self, DiskState), StorageError> {
        let records = RecordLog::open(directory)?;
        let (secrets, content): (_, Secrets) = SecretsFile::open(directory)?;
        let records_copy = records.get_records().clone();
        let mut state = DiskState { records: records_copy, secrets: content, ..Default::default() };
        let blobs = BlobStore::open(&directory.join(BLOB_DIRECTORY_NAME), &mut state)?;
        sync_directory(directory)?;
        Ok((Self { records, secrets, blobs }, state))
    }
}

/// Fails if any file is from a newer release, before another file is discarded or changed.
fn check_versions(directory: &Path) -> Result<(), StorageError> {
    let mut files = vec![
        (directory.join(record_log::FILE_NAME), record_log::MAGIC),
        (directory.join(secrets::FILE_NAME), secrets::MAGIC),
    ];
    for entry in
        ignore_missing(fs::read_dir(directory.join(BLOB_DIRECTORY_NAME)))?.into_iter().flatten()
    {
        files.push((entry?.path(), blobs::MAGIC));
    }
    for (path, magic) in files {
        let mut preamble = [0; PREAMBLE_BYTES];
        // Loading the file handles every other error.
        if File::open(&path).and_then(|mut file| file.read_exact(&mut preamble)).is_ok()
            && let Err(error @ StorageError::UnsupportedVersion { .. }) =
                strip_preamble(&preamble, magic, &path)
        {
            return Err(error);
        }
    }
    Ok(())
}

fn encode_preamble(magic: &[u8; 8]) -> Vec<u8> {
    [&magic[..], &FORMAT_VERSION.to_le_bytes(), &(FORMAT_VERSION - 1).to_le_bytes()].concat()
}

/// Returns the bytes after the preamble.
fn strip_preamble<'a>(
    bytes: &'a [u8],
    magic: &[u8; 8],
    path: &Path,
) -> Result<&'a [u8], StorageError> {
    let build_error = || StorageError::Corrupt { path: path.into(), offset: 0 };
    let (version, rest) =
        bytes.strip_prefix(magic).and_then(<[u8]>::split_first_chunk).ok_or_else(build_error)?;
    let (check, rest) = rest.split_first_chunk().ok_or_else(build_error)?;
    let version = u16::from_le_bytes(*version);
    if version.checked_sub(1) != Some(u16::from_le_bytes(*check)) {
        Err(build_error())
    } else if version > FORMAT_VERSION {
        Err(StorageError::UnsupportedVersion { path: path.into(), version })
    } else {
        Ok(rest)
    }
}

fn is_device_error(error: &io::Error) -> bool {
    rustix::io::Errno::from_io_error(error) == Some(rustix::io::Errno::IO)
}

/// Returns `None` if the file does not exist.
fn read_file(path: &Path) -> Result<Option<Vec<u8>>, StorageError> {
    let read = || ignore_missing(fs::read(path));
    let result = (1..READ_ATTEMPT_COUNT).fold(read(), |result, _| match result {
        Err(error) if is_device_error(&error) => {
            std::thread::sleep(READ_RETRY_INTERVAL);
            read()
        }
        result => result,
    });
    result.map_err(|cause| StorageError::Unreadable { path: path.into(), cause })
}

/// Makes the content of `file` durable. After an error, what was written since the last sync may be
/// lost although a later sync succeeds.
fn sync_file(file: &File) -> io::Result<()> {
    #[cfg(test)]
    sync_failures::inject_failure(file)?;
    file.sync_data()
}

/// Durably creates `directory` and its missing parents, with mode 0700.
pub(crate) fn create_directory(directory: &Path) -> io::Result<()> {
    files::create_directory(directory, 0o700)
}

/// Creates or truncates a file with mode 0600.
fn create_file(path: &Path) -> io::Result<File> {
    use std::os::unix::fs::OpenOptionsExt;
    File::options().write(true).create(true).truncate(true).mode(0o600).open(path)
}

/// Maps a `NotFound` error to `None`.
pub(crate) fn ignore_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
