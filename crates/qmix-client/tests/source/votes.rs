//! Health checks whose result one or two members must not decide.

use std::time::Duration;

use qmix_client::source::{CoverMode, InputError, SendError, Timing, TipState};
use qmix_protocol::directory::{CascadeState, Directory, MailboxState};
use qmix_protocol::{CascadeId, MemberIndex};

use crate::mock::Behavior::{ConcealVersion, DiskLow, Honest, Stall};
use crate::mock::{MAILBOX, MockNetwork, TIMEOUT, UNHEDGED, create_tip, wait_until};
use crate::scheduler::{SHORT_INTERVAL, create_scheduler, list_states};

/// The mirror and the epoch's keys lack the version.
fn close_mailbox_at_members(network: &MockNetwork) {
    let mut directory = Directory { version: 2, ..network.directory.clone() };
    directory.mailboxes[0].state = MailboxState::Closed;
    network.lock_state().served_directory = Some(network.sign_directory(directory));
}

#[tokio::test]
async fn mirror_and_two_members_cannot_conceal_a_closure_from_a_command() {
    let send_tip = async |faults: &[_]| {
        let network = MockNetwork::start(faults).await;
        close_mailbox_at_members(&network);
        let source = network.open_source().await;
        let result = source.send(create_tip(), TIMEOUT).await;
        let is_closed = matches!(result, Err(SendError::Input(InputError::RetiredMailbox { .. })));
        assert!(is_closed && network.deliver_tips().is_empty(), "{faults:?}: {result:?}");
    };
    tokio::join!(
        send_tip(&[Honest, ConcealVersion, ConcealVersion]),
        send_tip(&[ConcealVersion, Honest, ConcealVersion]),
        send_tip(&[ConcealVersion, ConcealVersion, Honest]),
    );
}

#[tokio::test]
async fn mirror_and_two_members_cannot_conceal_a_closure_from_a_page() {
    for mode in [CoverMode::Off, SHORT_INTERVAL] {
        let network = MockNetwork::start(&[ConcealVersion; 2]).await;
        let scheduler = create_scheduler(&network, mode).await;
        scheduler.enqueue_tip(create_tip()).await.unwrap();
        close_mailbox_at_members(&network);
        let is_final =
            || matches!(list_states(&scheduler)[..], [TipState::Saved | TipState::Refused(_)]);
        scheduler.run(wait_until(is_final)).await;
        assert!(format!("{:?}", list_states(&scheduler)).contains("has closed"), "{mode:?}");
        assert_eq!(network.deliver_tips(), [], "{mode:?}");
    }
}

#[tokio::test]
async fn page_takes_one_connection_per_packet_and_posts_nothing_during_an_outage() {
    let network = MockNetwork::start(&[]).await;
    let scheduler = create_scheduler(&network, SHORT_INTERVAL).await;
    // Each post of such a slot is on the connection of its only health check.
    let steps = async {
        network.wait_until(|state| state.included.len() >= 10).await;
        network.wait_until(|state| state.connection_count < 2 * state.posts.len()).await;
    };
    scheduler.run(steps).await;

    network.lock_state().default_behavior = DiskLow;
    // The end of the first run leaves another refusal, if it has interrupted a check.
    let is_outage = |text: String| text.contains("out of service");
    scheduler.run(wait_until(|| scheduler.get_status().refusal.is_some_and(is_outage))).await;
    let connection_count = {
        let state = &mut *network.lock_state();
        state.assigned_behaviors = [(MemberIndex(0), Honest), (MemberIndex(1), Honest)].into();
        state.connection_count
    };
    let id = scheduler.enqueue_tip(create_tip()).await.unwrap();
    scheduler
        .run(network.wait_until(|state| state.connection_count > connection_count + 100))
        .await;
    assert!(scheduler.cancel_tip(id).await.unwrap(), "the tip was posted during the outage");
}

#[tokio::test]
async fn slow_answers_do_not_close_a_draining_cascade() {
    let network = MockNetwork::start(&[]).await;
    network.publish_change(|directory| directory.cascades[0].state = CascadeState::Draining);
    let source = network.open_source().await;
    network.lock_state().default_behavior = Stall;
    let timing = Timing { health_hedge_delay: Duration::from_millis(100), ..UNHEDGED };
    source.clone().with_timing(timing).send(create_tip(), TIMEOUT).await.unwrap_err();
    network.lock_state().default_behavior = Honest;
    source.send(create_tip(), TIMEOUT).await.unwrap();
}

#[tokio::test]
async fn page_posts_nothing_to_a_cheater_in_the_first_seconds_of_an_outage() {
    let network = MockNetwork::start(&[]).await;
    let scheduler = create_scheduler(&network, SHORT_INTERVAL).await;
    for _ in 0..3 {
        let cover_count = scheduler.get_status().saved_cover_count;
        network.lock_state().default_behavior = Honest;
        scheduler.run(wait_until(|| scheduler.get_status().saved_cover_count > cover_count)).await;
        let text = format!("tip {cover_count}");
        let id = scheduler.enqueue_text(MAILBOX.into(), text, None).await.unwrap();
        network.lock_state().assigned_behaviors.clear();
        network.lock_state().faults = [Honest].into();
        network.lock_state().default_behavior = DiskLow;
        let is_queued = || list_states(&scheduler) == [TipState::Queued];
        scheduler.run(wait_until(|| !is_queued())).await;
        assert!(scheduler.cancel_tip(id).await.unwrap(), "a packet was posted during the outage");
    }
}

/// Only the members of the new cascade have version 2, as in the first seconds of its spread.
#[tokio::test]
#[should_panic(expected = "the sources are in different cascades")]
async fn known_issue_mirror_splits_the_sources_while_a_version_spreads() {
    let network = MockNetwork::start(&[]).await;
    let send_tip = async || network.open_source().await.send(create_tip(), TIMEOUT).await.unwrap();
    let new_network = MockNetwork::start_cascade(CascadeId(1), &[]).await;
    let first = send_tip().await;
    network.publish_change(|directory| {
        directory.cascades[0].state = CascadeState::Standby;
        directory.cascades.extend(new_network.directory.cascades.clone());
    });
    let second = send_tip().await;
    assert!(first.packet.cascade == second.packet.cascade, "the sources are in different cascades");
}
