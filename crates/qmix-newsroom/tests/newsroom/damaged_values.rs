//! Changed values that SQLite's own check does not see, and damage that is only temporary.

use qmix_newsroom::{Follower, Inbox, KeyRing, TipFilter};
use rusqlite::Connection;

use crate::damage::{modify_root_page, store_tips};
use crate::damaged_pages::{copy_with_damage, flip_cell_byte};
use crate::earlier_tips::run_sql;
use crate::exit_group::{MockExitGroup, Workspace, get_key};
use crate::reply_rounds::{MockChannel, get_reply_key};
use crate::rescans::{list_texts, receive_three_tips, seal_parts};
use crate::restores::{back_up_inbox, restore_copy};
use crate::threads::receive_tips;
use crate::unprinted_tips::print_new_tips;

#[test]
fn damaged_counter_hides_no_new_tip_and_repeats_no_printed_number() {
    for assignment in ["seq = 0", "seq = -2", "seq = 'x'", "name = 'uips'", "name = NULL"] {
        let Workspace { inbox, root: _root } = Workspace::new();
        store_tips(&inbox, 2, b"tip");
        print_new_tips(&inbox);
        inbox.delete_tips(&[1, 2]).unwrap();
        run_sql(&inbox, &format!("UPDATE sqlite_sequence SET {assignment} WHERE name = 'tips'"));
        store_tips(&inbox, 1, b"tip");
        assert!(matches!(print_new_tips(&inbox)[..], [(3.., false)]), "{assignment}");
    }
}

#[test]
#[should_panic(expected = "a deleted tip's number names another tip")]
fn known_issue_damaged_counter_repeats_a_number_that_fetch_has_not_printed() {
    let Workspace { inbox, root: _root } = Workspace::new();
    store_tips(&inbox, 2, b"tip");
    inbox.delete_tips(&[1, 2]).unwrap();
    run_sql(&inbox, "UPDATE sqlite_sequence SET seq = 0");
    let inbox = Inbox::open(inbox.path()).unwrap();
    store_tips(&inbox, 1, b"tip");
    assert!(inbox.get_last_sequence().unwrap() > 2, "a deleted tip's number names another tip");
}

#[tokio::test(flavor = "multi_thread")]
async fn reply_is_not_sealed_for_a_damaged_network_identifier() {
    let Workspace { inbox, root } = receive_tips([get_reply_key(0)]).await;
    let group = MockExitGroup::start(&[]).await;
    let (directory, key_path) = (group.directory.borrow().clone(), root.path().join("key"));
    KeyRing::from(&get_key()).save(&key_path).unwrap();
    let keys = KeyRing::load(&key_path, None).unwrap();
    inbox.bind_keys(&directory, &keys).unwrap();
    let mut network = directory.network;
    network.0[5] ^= 1;
    run_sql(&inbox, &format!("UPDATE keys SET network = x'{}'", hex::encode(network.0)));
    let error = inbox.queue_reply(1, "text").unwrap_err();
    assert!(error.to_string().contains("network is damaged"), "{error}");
    inbox.bind_keys(&directory, &keys).unwrap();
    inbox.queue_reply(1, "text").unwrap();
    let channel = MockChannel::default();
    channel.run_round(&inbox).await;
    assert_eq!(channel.open_replies(0), ["text"]);
}

