//! The passage of a slice through consecutive layers, for both packet formats.
//!
//! A packet stays at one address. Each layer is computed by itself, so that its result can be sent
//! before the next one starts. See `journal/slice-pipeline.md`.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rayon::prelude::*;

use crate::LayerSecret;
use crate::key_exchange::{BlockKeys, PacketKeys};
use crate::parallel::{get_min_task_length, map_with_workers};
use crate::secret::{erase_items, run_and_erase_stack};
use crate::sort::sort_packets;
use crate::x25519::{BLOCK_POINT_COUNT, PeelingChain};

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
    remaining_secrets: Vec<LayerSecret>,
    blocks: Vec<Block>,
}

impl Peeler {
    /// Removes the first layer, and prepares tables that make the later ones cheaper.
    pub(crate) fn new(
        format: impl LayerFormat + 'static,
        secrets: &[LayerSecret],
        inputs: &[Bytes],
        packet_length: usize,
    ) -> Self {
        let packets = Vec::from_iter(inputs.iter().flat_map(|input| {
            input.chunks_exact(packet_length).map(|packet| input.slice_ref(packet))
        }));
        let (format, remaining_secrets) =
            (Arc::new(format), secrets.iter().skip(1).cloned().collect());
        let (shared_format, secrets) = (format.clone(), secrets.to_vec());
        let blocks = map_with_workers(packets.len().div_ceil(BLOCK_POINT_COUNT), move |index| {
            let packets = packets[index * BLOCK_POINT_COUNT..].iter().take(BLOCK_POINT_COUNT);
            Block::new(&*shared_format, &secrets, &Vec::from_iter(packets.map(|item| &item[..])))
        });
        Self { format, packet_length, remaining_secrets, blocks }
    }

    /// Removes the next layer. Returns `false` if there is none.
    pub fn peel_layer(&mut self) -> bool {
        let secrets = std::mem::take(&mut self.remaining_secrets);
        let Some(later_secrets) = secrets.get(1..) else { return false };
        self.remaining_secrets = later_secrets.to_vec();
        let take_chain = |block: &mut Block| block.chain.take().expect("a layer remains");
        let chains = Vec::from_iter(self.blocks.iter_mut().map(take_chain));
        let (format, keeps_last_element) = (&*self.format, self.format.keeps_last_element());
        let keys = map_with_workers(chains.len(), move |index| {
            BlockKeys::derive_next(&*chains[index], &secrets, keeps_last_element)
        });
        (self.blocks.par_iter_mut().zip(keys))
            .with_min_len(get_min_task_length(BLOCK_POINT_COUNT * self.packet_length))
            .for_each(|(block, keys)| block.peel_layer(format, keys));
        true
    }

    /// Calls `visitor` with each chunk of `chunk_packet_count` sorted packets; the last may have fewer.
    ///
    /// # Panics
    /// If `chunk_packet_count` is 0.
    pub fn visit_chunks<Output: Send>(
        &self,
        chunk_packet_count: usize,
        visitor: impl Fn(&[u8]) -> Output + Sync,
    ) -> Vec<Output> {
        let chunk_length = chunk_packet_count * self.packet_length;
        let visit_chunk = |chunk: &mut Vec<u8>, packets: &[&[u8]]| {
            chunk.clear();
            packets.iter().for_each(|packet| chunk.extend_from_slice(packet));
            visitor(chunk)
        };
        sort_packets(self.blocks.iter().flat_map(Block::iter_packets), |packets| {
            (packets.par_chunks(chunk_packet_count))
                .with_min_len(get_min_task_length(chunk_length))
                .map_init(|| Vec::with_capacity(chunk_length), visit_chunk)
                .collect()
        })
    }

    /// Removes the remaining layers, and calls `visitor` with the packets, sorted as byte strings.
    /// Equal packets are all kept.
    pub fn finish<Output>(mut self, visitor: impl FnOnce(&[&[u8]]) -> Output) -> Output {
        while self.peel_layer() {}
        sort_packets(self.blocks.iter().flat_map(Block::iter_packets), visitor)
    }
}

/// Consecutive packets of the input, whose key exchanges are computed together.
struct Block {
    bytes: Vec<u8>,
    /// For each packet, its range within its equal share of `bytes`, or `None` if a layer dropped it.
    ranges: Vec<Option<Range<usize>>>,
    /// `None` once no layer remains.
    chain: Option<Box<dyn PeelingChain>>,
}

impl Block {
    /// Removes the first layer from `packets`, which must not be empty.
    fn new(format: &dyn LayerFormat, secrets: &[LayerSecret], packets: &[&[u8]]) -> Self {
        let ranges = packets.iter().map(|packet| Some(0..packet.len())).collect();
        let mut block = Self { bytes: packets.concat(), ranges, chain: None };
        if !secrets.is_empty() {
            let keys = BlockKeys::derive_first(secrets, packets, format.keeps_last_element());
            block.peel_layer(format, keys);
        }
        block
    }

    fn get_slot_length(&self) -> usize {
        self.bytes.len() / self.ranges.len()
    }

    /// Iterates over the packets that no layer has dropped.
    fn iter_packets(&self) -> impl Iterator<Item = &[u8]> {
        let slots = self.bytes.chunks(self.get_slot_length()).zip(&self.ranges);
        slots.filter_map(|(slot, range)| Some(&slot[range.clone()?]))
    }

    fn peel_layer(&mut self, format: &dyn LayerFormat, keys: BlockKeys) {
        let slot_length = self.get_slot_length();
        let slots = self.bytes.chunks_mut(slot_length).zip(&self.ranges).enumerate();
        let packets = Vec::from_iter(slots.filter_map(|(index, (slot, range))| {
            Some((&mut slot[range.clone()?], keys.get_packet_keys(index)))
        }));
        let outputs = run_and_erase_stack(|| format.peel_packets(packets));
        for (range, output) in self.ranges.iter_mut().filter(|range| range.is_some()).zip(outputs) {
            let start = range.as_ref().map_or(0, |range| range.start);
            *range = output.map(|output| start + output.start..start + output.end);
        }
        self.chain = keys.next_chain;
    }
}

impl Drop for Block {
    /// The outputs are in the order of the input, so a freed buffer could outlive the epoch's keys as
    /// a record of the permutation.
    fn drop(&mut self) {
        erase_items(&mut self.bytes, 0);
    }
}
