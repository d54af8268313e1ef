//! The common coin.

use qmix_crypto::*;

struct CoinGroup {
    layout: LayerLayout,
    verifier: CoinVerifier,
    digest: Digest,
    shares: Vec<(usize, BlsSignature)>,
}

fn build_group(fault_count: usize) -> CoinGroup {
    let layout = LayerLayout::new(fault_count).unwrap();
    let secrets: Vec<_> =
        (0..layout.layer_count()).map(|layer| CoinSecret::from_seed(&[layer as u8; 32])).collect();
    let keys: Vec<_> = secrets.iter().map(CoinSecret::get_public).collect();
    let digest = hash_bytes("test", b"view 3");
    let shares = (0..layout.member_count())
        .map(|member| {
            let held_secrets: Vec<_> = (secrets.iter().cloned().enumerate())
                .filter(|(layer, _)| layout.get_holder_mask(*layer) >> member & 1 == 1)
                .collect();
            (member, CoinSigner::new(layout, member, &held_secrets).sign_share(&digest))
        })
        .collect();
    CoinGroup { layout, verifier: CoinVerifier::new(layout, &keys).unwrap(), digest, shares }
}

#[test]
fn every_subset_above_the_fault_count_gives_the_same_coin() {
    for fault_count in [1, 2] {
        let CoinGroup { layout, verifier, digest, shares } = build_group(fault_count);
        let coin = verifier.combine_shares(&shares).unwrap();
        assert!(verifier.verify_coin(&digest, &coin));
        assert!(!verifier.verify_coin(&Digest::default(), &coin));
        for mask in 0..1 << layout.member_count() {
            let subset: Vec<_> =
                shares.iter().copied().filter(|(member, _)| mask >> member & 1 == 1).collect();
            let expected = (subset.len() > fault_count).then_some(coin);
            assert_eq!(verifier.combine_shares(&subset), expected, "mask {mask:b}");
        }
    }
}

#[test]
fn share_verifies_only_for_its_member_and_digest() {
    let CoinGroup { verifier, digest, shares, .. } = build_group(2);
    for (member, share) in &shares {
        assert!(verifier.verify_share(*member, &digest, share));
        assert!(!verifier.verify_share(member + 1, &digest, share));
        assert!(!verifier.verify_share(*member, &Digest::default(), share));
        assert!(!verifier.verify_coin(&digest, share));
    }
}

#[test]
fn repeated_unknown_and_malformed_shares_do_not_combine() {
    let CoinGroup { verifier, shares, .. } = build_group(2);
    for third_share in [shares[1], (7, shares[2].1), (2, BlsSignature([0xff; 48]))] {
        assert_eq!(verifier.combine_shares(&[shares[0], shares[1], third_share]), None);
    }
}

#[test]
fn verifier_rejects_missing_and_malformed_keys() {
    let layout = LayerLayout::new(1).unwrap();
    let expected = CryptoError::CoinKeyCount { key_count: 0, layer_count: 4 };
    assert_eq!(CoinVerifier::new(layout, &[]), Err(expected));
    let keys = [CoinPublicKey([1; 96]); 4];
    assert_eq!(CoinVerifier::new(layout, &keys), Err(CryptoError::InvalidBlsKey));
}
