//! A store that lacks deleted batches, and starts while two of its peers are down.

use qmix_protocol::BatchNumber;
use qmix_protocol::mailbox::ReadReply;
use rusqlite::Connection;

use super::disk_losses::start_with_retained_files;
use super::harness::{ALL_MEMBERS, Group, UNREACHED_OUTPUT_AGE};
use crate::buckets::{BucketStore, LIMITS};

/// Returns a group whose members have all deleted batch 1, and would retain it from their next start on.
async fn start_with_deleted_batch() -> Group {
    let mut group = Group::start(1);
    group.add_batch(&[(0, 1)]);
    group.fetch_and_acknowledge(0).await;
    group.wait_until_empty(ALL_MEMBERS).await;
    group.limits.retention = LIMITS.retention;
    group
}

/// Stops member 0, and gives its backlog the format of release 0.3.
async fn downgrade_store(group: &mut Group) {
    group.stop_store(0).await;
    let database = Connection::open(group.get_path(0).join("backlog.sqlite")).unwrap();
    let downgrade = "DROP TABLE evictions; DROP TABLE settled_floors; PRAGMA user_version = 1";
    database.execute_batch(downgrade).unwrap();
}

/// Starts member 0 without members 1 and 2.
async fn expect_deletion_without_two_peers(group: &mut Group) {
    for member in 1..3 {
        group.stop_store(member).await;
    }
    group.start_store(0);
    group.wait_until_complete(0, 1).await;
    assert_eq!(group.read_first_page(0, 1).await, ReadReply::DeletedThrough(BatchNumber(1)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn upgraded_member_reports_its_own_deletions_while_two_peers_are_down() {
    let mut group = start_with_deleted_batch().await;
    downgrade_store(&mut group).await;
    expect_deletion_without_two_peers(&mut group).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refilled_member_reports_a_deletion_after_a_restart_while_two_peers_are_down() {
    let mut group = start_with_deleted_batch().await;
    group.wipe_store(0).await;
    group.start_store(0);
    let is_saved = |store: &BucketStore| {
        let floors = store.backlog.load_snapshot().unwrap().settled_floors;
        floors.is_some_and(|floors| floors.listed == [BatchNumber(1)])
    };
    group.wait_for_stores("the peers' answers are saved", [0], is_saved).await;
    group.stop_store(0).await;
    expect_deletion_without_two_peers(&mut group).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn upgraded_member_that_loses_its_retained_file_waits_for_two_holders() {
    let mut group = start_with_retained_files(1).await;
    (3..7).for_each(|member| *group.members[member].free_bytes.lock().unwrap() = Some(0));
    group.wait_until_empty(3..7).await;
    downgrade_store(&mut group).await;
    group.start_store(0);
    // The first round of maintenance has then saved the settled floors.
    group.wait_until_complete(0, 1).await;
    for member in 0..3 {
        group.stop_store(member).await;
    }
    std::fs::remove_dir_all(group.get_path(0).join("retained")).unwrap();
    group.start_store(0);
    group.wait_until_complete(0, 1).await;
    assert_eq!(group.read_first_page(0, 1).await, ReadReply::Pages(Vec::new()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn upgraded_member_reports_its_deletions_after_one_peer_has_served_an_earlier_batch() {
    let mut group = Group::prepare(1);
    group.limits.max_output_age = UNREACHED_OUTPUT_AGE;
    ALL_MEMBERS.filter(|&member| member != 1).for_each(|member| group.start_store(member));
    group.limits.retention = LIMITS.retention;
    group.start_store(1);
    (0..2).for_each(|_| group.add_batch(&[(0, 1)]));
    group.fetch_and_acknowledge(0).await;
    group.wait_until_empty(ALL_MEMBERS.filter(|&member| member != 1)).await;
    group.wait_until_settled([1]).await;
    group.stop_store(1).await;
    std::fs::remove_file(group.get_path(1).join("retained/2.output")).unwrap();
    group.start_store(1);

    downgrade_store(&mut group).await;
    group.start_store(0);
    group.wait_until_complete(0, 2).await;
    let has_page = |store: &BucketStore| {
        store.backlog.find_page(Default::default(), BatchNumber(1), 0).unwrap().is_some()
    };
    group.wait_for_stores("batch 1 is refilled", [0], has_page).await;
    for member in 0..3 {
        group.stop_store(member).await;
    }
    group.start_store(0);
    group.wait_until_complete(0, 2).await;
    assert_eq!(group.read_first_page(0, 2).await, ReadReply::DeletedThrough(BatchNumber(2)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn conversion_after_a_read_error_settles_no_retained_batch() {
    let mut group = start_with_retained_files(1).await;
    downgrade_store(&mut group).await;
    let store = group.open_store(0).unwrap();
    store.lock_state().is_snapshot_pending = true;
    store.load_pending_snapshot().unwrap();
    assert_eq!(store.lock_state().settled_floors.listed, [BatchNumber(0)]);
}
