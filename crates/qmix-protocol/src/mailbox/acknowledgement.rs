//! A newsroom's signed permission to delete its bucket's entries.

use borsh::{BorshDeserialize, BorshSerialize};
use qmix_crypto::primitives::Ed25519Key;
use qmix_crypto::{Digest, Signature, hash_value};

use crate::ids::{BatchNumber, CascadeId};

/// States that the mailbox with this key has stored its tips of every batch up to `batch`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Acknowledgement {
    /// The mailbox's `acknowledgement_key` in the directory.
    pub key: [u8; 32],
    pub batch: BatchNumber,
    pub signature: Signature,
}

impl Acknowledgement {
    pub fn verify(&self, network: Digest, cascade: CascadeId) -> bool {
        let digest = hash_acknowledgement(network, cascade, self.batch);
        self.signature.verify(&self.key, &digest)
    }
}

fn hash_acknowledgement(network: Digest, cascade: CascadeId, batch: BatchNumber) -> Digest {
    hash_value("qmix/bucket-acknowledgement", &(network, cascade, batch))
}

/// The Ed25519 key that signs a mailbox's acknowledgements and replies. `Debug` shows the public
/// key only.
#[derive(Debug)]
pub struct AcknowledgementSecret(Ed25519Key);

impl AcknowledgementSecret {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(Ed25519Key::from_seed(seed))
    }

    pub fn get_public(&self) -> [u8; 32] {
        self.0.get_public()
    }

    pub fn sign(&self, network: Digest, cascade: CascadeId, batch: BatchNumber) -> Acknowledgement {
        let signature = self.sign_digest(hash_acknowledgement(network, cascade, batch));
        Acknowledgement { key: self.get_public(), batch, signature }
    }

    pub(crate) fn sign_digest(&self, digest: Digest) -> Signature {
        Signature(self.0.sign(&digest.0))
    }
}
