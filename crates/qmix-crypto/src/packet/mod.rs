//! Packet format 2: one element and one body of constant length through all layers of a cascade.
//!
//! ```text
//! posted = public_key || signature || body
//! mixed  = element || body
//! ```
//!
//! The entry group verifies a posted packet once and converts it. No layer rejects a mixed packet.

mod body;
mod cipher;
mod cover;
mod peel;
mod posted;
mod selector;
mod size;
mod wrap;

pub use body::{
    REPLY_BUCKET, build_cover_body, decode_body, encode_bodies, encode_body, pad_bodies,
};
pub use cover::derive_cover;
pub use peel::{peel_layers, peel_packet, start_peeler};
pub use posted::{convert_packets, hash_element, hash_posted_element, verify_packets};
pub use selector::SelectorRanges;
pub use size::PacketSize;
pub(crate) use wrap::PacketSecrets;
pub use wrap::{sign_packet, wrap_packets};

use crate::BUCKET_ENTRY_BYTES;
use crate::layout::ELEMENT_BYTES;

/// Length of the part of a standard packet that the layers encrypt.
pub const BODY_BYTES: usize = body::EXPANSION_BYTES + BUCKET_ENTRY_BYTES;
/// Length of a standard packet from the entry group's first layer to the exit group's last.
pub const MIXED_PACKET_BYTES: usize = ELEMENT_BYTES + BODY_BYTES;
/// Length of a standard packet as a source posts it.
pub const POSTED_PACKET_BYTES: usize = posted::BODY_OFFSET + BODY_BYTES;
