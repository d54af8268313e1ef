//! `qmix source send` and `qmix source resume` on a development network.

mod support;

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::path::PathBuf;
use std::process::{Output, Stdio};
use std::time::{Duration, Instant};

use qmix_client::source::Passphrase;
use rustix::process::Signal;
use support::{
    Devnet, Process, assert_exit_code, create_command, parse_json_lines, run_with_input, wait_until,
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

fn list_entries(devnet: &Devnet) -> Vec<PathBuf> {
    let items = std::fs::read_dir(devnet.path().join("outbox")).into_iter().flatten().flatten();
    items.map(|item| item.path()).filter(|path| path.extension() == Some("json".as_ref())).collect()
}

/// Writes a configuration whose mirror answers its first requests after `delays_seconds`, and then
/// sends one byte per second.
fn start_slow_mirror(devnet: &Devnet, delays_seconds: [u64; 2]) -> PathBuf {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let text = std::fs::read_to_string(devnet.path().join("client.toml")).unwrap();
    let mut config: toml::Table = text.parse().unwrap();
    config["directory"] = format!("http://{}/", listener.local_addr().unwrap()).into();
    let path = devnet.path().join("slow-mirror.toml");
    std::fs::write(&path, config.to_string()).unwrap();
    let directory = std::fs::read(devnet.path().join("directory.bin")).unwrap();
    std::thread::spawn(move || {
        let accept_request = || {
            let (mut stream, _) = listener.accept().unwrap();
            BufReader::new(&stream).lines().find(|line| line.as_ref().unwrap().is_empty());
            stream.write_all(b"HTTP/1.0 200 OK\r\n\r\n").unwrap();
            stream
        };
        for seconds in delays_seconds {
            let mut stream = accept_request();
            std::thread::sleep(Duration::from_secs(seconds));
            stream.write_all(&directory).ok();
        }
        let mut stream = accept_request();
        while stream.write_all(&[0]).is_ok() {
            std::thread::sleep(Duration::from_secs(1));
        }
    });
    path
}

#[test]
fn mirror_does_not_choose_when_a_tip_is_posted() {
    let devnet = Devnet::start(&["--groups", "1"]);
    let config_path = start_slow_mirror(&devnet, [5, 0]);
    let send_tip = || {
        let (mut command, start_time) = (create_command(), Instant::now());
        command.args(["source", "send", "--to", MAILBOX, "--config"]).arg(&config_path);
        (run_with_input(&mut command, b"tip"), start_time.elapsed().as_secs())
    };
    assert_exit_code(&send_tip().0, 3, "would let the mirror choose when the tip is posted");
    // With a cache, a prompt mirror does not shorten the wait, and an endless one does not extend it.
    for _ in 0..2 {
        let (output, seconds) = send_tip();
        assert_exit_code(&output, 0, "");
        assert!((2..30).contains(&seconds), "the command took {seconds} s");
    }
}

#[test]
fn bad_input_names_the_value_and_the_limit() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("bad.toml"), "directory = 5\n").unwrap();
    let cases: [(&[&str], &[u8], &str); 7] = [
        (&["--config", "bad.toml"], b"", "has 0 bytes; expected 1 to 2048"),
        (&["--config", "bad.toml"], &[b'x'; 16_385], "has 16385 bytes; expected 1 to 2048"),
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
    let output = devnet.send_tip(MAILBOX, &[b'x'; 2049], &[]);
    assert_exit_code(&output, 2, "has 2049 bytes; expected 1 to 2048");
    assert_exit_code(
        &devnet.send_tip("newsroom-16", b"x", &[]),
        2,
        "\"newsroom-16\" is not among the 16",
    );
    assert_exit_code(&devnet.send_tip("newsrom-9", b"x", &[]), 2, "did you mean \"newsroom-9\"?");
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

    let mut command = devnet.create_client_command(["source", "send"]);
    let output = run_with_input(command.args(["--to", "NEWSROOM-1"]), b"x");
    let text = String::from_utf8(output.stdout).unwrap();
    assert!(text.starts_with("saved") && text.split(' ').all(|word| word.len() < 32), "{text}");
    let open_full_device = || std::fs::File::create("/dev/full").unwrap();
    command.stdout(open_full_device()).stderr(open_full_device());
    assert_exit_code(&run_with_input(&mut command, b"x"), 0, "");
    command.arg("--allow-replies").stderr(Stdio::piped());
    assert_exit_code(&run_with_input(&mut command, b"x"), 1, "so the tip was not sent");

    // This mailbox shares the bucket.
    assert_eq!(devnet.fetch_tips("newsroom-8", 0), []);
}

