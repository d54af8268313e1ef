//! Relay processes and a static web server, operated with the documented commands.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use axum::http::StatusCode;
use base64::prelude::{BASE64_STANDARD, Engine};
use rustix::process::Signal;
use serde_json::Value;

use crate::fixture::Operators;
use crate::support::{
    Process, assert_exit_code, parse_json_lines, run_with_input, send_signal, wait_until,
};

const CONFIG: &str = "--config authority/client.toml";
const SOURCE_COUNT: usize = 4;
/// Short epochs and small batches put many epoch changes and reseeds into a short test.
const PARAMETERS: &str = "min_batch_size = 20\nepoch_seconds = 4\nreseed_epoch_count = 3\n\
                          max_batch_wait_ms = 500\nmin_batch_interval_ms = 300\n";

/// The mailbox and the body of a tip.
type Tip = (usize, String);

struct Network {
    relays: Mutex<BTreeMap<usize, Process>>,
    operators: Operators,
    saved_tips: Mutex<BTreeSet<Tip>>,
    _web_server: tokio::runtime::Runtime,
}

impl Network {
    fn create(group_count: usize) -> Self {
        let web_server = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()
            .unwrap();
        let listener = web_server.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let operators =
            Operators::new(&format!("http://{}/directory.bin", listener.local_addr().unwrap()));
        let path = operators.get_path("www/directory.bin");
        let serve_file = async move || fs::read(path).map_err(|_| StatusCode::NOT_FOUND);
        let router = axum::Router::new().route("/directory.bin", axum::routing::get(serve_file));
        web_server.spawn(axum::serve(listener, router).into_future());

        let config_path = operators.get_path("authority/client.toml");
        fs::write(
            &config_path,
            format!("poll_seconds = 1\n{}", fs::read_to_string(&config_path).unwrap()),
        )
        .unwrap();
        operators.build_directory(group_count, 3, PARAMETERS);
        Self {
            relays: Mutex::default(),
            operators,
            saved_tips: Mutex::default(),
            _web_server: web_server,
        }
    }

    fn start_relay(&self, index: usize) {
        let log_path = self.operators.get_path(&format!("relay-{index}/relay.log"));
        let mut command =
            self.operators.create_command(&format!("relay run --config relay-{index}/relay.toml"));
        command.stderr(File::options().create(true).append(true).open(log_path).unwrap());
        self.relays.lock().unwrap().insert(index, Process(command.spawn().unwrap()));
    }

    fn stop_relay(&self, index: usize, signal: Signal) {
        let mut process = self.relays.lock().unwrap().remove(&index).unwrap();
        send_signal(process.0.id(), signal);
        assert_eq!(process.0.wait().unwrap().success(), signal == Signal::TERM);
    }

    /// Returns what `qmix status --json` prints about `cascade`.
    fn get_status(&self, cascade: u32) -> Value {
        let output = self.operators.get_output(&format!("status --json {CONFIG}"));
        let report: Value = serde_json::from_slice(&output.stdout).unwrap();
        report["cascades"]
            .as_array()
            .unwrap()
            .iter()
            .find(|item| item["cascade"] == cascade)
            .unwrap()
            .clone()
    }

    /// Waits until no member of `cascade` is down and its gateways accept tips.
    fn wait_until_up(&self, cascade: u32) {
        wait_until(|| {
            let status = self.get_status(cascade).to_string();
            !status.contains("\"down\"")
                && !status.contains("\"refusing\"")
                && !status.contains("\"no_answer\"")
        });
    }

    /// Returns the exit code of `qmix source send`.
    fn send_tip(&self, mailbox: usize, body: String) -> i32 {
        let line =
            format!("source send {CONFIG} --to newsroom-{mailbox} --outbox outbox --timeout 120");
        let output = run_with_input(&mut self.operators.create_command(&line), body.as_bytes());
        if output.status.success() {
            self.saved_tips.lock().unwrap().insert((mailbox, body));
        } else {
            eprintln!("{}", String::from_utf8_lossy(&output.stderr));
        }
        output.status.code().unwrap()
    }

