use super::group::{Group, MEMBER_COUNT, build_parameters, build_short_epoch_parameters};
use crate::api::{RefusalReason, SubmitResponse};
use crate::directory::CascadeState::{Active, Draining, Standby};
use crate::directory::Parameters;
use crate::entry::Message;
use crate::ids::Epoch;

fn restart_group(group: &mut Group) {
    for index in 0..MEMBER_COUNT {
        group.crash_member(index);
        group.restart_member(index);
    }
}

fn withhold_certificates(group: &mut Group) {
    group.link_filter =
        Box::new(|_, _, message| !matches!(message, Message::RequestReceipts { .. }));
}

/// Returns whether every member but 0 has drained, which allows the cascade's removal.
fn is_quorum_drained(group: &Group) -> bool {
    (1..MEMBER_COUNT).all(|index| group.get_status(index).is_drained)
}

#[test]
fn gateway_with_an_old_directory_saves_nothing_once_a_quorum_has_drained() {
    let mut group = Group::new(7, build_short_epoch_parameters());
    group.set_cascade_state(1..MEMBER_COUNT, Draining);
    group.run_until(|group| group.get_open_position().epoch == Epoch(1));
    for is_restarted in [false, true] {
        group.run_until(is_quorum_drained);
        for index in (1..MEMBER_COUNT).filter(|_| is_restarted) {
            group.crash_member(index);
            group.restart_member(index);
        }
        let submission = group.submit_new_packet(0);
        group.run_until(|group| group.get_response(submission).is_some());
        assert_eq!(group.get_response(submission), Some(&SubmitResponse::EpochClosed));
        group.verify_promises();
        assert!(group.find_batches(submission).is_empty());
    }
}

#[test]
fn member_has_not_drained_while_a_gateway_withholds_a_certificate_of_the_open_epoch() {
    let mut group = Group::new(8, build_short_epoch_parameters());
    withhold_certificates(&mut group);
    group.submit_new_packet(0);
    group.run_for_ms(1000);
    // After the restart, only the acknowledged block keeps the members from being drained.
    group.set_cascade_state(1..MEMBER_COUNT, Draining);
    restart_group(&mut group);
    group.crash_member(0);
    group.run_until(is_quorum_drained);
    assert_eq!(group.get_open_position().epoch, Epoch(1));
}

#[test]
fn draining_cascade_closes_its_epoch_and_stays_idle() {
    let mut group = Group::new(6, build_short_epoch_parameters());
    let saved = group.submit_new_packet(0);
    group.run_until(|group| group.is_saved(saved));
    group.set_cascade_state(0..MEMBER_COUNT, Draining);
    group.run_for_ms(60_000);
    assert_eq!(group.get_status(0).refusal.unwrap().reason, RefusalReason::Inactive);
    assert_eq!((group.get_open_position().epoch, group.decisions.len()), (Epoch(1), 2));
    assert!(group.get_status(0).is_drained);

    group.wipe_member(3);
    group.restart_member(3);
    group.is_batch_requested = true;
    group.run_until(|group| !group.get_status(3).is_abstaining);
    group.is_batch_requested = false;
    group.verify_promises();
    assert_eq!(group.find_batches(saved).len(), 1);
}

#[test]
fn cheating_gateway_gets_no_packet_into_any_epoch_of_an_inactive_cascade() {
    // `Active` is the control.
    for state in [Standby, Draining, Active] {
        let mut group = Group::new(9, build_parameters());
        group.set_cascade_state(1..MEMBER_COUNT, state);
        for _ in 0..3 {
            let submission = group.submit_new_packet(0);
            group.verify_promises();
            let is_excluded = group.get_response(submission) == Some(&SubmitResponse::EpochClosed);
            assert_eq!(is_excluded, state != Active);
            assert_eq!(group.find_batches(submission).is_empty(), is_excluded);
        }
    }
}

