//! Damage to single rows of the tables other than `tips`.

use std::fs;
use std::path::Path;

use qmix_crypto::{TipId, TipPart, seal_part};
use qmix_newsroom::{
    Follower, Inbox, KeyRing, Notice, Passphrase, TipFilter, restore_backup, write_backup,
};

use crate::damage::{CELL_COUNT_OFFSET, modify_root_page, store_tips};
use crate::damaged_pages::{copy_with_damage, flip_cell_byte};
use crate::earlier_tips::run_sql;
use crate::exit_group::{CONTEXT, MockExitGroup, Workspace, get_key};
use crate::reply_rounds::{MockChannel, get_reply_key};
use crate::rescans::{list_texts, receive_three_tips};
use crate::restores::{back_up_inbox, restore_copy};

fn count_backup_problems(workspace: &Workspace) -> usize {
    let path = workspace.root.path().join("backup");
    write_backup(&get_key(), &workspace.inbox, &path, drop).unwrap().len()
}

/// Returns an inbox with one tip from each of three sources. The group hides a follow-up of each.
async fn receive_three_threads() -> (MockExitGroup, Workspace) {
    let batches = [0, 1, 2, 0, 1, 2].map(|source| {
        let (key, id) = (get_key().get_public().sealing_key, TipId(rand::random()));
        let part = TipPart { index: 0, count: 1, reply_key: get_reply_key(source) };
        seal_part(&mut rand::rng(), CONTEXT.network, 0, &key, id, part, b"tip").unwrap().into()
    });
    let (group, workspace) = (MockExitGroup::start(&batches).await, Workspace::new());
    group.requests.hidden_batch_count.send_replace(3);
    group.run_follower(Follower::start, &workspace.inbox).await;
    (group, workspace)
}

