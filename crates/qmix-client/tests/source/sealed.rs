//! Tips that a later run knows only in sealed form.

use std::collections::BTreeMap;
use std::fs;
use std::time::{Duration, UNIX_EPOCH};

use qmix_client::source::{CoverMode, Scheduler, TipState};
use qmix_crypto::{BUCKET_ENTRY_BYTES, MailboxSecret, TipId, TipPart, seal_tip_v2};
use qmix_protocol::Epoch;
use qmix_protocol::directory::{Directory, Mailbox, MailboxState};
use serde_json::json;

use crate::mock::{MAILBOX, MockNetwork, TEXT, create_tip, wait_until};
use crate::scheduler::{LONG_INTERVAL, create_scheduler, list_states};
use crate::threads::{build_reply_directory, create_thread};

pub fn publish_mailboxes(network: &MockNetwork, version: u64, change: impl Fn(&mut [Mailbox])) {
    network.publish_directory(build_directory(network, version, change));
}

/// Returns a directory in which the recipient shares its bucket with the mailbox `neighbor`.
fn build_directory(
    network: &MockNetwork,
    version: u64,
    change: impl Fn(&mut [Mailbox]),
) -> Directory {
    let mut directory = Directory { version, ..build_reply_directory(network) };
    directory.mailboxes.push(Mailbox {
        name: "neighbor".into(),
        sealing_key: MailboxSecret::from_bytes([5; 32]).get_public(),
        acknowledgement_key: [2; 32],
        ..directory.mailboxes[0].clone()
    });
    change(&mut directory.mailboxes);
    directory
}

/// Queues a tip in a scheduler that never runs, and so never shuts down.
pub async fn leave_sealed_tip(network: &MockNetwork) -> TipId {
    let id =
        create_scheduler(network, LONG_INTERVAL).await.enqueue_tip(create_tip()).await.unwrap();
    network.assert_outbox_lacks(&[TEXT.as_bytes(), &id.0]);
    id
}

pub async fn run_until_saved(scheduler: &Scheduler) {
    scheduler.run(wait_until(|| list_states(scheduler) == [TipState::Saved])).await;
}

#[tokio::test]
async fn tip_for_a_version_1_key_is_one_small_file_and_needs_no_connection() {
    let network = MockNetwork::start(&[]).await;
    publish_mailboxes(&network, 2, |mailboxes| mailboxes[0].seal_version = 1);
    let id = leave_sealed_tip(&network).await;
    let [file] = &network.read_outbox_files()[..] else { panic!("expected one file") };
    assert!(file.len() < 3 * BUCKET_ENTRY_BYTES && network.lock_state().connection_count == 0);
    network.lock_state().epoch = Epoch(9000);
    run_until_saved(&create_scheduler(&network, CoverMode::Off).await).await;
    assert_eq!((network.deliver_tips(), network.count_v2_tips()), (vec![(id, TEXT.into())], 1));
}

/// Release 0.2 wrote these fields, and a table of version 1 entries for a version 1 key.
#[tokio::test]
async fn entries_of_format_2_are_numbered_by_age_and_delivered() {
    let network = MockNetwork::start(&[]).await;
    publish_mailboxes(&network, 2, |mailboxes| mailboxes[0].seal_version = 1);
    let (outbox, directory) = (network.open_outbox(), &network.directory);
    let key = directory.mailboxes[0].sealing_key;
    let ids = [2, 3, 1].map(|byte| TipId([byte; 16]));
    for (seconds, id) in (0..).zip(ids) {
        let entry = seal_tip_v2(&mut rand::rng(), directory.network, 2, &key, id, TEXT.as_bytes());
        let sealed = json!({
            "v2_entries": hex::encode(entry.unwrap()), "saved_part_count": 0, "candidates": [key],
            "v1_ranges": [[0, 5000]],
        });
        let content = json!({
            "format_version": 2, "network": directory.network, "kind": "tip", "packet": null,
            "is_expired": false, "sealed": sealed, "fingerprint": null,
        });
        let path = outbox.path().join(format!("{}.json", hex::encode(id.0)));
        fs::write(path.with_extension("sealed"), [0; BUCKET_ENTRY_BYTES]).unwrap();
        fs::write(&path, content.to_string()).unwrap();
        let time = UNIX_EPOCH + Duration::from_secs(seconds);
        fs::File::open(path).unwrap().set_modified(time).unwrap();
    }
    for _ in 0..2 {
        let tips = create_scheduler(&network, LONG_INTERVAL).await.get_status().tips;
        assert!(tips.iter().map(|tip| (tip.number, tip.id)).eq((1..).zip(ids)));
    }
    let scheduler = create_scheduler(&network, CoverMode::Off).await;
    assert_eq!(list_states(&scheduler), vec![TipState::UnknownRoute; 3]);
    assert!(ids.iter().all(|&id| scheduler.confirm_tip(id, &[])));
    scheduler.run(wait_until(|| list_states(&scheduler) == vec![TipState::Saved; 3])).await;
    assert_eq!(BTreeMap::from_iter(network.deliver_tips()), ids.map(|id| (id, TEXT.into())).into());
    assert_eq!(fs::read_dir(outbox.path()).unwrap().count(), 0);
}

