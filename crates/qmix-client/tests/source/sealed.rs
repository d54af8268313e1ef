//! Tips that a later run knows only in sealed form.

use qmix_client::source::{Scheduler, TipState};
use qmix_crypto::{MailboxSecret, TipId};
use qmix_protocol::Epoch;
use qmix_protocol::directory::{Directory, Mailbox, MailboxState};

use crate::mock::{Behavior, MAILBOX, MockNetwork, TEXT, create_tip, wait_until};
use crate::scheduler::{LONG_INTERVAL, create_scheduler, list_states};

/// Publishes a directory in which the recipient shares its bucket with the mailbox `neighbor`.
fn publish_mailboxes(network: &MockNetwork, version: u64, change: impl Fn(&mut [Mailbox])) {
    let mut directory = Directory { version, ..network.directory.clone() };
    directory.mailboxes.push(Mailbox {
        name: "neighbor".into(),
        sealing_key: MailboxSecret::from_bytes([5; 32]).get_public(),
        acknowledgement_key: [2; 32],
        ..directory.mailboxes[0].clone()
    });
    change(&mut directory.mailboxes);
    network.publish_directory(directory);
}

/// Queues a tip in a scheduler that never runs, and so never shuts down.
async fn leave_sealed_tip(network: &MockNetwork) -> TipId {
    let id =
        create_scheduler(network, LONG_INTERVAL).await.enqueue_tip(create_tip()).await.unwrap();
    network.assert_outbox_lacks(&[TEXT.as_bytes(), &id.0]);
    id
}

async fn run_until_saved(scheduler: &Scheduler) {
    scheduler.run(wait_until(|| list_states(scheduler) == [TipState::Saved])).await;
}

#[tokio::test]
async fn older_newsroom_gets_only_version_1_entries() {
    for (seal_version, epoch, expected_v2_count) in [(1, 5000, 0), (1, 6023, 0), (2, 9000, 1)] {
        let network = MockNetwork::start(&[]).await;
        publish_mailboxes(&network, 2, |mailboxes| mailboxes[0].seal_version = seal_version);
        let id = leave_sealed_tip(&network).await;
        network.lock_state().epoch = Epoch(epoch);
        run_until_saved(&create_scheduler(&network, None).await).await;
        assert_eq!(network.deliver_tips(), [(id, TEXT.into())]);
        assert_eq!(network.count_v2_tips(), expected_v2_count);
        assert_eq!(std::fs::read_dir(network.open_outbox().path()).unwrap().count(), 0);
    }
}

#[tokio::test]
async fn tip_beyond_its_sealed_epochs_waits_for_the_newsrooms_upgrade() {
    let network = MockNetwork::start(&[]).await;
    publish_mailboxes(&network, 2, |mailboxes| mailboxes[0].seal_version = 1);
    let id = leave_sealed_tip(&network).await;
    network.lock_state().epoch = Epoch(6024);
    let scheduler = create_scheduler(&network, None).await;
    scheduler
        .run(wait_until(|| matches!(list_states(&scheduler)[..], [TipState::Refused(_)])))
        .await;
    assert!(!network.lock_state().included.is_empty());
    assert_eq!(network.deliver_tips(), []);
    drop(scheduler);

    publish_mailboxes(&network, 3, |_| ());
    run_until_saved(&create_scheduler(&network, None).await).await;
    assert_eq!(network.deliver_tips(), [(id, TEXT.into())]);
}

#[tokio::test]
async fn tip_for_an_older_newsroom_is_not_accepted_without_a_known_epoch() {
    let network = MockNetwork::start(&[]).await;
    network.lock_state().default_behavior = Behavior::Disconnect;
    publish_mailboxes(&network, 2, |mailboxes| mailboxes[0].seal_version = 1);
    let scheduler = create_scheduler(&network, None).await;
    scheduler.enqueue_tip(create_tip()).await.unwrap_err();
    assert!(list_states(&scheduler).is_empty() && network.read_outbox_files().is_empty());
    network.lock_state().default_behavior = Behavior::Honest;
    scheduler.enqueue_tip(create_tip()).await.unwrap();
}

#[tokio::test]
async fn closed_mailbox_in_the_bucket_holds_the_tip_until_the_user_rules_it_out() {
    let network = MockNetwork::start(&[]).await;
    publish_mailboxes(&network, 2, |_| ());
    let id = leave_sealed_tip(&network).await;
    publish_mailboxes(&network, 3, |mailboxes| mailboxes[1].state = MailboxState::Closed);
    let scheduler = create_scheduler(&network, None).await;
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
    let scheduler = create_scheduler(&network, None).await;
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
    publish_mailboxes(&network, 2, |mailboxes| mailboxes[1].seal_version = 1);
    let (scheduler, text) = (create_scheduler(&network, None).await, "😀".repeat(4096));
    scheduler.enqueue_text("neighbor".into(), text.clone(), None).await.unwrap_err();
    scheduler.enqueue_text(MAILBOX.into(), text.clone() + "x", None).await.unwrap_err();
    let id = scheduler.enqueue_text(MAILBOX.into(), text.clone(), None).await.unwrap();
    scheduler.run(network.wait_until(|state| state.included.len() >= 3)).await;
    assert_ne!(list_states(&scheduler), [TipState::Saved]);
    drop(scheduler);

    run_until_saved(&create_scheduler(&network, None).await).await;
    let (ids, bodies): (Vec<_>, Vec<_>) = network.deliver_tips().into_iter().unzip();
    assert_eq!((ids, network.count_distinct_packets()), (vec![id; 9], 9));
    assert_eq!(String::from_iter(bodies.into_iter().flat_map(String::from_utf8)), text);
}
