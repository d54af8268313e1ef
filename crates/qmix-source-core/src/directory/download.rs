//! Which files one download of the directory requests from a mirror.
//!
//! The requests depend on what the source has stored, which a mirror could use to recognize it at a
//! later start. So only two things are reused: the signed part of a verified file, and the prefix of
//! an interrupted download, which has one of few lengths and is compared only as a whole.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use qmix_protocol::directory::{DirectoryError, MAX_DIRECTORY_BYTES, SignedDirectory};

use super::chunks::{
    ChunkEntry, ChunkIndex, MAX_INDEX_BYTES, MirrorFile, count_bytes, split_signed_part,
};
use super::mirror::MirrorScope;

const MAX_CONCURRENT_REQUESTS: usize = 6;
const MIN_PREFIX_STEP_BYTES: usize = 32 << 10;

#[derive(Debug, thiserror::Error)]
pub enum DownloadError {
    /// The mirror has answered, but not with the file.
    #[error("{0}")]
    Missing(String),
    #[error("{0}")]
    Failed(String),
}

/// A driver's access to one mirror, and to the prefix that all its downloads share.
#[expect(async_fn_in_trait, reason = "only the native driver needs `Send`, which it can infer")]
pub trait MirrorAccess {
    /// Passes the content of `file` to `append_bytes` until it ends, or until that returns `false`.
    /// Each part comes with the number of bytes after it, if the mirror has announced a length.
    async fn download_file(
        &self,
        file: MirrorFile,
        append_bytes: impl FnMut(&[u8], Option<u64>) -> bool + Send,
    ) -> Result<(), DownloadError>;

    /// Returns the last argument of [`Self::store_prefix`], also from an earlier start. It must be
    /// empty once the driver has accepted a file.
    fn read_prefix(&self) -> Bytes;

    fn store_prefix(&self, prefix: &[u8]);

    /// `new_bytes` have arrived since the last call, and `remaining_bytes` are expected.
    fn report_progress(&self, _new_bytes: usize, _remaining_bytes: u64) {}
}

/// Returns the mirror's unverified file, or `None` if it has the version of `known_file`, which must
/// be verified or empty. Requests only the chunks that `known_file` and the stored prefix lack.
pub async fn download_directory(
    mirror: &(impl MirrorAccess + Sync),
    known_file: &[u8],
    scope: MirrorScope,
) -> Result<Option<Vec<u8>>, DownloadError> {
    if !known_file.is_empty() || !mirror.read_prefix().is_empty() {
        match download_chunks(mirror, known_file, scope).await {
            Err(DownloadError::Missing(_)) => {}
            result => return result,
        }
    }
    download_whole_file(mirror, known_file).await
}

/// Like [`download_directory`], in one request. It stops as soon as the file shows the known version.
pub async fn download_whole_file(
    mirror: &(impl MirrorAccess + Sync),
    known_file: &[u8],
) -> Result<Option<Vec<u8>>, DownloadError> {
    let known_version = SignedDirectory::peek_version(known_file);
    let is_known = |file: &[u8]| {
        known_version.is_some() && SignedDirectory::peek_version(file) == known_version
    };
    let mut file = Vec::new();
    let append_bytes = |bytes: &[u8], remaining_bytes: Option<u64>| {
        file.extend_from_slice(bytes);
        let remaining_bytes = remaining_bytes.unwrap_or(u64::MAX).min(MAX_DIRECTORY_BYTES as u64);
        mirror.report_progress(bytes.len(), remaining_bytes);
        let should_continue = file.len() <= MAX_DIRECTORY_BYTES && !is_known(&file);
        if should_continue {
            extend_prefix(mirror, &file, file.len() - bytes.len());
        }
        should_continue
    };
    mirror.download_file(MirrorFile::Whole, append_bytes).await?;
    if file.len() > MAX_DIRECTORY_BYTES {
        return Err(DownloadError::Failed(DirectoryError::TooLarge.to_string()));
    }
    Ok((!is_known(&file)).then_some(file))
}

