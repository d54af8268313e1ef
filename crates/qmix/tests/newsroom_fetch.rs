//! What `qmix newsroom fetch` prints after a signal, and what its connections show the exit group.

#![cfg(target_os = "linux")]

mod support;

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use fast_socks5::server::{Socks5ServerProtocol, run_tcp_proxy};
use qmix_crypto::TipId;
use qmix_newsroom::Inbox;
use qmix_protocol::context::encode;
use qmix_protocol::{BatchNumber, CascadeId};
use rustix::process::Signal;
use serde_json::Value;
use support::{
    Devnet, Process, TIMEOUT, assert_exit_code, parse_json_lines, send_signal, wait_until,
};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;

/// Exceeds the time that `fetch` takes to acknowledge its last batch.
const ACKNOWLEDGEMENT_DURATION: Duration = Duration::from_secs(5);

/// A SOCKS5 proxy for one process, whose own file descriptors only root can list.
struct CountingProxy {
    address: SocketAddr,
    /// Each open connection holds a clone, as do this value and the listener.
    token: Arc<()>,
    _runtime: Runtime,
}

impl CountingProxy {
    fn start() -> Self {
        let (runtime, token) = (Runtime::new().unwrap(), Arc::new(()));
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let (address, listener_token) = (listener.local_addr().unwrap(), token.clone());
        runtime.spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(forward_connection(stream, listener_token.clone()));
            }
        });
        Self { address, token, _runtime: runtime }
    }

    fn has_connection(&self) -> bool {
        Arc::strong_count(&self.token) > 2
    }
}

async fn forward_connection(stream: TcpStream, _token: Arc<()>) -> Option<()> {
    let (protocol, _) =
        Socks5ServerProtocol::accept_password_auth(stream, |_, _| true).await.ok()?;
    let (protocol, _, target) = protocol.read_command().await.ok()?;
    run_tcp_proxy(protocol, &target, TIMEOUT, true).await.ok().map(drop)
}

#[test]
fn blocked_output_of_a_tip_keeps_no_connection_open() {
    let devnet = Devnet::start(&["--groups", "1"]);
    for mailbox in ["newsroom-0", "newsroom-1", "newsroom-2"] {
        assert_exit_code(&devnet.send_tip(mailbox, b"ledger", &[]), 0, "");
    }
    devnet.wait_for_tips("newsroom-2", 1);
    let start_with_full_output = |mailbox: &str, arguments: &[&str]| {
        let (reader, mut writer) = UnixStream::pair().unwrap();
        writer.set_nonblocking(true).unwrap();
        while writer.write(&[b' '; 4096]).is_ok() {}
        writer.set_nonblocking(false).unwrap();
        let (proxy, config_path) =
            (CountingProxy::start(), devnet.path().join(format!("{mailbox}.toml")));
        let config = fs::read_to_string(devnet.path().join("client.toml")).unwrap();
        fs::write(&config_path, format!("proxy = \"{}\"\n{config}", proxy.address)).unwrap();
        let mut command = devnet.create_fetch_command_with_config(mailbox, &config_path);
        let child = command.args(arguments).stdout(OwnedFd::from(writer)).spawn().unwrap();
        (Process(child), reader, proxy)
    };
    let (mut process, mut reader, proxy) = start_with_full_output("newsroom-0", &[]);
    // The control prints before it disconnects.
    let (_control, _control_reader, control_proxy) =
        start_with_full_output("newsroom-1", &["--wait", "200"]);
    wait_until(|| control_proxy.has_connection());
    std::thread::sleep(ACKNOWLEDGEMENT_DURATION);
    wait_until(|| !proxy.has_connection());
    assert!(control_proxy.has_connection());

    assert_eq!(process.0.try_wait().unwrap(), None);
    let mut output = String::new();
    reader.read_to_string(&mut output).unwrap();
    assert!(output.contains("ledger") && process.0.wait().unwrap().success());
}

#[test]
fn interrupted_fetch_repeats_no_tip_and_killed_fetch_marks_those_that_it_may_repeat() {
    let devnet = Devnet::start(&["--groups", "1"]);
    let inbox = Inbox::open(&devnet.path().join("newsroom-0.inbox")).unwrap();
    let mut command = devnet.create_fetch_command("newsroom-0");
    command.arg("--json").stdout(Stdio::piped());
    let mut objects: Vec<Value> = Vec::new();
    let mut last_number = 0;
    // The pipe holds about 20 tips, so each signal arrives while tips remain.
    for signal in [Signal::TERM, Signal::KILL, Signal::INT].repeat(3) {
        let tips = Vec::from_iter((0..500).map(|_| (TipId(rand::random()), vec![b'x'; 2000])));
        inbox.store_tips(CascadeId(0), BatchNumber(0), &tips).unwrap();
        let mut process = Process(command.spawn().unwrap());
        let lines = BufReader::new(process.0.stdout.take().unwrap()).lines();
        let mut printed = lines.map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap());
        let start = objects.len();
        objects.extend(printed.by_ref().take(20));
        send_signal(process.0.id(), signal);
        objects.extend(printed);
        process.0.wait().unwrap();
        let run_numbers = objects[start..].iter().map(|object| object["number"].as_u64().unwrap());
        let run_numbers = Vec::from_iter(run_numbers);
        // Only the run after a kill starts with a tip that was printed before.
        assert_eq!(run_numbers[0] <= last_number, signal == Signal::INT);
        last_number = run_numbers[run_numbers.len() - 1];
    }
    objects.extend(parse_json_lines(&command.output().unwrap()));
    let mut numbers = std::collections::HashSet::new();
    objects
        .retain(|object| numbers.insert(object["number"].as_u64()) || object["may_repeat"] != true);
    assert!(objects.iter().map(|object| object["number"].as_u64().unwrap()).eq(1..=4500));
}

#[test]
fn fetch_prints_a_long_tip_once_after_its_parts_have_stopped() {
    let devnet = Devnet::start(&["--groups", "1"]);
    let inbox = Inbox::open(&devnet.path().join("newsroom-0.inbox")).unwrap();
    let tips = ["start", "whole"].map(|text| (TipId(rand::random()), text.into()));
    inbox.store_tips(CascadeId(0), BatchNumber(0), &tips).unwrap();
    let database = rusqlite::Connection::open(inbox.path()).unwrap();
    let part_ranges = encode(&vec![Some((0_usize, 5_usize)), None]);
    let sql = "UPDATE tips SET long_tip_id = x'01', part_ranges = ?1 WHERE sequence = 1";
    database.execute(sql, [part_ranges]).unwrap();
    let fetch_tips = || {
        let output = devnet.create_fetch_command("newsroom-0").arg("--json").output().unwrap();
        assert_exit_code(&output, 0, "long tips that lack parts: 1");
        let get_fields =
            |tip: &Value| ["number", "missing_part_count"].map(|name| tip[name].clone());
        Vec::from_iter(parse_json_lines(&output).iter().map(get_fields))
    };
    assert_eq!(fetch_tips(), [[2, 0]]);
    database.execute("UPDATE tips SET received_at = received_at - 7200", []).unwrap();
    assert_eq!(fetch_tips(), [[1, 1]]);
    assert!(fetch_tips().is_empty());
}
