//! A member's durable state.
//!
//! Each file starts with an 8-byte magic number and a 4-byte format version. Integers are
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
mod volume;

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use qmix_client::files::{self, sync_directory};
use qmix_protocol::driver::{DiskState, Secrets};

pub use blobs::BlobStore;
pub use disk::{Disk, DiskStatus, LOW_FREE_BYTES};
pub use record_log::{RecordChange, RecordLog};
pub use secrets::SecretsFile;
pub use volume::{LocalVolume, Volume};

/// The version of every format in this module. It must grow with each new kind of record too, or an
/// older release would treat that record as invalid and discard the state.
const FORMAT_VERSION: u32 = 1;
/// The length of the magic number and the format version with which every file starts.
const PREAMBLE_BYTES: usize = 12;

#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("{path} has format version {version}, and this program reads {FORMAT_VERSION}")]
    UnsupportedVersion { path: PathBuf, version: u32 },
    #[error("{path} is corrupt at offset {offset}")]
    Corrupt { path: PathBuf, offset: usize },
    #[error("the frame at offset {offset} of {path} passes its checksum but does not decode")]
    InvalidFrame { path: PathBuf, offset: usize },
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
        // The log is replaced last, so a crash in between leaves no usable half.
        RecordLog::invalidate(directory)?;
        SecretsFile::discard(directory)?;
        RecordLog::discard(directory)
    }

    fn load(directory: &Path) -> Result<(Self, DiskState), StorageError> {
        let records = RecordLog::open(directory)?;
        let (secrets, content): (_, Secrets) = SecretsFile::open(directory)?;
        let records_copy = records.get_records().clone();
        let mut state = DiskState { records: records_copy, secrets: content, ..Default::default() };
        let blobs = BlobStore::open(&directory.join("blobs"), &mut state)?;
        sync_directory(directory)?;
        Ok((Self { records, secrets, blobs }, state))
    }
}

fn encode_preamble(magic: &[u8; 8]) -> Vec<u8> {
    [&magic[..], &FORMAT_VERSION.to_le_bytes()].concat()
}

/// Returns the bytes after the preamble.
fn strip_preamble<'a>(
    bytes: &'a [u8],
    magic: &[u8; 8],
    path: &Path,
) -> Result<&'a [u8], StorageError> {
    match bytes.strip_prefix(magic).and_then(|rest| rest.split_first_chunk()) {
        Some((version, rest)) => match u32::from_le_bytes(*version) {
            FORMAT_VERSION => Ok(rest),
            version => Err(StorageError::UnsupportedVersion { path: path.into(), version }),
        },
        None => Err(StorageError::Corrupt { path: path.into(), offset: 0 }),
    }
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
fn ignore_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
