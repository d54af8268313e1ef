//! Cuts a filtered batch into slices, which pass through the layers independently.

use bytes::Bytes;
use qmix_crypto::{LayerLayout, hash_value};

use crate::filter::FilteredBatch;

/// A slice hides a packet only among its own packets. In a cascade of this many groups, the other
/// groups' cuts make up for that.
const MIN_SLICED_GROUP_COUNT: usize = 3;

/// Returns the packets of each slice. The slices differ in size by at most one packet, and each has at
/// least `min_batch_size` unless it is the only one.
///
/// The order comes from a hash that is keyed by the whole input, so nobody chooses a packet's slice.
/// The last `cover_count` packets of the input are cover, of which each slice gets an equal share.
pub fn cut_slices(
    batch: &FilteredBatch,
    cover_count: usize,
    min_batch_size: u32,
    group_count: usize,
    layout: LayerLayout,
) -> Vec<Vec<Bytes>> {
    let packet_count = batch.packets.len();
    let max_count =
        if group_count < MIN_SLICED_GROUP_COUNT { 1 } else { layout.max_slice_count().into() };
    let slice_count = (packet_count / min_batch_size as usize).clamp(1, max_count);
    let key = batch.hashes.compute_digest();
    let cover_flags = batch.reverse_indexes.iter().map(|&index| index < cover_count);
    let mut packets: Vec<_> = cover_flags.zip(batch.iter_hashes()).zip(&batch.packets).collect();
    packets.sort_by_cached_key(|&((is_cover, packet_hash), _)| {
        (is_cover, hash_value("qmix/slice", &(key, packet_hash)))
    });
    let get_slice = |slice| {
        let members = packets.iter().skip(slice).step_by(slice_count);
        members.map(|(_, packet)| Bytes::clone(packet)).collect()
    };
    (0..slice_count).map(get_slice).collect()
}
