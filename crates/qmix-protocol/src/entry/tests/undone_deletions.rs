//! A crash undoes the deletion of a block that another one has replaced at its height.

use super::faults::build_block;
use super::group::{Group, MEMBER_COUNT, build_parameters};
use crate::blob::BlobId;
use crate::entry::{LaneTip, Message};
use crate::ids::Epoch;

/// Adds blocks at height 1 of lane 0 to every disk, whose names sort before and after that of the
/// stored one, and restarts the group.
fn restart_with_forks(group: &mut Group) {
    let is_first_block = |id: &&BlobId| matches!(id, BlobId::Block { height: 1, .. });
    let stored_id = *group.nodes[0].disk.blobs.keys().find(is_first_block).unwrap();
    for is_lower in [true, false] {
        let fork = std::iter::repeat_with(|| build_block(group, Epoch(0), 0, LaneTip::default()))
            .find(|block| (block.header.to_blob_id() < stored_id) == is_lower)
            .unwrap();
        for node in &mut group.nodes {
            node.disk.blobs.insert(fork.header.to_blob_id(), fork.to_blob());
        }
    }
    group.restart_members(0..MEMBER_COUNT);
}

fn expect_delivery(group: &mut Group, submissions: &[usize]) {
    let is_deleted = |id: &BlobId| !matches!(id, BlobId::Block { .. });
    group.run_until(|group| submissions.iter().all(|&index| group.find_batches(index).len() == 1));
    group.verify_promises();
    group.run_until(|group| group.nodes.iter().all(|node| node.disk.blobs.keys().all(is_deleted)));
}

#[test]
fn saved_packets_survive_a_start_with_forks_of_their_block() {
    for block_count in [1, 2] {
        let mut group = Group::new(1, build_parameters());
        let mut submissions = Vec::new();
        for _ in 0..block_count {
            let submission = group.submit_new_packet(0);
            group.run_until(|group| group.is_saved(submission));
            submissions.push(submission);
        }
        assert!(group.find_batches(submissions[0]).is_empty());
        restart_with_forks(&mut group);
        expect_delivery(&mut group, &submissions);
    }
}

#[test]
fn gateway_resends_the_block_that_it_acknowledged_after_a_start_with_forks() {
    let mut group = Group::new(2, build_parameters());
    group.link_filter = Box::new(|_, _, message| !matches!(message, Message::Block(_)));
    let submissions = [(); 2].map(|()| {
        let submission = group.submit_new_packet(0);
        group.run_for_ms(500);
        submission
    });
    restart_with_forks(&mut group);
    group.link_filter = Box::new(|_, _, _| true);
    group.reconnect_member(0);
    expect_delivery(&mut group, &submissions);
}
