//! Statements that cross group boundaries.

use borsh::{BorshDeserialize, BorshSerialize};
use qmix_crypto::{Digest, LayerPublicKey};

use crate::committee::{Certificate, Statement};
use crate::ids::{BatchNumber, Epoch};
use crate::packet_format::DirectorySummary;

/// Position of a batch in the sequence of epochs, as the entry group decided it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchPosition {
    pub number: BatchNumber,
    pub epoch: Epoch,
    pub is_last_of_epoch: bool,
}

/// A group's output for one batch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchStatement {
    pub position: BatchPosition,
    /// The packets that passed the layers. The exit's output omits those that have no bucket.
    pub packet_count: u32,
    /// Digest of the output blob.
    pub output_digest: Digest,
    /// Digest of the blob of input hashes that passed the replay filter.
    pub hashes_digest: Digest,
    /// Digest of the group's ledger after this batch's decision. See also [`Self::into_publication`].
    pub ledger_digest: Digest,
    /// Root of the bucket index, in the exit group only.
    pub bucket_root: Option<Digest>,
    /// At least the directory version in the group's key certificate for the batch's epoch, and
    /// never decreasing. A bucket store with an older directory deletes nothing of the batch.
    pub directory_version: u64,
}

impl BatchStatement {
    /// Returns the statement that an exit member signs without promising that it stores the output.
    /// Newsrooms accept either one. It names no ledger, so it cannot prove a checkpoint.
    pub fn into_publication(self) -> Self {
        Self { ledger_digest: Digest::default(), ..self }
    }

    pub fn is_publication(&self) -> bool {
        self.ledger_digest == Digest::default()
    }
}

impl Statement for BatchStatement {
    const DOMAIN: &'static str = "qmix/batch";
}

pub type BatchCertificate = Certificate<BatchStatement>;

/// States that the signer has fsynced the upstream output with this digest.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AcceptanceStatement {
    pub position: BatchPosition,
    pub digest: Digest,
}

impl Statement for AcceptanceStatement {
    const DOMAIN: &'static str = "qmix/acceptance";
}

pub type AcceptanceCertificate = Certificate<AcceptanceStatement>;

/// A group's layer keys for one epoch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EpochKeysStatement {
    pub epoch: Epoch,
    /// Values that the group agreed on, and that an honest member's directory reached or exceeded.
    pub directory: DirectorySummary,
    pub layer_keys: Vec<LayerPublicKey>,
}

impl Statement for EpochKeysStatement {
    const DOMAIN: &'static str = "qmix/epoch-keys";
}

pub type EpochKeysCertificate = Certificate<EpochKeysStatement>;
