use std::time::Duration;

use super::group::{Group, MEMBER_COUNT, build_parameters, build_short_epoch_parameters};
use crate::api::{RefusalReason, SubmitResponse};
use crate::directory::Parameters;
use crate::entry::Message;
use crate::ids::{Epoch, MemberIndex, MemberSet};

#[test]
fn idle_epoch_ends_after_two_batches() {
    let mut group = Group::new(1, build_short_epoch_parameters());
    group.run_until(|group| group.get_open_position().epoch == Epoch(1));
    let flags: Vec<_> = group.decisions.iter().map(|item| item.position.is_last_of_epoch).collect();
    assert_eq!(flags, [false, true]);
}

#[test]
fn epoch_change_refuses_no_packet_that_is_one_second_in_flight() {
    let mut group = Group::new(2, build_short_epoch_parameters());
    let mut advertised_epochs = Vec::new();
    for step in 0..3000_usize {
        advertised_epochs.push(group.get_status(0).submission_epoch.unwrap());
        if step % 5 == 0 {
            let epoch = advertised_epochs[step.saturating_sub(100)];
            let packet = group.generate_packet(epoch);
            group.submit_packet(step % MEMBER_COUNT, epoch, packet);
        }
        group.run_step();
    }
    group.verify_promises();
    assert!(advertised_epochs.last() >= Some(&Epoch(2)));
    for (index, submission) in group.submissions.iter().enumerate() {
        assert!(group.is_saved(index), "submission {index} got {:?}", submission.response);
        let latency = submission.response.as_ref().unwrap().0.since(submission.submitted_at);
        assert!(latency < Duration::from_secs(3), "the receipt took {latency:?}");
    }
}

#[test]
fn block_certified_after_the_last_reports_gets_no_receipt_even_after_restarts() {
    let mut group = Group::new(3, build_short_epoch_parameters());
    group.run_until(|group| group.get_status(1).submission_epoch == Some(Epoch(1)));
    group.run_for_ms(1_450);
    // Members 1 to 3 acknowledge the block, report, restart, and only then see its certificate.
    group.link_filter =
        Box::new(|_, _, message| !matches!(message, Message::RequestReceipts { .. }));
    let packet = group.generate_packet(Epoch(0));
    let submission = group.submit_packet(0, Epoch(0), packet);
    group.forced_reporters = Some(MemberSet(0b1110));
    group.run_until(|group| group.reports.len() == MEMBER_COUNT);
    group.link_filter = Box::new(|_, _, _| true);
    for index in 1..MEMBER_COUNT {
        group.crash_member(index);
        group.restart_member(index);
    }
    group.verify_promises();
    assert!(group.find_batches(submission).is_empty());
    assert_eq!(group.get_response(submission), Some(&SubmitResponse::EpochClosed));
}

#[test]
fn last_report_answers_only_the_uncertified_packets_before_the_decision() {
    let mut group = Group::new(3, build_short_epoch_parameters());
    group.run_until(|group| group.get_status(1).submission_epoch == Some(Epoch(1)));
    group.forced_reporters = Some(MemberSet::EMPTY);
    group.link_filter = Box::new(|_, to, message| {
        !matches!(
            (to, message),
            (0, Message::AcknowledgeBlock { .. }) | (1, Message::ReceiptShare { .. })
        )
    });
    let [uncertified, certified] = [0, 1].map(|gateway| {
        let packet = group.generate_packet(Epoch(0));
        group.submit_packet(gateway, Epoch(0), packet)
    });
    group.run_until(|group| group.reports.len() == MEMBER_COUNT);
    assert_eq!(group.get_response(uncertified), Some(&SubmitResponse::EpochClosed));
    assert_eq!(group.get_response(certified), None);
    group.link_filter = Box::new(|_, _, _| true);
    group.forced_reporters = None;
    group.reconnect_member(0);
    group.reconnect_member(1);
    group.verify_promises();
    assert!(group.is_saved(certified) && group.find_batches(uncertified).is_empty());
}

#[test]
fn wiped_member_signs_for_lanes_only_in_a_later_epoch() {
    let mut group = Group::new(4, build_parameters());
    group.submit_new_packet(0);
    group.run_until(|group| group.is_saved(0));
    group.wipe_member(3);
    group.restart_member(3);
    group.link_filter = Box::new(|from, _, message| match message {
        Message::AcknowledgeBlock { epoch, .. } | Message::ReceiptShare { epoch, .. } => {
            assert!(from != 3 || *epoch > Epoch(0), "the wiped member signed in epoch 0");
            true
        }
        _ => true,
    });
    group.submit_new_packet(0);
    assert_eq!(group.get_status(3).refusal.unwrap().reason, RefusalReason::NotReady);
    group.is_batch_requested = true;
    group.run_until(|group| !group.get_status(3).is_abstaining);
    group.is_batch_requested = false;
    group.crash_member(1);
    let submission = group.submit_new_packet(3);
    group.verify_promises();
    assert!(group.is_saved(submission));
}

