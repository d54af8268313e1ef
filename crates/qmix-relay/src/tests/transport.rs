//! Links between relays: order, reconnects, authentication and limits.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use qmix_client::tls::get_server_name;
use qmix_crypto::IdentitySecret;
use qmix_protocol::context::encode;
use qmix_protocol::message::{MAX_BULK_MESSAGE_BYTES, MAX_CONTROL_MESSAGE_BYTES};
use qmix_protocol::{Action, CascadeId, Message};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::client::TlsStream;

use super::fixture::{
    GROUP_SIZE, Network, build_message, get_peer, start_probed_relay, stop_relay, wait_until,
};
use crate::config::LinkDelayConfig;
use crate::net::listener::bind_listener;
use crate::net::tls::TlsIdentity;

fn send_to(index: usize, message: Message) -> Action {
    Action::Send { to: get_peer(index), message }
}

/// Connects to relay 0 as `identity`. Returns `None` if the relay refuses.
async fn connect_as(
    network: &Network,
    identity: &IdentitySecret,
    cascade: u32,
    is_bulk: bool,
) -> Option<TlsStream<TcpStream>> {
    let relay = network.get_descriptor(0);
    let connector =
        TlsIdentity::new(identity).unwrap().build_peer_connector(relay.identity.signing_key);
    let stream = TcpStream::connect(&relay.peer_address).await.unwrap();
    let mut stream = connector.connect(get_server_name(), stream).await.unwrap();
    stream.write_all(&encode(&(cascade, is_bulk))).await.unwrap();
    stream.read_u8().await.is_ok().then_some(stream)
}

#[tokio::test(flavor = "multi_thread")]
async fn control_messages_keep_their_order_and_all_bulk_messages_arrive() {
    let network = Network::new();
    let [(_sender, sender_probe), (_receiver, probe)] = network.start_pair().await;
    // The bulk messages exceed the receive budget, so they need backpressure.
    for number in 0..200 {
        let control = (number * 50..number * 50 + 50).map(|number| build_message(number, None));
        let messages = control.chain([build_message(number, Some(200_000))]);
        sender_probe.queue_poll(messages.map(|message| send_to(1, message)));
    }
    let count_messages =
        || probe.count_inputs(|input| matches!(input, qmix_protocol::Input::Message { .. }));
    wait_until("all messages", || count_messages() == 10_200).await;
    assert_eq!(probe.list_received(0, false), Vec::from_iter(0..10_000));
    let mut bulk_numbers = probe.list_received(0, true);
    bulk_numbers.sort_unstable();
    assert_eq!(bulk_numbers, Vec::from_iter(0..200));
}

#[tokio::test(flavor = "multi_thread")]
async fn control_message_overtakes_queued_bulk_messages() {
    let network = Network::new();
    let mut config = network.build_config(0);
    let delay_ms = [("relay-1".into(), 100)].into();
    let bandwidth_mbit = 1.try_into().ok();
    config.link_delay = Some(LinkDelayConfig { jitter_ms: 0, bandwidth_mbit, delay_ms });
    let (_sender, sender_probe) = start_probed_relay(config).await;
    let (_receiver, probe) = network.start_relay(1).await;
    wait_until("the link", || sender_probe.count_connections(1) > 0).await;
    // At 1 Mbit/s these take 80 s.
    let bulk = (0..100).map(|number| build_message(number, Some(100_000)));
    let start = Instant::now();
    sender_probe.queue_poll(bulk.chain([build_message(0, None)]).map(|item| send_to(1, item)));
    wait_until("the control message", || probe.list_received(0, false) == [0]).await;
    assert!(start.elapsed() >= Duration::from_millis(100));
    assert!(probe.list_received(0, true).len() < 100);
}

