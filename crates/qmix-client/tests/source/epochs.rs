//! Epoch changes, false epochs and directory versions.

use std::time::Duration;

use qmix_client::source::{RefusalError, SendError, Timing, Tip};
use qmix_crypto::{MailboxSecret, get_entry_bucket};
use qmix_protocol::Epoch;
use qmix_protocol::api::Receipt;
use qmix_protocol::directory::{Directory, Mailbox};

use crate::mock::{Behavior, MockNetwork, TEXT, TIMEOUT, UNHEDGED, create_tip};

/// Returns the number of distinct packets that were posted.
async fn assert_saved_in_open_epoch(network: &MockNetwork) -> usize {
    let tip = create_tip();
    let saved = network.open_source().await.send(tip.clone(), TIMEOUT / 2).await.unwrap();
    assert_eq!(saved.packet.epoch, network.lock_state().epoch);
    assert_eq!(network.deliver_tips(), [(tip.id(), TEXT.into())]);
    network.count_distinct_packets()
}

#[tokio::test]
async fn no_packet_is_built_for_an_epoch_that_has_closed_or_has_not_opened() {
    for epoch in [0, 4999, 5001] {
        let network = MockNetwork::start(&[Behavior::OfferEpoch(epoch); 2]).await;
        assert_eq!(assert_saved_in_open_epoch(&network).await, 1, "epoch {epoch}");
    }
}

#[tokio::test]
async fn tip_takes_one_connection_with_a_signed_status_and_three_without() {
    for (has_signed_status, expected_count) in [(true, 1), (false, 3)] {
        let network = MockNetwork::start(&[]).await;
        network.lock_state().has_signed_status = has_signed_status;
        assert_eq!(assert_saved_in_open_epoch(&network).await, 1);
        assert_eq!(network.lock_state().connection_count, expected_count);
    }
}

#[tokio::test]
async fn two_signed_exclusions_do_not_cause_a_new_packet() {
    let network = MockNetwork::start(&[Behavior::FalselyExclude; 2]).await;
    network.lock_state().default_behavior = Behavior::Censor;
    let stop = network.wait_until(|state| {
        state.requests.iter().filter(|(path, _)| path.ends_with("inclusion")).count() > 40
    });
    let (source, outbox) = (network.open_source().await, network.open_outbox());
    let error = source.send_with_outbox(create_tip(), &outbox, stop).await.unwrap_err();
    assert!(matches!(error, SendError::Pending { .. }), "{error}");
    let state = network.lock_state();
    assert_eq!(state.requests.iter().filter(|(path, _)| path.contains("health?")).count(), 1);
}

/// The clock of a suspended virtual machine stops, so many epochs can pass in what the client
/// measures as a second.
#[tokio::test]
async fn two_byzantine_members_and_one_without_hashes_do_not_cause_a_second_packet() {
    let faults = [Behavior::Censor, Behavior::FalselyExclude, Behavior::LackHashes];
    let network = MockNetwork::start(&faults).await;
    let timing = Timing { post_hedge_delay: Duration::from_millis(500), ..UNHEDGED };
    let (source, outbox) = (network.open_source().await.with_timing(timing), network.open_outbox());
    let stop = async {
        network.wait_until(|state| !state.posts.is_empty()).await;
        {
            let state = &mut *network.lock_state();
            state.included.push(state.posts[0].clone());
            state.epoch = Epoch(6000);
            state.assigned_behaviors.values_mut().for_each(|item| *item = Behavior::FalselyExclude);
        }
        network.wait_until(|state| state.assigned_behaviors.len() == faults.len()).await;
        // Four honest members cannot sign a receipt, so the tip has to stay pending.
        tokio::time::sleep(Duration::from_secs(2)).await;
    };
    let result = source.send_with_outbox(create_tip(), &outbox, stop).await;
    assert_eq!(network.count_distinct_packets(), 1);
    assert!(matches!(result, Err(SendError::Pending { .. })), "{result:?}");
}

