//! The directory file as content-addressed chunks and their index. See `docs/protocol.md`.

use std::collections::HashMap;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use fastcdc::v2020::FastCDC;
use qmix_crypto::{Digest, hash_bytes};
use qmix_protocol::context::encode;
use qmix_protocol::directory::{MAX_DIRECTORY_BYTES, SignedDirectory};

/// Follows the location of the directory file, and precedes the name of the index or a chunk.
pub const CHUNKS_SUFFIX: &str = ".chunks";
const INDEX_MAGIC: &[u8] = b"QMIXIDX\x01";
const MIN_CHUNK_BYTES: usize = 4 << 10;
const MEAN_CHUNK_BYTES: usize = 8 << 10;
const MAX_CHUNK_BYTES: usize = 32 << 10;
/// Holds the index of the largest directory, and so bounds the requests that a mirror can cause.
pub(crate) const MAX_INDEX_BYTES: usize = 80 << 10;

/// It only has to detect damage, since the authorities' signatures authenticate the assembled file.
pub type ChunkHash = [u8; 16];

/// A file that a mirror serves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum MirrorFile {
    Whole,
    Index,
    Chunk(ChunkHash),
}

impl MirrorFile {
    /// Returns what follows the location of the whole file.
    pub fn format_suffix(self) -> String {
        match self {
            Self::Whole => String::new(),
            Self::Index => format!("{CHUNKS_SUFFIX}/index"),
            Self::Chunk(hash) => format!("{CHUNKS_SUFFIX}/{}", hex::encode(hash)),
        }
    }

    /// Reverses [`Self::format_suffix`].
    pub fn parse_suffix(suffix: &str) -> Option<Self> {
        if suffix.is_empty() {
            return Some(Self::Whole);
        }
        match suffix.strip_prefix(CHUNKS_SUFFIX)?.strip_prefix('/')? {
            "index" => Some(Self::Index),
            name => hex::FromHex::from_hex(name).ok().map(Self::Chunk),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct ChunkEntry {
    pub length: u16,
    pub hash: ChunkHash,
}

impl ChunkEntry {
    /// `chunk` must be shorter than 64 KiB.
    pub fn new(chunk: &[u8]) -> Self {
        let digest = hash_bytes("qmix/directory-chunk", chunk);
        let hash = *digest.0.first_chunk().expect("a digest has 32 bytes");
        Self { length: chunk.len() as u16, hash }
    }
}

/// Nobody signs it, so a mirror can write any.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct ChunkIndex {
    pub network: Digest,
    pub version: u64,
    pub entries: Vec<ChunkEntry>,
}

impl ChunkIndex {
    pub fn encode(&self) -> Bytes {
        [INDEX_MAGIC, &encode(self)].concat().into()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let index: Self = borsh::from_slice(bytes.strip_prefix(INDEX_MAGIC)?).ok()?;
        (count_bytes(&index.entries) <= MAX_DIRECTORY_BYTES).then_some(index)
    }
}

pub(crate) fn count_bytes<'a>(entries: impl IntoIterator<Item = &'a ChunkEntry>) -> usize {
    entries.into_iter().map(|entry| usize::from(entry.length)).sum()
}

/// Returns the chunks of the part of `file` that its signatures cover, or none if it does not decode.
pub(crate) fn split_signed_part(file: &[u8]) -> impl Iterator<Item = &[u8]> {
    let length = SignedDirectory::decode(file).map_or(0, |signed| signed.get_signed_length());
    FastCDC::new(&file[..length], MIN_CHUNK_BYTES, MEAN_CHUNK_BYTES, MAX_CHUNK_BYTES)
        .map(|chunk| &file[chunk.offset..][..chunk.length])
}

/// Everything that a mirror serves for one directory file.
#[derive(Clone, Debug, Default)]
pub struct MirrorFiles(pub HashMap<MirrorFile, Bytes>);

impl MirrorFiles {
    pub fn new(file: &Bytes) -> Self {
        let mut chunks = Vec::from_iter(split_signed_part(file));
        let signed_length: usize = chunks.iter().map(|chunk| chunk.len()).sum();
        chunks.extend(file[signed_length..].chunks(MAX_CHUNK_BYTES));
        let (network, version) = SignedDirectory::peek_version(file).unwrap_or_default();
        let entries = Vec::from_iter(chunks.iter().map(|chunk| ChunkEntry::new(chunk)));
        let names = entries.iter().map(|entry| MirrorFile::Chunk(entry.hash));
        let mut files =
            HashMap::from_iter(names.zip(chunks.iter().map(|item| file.slice_ref(item))));
        files.insert(MirrorFile::Index, ChunkIndex { network, version, entries }.encode());
        files.insert(MirrorFile::Whole, file.clone());
        Self(files)
    }
}
