//! What a restored inbox knows, and what an inbox does when its file or a cascade is gone.

use std::fs;
use std::pin::Pin;

use qmix_client::replies::Publication;
use qmix_crypto::{SealedReply, TipId};
use qmix_newsroom::{
    Follower, Inbox, NewsroomError, ReplyChannel, ReplySlot, ThreadTag, drain_spool,
    restore_backup, run_reply_round, write_backup,
};
use qmix_protocol::directory::EndedCascade;
use qmix_protocol::{BatchNumber, CascadeId};

use crate::damage::store_tips;
use crate::exit_group::{
    CASCADE, MockExitGroup, Workspace, build_entries, get_key, wait_for_error,
};
use crate::reply_rounds::{MockChannel, get_reply_key};
use crate::threads::receive_tips;
use crate::unprinted_tips::print_new_tips;

pub fn back_up_inbox(workspace: &Workspace) {
    write_backup(&get_key(), &workspace.inbox, &workspace.root.path().join("backup"), drop)
        .unwrap();
}

pub fn restore_copy(workspace: &Workspace, name: &str) -> Inbox {
    let [backup, key, inbox] = ["backup", "key", name].map(|name| workspace.root.path().join(name));
    restore_backup(&backup, &key, &inbox, drop).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_inbox_reuses_no_number_of_a_tip_or_a_reply() {
    let workspace = receive_tips([get_reply_key(0)]).await;
    back_up_inbox(&workspace);
    let [original, restored] =
        [workspace.inbox.clone(), restore_copy(&workspace, "copy")].map(|inbox| {
            inbox
                .store_tips(CASCADE, BatchNumber(2), &[(TipId(rand::random()), b"tip".into())])
                .unwrap();
            [
                inbox.list_tips(1, 1).unwrap()[0].sequence,
                inbox.queue_reply(1, "text").unwrap().reply_id,
            ]
        });
    assert_eq!(original, [2, 1]);
    assert!(restored.iter().all(|&number| number > 1_000_000_000), "{restored:?}");
}

#[test]
fn successor_of_a_lost_inbox_reuses_no_printed_number() {
    let Workspace { inbox, root } = Workspace::new();
    store_tips(&inbox, 1, b"tip");
    inbox.print_new_tips(|_, _| Ok::<_, NewsroomError>(())).unwrap();
    drop(inbox);
    fs::remove_file(root.path().join("inbox")).unwrap();
    let inbox = Inbox::open(&root.path().join("inbox")).unwrap();
    store_tips(&inbox, 1, b"another tip");
    assert_eq!(inbox.read_tips(&[1]).unwrap(), []);
    assert!(print_new_tips(&inbox)[0].1, "the lost inbox may have printed this tip");
}

/// A kill during the creation of a successor leaves such a file too.
#[test]
fn empty_file_in_place_of_an_inbox_reuses_no_printed_number() {
    let Workspace { inbox, root } = Workspace::new();
    store_tips(&inbox, 1, b"tip");
    print_new_tips(&inbox);
    drop(inbox);
    fs::write(root.path().join("inbox"), []).unwrap();
    let inbox = Inbox::open_existing(&root.path().join("inbox")).unwrap();
    store_tips(&inbox, 1, b"another tip");
    assert_eq!(inbox.read_tips(&[1]).unwrap(), []);
    assert!(print_new_tips(&inbox)[0].1, "the lost inbox may have printed this tip");
}

#[tokio::test(flavor = "multi_thread")]
async fn successor_of_an_inbox_that_never_printed_reuses_no_number() {
    let (group, workspace) = (MockExitGroup::start(&[build_entries(1, 1)]).await, Workspace::new());
    group.run_follower(Follower::start, &workspace.inbox).await;
    let [lost_path, new_path] =
        ["inbox", "new"].map(|name| workspace.root.path().join(format!("{name}-acknowledged")));
    fs::rename(lost_path, new_path).unwrap();
    let inbox = Inbox::open(&workspace.root.path().join("new")).unwrap();
    assert!(inbox.get_last_sequence().unwrap() > 1);
}

#[test]
fn restored_inbox_marks_every_tip_that_the_lost_one_may_have_printed() {
    let workspace = Workspace::new();
    store_tips(&workspace.inbox, 1, b"printed before the backup");
    print_new_tips(&workspace.inbox);
    store_tips(&workspace.inbox, 1, b"stored before the backup");
    back_up_inbox(&workspace);
    let restored = restore_copy(&workspace, "copy");
    let print_marks = || Vec::from_iter(print_new_tips(&restored).iter().map(|tip| tip.1));
    store_tips(&restored, 1, b"downloaded again");
    assert_eq!(print_marks(), [true, true]);
    store_tips(&restored, 1, b"downloaded by the run that catches up");
    restored.end_repeat_marks().unwrap();
    store_tips(&restored, 1, b"new");
    assert_eq!(print_marks(), [true, false]);
}

/// Returns a workspace whose backup has three queued replies. The first two were then withdrawn,
/// one by itself and one with its thread.
async fn withdraw_replies_after_backup() -> Workspace {
    let workspace = receive_tips([0, 1, 2].map(get_reply_key)).await;
    (1..=3).for_each(|sequence| drop(workspace.inbox.queue_reply(sequence, "text").unwrap()));
    back_up_inbox(&workspace);
    workspace.inbox.delete_reply(1).unwrap();
    workspace.inbox.delete_tips(&[2]).unwrap();
    workspace
}

/// Returns the number of replies that each of the three sources gets.
async fn count_posted_replies(inbox: &Inbox) -> [usize; 3] {
    let channel = MockChannel::default();
    channel.run_round(inbox).await;
    [0, 1, 2].map(|index| channel.open_replies(index).len())
}

#[tokio::test(flavor = "multi_thread")]
async fn reply_that_was_withdrawn_after_a_backup_is_not_posted_after_a_restore() {
    for is_copied_by_hand in [false, true] {
        let workspace = withdraw_replies_after_backup().await;
        drop(restore_copy(&workspace, "copy"));
        let Workspace { inbox, root } = workspace;
        drop(inbox);
        let [backup, key, copy, path] =
            ["backup", "key", "copy", "inbox"].map(|name| root.path().join(name));
        fs::remove_file(&path).unwrap();
        let inbox = match is_copied_by_hand {
            true => fs::rename(copy, &path).map(|()| Inbox::open(&path)).unwrap(),
            false => restore_backup(&backup, &key, &path, drop),
        };
        assert_eq!(count_posted_replies(&inbox.unwrap()).await, [0, 0, 1]);
    }
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "a withdrawn reply is posted")]
async fn known_issue_reply_that_was_withdrawn_after_a_backup_is_posted_from_another_disk() {
    let workspace = withdraw_replies_after_backup().await;
    let counts = count_posted_replies(&restore_copy(&workspace, "copy")).await;
    assert_eq!(counts[..2], [0, 0], "a withdrawn reply is posted");
}

