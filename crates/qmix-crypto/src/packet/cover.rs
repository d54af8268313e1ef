//! Cover that every entry member computes from a batch's number.

use super::MIXED_PACKET_BYTES;
use crate::SealContext;
use crate::layout::ELEMENT_BYTES;
use crate::x25519::{BLOCK_POINT_COUNT, get_backend, read_point};

const COVER_DOMAIN: &str = "qmix v2 cover";

/// Returns the first `count` cover packets of `batch`, in mixed form and concatenated. Runs on the
/// calling thread.
///
/// Each element is the Elligator 2 image of a hash, so nobody knows its scalar, and nobody can
/// compute a layer's output without that layer's secret key.
pub fn derive_cover(context: &SealContext, batch: u64, count: usize) -> Vec<u8> {
    let mut hasher = blake3::Hasher::new_derive_key(COVER_DOMAIN);
    borsh::to_writer(&mut hasher, &(context, batch)).expect("fixed-size fields encode");
    let mut stream = hasher.finalize_xof();
    let mut packets = vec![0; count * MIXED_PACKET_BYTES];
    for block in packets.chunks_mut(BLOCK_POINT_COUNT * MIXED_PACKET_BYTES) {
        stream.fill(block);
        let representatives = Vec::from_iter(block.chunks(MIXED_PACKET_BYTES).map(read_point));
        let elements = get_backend().map_representatives(&representatives);
        for (packet, element) in block.chunks_mut(MIXED_PACKET_BYTES).zip(&*elements) {
            packet[..ELEMENT_BYTES].copy_from_slice(element);
        }
    }
    packets
}
