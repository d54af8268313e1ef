//! What acknowledged data survives: disk losses in turn, a power loss, and a clock that was ahead.

use std::fs;
use std::time::{Duration, SystemTime};

use qmix_protocol::BatchNumber;

use super::harness::{ALL_MEMBERS, Group, UNREACHED_OUTPUT_AGE, list_files};
use super::retention::start_with_new_mailbox;
use crate::buckets::outputs::OutputFile;
use crate::buckets::{BucketStore, LIMITS};

async fn wipe_stores_in_turn(group: &mut Group, last_batch: u64) {
    for member in ALL_MEMBERS {
        group.wipe_store(member).await;
        group.start_store(member);
        group.wait_until_complete(member, last_batch).await;
    }
}

/// Returns a group that has `batch_count` acknowledged batches of 100 tips in retained files.
pub async fn start_with_retained_files(batch_count: usize) -> Group {
    let mut group = Group::prepare(1);
    (group.limits.retention, group.limits.max_output_age) =
        (LIMITS.retention, UNREACHED_OUTPUT_AGE);
    ALL_MEMBERS.for_each(|member| group.start_store(member));
    (0..batch_count).for_each(|_| group.add_batch(&[(0, 100)]));
    group.fetch_and_acknowledge(0).await;
    group.wait_until_settled(ALL_MEMBERS).await;
    group
}