#[tokio::test]
async fn closed_mailbox_in_the_bucket_holds_the_tip_until_the_user_rules_it_out() {
    let network = MockNetwork::start(&[]).await;
    publish_mailboxes(&network, 2, |_| ());
    let id = leave_sealed_tip(&network).await;
    publish_mailboxes(&network, 3, |mailboxes| mailboxes[1].state = MailboxState::Closed);
    let scheduler = create_scheduler(&network, CoverMode::Off).await;
    let (entry_id, names) = (scheduler.get_status().tips[0].id, vec!["neighbor".to_owned()]);
    assert!(scheduler.confirm_tip(entry_id, &[]));
    assert_eq!(list_states(&scheduler), [TipState::UncertainRecipient(names.clone())]);
    assert!(scheduler.confirm_tip(entry_id, &names));
    run_until_saved(&scheduler).await;
    assert_eq!(network.deliver_tips(), [(id, TEXT.into())]);
}

#[tokio::test]
async fn sealed_tip_is_not_posted_for_a_mailbox_that_closed_after_the_start() {
    let network = MockNetwork::start(&[]).await;
    leave_sealed_tip(&network).await;
    let scheduler = create_scheduler(&network, CoverMode::Off).await;
    let mut directory = Directory { version: 2, ..network.directory.clone() };
    directory.mailboxes[0].state = MailboxState::Closed;
    network.lock_state().served_directory = Some(network.sign_directory(directory));
    scheduler
        .run(wait_until(|| matches!(list_states(&scheduler)[..], [TipState::Failed(_)])))
        .await;
    assert_eq!((network.count_distinct_packets(), network.deliver_tips()), (1, vec![]));
}

#[tokio::test]
async fn long_tip_continues_after_a_restart_with_one_packet_per_part() {
    let network = MockNetwork::start(&[]).await;
    let (scheduler, text) = (create_scheduler(&network, CoverMode::Off).await, "😀".repeat(4096));
    scheduler.enqueue_text(MAILBOX.into(), text.clone() + "x", None).await.unwrap_err();
    let id = scheduler.enqueue_text(MAILBOX.into(), text.clone(), None).await.unwrap();
    scheduler.run(network.wait_until(|state| state.included.len() >= 3)).await;
    assert_ne!(list_states(&scheduler), [TipState::Saved]);
    drop(scheduler);

    run_until_saved(&create_scheduler(&network, CoverMode::Off).await).await;
    let (ids, bodies): (Vec<_>, Vec<_>) = network.deliver_tips().into_iter().unzip();
    assert_eq!((ids, network.count_distinct_packets()), (vec![id; 9], 9));
    assert_eq!(String::from_iter(bodies.into_iter().flat_map(String::from_utf8)), text);
}

/// The secret of the key that [`publish_replacement`] adds.
pub const NEW_SECRET: [u8; 32] = [6; 32];
const LONG_TIP_BYTES: usize = 16_384;

/// Publishes version 3, which replaces the key of the mailbox at `index`. No epoch names it yet.
pub fn publish_replacement(network: &MockNetwork, index: usize, is_closed_by_replacement: bool) {
    let mut directory = build_directory(network, 3, |_| ());
    directory.mailboxes.push(Mailbox {
        sealing_key: MailboxSecret::from_bytes(NEW_SECRET).get_public(),
        acknowledgement_key: [3; 32],
        added_version: 3,
        ..directory.mailboxes[index].clone()
    });
    let replaced = &mut directory.mailboxes[index];
    (replaced.state, replaced.is_closed_by_replacement) =
        (MailboxState::Closed, is_closed_by_replacement);
    network.lock_state().served_directory = Some(network.sign_directory(directory.clone()));
    network.publish_directory(directory);
    // One group's certificate makes sources load the version.
    network.lock_state().directory_version = 3;
    network.lock_state().max_entry_directory_version = 2;
}

