//! A key-value table, stored as an append-only log of atomic frames.
//!
//! Each frame is synced before the next one is written, so only the last can be torn. Every frame
//! starts with the file's random marker: a marker after an invalid frame proves corruption.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use qmix_crypto::hash_bytes;
use qmix_protocol::context::encode;
use qmix_protocol::driver::RecordKey;

use super::{
    PREAMBLE_BYTES, StorageError, create_file, encode_preamble, ignore_missing, read_file,
    strip_preamble, sync_directory, sync_file,
};

pub(super) const MAGIC: &[u8; 8] = b"qmix-log";
pub(super) const FILE_NAME: &str = "records";
const TEMPORARY_FILE_NAME: &str = "records.tmp";
const CORRUPT_FILE_NAME: &str = "records.corrupt";
const CHECKSUM_DOMAIN: &str = "qmix v1 record frame";
/// The file grows by zero-filled steps of this size. Syncing an overwrite needs no commit of the
/// file system's journal, which would wait for the writes of large blobs.
const GROWTH_BYTES: u64 = 1 << 20;
/// The log is compacted when it exceeds this plus twice its length after the last compaction.
const COMPACTION_SLACK_BYTES: u64 = 16 << 20;

type Marker = [u8; 8];

/// A new value for a key, or `None` to delete it.
pub type RecordChange = (RecordKey, Option<Bytes>);

pub struct RecordLog {
    directory: PathBuf,
    file: LogFile,
    records: BTreeMap<RecordKey, Bytes>,
    compaction_offset: u64,
    is_directory_synced: bool,
}

struct LogFile {
    file: File,
    marker: Marker,
    end_offset: u64,
    allocated_bytes: u64,
    has_current_version: bool,
}

impl RecordLog {
    /// Creates or loads the log, and removes a torn last frame.
    pub fn open(directory: &Path) -> Result<Self, StorageError> {
        let path = directory.join(FILE_NAME);
        let mut records = BTreeMap::new();
        let file = match read_file(&path)? {
            Some(bytes) => LogFile::load(&path, &bytes, &mut records)?,
            None => LogFile::create(directory, &records)?,
        };
        let live_bytes = borsh::object_length(&records)? as u64;
        Ok(Self {
            directory: directory.into(),
            file,
            records,
            compaction_offset: 2 * live_bytes + COMPACTION_SLACK_BYTES,
            is_directory_synced: false,
        })
    }

    /// Renames the log, so that an operator can inspect it.
    pub(super) fn discard(directory: &Path) -> io::Result<()> {
        ignore_missing(fs::rename(directory.join(FILE_NAME), directory.join(CORRUPT_FILE_NAME)))?;
        sync_directory(directory)
    }

    pub fn get_records(&self) -> &BTreeMap<RecordKey, Bytes> {
        &self.records
    }

    /// Applies `changes` atomically and durably. After an error, call it again with the same
    /// `changes`: it rewrites the whole frame, as a failed sync may have dropped dirty pages.
    pub fn append_changes(&mut self, changes: &[RecordChange]) -> io::Result<()> {
        // An earlier release must refuse the log before it holds a new kind of record.
        if !self.file.has_current_version {
            self.compact_log()?;
        }
        if !self.is_directory_synced {
            sync_directory(&self.directory)?;
            self.is_directory_synced = true;
        }
        self.file.append_frame(changes)?;
        apply_changes(&mut self.records, changes.iter().cloned());
        Ok(())
    }

    /// Rewrites the log if it is damaged. Another intact log may be that of a volume that was mounted
    /// late, and is left alone.
    pub fn repair_file(&mut self) -> io::Result<()> {
        let path = self.directory.join(FILE_NAME);
        let is_intact = fs::read(&path).is_ok_and(|bytes| {
            parse_log(&path, &bytes, &mut BTreeMap::new()).is_ok_and(|layout| {
                layout.marker != self.file.marker
                    || layout.end_offset as u64 >= self.file.end_offset
            })
        });
        if !is_intact {
            tracing::warn!("rewriting {}, which is damaged", path.display());
            self.compact_log()?;
        }
        Ok(())
    }

    pub fn needs_compaction(&self) -> bool {
        self.file.end_offset > self.compaction_offset
    }

    /// Replaces the log with one that holds only the live records. An error leaves the old one in
    /// use.
    pub fn compact_log(&mut self) -> io::Result<()> {
        self.compaction_offset = self.file.end_offset + COMPACTION_SLACK_BYTES;
        self.file = LogFile::create(&self.directory, &self.records)?;
        self.is_directory_synced = false;
        self.compaction_offset = 2 * self.file.end_offset + COMPACTION_SLACK_BYTES;
        Ok(())
    }
}

