use std::cell::Cell;
use std::rc::Rc;

use qmix_crypto::{Chunk, MerkleTree, hash_packet};
use rand::Rng;

use super::group::{FETCH_DELAY, Group, MEMBER_COUNT, build_parameters};
use crate::blob::BlobId;
use crate::directory::Parameters;
use crate::entry::{Block, LaneTip, MAX_UNBATCHED_BLOCK_COUNT, Message};
use crate::ids::{BatchNumber, Epoch, MemberIndex};
use crate::transfer::ObjectId;

pub fn build_block(group: &mut Group, epoch: Epoch, lane: u8, parent: LaneTip) -> Block {
    let packet = group.generate_packet(epoch);
    let tree = MerkleTree::new(vec![hash_packet(&packet)]);
    Block::new(epoch, MemberIndex(lane), parent, &tree, packet)
}

/// Counts the messages for which `is_counted` is true, and drops none.
pub fn count_messages(group: &mut Group, is_counted: fn(usize, &Message) -> bool) -> Rc<Cell<u64>> {
    let count = Rc::new(Cell::new(0));
    let shared_count = count.clone();
    group.link_filter = Box::new(move |from, _, message| {
        shared_count.update(|count| count + u64::from(is_counted(from, message)));
        true
    });
    count
}

#[test]
fn equivocating_gateway_does_not_block_the_member_with_the_fork() {
    let mut group = Group::new(1, build_parameters());
    let mut parent = LaneTip::default();
    for _ in 0..3 {
        let block = build_block(&mut group, Epoch(0), 0, parent);
        parent = block.header.to_tip();
        group.send_message(0, 3, Message::Block(block));
    }
    group.link_filter =
        Box::new(|_, to, message| to != 0 || !matches!(message, Message::AcknowledgeBlock { .. }));
    group.run_for_ms(500);
    group.link_filter = Box::new(|_, _, _| true);
    for _ in 0..5 {
        group.submit_new_packet(0);
        group.run_for_ms(200);
    }
    group.run_for_ms(1_000);
    group.crash_member(1);
    group.submit_new_packet(0);
    group.verify_promises();
    assert!((0..6).all(|index| group.is_saved(index)));
}

#[test]
fn withheld_blocks_are_fetched_in_one_round_trip_despite_a_fork() {
    let mut group = Group::new(2, Parameters { min_batch_size: 100, ..build_parameters() });
    group.link_filter = Box::new(|from, to, _| (from, to) != (0, 3));
    let mut parent = LaneTip::default();
    for _ in 0..3 {
        let fork = build_block(&mut group, Epoch(0), 0, parent);
        parent = fork.header.to_tip();
        group.send_message(0, 3, Message::Block(fork));
    }
    while group.reports.len() < 3 {
        group.submit_new_packet(0);
        group.run_for_ms(20);
    }
    group.run_for_ms(FETCH_DELAY.as_millis() as u64 + 50);
    assert_eq!(
        group.nodes[3].inputs.get(&BatchNumber(1)),
        Some(&group.nodes[0].inputs[&BatchNumber(1)])
    );
    group.verify_promises();
    assert!((0..group.submissions.len()).all(|index| group.is_saved(index)));
}

#[test]
fn malformed_blocks_and_invalid_packets_are_not_acknowledged() {
    let mut group = Group::new(3, build_parameters());
    group.crash_member(0);
    group.run_for_ms(2_000);
    let count = count_messages(&mut group, |_, message| {
        matches!(message, Message::AcknowledgeBlock { .. })
    });
    let valid = build_block(&mut group, Epoch(0), 0, LaneTip::default());
    let mut blocks = [valid.clone(), valid.clone(), valid.clone(), valid.clone(), valid.clone()];
    blocks[0].packets = Chunk::new(group.generate_packet(Epoch(0)));
    blocks[1].packets = Chunk::new(valid.packets.bytes().slice(1..));
    blocks[2].header.lane = MemberIndex(2);
    blocks[3].header.height = u64::MAX;
    blocks[4].header.total_packet_count = 0;
    let mut altered = valid.packets.bytes().to_vec();
    *altered.last_mut().unwrap() ^= 1;
    let unsigned_blocks = [altered.into(), group.generate_packet(Epoch(1))].map(|packet| {
        let packets = [group.generate_packet(Epoch(0)), packet];
        let tree = MerkleTree::new(packets.iter().map(|packet| hash_packet(packet)).collect());
        Block::new(Epoch(0), MemberIndex(0), LaneTip::default(), &tree, packets.concat().into())
    });
    for block in unsigned_blocks.into_iter().chain(blocks) {
        group.send_message(0, 1, Message::Block(block));
        group.run_for_ms(1_000);
    }
    assert_eq!(count.get(), 0);
    group.send_message(0, 2, Message::Block(valid));
    group.run_for_ms(1_000);
    assert_eq!(count.get(), 1);
}

