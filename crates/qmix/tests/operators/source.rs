//! Tips that wait in an outbox while the directory and the epochs change, on running relays.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::time::{Duration, Instant};

use qmix_client::config::ClientConfig;
use qmix_client::connection::Connection;
use qmix_client::source::{Outbox, SendError, Source, Tip};
use qmix_newsroom::NewsroomPublicKey;
use qmix_protocol::Epoch;
use qmix_protocol::api::{InclusionQuery, InclusionResponse};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::network::{CONFIG, Network, request_page};
use crate::support::{Process, TIMEOUT, assert_exit_code, wait_until};

/// No slot occurs during a test.
const LONG_INTERVAL: &str = "30000000";
const RETENTION: &str = "retained_epoch_count = 3\n";

/// Starts one group. `newsroom-0` has a version 1 public key.
fn start_network() -> Network {
    let network = Network::create(1);
    let operators = &network.operators;
    let edit_file = |name, edit: &dyn Fn(String) -> String| {
        let path = operators.get_path(name);
        fs::write(&path, edit(fs::read_to_string(&path).unwrap())).unwrap();
    };
    let key = operators.run("newsroom public-key --key newsroom-0/secret.key");
    let v1_key = NewsroomPublicKey { seal_version: 1, ..key.parse().unwrap() }.to_string();
    edit_file("newsrooms.csv", &|text| text.replace(key.trim(), &v1_key));
    edit_file("parameters.toml", &|text| text + RETENTION);
    operators.run_authority("discard");
    operators.run_authority(&format!(
        "build --newsrooms newsrooms.csv --parameters parameters.toml --groups 1 --group-size 4 {}",
        [0, 1, 2, 3].map(|index| format!("relay-{index}/descriptor.toml")).join(" ")
    ));
    operators.sign_and_publish();
    (0..4).for_each(|index| network.start_relay(index));
    network.wait_until_up(0);
    network
}

fn start_page(network: &Network, outbox: &str, interval: &str) -> (Process, String) {
    let line = format!("source serve {CONFIG} --outbox {outbox} --cover-interval {interval}");
    Process::start_until_ready(&mut network.operators.create_command(&line))
}

/// Queues a tip whose text is the name of `outbox`, and kills the program.
fn leave_waiting_tip(network: &Network, outbox: &str, mailbox: &str) {
    let (mut process, ready_line) = start_page(network, outbox, LONG_INTERVAL);
    let tip = json!({ "mailbox": mailbox, "text": outbox });
    request_page(&ready_line, "POST /api/tips", &tip.to_string());
    process.0.kill().unwrap();
    process.0.wait().unwrap();
}

fn edit_entry(network: &Network, outbox: &str, field: &str, value: Value) {
    let items = fs::read_dir(network.operators.get_path(outbox)).unwrap();
    let mut paths = items.map(|item| item.unwrap().path());
    let path = paths.find(|path| path.extension() == Some("json".as_ref())).unwrap();
    let mut entry: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    *entry.pointer_mut(field).unwrap() = value;
    entry.as_object_mut().unwrap().remove("checksum");
    entry.sort_all_objects();
    let checksum = qmix_crypto::hash_bytes("qmix/outbox-checksum", entry.to_string().as_bytes());
    entry["checksum"] = json!(checksum);
    fs::write(path, entry.to_string()).unwrap();
}

