//! A page and a command in a network with a cascade of large packets.

use std::sync::Arc;

use qmix_crypto::{ReplySeed, TipId};
use qmix_protocol::directory::{CascadeState, Directory, Parameters, ReplyCascade};
use qmix_protocol::{CascadeId, Time};

use super::driver::{Driver, Step};
use super::group::{Behavior, Group, MAILBOX, NETWORK};
use super::scheduler::{Page, TIP_ID};
use crate::{
    CoverMode, EntryUse, Job, MAX_TEXT_BYTES, RefusalError, SchedulerEvent, SendError, SourceCore,
    Submission, Thread, Tip, TipState, TracingRisk,
};

const LARGE_POSTED_BYTES: usize = 32_106;

type CommandDriver = Driver<Result<crate::Saved, SendError>>;

/// Adds a last cascade, to which a page at the default interval sends cover every `interval_ms`.
fn add_large_cascade<T>(mut driver: Driver<T>, interval_ms: u32) -> Driver<T> {
    let parameters = Parameters::default().with_large_packets(32 << 10);
    let parameters = Parameters { page_interval_ms: interval_ms, ..parameters };
    let id = CascadeId(1 + driver.other_groups.len() as u32);
    let group = Group::with_parameters(id, &[], parameters);
    update_directory(&mut driver, |directory| {
        directory.cascades.extend(group.directory.cascades.clone());
        directory.reply_cascades = vec![ReplyCascade { id: CascadeId(0), added_version: 1 }];
    });
    driver.other_groups.push(group);
    driver
}

fn update_directory<T>(driver: &mut Driver<T>, update: impl FnOnce(&mut Directory)) {
    update(Arc::make_mut(&mut driver.group.directory));
    driver.source = SourceCore::new(driver.group.directory.clone(), false);
}

fn get_large_group<T>(driver: &mut Driver<T>) -> &mut Group {
    driver.other_groups.last_mut().unwrap()
}

fn open_page() -> Page {
    Page::open_with(add_large_cascade(Driver::new(0, &[]), 120_000), CoverMode::Directory)
}

/// Six of seven cascades are open, and the page interval is 120 s.
fn open_page_in_busy_network() -> Page {
    let mut driver = Driver::with_reserves(0, 7, &[]);
    driver.set_open_set(&[0, 1, 2, 3, 4, 5], Some(120_000));
    let mut page = Page::open_with(add_large_cascade(driver, 90_000), CoverMode::Directory);
    let status = page.core.get_status(page.driver.now);
    assert_eq!(status.large_interval_seconds, Some(90.0 * 96.0 * 7.0));
    page.run_for(5000);
    page
}

fn list_large_post_times(page: &Page) -> Vec<u128> {
    page.driver.list_times(|step| matches!(step, Step::Post(_, packet) if packet.is_large()))
}

fn build_follow_up() -> Option<Thread> {
    Some(Thread::from_seed(ReplySeed::derive("words", NETWORK), true))
}

#[test]
fn longest_text_leaves_at_once_as_one_packet_at_the_longest_interval() {
    let mut page = open_page_in_busy_network();
    let status = page.core.get_status(page.driver.now);
    assert_eq!(status.tracing_risk, Some(TracingRisk::SeveralCascades));
    assert_eq!(status.large_interval_seconds, Some(90.0 * 96.0 * 6.0));
    page.add_tip(MAX_TEXT_BYTES);
    page.run_for(1000);
    assert_eq!(page.get_tip_state(), TipState::Saved);
    assert!(page.core.get_status(page.driver.now).tips[0].is_large);
    page.run_for(300_000);
    let packets = &get_large_group(&mut page.driver).included;
    assert_eq!(Vec::from_iter(packets.iter().map(|item| item.bytes.len())), [LARGE_POSTED_BYTES]);
}

