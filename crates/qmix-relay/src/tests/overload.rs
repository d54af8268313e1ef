//! An overloaded gateway, and health checks during the TLS handshake.

use std::sync::Arc;

use axum::Router;
use axum::routing::get;
use bytes::Bytes;
use qmix_client::connection::HealthQuery;
use qmix_client::connection::{Connection, ConnectionError, decode_body};
use qmix_client::source::{RefusalError, Source};
use qmix_client::stamp::{CHALLENGE_PATH, request_challenge};
use qmix_client::tls::{build_client_config, get_server_name};
use qmix_crypto::SealContext;
use qmix_crypto::packet::{BODY_BYTES, sign_packet};
use qmix_protocol::api::{
    Health, MemberStatus, Refusal, RefusalReason, Request, Response, SubmitResponse,
};
use qmix_protocol::directory::RelayDescriptor;
use qmix_protocol::priority::Priority;
use qmix_protocol::signed_status::StatusNonce;
use qmix_protocol::{Action, CascadeId, Input};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsConnector;

use super::fixture::{GROUP_SIZE, Network, wait_until};
use super::server::serve_router;
use crate::https::server::ServerLimits;

const PACKETS_PATH: &str = "/v1/cascades/0/epochs/0/packets";

/// Returns a packet whose signature is valid for `PACKETS_PATH`.
fn build_packet(network: &Network) -> Bytes {
    let context = SealContext { network: network.directory.network, cascade: 0, epoch: 0 };
    sign_packet(&mut rand::rng(), &context, &[0; BODY_BYTES]).into()
}

