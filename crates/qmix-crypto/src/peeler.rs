//! The passage of a slice through consecutive layers, for both packet formats.
//!
//! A packet stays at one address. The pass of each layer shows the caller a copy of each chunk of the
//! sorted packets, and removes the next layer while those are in the cache.
//! See `journal/starved-processors.md`.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rayon::prelude::*;

use crate::LayerSecret;
use crate::key_exchange::{BlockKeys, PacketKeys, derive_holder_keys};
use crate::parallel::{get_min_task_length, map_with_workers};
use crate::secret::{erase_items, run_and_erase_stack};
use crate::sort::{sort_indices, sort_packets};
use crate::x25519::BLOCK_POINT_COUNT;

/// What a packet format does with a packet at one layer.
pub(crate) trait LayerFormat: Send + Sync {
    /// Returns whether a group's last layer outputs an element.
    fn keeps_last_element(&self) -> bool;

    /// Removes one layer from each of `packets` in place. Returns the part of each that is its
    /// output, or `None` for one that the layer drops. The caller erases the stack.
    fn peel_packets(&self, packets: Vec<(&mut [u8], PacketKeys)>) -> Vec<Option<Range<usize>>>;
}

/// Packets on their way through consecutive layers, which can be read after each layer.
pub struct Peeler {
    format: Arc<dyn LayerFormat>,
    packet_length: usize,
    remaining_layers: Range<usize>,
    blocks: Vec<Block>,
}

impl Peeler {
    /// Computes the key exchanges of all layers, which is cheaper than one layer at a time, and
    /// removes the first layer.
    pub(crate) fn new(
        format: impl LayerFormat + 'static,
        secrets: &[LayerSecret],
        inputs: &[Bytes],
        packet_length: usize,
    ) -> Self {
        let packets = Vec::from_iter(inputs.iter().flat_map(|input| {
            input.chunks_exact(packet_length).map(|packet| input.slice_ref(packet))
        }));
        let (format, remaining_layers) = (Arc::new(format), 1..secrets.len());
        let (shared_format, secrets) = (format.clone(), secrets.to_vec());
        let blocks = map_with_workers(packets.len().div_ceil(BLOCK_POINT_COUNT), move |index| {
            let packets = packets[index * BLOCK_POINT_COUNT..].iter().take(BLOCK_POINT_COUNT);
            Block::new(&*shared_format, &secrets, &Vec::from_iter(packets.map(|item| &item[..])))
        });
        Self { format, packet_length, remaining_layers, blocks }
    }

    /// Calls `visitor` with each chunk of `chunk_packet_count` sorted packets (the last may have
    /// fewer), and then removes the next layer, if there is one.
    ///
    /// # Panics
    /// If `chunk_packet_count` is 0.
    pub fn visit_chunks_and_peel<Output: Send>(
        &mut self,
        chunk_packet_count: usize,
        visitor: impl Fn(&[u8]) -> Output + Sync,
    ) -> Vec<Output> {
        let (layer, format) = (self.remaining_layers.next(), &*self.format);
        let chunk_length = chunk_packet_count * self.packet_length;
        let mut slots =
            Vec::from_iter(self.blocks.iter_mut().flat_map(Block::iter_slots).map(Some));
        let indices = sort_indices(slots.iter().flatten().map(Slot::get_packet));
        let mut sorted = Vec::from_iter(indices.iter().filter_map(|&index| slots[index].take()));
        let process_chunk = |chunk: &mut Vec<u8>, slots: &mut [Slot]| {
            chunk.clear();
            slots.iter().for_each(|slot| chunk.extend_from_slice(slot.get_packet()));
            if let Some(layer) = layer {
                peel_slots(format, slots, layer);
            }
            visitor(chunk)
        };
        (sorted.par_chunks_mut(chunk_packet_count))
            .with_min_len(get_min_task_length(chunk_length))
            .map_init(|| Vec::with_capacity(chunk_length), process_chunk)
            .collect()
    }

    /// Removes the remaining layers, and calls `visitor` with the packets, sorted as byte strings.
    /// Equal packets are all kept.
    pub fn finish<Output>(mut self, visitor: impl FnOnce(&[&[u8]]) -> Output) -> Output {
        while !self.remaining_layers.is_empty() {
            self.visit_chunks_and_peel(BLOCK_POINT_COUNT, |_| ());
        }
        let slots = Vec::from_iter(self.blocks.iter_mut().flat_map(Block::iter_slots));
        sort_packets(slots.iter().map(Slot::get_packet), visitor)
    }
}

/// Consecutive packets of the input, whose key exchanges are computed together.
struct Block {
    bytes: Vec<u8>,
    /// For each packet, its range within its equal share of `bytes`, or `None` if a layer dropped it.
    ranges: Vec<Option<Range<usize>>>,
    /// Indexed by layer.
    keys: Vec<BlockKeys>,
}

impl Block {
    /// Removes the first layer from `packets`, which must not be empty.
    fn new(format: &dyn LayerFormat, secrets: &[LayerSecret], packets: &[&[u8]]) -> Self {
        let keys = derive_holder_keys(secrets, packets, format.keeps_last_element());
        let ranges = packets.iter().map(|packet| Some(0..packet.len())).collect();
        let mut block = Self { bytes: packets.concat(), ranges, keys };
        if !secrets.is_empty() {
            peel_slots(format, &mut Vec::from_iter(block.iter_slots()), 0);
        }
        block
    }

    /// Iterates over the packets that no layer has dropped.
    fn iter_slots(&mut self) -> impl Iterator<Item = Slot<'_>> {
        let (slot_length, keys) = (self.bytes.len() / self.ranges.len(), &self.keys[..]);
        (self.bytes.chunks_mut(slot_length).zip(&mut self.ranges).enumerate())
            .filter(|(_, (_, range))| range.is_some())
            .map(move |(index, (bytes, range))| Slot { bytes, range, keys, index })
    }
}

impl Drop for Block {
    /// The outputs are in the order of the input, so a freed buffer could outlive the epoch's keys as
    /// a record of the permutation.
    fn drop(&mut self) {
        erase_items(&mut self.bytes, 0);
    }
}

/// The packet at `index` of a [`Block`].
struct Slot<'a> {
    bytes: &'a mut [u8],
    range: &'a mut Option<Range<usize>>,
    keys: &'a [BlockKeys],
    index: usize,
}

impl Slot<'_> {
    fn get_packet(&self) -> &[u8] {
        &self.bytes[self.range.clone().unwrap_or_default()]
    }
}

fn peel_slots(format: &dyn LayerFormat, slots: &mut [Slot], layer: usize) {
    let packets = Vec::from_iter(slots.iter_mut().map(|slot| {
        let packet = &mut slot.bytes[slot.range.clone().unwrap_or_default()];
        (packet, slot.keys[layer].get_packet_keys(slot.index))
    }));
    let outputs = run_and_erase_stack(|| format.peel_packets(packets));
    for (slot, output) in slots.iter_mut().zip(outputs) {
        let start = slot.range.as_ref().map_or(0, |range| range.start);
        *slot.range = output.map(|output| start + output.start..start + output.end);
    }
}
