//! The inbox gets skipped, changed and lost tips from the relays again, and no others.

use std::fs;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use qmix_crypto::{TipId, TipPart, seal_part, seal_tip, seal_tip_v2};
use qmix_newsroom::{
    ExitNetwork, Follower, Inbox, KeyRing, NewsroomError, NewsroomKey, Notice, Passphrase,
    RingFollower, drain_spool,
};
use qmix_protocol::BatchNumber;
use qmix_protocol::directory::MailboxState;
use rusqlite::Connection;
use tempfile::TempDir;
use tokio::time::timeout;

use crate::damage::{CELL_COUNT_OFFSET, modify_root_page};
use crate::earlier_tips::run_sql;
use crate::exit_group::{
    CASCADE, CONTEXT, MockExitGroup, TIMEOUT, Workspace, get_key, wait_for_error,
};
use crate::restores::{back_up_inbox, restore_copy};
use crate::unprinted_tips::print_new_tips;

pub fn seal_text(text: &str) -> Bytes {
    let (key, id) = (get_key().get_public().sealing_key, TipId(rand::random()));
    seal_tip_v2(&mut rand::rng(), CONTEXT.network, 0, &key, id, text.as_bytes()).unwrap().into()
}

pub fn seal_parts(texts: &[&str]) -> Bytes {
    let (key, id) = (get_key().get_public().sealing_key, TipId(rand::random()));
    let seal = |(index, text): (u8, &&str)| {
        let part = TipPart { index, count: texts.len() as u8, reply_key: [9; 32] };
        seal_part(&mut rand::rng(), CONTEXT.network, 0, &key, id, part, text.as_bytes()).unwrap()
    };
    (0..).zip(texts).flat_map(seal).collect()
}

/// Returns the texts of the intact tips, in alphabetical order.
pub fn list_texts(inbox: &Inbox) -> Vec<String> {
    let tips = inbox.search_tips(&Default::default(), 99).unwrap().into_iter();
    let tips = tips.filter(|tip| !tip.is_damaged);
    let mut texts = Vec::from_iter(tips.map(|tip| String::from_utf8(tip.body).unwrap()));
    texts.sort();
    texts
}

/// Release 0.1 has stored and acknowledged batch 1, of which it could open one tip.
#[tokio::test(flavor = "multi_thread")]
async fn converted_inbox_of_0_1_gets_the_tips_that_it_has_skipped() {
    let gap = Notice::Gap { cascade: 0, first_batch: 2, last_batch: 2 };
    for (deleted_batch, expected_texts, expected_notices) in [
        (0, &["A stored tip.", "last", "later", "skipped"][..], &[][..]),
        (1, &["A stored tip.", "last", "later"], &[]),
        (2, &["A stored tip.", "last"], &[(1, gap)]),
    ] {
        let (root, key) = (TempDir::new().unwrap(), get_key().get_public().sealing_key);
        let path = root.path().join("inbox");
        fs::copy("../qmix/tests/samples/newsroom-v2/inbox", &path).unwrap();
        let database = Connection::open(&path).unwrap();
        let sql = "UPDATE owner SET (network, sealing_key) = (?1, ?2)";
        database.execute(sql, [CONTEXT.network.0, key.0]).unwrap();
        let id =
            TipId(database.query_row("SELECT tip_id FROM tips", [], |row| row.get(0)).unwrap());
        drop(database);
        let stored = seal_tip(&mut rand::rng(), &CONTEXT, 0, &key, id, b"A stored tip.").unwrap();
        let first_batch = [stored.into(), seal_text("skipped")].concat().into();
        let group =
            MockExitGroup::start(&[first_batch, seal_text("later"), seal_text("last")]).await;
        group.requests.deleted_batch.store(deleted_batch, Ordering::SeqCst);
        group.acknowledgement.send_replace(Some(get_key().acknowledgement_secret().sign(
            CONTEXT.network,
            CASCADE,
            BatchNumber(1),
        )));

        let inbox = Inbox::open(&path).unwrap();
        group.run_follower(Follower::start, &inbox).await;
        assert_eq!(list_texts(&inbox), expected_texts);
        assert_eq!(inbox.list_notices().unwrap(), expected_notices);
        group.requests.read_queries.lock().unwrap().clear();
        group.run_follower(Follower::start, &inbox).await;
        assert!(group.requests.read_queries.lock().unwrap().iter().all(|query| query.batch.0 > 3));
    }
}

