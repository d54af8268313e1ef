//! The length of a cascade's packets.

use super::posted::BODY_OFFSET;
use super::{BODY_BYTES, POSTED_PACKET_BYTES};
use crate::layout::ELEMENT_BYTES;
use crate::{CryptoError, MAX_PART_COUNT};

/// A packet has one element, and one body of [`BODY_BYTES`] for each bucket entry that it carries. The
/// layers encrypt all of its bodies as one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PacketSize {
    entry_count: usize,
}

impl PacketSize {
    pub const STANDARD: Self = Self { entry_count: 1 };
    /// A large packet holds all parts of the longest tip.
    pub const MIN_LARGE_BYTES: usize = BODY_OFFSET + MAX_PART_COUNT as usize * BODY_BYTES;
    /// A member holds whole batches in memory.
    pub const MAX_BYTES: usize = 32 << 10;

    /// Returns the largest size whose posted packets have at most `byte_count` bytes.
    pub fn new(byte_count: usize) -> Result<Self, CryptoError> {
        match byte_count {
            POSTED_PACKET_BYTES | Self::MIN_LARGE_BYTES..=Self::MAX_BYTES => {
                Ok(Self { entry_count: (byte_count - BODY_OFFSET) / BODY_BYTES })
            }
            _ => Err(CryptoError::UnsupportedPacketSize { byte_count }),
        }
    }

    /// Returns the size whose posted packets have exactly `length` bytes.
    pub fn from_posted_length(length: usize) -> Option<Self> {
        Self::new(length).ok().filter(|size| size.posted_length() == length)
    }

    /// Returns the size whose bodies together have exactly `length` bytes.
    pub fn from_body_length(length: usize) -> Option<Self> {
        Self::from_posted_length(BODY_OFFSET + length)
    }

    pub fn is_large(self) -> bool {
        self != Self::STANDARD
    }

    /// Returns the number of bucket entries in a packet.
    pub fn entry_count(self) -> usize {
        self.entry_count
    }

    pub fn body_length(self) -> usize {
        self.entry_count * BODY_BYTES
    }

    pub fn mixed_length(self) -> usize {
        ELEMENT_BYTES + self.body_length()
    }

    pub fn posted_length(self) -> usize {
        BODY_OFFSET + self.body_length()
    }

    /// Returns the number of packets, at least 1, that fit into `standard_count` standard ones.
    pub fn scale_count(self, standard_count: usize) -> usize {
        (standard_count / self.entry_count).max(1)
    }
}
