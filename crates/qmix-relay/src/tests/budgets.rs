//! The memory and the bandwidth that one peer or client can take from a running relay.

use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use axum::Router;
use axum::routing::get;
use bytes::Bytes;
use futures_util::future::join_all;
use qmix_client::connection::Connection;
use qmix_netem::LinkSettings;
use qmix_protocol::Action;
use qmix_protocol::context::encode;
use qmix_protocol::link_share::Load;
use qmix_protocol::message::MAX_BULK_MESSAGE_BYTES;
use quinn::crypto::rustls::QuicClientConfig;
use quinn::crypto::{ClientConfig, Session};
use quinn_proto::Side;
use quinn_proto::transport_parameters::TransportParameters;

use super::fixture::{
    GROUP_SIZE, Network, Probe, build_message, send_to, start_probed_relay, wait_until,
};
use super::peer::{MockPeer, build_tls_config};
use super::server::serve_router_on;
use crate::Relay;
use crate::https::server::ServerLimits;

const SHARD_BYTES: usize = 100_000;

async fn start_relay(network: &Network, index: usize, bandwidth_mbit: u32) -> (Relay, Arc<Probe>) {
    let mut config = network.build_config(index);
    config.bandwidth_mbit = bandwidth_mbit.try_into().unwrap();
    start_probed_relay(config, LinkSettings::default()).await
}

/// Announces a `max_ack_delay` of 16 s, for which quinn keeps a closed connection for 49 s.
struct LongAcknowledgementDelay(Arc<QuicClientConfig>);

impl ClientConfig for LongAcknowledgementDelay {
    fn start_session(
        self: Arc<Self>,
        version: u32,
        server_name: &str,
        parameters: &TransportParameters,
    ) -> Result<Box<dyn Session>, quinn::ConnectError> {
        // The parameter's ID, its length, and 16,000 as a variable-length integer.
        let mut bytes = vec![0x0b, 2, 0x7e, 0x80];
        parameters.write(&mut bytes);
        // With `min_ack_delay`, the relay would request a short delay. An unknown ID is ignored.
        let min_ack_delay_id = 0xff04_de1b_u32.to_be_bytes();
        let offset = bytes.windows(4).position(|id| id == min_ack_delay_id).unwrap();
        bytes[offset] = 0;
        let parameters = TransportParameters::read(Side::Server, &mut &bytes[..]).unwrap();
        self.0.clone().start_session(version, server_name, &parameters)
    }
}

fn read_peak_memory_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim().trim_end_matches(" kB").parse::<usize>().unwrap() << 10
}

#[test]
#[cfg(target_os = "linux")]
fn closed_connections_of_a_peer_take_no_memory() {
    let arguments = ["--ignored", "--exact", "tests::budgets::fill_and_close_connections"];
    let output = Command::new(std::env::current_exe().unwrap()).args(arguments).output().unwrap();
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && text.contains("1 passed"), "{text}");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "measures the memory of its process, so another test runs it in a new one"]
async fn fill_and_close_connections() {
    const STREAM_COUNT: usize = 8;
    static BODY: [u8; 4 << 20] = [0; _];
    let network = Network::new();
    let (_relay, _) = start_relay(&network, 0, 100_000).await;
    let initial_bytes = read_peak_memory_bytes();
    let header = encode(&(false, MAX_BULK_MESSAGE_BYTES as u32));
    for _ in 0..24 {
        let config = build_tls_config(&network, &network.identities[1]).try_into().unwrap();
        let config = Arc::new(LongAcknowledgementDelay(Arc::new(config)));
        let (peer, _) = MockPeer::connect_with(&network, config, 0).await.unwrap();
        // The first 16 frames never end, and take the whole queue. So the relay reads no later one.
        let mut streams = Vec::new();
        for index in 0..16 + STREAM_COUNT {
            let mut stream = peer.connection.open_uni().await.unwrap();
            stream.write_all(&header).await.unwrap();
            if index >= 16 {
                stream.write_chunk(Bytes::from_static(&BODY)).await.unwrap();
            }
            streams.push(stream);
        }
        let is_sent = || peer.connection.stats().udp_tx.bytes > (STREAM_COUNT * BODY.len()) as u64;
        wait_until("the unread frames", is_sent).await;
        peer.connection.close(0u32.into(), &[]);
        peer.connection.closed().await;
    }
    // The peer has sent 768 MiB.
    let added_mebibytes = (read_peak_memory_bytes() - initial_bytes) >> 20;
    assert!(added_mebibytes < 400, "the process grew by {added_mebibytes} MiB");
}

