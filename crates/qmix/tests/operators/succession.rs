//! Replacement of the authority keys.

use std::fs;

use qmix::authority::read_signed_directory;
use qmix_client::config::ClientConfig;
use qmix_protocol::directory::{Directory, SignedDirectory};
use qmix_relay::identity_file::read_identity_file;
use rustix::process::Signal;

use crate::fixture::Operators;
use crate::network::Network;
use crate::support::{assert_exit_code, run_with_input, wait_until};

const PUBLISH: &str = "publish --output www/directory.bin";

/// Returns the command that makes `signers` the authorities, and creates their missing keys.
fn build_replace_command(operators: &Operators, signers: [usize; 3]) -> String {
    let keys = signers.map(|index| {
        let path = format!("signer-{index}/secret.key");
        let command = if operators.get_path(&path).exists() { "public-key" } else { "keygen" };
        operators.run(&format!("authority {command} --key {path}"))
    });
    format!("keys replace --authority {}", keys.join(" --authority "))
}

fn sign_draft(operators: &Operators, signers: &[usize]) {
    for index in signers {
        operators.run_authority(&format!("sign --key signer-{index}/secret.key"));
    }
}

#[test]
fn change_of_keys_needs_the_thresholds_of_both_sets() {
    let operators = Operators::new("../www/directory.bin");
    operators.build_directory(1, 3, "");
    operators.sign_and_publish();
    let config_path = operators.get_path("authority/client.toml");
    let config = fs::read_to_string(&config_path).unwrap();
    fs::write(&config_path, format!("# A comment.\npoll_seconds = 7\n{config}")).unwrap();
    operators.assert_authority_fails(&build_replace_command(&operators, [2, 1, 0]), "already had");

    let changes = operators.run_authority(&build_replace_command(&operators, [2, 3, 4]));
    assert_eq!(["remove key", "add key"].map(|text| changes.matches(text).count()), [2, 2]);
    sign_draft(&operators, &[0, 1]);
    operators.assert_authority_fails(PUBLISH, "0 valid authority signatures");
    assert!(operators.run_authority("cascade set-rate 0 77").contains("-> 77"));
    sign_draft(&operators, &[2, 3]);
    operators.assert_authority_fails(PUBLISH, "1 valid signatures of the previous keys");
    sign_draft(&operators, &[0]);
    operators.publish_to("www/directory.bin");

    let published = operators.read_published();
    assert_eq!(published.cascades[0].parameters.admission_rate, 77);
    let pinned = ClientConfig::load(&config_path).unwrap().authorities;
    assert_eq!(pinned.to_set(), published.authority_sets[1]);
    assert!(fs::read_to_string(config_path).unwrap().starts_with("# A comment.\npoll_seconds = 7"));
    operators.run_authority("mailbox close newsroom-0");
    operators.assert_authority_fails("sign --key signer-0/secret.key", "does not list key");
}

#[test]
fn relays_and_clients_with_the_first_keys_follow_two_successions() {
    let network = Network::create(1);
    let operators = &network.operators;
    operators.sign_and_publish();
    let first_directory = operators.read_published();
    let config_path = operators.get_path("authority/client.toml");
    let first_config = fs::read(&config_path).unwrap();
    (0..4).for_each(|index| network.start_relay(index));
    wait_until(|| network.send_tip(0, "under the first keys".into()) == 0);
    network.stop_relay(3, Signal::TERM);

    operators.run_authority("cascade set-rate 0 1000");
    let steps = [
        (build_replace_command(operators, [0, 1, 3]), &[1, 2, 3][..]),
        (build_replace_command(operators, [3, 4, 5]), &[0, 3, 4]),
        ("mailbox close newsroom-1".into(), &[4, 5]),
    ];
    for (command, signers) in steps {
        operators.run_authority(&command);
        sign_draft(operators, signers);
        // A relay that answers late does not count.
        let line = format!("authority --dir authority {PUBLISH}");
        wait_until(|| operators.get_output(&line).status.success());
    }
    // Every client below, and every relay.toml, pins keys of which none signs any more.
    fs::write(&config_path, &first_config).unwrap();
    fs::write(operators.get_path("uncached.toml"), &first_config).unwrap();
    let send_to_closed_mailbox = || {
        let line = "source send --config uncached.toml --to newsroom-1";
        run_with_input(&mut operators.create_command(line), b"for the leaked key")
    };
    network.start_relay(3);
    let read_relay_version = |index| {
        let path = operators.get_path(&format!("relay-{index}/data/directory"));
        read_signed_directory(&path).unwrap().get_unverified().version
    };
    wait_until(|| (0..4).all(|index| read_relay_version(index) == 4));
    network.wait_until_up(0);
    assert_eq!(network.send_tip(1, "for the leaked key".into()), 2);
    assert_exit_code(&send_to_closed_mailbox(), 2, "newsroom-1");

    let mut forged = SignedDirectory::new(Directory { version: 9, ..first_directory });
    for index in 0..3 {
        let path = operators.get_path(&format!("signer-{index}/secret.key"));
        forged.sign(&read_identity_file(&path).unwrap()).unwrap();
    }
    fs::write(operators.get_path("www/directory.bin"), forged.encode()).unwrap();
    assert_exit_code(&send_to_closed_mailbox(), 2, "newsroom-1");
    let status = operators.get_output("status --config uncached.toml");
    assert!(String::from_utf8_lossy(&status.stderr).contains("keys that were replaced"));
    let log_path = operators.get_path("relay-0/relay.log");
    wait_until(|| fs::read_to_string(&log_path).unwrap().contains("keys that were replaced"));
    assert_eq!(network.send_tip(0, "under the third keys".into()), 0);
    network.assert_delivered(&[0, 1]);
    assert!((0..4).all(|index| read_relay_version(index) == 4));
}
