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

/// A batch makes 30 transfers in sequence, so these round trips add up to the missed deadline of
/// `scenarios/links/flood-far-links-short-queues.toml`.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "a fragment waited for a retransmission")]
async fn known_issue_flood_behind_a_short_queue_costs_fragments_a_round_trip() {
    // Whether a burst hits a fragment depends on the threads' timing.
    for _ in 0..12 {
        send_fragments_beside_a_flood().await;
    }
}

async fn send_fragments_beside_a_flood() {
    const DELAY: Duration = Duration::from_millis(300);
    let (network, mut relays) = (Network::new(), Vec::new());
    for index in 0..4 {
        let mut config = network.build_config(index);
        config.bandwidth_mbit = 200.try_into().unwrap();
        let links = LinkSettings {
            bandwidth_mbit: Some(config.bandwidth_mbit),
            queue_ms: Some(25),
            mtu: Some(1500),
            delay_ms: [("relay-0".into(), DELAY.as_millis() as u32)].into(),
            ..Default::default()
        };
        relays.push(start_probed_relay(config, links).await);
    }
    let (receiver, sender, flooders) = (&relays[0].1, &relays[1].1, &relays[2..]);
    let is_linked = || relays[1..].iter().all(|(_, probe)| probe.count_connections(0) > 0);
    wait_until("the links", is_linked).await;
    for number in 0..6 {
        for (_, flooder) in flooders {
            flooder.queue_poll((0..8).map(|_| send_to(0, build_message(number, Some(500_000)))));
        }
        let start = Instant::now();
        sender.queue_poll([send_to(0, build_message(number, Some(1_200_000)))]);
        wait_until("the fragment", || receiver.list_received(1, true).contains(&number)).await;
        assert!(start.elapsed() < 3 * DELAY, "a fragment waited for a retransmission");
    }
}