#[test]
fn interrupted_tip_is_resumed_and_arrives_once() {
    // A receipt takes two round trips between members, which leaves time for the signal.
    let devnet = Devnet::start(&["--groups", "1", "--delay-ms", "300-300"]);
    let path = devnet.path().join("tip.txt");
    let interrupt_command = |name, arguments: &[&str], signal| {
        let mut command = devnet.create_client_command(["source", name]);
        let earlier_count = list_entries(&devnet).len();
        let child =
            command.args(arguments).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        wait_until(|| list_entries(&devnet).len() > earlier_count);
        support::send_signal(child.id(), signal);
        child.wait_with_output().unwrap()
    };
    let interrupt_send = |text: &str, signal| {
        std::fs::write(&path, text).unwrap();
        interrupt_command("send", &["--to", MAILBOX, "--json", path.to_str().unwrap()], signal)
    };
    let repeat_send = |text: &str| {
        (parse_saved_tip(&devnet.send_tip(MAILBOX, text.as_bytes(), &[])), text.into())
    };
    // It claims the outbox's entries, and has no slot in which to send them.
    let start_idle_server = || {
        let mut command = devnet.create_client_command(["source", "serve"]);
        Process::start_until_ready(command.args(["--cover-interval", "30000000"]))
    };
    let resume =
        || devnet.create_client_command(["source", "resume"]).arg("--json").output().unwrap();

    let output = interrupt_send("interrupted", Signal::INT);
    assert_exit_code(&output, 4, "qmix source resume");
    let object: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    let id = object["tip_id"].as_str().unwrap().to_owned();
    assert_eq!(count_outbox_files(&devnet), 1);
    let entry = std::fs::read_to_string(&list_entries(&devnet)[0]).unwrap();
    assert!(!entry.contains(&id) && !entry.contains(&hex::encode("interrupted")));
    let [object] = &parse_json_lines(&resume())[..] else { panic!("expected one JSON object") };
    assert!(object["receipt"]["signer_count"].as_u64().unwrap() >= 5);
    // The outbox lacks the identifier, so the packet's hash links the receipt to the tip.
    let entry: serde_json::Value = serde_json::from_str(&entry).unwrap();
    let packet = hex::decode(entry["packet"]["bytes"].as_str().unwrap()).unwrap();
    assert_eq!(object["receipt"]["packet_hash"], hex::encode(qmix_crypto::hash_packet(&packet).0));
    assert_eq!(object.get("tip_id"), Some(&serde_json::Value::Null));
    assert_eq!(count_outbox_files(&devnet), 0);
    assert_eq!(devnet.wait_for_tips(MAILBOX, 1), [(id, b"interrupted".to_vec())]);

    interrupt_send("first", Signal::KILL);
    let server = start_idle_server();
    let mut expected = vec![repeat_send("first")];
    interrupt_send("second", Signal::KILL);
    drop(server);
    assert_eq!(repeat_send("first"), expected[0]);
    expected.push(repeat_send("second"));
    assert!(list_entries(&devnet).is_empty());

    std::fs::write(&path, "third").unwrap();
    let arguments = ["--to", MAILBOX, "--allow-replies", path.to_str().unwrap()];
    let output = interrupt_command("send", &arguments, Signal::KILL);
    String::from_utf8(output.stdout).unwrap().parse::<Passphrase>().unwrap();
    expected.push(repeat_send("third"));

    interrupt_command("serve", &["--cover-interval", "0.2"], Signal::KILL);
    assert!(!list_entries(&devnet).is_empty());
    let output = resume();
    assert_exit_code(&output, 0, "outbox: 0");
    assert!(output.stdout.is_empty() && list_entries(&devnet).is_empty());

    expected.sort();
    assert_eq!(devnet.wait_for_tips(MAILBOX, expected.len()), expected);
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
