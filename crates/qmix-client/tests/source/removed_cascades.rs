//! Pending tips of release 0.3, whose entries do not name their entry group.

use std::future::ready;
use std::sync::Arc;

use qmix_client::config::ClientConfig;
use qmix_client::directory::load_directory;
use qmix_client::source::{Packet, Saved, SendError, Source};
use qmix_protocol::{CascadeId, Epoch};
use tokio::time::sleep;

use crate::mock::{Behavior, MockNetwork, TIMEOUT, UNHEDGED};
use crate::outbox::leave_pending_tip;
use crate::outbox_recovery::convert_to_format_3;

/// Also returns the tip's packet, and a configuration whose cache lists the packet's cascade.
async fn leave_tip_of_format_3() -> (Arc<MockNetwork>, Packet, ClientConfig) {
    let network = MockNetwork::start(&[]).await;
    let (_, packet) = leave_pending_tip(&network, &network.open_outbox()).await;
    convert_to_format_3(&network, false);
    let cache = Some(network.root.path().join("client.cache"));
    let config = ClientConfig { cache, ..network.config.clone() };
    load_directory(&config).await.unwrap();
    (network, packet, config)
}

/// Delivers `packet`, and replaces its cascade by one with the same members.
fn remove_cascade(network: &MockNetwork, packet: &Packet) {
    network.publish_change(|directory| directory.cascades[0].id = CascadeId(1));
    let mut state = network.lock_state();
    (state.epoch, state.default_behavior) = (Epoch(5001), Behavior::Honest);
    state.included.push(packet.clone());
}

async fn resume_tip(
    network: &MockNetwork,
    config: &ClientConfig,
    stop: impl Future<Output = ()>,
) -> Result<Saved, SendError> {
    let entry = network.open_outbox().claim_entries(network.directory.network).unwrap().remove(0);
    Source::open(config).await.unwrap().with_timing(UNHEDGED).resume(entry, stop).await
}

#[tokio::test]
async fn tip_of_0_3_is_settled_if_the_cache_lists_its_removed_cascade() {
    let (network, packet, config) = leave_tip_of_format_3().await;
    remove_cascade(&network, &packet);
    assert_eq!(resume_tip(&network, &config, sleep(TIMEOUT)).await.unwrap().packet, packet);
}

#[tokio::test]
async fn tip_of_0_3_is_settled_if_it_was_resumed_before_the_removal_of_its_cascade() {
    let (network, packet, _) = leave_tip_of_format_3().await;
    network.lock_state().default_behavior = Behavior::Stall;
    let result = resume_tip(&network, &network.config, ready(())).await;
    assert!(matches!(result, Err(SendError::Pending { .. })), "{result:?}");
    remove_cascade(&network, &packet);
    assert_eq!(resume_tip(&network, &network.config, sleep(TIMEOUT)).await.unwrap().packet, packet);
}

#[tokio::test]
#[should_panic(expected = "the tip is unconfirmed")]
async fn known_issue_tip_of_0_3_is_unconfirmed_if_no_directory_lists_its_cascade() {
    let (network, packet, config) = leave_tip_of_format_3().await;
    remove_cascade(&network, &packet);
    load_directory(&config).await.unwrap();
    let result = resume_tip(&network, &config, sleep(TIMEOUT)).await;
    assert!(!matches!(result, Err(SendError::Expired)), "the tip is unconfirmed");
}
