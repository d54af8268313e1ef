//! Runs the `qmix` binary and a development network for end-to-end tests.

// Each test binary uses a part of this module.
#![allow(dead_code)]

use std::fs::File;
use std::io::{BufRead, BufReader, Seek, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use base64::prelude::{BASE64_STANDARD, Engine};
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use serde_json::Value;
use tempfile::TempDir;

/// Bounds a wait that is expected to succeed, with room for a machine with 2 cores.
pub const TIMEOUT: Duration = Duration::from_secs(240);

/// One network at a time keeps a small machine responsive.
static DEVNET_LOCK: Mutex<()> = Mutex::new(());

pub fn create_command() -> Command {
    Command::new(env!("CARGO_BIN_EXE_qmix"))
}

/// Runs `command` with `input` as its standard input.
pub fn run_with_input(command: &mut Command, input: &[u8]) -> Output {
    let mut file = tempfile::tempfile().unwrap();
    file.write_all(input).unwrap();
    file.rewind().unwrap();
    command.stdin(file).output().unwrap()
}

#[track_caller]
pub fn assert_exit_code(output: &Output, expected_code: i32, expected_text: &str) {
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(expected_code), "{stderr}");
    assert!(stderr.contains(expected_text), "expected {expected_text:?} in {stderr:?}");
}

/// Requires exit code 0, and parses each line of standard output.
#[track_caller]
pub fn parse_json_lines(output: &Output) -> Vec<Value> {
    assert_exit_code(output, 0, "");
    output.stdout.lines().map(|line| serde_json::from_str(&line.unwrap()).unwrap()).collect()
}

#[track_caller]
pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "the condition is false after {TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(100));
    }
}

pub fn send_signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

/// A child process that receives SIGTERM when it is dropped.
pub struct Process(pub Child);

impl Process {
    /// Starts `command` and returns with its first line of output that starts with `ready`.
    pub fn start_until_ready(command: &mut Command) -> (Self, String) {
        let mut process = Self(command.stdout(Stdio::piped()).spawn().unwrap());
        let mut lines =
            BufReader::new(process.0.stdout.take().unwrap()).lines().map_while(Result::ok);
        let line = lines.find(|line| line.starts_with("ready")).expect("the command prints ready");
        std::thread::spawn(move || lines.count());
        (process, line)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        if let Ok(None) = self.0.try_wait() {
            send_signal(self.0.id(), Signal::TERM);
            self.0.wait().unwrap();
        }
    }
}

/// An entry of `devnet.json`.
#[derive(Clone, Debug, Deserialize)]
pub struct Relay {
    pub cascade: u32,
    pub group: u8,
    pub member: u8,
    pub pid: u32,
    pub config: PathBuf,
    pub data_directory: PathBuf,
}

/// A running `qmix devnet up`. Fields are dropped in this order.
pub struct Devnet {
    pub relays: Vec<Relay>,
    restarted_relays: Vec<Process>,
    process: Process,
    root: TempDir,
    _lock: MutexGuard<'static, ()>,
}

impl Devnet {
    /// `arguments` follow `devnet up --dir DIR`.
    pub fn start(arguments: &[&str]) -> Self {
        #[derive(Deserialize)]
        struct Manifest {
            relays: Vec<Relay>,
        }
        let lock = DEVNET_LOCK.lock().unwrap_or_else(PoisonError::into_inner);
        let root = TempDir::new().unwrap();
        let mut command = create_command();
        command.args(["devnet", "up", "--dir"]).arg(root.path()).args(arguments);
        let (process, _) = Process::start_until_ready(&mut command);
        let manifest = File::open(root.path().join("devnet.json")).unwrap();
        let Manifest { relays } = serde_json::from_reader(manifest).unwrap();
        Self { relays, restarted_relays: Vec::new(), process, root, _lock: lock }
    }

    pub fn path(&self) -> &Path {
        self.root.path()
    }

    /// Returns `qmix GROUP NAME --config DIR/client.toml`.
    pub fn create_client_command(&self, [group, name]: [&str; 2]) -> Command {
        let mut command = create_command();
        command.args([group, name, "--config"]).arg(self.path().join("client.toml"));
        command
    }

    pub fn send_tip(&self, mailbox: &str, body: &[u8], arguments: &[&str]) -> Output {
        let mut command = self.create_client_command(["source", "send"]);
        run_with_input(command.args(["--to", mailbox, "--json"]).args(arguments), body)
    }

    pub fn create_fetch_command(&self, mailbox: &str) -> Command {
        self.create_fetch_command_with_config(mailbox, &self.path().join("client.toml"))
    }

    pub fn create_fetch_command_with_config(&self, mailbox: &str, config_path: &Path) -> Command {
        let mut command = create_command();
        command.args(["newsroom", "fetch", "--config"]).arg(config_path);
        command.arg("--key").arg(self.path().join(format!("mailboxes/{mailbox}.key")));
        command.arg("--store").arg(self.path().join(format!("{mailbox}.inbox")));
        command
    }

    /// Fetches once, and returns the identifier and body of each new tip.
    pub fn fetch_tips(&self, mailbox: &str, wait_seconds: u64) -> Vec<(String, Vec<u8>)> {
        let mut command = self.create_fetch_command(mailbox);
        command.args(["--json", "--wait", &wait_seconds.to_string()]);
        let parse_tip = |tip: Value| {
            let body = BASE64_STANDARD.decode(tip["body_base64"].as_str().unwrap()).unwrap();
            (tip["tip_id"].as_str().unwrap().to_owned(), body)
        };
        parse_json_lines(&command.output().unwrap()).into_iter().map(parse_tip).collect()
    }

    /// Fetches until at least `tip_count` new tips have arrived, and returns them sorted.
    pub fn wait_for_tips(&self, mailbox: &str, tip_count: usize) -> Vec<(String, Vec<u8>)> {
        let mut tips = Vec::new();
        wait_until(|| {
            tips.extend(self.fetch_tips(mailbox, 30));
            tips.len() >= tip_count
        });
        tips.sort();
        tips
    }

    /// Signals `members` of `group` in cascade 0.
    pub fn signal_members(&self, group: u8, members: &[u8], signal: Signal) {
        for &member in members {
            send_signal(self.relays[self.find_relay(group, member)].pid, signal);
        }
    }

    /// Starts dead `members` of `group` in cascade 0 again, with `qmix relay run`.
    pub fn restart_members(&mut self, group: u8, members: &[u8]) {
        for &member in members {
            let index = self.find_relay(group, member);
            let mut command = create_command();
            command.args(["relay", "run", "--config"]).arg(&self.relays[index].config);
            let child = command.env("QMIX_LOG", "error").spawn().unwrap();
            self.relays[index].pid = child.id();
            self.restarted_relays.push(Process(child));
        }
    }

    fn find_relay(&self, group: u8, member: u8) -> usize {
        let mut ids = self.relays.iter().map(|relay| (relay.cascade, relay.group, relay.member));
        ids.position(|id| id == (0, group, member)).expect("devnet.json lists the relay")
    }
}
