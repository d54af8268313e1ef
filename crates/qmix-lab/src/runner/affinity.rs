//! Separates the cores of groups and clients, for scenarios that set `cores_per_group`.

use std::ops::RangeBounds;

use anyhow::{Result, ensure};
use qmix::devnet::RelayId;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::scenario::Topology;

/// Restricts the calling thread, and the processes that it starts, to the core of `relay`.
pub fn pin_relay(topology: &Topology, relay: RelayId) -> Result<()> {
    let Some(count) = topology.cores_per_group.map(usize::from) else { return Ok(()) };
    let group_index = count_groups(topology, relay.cascade) + usize::from(relay.group);
    let index = group_index * count + usize::from(relay.member) % count;
    restrict_cores(index..=index)
}

/// Restricts the calling thread, and the threads that it starts, to the cores without relays.
pub fn pin_clients(topology: &Topology) -> Result<()> {
    let Some(count) = topology.cores_per_group.map(usize::from) else { return Ok(()) };
    restrict_cores(count_groups(topology, topology.cascades) * count..)
}

fn count_groups(topology: &Topology, cascade_count: u32) -> usize {
    cascade_count as usize * usize::from(topology.groups_per_cascade)
}

/// `indices` refer to the list of available cores.
fn restrict_cores(indices: impl RangeBounds<usize>) -> Result<()> {
    let (available, mut selected) = (sched_getaffinity(None)?, CpuSet::new());
    let cores = (0..CpuSet::MAX_CPU).filter(|&core| available.is_set(core)).enumerate();
    cores.filter(|(index, _)| indices.contains(index)).for_each(|(_, core)| selected.set(core));
    ensure!(
        selected.count() > 0,
        "the {} available cores are too few for cores_per_group and one core for the clients",
        available.count()
    );
    Ok(sched_setaffinity(None, &selected)?)
}
