//! A page holds the packets that could be traced while other pages miss batches.

use std::time::Duration;

use qmix_client::source::{CoverMode, Passphrase, Thread, TipState, TracingRisk};
use qmix_protocol::CascadeId;
use qmix_protocol::directory::{Cascade, Directory, Parameters, ReplyCascade};

use crate::mock::{MAILBOX, MockNetwork, TEXT, wait_until};
use crate::scheduler::{create_scheduler, list_states};

const INTERVAL: CoverMode = CoverMode::Fixed(Duration::from_millis(100));
const HELD: TipState = TipState::Traceable(TracingRisk::Overload);

#[tokio::test]
async fn later_part_waits_during_an_overload() {
    let network = MockNetwork::start(&[]).await;
    network.lock_state().min_stamp_level = 1;
    let scheduler = create_scheduler(&network, INTERVAL).await;
    let steps = async {
        wait_until(|| scheduler.get_status().is_slowed).await;
        scheduler.enqueue_text(MAILBOX.into(), "x".repeat(3000), None).await.unwrap();
        wait_until(|| list_states(&scheduler) == [HELD]).await;
    };
    scheduler.run(steps).await;
    assert_eq!(scheduler.get_status().tips[0].progress, (1, 2));
}

#[tokio::test]
async fn held_part_leaves_when_the_risk_ends() {
    let network = MockNetwork::start(&[]).await;
    let mut directory = Directory { version: 2, ..network.directory.clone() };
    let parameters = &mut directory.cascades[0].parameters;
    (parameters.max_batch_wait_ms, parameters.min_batch_interval_ms) = (100, 1500);
    parameters.page_interval_ms = 600;
    network.publish_directory(directory.clone());
    let scheduler = create_scheduler(&network, CoverMode::Directory).await;
    scheduler.enqueue_text(MAILBOX.into(), "x".repeat(3000), None).await.unwrap();
    let steps = async {
        let held_states = [TipState::Traceable(TracingRisk::LongInterval)];
        wait_until(|| list_states(&scheduler) == held_states).await;
        directory.version = 3;
        directory.cascades[0].parameters.page_interval_ms = 500;
        network.lock_state().served_directory = Some(network.sign_directory(directory));
        wait_until(|| list_states(&scheduler) == [TipState::Saved]).await;
    };
    scheduler.run(steps).await;
}

#[tokio::test]
async fn follow_up_waits_for_the_users_choice_and_a_first_tip_passes_it() {
    let network = MockNetwork::start(&[]).await;
    let mut directory = Directory { version: 2, ..network.directory.clone() };
    directory.reply_cascades = vec![ReplyCascade { id: CascadeId(0), added_version: 1 }];
    // Batches of 300 ms have a page in only 60% of them.
    let parameters = &mut directory.cascades[0].parameters;
    (parameters.max_batch_wait_ms, parameters.min_batch_interval_ms) = (300, 300);
    parameters.page_interval_ms = 500;
    network.publish_directory(directory);
    let scheduler = create_scheduler(&network, CoverMode::Directory).await;
    let mut ids = Vec::new();
    for is_follow_up in [true, false] {
        let thread =
            Thread::derive(Passphrase::generate(), network.directory.network, is_follow_up);
        let text = format!("{TEXT} {is_follow_up}");
        ids.push(scheduler.enqueue_text(MAILBOX.into(), text, Some(thread.await)).await.unwrap());
    }
    let steps = async {
        wait_until(|| list_states(&scheduler)[1] == TipState::Saved).await;
        assert_eq!(list_states(&scheduler)[0], TipState::Traceable(TracingRisk::LongInterval));
        assert!(scheduler.accept_tracing_risk(ids[0]) && !scheduler.accept_tracing_risk(ids[1]));
        wait_until(|| list_states(&scheduler)[0] == TipState::Saved).await;
    };
    scheduler.run(steps).await;
}

#[tokio::test]
async fn directory_is_a_risk_with_a_longer_interval_or_a_second_active_cascade() {
    let default_ms = Parameters::default().page_interval_ms;
    for (page_interval_ms, cascade_count, expected) in [
        (default_ms, 1, None),
        (default_ms + 1, 1, Some(TracingRisk::LongInterval)),
        (default_ms, 2, Some(TracingRisk::SeveralCascades)),
    ] {
        let network = MockNetwork::start(&[]).await;
        let mut directory = Directory { version: 2, ..network.directory.clone() };
        directory.cascades[0].parameters.page_interval_ms = page_interval_ms;
        let build_cascade = |id| Cascade { id: CascadeId(id), ..directory.cascades[0].clone() };
        directory.cascades = (0..cascade_count).map(build_cascade).collect();
        network.publish_directory(directory);
        let scheduler = create_scheduler(&network, CoverMode::Directory).await;
        scheduler.run(async {}).await;
        assert_eq!(scheduler.get_status().tracing_risk, expected);
    }
}
