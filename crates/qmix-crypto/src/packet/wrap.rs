//! Construction of posted packets from bodies.

use rand::CryptoRng;
use sha2::{Digest as _, Sha512};
use zeroize::Zeroizing;

use super::PacketSize;
use super::cipher::wrap_body;
use super::posted::compute_signed_digest;
use crate::key_exchange::SenderChain;
use crate::primitives::Ed25519Key;
use crate::secret::run_and_erase_stack;
use crate::x25519::{BLOCK_POINT_COUNT, Scalar, generate_scalar, read_point};
use crate::{EnvelopeKeys, LayerContext, SealContext};

/// Returns a posted packet for each of `bodies`. `envelopes` starts with the entry group, whose
/// network, cascade and epoch the packets' keys sign.
///
/// The keys must be certified by their groups: this function does not validate them. It draws one
/// 32-byte Ed25519 private key for each body in turn, and runs on the calling thread. The cost per
/// packet falls with the number of bodies, up to about 32 per call. The first call with new keys
/// also precomputes tables of them, which the process caches.
///
/// # Panics
/// If there is no envelope, an envelope has no layers, or a body does not have a [`PacketSize`].
pub fn wrap_packets(
    rng: &mut impl CryptoRng,
    envelopes: &[EnvelopeKeys],
    bodies: &[Vec<u8>],
) -> Vec<Vec<u8>> {
    let LayerContext { network, cascade, epoch, .. } = envelopes[0].context;
    let context = SealContext { network, cascade, epoch };
    let chain = SenderChain::get_cached(envelopes);
    (bodies.chunks(BLOCK_POINT_COUNT))
        .flat_map(|block| run_and_erase_stack(|| wrap_block(rng, &context, &chain, block)))
        .collect()
}

fn wrap_block(
    rng: &mut impl CryptoRng,
    context: &SealContext,
    chain: &SenderChain,
    bodies: &[Vec<u8>],
) -> Vec<Vec<u8>> {
    let private_keys = Zeroizing::new(Vec::from_iter(bodies.iter().map(|_| generate_scalar(rng))));
    let scalars = Zeroizing::new(Vec::from_iter(private_keys.iter().map(expand_private_key)));
    let keys = chain.derive_keys(&scalars);
    let wrap_packet = |(index, body): (usize, &Vec<u8>)| {
        let size = PacketSize::from_body_length(body.len());
        assert!(size.is_some(), "the length of body {index} is wrong");
        let mut body = body.clone();
        keys.body_keys.iter().rev().for_each(|layer_keys| wrap_body(&layer_keys[index], &mut body));
        build_posted_packet(&private_keys[index], context, &body)
    };
    bodies.iter().enumerate().map(wrap_packet).collect()
}

/// Returns a posted packet with a new key and `body` as it is. The entry group accepts it if `body`
/// has the cascade's [`PacketSize`], and it leaves the cascade as random bytes.
pub fn sign_packet(rng: &mut impl CryptoRng, context: &SealContext, body: &[u8]) -> Vec<u8> {
    run_and_erase_stack(|| build_posted_packet(&generate_scalar(rng), context, body))
}

fn build_posted_packet(private_key: &[u8; 32], context: &SealContext, body: &[u8]) -> Vec<u8> {
    let key_pair = Ed25519Key::from_seed(private_key);
    let signature = key_pair.sign(&compute_signed_digest(context, body).0);
    [&key_pair.get_public()[..], &signature, body].concat()
}

/// Returns the secret scalar of an Ed25519 `private_key` (RFC 8032), which X25519 clamps alike.
fn expand_private_key(private_key: &[u8; 32]) -> Scalar {
    read_point(&Sha512::digest(private_key))
}
