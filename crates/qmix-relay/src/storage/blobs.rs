//! One file for each blob, with the length and digest of every chunk.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fs::{self, File, Metadata};
use std::io::{self, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use qmix_crypto::{Chunk, Digest, hash_value};
use qmix_protocol::blob::{Blob, BlobId, Manifest};
use qmix_protocol::context::encode;
use qmix_protocol::driver::{BlobReader, DiskState};
use rayon::prelude::*;

use super::direct_io::write_slices;
use super::verification_record::{delete_record, is_record_valid, write_record};
use super::{
    Disk, PREAMBLE_BYTES, StorageError, create_directory, create_file, encode_preamble,
    ignore_missing, strip_preamble, sync_directory, sync_file,
};

pub(super) const MAGIC: &[u8; 8] = b"qmix-blb";
const CHECKSUM_DOMAIN: &str = "qmix v1 blob index";
const TEMPORARY_EXTENSION: &str = "tmp";
/// The preamble, the index checksum and the chunk count.
const HEADER_BYTES: usize = PREAMBLE_BYTES + 32 + 4;
/// A chunk's length and digest.
const INDEX_ENTRY_BYTES: u64 = 4 + 32;

/// Operations on one blob must not run concurrently.
pub struct BlobStore {
    directory: PathBuf,
    /// The stored blobs that the member keeps in memory, with which these share their bytes.
    loaded_blobs: Mutex<BTreeMap<BlobId, Blob>>,
}

impl BlobStore {
    /// Adds every intact blob to `state`, and deletes partial and corrupt ones. The chunks of a blob
    /// that is not loaded are verified when they are read.
    pub fn open(directory: &Path, state: &mut DiskState) -> Result<Self, StorageError> {
        create_directory(directory)?;
        let paths = fs::read_dir(directory)?.map(|entry| Ok(entry?.path()));
        let paths = paths.collect::<io::Result<Vec<_>>>()?;
        let loaded = paths.par_iter().map(|path| load_file(path)).collect::<Result<Vec<_>, _>>()?;
        for (id, blob) in loaded.into_iter().flatten() {
            match blob {
                Some(blob) => drop(state.blobs.insert(id, blob)),
                None => drop(state.unloaded_blobs.insert(id)),
            }
        }
        sync_directory(directory)?;
        Ok(Self { directory: directory.into(), loaded_blobs: Mutex::new(state.blobs.clone()) })
    }

    /// Loads and changes nothing. `member_directory` is that of a member that has stopped.
    pub fn open_for_reading(member_directory: &Path) -> Self {
        let directory = member_directory.join(super::BLOB_DIRECTORY_NAME);
        Self { directory, loaded_blobs: Mutex::default() }
    }

    /// Creates or replaces the blob atomically and durably.
    pub fn store_blob(&self, id: BlobId, blob: &Blob) -> io::Result<()> {
        self.loaded_blobs.lock().remove(&id);
        self.write_file(id, blob)?;
        if id.is_loaded_at_start() {
            self.loaded_blobs.lock().insert(id, blob.clone());
        } else {
            let path = self.get_path(id);
            write_record(&path, &fs::metadata(&path)?)?;
        }
        Ok(())
    }

    /// Rewrites each loaded blob whose file is damaged, and returns the number of bytes that it read.
    /// It may run concurrently with any operation. A failed write does not end the pass.
    pub fn repair_files(&self, disk: &Disk) -> io::Result<u64> {
        let ids = Vec::from_iter(self.loaded_blobs.lock().keys().copied());
        let (mut byte_count, mut result) = (0, Ok(()));
        for id in ids {
            let verify = |file: BlobFile| {
                byte_count += file.data_length;
                let verify_chunk = |entry| disk.time_operation(|| file.read_chunk(entry).map(drop));
                file.index.iter().try_for_each(verify_chunk)
            };
            let file = disk.time_operation(|| BlobFile::open(&self.get_path(id), id));
            // The lock keeps other operations on the blob from starting.
            if let Err(error) = file.and_then(verify)
                && let Some(blob) = self.loaded_blobs.lock().get(&id)
            {
                tracing::warn!("rewriting {}: {error}", self.get_path(id).display());
                result = result.and(disk.time_operation(|| self.write_file(id, blob)));
            }
        }
        result.map(|()| byte_count)
    }

    fn write_file(&self, id: BlobId, blob: &Blob) -> io::Result<()> {
        let index = blob.chunks.iter().map(|chunk| (chunk.bytes().len() as u32, chunk.digest()));
        let index: Vec<_> = index.collect();
        let checksum = hash_value(CHECKSUM_DOMAIN, &(id, &index));
        let header = [encode_preamble(MAGIC), encode(&(checksum, index))].concat();
        let chunks = blob.chunks.iter().map(|chunk| &chunk.bytes()[..]);
        let slices: Vec<_> = [&header[..]].into_iter().chain(chunks).collect();
        let path = self.get_path(id);
        let temporary_path = path.with_extension(TEMPORARY_EXTENSION);
        let file = create_file(&temporary_path)?;
        write_slices(&file, &slices)?;
        sync_file(&file)?;
        fs::rename(temporary_path, path)?;
        sync_directory(&self.directory)
    }

    /// A crash may undo the deletion.
    pub fn delete_blob(&self, id: BlobId) -> io::Result<()> {
        self.loaded_blobs.lock().remove(&id);
        if !id.is_loaded_at_start() {
            delete_record(&self.get_path(id))?;
        }
        ignore_missing(fs::remove_file(self.get_path(id))).map(drop)
    }

    pub fn create_reader(&self) -> impl BlobReader + '_ {
        CachingReader { store: self, cache: RefCell::new(None) }
    }

    fn get_path(&self, id: BlobId) -> PathBuf {
        self.directory.join(hex::encode(encode(&id)))
    }
}

