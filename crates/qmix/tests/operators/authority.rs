//! The offline commands, without running relays.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::PermissionsExt;

use qmix::authority::{Workspace, check_cascade_is_drained};
use qmix_crypto::hash_bytes;
use qmix_protocol::context::encode;
use qmix_protocol::directory::{AuthorityKey, CascadeState, SignedDirectory};
use qmix_protocol::{BatchNumber, CascadeId, Epoch};
use qmix_relay::identity_file::read_identity_file;
use qmix_relay::monitoring::{MemberDetails, RelayStatus};

use crate::fixture::Operators;
use crate::support::assert_exit_code;

fn draft_directory() -> Operators {
    let operators = Operators::new("../www/directory.bin");
    operators.build_directory(1, 3, "");
    operators
}

#[test]
fn publication_needs_the_threshold_of_signatures_on_the_final_draft() {
    let operators = draft_directory();
    operators.run("authority keygen --key stranger.key");
    operators.assert_authority_fails("sign --key stranger.key", "does not list key");
    operators.run_authority("sign --key signer-1/secret.key");
    operators.run_authority("sign --key signer-1/secret.key");
    operators.assert_authority_fails(
        "publish --output www/directory.bin",
        "1 valid authority signatures",
    );
    assert!(
        operators.run_authority("mailbox retire newsroom-1").contains("0 of 2 required signatures")
    );
    assert!(!operators.get_path("www").exists());

    operators.sign_and_publish();
    assert!(operators.run_authority("show www/directory.bin").contains("\"newsroom-1\" (retired)"));
    operators.run_authority("publish --output copy.bin");
    let read = |path| fs::read(operators.get_path(path)).unwrap();
    assert_eq!(read("copy.bin"), read("www/directory.bin"));
    operators.assert_authority_fails(
        "build --newsrooms newsrooms.csv relay-0/descriptor.toml",
        "already published",
    );
}

#[test]
fn keys_and_configurations_are_private_and_never_overwritten() {
    let operators = draft_directory();
    for path in ["signer-0/secret.key", "relay-0/identity.key"] {
        assert_eq!(
            fs::metadata(operators.get_path(path)).unwrap().permissions().mode() & 0o777,
            0o600
        );
    }
    let initialize =
        "relay init --bandwidth-mbit 1000 --name relay-0 --network authority/client.toml --host";
    let cases = [
        ("authority keygen --key signer-0/secret.key".to_owned(), "already exists"),
        (
            format!("authority init --dir authority --url x --authority {}", "ab".repeat(32)),
            "already exists",
        ),
        (format!("{initialize} a.invalid --dir relay-0"), "already exists"),
        (format!("{initialize} a.invalid:7400 --dir new"), "HOST:PORT"),
        (format!("{initialize} a.invalid --dir new/keys --data-directory new"), "must be outside"),
    ];
    for (line, expected_text) in cases {
        assert_exit_code(&operators.get_output(&line), 2, expected_text);
    }
    assert!(!operators.get_path("new").exists());
}

#[test]
fn relay_moves_to_another_address_with_its_identity() {
    let operators = draft_directory();
    operators.sign_and_publish();
    fs::remove_file(operators.get_path("relay-2/relay.toml")).unwrap();
    operators.run("relay init --bandwidth-mbit 1000 --dir relay-2 --name relay-2 --network authority/client.toml --host 2001:db8::1");
    operators.run_authority("member update relay-2/descriptor.toml");
    operators.sign_and_publish();
    assert_eq!(
        operators.read_published().cascades[0].groups[0][2].peer_address,
        "[2001:db8::1]:7400"
    );
    operators.assert_authority_fails(
        &format!("member update {}", operators.initialize_relay(4)),
        "member replace",
    );
}

