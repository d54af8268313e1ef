//! Continuous sending with cover.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use qmix_client::source::{CoverMode, InputError, Scheduler, SendError, Timing, Tip, TipState};
use qmix_protocol::Epoch;
use qmix_protocol::directory::Directory;

use crate::mock::{Behavior, MAILBOX, MockNetwork, TEXT, UNHEDGED, create_tip, wait_until};

pub const SHORT_INTERVAL: CoverMode = CoverMode::Fixed(Duration::from_millis(150));
/// No slot occurs during a test.
pub const LONG_INTERVAL: CoverMode = CoverMode::Fixed(Duration::from_secs(1 << 30));

pub async fn create_scheduler(network: &MockNetwork, mode: CoverMode) -> Scheduler {
    Scheduler::open(network.open_source().await, network.open_outbox(), mode).await.unwrap()
}

pub fn list_states(scheduler: &Scheduler) -> Vec<TipState> {
    scheduler.get_status().tips.into_iter().map(|tip| tip.state).collect()
}

#[tokio::test]
async fn tips_and_cover_cause_equal_requests() {
    let network = MockNetwork::start(&[]).await;
    let scheduler = create_scheduler(&network, SHORT_INTERVAL).await;
    let tip = create_tip();
    let steps = async {
        wait_until(|| scheduler.get_status().saved_cover_count >= 3).await;
        scheduler.enqueue_tip(tip.clone()).await.unwrap();
        wait_until(|| list_states(&scheduler) == [TipState::Saved]).await;
    };
    scheduler.run(steps).await;
    assert_eq!(network.deliver_tips(), [(tip.id(), TEXT.into())]);
    assert_eq!(BTreeSet::from_iter(&network.lock_state().requests).len(), 2);
    assert!(network.read_outbox_files().iter().all(|file| !file.contains(&hex::encode(TEXT))));
}

#[tokio::test]
async fn tip_causes_no_traffic_before_its_slot_and_survives_a_restart() {
    let network = MockNetwork::start(&[]).await;
    let scheduler = create_scheduler(&network, LONG_INTERVAL).await;
    let (tip, discarded_tip) = (create_tip(), Tip::new(MAILBOX, "discarded").unwrap());
    let steps = async {
        scheduler.enqueue_tip(tip.clone()).await.unwrap();
        scheduler.enqueue_tip(discarded_tip.clone()).await.unwrap();
        tokio::time::sleep(Duration::from_millis(300)).await;
        assert!(scheduler.cancel_tip(discarded_tip.id()).await.unwrap());
        assert_eq!(list_states(&scheduler), [TipState::Queued]);
        assert_eq!(scheduler.enqueue_tip(create_tip()).await.unwrap(), tip.id());
        assert_eq!(network.read_outbox_files().len(), 1);
    };
    scheduler.run(steps).await;
    assert_eq!(network.lock_state().connection_count, 0);
    drop(scheduler);

    let scheduler = create_scheduler(&network, CoverMode::Off).await;
    scheduler.run(wait_until(|| list_states(&scheduler) == [TipState::Saved])).await;
    assert_eq!(network.deliver_tips(), [(tip.id(), TEXT.into())]);
    assert_eq!(network.count_distinct_packets(), 1);
    assert!(network.read_outbox_files().is_empty());
}

#[tokio::test]
async fn refused_tip_takes_a_later_slot() {
    let network = MockNetwork::start(&[]).await;
    network.lock_state().default_behavior = Behavior::Refuse;
    let scheduler = create_scheduler(&network, SHORT_INTERVAL).await;
    scheduler.enqueue_tip(create_tip()).await.unwrap();
    let steps = async {
        wait_until(|| matches!(list_states(&scheduler)[..], [TipState::Refused(_)])).await;
        network.lock_state().default_behavior = Behavior::Honest;
        wait_until(|| list_states(&scheduler) == [TipState::Saved]).await;
    };
    scheduler.run(steps).await;
    assert_eq!(network.deliver_tips().len(), 1);
}

