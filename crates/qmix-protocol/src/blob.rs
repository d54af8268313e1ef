//! Large immutable data, split into hashed chunks.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use qmix_crypto::{Chunk, Digest, hash_value};

use crate::ids::{BatchNumber, Epoch, MemberIndex};

/// Number of packets in each chunk of a batch but the last.
pub const CHUNK_PACKET_COUNT: usize = 64;

/// Names a blob on a member's disk.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum BlobId {
    /// A lane block. A cheating gateway may sign several at one height, so the header digest is included.
    Block { epoch: Epoch, lane: MemberIndex, height: u64, digest: Digest },
    /// An encrypted cover block from before release 0.3.
    Cover { batch: BatchNumber, owner: MemberIndex, digest: Digest },
    /// The upstream group's output.
    Input { batch: BatchNumber },
    /// The sorted hashes of the packets that passed the replay filter.
    Hashes { batch: BatchNumber },
    /// All packet hashes of a closed epoch, sorted. It is not loaded at start.
    EpochHashes { epoch: Epoch },
}

impl BlobId {
    /// Returns whether the driver passes the blob's content to the member at start.
    pub fn is_loaded_at_start(self) -> bool {
        !matches!(self, Self::EpochHashes { .. })
    }
}

/// A sequence of chunks. Cloning does not copy the bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Blob {
    pub chunks: Vec<Chunk>,
}

impl Blob {
    /// Splits `bytes` into chunks of `chunk_length` bytes and hashes them.
    pub fn split(bytes: Bytes, chunk_length: usize) -> Self {
        let chunks = bytes.chunks(chunk_length).map(|part| Chunk::new(bytes.slice_ref(part)));
        Self { chunks: chunks.collect() }
    }

    pub fn get_manifest(&self) -> Manifest {
        Manifest(self.chunks.iter().map(Chunk::digest).collect())
    }

    pub fn compute_digest(&self) -> Digest {
        self.get_manifest().compute_digest()
    }

    pub fn byte_count(&self) -> usize {
        self.chunks.iter().map(|chunk| chunk.bytes().len()).sum()
    }

    /// Returns the bytes of each chunk.
    pub fn to_slices(&self) -> Vec<Bytes> {
        self.chunks.iter().map(|chunk| chunk.bytes().clone()).collect()
    }
}

/// The digests of a blob's chunks, in order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Manifest(pub Vec<Digest>);

impl Manifest {
    /// Returns the digest of the blob.
    pub fn compute_digest(&self) -> Digest {
        hash_value("qmix/manifest", self)
    }
}
