//! What a newsroom's commands do after its mistakes and losses, on running relays.

use std::fs::{self, File};
use std::io::Read;
use std::process::{Command, Output, Stdio};
use std::time::{Duration, Instant};

use qmix_client::connection::Connection;
use qmix_crypto::TipId;
use qmix_newsroom::{Inbox, NewsroomKey, NewsroomPublicKey, Notice};
use qmix_protocol::api::Health;
use qmix_protocol::{BatchNumber, CascadeId};
use rustix::process::Signal;

use crate::network::{CONFIG, Network, request_page};
use crate::support::{Process, TIMEOUT, assert_exit_code, parse_json_lines, wait_until};

pub const KEY: &str = "newsroom-0/secret.key";
const OTHER_INBOX: &str = "another inbox has acknowledged";

/// Starts one group. `relay_settings` precedes the content of each `relay.toml`.
pub fn start_network(relay_settings: &str) -> Network {
    let network = Network::create(1);
    network.operators.sign_and_publish();
    for index in 0..4 {
        let path = network.operators.get_path(&format!("relay-{index}/relay.toml"));
        fs::write(&path, format!("{relay_settings}\n{}", fs::read_to_string(&path).unwrap()))
            .unwrap();
        network.start_relay(index);
    }
    network.wait_until_up(0);
    network
}

