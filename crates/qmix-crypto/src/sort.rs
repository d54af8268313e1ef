//! The sort that shuffles a batch.

use rayon::prelude::*;

use crate::Chunk;
use crate::secret::erase_items;

/// The least number of packets that a thread copies and hashes in one task. Waking a thread costs as
/// much as 50 packets.
pub const MIN_TASK_PACKET_COUNT: usize = 256;

/// Calls `visitor` with `packets` sorted as byte strings, and erases the permutation.
pub fn sort_packets<'a, Output>(
    packets: impl Iterator<Item = &'a [u8]>,
    visitor: impl FnOnce(&[&[u8]]) -> Output,
) -> Output {
    sort_items(packets, |packet| packet, visitor)
}

/// Like [`sort_packets`], for packets that each have a label.
pub(crate) fn sort_labeled_packets<'a, Output>(
    packets: impl Iterator<Item = (&'a [u8], usize)>,
    visitor: impl FnOnce(&[(&[u8], usize)]) -> Output,
) -> Output {
    sort_items(packets, |item| item.0, visitor)
}

fn sort_items<Item: Copy + Default + Ord, Output>(
    items: impl Iterator<Item = Item>,
    get_packet: impl Fn(&Item) -> &[u8],
    visitor: impl FnOnce(&[Item]) -> Output,
) -> Output {
    // The prefix decides nearly all comparisons without a cache miss. Packets that share it are
    // compared in full, so the worst case remains O(n log n) comparisons.
    let mut keyed = Vec::from_iter(items.map(|item| (read_prefix(get_packet(&item)), item)));
    keyed.sort_unstable();
    let mut sorted = Vec::from_iter(keyed.iter().map(|&(_, item)| item));
    let output = visitor(&sorted);
    // The addresses of the sorted packets give the permutation.
    erase_items(&mut keyed, Default::default());
    erase_items(&mut sorted, Default::default());
    output
}

/// Copies `packets` into chunks of `chunk_packet_count` packets; the last may have fewer.
pub fn gather_chunks(packets: &[&[u8]], chunk_packet_count: usize) -> Vec<Chunk> {
    let chunks = packets.par_chunks(chunk_packet_count);
    let tasks = chunks.with_min_len(MIN_TASK_PACKET_COUNT.div_ceil(chunk_packet_count));
    tasks.map(|packets| Chunk::new(packets.concat().into())).collect()
}

/// Returns the first 8 bytes as a big-endian number, or 0 if `packet` is shorter.
fn read_prefix(packet: &[u8]) -> u64 {
    packet.first_chunk().map_or(0, |prefix| u64::from_be_bytes(*prefix))
}
