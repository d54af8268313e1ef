//! Attacks on packet format 2. Each fails against the product, and succeeds against a control that
//! lacks one rule of the format.

mod admission;
#[path = "../common/mod.rs"]
mod common;
mod cover;
mod large_packets;
mod tagging;
mod uniformity;

use qmix_crypto::{LayerLayout, primitives};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

/// What the product's layer cipher imports, so that `tagging` can compile it in as a control.
mod key_exchange {
    pub type BodyKey = [[u8; 16]; 2];
}

/// Returns a generator, and one group of four layers.
fn build_group() -> (ChaCha20Rng, common::Cascade) {
    let mut rng = ChaCha20Rng::seed_from_u64(1);
    let cascade = common::build_cascade(&mut rng, LayerLayout::new(1).unwrap(), 1);
    (rng, cascade)
}
