//! A page holds the packets that could be traced while other pages miss batches.

use std::time::{Duration, Instant};

use qmix_client::source::{CoverMode, Passphrase, Thread, TipState, TracingRisk};
use qmix_protocol::CascadeId;
use qmix_protocol::directory::{Cascade, Directory, Parameters, ReplyCascade};
use tokio::time::sleep;

use crate::mock::{Behavior, MAILBOX, MockNetwork, TEXT, TIMEOUT, create_tip, wait_until};
use crate::scheduler::{create_scheduler, list_states};
use crate::sealed::leave_sealed_tip;
use crate::threads::{build_reply_directory, create_thread};

const INTERVAL: CoverMode = CoverMode::Fixed(Duration::from_millis(100));
const HELD: TipState = TipState::Traceable(TracingRisk::Overload);

#[tokio::test]
async fn long_tip_waits_before_its_first_part_during_an_overload() {
    let network = MockNetwork::start(&[]).await;
    network.lock_state().min_stamp_level = 1;
    let scheduler = create_scheduler(&network, INTERVAL).await;
    let steps = async {
        wait_until(|| scheduler.get_status().is_slowed).await;
        scheduler.enqueue_text(MAILBOX.into(), "x".repeat(3000), None).await.unwrap();
        wait_until(|| list_states(&scheduler) == [HELD]).await;
    };
    scheduler.run(steps).await;
    assert_eq!(scheduler.get_status().tips[0].progress, (0, 2));
    assert_eq!(network.deliver_parts().len(), 0);
}

