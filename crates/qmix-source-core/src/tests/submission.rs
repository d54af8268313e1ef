//! One tip, from the health check to the receipt. An honest group's health check passes at 302 ms:
//! three round trips, one of them within the group, and the verification of the keys.

use std::time::Duration;

use qmix_crypto::TipId;
use qmix_protocol::CascadeId;
use qmix_protocol::api::Receipt;

use super::driver::{Driver, Step, to_time};
use super::group::{Behavior, FalseProof, MAILBOX};
use crate::{
    ContentKind, EntryUse, EpochEvidence, Event, InputError, RefusalError, Saved, SendError,
    Submission, Tip,
};

type SendDriver = Driver<Result<Saved, SendError>>;

fn start_tip(seed: u64, faults: &[Behavior], mailbox: &str) -> SendDriver {
    let mut driver = Driver::new(seed, faults);
    let tip = Tip::from_parts(TipId([1; 16]), mailbox.into(), b"The ledger is false.".into());
    start_entry(&mut driver, Submission::from_tip(tip.unwrap()), EntryUse::New);
    driver
}

fn start_entry(driver: &mut SendDriver, submission: Submission, entry_use: EntryUse) {
    let rng = driver.create_rng();
    driver.add_task(driver.source.start_entry(rng, submission, true, entry_use));
}

fn list_connection_times(driver: &SendDriver) -> Vec<u128> {
    driver.list_times(|step| matches!(step, Step::Connect(_)))
}

/// Leaves the driver at a time when the packet is stored, and not yet posted.
fn run_until_stored(driver: &mut SendDriver) {
    assert!(driver.run_until(to_time(350)).is_none());
    assert_eq!((driver.read_entries(driver.now).len(), driver.list_post_times().len()), (1, 0));
}

#[test]
fn tip_takes_one_connection_and_one_post_and_is_reported_before_its_removal() {
    let mut driver = start_tip(0, &[], MAILBOX);
    let saved = driver.finish_task().unwrap();
    assert_eq!((list_connection_times(&driver), driver.list_post_times()), (vec![0], vec![402]));
    assert_eq!(driver.group.included, [saved.packet]);
    assert!(matches!(driver.trace[..], [.., (_, Step::Report), (_, Step::Remove)]));
}

#[test]
fn equal_seeds_give_equal_steps_and_packets() {
    let [first, second, other] = [1, 1, 2].map(|seed| {
        let mut driver = start_tip(seed, &[Behavior::Censor, Behavior::Silent], MAILBOX);
        driver.finish_task().unwrap();
        driver.trace
    });
    assert!(first == second && first != other);
}

#[test]
fn packet_is_durable_before_its_post_whose_time_hides_the_disk_s() {
    for (store_ms, expected_post_ms) in [(1, 402), (97, 402), (99, 502), (950, 1302)] {
        let mut driver = start_tip(0, &[], MAILBOX);
        driver.store_duration = Some(Duration::from_millis(store_ms));
        let saved = driver.finish_task().unwrap();
        assert_eq!(driver.list_post_times(), [u128::from(expected_post_ms)]);
        assert_eq!(
            driver.read_entries(to_time(expected_post_ms))[0].get_packet(),
            Some(&saved.packet)
        );
    }
}

#[test]
fn packet_that_cannot_be_stored_is_not_posted() {
    let mut driver = start_tip(0, &[], MAILBOX);
    driver.store_duration = None;
    assert!(matches!(driver.finish_task(), Err(SendError::Outbox(_))));
    assert!(driver.list_post_times().is_empty() && !driver.source.has_posted());
}

#[test]
fn silent_members_cost_one_hedge_delay() {
    let mut driver = start_tip(0, &[Behavior::Silent; 2], MAILBOX);
    driver.finish_task().unwrap();
    assert_eq!(list_connection_times(&driver), [0, 1500, 1500]);
    assert_eq!(driver.list_post_times(), [1902]);
}

