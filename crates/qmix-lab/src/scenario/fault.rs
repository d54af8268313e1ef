//! The `[[faults]]` tables of a scenario.

use std::num::NonZeroU32;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::{Scenario, Topology};

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub at_seconds: f64,
    /// `None` lasts until the run ends.
    pub duration_seconds: Option<f64>,
    pub cascade: Scope,
    pub group: Scope,
    pub members: Vec<MemberSelector>,
    pub kind: FaultKind,
    /// The rate of a `slow_downlink`.
    pub bandwidth_mbit: Option<NonZeroU32>,
    /// The share of every 100 ms for which a `slow_processor` runs.
    pub cpu_percent: Option<f64>,
    /// The time that each sync of a `slow_disk` takes.
    pub sync_ms: Option<NonZeroU32>,
    /// On several machines, the operator performs this `kill`, for example by a power loss, and
    /// restarts the members' machines with `--resume` before the fault ends.
    #[serde(default, rename = "external")]
    pub is_external: bool,
}

/// The cascades or groups that a fault affects.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "toml::Value")]
pub enum Scope {
    All,
    Indexes(Vec<u32>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(try_from = "toml::Value")]
pub enum MemberSelector {
    Index(u8),
    /// `"site:N"`: the member that runs at the relay site with index N, in the order of the sites' names.
    Site(u8),
    /// The member due to lead the next batch, or the next leader if that one is faulty already.
    Leader,
    /// Any member that is not faulty yet.
    Random,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    /// SIGKILL, then a restart on the same disk.
    Kill,
    /// SIGKILL, then a restart on an empty disk.
    Wipe,
    /// SIGKILL, then a restart on the disk of 20 s before the fault.
    Rollback,
    /// SIGKILL, then a restart with an incomplete record at the end of the log.
    TornLog,
    Pause,
    Partition,
    /// The member receives messages, but those that it sends are lost.
    PartitionOutbound,
    /// The member sends messages, but receives none.
    PartitionInbound,
    /// The member receives no faster than `bandwidth_mbit`, whatever its descriptor states.
    SlowDownlink,
    /// SIGSTOP and SIGCONT, so that the member runs for `cpu_percent` of every 100 ms.
    SlowProcessor,
    /// Each sync takes `sync_ms`.
    SlowDisk,
    DiskFull,
    SlowLeader,
    FalseTimeout,
    FeignSlow,
    FeignFast,
    Equivocate,
    Censor,
    Tamper,
    Withhold,
    BreakJoins,
    Silent,
    Stall,
    Replay,
    Flood,
    CorruptMailbox,
    OmitHeartbeats,
}

impl FaultKind {
    pub fn kills_process(self) -> bool {
        matches!(self, Self::Kill | Self::Wipe | Self::Rollback | Self::TornLog)
    }

    /// Whether the member is honest and reachable, but has slow hardware.
    pub fn slows_member(self) -> bool {
        matches!(self, Self::SlowDownlink | Self::SlowProcessor | Self::SlowDisk)
    }

    /// Whether the member deviates from the protocol, so that its records prove nothing.
    pub fn is_byzantine(self) -> bool {
        self >= Self::SlowLeader
    }

    /// Whether the member makes false statements about a batch, which outlast the fault.
    pub fn sends_wrong_data(self) -> bool {
        matches!(self, Self::Equivocate | Self::Tamper | Self::BreakJoins)
    }
}

impl Scope {
    pub fn contains(&self, index: u32) -> bool {
        match self {
            Self::All => true,
            Self::Indexes(indexes) => indexes.contains(&index),
        }
    }

    /// Checks that every index of the key `name` is below `count`.
    pub(super) fn validate(&self, name: &str, count: u32) -> Result<()> {
        if let Self::Indexes(indexes) = self
            && let Some(&index) = indexes.iter().max()
        {
            ensure!(index < count, "{name} {index} must be below {count}");
        }
        Ok(())
    }
}

impl TryFrom<toml::Value> for Scope {
    type Error = String;

