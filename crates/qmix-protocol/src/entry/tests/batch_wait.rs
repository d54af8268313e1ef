//! Member 0 cheats, and tries to get a victim's packet into a batch with few other senders.

use super::group::{Group, MEMBER_COUNT, build_parameters};
use crate::api::RefusalReason;
use crate::directory::CascadeState::{Active, Draining, Standby};
use crate::directory::Parameters;
use crate::entry::Message;
use crate::ids::{BatchNumber, Epoch};

const SENDER_INTERVAL_MS: u64 = 200;
/// The senders of `max_batch_wait_ms`, less those whose blocks are not certified yet.
const MIN_SENDER_COUNT: usize = 12;

fn build_group(epoch_seconds: u32) -> Group {
    Group::new(1, Parameters { min_batch_size: 100, epoch_seconds, ..build_parameters() })
}

/// Each sender posts to an honest gateway that passes the health check, if there is one.
fn run_senders_until(group: &mut Group, is_done: impl Fn(&Group) -> bool) {
    for sender in 0..300 {
        if is_done(group) {
            return;
        }
        let mut gateways = (1..MEMBER_COUNT).cycle().skip(sender).take(MEMBER_COUNT - 1);
        if let Some(gateway) = gateways.find(|&index| group.get_status(index).refusal.is_none()) {
            group.submit_new_packet(gateway);
        }
        group.run_for_ms(SENDER_INTERVAL_MS);
    }
    panic!("the condition is false after 300 senders");
}

fn run_senders_until_batch(group: &mut Group, batch: u64) {
    run_senders_until(group, |group| group.get_open_position().number >= BatchNumber(batch));
}

/// Returns the batch of `victim`.
fn assert_enough_senders(group: &mut Group, victim: usize) -> BatchNumber {
    group.verify_promises();
    let batches = group.find_batches(victim);
    let sender_count = (0..group.submissions.len())
        .filter(|&index| index != victim && group.find_batches(index) == batches)
        .count();
    assert!(sender_count >= MIN_SENDER_COUNT, "{batches:?} has {sender_count} other senders");
    *batches.first().expect("the victim's packet is in a batch")
}

/// Certifies a packet of the victim, and pauses its gateway before a peer has the certificate.
fn withhold_certificate(group: &mut Group) -> usize {
    group.link_filter = Box::new(|from, _, message| {
        from != 0 || !matches!(message, Message::RequestReceipts { .. })
    });
    let victim = group.submit_new_packet(0);
    group.run_for_ms(600);
    (group.nodes[0].is_running, group.is_retiring) = (false, false);
    victim
}

/// Releases the certificate of `victim` in `batch`, and checks that batch's senders.
fn release_certificate(group: &mut Group, victim: usize, batch: u64) {
    run_senders_until_batch(group, batch);
    group.link_filter = Box::new(|_, _, _| true);
    group.nodes[0].is_running = true;
    group.reconnect_member(0);
    run_senders_until_batch(group, batch + 1);
    assert_eq!(assert_enough_senders(group, victim), BatchNumber(batch));
}

fn find_last_batch(group: &Group) -> Option<u64> {
    let mut positions = group.decisions.iter().map(|decision| decision.position);
    positions.find(|position| position.is_last_of_epoch).map(|position| position.number.0)
}

/// Open pages miss shorter batches, and longer ones are late. Release 0.3 stored these parameters.
#[test]
fn batches_are_3500_ms_apart_at_every_load() {
    for min_batch_size in [1, 1000] {
        let (max_batch_wait_ms, min_batch_interval_ms) = (5000, 1500);
        let parameters = Parameters {
            min_batch_size,
            max_batch_wait_ms,
            min_batch_interval_ms,
            ..build_parameters()
        };
        let mut group = Group::new(1, parameters);
        run_senders_until_batch(&mut group, 2);
        let start_time = group.now;
        run_senders_until_batch(&mut group, 12);
        let duration = group.now.since(start_time);
        assert!((35_000..36_000).contains(&duration.as_millis()), "10 batches took {duration:?}");
    }
}

#[test]
fn withheld_certificate_gets_a_full_batch_at_an_epoch_change() {
    for batch in [3, 2] {
        let mut group = build_group(5);
        let victim = withhold_certificate(&mut group);
        release_certificate(&mut group, victim, batch);
        assert_eq!(find_last_batch(&group), Some(3));
    }
}

