//! Removal of layers from a batch, and the sort that shuffles it.

use bytes::Bytes;
use rayon::prelude::*;

use crate::layer_cipher::derive_layer_cipher;
use crate::layout::{ELEMENT_BYTES, TAG_BYTES};
use crate::secret::run_and_erase_stack;
use crate::x25519::{BLOCK_POINT_COUNT, Point, get_backend, is_zero, read_point};
use crate::{Chunk, LayerSecret};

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
/// Each input holds whole packets of `packet_length` bytes; an incomplete last one is dropped.
/// More than 64 packets are processed on the current rayon pool.
///
/// # Panics
/// If `secrets` are not consecutive layers of one group and epoch, or if `packet_length` or
/// `chunk_packet_count` is 0.
pub fn peel_layers(
    secrets: &[LayerSecret],
    inputs: &[Bytes],
    packet_length: usize,
    chunk_packet_count: usize,
) -> Peeled {
    assert!(
        secrets.is_sorted_by(|earlier, later| {
            earlier.context() == later.context() && earlier.layer() + 1 == later.layer()
        }),
        "secrets must be consecutive layers with one context"
    );
    let packets: Vec<&[u8]> =
        inputs.iter().flat_map(|input| input.chunks_exact(packet_length)).collect();
    let is_parallel = packets.len() > BLOCK_POINT_COUNT;
    let blocks = map_chunks(&packets, BLOCK_POINT_COUNT, is_parallel, |block| {
        PeeledBlock::new(secrets, block, packet_length)
    });

    // The prefix decides nearly all comparisons without a cache miss. Packets that share it are
    // compared in full, so the worst case remains O(n log n) comparisons.
    let mut outputs: Vec<(u64, &[u8])> = (blocks.iter().flat_map(PeeledBlock::get_outputs))
        .map(|packet| (read_prefix(packet), packet))
        .collect();
    if is_parallel {
        outputs.par_sort_unstable();
    } else {
        outputs.sort_unstable();
    }

    let packet_length = packet_length.saturating_sub(count_removed_bytes(secrets));
    let chunks = map_chunks(&outputs, chunk_packet_count, is_parallel, |chunk_outputs| {
        let mut buffer = Vec::with_capacity(chunk_outputs.len() * packet_length);
        for (_, packet) in chunk_outputs {
            buffer.extend_from_slice(packet);
        }
        Chunk::new(buffer.into())
    });
    // The addresses of the sorted packets give the permutation.
    erase_items(&mut outputs, (0, &[]));
    if is_parallel {
        blocks.into_par_iter().for_each(drop);
    }
    Peeled { chunks, packet_length }
}

/// Peels one layer from one packet, exactly as [`peel_layers`] does.
///
/// The result is the blinded element followed by the decrypted body, or the body alone at a group's
/// last layer. It is `None` if the packet is too short, the shared secret is all zeros or the body
/// is not authentic.
pub fn peel_packet(secret: &LayerSecret, packet: &[u8]) -> Option<Vec<u8>> {
    let block = PeeledBlock::new(std::slice::from_ref(secret), &[packet], packet.len());
    block.get_outputs().next().map(<[u8]>::to_vec)
}

/// A few packets, peeled in place through all layers while they are in the processor's cache.
struct PeeledBlock {
    buffer: Vec<u8>,
    /// Offset in `buffer` of each output that was authentic at every layer.
    output_offsets: Vec<usize>,
    output_length: usize,
}

impl PeeledBlock {
    fn new(secrets: &[LayerSecret], packets: &[&[u8]], packet_length: usize) -> Self {
        let mut block = Self {
            buffer: Vec::with_capacity(packets.len() * packet_length),
            output_offsets: Vec::with_capacity(packets.len()),
            output_length: packet_length,
        };
        if packet_length >= ELEMENT_BYTES + secrets.len() * TAG_BYTES {
            for packet in packets {
                block.output_offsets.push(block.buffer.len());
                block.buffer.extend_from_slice(packet);
            }
            run_and_erase_stack(|| block.peel_in_place(secrets));
        }
        block
    }

