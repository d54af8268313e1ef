//! Compares the backends. `tests/vectors.rs` checks the one that the features select.

use curve25519_dalek::constants::{EIGHT_TORSION, X25519_LOW_ORDER_POINTS};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{aws_lc, portable};

#[test]
fn aes_128_gcm_gives_equal_ciphertexts_and_rejects_a_changed_bit() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    for length in [0, 1, 15, 16, 17, 2200] {
        let (key, nonce) = (rng.random(), rng.random());
        let (native, portable) = (aws_lc::Aes128Gcm::new(&key), portable::Aes128Gcm::new(&key));
        let plaintext = Vec::from_iter(rng.random_iter::<u8>().take(length));
        assert_eq!(
            native.seal(nonce, &plaintext, &mut []),
            portable.seal(nonce, &plaintext, &mut [])
        );

        let [mut ciphertext, mut other] = [(); 2].map(|()| plaintext.clone());
        let tag = native.seal(nonce, &[], &mut ciphertext);
        assert_eq!((portable.seal(nonce, &[], &mut other), &other), (tag, &ciphertext));

        let (mut sealed, mut changed) =
            ([&ciphertext[..], &tag].concat(), [&other[..], &tag].concat());
        assert_eq!(portable.open(nonce, &mut sealed), Some(length));
        assert_eq!(sealed[..length], plaintext);
        changed[length / 2] ^= 1;
        assert_eq!(portable.open(nonce, &mut changed.clone()), None);
        assert_eq!(native.open(nonce, &mut changed), None);
    }
}

/// Test case 14 of the GCM specification.
#[test]
fn aes_256_gcm_opens_a_known_ciphertext_and_no_shorter_one() {
    let sealed =
        hex::decode("cea7403d4d606b6e074ec5d3baf39d18d0d1c8a799996bf0265b98b5d48ab919").unwrap();
    for open in [aws_lc::open_aes_256_gcm, portable::open_aes_256_gcm] {
        let mut buffer = sealed.clone();
        assert_eq!((open(&[0; 32], [0; 12], &mut buffer), &buffer[..16]), (Some(16), &[0; 16][..]));
        for length in [0, 15, 31] {
            assert_eq!(open(&[0; 32], [0; 12], &mut sealed[..length].to_vec()), None);
        }
    }
}

#[test]
fn ed25519_gives_equal_signatures_and_verdicts() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    for _ in 0..20 {
        let (seed, message): (_, [u8; 32]) = rng.random();
        let (native, portable) =
            (aws_lc::Ed25519Key::from_seed(&seed), portable::Ed25519Key::from_seed(&seed));
        let (key, mut signature) = (native.get_public(), native.sign(&message));
        assert_eq!((portable.get_public(), portable.sign(&message)), (key, signature));
        assert!(portable::verify_ed25519(&key, &message, &signature));
        signature[rng.random_range(0..64)] ^= 1 << rng.random_range(0..8);
        assert!(!portable::verify_ed25519(&key, &message, &signature));
    }
}

/// Libraries differ on points of small order, and on their encodings that are not canonical.
#[test]
fn ed25519_gives_equal_verdicts_on_degenerate_keys() {
    let mut points = Vec::from(EIGHT_TORSION.map(|point| point.compress().0));
    // The identity with the sign bit, and with y = p + 1.
    points.push(std::array::from_fn(|index| [1, 0, 0x80][index.div_ceil(30)]));
    points.push(std::array::from_fn(|index| [0xee, 0xff, 0x7f][index.div_ceil(30)]));
    let mut valid_count = 0;
    for (key, commitment) in
        points.iter().flat_map(|key| points.iter().map(move |item| (key, item)))
    {
        let signature = [*commitment, [0; 32]].concat().try_into().unwrap();
        let expected = aws_lc::verify_ed25519(key, b"tip", &signature);
        assert_eq!(portable::verify_ed25519(key, b"tip", &signature), expected, "key {key:x?}");
        valid_count += usize::from(expected);
    }
    assert!(valid_count > 0);
}

#[test]
fn x25519_gives_equal_products() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let low_order_points = X25519_LOW_ORDER_POINTS.map(|point| point.0);
    let random_points: [[u8; 32]; 20] = rng.random();
    for point in random_points.into_iter().chain(low_order_points).chain([[0xff; 32]]) {
        let scalar = rng.random();
        let (native, portable) =
            (aws_lc::X25519Key::new(&scalar), portable::X25519Key::new(&scalar));
        assert_eq!(native.get_public(), portable.get_public());
        assert_eq!(native.multiply_point(&point), portable.multiply_point(&point));
    }
}
