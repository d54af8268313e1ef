//! Bounds on the memory and the bandwidth that one peer can take.

use std::time::Duration;

use qmix_protocol::Message::Transfer;
use qmix_protocol::transfer::{Message, Missing, ObjectId, Part, SendKind};
use qmix_protocol::window::RETRY_INTERVAL;
use qmix_protocol::{Action, BatchNumber, MemberIndex, Peer};

use crate::group::{Group, JOINER, Node, STEP, build_blob, build_step, encode_fragment};

const INPUT: ObjectId = ObjectId::Batch(BatchNumber(1), Part::Input);

#[test]
fn overflow_is_dropped_and_requested_later_while_a_known_batch_keeps_its_slot() {
    let (small, large) = (build_blob(1, 3 << 20, 600_000), build_blob(2, 140 << 20, 600_000));
    let mut group = Group::new();
    group.set_admission_rate(u32::MAX);
    group.expect_object(JOINER, Missing::pushed(STEP, small.byte_count()), &small);
    group.push_blob(&[0, 4], build_step(2), &large);
    group.push_blob(&[0, 1, 3], STEP, &small);
    let header = encode_fragment(&large, 3).header;
    group.deliver_message(3, JOINER, Message::Header { object: build_step(2), header });
    group.run_until_idle();
    assert_eq!(group.get_node(JOINER).decoded, std::slice::from_ref(&small));

    group.get_node(JOINER).received_shard_bytes = 0;
    group.expect_object(JOINER, Missing::pushed(build_step(2), large.byte_count()), &large);
    group.run_for(RETRY_INTERVAL);
    assert_eq!(group.get_node(JOINER).decoded, [small, large]);
    // Each of two fragments of 70 MiB had 64 MiB stored already.
    assert!(group.get_node(JOINER).received_shard_bytes < 14 << 20);
}

#[test]
fn bytes_stored_for_an_unknown_size_follow_the_admission_rate() {
    const SHARD_BYTES: usize = 256 << 10;
    let blob = build_blob(1, 2 * 320 * SHARD_BYTES, 2 * SHARD_BYTES);
    let fragments = [0, 1, 3].map(|holder| (holder, encode_fragment(&blob, holder)));
    for (admission_rate, expected_mib) in [(364, 8), (942, 20), (2006, 35), (4000, 63)] {
        let mut group = Group::new();
        group.set_admission_rate(admission_rate);
        // Only the first fragment exceeds the limit: the other one follows its attested header.
        group.push_fragment(0, STEP, fragments[0].1.clone());
        for (holder, fragment) in &fragments[1..] {
            let header = fragment.header.clone();
            group.deliver_message(*holder, JOINER, Message::Header { object: STEP, header });
        }
        group.push_fragment(3, STEP, fragments[2].1.clone());
        group.get_node(JOINER).received_shard_bytes = 0;
        group.expect_object(JOINER, Missing::pushed(STEP, blob.byte_count()), &blob);
        group.run_for(RETRY_INTERVAL);
        let joiner = group.get_node(JOINER);
        assert_eq!(joiner.decoded, std::slice::from_ref(&blob));
        let stored_bytes = blob.byte_count() / 2 - joiner.received_shard_bytes;
        assert_eq!(stored_bytes >> 20, expected_mib, "admission_rate is {admission_rate}");
    }
}

/// Sends shards of falling size for batch 2, until `sender` may store no further byte.
fn fill_push_budget(group: &mut Group, sender: u8) {
    for (index, length) in (0..).zip((0..26).rev().flat_map(|exponent| [1 << exponent; 2])) {
        let shard = Message::Shard {
            object: build_step(2),
            index,
            bytes: vec![0; length].into(),
            kind: Default::default(),
        };
        group.deliver_message(sender, JOINER, shard);
    }
}

#[test]
fn overflow_of_later_batches_does_not_block_a_header() {
    let (mut group, blob) = (Group::new(), build_blob(1, 19_200, 1920));
    [0, 1, 3].into_iter().for_each(|holder| fill_push_budget(&mut group, holder));
    group.push_blob(&[0, 1, 3], STEP, &blob);
    group.expect_object(JOINER, Missing::pushed(STEP, 0), &blob);
    group.run_for(2 * RETRY_INTERVAL);
    assert_eq!(group.get_node(JOINER).decoded, [blob]);
}

#[test]
fn shards_that_were_stored_under_a_higher_admission_rate_do_not_block_a_header() {
    let (mut group, blob) = (Group::new(), build_blob(1, 19_200, 1920));
    [0, 1, 3].into_iter().for_each(|holder| fill_push_budget(&mut group, holder));
    group.set_admission_rate(100);
    group.push_blob(&[0, 1, 3], STEP, &blob);
    group.expect_object(JOINER, Missing::pushed(STEP, 0), &blob);
    group.run_for(2 * RETRY_INTERVAL);
    assert_eq!(group.get_node(JOINER).decoded, [blob]);
}

