//! Chooses which holders compute each layer, and who sends them its input.

use std::collections::BTreeMap;

use crate::committee::Committee;
use crate::ids::{MemberIndex, MemberSet};

/// Relative costs of one copy of a batch on the network, of one member peeling one layer, and of
/// one round of attestations.
const TRANSFER_COST: usize = 12;
const LAYER_COST: usize = 2;
const STOP_COST: usize = 5;
/// Duration of a transfer, in layers.
const TRANSFER_DURATION: usize = 6;
/// Copies of a batch, in twelfths, above which a member is spared as a source.
const MAX_SOURCE_LOAD: usize = 34;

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

/// Picks the workers that finish each step first, unless they already send too much.
fn choose_senders(committee: &Committee, workers: &[MemberSet]) -> BTreeMap<usize, MemberSet> {
    let last_workers = workers[workers.len() - 1];
    let mut stops = BTreeMap::from([(workers.len(), last_workers)]);
    let mut finish_times = [0; 8];
    let mut loads = [0; 8];
    for member in last_workers.iter() {
        loads[member.index()] = 12 * committee.member_count() / last_workers.len();
    }
    for step in 1..workers.len() {
        let previous = workers[step - 1];
        previous.iter().for_each(|member| finish_times[member.index()] += 1);
        let joiners = workers[step].difference(previous);
        if joiners.is_empty() {
            continue;
        }
        let options = (1..=previous.0).map(MemberSet).filter(|s| s.difference(previous).is_empty());
        let evaluate = |senders: MemberSet| {
            let share = 12 * joiners.len() / senders.len();
            let maximum = |values: &[usize; 8]| senders.iter().map(|m| values[m.index()]).max();
            let load = maximum(&loads).unwrap_or(0) + share;
            let finish_time = maximum(&finish_times).unwrap_or(0);
            (load.saturating_sub(MAX_SOURCE_LOAD), finish_time + share / 4, finish_time, senders)
        };
        let (_, _, finish_time, senders) =
            options.map(evaluate).min().expect("a layer has workers");
        senders.iter().for_each(|m| loads[m.index()] += 12 * joiners.len() / senders.len());
        joiners.iter().for_each(|m| finish_times[m.index()] = finish_time + TRANSFER_DURATION);
        stops.insert(step, senders);
    }
    stops
}