#[test]
fn early_epoch_ends_are_rate_limited() {
    let mut group = Group::new(5, build_parameters());
    group.is_batch_requested = true;
    group.run_for_ms(120_000);
    assert_eq!(group.get_open_position().epoch, Epoch(4));
}

/// Runs only the epoch timers, with one batch every 5 s, and returns the number of epochs that end
/// early in the second half of 20 epoch durations. `get_requester` gets the elapsed epoch durations.
fn count_early_ends(get_requester: fn(u64) -> MemberIndex) -> u32 {
    let mut group = Group::new(6, build_parameters());
    let epoch_seconds = u64::from(build_parameters().epoch_seconds);
    let (mut early_end_count, mut opening_seconds) = (0, 0);
    for seconds in (0..20 * epoch_seconds).step_by(5) {
        group.nodes.iter_mut().for_each(|node| node.context.now.0 = Duration::from_secs(seconds));
        let votes = Vec::from_iter((0..MEMBER_COUNT).map(|index| {
            let has_started = seconds >= index as u64 * epoch_seconds / MEMBER_COUNT as u64;
            group.is_epoch_end_due(
                index,
                has_started.then(|| get_requester(seconds / epoch_seconds)),
            )
        }));
        // Once the allowances have different phases, f cheaters add their votes to any other.
        let is_end = seconds >= epoch_seconds && votes.contains(&true);
        if is_end {
            let duration = seconds - std::mem::replace(&mut opening_seconds, seconds);
            early_end_count += u32::from(duration < epoch_seconds && seconds >= 10 * epoch_seconds);
        }
        for node in &mut group.nodes {
            node.entry.epoch_timer.handle_batch_opened(&node.context, is_end, 0);
        }
    }
    early_end_count
}

#[test]
fn requests_to_one_member_after_another_do_not_multiply_early_ends() {
    let count = count_early_ends(|duration_count| MemberIndex((duration_count % 7) as u8));
    assert!(count <= 11, "{count} epochs ended early in 10 epoch durations");
}

#[test]
fn member_that_claims_to_recover_for_ever_stops_shortening_epochs() {
    assert_eq!(count_early_ends(|_| MemberIndex(3)), 0);
}

/// Restarts one member every 4 s for 60 s, in epochs of 30 s.
fn expect_epoch_end_despite_restarts(has_packets: bool) {
    let mut group = Group::new(21, Parameters { epoch_seconds: 30, ..Parameters::default() });
    for index in 0..15 {
        group.crash_member(index % MEMBER_COUNT);
        group.restart_member(index % MEMBER_COUNT);
        for _ in 0..4 {
            if has_packets {
                group.submit_new_packet(index % MEMBER_COUNT);
            }
            group.run_for_ms(1000);
        }
    }
    assert!(group.get_open_position().epoch > Epoch(0), "the epoch has not ended");
}

#[test]
fn epoch_ends_while_members_restart_in_turn() {
    expect_epoch_end_despite_restarts(true);
}

#[test]
fn idle_epoch_ends_while_members_restart_in_turn() {
    expect_epoch_end_despite_restarts(false);
}

#[test]
#[should_panic(expected = "the epoch has not ended")]
fn known_issue_idle_epoch_does_not_end_while_members_restart_within_seconds() {
    let mut group = Group::new(21, Parameters { epoch_seconds: 30, ..Parameters::default() });
    for _ in 0..8 {
        group.restart_members(0..MEMBER_COUNT);
        group.run_for_ms(8000);
    }
    assert!(group.get_open_position().epoch > Epoch(0), "the epoch has not ended");
}

#[test]
fn restarts_end_no_epoch_early() {
    let mut group = Group::new(24, Parameters { epoch_seconds: 30, ..Parameters::default() });
    let (mut epoch, mut opened_second) = (Epoch(0), 0);
    for second in 0..150 {
        if second % 12 == 0 {
            group.restart_members(0..MEMBER_COUNT);
        }
        group.run_for_ms(1000);
        if group.get_open_position().epoch != epoch {
            assert!(second - opened_second >= 30, "{epoch:?} ended at {second} s");
            (epoch, opened_second) = (epoch.next(), second);
        }
    }
    assert!(epoch >= Epoch(2), "{epoch:?}");
}