#[test]
fn packets_in_flight_at_the_deactivation_share_one_batch_or_are_excluded() {
    let step_counts = (200..240).step_by(8);
    for (step_count, state) in step_counts.flat_map(|count| [(count, Standby), (count, Draining)]) {
        let parameters = Parameters { min_batch_size: 200, ..build_parameters() };
        let mut group = Group::new(10, parameters);
        for step in 0..step_count {
            if step % 3 == 0 {
                group.submit_new_packet(step % MEMBER_COUNT);
            }
            group.run_step();
        }
        group.set_cascade_state(0..MEMBER_COUNT, state);
        group.verify_promises();
        let (saved, excluded): (Vec<_>, Vec<_>) =
            (0..group.submissions.len()).partition(|&index| group.is_saved(index));
        assert!(!saved.is_empty() && !excluded.is_empty());
        for index in saved {
            assert_eq!(group.find_batches(index), group.find_batches(0));
        }
        for index in excluded {
            assert_eq!(group.get_response(index), Some(&SubmitResponse::EpochClosed));
            assert!(group.find_batches(index).is_empty());
        }
    }
}

#[test]
fn certificate_withheld_since_before_the_deactivation_gets_a_receipt_and_the_last_batch() {
    let mut group = Group::new(11, build_parameters());
    withhold_certificates(&mut group);
    let submission = group.submit_new_packet(0);
    group.run_for_ms(1000);
    group.nodes[0].is_running = false;
    group.is_retiring = false;
    group.set_cascade_state(1..MEMBER_COUNT, Standby);
    group.run_until(|group| group.get_open_position().is_last_of_epoch);
    let last_batch = group.get_open_position().number;
    group.link_filter = Box::new(|_, _, _| true);
    group.nodes[0].is_running = true;
    group.reconnect_member(0);
    group.verify_promises();
    assert!(group.is_saved(submission));
    assert_eq!(group.find_batches(submission), [last_batch].into());
}

#[test]
fn inclusion_query_ends_the_epoch_after_a_restart_lost_the_refusal() {
    for state in [Standby, Draining] {
        let mut group = Group::new(12, build_parameters());
        group.set_cascade_state(0..MEMBER_COUNT, state);
        group.run_for_ms(20_000);
        let submission = group.submit_new_packet(0);
        restart_group(&mut group);
        group.run_for_ms(20_000);
        assert_eq!(group.get_open_position().epoch, Epoch(1));
        group.query_inclusion(submission);
        group.verify_promises();
        assert_eq!(group.get_open_position().epoch, Epoch(2));
    }
}

#[test]
fn epoch_ends_for_late_packets_are_rate_limited() {
    let mut group = Group::new(13, build_parameters());
    group.set_cascade_state(0..MEMBER_COUNT, Standby);
    for step in 0..120 {
        group.submit_new_packet(step % MEMBER_COUNT);
        group.run_for_ms(1000);
    }
    // The deactivation ends one epoch, and the late packets four.
    assert_eq!(group.get_open_position().epoch, Epoch(5));
}

#[test]
fn group_that_restarts_with_a_draining_directory_closes_an_epoch_with_packets() {
    let mut group = Group::new(14, build_parameters());
    let submission = group.submit_new_packet(0);
    group.run_until(|group| group.is_saved(submission));
    group.set_cascade_state(0..MEMBER_COUNT, Draining);
    restart_group(&mut group);
    assert!(!is_quorum_drained(&group));
    group.verify_promises();
    assert_eq!(group.get_open_position().epoch, Epoch(1));
    assert!(is_quorum_drained(&group));
}

#[test]
fn member_that_missed_the_reactivation_delays_a_receipt_only_until_it_has_the_version() {
    let mut group = Group::new(15, build_parameters());
    group.set_cascade_state(0..MEMBER_COUNT, Draining);
    group.run_for_ms(61_000);
    assert!(is_quorum_drained(&group));
    group.set_cascade_state(0..3, Active);
    group.run_step();
    assert!((0..3).all(|index| !group.get_status(index).is_drained));
    let submission = group.submit_new_packet(0);
    group.verify_promises();
    assert!(group.is_saved(submission));

    group.crash_member(1);
    let submission = group.submit_new_packet(0);
    group.run_for_ms(5000);
    assert_eq!(group.get_response(submission), None);
    group.set_cascade_state(3..4, Active);
    group.run_for_ms(1000);
    assert!(group.is_saved(submission));
    group.verify_promises();
    assert_eq!(group.get_open_position().epoch, Epoch(1));
}
