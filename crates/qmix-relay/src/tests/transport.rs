//! Links between relays: order, priorities, reconnects and congestion control.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use qmix_crypto::OneTimePublicKey;
use qmix_netem::LinkSettings;
use qmix_protocol::transfer::{self, ObjectId, Part};
use qmix_protocol::{Action, BatchNumber, CascadeId, Input, Message};

use super::fixture::{
    Network, Probe, build_message, get_peer, send_to, start_probed_relay, stop_relay, wait_until,
};
use super::peer::{MockPeer, listen_as};
use crate::Relay;

/// Starts relay 0, and waits for its link to relay 1.
async fn start_sender(
    network: &Network,
    bandwidth_mbit: u32,
    links: LinkSettings,
) -> (Relay, Arc<Probe>) {
    let mut config = network.build_config(0);
    config.bandwidth_mbit = bandwidth_mbit.try_into().unwrap();
    let (relay, probe) = start_probed_relay(config, links).await;
    wait_until("the link", || probe.count_connections(1) > 0).await;
    (relay, probe)
}

fn send_shards(index: usize, batch: u64, shard_count: usize) -> impl Iterator<Item = Action> {
    let shards = std::iter::repeat_n(build_message(batch, Some(100_000)), shard_count);
    shards.map(move |shard| send_to(index, shard))
}

fn count_messages(probe: &Probe) -> usize {
    probe.count_inputs(|input| matches!(input, Input::Message { .. }))
}

#[tokio::test(flavor = "multi_thread")]
async fn control_messages_keep_their_order_and_all_bulk_messages_arrive() {
    let network = Network::new();
    let [(_sender, sender_probe), (_receiver, probe)] = network.start_pair().await;
    // The bulk messages exceed the receive budget, so they need backpressure.
    for number in 0..200 {
        let control = (number * 50..number * 50 + 50).map(|number| build_message(number, None));
        let messages = control.chain([build_message(number, Some(400_000))]);
        sender_probe.queue_poll(messages.map(|message| send_to(1, message)));
    }
    wait_until("all messages", || count_messages(&probe) == 10_200).await;
    assert_eq!(probe.list_received(0, false), Vec::from_iter(0..10_000));
    let mut bulk_numbers = probe.list_received(0, true);
    bulk_numbers.sort_unstable();
    assert_eq!(bulk_numbers, Vec::from_iter(0..200));
}

#[tokio::test(flavor = "multi_thread")]
async fn control_message_overtakes_queued_bulk_messages() {
    let network = Network::new();
    let (_receiver, probe) = network.start_relay(1).await;
    let delay_ms = [("relay-1".into(), 100)].into();
    let links = LinkSettings { bandwidth_mbit: 1.try_into().ok(), delay_ms, ..Default::default() };
    let (_sender, sender_probe) = start_sender(&network, 1, links).await;
    // At 1 Mbit/s these take 80 s.
    let bulk = (0..100).map(|number| build_message(number, Some(100_000)));
    let start = Instant::now();
    sender_probe.queue_poll(bulk.chain([build_message(0, None)]).map(|item| send_to(1, item)));
    wait_until("the control message", || probe.list_received(0, false) == [0]).await;
    assert!(start.elapsed() >= Duration::from_millis(100));
    assert!(probe.list_received(0, true).len() < 100);
}