/// Sources seal to a replaced key until the epoch keys name the directory version of its successor.
#[tokio::main(flavor = "current_thread")]
async fn wait_until_epoch_keys_are_current(network: &Network) {
    let (directory, deadline) = (network.operators.read_published(), Instant::now() + TIMEOUT);
    for relay in &directory.cascades[0].groups[0] {
        loop {
            let mut connection = Connection::open(relay, None).await.unwrap();
            let health = connection.get_borsh("/v1/cascades/0/health?packet_format=2", 1 << 16);
            if let Health::Accepting { keys, .. } = health.await.unwrap()
                && keys.get_min_directory_version() >= directory.version
            {
                break;
            }
            assert!(Instant::now() < deadline, "{} lacks current epoch keys", relay.name);
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
}

/// A new mailbox is refused until the epoch keys name its directory version.
fn save_tip(network: &Network, mailbox: usize, body: &str) {
    wait_until(|| match network.send_tip(mailbox, body.into()) {
        3 => false,
        code => code == 0 || panic!("source send exited with {code}"),
    });
}

fn parse_bodies(text: &[u8]) -> Vec<String> {
    let text = String::from_utf8_lossy(text);
    text.lines().filter_map(|line| line.strip_prefix("  | ")).map(String::from).collect()
}

/// A key file and an inbox.
struct Newsroom<'a> {
    network: &'a Network,
    config: &'a str,
    key: &'a str,
    store: &'a str,
}

impl<'a> Newsroom<'a> {
    fn new(network: &'a Network, key: &'a str, store: &'a str) -> Self {
        Self { network, config: CONFIG, key, store }
    }

    fn create_command(&self, name: &str) -> Command {
        let Self { network, config, key, store } = self;
        network
            .operators
            .create_command(&format!("newsroom {name} {config} --key {key} --store {store}"))
    }

    fn run_fetch(&self) -> Output {
        self.create_command("fetch").output().unwrap()
    }

    fn start_server(&self) -> Process {
        Process::start_until_ready(&mut self.create_command("serve")).0
    }

    /// Requires that each `fetch` succeeds without a warning, and that together they print `expected`.
    #[track_caller]
    fn expect_tips(&self, expected: &[&str]) {
        let mut bodies = Vec::new();
        wait_until(|| {
            let output = self.run_fetch();
            let stderr = String::from_utf8_lossy(&output.stderr);
            assert!(output.status.success() && !stderr.contains("warning:"), "{stderr}");
            bodies.extend(parse_bodies(&output.stdout));
            bodies.len() >= expected.len()
        });
        assert_eq!(bodies, expected);
    }

    #[track_caller]
    fn expect_report(&self, expected_code: i32, expected_text: &str, expected_bodies: &[&str]) {
        let output = self.run_fetch();
        assert_exit_code(&output, expected_code, expected_text);
        assert_eq!(parse_bodies(&output.stdout), expected_bodies);
    }

    fn run_offline(&self, line: &str) -> String {
        self.network.operators.run(&format!("newsroom {line} --store {}", self.store))
    }

    fn list_bodies(&self) -> Vec<String> {
        parse_bodies(self.run_offline("list").as_bytes())
    }

    fn open_inbox(&self) -> Inbox {
        Inbox::open(&self.network.operators.get_path(self.store)).unwrap()
    }
}

#[test]
fn every_inbox_of_a_key_gets_the_retained_tips_and_a_warning() {
    let network = start_network("");
    let original = Newsroom::new(&network, KEY, "inbox");
    save_tip(&network, 0, "first");
    original.expect_tips(&["first"]);
    original.run_offline(&format!("backup --key {KEY} --output backup"));
    let inbox_path = network.operators.get_path("inbox");
    let earlier_inbox = fs::read(&inbox_path).unwrap();
    save_tip(&network, 0, "second");
    original.expect_tips(&["second"]);
    // Every mailbox of the bucket has then acknowledged both tips.
    network.assert_delivered(&[1, 2]);

    // The state after the loss of a spool whose batches were acknowledged.
    fs::write(&inbox_path, earlier_inbox).unwrap();
    original.expect_tips(&["second"]);

    let restored = Newsroom::new(&network, "copied.key", "restored");
    restored.run_offline("restore --input backup --key copied.key");
    restored.expect_report(0, OTHER_INBOX, &["second"]);
    let mistyped = Newsroom::new(&network, KEY, "imbox");
    mistyped.expect_report(0, OTHER_INBOX, &["first", "second"]);
    mistyped.run_offline("dismiss");
    save_tip(&network, 0, "third");
    mistyped.expect_tips(&["third"]);
    original.expect_report(0, OTHER_INBOX, &["third"]);
    original.expect_report(0, OTHER_INBOX, &[]);
    original.run_offline("dismiss");

    // The processes of one inbox do not report each other, and a running one notices another inbox.
    let _server = original.start_server();
    save_tip(&network, 0, "fourth");
    original.expect_tips(&["fourth"]);
    let inbox = original.open_inbox();
    wait_until(|| {
        save_tip(&network, 1, "a new batch");
        assert_exit_code(&restored.run_fetch(), 0, "");
        inbox.list_notices().unwrap().iter().any(|(_, notice)| *notice == Notice::OtherInbox)
    });
}

#[test]
fn gap_after_the_opening_and_a_wrong_acknowledgement_key_are_errors() {
    let network = start_network("retention_hours = 0");
    save_tip(&network, 0, "deleted");
    network.assert_delivered(&[0, 1, 2]);
    let mut store = String::new();
    wait_until(|| {
        store = format!("inbox-{}", rand::random::<u64>());
        parse_bodies(&Newsroom::new(&network, KEY, &store).run_fetch().stdout).is_empty()
    });
    let late = Newsroom::new(&network, KEY, &store);
    late.expect_report(1, "tips may be missing: cascade 0 deleted batches 1 to", &[]);
    late.run_offline("dismiss");

    let [new_key, wrong_key] = [3, 4].map(|index| network.operators.create_newsroom(index));
    let acknowledgement_key = NewsroomKey::generate().get_public().acknowledgement_key;
    let wrong_key = NewsroomPublicKey { acknowledgement_key, ..wrong_key.parse().unwrap() };
    network.publish(&[
        &format!("mailbox add newsroom-3 {new_key}"),
        &format!("mailbox add newsroom-4 {wrong_key}"),
    ]);
    [0, 4, 3].into_iter().for_each(|mailbox| save_tip(&network, mailbox, "later"));
    // This newsroom runs unattended with a passphrase, which its new inbox gets from the key file.
    let key = "newsroom-3/secret.key";
    fs::write(network.operators.get_path("passphrase"), "correct horse battery").unwrap();
    network
        .operators
        .run(&format!("newsroom set-passphrase --key {key} --new-passphrase-file passphrase"));
    let config = &format!("{CONFIG} --passphrase-file passphrase");
    Newsroom { config, ..Newsroom::new(&network, key, "new") }.expect_tips(&["later"]);
    assert_exit_code(
        &network.operators.get_output("newsroom list --store new"),
        2,
        "needs a passphrase",
    );

    late.expect_tips(&["later"]);
    let mismatched = Newsroom::new(&network, "newsroom-4/secret.key", "mismatched");
    mismatched.expect_report(2, "another acknowledgement key", &["later"]);
}

#[test]
fn newsroom_with_a_stale_mirror_learns_a_new_cascade_from_the_relays() {
    let network = start_network("");
    let get_path = |name| network.operators.get_path(name);
    fs::copy(get_path("www/directory.bin"), get_path("stale.bin")).unwrap();
    let config = fs::read_to_string(get_path("authority/client.toml")).unwrap();
    let mut config: toml::Table = config.parse().unwrap();
    config["directory"] = "stale.bin".into();
    // Each configuration has its own cache.
    for name in ["fetch.toml", "serve.toml"] {
        fs::write(get_path(name), config.to_string()).unwrap();
    }
    let fetching =
        Newsroom { config: "--config fetch.toml", ..Newsroom::new(&network, KEY, "fetched") };
    let serving = Newsroom::new(&network, "newsroom-1/secret.key", "served");
    let serving = Newsroom { config: "--config serve.toml", ..serving };
    let _server = serving.start_server();

    let descriptor = network.operators.initialize_relay(4);
    network.start_relay(4);
    network.publish(&[&format!("member replace relay-1 {descriptor}")]);
    network.wait_until_up(1);
    network.publish(&["cascade activate 1", "cascade drain 0"]);
    // Sources keep using a draining cascade until it closes.
    wait_until(|| !network.get_status(0).to_string().contains("\"accepting\""));
    [0, 1, 2].into_iter().for_each(|mailbox| save_tip(&network, mailbox, "in cascade 1"));
    network.assert_delivered(&[2]);
    fetching.expect_report(0, "Fetched 1 tip", &["in cascade 1"]);
    wait_until(|| serving.list_bodies() == ["in cascade 1"]);
    for newsroom in [fetching, serving] {
        assert!(newsroom.open_inbox().get_cursor(CascadeId(1)).unwrap() > BatchNumber(0));
    }
}

#[test]
fn fetch_prints_each_tip_once_and_the_log_keeps_none() {
    let network = start_network("");
    let newsroom = Newsroom::new(&network, KEY, "inbox");
    let start_fetch = |line| newsroom.create_command(line).stdout(Stdio::piped()).spawn().unwrap();
    let read_bodies = |process: &mut Process| {
        let mut text = Vec::new();
        process.0.stdout.as_mut().unwrap().read_to_end(&mut text).unwrap();
        parse_bodies(&text)
    };

    // Each of two concurrent runs ends with the first tip that it prints.
    let mut runs = [(); 2].map(|()| Process(start_fetch("fetch --wait 240")));
    save_tip(&network, 0, "first");
    wait_until(|| runs.iter_mut().any(|run| run.0.try_wait().unwrap().is_some()));
    save_tip(&network, 0, "second");
    let mut outputs = runs.each_mut().map(read_bodies);
    outputs.sort();
    assert_eq!(outputs, [["first"], ["second"]]);

    save_tip(&network, 0, "third");
    let open_full_device = || File::create("/dev/full").unwrap();
    let mut command = newsroom.create_command("fetch --wait 240");
    assert_exit_code(&command.stdout(open_full_device()).output().unwrap(), 1, "they are stored");
    assert_eq!(newsroom.list_bodies(), ["first", "second", "third"]);
    let output = newsroom.create_command("fetch").stderr(open_full_device()).output().unwrap();
    assert_eq!(
        (output.status.code(), parse_bodies(&output.stdout)),
        (Some(0), vec!["third".into()])
    );

    // These tips exceed the pipe's buffer, so the kill interrupts their output.
    let bodies = Vec::from_iter((0..200).map(|index| format!("{index:02000}")));
    let tips = Vec::from_iter(bodies.iter().map(|body| (TipId([0; 16]), body.clone().into())));
    newsroom.open_inbox().store_tips(CascadeId(0), BatchNumber(0), &tips).unwrap();
    let mut killed = Process(start_fetch("fetch"));
    killed.0.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    killed.0.kill().unwrap();
    let (before, output) = (read_bodies(&mut killed), newsroom.run_fetch().stdout);
    let after = parse_bodies(&output);
    assert!(bodies.starts_with(&before) && bodies.ends_with(&after) && !after.is_empty());
    let repeat_count = (before.len() + after.len()).checked_sub(200).expect("no tip is missing");
    let text = String::from_utf8(output).unwrap();
    let marked_records = text.split("An earlier fetch may have printed the next tip").skip(1);
    let marked =
        Vec::from_iter(marked_records.map(|record| parse_bodies(record.as_bytes()).remove(0)));
    assert!(marked.starts_with(&after[..repeat_count]), "a repeated tip has no mark");

    // No other command opens the inbox here, because that would truncate the log too.
    let _server = newsroom.start_server();
    save_tip(&network, 0, "fourth");
    let read_file = |name| fs::read(network.operators.get_path(name)).unwrap();
    wait_until(|| {
        read_file("inbox").windows(6).any(|bytes| bytes == b"fourth")
            && read_file("inbox-wal").is_empty()
    });
}

#[test]
fn key_replacement_loses_no_tip_and_the_page_shows_the_retirement() {
    let network = start_network("");
    let operators = &network.operators;
    let leaked = Newsroom::new(&network, KEY, "leaked");
    let lost = Newsroom::new(&network, "newsroom-1/secret.key", "lost");
    [0, 1].into_iter().for_each(|mailbox| save_tip(&network, mailbox, "stored"));
    [&leaked, &lost].into_iter().for_each(|newsroom| newsroom.expect_tips(&["stored"]));
    fs::copy(operators.get_path(KEY), operators.get_path("old.key")).unwrap();
    let added_key = operators.run(&format!("newsroom add-key --key {KEY}"));
    leaked.expect_report(0, "not in the directory yet", &[]);
    leaked.run_offline(&format!("backup --key {KEY} --output backup"));
    let served = Newsroom::new(&network, KEY, "served");

    save_tip(&network, 0, "old key");
    network.publish(&[
        &format!("mailbox replace newsroom-0 {added_key}"),
        &format!("mailbox replace newsroom-1 {}", operators.run("newsroom keygen --key new.key")),
    ]);
    wait_until_epoch_keys_are_current(&network);
    [0, 1].into_iter().for_each(|mailbox| save_tip(&network, mailbox, "new key"));
    let recovered = Newsroom { key: "new.key", ..lost };
    wait_until(|| {
        assert_exit_code(&recovered.run_fetch(), 0, "lacks an earlier key");
        recovered.list_bodies() == ["stored", "new key"]
    });
    Newsroom { key: "new.key", ..leaked }.expect_report(2, "belongs to another key", &[]);
    // A download with the old key alone passes the tip for the new one.
    Newsroom { key: "old.key", ..leaked }.expect_report(2, "was replaced", &["old key"]);
    leaked.expect_tips(&["new key"]);

    let (_server, ready_line) = Process::start_until_ready(&mut served.create_command("serve"));
    let retire_mailbox = |option| {
        let line = format!("authority --dir authority mailbox retire {option} newsroom-0");
        wait_until(|| operators.get_output(&line).status.success());
        operators.sign_and_publish();
    };
    retire_mailbox("--replaced");
    save_tip(&network, 0, "last");
    wait_until(|| served.list_bodies().len() == 4);
    let restored = Newsroom::new(&network, "restored.key", "restored");
    restored.run_offline("restore --input backup --key restored.key");
    restored.expect_report(0, "", &["old key", "new key", "last"]);

    network.publish(&["mailbox close newsroom-0"]);
    retire_mailbox("");
    wait_until(|| request_page(&ready_line, "GET /api/status", "").contains("\"Retired\""));
}

#[test]
fn reply_that_was_queued_before_a_key_replacement_is_signed_by_the_new_key() {
    let network = start_network("");
    let (operators, newsroom) = (&network.operators, Newsroom::new(&network, KEY, "inbox"));
    let write_file = |name, text: &str| fs::write(operators.get_path(name), text).unwrap();
    let send_tip = |text, option| {
        write_file("tip", text);
        let line =
            format!("source send {CONFIG} --to newsroom-0 --timeout 120 --json {option} tip");
        let mut output = None;
        wait_until(|| output.insert(operators.get_output(&line)).status.code() != Some(3));
        newsroom.expect_tips(&[text]);
        parse_json_lines(&output.unwrap()).remove(0)
    };
    write_file("words", send_tip("first", "--allow-replies")["passphrase"].as_str().unwrap());
    write_file("reply", "question");
    newsroom.run_offline("reply --tip 1 reply");
    fs::copy(operators.get_path(KEY), operators.get_path("old.key")).unwrap();
    let added_key = operators.run(&format!("newsroom add-key --key {KEY}"));
    network.publish(&[&format!("mailbox replace newsroom-0 {added_key}")]);
    Newsroom { key: "old.key", ..newsroom }.expect_report(2, "not published yet: 1", &[]);
    wait_until(|| {
        newsroom.run_fetch();
        newsroom.run_offline("thread --tip 1").contains("published")
    });
    let line = format!("source replies {CONFIG} --passphrase-file words --json");
    wait_until(|| {
        let text = String::from_utf8(operators.get_output(&line).stdout).unwrap();
        text.contains(r#""text":"question""#) && text.contains(r#""is_signer_current":true"#)
    });
    send_tip("second", "--follow-up --passphrase-file words");
    let read_thread =
        |tip| parse_bodies(newsroom.run_offline(&format!("thread --tip {tip}")).as_bytes());
    assert_eq!([1, 2].map(read_thread), [&["first", "question"][..], &["second"]]);
}

#[test]
fn page_reports_reachable_relays_once_tips_arrive_again() {
    let network = start_network("");
    let newsroom = Newsroom::new(&network, KEY, "inbox");
    let (_server, ready_line) = Process::start_until_ready(&mut newsroom.create_command("serve"));
    let has_status = |text| request_page(&ready_line, "GET /api/status", "").contains(text);
    (0..4).for_each(|index| network.stop_relay(index, Signal::KILL));
    wait_until(|| has_status("\"is_reachable\":false"));
    (0..4).for_each(|index| network.start_relay(index));
    save_tip(&network, 0, "after the outage");
    wait_until(|| has_status("\"total_count\":1"));
    let arrival_time = Instant::now();
    wait_until(|| has_status("\"is_reachable\":true") && has_status("\"outages\":[]"));
    assert!(arrival_time.elapsed() < Duration::from_secs(45));
}
