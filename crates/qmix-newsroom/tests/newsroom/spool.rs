//! Acknowledged entries reach the inbox exactly once, and leave no readable copy in the spool.

use std::fs;
use std::path::{Path, PathBuf};

use qmix_newsroom::{Follower, NewsroomError, drain_spool, restore_backup, write_backup};
use qmix_protocol::BatchNumber;

use crate::exit_group::{CASCADE, MockExitGroup, Workspace, build_entries, get_key};

/// The sample of the current format version.
const SAMPLE_DIRECTORY: &str = "tests/newsroom/samples/spool-v2";

/// Returns a workspace whose spool has one segment for each of 3 batches of 2 tips.
async fn spool_three_batches() -> (MockExitGroup, Workspace) {
    let (entry_lists, workspace) = ([(); 3].map(|()| build_entries(5, 2)), Workspace::new());
    for batch_count in 1..=3 {
        let group = MockExitGroup::start(&entry_lists[..batch_count]).await;
        group.run_follower(Follower::start_download, &workspace.inbox).await;
        assert_eq!(group.observations.borrow().acknowledged_batch, batch_count as u64);
    }
    assert_eq!((workspace.count_tips(), workspace.list_spool_files().len()), (0, 3));
    (MockExitGroup::start(&entry_lists).await, workspace)
}

