//! The entry group's part in a newsroom's reply, and the parts of a source's long tip.

use qmix_client::replies::wait_for_reply_epoch;
use qmix_client::source::{CoverMode, Passphrase, Thread, TipState};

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

/// An inbox that was offline opens the tips of two cascades in any order, and can then take the first
/// tip of a thread for a follow-up.
#[tokio::test]
#[should_panic(expected = "nothing in the entries orders the tips of a thread")]
async fn known_issue_follow_up_can_precede_the_first_tip_of_its_thread() {
    let network = MockNetwork::start(&[]).await;
    network.publish_directory(build_reply_directory(&network));
    let (source, passphrase, tip) =
        (network.open_source().await, Passphrase::generate(), create_tip());
    for is_follow_up in [false, true] {
        let thread =
            Thread::derive(passphrase.clone(), network.directory.network, is_follow_up).await;
        source.send(tip.clone().with_thread(thread).unwrap(), TIMEOUT).await.unwrap();
    }
    let tips = network.deliver_parts();
    assert!(tips[0] != tips[1], "nothing in the entries orders the tips of a thread");
}
