use super::faults::{build_block, count_messages};
use super::group::{Group, MEMBER_COUNT, build_parameters, build_short_epoch_parameters};
use crate::api::{RefusalReason, SubmitResponse};
use crate::directory::CascadeState::{Active, Draining, Standby};
use crate::entry::record::Key;
use crate::entry::{EpochStage, EpochVote, LaneTip, Message};
use crate::ids::{Epoch, MemberSet};

/// Returns whether every member but 0 has drained, which allows the cascade's removal.
fn is_quorum_drained(group: &Group) -> bool {
    (1..MEMBER_COUNT).all(|index| group.get_status(index).is_drained)
}

/// Sends the first block of lane 0 in the open epoch, as a cheating gateway would.
fn count_block_acknowledgements(group: &mut Group) -> u64 {
    let count = count_messages(group, |_, item| matches!(item, Message::AcknowledgeBlock { .. }));
    let block = build_block(group, group.get_open_position().epoch, 0, LaneTip::default());
    (1..MEMBER_COUNT).for_each(|to| group.send_message(0, to, Message::Block(block.clone())));
    group.verify_promises();
    count.get()
}

#[test]
fn stored_flags_decode_as_votes_and_stages() {
    let decode = |flag: bool| borsh::from_slice::<(EpochVote, EpochStage)>(&[flag.into(); 2]);
    assert_eq!(decode(false).unwrap(), (EpochVote::Active, EpochStage::Active));
    assert_eq!(decode(true).unwrap(), (EpochVote::ActiveFlagged, EpochStage::LastBatch));
}

#[test]
fn gateway_with_an_old_directory_saves_nothing_once_a_quorum_has_drained() {
    for is_restarted in [false, true] {
        let mut group = Group::new(7, build_short_epoch_parameters());
        group.set_cascade_state(1..MEMBER_COUNT, Draining);
        group.run_until(is_quorum_drained);
        if is_restarted {
            group.restart_members(1..MEMBER_COUNT);
        }
        let submission = group.submit_new_packet(0);
        assert_eq!(count_block_acknowledgements(&mut group), 0);
        assert!(matches!(group.get_response(submission), Some(SubmitResponse::Refused(_))));
        assert!(group.find_batches(submission).is_empty() && is_quorum_drained(&group));
    }
}

#[test]
fn members_report_no_drain_while_an_older_version_can_activate_the_cascade() {
    let mut group = Group::new(16, build_parameters());
    group.set_cascade_state(0..MEMBER_COUNT, Draining);
    group.run_for_ms(75_000);
    assert!(is_quorum_drained(&group));
    // Member 0 cheats, and member 1 has an activation that a later version has reversed.
    group.set_cascade_state(0..2, Active);
    group.set_cascade_state(2..MEMBER_COUNT, Draining);
    group.false_activation_version = Some(u64::MAX);
    let last_version = group.nodes[2].context.config.directory.version;
    let has_drained_member = |group: &Group| {
        (2..MEMBER_COUNT)
            .map(|index| group.get_status(index))
            .any(|status| status.is_drained || status.is_drained_since(last_version))
    };
    group.run_step();
    group.run_until(|group| {
        assert!(!has_drained_member(group));
        group.get_status(1).refusal.is_none()
    });
    let submission = group.submit_new_packet(1);
    group.run_until(|group| group.is_saved(submission));
    group.forced_reporters = Some(MemberSet(0b1110));
    group.run_until(|group| !group.nodes[2].entry.activity.is_in_service());
    group.run_for_ms(30_000);
    group.run_until(has_drained_member);
    assert_eq!(group.find_batches(submission).len(), 1);

    // Member 0 now votes for an activation in every batch, and member 1 still has its version.
    group.set_cascade_state(0..1, Active);
    (group.forced_reporters, group.is_batch_requested) = (Some(MemberSet(0b0111)), true);
    let decision_count = group.decisions.len();
    group.run_until(|group| group.decisions.len() > decision_count + 3);
    group.is_batch_requested = false;
    assert!(group.decisions[decision_count..].iter().all(|item| !item.ledger.stage.is_active()));
    assert_eq!(count_block_acknowledgements(&mut group), 0);
}

