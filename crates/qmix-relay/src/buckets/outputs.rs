//! The first tier: one file per exit output.
//!
//! A file holds the format version, the Borsh-encoded page headers, and the entries. A retained
//! file also has the certificate after those.

use std::fs::{self, File};
use std::io::{self, BufReader, Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use anyhow::{Context, Result};
use borsh::BorshDeserialize;
use qmix_client::files::sync_directory;
use qmix_crypto::BUCKET_ENTRY_BYTES;
use qmix_protocol::BatchNumber;
use qmix_protocol::blob::Blob;
use qmix_protocol::certificate::BatchCertificate;
use qmix_protocol::context::encode;
use qmix_protocol::ids::BucketIndex;
use qmix_protocol::mailbox::{BucketTable, Page, PageHeader};

use super::version::refuse_newer_format;
use crate::storage::create_directory;

const FORMAT_VERSION: u32 = 1;
const EXTENSION: &str = "output";
const TEMPORARY_NAME: &str = "incomplete";

pub struct OutputFile {
    pub batch: BatchNumber,
    pub table: BucketTable,
    pub byte_count: u64,
    path: PathBuf,
    entries_offset: u64,
}

impl OutputFile {
    /// Returns `None` if the headers in the file at `path` are damaged.
    pub fn load(path: PathBuf, batch: BatchNumber) -> Result<Option<Self>> {
        let mut reader = BufReader::new(File::open(&path)?);
        let version = decode_value(&mut reader)?.unwrap_or(FORMAT_VERSION);
        let headers = decode_value::<Vec<PageHeader>>(&mut reader)?;
        // The headers of an output cover every bucket number.
        let last_bucket = headers.iter().flatten().last().map(|header| header.last_covered_bucket);
        let headers = headers.filter(|_| last_bucket == Some(BucketIndex(u32::MAX)));
        refuse_newer_format(&path, version, FORMAT_VERSION, headers.is_some())?;
        let Some(headers) = headers else { return Ok(None) };
        Ok(Some(Self {
            batch,
            table: BucketTable::from_headers(headers),
            byte_count: reader.get_ref().metadata()?.len(),
            entries_offset: reader.stream_position()?,
            path,
        }))
    }

    pub fn count_pages(&self, bucket: BucketIndex) -> u32 {
        self.table.locate_page(bucket, 0).map_or(0, |page| page.page_count)
    }

    fn get_certificate_offset(&self) -> u64 {
        let counts = self.table.headers().iter().map(|header| u64::from(header.entry_count));
        self.entries_offset + counts.sum::<u64>() * BUCKET_ENTRY_BYTES as u64
    }

    /// Appends `certificate` and renames the file to `new_path`, durably. All members do this at the
    /// same time, so one power loss could otherwise take every copy.
    pub fn move_with_certificate(
        &self,
        certificate: &BatchCertificate,
        new_path: &Path,
    ) -> io::Result<()> {
        let file = File::options().write(true).open(&self.path)?;
        file.write_all_at(&encode(certificate), self.get_certificate_offset())?;
        file.sync_data()?;
        // The caller takes `NotFound` for the loss of this file.
        new_path.parent().into_iter().try_for_each(create_directory)?;
        fs::rename(&self.path, new_path)?;
        new_path.parent().into_iter().try_for_each(sync_directory)
    }

    pub fn read_certificate(&self) -> io::Result<BatchCertificate> {
        let mut file = File::open(&self.path)?;
        file.seek(SeekFrom::Start(self.get_certificate_offset()))?;
        BatchCertificate::deserialize_reader(&mut BufReader::new(file))
    }

    /// Returns `None` if `bucket` has no such page, and an error if the file is damaged.
    pub fn read_page(
        &self,
        certificate: &BatchCertificate,
        bucket: BucketIndex,
        page_index: u32,
    ) -> Result<Option<Page>> {
        let Some(location) = self.table.locate_page(bucket, page_index) else { return Ok(None) };
        let range = &location.byte_range;
        let mut entries = vec![0; (range.end - range.start) as usize];
        if !entries.is_empty() {
            File::open(&self.path)?
                .read_exact_at(&mut entries, self.entries_offset + range.start)?;
        }
        let page = self.table.build_page(&location, certificate.clone(), entries.into());
        page.check_content(bucket, self.batch, page_index)?;
        Ok(Some(page))
    }
}

/// Returns `None` if the bytes do not decode, and an error if they cannot be read.
fn decode_value<T: BorshDeserialize>(reader: &mut impl io::Read) -> io::Result<Option<T>> {
    match T::deserialize_reader(reader) {
        Err(error) if error.raw_os_error().is_some() => Err(error),
        result => Ok(result.ok()),
    }
}

pub fn is_file_absent(error: &anyhow::Error) -> bool {
    error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::NotFound)
}

