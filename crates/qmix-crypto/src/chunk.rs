//! The unit of bulk transfer and storage.

use std::fmt;

use borsh::io::{Error, ErrorKind, Read, Result, Write};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{Digest, hash_bytes};

/// The longest chunk that the decoder accepts.
pub const MAX_CHUNK_BYTES: usize = 4 << 20;

const CHUNK_DOMAIN: &str = "qmix v1 chunk";

/// Shared bytes with their digest. The digest is always computed locally, never decoded.
#[derive(Clone)]
pub struct Chunk {
    bytes: Bytes,
    digest: Digest,
}

impl Chunk {
    /// Hashes `bytes`.
    pub fn new(bytes: Bytes) -> Self {
        Self { digest: Self::compute_digest(&bytes), bytes }
    }

    /// Returns the digest of a chunk with `bytes`.
    pub fn compute_digest(bytes: &[u8]) -> Digest {
        hash_bytes(CHUNK_DOMAIN, bytes)
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn digest(&self) -> Digest {
        self.digest
    }
}

impl PartialEq for Chunk {
    fn eq(&self, other: &Self) -> bool {
        self.digest == other.digest
    }
}

impl Eq for Chunk {}

impl fmt::Debug for Chunk {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Chunk({} bytes)", self.bytes.len())
    }
}

impl BorshSerialize for Chunk {
    fn serialize<W: Write>(&self, writer: &mut W) -> Result<()> {
        self.bytes[..].serialize(writer)
    }
}

impl BorshDeserialize for Chunk {
    fn deserialize_reader<R: Read>(reader: &mut R) -> Result<Self> {
        let length = u32::deserialize_reader(reader)? as usize;
        if length > MAX_CHUNK_BYTES {
            let message = format!("the chunk has {length} bytes; the limit is {MAX_CHUNK_BYTES}");
            return Err(Error::new(ErrorKind::InvalidData, message));
        }
        let mut bytes = vec![0; length];
        reader.read_exact(&mut bytes)?;
        Ok(Self::new(bytes.into()))
    }
}
