//! Attacks on the open set, with real relays. `qmix-protocol/tests/open_set` simulates many more.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;

use qmix_lab::byzantine::Plan;
use qmix_lab::scenario::FaultKind;
use qmix_protocol::api::MemberStatus;
use qmix_protocol::directory::CascadeState::{Active, Reserve, Standby};
use qmix_protocol::{CascadeId, MemberSet};

use crate::network::{CASCADES, Network, OTHER_SOURCES, VICTIM, is_accepting, wait_until};

const GROUP_SIZE: usize = 4;
/// A cheater's member reports every 0.5 s, so this many false reports span 3 s or more.
const FALSE_REPORT_COUNT: u64 = 100;

/// Cascades 0 and 1 are open, and cascade 2 is closed.
async fn start_network() -> Network {
    let network = Network::start(&[Active, Reserve, Reserve], true).await;
    network.wait_for_members(1, is_accepting).await;
    network.wait_for_members(2, has_certified_set).await;
    network
}

fn has_certified_set(status: &MemberStatus) -> bool {
    status.open_set.as_ref().is_some_and(|view| view.is_current && view.set.sequence > 0)
}

/// Makes `member` of every group report an overload and vote to open everything.
fn start_cheating(network: &Network, member: usize) {
    let plan = Plan { colluders: MemberSet::EMPTY, target_address: Ipv4Addr::LOCALHOST.into() };
    let controllers = network.controllers.iter().skip(member).step_by(GROUP_SIZE);
    controllers.for_each(|controller| controller.start(FaultKind::Tamper, plan));
}

#[tokio::test(flavor = "multi_thread")]
async fn f_cheaters_in_every_group_open_nothing_and_lengthen_no_interval() {
    let network = start_network().await;
    start_cheating(&network, 0);
    let cheater = &network.controllers[0];
    wait_until(async || cheater.get_action_count(FaultKind::Tamper) >= FALSE_REPORT_COUNT).await;
    for status in network.list_statuses(2) {
        let set = &status.open_set.as_ref().unwrap().set;
        assert!(!set.cascades.contains(&CascadeId(2)) && set.page_interval_ms.is_none(), "{set:?}");
    }
    // The control has f+1 cheaters.
    start_cheating(&network, 1);
    network.wait_for_members(2, is_accepting).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn mirror_steers_no_source_into_a_closed_cascade() {
    let network = start_network().await;
    network.publish_version(2, &[Standby, Standby, Active], &[VICTIM]);
    assert_ne!(network.send_tip(VICTIM).await, 2);
    // In the control the relays get the version too.
    network.publish_version(2, &[Standby, Standby, Active], &CASCADES);
    network.wait_for_members(2, is_accepting).await;
    assert_eq!(network.send_tip(VICTIM).await, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn sources_spread_over_the_set_that_replaces_a_dead_coordinator() {
    let network = start_network().await;
    network.abort_handles[..GROUP_SIZE].iter().for_each(|handle| handle.abort());
    network.wait_for_members(2, is_accepting).await;
    let tips = (0..30).map(|_| network.send_tip(OTHER_SOURCES));
    let cascades = BTreeSet::from_iter(futures_util::future::join_all(tips).await);
    assert_eq!(cascades, [1, 2].into());
}
