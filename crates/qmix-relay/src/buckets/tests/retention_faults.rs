//! Output files whose move to `retained/` fails.

use std::fs;
use std::time::Duration;

use super::harness::{Group, UNREACHED_OUTPUT_AGE, list_files};
use crate::buckets::{BucketStore, LIMITS};

/// Returns a group with one store, whose `retained/` is deleted after the start.
fn start_without_retained_directory(retention: Duration) -> Group {
    let mut group = Group::prepare(1);
    (group.limits.retention, group.limits.max_output_age) = (retention, UNREACHED_OUTPUT_AGE);
    group.hide_floor_histories();
    group.start_shared_store();
    fs::remove_dir(group.get_path(0).join("retained")).unwrap();
    group
}

async fn acknowledge_one_batch(group: &mut Group) {
    group.add_batch(&[(0, 3)]);
    group.fetch_and_acknowledge(0).await;
}

/// Waits until a round of maintenance that failed to retain batch 1 has ended.
async fn wait_for_retention_alarm(group: &Group) {
    let has_failed = |store: &BucketStore| {
        let status = store.get_status();
        status.acknowledged_batch.0 == 1 && status.alarms.concat().contains("retaining batches")
    };
    group.wait_for_stores("the failure is reported", [0], has_failed).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn deleted_retained_directory_is_created_again() {
    let mut group = start_without_retained_directory(LIMITS.retention);
    acknowledge_one_batch(&mut group).await;
    group.wait_until_settled([0]).await;
    assert!(group.get_path(0).join("retained/1.output").exists(), "the batch is deleted");
    group.expect_page(0, 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn output_file_is_kept_while_the_target_of_the_retained_link_is_missing() {
    let mut group = start_without_retained_directory(LIMITS.retention);
    let target_path = group.root.path().join("unmounted");
    std::os::unix::fs::symlink(&target_path, group.get_path(0).join("retained")).unwrap();
    acknowledge_one_batch(&mut group).await;
    wait_for_retention_alarm(&group).await;
    fs::create_dir(&target_path).unwrap();
    group.wait_until_settled([0]).await;
    assert_eq!(list_files(&target_path), [target_path.join("1.output")]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn output_file_that_cannot_be_retained_expires() {
    let mut group = start_without_retained_directory(Duration::from_secs(1));
    fs::write(group.get_path(0).join("retained"), []).unwrap();
    acknowledge_one_batch(&mut group).await;
    wait_for_retention_alarm(&group).await;
    let is_deleted = |_: &BucketStore| !group.get_path(0).join("outputs/1.output").exists();
    group.wait_for_stores("the output file expires", [0], is_deleted).await;
}