    fn peel_in_place(&mut self, secrets: &[LayerSecret]) {
        let (Some(first_secret), Some(last_secret)) = (secrets.first(), secrets.last()) else {
            return;
        };
        let (buffer, offsets) = (&mut self.buffer, &self.output_offsets);
        let elements: Vec<Point> =
            offsets.iter().map(|&offset| read_point(&buffer[offset..])).collect();
        let multiplication_count = 2 * secrets.len() - usize::from(last_secret.is_last);
        let mut chain =
            get_backend().start_peeling(elements, &first_secret.scalar.0, multiplication_count);
        let mut is_authentic = vec![true; offsets.len()];
        let mut blinding_scalars = zeroize::Zeroizing::new(vec![[0; 32]; offsets.len()]);

        for (secret_index, secret) in secrets.iter().enumerate() {
            let exchanges = chain.get_exchanges();
            for (index, &offset) in offsets.iter().enumerate() {
                let shared_secret = &exchanges.shared_secrets[index];
                let (cipher, blinding_scalar) =
                    derive_layer_cipher(&secret.binding, &exchanges.elements[index], shared_secret);
                blinding_scalars[index] = blinding_scalar;
                let body = &mut buffer[offset + ELEMENT_BYTES..offset + self.output_length];
                is_authentic[index] =
                    is_authentic[index] && !is_zero(shared_secret) && cipher.open(body);
            }
            self.output_length -= TAG_BYTES;
            if !secret.is_last {
                let next_scalar = secrets.get(secret_index + 1).map(|next| &*next.scalar.0);
                chain.blind_elements(&blinding_scalars, next_scalar);
            }
        }

        if last_secret.is_last {
            self.output_length -= ELEMENT_BYTES;
            self.output_offsets.iter_mut().for_each(|offset| *offset += ELEMENT_BYTES);
        } else {
            for (&offset, element) in offsets.iter().zip(chain.get_exchanges().elements.iter()) {
                buffer[offset..offset + ELEMENT_BYTES].copy_from_slice(element);
            }
        }
        let mut is_authentic = is_authentic.into_iter();
        self.output_offsets.retain(|_| is_authentic.next() == Some(true));
    }

    fn get_outputs(&self) -> impl Iterator<Item = &[u8]> {
        self.output_offsets.iter().map(|&offset| &self.buffer[offset..][..self.output_length])
    }
}

impl Drop for PeeledBlock {
    /// The outputs are still in input order, so a freed buffer could outlive the epoch's keys as a
    /// record of the permutation.
    fn drop(&mut self) {
        erase_items(&mut self.buffer, 0);
    }
}

/// Overwrites `items` at the speed of `memset`; `zeroize` writes one byte at a time.
fn erase_items<Item: Copy>(items: &mut [Item], blank: Item) {
    items.fill(blank);
    std::hint::black_box(items);
}

/// Returns by how many bytes peeling `secrets` shortens a packet.
fn count_removed_bytes(secrets: &[LayerSecret]) -> usize {
    secrets.iter().map(|secret| TAG_BYTES + usize::from(secret.is_last) * ELEMENT_BYTES).sum()
}

/// Returns the first 8 bytes as a big-endian number, or 0 if `packet` is shorter.
fn read_prefix(packet: &[u8]) -> u64 {
    packet.first_chunk().map_or(0, |prefix| u64::from_be_bytes(*prefix))
}

fn map_chunks<Input: Sync, Output: Send>(
    items: &[Input],
    chunk_length: usize,
    is_parallel: bool,
    operation: impl Fn(&[Input]) -> Output + Send + Sync,
) -> Vec<Output> {
    if is_parallel {
        items.par_chunks(chunk_length).map(operation).collect()
    } else {
        items.chunks(chunk_length).map(operation).collect()
    }
}
