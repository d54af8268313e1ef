//! The entry group's part in a newsroom's reply, and the parts of a source's long tip.

use qmix_client::replies::wait_for_reply_epoch;
use qmix_client::source::{CoverMode, Passphrase, Thread, TipState};
use qmix_crypto::OpenedTip;

use crate::mock::{Behavior, MAILBOX, MockNetwork, TIMEOUT, create_tip, wait_until};
use crate::scheduler::{create_scheduler, list_states};
use crate::threads::build_reply_directory;

#[tokio::test]
async fn two_gateways_cannot_offer_a_closed_epoch_for_a_reply() {
    let network = MockNetwork::start(&[Behavior::OfferEpoch(4999); 2]).await;
    let mut directory = build_reply_directory(&network);
    // The keys of the closed epoch name version 1.
    directory.reply_cascades[0].added_version = 1;
    network.publish_directory(directory);
    let key = network.directory.mailboxes[0].acknowledgement_key;
    let keys = wait_for_reply_epoch(&network.open_source().await, key).await.unwrap();
    assert_eq!(keys.epoch, network.lock_state().epoch);
}

#[tokio::test]
async fn every_part_of_a_long_tip_has_the_same_manifest() {
    let network = MockNetwork::start(&[]).await;
    let scheduler = create_scheduler(&network, CoverMode::Off).await;
    scheduler.enqueue_text(MAILBOX.into(), "abc".repeat(1000), None).await.unwrap();
    scheduler.run(wait_until(|| list_states(&scheduler) == [TipState::Saved])).await;
    let manifests = Vec::from_iter(network.deliver_parts().into_iter().map(|tip| tip.manifest));
    assert_eq!(manifests[0].as_ref().unwrap().thread_key, network.mailbox_secret.get_public());
    assert_eq!(manifests, [manifests[0].clone(), manifests[0].clone()]);
}

/// Returns the entries of one tip that is sent in a thread once for each of `follow_up_flags`.
async fn send_in_one_thread(follow_up_flags: [bool; 2]) -> Vec<OpenedTip> {
    let network = MockNetwork::start(&[]).await;
    network.publish_directory(build_reply_directory(&network));
    let (source, passphrase, tip) =
        (network.open_source().await, Passphrase::generate(), create_tip());
    for is_follow_up in follow_up_flags {
        let thread =
            Thread::derive(passphrase.clone(), network.directory.network, is_follow_up).await;
        source.send(tip.clone().with_thread(thread).unwrap(), TIMEOUT).await.unwrap();
    }
    network.deliver_parts()
}

#[tokio::test]
async fn only_the_first_tip_of_a_thread_is_marked() {
    let tips = send_in_one_thread([false, true]).await;
    assert_eq!(Vec::from_iter(tips.iter().map(|tip| tip.starts_thread)), [true, false]);
}

#[tokio::test]
async fn every_part_of_a_first_tip_from_the_page_is_marked() {
    let network = MockNetwork::start(&[]).await;
    network.publish_directory(build_reply_directory(&network));
    let scheduler = create_scheduler(&network, CoverMode::Off).await;
    let thread = Thread::derive(Passphrase::generate(), network.directory.network, false).await;
    scheduler.enqueue_text(MAILBOX.into(), "abc".repeat(1000), Some(thread)).await.unwrap();
    scheduler.run(wait_until(|| list_states(&scheduler) == [TipState::Saved])).await;
    assert_eq!(
        Vec::from_iter(network.deliver_parts().iter().map(|tip| tip.starts_thread)),
        [true; 2]
    );
}

/// An inbox that was offline opens the tips of two cascades in any order.
#[tokio::test]
#[should_panic(expected = "nothing in the entries orders the follow-ups of a thread")]
async fn known_issue_follow_ups_of_a_thread_can_be_shown_in_the_wrong_order() {
    let tips = send_in_one_thread([true, true]).await;
    assert!(tips[0] != tips[1], "nothing in the entries orders the follow-ups of a thread");
}
