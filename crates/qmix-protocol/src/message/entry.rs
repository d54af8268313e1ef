//! Messages between the members of the entry group.

use borsh::{BorshDeserialize, BorshSerialize};
use qmix_crypto::{BlsSignature, Signature};

use crate::ids::{BatchNumber, Epoch};
use crate::ledger::block::{Block, BlockCertificate, BlockHeader};

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// A block of the sender's lane.
    Block(Block),
    /// A signature on the [`BlockHeader`] at `height` of the receiver's lane.
    AcknowledgeBlock { epoch: Epoch, height: u64, signature: Signature },
    /// Requests receipt shares for a certified block of the sender's lane and for `ancestors`,
    /// which descend from its parent.
    RequestReceipts { certificate: BlockCertificate, ancestors: Vec<BlockHeader> },
    /// A certificate of another member's lane that came too late for the sender's report.
    Certificate(BlockCertificate),
    /// A signature on the receipt statement for `height` of the receiver's lane.
    ReceiptShare { epoch: Epoch, height: u64, signature: BlsSignature },
    /// The sender has fixed the certificates of its reports up to this batch.
    Frozen(BatchNumber),
}

impl Message {
    pub fn is_bulk(&self) -> bool {
        matches!(self, Self::Block(_))
    }
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct OpeningSignature {
    pub epoch: Epoch,
    pub signature: BlsSignature,
}
