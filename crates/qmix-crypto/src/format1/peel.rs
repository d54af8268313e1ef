//! Removal of layers from a batch, and the sort that shuffles it.

use std::ops::Range;

use bytes::Bytes;
use rayon::prelude::*;

use crate::key_exchange::{BlockKeys, derive_holder_keys};
use crate::layout::{ELEMENT_BYTES, TAG_BYTES};
use crate::one_time_cipher::OneTimeCipher;
use crate::secret::{erase_items, run_and_erase_stack};
use crate::x25519::BLOCK_POINT_COUNT;
use crate::{Chunk, LayerSecret, gather_chunks, sort_packets};

impl From<&crate::key_exchange::BodyKey> for OneTimeCipher {
    fn from([key, nonce]: &crate::key_exchange::BodyKey) -> Self {
        Self { key: *key, nonce: std::array::from_fn(|index| nonce[index]) }
    }
}

/// The output of consecutive layers: the authentic packets, sorted as byte strings.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Peeled {
    pub chunks: Vec<Chunk>,
    pub packet_length: usize,
}

/// Peels every packet of `inputs` through all of `secrets`, drops those that fail, and sorts the
/// rest into chunks of `chunk_packet_count` packets (the last may have fewer). The result equals
/// that of one call per layer. Equal outputs are all kept.
///
/// # Panics
/// As [`Peeler::new`] does, or if `chunk_packet_count` is 0.
pub fn peel_layers(
    secrets: &[LayerSecret],
    inputs: &[Bytes],
    packet_length: usize,
    chunk_packet_count: usize,
) -> Peeled {
    let mut peeler = Peeler::new(secrets, inputs, packet_length);
    secrets.iter().for_each(|_| peeler.peel_next_layer());
    Peeled {
        chunks: peeler.visit_sorted(|packets| gather_chunks(packets, chunk_packet_count).collect()),
        packet_length: packet_length.saturating_sub(count_removed_bytes(secrets)),
    }
}

/// Peels one layer from one packet, exactly as [`peel_layers`] does.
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
                    && OneTimeCipher::from(&keys.body_keys[index]).open(body)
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

/// Returns by how many bytes peeling `secrets` shortens a packet.
fn count_removed_bytes(secrets: &[LayerSecret]) -> usize {
    secrets.iter().map(|secret| TAG_BYTES + usize::from(secret.is_last) * ELEMENT_BYTES).sum()
}
