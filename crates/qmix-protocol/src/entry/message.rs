//! Messages between the members of the entry group.

use borsh::{BorshDeserialize, BorshSerialize};
use qmix_crypto::{BlsSignature, Chunk, Signature};

use super::archive::{ArchiveRequest, ArchiveResponse};
use super::lanes::{Block, BlockCertificate, BlockHeader};
use crate::ids::{BatchNumber, Epoch};

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// A block of the sender's lane.
    Block(Block),
    /// A signature on the [`BlockHeader`] at `height` of the receiver's lane.
    AcknowledgeBlock {
        epoch: Epoch,
        height: u64,
        signature: Signature,
    },
    /// Requests receipt shares for a certified block of the sender's lane and for `ancestors`,
    /// which descend from its parent.
    RequestReceipts {
        certificate: BlockCertificate,
        ancestors: Vec<BlockHeader>,
    },
    /// A signature on the receipt statement for `height` of the receiver's lane.
    ReceiptShare {
        epoch: Epoch,
        height: u64,
        signature: BlsSignature,
    },
    /// The sender's encrypted cover block for `batch`.
    Cover {
        epoch: Epoch,
        batch: BatchNumber,
        ciphertext: Chunk,
    },
    /// A signature on the statement for the receiver's cover block.
    AcknowledgeCover {
        epoch: Epoch,
        batch: BatchNumber,
        signature: Signature,
    },
    /// The sender dropped a message that was too far ahead of its decisions.
    RequestResend,
    /// Requests a part of the packet hashes of a closed epoch.
    FetchArchive {
        epoch: Epoch,
        request: ArchiveRequest,
    },
    FetchedArchive {
        epoch: Epoch,
        response: ArchiveResponse,
    },
}

impl Message {
    pub fn is_bulk(&self) -> bool {
        matches!(self, Self::Block(_) | Self::Cover { .. } | Self::FetchedArchive { .. })
    }
}
