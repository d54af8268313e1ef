//! The format of a connection between relays, which carries messages in one direction.
//!
//! The sender opens a bidirectional control stream, and writes the cascade's id and then frames. The
//! receiver answers with a one-time key, and with the next one after each sealed frame. Each bulk
//! message is one frame on a unidirectional stream of its own, so a lost datagram delays no other.
//!
//! A frame is a [`FrameHeader`] and a body: a Borsh-encoded message, which is sealed to the latest
//! one-time key if it holds secrets. The bytes of a shard follow its encoding, which has none, so
//! that neither end copies them.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, Bytes};
use qmix_protocol::context::encode;
use qmix_protocol::message::{MAX_BULK_MESSAGE_BYTES, MAX_CONTROL_MESSAGE_BYTES};
use qmix_protocol::{Message, transfer};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    Control,
    Bulk,
}

impl Class {
    pub fn classify(message: &Message) -> Self {
        if message.is_bulk() { Self::Bulk } else { Self::Control }
    }

    pub fn get_max_message_bytes(self) -> usize {
        match self {
            Self::Control => MAX_CONTROL_MESSAGE_BYTES,
            Self::Bulk => MAX_BULK_MESSAGE_BYTES,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum FrameKind {
    Plain,
    Sealed,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct FrameHeader {
    pub kind: FrameKind,
    pub body_length: u32,
}

impl FrameHeader {
    pub const BYTE_COUNT: usize = 5;
}

pub fn build_invalid_data_error(message: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message.to_string())
}

fn get_shard_bytes(message: &mut Message) -> Option<&mut Bytes> {
    match message {
        Message::Transfer(transfer::Message::Shard { bytes, .. }) => Some(bytes),
        _ => None,
    }
}

/// Returns the parts of a frame that is not sealed.
pub fn encode_frame(mut message: Message) -> [Bytes; 3] {
    let shard_bytes = get_shard_bytes(&mut message).map(std::mem::take).unwrap_or_default();
    let encoding = encode(&message);
    let body_length = (encoding.len() + shard_bytes.len()) as u32;
    [
        encode(&FrameHeader { kind: FrameKind::Plain, body_length }).into(),
        encoding.into(),
        shard_bytes,
    ]
}

pub fn decode_body(mut body: Bytes) -> io::Result<Message> {
    let mut message = Message::deserialize_reader(&mut (&mut body).reader())?;
    match get_shard_bytes(&mut message) {
        Some(bytes) if bytes.is_empty() => *bytes = body,
        None if body.is_empty() => {}
        _ => return Err(build_invalid_data_error("a frame has bytes outside its message")),
    }
    Ok(message)
}

pub async fn read_array<const LENGTH: usize>(
    stream: &mut quinn::RecvStream,
) -> io::Result<[u8; LENGTH]> {
    let mut bytes = [0; LENGTH];
    tokio::io::AsyncReadExt::read_exact(stream, &mut bytes).await?;
    Ok(bytes)
}
