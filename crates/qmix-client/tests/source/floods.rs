//! Proof of work at overloaded gateways.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use qmix_client::source::{CoverMode, RefusalError, Scheduler, SendError, Timing};
use qmix_client::stamp::{CHALLENGE_PATH, Challenge};

use crate::mock::{Behavior, MockNetwork, TEXT, TIMEOUT, UNHEDGED, create_tip};

async fn start_flooded_network(faults: &[Behavior]) -> Arc<MockNetwork> {
    let network = MockNetwork::start(faults).await;
    network.lock_state().min_stamp_level = 3;
    network
}

/// The expected levels come from the reference implementation of Argon2.
#[test]
fn levels_match_the_specification() {
    let levels = [(1, 0), (1, 1102), (2, 1102)].map(|(key_byte, nonce)| {
        Challenge { gateway_key: [key_byte; 32], random_bytes: [0; 32] }.compute_level(nonce)
    });
    assert_eq!(levels, [0, 13, 1]);
}

#[tokio::test]
async fn two_byzantine_members_cannot_make_a_source_work() {
    use Behavior::{Refuse, RefusePacket};
    for faults in [[Refuse, Refuse], [Refuse, RefusePacket], [RefusePacket, RefusePacket]] {
        let network = MockNetwork::start(&faults).await;
        network.open_source().await.send(create_tip(), TIMEOUT).await.unwrap();
        for (path, _) in &network.lock_state().requests {
            assert!(path.contains("/health?") || path.ends_with("/packets"), "{faults:?}: {path}");
        }
    }
}

#[tokio::test]
async fn cascade_that_takes_no_stamps_is_ruled_out_before_a_post() {
    let network = MockNetwork::start(&[Behavior::Refuse; 7]).await;
    let error = network.open_source().await.send(create_tip(), TIMEOUT).await.unwrap_err();
    assert!(matches!(error, SendError::Refused(RefusalError::Refusing { .. })), "{error}");
    let state = network.lock_state();
    let routes =
        Vec::from_iter(state.requests.iter().map(|(path, _)| path.rsplit('/').next().unwrap()));
    assert_eq!(
        routes,
        [["health?packet_format=2"; 3], ["stamped-health?packet_format=2"; 3]].concat()
    );
}

/// `RefusePacket` and `Censor` hide the flood from the health check. Refusals request the longest delay.
#[tokio::test]
async fn two_byzantine_members_cannot_starve_a_source_in_a_flood() {
    use Behavior::{Censor, Disconnect, Honest, Refuse, RefusePacket, Stall};
    let hedge_delay = Duration::from_millis(200);
    let timing = Timing {
        health_hedge_delay: hedge_delay,
        post_hedge_delay: hedge_delay,
        max_retry_delay: TIMEOUT,
        ..UNHEDGED
    };
    for behavior in [Honest, Refuse, RefusePacket, Censor, Stall, Disconnect] {
        let (network, tip) = (start_flooded_network(&[behavior; 2]).await, create_tip());
        let source = network.open_source().await.with_timing(timing);
        let result = source.send(tip.clone(), TIMEOUT / 2).await;
        assert!(result.is_ok(), "{behavior:?}: {result:?}");
        assert_eq!(network.count_distinct_packets(), 1);
        assert_eq!(network.deliver_tips(), [(tip.id(), TEXT.into())]);
    }
}

#[tokio::test]
async fn fast_and_slow_devices_post_after_the_stamp_duration() {
    let timing = Timing { stamp_duration: Duration::from_millis(500), ..UNHEDGED };
    for hash_count in [32, u32::MAX] {
        let network = start_flooded_network(&[]).await;
        let source =
            network.open_source().await.with_timing(timing).with_stamp_hash_count(hash_count);
        source.send(create_tip(), TIMEOUT).await.unwrap();
        let duration = network.lock_state().stamp_durations[0];
        let expected = timing.stamp_duration..10 * timing.stamp_duration;
        assert!(expected.contains(&duration), "{hash_count} hashes: {duration:?}");
    }
}

#[tokio::test]
async fn cover_makes_the_same_requests_as_a_tip_in_a_flood() {
    let mut traces = Vec::new();
    for tip in [Some(create_tip()), None] {
        let network = start_flooded_network(&[]).await;
        let (source, interval) = (network.open_source().await, Duration::from_millis(300));
        let scheduler = Scheduler::open(source, network.open_outbox(), CoverMode::Fixed(interval))
            .await
            .unwrap();
        if let Some(tip) = tip {
            scheduler.enqueue_tip(tip).await.unwrap();
        }
        scheduler.run(network.wait_until(|state| !state.included.is_empty())).await;
        let requests = network.lock_state().requests.clone().into_iter();
        let mask_digits = |path: String| path.replace(char::is_numeric, "1");
        let trace = requests.map(|(path, length)| (mask_digits(path), length));
        traces.push(BTreeSet::from_iter(trace));
    }
    assert!(traces[0].contains(&(CHALLENGE_PATH.into(), 0)));
    assert_eq!(traces[0], traces[1]);
}