/// The receiver is in the middle group, with a link of 2.3 MB/s. With groups of 4, one fragment
/// of each packet takes 12.9% of that, and a peer may send 8 s of its share at once.
#[tokio::test(flavor = "multi_thread")]
async fn fast_peer_gets_only_its_share_of_the_downlink() {
    const RECEIVER: usize = GROUP_SIZE + 1;
    let (network, start) = (Network::new(), Instant::now());
    let (receiver, probe) = start_relay(&network, RECEIVER, 20).await;
    let bytes_per_second = [(0, 300e3), (GROUP_SIZE, 600e3), (2 * GROUP_SIZE, 64e3)];
    let mut senders = Vec::new();
    for (index, _) in bytes_per_second {
        let (relay, sender_probe) = start_relay(&network, index, 10_000).await;
        wait_until("the link", || sender_probe.count_connections(RECEIVER) > 0).await;
        let shards = (0..1000).map(|batch| build_message(batch, Some(SHARD_BYTES)));
        sender_probe.queue_poll(shards.map(|shard| send_to(RECEIVER, shard)));
        senders.push(relay);
    }
    let count_bytes = |index| (probe.list_received(index, true).len() * SHARD_BYTES) as f64;
    wait_until("more than the burst", || count_bytes(0) > 8.5 * bytes_per_second[0].1).await;
    for (index, rate) in bytes_per_second {
        wait_until("a shard of each sender", || count_bytes(index) > 0.0).await;
        let byte_count = count_bytes(index);
        let max_bytes = rate * (8.0 + start.elapsed().as_secs_f64()) + SHARD_BYTES as f64;
        assert!(byte_count < max_bytes, "relay {index} sent {byte_count} bytes");
    }
    assert!(receiver.get_handle().services.metrics.throttled_frames.get() > 0);
}

/// On a full link of 20 Mbit/s, the peer's share is 600 kB/s.
#[tokio::test(flavor = "multi_thread")]
async fn peer_gets_half_of_its_share_while_the_batches_are_small() {
    const RECEIVER: usize = GROUP_SIZE + 1;
    let (network, start) = (Network::new(), Instant::now());
    let (receiver, probe) = start_relay(&network, RECEIVER, 20).await;
    probe.queue_poll([Action::SetLoad(Load { byte_rate: Some(0.0), ..Load::default() })]);
    wait_until("the poll", || probe.polls.lock().is_empty()).await;
    let (_sender, sender_probe) = start_relay(&network, GROUP_SIZE, 10_000).await;
    wait_until("the link", || sender_probe.count_connections(RECEIVER) > 0).await;
    let shards = (0..1000).map(|batch| build_message(batch, Some(SHARD_BYTES)));
    sender_probe.queue_poll(shards.map(|shard| send_to(RECEIVER, shard)));
    let throttled_frames = &receiver.get_handle().services.metrics.throttled_frames;
    wait_until("a throttled frame", || throttled_frames.get() > 0).await;
    let byte_count = probe.list_received(GROUP_SIZE, true).len() * SHARD_BYTES;
    let max_bytes = 300e3 * (8.0 + start.elapsed().as_secs_f64());
    assert!((byte_count as f64) < max_bytes, "the peer sent {byte_count} bytes");
}

