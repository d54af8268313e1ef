//! Bounds on the memory and the bandwidth that one peer can take.

use std::time::Duration;

use qmix_protocol::transfer::{Message, Missing};
use qmix_protocol::window::RETRY_INTERVAL;

use crate::group::{Group, JOINER, STEP, build_blob, build_step};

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
