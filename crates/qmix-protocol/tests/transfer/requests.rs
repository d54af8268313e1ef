//! What a peer gets by requests, and in which traffic class.

use std::time::Duration;

use qmix_crypto::packet::MIXED_PACKET_BYTES;
use qmix_protocol::transfer::{Message, ObjectId, Part, SendKind};
use qmix_protocol::{Action, BatchNumber, Epoch, GroupIndex, MemberIndex, Peer};

use crate::group::{Group, build_blob};

/// The cascade then has up to 420 packets/s in its lanes, and 286 of cover.
const ADMISSION_RATE: u32 = 300;
const LANE_PACKETS_PER_SECOND: usize = 60;
const BATCH_PACKET_COUNT: usize = 2470;
const BATCH_INTERVAL: Duration = Duration::from_millis(3500);

fn build_group() -> Group {
    let mut group = Group::new();
    group.set_admission_rate(ADMISSION_RATE);
    group
}

/// Member 0 handles a request of `peer` for an `object` that it holds. Returns the kind of its shards.
fn request_object(
    group: &mut Group,
    peer: u8,
    object: ObjectId,
    packet_count: usize,
) -> Option<SendKind> {
    let blob = build_blob(1, packet_count * MIXED_PACKET_BYTES, 1 << 20);
    let node = group.get_node(0);
    let from = Peer { group: GroupIndex(0), member: MemberIndex(peer) };
    let request = Message::Request { object, received: Vec::new() };
    node.transfers.handle_message(&mut node.context, from, request, |_| Some(blob));
    node.run_jobs();
    node.context.take_actions().0.into_iter().find_map(|action| match action {
        Action::Send {
            message: qmix_protocol::Message::Transfer(Message::Shard { kind, .. }),
            ..
        } => Some(kind),
        _ => None,
    })
}

fn retire_batch(group: &mut Group, batch: u64) {
    group.run_for(BATCH_INTERVAL);
    let node = group.get_node(0);
    node.transfers.handle_retired(&mut node.context, BatchNumber(batch), |_| false);
}

/// Member 1 fetches each batch's blocks of `lane_count` full lanes. Returns the fraction that is urgent.
fn measure_urgent_block_fraction(lane_count: u8) -> f64 {
    let (mut group, mut urgent_count) = (build_group(), 0);
    for height in 1..=30 {
        for lane in (0..lane_count).map(MemberIndex) {
            let object = ObjectId::Block { epoch: Epoch(0), lane, height };
            let kind = request_object(&mut group, 1, object, LANE_PACKETS_PER_SECOND * 7 / 2);
            urgent_count += u32::from(kind == Some(SendKind::First));
        }
        retire_batch(&mut group, height);
    }
    f64::from(urgent_count) / 30.0 / f64::from(lane_count)
}

#[test]
fn blocks_of_two_lanes_precede_the_batches_and_those_of_all_lanes_do_not() {
    assert_eq!(measure_urgent_block_fraction(2), 1.0);
    let fraction = measure_urgent_block_fraction(7);
    assert!(fraction < 0.7, "{fraction}");
}

fn request_input(group: &mut Group, peer: u8, batch: u64) -> Option<SendKind> {
    let object = ObjectId::Batch(BatchNumber(batch), Part::Input);
    request_object(group, peer, object, BATCH_PACKET_COUNT)
}

#[test]
fn peer_gets_ten_inputs_at_once_and_then_one_in_five_while_batches_are_retired() {
    let mut group = build_group();
    for batch in 1..=10 {
        assert_eq!(request_input(&mut group, 1, batch), Some(SendKind::Repeat));
    }
    let is_answered = |&batch: &u64| {
        retire_batch(&mut group, batch - 10);
        request_input(&mut group, 1, batch).is_some()
    };
    let answered_count = (11..=30).filter(is_answered).count();
    assert!((3..=5).contains(&answered_count), "{answered_count}");
}

#[test]
fn exhausted_budget_stops_neither_another_peer_nor_a_group_that_waits() {
    let mut group = build_group();
    let ignored_batch = (1..20).find(|&batch| request_input(&mut group, 1, batch).is_none());
    assert_eq!(request_input(&mut group, 2, ignored_batch.unwrap()), Some(SendKind::Repeat));
    group.run_for(Duration::from_secs(6));
    for batch in 20..25 {
        assert_eq!(request_input(&mut group, 1, batch), Some(SendKind::Repeat));
    }
}