pub fn open_new_key(network: &MockNetwork) {
    network.lock_state().max_entry_directory_version = u64::MAX;
}

/// Queues a tip of 9 parts with a reply key.
async fn enqueue_long_tip(network: &MockNetwork) -> Scheduler {
    let scheduler = create_scheduler(network, CoverMode::Off).await;
    let (thread, _) = create_thread(network, false).await;
    scheduler.enqueue_text(MAILBOX.into(), "a".repeat(LONG_TIP_BYTES), Some(thread)).await.unwrap();
    scheduler
}

/// Runs until `part_count` parts have a receipt. The next part may have a packet.
pub async fn run_until_part(scheduler: &Scheduler, part_count: usize) {
    scheduler.run(wait_until(|| scheduler.get_status().tips[0].progress.0 >= part_count)).await;
}

/// Queues a tip of 9 parts, and replaces the key of the mailbox at `index` after the second.
async fn replace_key_during_long_tip(
    network: &MockNetwork,
    index: usize,
    is_closed_by_replacement: bool,
) -> Scheduler {
    publish_mailboxes(network, 2, |_| ());
    let scheduler = enqueue_long_tip(network).await;
    run_until_part(&scheduler, 2).await;
    publish_replacement(network, index, is_closed_by_replacement);
    scheduler
}

/// Requires that each part arrived once and that an inbox would join them. Returns the number of
/// parts for the first key; all later parts must be for the new key.
#[track_caller]
fn count_old_key_parts(network: &MockNetwork) -> usize {
    let mut tips = network.deliver_parts();
    let old_count = tips.len();
    tips.extend(network.deliver_parts_for(&MailboxSecret::from_bytes(NEW_SECRET)));
    let (id, first_part) = (tips[0].id, tips[0].part.unwrap());
    let expected = (0..9).map(|index| (id, Some(TipPart { index, ..first_part })));
    assert_eq!(Vec::from_iter(tips.iter().map(|tip| (tip.id, tip.part))), Vec::from_iter(expected));
    assert_eq!(tips.iter().map(|tip| tip.body.len()).sum::<usize>(), LONG_TIP_BYTES);
    old_count
}

#[tokio::test]
async fn key_change_of_a_neighbor_stops_no_long_tip_in_this_run_or_the_next() {
    let network = MockNetwork::start(&[]).await;
    let scheduler = replace_key_during_long_tip(&network, 1, false).await;
    open_new_key(&network);
    run_until_part(&scheduler, 5).await;
    drop(scheduler);
    run_until_saved(&create_scheduler(&network, CoverMode::Off).await).await;
    assert_eq!(count_old_key_parts(&network), 9);
}

#[tokio::test]
async fn outbox_lists_a_new_key_whether_it_is_the_recipients_or_a_neighbors() {
    let new_key = json!(MailboxSecret::from_bytes(NEW_SECRET).get_public());
    for index in [0, 1] {
        let network = MockNetwork::start(&[]).await;
        let scheduler = replace_key_during_long_tip(&network, index, true).await;
        open_new_key(&network);
        run_until_part(&scheduler, 5).await;
        drop(scheduler);
        let [file] = &network.read_outbox_files()[..] else { panic!("expected one file") };
        let entry: serde_json::Value = serde_json::from_str(file).unwrap();
        let candidates = entry["sealed"]["candidates"].as_array().unwrap();
        assert!(candidates.len() == 2 && candidates.contains(&new_key), "mailbox {index}");
    }
}

#[tokio::test]
async fn long_tip_changes_its_key_with_the_epoch_and_needs_no_extra_packet() {
    for is_restarted in [false, true] {
        let network = MockNetwork::start(&[]).await;
        let mut scheduler = replace_key_during_long_tip(&network, 0, true).await;
        run_until_part(&scheduler, 5).await;
        open_new_key(&network);
        if is_restarted {
            drop(scheduler);
            scheduler = create_scheduler(&network, CoverMode::Off).await;
        }
        run_until_saved(&scheduler).await;
        assert!((5..=6).contains(&count_old_key_parts(&network)));
        assert_eq!(network.count_distinct_packets(), 9);
    }
}

