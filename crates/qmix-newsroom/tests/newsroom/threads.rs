//! Tips with one reply key form a thread, which keeps its replies like its tips.

use bytes::Bytes;
use qmix_crypto::{MAX_PART_BYTES, PartManifest, TipId, TipPart, seal_marked_part, seal_part};
use qmix_newsroom::{
    Follower, Inbox, NewsroomError, Passphrase, ReplyRefusal, ReplyState, restore_encrypted_backup,
    write_backup,
};

use crate::exit_group::{CONTEXT, MockExitGroup, Workspace, get_key};
use crate::reply_rounds::{MockChannel, get_reply_key};

/// Returns an entry with one part of the tip `index`.
fn build_entry(index: u8, part: TipPart) -> Bytes {
    let (key, id) = (get_key().get_public().sealing_key, TipId([index; 16]));
    seal_part(&mut rand::rng(), CONTEXT.network, 0, &key, id, part, b"tip").unwrap().into()
}

/// Returns an inbox that has received one tip with each of `reply_keys`, in that order.
pub async fn receive_tips(reply_keys: impl IntoIterator<Item = [u8; 32]>) -> Workspace {
    let build_tip =
        |(index, reply_key)| build_entry(index, TipPart { index: 0, count: 1, reply_key });
    receive_batches(&Vec::from_iter((0..).zip(reply_keys).map(build_tip))).await
}

async fn receive_batches(batches: &[Bytes]) -> Workspace {
    let workspace = Workspace::new();
    MockExitGroup::start(batches).await.run_follower(Follower::start, &workspace.inbox).await;
    workspace
}

fn list_thread_ids(inbox: &Inbox) -> Vec<Option<u64>> {
    inbox.list_tips(0, 99).unwrap().iter().map(|tip| tip.thread_id).collect()
}

fn does_any_file_contain(directory: &std::path::Path, needle: &[u8]) -> bool {
    let files =
        std::fs::read_dir(directory).unwrap().flat_map(|entry| std::fs::read(entry?.path()));
    files.into_iter().any(|bytes| bytes.windows(needle.len()).any(|window| window == needle))
}

