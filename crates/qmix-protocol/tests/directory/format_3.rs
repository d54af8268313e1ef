//! What format 3 adds: successions of authority keys, replaced mailbox keys and named parameters.

use qmix_crypto::hash_bytes;
use qmix_protocol::BatchNumber;
use qmix_protocol::directory::RemovedCascade;

use super::*;

/// The seeds of three generations of keys.
const GENERATIONS: [[u8; 3]; 3] = [[1, 2, 3], [1, 4, 5], [1, 2, 6]];

fn build_secret(seed: u8) -> IdentitySecret {
    IdentitySecret::from_seed([seed; 32])
}

fn build_authorities(seeds: [u8; 3]) -> Authorities {
    let keys = seeds.map(|seed| AuthorityKey::from(&build_secret(seed))).into();
    Authorities { network: Digest([1; 32]), keys, threshold: 2 }
}

/// Returns the version after `previous`, which has `generations` and is signed by `signers`.
fn sign_successor(
    previous: &SignedDirectory,
    generations: &[[u8; 3]],
    signers: &[u8],
) -> SignedDirectory {
    let mut directory = previous.get_unverified().clone();
    directory.version += 1;
    directory.authority_sets =
        generations.iter().map(|&seeds| build_authorities(seeds).to_set()).collect();
    let mut signed = previous.draft_successor(directory);
    signers.iter().for_each(|&seed| signed.sign(&build_secret(seed)).unwrap());
    signed
}

fn build_extended_directory() -> Directory {
    let mut directory = Directory { version: 6, ..build_directory() };
    directory.cascades[0].parameters.admission_rate = 900;
    directory.removed_cascades.push(RemovedCascade {
        undrained_version: None,
        id: CascadeId(2),
        exit_identities: (10..14).map(|index| build_relay(index).identity).collect(),
        last_batch: BatchNumber(70),
        custodian: CascadeId(3),
    });
    directory.mailboxes.push(Mailbox {
        sealing_key: MailboxPublicKey([50; 32]),
        acknowledgement_key: [51; 32],
        added_version: 6,
        seal_version: 2,
        ..directory.mailboxes[0].clone()
    });
    directory.mailboxes[0].state = MailboxState::Closed;
    directory.update_reply_cascades();
    directory
}

/// Returns one version for each of `GENERATIONS`.
fn build_history() -> [SignedDirectory; 3] {
    let first = sign_successor(&SignedDirectory::new(build_extended_directory()), &[], &[2, 3]);
    let second = sign_successor(&first, &GENERATIONS[..2], &[1, 2, 4]);
    let third = sign_successor(&second, &GENERATIONS, &[4, 5, 2, 6]);
    [first, second, third]
}

#[test]
fn vector_verifies_with_the_keys_of_every_generation() {
    let [.., signed] = build_history();
    let vector = std::fs::read("../../vectors/directory-v3.bin").unwrap();
    assert!(vector == signed.encode() && vector.starts_with(b"QMIXDIR\x03"));
    let load =
        |bytes: &[u8], seeds| SignedDirectory::decode(bytes)?.verify(&build_authorities(seeds));
    for seeds in GENERATIONS {
        assert_eq!(load(&vector, seeds).as_ref(), Ok(signed.get_unverified()));
    }
    assert_eq!(load(&vector, [1, 2, 9]), Err(DirectoryError::UnknownAuthorities));
    // A reader with the newest keys must not pass on a file that an older reader would refuse.
    for index in (0..vector.len()).step_by(7) {
        let mut altered = vector.clone();
        altered[index] ^= 1;
        assert!(load(&altered, GENERATIONS[2]).is_err(), "byte {index}");
    }
}

#[test]
fn replaced_keys_cannot_sign_for_a_reader_that_has_seen_their_successors() {
    let [first, second, _] = build_history();
    let plain_fork = sign_successor(&sign_successor(&first, &[], &[]), &[], &[2, 3]);
    let succession_fork = sign_successor(&plain_fork, &[GENERATIONS[0], [2, 3, 9]], &[2, 3]);
    for fork in [plain_fork, succession_fork] {
        let directory = fork.verify(&build_authorities(GENERATIONS[0])).unwrap();
        let error = second.get_unverified().validate_successor(&directory).unwrap_err();
        assert!(error.to_string().contains("keys that were replaced"), "{error}");
    }
    let result = sign_successor(&second, &GENERATIONS[..2], &[2, 3])
        .verify(&build_authorities(GENERATIONS[0]));
    assert_eq!(result, Err(DirectoryError::TooFewSignatures { signature_count: 0, threshold: 2 }));
}

#[test]
fn endorsement_is_invalid_in_another_sequence() {
    // Keys 1 and 2 endorsed the second generation, and are also a threshold of the third.
    let [_, second, _] = build_history();
    let reversed = sign_successor(&second, &[GENERATIONS[2], GENERATIONS[1]], &[4, 5]);
    assert_eq!(
        reversed.verify(&build_authorities(GENERATIONS[2])),
        Err(DirectoryError::TooFewEndorsements { signature_count: 0, threshold: 2 })
    );
}