    fn wait_for_more_tips(&self) {
        let count_tips = || self.saved_tips.lock().unwrap().len();
        let expected_count = count_tips() + 2 * SOURCE_COUNT;
        wait_until(|| count_tips() >= expected_count);
    }

    /// Fetches, and returns every tip in the newsroom's inbox.
    fn fetch_inbox(&self, mailbox: usize) -> Vec<Tip> {
        let (key, store) =
            (format!("newsroom-{mailbox}/secret.key"), format!("newsroom-{mailbox}/inbox"));
        self.operators.run(&format!("newsroom fetch {CONFIG} --key {key} --store {store}"));
        let tips = parse_json_lines(
            &self.operators.get_output(&format!("newsroom list --json --store {store}")),
        );
        let decode_body =
            |tip: &Value| BASE64_STANDARD.decode(tip["body_base64"].as_str().unwrap()).unwrap();
        tips.iter().map(|tip| (mailbox, String::from_utf8(decode_body(tip)).unwrap())).collect()
    }

    /// Waits until the inboxes of `mailboxes` hold each of their saved tips once, and nothing else.
    fn assert_delivered(&self, mailboxes: &[usize]) {
        let mut expected: Vec<_> = self.saved_tips.lock().unwrap().iter().cloned().collect();
        expected.retain(|tip| mailboxes.contains(&tip.0));
        let mut received = Vec::new();
        wait_until(|| {
            received = mailboxes.iter().flat_map(|&mailbox| self.fetch_inbox(mailbox)).collect();
            received.len() >= expected.len()
        });
        received.sort();
        assert_eq!(received, expected);
    }

    /// Posts a tip to the source page, and waits until the newsroom's inbox page lists it.
    fn send_tip_through_pages(&self, mailbox: usize, text: &str) {
        let start_page =
            |line: String| Process::start_until_ready(&mut self.operators.create_command(&line));
        let name = format!("newsroom-{mailbox}");
        let (_source, source_line) = start_page(format!(
            "source serve {CONFIG} --port 0 --outbox page-outbox --cover-interval 1"
        ));
        let (_newsroom, inbox_line) = start_page(format!(
            "newsroom serve {CONFIG} --port 0 --key {name}/secret.key --store {name}/inbox"
        ));
        let tip = serde_json::json!({ "mailbox": name, "text": text });
        request_page(&source_line, "POST /api/tips", &tip.to_string());
        let list_tips = "GET /api/tips?text=&is_unread_only=false&limit=100";
        wait_until(|| request_page(&inbox_line, list_tips, "").contains(text));
        self.saved_tips.lock().unwrap().insert((mailbox, text.into()));
    }

    fn publish(&self, lines: &[&str]) {
        lines.iter().for_each(|line| drop(self.operators.run_authority(line)));
        self.operators.sign_and_publish();
    }

    /// Replaces `relay-<old>` of `cascade` with a new `relay-<new>`.
    fn replace_member(&self, cascade: u32, old: usize, new: usize) {
        let descriptor = self.operators.initialize_relay(new);
        self.start_relay(new);
        self.publish(&[&format!("member replace relay-{old} {descriptor}")]);
        self.wait_until_up(cascade + 1);
        self.publish(&[
            &format!("cascade activate {}", cascade + 1),
            &format!("cascade drain {cascade}"),
        ]);
        self.wait_for_more_tips();
    }

    fn remove_cascade(&self, cascade: u32, mailboxes: &[usize]) {
        wait_until(|| {
            mailboxes.iter().for_each(|&mailbox| drop(self.fetch_inbox(mailbox)));
            self.operators
                .get_output(&format!("authority --dir authority cascade remove {cascade}"))
                .status
                .success()
        });
        self.operators.sign_and_publish();
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let output = self.operators.get_output(&format!("status {CONFIG}"));
            eprintln!("{}", String::from_utf8_lossy(&output.stdout));
            for index in 0.. {
                let Ok(log) = fs::read_to_string(
                    self.operators.get_path(&format!("relay-{index}/relay.log")),
                ) else {
                    break;
                };
                let warnings = log.lines().filter(|line| !line.contains(" INFO "));
                warnings.for_each(|line| eprintln!("relay-{index}: {line}"));
            }
        }
    }
}

