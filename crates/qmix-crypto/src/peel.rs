//! Removal of layers from a batch, and the sort that shuffles it.

use std::ops::Range;

use bytes::Bytes;
use rayon::prelude::*;
use zeroize::Zeroizing;

use crate::layer_cipher::{OneTimeCipher, derive_layer_cipher};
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
        assert!(
            secrets.is_sorted_by(|earlier, later| {
                earlier.context() == later.context() && earlier.layer() + 1 == later.layer()
            }),
            "secrets must be consecutive layers with one context"
        );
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

/// Calls `visitor` with `packets` sorted as byte strings, and erases the permutation.
pub fn sort_packets<'a, Output>(
    packets: impl Iterator<Item = &'a [u8]>,
    visitor: impl FnOnce(&[&[u8]]) -> Output,
) -> Output {
    // The prefix decides nearly all comparisons without a cache miss. Packets that share it are
    // compared in full, so the worst case remains O(n log n) comparisons.
    let mut keyed: Vec<(u64, &[u8])> =
        packets.map(|packet| (read_prefix(packet), packet)).collect();
    keyed.sort_unstable();
    let mut sorted: Vec<&[u8]> = keyed.iter().map(|&(_, packet)| packet).collect();
    let output = visitor(&sorted);
    // The addresses of the sorted packets give the permutation.
    erase_items(&mut keyed, (0, &[]));
    erase_items(&mut sorted, &[]);
    output
}

/// Copies `packets` into chunks of `chunk_packet_count` packets; the last may have fewer.
pub fn gather_chunks(
    packets: &[&[u8]],
    chunk_packet_count: usize,
) -> impl IndexedParallelIterator<Item = Chunk> {
    packets.par_chunks(chunk_packet_count).map(|packets| Chunk::new(packets.concat().into()))
}

/// What takes the packets of a block through one layer.
struct BlockKeys {
    /// `None` for a packet whose shared secret is all zeros.
    ciphers: Vec<Option<OneTimeCipher>>,
    /// The elements for the next layer; `None` after a group's last layer.
    blinded_elements: Option<Zeroizing<Vec<Point>>>,
}

/// Returns the keys of `packets` for each of `secrets`.
fn derive_block_keys(secrets: &[LayerSecret], packets: &[&[u8]]) -> Vec<BlockKeys> {
    let (Some(first_secret), Some(last_secret)) = (secrets.first(), secrets.last()) else {
        return Vec::new();
    };
    let elements = packets.iter().map(|packet| read_point(packet)).collect();
    let multiplication_count = 2 * secrets.len() - usize::from(last_secret.is_last);
    let mut chain =
        get_backend().start_peeling(elements, &first_secret.scalar.0, multiplication_count);
    let mut blinding_scalars = Zeroizing::new(vec![[0; 32]; packets.len()]);
    let derive_layer_keys = |(secret_index, secret): (usize, &LayerSecret)| {
        let exchanges = chain.get_exchanges();
        let derive_cipher = |index: usize| {
            let shared_secret = &exchanges.shared_secrets[index];
            let (cipher, blinding_scalar) =
                derive_layer_cipher(&secret.binding, &exchanges.elements[index], shared_secret);
            blinding_scalars[index] = blinding_scalar;
            (!is_zero(shared_secret)).then_some(cipher)
        };
        let ciphers = (0..packets.len()).map(derive_cipher).collect();
        let blinded_elements = (!secret.is_last).then(|| {
            let next_scalar = secrets.get(secret_index + 1).map(|next| &*next.scalar.0);
            chain.blind_elements(&blinding_scalars, next_scalar);
            chain.get_exchanges().elements.clone()
        });
        BlockKeys { ciphers, blinded_elements }
    };
    secrets.iter().enumerate().map(derive_layer_keys).collect()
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
            remaining_keys: run_and_erase_stack(|| derive_block_keys(secrets, packets)).into_iter(),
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
                keys.ciphers[index].as_ref().is_some_and(|cipher| cipher.open(body))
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
