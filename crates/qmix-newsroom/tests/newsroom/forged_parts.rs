//! Only its source adds a part to a long tip.

use std::path::Path;

use bytes::Bytes;
use qmix_crypto::{
    MailboxPublicKey, PartManifest, TipId, TipPart, seal_listed_part, seal_part, seal_tip_v2,
};
use qmix_newsroom::{
    Inbox, KeyRing, NewsroomError, NewsroomKey, Passphrase, StoredTip, restore_encrypted_backup,
};

use crate::exit_group::{CONTEXT, MockExitGroup, Workspace, get_key};
use crate::reply_rounds::{MockChannel, get_reply_key};

const TIP_ID: TipId = TipId([1; 16]);

fn get_new_key() -> NewsroomKey {
    NewsroomKey::from_seed([2; 32])
}

/// Returns a part as a source of release 0.3 seals it.
fn seal_unlisted_part(key: &NewsroomKey, id: TipId, part: TipPart, text: &str) -> Bytes {
    let key = key.get_public().sealing_key;
    seal_part(&mut rand::rng(), CONTEXT.network, 0, &key, id, part, text.as_bytes()).unwrap().into()
}

/// Returns the part at `index` of a tip whose reply key is derived for [`get_key`].
fn seal_part_of(key: &NewsroomKey, texts: &[&str], index: u8) -> Bytes {
    let bodies = Vec::from_iter(texts.iter().map(|text| text.as_bytes()));
    let manifest = PartManifest::new(get_key().get_public().sealing_key, TIP_ID, &bodies);
    let (header, key) =
        ((build_header(index, texts.len() as u8), &manifest), key.get_public().sealing_key);
    let body = bodies[usize::from(index)];
    seal_listed_part(&mut rand::rng(), CONTEXT.network, 0, &key, TIP_ID, header, body)
        .unwrap()
        .into()
}

fn build_header(index: u8, count: u8) -> TipPart {
    TipPart { index, count, reply_key: get_reply_key(0) }
}

/// A mailbox whose key [`get_key`] was replaced.
struct Delivery {
    workspace: Workspace,
    keys: KeyRing,
    batches: Vec<Bytes>,
}

impl Delivery {
    fn new() -> Self {
        let mut keys = KeyRing::from(&get_key());
        keys.add_key(get_new_key());
        Self { workspace: Workspace::new(), keys, batches: Vec::new() }
    }

    fn get_inbox(&self) -> &Inbox {
        &self.workspace.inbox
    }

    /// Returns all tips, newest first.
    async fn deliver_entry(&mut self, entry: Bytes) -> Vec<StoredTip> {
        self.batches.push(entry);
        let group = MockExitGroup::start(&self.batches).await;
        group.replace_key(&get_new_key());
        group.run_ring_follower(&self.keys, self.get_inbox()).await;
        self.get_inbox().search_tips(&Default::default(), 9).unwrap()
    }

