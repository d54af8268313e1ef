//! Health checks, receipts and hedging with faulty entry members.

use std::time::{Duration, Instant};

use qmix_client::source::{InputError, RefusalError, SendError, Timing, Tip};
use qmix_protocol::api::RefusalReason;
use qmix_protocol::directory::{CascadeState, MailboxState};

use crate::mock::{Behavior, MockNetwork, TEXT, TIMEOUT, UNHEDGED, create_tip};

const HEDGED: Timing = Timing {
    health_hedge_delay: Duration::from_millis(100),
    post_hedge_delay: Duration::from_millis(100),
    ..UNHEDGED
};

/// Sends one tip and checks that one packet was built for it, which has a receipt and arrives.
async fn assert_saved_once(network: &MockNetwork, timing: Timing) -> u32 {
    let tip = create_tip();
    let source = network.open_source().await.with_timing(timing);
    let saved = source.send(tip.clone(), TIMEOUT / 2).await.unwrap();
    assert!(
        saved
            .receipt
            .verify(network.entry_committee(), saved.packet.epoch, &saved.packet.bytes)
            .is_some()
    );
    assert_eq!(network.count_distinct_packets(), 1);
    assert_eq!(network.deliver_tips(), [(tip.id(), TEXT.into())]);
    saved.post_count
}

#[tokio::test]
async fn normal_path_uses_one_connection_and_two_requests() {
    let network = MockNetwork::start(&[]).await;
    assert_eq!(assert_saved_once(&network, UNHEDGED).await, 1);
    let state = network.lock_state();
    assert_eq!((state.connection_count, state.requests.len()), (1, 2));
}

#[tokio::test]
async fn two_failed_health_checks_do_not_cause_a_refusal() {
    for behavior in [Behavior::Disconnect, Behavior::Refuse, Behavior::ForgeKeys] {
        let network = MockNetwork::start(&[behavior; 2]).await;
        assert_eq!(assert_saved_once(&network, UNHEDGED).await, 1, "{behavior:?}");
    }
}

#[tokio::test]
async fn two_false_answers_to_a_post_cause_a_repost_of_the_same_bytes() {
    use Behavior::{ForgeReceipt, RefusePacket, ShortenReceipt, SwapReceipt};
    for behavior in [RefusePacket, ForgeReceipt, SwapReceipt, ShortenReceipt] {
        let network = MockNetwork::start(&[behavior; 2]).await;
        assert_eq!(assert_saved_once(&network, UNHEDGED).await, 3, "{behavior:?}");
    }
}

#[tokio::test]
async fn two_silent_members_are_hedged() {
    use Behavior::{Censor, Stall};
    for faults in [[Stall, Stall], [Censor, Censor], [Stall, Censor], [Censor, Stall]] {
        assert_saved_once(&*MockNetwork::start(&faults).await, HEDGED).await;
    }
}

#[tokio::test]
async fn three_refusals_rule_the_cascade_out_before_a_post() {
    let network =
        MockNetwork::start(&[Behavior::Refuse, Behavior::Disconnect, Behavior::Refuse]).await;
    let error = network.open_source().await.send(create_tip(), TIMEOUT).await.unwrap_err();
    let SendError::Refused(RefusalError::Refusing { reason, .. }) = error else {
        panic!("{error}")
    };
    assert_eq!(reason, RefusalReason::Overloaded);
    assert!(network.lock_state().posts.is_empty());
}

#[tokio::test]
async fn silent_group_is_refused_at_the_health_timeout() {
    let network = MockNetwork::start(&[Behavior::Stall; 7]).await;
    let timing = Timing { health_timeout: Duration::from_millis(500), ..HEDGED };
    let source = network.open_source().await.with_timing(timing);
    let error = source.send(create_tip(), TIMEOUT).await.unwrap_err();
    assert!(matches!(error, SendError::Refused(RefusalError::Unreachable { .. })), "{error}");
}

#[tokio::test]
async fn only_active_cascades_are_chosen() {
    let network = MockNetwork::start(&[]).await;
    network.publish_change(|directory| directory.cascades[0].state = CascadeState::Standby);
    let error = network.open_source().await.send(create_tip(), TIMEOUT).await.unwrap_err();
    assert!(matches!(error, SendError::Refused(RefusalError::NoActiveCascade)), "{error}");
}

