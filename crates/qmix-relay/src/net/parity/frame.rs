//! The format of a frame: a [`Header`], a tag and a body.
//!
//! The body of a parity frame is a Reed-Solomon shard, and that of any other frame a QUIC datagram.
//! The tag authenticates only the header: QUIC authenticates each datagram.

use borsh::{BorshDeserialize, BorshSerialize};

/// This bit of the first byte is set in every QUIC datagram, because the listener does not allow
/// greasing, and in no frame.
const QUIC_FIXED_BIT: u8 = 0x40;
const TAG_BYTES: usize = 4;
/// The lengths of a header with its tag.
pub const DATA_PREFIX_BYTES: usize = 5 + TAG_BYTES;
pub const PARITY_PREFIX_BYTES: usize = DATA_PREFIX_BYTES + 3;
pub const LENGTH_BYTES: usize = 2;
/// Upper bound on a frame's length minus that of the longest datagram in its block.
pub const OVERHEAD_BYTES: u16 = (PARITY_PREFIX_BYTES + LENGTH_BYTES + 1) as u16;

type Tag = [u8; TAG_BYTES];

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub enum FrameKind {
    /// A datagram with the header's sequence number, which belongs to no block.
    Data,
    /// The same within a block, for which parity may follow.
    BlockData,
    /// Parity for the block that starts at the header's sequence number.
    Parity(ParityPosition),
    /// An MTU probe, which precedes the header's sequence number and has none, since it is expected to
    /// be lost. It is padded to the longest frame, so the MTU that QUIC finds allows for the framing.
    Probe([u8; OVERHEAD_BYTES as usize - DATA_PREFIX_BYTES]),
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct ParityPosition {
    pub data_count: u8,
    pub parity_count: u8,
    pub parity_index: u8,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Header {
    pub kind: FrameKind,
    pub sequence: u32,
}

/// The key of one connection's tags.
#[derive(Clone, Copy, Default)]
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

    pub fn write_frame(&self, header: Header, body: &[u8], output: &mut Vec<u8>) {
        let start = output.len();
        header.serialize(output).expect("writing to a Vec cannot fail");
        output.extend(self.compute_tag(&output[start..]));
        output.extend_from_slice(body);
    }
}

pub fn is_frame(datagram: &[u8]) -> bool {
    datagram.first().is_some_and(|byte| byte & QUIC_FIXED_BIT == 0)
}

pub struct Frame<'datagram> {
    pub header: Header,
    header_bytes: &'datagram [u8],
    tag: &'datagram Tag,
    pub body: &'datagram [u8],
}

impl<'datagram> Frame<'datagram> {
    pub fn parse(datagram: &'datagram [u8]) -> Option<Self> {
        let mut rest = Some(datagram).filter(|datagram| is_frame(datagram))?;
        let header = Header::deserialize(&mut rest).ok()?;
        let (tag, body) = rest.split_first_chunk()?;
        Some(Self { header, header_bytes: &datagram[..datagram.len() - rest.len()], tag, body })
    }

    pub fn has_valid_tag(&self, key: &TagKey) -> bool {
        u32::from_le_bytes(key.compute_tag(self.header_bytes)) == u32::from_le_bytes(*self.tag)
    }
}
