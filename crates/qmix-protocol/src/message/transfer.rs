//! The objects that members transfer, and the messages that carry them.

use std::cmp::Ordering;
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

/// Parts sort in the order in which their receivers need them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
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

impl Part {
    /// The slices pass through the layers as a pipeline, in which slice `s` is due at a step when
    /// slice 0 is `s` steps further. Sorting by step alone would keep every later join idle until
    /// all slices have passed the earlier ones. See `journal/layer-order.md`.
    fn compute_sort_key(self) -> (u8, u16, u8) {
        match self {
            Self::Hashes => (0, 0, 0),
            Self::Input => (1, 0, 0),
            Self::Step { step, slice } => (2, u16::from(step) + u16::from(slice), step),
            Self::Output => (3, 0, 0),
            Self::Handoff => (4, 0, 0),
        }
    }
}

impl Ord for Part {
    fn cmp(&self, other: &Self) -> Ordering {
        self.compute_sort_key().cmp(&other.compute_sort_key())
    }
}

impl PartialOrd for Part {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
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

/// Why a shard is sent. A peer can cause any number of the last two kinds, so they yield to the first
/// sends to other peers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum SendKind {
    #[default]
    First,
    /// It replaces a first send of an open batch that a lost connection may have dropped. It keeps that
    /// one's position among the messages for the same peer, whose later batches wait for this one.
    Replacement,
    /// It answers any other request for a fragment that was sent before.
    Repeat,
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
        /// Only the sender's queue reads it.
        #[borsh(skip)]
        kind: SendKind,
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
    /// Asks for the header alone.
    HeaderRequest {
        object: ObjectId,
    },
}
