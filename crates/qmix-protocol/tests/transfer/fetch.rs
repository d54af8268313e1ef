//! A member fetches a certified object from its whole group at once.

use std::time::Duration;

use qmix_protocol::blob::Blob;
use qmix_protocol::transfer::{Message, Missing, ObjectId, Part};
use qmix_protocol::window::RETRY_INTERVAL;
use qmix_protocol::{BatchNumber, Epoch, MemberIndex};

use crate::group::{Group, build_blob, encode_object};

const BLOCK: ObjectId = ObjectId::Block { epoch: Epoch(0), lane: MemberIndex(1), height: 1 };
const ONE_FETCH: Duration = Duration::from_millis(300);

fn store_object(group: &mut Group, members: &[u8], object: ObjectId, blob: &Blob) {
    for &member in members {
        group.get_node(member).objects.insert(object, blob.clone());
    }
}

#[test]
fn any_three_members_supply_an_object_after_one_request() {
    for blob in [build_blob(1, 10_001, 1000), Blob::default()] {
        let mut group = Group::new();
        store_object(&mut group, &[2, 5, 6], BLOCK, &blob);
        group.expect_object(0, Missing::certified(BLOCK), &blob);
        group.run_for(ONE_FETCH);
        assert_eq!(group.get_node(0).decoded, [blob]);
    }
}

#[test]
fn fork_that_three_members_send_does_not_hide_the_certified_block() {
    let (mut group, block, fork) = (Group::new(), build_blob(1, 900, 900), build_blob(2, 900, 900));
    store_object(&mut group, &[1, 2, 3], BLOCK, &fork);
    store_object(&mut group, &[4, 5, 6], BLOCK, &block);
    group.expect_object(0, Missing::certified(BLOCK), &block);
    group.run_for(ONE_FETCH);
    assert!(group.get_node(0).decoded.contains(&block));
}

#[test]
fn member_that_replaced_a_fork_serves_the_certified_block() {
    let (mut group, block, fork) = (Group::new(), build_blob(1, 900, 900), build_blob(2, 900, 900));
    store_object(&mut group, &[4], BLOCK, &fork);
    store_object(&mut group, &[5, 6], BLOCK, &block);
    group.expect_object(0, Missing::certified(BLOCK), &block);
    group.run_for(ONE_FETCH);
    store_object(&mut group, &[4], BLOCK, &block);
    group.run_for(RETRY_INTERVAL);
    assert_eq!(group.get_node(0).decoded, [block]);
}

#[test]
fn earlier_retries_for_a_push_do_not_delay_the_fetch() {
    let output = ObjectId::Batch(BatchNumber(1), Part::Output);
    let (mut group, blob) = (Group::new(), build_blob(1, 900, 900));
    group.expect_object(0, Missing::pushed(output, 0), &blob);
    group.run_for(RETRY_INTERVAL);
    store_object(&mut group, &[2, 5, 6], output, &blob);
    group.expect_object(0, Missing::certified(output), &blob);
    group.run_for(ONE_FETCH);
    assert_eq!(group.get_node(0).decoded, [blob]);
}

#[test]
fn late_shard_of_a_replaced_fork_is_not_reported_as_misbehavior() {
    let (mut group, block, fork) = (Group::new(), build_blob(1, 900, 900), build_blob(2, 900, 900));
    group.expect_object(0, Missing::certified(BLOCK), &block);
    // A header overtakes the shards that were sent before it.
    let header = encode_object(BLOCK, &block, 2).header;
    group.deliver_message(2, 0, Message::Header { object: BLOCK, header });
    let bytes = encode_object(BLOCK, &fork, 2).shards.remove(0);
    group.deliver_message(
        2,
        0,
        Message::Shard { object: BLOCK, index: 0, bytes, kind: Default::default() },
    );
    store_object(&mut group, &[4, 5, 6], BLOCK, &block);
    group.run_for(ONE_FETCH);
    assert_eq!(group.get_node(0).decoded, [block]);
    assert!(group.get_node(0).context.get_misbehaving_members().is_empty());
}
