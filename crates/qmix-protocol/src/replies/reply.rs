//! A sealed reply with its newsroom's signature.

use borsh::{BorshDeserialize, BorshSerialize};
use qmix_crypto::retrieval::Block;
use qmix_crypto::{BUCKET_ENTRY_BYTES, Digest, SealContext, SealedReply, Signature, hash_value};
use zerocopy::{Immutable, IntoBytes};

use crate::encoding::encode;
use crate::ids::BucketIndex;
use crate::mailbox::AcknowledgementSecret;

/// The bucket to which newsrooms post replies. No mailbox can have it.
pub const REPLY_BUCKET: BucketIndex = BucketIndex(qmix_crypto::packet::REPLY_BUCKET);
/// Length of an encoded [`Reply`].
pub const REPLY_BYTES: usize = 1024;

/// A check covers the threads of this many of a mailbox's newest keys.
pub const CHECKED_KEY_COUNT: usize = 4;
const TAG_HASH_BITS: u32 = u32::BITS - CHECKED_KEY_COUNT.ilog2();

/// Names a thread among those of one newsroom. Only the source and the newsroom can compute it.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    IntoBytes,
    Immutable,
)]
#[repr(C)]
pub struct ReplyTag(pub u32);

impl ReplyTag {
    /// The tag of every reply of release 0.4.
    pub const NONE: Self = Self(0);

    /// `key_index` counts the mailbox's keys before the one for which `reply_key` was derived.
    pub fn derive(reply_key: &[u8; 32], key_index: usize) -> Self {
        let hash = u32::from_le_bytes(hash_value("qmix/reply-tag", reply_key).0.as_chunks().0[0]);
        Self(hash).with_key_index(key_index)
    }

    /// Returns the tag of the same reply key for another `key_index`.
    pub fn with_key_index(self, key_index: usize) -> Self {
        let section_index = (key_index % CHECKED_KEY_COUNT) as u32;
        Self(section_index << TAG_HASH_BITS | (self.0 % (1 << TAG_HASH_BITS)).max(1))
    }

    /// Returns the section of the table that has the replies with this tag.
    pub fn get_section_index(self) -> usize {
        if self == Self::NONE { CHECKED_KEY_COUNT } else { (self.0 >> TAG_HASH_BITS) as usize }
    }
}

/// Valid in one cascade and epoch. Decoding does not verify it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, IntoBytes, Immutable)]
#[repr(C)]
pub struct Reply {
    /// The mailbox's `acknowledgement_key` in the directory.
    pub key: [u8; 32],
    /// The time of the post, by the newsroom's clock.
    pub unix_seconds: u32,
    pub tag: ReplyTag,
    pub sealed: SealedReply,
    pub signature: Signature,
}

impl Reply {
    pub fn sign(
        secret: &AcknowledgementSecret,
        context: &SealContext,
        unix_seconds: u32,
        tag: ReplyTag,
        sealed: SealedReply,
    ) -> Self {
        let reply = Self {
            key: secret.get_public(),
            unix_seconds,
            tag,
            sealed,
            signature: Signature([0; 64]),
        };
        Self { signature: secret.sign_digest(reply.compute_digest(context)), ..reply }
    }

    pub fn verify(&self, context: &SealContext) -> bool {
        let digest = self.compute_digest(context);
        self.signature.verify(&self.key, &digest)
    }

    fn compute_digest(&self, context: &SealContext) -> Digest {
        hash_value("qmix/reply", &(context, self.key, self.unix_seconds, self.tag, &self.sealed))
    }

    /// Returns the encoding without a copy.
    pub fn as_block(&self) -> &Block {
        const { assert!(cfg!(target_endian = "little"), "the encoding is little-endian") };
        zerocopy::transmute_ref!(self)
    }

    /// Returns the entry of [`REPLY_BUCKET`] that carries this reply.
    pub fn to_entry(&self) -> Vec<u8> {
        let mut entry = encode(&(REPLY_BUCKET.0.to_be_bytes(), self));
        entry.resize(BUCKET_ENTRY_BYTES, 0);
        entry
    }

    pub(super) fn from_entry(entry: &[u8; BUCKET_ENTRY_BYTES]) -> Self {
        Self::deserialize(&mut &entry[size_of::<u32>()..]).expect("any REPLY_BYTES bytes decode")
    }
}