/// Answers each tip in turn, and returns the index of the source that reads each reply.
async fn list_readers(inbox: &Inbox) -> Vec<Option<usize>> {
    let mut readers = Vec::new();
    for tip in inbox.list_tips(0, 9).unwrap() {
        let (reply, channel) = (inbox.queue_reply(tip.sequence, "text"), MockChannel::default());
        channel.run_round(inbox).await;
        readers.push([0, 1, 2].iter().position(|&source| !channel.open_replies(source).is_empty()));
        if let Ok(reply) = reply {
            inbox.delete_reply(reply.reply_id).unwrap();
        }
    }
    readers
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_id_of_a_thread_sends_no_reply_to_another_source() {
    for is_index_damaged in [false, true] {
        let (group, original) = receive_three_threads().await;
        let workspace = copy_with_damage(&original, |path| match is_index_damaged {
            false => flip_cell_byte(path, "threads", 1, 1, 1),
            true => modify_root_page(path, "sqlite_autoindex_threads_1", |page| {
                // The header of an entry is followed by a digest of 32 bytes and a row id.
                let is_third = |cell: &[u8]| cell.starts_with(&[36, 3, 76, 1]) && cell[36] == 3;
                page[page.windows(37).position(is_third).unwrap() + 36] ^= 1;
            }),
        });
        back_up_inbox(&workspace);
        assert_eq!(list_readers(&restore_copy(&workspace, "copy")).await, [0, 1, 2].map(Some));
        group.requests.hidden_batch_count.send_replace(0);
        group.run_follower(Follower::start, &workspace.inbox).await;
        let readers = list_readers(&workspace.inbox).await;
        assert!(
            (0..3).all(|index| readers[index].is_none_or(|reader| reader == index)),
            "{readers:?}"
        );
        assert_eq!(readers[3..], [0, 1, 2].map(Some));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_reply_key_is_reported_and_comes_back_with_a_rescan_or_a_follow_up() {
    for (hidden_count, is_reported_by_backup) in [(3, true), (3, false), (0, false)] {
        let (group, workspace) = receive_three_threads().await;
        let inbox = &workspace.inbox;
        run_sql(inbox, "UPDATE threads SET record = zeroblob(64) WHERE thread_id = 2");
        if is_reported_by_backup {
            assert_eq!(count_backup_problems(&workspace), 1);
        } else if hidden_count > 0 {
            inbox.queue_reply(2, "text").unwrap_err();
        }
        group.requests.hidden_batch_count.send_replace(hidden_count);
        group.run_follower(Follower::start, inbox).await;
        assert_eq!(list_readers(inbox).await, [0, 1, 2, 0, 1, 2].map(Some)[..6 - hidden_count]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_inbox_gets_the_reply_keys_of_a_lost_page() {
    let (group, original) = receive_three_threads().await;
    let zero_page = |path: &Path| modify_root_page(path, "threads", |page| page.fill(0));
    let workspace = copy_with_damage(&original, zero_page);
    back_up_inbox(&workspace);
    let restored = restore_copy(&workspace, "copy");
    group.run_follower(Follower::start, &restored).await;
    assert_eq!(list_readers(&restored).await, [0, 1, 2].map(Some));
    let thread = restored.read_thread(1).unwrap().unwrap();
    assert_eq!(thread.sealing_key, get_key().get_public().sealing_key);
}

#[tokio::test(flavor = "multi_thread")]
async fn unreadable_row_of_a_thread_does_not_stop_its_follow_up() {
    let (group, original) = receive_three_threads().await;
    let Workspace { inbox, .. } =
        &copy_with_damage(&original, |path| flip_cell_byte(path, "threads", 1, 2, 0x40));
    group.requests.hidden_batch_count.send_replace(0);
    group.run_follower(Follower::start, inbox).await;
    assert_eq!(inbox.list_tips(4, 1).unwrap()[0].thread_id, Some(2));
}

#[test]
fn damaged_notice_is_reported_until_it_is_dismissed() {
    let original = Workspace::new();
    original.inbox.record_notice(Notice::OtherInbox).unwrap();
    let workspace = copy_with_damage(&original, |path| flip_cell_byte(path, "notices", 0, 8, 1));
    // An earlier salvage has left such a row, with an intact index.
    run_sql(&original.inbox, "UPDATE notices SET content = 'damaged'");
    for inbox in [&workspace.inbox, &original.inbox] {
        let [(notice_id, notice)] = inbox.list_notices().unwrap()[..] else { panic!("no notice") };
        assert!(notice.is_error());
        inbox.dismiss_notices(notice_id).unwrap();
        assert_eq!(Inbox::open(inbox.path()).unwrap().list_notices().unwrap(), []);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn search_finds_and_requests_a_tip_that_cannot_be_decrypted() {
    let (group, workspace) = receive_three_tips().await;
    let inbox = workspace.inbox.set_passphrase(&Passphrase::new("passphrase")).unwrap();
    run_sql(&inbox, "UPDATE tips SET body = zeroblob(length(body)) WHERE sequence = 2");
    let filter = TipFilter { text: "whole".into(), is_unread_only: false };
    assert_eq!(inbox.find_tips(&filter).unwrap(), [2]);
    inbox.delete_tips(&[2]).unwrap();
    group.run_follower(Follower::start, &inbox).await;
    assert_eq!(inbox.search_tips(&filter, 9).unwrap()[0].body, b"whole");
}

#[test]
fn false_row_of_a_data_key_requires_no_passphrase() {
    let original = Workspace::new();
    store_tips(&original.inbox, 1, b"tip");
    for table in ["data_key", "data_key_copy"] {
        let add_row =
            |path: &Path| modify_root_page(path, table, |page| page[CELL_COUNT_OFFSET] ^= 1);
        let workspace = copy_with_damage(&original, add_row);
        back_up_inbox(&workspace);
        assert_eq!(list_texts(&restore_copy(&workspace, "copy")), ["tip"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn changed_network_or_public_key_is_repaired() {
    let (group, original) = receive_three_tips().await;
    group.requests.hidden_batch_count.send_replace(0);
    // These are the type and a byte of each column.
    for cell_offset in [4, 5, 20, 60] {
        let workspace =
            copy_with_damage(&original, |path| flip_cell_byte(path, "keys", 0, cell_offset, 1));
        back_up_inbox(&workspace);
        for inbox in [&workspace.inbox, &restore_copy(&workspace, "copy")] {
            group.run_ring_follower(&KeyRing::from(&get_key()), inbox).await;
            assert_eq!(list_texts(inbox), ["later", "long tip", "thread", "whole"]);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn changed_length_of_the_network_or_the_public_key_prevents_no_backup() {
    let (group, original) = receive_three_tips().await;
    for (cell_offset, mask) in [(4, 2), (4, 8), (5, 2), (5, 8)] {
        let workspace =
            copy_with_damage(&original, |path| flip_cell_byte(path, "keys", 0, cell_offset, mask));
        assert!(count_backup_problems(&workspace) > 0);
        let restored = restore_copy(&workspace, "copy");
        group.run_follower(Follower::start, &restored).await;
        assert_eq!(list_texts(&restored), ["long tip", "thread", "whole"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn changed_type_of_a_column_does_not_prevent_a_passphrase() {
    let (_group, Workspace { inbox, root: _root }) = receive_three_tips().await;
    run_sql(
        &inbox,
        "UPDATE tip_entries SET digest = CAST(digest AS TEXT); UPDATE tip_digests SET digest = CAST(digest AS TEXT);
         UPDATE threads SET record = CAST(record AS TEXT);
         UPDATE tips SET (tip_id, long_tip_id) = (CAST(tip_id AS TEXT), 0)",
    );
    let inbox = inbox.set_passphrase(&Passphrase::new("passphrase")).unwrap();
    assert_eq!(list_texts(&inbox), ["long tip", "thread", "whole"]);
    inbox.queue_reply(3, "text").unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_with_one_damaged_copy_of_the_key_restores() {
    let (_group, workspace) = receive_three_tips().await;
    back_up_inbox(&workspace);
    for index in [0, 1] {
        let [path, key_path, inbox_path] = ["damaged", "key", "copy"]
            .map(|name| workspace.root.path().join(format!("{name}-{index}")));
        fs::copy(workspace.root.path().join("backup"), &path).unwrap();
        flip_cell_byte(&path, "secret_key", index, 10, 1);
        restore_backup(&path, &key_path, &inbox_path, drop).unwrap();
        let keys = KeyRing::load(&key_path, None).unwrap();
        assert_eq!(keys.get_newest_key().get_public(), get_key().get_public());
    }
}
