//! The passage of a slice through consecutive layers, for both packet formats.
//!
//! One parallel pass for each layer copies a chunk of the sorted packets, shows it to the caller,
//! and removes the next layer while the chunk is in the cache. See `journal/relay-cpu-time.md`.

use std::ops::Range;

use bytes::Bytes;
use rayon::prelude::*;

use crate::LayerSecret;
use crate::key_exchange::{BlockKeys, PacketKeys, derive_holder_keys};
use crate::secret::{erase_items, run_and_erase_stack};
use crate::sort::{MIN_TASK_PACKET_COUNT, sort_labeled_packets, sort_packets};
use crate::x25519::BLOCK_POINT_COUNT;

/// What a packet format does with a packet at one layer.
pub(crate) trait LayerFormat: Sync {
    /// Returns whether a group's last layer outputs an element.
    fn keeps_last_element(&self) -> bool;

    /// Removes one layer from each of `packets` in place. Returns the part of each that is its
    /// output, or `None` for one that the layer drops. The caller erases the stack.
    fn peel_packets(&self, packets: Vec<(&mut [u8], PacketKeys)>) -> Vec<Option<Range<usize>>>;
}

/// Packets on their way through consecutive layers, which can be read after each layer.
pub struct Peeler {
    format: Box<dyn LayerFormat>,
    /// Indexed by block of input packets, then by layer.
    keys: Vec<Vec<BlockKeys>>,
    remaining_layers: Range<usize>,
    buffers: Vec<PacketBuffer>,
    /// The buffers of the previous layer, which the next pass overwrites.
    spare_buffers: Vec<PacketBuffer>,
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
        let packets =
            Vec::from_iter(inputs.iter().flat_map(|input| input.chunks_exact(packet_length)));
        let start_block = |(block_index, block): (usize, &[&[u8]])| {
            let keys = derive_holder_keys(secrets, block, format.keeps_last_element());
            let labeled = block.iter().copied().zip(block_index * BLOCK_POINT_COUNT..);
            let mut buffer = PacketBuffer::default();
            buffer.copy_packets(&Vec::from_iter(labeled));
            if let Some(keys) = keys.first() {
                buffer.peel_layer(&format, |index| keys.get_packet_keys(index % BLOCK_POINT_COUNT));
            }
            (keys, buffer)
        };
        let (keys, buffers) =
            packets.par_chunks(BLOCK_POINT_COUNT).enumerate().map(start_block).unzip();
        let (format, remaining_layers) = (Box::new(format), 1..secrets.len());
        Self { format, keys, remaining_layers, buffers, spare_buffers: Vec::new() }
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
        let (layer, keys, format) = (self.remaining_layers.next(), &self.keys, &*self.format);
        let process_chunk = |(packets, buffer): (&[(&[u8], usize)], &mut PacketBuffer)| {
            buffer.copy_packets(packets);
            let output = visitor(&buffer.bytes);
            if let Some(layer) = layer {
                buffer.peel_layer(format, |index| {
                    keys[index / BLOCK_POINT_COUNT][layer]
                        .get_packet_keys(index % BLOCK_POINT_COUNT)
                });
            }
            output
        };
        let packets = self.buffers.iter().flat_map(PacketBuffer::iter_packets);
        let outputs = sort_labeled_packets(packets, |sorted| {
            let chunks = sorted.par_chunks(chunk_packet_count);
            self.spare_buffers.resize_with(chunks.len(), PacketBuffer::default);
            let min_chunk_count = MIN_TASK_PACKET_COUNT.div_ceil(chunk_packet_count);
            let tasks = chunks.zip(&mut self.spare_buffers).with_min_len(min_chunk_count);
            tasks.map(process_chunk).collect()
        });
        std::mem::swap(&mut self.buffers, &mut self.spare_buffers);
        outputs
    }

    /// Removes the remaining layers, and calls `visitor` with the packets, sorted as byte strings.
    /// Equal packets are all kept.
    pub fn finish<Output>(mut self, visitor: impl FnOnce(&[&[u8]]) -> Output) -> Output {
        while !self.remaining_layers.is_empty() {
            self.visit_chunks_and_peel(BLOCK_POINT_COUNT, |_| ());
        }
        let packets = self.buffers.iter().flat_map(PacketBuffer::iter_packets);
        sort_packets(packets.map(|(packet, _)| packet), visitor)
    }
}

/// A few packets, which one thread peels in place.
#[derive(Default)]
struct PacketBuffer {
    bytes: Vec<u8>,
    /// For each packet, its range in `bytes` and its index in the peeler's input.
    packets: Vec<(Range<usize>, usize)>,
}

impl PacketBuffer {
    /// Replaces the content with the concatenation of `packets`.
    fn copy_packets(&mut self, packets: &[(&[u8], usize)]) {
        let byte_count = packets.iter().map(|(packet, _)| packet.len()).sum();
        // A reallocation would leave the old content behind.
        if self.bytes.capacity() < byte_count || self.packets.capacity() < packets.len() {
            let bytes = Vec::with_capacity(byte_count);
            *self = Self { bytes, packets: Vec::with_capacity(packets.len()) };
        }
        self.bytes.clear();
        self.packets.clear();
        for &(packet, input_index) in packets {
            self.packets.push((self.bytes.len()..self.bytes.len() + packet.len(), input_index));
            self.bytes.extend_from_slice(packet);
        }
    }

    /// Must follow [`Self::copy_packets`]. `get_keys` receives a packet's input index.
    fn peel_layer<'a>(
        &mut self,
        format: &dyn LayerFormat,
        get_keys: impl Fn(usize) -> PacketKeys<'a>,
    ) {
        let mut remaining_bytes = &mut self.bytes[..];
        let packets = self.packets.iter().map(|(range, input_index)| {
            let packet = remaining_bytes.split_off_mut(..range.len());
            (packet.expect("the ranges are consecutive"), get_keys(*input_index))
        });
        let packets = packets.collect();
        let mut outputs = run_and_erase_stack(|| format.peel_packets(packets)).into_iter();
        self.packets.retain_mut(|(range, _)| {
            let Some(output) = outputs.next().flatten() else { return false };
            *range = range.start + output.start..range.start + output.end;
            true
        });
    }

    fn iter_packets(&self) -> impl Iterator<Item = (&[u8], usize)> {
        self.packets.iter().map(|(range, input_index)| (&self.bytes[range.clone()], *input_index))
    }
}

impl Drop for PacketBuffer {
    /// The outputs are in the order of the layer's input, so a freed buffer could outlive the epoch's
    /// keys as a record of the permutation.
    fn drop(&mut self) {
        self.bytes.resize(self.bytes.capacity(), 0);
        self.packets.resize(self.packets.capacity(), (0..0, 0));
        erase_items(&mut self.bytes, 0);
        erase_items(&mut self.packets, (0..0, 0));
    }
}
