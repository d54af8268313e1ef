//! Chooses which holders compute each layer, and who sends them its input.

use std::collections::BTreeMap;

use crate::committee::Committee;
use crate::ids::{MemberIndex, MemberSet};

/// Relative costs of one copy of a batch on the network, of one member peeling one layer, and of
/// one round of attestations.
const TRANSFER_COST: usize = 12;
const LAYER_COST: usize = 2;
const STOP_COST: usize = 5;
/// Loads are in twelfths of a copy of the batch.
const COPY_LOAD: usize = 12;
/// Loads above which a member, or the link between two members, is spared.
const MAX_MEMBER_LOAD: usize = 32;
const MAX_LINK_LOAD: usize = 6;
/// The time that a link's delay and one twelfth of a copy take, in layers.
const DELAY_DURATION: usize = 8;
const LOAD_DURATION: usize = 6;

/// The assignment of layers to members. Step `s` is the batch after `s` layers.
///
/// Each layer gets at least f+1 holders; the others are on standby.
#[derive(Debug, PartialEq, Eq)]
pub struct Plan {
    /// The members that compute each layer.
    workers: Vec<MemberSet>,
    /// For each step that a member joins at, and for the output: the members that send it.
    stops: BTreeMap<usize, MemberSet>,
}

impl Plan {
    /// Minimizes the cost over all assignments that avoid `excluded`, which has at most f members.
    pub fn new(committee: &Committee, excluded: MemberSet) -> Self {
        let mut paths: Vec<(usize, Vec<MemberSet>)> = vec![(0, Vec::new())];
        for layer in 0..committee.layout.layer_count() {
            let holders = committee.get_holders(layer).difference(excluded);
            let options = (0..=holders.0).map(MemberSet).filter(|workers| {
                workers.difference(holders).is_empty() && workers.len() > committee.fault_count()
            });
            let extend = |workers: MemberSet| {
                let costs = paths.iter().map(|(cost, path)| {
                    let joiner_count =
                        path.last().map_or(0, |&last| workers.difference(last).len());
                    (cost + joiner_count * TRANSFER_COST + joiner_count.min(1) * STOP_COST, path)
                });
                let (cost, path) = costs.min()?;
                Some((cost + workers.len() * LAYER_COST, [path.as_slice(), &[workers]].concat()))
            };
            paths = options.filter_map(extend).collect();
        }
        let (_, workers) = paths.into_iter().min().expect("every layer keeps f+1 holders");
        Self { stops: choose_senders(committee, &workers), workers }
    }

    pub fn get_workers(&self, layer: usize) -> MemberSet {
        self.workers[layer]
    }

    /// Returns the steps that are sorted, hashed and attested, in ascending order.
    pub fn iter_stops(&self) -> impl Iterator<Item = usize> {
        self.stops.keys().copied()
    }

    /// Returns the members from which to fetch `step`, which is above 0.
    pub fn get_senders(&self, step: usize) -> MemberSet {
        self.stops.get(&step).copied().unwrap_or(self.workers[step - 1])
    }

    /// Returns the step at which `member` joins the run of layers that leads to `step`.
    pub fn get_run_start(&self, member: MemberIndex, step: usize) -> usize {
        let last_gap = self.workers[..step].iter().rposition(|workers| !workers.contains(member));
        last_gap.map_or(0, |layer| layer + 1)
    }
}

/// Picks the senders that complete each transfer first, unless they or their links are overloaded.
fn choose_senders(committee: &Committee, workers: &[MemberSet]) -> BTreeMap<usize, MemberSet> {
    let last_workers = workers[workers.len() - 1];
    let mut stops = BTreeMap::from([(workers.len(), last_workers)]);
    let mut finish_times = [0; 8];
    let mut member_loads = [0; 8];
    let mut link_loads = [[0; 8]; 8];
    for member in last_workers.iter() {
        member_loads[member.index()] = COPY_LOAD * committee.member_count() / last_workers.len();
    }
    for step in 1..workers.len() {
        let previous = workers[step - 1];
        previous.iter().for_each(|member| finish_times[member.index()] += 1);
        let joiners = workers[step].difference(previous);
        if joiners.is_empty() {
            continue;
        }
        let list_links = |senders: MemberSet| {
            senders
                .iter()
                .flat_map(move |from| joiners.iter().map(move |to| (from.index(), to.index())))
        };
        let evaluate = |senders: MemberSet| {
            let share = COPY_LOAD / senders.len();
            let (mut overload, mut start_time) = (0, 0);
            for (from, to) in list_links(senders) {
                let member_load = member_loads[from] + share * joiners.len();
                overload = overload
                    .max(member_load.saturating_sub(MAX_MEMBER_LOAD))
                    .max(4 * (link_loads[from][to] + share).saturating_sub(MAX_LINK_LOAD));
                start_time = start_time.max(finish_times[from]);
            }
            (overload, start_time + DELAY_DURATION + share * LOAD_DURATION, senders)
        };
        let options = (1..=previous.0).map(MemberSet).filter(|s| s.difference(previous).is_empty());
        let (_, finish_time, senders) = options.map(evaluate).min().expect("a layer has workers");
        for (from, to) in list_links(senders) {
            member_loads[from] += COPY_LOAD / senders.len();
            link_loads[from][to] += COPY_LOAD / senders.len();
            finish_times[to] = finish_time;
        }
        stops.insert(step, senders);
    }
    stops
}
