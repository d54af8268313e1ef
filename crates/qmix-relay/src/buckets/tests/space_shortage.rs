//! Acknowledged data that a member has deleted for lack of space.

use std::time::SystemTime;

use qmix_protocol::BatchNumber;
use qmix_protocol::mailbox::ReadReply;

use super::disk_losses::{set_modified_time, start_with_retained_files};
use super::harness::Group;
use crate::buckets::{BucketStore, LIMITS};

fn set_free_bytes(group: &Group, byte_count: u64) {
    *group.members[0].free_bytes.lock().unwrap() = Some(byte_count);
}

fn has_batch(store: &BucketStore) -> bool {
    store.find_stored_batch(Default::default(), BatchNumber(1)).unwrap().is_some()
}

/// Leaves member 0 without space until it has deleted batch 1, and has saved that.
async fn cause_shortage(group: &Group) {
    set_free_bytes(group, 0);
    let is_deleted = |store: &BucketStore| {
        !has_batch(store) && store.backlog.get_evicted_batch().unwrap() == Some(BatchNumber(1))
    };
    group.wait_for_stores("the batch is deleted", [0], is_deleted).await;
}

async fn start_with_shortage() -> Group {
    let mut group = start_with_retained_files(1).await;
    group.stop_store(0).await;
    group.limits.reserved_bytes = LIMITS.reserved_bytes;
    group.start_store(0);
    cause_shortage(&group).await;
    group
}

async fn expect_refill(group: &Group) {
    set_free_bytes(group, LIMITS.reserved_bytes * 3);
    group.wait_for_stores("the batch is refilled", [0], has_batch).await;
    group.wait_until_complete(0, 1).await;
    group.expect_page(0, 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn batch_that_was_deleted_for_lack_of_space_is_refilled_also_after_a_restart() {
    let mut group = start_with_shortage().await;
    group.stop_store(0).await;
    // Only the marker's file then tells the store of the shortage.
    set_free_bytes(&group, LIMITS.reserved_bytes * 3);
    group.start_store(0);
    expect_refill(&group).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refilled_page_that_was_deleted_for_lack_of_space_is_refilled_again() {
    let group = start_with_shortage().await;
    expect_refill(&group).await;
    let is_released = |store: &BucketStore| {
        store.backlog.get_usage().unwrap().values().any(|usage| usage.retained_bytes > 0)
    };
    group.wait_for_stores("the page is released", [0], is_released).await;
    cause_shortage(&group).await;
    expect_refill(&group).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn member_with_little_space_does_not_refill_what_it_has_deleted() {
    let mut group = start_with_shortage().await;
    group.wait_until_complete(0, 1).await;
    set_free_bytes(&group, LIMITS.reserved_bytes * 3 / 2);
    let store = group.stop_store(0).await;
    store.delete_expired_data().unwrap();
    drop(store);
    group.start_store(0);
    group.wait_until_complete(0, 1).await;
    assert_eq!(group.read_first_page(0, 1).await, ReadReply::DeletedThrough(BatchNumber(1)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn member_reports_its_deletion_after_a_shortage_while_two_peers_are_down() {
    let mut group = start_with_shortage().await;
    (3..7).for_each(|member| *group.members[member].free_bytes.lock().unwrap() = Some(0));
    group.wait_until_empty(3..7).await;
    for member in 1..3 {
        group.stop_store(member).await;
    }
    set_free_bytes(&group, LIMITS.reserved_bytes * 3);
    let is_queued = |store: &BucketStore| {
        let ranges = &store.lock_state().skipped_ranges;
        ranges.find_denied_batch(Default::default(), BatchNumber(1), 2).is_some()
    };
    group.wait_for_stores("the refill waits for the two peers", [0], is_queued).await;
    group.wait_until_complete(0, 1).await;
    assert_eq!(group.read_first_page(0, 1).await, ReadReply::DeletedThrough(BatchNumber(1)));
    group.start_store(1);
    group.wait_for_stores("the batch is refilled", [0], has_batch).await;
}

/// A shortage also deletes pages that were acknowledged after their file expired, so the refill cannot
/// start above the last expired file.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the expired batch is stored again")]
async fn known_issue_shortage_brings_back_a_batch_that_had_expired() {
    let mut group = start_with_retained_files(1).await;
    let has_evicted_batch = |batch| {
        move |store: &BucketStore| {
            store.backlog.get_evicted_batch().unwrap() == Some(BatchNumber(batch))
        }
    };
    group.wait_for_stores("the first refill is recorded", [0], has_evicted_batch(0)).await;
    group.stop_store(0).await;
    set_modified_time(&group, 1, SystemTime::now() - LIMITS.retention * 2);
    group.limits.reserved_bytes = LIMITS.reserved_bytes;
    group.start_store(0);
    group.wait_for_stores("the batch expires", [0], has_evicted_batch(1)).await;

    let store = group.stop_store(0).await;
    for free_bytes in [0, LIMITS.reserved_bytes * 3] {
        set_free_bytes(&group, free_bytes);
        store.update_status().unwrap();
        store.delete_expired_data().unwrap();
    }
    drop(store);
    group.start_store(0);
    group.wait_until_complete(0, 1).await;
    assert!(!has_batch(&group.get_store(0)), "the expired batch is stored again");
}
