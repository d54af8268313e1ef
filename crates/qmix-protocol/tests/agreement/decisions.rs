use qmix_protocol::agreement::{Message, Phase, ViewMessage};
use qmix_protocol::driver::Event;
use qmix_protocol::{BatchNumber, MemberIndex, MemberSet};

use crate::group::{Envelope, Group};

fn get_view_message(envelope: &Envelope) -> Option<(u64, &ViewMessage)> {
    match &envelope.message {
        Message::View { view, message, .. } => Some((*view, message)),
        _ => None,
    }
}

fn is_commit(envelope: &Envelope) -> bool {
    matches!(get_view_message(envelope), Some((_, ViewMessage::Vote { phase: Phase::Commit, .. })))
}

#[test]
fn decides_in_view_zero_and_sends_one_value_per_link() {
    let mut group = Group::new(7, 0);
    group.run_for(1.0, |_| false);
    group.batch_count = 3;
    group.run_for(1.0, |_| false);
    group.assert_decided(0..7);
    assert_eq!(group.replicas[3].list_decision_views(), [0, 0, 0]);
    let values = group.delivered.iter().filter(|envelope| {
        matches!(envelope.message, Message::Value { .. } | Message::Decide { value: Some(_), .. })
    });
    // Sending INPUT and DECIDE in full would take two per link and batch.
    assert!(values.count() < 3 * 7 * 6 * 3 / 2);
}

#[test]
fn suspends_two_crashed_leaders() {
    let mut group = Group::new(7, 8);
    group.run_for(5.0, |envelope| envelope.from < 2 || envelope.to < 2);
    group.assert_decided(2..7);
    assert_eq!(group.replicas[2].list_decision_views(), [2, 0, 0, 0, 0, 0, 0, 0]);
    assert_eq!(group.replicas[2].schedule.suspended(), MemberSet(0b11));
}

#[test]
fn timeouts_of_f_members_cause_no_view_change() {
    let mut group = Group::new(7, 3);
    group.replicas[5..].iter_mut().for_each(|item| item.context.config.parameters.delta_ms = 0);
    group.run_for(1.0, |_| false);
    group.assert_decided(0..7);
    let mut messages = group.delivered.iter().filter_map(get_view_message).map(|(_, item)| item);
    assert!(messages.clone().any(|message| matches!(message, ViewMessage::Timeout(_))));
    assert!(!messages.any(|message| matches!(message, ViewMessage::ViewChange { .. })));
}

#[test]
fn decides_in_a_coin_view_if_no_leader_view_succeeds() {
    let mut group = Group::new(4, 1);
    group.run_for(3.0, |envelope| {
        matches!(get_view_message(envelope), Some((0 | 1, ViewMessage::Propose { .. })))
    });
    group.assert_decided(0..4);
    assert!(group.replicas[0].list_decision_views()[0] >= 2);
}

#[test]
fn a_value_that_one_member_decided_survives_a_power_loss_and_a_view_change() {
    let mut group = Group::new(4, 1);
    // Leader 1 has another input than leader 0, which alone learns the decision.
    group.run_for(0.3, |envelope| match &envelope.message {
        Message::Report(_) => (envelope.from, envelope.to) == (0, 1),
        Message::Decide { .. } | Message::Status { .. } => true,
        _ => is_commit(envelope) && envelope.to != 0,
    });
    let decision_counts: Vec<_> = group.replicas.iter().map(|item| item.digests.len()).collect();
    assert_eq!(decision_counts, [1, 0, 0, 0]);
    (1..4).for_each(|index| group.restart_member(index));
    group.run_for(3.0, |envelope| {
        envelope.from == 0 || is_commit(envelope) && get_view_message(envelope).unwrap().0 == 0
    });
    assert_eq!(group.replicas[1].list_decision_views(), [1]);
    group.assert_decided(0..4);
}

#[test]
fn a_member_catches_up_with_an_idle_group() {
    let mut group = Group::new(4, 30);
    group.run_for(2.0, |envelope| envelope.to == 3);
    assert!(group.replicas[3].digests.is_empty());
    let sender = &mut group.replicas[0];
    sender.agreement.handle_connected(&mut sender.context, MemberIndex(3));
    group.run_for(4.0, |_| false);
    group.assert_decided(0..4);
}

