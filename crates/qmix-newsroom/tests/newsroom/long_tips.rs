//! The parts of a long tip become one tip.

use bytes::Bytes;
use qmix_crypto::{TipId, TipPart, seal_part};
use qmix_newsroom::{Follower, Inbox, KeyRing, NewsroomError, NewsroomKey, StoredTip, TipFilter};

use crate::exit_group::{CONTEXT, MockExitGroup, Workspace, get_key};
use crate::reply_rounds::get_reply_key;

struct Delivery {
    workspace: Workspace,
    batches: Vec<Bytes>,
}

impl Delivery {
    /// Delivers one of 3 parts, and returns the text and the missing part count of each stored tip.
    async fn deliver_part(&mut self, index: u8, text: &str) -> Vec<(String, usize)> {
        let (key, part) =
            (get_key().get_public().sealing_key, TipPart { index, count: 3, reply_key: [0; 32] });
        let entry = seal_part(
            &mut rand::rng(),
            CONTEXT.network,
            0,
            &key,
            TipId([1; 16]),
            part,
            text.as_bytes(),
        );
        self.batches.push(entry.unwrap().into());
        let inbox = &self.workspace.inbox;
        MockExitGroup::start(&self.batches).await.run_follower(Follower::start, inbox).await;
        let tips = inbox.search_tips(&Default::default(), 9).unwrap().into_iter();
        let tips = tips.inspect(|tip| assert!(!tip.is_damaged));
        tips.map(|tip| (String::from_utf8(tip.body).unwrap(), tip.missing_part_count)).collect()
    }