/// Exits whose files have every reply, or none, in slot 0.
struct SearchedChannel {
    channel: MockChannel,
    is_published: bool,
    /// Another process finds the replies of this inbox during the search.
    concurrent_inbox: Option<Inbox>,
}

impl ReplyChannel for SearchedChannel {
    async fn fetch_slot(&self) -> Result<ReplySlot, NewsroomError> {
        self.channel.fetch_slot().await
    }

    async fn post_reply(
        &self,
        reply: &SealedReply,
        thread: ThreadTag,
    ) -> Result<ReplySlot, NewsroomError> {
        self.channel.post_reply(reply, thread).await
    }

    async fn check_replies(
        &self,
        replies: &[&SealedReply],
        slot: ReplySlot,
    ) -> Result<Vec<Publication>, NewsroomError> {
        self.channel.check_replies(replies, slot).await
    }

    async fn find_replies(
        &self,
        replies: &[&SealedReply],
        _: Option<ReplySlot>,
        current_slot: ReplySlot,
    ) -> Result<Vec<Option<ReplySlot>>, NewsroomError> {
        if let Some(inbox) = &self.concurrent_inbox {
            let other = Self {
                channel: MockChannel::default(),
                is_published: true,
                concurrent_inbox: None,
            };
            let round: Pin<Box<dyn Future<Output = _>>> = Box::pin(run_reply_round(&other, inbox));
            round.await?;
        }
        Ok(vec![self.is_published.then_some(ReplySlot { epoch: 0, ..current_slot }); replies.len()])
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_reply_may_have_been_posted_and_is_posted_only_if_no_file_has_it() {
    let workspace = receive_tips([get_reply_key(0)]).await;
    workspace.inbox.queue_reply(1, "text").unwrap();
    back_up_inbox(&workspace);
    for (is_published, expected_state) in [(true, "published"), (false, "posted")] {
        let inbox = restore_copy(&workspace, expected_state);
        let get_state = || inbox.list_replies().unwrap()[0].state.get_name();
        assert_eq!(get_state(), "posting");
        let channel = SearchedChannel {
            channel: MockChannel::default(),
            is_published,
            concurrent_inbox: None,
        };
        run_reply_round(&channel, &inbox).await.unwrap();
        assert_eq!(get_state(), expected_state);
        assert_eq!(channel.channel.open_replies(0).is_empty(), is_published);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn round_does_not_post_a_reply_that_another_process_has_seen_published() {
    let workspace = receive_tips([get_reply_key(0)]).await;
    workspace.inbox.queue_reply(1, "text").unwrap();
    back_up_inbox(&workspace);
    let inbox = restore_copy(&workspace, "copy");
    let concurrent_inbox = Some(inbox.clone());
    let channel =
        SearchedChannel { channel: MockChannel::default(), is_published: false, concurrent_inbox };
    run_reply_round(&channel, &inbox).await.unwrap();
    assert_eq!(inbox.list_replies().unwrap()[0].state.get_name(), "published");
}

#[tokio::test(flavor = "multi_thread")]
async fn follower_of_a_deleted_inbox_stops_and_acknowledges_nothing() {
    let (group, workspace) = (MockExitGroup::start(&[]).await, Workspace::new());
    let follower = group.start_follower(Follower::start, &workspace.inbox);
    fs::remove_file(workspace.inbox.path()).unwrap();
    fs::write(workspace.inbox.path(), b"").unwrap();
    let new_group = MockExitGroup::start(&[build_entries(1, 1)]).await;
    new_group.modify_directory(|directory| directory.version = 2);
    // The follower gets the batch only after the deletion.
    group.modify_directory(|directory| directory.cascades.clear());
    while !follower.get_monitor().get_progress().is_empty() {
        tokio::task::yield_now().await;
    }
    group.directory.send_replace(new_group.directory.borrow().clone());
    let error = wait_for_error(follower).await;
    assert!(error.to_string().contains("deleted, moved or replaced"), "{error}");
    assert_eq!(new_group.observations.borrow().acknowledged_batch, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn ended_cascade_is_reported_once_if_the_inbox_lacks_its_last_batch() {
    for (last_batch, ended_version, expected_count) in
        [(Some(1), 2, 0), (Some(2), 2, 1), (None, 2, 1), (Some(2), 1, 0)]
    {
        let (group, workspace) =
            (MockExitGroup::start(&[build_entries(1, 1)]).await, Workspace::new());
        // The batch is still in the spool.
        group.run_follower(Follower::start_download, &workspace.inbox).await;
        group.modify_directory(|directory| {
            let last_batch = last_batch.map(BatchNumber);
            directory.cascades.clear();
            directory.ended_cascades =
                vec![EndedCascade { id: CascadeId(0), last_batch, ended_version }];
        });
        for expected_count in [expected_count, 0] {
            group.run_follower(Follower::start_download, &workspace.inbox).await;
            let notices = workspace.inbox.list_notices().unwrap();
            assert_eq!(
                notices.iter().filter(|(_, notice)| notice.is_error()).count(),
                expected_count
            );
            workspace.inbox.dismiss_notices(9).unwrap();
        }
        drain_spool(&get_key(), &workspace.inbox).unwrap();
        assert_eq!(workspace.count_tips(), 1);
    }
}

/// Acknowledging only what the inbox has opened would show the relays how long that takes, and thus
/// the mailbox's share of the bucket.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "an acknowledged batch is only in the spool")]
async fn known_issue_deleted_spool_loses_acknowledged_tips_that_the_relays_have_dropped() {
    let (group, workspace) = (MockExitGroup::start(&[build_entries(1, 1)]).await, Workspace::new());
    group.run_follower(Follower::start_download, &workspace.inbox).await;
    fs::remove_dir_all(workspace.get_spool_directory()).unwrap();
    let acknowledged_batch = group.observations.borrow().acknowledged_batch;
    assert!(
        acknowledged_batch <= workspace.count_tips(),
        "an acknowledged batch is only in the spool"
    );
}

#[test]
fn closed_inbox_leaves_no_log_although_another_handle_exists() {
    let Workspace { inbox, root } = &Workspace::new();
    store_tips(inbox, 1, b"tip");
    let other_handle = inbox.clone();
    inbox.set_read_state(1, true).unwrap();
    inbox.close().unwrap();
    other_handle.set_read_state(1, false).unwrap_err();
    assert!(!root.path().join("inbox-wal").exists());
    assert!(Inbox::open(inbox.path()).unwrap().read_tips(&[1]).unwrap()[0].is_read);
}

/// The open connection leaves the same files as a killed process.
#[test]
fn restore_removes_the_log_of_a_lost_inbox_only_if_that_is_empty() {
    let workspace = Workspace::new();
    store_tips(&workspace.inbox, 1, b"tip");
    back_up_inbox(&workspace);
    let [backup, key, path, moved_path] =
        ["backup", "key", "inbox", "moved"].map(|name| workspace.root.path().join(name));
    workspace.inbox.set_read_state(1, true).unwrap();
    fs::rename(&path, &moved_path).unwrap();
    let error = restore_backup(&backup, &key, &path, drop).unwrap_err();
    assert!(error.to_string().contains("inbox-wal: this log has the last changes"), "{error}");
    assert!(!error.to_string().contains("delete"), "the log may be a tip's only copy: {error}");

    fs::rename(&moved_path, &path).unwrap();
    store_tips(&workspace.inbox, 1, b"this empties the log");
    fs::remove_file(&path).unwrap();
    let restored = restore_backup(&backup, &key, &path, drop).unwrap();
    restored.set_read_state(1, true).unwrap();
    workspace.inbox.close().unwrap();
    assert!(Inbox::open(&path).unwrap().read_tips(&[1]).unwrap()[0].is_read);
}