#[test]
fn invalid_block_is_not_acknowledged_after_a_fetch_or_a_restart() {
    let mut group = Group::new(5, build_parameters());
    group.crash_member(0);
    let count =
        count_messages(&mut group, |_, item| matches!(item, Message::AcknowledgeBlock { .. }));
    let packet = group.generate_packet(Epoch(1));
    let tree = MerkleTree::new(vec![hash_packet(&packet)]);
    let block = Block::new(Epoch(0), MemberIndex(0), LaneTip::default(), &tree, packet);
    let id = ObjectId::Block { epoch: Epoch(0), lane: MemberIndex(0), height: 1 };
    let node = &mut group.nodes[1];
    node.entry.handle_object(&mut node.context, id, block.to_blob());
    group.nodes[2].disk.blobs.insert(block.header.to_blob_id(), block.to_blob());
    group.restart_members(2..3);
    group.run_for_ms(1_000);
    assert_eq!(count.get(), 0);
    assert!(group.nodes.iter().all(|node| node.disk.blobs.is_empty()));

    let valid = build_block(&mut group, Epoch(0), 0, LaneTip::default());
    [1, 2].into_iter().for_each(|to| group.send_message(0, to, Message::Block(valid.clone())));
    group.run_for_ms(1_000);
    assert_eq!(count.get(), 2);
}

#[test]
fn flooding_gateway_gets_bounded_storage_and_acknowledgements() {
    let mut group = Group::new(4, build_parameters());
    group.crash_member(0);
    let count =
        count_messages(&mut group, |_, item| matches!(item, Message::AcknowledgeBlock { .. }));
    let mut parent = LaneTip::default();
    for _ in 0..1000 {
        let block = build_block(&mut group, Epoch(0), 0, parent);
        parent = block.header.to_tip();
        group.send_message(0, 1, Message::Block(block));
    }
    group.run_for_ms(1_000);
    assert_eq!(count.get(), MAX_UNBATCHED_BLOCK_COUNT);
    let ids = group.nodes[1].disk.blobs.keys().filter(|id| matches!(id, BlobId::Block { .. }));
    assert_eq!(ids.count() as u64, 2 * MAX_UNBATCHED_BLOCK_COUNT);
}

#[test]
fn saved_packets_survive_random_restarts_across_epochs() {
    for seed in 0..8 {
        let mut group = Group::new(seed, Parameters { epoch_seconds: 5, ..build_parameters() });
        for _ in 0..2500 {
            let index = group.rng.random_range(0..MEMBER_COUNT);
            match (group.nodes[index].is_running, group.rng.random_range(0..1000)) {
                (true, 0..3) => group.crash_member(index),
                (true, 3..100) => _ = group.submit_new_packet(index),
                (false, 0..100) => group.restart_member(index),
                _ => {}
            }
            group.run_step();
        }
        for index in 0..MEMBER_COUNT {
            group.crash_member(index);
            group.restart_member(index);
        }
        group.run_until(|group| !group.get_open_position().is_last_of_epoch);
        group.run_for_ms(1_000);
        let final_submissions: Vec<_> =
            (0..MEMBER_COUNT).map(|i| group.submit_new_packet(i)).collect();
        group.verify_promises();
        assert!(final_submissions.iter().all(|&index| group.is_saved(index)), "seed {seed}");
    }
}

#[test]
fn member_that_requests_batches_adds_none_behind_a_late_one() {
    let mut group = Group::new(1, build_parameters());
    (group.is_retiring, group.is_batch_requested) = (false, true);
    group.run_for_ms(50_000);
    let batch_count = group.decisions.len();
    group.run_for_ms(15_000);
    assert_eq!(group.decisions.len(), batch_count);
    group.is_retiring = true;
    group.run_until(|group| group.decisions.len() > batch_count + 2);
}
