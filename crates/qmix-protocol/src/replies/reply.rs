//! A sealed reply with its newsroom's signature.

use borsh::{BorshDeserialize, BorshSerialize};
use qmix_crypto::{BUCKET_ENTRY_BYTES, Digest, SealContext, SealedReply, Signature, hash_value};

use crate::encoding::encode;
use crate::ids::BucketIndex;
use crate::mailbox::AcknowledgementSecret;

/// The bucket to which newsrooms post replies. No mailbox can have it.
pub const REPLY_BUCKET: BucketIndex = BucketIndex(qmix_crypto::packet::REPLY_BUCKET);
/// Length of an encoded [`Reply`].
pub const REPLY_BYTES: usize = 1024;

/// Valid in one cascade and epoch. Decoding does not verify it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reply {
    /// The mailbox's `acknowledgement_key` in the directory.
    pub key: [u8; 32],
    /// The time of the post, by the newsroom's clock.
    pub unix_seconds: u64,
    pub sealed: SealedReply,
    pub signature: Signature,
}

impl Reply {
    pub fn sign(
        secret: &AcknowledgementSecret,
        context: &SealContext,
        unix_seconds: u64,
        sealed: SealedReply,
    ) -> Self {
        let reply =
            Self { key: secret.get_public(), unix_seconds, sealed, signature: Signature([0; 64]) };
        Self { signature: secret.sign_digest(reply.compute_digest(context)), ..reply }
    }

    pub fn verify(&self, context: &SealContext) -> bool {
        let digest = self.compute_digest(context);
        self.signature.verify(&self.key, &digest)
    }

    fn compute_digest(&self, context: &SealContext) -> Digest {
        hash_value("qmix/reply", &(context, self.key, self.unix_seconds, &self.sealed))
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
