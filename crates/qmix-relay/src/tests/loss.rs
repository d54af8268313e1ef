//! Links that lose datagrams, and links that must not.

use std::time::{Duration, Instant};

use qmix_crypto::OneTimePublicKey;
use qmix_netem::LinkSettings;
use qmix_protocol::context::encode;

use super::fixture::{Network, build_message, send_to, start_probed_relay, wait_until};
use super::peer::{MockPeer, listen_as};
use crate::net::parity::LossReport;

const DELAY: Duration = Duration::from_millis(600);

struct Burst {
    duration: Duration,
    quic_bytes: u64,
    parity_bytes: u64,
}

fn compute_parity_share(bursts: &[Burst]) -> f64 {
    let parity_bytes: u64 = bursts.iter().map(|burst| burst.parity_bytes).sum();
    let quic_bytes: u64 = bursts.iter().map(|burst| burst.quic_bytes).sum();
    parity_bytes as f64 / (quic_bytes + parity_bytes) as f64
}

/// Sends 18 bursts of 1 MB. The first 3 have the parity of a new connection.
async fn measure_bursts(loss_percent: f64, bandwidth_mbit: u32) -> Vec<Burst> {
    let network = Network::new();
    let (_receiver, probe) = network.start_relay(1).await;
    let delay_ms = [("relay-1".into(), DELAY.as_millis() as u32)].into();
    let links = LinkSettings { delay_ms, mtu: Some(1500), loss_percent, ..Default::default() };
    let mut config = network.build_config(0);
    config.bandwidth_mbit = bandwidth_mbit.try_into().unwrap();
    let (sender, sender_probe) = start_probed_relay(config, links).await;
    wait_until("the link", || sender_probe.count_connections(1) > 0).await;
    let (mut bursts, mut previous_counts) = (Vec::new(), [0; 2]);
    for number in 0..18 {
        let start = Instant::now();
        sender_probe.queue_poll([send_to(1, build_message(number, Some(1_000_000)))]);
        wait_until("the burst", || probe.list_received(0, true).contains(&number)).await;
        let counts = sender.get_handle().get_link_byte_counts();
        let [quic_bytes, parity_bytes] = [0, 1].map(|index| counts[index] - previous_counts[index]);
        bursts.push(Burst { duration: start.elapsed(), quic_bytes, parity_bytes });
        previous_counts = counts;
    }
    bursts
}

#[tokio::test(flavor = "multi_thread")]
async fn measured_loss_costs_no_round_trip() {
    let bursts = measure_bursts(1.5, 1000).await;
    // Each burst loses about 12 datagrams, and a retransmission arrives after 3 delays.
    let durations = Vec::from_iter(bursts.iter().map(|burst| burst.duration));
    assert!(durations[3..6].iter().any(|&duration| duration < 3 * DELAY), "{durations:?}");
    let parity_share = compute_parity_share(&bursts);
    assert!((0.05..0.2).contains(&parity_share), "{parity_share}");
}

/// At 40 Mbit/s, the bursts take about half of the receiver's share of the link.
#[tokio::test(flavor = "multi_thread")]
async fn parity_continues_on_a_loaded_link() {
    let parity_share = compute_parity_share(&measure_bursts(1.5, 40).await);
    assert!((0.05..0.35).contains(&parity_share), "{parity_share}");
}

#[tokio::test(flavor = "multi_thread")]
async fn parity_costs_under_5_percent_on_a_clean_link() {
    let bursts = measure_bursts(0.0, 1000).await;
    let shares = [&bursts[..6], &bursts[4..]].map(compute_parity_share);
    assert!(shares[0] < 0.05 && shares[1] < 0.001, "{shares:?}");
}

/// At 8 Mbit/s, the parity for a peer is limited to 64 kB/s, with a burst of 8 s.
#[tokio::test(flavor = "multi_thread")]
async fn false_reports_on_new_connections_share_one_parity_budget() {
    let (network, start) = (Network::new(), Instant::now());
    let endpoint = listen_as(&network, &network.identities[1]);
    let mut config = network.build_config(0);
    config.bandwidth_mbit = 8.try_into().unwrap();
    let links = LinkSettings { mtu: Some(1500), ..Default::default() };
    let (relay, probe) = start_probed_relay(config, links).await;
    let report = LossReport { lost_count: i64::MAX, burst_count: 1 << 40, repaired_bytes: 0 };
    for number in 0..20 {
        let peer = MockPeer::accept_relay(&endpoint, OneTimePublicKey([9; 32])).await;
        peer.connection.send_datagram(encode(&report).into()).unwrap();
        tokio::time::sleep(Duration::from_millis(20)).await;
        probe.queue_poll([send_to(1, build_message(number, Some(20_000)))]);
        tokio::time::sleep(Duration::from_millis(200)).await;
        peer.connection.close(0u32.into(), &[]);
    }
    let [_, parity_bytes] = relay.get_handle().get_link_byte_counts();
    // One block may exceed the budget, and the framing of data is outside it.
    let max_bytes = 64e3 * (8.0 + start.elapsed().as_secs_f64()) + 100e3;
    assert!((100e3..max_bytes).contains(&(parity_bytes as f64)), "{parity_bytes} of {max_bytes}");
}

// On one thread, the mock queues all reports before it sends them in one batch of datagrams.
#[tokio::test]
async fn outgoing_connection_reads_all_of_a_coalesced_batch() {
    let network = Network::new();
    let endpoint = listen_as(&network, &network.identities[1]);
    let (_relay, probe) = network.start_relay(0).await;
    let peer = MockPeer::accept_relay(&endpoint, OneTimePublicKey([9; 32])).await;
    wait_until("the link", || probe.count_connections(1) == 1).await;
    // QUIC does not retransmit these. Only the last one is malformed, which ends the connection.
    for length in std::iter::repeat_n(24, 200).chain([25]) {
        peer.connection.send_datagram(vec![0; length].into()).unwrap();
    }
    wait_until("the end of the connection", || peer.connection.close_reason().is_some()).await;
}