#[test]
fn replacement_is_a_new_cascade_and_identifiers_are_never_reused() {
    let operators = draft_directory();
    operators.sign_and_publish();
    operators
        .assert_authority_fails("member replace relay-1 relay-2/descriptor.toml", "listed twice");
    let replace = format!("member replace relay-1 {}", operators.initialize_relay(4));
    operators.run_authority(&replace);
    operators.sign_and_publish();
    let cascade = &operators.read_published().cascades[1];
    let names: Vec<_> = cascade.iter_members().map(|relay| relay.name.as_str()).collect();
    assert_eq!(
        (cascade.state, names),
        (CascadeState::Standby, vec!["relay-0", "relay-4", "relay-2", "relay-3"])
    );

    operators.assert_authority_fails("cascade remove 1 --force", "cascade drain 1");
    // The first removal makes cascade 0 the custodian, although its relays do not answer.
    for line in
        ["cascade drain 1", "cascade remove 1 --force", "cascade remove 1 --force", &replace]
    {
        operators.run_authority(line);
        operators.sign_and_publish();
    }
    let ids: Vec<_> =
        operators.read_published().cascades.iter().map(|cascade| cascade.id).collect();
    assert_eq!(ids, [CascadeId(0), CascadeId(2)]);
    let ended = operators.read_published().ended_cascades;
    assert_eq!(Vec::from_iter(ended.iter().map(|item| (item.id.0, item.last_batch))), [(1, None)]);
    assert!(operators.run_authority("cascade drain 0").contains("no cascade is active"));
}

#[test]
fn cascade_goes_on_standby_only_after_it_has_drained() {
    let operators = draft_directory();
    operators.sign_and_publish();
    operators.assert_authority_fails("cascade standby 0", "cascade drain 0");
    operators.run_authority("cascade drain 0");
    operators.sign_and_publish();
    operators.assert_authority_fails("cascade standby 0", "0 entry members have drained");
    operators.run_authority("cascade standby 0 --force");
    operators.sign_and_publish();
    assert_eq!(operators.read_published().cascades[0].state, CascadeState::Standby);
}

#[test]
fn members_that_drained_under_an_older_version_do_not_count() {
    let operators = draft_directory();
    operators.sign_and_publish();
    let cascade = &operators.read_published().cascades[0];
    let mut member = MemberDetails::default();
    member.status.is_drained = true;
    let status = RelayStatus { directory_version: 2, members: vec![member], ..Default::default() };
    let answers = cascade
        .iter_members()
        .map(|relay| (relay.identity.signing_key, Ok(status.clone())))
        .collect();
    let results =
        [2, 4].map(|version| check_cascade_is_drained(cascade, version, None, &answers).is_ok());
    assert_eq!(results, [true, false]);
}

#[test]
fn members_with_older_keys_count_as_drained_only_if_no_version_since_was_active() {
    let operators = draft_directory();
    operators.sign_and_publish();
    for line in [
        "cascade drain 0",
        "cascade activate 0",
        "cascade drain 0",
        "cascade set-rate 0 900",
        "cascade set-rate 0 800",
    ] {
        operators.run_authority(line);
        operators.sign_and_publish();
    }
    let find_last_batch = |key_version, drained_batch: Option<u64>| {
        let workspace = Workspace::open(&operators.get_path("authority")).unwrap();
        let cascade = &operators.read_published().cascades[0];
        let mut member = MemberDetails::default();
        member.status.drained_batch = drained_batch.map(BatchNumber);
        member.status.key_version_start = Some((key_version, Epoch(9)));
        let status =
            RelayStatus { directory_version: 6, members: vec![member], ..Default::default() };
        let relays = cascade.iter_members();
        let answers =
            relays.map(|relay| (relay.identity.signing_key, Ok(status.clone()))).collect();
        let version = workspace.find_first_inactive_version(cascade.id);
        check_cascade_is_drained(cascade, 6, version, &answers).ok().map(|batch| batch.0)
    };
    let list_batches = || [2, 3, 4, 5].map(|key_version| find_last_batch(key_version, Some(8)));
    assert_eq!(list_batches(), [None, None, Some(7), Some(7)]);
    assert_eq!(find_last_batch(5, None), None);
    fs::remove_file(operators.get_path("authority/versions/4.bin")).unwrap();
    assert_eq!(list_batches(), [None, None, None, Some(7)]);
}

