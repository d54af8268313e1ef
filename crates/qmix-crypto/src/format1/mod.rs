//! Packet format 1: one envelope per group, and one tag per layer.
//!
//! Relays need it only for the packets that they stored before an upgrade: to peel them, and to wrap
//! the cover that is mixed with them.

mod peel;
mod wrap;

pub use peel::{peel_packet, start_peeler};
pub use wrap::wrap_packets;

use crate::key_exchange::BodyKey;
use crate::one_time_cipher::OneTimeCipher;

fn build_layer_cipher([key, nonce]: &BodyKey) -> OneTimeCipher {
    OneTimeCipher { key: *key, nonce: std::array::from_fn(|index| nonce[index]) }
}