#[test]
fn tip_that_is_readable_again_does_not_match_every_search() {
    let Workspace { inbox, root: _root } = Workspace::new();
    store_tips(&inbox, 1, b"tip");
    // A read error changes no revision.
    let set_body = |body| {
        run_sql(&inbox, &format!("UPDATE tips SET body = {body}; DELETE FROM block_revisions"))
    };
    let filter = TipFilter { text: "casino".into(), is_unread_only: false };
    set_body("1");
    assert_eq!(inbox.find_tips(&filter).unwrap(), [1]);
    set_body("CAST('tip' AS BLOB)");
    assert!(inbox.find_tips(&filter).unwrap().is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_repairs_a_key_row_whose_lengths_are_wrong_but_add_up() {
    let (group, original) = receive_three_tips().await;
    let workspace = copy_with_damage(&original, |path| flip_cell_byte(path, "keys", 0, 3, 0x80));
    back_up_inbox(&workspace);
    let restored = restore_copy(&workspace, "copy");
    group.requests.hidden_batch_count.send_replace(0);
    group.run_follower(Follower::start, &restored).await;
    assert_eq!(list_texts(&restored), ["later", "long tip", "thread", "whole"]);
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the inbox has the tip twice")]
async fn known_issue_tip_that_is_unreadable_during_a_download_is_stored_twice() {
    let (group, Workspace { inbox, root: _root }) = receive_three_tips().await;
    let toggle_damage = "UPDATE tips SET received_at = -received_at WHERE sequence = 2";
    run_sql(&inbox, toggle_damage);
    inbox.verify_tips().unwrap_err();
    group.run_follower(Follower::start, &inbox).await;
    run_sql(&inbox, toggle_damage);
    group.run_follower(Follower::start, &inbox).await;
    assert!(list_texts(&inbox) == ["long tip", "thread", "whole"], "the inbox has the tip twice");
}

/// Returns an inbox with a tip and its follow-up, between which the thread's digest was damaged in `name`.
async fn receive_follow_up_after_damage(name: &str) -> Workspace {
    let group = MockExitGroup::start(&[seal_parts(&["tip"]), seal_parts(&["follow-up"])]).await;
    let original = Workspace::new();
    group.requests.hidden_batch_count.send_replace(1);
    group.run_follower(Follower::start, &original.inbox).await;
    let workspace = copy_with_damage(&original, |path| {
        let sql = "SELECT digest FROM threads";
        let digest: [u8; 32] =
            Connection::open(path).unwrap().query_row(sql, [], |row| row.get(0)).unwrap();
        modify_root_page(path, name, |page| {
            page[page.windows(32).position(|bytes| bytes == digest).unwrap()] ^= 1;
        });
    });
    group.requests.hidden_batch_count.send_replace(0);
    group.run_follower(Follower::start, &workspace.inbox).await;
    workspace
}

#[tokio::test(flavor = "multi_thread")]
async fn follow_up_joins_a_thread_whose_row_has_a_damaged_digest() {
    let workspace = receive_follow_up_after_damage("threads").await;
    assert_eq!(workspace.inbox.read_thread(1).unwrap().unwrap().sequences, [1, 2]);
    workspace.inbox.queue_reply(2, "text").unwrap();
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the follow-up is in another thread")]
async fn known_issue_follow_up_leaves_a_thread_whose_index_entry_is_damaged() {
    let workspace = receive_follow_up_after_damage("sqlite_autoindex_threads_1").await;
    let thread = workspace.inbox.read_thread(1).unwrap().unwrap();
    assert!(thread.sequences == [1, 2], "the follow-up is in another thread");
}

#[test]
fn deletion_of_a_tip_with_a_damaged_length_erases_no_other_tip() {
    let original = Workspace::new();
    store_tips(&original.inbox, 4, b"tip");
    for (index, bit) in [1, 3].into_iter().flat_map(|index| (0..8).map(move |bit| (index, bit))) {
        let workspace =
            copy_with_damage(&original, |path| flip_cell_byte(path, "tips", index, 0, 1 << bit));
        let expected_texts = list_texts(&workspace.inbox);
        let result = workspace.inbox.delete_tips(&[index as u64 + 1]);
        assert_eq!(list_texts(&workspace.inbox), expected_texts, "{index}, {bit}: {result:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the reply is deleted although its thread has a tip")]
async fn known_issue_deletion_takes_the_replies_of_a_tip_whose_index_entry_is_damaged() {
    let original = receive_tips([get_reply_key(0); 2]).await;
    original.inbox.queue_reply(1, "text").unwrap();
    // This changes the thread in the first tip's entry from 1 to 0.
    let workspace =
        copy_with_damage(&original, |path| flip_cell_byte(path, "tips_by_thread", 0, 2, 1));
    workspace.inbox.delete_tips(&[2]).unwrap();
    let replies = workspace.inbox.list_replies().unwrap();
    assert!(!replies.is_empty(), "the reply is deleted although its thread has a tip");
}
