//! Sending through a SOCKS5 server on loopback.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use fast_socks5::server::{Socks5ServerProtocol, run_tcp_proxy};
use fast_socks5::util::target_addr::TargetAddr;
use qmix_client::config::{ClientConfig, DirectoryLocation};
use qmix_client::source::{CoverMode, RefusalError, Scheduler, SendError, Source};
use tokio::net::{TcpListener, TcpStream};

use crate::mock::{Behavior, MockNetwork, TIMEOUT, UNHEDGED, create_tip};
use crate::scheduler::{LONG_INTERVAL, create_scheduler, list_states};

/// A name that only the proxy resolves.
const HIDDEN_HOST: &str = "hidden.invalid";

/// The user name of each connection.
type ProxyLog = Arc<Mutex<Vec<String>>>;

/// Returns the address of a proxy that forwards [`HIDDEN_HOST`] to loopback and nothing else.
async fn start_proxy(log: ProxyLog) -> String {
    start_delayed_proxy(log, Duration::ZERO).await
}

/// Like [`start_proxy`], but each connection first waits for `circuit_delay`.
async fn start_delayed_proxy(log: ProxyLog, circuit_delay: Duration) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        loop {
            let forwarding = forward_connection(listener.accept().await.unwrap().0, log.clone());
            tokio::spawn(async move {
                tokio::time::sleep(circuit_delay).await;
                forwarding.await
            });
        }
    });
    address
}

async fn forward_connection(stream: TcpStream, log: ProxyLog) -> Option<TcpStream> {
    let record_user = |user, _| {
        log.lock().unwrap().push(user);
        true
    };
    let (protocol, _) =
        Socks5ServerProtocol::accept_password_auth(stream, record_user).await.ok()?;
    let (protocol, _, TargetAddr::Domain(host, port)) = protocol.read_command().await.ok()? else {
        return None;
    };
    let target = (host == HIDDEN_HOST).then_some(TargetAddr::Ip(([127, 0, 0, 1], port).into()))?;
    run_tcp_proxy(protocol, &target, TIMEOUT, true).await.ok()
}

fn publish_hidden_addresses(network: &MockNetwork) {
    network.publish_change(|directory| {
        for relay in &mut directory.cascades[0].groups[0] {
            relay.public_address = relay.public_address.replace("127.0.0.1", HIDDEN_HOST);
        }
    });
}

/// Each circuit takes as long as a vote lasts. Without votes, a check takes three circuits.
#[tokio::test]
async fn wait_for_a_circuit_does_not_age_a_vote() {
    let network = MockNetwork::start(&[]).await;
    publish_hidden_addresses(&network);
    let proxy = Some(start_delayed_proxy(ProxyLog::default(), Duration::from_secs(8)).await);
    let source = Source::open(&ClientConfig { proxy, ..network.config.clone() }).await.unwrap();
    let mode = CoverMode::Fixed(Duration::from_millis(200));
    let scheduler = Scheduler::open(source.with_timing(UNHEDGED), network.open_outbox(), mode);
    let steps = network.wait_until(|state| state.connection_count < 2 * state.posts.len());
    scheduler.await.unwrap().run(steps).await;
}

#[tokio::test]
async fn proxy_resolves_every_name_and_isolates_every_connection() {
    let network = MockNetwork::start(&[Behavior::RefusePacket]).await;
    publish_hidden_addresses(&network);
    let directory_bytes = std::fs::read(network.root.path().join("directory.bin")).unwrap();
    let mirror = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{HIDDEN_HOST}:{}/", mirror.local_addr().unwrap().port());
    let router = axum::Router::new().route("/", axum::routing::get(directory_bytes));
    tokio::spawn(axum::serve(mirror, router).into_future());

    let log = ProxyLog::default();
    let config = ClientConfig {
        directory: url.parse::<DirectoryLocation>().unwrap(),
        proxy: Some(start_proxy(log.clone()).await),
        ..network.config.clone()
    };
    let source = Source::open(&config).await.unwrap().with_timing(UNHEDGED);
    for _ in 0..3 {
        source.send(create_tip(), TIMEOUT).await.unwrap();
    }
    assert_eq!(network.deliver_tips().len(), 3);
    let users = log.lock().unwrap();
    assert_eq!(users.len(), network.lock_state().connection_count + 1);
    assert_eq!(BTreeSet::from_iter(&*users).len(), users.len());
}

#[tokio::test]
async fn failed_proxy_never_leads_to_a_direct_connection() {
    let network = MockNetwork::start(&[]).await;
    // A socket that is bound and does not listen refuses connections.
    let closed_socket = tokio::net::TcpSocket::new_v4().unwrap();
    closed_socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let closed_address = closed_socket.local_addr().unwrap().to_string();
    for proxy in [closed_address, start_proxy(ProxyLog::default()).await] {
        let config = ClientConfig { proxy: Some(proxy), ..network.config.clone() };
        let source = Source::open(&config).await.unwrap();
        let error = source.send(create_tip(), TIMEOUT).await.unwrap_err();
        assert!(matches!(error, SendError::Refused(RefusalError::Unreachable { .. })), "{error}");
        assert!(error.to_string().contains("SOCKS5 proxy"), "{error}");
    }
    assert_eq!(network.lock_state().connection_count, 0);
}

#[tokio::test]
async fn tip_that_a_proxied_source_has_had_never_leaves_directly() {
    for is_written_with_proxy in [true, false] {
        let network = MockNetwork::start(&[]).await;
        let proxy = Some(start_proxy(ProxyLog::default()).await);
        let proxied =
            Source::open(&ClientConfig { proxy, ..network.config.clone() }).await.unwrap();
        let (direct, outbox) = (network.open_source().await, network.open_outbox());
        let author = if is_written_with_proxy { &proxied } else { &direct };
        let open_scheduler = async |source: &Source| {
            Scheduler::open(source.clone(), outbox.clone(), LONG_INTERVAL).await
        };
        open_scheduler(author).await.unwrap().enqueue_tip(create_tip()).await.unwrap();
        if !is_written_with_proxy {
            open_scheduler(&proxied).await.unwrap();
        }

        let scheduler = create_scheduler(&network, CoverMode::Off).await;
        assert_eq!((list_states(&scheduler), scheduler.get_status().proxy_tip_count), (vec![], 1));
        let entry = outbox.claim_entries(network.directory.network).unwrap().remove(0);
        let errors = [
            direct.resume(entry, tokio::time::sleep(TIMEOUT)).await.err(),
            direct.send_with_outbox(create_tip(), &outbox, tokio::time::sleep(TIMEOUT)).await.err(),
            scheduler.enqueue_tip(create_tip()).await.err(),
        ];
        assert!(errors.iter().all(|error| matches!(error, Some(SendError::ProxyRequired))));
        assert_eq!(network.lock_state().connection_count, 0);
        assert_eq!(list_states(&open_scheduler(&proxied).await.unwrap()).len(), 1);
    }
}