/// Returns whether `error` leaves open what the file contains.
pub fn is_read_error(error: &anyhow::Error) -> bool {
    error.downcast_ref().and_then(io::Error::raw_os_error).is_some() && !is_file_absent(error)
}

pub fn get_file_path(directory: &Path, batch: BatchNumber) -> PathBuf {
    directory.join(format!("{batch}.{EXTENSION}"))
}

/// Returns the batch and the path of each output file in `directory`.
pub fn list_files(directory: &Path) -> io::Result<Vec<(BatchNumber, PathBuf)>> {
    let parse_path = |path: PathBuf| {
        let batch = BatchNumber(path.file_stem()?.to_str()?.parse().ok()?);
        (path == get_file_path(directory, batch)).then_some((batch, path))
    };
    fs::read_dir(directory)?
        .filter_map(|entry| entry.map(|entry| parse_path(entry.path())).transpose())
        .collect()
}

pub struct OutputDirectory {
    path: PathBuf,
    /// Makes a file's creation or removal atomic with the change of its entry in memory.
    change_lock: Mutex<()>,
    /// The files that existed at the start, and have not been read yet.
    unloaded_files: Mutex<Vec<(BatchNumber, PathBuf)>>,
}

impl OutputDirectory {
    pub fn open(path: &Path) -> Result<Self> {
        create_directory(path)?;
        // A killed process may have left a rename or a new directory without an fsync.
        path.canonicalize()?.ancestors().take(3).try_for_each(sync_directory)?;
        let unloaded_files = Mutex::new(list_files(path)?);
        Ok(Self { path: path.into(), change_lock: Mutex::default(), unloaded_files })
    }

    /// Reads the headers of the files that existed at the start, and passes each file to `register`. A
    /// file with damaged headers is removed, so that its batch is refilled. One that cannot be read stays
    /// for the next call, until its batch is refilled.
    pub fn load_files(&self, mut register: impl FnMut(OutputFile)) -> Result<()> {
        let mut unloaded_files = self.unloaded_files.lock().expect("no code panics under the lock");
        for (batch, path) in std::mem::take(&mut *unloaded_files) {
            let _guard = self.change_lock.lock().expect("no code panics under the lock");
            match OutputFile::load(path.clone(), batch) {
                Ok(Some(file)) => register(file),
                Ok(None) => {
                    tracing::warn!("removing {}, whose page headers are damaged", path.display());
                    fs::remove_file(path)?;
                }
                Err(error) if is_read_error(&error) => unloaded_files.push((batch, path)),
                Err(error) if is_file_absent(&error) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    pub fn list_unreadable_paths(&self) -> Vec<PathBuf> {
        let files = self.unloaded_files.lock().expect("no code panics under the lock");
        files.iter().map(|(_, path)| path.clone()).collect()
    }

    /// Writes `output` durably, and passes the file to `register`.
    pub fn write_file(
        &self,
        batch: BatchNumber,
        output: &Blob,
        register: impl FnOnce(OutputFile),
    ) -> Result<()> {
        let table = BucketTable::build(output);
        let prefix = encode(&(FORMAT_VERSION, table.headers()));
        let (path, temporary_path) =
            (get_file_path(&self.path, batch), self.path.join(TEMPORARY_NAME));
        let _guard = self.change_lock.lock().expect("no code panics under the lock");
        let write = || {
            let mut file = File::create(&temporary_path)?;
            file.write_all(&prefix)?;
            output.chunks.iter().try_for_each(|chunk| file.write_all(chunk.bytes()))?;
            file.sync_all()?;
            fs::rename(&temporary_path, &path)?;
            sync_directory(&self.path)
        };
        write().with_context(|| format!("cannot write {}", path.display()))?;
        let entries_offset = prefix.len() as u64;
        let byte_count = entries_offset + output.byte_count() as u64;
        register(OutputFile { batch, table, byte_count, path, entries_offset });
        Ok(())
    }

    /// Removes the file of `batch`, if there is one, provided that `unregister` returns true.
    pub fn remove_file(&self, batch: BatchNumber, unregister: impl FnOnce() -> bool) -> Result<()> {
        let guard = self.change_lock.lock().expect("no code panics under the lock");
        if !unregister() {
            return Ok(());
        }
        let path = get_file_path(&self.path, batch);
        // The open handle defers the slow release of the file's blocks until the lock is free.
        let _file = match File::open(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            file => file.ok(),
        };
        let result = fs::remove_file(&path);
        drop(guard);
        result.with_context(|| format!("cannot remove {}", path.display()))
    }
}