#[test]
fn junk_of_a_sender_that_has_resynchronized_displaces_no_shard() {
    let (mut group, blob) = (Group::new(), build_blob(1, 19_200, 1920));
    fill_push_budget(&mut group, 0);
    let Node { context, transfers, .. } = group.get_node(JOINER);
    transfers.handle_connected(context, Peer { member: MemberIndex(0), ..context.own_position() });
    group.push_blob(&[0, 1, 3], STEP, &blob);
    group.get_node(JOINER).received_shard_bytes = 0;
    group.expect_object(JOINER, Missing::pushed(STEP, 0), &blob);
    let joiner = group.get_node(JOINER);
    assert_eq!((&joiner.decoded[..], joiner.received_shard_bytes), (&[blob][..], 0));
}

/// The junk can arrive after the sender's last resynchronization.
#[test]
fn junk_under_the_name_of_an_object_does_not_displace_its_shards() {
    for junk_index in [0, 1000] {
        let (mut group, blob) = (Group::new(), build_blob(1, 192_000, 19_200));
        let bytes = vec![0; blob.byte_count()].into();
        let junk =
            Message::Shard { object: STEP, index: junk_index, bytes, kind: Default::default() };
        group.deliver_message(0, JOINER, junk);
        for holder in [0, 1, 3] {
            let header = encode_fragment(&blob, holder).header;
            group.deliver_message(holder, JOINER, Message::Header { object: STEP, header });
        }
        fill_push_budget(&mut group, 0);
        group.push_blob(&[0, 1, 3], STEP, &blob);
        group.get_node(JOINER).received_shard_bytes = 0;
        group.expect_object(JOINER, Missing::pushed(STEP, blob.byte_count()), &blob);
        let joiner = group.get_node(JOINER);
        assert_eq!((&joiner.decoded[..], joiner.received_shard_bytes), (&[blob][..], 0));
    }
}

#[test]
fn flood_of_requests_gets_one_first_send_and_a_repeat_per_second() {
    let (mut group, blob) = (Group::new(), build_blob(1, 1920, 1920));
    // The peer declines the push, so its first request gets the first send.
    group.deliver_message(JOINER, 0, Message::Done { object: STEP });
    group.push_blob(&[0], STEP, &blob);
    let mut kinds = Vec::new();
    for _ in 0..30 {
        group.deliver_message(JOINER, 0, Message::Request { object: STEP, received: vec![] });
        group.deliver_message(JOINER, 0, Message::Done { object: STEP });
        for action in group.get_node(0).context.take_actions().0 {
            if let Action::Send { message: Transfer(Message::Shard { kind, .. }), .. } = action {
                kinds.push(kind);
            }
        }
        group.run_for(Duration::from_millis(100));
    }
    assert_eq!(kinds, [SendKind::First, SendKind::Repeat, SendKind::Repeat]);
}

#[test]
fn restarted_joiner_gets_large_steps_again_without_a_timer() {
    let (mut group, blob) = (Group::new(), build_blob(1, 60_000_000, 600_000));
    for holder in [0, 1, 3] {
        let fragment = encode_fragment(&blob, holder);
        (1..=3).for_each(|batch| group.push_fragment(holder, build_step(batch), fragment.clone()));
    }
    for batch in 1..=3 {
        group.restart_member(JOINER);
        group.expect_object(JOINER, Missing::pushed(build_step(batch), blob.byte_count()), &blob);
        assert_eq!(group.get_node(JOINER).decoded, std::slice::from_ref(&blob));
    }
}

#[test]
fn cancelled_requests_start_no_further_encoding() {
    let mut group = Group::new();
    group.get_node(0).objects.insert(INPUT, build_blob(1, 900, 900));
    for _ in 0..100 {
        group.deliver_message(1, 0, Message::Request { object: INPUT, received: vec![] });
        group.deliver_message(1, 0, Message::Done { object: INPUT });
    }
    let actions = group.get_node(0).context.actions.iter();
    assert_eq!(actions.filter(|action| matches!(action, Action::RunJob(_))).count(), 1);
}

#[test]
fn overflow_of_later_batches_does_not_block_a_fetch() {
    let (mut group, input) = (Group::new(), build_blob(1, 900, 900));
    fill_push_budget(&mut group, 0);
    for member in [0, 1, 3] {
        group.get_node(member).objects.insert(INPUT, input.clone());
    }
    group.expect_object(JOINER, Missing::certified(INPUT), &input);
    group.run_for(RETRY_INTERVAL / 2);
    assert_eq!(group.get_node(JOINER).decoded, [input]);
}