#[test]
fn drained_cascade_is_drained_again_within_two_epochs_of_a_new_version() {
    let mut group = Group::new(19, build_parameters());
    group.set_cascade_state(0..MEMBER_COUNT, Draining);
    group.run_for_ms(75_000);
    let (epoch, drained_batch) =
        (group.get_open_position().epoch, group.get_status(1).drained_batch);
    group.set_cascade_state(0..0, Standby);
    group.set_cascade_state(0..MEMBER_COUNT, Draining);
    group.run_step();
    assert!(!is_quorum_drained(&group));
    group.run_for_ms(15_000);
    assert!(is_quorum_drained(&group));
    assert_eq!(group.get_open_position().epoch, epoch.next().next());
    assert_eq!(group.get_status(1).drained_batch, drained_batch);
}

#[test]
fn version_and_restart_do_not_raise_the_drained_batch() {
    let mut group = Group::new(19, build_parameters());
    group.set_cascade_state(0..MEMBER_COUNT, Draining);
    group.run_for_ms(75_000);
    let drained_batch = group.get_status(1).drained_batch.unwrap();
    group.set_cascade_state(0..0, Standby);
    group.set_cascade_state(0..MEMBER_COUNT, Draining);
    group.run_for_ms(15_000);
    group.restart_member(1);
    group.run_until(|group| group.get_status(1).is_drained);
    let restarted_batch = group.get_status(1).drained_batch.unwrap();
    assert_eq!(restarted_batch, drained_batch, "the removal waits for a later batch");
}

#[test]
fn stored_drained_batch_does_not_outlast_an_activation_or_an_old_disk() {
    let mut group = Group::new(23, build_short_epoch_parameters());
    group.set_cascade_state(0..MEMBER_COUNT, Draining);
    group.run_until(is_quorum_drained);
    let old_disk = group.nodes[3].disk.clone();
    group.set_cascade_state(0..MEMBER_COUNT, Active);
    group.run_until(|group| group.get_status(0).refusal.is_none());
    let submission = group.submit_new_packet(0);
    group.run_until(|group| group.is_saved(submission));
    group.set_cascade_state(0..MEMBER_COUNT, Draining);
    group.restart_members(0..MEMBER_COUNT);
    assert!((0..MEMBER_COUNT).all(|index| group.get_status(index).drained_batch.is_none()));
    group.run_until(is_quorum_drained);
    let batch = group.find_batches(submission).pop_last().unwrap();
    assert!((1..MEMBER_COUNT).all(|index| group.get_status(index).drained_batch > Some(batch)));

    group.wipe_member(3);
    group.nodes[3].disk = old_disk;
    group.restart_member(3);
    group.is_batch_requested = true;
    group.run_until(|group| {
        let drained_batch = group.get_status(3).drained_batch;
        assert!(drained_batch.is_none_or(|drained_batch| drained_batch > batch));
        drained_batch.is_some()
    });
}

#[test]
fn member_has_not_drained_while_a_gateway_withholds_a_certificate_of_the_open_epoch() {
    let mut group = Group::new(8, build_short_epoch_parameters());
    group.link_filter =
        Box::new(|_, _, message| !matches!(message, Message::RequestReceipts { .. }));
    group.submit_new_packet(0);
    group.run_for_ms(1000);
    group.set_cascade_state(1..MEMBER_COUNT, Draining);
    group.restart_members(0..MEMBER_COUNT);
    group.crash_member(0);
    group.run_until(is_quorum_drained);
    assert_eq!(group.get_open_position().epoch, Epoch(2));
}

