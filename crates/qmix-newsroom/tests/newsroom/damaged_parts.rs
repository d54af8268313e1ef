//! Damage to a long tip that lacks parts.

use std::path::Path;

use qmix_newsroom::{Follower, NewsroomError, StoredTip};
use rusqlite::Connection;

use crate::damage::modify_root_page;
use crate::damaged_pages::{copy_with_damage, flip_cell_byte};
use crate::exit_group::{MockExitGroup, Workspace};
use crate::rescans::{seal_parts, seal_text};

/// Returns an inbox with the first of two parts, after `damage`. The group then has the other part and a tip.
async fn damage_first_part(damage: impl FnOnce(&Path)) -> (MockExitGroup, Workspace) {
    let mut first = seal_parts(&["a long ", "tip"]);
    let second = first.split_off(first.len() / 2);
    let group = MockExitGroup::start(&[first, second, seal_text("other")]).await;
    let original = Workspace::new();
    group.requests.hidden_batch_count.send_replace(2);
    group.run_follower(Follower::start, &original.inbox).await;
    group.requests.hidden_batch_count.send_replace(0);
    (group, copy_with_damage(&original, damage))
}

/// Downloads and prints twice, like `fetch`, and returns the texts in alphabetical order.
async fn fetch_twice((group, workspace): (MockExitGroup, Workspace)) -> Vec<String> {
    let mut texts = Vec::new();
    for _ in 0..2 {
        group.run_follower(Follower::start, &workspace.inbox).await;
        let result = workspace.inbox.print_new_tips(|tip: &StoredTip, _| {
            texts.push(String::from_utf8(tip.body.clone()).unwrap());
            Ok::<_, NewsroomError>(())
        });
        assert!(matches!(result, Ok(()) | Err(NewsroomError::DamagedTip { .. })), "{result:?}");
    }
    texts.sort();
    texts
}

/// Flips a bit of the only tip's `column`, in the page of the table or index `name`.
fn flip_column_bit(path: &Path, name: &str, column: &str) {
    let sql = format!("SELECT {column} FROM tips");
    let value: Vec<u8> =
        Connection::open(path).unwrap().query_row(&sql, [], |row| row.get(0)).unwrap();
    modify_root_page(path, name, |page| {
        page[page.windows(value.len()).rposition(|bytes| bytes == value).unwrap() + 5] ^= 1;
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn incomplete_tip_with_a_damaged_identifier_or_text_arrives_whole() {
    for column in ["long_tip_id", "body"] {
        let setup = damage_first_part(|path| flip_column_bit(path, "tips", column)).await;
        assert_eq!(fetch_twice(setup).await, ["a long tip", "other"], "{column}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn incomplete_tip_with_a_damaged_header_arrives_whole_and_stops_no_other() {
    let setup = damage_first_part(|path| flip_cell_byte(path, "tips", 0, 2, 0x40)).await;
    assert_eq!(fetch_twice(setup).await, ["a long tip", "other"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn verification_reports_a_damaged_incomplete_tip() {
    let (_group, workspace) = damage_first_part(|path| flip_column_bit(path, "tips", "body")).await;
    assert!(matches!(workspace.inbox.verify_tips(), Err(NewsroomError::DamagedTip { .. })));
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the tip stays in two pieces")]
async fn known_issue_incomplete_tip_with_damaged_part_ranges_stays_in_two_pieces() {
    let setup = damage_first_part(|path| flip_column_bit(path, "tips", "part_ranges")).await;
    assert!(fetch_twice(setup).await == ["a long tip", "other"], "the tip stays in two pieces");
}
