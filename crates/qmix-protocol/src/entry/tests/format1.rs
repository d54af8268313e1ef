//! Epochs of packet format 1, from the states that an earlier release can leave.

use qmix_crypto::{Digest, hash_packet};
use rand::RngCore;

use super::group::{Group, MEMBER_COUNT, build_parameters};
use crate::api::{RefusalReason, SubmitResponse};
use crate::directory::CascadeState;
use crate::entry::{MAX_UNBATCHED_BLOCK_COUNT, Message};
use crate::ids::{Epoch, MemberIndex, MemberSet};
use crate::packet_format::PacketFormat;

fn build_group(seed: u64) -> Group {
    let mut group = Group::new(seed, build_parameters());
    group.set_format_1();
    group
}

/// Gives `gateway` a packet of format 1, as an earlier release would have taken it from a source.
fn enqueue_packet(group: &mut Group, gateway: usize) -> Digest {
    let node = &mut group.nodes[gateway];
    let mut packet = vec![0; PacketFormat::V1.get_posted_length(&node.context.config)];
    group.rng.fill_bytes(&mut packet);
    let packet_hash = hash_packet(&packet);
    let lanes = node.entry.lanes.get_or_create_epoch(&node.context, Epoch(0));
    lanes.gateway.enqueue_cover(vec![packet]);
    packet_hash
}

/// Requires that the group reaches format 2, that `packet_hashes` are in one batch each, and that each
/// batch has `min_batch_size` other packets.
fn verify_upgrade(group: &mut Group, packet_hashes: &[Digest]) {
    group.run_until(|group| group.get_open_position().epoch == Epoch(2));
    group.verify_promises();
    let inputs = &group.nodes[0].inputs;
    for packet_hash in packet_hashes {
        assert_eq!(inputs.values().filter(|hashes| hashes.contains(packet_hash)).count(), 1);
    }
    for decision in group.decisions.iter().filter(|item| item.position.epoch < Epoch(2)) {
        let hashes = inputs[&decision.position.number].iter();
        let cover_count = hashes.filter(|hash| !packet_hashes.contains(hash)).count();
        assert!(cover_count >= build_parameters().min_batch_size as usize, "{cover_count}");
    }
}

#[test]
fn sealed_member_acknowledges_cover_above_blocks_that_it_lacks() {
    let mut group = build_group(1);
    group.run_until(|group| group.get_open_position().is_last_of_epoch);
    group.paused_reporters = MemberSet(0b0111);
    group.run_until(|group| group.reports.contains_key(&MemberIndex(3)));
    // Member 2 completes the certificates of two blocks that no report names, and then stays down.
    group.link_filter = Box::new(|_, to, _| to != 3);
    let packet_hashes = [0, 1].map(|gateway| enqueue_packet(&mut group, gateway));
    group.run_for_ms(2_000);
    group.crash_member(2);
    group.link_filter = Box::new(|_, _, _| true);
    group.paused_reporters = MemberSet::EMPTY;
    [0, 1, 3].into_iter().for_each(|index| group.restart_members(index..index + 1));
    verify_upgrade(&mut group, &packet_hashes);
}

#[test]
fn lanes_with_the_most_unbatched_blocks_take_cover() {
    let mut group = build_group(2);
    group.paused_reporters = MemberSet::all(MEMBER_COUNT);
    let mut packet_hashes = Vec::new();
    for _ in 0..MAX_UNBATCHED_BLOCK_COUNT {
        packet_hashes.extend([0, 1].map(|gateway| enqueue_packet(&mut group, gateway)));
        group.run_for_ms(410);
    }
    group.run_for_ms(1_000);
    group.restart_members(0..MEMBER_COUNT);
    group.paused_reporters = MemberSet::EMPTY;
    verify_upgrade(&mut group, &packet_hashes);
}

#[test]
fn epochs_end_in_every_cascade_state_while_a_member_abstains() {
    for state in [CascadeState::Active, CascadeState::Standby, CascadeState::Draining] {
        let mut group = build_group(3);
        group.set_cascade_state(0..MEMBER_COUNT, state);
        group.wipe_member(3);
        group.restart_member(3);
        let packet_hash = enqueue_packet(&mut group, 0);
        verify_upgrade(&mut group, &[packet_hash]);
    }
}

#[test]
fn group_takes_no_tip_and_signs_no_receipt_before_format_2() {
    let mut group = build_group(4);
    group.link_filter = Box::new(|_, _, message| {
        assert!(!matches!(message, Message::ReceiptShare { epoch, .. } if *epoch < Epoch(2)));
        true
    });
    let refused = group.submit_new_packet(0);
    verify_upgrade(&mut group, &[]);
    let Some(SubmitResponse::Refused(refusal)) = group.get_response(refused) else {
        panic!("the response is {:?}", group.get_response(refused));
    };
    assert_eq!(refusal.reason, RefusalReason::NotReady);
    let saved = group.submit_new_packet(0);
    group.run_until(|group| group.is_saved(saved));
}

#[test]
fn lane_of_format_1_keeps_to_its_rate() {
    let mut group = build_group(5);
    group.set_admission_rate(0..MEMBER_COUNT, 30);
    group.paused_reporters = MemberSet::all(MEMBER_COUNT);
    (0..4 * crate::entry::MAX_BLOCK_PACKET_COUNT).for_each(|_| _ = enqueue_packet(&mut group, 0));
    group.run_for_ms(5_000);
    let lane = group.nodes[1].entry.lanes.get_lane(Epoch(0), MemberIndex(0)).unwrap();
    assert_eq!(lane.acknowledged.height, 1);
}

#[test]
#[should_panic(expected = "no other source can join the batch")]
fn known_issue_tip_in_flight_in_format_1_is_the_only_one_of_its_batch() {
    let mut group = build_group(6);
    let packet_hash = enqueue_packet(&mut group, 0);
    let submission = group.submit_new_packet(1);
    verify_upgrade(&mut group, &[packet_hash]);
    assert!(group.is_saved(submission), "no other source can join the batch");
}
