//! Starts and ends the faults of a scenario.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::time::Duration;

use anyhow::{Result, ensure};
use qmix_protocol::Input;
use strum::VariantArray;

use super::{STEP_INTERVAL, get_end_time, to_relay, to_time};
use crate::byzantine;
use crate::runner::fault_plan::{FaultPlan, get_preparation_seconds};
use crate::runner::record::Record;
use crate::scenario::{FaultKind, Scenario};
use crate::simulator::class::Class;
use crate::simulator::node::NodeIndex;
use crate::simulator::plan::{Effect, Fault, Filter, Role};
use crate::simulator::world::{Event, World};

pub struct Faults<'a> {
    scenario: &'a Scenario,
    plan: FaultPlan,
    /// By node and fault index, with the node's action count at the start.
    active: BTreeMap<(NodeIndex, usize), u64>,
}

/// Returns whether a batch that is open at `time` may have met more than f faulty members of `group`,
/// although they were not faulty at once.
pub fn has_excess_byzantine_members(scenario: &Scenario, group: u8, time: f64) -> bool {
    let lifetime = time - scenario.expectations.max_delivery_seconds..time.next_up();
    scenario.find_excess_time(0, group, lifetime).is_some()
}

fn set_processor_share(world: &mut World, node: NodeIndex, share: f64) {
    world.nodes[node].processor_share = share;
    world.hardware.iter_mut().for_each(|hardware| hardware.processors[node].share = share);
}

impl<'a> Faults<'a> {
    pub fn new(scenario: &'a Scenario) -> Result<Self> {
        ensure!(
            scenario.faults.iter().all(|fault| fault.kind != FaultKind::CorruptMailbox),
            "kind corrupt_mailbox needs the bucket store, which the simulator does not run"
        );
        ensure!(
            scenario.traffic.open_pages.is_empty(),
            "open_pages needs real clients; use `qmix-lab run`"
        );
        Ok(Self { scenario, plan: FaultPlan::new(scenario, true), active: BTreeMap::new() })
    }

    pub fn iter_kinds(&self, node: NodeIndex) -> impl Iterator<Item = FaultKind> {
        let keys = self.active.keys().filter(move |key| key.0 == node);
        keys.map(|&(_, index)| self.scenario.faults[index].kind)
    }

    pub fn is_byzantine(&self, node: NodeIndex) -> bool {
        self.iter_kinds(node).any(FaultKind::is_byzantine)
    }

    fn resolve_nodes(&self, world: &World, fault_index: usize) -> Vec<NodeIndex> {
        for node in &world.nodes {
            if let Some(status) = node.get_status(world.now) {
                self.plan.observe_leader(to_relay(node.peer), status.open_batch.0, status.leader);
            }
        }
        let is_target = |&node: &NodeIndex| {
            let peer = world.nodes[node].peer;
            self.plan.resolve_targets(to_relay(peer), fault_index).members.contains(peer.member)
        };
        (0..world.nodes.len()).filter(is_target).collect()
    }

    /// Handles what has become due in the last [`STEP_INTERVAL`].
    pub fn poll(&mut self, world: &mut World, records: &mut Vec<Record>) -> Result<()> {
        let (faults, now) = (&self.scenario.faults, world.now);
        let is_due = |seconds: f64| {
            seconds.is_finite()
                && (to_time(seconds)..to_time(seconds) + STEP_INTERVAL).contains(&now)
        };
        self.end_faults(world, records, |index| is_due(faults[index].get_end_seconds()));
        for (index, fault) in faults.iter().enumerate() {
            if fault.kind == FaultKind::Rollback && is_due(get_preparation_seconds(fault)) {
                for node in self.resolve_nodes(world, index) {
                    world.apply_fault(Fault::Snapshot(world.nodes[node].peer))?;
                }
            }
            if is_due(fault.at_seconds) {
                for node in self.resolve_nodes(world, index) {
                    let relay = to_relay(world.nodes[node].peer);
                    records.push(Record::FaultStarted { fault: index, relay });
                    self.start_fault(world, node, index)?;
                }
            }
        }
        Ok(())
    }

    pub fn finish(&mut self, world: &mut World, records: &mut Vec<Record>) {
        self.end_faults(world, records, |_| true);
    }

