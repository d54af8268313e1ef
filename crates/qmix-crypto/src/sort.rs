//! The sort that shuffles a batch.

use rayon::prelude::*;

use crate::Chunk;
use crate::parallel::get_min_task_length;
use crate::secret::erase_items;

/// Calls `visitor` with `packets` sorted as byte strings, and erases the permutation.
pub fn sort_packets<'a, Output>(
    packets: impl Iterator<Item = &'a [u8]>,
    visitor: impl FnOnce(&[&[u8]]) -> Output,
) -> Output {
    // A reallocation of `keyed` would leave prefixes behind in the order of the input.
    let packets = Vec::from_iter(packets);
    // The prefix decides nearly all comparisons without a cache miss. Packets that share it are
    // compared in full, so the worst case remains O(n log n) comparisons.
    let mut keyed = Vec::from_iter(packets.iter().map(|&packet| (read_prefix(packet), packet)));
    keyed.sort_unstable();
    let mut sorted = Vec::from_iter(keyed.iter().map(|&(_, packet)| packet));
    let output = visitor(&sorted);
    // The addresses of the sorted packets give the permutation.
    erase_items(&mut keyed, Default::default());
    erase_items(&mut sorted, &[]);
    output
}

/// Copies `packets` into chunks of `chunk_packet_count` packets; the last may have fewer.
pub fn gather_chunks(packets: &[&[u8]], chunk_packet_count: usize) -> Vec<Chunk> {
    let chunks = packets.par_chunks(chunk_packet_count);
    let chunk_length = chunk_packet_count * packets.first().map_or(0, |packet| packet.len());
    let tasks = chunks.with_min_len(get_min_task_length(chunk_length));
    tasks.map(|packets| Chunk::new(packets.concat().into())).collect()
}

/// Returns the first 8 bytes as a big-endian number, or 0 if `packet` is shorter.
fn read_prefix(packet: &[u8]) -> u64 {
    packet.first_chunk().map_or(0, |prefix| u64::from_be_bytes(*prefix))
}
