//! The `[network]` table of a scenario: the links between relays.

use std::num::NonZeroU32;

use anyhow::{Context, Result, ensure};
use qmix::devnet::{LinkSpec, MemberLink};
use serde::Deserialize;

use super::{Scope, Topology};

/// The `bandwidth_mbit` of a relay without a cap.
const UNCAPPED_BANDWIDTH_MBIT: NonZeroU32 = NonZeroU32::new(10_000).unwrap();
/// The minimum of IPv6. QUIC needs datagrams of 1,200 bytes.
const MIN_MTU: u16 = 1280;

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Network {
    /// Inclusive bounds of the one-way delay, which is drawn per link.
    pub delay_ms: [u32; 2],
    /// In the simulator, member i of each group is at site i, and these one-way delays between the sites
    /// replace the drawn ones. Row i has the delays to the sites before it.
    pub site_delays_ms: Vec<Vec<u32>>,
    pub jitter_ms: u32,
    /// Cap per member, each way.
    pub bandwidth_mbit: Option<NonZeroU32>,
    /// The `bandwidth_mbit` in each relay's configuration, if it differs from the cap.
    declared_bandwidth_mbit: Option<NonZeroU32>,
    /// The length of the queue in front of each cap. The default is 500. The simulator ignores it.
    queue_ms: Option<u32>,
    /// The largest IP packet between relays, in bytes.
    mtu: Option<u16>,
    /// The share of datagrams that are lost, each way.
    loss_percent: f64,
    /// The number of consecutive datagrams that are lost together. The default is 1.
    loss_burst_count: Option<NonZeroU32>,
    /// The share of datagrams that are late, each way, so that others overtake them.
    reorder_percent: f64,
    /// Upper bound of the random time by which each of those is late.
    reorder_delay_ms: u32,
    /// Members with another link. The last entry that names a member applies.
    links: Vec<LinkOverride>,
    /// The wall clocks of each group's members are this far behind, exact, and this far ahead, in
    /// turn. Needs the `faketime` program.
    pub clock_skew_seconds: u32,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct LinkOverride {
    group: Scope,
    members: Vec<u8>,
    /// The cap of these members in every cascade, each way. They also declare it.
    bandwidth_mbit: NonZeroU32,
}

impl Network {
    /// Returns the bandwidth that the members outside `links` declare.
    pub fn get_declared_bandwidth_mbit(&self) -> NonZeroU32 {
        self.declared_bandwidth_mbit.or(self.bandwidth_mbit).unwrap_or(UNCAPPED_BANDWIDTH_MBIT)
    }

    /// Returns the declared bandwidth of the slowest member, if the scenario states any.
    pub fn find_min_declared_bandwidth_mbit(&self) -> Option<NonZeroU32> {
        let overrides = self.links.iter().map(|link| link.bandwidth_mbit);
        overrides.chain(self.declared_bandwidth_mbit.or(self.bandwidth_mbit)).min()
    }

    pub fn ensure_real_links(&self) -> Result<()> {
        ensure!(
            self.site_delays_ms.is_empty(),
            "site_delays_ms needs the simulator; use `qmix-lab simulate`"
        );
        Ok(())
    }

    pub fn build_link_spec(&self, topology: &Topology) -> LinkSpec {
        let member_links = self.links.iter().flat_map(|link| {
            let groups = 0..topology.groups_per_cascade;
            groups.filter(|&group| link.group.contains(group.into())).flat_map(|group| {
                let bandwidth_mbit = link.bandwidth_mbit;
                link.members.iter().map(move |&member| MemberLink { group, member, bandwidth_mbit })
            })
        });
        LinkSpec {
            delay_ms: self.delay_ms,
            jitter_ms: self.jitter_ms,
            bandwidth_mbit: self.bandwidth_mbit,
            queue_ms: self.queue_ms,
            mtu: self.mtu,
            loss_percent: self.loss_percent,
            loss_burst_count: self.loss_burst_count,
            reorder_percent: self.reorder_percent,
            reorder_delay_ms: self.reorder_delay_ms,
            member_links: member_links.collect(),
        }
    }

    pub(super) fn validate(&self, topology: &Topology) -> Result<()> {
        let Self { delay_ms, loss_percent, reorder_percent, reorder_delay_ms, .. } = self;
        ensure!(delay_ms.is_sorted(), "delay_ms {delay_ms:?} must ascend");
        let row_lengths = Vec::from_iter(self.site_delays_ms.iter().map(Vec::len));
        ensure!(
            row_lengths.is_empty() || row_lengths.iter().copied().eq(0..topology.group_size.into()),
            "the rows of site_delays_ms have the lengths {row_lengths:?}; expected 0 to group_size - 1"
        );
        ensure!(
            (0.0..100.0).contains(loss_percent),
            "loss_percent {loss_percent} must be at least 0 and below 100"
        );
        ensure!(
            (0.0..=100.0).contains(reorder_percent),
            "reorder_percent {reorder_percent} must be from 0 to 100"
        );
        ensure!(
            (*reorder_percent > 0.0) == (*reorder_delay_ms > 0),
            "reorder_percent {reorder_percent} and reorder_delay_ms {reorder_delay_ms} must both be \
             0 or both above 0"
        );
        if let Some(mtu) = self.mtu {
            ensure!(mtu >= MIN_MTU, "mtu {mtu} must be at least {MIN_MTU}");
        }
        self.links.iter().enumerate().try_for_each(|(index, link)| {
            link.validate(topology).with_context(|| format!("network.links[{index}] is invalid"))
        })
    }
}

impl LinkOverride {
    fn validate(&self, topology: &Topology) -> Result<()> {
        self.group.validate("group", topology.groups_per_cascade.into())?;
        let member = self.members.iter().max().context("members must name at least 1 member")?;
        let group_size = topology.group_size;
        ensure!(*member < group_size, "member {member} must be below group_size {group_size}");
        Ok(())
    }
}
