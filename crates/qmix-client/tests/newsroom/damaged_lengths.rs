//! A row whose damaged length makes it seem to continue on an overflow page.

use qmix_client::newsroom::{Follower, Inbox, NewsroomError};

use crate::damaged_pages::{copy_with_damage, flip_cell_byte};
use crate::exit_group::{MockExitGroup, TIMEOUT, Workspace};
use crate::rescans::{seal_parts, seal_text};

/// Damages the second tip, whose first part has arrived. Opens the inbox after further entries have filled its page.
async fn open_after_damage(part_count: usize) -> Result<Inbox, NewsroomError> {
    let text = "x".repeat(1900);
    let mut first_part = seal_parts(&vec![&*text; part_count]);
    let other_parts = first_part.split_off(first_part.len() / part_count);
    let later_entries = [other_parts, seal_text(&text), seal_text(&text)].concat().into();
    let group = MockExitGroup::start(&[seal_text("before"), first_part, later_entries]).await;
    let original = Workspace::new();
    group.requests.hidden_batch_count.send_replace(1);
    group.run_follower(Follower::start, &original.inbox).await;
    group.requests.hidden_batch_count.send_replace(0);
    let workspace = copy_with_damage(&original, |path| flip_cell_byte(path, "tips", 1, 0, 0x20));
    // The follower may fail, and leave the entries in the spool.
    let follower = group.start_follower(Follower::start, &workspace.inbox);
    follower.get_monitor().wait_until_caught_up(TIMEOUT).await;
    follower.finish().await;
    Inbox::open(workspace.inbox.path())
}

#[tokio::test(flavor = "multi_thread")]
async fn inbox_still_opens_after_the_next_part_of_a_tip_with_a_damaged_length() {
    open_after_damage(2).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn inbox_still_opens_after_a_row_with_a_damaged_length_has_moved() {
    open_after_damage(1).await.expect("the inbox does not open");
}
