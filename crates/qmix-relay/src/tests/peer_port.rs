//! Authentication, frame limits and sealed frames.

use std::time::Duration;

use qmix_crypto::{IdentitySecret, LayerSeed, OneTimePublicKey, OneTimeSecret};
use qmix_protocol::context::encode;
use qmix_protocol::ledger::dealing::Dealing;
use qmix_protocol::message::{MAX_BULK_MESSAGE_BYTES, MAX_CONTROL_MESSAGE_BYTES, keys};
use qmix_protocol::{Input, MemberIndex, Message};
use quinn::ConnectionError;
use tokio::time::timeout;

use super::fixture::{GROUP_SIZE, Network, build_message, send_to, wait_until};
use super::peer::{MockPeer, build_tls_config, listen_as};

const SEED: [u8; 32] = [0x5e; 32];

fn build_secret_message() -> Message {
    Message::Keys(keys::Message::Dealing(Box::new(Dealing {
        generation: 0,
        dealer: MemberIndex(0),
        commitments: Default::default(),
        contributions: [(0, LayerSeed::from_bytes(SEED))].into(),
    })))
}

fn build_key(byte: u8) -> OneTimeSecret {
    OneTimeSecret::from_bytes([byte; 32])
}

async fn connect_as_member(network: &Network) -> (MockPeer, OneTimePublicKey) {
    let config = build_tls_config(network, &network.identities[1]);
    MockPeer::connect_to_relay(network, config, 0).await.unwrap()
}

/// Requires a CONNECTION_CLOSE frame. The relay forgets the connection three probe timeouts later,
/// about 80 ms on loopback, and answers a later packet with a stateless reset. If `peer` processes
/// both at once, Quinn reports only the reset.
async fn assert_closed_by_relay(peer: &MockPeer) {
    let error = peer.connection.closed().await;
    assert!(
        matches!(error, ConnectionError::ApplicationClosed(_) | ConnectionError::Reset),
        "{error}"
    );
    assert_ne!(peer.connection.stats().frame_rx.connection_close, 0, "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn only_members_of_adjacent_groups_are_accepted() {
    let network = Network::new();
    let (_relay, _) = network.start_relay(0).await;
    let outsider = IdentitySecret::generate(&mut rand::rng());
    let identities = &network.identities;
    for (identity, cascade, is_accepted) in [
        (&identities[1], 0, true),
        (&identities[GROUP_SIZE], 0, true),
        (&identities[2 * GROUP_SIZE], 0, false),
        (&identities[0], 0, false),
        (&identities[1], 1, false),
        (&outsider, 0, false),
    ] {
        let config = build_tls_config(&network, identity);
        let peer = MockPeer::connect_to_relay(&network, config, cascade).await;
        assert_eq!(peer.is_some(), is_accepted);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn peer_that_names_no_protocol_version_is_refused() {
    let network = Network::new();
    let (_relay, _) = network.start_relay(0).await;
    let mut config = build_tls_config(&network, &network.identities[1]);
    config.alpn_protocols.clear();
    assert!(MockPeer::connect_to_relay(&network, config, 0).await.is_none());
}

#[tokio::test(flavor = "multi_thread")]
async fn relay_refuses_a_server_with_the_wrong_identity() {
    let network = Network::new();
    let endpoint = listen_as(&network, &network.identities[2]);
    let (_relay, probe) = network.start_relay(0).await;
    assert!(endpoint.accept().await.unwrap().await.is_err());
    assert_eq!(probe.count_connections(1), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn invalid_frame_closes_only_its_connection() {
    let network = Network::new();
    let (relay, probe) = network.start_relay(0).await;
    let encode_frame = |is_sealed: bool, message| encode(&(is_sealed, encode(&message)));
    let cases = [
        (false, encode(&(false, MAX_CONTROL_MESSAGE_BYTES as u32 + 1))),
        (true, encode(&(false, MAX_BULK_MESSAGE_BYTES as u32 + 1))),
        (true, encode(&(false, u32::MAX))),
        (false, encode(&(false, vec![0xffu8; 100]))),
        (false, encode_frame(false, build_message(1, Some(0)))),
        (true, encode_frame(false, build_message(1, None))),
        (false, encode_frame(false, build_secret_message())),
        (false, encode_frame(true, build_secret_message())),
        (true, encode_frame(true, build_message(1, Some(0)))),
    ];
    for (is_bulk, frame) in &cases {
        let (mut peer, _) = connect_as_member(&network).await;
        match is_bulk {
            true => peer.connection.open_uni().await.unwrap().write_all(frame).await.unwrap(),
            false => peer.writer.write_all(frame).await.unwrap(),
        }
        assert_closed_by_relay(&peer).await;
    }
    let metrics = relay.get_handle().services.metrics.clone();
    wait_until("the metric", || metrics.invalid_frames.get() == cases.len() as u64).await;
    let (mut peer, _) = connect_as_member(&network).await;
    peer.writer.write_all(&encode_frame(false, build_message(2, None))).await.unwrap();
    wait_until("the valid message", || probe.list_received(1, false) == [2]).await;
    assert_eq!(probe.count_inputs(|input| matches!(input, Input::Message { .. })), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn new_connection_replaces_the_old_one() {
    let network = Network::new();
    let (_relay, _) = network.start_relay(0).await;
    let (old, _) = connect_as_member(&network).await;
    let _new = connect_as_member(&network).await;
    assert_closed_by_relay(&old).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn each_secret_is_sealed_to_a_new_key_and_keeps_its_order() {
    let network = Network::new();
    let endpoint = listen_as(&network, &network.identities[1]);
    let (_relay, probe) = network.start_relay(0).await;
    let mut peer = MockPeer::accept_relay(&endpoint, build_key(1).get_public()).await;
    wait_until("the link", || probe.count_connections(1) == 1).await;
    let messages = [build_secret_message(), build_secret_message(), build_message(1, None)];
    probe.queue_poll(messages.clone().map(|message| send_to(1, message)));
    for key_byte in [1, 2] {
        if key_byte > 1 {
            assert!(timeout(Duration::from_millis(200), peer.read_frame()).await.is_err());
            peer.writer.write_all(&build_key(key_byte).get_public().0).await.unwrap();
        }
        let (is_sealed, body) = peer.read_frame().await;
        assert!(is_sealed && body.windows(SEED.len()).all(|window| window != SEED));
        assert_eq!(build_key(key_byte).open_message(body).unwrap(), encode(&messages[0]));
    }
    assert_eq!(peer.read_frame().await, (false, encode(&messages[2])));
}

#[tokio::test(flavor = "multi_thread")]
async fn relay_opens_one_message_with_each_key() {
    let network = Network::new();
    let (_relay, probe) = network.start_relay(0).await;
    let (mut peer, key) = connect_as_member(&network).await;
    let body = build_key(1).seal_message(key, &encode(&build_secret_message())).unwrap();
    peer.writer.write_all(&encode(&(true, &body))).await.unwrap();
    assert_ne!(peer.read_key().await.unwrap(), key);
    let count_messages = || probe.count_inputs(|input| matches!(input, Input::Message { .. }));
    wait_until("the message", || count_messages() == 1).await;
    peer.writer.write_all(&encode(&(true, &body))).await.unwrap();
    assert_closed_by_relay(&peer).await;
    assert_eq!(count_messages(), 1);
}