#[test]
fn no_false_proof_makes_a_source_build_a_packet_for_a_closed_epoch() {
    use FalseProof::*;
    for defect in [Replayed, TooFewSigners, ForgedSignature, AlteredStatus] {
        let mut driver = start_tip(0, &[Behavior::OfferClosedEpoch(defect)], MAILBOX);
        let saved = driver.finish_task().unwrap();
        assert_eq!(driver.list_distinct_packets(), [saved.packet], "{defect:?}");
        assert!(
            driver.list_post_times()[0] < 750,
            "{defect:?} has cost more than one health check"
        );
    }
}

#[test]
fn three_members_are_asked_if_none_sends_a_status() {
    let mut driver = start_tip(0, &[Behavior::OmitStatus; 7], MAILBOX);
    driver.finish_task().unwrap();
    assert_eq!(list_connection_times(&driver), [0, 302, 302]);
    assert_eq!(driver.list_post_times(), [702]);
}

#[test]
fn refusal_of_a_cascade_takes_three_connections() {
    let mut driver = start_tip(0, &[Behavior::Overloaded; 7], MAILBOX);
    driver.finish_task().unwrap();
    assert_eq!(list_connection_times(&driver)[..4], [0, 300, 600, 900]);
}

#[test]
fn censored_packet_goes_to_two_more_members_when_the_budget_ends() {
    for seed in 0..10 {
        let mut driver = start_tip(seed, &[Behavior::Censor; 2], MAILBOX);
        driver.finish_task().unwrap();
        assert_eq!(list_connection_times(&driver), [0, 3200, 3200]);
        assert_eq!(driver.list_post_times(), [402, 3400, 3400]);
        assert_eq!(driver.list_distinct_packets().len(), 1);
    }
}

#[test]
fn member_that_has_refused_does_not_narrow_the_hedge() {
    let faults = [Behavior::Overloaded, Behavior::Censor, Behavior::Censor];
    let mut driver = start_tip(0, &faults, MAILBOX);
    driver.finish_task().unwrap();
    assert_eq!(driver.list_post_times(), [702, 3900, 3900]);
}

#[test]
fn two_silent_members_do_not_delay_a_replacement() {
    let mut driver = Driver::new(0, &[Behavior::Silent; 2]);
    let rng = driver.create_rng();
    driver.add_task(driver.source.start_health_check(rng, CascadeId(0), EpochEvidence::FastVotes));
    driver.finish_task().unwrap();
    assert_eq!(driver.now, to_time(202));
}

#[test]
fn slow_group_gets_a_further_post_only_every_12_seconds() {
    let mut driver = start_tip(0, &[Behavior::Censor; 7], MAILBOX);
    assert!(driver.run_until(to_time(20_000)).is_none());
    assert_eq!(driver.list_post_times(), [402, 3400, 3400, 15_400]);
}

#[test]
fn excluded_packet_is_replaced_and_the_replacement_goes_to_three_members_at_once() {
    let mut driver = start_tip(0, &[], MAILBOX);
    run_until_stored(&mut driver);
    driver.group.epoch = driver.group.epoch.next();
    driver.group.faults.extend([Behavior::Censor; 2]);
    let saved = driver.finish_task().unwrap();
    let [excluded, replacement] = &driver.list_distinct_packets()[..] else {
        panic!("not 2 packets")
    };
    assert_eq!((excluded.epoch.next(), &saved.packet), (replacement.epoch, replacement));
    let post_times =
        driver.list_times(|step| matches!(step, Step::Post(_, item) if item == replacement));
    assert_eq!(post_times, [post_times[0]; 3]);
    // The posts use the connections of the health check.
    assert!(list_connection_times(&driver).iter().all(|&time| time < post_times[0]));
}

#[test]
fn false_claim_of_a_closed_epoch_delays_no_hedge() {
    let mut driver = start_tip(0, &[Behavior::FalselyExclude, Behavior::Censor], MAILBOX);
    driver.group.default_behavior = Behavior::Censor;
    assert!(driver.run_until(to_time(4000)).is_none());
    assert_eq!(driver.list_post_times(), [402, 702, 3400]);
    // Each of the 7 members gets a query at most every 400 ms.
    let query_count = driver.list_times(|step| matches!(step, Step::Query(_))).len();
    assert!((7..=7 * 9).contains(&query_count), "{query_count} queries");
}

