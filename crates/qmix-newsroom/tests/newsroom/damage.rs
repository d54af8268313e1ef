//! Damage to the inbox's file, and a disk without room.

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use qmix_crypto::TipId;
use qmix_newsroom::{Inbox, KeyRing, NewsroomError, NewsroomKey, Notice, Passphrase, write_backup};
use qmix_protocol::BatchNumber;
use rusqlite::Connection;

use crate::exit_group::{CASCADE, MockExitGroup, Workspace, build_entries, get_key};
use crate::restores::{back_up_inbox, restore_copy};

pub const PAGE_BYTES: usize = 4096;
/// The offset of the low byte of the cell count in a page of SQLite.
pub const CELL_COUNT_OFFSET: usize = 4;

pub fn store_tips(inbox: &Inbox, tip_count: usize, body: &[u8]) {
    let tips = Vec::from_iter((0..tip_count).map(|_| (TipId(rand::random()), body.to_vec())));
    inbox.store_tips(CASCADE, BatchNumber(1), &tips).unwrap();
}

/// Changes the root page of `table` in an inbox that no connection has open.
pub fn modify_root_page(path: &Path, table: &str, modify: impl FnOnce(&mut [u8])) {
    let sql = "SELECT rootpage FROM sqlite_schema WHERE name = ?1";
    let number: usize =
        Connection::open(path).unwrap().query_row(sql, [table], |row| row.get(0)).unwrap();
    let mut bytes = fs::read(path).unwrap();
    modify(&mut bytes[(number - 1) * PAGE_BYTES..][..PAGE_BYTES]);
    fs::write(path, bytes).unwrap();
}

/// Returns an inbox of 3 tips, after `modify` has changed their page.
fn create_damaged_inbox(modify: impl FnOnce(&mut [u8])) -> Workspace {
    let Workspace { inbox, root } = Workspace::new();
    store_tips(&inbox, 3, b"tip");
    let path = inbox.path().to_owned();
    drop(inbox);
    modify_root_page(&path, "tips", modify);
    Workspace { inbox: Inbox::open(&path).unwrap(), root }
}

#[test]
fn backup_of_an_inbox_with_a_flipped_read_state_restores() {
    let workspace = create_damaged_inbox(|page| {
        // The serial types of the first four columns. 8 is the integer 0, and 9 is 1.
        let offset = page.windows(4).position(|types| types == [0, 44, 4, 8]).unwrap();
        page[offset + 3] ^= 1;
    });
    back_up_inbox(&workspace);
    assert_eq!(restore_copy(&workspace, "copy").list_tips(0, 9).unwrap().len(), 3);
}

#[test]
fn backup_reports_a_changed_tip() {
    let workspace = create_damaged_inbox(|page| {
        page[page.windows(3).position(|text| text == b"tip").unwrap()] ^= 1;
    });
    let path = workspace.root.path().join("backup");
    assert_eq!(write_backup(&get_key(), &workspace.inbox, &path, drop).unwrap().len(), 1);
}

/// Returns an inbox of 6 tips, in which the row id 3 has turned into 2.
fn create_inbox_with_repeated_row_id() -> Workspace {
    let Workspace { inbox, root } = Workspace::new();
    (1..=6).for_each(|number| store_tips(&inbox, 1, &[number]));
    let path = inbox.path().to_owned();
    drop(inbox);
    modify_root_page(&path, "tips", |page| {
        let offset = usize::from(u16::from_be_bytes([page[12], page[13]])) + 1;
        assert_eq!(page[offset], 3);
        page[offset] ^= 1;
    });
    Workspace { inbox: Inbox::open(&path).unwrap(), root }
}

#[test]
fn repeated_row_id_is_reported() {
    let workspace = create_inbox_with_repeated_row_id();
    let error = workspace.inbox.visit_tips(|_| Ok::<_, NewsroomError>(())).unwrap_err();
    assert!(matches!(error, NewsroomError::DamagedTip { .. }), "{error}");
    // `list`, `export` and `serve` read the tips by their numbers, and rely on this check.
    let error = workspace.inbox.verify_tip_count(0).unwrap_err();
    assert!(matches!(error, NewsroomError::LostTips { tip_count: 1, .. }), "{error}");
}

#[test]
fn backup_of_an_inbox_with_a_repeated_row_id_has_every_tip_and_no_wrong_number() {
    let workspace = create_inbox_with_repeated_row_id();
    let path = workspace.root.path().join("backup");
    assert_eq!(write_backup(&get_key(), &workspace.inbox, &path, drop).unwrap().len(), 1);
    let restored = restore_copy(&workspace, "copy");
    let tips = restored.list_tips(0, 9).unwrap();
    assert_eq!(Vec::from_iter(tips.iter().map(|tip| tip.body[0])), [1, 4, 5, 6, 2, 3]);
    assert!(
        tips.iter().all(|tip| tip.sequence == u64::from(tip.body[0]) || tip.sequence > 1_000_000)
    );
    let revision = restored.get_revision().unwrap();
    restored.delete_tips(&[1]).unwrap();
    assert!(restored.get_revision().unwrap() > revision, "the table has lost its triggers");
}

