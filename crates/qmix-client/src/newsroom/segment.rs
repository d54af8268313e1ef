//! A downloaded part of a bucket, and its file format, which `docs/mailbox-protocol.md` specifies.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use qmix_crypto::{Digest, SealContext, TipId, hash_value, open_entries};
use qmix_protocol::{BatchNumber, CascadeId, Epoch};
use rayon::prelude::*;

use super::NewsroomKey;

const MAGIC: [u8; 8] = *b"qmix-seg";
pub(super) const FORMAT_VERSION: i32 = 1;
/// Length of an encoded [`Header`] and its checksum.
pub(super) const HEADER_BYTES: usize = 96;

/// The cursor of `cascade` before and after a segment. They are equal if it completes no batch.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct SegmentRange {
    pub cascade: CascadeId,
    pub previous_batch: BatchNumber,
    pub completed_batch: BatchNumber,
}

pub(super) struct Segment {
    pub range: SegmentRange,
    /// The entries of each page.
    pub pages: Vec<(Epoch, Bytes)>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Header {
    magic: [u8; 8],
    version: i32,
    /// Encrypts the rest of this file only, so overwriting the header erases the file.
    file_key: [u8; 32],
    pub range: SegmentRange,
}

pub(super) enum DecodeError {
    /// The header consists of zeros.
    Erased,
    UnknownVersion(i32),
    Damaged,
}

impl Header {
    /// Decodes the header at the start of `bytes`.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        if bytes.starts_with(&[0; HEADER_BYTES]) {
            return Err(DecodeError::Erased);
        }
        let (header, checksum) =
            <(Self, Digest)>::deserialize(&mut &*bytes).map_err(|_| DecodeError::Damaged)?;
        if header.magic == MAGIC && header.version != FORMAT_VERSION {
            return Err(DecodeError::UnknownVersion(header.version));
        }
        (header.compute_checksum() == checksum).then_some(header).ok_or(DecodeError::Damaged)
    }

    fn compute_checksum(&self) -> Digest {
        hash_value("qmix/segment-header", self)
    }

    fn build_cipher(&self) -> (LessSafeKey, Nonce) {
        let key = UnboundKey::new(&AES_256_GCM, &self.file_key).expect("the key has 32 bytes");
        (LessSafeKey::new(key), Nonce::assume_unique_for_key([0; NONCE_LEN]))
    }
}

impl Segment {
    pub fn encode(&self) -> Vec<u8> {
        let (file_key, range) = (rand::random(), self.range);
        let header = Header { magic: MAGIC, version: FORMAT_VERSION, file_key, range };
        let content = (&header, header.compute_checksum(), &self.pages);
        let length = borsh::object_length(&content).expect("a segment is far below 4 GiB");
        let mut bytes = Vec::with_capacity(length + AES_256_GCM.tag_len());
        content.serialize(&mut bytes).expect("writing to a vector succeeds");
        let (key, nonce) = header.build_cipher();
        let tag = key.seal_in_place_separate_tag(nonce, Aad::empty(), &mut bytes[HEADER_BYTES..]);
        bytes.extend(tag.expect("a segment is far below the AES-GCM length limit").as_ref());
        bytes
    }

    pub fn decode(mut bytes: Vec<u8>) -> Result<Self, DecodeError> {
        let header = Header::decode(&bytes)?;
        let (key, nonce) = header.build_cipher();
        let plaintext = key.open_in_place(nonce, Aad::empty(), &mut bytes[HEADER_BYTES..]);
        let pages = plaintext.ok().and_then(|plaintext| borsh::from_slice(plaintext).ok());
        Ok(Self { range: header.range, pages: pages.ok_or(DecodeError::Damaged)? })
    }

    /// Returns the tips for `key`, in order.
    pub fn open_tips(&self, network: Digest, key: &NewsroomKey) -> Vec<(TipId, Vec<u8>)> {
        let open_page = |(epoch, entries): &(Epoch, Bytes)| {
            let context = SealContext { network, cascade: self.range.cascade.0, epoch: epoch.0 };
            open_entries(key.sealing_secret(), &context, entries)
        };
        self.pages.par_iter().flat_map_iter(open_page).collect()
    }
}