/// Leaves one tip and cover in the outbox, and closes their epoch. Returns the number of entries.
async fn leave_excluded_packets() -> (Arc<MockNetwork>, usize) {
    let network = MockNetwork::start(&[]).await;
    network.lock_state().default_behavior = Behavior::Censor;
    let scheduler = create_scheduler(&network, SHORT_INTERVAL).await;
    scheduler.enqueue_tip(create_tip()).await.unwrap();
    let stop = wait_until(|| network.count_distinct_packets() >= 3);
    scheduler.run(stop).await;
    let pending_count = network.read_outbox_files().len();
    assert!(pending_count >= 3);
    drop(scheduler);

    network.lock_state().default_behavior = Behavior::Honest;
    network.lock_state().epoch = Epoch(5001);
    (network, pending_count)
}

#[tokio::test]
async fn cover_is_resumed_and_replaced_like_a_tip() {
    let (network, pending_count) = leave_excluded_packets().await;
    // This scheduler creates no cover, so each saved packet is a replacement.
    let scheduler = create_scheduler(&network, CoverMode::Off).await;
    let stop = wait_until(|| {
        scheduler.get_status().saved_cover_count == pending_count as u64 - 1
            && list_states(&scheduler) == [TipState::Saved]
    });
    scheduler.run(stop).await;
    assert_eq!(network.lock_state().included.len(), pending_count);
    assert_eq!(network.deliver_tips().len(), 1);
}

#[tokio::test]
async fn packets_are_resumed_only_in_slots() {
    let (network, _) = leave_excluded_packets().await;
    let old_packets = std::mem::take(&mut network.lock_state().posts);
    let scheduler = create_scheduler(&network, LONG_INTERVAL).await;
    assert_eq!(list_states(&scheduler), [TipState::Pending]);
    scheduler.run(tokio::time::sleep(Duration::from_millis(500))).await;
    assert!(network.lock_state().included.is_empty(), "a packet was resumed outside a slot");
    drop(scheduler);

    let scheduler = create_scheduler(&network, SHORT_INTERVAL).await;
    let old_paths =
        network.open_outbox().path().read_dir().unwrap().map(|item| item.unwrap().path());
    let old_paths: Vec<_> = old_paths.collect();
    scheduler.run(wait_until(|| !old_paths.iter().any(|path| path.exists()))).await;
    assert_eq!(list_states(&scheduler), [TipState::Saved]);
    assert!(old_packets.iter().all(|packet| network.lock_state().posts.contains(packet)));
    assert_eq!(network.deliver_tips().len(), 1);
}

#[tokio::test]
async fn tips_keep_their_order_and_numbers_and_are_recognised_after_a_restart() {
    let network = MockNetwork::start(&[]).await;
    let create_numbered_tip = |number: u32| Tip::new(MAILBOX, number.to_string()).unwrap();
    for numbers in [1..=5, 6..=8] {
        let scheduler = create_scheduler(&network, LONG_INTERVAL).await;
        for number in numbers {
            scheduler.enqueue_tip(create_numbered_tip(number)).await.unwrap();
        }
    }
    let scheduler = create_scheduler(&network, LONG_INTERVAL).await;
    let tips = scheduler.get_status().tips;
    assert!(tips.iter().map(|tip| tip.number).eq(1..=8));
    let result = scheduler.enqueue_tip(create_numbered_tip(3)).await;
    assert!(matches!(result, Err(SendError::Input(InputError::RepeatedTip { number: 3 }))));
    // `qmix source send` must not send a second copy either.
    network.open_outbox().claim_tip(create_numbered_tip(3), network.directory.network).unwrap_err();
    assert!(scheduler.cancel_tip(tips[2].id).await.unwrap());
    drop(scheduler);

    let scheduler = create_scheduler(&network, SHORT_INTERVAL).await;
    scheduler.run(wait_until(|| list_states(&scheduler) == vec![TipState::Saved; 7])).await;
    let mut bodies = Vec::from_iter(network.deliver_tips().into_iter().flat_map(|(_, body)| body));
    bodies.sort();
    assert_eq!(bodies, b"1245678");
}

