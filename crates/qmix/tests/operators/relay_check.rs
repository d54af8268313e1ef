//! `qmix relay check`.

use std::fs;
use std::process::{Command, Output};

use rustix::process::Signal;

use crate::network::Network;
use crate::support::{Process, assert_exit_code, wait_until};

const CHECK: &str = "relay check --config relay-0/relay.toml";

fn has_line(output: &Output, prefix: &str) -> bool {
    String::from_utf8_lossy(&output.stdout).lines().any(|line| line.starts_with(prefix))
}

#[track_caller]
fn assert_lines(output: &Output, label: &str, subjects: &[&str]) {
    for subject in subjects {
        assert!(has_line(output, &format!("{label:8}{subject}:")), "{subject}: {output:?}");
    }
}

#[test]
fn check_names_each_missing_resource() {
    let network = Network::create(1);
    let operators = &network.operators;
    let output = operators.get_output(CHECK);
    assert_lines(&output, "FAILED", &["directory"]);
    assert_lines(&output, "warning", &["clock", "ports"]);

    network.publish(&["cascade set-rate 0 200"]);
    (1..4).for_each(|index| network.start_relay(index));
    assert_lines(&operators.get_output(CHECK), "FAILED", &["public port", "links"]);
    // The guide measures the link while the relay is stopped.
    let mut command = operators.create_command("relay echo --listen 127.0.0.1:0");
    let (_server, ready_line) = Process::start_until_ready(&mut command);
    let output =
        operators.get_output(&format!("{CHECK} {}", ready_line.replace("ready", "--echo")));
    assert_lines(&output, "warning", &["ports"]);
    assert!(!has_line(&output, "FAILED  public port") && !has_line(&output, "FAILED  links"));
    network.start_relay(0);
    network.wait_until_up(0);
    wait_until(|| has_line(&operators.get_output(CHECK), "ok      links: of 3 running peers"));
    let subjects = ["CPU", "bandwidth", "disk space", "open files", "clock", "public port"];
    assert_lines(&operators.get_output(CHECK), "ok", &subjects);

    // To its peers, a relay on another port is one behind a firewall.
    network.stop_relay(0, Signal::TERM);
    let path = operators.get_path("relay-0/relay.toml");
    let config = format!("thread_count = 1\n{}", fs::read_to_string(&path).unwrap());
    fs::write(&path, config.replace(":7400", ":7401")).unwrap();
    network.start_relay(0);
    let line = "FAILED  links: of 3 running peers in cascade 0, 0 reach";
    wait_until(|| has_line(&operators.get_output(CHECK), line));

    network.publish(&["cascade set-rate 0 100000"]);
    fs::write(&path, config.replace("\"data\"", "\"descriptor.toml/data\"")).unwrap();
    let mut command = Command::new("sh");
    command.args([
        "-c",
        &format!("ulimit -n 1024 && exec \"$0\" {CHECK}"),
        env!("CARGO_BIN_EXE_qmix"),
    ]);
    let output = command.current_dir(operators.root.path()).output().unwrap();
    assert_exit_code(&output, 1, "of the checks failed");
    assert_lines(&output, "FAILED", &["CPU", "bandwidth", "disk speed", "open files"]);
    assert_exit_code(&operators.get_output("relay check --config missing.toml"), 2, "missing.toml");
}