impl LogFile {
    fn create(directory: &Path, records: &BTreeMap<RecordKey, Bytes>) -> io::Result<Self> {
        let temporary_path = directory.join(TEMPORARY_FILE_NAME);
        let marker: Marker = rand::random();
        let header = [&encode_preamble(MAGIC)[..], &marker].concat();
        let file = create_file(&temporary_path)?;
        file.write_all_at(&header, 0)?;
        let end_offset = header.len() as u64;
        let mut log = Self {
            file,
            marker,
            end_offset,
            allocated_bytes: end_offset,
            has_current_version: true,
        };
        let changes = records.iter().map(|(key, value)| (key.clone(), Some(value.clone())));
        log.append_frame(&changes.collect::<Vec<_>>())?;
        fs::rename(temporary_path, directory.join(FILE_NAME))?;
        Ok(log)
    }

    fn load(
        path: &Path,
        bytes: &[u8],
        records: &mut BTreeMap<RecordKey, Bytes>,
    ) -> Result<Self, StorageError> {
        let Layout { marker, last_frame_offset, end_offset } = parse_log(path, bytes, records)?;
        let file = File::options().write(true).open(path)?;
        let is_torn = bytes[end_offset..].iter().any(|&byte| byte != 0);
        if is_torn {
            tracing::warn!("removing a torn frame at offset {end_offset} of {}", path.display());
            file.set_len(end_offset as u64)?;
        }
        // After a failed sync, Linux keeps the frame in its cache but never writes it.
        file.write_all_at(&bytes[last_frame_offset..end_offset], last_frame_offset as u64)?;
        file.sync_all()?;
        let allocated_bytes = if is_torn { end_offset } else { bytes.len() } as u64;
        let has_current_version = bytes.starts_with(&encode_preamble(MAGIC));
        Ok(Self {
            file,
            marker,
            end_offset: end_offset as u64,
            allocated_bytes,
            has_current_version,
        })
    }

    fn append_frame(&mut self, changes: &[RecordChange]) -> io::Result<()> {
        let payload = encode(&changes);
        let mut frame = encode(&(self.marker, hash_bytes(CHECKSUM_DOMAIN, &payload), payload));
        let end_offset = self.end_offset + frame.len() as u64;
        let mut allocated_bytes = self.allocated_bytes;
        if end_offset > allocated_bytes {
            allocated_bytes = end_offset.next_multiple_of(GROWTH_BYTES);
            frame.resize((allocated_bytes - self.end_offset) as usize, 0);
        }
        self.file.write_all_at(&frame, self.end_offset)?;
        sync_file(&self.file)?;
        (self.end_offset, self.allocated_bytes) = (end_offset, allocated_bytes);
        Ok(())
    }
}

struct Layout {
    marker: Marker,
    last_frame_offset: usize,
    /// The end of the last intact frame.
    end_offset: usize,
}

/// Applies the intact frames of `bytes` to `records`.
fn parse_log(
    path: &Path,
    bytes: &[u8],
    records: &mut BTreeMap<RecordKey, Bytes>,
) -> Result<Layout, StorageError> {
    let build_error = |offset| StorageError::Corrupt { path: path.into(), offset };
    let (marker, frames) = strip_preamble(bytes, MAGIC, path)?
        .split_first_chunk()
        .ok_or_else(|| build_error(PREAMBLE_BYTES))?;
    let (mut rest, mut last_frame_offset) = (frames, 0);
    while let Some((payload, tail)) = split_frame(rest, marker) {
        last_frame_offset = bytes.len() - rest.len();
        let changes: Vec<RecordChange> = borsh::from_slice(payload).map_err(|_| {
            StorageError::InvalidFrame { path: path.into(), offset: last_frame_offset }
        })?;
        apply_changes(records, changes);
        rest = tail;
    }
    let end_offset = bytes.len() - rest.len();
    // The first frame is synced before the file gets its name, so it is never torn.
    let is_first_frame = rest.len() == frames.len();
    if is_first_frame || rest.windows(marker.len()).skip(1).any(|window| window == marker) {
        return Err(build_error(end_offset));
    }
    Ok(Layout { marker: *marker, last_frame_offset, end_offset })
}

/// Returns the verified payload of the frame at the start of `bytes`, and the bytes after it.
fn split_frame<'a>(bytes: &'a [u8], marker: &Marker) -> Option<(&'a [u8], &'a [u8])> {
    let (checksum, rest) = bytes.strip_prefix(marker)?.split_first_chunk()?;
    let (length, rest) = rest.split_first_chunk()?;
    let (payload, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    (hash_bytes(CHECKSUM_DOMAIN, payload).0 == *checksum).then_some((payload, rest))
}

fn apply_changes(
    records: &mut BTreeMap<RecordKey, Bytes>,
    changes: impl IntoIterator<Item = RecordChange>,
) {
    for (key, value) in changes {
        match value {
            Some(value) => records.insert(key, value),
            None => records.remove(&key),
        };
    }
}
