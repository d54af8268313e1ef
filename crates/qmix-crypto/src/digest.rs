//! Domain-separated BLAKE3 hashes.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

const PACKET_DOMAIN: &str = "qmix v1 packet";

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

/// Returns the hash that identifies a whole packet in receipts and in the replay filter.
pub fn hash_packet(packet: &[u8]) -> Digest {
    hash_bytes(PACKET_DOMAIN, packet)
}