#[test]
fn draining_cascade_closes_its_epoch_and_stays_idle() {
    let mut group = Group::new(6, build_short_epoch_parameters());
    let saved = group.submit_new_packet(0);
    group.run_until(|group| group.is_saved(saved));
    group.set_cascade_state(0..MEMBER_COUNT, Draining);
    group.run_for_ms(60_000);
    assert_eq!(group.get_status(0).refusal.unwrap().reason, RefusalReason::Inactive);
    assert_eq!((group.get_open_position().epoch, group.decisions.len()), (Epoch(2), 4));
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
        for epoch in [Epoch(1), Epoch(2)] {
            let mut group = Group::new(9, build_short_epoch_parameters());
            group.set_cascade_state(1..MEMBER_COUNT, state);
            group.run_until(|group| group.get_open_position().epoch == epoch);
            let expected_count = if state == Active { 3 } else { 0 };
            assert_eq!(count_block_acknowledgements(&mut group), expected_count);
        }
    }
}

#[test]
fn members_without_the_version_follow_a_decided_deactivation() {
    let mut group = Group::new(11, build_parameters());
    group.set_cascade_state(0..2, Draining);
    group.forced_reporters = Some(MemberSet(0b0111));
    group.run_until(|group| group.get_open_position().epoch == Epoch(1));
    assert_eq!(count_block_acknowledgements(&mut group), 0);
    assert_eq!(group.get_status(3).refusal.unwrap().reason, RefusalReason::Inactive);
}

#[test]
fn packets_in_flight_at_the_deactivation_are_saved_or_excluded() {
    for (state, is_retiring) in [(Standby, false), (Draining, false), (Draining, true)] {
        let mut group = Group::new(10, build_parameters());
        // An immediate retirement answers `EpochClosed` before the last receipt shares arrive.
        group.is_retiring = is_retiring;
        group.set_cascade_state(0..MEMBER_COUNT, state);
        while group.get_open_position().epoch == Epoch(0) {
            let packet = group.generate_packet(Epoch(0));
            group.submit_packet(group.submissions.len() % MEMBER_COUNT, Epoch(0), packet);
            group.run_for_ms(30);
        }
        group.verify_promises();
        let (saved, excluded): (Vec<_>, Vec<_>) =
            (0..group.submissions.len()).partition(|&index| group.is_saved(index));
        assert!(!saved.is_empty() && !excluded.is_empty());
        for index in excluded {
            assert_eq!(group.get_response(index), Some(&SubmitResponse::EpochClosed));
            assert!(group.find_batches(index).len() <= usize::from(is_retiring));
        }
    }
}

#[test]
fn packets_and_queries_start_no_batch_in_an_inactive_cascade() {
    for state in [Draining, Standby] {
        let mut group = Group::new(13, build_parameters());
        group.set_cascade_state(0..MEMBER_COUNT, state);
        group.run_for_ms(75_000);
        let batch_count = group.decisions.len();
        assert_eq!(count_block_acknowledgements(&mut group), 0);
        for step in 0..120 {
            let submission = group.submit_new_packet(step % MEMBER_COUNT);
            group.query_inclusion(submission);
            group.run_for_ms(1000);
            assert_eq!(is_quorum_drained(&group), state == Draining);
        }
        assert_eq!(group.decisions.len(), batch_count);
    }
}

#[test]
fn epoch_ends_for_deactivations_are_rate_limited() {
    let mut group = Group::new(12, build_parameters());
    for state in [Standby, Active].into_iter().cycle().take(12) {
        group.set_cascade_state(0..MEMBER_COUNT, state);
        group.run_for_ms(10_000);
    }
    assert_eq!(group.get_open_position().epoch, Epoch(4));
}

