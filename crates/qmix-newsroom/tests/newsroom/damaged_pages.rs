//! Damage to row ids and to the structure of pages, and the backup that repairs it.

use std::fs;
use std::path::Path;
use std::sync::mpsc;

use qmix_newsroom::{Follower, Inbox, NewsroomError, Notice, StoredTip, write_backup};
use rusqlite::Connection;

use crate::damage::{CELL_COUNT_OFFSET, PAGE_BYTES, modify_root_page, store_tips};
use crate::exit_group::{CASCADE, MockExitGroup, TIMEOUT, Workspace, get_key};
use crate::reply_rounds::get_reply_key;
use crate::rescans::{list_texts, receive_three_tips};
use crate::restores::{back_up_inbox, restore_copy};
use crate::threads::receive_tips;
use crate::unprinted_tips::print_new_tips;

const EXPECTED_TEXTS: [&str; 3] = ["long tip", "thread", "whole"];

/// Returns a copy of the inbox of `original`, after `damage` has changed its file.
pub fn copy_with_damage(original: &Workspace, damage: impl FnOnce(&Path)) -> Workspace {
    let root = tempfile::tempdir().unwrap();
    let path = root.path().join("inbox");
    // Closing the original's file would release the locks of its connection.
    let source = Connection::open(original.inbox.path()).unwrap();
    source.execute("VACUUM INTO ?1", [path.to_str()]).unwrap();
    damage(&path);
    Workspace { inbox: Inbox::open(&path).unwrap(), root }
}

/// The cell of a short row starts with one byte each for its size and its row id.
pub fn flip_cell_byte(path: &Path, table: &str, index: usize, cell_offset: usize, mask: u8) {
    modify_root_page(path, table, |page| {
        let offset = u16::from_be_bytes([page[8 + 2 * index], page[9 + 2 * index]]);
        page[usize::from(offset) + cell_offset] ^= mask;
    });
}

fn flip_row_id(path: &Path, index: usize, mask: u8) {
    flip_cell_byte(path, "tips", index, 1, mask);
}

