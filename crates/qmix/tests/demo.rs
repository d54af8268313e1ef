//! `qmix demo` and the life cycle of `qmix devnet up`.

mod support;

use std::fs::File;
use std::net::{TcpStream, UdpSocket};
use std::path::Path;

use qmix::devnet::RelayFile;
use support::{
    Process, assert_exit_code, create_command, parse_json_lines, run_with_input, wait_until,
};
use tempfile::TempDir;

#[test]
fn demo_delivers_every_tip_and_cleans_up() {
    let directory = TempDir::new().unwrap();
    let mut command = create_command();
    let output = command
        .arg("demo")
        .current_dir(&directory)
        .env("TMPDIR", directory.path())
        .output()
        .unwrap();
    assert_exit_code(&output, 0, "");
    let text = String::from_utf8(output.stdout).unwrap();
    assert_eq!(text.matches("Killed members").count(), 3, "{text}");
    assert!(text.contains("All 200 tips were saved and arrived exactly once"), "{text}");
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}

/// A killed process releases its ports and its data directory one after the other.
fn is_any_relay_running(root: &Path) -> bool {
    (0..7).any(|member| {
        let path = root.join(format!("relays/relay-0-0-{member}/relay.toml"));
        let config = RelayFile::load(&path).unwrap().config;
        TcpStream::connect(config.public_listen_address).is_ok()
            || UdpSocket::bind(config.peer_listen_address).is_err()
            || File::open(config.data_directory.join("lock")).unwrap().try_lock().is_err()
    })
}

#[test]
fn devnet_resumes_with_a_saved_tip_after_sigkill() {
    let directory = TempDir::new().unwrap();
    let build_command = |arguments: &str| {
        let mut command = create_command();
        command.current_dir(&directory).args(arguments.split(' '));
        command
    };
    let assert_refused = |arguments: &str, expected_text: &str| {
        assert_exit_code(&build_command(arguments).output().unwrap(), 2, expected_text);
    };
    assert_refused("devnet up --dir net --delay-ms 30-5", "MIN-MAX");
    let (mut devnet, _) = Process::start_until_ready(&mut build_command(
        "devnet up --dir net --groups 1 --delay-ms 1-5",
    ));
    assert_refused("devnet up --dir net", "another devnet is running");
    let mut send =
        build_command("source send --config net/client.toml --to newsroom-3 --timeout 200");
    assert_exit_code(&run_with_input(&mut send, b"tip"), 0, "");

    devnet.0.kill().unwrap();
    devnet.0.wait().unwrap();
    wait_until(|| !is_any_relay_running(&directory.path().join("net")));
    assert_refused("devnet up --dir net --groups 2", "was created with `--cascades 1 --groups 1");

    let (devnet, _) = Process::start_until_ready(&mut build_command("devnet up --dir net"));
    let mut fetch = build_command(
        "newsroom fetch --config net/client.toml --key net/mailboxes/newsroom-3.key --store inbox \
         --wait 200 --json",
    );
    let tips = parse_json_lines(&fetch.output().unwrap());
    assert_eq!(tips.iter().map(|tip| &tip["body_base64"]).collect::<Vec<_>>(), ["dGlw"]);
    drop(devnet);
    assert!(!is_any_relay_running(&directory.path().join("net")));
}
