//! No fault makes the inbox omit a tip from its output, or repeat one without a mark.

use qmix_newsroom::{Inbox, NewsroomError, StoredTip};
use qmix_protocol::context::encode;
use rusqlite::Connection;

use crate::damage::{modify_root_page, store_tips};
use crate::exit_group::Workspace;

/// Returns the sequence and `may_repeat` of each printed tip.
pub fn print_new_tips(inbox: &Inbox) -> Vec<(u64, bool)> {
    let mut tips = Vec::new();
    let record_tip = |tip: &StoredTip, may_repeat| {
        tips.push((tip.sequence, may_repeat));
        Ok::<_, NewsroomError>(())
    };
    inbox.print_new_tips(record_tip).unwrap();
    tips
}

#[test]
fn flipped_bit_in_the_print_cursor_hides_no_tip() {
    let Workspace { inbox, root } = Workspace::new();
    store_tips(&inbox, 2, b"earlier");
    print_new_tips(&inbox);
    drop(inbox);
    let path = root.path().join("inbox");
    modify_root_page(&path, "print_cursor", |page| {
        // The last printed sequence follows the 5 bytes of the cell's and the record's header.
        let offset = usize::from(u16::from_be_bytes([page[8], page[9]])) + 5;
        assert_eq!(page[offset], 2);
        page[offset] ^= 0x40;
    });
    let inbox = Inbox::open(&path).unwrap();
    store_tips(&inbox, 1, b"later");
    assert_eq!(print_new_tips(&inbox), [(1, true), (2, true), (3, true)]);
    store_tips(&inbox, 1, b"last");
    assert_eq!(print_new_tips(&inbox), [(4, false)]);
}

#[test]
fn power_loss_repeats_only_marked_tips_and_omits_none_that_the_output_has_lost() {
    const TIP_COUNT: u64 = 2100;
    let Workspace { inbox, root } = &Workspace::new();
    store_tips(inbox, TIP_COUNT as usize, b"tip");
    let (printed_sequence, synced_sequence) = (std::cell::Cell::new(0), std::cell::Cell::new(0));
    let print = |tip: &StoredTip, _| {
        printed_sequence.set(tip.sequence);
        // The copies are made around the ends of the groups that share an fsync.
        if (tip.sequence + 2) % 1024 > 4 && tip.sequence < TIP_COUNT {
            return Ok(());
        }
        let path = root.path().join(format!("copy-{}", tip.sequence));
        let source = Connection::open(inbox.path()).unwrap();
        source.execute("VACUUM INTO ?1", [path.to_str()]).unwrap();
        replace_boot_id(&path);
        let tips = print_new_tips(&Inbox::open(&path).unwrap());
        assert!(tips.iter().map(|tip| tip.0).eq(synced_sequence.get() + 1..=TIP_COUNT));
        assert!(tips.iter().filter(|tip| tip.1).count() <= 1024);
        assert!(tips.iter().all(|&(sequence, may_repeat)| may_repeat || sequence > tip.sequence));
        Ok::<_, NewsroomError>(())
    };
    let sync_output = || {
        synced_sequence.set(printed_sequence.get());
        Ok(())
    };
    inbox.print_and_sync_new_tips(print, sync_output).unwrap();
    assert_eq!(synced_sequence.get(), TIP_COUNT);
}

/// Makes the print cursor of the inbox at `path` one of an earlier boot.
fn replace_boot_id(path: &std::path::Path) {
    type Cursor = (u64, bool, [u64; 3], Option<String>);
    let connection = Connection::open(path).unwrap();
    let record: Vec<u8> =
        connection.query_row("SELECT * FROM print_cursor", [], |row| row.get(0)).unwrap();
    let (mut cursor, _): (Cursor, [u8; 32]) = borsh::from_slice(&record).unwrap();
    cursor.3 = Some("earlier".into());
    let record = encode(&(&cursor, qmix_crypto::hash_value("qmix/print-cursor", &cursor)));
    connection.execute("UPDATE print_cursor SET record = ?1", [record]).unwrap();
}

#[test]
#[should_panic(expected = "the tip is printed twice")]
fn known_issue_crash_after_the_output_of_a_tip_repeats_it_with_a_mark() {
    let Workspace { inbox, root } = &Workspace::new();
    store_tips(inbox, 1, b"tip");
    let path = root.path().join("copy");
    let copy_inbox = |_: &StoredTip, _| {
        Connection::open(inbox.path()).unwrap().execute("VACUUM INTO ?1", [path.to_str()]).unwrap();
        Ok::<_, NewsroomError>(())
    };
    inbox.print_new_tips(copy_inbox).unwrap();
    assert_eq!(print_new_tips(&Inbox::open(&path).unwrap()), [], "the tip is printed twice");
}

#[test]
fn incomplete_tip_from_a_fast_clock_is_printed() {
    let Workspace { inbox, .. } = &Workspace::new();
    store_tips(inbox, 1, b"start");
    let sql =
        "UPDATE tips SET long_tip_id = x'01', part_ranges = ?1, received_at = received_at + 1e7";
    let part_ranges = encode(&vec![Some((0_usize, 5_usize)), None]);
    Connection::open(inbox.path()).unwrap().execute(sql, [part_ranges]).unwrap();
    assert_eq!(print_new_tips(inbox), [(1, false)]);
}

#[test]
fn damaged_page_of_the_print_cursor_does_not_stop_the_output() {
    let Workspace { inbox, root } = Workspace::new();
    store_tips(&inbox, 1, b"tip");
    drop(inbox);
    let path = root.path().join("inbox");
    modify_root_page(&path, "print_cursor", |page| page[0] ^= 0x40);
    let inbox = Inbox::open(&path).unwrap();
    assert_eq!(print_new_tips(&inbox), [(1, true)]);
    assert_eq!(print_new_tips(&inbox), []);
}

#[test]
fn lowered_row_id_of_the_print_cursor_repeats_no_tip() {
    let Workspace { inbox, .. } = &Workspace::new();
    let database = Connection::open(inbox.path()).unwrap();
    database.execute("UPDATE print_cursor SET rowid = 0", []).unwrap();
    store_tips(inbox, 1, b"tip");
    assert_eq!(print_new_tips(inbox), [(1, false)]);
    assert_eq!(print_new_tips(inbox), []);
}
