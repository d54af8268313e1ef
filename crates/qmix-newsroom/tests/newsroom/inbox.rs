//! An inbox acknowledges only what it has stored and what survives a power loss.

use std::time::Duration;

use qmix_crypto::{TipId, seal_tip_v2};
use qmix_newsroom::{Follower, Inbox, Notice};
use qmix_protocol::{BatchNumber, CascadeId};
use tokio::time::{sleep, timeout};

use crate::exit_group::{
    CASCADE, CONTEXT, MockExitGroup, TIMEOUT, Workspace, build_entries, get_key,
};

#[test]
fn opening_moves_earlier_commits_out_of_the_log() {
    let directory = tempfile::tempdir().unwrap();
    let (path, copy_path) = (directory.path().join("inbox"), directory.path().join("copy"));
    // This handle stays open, so it leaves its log behind as a killed process does.
    let killed = Inbox::open(&path).unwrap();
    killed.store_tips(CascadeId(0), BatchNumber(7), &[(TipId([1; 16]), b"tip".into())]).unwrap();
    let restarted = Inbox::open(&path).unwrap();
    assert_eq!(restarted.get_cursor(CascadeId(0)).unwrap(), BatchNumber(7));

    // The copy lacks the log, which stands for the loss of its unsynced frames.
    std::fs::copy(&path, &copy_path).unwrap();
    assert_eq!(Inbox::open(&copy_path).unwrap().count_tips().unwrap().total, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn both_seals_open_and_a_replayed_entry_does_not_restore_a_deleted_tip() {
    let key = get_key().get_public().sealing_key;
    let entry = seal_tip_v2(&mut rand::rng(), CONTEXT.network, 0, &key, TipId([1; 16]), b"tip");
    let entry = bytes::Bytes::from(entry.unwrap());
    let (batches, workspace) = ([entry.clone(), build_entries(2, 1), entry], Workspace::new());
    MockExitGroup::start(&batches[..2]).await.run_follower(Follower::start, &workspace.inbox).await;
    assert_eq!(workspace.count_tips(), 2);
    workspace.inbox.delete_tips(&[1]).unwrap();
    MockExitGroup::start(&batches).await.run_follower(Follower::start, &workspace.inbox).await;
    assert_eq!((workspace.count_tips(), workspace.inbox.get_cursor(CASCADE).unwrap().0), (1, 3));
}

/// Before 3.51.3, a checkpoint that raced with another process's commit could corrupt an inbox.
#[test]
fn sqlite_has_the_fix_for_concurrent_log_resets() {
    assert!(rusqlite::version_number() >= 3_051_003, "SQLite {}", rusqlite::version());
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_cursor_skips_no_tip() {
    let entry_lists = [(); 3].map(|()| build_entries(5, 2));
    for assignment in ["batch = 3", "batch = 1025", "batch = -1", "batch = 'a'", "page_count = 1"] {
        let workspace = Workspace::new();
        let group = MockExitGroup::start(&entry_lists[..1]).await;
        group.run_follower(Follower::start, &workspace.inbox).await;
        let connection = rusqlite::Connection::open(workspace.inbox.path()).unwrap();
        connection.execute(&format!("UPDATE cursors SET {assignment}"), []).unwrap();

        let group = MockExitGroup::start(&entry_lists).await;
        group.run_follower(Follower::start, &workspace.inbox).await;
        let acknowledged_batch = group.observations.borrow().acknowledged_batch;
        assert_eq!((workspace.count_tips(), acknowledged_batch), (6, 3), "{assignment}");
        assert_eq!(workspace.inbox.get_cursor(CASCADE).unwrap(), BatchNumber(3));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn dismissed_acknowledgement_of_another_inbox_is_not_reported_again() {
    let group = MockExitGroup::start(&[build_entries(1, 1)]).await;
    group.run_follower(Follower::start, &Workspace::new().inbox).await;
    let (Workspace { inbox, .. }, mut acknowledgements) =
        (&Workspace::new(), group.acknowledgement.subscribe());
    let _follower = group.start_follower(Follower::start, inbox);
    let report = async {
        while inbox.list_notices().unwrap() != [(1, Notice::OtherInbox)] {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(TIMEOUT, report).await.unwrap();
    inbox.dismiss_notices(1).unwrap();
    // The follower reads the stored acknowledgement again before it sends its own.
    timeout(TIMEOUT, acknowledgements.changed()).await.unwrap().unwrap();
    assert_eq!(inbox.list_notices().unwrap(), []);
}
