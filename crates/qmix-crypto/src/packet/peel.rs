//! Removal of layers from a batch of mixed packets.

use bytes::Bytes;
use rayon::prelude::*;

use super::body::decode_in_place;
use super::cipher::peel_body;
use super::{MIXED_PACKET_BYTES, SelectorRanges};
use crate::key_exchange::{BlockKeys, derive_holder_keys};
use crate::layout::ELEMENT_BYTES;
use crate::secret::{erase_items, run_and_erase_stack};
use crate::x25519::BLOCK_POINT_COUNT;
use crate::{BUCKET_ENTRY_BYTES, Chunk, LayerSecret, gather_chunks, sort_packets};

/// Peels every packet of `inputs` through all of `secrets`, and sorts the outputs into chunks of
/// `chunk_packet_count` packets (the last may have fewer). The result equals that of one call per
/// layer.
///
/// # Panics
/// As [`Peeler::new`] does, or if `chunk_packet_count` is 0.
pub fn peel_layers(
    secrets: &[LayerSecret],
    inputs: &[Bytes],
    exit_ranges: Option<SelectorRanges>,
    chunk_packet_count: usize,
) -> Vec<Chunk> {
    let mut peeler = Peeler::new(secrets, inputs, exit_ranges);
    secrets.iter().for_each(|_| peeler.peel_next_layer());
    peeler.visit_sorted(|packets| gather_chunks(packets, chunk_packet_count).collect())
}

/// Peels one layer from one packet, exactly as [`Peeler`] does.
///
/// # Panics
/// If `packet` does not have [`MIXED_PACKET_BYTES`].
pub fn peel_packet(
    secret: &LayerSecret,
    packet: &[u8],
    exit_ranges: Option<SelectorRanges>,
) -> Vec<u8> {
    assert_eq!(packet.len(), MIXED_PACKET_BYTES, "the length of packet is wrong");
    let mut block = PeeledBlock::new(std::slice::from_ref(secret), &[packet], exit_ranges);
    block.peel_next_layer();
    block.buffer[block.output_offset..].to_vec()
}

/// Packets on their way through consecutive layers, which can be read after each layer.
pub struct Peeler {
    blocks: Vec<Box<dyn PacketBlock>>,
}

/// A few packets of either format, which one thread peels.
pub(crate) trait PacketBlock: Send + Sync {
    fn peel_next_layer(&mut self);

    /// Returns the packets in input order.
    fn get_outputs(&self) -> Box<dyn Iterator<Item = &[u8]> + '_>;
}

impl Peeler {
    /// Computes the key exchanges of all layers, which is cheaper than one layer at a time.
    ///
    /// Each input holds whole mixed packets; the bytes of an incomplete last one are ignored. The
    /// exit group passes its `exit_ranges`, and its last layer then outputs bucket entries. More than
    /// 64 packets are processed on the current rayon pool.
    ///
    /// # Panics
    /// If there are packets, and `secrets` are not consecutive layers of one group and epoch.
    pub fn new(
        secrets: &[LayerSecret],
        inputs: &[Bytes],
        exit_ranges: Option<SelectorRanges>,
    ) -> Self {
        Self::from_blocks(inputs, MIXED_PACKET_BYTES, |block| {
            PeeledBlock::new(secrets, block, exit_ranges)
        })
    }

    pub(crate) fn from_blocks<Block: PacketBlock + 'static>(
        inputs: &[Bytes],
        packet_length: usize,
        start_block: impl Fn(&[&[u8]]) -> Block + Sync,
    ) -> Self {
        let packets =
            Vec::from_iter(inputs.iter().flat_map(|input| input.chunks_exact(packet_length)));
        let blocks = packets.par_chunks(BLOCK_POINT_COUNT);
        Self { blocks: blocks.map(|block| Box::new(start_block(block)) as _).collect() }
    }

    /// Removes the next layer, if there is one.
    pub fn peel_next_layer(&mut self) {
        self.blocks.par_iter_mut().for_each(|block| block.peel_next_layer());
    }

    /// Calls `visitor` with the packets, sorted as byte strings. Equal packets are all kept.
    pub fn visit_sorted<Output>(&self, visitor: impl FnOnce(&[&[u8]]) -> Output) -> Output {
        sort_packets(self.blocks.iter().flat_map(|block| block.get_outputs()), visitor)
    }
}

/// A few packets, peeled in place.
struct PeeledBlock {
    buffer: Vec<u8>,
    remaining_keys: std::vec::IntoIter<BlockKeys>,
    exit_ranges: Option<SelectorRanges>,
    /// Where each packet's output starts. It ends with the packet.
    output_offset: usize,
}

impl PeeledBlock {
    fn new(
        secrets: &[LayerSecret],
        packets: &[&[u8]],
        exit_ranges: Option<SelectorRanges>,
    ) -> Self {
        let keys = derive_holder_keys(secrets, packets, exit_ranges.is_none());
        Self {
            buffer: packets.concat(),
            remaining_keys: keys.into_iter(),
            exit_ranges,
            output_offset: 0,
        }
    }
}

impl PacketBlock for PeeledBlock {
    fn peel_next_layer(&mut self) {
        let Some(keys) = self.remaining_keys.next() else { return };
        let (elements, mut bodies): (Vec<_>, Vec<_>) = (self.buffer.chunks_mut(MIXED_PACKET_BYTES))
            .map(|packet| packet.split_at_mut(ELEMENT_BYTES))
            .unzip();
        run_and_erase_stack(|| {
            bodies.iter_mut().zip(&*keys.body_keys).for_each(|(body, key)| peel_body(key, body));
            if let Some(blinded_elements) = &keys.blinded_elements {
                for (element, blinded_element) in elements.into_iter().zip(&**blinded_elements) {
                    element.copy_from_slice(blinded_element);
                }
            } else if let Some(ranges) = self.exit_ranges {
                decode_in_place(ranges, &mut bodies);
                self.output_offset = MIXED_PACKET_BYTES - BUCKET_ENTRY_BYTES;
            }
        });
    }

    fn get_outputs(&self) -> Box<dyn Iterator<Item = &[u8]> + '_> {
        Box::new(self.buffer.chunks(MIXED_PACKET_BYTES).map(|packet| &packet[self.output_offset..]))
    }
}

impl Drop for PeeledBlock {
    /// The outputs are still in input order, so a freed buffer could outlive the epoch's keys as a
    /// record of the permutation.
    fn drop(&mut self) {
        erase_items(&mut self.buffer, 0);
    }
}