#[test]
fn batches_after_the_drain_are_not_awaited() {
    let operators = draft_directory();
    operators.sign_and_publish();
    let cascade = &operators.read_published().cascades[0];
    let mut member = MemberDetails::default();
    (member.status.open_batch, member.status.drained_batch) =
        (BatchNumber(90), Some(BatchNumber(8)));
    member.status.is_drained = true;
    let status = RelayStatus { directory_version: 1, members: vec![member], ..Default::default() };
    let relays = cascade.iter_members();
    let answers = relays.map(|relay| (relay.identity.signing_key, Ok(status.clone()))).collect();
    assert_eq!(check_cascade_is_drained(cascade, 1, None, &answers).unwrap(), BatchNumber(7));
}

#[test]
fn refusals_for_states_that_pass_do_not_advise_force() {
    let operators = draft_directory();
    operators.sign_and_publish();
    operators.run_authority("cascade drain 0");
    operators.sign_and_publish();
    for line in ["cascade standby 0", "cascade remove 0", "mailbox retire newsroom-0"] {
        let output = operators.get_output(&format!("authority --dir authority {line}"));
        assert_exit_code(&output, 2, "");
        assert!(!String::from_utf8_lossy(&output.stderr).contains("--force"), "{line}");
    }
}

/// They read every file in `versions/` before they draft, and would drop what they do not know.
#[test]
fn working_directory_has_a_version_that_earlier_releases_refuse() {
    let operators = draft_directory();
    operators.sign_and_publish();
    let marker = fs::read(operators.get_path("authority/versions/0.bin")).unwrap_or_default();
    assert!(marker.starts_with(b"QMIXDIR\x04"));
    operators.run_authority("cascade drain 0");
}

#[test]
fn version_with_a_parameter_of_a_later_release_is_not_continued() {
    let operators = draft_directory();
    operators.sign_and_publish();
    let path = operators.get_path("authority/versions/1.bin");
    let mut bytes = SignedDirectory::new(operators.read_published()).encode();
    let offset = bytes.windows(11).position(|window| window == b"layer_order").unwrap();
    bytes[offset..][..11].copy_from_slice(b"later_value");
    bytes.truncate(bytes.len() - size_of::<u32>());
    let digest = hash_bytes("qmix/directory", &bytes[8..]);
    let signatures = BTreeMap::from([0, 1].map(|index| {
        let key_path = operators.get_path(&format!("signer-{index}/secret.key"));
        let secret = read_identity_file(&key_path).unwrap();
        (AuthorityKey::from(&secret), secret.sign(&digest))
    }));
    fs::write(path, [bytes, encode(&signatures)].concat()).unwrap();
    operators.assert_authority_fails("cascade drain 0", "later release");
}

#[test]
fn invalid_input_names_the_file_and_leaves_the_draft_unchanged() {
    let operators = draft_directory();
    let draft = fs::read(operators.get_path("authority/draft.bin")).unwrap();
    let descriptor = fs::read_to_string(operators.get_path("relay-0/descriptor.toml")).unwrap();
    let proof_start = descriptor.find("identity = \"").unwrap() + 12 + 2 * (32 + 96);
    let mut forged = descriptor.clone();
    forged.replace_range(proof_start..proof_start + 8, "a0a0a0a0");
    fs::write(operators.get_path("forged.toml"), forged).unwrap();
    let key = operators.create_newsroom(9);
    let cases = [
        ("cascade add forged.toml".to_owned(), "forged.toml: possession_proof"),
        (
            "cascade add relay-0/descriptor.toml".to_owned(),
            "1 descriptors; expected a multiple of 21",
        ),
        ("cascade add relay-0/identity.key".to_owned(), "identity.key: line 1"),
        ("cascade activate 7".to_owned(), "no cascade 7"),
        (format!("mailbox add newsroom-0 {key}"), "already listed"),
        (format!("mailbox add other {key} --like nobody"), "not an open mailbox"),
        (format!("mailbox add other {}", &key[..40]), "hexadecimal digits"),
    ];
    for (line, expected_text) in cases {
        operators.assert_authority_fails(&line, expected_text);
    }
    assert_eq!(fs::read(operators.get_path("authority/draft.bin")).unwrap(), draft);
}