#[test]
fn large_cover_has_exponential_gaps_and_leaves_short_tips_and_slots_unchanged() {
    let driver = add_large_cascade(Driver::new(0, &[]), 1000);
    let mut page = Page::open_with(driver, CoverMode::Directory);
    page.add_tip(2048);
    page.run_for(200_000);
    let status = page.core.get_status(page.driver.now);
    assert_eq!((&status.tips[0].state, status.tips[0].is_large), (&TipState::Saved, false));
    assert!((155..=165).contains(&page.driver.group.included.len()));
    assert!(page.driver.group.included.iter().all(|packet| !packet.is_large()));
    let times = list_large_post_times(&page);
    assert!((160..=240).contains(&times.len()), "{}", times.len());
    // The expected fractions are 22% and 14%.
    let gaps = Vec::from_iter(times.windows(2).map(|pair| pair[1] - pair[0]));
    for count in
        [0..250, 2000..u128::MAX].map(|range| gaps.iter().filter(|gap| range.contains(gap)).count())
    {
        assert!((12..=65).contains(&count), "{gaps:?}");
    }
}

#[test]
fn long_follow_up_leaves_in_parts_while_that_is_safe() {
    let mut page = open_page();
    page.add_thread_tip(5000, build_follow_up());
    page.run_for(60_000);
    let tip = page.core.get_status(page.driver.now).tips.remove(0);
    assert_eq!((tip.state, tip.is_large, tip.progress), (TipState::Saved, false, (2, 3)));
}

#[test]
fn long_follow_up_leaves_as_one_packet_only_after_consent() {
    let mut page = open_page_in_busy_network();
    page.add_thread_tip(5000, build_follow_up());
    page.run_for(300_000);
    assert_eq!(page.get_tip_state(), TipState::Traceable(TracingRisk::SeveralCascades));
    assert!(list_large_post_times(&page).is_empty());
    assert!(page.core.accept_tracing_risk(TIP_ID));
    page.run_for(1000);
    assert_eq!((page.get_tip_state(), list_large_post_times(&page).len()), (TipState::Saved, 1));
}

#[test]
fn refused_tip_leaves_in_parts() {
    let mut page = open_page();
    page.driver.source.stamp_hash_count = 0;
    page = Page::open_with(page.driver, CoverMode::Directory);
    get_large_group(&mut page.driver).default_behavior = Behavior::Overloaded;
    page.add_tip(5000);
    page.run_for(60_000);
    let status = page.core.get_status(page.driver.now);
    assert_eq!((&status.tips[0].state, status.tips[0].progress), (&TipState::Saved, (2, 3)));
    assert!(list_large_post_times(&page).is_empty());
}

#[test]
fn refused_tip_that_is_held_replaces_a_later_cover_packet() {
    let mut driver = add_large_cascade(Driver::new(0, &[]), 500);
    update_directory(&mut driver, |item| item.cascades[0].parameters.page_interval_ms = 25_000);
    driver.source.stamp_hash_count = 0;
    let mut page = Page::open_with(driver, CoverMode::Directory);
    get_large_group(&mut page.driver).default_behavior = Behavior::Overloaded;
    page.add_tip(5000);
    page.run_for(1000);
    assert_eq!(page.get_tip_state(), TipState::Traceable(TracingRisk::LongInterval));
    get_large_group(&mut page.driver).default_behavior = Behavior::Honest;
    page.run_for(100_000);
    let tip = page.core.get_status(page.driver.now).tips.remove(0);
    assert_eq!((tip.state, tip.is_large), (TipState::Saved, true));
}

#[test]
fn overload_of_large_packets_needs_longer_stamps_and_does_not_slow_the_page() {
    let mut page = open_page();
    get_large_group(&mut page.driver).default_behavior = Behavior::Overloaded;
    page.add_tip(5000);
    page.run_for(8000);
    let status = page.core.get_status(page.driver.now);
    assert_eq!(status.tips[0].state, TipState::Saved);
    assert_eq!((status.is_slowed, status.tracing_risk), (false, None));
    let challenge_time = page.driver.list_times(|step| *step == Step::Challenge)[0];
    assert_eq!(list_large_post_times(&page), [challenge_time + 100 + 6000]);
}

/// The page has the version that drains the only cascade of large packets, whose entry group may not.
fn open_page_after_drain(behavior: Behavior) -> Page {
    let mut driver = add_large_cascade(Driver::new(0, &[]), 1000);
    update_directory(&mut driver, |item| item.cascades[1].state = CascadeState::Draining);
    get_large_group(&mut driver).default_behavior = behavior;
    Page::open_with(driver, CoverMode::Directory)
}

