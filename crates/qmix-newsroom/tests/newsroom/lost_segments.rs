//! No cursor passes a spool segment that was deleted, zeroed or truncated.

use std::fs::{self, File};
use std::path::Path;

use bytes::Bytes;
use qmix_newsroom::{Follower, drain_spool};
use qmix_protocol::BatchNumber;

use crate::exit_group::{
    CASCADE, MockExitGroup, Workspace, build_entries, get_key, wait_for_error,
};

/// Each page has one tip. A segment has at most 16 pages, so the batch spans at least 3.
const PAGE_COUNT: u64 = 34;

fn build_large_batch() -> Bytes {
    Vec::from_iter((0..PAGE_COUNT).map(|_| build_entries(256, 1))).concat().into()
}

/// Applies `damage_segment` to each segment in turn, each time in a new spool.
async fn check_recovery_of_each_segment(damage_segment: fn(&Path)) {
    let batches = [build_entries(5, 1), build_large_batch(), build_entries(5, 1)];
    let group = MockExitGroup::start(&batches).await;
    for index in 0.. {
        let workspace = Workspace::new();
        group.run_follower(Follower::start_download, &workspace.inbox).await;
        let paths = workspace.list_spool_files();
        assert!(paths.len() >= 3, "{paths:?}");
        damage_segment(&paths[index.min(paths.len() - 1)]);
        // A truncated segment causes one error.
        let drain = || drain_spool(&get_key(), &workspace.inbox);
        drain().or_else(|_| drain()).unwrap();
        assert!(workspace.inbox.get_cursor(CASCADE).unwrap() < BatchNumber(3), "segment {index}");

        group.run_follower(Follower::start, &workspace.inbox).await;
        assert_eq!(workspace.count_tips(), PAGE_COUNT + 2, "segment {index}");
        assert_eq!(workspace.inbox.get_cursor(CASCADE).unwrap(), BatchNumber(3));
        if index + 1 >= paths.len() {
            return;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_deleted_segment_is_downloaded_again() {
    check_recovery_of_each_segment(|path| fs::remove_file(path).unwrap()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn each_zeroed_segment_is_downloaded_again() {
    check_recovery_of_each_segment(|path| {
        fs::write(path, vec![0; path.metadata().unwrap().len() as usize]).unwrap();
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn each_truncated_segment_is_downloaded_again() {
    fn truncate_file(path: &Path, length: u64) {
        File::options().write(true).open(path).unwrap().set_len(length).unwrap();
    }
    check_recovery_of_each_segment(|path| truncate_file(path, 0)).await;
    check_recovery_of_each_segment(|path| truncate_file(path, 4096)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restarted_follower_downloads_an_incomplete_batch_again() {
    let (group, workspace) = (MockExitGroup::start(&[build_large_batch()]).await, Workspace::new());
    group.run_follower(Follower::start_download, &workspace.inbox).await;
    fs::remove_file(&workspace.list_spool_files()[1]).unwrap();

    let empty_group = MockExitGroup::start(&[]).await;
    empty_group.run_follower(Follower::start_download, &workspace.inbox).await;
    assert_eq!(empty_group.observations.borrow().acknowledged_batch, 0);
    group.run_follower(Follower::start, &workspace.inbox).await;
    assert_eq!(workspace.count_tips(), PAGE_COUNT);
}

/// On this single-threaded runtime, the follower's tasks start only after the deletion.
#[tokio::test]
async fn running_follower_reports_a_lost_segment() {
    let (group, workspace) = (MockExitGroup::start(&[build_large_batch()]).await, Workspace::new());
    group.run_follower(Follower::start_download, &workspace.inbox).await;
    let follower = group.start_follower(Follower::start, &workspace.inbox);
    fs::remove_file(&workspace.list_spool_files()[1]).unwrap();
    let error = wait_for_error(follower).await;
    assert!(error.to_string().contains("lost a part of batch 1"), "{error}");
    group.run_follower(Follower::start, &workspace.inbox).await;
    assert_eq!(workspace.count_tips(), PAGE_COUNT);
}
