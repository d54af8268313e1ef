//! The memory and the signature checks that a file without valid signatures can cause.

use std::collections::BTreeMap;

use qmix_protocol::directory::AuthoritySet;

use super::*;

/// Returns the error for a file of format 3 with these lists, and without signatures.
fn decode_lists(
    cascades: Vec<Cascade>,
    named_parameters: Vec<BTreeMap<String, u32>>,
    authority_sets: Vec<AuthoritySet>,
) -> String {
    let empty_list = 0_u32;
    let extension = (named_parameters, empty_list, empty_list, authority_sets, empty_list);
    let body = (Digest([1; 32]), 1_u64, cascades, 1_u32, empty_list, extension);
    let bytes = [&b"QMIXDIR\x03"[..], &borsh::to_vec(&body).unwrap()].concat();
    SignedDirectory::decode(&bytes).unwrap_err().to_string()
}

#[test]
fn lists_that_take_far_more_memory_than_bytes_are_refused_by_their_length() {
    let cascade = Cascade { groups: Vec::new(), ..build_directory().cascades.remove(0) };
    let many_groups = Cascade { groups: vec![Vec::new(); 9], ..cascade.clone() };
    let many_values = (0..129).map(|index| (index.to_string(), 0)).collect();
    let set = AuthoritySet { keys: Default::default(), threshold: 1 };
    let cases = [
        (decode_lists(vec![cascade; 1025], vec![], vec![]), "1025 cascades"),
        (decode_lists(vec![many_groups], vec![], vec![]), "9 groups"),
        (decode_lists(vec![], vec![BTreeMap::new(); 1025], vec![]), "1025 cascades"),
        (decode_lists(vec![], vec![many_values], vec![]), "129 named parameters"),
        (decode_lists(vec![], vec![], vec![set; 102]), "102 authority sets"),
    ];
    for (error, expected) in cases {
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn signatures_of_the_pinned_keys_are_checked_before_those_of_earlier_sets() {
    let build_authorities = |seed| {
        let keys = vec![AuthorityKey::from(&IdentitySecret::from_seed([seed; 32]))];
        Authorities { network: Digest([1; 32]), keys, threshold: 1 }
    };
    let authority_sets = [1, 2].map(|seed| build_authorities(seed).to_set()).into();
    let unsigned = SignedDirectory::new(Directory { authority_sets, ..build_directory() });
    assert_eq!(
        unsigned.verify(&build_authorities(2)),
        Err(DirectoryError::TooFewSignatures { signature_count: 0, threshold: 1 })
    );
}
