//! The sort that shuffles a batch.

use rayon::prelude::*;

use crate::Chunk;
use crate::secret::erase_items;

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

/// Returns the first 8 bytes as a big-endian number, or 0 if `packet` is shorter.
fn read_prefix(packet: &[u8]) -> u64 {
    packet.first_chunk().map_or(0, |prefix| u64::from_be_bytes(*prefix))
}