#[tokio::test(flavor = "multi_thread")]
async fn restarted_follower_stores_spooled_tips_without_downloading_them_again() {
    let (group, workspace) = spool_three_batches().await;
    fs::write(workspace.get_spool_directory().join(".tmpPartial"), b"qmix-seg").unwrap();
    group.run_follower(Follower::start, &workspace.inbox).await;
    assert_eq!((workspace.count_tips(), group.observations.borrow().read_batch), (6, 0));
    assert_eq!(workspace.inbox.get_cursor(CASCADE).unwrap(), BatchNumber(3));
    assert_eq!(workspace.list_spool_files(), [] as [PathBuf; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_and_interrupted_drains_store_each_tip_once() {
    let (_group, workspace) = spool_three_batches().await;
    let (paths, link_path) = (workspace.list_spool_files(), workspace.root.path().join("link"));
    let first_segment = fs::read(&paths[0]).unwrap();
    // The link shows what the freed blocks of the file hold.
    fs::hard_link(&paths[1], &link_path).unwrap();
    std::thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| drain_spool(&get_key(), &workspace.inbox).unwrap());
        }
    });
    assert!(fs::read(&link_path).unwrap().starts_with(&[0; 96]));

    // A crash after the commit leaves a segment that is intact or erased.
    fs::write(&paths[0], first_segment).unwrap();
    fs::rename(link_path, &paths[1]).unwrap();
    drain_spool(&get_key(), &workspace.inbox).unwrap();
    assert_eq!((workspace.count_tips(), workspace.list_spool_files().len()), (6, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn segment_holds_no_entry_in_the_clear() {
    let (entries, workspace) = (build_entries(1, 1), Workspace::new());
    let group = MockExitGroup::start(std::slice::from_ref(&entries)).await;
    group.run_follower(Follower::start_download, &workspace.inbox).await;
    let segment = fs::read(&workspace.list_spool_files()[0]).unwrap();
    assert!(segment.len() > entries.len());
    assert!(!segment.windows(32).any(|window| window == &entries[4..36]));
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_includes_spooled_tips() {
    let (_group, workspace) = spool_three_batches().await;
    let paths = ["backup", "key", "restored"].map(|name| workspace.root.path().join(name));
    write_backup(&get_key(), &workspace.inbox, &paths[0], drop).unwrap();
    let restored = restore_backup(&paths[0], &paths[1], &paths[2], drop).unwrap();
    assert_eq!(restored.count_tips().unwrap().total, 6);
}

#[tokio::test(flavor = "multi_thread")]
async fn missing_segment_is_downloaded_again() {
    let (group, workspace) = spool_three_batches().await;
    fs::remove_file(&workspace.list_spool_files()[1]).unwrap();
    drain_spool(&get_key(), &workspace.inbox).unwrap();
    assert_eq!(workspace.inbox.get_cursor(CASCADE).unwrap(), BatchNumber(1));
    group.run_follower(Follower::start, &workspace.inbox).await;
    assert_eq!(workspace.count_tips(), 6);
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_segment_is_reported_and_downloaded_again() {
    // The magic number, the file key, the completed batch and an entry.
    for offset in [0, 20, 60, 500] {
        let (group, workspace) = spool_three_batches().await;
        flip_bit(&workspace.list_spool_files()[1], offset);
        let error = drain_spool(&get_key(), &workspace.inbox).unwrap_err();
        assert!(matches!(error, NewsroomError::DamagedSegment { .. }), "{offset}: {error}");
        group.run_follower(Follower::start, &workspace.inbox).await;
        assert_eq!(
            (workspace.count_tips(), group.observations.borrow().acknowledged_batch),
            (6, 3)
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_segment_is_downloaded_again_before_it_is_acknowledged() {
    let (group, workspace) = spool_three_batches().await;
    flip_bit(&workspace.list_spool_files()[1], 500);
    group.run_follower(Follower::start_download, &workspace.inbox).await;
    drain_spool(&get_key(), &workspace.inbox).unwrap_err();
    drain_spool(&get_key(), &workspace.inbox).unwrap();
    assert_eq!(workspace.count_tips(), 6);
}

#[tokio::test(flavor = "multi_thread")]
async fn segment_of_an_unknown_version_is_refused_and_kept() {
    let (_group, workspace) = spool_three_batches().await;
    let paths = workspace.list_spool_files();
    // A newer release writes another checksum with its version.
    [9, 80].into_iter().for_each(|offset| flip_bit(&paths[0], offset));
    let error = drain_spool(&get_key(), &workspace.inbox).unwrap_err();
    assert!(matches!(error, NewsroomError::FormatVersion { version: 258, .. }), "{error}");
    assert_eq!(workspace.list_spool_files(), paths);
}

#[tokio::test(flavor = "multi_thread")]
async fn flipped_bit_in_the_version_of_a_segment_delays_no_tip() {
    let (_group, workspace) = spool_three_batches().await;
    workspace.list_spool_files().iter().zip(8..).for_each(|(path, offset)| flip_bit(path, offset));
    drain_spool(&get_key(), &workspace.inbox).unwrap();
    assert_eq!(workspace.count_tips(), 6);
}

fn flip_bit(path: &Path, offset: usize) {
    let mut bytes = fs::read(path).unwrap();
    bytes[offset] ^= 1;
    fs::write(path, bytes).unwrap();
}

fn copy_files(source_directory: &Path, target_directory: &Path) {
    fs::create_dir_all(target_directory).unwrap();
    for entry in fs::read_dir(source_directory).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), target_directory.join(entry.file_name())).unwrap();
    }
}

async fn check_sample(sample_directory: &str) {
    let workspace = Workspace::new();
    copy_files(sample_directory.as_ref(), &workspace.get_spool_directory());
    MockExitGroup::start(&[]).await.run_follower(Follower::start, &workspace.inbox).await;
    assert_eq!(workspace.count_tips(), 1);
    assert_eq!(workspace.inbox.get_cursor(CASCADE).unwrap(), BatchNumber(1));
}

#[tokio::test(flavor = "multi_thread")]
async fn sample_of_format_version_1_opens() {
    check_sample("tests/newsroom/samples/spool-v1").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn sample_of_format_version_2_opens() {
    check_sample(SAMPLE_DIRECTORY).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "writes the sample of a new format version"]
async fn write_sample() {
    assert!(!Path::new(SAMPLE_DIRECTORY).exists(), "{SAMPLE_DIRECTORY} must not change");
    let (group, workspace) = (MockExitGroup::start(&[build_entries(2, 1)]).await, Workspace::new());
    group.run_follower(Follower::start_download, &workspace.inbox).await;
    copy_files(&workspace.get_spool_directory(), SAMPLE_DIRECTORY.as_ref());
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement"]
async fn measure_drain_of_own_tips() {
    let (batches, workspace) = ([(); 25].map(|()| build_entries(8000, 8000)), Workspace::new());
    let group = MockExitGroup::start(&batches).await;
    group.run_follower(Follower::start_download, &workspace.inbox).await;
    let start_time = std::time::Instant::now();
    drain_spool(&get_key(), &workspace.inbox).unwrap();
    println!("{:?} for {} tips", start_time.elapsed(), workspace.count_tips());
}
