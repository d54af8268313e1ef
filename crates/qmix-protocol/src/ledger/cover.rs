//! The cover blocks that reports named before release 0.3. They occur only in stored data.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use qmix_crypto::primitives::open_aes_256_gcm;
use qmix_crypto::{Chunk, Digest};

use crate::blob::BlobId;
use crate::committee::{SignatureSet, Statement};
use crate::ids::{BatchNumber, Epoch, MemberIndex};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct CoverSlot {
    /// Never the key ceremony.
    pub batch: BatchNumber,
    pub epoch: Epoch,
    pub owner: MemberIndex,
}

/// States that the signer has fsynced the encrypted cover block with this chunk digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CoverStatement {
    pub slot: CoverSlot,
    pub digest: Digest,
}

impl Statement for CoverStatement {
    const DOMAIN: &'static str = "qmix/cover";
}

/// A certified cover block and its AES-256-GCM key.
#[derive(Clone, derive_more::Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RevealedCover {
    pub statement: CoverStatement,
    pub signatures: SignatureSet,
    #[debug(skip)]
    key: [u8; 32],
}

impl RevealedCover {
    pub fn to_blob_id(&self) -> BlobId {
        let CoverStatement { slot: CoverSlot { batch, owner, .. }, digest } = self.statement;
        BlobId::Cover { batch, owner, digest }
    }

    /// Returns `None` if `ciphertext` does not authenticate.
    pub fn decrypt_packets(&self, ciphertext: &Chunk) -> Option<Bytes> {
        let mut buffer = ciphertext.bytes().to_vec();
        let length = open_aes_256_gcm(&self.key, Default::default(), &mut buffer)?;
        Some(Bytes::from(buffer).slice(..length))
    }
}

/// Encodes `None` as the batch number of the key ceremony, so stored reports keep their signatures.
pub(super) fn serialize_optional(
    cover: &Option<RevealedCover>,
    writer: &mut impl io::Write,
) -> io::Result<()> {
    match cover {
        Some(cover) => cover.serialize(writer),
        None => BatchNumber::CEREMONY.serialize(writer),
    }
}

pub(super) fn deserialize_optional(reader: &mut impl Read) -> io::Result<Option<RevealedCover>> {
    match <[u8; size_of::<BatchNumber>()]>::deserialize_reader(reader)? {
        [0, 0, 0, 0, 0, 0, 0, 0] => Ok(None),
        batch => RevealedCover::deserialize_reader(&mut batch.chain(reader)).map(Some),
    }
}
