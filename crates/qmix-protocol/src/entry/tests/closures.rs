//! A lane that its owner cannot extend is closed, and the others take its rate.

use super::admission::{build_group, measure_saved_rate};
use super::faults::build_block;
use super::group::Group;
use super::progress::{get_refusal_reason, send_byzantine_block};
use crate::api::RefusalReason;
use crate::committee::SignatureSet;
use crate::entry::{BlockCertificate, LaneTip, Message};
use crate::ids::{Epoch, MemberIndex, MemberSet};

/// Each of three lanes takes 60 packets/s, and a burst of 3 s adds 60% in 5 s.
const RATE: u32 = 180;
const SAVED_RATE: usize = 288;

/// Member 0 claims to have closed `lane`, and takes no packets.
fn build_group_with_claim(lane: u8) -> Group {
    let mut group = build_group(RATE);
    group.crash_member(0);
    group.false_closures = Some(MemberSet::of(MemberIndex(lane)));
    group.run_for_ms(100);
    group
}

#[test]
fn lane_that_its_owner_closes_gets_no_signature_and_the_others_get_its_rate() {
    let mut group = build_group_with_claim(0);
    let saved_rate = measure_saved_rate(&mut group, 1..4, 5);
    assert!(saved_rate.abs_diff(SAVED_RATE * 4 / 3) <= 5, "{saved_rate}");

    let mut group = build_group_with_claim(0);
    group.false_closures = None;
    let count_acknowledgements = send_byzantine_block(&mut group);
    group.run_for_ms(2000);
    assert_eq!(count_acknowledgements(), 0);
}

#[test]
fn cheater_closes_no_other_lane_and_raises_no_rate() {
    let saved_rate = measure_saved_rate(&mut build_group_with_claim(1), 1..4, 5);
    assert!(saved_rate.abs_diff(SAVED_RATE) <= 5, "{saved_rate}");
}

#[test]
fn certified_block_that_the_gateway_did_not_cut_closes_its_lane_and_ends_the_epoch() {
    let mut group = build_group(RATE);
    let block = build_block(&mut group, Epoch(0), 0, LaneTip::default());
    let signers = group.nodes[1..].iter().map(|node| node.context.signer());
    let signatures = signers.map(|signer| (signer.index, signer.sign(&block.header))).collect();
    let certificate =
        BlockCertificate { header: block.header, signatures: SignatureSet(signatures) };
    (1..4).for_each(|to| group.send_message(0, to, Message::Block(block.clone())));
    group.send_message(1, 0, Message::Certificate(certificate));
    group.run_for_ms(500);
    assert_eq!(get_refusal_reason(&group, 0), Some(RefusalReason::NotReady));

    for _ in 0..15 {
        group.submit_new_packet(1);
        group.run_for_ms(2000);
    }
    assert_eq!(group.get_open_position().epoch, Epoch(1));
    assert_eq!(get_refusal_reason(&group, 0), None);
}
