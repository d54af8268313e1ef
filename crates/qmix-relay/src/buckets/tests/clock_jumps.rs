//! A member whose clock jumps two weeks ahead, so that its retained data looks that old.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, SystemTime};

use qmix_protocol::BatchNumber;
use qmix_protocol::context::encode;
use rusqlite::Connection;

use super::disk_losses::{set_modified_time, start_with_retained_files};
use super::harness::{Behavior, Group, TIMEOUT};
use super::retention_refill::write_past_floor;
use crate::buckets::floor_history::compute_hour;
use crate::buckets::outputs::OutputFile;
use crate::buckets::state::Floors;
use crate::buckets::{BucketStore, LIMITS};

/// Returns a group whose member 0 is stopped, and has batch 1 in an old file or in old refilled pages.
async fn start_with_old_batch(is_refilled: bool) -> Group {
    let mut group = start_with_retained_files(1).await;
    if is_refilled {
        group.wipe_store(0).await;
        group.start_store(0);
        group.wait_until_complete(0, 1).await;
    }
    let is_recorded = |store: &BucketStore| {
        store.backlog.get_evicted_batch().unwrap().is_some()
            && store.get_status().retained_bytes > 0
    };
    group.wait_for_stores("the first refill is recorded", [0], is_recorded).await;
    group.stop_store(0).await;
    let age = LIMITS.retention * 2;
    if is_refilled {
        let database = Connection::open(group.get_path(0).join("backlog.sqlite")).unwrap();
        let update = "UPDATE releases SET unix_seconds = unix_seconds - ?1";
        assert_eq!(database.execute(update, [age.as_secs()]).unwrap(), 1);
    } else {
        set_modified_time(&group, 1, SystemTime::now() - age);
    }
    group
}

/// Starts member 0, and requires batch 1 after a deletion round with the peers' answers.
async fn expect_retention(group: &mut Group) {
    group.start_store(0);
    let has_answers = |store: &BucketStore| store.lock_state().expiry_limit.is_some();
    group.wait_for_stores("the peers have answered", [0], has_answers).await;
    let store = group.get_store(0);
    store.delete_expired_data().unwrap();
    let batch = store.find_stored_batch(Default::default(), BatchNumber(1)).unwrap();
    assert_eq!(batch, Some(BatchNumber(1)), "the member has deleted the batch");
    group.expect_page(0, 1).await;
}

/// Nobody has a week of history, as in a new cascade. Members 1 and 2 confirm the wrong clock.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn batch_does_not_expire_before_the_clocks_of_three_peers_agree() {
    for is_refilled in [false, true] {
        let mut group = start_with_old_batch(is_refilled).await;
        for member in 3..7 {
            group.set_rewriter(member, |operation, _, response| match operation {
                "hour" => encode(&compute_hour(LIMITS.retention * 2)),
                _ => response,
            });
        }
        expect_retention(&mut group).await;
        group.set_rewriter(3, |_, _, response| response);
        group.wait_until_empty([0]).await;
    }
}

/// All clocks agree, as after the correction of one that was behind.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn batch_does_not_expire_while_three_peers_know_that_it_is_younger() {
    for is_refilled in [false, true] {
        let mut group = start_with_old_batch(is_refilled).await;
        for member in 1..4 {
            group.stop_store(member).await;
            write_past_floor(&group, member, 0);
            group.start_store(member);
        }
        expect_retention(&mut group).await;
        // Two cheaters cannot prolong the retention.
        group.stop_store(3).await;
        group.wait_until_empty([0]).await;
    }
}

/// Returns a group in which the clock of member 0 is behind, and a time that the others have passed.
fn prepare_with_later_peers() -> (Group, SystemTime) {
    let mut group = Group::prepare(1);
    group.limits.retention = LIMITS.retention;
    let (later_time, later_hour) =
        (SystemTime::now() + LIMITS.retention, compute_hour(Duration::ZERO) + 14 * 24);
    for member in 1..7 {
        group.set_rewriter(member, move |operation, _, response| match operation {
            "hour" => encode(&later_hour),
            _ => response,
        });
    }
    (group, later_time)
}