#[test]
fn backup_of_an_inbox_with_a_hash_out_of_order_restores() {
    let Workspace { inbox, root } = Workspace::new();
    store_tips(&inbox, 6, b"tip");
    let path = inbox.path().to_owned();
    drop(inbox);
    // This swaps the pointers to the first two cells.
    modify_root_page(&path, "tip_digests", |page| page[8..12].rotate_left(2));
    let workspace = Workspace { inbox: Inbox::open(&path).unwrap(), root };
    back_up_inbox(&workspace);
    assert_eq!(restore_copy(&workspace, "copy").list_tips(0, 9).unwrap().len(), 6);
}

#[test]
fn inbox_with_a_damaged_page_header_has_a_backup() {
    // The first byte is the type of the page.
    let workspace = create_damaged_inbox(|page| page[0] ^= 0x40);
    let result =
        write_backup(&get_key(), &workspace.inbox, &workspace.root.path().join("backup"), drop);
    assert_eq!(result.unwrap().len(), 1);
    let notices = restore_copy(&workspace, "copy").list_notices().unwrap();
    assert_eq!(notices, [(1, Notice::LostTips { tip_count: 3 })]);
}

#[test]
fn lost_row_is_reported_also_after_a_restore() {
    let workspace = create_damaged_inbox(|page| page[CELL_COUNT_OFFSET] ^= 1);
    let error = workspace.inbox.visit_tips(|_| Ok::<_, NewsroomError>(())).unwrap_err();
    assert!(error.to_string().contains("lost tips (count: 1)"), "{error}");
    back_up_inbox(&workspace);
    let restored = restore_copy(&workspace, "copy");
    assert_eq!(restored.list_tips(0, 9).unwrap().len(), 2);
    assert!(restored.list_notices().unwrap()[0].1.is_error());
}

#[test]
fn damaged_or_lost_data_key_leaves_the_tips_readable() {
    for offset in [CELL_COUNT_OFFSET, PAGE_BYTES - 1] {
        let (Workspace { inbox, root }, passphrase) =
            (Workspace::new(), Passphrase::new("passphrase"));
        store_tips(&inbox, 1, b"tip");
        drop(inbox.set_passphrase(&passphrase).unwrap());
        let path = root.path().join("inbox");
        modify_root_page(&path, "data_key", |page| page[offset] ^= 1);
        let inbox = Inbox::unlock(&path, Some(&passphrase)).unwrap();
        assert_eq!(inbox.list_tips(0, 9).unwrap()[0].body, b"tip");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn flipped_bit_does_not_end_the_download_for_a_replaced_key() {
    let (Workspace { inbox, .. }, mut keys) = (&Workspace::new(), KeyRing::from(&get_key()));
    keys.add_key(NewsroomKey::from_seed([2; 32]));
    for batches in [vec![], vec![build_entries(1, 1)]] {
        Connection::open(inbox.path())
            .unwrap()
            .execute("UPDATE keys SET is_complete = 1", [])
            .unwrap();
        let group = MockExitGroup::start(&batches).await;
        group.replace_key(keys.get_newest_key());
        group.run_ring_follower(&keys, inbox).await;
    }
    assert_eq!(inbox.count_tips().unwrap().total, 1);
}

#[test]
fn deletion_returns_the_space_of_its_tips() {
    // Earlier releases created the second kind of file.
    for sql in ["", "PRAGMA auto_vacuum = NONE; VACUUM"] {
        let Workspace { inbox, .. } = &Workspace::new();
        Connection::open(inbox.path()).unwrap().execute_batch(sql).unwrap();
        store_tips(inbox, 2000, &[b'x'; 2048]);
        inbox.delete_tips(&Vec::from_iter(2..=2000)).unwrap();
        let byte_count = inbox.path().metadata().unwrap().len();
        assert!(byte_count < 1 << 19, "{byte_count} bytes after {sql:?}");
    }
}

#[test]
fn deletion_during_a_backup_does_not_block_new_tips() {
    let Workspace { inbox, .. } = &Workspace::new();
    store_tips(inbox, 1, b"junk");
    let snapshot = Connection::open(inbox.path()).unwrap();
    snapshot.execute_batch("BEGIN").unwrap();
    snapshot.query_row("SELECT count(*) FROM tips", [], |_| Ok(())).unwrap();
    std::thread::scope(|scope| {
        let (deletion, start_time) = (scope.spawn(|| inbox.delete_tips(&[1])), Instant::now());
        while inbox.count_tips().unwrap().total > 0 {
            std::thread::sleep(Duration::from_millis(10));
        }
        store_tips(inbox, 1, b"tip");
        assert!(start_time.elapsed() < Duration::from_secs(25));
        drop(snapshot);
        deletion.join().unwrap().unwrap();
    });
}

#[test]
fn inbox_opens_while_another_process_writes() {
    let Workspace { inbox, .. } = &Workspace::new();
    let writer = Connection::open(inbox.path()).unwrap();
    writer.execute_batch("BEGIN IMMEDIATE").unwrap();
    assert_eq!(Inbox::open(inbox.path()).unwrap().count_tips().unwrap().total, 0);
}