#[tokio::test(flavor = "multi_thread")]
async fn connection_that_awaits_a_receipt_is_not_evicted() {
    let network = Network::new();
    let (relay, probe) = network.start_relay(0).await;
    let limits = ServerLimits { max_connection_count: 2, ..ServerLimits::new(1024) };
    let gateway = serve_router(crate::build_router(&relay.get_handle()), limits);
    let list_request_ids = || {
        let inputs = probe.inputs.lock();
        Vec::from_iter(inputs.iter().filter_map(|input| match input {
            Input::Request { id, .. } => Some(*id),
            _ => None,
        }))
    };
    let (mut posts, mut idle_connections) = (Vec::new(), Vec::new());
    for post_count in 1..=2 {
        for _ in 0..3 {
            idle_connections.push(Connection::open(&gateway, None).await.unwrap());
        }
        let mut connection = Connection::open(&gateway, None).await.unwrap();
        let packet = build_packet(&network);
        posts.push(tokio::spawn(async move {
            decode_body(&connection.post(PACKETS_PATH, packet, 100).await?)
        }));
        wait_until("the request", || list_request_ids().len() == post_count).await;
    }
    assert!(Connection::open(&gateway, None).await.is_err(), "the cap was exceeded");

    let response = Response::Submit(SubmitResponse::EpochClosed);
    let build_action = |id| Action::Respond { id, response: response.clone() };
    probe.queue_poll(list_request_ids().into_iter().map(build_action));
    for post in posts {
        assert!(matches!(post.await.unwrap(), Ok(SubmitResponse::EpochClosed)));
    }
    Connection::open(&gateway, None).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn stamp_counts_once_and_only_on_the_connection_of_its_challenge() {
    let network = Network::new();
    let (_relay, probe) = network.start_relay(0).await;
    let mut connection = Connection::open(network.get_descriptor(0), None).await.unwrap();
    let challenge = request_challenge(&mut connection, network.get_descriptor(0)).await.unwrap();
    let nonce = challenge.find_nonce(64, || true);
    let path = format!("{PACKETS_PATH}?stamp={nonce:020}");
    let assert_rejected = async |connection: &mut Connection, path: &str| {
        let error = connection.post(path, build_packet(&network), 100).await.unwrap_err();
        assert!(matches!(error, ConnectionError::Status { status: 400, .. }), "{error}");
    };
    for path in [&path, &format!("{PACKETS_PATH}?stamp=x")] {
        let mut other_connection = Connection::open(network.get_descriptor(0), None).await.unwrap();
        assert_rejected(&mut other_connection, path).await;
    }

    let find_request = || {
        probe.inputs.lock().iter().find_map(|input| match *input {
            Input::Request { id, request: Request::Submit { stamp_level, .. } } => {
                Some((id, stamp_level))
            }
            _ => None,
        })
    };
    let answer_request = async {
        wait_until("the request", || find_request().is_some()).await;
        let (id, stamp_level) = find_request().unwrap();
        assert!(stamp_level > 0 && stamp_level == challenge.compute_level(nonce));
        let response = Response::Submit(SubmitResponse::EpochClosed);
        probe.queue_poll([Action::Respond { id, response }]);
    };
    tokio::join!(connection.post(&path, build_packet(&network), 100), answer_request).0.unwrap();
    assert_rejected(&mut connection, &path).await;
}

/// The best of 128 hashes has a mean level of 7.3, and a random nonce one of 1.
#[tokio::test(flavor = "multi_thread")]
async fn stamp_for_a_forwarded_challenge_is_useless_at_its_issuer() {
    const STAMP_COUNT: usize = 12;
    let network = Network::new();
    let (_relay, probe) = network.start_relay(0).await;
    let issuer = network.get_descriptor(0);
    let list_levels = || {
        Vec::from_iter(probe.inputs.lock().iter().filter_map(|input| match *input {
            Input::Request { request: Request::Submit { stamp_level, .. }, .. } => {
                Some(usize::from(stamp_level))
            }
            _ => None,
        }))
    };
    // In the control, the source's hash does not depend on the gateway that it has reached.
    for is_control in [false, true] {
        let first_index = list_levels().len();
        for index in first_index..first_index + STAMP_COUNT {
            let mut upstream = Connection::open(issuer, None).await.unwrap();
            let bytes = upstream.get(CHALLENGE_PATH, 32).await.unwrap();
            let router = Router::new().route(CHALLENGE_PATH, get(async move || bytes));
            let byzantine_member = serve_router(router, ServerLimits::new(1024));
            let mut connection = Connection::open(&byzantine_member, None).await.unwrap();
            let gateway = if is_control { issuer } else { &byzantine_member };
            let challenge = request_challenge(&mut connection, gateway).await.unwrap();
            let path = format!("{PACKETS_PATH}?stamp={}", challenge.find_nonce(128, || true));
            tokio::select! {
                result = upstream.post(&path, build_packet(&network), 100) => panic!("{result:?}"),
                () = wait_until("the request", || list_levels().len() > index) => {}
            }
        }
        let levels = &list_levels()[first_index..];
        assert_eq!(levels.iter().sum::<usize>() > 4 * STAMP_COUNT, is_control, "{levels:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_an_overload_refuses_health_checks_without_a_response() {
    let (network, mut relays) = (Network::new(), Vec::new());
    for index in 0..GROUP_SIZE {
        relays.push(network.start_relay(index).await);
    }
    let source = Source::open(&network.build_config(0).network).await.unwrap();
    for reason in [RefusalReason::Overloaded, RefusalReason::NotReady] {
        let refusal = Refusal { reason: reason.clone(), retry_after_ms: 7 };
        for (relay, probe) in &relays {
            let status = MemberStatus { refusal: Some(refusal.clone()), ..MemberStatus::default() };
            *probe.status.lock() = Some(status);
            let member = relay.get_handle().get_member(CascadeId(0)).unwrap();
            wait_until("the status", || member.get_status().refusal.as_ref() == Some(&refusal))
                .await;
        }
        let error = source.check_cascade(CascadeId(0)).await.err().unwrap();
        assert!(
            matches!(&error, RefusalError::Refusing { reason: actual, .. } if *actual == reason),
            "{error}"
        );

        let relay = network.get_descriptor(0);
        let mut config = build_client_config(relay.identity.signing_key);
        config.alpn_protocols = HealthQuery::default().list_protocols();
        let stream = TcpStream::connect(&relay.public_address).await.unwrap();
        let handshake = TlsConnector::from(Arc::new(config)).connect(get_server_name(), stream);
        assert_eq!(handshake.await.is_err(), reason == RefusalReason::Overloaded);

        let mut connection = Connection::open(relay, None).await.unwrap();
        let health = connection.get_borsh("/v1/cascades/0/health", 100).await.unwrap();
        assert!(matches!(health, Health::Refusing(actual) if actual == refusal));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn gateway_refuses_the_handshake_of_a_health_check_below_its_priority() {
    let network = Network::new();
    let (relay, probe) = network.start_relay(0).await;
    let min_priority = Some(Priority::MIN_RETRY);
    *probe.status.lock() = Some(MemberStatus { min_priority, ..MemberStatus::default() });
    let member = relay.get_handle().get_member(CascadeId(0)).unwrap();
    wait_until("the status", || member.get_status().min_priority == min_priority).await;
    for (priority, is_refused) in [(127, true), (128, false)] {
        let (nonce, relay) = (Some(StatusNonce([1; 16])), network.get_descriptor(0));
        let mut config = build_client_config(relay.identity.signing_key);
        config.alpn_protocols =
            HealthQuery { nonce, priority: Priority(priority) }.list_protocols();
        let stream = TcpStream::connect(&relay.public_address).await.unwrap();
        let handshake = TlsConnector::from(Arc::new(config)).connect(get_server_name(), stream);
        assert_eq!(handshake.await.is_err(), is_refused, "priority {priority}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn health_answer_needs_only_a_client_hello_that_does_not_name_the_program() {
    let network = Network::new();
    let _relay = network.start_relay(0).await;
    let relay = network.get_descriptor(0);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let public_address = listener.local_addr().unwrap().to_string();
    let observed_relay = RelayDescriptor { public_address, ..relay.clone() };
    let forward_first_record = async {
        let (mut client, _) = listener.accept().await.unwrap();
        let mut record = vec![0; 5];
        client.read_exact(&mut record).await.unwrap();
        record.resize(5 + usize::from(u16::from_be_bytes([record[3], record[4]])), 0);
        client.read_exact(&mut record[5..]).await.unwrap();
        assert!(!record.windows(4).any(|bytes| bytes == b"qmix"));
        let mut server = TcpStream::connect(&relay.public_address).await.unwrap();
        server.write_all(&record).await.unwrap();
        tokio::io::copy(&mut server, &mut client).await.ok();
    };
    tokio::select! {
        () = forward_first_record => panic!("the relay closed the connection without an answer"),
        connection = Connection::open_for_health_check(&observed_relay, None) => {
            assert!(connection.unwrap().take_health(CascadeId(0)).is_some());
        }
    }
}
