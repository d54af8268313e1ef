//! The format of a frame: a zero byte, a [`Header`], a tag and a shard.
//!
//! The first byte of a QUIC datagram is never zero, because the listener does not allow greasing.
//! The shard of a data frame is the datagram's length in 2 bytes, the datagram, and padding to an
//! even length. The tag authenticates only the header: QUIC authenticates each repaired datagram.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

const MARKER: u8 = 0;
const HEADER_BYTES: usize = 7;
const TAG_BYTES: usize = 4;
pub const PREFIX_BYTES: usize = 1 + HEADER_BYTES + TAG_BYTES;
const LENGTH_BYTES: usize = 2;
/// Upper bound on a frame's length minus that of the longest datagram in its block.
pub const OVERHEAD_BYTES: u16 = (PREFIX_BYTES + LENGTH_BYTES + 1) as u16;

type Tag = [u8; TAG_BYTES];

/// The frames of a block have consecutive sequence numbers, data frames first. In a data frame, all
/// other fields are 0.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Header {
    pub sequence: u32,
    pub data_count: u8,
    pub parity_count: u8,
    pub parity_index: u8,
}

/// The key of one connection's tags.
#[derive(Clone, Copy)]
pub struct TagKey(pub [u8; 32]);

impl TagKey {
    pub fn export_from(connection: &quinn::Connection) -> Self {
        let mut key = [0; 32];
        (connection.export_keying_material(&mut key, b"EXPORTER qmix v1 parity", &[]))
            .expect("an established connection exports 32 bytes");
        Self(key)
    }

    fn compute_tag(&self, header_bytes: &[u8]) -> Tag {
        let digest = blake3::keyed_hash(&self.0, header_bytes);
        *digest.as_bytes().first_chunk().expect("a digest has 32 bytes")
    }

    /// Appends the part of a frame that precedes its shard.
    pub fn write_prefix(&self, header: Header, output: &mut Vec<u8>) {
        output.push(MARKER);
        header.serialize(output).expect("writing to a Vec cannot fail");
        output.extend(self.compute_tag(&output[output.len() - HEADER_BYTES..]));
    }
}

pub fn is_frame(datagram: &[u8]) -> bool {
    datagram.first() == Some(&MARKER)
}

pub fn count_shard_bytes(datagram_bytes: usize) -> usize {
    (LENGTH_BYTES + datagram_bytes).next_multiple_of(2)
}

pub fn write_shard(datagram: &[u8], output: &mut Vec<u8>) {
    let end = output.len() + count_shard_bytes(datagram.len());
    output.extend((datagram.len() as u16).to_le_bytes());
    output.extend_from_slice(datagram);
    output.resize(end, 0);
}

/// Returns a data frame that belongs to no block, since its tag is invalid.
pub fn build_unnumbered_frame(datagram: &[u8]) -> Vec<u8> {
    let mut frame = vec![0; PREFIX_BYTES];
    write_shard(datagram, &mut frame);
    frame
}

/// Returns the datagram in the shard of a data frame.
pub fn extract_datagram(shard: &Bytes) -> Option<Bytes> {
    let end = LENGTH_BYTES + usize::from(u16::from_le_bytes(*shard.first_chunk()?));
    (end <= shard.len()).then(|| shard.slice(LENGTH_BYTES..end))
}

pub fn pad_shard(shard: &[u8], shard_bytes: usize) -> std::borrow::Cow<'_, [u8]> {
    let mut shard = std::borrow::Cow::from(shard);
    if shard.len() != shard_bytes {
        shard.to_mut().resize(shard_bytes, 0);
    }
    shard
}

pub struct Frame<'datagram> {
    pub header: Header,
    header_bytes: &'datagram [u8; HEADER_BYTES],
    tag: &'datagram Tag,
    pub shard: &'datagram [u8],
}

impl<'datagram> Frame<'datagram> {
    pub fn parse(datagram: &'datagram [u8]) -> Option<Self> {
        let (header_bytes, rest) = datagram.strip_prefix(&[MARKER])?.split_first_chunk()?;
        let (tag, shard) = rest.split_first_chunk()?;
        Some(Self { header: borsh::from_slice(header_bytes).ok()?, header_bytes, tag, shard })
    }

    pub fn has_valid_tag(&self, key: &TagKey) -> bool {
        u32::from_le_bytes(key.compute_tag(self.header_bytes)) == u32::from_le_bytes(*self.tag)
    }
}