#[tokio::test(flavor = "multi_thread")]
async fn status_lists_the_peer_of_a_link_that_is_slower_than_stated() {
    let network = Network::new();
    let _receivers = [network.start_relay(1).await, network.start_relay(2).await];
    let links = LinkSettings { bandwidth_mbit: 1.try_into().ok(), ..Default::default() };
    let (sender, sender_probe) = start_sender(&network, 100, links).await;
    let list_peers = || sender.get_handle().get_status().members.remove(0).backlogged_peers;
    sender_probe.queue_poll(send_shards(1, 1, 1000));
    assert_eq!(list_peers(), []);
    wait_until("the backlog", || list_peers() == [get_peer(1)]).await;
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
async fn restart_after_a_crash_needs_no_timeout() {
    let network = Network::new();
    let [(sender, sender_probe), (receiver, probe)] = network.start_pair().await;
    let metrics = sender.get_handle().services.metrics.clone();
    // The sender gets no notice of the stop.
    probe.is_partitioned.store(true, Ordering::SeqCst);
    let start = Instant::now();
    stop_relay(receiver).await;
    let (_receiver, probe) = network.start_relay(1).await;
    wait_until("a second session", || metrics.sessions.get() == 2).await;
    assert!(start.elapsed() < Duration::from_secs(7), "the idle timeout ended the session");
    sender_probe.queue_poll([send_to(1, build_message(1, None))]);
    wait_until("the message", || probe.list_received(0, false) == [1]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn oldest_batch_gets_the_uplink_whichever_peers_it_is_for() {
    let (network, mut receivers) = (Network::new(), Vec::new());
    for index in 1..=7 {
        receivers.push(network.start_relay(index).await);
    }
    let (_sender, probe) = start_sender(&network, 40, LinkSettings::default()).await;
    wait_until("the links", || (1..=7).all(|index| probe.count_connections(index) > 0)).await;
    let ((_, new_probe), old_receivers) = receivers.split_first().unwrap();
    let start = Instant::now();
    probe.queue_poll(
        send_shards(1, 2, 40).chain((2..=7).flat_map(|index| send_shards(index, 1, 40))),
    );
    let count_old = || old_receivers.iter().map(|(_, probe)| count_messages(probe)).sum::<usize>();
    wait_until("half of the old batch", || count_old() >= 120).await;
    // An equal share would be 20.
    assert!(count_messages(new_probe) <= 8, "{}", count_messages(new_probe));
    assert!(start.elapsed() > Duration::from_millis(2300), "12 MB take 2.4 s at 40 Mbit/s");
}

fn send_repeats(peer_index: usize, batch: u64, shard_count: u32) -> impl Iterator<Item = Action> {
    let (object, bytes) = (ObjectId::Batch(BatchNumber(batch), Part::Hashes), &[0; 100_000][..]);
    (0..shard_count).map(move |index| {
        let shard = transfer::Message::Shard {
            object,
            index,
            bytes: bytes.into(),
            kind: transfer::SendKind::Repeat,
        };
        send_to(peer_index, Message::Transfer(shard))
    })
}

#[tokio::test(flavor = "multi_thread")]
async fn repeats_of_an_old_batch_starve_neither_first_sends_nor_the_repeats_of_another_peer() {
    let network = Network::new();
    let (_byzantine_relay, byzantine_probe) = network.start_relay(1).await;
    let (_receiver, probe) = network.start_relay(2).await;
    let (_sender, sender_probe) = start_sender(&network, 40, LinkSettings::default()).await;
    wait_until("the second link", || sender_probe.count_connections(2) > 0).await;
    // The Byzantine member's repeats take over 3 minutes.
    let actions = send_repeats(1, 1, 5000).chain(send_repeats(2, 2, 5));
    sender_probe.queue_poll(actions.chain(send_shards(2, 3, 10)));
    wait_until("the other peer's shards", || count_messages(&probe) == 15).await;
    assert!(count_messages(&byzantine_probe) < 2500);
}

#[tokio::test(flavor = "multi_thread")]
async fn cancelled_shards_are_not_sent() {
    let network = Network::new();
    let (_receiver, probe) = network.start_relay(1).await;
    let (_sender, sender_probe) = start_sender(&network, 40, LinkSettings::default()).await;
    sender_probe.queue_poll(send_shards(1, 1, 200).chain(send_shards(1, 2, 1)));
    wait_until("the first shard", || count_messages(&probe) > 0).await;
    let object = ObjectId::Batch(BatchNumber(1), Part::Hashes);
    sender_probe.queue_poll([Action::CancelShards { to: get_peer(1), object }]);
    wait_until("the later batch", || probe.list_received(0, true).contains(&2)).await;
    assert!(count_messages(&probe) < 100);
}

#[tokio::test(flavor = "multi_thread")]
async fn first_burst_on_a_long_link_needs_no_slow_start() {
    const DELAY_MS: u32 = 700;
    let network = Network::new();
    let (_receiver, probe) = network.start_relay(1).await;
    let links =
        LinkSettings { delay_ms: [("relay-1".into(), DELAY_MS)].into(), ..Default::default() };
    let (_sender, sender_probe) = start_sender(&network, 1000, links).await;
    let start = Instant::now();
    sender_probe.queue_poll(send_shards(1, 1, 30));
    wait_until("the burst", || count_messages(&probe) == 30).await;
    // Slow start would take 15 delays.
    assert!(start.elapsed() < 5 * Duration::from_millis(DELAY_MS.into()), "{:?}", start.elapsed());
}

#[tokio::test(flavor = "multi_thread")]
async fn peer_that_never_reads_has_a_bounded_queue_and_delays_no_other() {
    let network = Network::new();
    let endpoint = listen_as(&network, &network.identities[1]);
    let (relay, probe) = network.start_relay(0).await;
    let _peer = MockPeer::accept_relay(&endpoint, OneTimePublicKey([9; 32])).await;
    let (_other, other_probe) = network.start_relay(2).await;
    wait_until("the links", || probe.count_connections(1) == 1 && probe.count_connections(2) > 0)
        .await;
    probe.queue_poll(send_shards(1, 1, 3000).chain(send_shards(2, 2, 100)));
    wait_until("the other peer's later batch", || count_messages(&other_probe) == 100).await;
    assert_eq!(probe.count_connections(1), 1);
    probe.queue_poll(send_shards(1, 1, 3000));
    wait_until("the signal of the loss", || probe.count_connections(1) == 2).await;
    assert_eq!(relay.get_handle().services.metrics.queue_overflows.get(), 1);
}
