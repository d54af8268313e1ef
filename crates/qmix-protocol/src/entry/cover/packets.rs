//! Construction of cover packets.

use qmix_crypto::{EnvelopeKeys, LayerContext, SealContext, seal_cover, wrap_packets};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use rayon::prelude::*;

use crate::api::EpochKeys;
use crate::committee::Committee;
use crate::ids::Epoch;

/// Number of packets that one thread wraps in one call.
const WRAP_PACKET_COUNT: usize = 64;

/// Returns `packet_count` concatenated cover packets for random buckets below `bucket_count`.
/// `seed` reveals the path of each packet through every layer, so it must never be stored.
pub fn build_cover_packets(
    committee: &Committee,
    epoch: Epoch,
    keys: &EpochKeys,
    bucket_count: u32,
    packet_count: usize,
    seed: [u8; 32],
) -> Vec<u8> {
    let (network, cascade, epoch) = (committee.network, committee.cascade.0, epoch.0);
    let envelopes: Vec<_> = ((0..).zip(&keys.certificates))
        .map(|(group, certificate)| EnvelopeKeys {
            context: LayerContext { network, cascade, group, epoch },
            layers: certificate.statement.layer_keys.clone(),
        })
        .collect();
    let seal_context = SealContext { network, cascade, epoch };
    let build_part = |first_index: usize| {
        let mut rng = ChaCha20Rng::from_seed(seed);
        rng.set_stream(first_index as u64);
        let entries: Vec<_> = (first_index..packet_count.min(first_index + WRAP_PACKET_COUNT))
            .map(|_| {
                let bucket = rng.random_range(0..bucket_count.max(1));
                seal_cover(&mut rng, &seal_context, bucket)
            })
            .collect();
        wrap_packets(&mut rng, &envelopes, &entries).concat()
    };
    let first_indexes = (0..packet_count).into_par_iter().step_by(WRAP_PACKET_COUNT);
    first_indexes.map(build_part).collect::<Vec<_>>().concat()
}
