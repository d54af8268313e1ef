//! A row whose damaged length makes it seem to continue on an overflow page.

use qmix_newsroom::{Follower, Inbox, NewsroomError};

use crate::damaged_pages::{copy_with_damage, flip_cell_byte};
use crate::exit_group::{MockExitGroup, TIMEOUT, Workspace};
use crate::rescans::{seal_parts, seal_text};

/// Damages the second tip, whose first part has arrived. Opens the inbox after further entries have filled its page.
async fn open_after_damage(
    part_count: usize,
    pattern: &str,
    mask: u8,
) -> Result<Inbox, NewsroomError> {
    let text = pattern.repeat(1900 / pattern.len());
    let mut first_part = seal_parts(&vec![&*text; part_count]);
    let other_parts = first_part.split_off(first_part.len() / part_count);
    let later_entries = [other_parts, seal_text(&text), seal_text(&text)].concat().into();
    let group = MockExitGroup::start(&[seal_text("before"), first_part, later_entries]).await;
    let original = Workspace::new();
    group.requests.hidden_batch_count.send_replace(1);
    group.run_follower(Follower::start, &original.inbox).await;
    group.requests.hidden_batch_count.send_replace(0);
    let workspace = copy_with_damage(&original, |path| flip_cell_byte(path, "tips", 1, 0, mask));
    // The follower may fail, and leave the entries in the spool.
    let follower = group.start_follower(Follower::start, &workspace.inbox);
    follower.get_monitor().wait_until_caught_up(TIMEOUT).await;
    follower.finish().await;
    Inbox::open(workspace.inbox.path())
}

#[tokio::test(flavor = "multi_thread")]
async fn inbox_still_opens_after_the_next_part_of_a_tip_with_a_damaged_length() {
    open_after_damage(2, "x", 0x20).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn inbox_still_opens_after_a_row_with_a_damaged_length_has_moved() {
    open_after_damage(1, "x", 0x20).await.expect("the inbox does not open");
}

/// With this length, SQLite takes four bytes of the text for the page number, which is below the limit.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the inbox does not open")]
async fn known_issue_inbox_does_not_open_after_a_moved_row_names_a_low_page_number() {
    for pattern in ["\0\u{1}", "\u{1}\0"] {
        open_after_damage(1, pattern, 0x2f).await.expect("the inbox does not open");
    }
}