/// Fails with [`DownloadError::Missing`] if the whole file is the better or the only choice.
async fn download_chunks(
    mirror: &(impl MirrorAccess + Sync),
    known_file: &[u8],
    scope: MirrorScope,
) -> Result<Option<Vec<u8>>, DownloadError> {
    let index = download_bytes(mirror, MirrorFile::Index, MAX_INDEX_BYTES, |_| {}).await?;
    let ChunkIndex { network, version, entries } =
        ChunkIndex::decode(&index).ok_or_else(|| DownloadError::Missing("no index".into()))?;
    // An operator may have replaced only the whole file, or a cache may hold an old index.
    match SignedDirectory::peek_version(known_file) {
        Some(known) if known == (network, version) && scope != MirrorScope::Newer => {
            return Ok(None);
        }
        Some((_, known_version)) if version <= known_version => {
            return Err(DownloadError::Missing("the index is outdated".into()));
        }
        _ => {}
    }
    let (mut file, prefix_count) = match_prefix(mirror, &entries);
    let entries = &entries[prefix_count..];
    let known_chunks: HashMap<_, _> =
        split_signed_part(known_file).map(|chunk| (ChunkEntry::new(chunk), chunk)).collect();
    let missing =
        Vec::from_iter(entries.iter().copied().filter(|entry| !known_chunks.contains_key(entry)));
    let missing_bytes = count_bytes(&missing);
    if prefix_count == 0 && 2 * missing_bytes > count_bytes(entries) {
        return Err(DownloadError::Missing("most chunks have changed".into()));
    }
    let remaining_bytes = AtomicU64::new(missing_bytes as u64);
    let mut downloads = stream::iter(missing)
        .map(|entry| download_chunk(mirror, entry, &remaining_bytes))
        .buffered(MAX_CONCURRENT_REQUESTS);
    let mut previous_length = file.len();
    for entry in entries {
        if let Some(chunk) = known_chunks.get(entry) {
            file.extend_from_slice(chunk);
            continue;
        }
        let chunk = downloads.next().await.expect("each missing chunk has a download")?;
        file.extend_from_slice(&chunk);
        extend_prefix(mirror, &file, std::mem::replace(&mut previous_length, file.len()));
    }
    Ok(Some(file))
}

/// Returns the leading chunks of `entries` that the stored prefix has, and their number. If one of
/// them differs, it returns none and deletes the prefix. Otherwise it deletes the part that they do not
/// cover. So a mirror gets one guess at the content, however many downloads it causes.
fn match_prefix(mirror: &impl MirrorAccess, entries: &[ChunkEntry]) -> (Vec<u8>, usize) {
    let (prefix, mut length) = (mirror.read_prefix(), 0);
    for (index, entry) in entries.iter().enumerate() {
        match prefix.get(length..length + usize::from(entry.length)) {
            None => {
                mirror.store_prefix(&prefix[..round_prefix_length(length)]);
                return (prefix[..length].into(), index);
            }
            Some(chunk) if ChunkEntry::new(chunk) == *entry => length += chunk.len(),
            Some(_) => break,
        }
    }
    // A prefix that covers all of `entries` is that of a file which the driver has refused.
    mirror.store_prefix(&[]);
    (Vec::new(), 0)
}

async fn download_chunk(
    mirror: &(impl MirrorAccess + Sync),
    entry: ChunkEntry,
    remaining_bytes: &AtomicU64,
) -> Result<Vec<u8>, DownloadError> {
    let report_progress = |length: usize| {
        let previous_bytes = remaining_bytes.fetch_sub(length as u64, Relaxed);
        mirror.report_progress(length, previous_bytes - length as u64);
    };
    let (name, length) = (MirrorFile::Chunk(entry.hash), entry.length.into());
    let chunk = download_bytes(mirror, name, length, report_progress).await?;
    let is_valid = ChunkEntry::new(&chunk) == entry;
    is_valid.then_some(chunk).ok_or_else(|| DownloadError::Missing("a chunk is damaged".into()))
}

async fn download_bytes(
    mirror: &impl MirrorAccess,
    file: MirrorFile,
    max_bytes: usize,
    report_progress: impl Fn(usize) + Sync,
) -> Result<Vec<u8>, DownloadError> {
    let mut content = Vec::new();
    let append_bytes = |bytes: &[u8], _| {
        content.extend_from_slice(bytes);
        (content.len() <= max_bytes).then(|| report_progress(bytes.len())).is_some()
    };
    mirror.download_file(file, append_bytes).await?;
    let is_valid = content.len() <= max_bytes;
    is_valid.then_some(content).ok_or_else(|| DownloadError::Missing("a file is too long".into()))
}

/// Stores the start of `file`, which has grown from `previous_length`, unless a longer prefix is stored.
fn extend_prefix(mirror: &impl MirrorAccess, file: &[u8], previous_length: usize) {
    let length = round_prefix_length(file.len());
    if length > previous_length && length > mirror.read_prefix().len() {
        mirror.store_prefix(&file[..length]);
    }
}

/// A mirror chooses where a download ends, and sees where the next one resumes. This leaves it 18
/// choices in a file of 640 KB, and 57 in the largest one.
fn round_prefix_length(length: usize) -> usize {
    length - length % (length.next_power_of_two() / 16).max(MIN_PREFIX_STEP_BYTES)
}