#[tokio::test]
async fn included_packet_of_a_closed_epoch_gets_a_decided_receipt() {
    let network = MockNetwork::start(&[]).await;
    let source = network.open_source().await;
    let packet = source.send(create_tip(), TIMEOUT).await.unwrap().packet;
    network.lock_state().epoch = Epoch(5001);
    network.lock_state().faults = [Behavior::FalselyExclude; 2].into();
    let receipt = source.post_packet(packet.clone(), TIMEOUT).await.unwrap().receipt;
    assert!(matches!(receipt, Receipt::Decided(_)));
    assert!(receipt.verify(network.entry_committee(), packet.epoch, &packet.bytes).is_some());
}

#[tokio::test]
async fn older_directory_than_the_certificates_name_is_never_used() {
    let network = MockNetwork::start(&[]).await;
    let source = network.open_source().await;
    network.lock_state().directory_version = 2;
    let error = source.send(create_tip(), TIMEOUT).await.unwrap_err();
    let expected = RefusalError::DirectoryOutdated { version: 1, required_version: 2 };
    assert!(matches!(&error, SendError::Refused(error) if *error == expected), "{error}");
    assert!(network.lock_state().posts.is_empty());

    network.publish_directory(Directory { version: 2, ..network.directory.clone() });
    // Fetches are at least one second apart.
    tokio::time::sleep(Duration::from_secs(1)).await;
    source.send(create_tip(), TIMEOUT).await.unwrap();
    assert_eq!(source.get_directory().version, 2);
}

#[tokio::test]
async fn mailbox_that_the_exit_group_does_not_know_is_refused_with_the_usual_traffic() {
    let network = MockNetwork::start(&[]).await;
    let mut directory = Directory { version: 2, ..network.directory.clone() };
    directory.mailboxes.push(Mailbox {
        name: "new".into(),
        sealing_key: MailboxSecret::from_bytes([5; 32]).get_public(),
        acknowledgement_key: [2; 32],
        added_version: 2,
        ..directory.mailboxes[0].clone()
    });
    network.publish_directory(directory);
    let source = network.open_source().await;
    let error = source.send(Tip::new("new", TEXT).unwrap(), TIMEOUT).await.unwrap_err();
    assert!(matches!(error, SendError::Refused(RefusalError::MailboxNotOpen { .. })), "{error}");
    let refused_requests = std::mem::take(&mut network.lock_state().requests);
    source.send(create_tip(), TIMEOUT).await.unwrap();
    assert_eq!(network.lock_state().requests, refused_requests);

    // A gateway that offers an epoch from before the mailbox cannot cause the refusal.
    network.lock_state().directory_version = 2;
    network.lock_state().faults = [Behavior::OfferEpoch(4999)].into();
    source.send(Tip::new("new", TEXT).unwrap(), TIMEOUT).await.unwrap();
}

#[tokio::test]
async fn selector_follows_the_bucket_count_of_the_exits_keys_alone() {
    for entry_bucket_count in [None, Some(100)] {
        let network = MockNetwork::start(&[]).await;
        *network.bucket_counts.lock().unwrap() = [entry_bucket_count, Some(500)];
        let saved = network.open_source().await.send(create_tip(), TIMEOUT).await.unwrap();
        let decode_bucket = |bucket_count| {
            network.bucket_counts.lock().unwrap().fill(Some(bucket_count));
            get_entry_bucket(&network.peel_all_layers(&saved.packet))
        };
        // The controls are the counts of the entry group and of the directory.
        assert_eq!([500, 100, 4].map(decode_bucket), [2, 0, 0]);
    }
}

#[tokio::test]
async fn no_packet_is_built_for_exit_keys_of_format_1() {
    let network = MockNetwork::start(&[]).await;
    *network.bucket_counts.lock().unwrap() = [Some(4), None];
    let result = network.open_source().await.send(create_tip(), TIMEOUT).await;
    assert!(matches!(result, Err(SendError::Refused(_))), "{result:?}");
    assert_eq!(network.count_distinct_packets(), 0);
}
