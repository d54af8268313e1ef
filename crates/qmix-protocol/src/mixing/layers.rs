//! The computations of mixing, which run as jobs.

use bytes::Bytes;
use qmix_crypto::{LayerLayout, LayerSecret, Peeler, gather_chunks, sort_packets};
use rayon::prelude::*;

use crate::blob::{Blob, CHUNK_PACKET_COUNT};
use crate::fragment::Fragment;
use crate::ids::MemberIndex;
use crate::job::RunResult;

/// Takes `packets` through the layers of `secrets`, and encodes each step while it is in cache.
pub fn compute_run(
    layout: LayerLayout,
    own_index: MemberIndex,
    secrets: &[LayerSecret],
    packets: &[Bytes],
    packet_length: usize,
) -> RunResult {
    let mut peeler = Peeler::new(secrets, packets, packet_length);
    let mut result = RunResult::default();
    for step in secrets.iter().map(|secret| secret.layer() + 1) {
        peeler.peel_next_layer();
        peeler.visit_sorted(|packets| {
            if step == layout.layer_count() {
                result.output = Some(packets.concat().into());
            } else {
                // Each shard then has the size of an output chunk, and needs no padding.
                let chunks =
                    gather_chunks(packets, (layout.fault_count() + 1) * CHUNK_PACKET_COUNT);
                let fragment = Fragment::encode_chunks(chunks, layout, own_index);
                result.fragments.push((step as u8, fragment));
            }
        });
    }
    result
}

/// Returns the group's output: the packets of all slices, sorted as byte strings.
pub fn merge_slices(slice_outputs: &[Bytes], packet_length: usize) -> Blob {
    let packets = slice_outputs.iter().flat_map(|slice| slice.chunks_exact(packet_length));
    sort_packets(packets, |sorted| Blob {
        chunks: gather_chunks(sorted, CHUNK_PACKET_COUNT).collect(),
    })
}