#[test]
fn group_that_restarts_with_a_draining_directory_closes_an_epoch_with_packets() {
    // Earlier builds wrote no `ActiveVersion` record.
    for has_record in [true, false] {
        let mut group = Group::new(14, build_parameters());
        if !has_record {
            group.nodes.iter_mut().for_each(|node| Key::ActiveVersion.delete(&mut node.context));
        }
        let submission = group.submit_new_packet(0);
        group.run_until(|group| group.is_saved(submission));
        group.set_cascade_state(0..MEMBER_COUNT, Draining);
        group.restart_members(0..MEMBER_COUNT);
        assert!(!is_quorum_drained(&group));
        group.verify_promises();
        assert!(group.get_open_position().epoch > Epoch(0));
        group.run_for_ms(63_000);
        assert_eq!(group.get_open_position().epoch, Epoch(2));
        assert!(is_quorum_drained(&group));
    }
}

#[test]
fn member_that_missed_the_reactivation_delays_no_receipt() {
    let mut group = Group::new(15, build_parameters());
    group.set_cascade_state(0..MEMBER_COUNT, Draining);
    group.run_for_ms(75_000);
    assert!(is_quorum_drained(&group));
    group.set_cascade_state(0..3, Active);
    group.run_step();
    assert!((0..3).all(|index| !group.get_status(index).is_drained));
    group.run_for_ms(1000);
    let submission = group.submit_new_packet(0);
    group.verify_promises();
    assert!(group.is_saved(submission));

    group.crash_member(1);
    let submission = group.submit_new_packet(0);
    group.run_for_ms(1000);
    assert!(group.is_saved(submission));
    group.set_cascade_state(3..4, Active);
    group.verify_promises();
    assert_eq!(group.get_open_position().epoch, Epoch(2));
}

#[test]
fn feigned_recovery_does_not_delay_a_deactivation() {
    let mut group = Group::new(20, build_parameters());
    group.is_batch_requested = true;
    group.run_for_ms(120_000);
    group.set_cascade_state(0..MEMBER_COUNT, Standby);
    group.run_for_ms(20_000);
    assert_eq!(group.get_status(1).refusal.unwrap().reason, RefusalReason::Inactive);
    assert_eq!(count_block_acknowledgements(&mut group), 0);
}

#[test]
fn no_member_signs_the_opening_of_an_inactive_epoch_or_drains_without_the_delay() {
    let mut group = Group::new(22, build_parameters());
    group.set_cascade_state(0..MEMBER_COUNT, Draining);
    for _ in 0..6000 {
        group.run_step();
        assert!(group.nodes.iter().all(|node| node.entry.get_opening_epoch() <= Some(Epoch(0))));
        assert!(!group.get_status(1).is_drained);
    }
    group.run_until(is_quorum_drained);
}

#[test]
fn member_that_followed_its_peers_drains_only_after_the_batch_of_its_last_tip() {
    let mut group = Group::new(17, build_parameters());
    group.set_cascade_state(0..MEMBER_COUNT, Draining);
    group.run_for_ms(75_000);
    group.set_cascade_state(0..3, Active);
    group.run_for_ms(1000);
    group.crash_member(1);
    let submission = group.submit_new_packet(0);
    group.run_until(|group| group.is_saved(submission));
    // Member 3 never gets the version of the activation.
    group.set_cascade_state(0..MEMBER_COUNT, Draining);
    group.restart_members(0..MEMBER_COUNT);
    // A member is not drained for a minute after it leaves service.
    group.run_for_ms(60_000);
    group.run_until(|group| group.get_status(3).is_drained);
    assert_eq!(group.find_batches(submission).len(), 1);
    assert_eq!(count_block_acknowledgements(&mut group), 0);
}

#[test]
fn cascade_drains_after_more_than_f_members_stated_a_false_activation() {
    let mut group = Group::new(18, build_short_epoch_parameters());
    let set_statements = |group: &mut Group, version| {
        for node in &mut group.nodes[..2] {
            let activity = &mut node.entry.activity;
            (activity.activation_version, activity.active_version) = (version, Some(version));
        }
    };
    set_statements(&mut group, u64::MAX);
    group.run_step();
    set_statements(&mut group, 1);
    group.set_cascade_state(0..0, Standby);
    group.set_cascade_state(0..MEMBER_COUNT, Draining);
    group.run_until(is_quorum_drained);
}
