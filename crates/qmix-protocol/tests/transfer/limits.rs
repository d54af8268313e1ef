//! Bounds on the memory and the bandwidth that one peer can take.

use std::time::Duration;

use qmix_protocol::transfer::{Message, Missing, ObjectId, Part};
use qmix_protocol::window::RETRY_INTERVAL;
use qmix_protocol::{Action, BatchNumber};

use crate::group::{Group, JOINER, STEP, build_blob, build_step};

const INPUT: ObjectId = ObjectId::Batch(BatchNumber(1), Part::Input);

#[test]
fn overflow_is_dropped_and_requested_later_while_a_known_batch_keeps_its_slot() {
    let (small, large) = (build_blob(1, 3 << 20, 600_000), build_blob(2, 210 << 20, 600_000));
    let mut group = Group::new();
    group.expect_object(JOINER, Missing::pushed(STEP, small.byte_count()), &small);
    group.push_blob(&[0, 1], build_step(2), &large);
    group.push_blob(&[0, 1, 3], STEP, &small);
    group.push_blob(&[3], build_step(2), &large);
    assert_eq!(group.get_node(JOINER).decoded, std::slice::from_ref(&small));

    group.get_node(JOINER).received_shard_bytes = 0;
    group.expect_object(JOINER, Missing::pushed(build_step(2), large.byte_count()), &large);
    group.run_for(RETRY_INTERVAL);
    assert_eq!(group.get_node(JOINER).decoded, [small, large]);
    // Each of two fragments of 70 MiB had 64 MiB stored already.
    assert!(group.get_node(JOINER).received_shard_bytes < 14 << 20);
}

#[test]
fn flood_of_requests_gets_two_megabytes_per_second() {
    let (mut group, blob) = (Group::new(), build_blob(1, 30_000_000, 600_000));
    group.push_blob(&[0], STEP, &blob);
    let mut flood_for_a_minute = || {
        for _ in 0..600 {
            group.deliver_message(JOINER, 0, Message::Request { object: STEP, received: vec![] });
            group.run_for(Duration::from_millis(100));
        }
        std::mem::take(&mut group.get_node(JOINER).received_shard_bytes)
    };
    flood_for_a_minute();
    assert!((110_000_000..=130_000_000).contains(&flood_for_a_minute()));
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
    // Shards of falling size fill what member 0 may store.
    for (index, length) in (0..).zip((0..26).rev().flat_map(|exponent| [1 << exponent; 2])) {
        let shard = Message::Shard { object: build_step(2), index, bytes: vec![0; length].into() };
        group.deliver_message(0, JOINER, shard);
    }
    for member in [0, 1, 3] {
        group.get_node(member).objects.insert(INPUT, input.clone());
    }
    group.expect_object(JOINER, Missing::certified(INPUT), &input);
    group.run_for(RETRY_INTERVAL / 2);
    assert_eq!(group.get_node(JOINER).decoded, [input]);
}
