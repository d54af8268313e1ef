//! Construction of packets from bucket entries.

use rand::CryptoRng;
use zeroize::Zeroizing;

use crate::EnvelopeKeys;
use crate::key_exchange::SenderChain;
use crate::layout::TAG_BYTES;
use crate::one_time_cipher::OneTimeCipher;
use crate::secret::run_and_erase_stack;
use crate::x25519::{BLOCK_POINT_COUNT, generate_scalar};

/// Wraps each of `entries` in one envelope per group. `envelopes` starts with the entry group.
///
/// The keys must be certified by their groups: this function does not validate them. It draws one
/// 32-byte scalar per group for each entry in turn, and runs on the calling thread. The cost per
/// packet falls with the number of entries, up to about 16 per call. The first call with new keys
/// also precomputes tables of them, which the process caches.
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
                OneTimeCipher::from(&layer_keys[index]).seal(packet);
            }
            packet.splice(..0, keys.first_elements[index]);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;
    use crate::{Digest, LayerContext, LayerLayout, LayerSecret, LayerSeed, peel_packet};

    #[test]
    fn packets_peel_with_new_cached_and_evicted_keys_of_unequal_groups() {
        let rng = &mut rand_chacha::ChaCha20Rng::seed_from_u64(1);
        let mut generate_group = |(group, fault_count)| {
            let context = LayerContext { network: Digest([0; 32]), cascade: 0, group, epoch: 0 };
            let layout = LayerLayout::new(fault_count).unwrap();
            let secrets: Vec<_> = (0..layout.layer_count())
                .map(|layer| LayerSeed::generate(rng).derive_secret(&context, layout, layer))
                .collect();
            let layers = secrets.iter().map(LayerSecret::get_public).collect();
            (secrets, EnvelopeKeys { context, layers })
        };
        let cascades: Vec<(Vec<_>, Vec<_>)> = (0..=crate::key_exchange::CACHED_CHAIN_COUNT)
            .map(|_| [(0, 1), (1, 2), (2, 1)].into_iter().map(&mut generate_group).unzip())
            .collect();
        let entries = [vec![1; 40], vec![2; 40]];
        for (secrets, envelopes) in cascades.iter().chain(cascades.iter().rev()) {
            let peeled: Vec<_> = (wrap_packets(rng, envelopes, &entries).into_iter())
                .filter_map(|packet| {
                    secrets
                        .iter()
                        .flatten()
                        .try_fold(packet, |packet, secret| peel_packet(secret, &packet))
                })
                .collect();
            assert_eq!(peeled, entries);
        }
        assert_eq!(wrap_packets(rng, &[], &entries), entries);
    }
}
