//! Identities, Ed25519 signatures and BLS multi-signatures.

use blst::{MultiPoint, min_sig};
use qmix_crypto::*;

const DIGEST: Digest = Digest([1; 32]);

#[test]
fn ed25519_signature_verifies_only_for_its_signer_and_digest() {
    let [signer, other] = [[1; 32], [2; 32]].map(IdentitySecret::from_seed);
    let signature = signer.sign(&DIGEST);
    assert!(signer.get_public().verify(&DIGEST, &signature));
    assert!(!signer.get_public().verify(&Digest::default(), &signature));
    assert!(!other.get_public().verify(&DIGEST, &signature));
}

#[test]
fn aggregate_verifies_only_for_exactly_its_signers() {
    let signers: Vec<_> = (0..4).map(|index| IdentitySecret::from_seed([index; 32])).collect();
    let keys: Vec<_> = signers
        .iter()
        .map(|signer| BlsVerifyingKey::from_identity(&signer.get_public()).unwrap())
        .collect();
    let keys: Vec<_> = keys.iter().collect();
    let signatures: Vec<_> = signers[..3].iter().map(|signer| signer.sign_bls(&DIGEST)).collect();
    let aggregate = aggregate_bls(&signatures).unwrap();
    assert!(verify_bls(&keys[..3], &DIGEST, &aggregate));
    assert!(!verify_bls(&keys[..3], &Digest::default(), &aggregate));
    for other_keys in [&keys[..0], &keys[..2], &keys[1..], &keys] {
        assert!(!verify_bls(other_keys, &DIGEST, &aggregate));
    }
    let mut infinity = BlsSignature([0; 48]);
    infinity.0[0] = 0xc0;
    assert!(!verify_bls(&keys, &DIGEST, &infinity));
    assert_eq!(aggregate_bls(&[]), None);
    assert_eq!(aggregate_bls(&[aggregate, BlsSignature([0xff; 48])]), None);
}

#[test]
fn batch_verifies_only_if_each_claim_is_valid() {
    let signers = [1, 2, 3].map(|seed| IdentitySecret::from_seed([seed; 32]));
    let keys =
        signers.each_ref().map(|item| BlsVerifyingKey::from_identity(&item.get_public()).unwrap());
    let claims = [0, 1, 2].map(|index| {
        let digest = Digest([index as u8; 32]);
        (vec![&keys[index]], digest, signers[index].sign_bls(&digest))
    });
    assert!(verify_bls_batch(&claims) && !verify_bls_batch(&[]));
    for index in 0..3 {
        let mut altered = claims.clone();
        altered[index].1 = Digest([9; 32]);
        assert!(!verify_bls_batch(&altered));
        // Swapping two signatures leaves their sum unchanged.
        let (mut swapped, next_index) = (claims.clone(), (index + 1) % 3);
        (swapped[index].2, swapped[next_index].2) = (claims[next_index].2, claims[index].2);
        assert!(!verify_bls_batch(&swapped));
    }
}

/// Returns the compressed point with the x coordinate `x`, which may not be on the curve.
fn encode_point<const LENGTH: usize>(x: u8) -> [u8; LENGTH] {
    let mut bytes = [0; LENGTH];
    (bytes[0], bytes[LENGTH - 1]) = (0x80, x);
    bytes
}

#[test]
fn curve_points_outside_the_subgroup_are_rejected() {
    let signer = IdentitySecret::from_seed([1; 32]);
    let mut keys = (1..=u8::MAX).map(encode_point::<96>);
    let bls_key = keys.find(|bytes| min_sig::PublicKey::uncompress(bytes).is_ok()).unwrap();
    let identity = PublicIdentity { bls_key, ..signer.get_public() };
    assert_eq!(BlsVerifyingKey::from_identity(&identity), Err(CryptoError::InvalidBlsKey));

    // Multiplying by the group order leaves a point that does not change a pairing.
    let decode_point = |x| min_sig::Signature::uncompress(&encode_point::<48>(x)).ok();
    let point = (1..=u8::MAX).find_map(decode_point).unwrap();
    let torsion =
        BlsSignature([point].mult(&blstrs::Scalar::char(), 255).to_signature().compress());
    let altered = aggregate_bls(&[signer.sign_bls(&DIGEST), torsion]).unwrap();
    let key = BlsVerifyingKey::from_identity(&signer.get_public()).unwrap();
    assert!(!verify_bls(&[&key], &DIGEST, &altered));
    assert!(!verify_bls_batch(&[(vec![&key], DIGEST, altered)]));
}

#[test]
fn keys_that_sum_to_infinity_verify_nothing() {
    let identity = IdentitySecret::from_seed([1; 32]).get_public();
    let mut negated = identity.clone();
    negated.bls_key[0] ^= 0x20;
    let keys = [identity, negated].map(|item| BlsVerifyingKey::from_identity(&item).unwrap());
    let mut infinity = BlsSignature([0; 48]);
    infinity.0[0] = 0xc0;
    assert!(!verify_bls(&keys.each_ref(), &DIGEST, &infinity));
    assert!(!verify_bls_batch(&[(keys.iter().collect(), DIGEST, infinity)]));
    assert!(!verify_bls_batch(&[(vec![&keys[0]], DIGEST, infinity)]));
}

#[test]
fn validation_names_the_invalid_field() {
    let [identity, other] =
        [[1; 32], [2; 32]].map(|seed| IdentitySecret::from_seed(seed).get_public());
    assert_eq!(identity.validate(), Ok(()));
    let mut infinity = [0; 96];
    infinity[0] = 0xc0;
    for (invalid, expected) in [
        (PublicIdentity { signing_key: [0; 32], ..identity }, CryptoError::InvalidSigningKey),
        (PublicIdentity { bls_key: infinity, ..identity }, CryptoError::InvalidBlsKey),
        (
            PublicIdentity { bls_key: other.bls_key, ..identity },
            CryptoError::InvalidPossessionProof,
        ),
    ] {
        assert_eq!(invalid.validate(), Err(expected));
    }
}

#[test]
fn identity_text_form_round_trips_and_the_secret_is_redacted() {
    let secret = IdentitySecret::from_seed([1; 32]);
    let json = serde_json::to_string(&secret.get_public()).unwrap();
    assert_eq!(serde_json::from_str::<PublicIdentity>(&json).unwrap(), secret.get_public());
    let error = serde_json::from_str::<PublicIdentity>("\"abcd\"").unwrap_err();
    assert!(error.to_string().contains("352 hexadecimal digits"), "{error}");
    assert_eq!(format!("{secret:?}"), "IdentitySecret(<redacted>)");
}
