//! The counts and lists of the inbox's page.

use qmix_newsroom::{Inbox, ListWindow, NewsroomError, TipFilter, TipList};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::damage::store_tips;
use crate::exit_group::Workspace;

#[test]
fn cached_counts_and_lists_equal_a_full_scan_after_changes_by_another_process() {
    let Workspace { inbox, .. } = &Workspace::new();
    let (other, mut rng) = (Inbox::open(inbox.path()).unwrap(), StdRng::seed_from_u64(1));
    for round in 0..12 {
        store_tips(&other, [900, 0, 1500][round % 3], b"tip");
        let end = other.get_last_sequence().unwrap() + 2;
        let start = rng.random_range(0..end);
        other.delete_tips(&Vec::from_iter((start..end).take([1100, 3][round % 2]))).unwrap();
        for _ in 0..10 {
            other.set_read_state(rng.random_range(0..end), rng.random_bool(0.8)).unwrap();
        }
        let counts = inbox.count_tips().unwrap();
        for (is_unread_only, count) in [(false, counts.total), (true, counts.unread)] {
            let filter = TipFilter { text: String::new(), is_unread_only };
            let matches = other.find_tips(&filter).unwrap();
            assert_eq!(count, matches.len() as u64);
            let sequences = Vec::from_iter((0..end).step_by(2).chain([u64::MAX]));
            let listed = Vec::from_iter(matches.iter().copied().filter(|item| item % 2 == 0));
            assert_eq!(inbox.find_listed_tips(&filter, &sequences).unwrap(), listed);
            let bounds =
                [None, Some(0), Some(1024), Some(rng.random_range(0..end)), Some(u64::MAX)];
            for (before, shown_end) in bounds.into_iter().zip(bounds.into_iter().rev()) {
                let window = ListWindow { before, limit: 50, shown_end };
                let expected = TipList::from_matches(&matches, window);
                assert_eq!(inbox.list_matches(&filter, window).unwrap(), expected);
            }
        }
    }
}

#[test]
fn lost_row_is_found_at_each_end_of_a_chunk() {
    for sequence in [1024, 1025, 2100] {
        let Workspace { inbox, .. } = &Workspace::new();
        store_tips(inbox, 2100, b"tip");
        inbox.verify_tip_count(0).unwrap();
        // The alias has the pages of `tips`, but not its indexes.
        let sql = format!(
            "PRAGMA writable_schema = ON;
             INSERT INTO sqlite_schema SELECT type, 'alias', 'alias', rootpage,
                 'CREATE TABLE alias (sequence INTEGER PRIMARY KEY)' FROM sqlite_schema WHERE name = 'tips';
             PRAGMA writable_schema = RESET; DELETE FROM alias WHERE sequence = {sequence};
             PRAGMA writable_schema = ON; DELETE FROM sqlite_schema WHERE name = 'alias'"
        );
        rusqlite::Connection::open(inbox.path()).unwrap().execute_batch(&sql).unwrap();
        let result = inbox.verify_tip_count(sequence - 1);
        assert!(matches!(result, Err(NewsroomError::LostTips { tip_count: 1, .. })), "{result:?}");
        assert!(inbox.verify_tip_count(0).is_err());
        inbox.verify_tip_count(sequence).unwrap();
    }
}

#[test]
fn reader_answers_while_the_inbox_waits_in_a_write_and_closes_with_it() {
    let Workspace { mut inbox, root } = Workspace::new();
    inbox.open_read_connection().unwrap();
    store_tips(&inbox, 2, b"tip");
    let lock = rusqlite::Connection::open(inbox.path()).unwrap();
    lock.execute_batch("BEGIN IMMEDIATE").unwrap();
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| inbox.set_read_state(1, true).unwrap());
        for _ in 0..20 {
            assert_eq!(inbox.get_reader().count_tips().unwrap().unread, 2);
            std::thread::sleep(std::time::Duration::from_millis(5));
        }
        assert!(!writer.is_finished());
        drop(lock);
    });
    assert_eq!(inbox.get_reader().count_tips().unwrap().unread, 1);
    inbox.close().unwrap();
    assert!(!root.path().join("inbox-wal").exists());
}
