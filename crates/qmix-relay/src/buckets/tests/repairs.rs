//! Repairs of an archived object of several acknowledged batches, which 2f peers have deleted.

use std::fs;
use std::time::Duration;

use qmix_protocol::BatchNumber;
use qmix_protocol::context::encode;
use qmix_protocol::ids::BucketIndex;
use qmix_protocol::mailbox::{ReadQuery, ReadReply};

use super::harness::{ALL_MEMBERS, Group, flip_last_bytes};
use crate::buckets::backlog::Record;
use crate::buckets::{BucketStore, LIMITS};

const BUCKET: BucketIndex = BucketIndex(0);

fn find_record(store: &BucketStore, batch: u64) -> Option<Record> {
    Some(store.backlog.find_page(BUCKET, BatchNumber(batch), 0).unwrap()?.0)
}

/// Restarts member 0 with a quota that makes it archive its two pages, as one object.
async fn archive_pages(group: &mut Group) {
    for quota_bytes in [1, u64::MAX] {
        group.stop_store(0).await;
        group.archive.as_mut().unwrap().bucket_quota_bytes = quota_bytes;
        group.start_store(0);
        let has_object = |store: &BucketStore| {
            find_record(store, 1).is_some_and(|record| record.range.last_batch.0 == 2)
        };
        group.wait_for_stores("the pages are archived", [0], has_object).await;
    }
}

/// Returns a group whose member 0 has a damaged object of batches 1 and 2, and has queued its repair
/// for the stopped members 1 and 2. The other members have deleted the batches.
async fn start_with_queued_repair() -> Group {
    let mut group = Group::prepare_with_archive();
    group.archive.as_mut().unwrap().bucket_quota_bytes = u64::MAX;
    for member in ALL_MEMBERS.rev() {
        group.limits.retention = if member < 3 { LIMITS.retention } else { Duration::ZERO };
        group.start_store(member);
    }
    (0..2).for_each(|_| group.add_batch(&[(0, 3)]));
    group.wait_until_settled(ALL_MEMBERS).await;
    archive_pages(&mut group).await;
    group.fetch_and_acknowledge(0).await;
    group.wait_until_empty(3..7).await;
    let is_acknowledged = |store: &BucketStore| store.get_status().acknowledged_batch.0 == 2;
    group.wait_for_stores("the batches are acknowledged", 0..3, is_acknowledged).await;
    for member in 0..3 {
        group.stop_store(member).await;
    }
    fs::remove_dir_all(group.get_path(0).join("retained")).unwrap();
    flip_last_bytes(&group.list_objects(0)[0], 1);
    group.start_store(0);
    let is_queued = |store: &BucketStore| {
        let state = store.lock_state();
        state.is_archive_verified && !state.abandoned_ranges.is_empty()
    };
    group.wait_for_stores("the repair is queued", [0], is_queued).await;
    group
}

/// Starts member 1, which denies that it has batch 1, and waits until member 0 has its answers.
/// Member 0 then has a queue for `pending_peer_count` peers.
async fn serve_only_last_page(group: &mut Group, pending_peer_count: usize) {
    group.set_rewriter(1, |operation, body, response| match borsh::from_slice(body) {
        Ok(ReadQuery { batch: batch @ BatchNumber(1), .. }) if operation == "read" => {
            encode(&ReadReply::DeletedThrough(batch))
        }
        _ => response,
    });
    group.start_store(1);
    let has_answers = |store: &BucketStore| {
        let ranges = &store.lock_state().skipped_ranges;
        ranges.find_denied_batch(BUCKET, BatchNumber(1), pending_peer_count + 1).is_none()
    };
    group.wait_for_stores("member 1 has answered", [0], has_answers).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cheater_that_serves_only_the_last_page_of_a_queued_repair_drops_no_intact_object() {
    let mut group = start_with_queued_repair().await;
    // The queue is only in memory, so the object is replaced without a restart.
    let (path, store) = (group.list_objects(0).remove(0), group.get_store(0));
    let object = find_record(&store, 1).unwrap();
    group.start_store(2);
    let is_repaired =
        |store: &BucketStore| find_record(store, 2).is_some_and(|record| !record.is_archived);
    group.wait_for_stores("member 2 has served both pages", [0], is_repaired).await;
    flip_last_bytes(&path, 1);
    store.backlog.insert_objects(&[object]).unwrap();

    serve_only_last_page(&mut group, 0).await;
    assert_eq!(find_record(&store, 1), Some(object), "the intact object was dropped");
    assert!(store.lock_state().abandoned_ranges.is_empty(), "later damage would stay");
    for batch in 1..=2 {
        group.expect_page(0, batch).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn last_page_from_one_peer_replaces_an_object_that_is_still_damaged() {
    let mut group = start_with_queued_repair().await;
    serve_only_last_page(&mut group, 1).await;
    group.expect_page(0, 2).await;
}
