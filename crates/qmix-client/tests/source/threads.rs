//! Tips that carry a reply key.

use std::sync::Arc;

use qmix_client::source::{CoverMode, InputError, Passphrase, SendError, Thread, Tip, TipState};
use qmix_protocol::directory::{Directory, ReplyCascade};
use qmix_protocol::{CascadeId, Epoch};

use crate::mock::{Behavior, MAILBOX, MockNetwork, TEXT, TIMEOUT, create_tip, wait_until};
use crate::scheduler::{LONG_INTERVAL, create_scheduler, list_states};

/// Returns version 2, in which the cascade publishes replies.
pub fn build_reply_directory(network: &MockNetwork) -> Directory {
    let reply_cascades = vec![ReplyCascade { id: CascadeId(0), added_version: 2 }];
    Directory { version: 2, reply_cascades, ..network.directory.clone() }
}

async fn start_network() -> Arc<MockNetwork> {
    let network = MockNetwork::start(&[]).await;
    network.publish_directory(build_reply_directory(&network));
    network
}

/// Returns the thread of a new passphrase, and its reply key for [`MAILBOX`].
pub async fn create_thread(network: &MockNetwork, is_follow_up: bool) -> (Thread, [u8; 32]) {
    let (passphrase, directory) = (Passphrase::generate(), &network.directory);
    let key =
        passphrase.derive_seed(directory.network).derive_key(&directory.mailboxes[0].sealing_key);
    (Thread::derive(passphrase, directory.network, is_follow_up).await, key)
}

fn list_reply_keys(network: &MockNetwork) -> Vec<[u8; 32]> {
    network.deliver_parts().into_iter().map(|tip| tip.part.unwrap().reply_key).collect()
}

#[tokio::test]
async fn every_part_has_the_reply_key_after_a_restart_and_the_outbox_lacks_it() {
    for (length, expected_part_count) in [(2014, 1), (2015, 2)] {
        let network = start_network().await;
        let (thread, reply_key) = create_thread(&network, false).await;
        let scheduler = create_scheduler(&network, LONG_INTERVAL).await;
        scheduler.enqueue_text(MAILBOX.into(), "a".repeat(length), Some(thread)).await.unwrap();
        network.assert_outbox_lacks(&[&reply_key]);
        drop(scheduler);
        network.lock_state().epoch = Epoch(5001);
        let scheduler = create_scheduler(&network, CoverMode::Off).await;
        scheduler.run(wait_until(|| list_states(&scheduler) == [TipState::Saved])).await;
        assert_eq!(list_reply_keys(&network), vec![reply_key; expected_part_count]);
    }
}

#[tokio::test]
async fn pending_follow_up_is_recognised_only_with_its_passphrase() {
    for is_follow_up in [false, true] {
        let network = start_network().await;
        network.lock_state().default_behavior = Behavior::Censor;
        let (source, outbox) = (network.open_source().await, network.open_outbox());
        let (thread, reply_key) = create_thread(&network, is_follow_up).await;
        let tip = create_tip().with_thread(thread.clone()).unwrap();
        let stop = network.wait_until(|state| !state.posts.is_empty());
        source.send_with_outbox(tip.clone(), &outbox, stop).await.unwrap_err();
        network.assert_outbox_lacks(&[&reply_key]);
        let is_recognised = |thread| {
            let repeated_tip = create_tip().with_thread(thread).unwrap();
            outbox.claim_tip(repeated_tip, network.directory.network).unwrap().tip_id() == tip.id()
        };
        assert!(is_recognised(thread));
        assert_eq!(is_recognised(create_thread(&network, is_follow_up).await.0), !is_follow_up);
    }
}

#[tokio::test]
async fn repeated_tip_keeps_the_reply_key_of_its_first_attempt() {
    for (has_first_thread, has_second_thread) in [(true, true), (true, false), (false, true)] {
        let network = start_network().await;
        network.lock_state().default_behavior = Behavior::Censor;
        let (source, outbox) = (network.open_source().await, network.open_outbox());
        let create_attempt = async |has_thread: bool| {
            if !has_thread {
                return (create_tip(), None);
            }
            let (thread, reply_key) = create_thread(&network, false).await;
            (create_tip().with_thread(thread).unwrap(), Some(reply_key))
        };
        let (tip, expected_key) = create_attempt(has_first_thread).await;
        let stop = network.wait_until(|state| !state.posts.is_empty());
        source.send_with_outbox(tip.clone(), &outbox, stop).await.unwrap_err();
        network.lock_state().epoch = Epoch(5001);
        network.lock_state().default_behavior = Behavior::Honest;
        let (repeated_tip, _) = create_attempt(has_second_thread).await;
        source.send_with_outbox(repeated_tip, &outbox, tokio::time::sleep(TIMEOUT)).await.unwrap();
        assert_eq!(network.count_distinct_packets(), 2);
        assert_eq!(network.deliver_tips(), [(tip.id(), TEXT.into())]);
        let reply_key = network.deliver_parts()[0].part.map(|part| part.reply_key);
        assert_eq!(reply_key, expected_key, "{has_first_thread}, {has_second_thread}");
    }
}

#[tokio::test]
async fn tip_with_a_passphrase_needs_room_for_the_key_and_a_network_with_replies() {
    let network = MockNetwork::start(&[]).await;
    let (thread, reply_key) = create_thread(&network, false).await;
    let result = Tip::new(MAILBOX, [0; 2015]).unwrap().with_thread(thread.clone());
    assert_eq!(result, Err(InputError::ThreadTipLength { length: 2015 }));

    let tip = create_tip().with_thread(thread).unwrap();
    let error = network.open_source().await.send(tip.clone(), TIMEOUT).await.unwrap_err();
    assert!(matches!(error, SendError::Input(InputError::RepliesUnsupported { .. })), "{error}");
    assert_eq!((network.count_distinct_packets(), network.deliver_tips()), (1, vec![]));

    network.publish_directory(build_reply_directory(&network));
    network.open_source().await.send(tip.clone(), TIMEOUT).await.unwrap();
    assert_eq!(network.deliver_tips(), [(tip.id(), TEXT.into())]);
    assert_eq!(list_reply_keys(&network), [reply_key]);
}
