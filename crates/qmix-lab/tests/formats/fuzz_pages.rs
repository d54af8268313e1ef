//! Mutants of the requests that the source page and the inbox page send to their local servers.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use qmix::commands::{newsroom, source};
use qmix::devnet::get_mailbox_name;
use qmix::web::PageAddress;
use qmix_client::files::read_toml;
use qmix_crypto::TipId;
use qmix_newsroom::Inbox;
use qmix_protocol::{BatchNumber, CascadeId};
use rand::seq::IteratorRandom;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};

use crate::mutation::{Mutator, scale_rounds};
use crate::samples::{Network, TIMEOUT, build_spec};

/// The method, a path prefix that is not mutated, the rest of the target, and the body.
type Sample<'a> = [&'a str; 4];

/// Returns the response's status. A handler that panics closes the connection without one.
async fn send_request(address: SocketAddr, prefix: &str, fields: &[Vec<u8>; 4]) -> u16 {
    let [target, host, origin, body] = fields.each_ref().map(Vec::as_slice);
    let headers = format!(
        " HTTP/1.1\r\nconnection: close\r\ncontent-type: application/json\r\ncontent-length: {}",
        body.len()
    );
    let start = [prefix.as_bytes(), target, headers.as_bytes()].concat();
    let request =
        [&start[..], b"\r\nhost: ", host, b"\r\norigin: ", origin, b"\r\n\r\n", body].concat();
    let (mut stream, mut response) = (TcpStream::connect(address).await.unwrap(), Vec::new());
    stream.write_all(&request).await.unwrap();
    timeout(TIMEOUT, stream.read_to_end(&mut response)).await.unwrap().unwrap();
    let response = String::from_utf8_lossy(&response);
    match response.split(' ').nth(1).map(str::parse) {
        Some(Ok(status @ ..500)) => status,
        _ => panic!("the response to {} is {response:?}", request.escape_ascii()),
    }
}

/// Requires that the server accepts some mutants of `sample`, and rejects some with status 400.
async fn fuzz_request(address: SocketAddr, sample: Sample<'_>, expected_status: u16) {
    let [method, path, target, body] = sample;
    let (host, origin) = (address.to_string(), format!("http://{address}"));
    let (prefix, fields) =
        (format!("{method} {path}"), [target, &host, &origin, body].map(Vec::from));
    assert_eq!(send_request(address, &prefix, &fields).await, expected_status, "{sample:?}");
    let (mut mutator, mut statuses) = (Mutator::new(0), BTreeSet::new());
    for _ in scale_rounds(400) {
        let mut mutant = fields.clone();
        let field = mutant.iter_mut().filter(|field| !field.is_empty()).choose(&mut mutator.rng);
        let field = field.unwrap();
        *field = mutator.mutate_text(field);
        statuses.insert(send_request(address, &prefix, &mutant).await);
    }
    assert!(statuses.is_superset(&[expected_status, 400, 403].into()), "{sample:?}: {statuses:?}");
}

/// Runs the `serve` subcommand of `run_command` with `options`, and fuzzes each of `samples`.
async fn fuzz_page<A: clap::Args>(
    network: &Network,
    run_command: impl AsyncFnOnce(A) -> anyhow::Result<()>,
    options: &[&str],
    address_file: &str,
    samples: &[(Sample<'_>, u16)],
) {
    let _relays = network.start_relays().await;
    // A socket that is bound and does not listen reserves the port for the server.
    let reservation = TcpSocket::new_v4().unwrap();
    reservation.set_reuseaddr(true).unwrap();
    reservation.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = reservation.local_addr().unwrap();
    let (config, port) = (network.root.path().join("client.toml"), address.port().to_string());
    let words = ["qmix", "serve", "--config", config.to_str().unwrap(), "--port", &port];
    let command = A::augment_args(clap::Command::new("qmix"));
    let matches = command.try_get_matches_from(words.iter().chain(options)).unwrap();
    let fuzz_samples = async {
        let address_path = network.root.path().join(address_file);
        while !address_path.exists() {
            sleep(Duration::from_millis(10)).await;
        }
        let prefix = read_toml::<PageAddress>(&address_path).unwrap().get_path_prefix();
        for &([method, path, target, body], expected_status) in samples {
            let path = format!("{prefix}{path}");
            fuzz_request(address, [method, &path, target, body], expected_status).await;
        }
    };
    tokio::select! {
        result = run_command(A::from_arg_matches(&matches).unwrap()) => panic!("{result:?}"),
        () = fuzz_samples => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn source_page_answers_every_mutated_request() {
    let body = format!(r#"{{"mailbox":"{}","text":"é\ud83d\ude00 1"}}"#, get_mailbox_name(0));
    let samples = [
        (["POST", "api/tips", "", &body], 200),
        (["DELETE", "api/tips/", &"0a".repeat(16), ""], 409),
    ];
    fuzz_page(
        &Network::restore_samples(),
        source::Arguments::run,
        &[],
        "outbox/page.toml",
        &samples,
    )
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn inbox_page_answers_every_mutated_request() {
    let network = Network::restore_samples();
    let [key, store] = ["key", "inbox"].map(|name| network.root.path().join(name));
    build_spec().derive_newsroom_key(0).save(&key).unwrap();
    let tips = [(TipId([1; 16]), "Café 100%".into())];
    Inbox::open(&store).unwrap().store_tips(CascadeId(0), BatchNumber(1), &tips).unwrap();
    let options = ["--key", key.to_str().unwrap(), "--store", store.to_str().unwrap()];
    let samples = [
        (["GET", "api/tips?", "text=%C3%A9+100%25&is_unread_only=false&limit=50", ""], 200),
        (["GET", "api/export/", "csv", ""], 200),
        (["PUT", "api/tips/", "1", r#"{"is_read":true}"#], 204),
        (["DELETE", "api/tips/", "1", ""], 204),
    ];
    fuzz_page(&network, newsroom::Arguments::run, &options, "inbox.page.toml", &samples).await;
}
