//! Cover that every entry member computes from a batch's number.

use super::PacketSize;
use crate::SealContext;
use crate::layout::ELEMENT_BYTES;
use crate::x25519::{BLOCK_POINT_COUNT, get_backend, read_point};

const COVER_DOMAIN: &str = "qmix v2 cover";

/// Returns the first `count` cover packets of `batch`, in mixed form and concatenated. Runs on the
/// calling thread.
///
/// Each element is the Elligator 2 image of a hash, so nobody knows its scalar, and nobody can
/// compute a layer's output without that layer's secret key.
pub fn derive_cover(context: &SealContext, batch: u64, count: usize, size: PacketSize) -> Vec<u8> {
    let length = size.mixed_length();
    let mut hasher = blake3::Hasher::new_derive_key(COVER_DOMAIN);
    borsh::to_writer(&mut hasher, &(context, batch)).expect("fixed-size fields encode");
    let mut stream = hasher.finalize_xof();
    let mut packets = vec![0; count * length];
    for block in packets.chunks_mut(BLOCK_POINT_COUNT * length) {
        stream.fill(block);
        let representatives = Vec::from_iter(block.chunks(length).map(read_point));
        let elements = get_backend().map_representatives(&representatives);
        for (packet, element) in block.chunks_mut(length).zip(&*elements) {
            packet[..ELEMENT_BYTES].copy_from_slice(element);
        }
    }
    packets
}