fn is_released(store: &BucketStore) -> bool {
    store.backlog.get_usage().unwrap().values().any(|usage| usage.retained_bytes > 0)
}

/// Requires that the deletions of the corrected clock spare the page and the file of `batch`.
fn expect_later_time(group: &Group, store: &BucketStore, batch: u64, later_time: SystemTime) {
    let (floors, horizon) =
        (store.lock_state().floors.clone(), later_time - Duration::from_hours(2));
    store.backlog.expire_records(&floors, horizon, BatchNumber(batch)).unwrap();
    assert!(is_released(store), "the page has expired");
    let path = group.get_path(0).join(format!("retained/{batch}.output"));
    assert!(path.metadata().unwrap().modified().unwrap() > later_time);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn member_whose_clock_is_behind_dates_retained_data_by_the_clocks_of_its_peers() {
    let (mut group, later_time) = prepare_with_later_peers();
    (0..7).for_each(|member| group.start_store(member));
    let has_answers = |store: &BucketStore| store.lock_state().expiry_limit.is_some();
    group.wait_for_stores("the peers have answered", [0], has_answers).await;
    group.add_batch(&[(0, 1)]);
    group.wait_until_settled([0]).await;
    group.fetch_and_acknowledge(0).await;
    group.wait_for_stores("the page is released", [0], is_released).await;
    let store = group.stop_store(0).await;
    expect_later_time(&group, &store, 1, later_time);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn data_that_is_retained_before_the_peers_answer_gets_their_time() {
    let (mut group, later_time) = prepare_with_later_peers();
    (1..7).for_each(|member| group.start_store(member));
    // This store runs no background task.
    let (store, batch) = (group.open_store(0).unwrap(), BatchNumber(1));
    let (output, certificate) = group.build_batch(&[(0, 1)]);
    store.store_output(batch, &output).unwrap();
    let file = OutputFile::load(group.get_path(0).join("outputs/1.output"), batch);
    let file = file.unwrap().unwrap();
    let mut floors = Floors { listed: vec![BatchNumber(0)], ..Default::default() };
    store.copy_to_backlog(&file, &certificate, &floors).unwrap();
    store.retain_file(&file, &certificate).unwrap();
    floors.listed[0] = batch;
    store.lock_state().floors = floors;
    store.delete_expired_data().unwrap();

    let query_clocks = async {
        while store.lock_state().expiry_limit.is_none() {
            store.update_expiry_limit(&vec![Vec::new(); 6]).await;
        }
    };
    tokio::time::timeout(TIMEOUT, query_clocks).await.unwrap();
    store.delete_expired_data().unwrap();
    expect_later_time(&group, &store, 1, later_time);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn query_that_began_before_the_peers_were_reachable_checks_no_clock() {
    let mut group = Group::prepare(1);
    group.limits.refill_interval = Duration::from_secs(2);
    // Five peers fail the first query at once, and the sixth prolongs it.
    let failure_count = Arc::new(AtomicUsize::new(0));
    for (member, failure_count) in (1..6).zip(std::iter::repeat(failure_count.clone())) {
        group.set_rewriter(member, move |operation, _, response| {
            if operation != "past-floors" {
                return response;
            }
            failure_count.fetch_add(1, Ordering::SeqCst);
            Vec::new()
        });
    }
    group.set_behavior(6, Behavior::Stall);
    // Without a retention, the peers send no such query themselves.
    (1..7).for_each(|member| group.start_store(member));
    group.limits.retention = LIMITS.retention;
    group.start_store(0);
    let is_reachable = |store: &BucketStore| {
        failure_count.load(Ordering::SeqCst) >= 5
            && store.lock_state().survey.is_complete(store.peers)
    };
    group.wait_for_stores("the peers are reachable", [0], is_reachable).await;
    group.clear_rewriters();
    group.set_behavior(6, Behavior::Honest);
    group.stop_store(6).await;
    group.wait_for_stores("the clock is checked", [0], BucketStore::is_clock_checked).await;
    assert!(group.get_store(0).lock_state().expiry_limit.is_some());
}