/// At 200 Mbit/s, an upstream peer's share is 3 MB/s.
#[tokio::test(flavor = "multi_thread")]
async fn handoff_of_a_batch_of_7_seconds_at_the_link_capacity_is_not_throttled() {
    let network = Network::new();
    let (receiver, probe) = start_relay(&network, GROUP_SIZE, 200).await;
    let (_sender, sender_probe) = start_relay(&network, 0, 10_000).await;
    wait_until("the link", || sender_probe.count_connections(GROUP_SIZE) > 0).await;
    // The first window of the connection costs 1.4 s of the share.
    tokio::time::sleep(Duration::from_secs(2)).await;
    let shards = (0..210).map(|_| build_message(1, Some(SHARD_BYTES)));
    sender_probe.queue_poll(shards.map(|shard| send_to(GROUP_SIZE, shard)));
    wait_until("the handoff", || probe.list_received(0, true).len() == 210).await;
    assert_eq!(receiver.get_handle().services.metrics.throttled_frames.get(), 0);
}

/// At 20 Mbit/s, a downstream peer's share is 300 kB/s, so its burst is 24 shards.
#[tokio::test(flavor = "multi_thread")]
async fn peer_that_fetches_old_batches_beyond_its_share_yields_to_a_later_batch() {
    let network = Network::new();
    let (_faulty, faulty_probe) = network.start_relay(GROUP_SIZE).await;
    let (_honest, probe) = network.start_relay(GROUP_SIZE + 1).await;
    let (_sender, sender_probe) = start_relay(&network, 0, 20).await;
    let indexes = [GROUP_SIZE, GROUP_SIZE + 1];
    let is_linked = || indexes.iter().all(|&index| sender_probe.count_connections(index) > 0);
    wait_until("the links", is_linked).await;
    let send_shards = |index, batch, shard_count| {
        (0..shard_count).map(move |_| send_to(index, build_message(batch, Some(SHARD_BYTES))))
    };
    sender_probe.queue_poll(send_shards(indexes[0], 1, 500).chain(send_shards(indexes[1], 2, 10)));
    wait_until("the later batch", || probe.list_received(0, true).len() == 10).await;
    assert!(faulty_probe.list_received(0, true).len() < 250);
}

#[tokio::test(flavor = "multi_thread")]
async fn each_connection_of_a_peer_costs_one_window_of_its_share() {
    let (network, start) = (Network::new(), Instant::now());
    let _relay = start_relay(&network, 0, 1000).await;
    // A downstream peer's window is 0.7 s of its share, so the 15th connection waits for 1.8 s.
    for _ in 0..15 {
        let config = build_tls_config(&network, &network.identities[GROUP_SIZE]);
        MockPeer::connect_to_relay(&network, config, 0).await.unwrap();
    }
    assert!(start.elapsed() > Duration::from_millis(1700), "{:?}", start.elapsed());
}

#[tokio::test(flavor = "multi_thread")]
async fn downloads_and_a_batch_share_the_uplink_and_neither_starves() {
    static PAGE: [u8; 100_000] = [0; _];
    let network = Network::new();
    let (_receiver, probe) = network.start_relay(1).await;
    let (sender, sender_probe) = start_relay(&network, 0, 40).await;
    wait_until("the link", || sender_probe.count_connections(1) > 0).await;
    let router = Router::new().route("/", get(async || &PAGE[..]));
    let uplink = sender.get_handle().services.uplink.clone();
    let server = serve_router_on(uplink, router, ServerLimits::new(1024));

    let (start, page_count) = (Instant::now(), AtomicUsize::new(0));
    let download_pages = async || {
        let mut connection = Connection::open(&server, None).await.unwrap();
        loop {
            assert_eq!(connection.get("/", PAGE.len()).await.unwrap().len(), PAGE.len());
            page_count.fetch_add(1, Ordering::SeqCst);
        }
    };
    let shards = (0..1000).map(|batch| build_message(batch, Some(SHARD_BYTES)));
    sender_probe.queue_poll(shards.map(|shard| send_to(1, shard)));
    let count_shards = || probe.list_received(0, true).len();
    tokio::select! {
        _ = join_all((0..4).map(|_| download_pages())) => {}
        () = wait_until("30 pages", || page_count.load(Ordering::SeqCst) >= 30) => {}
    }
    let shard_count = count_shards();
    assert!((5..1000).contains(&shard_count), "{shard_count} shards");
    // The link carries 46.5 items per second.
    let max_item_count = 46.5 * start.elapsed().as_secs_f64() + 3.0;
    assert!(((shard_count + 30) as f64) < max_item_count, "{shard_count} of {max_item_count}");
}