#[track_caller]
fn assert_refusal(inbox: &Inbox, sequence: u64, text: &str, expected: ReplyRefusal) {
    let result = inbox.queue_reply(sequence, text);
    assert!(
        matches!(result, Err(NewsroomError::ReplyRefused(actual)) if actual == expected),
        "{result:?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_reply_key_joins_tips_into_a_thread() {
    let [first, second] = [0, 1].map(get_reply_key);
    // The tip index, the part index, the part count and the reply key.
    let parts = [
        (0, 0, 1, first),
        (0, 0, 1, second),
        (1, 0, 1, [0; 32]),
        (2, 0, 1, [0; 32]),
        (3, 1, 2, first),
        (3, 0, 2, first),
        (0, 0, 1, first),
    ];
    let batches = parts.map(|(tip, index, count, reply_key)| {
        build_entry(tip, TipPart { index, count, reply_key })
    });
    let workspace = receive_batches(&batches).await;
    assert_eq!(list_thread_ids(&workspace.inbox), [Some(1), Some(2), None, None, Some(1)]);
    assert_eq!(workspace.inbox.read_thread(6).unwrap().unwrap().sequences, [1, 6]);
}

#[tokio::test(flavor = "multi_thread")]
async fn first_tip_precedes_a_follow_up_that_arrived_before_it() {
    let (key, id) = (get_key().get_public().sealing_key, TipId([9; 16]));
    let build_part = |index, count| TipPart { index, count, reply_key: get_reply_key(0) };
    // In the last case, only the first part has room for the mark.
    let full_part = [b'x'; MAX_PART_BYTES - 64];
    for bodies in [&[&b"first"[..]][..], &[b"first", b"second"], &[b"first", &full_part]] {
        let manifest = (bodies.len() > 1).then(|| PartManifest::new(key, id, bodies));
        let seal = |(index, body): (u8, &&[u8])| {
            let header = (build_part(index, bodies.len() as u8), manifest.as_ref(), true);
            seal_marked_part(&mut rand::rng(), CONTEXT.network, 0, &key, id, header, body).unwrap()
        };
        let batches =
            [build_entry(0, build_part(0, 1)), (0..).zip(bodies).flat_map(seal).collect()];
        let Workspace { inbox, .. } = &receive_batches(&batches[..1]).await;
        inbox.queue_reply(1, "about the follow-up").unwrap();
        MockExitGroup::start(&batches).await.run_follower(Follower::start, inbox).await;
        let sequences = [inbox.get_last_sequence().unwrap(), 1];
        let thread = inbox.read_thread(1).unwrap().unwrap();
        assert_eq!((&thread.sequences[..], thread.replies[0].after_sequence), (&sequences[..], 1));
        let is_follow_up = |sequence| inbox.get_thread_position(sequence).unwrap().is_follow_up;
        assert_eq!(sequences.map(is_follow_up), [false, true]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn refused_or_repeated_reply_is_not_stored() {
    let low_order_key = std::array::from_fn(|index| u8::from(index == 0));
    let Workspace { inbox, .. } = &receive_tips([get_reply_key(0), [0; 32], low_order_key]).await;
    assert_refusal(inbox, 1, " \n", ReplyRefusal::Empty);
    assert_refusal(inbox, 1, &("é".repeat(435) + "a"), ReplyRefusal::TooLong(871));
    assert_refusal(inbox, 2, "text", ReplyRefusal::NoReplyKey(2));
    assert_refusal(inbox, 3, "text", ReplyRefusal::InvalidReplyKey(3));
    assert_refusal(inbox, 4, "text", ReplyRefusal::UnknownTip(4));
    let reply = inbox.queue_reply(1, &"é".repeat(435)).unwrap();
    inbox.queue_reply(1, &("é".repeat(435) + "\r\n")).unwrap();
    assert_eq!(inbox.list_replies().unwrap(), [reply]);
}

#[tokio::test(flavor = "multi_thread")]
async fn damage_sends_no_reply_to_another_source_and_blocks_no_other_reply() {
    let Workspace { inbox, .. } = &receive_tips([0, 1, 2].map(get_reply_key)).await;
    inbox.queue_reply(3, "damaged").unwrap();
    inbox.queue_reply(3, "intact").unwrap();
    let sql = "UPDATE tips SET thread_id = 3 WHERE sequence = 1;
               UPDATE threads SET record = randomblob(64) WHERE thread_id = 2;
               UPDATE replies SET record = unhex('ff' || substr(hex(record), 3)) WHERE reply_id = 1";
    rusqlite::Connection::open(inbox.path()).unwrap().execute_batch(sql).unwrap();
    for sequence in [1, 2] {
        assert_refusal(inbox, sequence, "text", ReplyRefusal::InvalidReplyKey(sequence));
    }
    assert_eq!(MockChannel::default().run_round(inbox).await, ["damaged", "posted"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn deletion_erases_replies_and_the_reply_key() {
    let Workspace { inbox, root } = &receive_tips([0, 0, 1].map(get_reply_key)).await;
    for (sequence, text) in [(1, "withdrawn"), (1, "confidential"), (3, "unrelated")] {
        inbox.queue_reply(sequence, text).unwrap();
    }
    let find_traces = || {
        [&b"withdrawn"[..], b"confidential", &get_reply_key(0)]
            .map(|bytes| does_any_file_contain(root.path(), bytes))
    };
    assert_eq!(find_traces(), [true; 3]);
    inbox.delete_reply(1).unwrap();
    inbox.delete_tips(&[1]).unwrap();
    assert_eq!(find_traces(), [false, true, true]);
    inbox.delete_tips(&[2]).unwrap();
    assert_eq!(find_traces(), [false; 3]);
    assert_eq!(inbox.list_conversation_tips().unwrap(), [3]);
}

#[tokio::test(flavor = "multi_thread")]
async fn passphrase_and_backup_cover_threads_and_replies() {
    let part = TipPart { index: 0, count: 1, reply_key: get_reply_key(0) };
    let batches = [0, 1].map(|index| build_entry(index, part));
    let Workspace { inbox, .. } = &receive_batches(&batches[..1]).await;
    let channel = MockChannel::default();
    inbox.queue_reply(1, "confidential greeting").unwrap();
    channel.run_round(inbox).await;
    channel.advance_epoch(1);
    assert_eq!(channel.run_round(inbox).await, ["published"]);
    let published_state = inbox.list_replies().unwrap()[0].state;
    inbox.queue_reply(1, "confidential question").unwrap();
    let (root, passphrase) =
        (tempfile::tempdir().unwrap(), Passphrase::new("correct horse battery"));
    let copy_inbox = |inbox: &Inbox, name: &str| {
        let [backup, key, copy] =
            ["backup", "key", "inbox"].map(|kind| root.path().join(format!("{name}.{kind}")));
        write_backup(&get_key(), inbox, &backup, drop).unwrap();
        restore_encrypted_backup(&backup, &key, &copy, Some(&passphrase), drop).unwrap()
    };
    let encrypted = copy_inbox(inbox, "first").set_passphrase(&passphrase).unwrap();
    encrypted.queue_reply(1, "confidential remark").unwrap();
    let restored = copy_inbox(&encrypted, "second");
    // A restore changes only the states of the pending replies, which may have been posted since.
    let mut expected_thread = encrypted.read_thread(1).unwrap().unwrap();
    let states = Vec::from_iter(expected_thread.replies.iter().map(|reply| reply.state));
    assert_eq!(states, [published_state, ReplyState::Posting, ReplyState::Queued]);
    expected_thread.replies[2].state = ReplyState::Posting;
    assert_eq!(restored.read_thread(1).unwrap(), Some(expected_thread));
    MockExitGroup::start(&batches).await.run_follower(Follower::start, &restored).await;
    assert_eq!(list_thread_ids(&restored), [Some(1); 2]);
    // Each of the two restores has skipped whole millions, and the inbox has stored one tip since.
    let sequence = restored.read_thread(1).unwrap().unwrap().sequences[1];
    assert_eq!((sequence % 1_000_000, restored.get_last_sequence().unwrap()), (1, sequence));
    assert_eq!(
        restored.queue_reply(sequence, "confidential thanks").unwrap().state,
        ReplyState::Queued
    );

    for _ in 0..3 {
        channel.run_round(&restored).await;
        channel.advance_epoch(1);
    }
    assert_eq!(
        channel.open_replies(0),
        ["greeting", "question", "remark", "thanks"].map(|word| format!("confidential {word}"))
    );
    let find_traces = || {
        [&b"confidential"[..], &part.reply_key]
            .map(|bytes| does_any_file_contain(root.path(), bytes))
    };
    assert_eq!(find_traces(), [true; 2]);
    std::fs::remove_file(root.path().join("first.backup")).unwrap();
    assert_eq!(find_traces(), [false; 2]);
}

/// The page keeps its drafts by this digest.
#[tokio::test(flavor = "multi_thread")]
async fn passphrase_does_not_change_the_digest_of_a_thread() {
    let workspace = receive_tips([get_reply_key(0)]).await;
    crate::restores::back_up_inbox(&workspace);
    let inbox = crate::restores::restore_copy(&workspace, "copy");
    let digest = inbox.read_thread(1).unwrap().unwrap().digest;
    let inbox = inbox.set_passphrase(&Passphrase::new("passphrase")).unwrap();
    assert_eq!(inbox.read_thread(1).unwrap().unwrap().digest, digest);
}
