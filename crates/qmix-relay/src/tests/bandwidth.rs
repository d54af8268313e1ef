//! The capacity that a relay declares behind an emulated link.

use std::num::NonZeroU32;
use std::sync::Arc;

use qmix_crypto::LayerLayout;
use qmix_netem::LinkSettings;
use qmix_protocol::Input;

use super::fixture::{Network, Probe, start_probed_relay, wait_until};
use crate::Relay;
use crate::capacity::{PacketCosts, Workload};

/// Low enough for a loaded machine.
const LINK_MBIT: u32 = 10;

fn compute_capacity(bandwidth_mbit: u32) -> u32 {
    let no_costs = PacketCosts { peel_seconds: 0.0, hash_seconds: 0.0 };
    let workload = Workload::new(LayerLayout::new(1).unwrap(), 0, 3);
    workload.compute_capacity(no_costs, bandwidth_mbit.try_into().unwrap(), 1)
}

fn get_max_capacity(probe: &Probe) -> u32 {
    let extract = |input: &Input| if let Input::Capacity(capacity) = *input { capacity } else { 0 };
    probe.inputs.lock().iter().map(extract).max().unwrap_or(0)
}

/// Starts relay 0 behind the link, and two of its three peers.
async fn start_group(
    network: &Network,
    declared_mbit: Option<NonZeroU32>,
) -> [(Relay, Arc<Probe>); 3] {
    let mut config = network.build_config(0);
    config.bandwidth_mbit = declared_mbit.unwrap_or(config.bandwidth_mbit);
    let links = LinkSettings { bandwidth_mbit: NonZeroU32::new(LINK_MBIT), ..Default::default() };
    [
        start_probed_relay(config, links).await,
        network.start_relay(1).await,
        network.start_relay(2).await,
    ]
}

#[tokio::test(flavor = "multi_thread")]
async fn default_configuration_declares_only_what_a_slow_link_carries() {
    let network = Network::new();
    let relays = start_group(&network, None).await;
    let probe = &relays[0].1;
    let count_reports = || probe.count_inputs(|input| matches!(input, Input::Capacity(_)));
    wait_until("4 s of measurements", || count_reports() > 40).await;
    let min_capacity = compute_capacity(LINK_MBIT * 7 / 10);
    wait_until("70% of the bandwidth", || get_max_capacity(probe) >= min_capacity).await;
    assert!(get_max_capacity(probe) <= compute_capacity(2 * LINK_MBIT));
}

#[tokio::test(flavor = "multi_thread")]
async fn true_bandwidth_is_confirmed_while_a_peer_is_down() {
    let network = Network::new();
    let relays = start_group(&network, NonZeroU32::new(LINK_MBIT)).await;
    wait_until("the confirmation", || {
        get_max_capacity(&relays[0].1) == compute_capacity(LINK_MBIT)
    })
    .await;
}