/// Returns `None` unless `path` has the name of a blob.
fn parse_blob_id(path: &Path) -> Option<BlobId> {
    borsh::from_slice(&hex::decode(path.file_name()?.as_encoded_bytes()).ok()?).ok()
}

/// Deletes `path` if it is a blob.
pub(super) fn discard_file(path: &Path) -> io::Result<()> {
    parse_blob_id(path).map_or(Ok(()), |_| delete_record(path).and_then(|()| fs::remove_file(path)))
}

/// Returns `None` for a file that is not an intact blob.
fn load_file(path: &Path) -> Result<Option<(BlobId, Option<Blob>)>, StorageError> {
    if path.extension().is_some_and(|extension| extension == TEMPORARY_EXTENSION) {
        fs::remove_file(path)?;
        return Ok(None);
    }
    let Some(id) = parse_blob_id(path) else { return Ok(None) };
    let load = || {
        let file = BlobFile::open(path, id)?;
        if !id.is_loaded_at_start() {
            return Ok(None);
        }
        let chunks = file.index.par_iter().map(|entry| file.read_chunk(entry));
        Ok(Some(Blob { chunks: chunks.collect::<Result<_, StorageError>>()? }))
    };
    match load() {
        Ok(blob) => Ok(Some((id, blob))),
        Err(error @ StorageError::Corrupt { .. }) => {
            tracing::warn!("deleting a blob: {error}");
            discard_file(path)?;
            Ok(None)
        }
        // The file may be readable again at the next start. Until then, the peers have copies.
        Err(StorageError::Io(error)) => {
            tracing::warn!("cannot read {}: {error}", path.display());
            Ok((!id.is_loaded_at_start()).then_some((id, None)))
        }
        Err(error) => Err(error),
    }
}

struct IndexEntry {
    /// The chunk's offset in the blob.
    offset: u64,
    length: u32,
    digest: Digest,
}

struct BlobFile {
    id: BlobId,
    path: PathBuf,
    file: File,
    /// From before the first read.
    metadata: Metadata,
    index: Vec<IndexEntry>,
    data_offset: u64,
    data_length: u64,
}

