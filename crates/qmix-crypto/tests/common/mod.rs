//! A cascade's keys, for tests.

use qmix_crypto::*;
use rand::CryptoRng;

pub const SEAL_CONTEXT: SealContext =
    SealContext { network: Digest([7; 32]), cascade: 1, epoch: 9 };

pub struct Cascade {
    /// Indexed by group, then by layer.
    pub secrets: Vec<Vec<LayerSecret>>,
    pub envelopes: Vec<EnvelopeKeys>,
}

pub fn build_cascade(rng: &mut impl CryptoRng, layout: LayerLayout, group_count: u8) -> Cascade {
    let SealContext { network, cascade, epoch } = SEAL_CONTEXT;
    let (secrets, envelopes) = (0..group_count)
        .map(|group| {
            let context = LayerContext { network, cascade, group, epoch };
            let secrets: Vec<_> = (0..layout.layer_count())
                .map(|layer| LayerSeed::generate(rng).derive_secret(&context, layout, layer))
                .collect();
            let layers = secrets.iter().map(LayerSecret::get_public).collect();
            (secrets, EnvelopeKeys { context, layers })
        })
        .unzip();
    Cascade { secrets, envelopes }
}
