//! Clients that have several mirrors, or only the addresses of relays.

use std::fs;

use qmix_client::config::ClientConfig;
use rustix::process::Signal;

use crate::fixture::Operators;
use crate::network::Network;
use crate::support::{assert_exit_code, run_with_input, wait_until};

#[test]
fn init_lists_every_mirror() {
    let operators = Operators::new("https://a.invalid/d --url https://b.invalid/d");
    let config = ClientConfig::load(&operators.get_path("authority/client.toml")).unwrap();
    assert_eq!(config.directory.to_string(), "https://a.invalid/d");
    assert_eq!(config.mirrors, ["https://b.invalid/d".parse().unwrap()]);
    let line = format!("authority init --url a.bin --url b.bin --authority {}", "ab".repeat(32));
    assert_exit_code(&operators.get_output(&line), 2, "must be a URL");
}

#[test]
fn new_source_and_newsroom_start_from_the_relays_while_the_mirror_is_down() {
    let network = Network::create(1);
    let operators = &network.operators;
    operators.sign_and_publish();
    (0..4).for_each(|index| network.start_relay(index));
    network.wait_until_up(0);
    fs::remove_file(operators.get_path("www/directory.bin")).unwrap();
    network.stop_relay(0, Signal::TERM);
    let relays_only = operators.run_authority("client-config --relays-only");
    assert!(!relays_only.contains("http"), "{relays_only}");
    fs::write(operators.get_path("newsroom.toml"), &relays_only).unwrap();

    let configs = [("fallback", operators.run_authority("client-config")), ("relays", relays_only)];
    for (name, config) in configs {
        fs::write(operators.get_path(&format!("{name}.toml")), config).unwrap();
        let line = format!("source send --config {name}.toml --to newsroom-0");
        let body = format!("tip from {name}.toml");
        assert_exit_code(
            &run_with_input(&mut operators.create_command(&line), body.as_bytes()),
            0,
            "",
        );
        let line =
            "newsroom fetch --config newsroom.toml --key newsroom-0/secret.key --store inbox";
        wait_until(|| operators.run(line).contains(&body));
    }
}

#[test]
fn status_uses_the_relays_directory_if_the_mirror_is_stale() {
    let network = Network::create(1);
    let operators = &network.operators;
    operators.sign_and_publish();
    let path = operators.get_path("www/directory.bin");
    let first_version = fs::read(&path).unwrap();
    network.publish(&["cascade set-rate 0 100"]);
    (0..4).for_each(|index| network.start_relay(index));
    network.wait_until_up(0);
    fs::write(path, first_version).unwrap();
    // A file with another name has no cached directory.
    fs::copy(operators.get_path("authority/client.toml"), operators.get_path("new.toml")).unwrap();
    let output = operators.get_output("status --config new.toml");
    assert_exit_code(&output, 0, "the mirror has directory version 1, and relays have 2");
    assert!(String::from_utf8_lossy(&output.stdout).contains("directory version 2"));
}
