//! The Ed25519 signatures and keys of posted packets, and their handling by established libraries.

use curve25519_dalek::EdwardsPoint;
use curve25519_dalek::edwards::CompressedEdwardsY;
use ed25519_zebra::{Signature, VerificationKeyBytes, batch};

use super::Point;
use crate::Digest;

/// A y-coordinate, with the sign of x in bit 255.
pub(crate) type EdwardsEncoding = [u8; 32];

/// A key A and its signature (R, s) of `digest`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SignedDigest {
    pub(crate) key: EdwardsEncoding,
    pub(crate) commitment: EdwardsEncoding,
    pub(crate) response: [u8; 32],
    pub(crate) digest: Digest,
}

pub(super) fn verify_signatures(items: &[SignedDigest]) -> bool {
    let mut verifier = batch::Verifier::new();
    for item in items {
        let signature = Signature::from_components(item.commitment, item.response);
        verifier.queue((VerificationKeyBytes::from(item.key), signature, &item.digest.0));
    }
    verifier.verify(zebra_rand::rng()).is_ok()
}

pub(super) fn convert_keys(keys: &[EdwardsEncoding]) -> Vec<Point> {
    let points = keys.iter().map(|key| CompressedEdwardsY(*key).decompress().unwrap_or_default());
    let elements = EdwardsPoint::to_montgomery_batch(&Vec::from_iter(points));
    elements.iter().map(|element| element.0).collect()
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::Scalar;
    use curve25519_dalek::constants::EIGHT_TORSION;
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha20Rng;
    use sha2::{Digest as _, Sha512};

    use super::*;
    use crate::x25519::list_backends;

    /// It fills no whole number of vectors.
    const BATCH_LENGTH: usize = 19;

    /// An encoding, and the discrete logarithm of its part of prime order if it is on the curve.
    type KnownPoint = (EdwardsEncoding, Scalar);

    fn generate_point(rng: &mut ChaCha20Rng) -> KnownPoint {
        let scalar = Scalar::from_bytes_mod_order(rng.random());
        let torsion = EIGHT_TORSION[rng.random_range(0..8)];
        ((EdwardsPoint::mul_base(&scalar) + torsion).compress().0, scalar)
    }

    fn build_signature(key: KnownPoint, commitment: KnownPoint) -> SignedDigest {
        let digest = Digest([7; 32]);
        let hash = Sha512::digest([commitment.0, key.0, digest.0].as_flattened());
        let response = commitment.1 + Scalar::from_bytes_mod_order_wide(&hash.into()) * key.1;
        SignedDigest { key: key.0, commitment: commitment.0, response: response.to_bytes(), digest }
    }

    fn build_batch(rng: &mut ChaCha20Rng, length: usize) -> Vec<SignedDigest> {
        (0..length).map(|_| build_signature(generate_point(rng), generate_point(rng))).collect()
    }

    /// The points of small order, the y from 2 to 5 and those from p upward, each with both signs.
    fn list_special_encodings() -> Vec<EdwardsEncoding> {
        let mut encodings = EIGHT_TORSION.map(|point| point.compress().0).to_vec();
        encodings.extend((2..=5_u8).map(|y| Scalar::from(y).to_bytes()));
        let build_large = |low_byte| std::array::from_fn(|index| [low_byte, 0xff][index.min(1)]);
        encodings.extend((0xed..=0xff).map(build_large));
        let mut negated = encodings.clone();
        negated.iter_mut().for_each(|encoding| encoding[31] ^= 0x80);
        [encodings, negated].concat()
    }

    fn assert_verdict(items: &[SignedDigest], expected: bool) {
        for backend in list_backends() {
            assert_eq!(backend.verify_signatures(items), expected, "{backend:?}: {items:x?}");
        }
    }

    #[test]
    fn backends_accept_batches_with_torsion() {
        let items = build_batch(&mut ChaCha20Rng::seed_from_u64(1), 320);
        (0..=33).chain([320]).for_each(|length| assert_verdict(&items[..length], true));
    }

    #[test]
    fn backends_reject_a_changed_field_at_any_index() {
        let rng = &mut ChaCha20Rng::seed_from_u64(2);
        let items = build_batch(rng, BATCH_LENGTH);
        for index in 0..BATCH_LENGTH {
            for field in 0..4 {
                for bit in [255, rng.random_range(0..255)] {
                    let mut changed = items.clone();
                    let SignedDigest { key, commitment, response, digest } = &mut changed[index];
                    [key, commitment, response, &mut digest.0][field][bit / 8] ^= 1 << (bit % 8);
                    assert_verdict(&changed, false);
                }
            }
        }
    }

    #[test]
    fn backends_reject_errors_that_cancel_and_an_unreduced_response() {
        let items = build_batch(&mut ChaCha20Rng::seed_from_u64(3), BATCH_LENGTH);
        for other_index in 1..BATCH_LENGTH {
            let mut changed = items.clone();
            for (index, error) in [(0, Scalar::ONE), (other_index, -Scalar::ONE)] {
                let response = Scalar::from_bytes_mod_order(items[index].response);
                changed[index].response = (response + error).to_bytes();
            }
            assert_verdict(&changed, false);
        }
        let (mut changed, neutral) = (items, (EIGHT_TORSION[0].compress().0, Scalar::ZERO));
        changed[0] = build_signature(neutral, neutral);
        assert_verdict(&changed, true);
        // The group order, in place of 0.
        changed[0].response = (-Scalar::ONE).to_bytes();
        changed[0].response[0] += 1;
        assert_verdict(&changed, false);
    }

    #[test]
    fn backends_agree_on_special_encodings() {
        let rng = &mut ChaCha20Rng::seed_from_u64(4);
        let (items, mut valid_count) = (build_batch(rng, BATCH_LENGTH), 0);
        for encoding in list_special_encodings() {
            let point = CompressedEdwardsY(encoding).decompress();
            let is_valid = point.is_some_and(|point| point.is_small_order());
            let (special, ordinary) = ((encoding, Scalar::ZERO), generate_point(rng));
            for item in [build_signature(special, ordinary), build_signature(ordinary, special)] {
                let mut changed = items.clone();
                changed[rng.random_range(0..BATCH_LENGTH)] = item;
                assert_verdict(&changed, is_valid);
            }
            valid_count += usize::from(is_valid);
        }
        assert_eq!(valid_count, 2 * (EIGHT_TORSION.len() + 2));
    }

    #[test]
    fn backends_convert_any_key_like_the_library() {
        let rng = &mut ChaCha20Rng::seed_from_u64(5);
        let mut keys = list_special_encodings();
        keys.extend((0..101).map(|_| rng.random::<EdwardsEncoding>()));
        let convert_key = |key: &EdwardsEncoding| {
            CompressedEdwardsY(*key).decompress().unwrap_or_default().to_montgomery().0
        };
        for backend in list_backends() {
            let expected = Vec::from_iter(keys.iter().map(convert_key));
            assert_eq!(backend.convert_keys(&keys), expected, "{backend:?}");
        }
    }
}
