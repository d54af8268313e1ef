//! A mirror that gives a source an older or a newer directory version than the relays use.

use std::collections::BTreeSet;
use std::time::Duration;

use qmix_client::source::{CoverMode, RefusalError, Scheduler, SendError, Timing, Tip};
use qmix_crypto::get_entry_bucket;
use qmix_protocol::CascadeId;
use qmix_protocol::directory::{Cascade, SignedDirectory};

use crate::mock::{Behavior, MAILBOX, MockNetwork, TEXT, TIMEOUT, UNHEDGED, create_tip};

#[tokio::test]
async fn source_gets_a_withheld_version_from_the_entry_members() {
    // The epoch's keys name a version up to two epochs after the members have it.
    for certified_version in [1, 2] {
        let observe_send = async |mailbox: &str| {
            let network = MockNetwork::start(&[]).await;
            let signed = network.sign_directory(network.build_extended_directory());
            network.lock_state().served_directory = Some(signed);
            network.certify_version(certified_version);
            let source = network.open_source().await;
            let result = source.send(Tip::new(mailbox, TEXT).unwrap(), TIMEOUT).await;
            assert_eq!(result.is_ok(), mailbox == MAILBOX || certified_version == 2);
            assert_eq!(source.get_directory().version, 2);

            // The control asks only the mirror.
            assert_eq!(network.open_source().await.get_directory().version, 1);
            network.lock_state().requests.clone()
        };
        assert_eq!(observe_send(MAILBOX).await, observe_send("new").await);
    }
}

#[tokio::test]
async fn false_claim_of_a_newer_version_only_delays_a_tip() {
    for behavior in [Behavior::ClaimVersion, Behavior::Honest] {
        let network = MockNetwork::start(&[behavior; 2]).await;
        let unsigned = SignedDirectory::new(network.build_extended_directory());
        network.lock_state().served_directory = Some(unsigned);
        let timing = Timing { post_hedge_delay: Duration::from_millis(500), ..UNHEDGED };
        let source = network.open_source().await.with_timing(timing);
        source.send(create_tip(), TIMEOUT).await.unwrap();
        assert_eq!(source.get_directory().version, 1);
    }
}

/// The members have `health_hedge_delay` to state their versions at first.
async fn check_refusal_without_newer_version(health_hedge_delay: Duration) {
    let network = MockNetwork::start(&[]).await;
    // Every member has the version, and no download of it ends in time.
    network.lock_state().default_behavior = Behavior::ClaimVersion;
    let timing =
        Timing { post_hedge_delay: Duration::from_millis(100), health_hedge_delay, ..UNHEDGED };
    let source = network.open_source().await.with_timing(timing);
    let signed = network.sign_directory(network.build_extended_directory());
    network.lock_state().served_directory = Some(signed);
    let error = source.send(create_tip(), TIMEOUT).await.unwrap_err();
    assert!(matches!(error, SendError::Refused(RefusalError::DirectoryOutdated { .. })), "{error}");
    assert_eq!(network.count_distinct_packets(), 0);
}

#[tokio::test]
async fn source_posts_nothing_while_a_version_that_most_members_have_does_not_arrive() {
    check_refusal_without_newer_version(UNHEDGED.health_hedge_delay).await;
}

#[tokio::test]
async fn source_posts_nothing_if_the_members_are_slow_to_confirm_a_newer_version() {
    check_refusal_without_newer_version(Duration::ZERO).await;
}

/// Returns the number of health requests for a tip that 48 cascades refuse.
async fn count_health_requests(behavior: Behavior) -> usize {
    let network = MockNetwork::start(&[]).await;
    network.lock_state().default_behavior = behavior;
    let mut directory = network.directory.clone();
    let copy_cascade = |id| Cascade { id: CascadeId(id), ..network.directory.cascades[0].clone() };
    directory.cascades = (0..48).map(copy_cascade).collect();
    network.publish_directory(directory);
    network.open_source().await.send(create_tip(), TIMEOUT).await.unwrap_err();
    let requests = &network.lock_state().requests;
    requests.iter().filter(|(path, _)| path.contains("/health?")).count()
}

#[tokio::test]
async fn source_retries_only_a_sample_of_the_inactive_cascades() {
    // A check ends at 3 refusals, and each of 5 retries checks 2 cascades.
    assert_eq!(count_health_requests(Behavior::Inactive).await, 3 * (48 + 5 * 2));
}

#[tokio::test]
async fn source_tries_each_further_overloaded_cascade_with_one_connection() {
    // The first search ends after three cascades, and each of 7 retries after two. The last needs f+1 members.
    assert_eq!(count_health_requests(Behavior::Refuse).await, 3 + 7 * 2 + 2);
}

/// Cover that kept to the buckets of the source's own version would show that version.
#[tokio::test]
async fn source_draws_cover_from_all_64_selector_ranges_in_every_version() {
    for certified_version in [1, 2] {
        let network = MockNetwork::start(&[]).await;
        network.publish_directory(network.build_extended_directory());
        network.certify_version(certified_version);
        let (source, slot_interval) = (network.open_source().await, Duration::from_millis(30));
        let scheduler =
            Scheduler::open(source, network.open_outbox(), CoverMode::Fixed(slot_interval))
                .await
                .unwrap();
        scheduler.run(network.wait_until(|state| state.included.len() >= 100)).await;
        let packets = network.lock_state().included.clone();
        let buckets =
            packets.iter().map(|packet| get_entry_bucket(&network.peel_all_layers(packet)));
        // 100 uniform draws hit 51 ranges on average, with a standard deviation of 2.5.
        assert!(BTreeSet::from_iter(buckets).len() > 32);
    }
}
