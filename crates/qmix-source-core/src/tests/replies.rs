//! The times at which a page checks for replies, while a bridge blocks every request.

use std::sync::Arc;
use std::time::Duration;

use qmix_crypto::ReplySeed;
use qmix_protocol::directory::{CascadeState, Parameters};
use qmix_protocol::signed_status::OpenSetSummary;

use super::driver::{Driver, Step};
use super::group::{Behavior, MAILBOX, NETWORK};
use crate::open_set::ConfirmedOpenSet;
use crate::{Now, ReplyFeed, SourceCore, Thread};

const MINUTE: Duration = Duration::from_mins(1);

fn start_blocked_page(seed: u64) -> (Driver<()>, ReplyFeed) {
    let mut driver = Driver::with_reserves(seed, 1, &[0]);
    driver.group.default_behavior = Behavior::Silent;
    let directory = Arc::make_mut(&mut driver.group.directory);
    directory.cascades[0].state = CascadeState::Active;
    directory.update_reply_cascades();
    let mut reserve = directory.cascades[0].clone();
    (reserve.id.0, reserve.state) = (1, CascadeState::Reserve);
    directory.cascades.push(reserve);
    driver.source = SourceCore::new(driver.group.directory.clone(), false);
    let rng = driver.create_rng();
    let (feed, task) = driver.source.start_reply_feed(rng);
    driver.add_task(task);
    (driver, feed)
}

fn get_now(driver: &Driver<()>) -> Now {
    Now { time: driver.now, unix_time: driver.now.0 }
}

/// The page searches for `first_thread` when it opens, and then for `later_thread` each minute, as a
/// throttled tab does. Returns the times of its connections in an hour.
fn trace_searches(first_thread: &Thread, later_thread: Option<&Thread>) -> Vec<u128> {
    let (mut driver, feed) = start_blocked_page(1);
    for thread in [Some(first_thread)].into_iter().chain([later_thread; 59]) {
        if let Some(thread) = thread {
            feed.open_replies(get_now(&driver), thread, Some(MAILBOX)).unwrap();
        }
        driver.run_until(driver.now + MINUTE);
    }
    let status = feed.get_status(get_now(&driver));
    assert!(status.round_count >= 4 && status.error.is_some(), "{status:?}");
    driver.list_times(|step| matches!(step, Step::Connect(_)))
}

#[test]
fn failed_rounds_do_not_show_that_a_conversation_is_open_but_a_first_search_does() {
    let [thread, other_thread] =
        ["first", "second"].map(|text| Thread::from_seed(ReplySeed::derive(text, NETWORK), true));
    let dummy_times = trace_searches(&thread, None);
    assert_eq!(trace_searches(&thread, Some(&thread)), dummy_times);
    assert_ne!(trace_searches(&thread, Some(&other_thread)), dummy_times);
}

/// Returns the dummy checks per second of `page_count` pages that learn `page_interval_ms` a minute after
/// they open, and the time of the first check.
fn measure_dummy_rate(
    page_count: f64,
    page_interval_ms: u32,
    duration: Duration,
) -> (f64, Duration) {
    let (mut driver, feed) = start_blocked_page(2);
    driver.run_until(driver.now + MINUTE);
    let set = OpenSetSummary { cascades: Vec::new(), page_interval_ms: Some(page_interval_ms) };
    driver.source.record_open_set(ConfirmedOpenSet { set, time: driver.now });
    driver.run_until(driver.now + duration);
    let round_count = feed.get_status(get_now(&driver)).round_count as f64;
    (page_count * round_count / duration.as_secs_f64(), driver.trace[0].0.0)
}

#[test]
fn two_million_pages_that_open_in_a_surge_make_about_17_dummy_checks_a_second() {
    let interval_ms = Parameters::MAX_PAGE_INTERVAL_MS;
    let (rate, first_time) = measure_dummy_rate(2e6, interval_ms, Duration::from_hours(20 * 24));
    assert!((13.0..21.0).contains(&rate), "{rate} checks/s");
    assert!(first_time > Duration::from_hours(12), "the first check is at {first_time:?}");
    let interval_ms = Parameters::default().page_interval_ms;
    let (rate, first_time) = measure_dummy_rate(2e6, interval_ms, Duration::from_hours(5));
    assert!(rate > 2500.0 && first_time <= 15 * MINUTE, "{rate} checks/s from {first_time:?}");
}