    fn start_fault(
        &mut self,
        world: &mut World,
        node_index: NodeIndex,
        index: usize,
    ) -> Result<()> {
        let (fault, node) = (&self.scenario.faults[index], &mut world.nodes[node_index]);
        let (peer, kind) = (node.peer, fault.kind);
        self.active.insert((node_index, index), node.controller.get_action_count(kind));
        let end = (fault.duration_seconds)
            .map_or(get_end_time(self.scenario), |_| to_time(fault.get_end_seconds()));
        let colluders = self.plan.list_colluders(to_relay(peer), fault.at_seconds);
        match kind {
            FaultKind::Kill | FaultKind::TornLog => world.apply_fault(Fault::Stop(peer))?,
            FaultKind::Wipe | FaultKind::Rollback => {
                node.snapshot.take_if(|_| kind == FaultKind::Wipe);
                node.role.get_or_insert(Role::Stale);
                world.apply_fault(Fault::Stop(peer))?;
                world.apply_fault(Fault::Rollback { peer, downtime: Duration::ZERO })?;
            }
            FaultKind::Pause => node.pause_end = end,
            FaultKind::SlowDownlink => (world.hardware.iter_mut())
                .for_each(|hardware| hardware.override_downlink(node_index, fault.bandwidth_mbit)),
            FaultKind::SlowProcessor => {
                set_processor_share(world, node_index, fault.cpu_percent.unwrap_or(100.0) / 100.0)
            }
            FaultKind::SlowDisk => {
                node.sync_duration =
                    Duration::from_millis(fault.sync_ms.map_or(0, u32::from).into())
            }
            FaultKind::DiskFull => {
                node.full_disk_end = end;
                world.push_input(node_index, Input::DiskLow(true));
            }
            FaultKind::Partition | FaultKind::PartitionOutbound | FaultKind::PartitionInbound => {
                node.partition_end = node.partition_end.max(end);
                let get_all = || world.plan.iter_peers().collect();
                for (senders, receivers, exempt_kind) in [
                    ([peer].into(), get_all(), FaultKind::PartitionInbound),
                    (get_all(), [peer].into(), FaultKind::PartitionOutbound),
                ] {
                    let (classes, effect) = (Class::VARIANTS.to_vec(), Effect::Partition);
                    let filter = Filter { senders, receivers, classes, effect, end };
                    world.network.filters.extend((kind != exempt_kind).then_some(filter));
                }
            }
            _ => {
                node.role = Some(Role::Attacker);
                let target_address = Ipv4Addr::LOCALHOST.into();
                node.controller.start(kind, byzantine::Plan { colluders, target_address });
            }
        }
        if colluders.len() > self.scenario.topology.fault_count()
            || has_excess_byzantine_members(self.scenario, peer.group.0, fault.at_seconds)
        {
            // Any member may now trust a false step, so only the group's results are checked.
            let members = world.nodes.iter_mut().filter(|node| node.peer.group == peer.group);
            members.for_each(|node| node.role = Some(Role::Attacker));
        }
        Ok(())
    }

    fn end_faults(
        &mut self,
        world: &mut World,
        records: &mut Vec<Record>,
        has_ended: impl Fn(usize) -> bool,
    ) {
        for ((node_index, index), first_count) in
            self.active.extract_if(.., |key, _| has_ended(key.1))
        {
            let (kind, node) = (self.scenario.faults[index].kind, &mut world.nodes[node_index]);
            let count = node.controller.get_action_count(kind) - first_count
                + u64::from(!kind.is_byzantine());
            records.push(Record::FaultActions { fault: index, count });
            node.controller.stop(kind);
            if kind.kills_process() {
                node.is_stopped = false;
                world.schedule_event(world.now, Event::Start(node_index));
            } else if kind == FaultKind::DiskFull {
                world.push_input(node_index, Input::DiskLow(false));
            } else if kind == FaultKind::SlowProcessor {
                set_processor_share(world, node_index, 1.0);
            } else if kind == FaultKind::SlowDisk {
                node.sync_duration = Duration::ZERO;
            } else if kind == FaultKind::SlowDownlink {
                world.hardware.iter_mut().for_each(|item| item.override_downlink(node_index, None));
            } else if kind == FaultKind::Flood {
                // These send queues are unbounded, so their junk would prolong the fault. The
                // attack's wrapper reports the loss to the member.
                world.hardware.iter_mut().for_each(|item| item.links.clear_node(node_index));
            }
        }
    }
}