#[tokio::test]
async fn tip_in_a_stalled_health_check_is_waiting_and_its_discard_leaves_cover() {
    let network = MockNetwork::start(&[Behavior::Stall]).await;
    let timing = Timing { health_hedge_delay: Duration::from_secs(2), ..UNHEDGED };
    let source = network.open_source().await.with_timing(timing);
    let scheduler = Scheduler::open(source, network.open_outbox(), CoverMode::Off).await.unwrap();
    let id = scheduler.enqueue_tip(create_tip()).await.unwrap();
    let steps = async {
        network.wait_until(|state| state.connection_count > 0).await;
        assert_eq!(list_states(&scheduler), [TipState::Queued]);
        assert!(scheduler.cancel_tip(id).await.unwrap());
        wait_until(|| scheduler.get_status().saved_cover_count == 1).await;
    };
    scheduler.run(steps).await;
    assert_eq!((network.count_distinct_packets(), network.deliver_tips()), (1, vec![]));
    assert!(list_states(&scheduler).is_empty() && network.read_outbox_files().is_empty());
}

#[tokio::test]
async fn posted_tip_is_pending_and_cannot_be_discarded() {
    let network = MockNetwork::start(&[Behavior::Censor]).await;
    let scheduler = create_scheduler(&network, CoverMode::Off).await;
    let id = scheduler.enqueue_tip(create_tip()).await.unwrap();
    let steps = async {
        network.wait_until(|state| !state.posts.is_empty()).await;
        assert_eq!(list_states(&scheduler), [TipState::Pending]);
        assert!(!scheduler.cancel_tip(id).await.unwrap());
    };
    scheduler.run(steps).await;
}

#[tokio::test]
async fn interval_follows_a_new_directory_version() {
    let network = MockNetwork::start(&[]).await;
    let scheduler = create_scheduler(&network, CoverMode::Directory).await;
    assert_eq!(scheduler.get_status().slot_interval_seconds, Some(1.25));
    let mut directory = Directory { version: 2, ..network.directory.clone() };
    directory.cascades[0].parameters.page_interval_ms = 500;
    network.lock_state().served_directory = Some(network.sign_directory(directory));
    scheduler.run(wait_until(|| scheduler.get_status().slot_interval_seconds == Some(0.5))).await;
}

#[tokio::test]
async fn only_an_overload_of_three_gateways_lengthens_the_interval() {
    use Behavior::{Disconnect, Refuse, RefusePacket};
    // In the second case a health check fails, and two of its three failures are overloads.
    for faults in [&[Refuse, RefusePacket][..], &[Refuse, Refuse, Disconnect]] {
        let network = MockNetwork::start(faults).await;
        let scheduler = create_scheduler(&network, SHORT_INTERVAL).await;
        let has_sent_at_full_rate = || {
            let status = scheduler.get_status();
            assert!(!status.is_slowed, "{faults:?}");
            status.saved_cover_count >= 10
        };
        scheduler.run(wait_until(has_sent_at_full_rate)).await;
    }
    for behavior in [Refuse, RefusePacket] {
        let network = MockNetwork::start(&[]).await;
        network.lock_state().default_behavior = behavior;
        let scheduler = create_scheduler(&network, SHORT_INTERVAL).await;
        let steps = async {
            wait_until(|| scheduler.get_status().slot_interval_seconds > Some(0.5)).await;
            network.lock_state().default_behavior = Behavior::Honest;
            wait_until(|| !scheduler.get_status().is_slowed).await;
        };
        scheduler.run(steps).await;
    }
}
