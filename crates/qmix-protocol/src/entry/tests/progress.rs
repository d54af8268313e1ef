//! A group that cannot deliver signs no receipts, and stopped lanes end the epoch.

use super::faults::build_block;
use super::group::{Group, MEMBER_COUNT, build_parameters};
use crate::api::RefusalReason;
use crate::entry::{LaneTip, Message};
use crate::ids::{Epoch, GroupIndex, MemberSet};

pub fn get_refusal_reason(group: &Group, member: usize) -> Option<RefusalReason> {
    group.get_status(member).refusal.map(|refusal| refusal.reason)
}

/// Member 0 ignores the state of the group, and sends a block.
pub fn send_byzantine_block(group: &mut Group) -> impl Fn() -> u64 + use<> {
    group.crash_member(0);
    let count = super::faults::count_messages(group, |_, message| {
        matches!(message, Message::AcknowledgeBlock { .. })
    });
    let block = build_block(group, Epoch(0), 0, LaneTip::default());
    (1..MEMBER_COUNT).for_each(|to| group.send_message(0, to, Message::Block(block.clone())));
    group.run_for_ms(2000);
    move || count.get()
}

#[test]
fn byzantine_gateway_gets_no_acknowledgement_during_an_outage() {
    let group = GroupIndex(2);
    for reason in [RefusalReason::NoQuorum { group }, RefusalReason::DiskLow { group }] {
        let mut group = Group::new(1, build_parameters());
        group.unavailable = Some(reason);
        group.run_for_ms(1000);
        let count_acknowledgements = send_byzantine_block(&mut group);
        assert_eq!(count_acknowledgements(), 0);
        group.unavailable = None;
        group.run_step();
        assert_eq!(count_acknowledgements(), 3);
    }
}

#[test]
fn members_acknowledge_blocks_while_more_than_f_see_no_outage() {
    for (available_member_count, expected_count) in [(1, 0), (2, 3)] {
        let mut group = Group::new(1, build_parameters());
        group.unavailable = Some(RefusalReason::NoQuorum { group: GroupIndex(1) });
        group.available_member_count = available_member_count;
        group.run_for_ms(1000);
        assert_eq!(send_byzantine_block(&mut group)(), expected_count);
    }
}

#[test]
fn group_that_decides_no_batch_signs_no_receipts_until_it_does() {
    let mut group = Group::new(1, build_parameters());
    group.paused_reporters = MemberSet(0b0110);
    group.submit_new_packet(1);
    group.run_for_ms(12_000);
    assert_eq!(get_refusal_reason(&group, 1), None);
    group.run_for_ms(3000);
    assert_eq!(get_refusal_reason(&group, 1), Some(RefusalReason::Overloaded));
    assert_eq!(send_byzantine_block(&mut group)(), 0);

    group.paused_reporters = MemberSet::EMPTY;
    group.run_until(|group| !group.decisions.is_empty());
    let submission = group.submit_new_packet(1);
    group.verify_promises();
    assert!(group.is_saved(0) && group.is_saved(submission));
}

#[test]
fn receipts_wait_for_a_decision_from_5_s_after_the_reports() {
    let mut group = Group::new(1, build_parameters());
    group.paused_reporters = MemberSet(0b0110);
    group.submit_new_packet(1);
    group.run_until(|group| group.reports.len() == 2);
    group.run_for_ms(4000);
    let submission = group.submit_new_packet(1);
    group.run_for_ms(1000);
    assert!(group.is_saved(submission));

    let submissions = [0, 1, 2, 3].map(|gateway| group.submit_new_packet(gateway));
    group.run_for_ms(10_000);
    assert!(submissions.iter().all(|&index| group.get_response(index).is_none()));
    group.paused_reporters = MemberSet::EMPTY;
    group.verify_promises();
    assert!(submissions.iter().all(|&index| group.is_saved(index)));
}

/// Until a report is due, members that will sign none behave like honest ones.
#[test]
#[should_panic(expected = "a receipt was signed 5 s after the fault")]
fn known_issue_members_that_withhold_only_their_reports_stop_no_receipt_within_5_s() {
    let mut group = Group::new(1, build_parameters());
    group.paused_reporters = MemberSet(0b0110);
    group.submit_new_packet(1);
    group.run_for_ms(5000);
    let submission = group.submit_new_packet(1);
    group.run_for_ms(2000);
    assert!(!group.is_saved(submission), "a receipt was signed 5 s after the fault");
}

/// The gateway puts a packet with the signature of another epoch in its lane.
fn stop_lane(group: &mut Group, lane: usize) {
    let packet = group.generate_packet(Epoch(7));
    group.submit_packet(lane, Epoch(0), packet);
}

#[test]
fn gateway_with_a_stopped_lane_is_not_ready_and_more_than_f_of_them_end_the_epoch() {
    let mut group = Group::new(1, build_parameters());
    stop_lane(&mut group, 0);
    group.run_for_ms(60_000);
    assert_eq!(get_refusal_reason(&group, 0), Some(RefusalReason::NotReady));
    assert_eq!(group.get_open_position().epoch, Epoch(0));

    stop_lane(&mut group, 1);
    group.run_for_ms(20_000);
    assert_eq!(group.get_open_position().epoch, Epoch(1));
    let submissions = [0, 1].map(|gateway| group.submit_new_packet(gateway));
    group.verify_promises();
    assert!(submissions.iter().all(|&index| group.is_saved(index)));
}
