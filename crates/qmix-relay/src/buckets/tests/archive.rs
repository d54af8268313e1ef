//! Quotas and the archive.

use std::time::Duration;

use futures_util::future::join_all;

use super::harness::{ALL_MEMBERS, Group, flip_last_bytes, list_files, wait_until};
use crate::buckets::{ArchiveConfig, BucketStore};

const QUOTA_BYTES: u64 = 20_000;

fn start_with_archive(mailbox_count: usize) -> Group {
    let mut group = Group::prepare(mailbox_count);
    let location = group.root.path().join("archive").display().to_string();
    group.archive = Some(ArchiveConfig { location, bucket_quota_bytes: QUOTA_BYTES });
    ALL_MEMBERS.for_each(|member| group.start_store(member));
    group
}

fn is_within_quota(store: &BucketStore) -> bool {
    store.backlog.get_usage().unwrap().values().all(|usage| usage.local_bytes <= QUOTA_BYTES)
}

/// Mailboxes 5, 15 and 25 are offline. Mailbox 0 is flooded and never acknowledges.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn absent_newsrooms_neither_fill_the_disk_nor_lose_tips() {
    let mut group = start_with_archive(30);
    let online_mailboxes = (1..30).filter(|mailbox| mailbox % 10 != 5);
    let mut newsrooms: Vec<_> = online_mailboxes.map(|index| group.start_newsroom(index)).collect();
    let tip_counts: Vec<_> = (1..30).map(|mailbox| (mailbox, 1)).chain([(0, 600)]).collect();
    for _ in 0..12 {
        group.add_batch(&tip_counts);
    }
    join_all(newsrooms.iter_mut().map(|newsroom| group.expect_tips(newsroom))).await;
    let holds_only_absent_buckets = |store: &BucketStore| {
        let status = store.get_status();
        status.lagging_mailbox_count == 4
            && status.stored_bytes <= 4 * QUOTA_BYTES
            && status.archived_bytes > 12 * 600 * 2048
            && status.lagging_mailboxes[0].name == "newsroom-0"
    };
    group.wait_for_stores("the quotas hold", ALL_MEMBERS, holds_only_absent_buckets).await;
    group.stop_store(0).await;
    group.start_store(0);
    join_all([5, 15, 25].map(|mailbox| group.fetch_and_acknowledge(mailbox))).await;
    let archive = group.root.path().join("archive");
    let is_flooded_bucket =
        |path: &std::path::PathBuf| path.parent().unwrap().ends_with("bucket-0");
    wait_until("their objects are deleted", || list_files(&archive).iter().all(is_flooded_bucket))
        .await;
    // The flooded bucket is still served in full.
    group.expect_tips(&mut group.start_newsroom(0)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damaged_object_is_replaced_from_peers() {
    let mut group = start_with_archive(1);
    for _ in 0..6 {
        group.add_batch(&[(0, 4)]);
    }
    group.wait_until_settled(ALL_MEMBERS).await;
    group.wait_for_stores("the quota holds", ALL_MEMBERS, is_within_quota).await;
    let mut objects = list_files(&group.root.path().join("archive"));
    objects.retain(|path| path.to_str().unwrap().contains("member-0"));
    assert!(!objects.is_empty());
    let store = group.get_store(0);
    objects.iter().for_each(|path| flip_last_bytes(path, 1));
    for batch in 1..=6 {
        let query = qmix_protocol::mailbox::ReadQuery {
            bucket: Default::default(),
            batch: qmix_protocol::BatchNumber(batch),
            page_index: 0,
            batch_count: 1,
            wait_ms: 0,
        };
        store.read_pages(query).await.unwrap();
    }
    wait_until("the damage is repaired", || store.lock_state().damaged_ranges.is_empty()).await;
    for member in 1..ALL_MEMBERS.end {
        group.stop_store(member).await;
    }
    group.fetch_and_acknowledge(0).await;
    group.wait_until_empty([0]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn objects_of_a_lost_backlog_are_deleted_once_they_are_acknowledged() {
    let mut group = start_with_archive(3);
    group.add_batch(&[(0, 20), (2, 20)]);
    group.wait_until_settled(ALL_MEMBERS).await;
    group.wait_for_stores("the quota holds", ALL_MEMBERS, is_within_quota).await;
    let archive = group.root.path().join("archive");
    let has_object = |directory| {
        list_files(&archive).iter().any(|path| path.parent().unwrap().ends_with(directory))
    };
    group.stop_store(0).await;
    std::fs::remove_file(group.get_path(0).join("backlog.sqlite")).unwrap();
    group.fetch_and_acknowledge(2).await;
    assert!(has_object("member-0/bucket-1"));

    group.limits.archive_scan_interval = Duration::from_millis(100);
    // With this quota, the member uploads no object again.
    group.archive.as_mut().unwrap().bucket_quota_bytes = u64::MAX;
    group.start_store(0);
    wait_until("the acknowledged object is deleted", || !has_object("member-0/bucket-1")).await;
    assert!(has_object("member-0/bucket-0"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lost_archive_is_reported_and_refilled_before_any_read() {
    let mut group = start_with_archive(1);
    group.add_batch(&[(0, 20)]);
    group.wait_until_settled(ALL_MEMBERS).await;
    group.wait_for_stores("the quota holds", [0], is_within_quota).await;
    group.stop_store(0).await;
    let archive = group.archive.take().unwrap();
    group.start_store(0);
    let has_alarm =
        |store: &BucketStore| store.get_status().alarms.concat().contains("no [archive]");
    group.wait_for_stores("the missing table is reported", [0], has_alarm).await;

    group.stop_store(0).await;
    let location = group.root.path().join("empty-archive");
    group.archive = Some(ArchiveConfig { location: location.display().to_string(), ..archive });
    group.start_store(0);
    wait_until("the object is uploaded again", || {
        !list_files(&location).iter().all(|path| path.extension().is_none())
    })
    .await;
    super::refill::stop_other_stores(&mut group).await;
    group.expect_tips(&mut group.start_newsroom(0)).await;
}
