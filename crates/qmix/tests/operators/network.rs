//! Relay processes and a static web server, operated with the documented commands.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;
use std::sync::Mutex;
use std::sync::atomic::Ordering;

use axum::http::StatusCode;
use base64::prelude::{BASE64_STANDARD, Engine};
use rustix::process::Signal;
use serde_json::Value;

use crate::fixture::Operators;
use crate::support::{Process, parse_json_lines, run_with_input, send_signal, wait_until};

pub const CONFIG: &str = "--config authority/client.toml";
pub const SOURCE_COUNT: usize = 4;
/// Short epochs and small batches put many epoch changes and reseeds into a short test.
const PARAMETERS: &str = "min_batch_size = 20\nepoch_seconds = 4\nreseed_epoch_count = 3\n\
                          max_batch_wait_ms = 500\nmin_batch_interval_ms = 300\n";

/// The mailbox and the body of a tip.
pub type Tip = (usize, String);

pub struct Network {
    pub relays: Mutex<BTreeMap<usize, Process>>,
    pub operators: Operators,
    saved_tips: Mutex<BTreeSet<Tip>>,
    _web_server: tokio::runtime::Runtime,
}

impl Network {
    pub fn create(group_count: usize) -> Self {
        Self::create_with_parameters(group_count, PARAMETERS)
    }

    pub fn create_with_parameters(group_count: usize, parameters: &str) -> Self {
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
        operators.build_directory(group_count, 3, parameters);
        Self {
            relays: Mutex::default(),
            operators,
            saved_tips: Mutex::default(),
            _web_server: web_server,
        }
    }

    pub fn create_relay_command(&self, index: usize) -> Command {
        self.operators.create_command(&format!("relay run --config relay-{index}/relay.toml"))
    }

    pub fn start_relay(&self, index: usize) {
        self.spawn_relay(index, self.create_relay_command(index));
    }

    pub fn spawn_relay(&self, index: usize, mut command: Command) {
        let log_path = self.operators.get_path(&format!("relay-{index}/relay.log"));
        command.stderr(File::options().create(true).append(true).open(log_path).unwrap());
        self.operators.has_started_relay.store(true, Ordering::SeqCst);
        self.relays.lock().unwrap().insert(index, Process(command.spawn().unwrap()));
    }

    pub fn stop_relay(&self, index: usize, signal: Signal) {
        let mut process = self.relays.lock().unwrap().remove(&index).unwrap();
        send_signal(process.0.id(), signal);
        assert_eq!(process.0.wait().unwrap().success(), signal == Signal::TERM);
    }

    /// Returns what `qmix status --json` prints about `cascade`.
    pub fn get_status(&self, cascade: u32) -> Value {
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
    pub fn wait_until_up(&self, cascade: u32) {
        wait_until(|| {
            let status = self.get_status(cascade).to_string();
            !status.contains("\"down\"")
                && !status.contains("\"refusing\"")
                && !status.contains("\"no_answer\"")
        });
    }

    /// Returns the exit code of `qmix source send`.
    pub fn send_tip(&self, mailbox: usize, body: String) -> i32 {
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

    pub fn wait_for_more_tips(&self) {
        let count_tips = || self.saved_tips.lock().unwrap().len();
        let expected_count = count_tips() + 2 * SOURCE_COUNT;
        wait_until(|| count_tips() >= expected_count);
    }

    /// Fetches, and returns what `qmix newsroom list --json` prints, which includes incomplete tips.
    pub fn fetch_inbox_as_json(&self, mailbox: usize) -> Vec<Value> {
        let (key, store) =
            (format!("newsroom-{mailbox}/secret.key"), format!("newsroom-{mailbox}/inbox"));
        self.operators.run(&format!("newsroom fetch {CONFIG} --key {key} --store {store}"));
        parse_json_lines(
            &self.operators.get_output(&format!("newsroom list --json --store {store}")),
        )
    }

    /// Fetches, and returns every tip in the newsroom's inbox.
    pub fn fetch_inbox(&self, mailbox: usize) -> Vec<Tip> {
        let tips = self.fetch_inbox_as_json(mailbox);
        let decode_body =
            |tip: &Value| BASE64_STANDARD.decode(tip["body_base64"].as_str().unwrap()).unwrap();
        tips.iter().map(|tip| (mailbox, String::from_utf8(decode_body(tip)).unwrap())).collect()
    }

    /// Waits until the inboxes of `mailboxes` hold each of their saved tips once, and nothing else.
    pub fn assert_delivered(&self, mailboxes: &[usize]) {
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
    pub fn send_tip_through_pages(&self, mailbox: usize, text: &str) {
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

    pub fn publish(&self, lines: &[&str]) {
        lines.iter().for_each(|line| drop(self.operators.run_authority(line)));
        self.operators.sign_and_publish();
    }

    /// Replaces `relay-<old>` of `cascade` with a new `relay-<new>`.
    pub fn replace_member(&self, cascade: u32, old: usize, new: usize) {
        let descriptor = self.operators.initialize_relay(new);
        self.start_relay(new);
        self.publish(&[&format!("member replace relay-{old} {descriptor}")]);
        self.wait_until_up(cascade + 1);
        self.publish(&[
            &format!("cascade activate {}", cascade + 1),
            &format!("cascade drain {cascade}"),
        ]);
    }

    /// Fetches until the authority can retire the closed `mailbox` in its draft.
    pub fn retire_mailbox(&self, mailbox: usize) {
        let line = format!("authority --dir authority mailbox retire newsroom-{mailbox}");
        wait_until(|| {
            self.fetch_inbox(mailbox);
            self.operators.get_output(&line).status.success()
        });
    }

    /// Waits until the authority's command `line` fails with `text`. It must never succeed.
    pub fn wait_for_error(&self, line: &str, text: &str) {
        wait_until(|| {
            let output = self.operators.get_output(&format!("authority --dir authority {line}"));
            assert!(!output.status.success(), "`{line}` succeeded");
            String::from_utf8_lossy(&output.stderr).contains(text)
        });
    }

    pub fn remove_cascade(&self, cascade: u32) {
        wait_until(|| {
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
pub fn request_page(ready_line: &str, request: &str, body: &str) -> String {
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
