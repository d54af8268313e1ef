//! Removal of layers from a batch.

use std::ops::Range;

use bytes::Bytes;

use super::build_layer_cipher;
use crate::LayerSecret;
use crate::key_exchange::PacketKeys;
use crate::layout::{ELEMENT_BYTES, TAG_BYTES};
use crate::peeler::{LayerFormat, Peeler};

/// Peels one layer from one packet, exactly as [`start_peeler`] does.
///
/// The result is the blinded element followed by the decrypted body, or the body alone at a group's
/// last layer. It is `None` if the packet is too short, the shared secret is all zeros or the body
/// is not authentic.
pub fn peel_packet(secret: &LayerSecret, packet: &[u8]) -> Option<Vec<u8>> {
    let inputs = [Bytes::copy_from_slice(packet)];
    start_peeler(std::slice::from_ref(secret), &inputs, packet.len().max(1))
        .finish(|packets| packets.first().map(|packet| packet.to_vec()))
}

/// Like [`crate::packet::start_peeler`], for packets of `packet_length` bytes. Each layer drops
/// those that fail.
///
/// # Panics
/// Also if `packet_length` is 0.
pub fn start_peeler(secrets: &[LayerSecret], inputs: &[Bytes], packet_length: usize) -> Peeler {
    let is_long_enough = packet_length >= ELEMENT_BYTES + secrets.len() * TAG_BYTES;
    Peeler::new(TaggedFormat, secrets, if is_long_enough { inputs } else { &[] }, packet_length)
}

struct TaggedFormat;

impl LayerFormat for TaggedFormat {
    fn keeps_last_element(&self) -> bool {
        false
    }

    fn peel_packets(&self, packets: Vec<(&mut [u8], PacketKeys)>) -> Vec<Option<Range<usize>>> {
        let peel_packet = |(packet, keys): (&mut [u8], PacketKeys)| {
            let mut output = ELEMENT_BYTES..packet.len() - TAG_BYTES;
            let (element, body) = packet.split_at_mut(ELEMENT_BYTES);
            if let Some(blinded_element) = keys.blinded_element {
                element.copy_from_slice(blinded_element);
                output.start = 0;
            }
            let is_authentic =
                !keys.has_zero_secret && build_layer_cipher(keys.body_key).open(body);
            is_authentic.then_some(output)
        };
        packets.into_iter().map(peel_packet).collect()
    }
}
