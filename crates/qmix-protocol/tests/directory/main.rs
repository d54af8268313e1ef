//! Signing and validation of the directory.

mod format_3;
mod format_4;
mod large_packets;
mod unsigned_files;

use qmix_crypto::{Digest, IdentitySecret, MailboxPublicKey};
use qmix_protocol::CascadeId;
use qmix_protocol::directory::{
    Authorities, AuthorityKey, Cascade, CascadeState, Directory, DirectoryError, Mailbox,
    MailboxState, Parameters, RelayDescriptor, SignedDirectory,
};
use qmix_protocol::ids::BucketIndex;

/// A change to a directory, and text that the resulting error must contain.
type Case = (fn(&mut Directory), &'static str);

fn build_relay(index: u8) -> RelayDescriptor {
    RelayDescriptor {
        name: format!("relay-{index}"),
        bandwidth_mbit: None,
        identity: IdentitySecret::from_seed([index; 32]).get_public(),
        peer_address: format!("relay-{index}.example.org:7000"),
        public_address: format!("[2001:db8::{index}]:443"),
    }
}

fn build_directory() -> Directory {
    let build_mailbox = |index: u8| Mailbox {
        name: format!("Tägliche Post {index}"),
        bucket: BucketIndex(index.into()),
        sealing_key: MailboxPublicKey([index; 32]),
        acknowledgement_key: [index + 100; 32],
        added_version: 1,
        state: if index == 1 { MailboxState::Retired } else { MailboxState::Open },
        seal_version: 1,
        is_closed_by_replacement: false,
    };
    let cascade = Cascade {
        id: CascadeId(3),
        state: CascadeState::Active,
        parameters: Parameters { layer_order: 1, ..Parameters::default() },
        groups: vec![(0..4).map(build_relay).collect(), (4..8).map(build_relay).collect()],
    };
    let mailboxes = (0..2).map(build_mailbox).collect();
    Directory {
        network: Digest([1; 32]),
        version: 5,
        cascades: vec![cascade],
        bucket_count: 3,
        mailboxes,
        ..Directory::default()
    }
}

#[test]
fn directory_needs_the_threshold_of_pinned_keys() {
    let secrets = [200, 201, 202, 203].map(|seed| IdentitySecret::from_seed([seed; 32]));
    let keys = secrets[..3].iter().map(AuthorityKey::from).collect();
    let authorities = Authorities { network: Digest([1; 32]), keys, threshold: 2 };
    let mut signed = SignedDirectory::new(build_directory());
    for secret in [&secrets[0], &secrets[0], &secrets[3]] {
        signed.sign(secret).unwrap();
    }
    let expected = DirectoryError::TooFewSignatures { signature_count: 1, threshold: 2 };
    assert_eq!(signed.clone().verify(&authorities), Err(expected));

    signed.sign(&secrets[2]).unwrap();
    let bytes = signed.encode();
    let load = |bytes: &[u8], authorities| SignedDirectory::decode(bytes)?.verify(authorities);
    assert_eq!(load(&bytes, &authorities), Ok(build_directory()));
    for index in 0..bytes.len() / 2 {
        let mut altered = bytes.clone();
        altered[index] ^= 1;
        assert!(
            load(&altered, &authorities).is_err() && load(&bytes[..index], &authorities).is_err()
        );
    }
    let other_network = Authorities { network: Digest([2; 32]), ..authorities.clone() };
    assert!(matches!(load(&bytes, &other_network), Err(DirectoryError::WrongNetwork { .. })));
    let no_threshold = Authorities { threshold: 0, ..authorities.clone() };
    assert!(matches!(load(&bytes, &no_threshold), Err(DirectoryError::InvalidAuthorities(_))));
}

#[test]
fn sample_of_format_version_2_has_a_closed_mailbox_that_cannot_reopen() {
    let (mut directory, secret) = (build_directory(), IdentitySecret::from_seed([200; 32]));
    directory.mailboxes[0].state = MailboxState::Closed;
    let (network, keys) = (directory.network, vec![AuthorityKey::from(&secret)]);
    let sample = std::fs::read("tests/samples/directory-v2.bin").unwrap();
    // A stored draft is signed in the format that it has.
    let mut signed = SignedDirectory::decode(&sample).unwrap();
    signed.sign(&secret).unwrap();
    assert!(sample == signed.encode() && sample.starts_with(b"QMIXDIR\x02"));
    let authorities = Authorities { network, keys, threshold: 1 };
    assert_eq!(SignedDirectory::decode(&sample).unwrap().verify(&authorities).unwrap(), directory);

    let error = directory.validate_successor(&Directory { version: 6, ..build_directory() });
    assert!(error.unwrap_err().to_string().contains("was closed"));
}

#[test]
fn cascade_of_a_released_format_keeps_its_layer_order() {
    let sample = std::fs::read("tests/samples/directory-v2.bin").unwrap();
    let released = SignedDirectory::decode(&sample).unwrap().get_unverified().clone();
    let list_joins = |parameters| {
        let groups = vec![(0..7).map(build_relay).collect()];
        let cascade = Cascade { parameters, groups, ..released.cascades[0].clone() };
        let committees = cascade.build_committees(released.network).unwrap();
        Vec::from_iter(committees[0].iter_joins(qmix_protocol::MemberIndex(5)))
    };
    assert_eq!(list_joins(released.cascades[0].parameters.clone()), [2, 6, 8, 14]);
    assert_eq!(list_joins(Parameters { layer_order: 2, ..Parameters::default() }), [8, 16]);
    assert_eq!(list_joins(Parameters::default()), [3, 16]);

    let mut successor = Directory { version: 6, ..released.clone() };
    successor.cascades[0].parameters = Parameters::default();
    let encoded = SignedDirectory::new(successor.clone()).encode();
    assert_eq!(*SignedDirectory::decode(&encoded).unwrap().get_unverified(), successor);
    // Releases 0.3 and 0.4 refuse order 3 under this name, which follows its length.
    assert!(!encoded.windows(15).any(|bytes| bytes == b"\x0b\0\0\0layer_order"));
    let error = released.validate_successor(&successor).unwrap_err();
    assert!(error.to_string().contains("changed its parameters"), "{error}");
    successor.cascades[0].parameters.layer_order = 4;
    assert!(successor.validate().unwrap_err().to_string().contains("layer_order is 4"));
}

#[test]
fn authority_refuses_to_sign_an_invalid_directory() {
    let cases: [Case; 9] = [
        (
            |new| new.cascades[0].groups[0][1].identity.possession_proof[5] ^= 1,
            "\"relay-1\": possession_proof",
        ),
        (|new| new.cascades[0].groups[1].truncate(3), "group 1 has 3 members"),
        (|new| new.cascades[0].groups[0] = (10..20).map(build_relay).collect(), "120"),
        (|new| new.cascades[0].groups[1][0] = build_relay(0), "\"relay-0\" is listed twice"),
        (|new| new.cascades[0].groups[0][0].peer_address = "host".into(), "HOST:PORT"),
        (|new| new.cascades[0].parameters.epoch_seconds = 0, "epoch_seconds is 0"),
        (|new| new.mailboxes[0].bucket = BucketIndex(3), "bucket_count is 3"),
        (|new| new.mailboxes[0].name = "a\u{1b}[2J".into(), "control character"),
        (|new| new.mailboxes[0].sealing_key = new.mailboxes[1].sealing_key, "same key"),
    ];
    for (change, expected) in cases {
        let mut directory = build_directory();
        change(&mut directory);
        let error =
            SignedDirectory::new(directory).sign(&IdentitySecret::from_seed([9; 32])).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[test]
fn successor_keeps_members_parameters_and_mailboxes() {
    let known = build_directory();
    let mut successor = Directory { version: 9, bucket_count: 4, ..known.clone() };
    successor.cascades.push(Cascade { id: CascadeId(4), ..known.cascades[0].clone() });
    successor.cascades[0].state = CascadeState::Draining;
    successor.cascades[0].groups[0][0].peer_address = "moved.example.org:7000".into();
    successor.mailboxes[0].state = MailboxState::Retired;
    assert_eq!(known.validate_successor(&known), Ok(()));
    assert_eq!(known.validate_successor(&successor), Ok(()));

    let cases: [Case; 10] = [
        (|new| new.version = 4, "rollback"),
        (|new| new.version = 5, "content differs"),
        (|new| new.cascades[0].groups[0].swap(0, 1), "members of cascade 3"),
        (|new| new.cascades[0].parameters.min_batch_size = 1, "parameters"),
        (|new| new.cascades[1].id = CascadeId(2), "reuses"),
        (|new| new.bucket_count = 2, "bucket_count decreased"),
        (|new| new.mailboxes[0].bucket = BucketIndex(2), "bucket of mailbox"),
        (|new| new.mailboxes[0].sealing_key.0[0] ^= 1, "keys of mailbox"),
        (|new| new.mailboxes[1].state = MailboxState::Open, "was retired"),
        (|new| new.mailboxes.truncate(1), "removed"),
    ];
    for (change, expected) in cases {
        let mut changed = successor.clone();
        change(&mut changed);
        let error = known.validate_successor(&changed).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}