#[tokio::test]
async fn closed_mailbox_is_an_input_error() {
    let network = MockNetwork::start(&[]).await;
    network.publish_change(|directory| directory.mailboxes[0].state = MailboxState::Closed);
    let error = network.open_source().await.send(create_tip(), TIMEOUT).await.unwrap_err();
    assert!(matches!(error, SendError::Input(InputError::RetiredMailbox { .. })), "{error}");
}

#[tokio::test]
async fn unknown_or_retired_mailbox_is_an_input_error_and_sends_only_cover() {
    let network = MockNetwork::start(&[]).await;
    network.publish_change(|directory| directory.mailboxes[0].state = MailboxState::Retired);
    let source = network.open_source().await;
    let error = source.send(Tip::new("nobody", TEXT).unwrap(), TIMEOUT).await.unwrap_err();
    assert!(matches!(error, SendError::Input(InputError::UnknownMailbox { .. })), "{error}");
    let error = source.send(create_tip(), TIMEOUT).await.unwrap_err();
    assert!(matches!(error, SendError::Input(InputError::RetiredMailbox { .. })), "{error}");
    assert_eq!((network.count_distinct_packets(), network.deliver_tips()), (2, vec![]));

    let network = MockNetwork::start(&[Behavior::Disconnect; 7]).await;
    let tip = Tip::new("nobody", TEXT).unwrap();
    let error = network.open_source().await.send(tip, TIMEOUT).await.unwrap_err();
    assert!(matches!(error, SendError::Input(InputError::UnknownMailbox { .. })), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_tips_get_their_own_packets() {
    let network = MockNetwork::start(&[]).await;
    let source = network.open_source().await;
    let tips: Vec<_> = (1..=140).map(|length| (create_tip().id(), vec![b'x'; length])).collect();
    let sends = tips.iter().map(|(id, body)| {
        source.send(Tip::new(crate::mock::MAILBOX, body.clone()).unwrap().with_id(*id), TIMEOUT)
    });
    let saved = futures_util::future::try_join_all(sends).await.unwrap();
    network.lock_state().included = saved.into_iter().map(|saved| saved.packet).collect();
    assert_eq!(network.deliver_tips(), tips);
}

#[tokio::test]
async fn hedge_opens_no_connection_before_its_budget_and_then_posts_to_two_members() {
    let network = MockNetwork::start(&[Behavior::Censor; 7]).await;
    let (hedge_budget, post_hedge_delay) = (Duration::from_millis(1500), Duration::from_secs(6));
    let timing = Timing { hedge_budget, post_hedge_delay, ..UNHEDGED };
    let (source, outbox) = (network.open_source().await.with_timing(timing), network.open_outbox());
    let start_time = Instant::now();
    let stop = async {
        network.wait_until(|state| state.connection_count > 1).await;
        assert!(start_time.elapsed() >= hedge_budget);
        network.wait_until(|state| state.posts.len() >= 3).await;
        tokio::time::sleep(Duration::from_millis(300)).await;
    };
    source.send_with_outbox(create_tip(), &outbox, stop).await.unwrap_err();
    let state = network.lock_state();
    assert_eq!((state.connection_count, state.posts.len()), (3, 3));
}

/// The member with `Stall` stands for a distant honest one, whose answer is outstanding when a
/// second Byzantine member passes the health check.
#[tokio::test]
async fn member_that_was_asked_late_does_not_count_as_faulty() {
    let network = MockNetwork::start(&[Behavior::Refuse, Behavior::Stall, Behavior::Censor]).await;
    let timing = Timing {
        health_hedge_delay: Duration::from_secs(1),
        hedge_budget: Duration::ZERO,
        post_hedge_delay: Duration::from_secs(12),
        ..UNHEDGED
    };
    let source = network.open_source().await.with_timing(timing);
    tokio::select! {
        () = network.wait_until(|state| state.connection_count > 3) => {}
        result = source.send(create_tip(), timing.post_hedge_delay) => drop(result.unwrap()),
    }
}
