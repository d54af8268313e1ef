//! Domain-separated BLAKE3 hashes.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

const PACKET_DOMAIN: &str = "qmix v1 packet";
/// BLAKE3 hashes four whole 1 KiB chunks in parallel, faster than three and a partial one.
const PACKET_PADDING_BYTES: usize = 4096;

/// A BLAKE3 hash. Its text form is lowercase hexadecimal.
#[derive(
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Digest(#[serde(with = "hex")] pub [u8; 32]);

impl fmt::Display for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&hex::encode(self.0))
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Digest({self})")
    }
}

/// Hashes `bytes` in BLAKE3's key derivation mode, with `domain` as the context string.
pub fn hash_bytes(domain: &str, bytes: &[u8]) -> Digest {
    Digest(blake3::derive_key(domain, bytes))
}

/// Returns [`hash_bytes`] of the Borsh encoding of `value`.
pub fn hash_value(domain: &str, value: &impl BorshSerialize) -> Digest {
    let encoding = borsh::to_vec(value).expect("hashed values have under 2^32 items and no NaN");
    hash_bytes(domain, &encoding)
}

/// Returns the hash that identifies a whole packet in receipts: that of its 64-bit length, its bytes
/// and zeros up to a multiple of 4,096 bytes.
pub fn hash_packet(packet: &[u8]) -> Digest {
    let padded_length = (packet.len() + size_of::<u64>()).next_multiple_of(PACKET_PADDING_BYTES);
    let mut padded = Vec::with_capacity(padded_length);
    padded.extend_from_slice(&(packet.len() as u64).to_le_bytes());
    padded.extend_from_slice(packet);
    padded.resize(padded_length, 0);
    hash_bytes(PACKET_DOMAIN, &padded)
}
