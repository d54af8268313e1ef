//! Construction of packets from bucket entries.

use rand::CryptoRng;
use zeroize::Zeroizing;

use super::build_layer_cipher;
use crate::EnvelopeKeys;
use crate::key_exchange::SenderChain;
use crate::layout::TAG_BYTES;
use crate::secret::run_and_erase_stack;
use crate::x25519::{BLOCK_POINT_COUNT, generate_scalar};

/// Wraps each of `entries` in one envelope per group. `envelopes` starts with the entry group.
///
/// The keys must be certified by their groups: this function does not validate them. It draws one
/// 32-byte scalar per group for each entry in turn, and runs on the calling thread.
///
/// # Panics
/// If an envelope has no layers.
pub fn wrap_packets(
    rng: &mut impl CryptoRng,
    envelopes: &[EnvelopeKeys],
    entries: &[Vec<u8>],
) -> Vec<Vec<u8>> {
    let mut packets = entries.to_vec();
    for block in packets.chunks_mut(BLOCK_POINT_COUNT) {
        run_and_erase_stack(|| wrap_block(rng, envelopes, block));
    }
    packets
}

fn wrap_block(rng: &mut impl CryptoRng, envelopes: &[EnvelopeKeys], packets: &mut [Vec<u8>]) {
    let mut scalars = Zeroizing::new(vec![vec![[0; 32]; packets.len()]; envelopes.len()]);
    for index in 0..packets.len() {
        scalars.iter_mut().for_each(|group_scalars| group_scalars[index] = generate_scalar(rng));
    }
    for (envelope, scalars) in envelopes.iter().zip(&*scalars).rev() {
        let keys = SenderChain::get_cached(std::slice::from_ref(envelope)).derive_keys(scalars);
        for (index, packet) in packets.iter_mut().enumerate() {
            for layer_keys in keys.body_keys.iter().rev() {
                packet.extend_from_slice(&[0; TAG_BYTES]);
                build_layer_cipher(&layer_keys[index]).seal(packet);
            }
            packet.splice(..0, keys.first_elements[index]);
        }
    }
}
