//! A downloaded part of a bucket, and its file format, in the notation of `docs/protocol.md`:
//!
//! ```text
//! Segment = "qmix-seg", version: u32 = 2, file_key: [32], cascade: u32, start: Cursor,
//!           end: Cursor, checksum: [32], ciphertext
//! Cursor  = completed_batch: u64, page_count: u32
//! ```
//!
//! `page_count` counts the pages of the batch after `completed_batch`. Version 1 lacks it.
//! `checksum` is `H("qmix/segment-header", the preceding bytes)`. `ciphertext` is AES-256-GCM of
//! `list<epoch: u64, entries: list<u8>>`, under the random `file_key` and a zero nonce.

use std::io::Read;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use qmix_crypto::{Digest, OpenedTip, SealContext, hash_value, open_parts};
use qmix_protocol::{BatchNumber, CascadeId, Epoch};
use rayon::prelude::*;

use super::NewsroomKey;
use super::position::{BucketPosition, PageRange};

const MAGIC: [u8; 8] = *b"qmix-seg";
pub(super) const FORMAT_VERSION: i32 = 2;
/// A higher version is damage that extends beyond the version field.
const MAX_FUTURE_VERSION: i32 = 0xffff;
/// Erasure overwrites this many bytes, which include the file key in every format version.
pub(super) const ERASED_PREFIX_BYTES: usize = 96;

/// The range in format version 1: a cascade, and the last completed batch before and after.
type BatchRange = (CascadeId, BatchNumber, BatchNumber);

pub(super) struct Segment {
    pub range: PageRange,
    /// The entries of each page.
    pub pages: Vec<(Epoch, Bytes)>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Header<Range = PageRange> {
    magic: [u8; 8],
    version: i32,
    /// Encrypts the rest of this file only, so overwriting the header erases the file.
    file_key: [u8; 32],
    range: Range,
}

pub(super) enum DecodeError {
    /// The file starts with zeros.
    Erased,
    UnknownVersion(i32),
    Damaged,
}

impl<Range: BorshSerialize + BorshDeserialize> Header<Range> {
    /// Reads a header of `version` and its checksum from the start of `bytes`, whatever the header's
    /// own field says. After a failure, `bytes` is unchanged.
    fn read_verified(bytes: &mut &[u8], version: i32) -> Option<Self> {
        let mut remainder = *bytes;
        let (header, checksum) = <(Self, Digest)>::deserialize(&mut remainder).ok()?;
        let header = Self { version, ..header };
        (header.compute_checksum() == checksum).then_some(header).inspect(|_| *bytes = remainder)
    }

    fn compute_checksum(&self) -> Digest {
        hash_value("qmix/segment-header", self)
    }
}

impl Header {
    /// Reads a header of any supported version from the start of `bytes`.
    fn decode(bytes: &mut &[u8]) -> Result<Self, DecodeError> {
        if bytes.starts_with(&[0; ERASED_PREFIX_BYTES]) {
            return Err(DecodeError::Erased);
        }
        let Ok((MAGIC, version)) = <([u8; 8], i32)>::deserialize(&mut &**bytes) else {
            return Err(DecodeError::Damaged);
        };
        // The checksum covers the version, so it matches only the one with which it was written.
        if let Some(header) = Self::read_verified(bytes, FORMAT_VERSION) {
            return Ok(header);
        }
        match Header::<BatchRange>::read_verified(bytes, 1) {
            Some(Header { magic, version, file_key, range: (cascade, start, end) }) => {
                let [start, end] = [start, end].map(BucketPosition::after_batch);
                Ok(Self { magic, version, file_key, range: PageRange { cascade, start, end } })
            }
            None if (FORMAT_VERSION + 1..=MAX_FUTURE_VERSION).contains(&version) => {
                Err(DecodeError::UnknownVersion(version))
            }
            None => Err(DecodeError::Damaged),
        }
    }

    fn build_cipher(&self) -> (LessSafeKey, Nonce) {
        let key = UnboundKey::new(&AES_256_GCM, &self.file_key).expect("the key has 32 bytes");
        (LessSafeKey::new(key), Nonce::assume_unique_for_key([0; NONCE_LEN]))
    }
}

impl Segment {
    pub fn count_entry_bytes(&self) -> u64 {
        self.pages.iter().map(|(_, entries)| entries.len() as u64).sum()
    }

    pub fn encode(&self) -> Vec<u8> {
        let (file_key, range) = (rand::random(), self.range);
        let header = Header { magic: MAGIC, version: FORMAT_VERSION, file_key, range };
        let prefix = (&header, header.compute_checksum());
        let offset = borsh::object_length(&prefix).expect("a header has no list");
        let content = (prefix, &self.pages);
        let length = borsh::object_length(&content).expect("a segment is far below 4 GiB");
        let mut bytes = Vec::with_capacity(length + AES_256_GCM.tag_len());
        content.serialize(&mut bytes).expect("writing to a vector succeeds");
        let (key, nonce) = header.build_cipher();
        let tag = key.seal_in_place_separate_tag(nonce, Aad::empty(), &mut bytes[offset..]);
        bytes.extend(tag.expect("a segment is far below the AES-GCM length limit").as_ref());
        bytes
    }

    pub fn is_version_1(mut file: impl Read) -> bool {
        <([u8; 8], i32)>::deserialize_reader(&mut file).is_ok_and(|prefix| prefix == (MAGIC, 1))
    }

    pub fn decode(mut bytes: Vec<u8>) -> Result<Self, DecodeError> {
        let mut ciphertext = bytes.as_slice();
        let header = Header::decode(&mut ciphertext)?;
        let offset = bytes.len() - ciphertext.len();
        let (key, nonce) = header.build_cipher();
        let plaintext = key.open_in_place(nonce, Aad::empty(), &mut bytes[offset..]);
        let pages = plaintext.ok().and_then(|plaintext| borsh::from_slice(plaintext).ok());
        Ok(Self { range: header.range, pages: pages.ok_or(DecodeError::Damaged)? })
    }

    /// Returns the tips for `key`, in order.
    pub fn open_tips(&self, network: Digest, key: &NewsroomKey) -> Vec<OpenedTip> {
        let open_page = |(epoch, entries): &(Epoch, Bytes)| {
            let context = SealContext { network, cascade: self.range.cascade.0, epoch: epoch.0 };
            open_parts(key.sealing_secret(), &context, entries)
        };
        self.pages.par_iter().flat_map_iter(open_page).collect()
    }
}