pub fn set_modified_time(group: &Group, batch: u64, time: SystemTime) {
    let path = group.get_path(0).join(format!("retained/{batch}.output"));
    fs::File::open(path).unwrap().set_modified(time).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restored_inbox_gets_its_tips_after_disk_losses_in_turn() {
    let mut group = start_with_retained_files(2).await;
    wipe_stores_in_turn(&mut group, 2).await;
    for member in ALL_MEMBERS {
        group.expect_page(member, 1).await;
    }
    group.fetch_and_acknowledge(0).await;
    let is_retained = |store: &BucketStore| {
        let status = store.get_status();
        status.retained_bytes == status.stored_bytes && status.lagging_mailbox_count == 0
    };
    group.wait_for_stores("the pages count as retained", ALL_MEMBERS, is_retained).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn expired_batch_is_not_refilled_from_members_that_still_have_it() {
    let mut group = start_with_retained_files(2).await;
    let is_refilled = |store: &BucketStore| store.backlog.get_evicted_batch().unwrap().is_some();
    group.wait_for_stores("the first refill is recorded", [0], is_refilled).await;
    set_modified_time(&group, 1, SystemTime::now() - LIMITS.retention * 2);
    for _ in 0..2 {
        group.stop_store(0).await;
        group.start_store(0);
        // The expiry waits for the peers' clocks.
        let path = group.get_path(0).join("retained/1.output");
        group.wait_for_stores("the file expires", [0], |_| !path.exists()).await;
        let is_saved = |store: &BucketStore| {
            store.backlog.get_evicted_batch().unwrap() == Some(BatchNumber(1))
        };
        group.wait_for_stores("the expiry is saved", [0], is_saved).await;
        group.wait_until_complete(0, 2).await;
        group.wait_until_settled([0]).await;
        assert_eq!(group.get_store(0).get_status().oldest_retained_batch, Some(BatchNumber(2)));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_mailbox_gets_no_gap_after_disk_losses_in_turn() {
    let mut group = start_with_new_mailbox(1).await;
    wipe_stores_in_turn(&mut group, 2).await;
    let chunk = group.read_to_end(&mut group.start_reader(group.connect_client(), 2)).await;
    assert_eq!((chunk.gaps, chunk.pages.len()), (vec![], 1));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn file_with_a_future_time_neither_blocks_expiry_nor_takes_later_files_with_it() {
    let mut group = start_with_retained_files(4).await;
    let directory = group.get_path(0).join("retained");
    let now = SystemTime::now();
    for batch in [1, 3] {
        set_modified_time(&group, batch, now + LIMITS.retention);
    }
    set_modified_time(&group, 2, now - LIMITS.retention * 2);
    group.stop_store(0).await;
    group.start_store(0);
    let has_two_files = |_: &BucketStore| list_files(&directory).len() == 2;
    group.wait_for_stores("the first two files expire", [0], has_two_files).await;

    *group.members[0].free_bytes.lock().unwrap() = Some(300_000);
    let is_evicted = |_: &BucketStore| !directory.join("3.output").exists();
    group.wait_for_stores("the third file is evicted", [0], is_evicted).await;
    group.wait_until_settled([0]).await;
    group.expect_page(0, 4).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn empty_store_finds_the_floor_of_a_new_mailbox_without_a_deletion_quorum() {
    let mut group = start_with_new_mailbox(1).await;
    // As in a custodian with three new members, of whose four others two are down.
    for member in 0..5 {
        group.wipe_store(member).await;
    }
    (0..3).for_each(|member| group.start_store(member));
    for member in 0..3 {
        group.wait_until_complete(member, 2).await;
    }
    group.expect_tips(&mut group.start_newsroom(1)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn output_file_is_retained_only_once_its_certificate_is_durable() {
    let mut group = Group::prepare(1);
    let (output, certificate) = group.build_batch(&[(0, 1)]);
    let store = group.open_store(0).unwrap();
    store.store_output(BatchNumber(1), &output).unwrap();
    let path = group.get_path(0).join("outputs/1.output");
    let file = OutputFile::load(path.clone(), BatchNumber(1)).unwrap().unwrap();
    // This device takes every write, and fails every fsync.
    fs::remove_file(&path).unwrap();
    std::os::unix::fs::symlink("/dev/null", &path).unwrap();
    assert!(store.retain_file(&file, &certificate).is_err());
    assert!(list_files(&group.get_path(0).join("retained")).is_empty());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn retained_file_that_is_damaged_everywhere_blocks_neither_members_nor_inboxes() {
    let mut group = start_with_retained_files(2).await;
    for member in ALL_MEMBERS {
        group.stop_store(member).await;
        fs::write(group.get_path(member).join("retained/1.output"), []).unwrap();
    }
    ALL_MEMBERS.for_each(|member| group.start_store(member));
    for member in ALL_MEMBERS {
        group.wait_until_complete(member, 2).await;
    }
    let chunk = group.read_to_end(&mut group.start_reader(group.connect_client(), 1)).await;
    assert_eq!((chunk.gaps, chunk.pages.len()), (vec![BatchNumber(1)..=BatchNumber(1)], 1));
}

/// Returns a group whose member 0 is stopped, without a backlog, and with batch 1 in an expired file.
async fn start_with_lost_backlog_and_expired_file() -> Group {
    let mut group = Group::prepare(1);
    group.limits.retention = LIMITS.retention;
    let mut group = group.start_with_two_batches().await;
    group.fetch_and_acknowledge(0).await;
    let is_acknowledged = |store: &BucketStore| store.get_status().acknowledged_batch.0 == 2;
    group.wait_for_stores("the batches are acknowledged", ALL_MEMBERS, is_acknowledged).await;
    group.stop_store(0).await;
    set_modified_time(&group, 1, SystemTime::now() - LIMITS.retention * 2);
    fs::remove_file(group.get_path(0).join("backlog.sqlite")).unwrap();
    group
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lost_backlog_is_refilled_with_pages_that_outlive_their_retained_file() {
    let mut group = start_with_lost_backlog_and_expired_file().await;
    group.start_store(0);
    group.wait_until_complete(0, 2).await;
    group.expect_page(0, 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn expired_file_that_waits_for_the_expiry_limit_is_no_copy_for_a_lost_backlog() {
    let mut group = start_with_lost_backlog_and_expired_file().await;
    for member in ALL_MEMBERS {
        group.set_rewriter(member, |operation, _, response| match operation {
            "hour" => Vec::new(),
            _ => response,
        });
    }
    group.start_store(0);
    group.wait_until_complete(0, 2).await;
    let path = group.get_path(0).join("retained/1.output");
    assert!(path.exists());
    group.clear_rewriters();
    group.wait_for_stores("the file expires", [0], |_| !path.exists()).await;
    group.expect_page(0, 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refilled_pages_that_have_expired_are_not_refilled_after_a_restart() {
    let mut group = start_with_retained_files(2).await;
    group.wipe_store(0).await;
    group.start_store(0);
    let is_refilled = |store: &BucketStore| store.backlog.get_evicted_batch().unwrap().is_some();
    group.wait_for_stores("the first refill is recorded", [0], is_refilled).await;
    for retention in [Duration::ZERO, LIMITS.retention] {
        group.stop_store(0).await;
        group.limits.retention = retention;
        group.start_store(0);
        group.wait_until_complete(0, 2).await;
        group.wait_until_settled([0]).await;
        if retention.is_zero() {
            group.wait_until_empty([0]).await;
        }
    }
    assert_eq!(group.get_store(0).get_status().stored_bytes, 0);
}
