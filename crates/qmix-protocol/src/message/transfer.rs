//! The objects that members transfer, and the messages that carry them.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use qmix_crypto::{Chunk, Digest};

use crate::blob::Blob;
use crate::ids::{BatchNumber, Epoch, MemberIndex};

/// Names a blob in a transfer. A queue sends the shards of lower values first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum ObjectId {
    /// The lane block that the sender holds at `height`.
    Block {
        epoch: Epoch,
        lane: MemberIndex,
        height: u64,
    },
    /// An encrypted cover block from before release 0.3.
    Cover {
        batch: BatchNumber,
        owner: MemberIndex,
        digest: Digest,
    },
    Batch(BatchNumber, Part),
}

/// Earlier steps sort first, because more of the batch's path is behind them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Part {
    /// The sorted hashes of the filtered input.
    Hashes,
    /// The previous group's output, from members that have accepted it.
    Input,
    /// The sorted packets of `slice` after `step` layers.
    Step { step: u8, slice: u8 },
    /// The exit group's output, within that group.
    Output,
    /// The encrypted output of the sender's group, for the next group.
    Handoff,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChunkSummary {
    pub length: u32,
    pub digest: Digest,
}

impl From<&Chunk> for ChunkSummary {
    fn from(chunk: &Chunk) -> Self {
        Self { length: chunk.bytes().len() as u32, digest: chunk.digest() }
    }
}

/// Describes every chunk of an object. Sending it attests the object.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Header(pub Arc<[ChunkSummary]>);

impl Header {
    pub fn describes_blob(&self, blob: &Blob) -> bool {
        self.0.iter().copied().eq(blob.chunks.iter().map(ChunkSummary::from))
    }

    /// Returns the size of the header itself.
    pub fn count_own_bytes(&self) -> usize {
        size_of_val(&*self.0)
    }
}

#[derive(Clone, derive_more::Debug, BorshSerialize, BorshDeserialize)]
pub enum Message {
    Header {
        object: ObjectId,
        header: Header,
    },
    /// The sender's share of the chunk at `index`.
    Shard {
        object: ObjectId,
        index: u32,
        #[debug("{} bytes", bytes.len())]
        bytes: Bytes,
        /// It answers a request for a fragment that was sent before. Only the sender's queue reads it.
        #[borsh(skip)]
        is_repeat: bool,
    },
    /// Asks for the header and for all shards but those of the chunks in `received`, which ascend.
    Request {
        object: ObjectId,
        received: Vec<u32>,
    },
    /// The sender needs no further shard.
    Done {
        object: ObjectId,
    },
}