#[test]
fn withheld_certificate_gets_a_full_batch_at_a_deactivation() {
    for (state, batch) in [(Standby, 3), (Standby, 2), (Draining, 3), (Draining, 2)] {
        let mut group = build_group(600);
        let victim = withhold_certificate(&mut group);
        run_senders_until_batch(&mut group, 2);
        group.set_cascade_state(1..MEMBER_COUNT, state);
        release_certificate(&mut group, victim, batch);
        assert_eq!(find_last_batch(&group), Some(3));
    }
}

#[test]
fn restart_does_not_shorten_the_last_batch_of_a_deactivated_cascade() {
    let mut group = build_group(600);
    let victim = withhold_certificate(&mut group);
    group.set_cascade_state(1..MEMBER_COUNT, Draining);
    run_senders_until_batch(&mut group, 2);
    group.restart_members(1..MEMBER_COUNT);
    release_certificate(&mut group, victim, 2);
    assert_eq!(find_last_batch(&group), Some(2));
}

#[test]
fn byzantine_member_cannot_choose_the_senders_while_only_some_members_have_the_version() {
    let mut group = build_group(600);
    group.set_cascade_state(3..MEMBER_COUNT, Draining);
    group.link_filter = Box::new(|from, _, message| {
        from != 0 || !matches!(message, Message::AcknowledgeBlock { .. })
    });
    let victim = group.submit_new_packet(0);
    run_senders_until_batch(&mut group, 2);
    assert_enough_senders(&mut group, victim);
}

#[test]
fn byzantine_member_cannot_choose_the_senders_while_one_member_lacks_an_activation() {
    let mut group = build_group(8);
    group.set_cascade_state(0..MEMBER_COUNT, Standby);
    group.run_until(|group| group.get_open_position().epoch == Epoch(2));
    assert_enough_senders_without_member_3(group);
}

#[test]
fn byzantine_member_cannot_choose_the_senders_at_the_first_activation_of_a_new_cascade() {
    let mut group = build_group(600);
    group.set_cascade_state(0..MEMBER_COUNT, Standby);
    group.nodes.iter_mut().for_each(|node| node.disk = Default::default());
    group.restart_members(0..MEMBER_COUNT);
    group.run_until(|group| {
        group.get_status(1).refusal.is_some_and(|refusal| refusal.reason == RefusalReason::Inactive)
    });
    assert_enough_senders_without_member_3(group);
}

fn build_drained_group() -> Group {
    let mut group = build_group(8);
    group.set_cascade_state(0..MEMBER_COUNT, Draining);
    group.run_until(|group| group.get_status(3).is_drained);
    group
}

#[test]
fn byzantine_member_cannot_choose_the_senders_while_a_drained_member_lacks_an_activation() {
    for false_version in [0, u64::MAX] {
        let mut group = build_drained_group();
        group.false_activation_version = Some(false_version);
        assert_enough_senders_without_member_3(group);
    }
}

#[test]
fn member_that_follows_a_false_statement_makes_the_other_drained_members_follow() {
    let mut group = build_drained_group();
    group.set_cascade_state(0..2, Active);
    // Only member 2 gets the statement of member 0.
    group.nodes[3].is_running = false;
    group.run_for_ms(100);
    (group.false_activation_version, group.nodes[3].is_running) = (Some(0), true);
    group.run_for_ms(100);
    assert!(group.nodes.iter().all(|node| node.entry.activity.is_in_service()));
}

/// Member 0 states a version between those of members 2 and 3, which only member 2 follows.
#[test]
fn byzantine_member_cannot_choose_the_senders_if_drained_members_have_different_versions() {
    let mut group = build_drained_group();
    group.set_cascade_state(0..0, Standby);
    group.set_cascade_state(3..4, Draining);
    group.false_activation_version = Some(group.nodes[3].context.config.directory.version);
    group.set_cascade_state(0..2, Active);
    assert_enough_senders_once_active(group);
}

#[test]
fn byzantine_member_cannot_choose_the_senders_while_one_member_has_the_next_drain() {
    let mut group = build_drained_group();
    group.set_cascade_state(0..3, Active);
    group.set_cascade_state(3..4, Draining);
    assert_enough_senders_once_active(group);
}

