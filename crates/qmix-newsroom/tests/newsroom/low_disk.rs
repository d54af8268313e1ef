//! A backlog that exceeds the spool's capacity neither waits for the inbox nor loses a tip.

use std::time::{Duration, Instant};

use qmix_crypto::BUCKET_ENTRY_BYTES;
use qmix_newsroom::{Follower, NewsroomError, drain_spool};
use tokio::time::timeout;

use crate::exit_group::{
    MockExitGroup, TIMEOUT, Workspace, build_entries, get_key, wait_for_error,
};

const CAPACITY_BYTES: u64 = 16 << 20;
const AVAILABLE_BYTES: u64 = 4 * CAPACITY_BYTES;

/// Blocks every write to the inbox until the result is dropped.
fn lock_inbox(workspace: &Workspace) -> rusqlite::Connection {
    let lock = rusqlite::Connection::open(workspace.inbox.path()).unwrap();
    lock.execute_batch("BEGIN IMMEDIATE").unwrap();
    lock
}

#[tokio::test]
async fn download_beyond_the_capacity_has_a_fixed_rate_while_the_inbox_stalls() {
    // 40 MiB, of which the 24 beyond the capacity take 3 s.
    const BATCH_COUNT: u64 = 40;
    let entry_lists = Vec::from_iter((0..BATCH_COUNT).map(|_| build_entries(500, 1)));
    let group = MockExitGroup::start(&entry_lists).await;
    let workspace = Workspace::with_available_bytes(AVAILABLE_BYTES);
    let start_time = Instant::now();
    let follower = group.start_follower(Follower::start, &workspace.inbox);
    let (monitor, lock) = (follower.get_monitor(), lock_inbox(&workspace));
    let download = async {
        while monitor.get_progress()[0].stored_batch.0 < BATCH_COUNT {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(TIMEOUT, download).await.unwrap();
    assert!(start_time.elapsed() >= Duration::from_secs(3), "{:?}", start_time.elapsed());

    drop(lock);
    assert_eq!(monitor.wait_until_caught_up(TIMEOUT).await, []);
    assert_eq!(workspace.count_tips(), BATCH_COUNT);
}

#[tokio::test]
async fn download_without_a_drain_stops_at_the_capacity_and_resumes_inside_the_batch() {
    const SPOOL_PAGE_COUNT: u64 = CAPACITY_BYTES / (256 * BUCKET_ENTRY_BYTES as u64);
    // Each page has one tip.
    const PAGE_COUNT: u64 = 80;
    let entries = Vec::from_iter((0..PAGE_COUNT).map(|_| build_entries(256, 1))).concat();
    let group = MockExitGroup::start(&[entries.into()]).await;
    let workspace = Workspace::with_available_bytes(AVAILABLE_BYTES);
    while PAGE_COUNT - workspace.count_tips() > SPOOL_PAGE_COUNT {
        let tip_count = workspace.count_tips();
        let follower = group.start_follower(Follower::start_download, &workspace.inbox);
        let lock = lock_inbox(&workspace);
        let error = wait_for_error(follower).await;
        assert!(matches!(error, NewsroomError::SpoolFull { .. }), "{error}");
        let paths = workspace.list_spool_files();
        let byte_count: u64 = paths.iter().map(|path| path.metadata().unwrap().len()).sum();
        assert!(byte_count <= CAPACITY_BYTES, "{byte_count}");
        assert_eq!(group.observations.borrow().acknowledged_batch, 0);

        drop(lock);
        drain_spool(&get_key(), &workspace.inbox).unwrap();
        assert!(workspace.count_tips() > tip_count);
    }
    group.run_follower(Follower::start_download, &workspace.inbox).await;
    drain_spool(&get_key(), &workspace.inbox).unwrap();
    assert_eq!(workspace.count_tips(), PAGE_COUNT);
    assert_eq!(group.observations.borrow().acknowledged_batch, 1);
}
