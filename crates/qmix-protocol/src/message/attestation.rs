//! The message by which the holders of the last layer announce a group's output.

use borsh::{BorshDeserialize, BorshSerialize};
use qmix_crypto::Digest;

use crate::ids::BatchNumber;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OutputSummary {
    pub digest: Digest,
    pub packet_count: u32,
    /// Root of the bucket index, in the exit group only.
    pub bucket_root: Option<Digest>,
}

/// States that a holder of the last layer computed this output from trusted steps. It is not signed:
/// it travels on an authenticated link and is never forwarded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attestation {
    pub batch: BatchNumber,
    pub summary: OutputSummary,
}
