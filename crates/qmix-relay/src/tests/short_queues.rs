//! Bursts that overflow a router's short queue.

use std::time::{Duration, Instant};

use qmix_netem::LinkSettings;

use super::fixture::{Network, build_message, send_to, start_probed_relay, wait_until};

/// The scheduler releases a message at once, and on loopback the congestion window limits no rate.
#[tokio::test(flavor = "multi_thread")]
async fn datagrams_of_one_message_leave_no_faster_than_the_uplink() {
    let network = Network::new();
    let (_receiver, probe) = network.start_relay(1).await;
    let mut config = network.build_config(0);
    config.bandwidth_mbit = 16.try_into().unwrap();
    let links = LinkSettings { mtu: Some(1500), ..Default::default() };
    let (_sender, sender_probe) = start_probed_relay(config, links).await;
    wait_until("the link", || sender_probe.count_connections(1) > 0).await;
    let start = Instant::now();
    sender_probe.queue_poll([send_to(1, build_message(1, Some(2_200_000)))]);
    wait_until("the message", || probe.list_received(0, true) == [1]).await;
    assert!(start.elapsed() > Duration::from_secs(1), "{:?}", start.elapsed());
}