    fn is_in_thread_of_new_key(&self, tip: &StoredTip) -> bool {
        let thread = self.get_inbox().read_thread(tip.sequence).unwrap().unwrap();
        thread.sealing_key == get_new_key().get_public().sealing_key
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn reader_of_an_incomplete_tip_cannot_add_a_part() {
    let mut delivery = Delivery::new();
    let seal = |id, index, text| {
        seal_unlisted_part(&get_key(), id, TipPart { index, count: 2, reply_key: [0; 32] }, text)
    };
    let shown_id = delivery.deliver_entry(seal(TIP_ID, 0, "paid by ")).await[0].tip_id;
    delivery.deliver_entry(seal(shown_id, 1, "BOB")).await;
    let tips = delivery.deliver_entry(seal(TIP_ID, 1, "ALICE")).await;
    assert_eq!((&tips[0].body[..], tips[0].tip_id), (&b"paid by ALICE"[..], shown_id));
    assert_eq!(tips[1].missing_part_count, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn thief_of_the_replaced_key_cannot_add_or_suppress_a_part() {
    let (texts, new_key, mut delivery) = (["paid by ", "ALICE"], get_new_key(), Delivery::new());
    for entry in [
        // The thief's copy can be opened before the original, since each key has its own download.
        seal_unlisted_part(&new_key, TIP_ID, build_header(0, 2), texts[0]),
        seal_unlisted_part(&new_key, TIP_ID, build_header(1, 2), "BOB"),
        seal_part_of(&get_key(), &texts, 0),
        seal_unlisted_part(&new_key, TIP_ID, build_header(1, 2), "CAROL"),
        seal_part_of(&new_key, &[texts[0], "DAVE"], 1),
    ] {
        delivery.deliver_entry(entry).await;
    }
    let tips = delivery.deliver_entry(seal_part_of(&new_key, &texts, 1)).await;
    assert_eq!(tips[0].body, b"paid by ALICE");
    assert!(tips[1..].iter().all(|forged| forged.tip_id != tips[0].tip_id));
}

/// The thief reads all that the first part says, so its entry and the source's differ only in the text.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the thief has completed the tip")]
async fn known_issue_thief_of_the_replaced_key_forges_a_part_for_a_source_of_0_3() {
    let mut delivery = Delivery::new();
    let seal = |key, index, text| seal_unlisted_part(&key, TIP_ID, build_header(index, 2), text);
    delivery.deliver_entry(seal(get_key(), 0, "paid by ")).await;
    let tips = delivery.deliver_entry(seal(get_new_key(), 1, "BOB")).await;
    assert!(tips.iter().all(|tip| tip.body != b"paid by BOB"), "the thief has completed the tip");
}

/// Returns how many tips the inbox has after one tip was sealed to both keys by `seal_entries`.
async fn count_copies(seal_entries: impl Fn(MailboxPublicKey) -> Vec<Vec<u8>>) -> usize {
    let (mut delivery, mut tips) = (Delivery::new(), Vec::new());
    for key in [get_key(), get_new_key()] {
        for entry in seal_entries(key.get_public().sealing_key) {
            tips = delivery.deliver_entry(entry.into()).await;
        }
    }
    tips.len()
}

#[tokio::test(flavor = "multi_thread")]
async fn short_tip_that_is_sent_to_both_keys_is_stored_once() {
    let seal = |key| seal_tip_v2(&mut rand::rng(), CONTEXT.network, 0, &key, TIP_ID, b"a");
    assert_eq!(count_copies(|key| vec![seal(key).unwrap()]).await, 1);
}

/// The reply key and the manifest depend on the mailbox's key. An inbox that ignored them would let a
/// copy from the thief of the replaced key suppress the source's entry.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "copies with a passphrase and of a long tip: [2, 2]")]
async fn known_issue_tip_that_is_sent_to_both_keys_is_stored_twice() {
    let seal_thread_tip = |key: MailboxPublicKey| {
        let part = TipPart { index: 0, count: 1, reply_key: get_reply_key(key.0[0]) };
        vec![seal_part(&mut rand::rng(), CONTEXT.network, 0, &key, TIP_ID, part, b"a").unwrap()]
    };
    let seal_long_tip = |key| {
        let manifest = PartManifest::new(key, TIP_ID, &[b"a", b"a"]);
        let seal = |index| {
            let header = (TipPart { index, count: 2, reply_key: [0; 32] }, &manifest);
            seal_listed_part(&mut rand::rng(), CONTEXT.network, 0, &key, TIP_ID, header, b"a")
        };
        [0, 1].map(|index| seal(index).unwrap()).into()
    };
    let counts = [count_copies(seal_thread_tip).await, count_copies(seal_long_tip).await];
    assert!(counts == [1, 1], "copies with a passphrase and of a long tip: {counts:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn tip_whose_reply_key_is_for_the_replaced_key_starts_no_thread_of_the_new_key() {
    for keys in [Delivery::new().keys, KeyRing::from(&get_new_key())] {
        let mut delivery = Delivery { keys, ..Delivery::new() };
        delivery.deliver_entry(seal_part_of(&get_new_key(), &["a", "b"], 0)).await;
        let tips = delivery.deliver_entry(seal_part_of(&get_new_key(), &["a", "b"], 1)).await;
        assert!(!delivery.is_in_thread_of_new_key(&tips[0]));
        delivery.get_inbox().queue_reply(tips[0].sequence, "text").unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn replaced_key_counts_as_older_although_the_inbox_got_it_later() {
    let mut delivery = Delivery { keys: KeyRing::from(&get_new_key()), ..Delivery::new() };
    delivery.deliver_entry(crate::exit_group::build_entries(1, 0)).await;
    delivery.keys = Delivery::new().keys;
    delivery.deliver_entry(seal_unlisted_part(&get_key(), TIP_ID, build_header(0, 2), "a")).await;
    let entry = seal_unlisted_part(&get_new_key(), TIP_ID, build_header(1, 2), "b");
    let tips = delivery.deliver_entry(entry).await;
    assert!(!delivery.is_in_thread_of_new_key(&tips[0]));
}

#[tokio::test(flavor = "multi_thread")]
async fn part_that_was_stored_without_its_manifest_is_joined() {
    let mut delivery = Delivery::new();
    let entry = seal_unlisted_part(&get_key(), TIP_ID, build_header(0, 2), "a");
    let shown_id = delivery.deliver_entry(entry).await[0].tip_id;
    let tips = delivery.deliver_entry(seal_part_of(&get_key(), &["a", "b"], 1)).await;
    assert_eq!(tips[0].tip_id, shown_id);
    assert_eq!(Vec::from_iter(tips.iter().map(|tip| &tip.body[..])), [b"ab"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn part_that_equals_its_marker_completes_the_tip() {
    let (mut delivery, marker) = (Delivery::new(), "\n[part 2 of 2 is missing]\n");
    delivery.deliver_entry(seal_unlisted_part(&get_key(), TIP_ID, build_header(0, 2), "a")).await;
    let entry = seal_unlisted_part(&get_key(), TIP_ID, build_header(1, 2), marker);
    let tips = delivery.deliver_entry(entry).await;
    assert_eq!(Vec::from_iter(tips.iter().map(|tip| tip.missing_part_count)), [0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn reply_keeps_its_position_and_its_mark_when_a_part_arrives_or_a_tip_is_deleted() {
    let mut delivery = Delivery::new();
    let seal = |id, index, count| {
        seal_unlisted_part(&get_key(), TipId([id; 16]), build_header(index, count), "a")
    };
    delivery.deliver_entry(seal(1, 0, 2)).await;
    delivery.get_inbox().queue_reply(1, "text").unwrap();
    delivery.deliver_entry(seal(2, 0, 1)).await;
    delivery.deliver_entry(seal(1, 1, 2)).await;
    let inbox = delivery.get_inbox();
    let thread = inbox.read_thread(3).unwrap().unwrap();
    assert_eq!((thread.sequences, thread.replies[0].after_sequence), (vec![3, 2], 3));
    let get_position = |sequence| inbox.get_thread_position(sequence).unwrap();
    assert_eq!([3, 2].map(|sequence| get_position(sequence).has_pending_reply), [true, false]);
    inbox.delete_tips(&[3]).unwrap();
    assert!(get_position(2).has_pending_reply);
    let channel = MockChannel::default();
    channel.run_round(inbox).await;
    channel.advance_epoch(1);
    assert_eq!(channel.run_round(inbox).await, ["published"]);
    assert!(!get_position(2).is_answered);
}

/// Release 0.3 wrote the samples. They are encrypted, and have a printed tip, an unprinted one, the
/// first part of [`TIP_ID`] and a reply to it, each from one batch.
#[tokio::test(flavor = "multi_thread")]
async fn samples_of_format_version_3_open_and_complete_their_long_tip() {
    let (samples, passphrase) =
        (Path::new("tests/newsroom/samples/inbox-v3"), Passphrase::new("sample"));
    for is_backup in [false, true] {
        let root = tempfile::tempdir().unwrap();
        let [key_path, path] = ["key", "inbox"].map(|name| root.path().join(name));
        let inbox = if is_backup {
            restore_encrypted_backup(
                &samples.join("backup"),
                &key_path,
                &path,
                Some(&passphrase),
                drop,
            )
        } else {
            std::fs::copy(samples.join("inbox"), &path).unwrap();
            Inbox::unlock(&path, Some(&passphrase))
        };
        let (inbox, mut printed_tips) = (inbox.unwrap(), Vec::new());
        let shown_id = inbox.read_tips(&[3]).unwrap()[0].tip_id;
        assert_ne!(shown_id, TIP_ID);
        let seal =
            |index, text| seal_unlisted_part(&get_key(), TIP_ID, build_header(index, 2), text);
        // The last of these batches repeats the stored part.
        let batches = vec![seal(0, "a"); 4];
        let mut delivery =
            Delivery { workspace: Workspace { inbox, root }, batches, ..Delivery::new() };
        let tips = delivery.deliver_entry(seal(1, "b")).await;
        assert_eq!((tips.len(), tips[0].tip_id), (3, shown_id));
        assert!(
            delivery.get_inbox().get_thread_position(tips[0].sequence).unwrap().has_pending_reply
        );
        let record_tip = |tip: &StoredTip, may_repeat| {
            printed_tips.push((tip.body.clone(), may_repeat));
            Ok::<_, NewsroomError>(())
        };
        delivery.get_inbox().print_new_tips(record_tip).unwrap();
        // The inbox from which the backup was made may have printed both.
        assert_eq!(printed_tips, [(b"unprinted".to_vec(), is_backup), (b"ab".to_vec(), is_backup)]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn long_tip_has_the_same_identifier_in_every_inbox() {
    let mut identifiers = Vec::new();
    for indexes in [[0, 1], [1, 0]] {
        let mut delivery = Delivery::new();
        for index in indexes {
            let tips = delivery.deliver_entry(seal_part_of(&get_key(), &["a", "b"], index)).await;
            identifiers.push(tips[0].tip_id);
        }
    }
    assert_eq!(identifiers, [identifiers[0]; 4]);
}

/// Release 0.3 has printed the source's identifier, and the backup does not have the tip.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the identifier has changed")]
async fn known_issue_long_tip_that_0_3_has_printed_gets_another_identifier_after_a_restore() {
    let seal = |index| seal_unlisted_part(&get_key(), TIP_ID, build_header(index, 2), "text");
    let mut delivery = Delivery { batches: vec![seal(0)], ..Delivery::new() };
    assert_eq!(
        delivery.deliver_entry(seal(1)).await[0].tip_id,
        TIP_ID,
        "the identifier has changed"
    );
}