/// Returns an inbox with a whole tip, a tip with a reply key and a long tip, and one deleted tip.
/// The group hides a fifth batch with the tip "later".
pub async fn receive_three_tips() -> (MockExitGroup, Workspace) {
    let batches = [
        seal_text("deleted"),
        seal_text("whole"),
        seal_parts(&["thread"]),
        seal_parts(&["long ", "tip"]),
        seal_text("later"),
    ];
    let (group, workspace) = (MockExitGroup::start(&batches).await, Workspace::new());
    group.requests.hidden_batch_count.send_replace(1);
    group.run_follower(Follower::start, &workspace.inbox).await;
    workspace.inbox.delete_tips(&[1]).unwrap();
    print_new_tips(&workspace.inbox);
    (group, workspace)
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_rows_are_downloaded_again_once_and_a_deleted_tip_is_not() {
    for is_restored in [false, true] {
        let (group, Workspace { inbox, root }) = receive_three_tips().await;
        let path = inbox.path().to_owned();
        drop(inbox);
        modify_root_page(&path, "tips", |page| page[CELL_COUNT_OFFSET] ^= 2);
        let workspace = Workspace { inbox: Inbox::open(&path).unwrap(), root };
        let inbox = if is_restored {
            back_up_inbox(&workspace);
            restore_copy(&workspace, "copy")
        } else {
            workspace.inbox.verify_tip_count(0).unwrap_err();
            workspace.inbox.clone()
        };
        for _ in 0..2 {
            group.run_follower(Follower::start, &inbox).await;
            assert_eq!(list_texts(&inbox), ["long tip", "thread", "whole"]);
            inbox.verify_tip_count(0).ok();
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_row_header_hides_no_other_tip_and_prevents_no_backup() {
    let (group, Workspace { inbox, root }) = receive_three_tips().await;
    let path = inbox.path().to_owned();
    drop(inbox);
    // The length of the second row's header follows one byte each for its size and its id.
    modify_root_page(&path, "tips", |page| {
        page[usize::from(u16::from_be_bytes([page[10], page[11]])) + 2] ^= 0x40;
    });
    let workspace = Workspace { inbox: Inbox::open(&path).unwrap(), root };
    assert_eq!(list_texts(&workspace.inbox), ["long tip", "whole"]);
    let mut tip_count = 0;
    let count_tip = |_: &_| {
        tip_count += 1;
        Ok::<_, NewsroomError>(())
    };
    let error = workspace.inbox.visit_tips(count_tip).unwrap_err();
    assert!(matches!(error, NewsroomError::DamagedTip { sequence: 3, .. }), "{error}");
    assert_eq!(tip_count, 2);
    back_up_inbox(&workspace);
    let restored = restore_copy(&workspace, "copy");
    group.run_follower(Follower::start, &restored).await;
    assert_eq!(list_texts(&restored), ["long tip", "thread", "whole"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_header_of_a_hash_is_not_taken_for_a_damaged_tip() {
    let (_group, Workspace { inbox, root: _root }) = receive_three_tips().await;
    let path = inbox.path().to_owned();
    drop(inbox);
    // The length of the second hash's header follows one byte for its size.
    modify_root_page(&path, "tip_digests", |page| {
        page[usize::from(u16::from_be_bytes([page[10], page[11]])) + 1] ^= 0x40;
    });
    assert_eq!(list_texts(&Inbox::open(&path).unwrap()), ["long tip", "thread", "whole"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn changed_tips_are_downloaded_again_and_printed_as_repeats() {
    let (group, workspace) = receive_three_tips().await;
    let inbox = workspace.inbox.set_passphrase(&Passphrase::new("passphrase")).unwrap();
    let database = Connection::open(inbox.path()).unwrap();
    database.execute("UPDATE tips SET body = zeroblob(length(body))", []).unwrap();
    assert_eq!(list_texts(&inbox), [""; 0]);
    // The user does not wait for the replacement of this one.
    inbox.delete_tips(&[2]).unwrap();
    group.run_follower(Follower::start, &inbox).await;
    assert_eq!(list_texts(&inbox), ["long tip", "thread", "whole"]);
    assert_eq!(print_new_tips(&inbox), [(6, true), (7, true), (9, true)]);
    crate::damage::store_tips(&inbox, 1, b"later");
    assert_eq!(print_new_tips(&inbox), [(10, false)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_hashes_repeat_no_tip_and_bring_no_deleted_one_back() {
    for has_changed_tip in [false, true] {
        let (group, Workspace { inbox, root: _root }) = receive_three_tips().await;
        let database = Connection::open(inbox.path()).unwrap();
        database.execute("UPDATE tip_digests SET digest = randomblob(32)", []).unwrap();
        let sql = "UPDATE tips SET body = x'00' WHERE sequence = 2 AND ?1";
        database.execute(sql, [has_changed_tip]).unwrap();
        assert_eq!(list_texts(&inbox).len(), 3 - usize::from(has_changed_tip));
        group.run_follower(Follower::start, &inbox).await;
        assert_eq!(list_texts(&inbox), ["long tip", "thread", "whole"]);
        assert_eq!(print_new_tips(&inbox), [(6, true)][..has_changed_tip.into()]);
    }
}

/// Returns the inbox of a retired key after its only tip was damaged, its keys, and its exit group.
async fn damage_tip_of_a_complete_key() -> (Workspace, KeyRing, MockExitGroup) {
    let new_key = NewsroomKey::from_seed([2; 32]);
    let mut keys = KeyRing::from(&get_key());
    keys.add_key(new_key.clone());
    let (batches, workspace) = (["tip", "after the retirement"].map(seal_text), Workspace::new());
    let database = Connection::open(workspace.inbox.path()).unwrap();
    for batch_count in [1, 2] {
        let group = MockExitGroup::start(&batches[..batch_count]).await;
        group.replace_key(&new_key);
        group.modify_directory(|directory| directory.mailboxes[0].state = MailboxState::Retired);
        let network = ExitNetwork::new(group.directory.subscribe(), None);
        let follower = RingFollower::start(&network, &keys, &workspace.inbox).unwrap();
        assert_eq!(follower.get_monitor().wait_until_caught_up(TIMEOUT).await, [].into());
        follower.get_monitor().get_progress().complete_retired_keys().unwrap();
        follower.finish().await;
    }
    database.execute("UPDATE tips SET body = x'00'", []).unwrap();
    workspace.inbox.read_tips(&[1]).unwrap();
    let group = MockExitGroup::start(&batches).await;
    group.replace_key(&new_key);
    (workspace, keys, group)
}

#[tokio::test(flavor = "multi_thread")]
async fn rescan_of_a_complete_key_reports_no_gap() {
    let (workspace, keys, group) = damage_tip_of_a_complete_key().await;
    group.requests.deleted_batch.store(2, Ordering::SeqCst);
    group.run_ring_follower(&keys, &workspace.inbox).await;
    assert_eq!(workspace.inbox.list_notices().unwrap(), []);
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_tip_of_a_retired_key_is_downloaded_again_and_a_later_tip_is_not() {
    for start in [RingFollower::start, RingFollower::start_download] {
        let (Workspace { inbox, .. }, keys, group) = &damage_tip_of_a_complete_key().await;
        let follower =
            start(&ExitNetwork::new(group.directory.subscribe(), None), keys, inbox).unwrap();
        let monitor = follower.get_monitor();
        assert_eq!(monitor.wait_until_caught_up(TIMEOUT).await, [].into());
        assert!(!monitor.has_retired_keys(), "`serve` would restart its follower");
        follower.finish().await;
        drain_spool(keys.clone(), inbox).unwrap();
        assert_eq!(list_texts(inbox), ["tip"]);
        monitor.get_progress().verify_cursors().unwrap();
        assert_eq!(monitor.get_progress().count_unopened_batches().unwrap(), 0);
        assert_eq!(inbox.get_cursor(CASCADE).unwrap().0, 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn running_follower_stops_so_that_its_successor_gets_a_changed_tip() {
    let (group, Workspace { inbox, root: _root }) = receive_three_tips().await;
    let follower = group.start_follower(Follower::start, &inbox);
    damage_whole_tip(&inbox);
    let later_group = MockExitGroup::start(&[(); 5].map(|()| seal_text("later"))).await;
    group.directory.send_replace(later_group.directory.borrow().clone());
    let error = wait_for_error(follower).await;
    assert!(error.to_string().contains("lacks tips of earlier batches"), "{error}");
}

/// Changes the text of the tip "whole", and lets the inbox notice that.
fn damage_whole_tip(inbox: &Inbox) {
    let database = Connection::open(inbox.path()).unwrap();
    database.execute("UPDATE tips SET body = x'00' WHERE sequence = 2", []).unwrap();
    inbox.read_tips(&[2]).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn new_tip_does_not_wait_for_a_rescan() {
    for is_restarted in [false, true] {
        let (group, Workspace { inbox, root: _root }) = receive_three_tips().await;
        damage_whole_tip(&inbox);
        group.requests.stalled_batch.send_replace(4);
        group.requests.hidden_batch_count.send_replace(0);
        let mut follower = group.start_follower(Follower::start, &inbox);
        let tips = timeout(TIMEOUT, follower.next_tips()).await.expect("the tip waits").unwrap().1;
        assert_eq!(tips[0].body, b"later");
        assert_eq!(follower.get_monitor().get_progress()[0].stored_batch.0, 0);
        if is_restarted {
            drop(follower);
            follower = group.start_follower(Follower::start, &inbox);
        }
        group.requests.stalled_batch.send_replace(0);
        assert_eq!(follower.get_monitor().wait_until_caught_up(TIMEOUT).await, []);
        assert_eq!(list_texts(&inbox), ["later", "long tip", "thread", "whole"]);
        inbox.verify_cursor(CASCADE, BatchNumber(5)).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn new_tip_during_a_rescan_is_not_marked_as_a_repeat() {
    let (group, Workspace { inbox, root: _root }) = receive_three_tips().await;
    damage_whole_tip(&inbox);
    group.requests.stalled_batch.send_replace(4);
    group.requests.hidden_batch_count.send_replace(0);
    let mut follower = group.start_follower(Follower::start, &inbox);
    let tips = timeout(TIMEOUT, follower.next_tips()).await.unwrap().unwrap().1;
    group.requests.stalled_batch.send_replace(0);
    assert_eq!(follower.get_monitor().wait_until_caught_up(TIMEOUT).await, []);
    assert_eq!(print_new_tips(&inbox), [(tips[0].sequence, false), (tips[0].sequence + 1, true)]);
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the new tip waits")]
async fn known_issue_new_tip_waits_for_the_backlog_of_a_restored_inbox() {
    let (group, _) = receive_three_tips().await;
    let workspace = Workspace::new();
    back_up_inbox(&workspace);
    group.requests.stalled_batch.send_replace(4);
    group.requests.hidden_batch_count.send_replace(0);
    let mut follower = group.start_follower(Follower::start, &restore_copy(&workspace, "copy"));
    // The backlog never arrives, so no timeout would be long enough.
    timeout(Duration::from_secs(1), follower.next_tips())
        .await
        .expect("the new tip waits")
        .unwrap();
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the tip is printed twice")]
async fn known_issue_damaged_tip_is_printed_again_with_a_mark() {
    let (group, Workspace { inbox, root: _root }) = receive_three_tips().await;
    damage_whole_tip(&inbox);
    group.run_follower(Follower::start, &inbox).await;
    assert_eq!(print_new_tips(&inbox), [], "the tip is printed twice");
}

#[test]
#[should_panic(expected = "the tip is printed twice")]
fn known_issue_restored_inbox_prints_tips_again_with_a_mark() {
    let workspace = Workspace::new();
    crate::damage::store_tips(&workspace.inbox, 1, b"tip");
    back_up_inbox(&workspace);
    print_new_tips(&workspace.inbox);
    assert_eq!(print_new_tips(&restore_copy(&workspace, "copy")), [], "the tip is printed twice");
}

#[tokio::test(flavor = "multi_thread")]
async fn follower_notices_a_damaged_tip_without_a_new_batch() {
    let (group, Workspace { inbox, root: _root }) = receive_three_tips().await;
    let follower = group.start_follower(Follower::start, &inbox);
    assert_eq!(follower.get_monitor().wait_until_caught_up(TIMEOUT).await, []);
    damage_whole_tip(&inbox);
    assert!(matches!(wait_for_error(follower).await, NewsroomError::RescanPending { .. }));
}

#[tokio::test(flavor = "multi_thread")]
async fn tip_that_was_unreadable_for_a_time_is_printed_and_not_stored_twice() {
    let (group, Workspace { inbox, root: _root }) = receive_three_tips().await;
    group.requests.hidden_batch_count.send_replace(0);
    group.run_follower(Follower::start, &inbox).await;
    crate::damage::store_tips(&inbox, 1, b"next");
    // The print cursor passes the tip "later", and the three earlier ones are requested too.
    run_sql(&inbox, "UPDATE tips SET received_at = -received_at WHERE sequence < 7");
    inbox.print_new_tips(|_, _| Ok::<_, NewsroomError>(())).unwrap_err();
    assert_eq!(list_texts(&inbox), ["next"]);
    run_sql(&inbox, "UPDATE tips SET received_at = abs(received_at)");
    inbox.delete_tips(&[2]).unwrap();
    group.run_follower(Follower::start, &inbox).await;
    assert_eq!(list_texts(&inbox), ["later", "long tip", "next", "thread"]);
    assert_eq!(print_new_tips(&inbox), [(8, true), (9, true), (10, true)]);
    assert_eq!(inbox.read_thread(8).unwrap().unwrap().sequences, [8, 9]);
    crate::damage::store_tips(&inbox, 1, b"last");
    assert_eq!(print_new_tips(&inbox), [(11, false)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn tip_that_is_downloaded_again_keeps_its_position_in_its_thread() {
    let long_tip = seal_parts(&["a", "b"]);
    let (first_part, second_part) = long_tip.split_at(long_tip.len() / 2);
    let [first_part, second_part] = [first_part, second_part].map(Bytes::copy_from_slice);
    let batches = [first_part, seal_parts(&["c"]), second_part, seal_parts(&["d"])];
    let group = MockExitGroup::start(&batches).await;
    for (sequence, expected_sequences) in [(2, [3, 5, 4]), (3, [6, 2, 4])] {
        let Workspace { inbox, .. } = &Workspace::new();
        group.run_follower(Follower::start, inbox).await;
        run_sql(inbox, &format!("UPDATE tips SET body = x'00' WHERE sequence = {sequence}"));
        inbox.read_tips(&[sequence]).unwrap();
        group.run_follower(Follower::start, inbox).await;
        inbox.delete_tips(&[sequence]).unwrap();
        assert_eq!(inbox.read_thread(4).unwrap().unwrap().sequences, expected_sequences);
    }
}
