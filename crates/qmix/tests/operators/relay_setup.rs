//! `qmix relay init` and `qmix relay move`.

use std::fs;

use crate::fixture::Operators;
use crate::support::assert_exit_code;

const INITIALIZE: &str =
    "relay init --name relay --bandwidth-mbit 1000 --network authority/client.toml";

#[test]
fn hosts_that_nobody_can_reach_are_refused() {
    let operators = Operators::new("directory.bin");
    let descriptor_path = operators.get_path(&operators.initialize_relay(0));
    let descriptor = fs::read(&descriptor_path).unwrap();
    let cases = [
        ("0.0.0.0 0 0x0 00.0.0.0 0.0.0.0. :: [::] ::ffff:0.0.0.0", "wildcard"),
        ("255.255.255.255 224.0.0.1 ff02::1 169.254.0.1 fe80::1", "cannot connect"),
        (
            "https://a.invalid a.invalid:1 a..invalid a-.invalid . 192.0.2.256",
            "expected a DNS name",
        ),
        ("*", "HOST:PORT"),
    ];
    for (hosts, expected_text) in cases {
        for host in hosts.split(' ') {
            for command in [&format!("{INITIALIZE} --dir new"), "relay move --dir relay-0"] {
                assert_exit_code(
                    &operators.get_output(&format!("{command} --host {host}")),
                    2,
                    expected_text,
                );
            }
        }
    }
    assert!(!operators.get_path("new").exists());
    assert_eq!(fs::read(descriptor_path).unwrap(), descriptor);
}

#[test]
fn move_keeps_the_archive_and_a_forwarded_port() {
    let operators = Operators::new("directory.bin");
    let text = operators
        .run(&format!("{INITIALIZE} --dir relay --host a.invalid --archive s3://tips/qmix"));
    assert!(text.contains("30 days"), "{text}");
    let path = operators.get_path("relay/relay.toml");
    let config = fs::read_to_string(&path).unwrap().replace(":8443", ":9443");
    assert!(config.contains("s3://tips/qmix") && config.contains("[::]:7400"), "{config}");
    fs::write(&path, &config).unwrap();
    operators.run("relay move --dir relay --host 2001:db8::1 --peer-port 7500");
    let expected = config.replace(":7400", ":7500");
    assert_eq!(fs::read_to_string(path).unwrap(), expected);
    let descriptor = fs::read_to_string(operators.get_path("relay/descriptor.toml")).unwrap();
    assert!(descriptor.contains("[2001:db8::1]:7500") && descriptor.contains("[2001:db8::1]:8443"));
}

#[test]
fn relay_with_a_wrong_network_exits_with_the_code_that_prevents_a_restart() {
    let operators = Operators::new("../www/directory.bin");
    operators.build_directory(2, 1, "");
    operators.sign_and_publish();
    let path = operators.get_path("relay-0/relay.toml");
    let network = operators.read_published().network.to_string();
    let config = fs::read_to_string(&path).unwrap();
    assert!(config.contains(&network), "{config}");
    fs::write(&path, config.replace(&network, &"0".repeat(network.len()))).unwrap();
    let output = operators.get_output("relay run --config relay-0/relay.toml");
    assert_exit_code(&output, 2, "check `network`");
}
