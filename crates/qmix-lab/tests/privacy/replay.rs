//! The attacker posts a copy of the victim's packet and looks for the entry that appears twice.

use std::collections::BTreeMap;
use std::time::Duration;

use qmix_crypto::hash_packet;
use qmix_crypto::packet::{BODY_BYTES, sign_packet};
use qmix_protocol::api::{InclusionQuery, InclusionResponse, Request};
use qmix_protocol::{Epoch, MemberIndex, Message, transfer};

use crate::group::{Group, Tip, find_repeated_entries};

const VICTIM_GATEWAY: MemberIndex = MemberIndex(2);
const ATTACKER_GATEWAY: MemberIndex = MemberIndex(5);

fn save_victim(group: &mut Group) -> Tip {
    let (victim, bystander) = (group.build_tip(), group.build_tip());
    let packets = [victim.packet.clone(), bystander.packet];
    group.save_packets(Epoch(0), packets.map(|packet| (VICTIM_GATEWAY, packet)));
    victim
}

/// Posts the copy and checks both the product and the control.
fn assert_replay_fails(mut group: Group, victim: Tip) {
    group.save_packets(Epoch(0), [(ATTACKER_GATEWAY, victim.packet)]);
    group.finish_batch();
    let entries: Vec<_> = group.list_outputs().into_values().flatten().collect();
    assert!(entries.contains(&victim.entry));
    assert!(find_repeated_entries(entries).is_empty());

    // A member with an incomplete filter would release an intermediate step with the copy in it.
    let mut headers = BTreeMap::new();
    for (member, message) in &group.messages {
        if let Message::Transfer(transfer::Message::Header { object, header }) = message {
            assert_eq!(
                header,
                *headers.entry(object).or_insert(header),
                "member {member}, {object:?}"
            );
        }
    }
    assert!(headers.len() >= group.committee.layout.layer_count());

    let control = group.mix_without_defences(&group.list_lane_blocks());
    assert_eq!(find_repeated_entries(control), [victim.entry]);
}

#[test]
fn copy_in_the_same_batch_is_dropped() {
    let mut group = Group::start();
    let victim = save_victim(&mut group);
    assert_replay_fails(group, victim);
}

#[test]
fn copy_in_a_later_batch_is_dropped() {
    let mut group = Group::start();
    let victim = save_victim(&mut group);
    group.finish_batch();
    assert_replay_fails(group, victim);
}

#[test]
fn copy_after_a_restart_of_every_member_is_dropped() {
    let mut group = Group::start();
    let victim = save_victim(&mut group);
    group.finish_batch();
    group.committee.members().iter().for_each(|member| group.restart_member(member));
    group.run_until(|group| group.is_accepting(Epoch(0)));
    assert_replay_fails(group, victim);
}

#[test]
fn copy_after_a_rollback_of_two_holders_of_the_first_layer_is_dropped() {
    let mut group = Group::start();
    let holders = group.committee.get_holders(0).iter().take(2);
    let snapshots: Vec<_> =
        holders.map(|member| (member, group.nodes[member.index()].disk.clone())).collect();
    let victim = save_victim(&mut group);
    group.finish_batch();
    for (member, disk) in snapshots {
        group.nodes[member.index()].disk = disk;
        group.restart_member(member);
    }
    assert_replay_fails(group, victim);
}

/// Delivers the victim's tip in epoch 0, and opens epoch 1.
fn start_second_epoch() -> (Group, Tip) {
    let mut group = Group::start();
    let victim = save_victim(&mut group);
    group.finish_batch();
    for _ in 0..group.spec.parameters.epoch_seconds / 10 - 1 {
        group.run_for(Duration::from_secs(10));
    }
    group.run_until(|group| group.is_accepting(Epoch(1)));
    // The last batch of epoch 0.
    group.finish_batch();
    (group, victim)
}

#[test]
fn copy_in_the_next_epoch_is_refused() {
    let (mut group, victim) = start_second_epoch();
    // The filter of epoch 1 is empty, and only the signature binds the packet to epoch 0.
    let verify =
        |epoch| Request::verify_submission(&group.committee, epoch, victim.packet.clone(), 0);
    assert!(verify(Epoch(0)).is_ok() && verify(Epoch(1)).is_err());
    group.inject_packets(ATTACKER_GATEWAY, Epoch(1), vec![victim.packet]);
    assert!(!group.is_lane_acknowledged(ATTACKER_GATEWAY));
    let control = group.mix_without_defences(&group.list_lane_blocks());
    assert_eq!(find_repeated_entries(control), [victim.entry]);

    // The same path takes a packet that is signed for epoch 1.
    let (mut group, _) = start_second_epoch();
    let context = group.committee.get_seal_context(Epoch(1));
    let packet = sign_packet(&mut group.rng, &context, &[0; BODY_BYTES]);
    group.inject_packets(ATTACKER_GATEWAY, Epoch(1), vec![packet.into()]);
    assert!(group.is_lane_acknowledged(ATTACKER_GATEWAY));
}

/// After an exclusion, a source without a receipt sends its tip in a second packet.
#[test]
fn delivered_packet_is_not_excluded_unless_the_query_hashes_its_posted_form() {
    let (mut group, victim) = start_second_epoch();
    let query = InclusionQuery::new(Epoch(0), &victim.packet);
    let control = InclusionQuery { packet_hash: hash_packet(&victim.packet), ..query };
    for member in group.committee.members().iter() {
        assert!(matches!(group.query_inclusion(member, query), InclusionResponse::Included(_)));
        assert!(matches!(group.query_inclusion(member, control), InclusionResponse::Excluded(_)));
    }
}
