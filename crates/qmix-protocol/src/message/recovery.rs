//! Messages of the recovery check.

use borsh::{BorshDeserialize, BorshSerialize};
use qmix_crypto::Signature;

use super::agreement::CommitProof;
use crate::committee::Statement;
use crate::ids::BatchNumber;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// The sender's own watermark.
    Watermark(SignedWatermark),
    Recover {
        nonce: [u8; 16],
    },
    /// `watermark` is the highest one of the member that asked.
    Reply {
        nonce: [u8; 16],
        watermark: Option<SignedWatermark>,
        latest_proof: Option<CommitProof>,
    },
}

/// States that the signer's disk has held `log_index`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Watermark {
    pub open_batch: BatchNumber,
    pub log_index: u64,
}

impl Statement for Watermark {
    const DOMAIN: &'static str = "qmix/watermark";
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct SignedWatermark {
    pub watermark: Watermark,
    pub signature: Signature,
}