#[test]
fn two_false_exclusions_cause_no_second_packet() {
    let mut driver = start_tip(0, &[Behavior::FalselyExclude; 2], MAILBOX);
    driver.group.default_behavior = Behavior::Censor;
    assert!(driver.run_until(to_time(120_000)).is_none());
    assert!(!driver.list_times(|step| matches!(step, Step::Query(_))).is_empty());
    assert_eq!(driver.read_entries(driver.now).len(), 1);
    driver.group.default_behavior = Behavior::Honest;
    driver.finish_task().unwrap();
    assert_eq!(driver.list_distinct_packets().len(), 1);
}

#[test]
fn run_after_a_crash_settles_the_stored_packet_instead_of_building_another() {
    let mut driver = start_tip(0, &[], MAILBOX);
    assert!(driver.run_until(to_time(450)).is_none());
    driver.drop_task();
    driver.group.epoch = driver.group.epoch.next();
    let stored = driver.read_entries(driver.now).remove(0);
    start_entry(&mut driver, stored, EntryUse::Resumed);
    let saved = driver.finish_task().unwrap();
    assert!(matches!(saved.receipt, Receipt::Decided(_)));
    assert_eq!(driver.list_distinct_packets(), [saved.packet]);
}

#[test]
fn stop_refuses_the_tip_before_its_packet_is_stored_and_keeps_it_afterwards() {
    let mut driver = start_tip(0, &[], MAILBOX);
    assert!(driver.run_until(to_time(250)).is_none());
    driver.send_event(Event::Stop);
    assert!(matches!(driver.finish_task(), Err(SendError::Refused(RefusalError::Stopped))));
    assert!(matches!(driver.trace[..], [.., (_, Step::Remove)]));

    let mut driver = start_tip(0, &[], MAILBOX);
    run_until_stored(&mut driver);
    driver.send_event(Event::Stop);
    let Err(SendError::Pending { packet, .. }) = driver.finish_task() else {
        panic!("not pending")
    };
    assert_eq!(driver.read_entries(driver.now)[0].get_packet(), Some(&packet));
    assert!(driver.list_times(|step| *step == Step::Remove).is_empty());
}

#[test]
fn entry_that_requires_a_proxy_opens_no_connection() {
    let mut driver = start_tip(0, &[], MAILBOX);
    driver.send_event(Event::ProxyRequired);
    assert!(matches!(driver.finish_task(), Err(SendError::ProxyRequired)));
    assert!(list_connection_times(&driver).is_empty());
}

#[test]
fn unknown_recipient_causes_the_same_traffic_with_cover() {
    let [mut known, mut unknown] = [MAILBOX, "other"].map(|mailbox| start_tip(0, &[], mailbox));
    known.finish_task().unwrap();
    let result = unknown.finish_task();
    assert!(matches!(result, Err(SendError::Input(InputError::UnknownMailbox { .. }))));
    assert_eq!(list_connection_times(&known), list_connection_times(&unknown));
    assert_eq!(known.list_post_times(), unknown.list_post_times());
    assert_eq!(unknown.read_entries(to_time(402))[0].kind, ContentKind::Cover);
}

#[test]
fn stamp_is_posted_two_seconds_after_its_challenge_on_any_device() {
    for hashing_ms in [1, 1800] {
        let mut driver = start_tip(0, &[Behavior::Overloaded; 7], MAILBOX);
        driver.hashing_duration = Duration::from_millis(hashing_ms);
        driver.finish_task().unwrap();
        let [request_time] = driver.list_times(|step| *step == Step::Challenge)[..] else {
            panic!("not one challenge")
        };
        assert_eq!(driver.list_post_times(), [request_time + 100 + 2000]);
    }
}

#[test]
fn two_overloaded_members_cause_no_stamp() {
    let mut driver = start_tip(0, &[Behavior::Overloaded; 2], MAILBOX);
    driver.finish_task().unwrap();
    assert!(driver.list_times(|step| *step == Step::Challenge).is_empty());
}