    fn try_from(value: toml::Value) -> Result<Self, String> {
        if value.as_str() == Some("all") {
            return Ok(Self::All);
        }
        let items = value.as_array().map_or(std::slice::from_ref(&value), Vec::as_slice);
        let indexes: Option<_> =
            items.iter().map(|item| item.as_integer()?.try_into().ok()).collect();
        (indexes.map(Self::Indexes))
            .ok_or_else(|| format!("{value} is not an index, a list of indexes or \"all\""))
    }
}

impl TryFrom<toml::Value> for MemberSelector {
    type Error = String;

    fn try_from(value: toml::Value) -> Result<Self, String> {
        if let Some(site) = value.as_str().and_then(|text| text.strip_prefix("site:")?.parse().ok())
        {
            return Ok(Self::Site(site));
        }
        match (value.as_str(), value.as_integer().map(u8::try_from)) {
            (Some("leader"), _) => Ok(Self::Leader),
            (Some("random"), _) => Ok(Self::Random),
            (_, Some(Ok(index))) => Ok(Self::Index(index)),
            _ => {
                Err(format!("member {value} is not an index, \"site:N\", \"leader\" or \"random\""))
            }
        }
    }
}

impl Fault {
    /// Returns infinity for a fault without a duration.
    pub fn get_end_seconds(&self) -> f64 {
        self.at_seconds + self.duration_seconds.unwrap_or(f64::INFINITY)
    }

    pub fn is_active(&self, time: f64) -> bool {
        (self.at_seconds..self.get_end_seconds()).contains(&time)
    }

    /// Whether the fault is active at some time from `start_time` to `end_time`, inclusive.
    pub fn overlaps(&self, start_time: f64, end_time: f64) -> bool {
        self.at_seconds <= end_time && start_time < self.get_end_seconds()
    }

    pub fn applies_to(&self, cascade: u32, group: u8) -> bool {
        self.cascade.contains(cascade) && self.group.contains(group.into())
    }

    /// Iterates over `members`, with each site replaced by the index of the group's member there.
    pub fn iter_selectors(
        &self,
        topology: &Topology,
        cascade: u32,
        group: u8,
    ) -> impl Iterator<Item = MemberSelector> {
        let size = usize::from(topology.group_size);
        let first_site = topology.get_site_offset(cascade, group) % size;
        self.members.iter().map(move |&selector| match selector {
            MemberSelector::Site(site) => {
                MemberSelector::Index(((usize::from(site) + size - first_site) % size) as u8)
            }
            _ => selector,
        })
    }

    pub(super) fn validate(&self, scenario: &Scenario) -> Result<()> {
        let topology = scenario.topology;
        ensure!(
            (0.0..scenario.duration_seconds).contains(&self.at_seconds),
            "at_seconds {} must be at least 0 and below the scenario's duration_seconds {}",
            self.at_seconds,
            scenario.duration_seconds
        );
        if let Some(duration) = self.duration_seconds {
            ensure!(duration > 0.0, "duration_seconds {duration} must be above 0");
        }
        ensure!(
            !self.is_external || self.kind == FaultKind::Kill && self.duration_seconds.is_some(),
            "external needs kind \"kill\" and duration_seconds"
        );
        for (kind, name, key, is_set) in [
            (
                FaultKind::SlowDownlink,
                "slow_downlink",
                "bandwidth_mbit",
                self.bandwidth_mbit.is_some(),
            ),
            (FaultKind::SlowProcessor, "slow_processor", "cpu_percent", self.cpu_percent.is_some()),
            (FaultKind::SlowDisk, "slow_disk", "sync_ms", self.sync_ms.is_some()),
        ] {
            ensure!(
                is_set == (self.kind == kind),
                "kind \"{name}\" needs {key}, and no other kind takes it"
            );
        }
        if let Some(percent) = self.cpu_percent {
            ensure!(
                percent > 0.0 && percent <= 100.0,
                "cpu_percent {percent} must be above 0 and at most 100"
            );
        }
        self.cascade.validate("cascade", topology.cascades)?;
        self.group.validate("group", topology.groups_per_cascade.into())?;
        let group_size = topology.group_size;
        ensure!(
            (1..=group_size.into()).contains(&self.members.len()),
            "members has {} entries and must have 1 to {group_size}",
            self.members.len()
        );
        for selector in &self.members {
            if let MemberSelector::Index(index) | MemberSelector::Site(index) = *selector {
                ensure!(index < group_size, "member {index} must be below group_size {group_size}");
            }
        }
        Ok(())
    }
}