#[test]
fn parameter_of_a_later_release_is_verified_and_forwarded_but_not_signed() {
    let mut bytes = SignedDirectory::new(build_extended_directory()).encode();
    let offset = bytes.windows(14).position(|window| window == b"admission_rate").unwrap();
    bytes[offset..][..14].copy_from_slice(b"later_addition");
    bytes.truncate(bytes.len() - size_of::<u32>());
    let digest = hash_bytes("qmix/directory", &bytes[8..]);
    let signatures =
        [1, 2].map(build_secret).map(|secret| (AuthorityKey::from(&secret), secret.sign(&digest)));
    bytes.extend(borsh::to_vec(&std::collections::BTreeMap::from(signatures)).unwrap());

    let mut signed = SignedDirectory::decode(&bytes).unwrap();
    assert_eq!(signed.encode(), bytes);
    assert_eq!(signed.sign(&build_secret(3)), Err(DirectoryError::UnknownContent));
    let directory = signed.verify(&build_authorities(GENERATIONS[0])).unwrap();
    assert_eq!(directory.cascades[0].parameters, build_directory().cascades[0].parameters);
}

#[test]
fn bandwidths_are_signed_and_may_change() {
    let known = build_directory();
    let mut directory = Directory { version: 6, ..known.clone() };
    directory.cascades[0].groups[0][3].bandwidth_mbit = 200.try_into().ok();
    directory.cascades[0].groups[1][0].bandwidth_mbit = 1000.try_into().ok();
    assert_eq!(known.validate_successor(&directory), Ok(()));
    let mut bytes = sign_successor(&SignedDirectory::new(directory.clone()), &[], &[1, 2]).encode();
    let load =
        |bytes: &[u8]| SignedDirectory::decode(bytes)?.verify(&build_authorities(GENERATIONS[0]));
    assert_eq!(load(&bytes).unwrap().cascades, directory.cascades);
    let name = b"bandwidth_mbit.3";
    let offset = bytes.windows(name.len()).position(|window| window == name).unwrap();
    bytes[offset + name.len()] += 1;
    assert!(matches!(load(&bytes), Err(DirectoryError::TooFewSignatures { .. })));
}

#[test]
fn successor_keeps_replaced_keys_seal_versions_and_removed_cascades() {
    let known = build_extended_directory();
    assert_eq!(build_directory().validate_successor(&known), Ok(()));
    let cases: [Case; 10] = [
        (|new| new.mailboxes[0].state = MailboxState::Open, "listed twice"),
        (|new| new.mailboxes[2].bucket = BucketIndex(1), "bucket of mailbox"),
        (|new| new.mailboxes[2].seal_version = 1, "decreased"),
        (|new| new.mailboxes.truncate(2), "removed"),
        (|new| new.removed_cascades[0].exit_identities.swap(0, 1), "members of cascade 2"),
        (|new| new.removed_cascades[0].custodian = CascadeId(9), "custodian 9"),
        (|new| new.removed_cascades[0].id = CascadeId(3), "listed twice"),
        (|new| new.reply_cascades[0].added_version = 7, "reply cascade 3 changed"),
        (|new| new.reply_cascades[0].id = CascadeId(9), "reply cascade 9 is not a cascade"),
        (|new| new.reply_cascades.extend_from_within(..), "reply cascade 3 is listed twice"),
    ];
    for (change, expected) in cases {
        let mut changed = Directory { version: 7, ..known.clone() };
        change(&mut changed);
        let error = changed.validate().and(known.validate_successor(&changed)).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[test]
fn typed_name_matches_or_suggests_the_newest_key() {
    let directory = build_extended_directory();
    let current = directory.mailboxes.last();
    for name in ["Tägliche Post 0", " TA\u{308}GLICHE  post 0"] {
        assert_eq!(directory.match_mailbox(name), current, "{name}");
    }
    for name in ["Tagliche Psot 0", "Tägliche P\u{43e}st 0"] {
        assert_eq!(
            (directory.match_mailbox(name), directory.suggest_mailbox(name)),
            (None, current)
        );
    }
    assert_eq!(directory.suggest_mailbox("Valley Gazette"), None);
}

#[test]
fn replies_follow_the_active_cascade_and_keep_their_first_version() {
    let mut directory = build_directory();
    directory.update_reply_cascades();
    assert!(directory.reply_cascades.is_empty(), "no mailbox has seal version 2");

    let mut directory = build_extended_directory();
    directory.cascades.push(Cascade { id: CascadeId(4), ..directory.cascades[0].clone() });
    for (active_index, expected) in [(1, [(3, 6), (4, 7)]), (0, [(4, 7), (3, 6)])] {
        let mut successor = Directory { version: directory.version + 1, ..directory.clone() };
        successor.cascades[active_index].state = CascadeState::Active;
        successor.cascades[1 - active_index].state = CascadeState::Draining;
        successor.update_reply_cascades();
        assert_eq!(successor.validate().and(directory.validate_successor(&successor)), Ok(()));
        let entries = successor.reply_cascades.iter().map(|item| (item.id.0, item.added_version));
        assert_eq!(Vec::from_iter(entries), expected);
        directory = successor;
    }
    directory.cascades.pop();
    directory.update_reply_cascades();
    assert_eq!(directory.reply_cascades, build_extended_directory().reply_cascades);
}