/// Sends the request that the script of the page at the URL in `ready_line` sends.
fn request_page(ready_line: &str, request: &str, body: &str) -> String {
    let (host, token) = ready_line.trim().split_once("http://").unwrap().1.split_once('/').unwrap();
    let request = request.replacen('/', &format!("/{token}"), 1);
    let mut stream = TcpStream::connect(host).unwrap();
    let request = format!(
        "{request} HTTP/1.1\r\nHost: {host}\r\nOrigin: http://{host}\r\nConnection: close\r\n\
         Content-Type: application/json\r\nContent-Length: {}\r\n\r\n{body}",
        body.len()
    );
    stream.write_all(request.as_bytes()).unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    assert!(response.starts_with("HTTP/1.1 200"), "{response}");
    response
}

/// Stops the sources when it is dropped, also after a panic.
struct StopGuard<'a>(&'a AtomicBool);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}

#[test]
fn every_operation_under_load_refuses_and_loses_no_tip() {
    let network = Network::create(3);
    let operators = &network.operators;
    // Relays may start before the first directory is published.
    (0..12).for_each(|index| network.start_relay(index));
    operators.sign_and_publish();
    network.wait_until_up(0);

    let (is_stopped, next_tip) = (AtomicBool::new(false), AtomicUsize::new(0));
    std::thread::scope(|scope| {
        let _guard = StopGuard(&is_stopped);
        for _ in 0..SOURCE_COUNT {
            scope.spawn(|| {
                while !is_stopped.load(SeqCst) {
                    let index = next_tip.fetch_add(1, SeqCst);
                    assert_eq!(network.send_tip(index % 2, format!("tip {index}")), 0);
                }
            });
        }
        assert_eq!(network.send_tip(2, "before retirement".into()), 0);
        network.assert_delivered(&[2]);
        operators.assert_authority_fails("mailbox retire newsroom-2", "may still get tips");
        network.publish(&["mailbox close newsroom-2"]);
        assert_eq!(network.send_tip(2, "after closing".into()), 2);
        network.publish(&[
            &format!("mailbox add newsroom-3 {}", operators.create_newsroom(3)),
            "mailbox retire newsroom-2",
        ]);
        assert_eq!(network.send_tip(2, "after retirement".into()), 2);
        wait_until(|| match network.send_tip(3, "first tip".into()) {
            3 => false,
            code => code == 0 || panic!("source send exited with {code}"),
        });

        network.stop_relay(1, Signal::KILL);
        network.wait_for_more_tips();
        network.replace_member(0, 1, 12);
        network.replace_member(1, 10, 13);
        network.send_tip_through_pages(3, "from the source page");
        // Newsrooms 0 and 1 have not fetched yet.
        operators.assert_authority_fails("cascade remove 0", "cascade 0 may still hold tips");
        network.remove_cascade(0, &[0, 1, 3]);
        network.remove_cascade(1, &[0, 1, 3]);
        network.stop_relay(10, Signal::TERM);

        let indexes: Vec<usize> = network.relays.lock().unwrap().keys().copied().collect();
        for index in indexes {
            network.stop_relay(index, Signal::TERM);
            network.start_relay(index);
            network.wait_until_up(2);
        }
        network.wait_for_more_tips();
    });
    network.assert_delivered(&[0, 1, 3]);
}

#[test]
fn status_names_the_members_that_block_a_ceremony() {
    let network = Network::create(1);
    network.operators.sign_and_publish();
    [0, 2].into_iter().for_each(|index| network.start_relay(index));
    wait_until(|| {
        let output = network.operators.get_output(&format!("status {CONFIG}"));
        assert_exit_code(&output, 1, "down");
        let text = String::from_utf8(output.stdout).unwrap();
        ["the key ceremony has not finished", "(relay-1): DOWN", "(relay-3): DOWN"]
            .iter()
            .all(|part| text.contains(part))
    });

    network.start_relay(3);
    wait_until(|| network.send_tip(0, "after the ceremony".into()) == 0);
    network.start_relay(1);
    network.wait_until_up(0);
    network.assert_delivered(&[0]);
}