#[tokio::test(flavor = "multi_thread")]
async fn link_recovers_from_a_restart_and_a_partition() {
    let network = Network::new();
    let [(sender, sender_probe), (receiver, _)] = network.start_pair().await;
    let member = sender.get_handle().get_member(CascadeId(0)).unwrap();
    let is_link_down = || member.transport.list_failures().iter().any(|f| f.peer == get_peer(1));

    stop_relay(receiver).await;
    wait_until("the link to fail", is_link_down).await;
    sender_probe.inputs.lock().clear();
    let (_receiver, probe) = network.start_relay(1).await;
    wait_until("Connected", || sender_probe.count_connections(1) > 0 && !is_link_down()).await;
    sender_probe.queue_poll([send_to(1, build_message(1, None))]);
    wait_until("message 1", || probe.list_received(0, false) == [1]).await;

    probe.is_partitioned.store(true, Ordering::SeqCst);
    sender_probe.queue_poll([send_to(1, build_message(2, None))]);
    wait_until("the link to fail", is_link_down).await;
    sender_probe.inputs.lock().clear();
    probe.is_partitioned.store(false, Ordering::SeqCst);
    wait_until("Connected", || sender_probe.count_connections(1) > 0 && !is_link_down()).await;
    sender_probe.queue_poll([send_to(1, build_message(3, None))]);
    wait_until("message 3", || probe.list_received(0, false) == [1, 3]).await;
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
        assert_eq!(connect_as(&network, identity, cascade, false).await.is_some(), is_accepted);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn peer_that_names_no_protocol_version_is_refused() {
    let network = Network::new();
    let (_relay, _) = network.start_relay(0).await;
    let (relay, tls) =
        (network.get_descriptor(0), TlsIdentity::new(&network.identities[1]).unwrap());
    let mut config = (**tls.build_peer_connector(relay.identity.signing_key).config()).clone();
    config.alpn_protocols.clear();
    let connector = tokio_rustls::TlsConnector::from(std::sync::Arc::new(config));
    let stream = TcpStream::connect(&relay.peer_address).await.unwrap();
    let mut stream = connector.connect(get_server_name(), stream).await.unwrap();
    let write_result = stream.write_all(&encode(&(0u32, false))).await;
    assert!(write_result.is_err() || stream.read_u8().await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn relay_refuses_a_server_with_the_wrong_identity() {
    let network = Network::new();
    let listener = bind_listener(network.get_descriptor(1).peer_address.parse().unwrap()).unwrap();
    let (_relay, probe) = network.start_relay(0).await;
    let acceptor = TlsIdentity::new(&network.identities[2]).unwrap().build_peer_acceptor();
    assert!(acceptor.accept(listener.accept().await.unwrap().0).await.is_err());
    assert_eq!(probe.count_connections(1), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn invalid_frame_closes_only_its_connection() {
    let network = Network::new();
    let (relay, probe) = network.start_relay(0).await;
    let encode_frame = |message| encode(&encode(&message));
    let cases = [
        (false, encode(&(MAX_CONTROL_MESSAGE_BYTES as u32 + 1))),
        (true, encode(&(MAX_BULK_MESSAGE_BYTES as u32 + 1))),
        (true, encode(&u32::MAX)),
        (false, encode(&vec![0xffu8; 100])),
        (false, encode_frame(build_message(1, Some(10)))),
        (true, encode_frame(build_message(1, None))),
    ];
    for (is_bulk, frame) in &cases {
        let mut stream = connect_as(&network, &network.identities[1], 0, *is_bulk).await.unwrap();
        stream.write_all(frame).await.unwrap();
        assert!(stream.read_u8().await.is_err());
    }
    assert_eq!(relay.get_handle().services.metrics.invalid_frames.get(), cases.len() as u64);
    let mut stream = connect_as(&network, &network.identities[1], 0, false).await.unwrap();
    stream.write_all(&encode_frame(build_message(2, None))).await.unwrap();
    wait_until("the valid message", || probe.list_received(1, false) == [2]).await;
    assert_eq!(probe.list_received(1, true), [0; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn new_control_connection_replaces_the_old_one() {
    let network = Network::new();
    let (_relay, _) = network.start_relay(0).await;
    let mut old = connect_as(&network, &network.identities[1], 0, false).await.unwrap();
    let _new = connect_as(&network, &network.identities[1], 0, false).await.unwrap();
    assert!(tokio::time::timeout(Duration::from_secs(20), old.read_u8()).await.unwrap().is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn peer_that_never_reads_causes_a_bounded_queue_and_a_new_signal() {
    let network = Network::new();
    let listener = bind_listener(network.get_descriptor(1).peer_address.parse().unwrap()).unwrap();
    let acceptor = TlsIdentity::new(&network.identities[1]).unwrap().build_peer_acceptor();
    let peer = tokio::spawn(async move {
        let mut streams = Vec::new();
        loop {
            let mut stream = acceptor.accept(listener.accept().await.unwrap().0).await.unwrap();
            stream.write_u8(1).await.unwrap();
            streams.push(stream);
        }
    });
    let (relay, probe) = network.start_relay(0).await;
    wait_until("the link", || probe.count_connections(1) == 1).await;
    probe.queue_poll((0..200).map(|number| send_to(1, build_message(number, Some(4 << 20)))));
    wait_until("the signal of the loss", || probe.count_connections(1) == 2).await;
    assert_eq!(relay.get_handle().services.metrics.queue_overflows.get(), 1);
    peer.abort();
}