#[tokio::test]
async fn later_part_waits_during_an_overload() {
    let network = MockNetwork::start(&[]).await;
    let scheduler = create_scheduler(&network, INTERVAL).await;
    scheduler.enqueue_text(MAILBOX.into(), "x".repeat(16_000), None).await.unwrap();
    let steps = async {
        wait_until(|| scheduler.get_status().tips[0].progress.0 > 0).await;
        network.lock_state().min_stamp_level = 1;
        wait_until(|| list_states(&scheduler) == [HELD]).await;
    };
    scheduler.run(steps).await;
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
async fn directory_is_a_risk_with_a_longer_interval_or_a_fifth_active_cascade() {
    let default_ms = Parameters::default().page_interval_ms;
    for (page_interval_ms, cascade_count, expected) in [
        (default_ms, 1, None),
        (default_ms + 1, 1, Some(TracingRisk::LongInterval)),
        (default_ms, 4, None),
        (default_ms + 1, 4, Some(TracingRisk::LongInterval)),
        (default_ms, 5, Some(TracingRisk::SeveralCascades)),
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

#[tokio::test]
#[should_panic(expected = "the follow-up is held")]
async fn known_issue_follow_up_is_held_for_lack_of_a_crowd_with_five_active_cascades() {
    let network = MockNetwork::start(&[]).await;
    let mut directory = build_reply_directory(&network);
    let build_cascade = |id| Cascade { id: CascadeId(id), ..directory.cascades[0].clone() };
    directory.cascades = (0..5).map(build_cascade).collect();
    network.publish_directory(directory);
    let scheduler = create_scheduler(&network, CoverMode::Directory).await;
    scheduler.run(async {}).await;
    let thread = Some(create_thread(&network, true).await.0);
    scheduler.enqueue_text(MAILBOX.into(), TEXT.into(), thread).await.unwrap();
    assert!(list_states(&scheduler) == [TipState::Queued], "the follow-up is held");
}

#[tokio::test]
async fn resume_sends_no_tip_that_the_page_would_hold_unless_a_command_repeats_it() {
    let network = MockNetwork::start(&[]).await;
    network.publish_change(|directory| directory.cascades[0].parameters.page_interval_ms = 2000);
    leave_sealed_tip(&network).await;
    let (source, outbox) = (network.open_source().await, network.open_outbox());
    let entry = outbox.claim_entries(network.directory.network).unwrap().remove(0);
    source.resume(entry, sleep(TIMEOUT)).await.unwrap_err();
    assert_eq!((network.lock_state().connection_count, network.read_outbox_files().len()), (0, 1));
    source.send_with_outbox(create_tip(), &outbox, sleep(TIMEOUT)).await.unwrap();
    assert_eq!(network.deliver_tips().len(), 1);
}

#[tokio::test]
async fn follow_up_waits_for_a_risk_that_only_its_own_health_check_shows() {
    for expected_risk in [TracingRisk::LongInterval, TracingRisk::Overload] {
        let network = MockNetwork::start(&[]).await;
        let mut directory = build_reply_directory(&network);
        directory.cascades[0].parameters.page_interval_ms = 500;
        network.publish_directory(directory.clone());
        let scheduler = create_scheduler(&network, CoverMode::Directory).await;
        let thread = Some(create_thread(&network, true).await.0);
        scheduler.enqueue_text(MAILBOX.into(), TEXT.into(), thread).await.unwrap();
        if expected_risk == TracingRisk::Overload {
            network.lock_state().min_stamp_level = 1;
        } else {
            directory.version += 1;
            directory.cascades[0].parameters.page_interval_ms = 1300;
            network.lock_state().served_directory = Some(network.sign_directory(directory));
        }
        let states = [TipState::Traceable(expected_risk), TipState::Saved];
        scheduler.run(wait_until(|| states.contains(&list_states(&scheduler)[0]))).await;
        assert_eq!(list_states(&scheduler), states[..1]);
        assert_eq!(network.deliver_tips(), []);
    }
}

#[tokio::test]
async fn resume_holds_a_tip_for_a_risk_that_only_its_health_check_shows() {
    let network = MockNetwork::start(&[]).await;
    leave_sealed_tip(&network).await;
    let mut directory = Directory { version: 2, ..network.directory.clone() };
    directory.cascades[0].parameters.page_interval_ms = 2000;
    network.lock_state().served_directory = Some(network.sign_directory(directory));
    let entry = network.open_outbox().claim_entries(network.directory.network).unwrap().remove(0);
    network.open_source().await.resume(entry, sleep(TIMEOUT)).await.unwrap_err();
    assert_eq!((network.deliver_tips(), network.read_outbox_files().len()), (vec![], 1));
}

/// The members never answer, so a packet asks only its first cascade.
#[tokio::test]
async fn each_slot_has_a_packet_for_each_of_four_active_cascades() {
    let network = MockNetwork::start(&[]).await;
    let mut directory = Directory { version: 2, ..network.directory.clone() };
    let build_cascade = |id| Cascade { id: CascadeId(id), ..directory.cascades[0].clone() };
    directory.cascades = (0..4).map(build_cascade).collect();
    network.publish_directory(directory);
    network.lock_state().default_behavior = Behavior::Stall;
    let scheduler = create_scheduler(&network, CoverMode::Directory).await;
    let count_asked_cascades = || {
        let requests = &network.lock_state().requests;
        let prefixes = (0..4).map(|id| format!("/v1/cascades/{id}/health"));
        prefixes.filter(|prefix| requests.iter().any(|(path, _)| path.starts_with(prefix))).count()
    };
    let steps = async {
        wait_until(|| count_asked_cascades() > 0).await;
        let start = Instant::now();
        wait_until(|| count_asked_cascades() == 4).await;
        // Three further slots take at least 3.37 s.
        assert!(start.elapsed() < Duration::from_secs(3), "{:?}", start.elapsed());
    };
    scheduler.run(steps).await;
}

/// A thread that left a fixed cascade would show its newsroom that the author's page has restarted, or
/// is the one that cannot reach that cascade.
#[tokio::test]
async fn follow_ups_of_a_thread_take_random_cascades() {
    let network = MockNetwork::start(&[]).await;
    let other_network = MockNetwork::start_cascade(CascadeId(1), &[]).await;
    let mut directory = build_reply_directory(&network);
    directory.cascades.extend(other_network.directory.cascades.clone());
    for Cascade { parameters, .. } in &mut directory.cascades {
        (parameters.max_batch_wait_ms, parameters.min_batch_interval_ms) = (100, 100);
        (parameters.page_interval_ms, parameters.min_batch_size) = (500, 20);
    }
    network.publish_directory(directory);
    let scheduler = create_scheduler(&network, CoverMode::Directory).await;
    let thread = create_thread(&network, true).await.0;
    let steps = async {
        // With a random choice, all of them take one cascade with a probability of 2^-29.
        for tip_count in 1..=30 {
            let text = format!("{TEXT} {tip_count}");
            scheduler.enqueue_text(MAILBOX.into(), text, Some(thread.clone())).await.unwrap();
            wait_until(|| list_states(&scheduler) == vec![TipState::Saved; tip_count]).await;
            if (1..tip_count).contains(&network.deliver_parts().len()) {
                return;
            }
        }
        panic!("all follow-ups took one cascade");
    };
    scheduler.run(steps).await;
}
