//! The certified list of one epoch's replies.

use borsh::{BorshDeserialize, BorshSerialize};
use qmix_crypto::{BlsSignature, Digest, hash_value};

use super::{REPLY_BYTES, Reply, ReplyTag};
use crate::certificate::BatchCertificate;
use crate::committee::{Certificate, Statement};
use crate::encoding::encode;
use crate::ids::{BatchNumber, Epoch};

pub const MAX_FILE_REPLY_COUNT: usize = 1 << 18;
/// Upper bound on the length of an encoded file.
pub const MAX_FILE_BYTES: usize = (MAX_FILE_REPLY_COUNT + 1) * REPLY_BYTES;
/// Clients download no larger file, and members copy one in parts.
pub const MAX_DOWNLOAD_REPLY_COUNT: usize = 4000;
/// Upper bound on the length of such a file, and of a response with files.
pub const MAX_DOWNLOAD_BYTES: usize = 4 << 20;
const MAGIC_NUMBER: &[u8; 7] = b"QMIXREP";

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReplyHeader {
    pub epoch: Epoch,
    /// The epoch of the cascade's first file.
    pub first_epoch: Epoch,
    /// The last batch of `epoch`.
    pub last_batch: BatchNumber,
    /// The digest of the previous epoch's header, or zeros in the first file.
    pub previous_digest: Digest,
    pub replies_digest: Digest,
}

impl Statement for ReplyHeader {
    const DOMAIN: &'static str = "qmix/reply-file";
}

impl ReplyHeader {
    pub fn compute_digest(&self) -> Digest {
        hash_value("qmix/reply-header", self)
    }

    /// Returns the `replies_digest` of `replies`.
    pub fn hash_replies(replies: &[Reply]) -> Digest {
        hash_value("qmix/replies", &replies)
    }
}

/// Decoding does not verify a file.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReplyFile {
    pub certificate: Certificate<ReplyHeader>,
    pub replies: Vec<Reply>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReplyFileError {
    #[error("the data is not a reply file of format version 1 or 2")]
    Malformed,
    #[error("the replies of epoch {0} do not match their header")]
    WrongReplies(Epoch),
    #[error("the reply file of epoch {0} lacks 2f+1 valid signatures")]
    InvalidCertificate(Epoch),
    #[error("the reply file of epoch {0} contradicts another certified file")]
    Fork(Epoch),
}

impl ReplyFile {
    pub fn header(&self) -> &ReplyHeader {
        &self.certificate.statement
    }

    /// Version 2 adds tags, so a file without any keeps the bytes with which it was stored.
    fn compute_format_version(&self) -> u8 {
        1 + u8::from(self.replies.iter().any(|reply| reply.tag != ReplyTag::NONE))
    }

    /// Returns the content of a file on a mirror or an exit's disk.
    pub fn encode(&self) -> Vec<u8> {
        encode(&(MAGIC_NUMBER, self.compute_format_version(), self))
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, ReplyFileError> {
        let body = bytes.strip_prefix(MAGIC_NUMBER);
        match body.and_then(|body| borsh::from_slice::<(u8, Self)>(body).ok()) {
            // Exits of release 0.4 take a tag for a part of the time, and store it in version 1.
            Some((1, file)) => Ok(file),
            Some((version, file)) if version == file.compute_format_version() => Ok(file),
            _ => Err(ReplyFileError::Malformed),
        }
    }
}

/// An exit member's response to the operation `reply-status`.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReplyStatus {
    /// The certificate of the member's newest file.
    pub head: Option<Certificate<ReplyHeader>>,
    /// The header of the next file, with the member's signature.
    pub share: Option<(ReplyHeader, BlsSignature)>,
    pub latest_batch: Option<BatchCertificate>,
}