#[tokio::main(flavor = "current_thread")]
async fn wait_until_first_epoch_expires(network: &Network) {
    let query = InclusionQuery { epoch: Epoch(0), packet_hash: Default::default() };
    let deadline = Instant::now() + TIMEOUT;
    for relay in &network.operators.read_published().cascades[0].groups[0] {
        loop {
            let mut connection = Connection::open(relay, None).await.unwrap();
            let response = connection.post_borsh("/v1/cascades/0/inclusion", &query, 1024).await;
            if let InclusionResponse::Unknown = response.unwrap() {
                break;
            }
            assert!(Instant::now() < deadline, "{} still retains epoch 0", relay.name);
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
    }
}

#[test]
fn stored_tips_survive_a_version_1_key_a_closed_mailbox_and_an_expired_packet() {
    let network = &start_network();
    let resume = |options: &str| {
        network.operators.get_output(&format!("source resume {CONFIG} --outbox {options}"))
    };
    std::thread::scope(|scope| {
        for (outbox, mailbox) in
            [("older", "newsroom-0"), ("uncertain", "newsroom-1"), ("expired", "newsroom-0")]
        {
            scope.spawn(|| leave_waiting_tip(network, outbox, mailbox));
        }
    });

    assert_exit_code(&resume("older"), 0, "");

    // A prompt mirror does not shorten the wait for a new version: 2 s, and 3 s for a gateway.
    network.publish(&["mailbox close newsroom-2"]);
    let start_time = Instant::now();
    assert_eq!(network.send_tip(2, "after closing".into()), 2);
    assert!(start_time.elapsed() >= Duration::from_secs(5));

    for options in ["uncertain", "uncertain --not-to newsroom-1"] {
        assert_exit_code(&resume(options), 1, "may be for [\"newsroom-2\"]");
    }
    assert_exit_code(&resume("uncertain --not-to newsroom-2"), 0, "");

    // Any retry of this packet reveals its expiry, so the state shows whether there was one.
    wait_until_first_epoch_expires(network);
    edit_entry(network, "expired", "/packet", json!({ "cascade": 0, "epoch": 0, "bytes": "ab" }));
    let has_state = |ready_line: &str, state| {
        request_page(ready_line, "GET /api/tips", "").contains(&format!("\"state\":\"{state}\""))
    };
    let (process, ready_line) = start_page(network, "expired", LONG_INTERVAL);
    std::thread::sleep(Duration::from_secs(5));
    assert!(has_state(&ready_line, "pending"), "the packet was retried outside a slot");
    drop(process);
    let (process, ready_line) = start_page(network, "expired", "0.5");
    wait_until(|| has_state(&ready_line, "expired"));
    drop(process);

    for (mailbox, text) in [(0, "older"), (1, "uncertain")] {
        wait_until(|| !network.fetch_inbox(mailbox).is_empty());
        assert_eq!(network.fetch_inbox(mailbox), [(mailbox, text.into())]);
    }
    // A run that asked the relays again would now time out with exit code 4.
    (0..4).for_each(|index| network.stop_relay(index, Signal::KILL));
    assert_exit_code(&resume("expired --timeout 10"), 1, "can no longer say");
}

#[test]
fn page_follows_the_authoritys_interval_and_a_neighbors_closure_stops_no_long_tip() {
    let network = &start_network();
    let line = format!("source serve {CONFIG} --outbox long");
    let (_process, ready_line) =
        Process::start_until_ready(&mut network.operators.create_command(&line));
    let has_status = |text| request_page(&ready_line, "GET /api/tips", "").contains(text);
    assert!(has_status("\"slot_interval_seconds\":1.25"));
    let text = "0123456789".repeat(1600);
    let tip = json!({ "mailbox": "newsroom-1", "text": text });
    request_page(&ready_line, "POST /api/tips", &tip.to_string());
    wait_until(|| !has_status("\"progress\":[0,8]"));

    network.publish(&["mailbox close newsroom-2", "cascade set-page-interval 500"]);
    wait_until(|| has_status("\"slot_interval_seconds\":0.5"));
    assert!(!has_status("\"saved\""), "the tip left before the directory changed");
    wait_until(|| has_status("\"saved\""));
    // The receipt of the last part precedes its batch.
    wait_until(|| network.fetch_inbox_as_json(1).iter().any(|tip| tip["missing_part_count"] == 0));
    assert_eq!(network.fetch_inbox(1), [(1, text)]);
}

#[test]
fn send_closes_the_mirrors_connection_at_once_for_a_recipient_that_is_not_open_yet() {
    let network = &start_network();
    let (operators, mirror) = (&network.operators, TcpListener::bind("127.0.0.1:0").unwrap());
    operators.run_authority(&format!("mailbox add new {}", operators.create_newsroom(3)));
    operators.sign_and_publish_to("slow.cache");
    let text = fs::read_to_string(operators.get_path("authority/client.toml")).unwrap();
    let mut config: toml::Table = text.parse().unwrap();
    config["directory"] = format!("http://{}/", mirror.local_addr().unwrap()).into();
    config.remove("mirrors");
    fs::write(operators.get_path("slow.toml"), config.to_string()).unwrap();
    fs::write(operators.get_path("tip"), "tip").unwrap();
    let download = std::thread::spawn(move || {
        let (mut stream, _) = mirror.accept().unwrap();
        BufReader::new(&stream).lines().find(|line| line.as_ref().unwrap().is_empty());
        stream.write_all(b"HTTP/1.0 200 OK\r\n\r\n").unwrap();
        (0..90).all(|_| {
            std::thread::sleep(Duration::from_secs(1));
            stream.write_all(&[0]).is_ok()
        })
    });
    let output = operators.get_output("source send --config slow.toml --to new tip");
    assert_exit_code(&output, 3, "is new");
    assert!(!download.join().unwrap(), "the download stayed open for 90 s");
}

/// Leaves the entry of `text` in the outbox of that name, as a source does that goes offline once it
/// has stored its packet. With `is_posted`, only the receipt is missing.
#[tokio::main(flavor = "current_thread")]
async fn leave_pending_tip(network: &Network, text: &str, is_posted: bool) {
    let config = ClientConfig::load(&network.operators.get_path("authority/client.toml")).unwrap();
    let (source, path) = (Source::open(&config).await.unwrap(), network.operators.get_path(text));
    let outbox = Outbox::open(&path).unwrap();
    let stop = async {
        let is_entry = |item: fs::DirEntry| item.path().extension() == Some("json".as_ref());
        while !fs::read_dir(&path).unwrap().flatten().any(is_entry) {
            tokio::task::yield_now().await;
        }
    };
    match source.send_with_outbox(Tip::new("newsroom-1", text).unwrap(), &outbox, stop).await {
        Err(SendError::Pending { packet, .. }) if is_posted => {
            // If the epoch has just closed, the packet is excluded like the other.
            drop(source.post_packet(packet, TIMEOUT).await)
        }
        Err(SendError::Pending { .. }) => {}
        result => panic!("{result:?}"),
    }
}

#[test]
fn pending_tips_arrive_once_after_the_removal_of_their_cascade() {
    let network = &Network::create(1);
    network.operators.sign_and_publish();
    (0..4).for_each(|index| network.start_relay(index));
    wait_until(|| network.send_tip(0, "first".into()) == 0);
    let texts = ["included", "unposted"];
    texts.iter().for_each(|&text| leave_pending_tip(network, text, text == "included"));
    network.replace_member(0, 1, 4);
    // The removal needs three drained members, and the receipt needs those that stay.
    let is_drained = |index: usize| {
        let relay = network.operators.read_published().cascades[0].groups[0][index].clone();
        let query = qmix::commands::status::query_relays([&relay].into_iter(), None);
        let answers = tokio::runtime::Runtime::new().unwrap().block_on(query);
        answers
            .values()
            .flatten()
            .flat_map(|status| &status.members)
            .any(|member| member.status.is_drained)
    };
    wait_until(|| (0..4).all(is_drained));
    network.remove_cascade(0);
    for index in 0..4 {
        let path = network.operators.get_path(&format!("relay-{index}/relay.log"));
        let line =
            format!("using directory version {}", network.operators.read_published().version);
        wait_until(|| fs::read_to_string(&path).unwrap().contains(&line));
    }
    network.stop_relay(1, Signal::TERM);
    for text in texts {
        let output =
            network.operators.get_output(&format!("source resume {CONFIG} --outbox {text}"));
        assert_exit_code(&output, 0, "");
    }
    assert_eq!(network.send_tip(1, "last".into()), 0);
    wait_until(|| network.fetch_inbox(1).iter().any(|tip| tip.1 == "last"));
    let mut tips = network.fetch_inbox(1);
    tips.sort();
    assert_eq!(tips, ["included", "last", "unposted"].map(|text| (1, text.to_owned())));
}
