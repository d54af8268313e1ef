//! A page whose own link cannot carry its cover.

use std::fs;
use std::time::Duration;

use qmix_client::source::{CoverMode, Scheduler, Timing, TipState, TracingRisk};

use crate::mock::{MAILBOX, MockNetwork, TEXT, UNHEDGED, create_tip, wait_until};
use crate::scheduler::{create_scheduler, list_states};
use crate::threads::{build_reply_directory, create_thread};

const INTERVAL: Duration = Duration::from_millis(500);

#[tokio::test]
async fn page_starts_no_packet_and_holds_a_follow_up_while_its_link_is_congested() {
    let network = MockNetwork::start(&[]).await;
    network.publish_directory(build_reply_directory(&network));
    let thread = Some(create_thread(&network, true).await.0);
    network.lock_state().is_link_blocked = true;
    let timing = Timing { health_hedge_delay: INTERVAL, ..UNHEDGED };
    let (source, outbox) = (network.open_source().await.with_timing(timing), network.open_outbox());
    let scheduler = Scheduler::open(source, outbox.clone(), CoverMode::Fixed(INTERVAL));
    let scheduler = scheduler.await.unwrap();
    // Each packet has a lock file from the start of its slot.
    let count_files = || fs::read_dir(outbox.path()).unwrap().count();
    let steps = async {
        wait_until(|| scheduler.get_status().tracing_risk == Some(TracingRisk::SlowLink)).await;
        let id = scheduler.enqueue_text(MAILBOX.into(), TEXT.repeat(2), thread).await.unwrap();
        let file_count = count_files();
        tokio::time::sleep(3 * INTERVAL).await;
        assert_eq!(count_files(), file_count, "a slot has started a packet");
        assert_eq!(list_states(&scheduler), [TipState::Traceable(TracingRisk::SlowLink)]);
        assert!(scheduler.cancel_tip(id).await.unwrap());

        scheduler.enqueue_tip(create_tip()).await.unwrap();
        network.lock_state().is_link_blocked = false;
        wait_until(|| list_states(&scheduler) == [TipState::Saved]).await;
    };
    scheduler.run(steps).await;
}

/// Returns the connections of a page on a blocked link, some time after `min_count` have started.
/// No request is overdue, so only their number shows the congestion.
async fn count_blocked_connections(min_count: usize) -> usize {
    let network = MockNetwork::start(&[]).await;
    network.lock_state().is_link_blocked = true;
    let scheduler = create_scheduler(&network, CoverMode::Fixed(Duration::from_millis(5))).await;
    let steps = async {
        network.wait_until(|state| state.connection_count >= min_count).await;
        tokio::time::sleep(INTERVAL).await;
    };
    scheduler.run(steps).await;
    network.lock_state().connection_count
}

#[tokio::test]
async fn page_runs_at_most_56_health_checks() {
    assert_eq!(count_blocked_connections(56).await, 56);
}