async fn restore_and_download(group: &MockExitGroup, workspace: &Workspace) -> Inbox {
    back_up_inbox(workspace);
    let restored = restore_copy(workspace, "copy");
    group.run_follower(Follower::start, &restored).await;
    restored
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_inbox_has_each_tip_once_after_damage_to_a_row_id() {
    let (group, original) = receive_three_tips().await;
    for (index, mask) in [(0, 0x80), (1, 0x80), (2, 0x80), (1, 0x01), (1, 0x40), (2, 0x40)] {
        let workspace = copy_with_damage(&original, |path| flip_row_id(path, index, mask));
        let restored = restore_and_download(&group, &workspace).await;
        assert_eq!(list_texts(&restored), EXPECTED_TEXTS, "row {index}, mask {mask}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_inbox_has_each_tip_once_after_damage_to_the_page_of_any_table_or_index() {
    let (group, original) = receive_three_tips().await;
    let sql = "SELECT name FROM sqlite_schema WHERE rootpage > 0";
    let database = Connection::open(original.inbox.path()).unwrap();
    let mut select = database.prepare(sql).unwrap();
    let names = Vec::from_iter(select.query_map([], |row| row.get::<_, String>(0)).unwrap());
    for name in names.into_iter().map(Result::unwrap) {
        let zero_page = |path: &Path| modify_root_page(path, &name, |page| page.fill(0));
        let workspace = copy_with_damage(&original, zero_page);
        let restored = restore_and_download(&group, &workspace).await;
        assert_eq!(list_texts(&restored), EXPECTED_TEXTS, "{name}");
        restored.get_revision().unwrap();
    }
}

#[test]
fn backup_has_the_tips_before_between_and_after_damaged_pages() {
    let original = Workspace::new();
    // Each tip takes a page.
    (1..=9).for_each(|number| store_tips(&original.inbox, 1, &[number; 3000]));
    let workspace = copy_with_damage(&original, |path| {
        let mut bytes = fs::read(path).unwrap();
        for page in bytes.chunks_mut(PAGE_BYTES) {
            if page.ends_with(&[3; 2000]) || page.ends_with(&[7; 2000]) {
                page.fill(0);
            }
        }
        fs::write(path, bytes).unwrap();
    });
    back_up_inbox(&workspace);
    let restored = restore_copy(&workspace, "copy");
    let tips = restored.list_tips(0, 9).unwrap();
    assert_eq!(Vec::from_iter(tips.iter().map(|tip| tip.sequence)), [1, 2, 4, 5, 6, 8, 9]);
    assert_eq!(restored.list_notices().unwrap(), [(1, Notice::LostTips { tip_count: 2 })]);
}

#[tokio::test(flavor = "multi_thread")]
async fn inbox_whose_list_of_keys_is_damaged_has_a_backup_and_gives_no_key_the_records_of_another()
{
    let (group, original) = receive_three_tips().await;
    let zero_page = |path: &Path| modify_root_page(path, "keys", |page| page.fill(0));
    let workspace = copy_with_damage(&original, zero_page);
    let path = workspace.root.path().join("backup");
    assert!(
        write_backup(&get_key(), &workspace.inbox, &path, drop).unwrap()[0].contains("damaged")
    );
    let restored = restore_copy(&workspace, "copy");
    assert_eq!(restored.get_cursor(CASCADE).unwrap().0, 0);
    group.run_follower(Follower::start, &restored).await;
    assert_eq!(list_texts(&restored), EXPECTED_TEXTS);
    assert_eq!(restored.read_thread(3).unwrap().unwrap().sealing_key.0, [0; 32]);
    restored.queue_reply(3, "reply").unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn changed_text_in_the_schema_is_repaired() {
    let (_group, original) = receive_three_tips().await;
    for text in
        ["CREATE TABLE keys", "    body", "tabletipstips", "tabletips", "AFTER UPDATE ON tips"]
    {
        let workspace = copy_with_damage(&original, |path| {
            let mut bytes = fs::read(path).unwrap();
            for offset in 0..bytes.len() {
                if bytes[offset..].starts_with(text.as_bytes()) {
                    bytes[offset + text.len() - 1] ^= 0x02;
                }
            }
            fs::write(path, bytes).unwrap();
        });
        assert_eq!(list_texts(&workspace.inbox), EXPECTED_TEXTS, "{text}");
        let path = workspace.root.path().join("backup");
        assert_eq!(write_backup(&get_key(), &workspace.inbox, &path, drop).unwrap(), [""; 0]);
    }
}

#[test]
#[should_panic(expected = "no backup was written")]
fn known_issue_inbox_whose_first_page_is_lost_has_no_backup() {
    let Workspace { inbox, root } = Workspace::new();
    store_tips(&inbox, 1, b"tip");
    drop(inbox);
    let [path, backup_path] = ["inbox", "backup"].map(|name| root.path().join(name));
    let mut bytes = fs::read(&path).unwrap();
    // The file's header takes 100 bytes.
    bytes[100..PAGE_BYTES].fill(0);
    fs::write(&path, bytes).unwrap();
    let result =
        Inbox::open(&path).and_then(|inbox| write_backup(&get_key(), &inbox, &backup_path, drop));
    result.expect("no backup was written");
}

#[test]
fn salvage_does_not_bring_a_dismissed_notice_back() {
    let original = Workspace::new();
    let notice = Notice::UndrainedCascade { cascade: 0 };
    original.inbox.record_notice(notice).unwrap();
    original.inbox.dismiss_notices(1).unwrap();
    let zero_page = |path: &Path| modify_root_page(path, "key_file", |page| page.fill(0));
    let workspace = copy_with_damage(&original, zero_page);
    back_up_inbox(&workspace);
    let restored = restore_copy(&workspace, "copy");
    restored.record_notice(notice).unwrap();
    assert_eq!(restored.list_notices().unwrap(), []);
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_page_of_a_table_without_tips_stops_no_command() {
    let (_group, original) = receive_three_tips().await;
    for name in ["print_cursor", "repeat_end", "block_revisions", "reply_revision"] {
        let workspace =
            copy_with_damage(&original, |path| modify_root_page(path, name, |page| page.fill(0)));
        let inbox = &workspace.inbox;
        assert_eq!(list_texts(inbox), EXPECTED_TEXTS, "{name}");
        assert!(print_new_tips(inbox).iter().all(|&(_, may_repeat)| may_repeat), "{name}");
        inbox.end_repeat_marks().unwrap();
        let revision = inbox.get_revision().unwrap();
        inbox.queue_reply(3, "reply").unwrap();
        inbox.delete_tips(&[2]).unwrap();
        assert_eq!(inbox.get_revision().unwrap(), revision + 2, "{name}");
        store_tips(inbox, 1, b"next");
        assert_eq!(print_new_tips(&Inbox::open(inbox.path()).unwrap()), [(6, false)], "{name}");
        back_up_inbox(&workspace);
        assert_eq!(list_texts(&restore_copy(&workspace, "copy")), ["long tip", "next", "thread"]);
    }
}

#[test]
fn damaged_revision_stops_no_search() {
    let Workspace { inbox, .. } = &Workspace::new();
    store_tips(inbox, 1, b"tip");
    for value in ["-1", "'text'"] {
        let sql = format!("REPLACE INTO block_revisions VALUES (0, {value})");
        Connection::open(inbox.path()).unwrap().execute(&sql, []).unwrap();
        assert_eq!(list_texts(&Inbox::open(inbox.path()).unwrap()), ["tip"]);
        // This handle has the earlier table in its prepared statements.
        assert_eq!(list_texts(inbox), ["tip"]);
    }
}

#[test]
fn error_at_a_damaged_page_advises_a_backup() {
    let zero_page = |path: &Path| modify_root_page(path, "cursors", |page| page.fill(0));
    let error =
        copy_with_damage(&Workspace::new(), zero_page).inbox.get_cursor(CASCADE).unwrap_err();
    assert!(error.to_string().contains("make a backup and restore it"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn search_ends_although_the_row_id_of_a_long_tip_is_raised() {
    let (_group, original) = receive_three_tips().await;
    let workspace = copy_with_damage(&original, |path| flip_row_id(path, 2, 0x40));
    let (inbox, (sender, receiver)) = (workspace.inbox.clone(), mpsc::channel());
    std::thread::spawn(move || sender.send(list_texts(&inbox)));
    assert_eq!(receiver.recv_timeout(TIMEOUT).expect("the search does not end"), EXPECTED_TEXTS);
}

#[tokio::test(flavor = "multi_thread")]
async fn printed_tip_with_a_raised_row_id_is_not_printed_again_without_a_mark() {
    let (_group, original) = receive_three_tips().await;
    let workspace = copy_with_damage(&original, |path| flip_row_id(path, 2, 0x40));
    assert_eq!(print_despite_damage(&workspace.inbox), []);
    store_tips(&workspace.inbox, 1, b"next");
    assert_eq!(print_despite_damage(&workspace.inbox), [(b'l', true), (b'n', false)]);
}

/// Returns the first byte and `may_repeat` of each printed tip.
fn print_despite_damage(inbox: &Inbox) -> Vec<(u8, bool)> {
    let mut tips = Vec::new();
    let record_tip = |tip: &StoredTip, may_repeat| {
        tips.push((tip.body[0], may_repeat));
        Ok::<_, NewsroomError>(())
    };
    inbox.print_new_tips(record_tip).ok();
    tips
}

#[test]
fn false_row_id_hides_no_other_tip_from_a_search_or_from_the_output() {
    let original = Workspace::new();
    // No flip below turns one of the sequences 1, 2, 4, 7, 8, 11, 13 and 14 into another.
    (1..=14).for_each(|number| store_tips(&original.inbox, 1, &[number]));
    original.inbox.delete_tips(&[3, 5, 6, 9, 10, 12]).unwrap();
    let numbers = [1, 2, 4, 7, 8, 11, 13, 14];
    for (index, mask) in (0..numbers.len()).flat_map(|index| [(index, 0x08), (index, 0x40)]) {
        let Workspace { inbox, .. } =
            &copy_with_damage(&original, |path| flip_row_id(path, index, mask));
        let mut expected = Vec::from(numbers);
        let damaged = expected.remove(index);
        let list_others =
            |tips: Vec<u8>| Vec::from_iter(tips.into_iter().filter(|&number| number != damaged));
        let found = inbox.search_tips(&Default::default(), 99).unwrap();
        assert_eq!(
            list_others(found.iter().rev().map(|tip| tip.body[0]).collect()),
            expected,
            "{index}, {mask}"
        );
        let mut printed = print_despite_damage(inbox);
        store_tips(inbox, 1, &[15]);
        printed.extend(print_despite_damage(inbox));
        expected.push(15);
        assert_eq!(
            list_others(printed.iter().map(|tip| tip.0).collect()),
            expected,
            "{index}, {mask}"
        );
    }
}

/// Flips `mask` in the byte at `header_offset` in the record header of the tip at `index`.
fn flip_row_header(path: &Path, index: usize, header_offset: usize, mask: u8) {
    flip_cell_byte(path, "tips", index, 2 + header_offset, mask);
}

#[tokio::test(flavor = "multi_thread")]
async fn damage_to_either_table_of_hashes_marks_no_tip_as_damaged() {
    let (_group, original) = receive_three_tips().await;
    for name in ["tip_digests", "tip_entries", "entries_by_tip"] {
        let workspace =
            copy_with_damage(&original, |path| modify_root_page(path, name, |page| page.fill(0)));
        assert_eq!(list_texts(&workspace.inbox), EXPECTED_TEXTS, "{name}");
    }
}

#[test]
fn flipped_type_of_the_long_tip_column_neither_hides_nor_repeats_a_tip() {
    let original = Workspace::new();
    store_tips(&original.inbox, 2, b"tip");
    Connection::open(original.inbox.path())
        .unwrap()
        .execute("UPDATE tips SET received_at = 0", [])
        .unwrap();
    // This turns the NULL of the sixth column into the integer 0.
    let workspace = copy_with_damage(&original, |path| flip_row_header(path, 0, 6, 8));
    assert_eq!(print_new_tips(&workspace.inbox), [(1, false), (2, false)]);
    back_up_inbox(&workspace);
    assert_eq!(print_new_tips(&restore_copy(&workspace, "copy")), []);
}

#[tokio::test(flavor = "multi_thread")]
async fn unreadable_row_hides_no_other_tip_of_its_thread() {
    let (_group, original) = receive_three_tips().await;
    let Workspace { inbox, .. } =
        &copy_with_damage(&original, |path| flip_row_header(path, 1, 0, 0x40));
    for sequence in [3, 5] {
        inbox.get_thread_position(sequence).unwrap();
    }
    assert_eq!(inbox.read_thread(3).unwrap(), None);
    assert_eq!(inbox.read_thread(5).unwrap().unwrap().sequences, [3, 5]);
}

#[tokio::test(flavor = "multi_thread")]
async fn tip_with_a_damaged_row_header_is_deleted_and_leaves_an_intact_file() {
    let (_group, original) = receive_three_tips().await;
    // These are the header's length, and the types of `is_read`, `long_tip_id` and `thread_id`.
    for (header_offset, mask) in [(0, 0x40), (4, 0x01), (6, 0x08), (8, 0x01)] {
        let workspace = copy_with_damage(&original, |path| {
            (0..3).for_each(|index| flip_row_header(path, index, header_offset, mask));
        });
        for sequence in [5, 2, 3] {
            assert_eq!(workspace.inbox.delete_and_count_tips(&[sequence]).unwrap(), 1);
        }
        let path = workspace.root.path().join("backup");
        assert_eq!(write_backup(&get_key(), &workspace.inbox, &path, drop).unwrap(), [""; 0]);
        let database = Connection::open(workspace.inbox.path()).unwrap();
        assert!(!database.prepare("SELECT 1 FROM threads").unwrap().exists([]).unwrap());
        let bytes = fs::read(workspace.inbox.path()).unwrap();
        assert!(!bytes.windows(8).any(|text| text == b"long tip"), "offset {header_offset}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn deletion_of_a_row_with_a_damaged_header_changes_no_other_tip() {
    let (_group, original) = receive_three_tips().await;
    let Workspace { inbox, .. } =
        &copy_with_damage(&original, |path| flip_row_header(path, 1, 0, 0x40));
    assert_eq!(inbox.delete_and_count_tips(&[1, 2, 3]).unwrap(), 2);
    assert_eq!(inbox.read_tips(&[2, 3, 5]).unwrap(), original.inbox.read_tips(&[5]).unwrap());
    assert_eq!(inbox.read_thread(5).unwrap().unwrap().sequences, [5]);
}

/// Returns the sequences that `list` prints.
fn list_sequences(inbox: &Inbox) -> Vec<u64> {
    let (found, mut sequences) = (inbox.find_tips(&Default::default()).unwrap(), Vec::new());
    let record_tip = |tip: &StoredTip| {
        sequences.insert(0, tip.sequence);
        Ok::<_, NewsroomError>(())
    };
    inbox.visit_selected_tips(&found, record_tip).ok();
    sequences
}

#[test]
fn raised_cell_count_hides_no_tip() {
    let original = Workspace::new();
    store_tips(&original.inbox, 12, b"tip");
    for mask in [0x01, 0x02, 0x10, 0x80] {
        let raise_count =
            |path: &Path| modify_root_page(path, "tips", |page| page[CELL_COUNT_OFFSET] ^= mask);
        let Workspace { inbox, .. } = &copy_with_damage(&original, raise_count);
        assert_eq!(list_sequences(inbox), Vec::from_iter(1..=12), "mask {mask}");
        assert_eq!(print_despite_damage(inbox).len(), 12, "mask {mask}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_record_of_a_replaced_tip_replaces_no_other() {
    let (_group, Workspace { inbox, root: _root }) = receive_three_tips().await;
    Connection::open(inbox.path())
        .unwrap()
        .execute("UPDATE replaced_tips SET sequence = 2", [])
        .unwrap();
    assert_eq!(list_sequences(&inbox), [2, 3, 5]);
}

#[tokio::test(flavor = "multi_thread")]
async fn intact_tip_has_its_replies_after_damage_to_the_row_id_of_another() {
    let original = receive_tips((0..4).map(get_reply_key)).await;
    for sequence in 1..=4 {
        original.inbox.queue_reply(sequence, "text").unwrap();
    }
    for index in 0..4 {
        let workspace = copy_with_damage(&original, |path| flip_row_id(path, index, 0x08));
        for sequence in (1..=4).filter(|&sequence| sequence != index as u64 + 1) {
            let thread = workspace.inbox.read_thread(sequence).unwrap();
            let actual = thread.map(|thread| (thread.sequences, thread.replies.len()));
            assert_eq!(actual, Some((vec![sequence], 1)), "row {index}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the tip's pending reply is not marked")]
async fn known_issue_tip_has_no_reply_label_after_damage_to_the_row_id_of_another() {
    let original = receive_tips((0..4).map(get_reply_key)).await;
    original.inbox.queue_reply(3, "text").unwrap();
    let workspace = copy_with_damage(&original, |path| flip_row_id(path, 1, 0x08));
    let position = workspace.inbox.get_thread_position(3).unwrap();
    assert!(position.has_pending_reply, "the tip's pending reply is not marked");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "number 3 names another tip")]
async fn known_issue_damaged_row_id_takes_the_number_of_an_intact_tip() {
    let original = receive_tips((0..4).map(get_reply_key)).await;
    let expected = original.inbox.read_tips(&[3]).unwrap().remove(0);
    // This changes the second row's id from 2 to 3.
    let workspace = copy_with_damage(&original, |path| flip_row_id(path, 1, 0x01));
    let actual = workspace.inbox.read_tips(&[3]).unwrap().remove(0);
    assert!(actual.is_damaged || actual == expected, "number 3 names another tip");
}