impl BlobFile {
    /// Verifies the index and the file's length.
    fn open(path: &Path, id: BlobId) -> Result<Self, StorageError> {
        let build_error = || StorageError::Corrupt { path: path.into(), offset: PREAMBLE_BYTES };
        let file = File::open(path)?;
        let (metadata, mut header) = (file.metadata()?, Vec::new());
        (&file).take(HEADER_BYTES as u64).read_to_end(&mut header)?;
        let (_, chunk_count): (Digest, u32) =
            borsh::from_slice(strip_preamble(&header, MAGIC, path)?).map_err(|_| build_error())?;
        (&file).take(u64::from(chunk_count) * INDEX_ENTRY_BYTES).read_to_end(&mut header)?;
        let (checksum, entries): (Digest, Vec<(u32, Digest)>) =
            borsh::from_slice(&header[PREAMBLE_BYTES..]).map_err(|_| build_error())?;
        let mut data_length = 0;
        let index = entries.iter().map(|&(length, digest)| {
            let offset = data_length;
            data_length += u64::from(length);
            IndexEntry { offset, length, digest }
        });
        let index = index.collect();
        let data_offset = header.len() as u64;
        if checksum != hash_value(CHECKSUM_DOMAIN, &(id, &entries))
            || metadata.len() != data_offset + data_length
        {
            return Err(build_error());
        }
        Ok(Self { id, path: path.into(), file, metadata, index, data_offset, data_length })
    }

    fn read_chunk(&self, entry: &IndexEntry) -> Result<Chunk, StorageError> {
        let offset = self.data_offset + entry.offset;
        let mut bytes = vec![0; entry.length as usize];
        self.file.read_exact_at(&mut bytes, offset)?;
        Some(Chunk::new(bytes.into())).filter(|chunk| chunk.digest() == entry.digest).ok_or_else(
            || StorageError::Corrupt { path: self.path.clone(), offset: offset as usize },
        )
    }
}

/// The most recently read blob, and its most recently read chunk with that chunk's index.
type ReaderCache = (BlobFile, Option<(usize, Chunk)>);

struct CachingReader<'a> {
    store: &'a BlobStore,
    cache: RefCell<Option<ReaderCache>>,
}

impl CachingReader<'_> {
    fn access_blob<T>(
        &self,
        id: BlobId,
        access: impl FnOnce(&mut ReaderCache) -> io::Result<T>,
    ) -> io::Result<T> {
        let mut cache = match self.cache.take().filter(|(file, _)| file.id == id) {
            Some(cache) => cache,
            None => (BlobFile::open(&self.store.get_path(id), id).map_err(convert_error)?, None),
        };
        let result = access(&mut cache);
        self.cache.replace(Some(cache));
        result
    }
}

impl BlobReader for CachingReader<'_> {
    fn get_blob_length(&self, id: BlobId) -> io::Result<u64> {
        self.access_blob(id, |(file, _)| Ok(file.data_length))
    }

    fn read_manifest(&self, id: BlobId) -> io::Result<Manifest> {
        self.access_blob(id, |(file, _)| {
            Ok(Manifest(file.index.iter().map(|entry| entry.digest).collect()))
        })
    }

    fn read_blob(&self, id: BlobId, mut offset: u64, mut buffer: &mut [u8]) -> io::Result<()> {
        self.access_blob(id, |(file, cached_chunk)| {
            if offset.saturating_add(buffer.len() as u64) > file.data_length {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            while !buffer.is_empty() {
                let index = file.index.partition_point(|entry| entry.offset <= offset) - 1;
                let entry = &file.index[index];
                let chunk = match cached_chunk.take().filter(|cached| cached.0 == index) {
                    Some((_, chunk)) => chunk,
                    None => file.read_chunk(entry).map_err(|error| {
                        // The caller needs the read's error more than that of the deletion.
                        drop(delete_record(&file.path));
                        convert_error(error)
                    })?,
                };
                offset += buffer.write(&chunk.bytes()[(offset - entry.offset) as usize..])? as u64;
                *cached_chunk = Some((index, chunk));
            }
            Ok(())
        })
    }

    fn is_recently_verified(&self, id: BlobId) -> bool {
        self.access_blob(id, |(file, _)| Ok(is_record_valid(&file.path, &file.metadata)))
            .unwrap_or(false)
    }

    fn record_verification(&self, id: BlobId) {
        // A full disk must not make an intact blob count as damaged.
        drop(self.access_blob(id, |(file, _)| write_record(&file.path, &file.metadata)));
    }
}

fn convert_error(error: StorageError) -> io::Error {
    match error {
        StorageError::Io(error) => error,
        error => io::Error::new(io::ErrorKind::InvalidData, error),
    }
}
