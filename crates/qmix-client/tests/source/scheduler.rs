//! Continuous sending with cover.

use std::collections::BTreeSet;
use std::time::Duration;

use qmix_client::source::{Scheduler, TipState};
use qmix_protocol::Epoch;

use crate::mock::{Behavior, MockNetwork, TEXT, create_tip, wait_until};

const SHORT_INTERVAL: Option<Duration> = Some(Duration::from_millis(150));
/// No slot occurs during a test.
const LONG_INTERVAL: Option<Duration> = Some(Duration::from_secs(1 << 30));

async fn create_scheduler(network: &MockNetwork, interval: Option<Duration>) -> Scheduler {
    Scheduler::new(network.open_source().await, network.open_outbox(), interval).unwrap()
}

fn list_states(scheduler: &Scheduler) -> Vec<TipState> {
    scheduler.get_status().tips.into_iter().map(|tip| tip.state).collect()
}

#[tokio::test]
async fn tips_and_cover_cause_equal_requests() {
    let network = MockNetwork::start(&[]).await;
    let scheduler = create_scheduler(&network, SHORT_INTERVAL).await;
    let tip = create_tip();
    let steps = async {
        wait_until(|| scheduler.get_status().saved_cover_count >= 3).await;
        scheduler.enqueue_tip(tip.clone()).unwrap();
        wait_until(|| list_states(&scheduler) == [TipState::Saved]).await;
    };
    scheduler.run(steps).await.unwrap();
    assert_eq!(network.deliver_tips(), [(tip.id(), TEXT.into())]);
    assert_eq!(BTreeSet::from_iter(&network.lock_state().requests).len(), 2);
    assert!(network.read_outbox_files().iter().all(|file| !file.contains(&hex::encode(TEXT))));
}

#[tokio::test]
async fn tip_causes_no_traffic_before_its_slot_and_survives_a_restart() {
    let network = MockNetwork::start(&[]).await;
    let scheduler = create_scheduler(&network, LONG_INTERVAL).await;
    let (tip, discarded_tip) = (create_tip(), create_tip());
    let steps = async {
        scheduler.enqueue_tip(tip.clone()).unwrap();
        scheduler.enqueue_tip(discarded_tip.clone()).unwrap();
        tokio::time::sleep(Duration::from_millis(300)).await;
        assert!(scheduler.cancel_tip(discarded_tip.id()).await.unwrap());
        assert_eq!(list_states(&scheduler), [TipState::Queued]);
        assert!(network.read_outbox_files().is_empty());
    };
    scheduler.run(steps).await.unwrap();
    assert_eq!(network.lock_state().connection_count, 0);

    let scheduler = create_scheduler(&network, None).await;
    scheduler.run(wait_until(|| list_states(&scheduler) == [TipState::Saved])).await.unwrap();
    assert_eq!(network.deliver_tips(), [(tip.id(), TEXT.into())]);
    assert_eq!(network.count_distinct_packets(), 1);
    assert!(network.read_outbox_files().is_empty());
}

#[tokio::test]
async fn refused_tip_takes_a_later_slot() {
    let network = MockNetwork::start(&[]).await;
    network.lock_state().default_behavior = Behavior::Refuse;
    let scheduler = create_scheduler(&network, SHORT_INTERVAL).await;
    scheduler.enqueue_tip(create_tip()).unwrap();
    let steps = async {
        wait_until(|| matches!(list_states(&scheduler)[..], [TipState::Refused(_)])).await;
        network.lock_state().default_behavior = Behavior::Honest;
        wait_until(|| list_states(&scheduler) == [TipState::Saved]).await;
    };
    scheduler.run(steps).await.unwrap();
    assert_eq!(network.deliver_tips().len(), 1);
}

#[tokio::test]
async fn cover_is_resumed_and_replaced_like_a_tip() {
    let network = MockNetwork::start(&[]).await;
    network.lock_state().default_behavior = Behavior::Censor;
    let scheduler = create_scheduler(&network, SHORT_INTERVAL).await;
    scheduler.enqueue_tip(create_tip()).unwrap();
    let stop = wait_until(|| network.count_distinct_packets() >= 3);
    scheduler.run(stop).await.unwrap();
    let pending_count = network.read_outbox_files().len();
    assert!(pending_count >= 3);

    network.lock_state().default_behavior = Behavior::Honest;
    network.lock_state().epoch = Epoch(5001);
    let scheduler = create_scheduler(&network, LONG_INTERVAL).await;
    let stop = wait_until(|| {
        scheduler.get_status().saved_cover_count == pending_count as u64 - 1
            && list_states(&scheduler) == [TipState::Saved]
    });
    scheduler.run(stop).await.unwrap();
    assert_eq!(network.lock_state().included.len(), pending_count);
    assert_eq!(network.deliver_tips().len(), 1);
}