#[test]
fn a_member_asks_pruned_peers_again_once_it_has_caught_up() {
    let mut group = Group::new(4, 3);
    group.run_for(2.0, |envelope| envelope.to == 3);
    for replica in &mut group.replicas[1..3] {
        replica.agreement.prune_decisions(&mut replica.context, BatchNumber(2));
    }
    // Members 1 and 2 time out in batch 3, but cannot bring member 3 there.
    group.batch_count = 4;
    group.run_for(3.0, |envelope| {
        envelope.from == 0 && (envelope.to == 3 || !matches!(envelope.message, Message::Report(_)))
    });
    assert!(group.replicas[3].digests.is_empty());
    let sender = &mut group.replicas[0];
    sender.agreement.handle_connected(&mut sender.context, MemberIndex(3));
    group.run_for(5.0, |envelope| {
        let is_replay = matches!(envelope.message, Message::Status { .. } | Message::Decide { .. });
        !is_replay && (envelope.from == 0 || envelope.to == 0)
    });
    group.assert_decided(1..4);
}

#[test]
fn a_member_votes_after_a_checkpoint() {
    let mut group = Group::new(4, 5);
    group.run_for(2.0, |envelope| envelope.to == 3);
    let schedule = group.replicas[0].schedule.clone();
    let lagging = &mut group.replicas[3];
    lagging.agreement.install_checkpoint(&mut lagging.context, BatchNumber(5), schedule);
    assert!(lagging.agreement.is_abstaining());
    group.batch_count = 6;
    group.run_for(4.0, |envelope| envelope.from == 2);
    assert_eq!(group.replicas[3].digests, group.replicas[0].digests[5..]);
    assert_eq!(group.replicas[3].digests.len(), 1);
}

#[test]
fn a_flood_of_status_messages_gets_one_replay() {
    let mut group = Group::new(4, 5);
    group.run_for(2.0, |_| false);
    group.delivered.clear();
    let message =
        Message::Status { open_batch: BatchNumber(0), needs_reply: true, latest_proof: None };
    group.in_flight.extend((0..100).map(|_| Envelope { from: 3, to: 0, message: message.clone() }));
    group.run_for(0.2, |_| false);
    let replies =
        group.delivered.iter().filter(|item| matches!(item.message, Message::Decide { .. }));
    assert_eq!(replies.count(), 5);
}

fn build_invalid_vote() -> Message {
    let (instance, digest) = Default::default();
    let signature = qmix_crypto::Signature([1; 64]);
    let vote = ViewMessage::Vote { phase: Phase::Commit, instance, digest, signature };
    Message::View { batch: BatchNumber(0), view: 0, message: vote }
}

#[test]
fn sender_of_an_invalid_vote_completes_the_quorum_once_it_follows_the_protocol() {
    let mut group = Group::new(4, 1);
    let envelopes = (0..2).map(|to| Envelope { from: 2, to, message: build_invalid_vote() });
    group.in_flight.extend(envelopes);
    group.run_for(10.0, |envelope| envelope.from == 3);
    group.assert_decided(0..3);
}

#[test]
fn the_sender_of_an_invalid_vote_is_reported_once() {
    let mut group = Group::new(4, 0);
    let message = build_invalid_vote();
    group.in_flight.extend((0..10).map(|_| Envelope { from: 3, to: 0, message: message.clone() }));
    group.run_for(0.1, |_| false);
    let reason = "sent an invalid vote for batch 0".to_owned();
    assert_eq!(group.replicas[0].events, [Event::Suspected { member: MemberIndex(3), reason }]);
}

#[test]
fn sender_of_invalid_votes_is_reported_once_per_batch_however_long_that_stays_open() {
    let mut group = Group::new(4, 0);
    for _ in 0..3 {
        group.in_flight.push_back(Envelope { from: 3, to: 0, message: build_invalid_vote() });
        // The sender is ignored for 5 s.
        group.run_for(6.0, |_| false);
    }
    let reason = "sent an invalid vote for batch 0".to_owned();
    assert_eq!(group.replicas[0].events, [Event::Suspected { member: MemberIndex(3), reason }]);
}
