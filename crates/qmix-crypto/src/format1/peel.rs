//! Removal of layers from a batch.

use std::ops::Range;

use bytes::Bytes;
use rayon::prelude::*;

use super::build_layer_cipher;
use crate::key_exchange::{BlockKeys, derive_holder_keys};
use crate::layout::{ELEMENT_BYTES, TAG_BYTES};
use crate::secret::{erase_items, run_and_erase_stack};
use crate::x25519::BLOCK_POINT_COUNT;
use crate::{LayerSecret, sort_packets};

/// Peels one layer from one packet, exactly as [`Peeler`] does.
///
/// The result is the blinded element followed by the decrypted body, or the body alone at a group's
/// last layer. It is `None` if the packet is too short, the shared secret is all zeros or the body
/// is not authentic.
pub fn peel_packet(secret: &LayerSecret, packet: &[u8]) -> Option<Vec<u8>> {
    let mut block = PeeledBlock::new(std::slice::from_ref(secret), &[packet], packet.len());
    block.peel_next_layer();
    block.get_outputs().next().map(<[u8]>::to_vec)
}

/// Packets on their way through consecutive layers, which can be read after each layer.
pub struct Peeler {
    blocks: Vec<PeeledBlock>,
}

impl Peeler {
    /// Computes the key exchanges of all layers, which is cheaper than one layer at a time.
    ///
    /// Each input holds whole packets of `packet_length` bytes; an incomplete last one is dropped.
    /// More than 64 packets are processed on the current rayon pool.
    ///
    /// # Panics
    /// If `secrets` are not consecutive layers of one group and epoch, or if `packet_length` is 0.
    pub fn new(secrets: &[LayerSecret], inputs: &[Bytes], packet_length: usize) -> Self {
        let packets: Vec<&[u8]> =
            inputs.iter().flat_map(|input| input.chunks_exact(packet_length)).collect();
        let blocks = packets.par_chunks(BLOCK_POINT_COUNT);
        Self {
            blocks: blocks.map(|block| PeeledBlock::new(secrets, block, packet_length)).collect(),
        }
    }

    /// Removes the next layer, if there is one, and drops the packets that fail.
    pub fn peel_next_layer(&mut self) {
        self.blocks.par_iter_mut().for_each(PeeledBlock::peel_next_layer);
    }

    /// Calls `visitor` with the packets, sorted as byte strings.
    pub fn visit_sorted<Output>(&self, visitor: impl FnOnce(&[&[u8]]) -> Output) -> Output {
        sort_packets(self.blocks.iter().flat_map(PeeledBlock::get_outputs), visitor)
    }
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

    fn get_outputs(&self) -> impl Iterator<Item = &[u8]> {
        (self.authentic_indexes.iter())
            .map(|index| &self.buffer[index * self.input_length..][self.output_range.clone()])
    }
}

impl Drop for PeeledBlock {
    /// The outputs are still in input order, so a freed buffer could outlive the epoch's keys as a
    /// record of the permutation.
    fn drop(&mut self) {
        erase_items(&mut self.buffer, 0);
    }
}
