//! What format 4 adds: the records of ended cascades.

use qmix_protocol::BatchNumber;
use qmix_protocol::directory::EndedCascade;

use super::*;

fn build_directory_with_ended_cascades() -> Directory {
    let ended_cascades = vec![
        EndedCascade { id: CascadeId(1), last_batch: Some(BatchNumber(70)), ended_version: 4 },
        EndedCascade { id: CascadeId(4), last_batch: None, ended_version: 5 },
    ];
    Directory { ended_cascades, ..build_directory() }
}

#[test]
fn vector_has_ended_cascades_that_the_signature_covers() {
    let (directory, secret) =
        (build_directory_with_ended_cascades(), IdentitySecret::from_seed([1; 32]));
    let mut signed = SignedDirectory::new(directory.clone());
    signed.sign(&secret).unwrap();
    let vector = std::fs::read("../../vectors/directory-v4.bin").unwrap();
    assert!(vector == signed.encode() && vector.starts_with(b"QMIXDIR\x04"));
    let keys = vec![AuthorityKey::from(&secret)];
    let authorities = Authorities { network: directory.network, keys, threshold: 1 };
    let load = |bytes: &[u8]| SignedDirectory::decode(bytes)?.verify(&authorities);
    assert_eq!(load(&vector), Ok(directory));
    for index in vector.len() - 150..vector.len() {
        let mut altered = vector.clone();
        altered[index] ^= 1;
        assert!(load(&altered).is_err(), "byte {index}");
    }
}

#[test]
fn successor_keeps_ended_cascades_and_does_not_reuse_their_identifiers() {
    let known = build_directory_with_ended_cascades();
    let cases: [Case; 3] = [
        (|new| new.ended_cascades.truncate(1), "record of an ended cascade"),
        (|new| new.ended_cascades[0].last_batch = None, "record of an ended cascade"),
        (|new| new.cascades[0].id = CascadeId(4), "listed twice"),
    ];
    for (change, expected) in cases {
        let mut changed = Directory { version: 6, ..known.clone() };
        change(&mut changed);
        let error = changed.validate().and(known.validate_successor(&changed)).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}