    fn print_new_tips(&self) -> Vec<Vec<u8>> {
        let mut bodies = Vec::new();
        let record_tip = |tip: &StoredTip, _| {
            bodies.push(tip.body.clone());
            Ok::<_, NewsroomError>(())
        };
        self.workspace.inbox.print_new_tips(record_tip).unwrap();
        bodies
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn reordered_and_repeated_parts_are_printed_as_one_tip() {
    let mut delivery = Delivery { workspace: Workspace::new(), batches: Vec::new() };
    delivery.deliver_part(2, "end").await;
    let incomplete = [("same\n[part 2 of 3 is missing]\nend".into(), 1)];
    assert_eq!(delivery.deliver_part(0, "same").await, incomplete);
    assert_eq!(delivery.deliver_part(2, "end").await, incomplete);
    assert!(delivery.print_new_tips().is_empty());
    assert_eq!(delivery.workspace.inbox.count_tips().unwrap().incomplete, 1);
    for index in [1, 0] {
        assert_eq!(delivery.deliver_part(index, "same").await, [("samesameend".into(), 0)]);
    }
    assert_eq!(delivery.print_new_tips(), [b"samesameend"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn listing_has_a_tip_that_gets_a_part_after_it_was_found() {
    let mut delivery = Delivery { workspace: Workspace::new(), batches: Vec::new() };
    let (inbox, mut results) = (delivery.workspace.inbox.clone(), Vec::new());
    for (index, text) in [(0, "a"), (1, "b"), (2, "c")] {
        delivery.deliver_part(index, text).await;
        results.push(inbox.find_tips(&Default::default()).unwrap());
    }
    for sequences in results {
        let mut bodies = Vec::new();
        let record_tip = |tip: &StoredTip| {
            bodies.push(tip.body.clone());
            Ok::<_, NewsroomError>(())
        };
        inbox.visit_selected_tips(&sequences, record_tip).unwrap();
        assert_eq!(bodies, [b"abc"]);
    }
}

/// Another connection gives the oldest tip new sequences, as its 8 further parts would.
#[test]
fn search_has_a_tip_that_gets_a_part_during_it() {
    let Workspace { inbox, .. } = &Workspace::new();
    let database = rusqlite::Connection::open(inbox.path()).unwrap();
    crate::damage::store_tips(inbox, 1, b"ledger");
    database.execute("UPDATE tips SET first_sequence = 1", []).unwrap();
    database.pragma_update(None, "synchronous", "OFF").unwrap();
    let sql = "BEGIN IMMEDIATE; INSERT INTO tips (tip_id, received_at, body, first_sequence)
                   SELECT tip_id, received_at, body, 1 FROM tips WHERE first_sequence = 1;
               DELETE FROM tips WHERE first_sequence = 1 AND sequence < last_insert_rowid(); COMMIT";
    let filter = TipFilter { text: "ledger".into(), is_unread_only: false };
    for delay_ms in 1..=8 {
        // Without a cache, the search reads these newer tips first.
        crate::damage::store_tips(inbox, 2000, &[b'x'; 1000]);
        let reader = Inbox::open(inbox.path()).unwrap();
        std::thread::scope(|scope| {
            let search = scope.spawn(|| reader.find_tips(&filter).unwrap());
            std::thread::sleep(std::time::Duration::from_millis(delay_ms / 2));
            database.execute_batch(sql).unwrap();
            assert_eq!(search.join().unwrap().len(), 1);
        });
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn deleted_part_stays_deleted_and_no_later_part_is_dropped() {
    let mut delivery = Delivery { workspace: Workspace::new(), batches: Vec::new() };
    delivery.deliver_part(0, "deleted").await;
    delivery.workspace.inbox.delete_tips(&[1]).unwrap();
    assert_eq!(delivery.deliver_part(0, "deleted").await, []);
    delivery.deliver_part(1, "first").await;
    let build_tip =
        |text| (format!("\n[part 1 of 3 is missing]\n{text}\n[part 3 of 3 is missing]\n"), 2);
    assert_eq!(
        delivery.deliver_part(1, "conflicting").await,
        ["conflicting", "first"].map(build_tip)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn abandoned_tip_is_printed_again_when_its_parts_resume() {
    let mut delivery = Delivery { workspace: Workspace::new(), batches: Vec::new() };
    delivery.deliver_part(0, "start").await;
    delivery.deliver_part(2, "end").await;
    let database = rusqlite::Connection::open(delivery.workspace.inbox.path()).unwrap();
    database.execute("UPDATE tips SET received_at = received_at - 7200", []).unwrap();
    assert_eq!(delivery.print_new_tips(), [b"start\n[part 2 of 3 is missing]\nend"]);
    assert!(delivery.print_new_tips().is_empty());
    delivery.deliver_part(1, " middle ").await;
    assert_eq!(delivery.print_new_tips(), [b"start middle end"]);
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the first part is printed twice")]
async fn known_issue_long_tip_that_pauses_for_hours_is_printed_again() {
    let mut delivery = Delivery { workspace: Workspace::new(), batches: Vec::new() };
    let database = rusqlite::Connection::open(delivery.workspace.inbox.path()).unwrap();
    let mut bodies = Vec::new();
    for (index, text) in [(0, "start"), (1, " middle")] {
        delivery.deliver_part(index, text).await;
        database.execute("UPDATE tips SET received_at = received_at - 7200", []).unwrap();
        bodies.extend(delivery.print_new_tips());
    }
    let output_count = bodies.iter().filter(|body| body.starts_with(b"start")).count();
    assert!(output_count <= 1, "the first part is printed twice");
}

#[tokio::test(flavor = "multi_thread")]
async fn parts_for_two_keys_join_in_a_thread_of_the_replaced_key_and_keep_their_replies() {
    let keys = [get_key(), NewsroomKey::from_seed([2; 32])];
    let mut ring = KeyRing::from(&keys[0]);
    ring.add_key(keys[1].clone());
    let seal = |key_index: usize, id, index, count| {
        let (key, part) = (
            keys[key_index].get_public().sealing_key,
            TipPart { index, count, reply_key: get_reply_key(0) },
        );
        let (rng, body) = (&mut rand::rng(), [b'0' + index]);
        Bytes::from(seal_part(rng, CONTEXT.network, 0, &key, TipId([id; 16]), part, &body).unwrap())
    };
    for order in [[0, 1], [1, 0]] {
        let Workspace { inbox, .. } = &Workspace::new();
        let mut batches = Vec::new();
        let mut deliver_entry = async |entry| {
            batches.push(entry);
            let exit_group = MockExitGroup::start(&batches).await;
            exit_group.replace_key(&keys[1]);
            exit_group.run_ring_follower(&ring, inbox).await;
        };
        deliver_entry(seal(order[0].into(), 1, order[0], 2)).await;
        inbox.queue_reply(1, "about the first part").unwrap();
        deliver_entry(seal(order[1].into(), 1, order[1], 2)).await;
        // A thief of the replaced key knows the reply key, and writes to the new key.
        deliver_entry(seal(1, 2, 0, 1)).await;

        let tips = inbox.list_tips(0, 9).unwrap();
        assert_eq!(Vec::from_iter(tips.iter().map(|tip| &tip.body[..])), [&b"01"[..], b"0"]);
        let thread = inbox.read_thread(2).unwrap().unwrap();
        assert_eq!(thread.sealing_key, keys[0].get_public().sealing_key);
        assert_eq!((thread.sequences, thread.replies.len()), (vec![2], 1));
        inbox.delete_tips(&[2]).unwrap();
        assert_eq!(inbox.list_replies().unwrap(), []);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn forged_part_keeps_the_later_parts_in_a_thread_of_the_replaced_key() {
    let keys = [get_key(), NewsroomKey::from_seed([2; 32])];
    let mut ring = KeyRing::from(&keys[0]);
    ring.add_key(keys[1].clone());
    let seal = |key_index: usize, id, index, count, body: &str| {
        let key = keys[key_index].get_public().sealing_key;
        let part = TipPart { index, count, reply_key: get_reply_key(0) };
        let entry = seal_part(
            &mut rand::rng(),
            CONTEXT.network,
            0,
            &key,
            TipId([id; 16]),
            part,
            body.as_bytes(),
        );
        Bytes::from(entry.unwrap())
    };
    let Workspace { inbox, .. } = &Workspace::new();
    let mut batches = Vec::new();
    for entry in [
        seal(0, 1, 0, 3, "source0 "),
        seal(1, 1, 1, 3, "FORGED1 "),
        seal(1, 1, 1, 3, "source1 "),
        seal(1, 1, 2, 3, "source2 "),
        seal(1, 2, 0, 1, "FORGED follow-up"),
        seal(1, 3, 0, 2, "FORGED long "),
        seal(1, 3, 1, 2, "follow-up"),
    ] {
        batches.push(entry);
        let exit_group = MockExitGroup::start(&batches).await;
        exit_group.replace_key(&keys[1]);
        exit_group.run_ring_follower(&ring, inbox).await;
    }
    let tips = inbox.search_tips(&Default::default(), 9).unwrap();
    assert_eq!(tips.len(), 4);
    for tip in tips {
        let (thread, text) = (
            inbox.read_thread(tip.sequence).unwrap().unwrap(),
            String::from_utf8(tip.body).unwrap(),
        );
        let has_replaced_key = thread.sealing_key == keys[0].get_public().sealing_key;
        assert_eq!(has_replaced_key, text.contains("source"), "{text}");
    }
}
