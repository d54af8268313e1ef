//! Resolves the member selectors of faults.

use std::collections::BTreeMap;
use std::sync::Mutex;

use qmix::devnet::RelayId;
use qmix_protocol::{MemberIndex, MemberSet};
use rand::seq::IteratorRandom;

use crate::scenario::{Fault, FaultKind, MemberSelector, Scenario};
use crate::workload::derive_rng;

/// The age of the disk that a rollback restores.
const ROLLBACK_SECONDS: f64 = 20.0;
/// Bound on the time that a fault waits for its member to become the leader.
const MAX_LEADER_WAIT_SECONDS: f64 = 20.0;

/// Where one machine sees a whole group, `"leader"` is the leader when the fault starts. Elsewhere,
/// and for a rollback, the seed chooses the member and the fault waits until that member leads.
pub struct FaultPlan {
    scenario: Scenario,
    observes_all_members: bool,
    /// Keyed by (cascade, group).
    groups: Mutex<BTreeMap<(u32, u8), GroupPlan>>,
}

#[derive(Default)]
struct GroupPlan {
    /// The highest open batch that a member reported, with its leader.
    leader: (u64, MemberIndex),
    /// Keyed by the fault's index.
    targets: BTreeMap<usize, Targets>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Targets {
    pub members: MemberSet,
    /// The members on which the fault starts only once they lead.
    pub awaited_leaders: MemberSet,
}

/// Returns the time at which the members of `fault` must be known.
pub fn get_preparation_seconds(fault: &Fault) -> f64 {
    match fault.kind {
        FaultKind::Rollback => (fault.at_seconds - ROLLBACK_SECONDS).max(0.0),
        _ => fault.at_seconds,
    }
}

/// Returns the time at which `fault` starts on an awaited leader that has not led yet.
pub fn get_latest_start_seconds(fault: &Fault) -> f64 {
    let half_duration = fault.duration_seconds.unwrap_or(f64::INFINITY) / 2.0;
    fault.at_seconds + half_duration.min(MAX_LEADER_WAIT_SECONDS)
}

impl FaultPlan {
    pub fn new(scenario: &Scenario, observes_all_members: bool) -> Self {
        Self { scenario: scenario.clone(), observes_all_members, groups: Mutex::default() }
    }

    fn update_group<T>(&self, relay: RelayId, update: impl FnOnce(&mut GroupPlan) -> T) -> T {
        let mut groups = self.groups.lock().expect("no code panics while holding the plan's lock");
        update(groups.entry((relay.cascade, relay.group)).or_default())
    }

    pub fn observe_leader(&self, relay: RelayId, open_batch: u64, leader: MemberIndex) {
        self.update_group(relay, |group| {
            if open_batch >= group.leader.0 {
                group.leader = (open_batch, leader);
            }
        });
    }

    /// Returns the targets of a fault in the group of `relay`. The first call fixes them, and those
    /// of every fault that is prepared no later, so the order of calls does not matter.
    pub fn resolve_targets(&self, relay: RelayId, fault_index: usize) -> Targets {
        let faults = &self.scenario.faults;
        let time = get_preparation_seconds(&faults[fault_index]);
        let mut due_faults: Vec<_> = (faults.iter().enumerate())
            .filter(|(_, fault)| fault.applies_to(relay.cascade, relay.group))
            .map(|(index, fault)| (get_preparation_seconds(fault), index))
            .filter(|&(preparation_time, _)| preparation_time <= time)
            .collect();
        due_faults.sort_by(|a, b| a.0.total_cmp(&b.0));
        self.update_group(relay, |group| {
            for (_, index) in due_faults {
                if !group.targets.contains_key(&index) {
                    group.targets.insert(index, self.choose_targets(relay, index, group));
                }
            }
            group.targets.get(&fault_index).copied().unwrap_or_default()
        })
    }

    fn choose_targets(&self, relay: RelayId, fault_index: usize, group: &GroupPlan) -> Targets {
        let Scenario { faults, topology, seed, .. } = &self.scenario;
        let fault = &faults[fault_index];
        let get_named_members = |fault: &Fault| {
            let selectors = fault.iter_selectors(topology, relay.cascade, relay.group);
            MemberSet::from_iter(selectors.filter_map(|selector| match selector {
                MemberSelector::Index(index) => Some(MemberIndex(index)),
                _ => None,
            }))
        };
        let mut unavailable = MemberSet::EMPTY;
        for (index, other) in faults.iter().enumerate() {
            if other.applies_to(relay.cascade, relay.group)
                && other.at_seconds < fault.get_end_seconds()
                && fault.at_seconds < other.get_end_seconds()
            {
                let resolved = group.targets.get(&index).map(|targets| targets.members);
                unavailable = unavailable.union(resolved.unwrap_or(get_named_members(other)));
            }
        }
        let mut rng =
            derive_rng(*seed, &format!("fault {fault_index} {} {}", relay.cascade, relay.group));
        let is_leader_known = self.observes_all_members && fault.kind != FaultKind::Rollback;
        // Members 0 to 2f lead in turn until one of them is suspended.
        let rotation_size = topology.quorum_size() as u8;
        let first_leader = match is_leader_known {
            true => group.leader.1.0,
            false => (0..rotation_size).choose(&mut rng).unwrap_or(0),
        };
        let later_leaders =
            (1..=rotation_size).map(|offset| (first_leader + offset) % rotation_size);
        let leaders = [first_leader].into_iter().chain(later_leaders).map(MemberIndex);

        let mut targets = Targets { members: get_named_members(fault), ..Targets::default() };
        let mut selectors = fault.members.clone();
        selectors.sort();
        for selector in selectors {
            let available = MemberSet::all(topology.group_size.into())
                .difference(unavailable.union(targets.members));
            let member = match selector {
                MemberSelector::Index(_) | MemberSelector::Site(_) => None,
                MemberSelector::Leader => leaders
                    .clone()
                    .chain(available.iter())
                    .find(|&member| available.contains(member)),
                MemberSelector::Random => available.iter().choose(&mut rng),
            };
            if let Some(member) = member {
                targets.members.insert(member);
                if selector == MemberSelector::Leader && !is_leader_known {
                    targets.awaited_leaders.insert(member);
                }
            }
        }
        targets
    }

    /// Returns the members of the group of `relay` that have a Byzantine fault at `time`.
    pub fn list_colluders(&self, relay: RelayId, time: f64) -> MemberSet {
        let faults = self.scenario.faults.iter().enumerate();
        faults
            .filter(|(_, fault)| fault.kind.is_byzantine() && fault.is_active(time))
            .map(|(index, _)| self.resolve_targets(relay, index).members)
            .fold(MemberSet::EMPTY, MemberSet::union)
    }
}
