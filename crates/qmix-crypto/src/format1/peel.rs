//! Removal of layers from a batch.

use std::ops::Range;

use bytes::Bytes;

use super::build_layer_cipher;
use crate::LayerSecret;
use crate::key_exchange::{BlockKeys, derive_holder_keys};
use crate::layout::{ELEMENT_BYTES, TAG_BYTES};
use crate::packet::{PacketBlock, Peeler};
use crate::secret::{erase_items, run_and_erase_stack};

/// Peels one layer from one packet, exactly as [`start_peeler`] does.
///
/// The result is the blinded element followed by the decrypted body, or the body alone at a group's
/// last layer. It is `None` if the packet is too short, the shared secret is all zeros or the body
/// is not authentic.
pub fn peel_packet(secret: &LayerSecret, packet: &[u8]) -> Option<Vec<u8>> {
    let mut block = PeeledBlock::new(std::slice::from_ref(secret), &[packet], packet.len());
    block.peel_next_layer();
    block.get_outputs().next().map(<[u8]>::to_vec)
}

/// Like [`Peeler::new`], for packets of `packet_length` bytes. Each layer drops those that fail.
///
/// # Panics
/// Also if `packet_length` is 0.
pub fn start_peeler(secrets: &[LayerSecret], inputs: &[Bytes], packet_length: usize) -> Peeler {
    Peeler::from_blocks(inputs, packet_length, |block| {
        PeeledBlock::new(secrets, block, packet_length)
    })
}

/// A few packets, peeled in place.
struct PeeledBlock {
    buffer: Vec<u8>,
    input_length: usize,
    remaining_keys: std::vec::IntoIter<BlockKeys>,
    /// The indexes of the packets that were authentic at every layer so far.
    authentic_indexes: Vec<usize>,
    /// The part of each input that holds the peeled packet.
    output_range: Range<usize>,
}

impl PeeledBlock {
    fn new(secrets: &[LayerSecret], packets: &[&[u8]], packet_length: usize) -> Self {
        let is_long_enough = packet_length >= ELEMENT_BYTES + secrets.len() * TAG_BYTES;
        let (secrets, packets) =
            if is_long_enough { (secrets, packets) } else { Default::default() };
        Self {
            buffer: packets.concat(),
            input_length: packet_length,
            remaining_keys: derive_holder_keys(secrets, packets, false).into_iter(),
            authentic_indexes: (0..packets.len()).collect(),
            output_range: 0..packet_length,
        }
    }
}

impl PacketBlock for PeeledBlock {
    fn peel_next_layer(&mut self) {
        let Some(keys) = self.remaining_keys.next() else { return };
        run_and_erase_stack(|| {
            self.authentic_indexes.retain(|&index| {
                let packet = &mut self.buffer[index * self.input_length..][..self.output_range.end];
                let (element, body) = packet.split_at_mut(ELEMENT_BYTES);
                if let Some(elements) = &keys.blinded_elements {
                    element.copy_from_slice(&elements[index]);
                }
                !keys.has_zero_secret[index]
                    && build_layer_cipher(&keys.body_keys[index]).open(body)
            });
        });
        self.output_range.end -= TAG_BYTES;
        if keys.blinded_elements.is_none() {
            self.output_range.start = ELEMENT_BYTES;
        }
    }

    fn get_outputs(&self) -> Box<dyn Iterator<Item = &[u8]> + '_> {
        let get_output =
            |index: &usize| &self.buffer[index * self.input_length..][self.output_range.clone()];
        Box::new(self.authentic_indexes.iter().map(get_output))
    }
}

impl Drop for PeeledBlock {
    /// The outputs are still in input order, so a freed buffer could outlive the epoch's keys as a
    /// record of the permutation.
    fn drop(&mut self) {
        erase_items(&mut self.buffer, 0);
    }
}