#[test]
fn drained_member_asks_for_the_version_of_a_decided_activation() {
    let mut group = build_drained_group();
    assert!(!group.get_status(3).is_activation_missing);
    group.set_cascade_state(0..3, Active);
    group.run_until(|group| group.get_status(0).refusal.is_none());
    assert!(group.get_status(3).is_activation_missing);
    group.set_cascade_state(3..4, Active);
    group.run_step();
    assert!(!group.get_status(3).is_activation_missing);
}

#[test]
fn member_that_followed_an_activation_follows_the_next_deactivation_and_drains() {
    let mut group = build_group(600);
    group.set_cascade_state(0..MEMBER_COUNT, Standby);
    group.run_until(|group| group.get_open_position().epoch == Epoch(2));
    group.set_cascade_state(0..3, Active);
    run_senders_until(&mut group, |group| group.submissions.len() == 60);
    assert_eq!(group.get_open_position().epoch, Epoch(2));
    group.set_cascade_state(0..MEMBER_COUNT, Draining);
    group.run_for_ms(60_000);
    group.run_until(|group| group.get_status(3).is_drained);
    group.verify_promises();
}

/// Activates the cascade at all members but 3. If that one acknowledges nothing, member 0 decides
/// which blocks are certified.
fn assert_enough_senders_without_member_3(mut group: Group) {
    group.set_cascade_state(0..3, Active);
    assert_enough_senders_once_active(group);
}

fn assert_enough_senders_once_active(mut group: Group) {
    group.run_until(|group| group.get_status(0).refusal.is_none());
    group.link_filter = Box::new(|from, _, message| {
        from != 0 || !matches!(message, Message::AcknowledgeBlock { .. })
    });
    let (victim, batch) = (group.submit_new_packet(0), group.get_open_position().number);
    run_senders_until_batch(&mut group, batch.0 + 1);
    assert_enough_senders(&mut group, victim);
}

#[test]
fn epoch_end_does_not_shorten_the_first_batch_after_an_activation() {
    let mut group = build_group(8);
    group.set_cascade_state(0..MEMBER_COUNT, Standby);
    group.run_until(|group| group.get_open_position().epoch == Epoch(2));
    group.run_for_ms(7800);
    group.set_cascade_state(0..MEMBER_COUNT, Active);
    group.run_until(|group| group.get_status(0).refusal.is_none());
    let (victim, batch) = (group.submit_new_packet(0), group.get_open_position().number);
    run_senders_until_batch(&mut group, batch.0 + 2);
    assert_enough_senders(&mut group, victim);
}

/// Submits a packet every 20 ms at the gateway that `select_gateway` returns for its index, until an
/// epoch has ended. Returns the milliseconds between the last two decisions, and the last batch's packets.
fn measure_last_batch(select_gateway: fn(usize) -> usize) -> (u128, usize) {
    let parameters = Parameters { min_batch_size: 20, epoch_seconds: 5, ..Parameters::default() };
    let (mut group, mut decision_times) = (Group::new(1, parameters), Vec::new());
    while find_last_batch(&group).is_none() {
        group.submit_new_packet(select_gateway(group.submissions.len()));
        group.run_for_ms(20);
        decision_times.resize(group.decisions.len(), group.now);
    }
    group.verify_promises();
    assert!((0..group.submissions.len()).all(|index| group.is_saved(index)));
    let [.., previous_time, last_time] = decision_times[..] else { panic!("only one batch") };
    let last_batch = BatchNumber(decision_times.len() as u64);
    (last_time.since(previous_time).as_millis(), group.nodes[0].inputs[&last_batch].len())
}

#[test]
fn last_batch_under_load_is_half_a_second_late_and_has_half_of_the_senders() {
    let (interval_ms, sender_count) = measure_last_batch(|index| index % MEMBER_COUNT);
    assert!(interval_ms <= 4100, "the last batch came after {interval_ms} ms");
    assert!(sender_count >= 3500 / 20 / 2, "the last batch has {sender_count} senders");
}

#[test]
fn flooding_lane_does_not_shorten_the_last_batch() {
    // Member 0 fills the batches, and each other gateway gets a packet every 600 ms.
    let select_gateway = |index| if index % 10 == 0 { 1 + index / 10 % 3 } else { 0 };
    let (interval_ms, _) = measure_last_batch(select_gateway);
    assert!(interval_ms >= 5200, "the last batch came after {interval_ms} ms");
}
