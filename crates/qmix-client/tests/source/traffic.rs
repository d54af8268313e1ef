//! Traffic that must not depend on the recipient, or on whether a packet is a tip.

use std::time::{Duration, Instant};

use qmix_client::source::{CoverMode, RefusalError, SendError, Tip};
use tokio::time::sleep;

use crate::mock::{Behavior, MAILBOX, MockNetwork, TEXT, TIMEOUT};
use crate::outbox::resume_only_entry;
use crate::scheduler::create_scheduler;

#[tokio::test]
async fn cover_for_an_unlisted_recipient_is_stored_delayed_and_resumed_like_a_tip() {
    for mailbox in [MAILBOX, "unlisted"] {
        let network = MockNetwork::start(&[]).await;
        network.lock_state().default_behavior = Behavior::Censor;
        let (source, outbox) = (network.open_source().await, network.open_outbox());
        let (tip, start_time) = (Tip::new(mailbox, TEXT).unwrap(), Instant::now());
        let stop = network.wait_until(|state| !state.posts.is_empty());
        source.send_with_outbox(tip, &outbox, stop).await.unwrap_err();
        assert!(start_time.elapsed() >= Duration::from_millis(100), "{mailbox}");
        assert_eq!(network.read_outbox_files().len(), 1, "{mailbox}");
        network.lock_state().default_behavior = Behavior::Honest;
        let saved = resume_only_entry(&network).await.unwrap();
        assert_eq!(network.lock_state().posts, [saved.packet.clone(), saved.packet]);
    }
}

#[tokio::test]
async fn resume_settles_a_posted_part_of_a_long_tip_and_starts_no_other() {
    let network = MockNetwork::start(&[]).await;
    network.lock_state().default_behavior = Behavior::Censor;
    let scheduler = create_scheduler(&network, CoverMode::Off).await;
    scheduler.enqueue_text(MAILBOX.into(), "a".repeat(5000), None).await.unwrap();
    scheduler.run(network.wait_until(|state| !state.posts.is_empty())).await;
    drop(scheduler);
    network.lock_state().default_behavior = Behavior::Honest;
    for _ in 0..2 {
        let entry =
            network.open_outbox().claim_entries(network.directory.network).unwrap().remove(0);
        let result = network.open_source().await.resume(entry, sleep(TIMEOUT)).await;
        assert!(matches!(result, Err(SendError::Refused(RefusalError::LongTip))), "{result:?}");
        assert_eq!((network.count_distinct_packets(), network.deliver_tips().len()), (1, 1));
    }
}
