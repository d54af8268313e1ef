//! Identities, Ed25519 signatures and BLS multi-signatures.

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