/// Otherwise all its packets, or all its tips, would be from those to whom the mirror denies the version.
#[test]
fn last_large_cascade_gets_cover_and_tips_until_its_entry_group_closes_it() {
    let mut page = open_page_after_drain(Behavior::Honest);
    page.add_tip(5000);
    page.run_for(100_000);
    let tip = page.core.get_status(page.driver.now).tips.remove(0);
    assert_eq!((tip.state, tip.is_large), (TipState::Saved, true));
    let packet_count = get_large_group(&mut page.driver).included.len();
    assert!((70..=130).contains(&packet_count), "{packet_count}");
}

#[test]
fn tip_leaves_in_parts_once_the_last_large_cascade_is_closed() {
    let mut page = open_page_after_drain(Behavior::Inactive);
    page.add_tip(5000);
    page.run_for(60_000);
    let status = page.core.get_status(page.driver.now);
    assert_eq!((&status.tips[0].state, status.tips[0].progress), (&TipState::Saved, (2, 3)));
    assert!(list_large_post_times(&page).is_empty() && status.refusal.is_none());
    assert_eq!(page.driver.list_times(|step| *step == Step::Fetch), [0; 0]);
}

/// Returns a driver whose command has stored a large packet, and has ended before its post.
fn store_large_packet(driver: CommandDriver) -> (CommandDriver, Submission) {
    let mut driver = add_large_cascade(driver, 90_000);
    let tip = Tip::from_long_parts(TipId([1; 16]), MAILBOX.into(), vec![b'a'; MAX_TEXT_BYTES]);
    let submission = Submission::for_command(&mut driver.create_rng(), tip.unwrap(), 1, true);
    let rng = driver.create_rng();
    driver.add_task(driver.source.start_entry(rng, submission, true, EntryUse::New));
    while driver.read_entries(driver.now).is_empty() {
        driver.run_until(Time(driver.now.0 + std::time::Duration::from_millis(1)));
    }
    driver.drop_task();
    let stored = driver.read_entries(driver.now).remove(0);
    (driver, stored)
}

#[test]
fn later_run_posts_the_stored_packet_or_replaces_it_by_one_large_packet() {
    for is_excluded in [false, true] {
        let (mut driver, stored) = store_large_packet(Driver::new(0, &[]));
        let packet = stored.get_packet().unwrap().clone();
        get_large_group(&mut driver).epoch.0 += u64::from(is_excluded);
        let rng = driver.create_rng();
        driver.add_task(driver.source.start_entry(rng, stored, true, EntryUse::Resumed));
        let saved = driver.finish_task().unwrap();
        assert_eq!((saved.packet != packet, saved.packet.is_large()), (is_excluded, true));
        assert_eq!(get_large_group(&mut driver).included, [saved.packet]);
        assert!(driver.group.included.is_empty());
        assert_eq!(driver.trace.last().unwrap().1, Step::Remove);
    }
}

#[test]
fn excluded_packet_is_not_replaced_during_a_flood_or_without_its_cascade() {
    for is_flooded in [true, false] {
        let (mut driver, stored) = store_large_packet(Driver::new(0, &[]));
        let group = get_large_group(&mut driver);
        group.epoch.0 += 1;
        group.default_behavior = if is_flooded { Behavior::Overloaded } else { Behavior::Inactive };
        if !is_flooded {
            update_directory(&mut driver, |item| item.cascades[1].state = CascadeState::Draining);
        }
        let rng = driver.create_rng();
        driver.add_task(driver.source.start_entry(rng, stored, true, EntryUse::Resumed));
        let Err(SendError::Refused(error)) = driver.finish_task() else { panic!("it is refused") };
        assert!(if is_flooded {
            error.is_overload()
        } else {
            error == RefusalError::NoLargeCascade
        });
        assert!(driver.iter_groups_mut().all(|group| group.included.is_empty()));
    }
}

#[test]
fn new_page_continues_after_its_first_slot_has_taken_an_unsettled_large_packet() {
    let (_, stored) = store_large_packet(Driver::with_reserves(0, 3, &[0, 1]));
    let driver = add_large_cascade(Driver::with_reserves(0, 3, &[0, 1]), 90_000);
    let mut page = Page::open_with(driver, CoverMode::Directory);
    let job = Job::new((), [2; 16], true, stored);
    page.core.handle_event(page.driver.now, SchedulerEvent::EntryAdopted(job));
    page.run_for(10_000);
    assert_eq!(page.get_tip_state(), TipState::Saved);
    assert!(page.core.get_status(page.driver.now).saved_cover_count >= 10);
}
