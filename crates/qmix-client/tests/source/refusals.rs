//! Refusals that f members state falsely, or that concern only one gateway.

use std::time::Duration;

use qmix_client::source::{CoverMode, RefusalError, SendError, Timing};
use qmix_protocol::api::RefusalReason;
use qmix_protocol::directory::CascadeState;

use crate::mock::Behavior::{Disconnect, DiskLow, Honest, Inactive, NotReady, Stall};
use crate::mock::{MockNetwork, TIMEOUT, UNHEDGED, create_tip, wait_until};
use crate::scheduler::create_scheduler;

fn get_reason(error: SendError) -> RefusalReason {
    match error {
        SendError::Refused(RefusalError::Refusing { reason, .. }) => reason,
        error => panic!("{error}"),
    }
}

#[tokio::test]
async fn two_false_reasons_do_not_keep_a_source_from_using_stamps() {
    for faults in [[DiskLow, DiskLow], [DiskLow, Disconnect], [Inactive, Inactive]] {
        let network = MockNetwork::start(&faults).await;
        network.lock_state().min_stamp_level = 3;
        let result = network.open_source().await.send(create_tip(), TIMEOUT).await;
        assert!(result.is_ok(), "{faults:?}: {result:?}");
    }
}

#[tokio::test]
async fn stopped_lanes_do_not_count_toward_a_refusal() {
    let network = MockNetwork::start(&[NotReady, Disconnect, NotReady, Disconnect]).await;
    network.open_source().await.send(create_tip(), TIMEOUT).await.unwrap();

    let network = MockNetwork::start(&[NotReady; 7]).await;
    let error = network.open_source().await.send(create_tip(), TIMEOUT).await.unwrap_err();
    assert_eq!(get_reason(error), RefusalReason::NotReady);
}

#[tokio::test]
async fn two_gateways_that_deny_an_outage_get_no_packet_after_a_refusal() {
    let network = MockNetwork::start(&[DiskLow, Honest, Honest]).await;
    network.lock_state().default_behavior = DiskLow;
    let error = network.open_source().await.send(create_tip(), TIMEOUT).await.unwrap_err();
    assert!(matches!(get_reason(error), RefusalReason::DiskLow { .. }));
    assert!(network.lock_state().posts.is_empty());
}

#[tokio::test]
async fn two_silent_members_do_not_block_a_check_that_needs_votes() {
    let network = MockNetwork::start(&[Stall, Stall]).await;
    network.lock_state().has_signed_status = false;
    let timing = Timing { health_hedge_delay: Duration::from_millis(500), ..UNHEDGED };
    let source = network.open_source().await.with_timing(timing);
    source.send(create_tip(), TIMEOUT / 2).await.unwrap();
}

#[tokio::test]
async fn two_members_turn_no_source_away_from_a_draining_cascade() {
    let network = MockNetwork::start(&[Inactive, Inactive]).await;
    network.publish_change(|directory| directory.cascades[0].state = CascadeState::Draining);
    network.open_source().await.send(create_tip(), TIMEOUT).await.unwrap();
}

#[tokio::test]
async fn refused_handshakes_slow_a_page_only_if_the_gateways_report_an_overload() {
    let network = MockNetwork::start(&[]).await;
    network.lock_state().has_handshake_alerts = true;
    let scheduler = create_scheduler(&network, CoverMode::Fixed(Duration::from_millis(300))).await;
    let steps = async {
        wait_until(|| {
            let status = scheduler.get_status();
            assert!(!status.is_slowed);
            status.saved_cover_count >= 6
        })
        .await;
        network.lock_state().min_stamp_level = 1;
        // Stamps of the default hash count have a higher level, so no post is refused.
        wait_until(|| scheduler.get_status().is_slowed).await;
    };
    scheduler.run(steps).await;
}

#[tokio::test]
async fn two_gateways_that_deny_an_outage_get_no_packet() {
    let network = MockNetwork::start(&[Honest, Honest]).await;
    network.lock_state().default_behavior = DiskLow;
    let source = network.open_source().await;
    let error = source.send(create_tip(), TIMEOUT).await.unwrap_err();
    assert!(matches!(get_reason(error), RefusalReason::DiskLow { .. }));
    assert!(network.lock_state().posts.is_empty());
}

#[tokio::test]
async fn page_posts_nothing_to_a_first_gateway_that_denies_an_outage() {
    let network = MockNetwork::start(&[Honest]).await;
    network.lock_state().default_behavior = DiskLow;
    let scheduler = create_scheduler(&network, CoverMode::Off).await;
    scheduler.enqueue_tip(create_tip()).await.unwrap();
    let has_posts = || !network.lock_state().posts.is_empty();
    scheduler.run(wait_until(|| has_posts() || scheduler.get_status().refusal.is_some())).await;
    assert!(!has_posts(), "a packet was posted during the outage");
}
