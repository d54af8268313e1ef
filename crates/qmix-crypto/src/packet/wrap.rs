//! Construction of posted packets from bodies.

use rand::CryptoRng;
use sha2::{Digest as _, Sha512};
use zeroize::Zeroizing;

use super::PacketSize;
use super::cipher::wrap_body;
use super::posted::compute_signed_digest;
use crate::key_exchange::{BodyKey, SenderChain};
use crate::load_generator::get_shortcuts;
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
    let mut wrap_block = |bodies: &[Vec<u8>]| {
        let mut derive = |chain: &SenderChain, count| derive_secrets(rng, chain, count);
        let secrets = match get_shortcuts() {
            Some(shortcuts) => shortcuts.take_secrets(envelopes, bodies.len(), derive),
            None => derive(&SenderChain::get_cached(envelopes), bodies.len()),
        };
        let packets = secrets.iter().zip(bodies);
        Vec::from_iter(packets.map(|(secrets, body)| wrap_packet(&context, secrets, body)))
    };
    (bodies.chunks(BLOCK_POINT_COUNT))
        .flat_map(|block| run_and_erase_stack(|| wrap_block(block)))
        .collect()
}

/// What wraps one packet. It does not depend on the body.
pub(crate) struct PacketSecrets {
    private_key: Zeroizing<[u8; 32]>,
    /// Indexed by layer.
    body_keys: Zeroizing<Vec<BodyKey>>,
}

fn derive_secrets(
    rng: &mut impl CryptoRng,
    chain: &SenderChain,
    count: usize,
) -> Vec<PacketSecrets> {
    let private_keys = Zeroizing::new(Vec::from_iter((0..count).map(|_| generate_scalar(rng))));
    let scalars = Zeroizing::new(Vec::from_iter(private_keys.iter().map(expand_private_key)));
    let keys = chain.derive_keys(&scalars);
    let collect_secrets = |index: usize| PacketSecrets {
        private_key: private_keys[index].into(),
        body_keys: Vec::from_iter(keys.body_keys.iter().map(|layer_keys| layer_keys[index])).into(),
    };
    (0..count).map(collect_secrets).collect()
}

fn wrap_packet(context: &SealContext, secrets: &PacketSecrets, body: &[u8]) -> Vec<u8> {
    let length = body.len();
    assert!(
        PacketSize::from_body_length(length).is_some(),
        "the length {length} of a body is wrong"
    );
    let mut body = body.to_vec();
    secrets.body_keys.iter().rev().for_each(|key| wrap_body(key, &mut body));
    build_posted_packet(&secrets.private_key, context, &body)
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
