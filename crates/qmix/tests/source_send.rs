//! `qmix source send` and `qmix source resume` on a development network.

mod support;

use std::process::Output;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use support::{
    Devnet, assert_exit_code, create_command, parse_json_lines, run_with_input, wait_until,
};

const MAILBOX: &str = "newsroom-9";

/// Requires a receipt of a quorum, and returns the tip's identifier.
#[track_caller]
fn parse_saved_tip(output: &Output) -> String {
    let [object] = &parse_json_lines(output)[..] else { panic!("expected one JSON object") };
    assert!(object["receipt"]["signer_count"].as_u64().unwrap() >= 5);
    object["tip_id"].as_str().unwrap().to_owned()
}

fn count_outbox_files(devnet: &Devnet) -> usize {
    std::fs::read_dir(devnet.path().join("outbox")).unwrap().count()
}

#[test]
fn bad_input_names_the_value_and_the_limit() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("bad.toml"), "directory = 5\n").unwrap();
    let cases: [(&[&str], &[u8], &str); 7] = [
        (&["--config", "bad.toml"], b"", "has 0 bytes; expected 1 to 2048"),
        (&["--config", "bad.toml"], &[b'x'; 2049], "has 2049 bytes; expected 1 to 2048"),
        (&["--config", "bad.toml"], &[b'x'; 70_000], "has 70000 bytes; expected 1 to 2048"),
        (&["--config", "bad.toml", "missing.txt"], b"", "cannot read missing.txt"),
        (&["--config", "bad.toml"], b"x", "bad.toml: line 1"),
        (&["--config", "missing.toml"], b"x", "cannot read missing.toml"),
        (&["--config", "bad.toml", "--timeout", "NaN"], b"x", "expected a number of seconds"),
    ];
    for (arguments, input, expected_text) in cases {
        let mut command = create_command();
        command.current_dir(&directory).args(["source", "send", "--to", MAILBOX]).args(arguments);
        assert_exit_code(&run_with_input(&mut command, input), 2, expected_text);
    }
}

#[test]
fn tips_arrive_byte_for_byte() {
    let devnet = Devnet::start(&[]);
    assert_exit_code(
        &devnet.send_tip("newsroom-16", b"x", &[]),
        2,
        "\"newsroom-16\" is not among the 16",
    );
    assert_exit_code(&devnet.send_tip(MAILBOX, b"x", &["--timeout", "0"]), 3, "not posted");

    let longest: Vec<u8> = (0..2048).map(|index| (2048 - index) as u8).collect();
    let path = devnet.path().join("tip.bin");
    std::fs::write(&path, &longest).unwrap();
    let text = b"\xef\xbb\xbfA line.\r\n\n\0".to_vec();
    let mut expected = vec![
        (parse_saved_tip(&devnet.send_tip(MAILBOX, b"", &[path.to_str().unwrap()])), longest),
        (parse_saved_tip(&devnet.send_tip(MAILBOX, &[0], &[])), vec![0]),
        (parse_saved_tip(&devnet.send_tip(MAILBOX, &text, &[])), text),
    ];
    expected.sort();
    assert_eq!(count_outbox_files(&devnet), 0);
    assert_eq!(devnet.wait_for_tips(MAILBOX, expected.len()), expected);
    // This mailbox shares the bucket.
    assert_eq!(devnet.fetch_tips("newsroom-8", 0), []);
}

#[test]
fn interrupted_tip_is_resumed_and_arrives_once() {
    // A receipt takes two round trips between members, which leaves time for the signal.
    let devnet = Devnet::start(&["--groups", "1", "--delay-ms", "300-300"]);
    let path = devnet.path().join("tip.txt");
    std::fs::write(&path, "interrupted").unwrap();
    let mut command = devnet.create_client_command(["source", "send"]);
    command.args(["--to", MAILBOX]).arg(path).stderr(std::process::Stdio::piped());
    let child = command.spawn().unwrap();
    wait_until(|| {
        let items = std::fs::read_dir(devnet.path().join("outbox")).into_iter().flatten().flatten();
        items.map(|item| item.path()).any(|path| path.extension() == Some("json".as_ref()))
    });
    support::send_signal(child.id(), Signal::INT);
    assert_exit_code(&child.wait_with_output().unwrap(), 4, "qmix source resume");
    assert_eq!(count_outbox_files(&devnet), 1);

    let output = devnet.create_client_command(["source", "resume"]).arg("--json").output().unwrap();
    let expected = (parse_saved_tip(&output), b"interrupted".to_vec());
    assert_eq!(count_outbox_files(&devnet), 0);
    assert_eq!(devnet.wait_for_tips(MAILBOX, 1), [expected]);
}

#[test]
fn three_dead_members_of_any_group_cause_a_refusal_and_no_loss() {
    const DEAD_MEMBERS: [u8; 3] = [1, 3, 6];
    const REFUSAL_LIMIT: Duration = Duration::from_secs(10);
    let mut devnet = Devnet::start(&[]);
    let mut expected = Vec::new();
    let mut send_until_saved = |devnet: &Devnet, body: String| {
        wait_until(|| {
            let output = devnet.send_tip(MAILBOX, body.as_bytes(), &[]);
            let is_refused = output.status.code() == Some(3);
            if !is_refused {
                expected.push((parse_saved_tip(&output), body.clone().into_bytes()));
            }
            !is_refused
        });
    };
    for group in 0..3 {
        send_until_saved(&devnet, format!("saved before the outage of group {group}"));
        devnet.signal_members(group, &DEAD_MEMBERS, Signal::KILL);
        let outage_time = Instant::now();
        // The entry members learn of the outage from their peers.
        std::thread::sleep(REFUSAL_LIMIT / 2);
        assert_exit_code(
            &devnet.send_tip(MAILBOX, b"refused", &["--timeout", "10"]),
            3,
            "cascade 0",
        );
        assert!(outage_time.elapsed() < REFUSAL_LIMIT, "group {group}");
        assert_eq!(count_outbox_files(&devnet), 0);
        devnet.restart_members(group, &DEAD_MEMBERS);
    }
    send_until_saved(&devnet, "saved after the outages".into());
    expected.sort();
    assert_eq!(devnet.wait_for_tips(MAILBOX, expected.len()), expected);
}