#[tokio::test]
async fn long_tip_that_starts_before_the_new_key_opens_has_the_old_keys_reply_key() {
    let network = MockNetwork::start(&[]).await;
    publish_replacement(&network, 0, true);
    let scheduler = create_scheduler(&network, CoverMode::Off).await;
    let (thread, reply_key) = create_thread(&network, false).await;
    scheduler.enqueue_text(MAILBOX.into(), "a".repeat(LONG_TIP_BYTES), Some(thread)).await.unwrap();
    scheduler.run(network.wait_until(|state| !state.included.is_empty())).await;
    drop(scheduler);
    open_new_key(&network);
    run_until_saved(&create_scheduler(&network, CoverMode::Off).await).await;
    assert!((1..=2).contains(&count_old_key_parts(&network)));
    assert_eq!(network.deliver_parts()[0].part.unwrap().reply_key, reply_key);
    assert_eq!(network.count_distinct_packets(), 9);
}

/// The older epoch stands for that of a second cascade, whose keys do not name the replacement yet.
#[tokio::test]
async fn long_tip_that_starts_with_the_new_key_sends_no_part_to_the_old_one() {
    let network = MockNetwork::start(&[]).await;
    publish_replacement(&network, 0, true);
    open_new_key(&network);
    let scheduler = enqueue_long_tip(&network).await;
    let is_final =
        || matches!(list_states(&scheduler)[..], [TipState::Saved | TipState::Refused(_)]);
    let steps = async {
        network.wait_until(|state| !state.included.is_empty()).await;
        network.lock_state().max_entry_directory_version = 2;
        wait_until(is_final).await;
    };
    scheduler.run(steps).await;
    assert_eq!(network.deliver_parts().len(), 0, "the old key opens the new key's reply key");
    drop(scheduler);
    open_new_key(&network);
    run_until_saved(&create_scheduler(&network, CoverMode::Off).await).await;
    assert_eq!(count_old_key_parts(&network), 0);
}

#[tokio::test]
async fn long_tip_sends_no_part_to_a_leaked_key_and_continues_after_a_restart() {
    let network = MockNetwork::start(&[]).await;
    let scheduler = replace_key_during_long_tip(&network, 0, false).await;
    let is_refused = || match &list_states(&scheduler)[..] {
        [TipState::Refused(reason)] => reason.contains("key is new"),
        _ => false,
    };
    scheduler.run(wait_until(is_refused)).await;
    drop(scheduler);
    open_new_key(&network);
    run_until_saved(&create_scheduler(&network, CoverMode::Off).await).await;
    assert!((2..=3).contains(&count_old_key_parts(&network)));
}

#[tokio::test]
async fn stored_parts_use_a_replaced_key_only_until_the_new_key_opens() {
    let network = MockNetwork::start(&[]).await;
    drop(replace_key_during_long_tip(&network, 0, true).await);
    let scheduler = create_scheduler(&network, CoverMode::Off).await;
    run_until_part(&scheduler, 5).await;
    open_new_key(&network);
    let expected_state = TipState::UncertainRecipient(vec![MAILBOX.into()]);
    scheduler.run(wait_until(|| list_states(&scheduler) == [expected_state.clone()])).await;
    let part_count = network.deliver_parts().len();
    assert!((5..=6).contains(&part_count));
    // The slot in which the tip stopped carried cover.
    assert_eq!(network.count_distinct_packets(), part_count + 1);
}

#[tokio::test]
async fn long_tip_leaves_in_its_stored_form_only_after_a_restart() {
    for is_restarted in [false, true] {
        let network = MockNetwork::start(&[]).await;
        let mut scheduler = create_scheduler(&network, CoverMode::Off).await;
        scheduler.enqueue_text(MAILBOX.into(), "a".repeat(5000), None).await.unwrap();
        let file = network.read_outbox_files().remove(0);
        if is_restarted {
            drop(scheduler);
            scheduler = create_scheduler(&network, CoverMode::Off).await;
        }
        run_until_saved(&scheduler).await;
        let packets = network.lock_state().included.clone();
        // The last 32 bytes of an entry are ciphertext.
        let is_stored = |packet| {
            file.contains(&hex::encode(network.peel_all_layers(packet).last_chunk::<32>().unwrap()))
        };
        assert_eq!(Vec::from_iter(packets.iter().map(is_stored)), [is_restarted; 3]);
        assert_eq!(network.deliver_tips().len(), 3);
    }
}
