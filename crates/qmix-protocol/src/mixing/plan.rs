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
/// The time that a link's delay, each further sender and one twelfth of a copy take, in layers.
const DELAY_DURATION: usize = 16;
const SENDER_DURATION: usize = 2;
const LOAD_DURATION: usize = 5;
/// Relative costs of a transfer's finish time, and of the squared load of a member and of a link.
const TIME_COST: usize = 8;
const MEMBER_LOAD_COST: usize = 1;
const LINK_LOAD_COST: usize = 5;
/// Without f members, wider striping no longer relieves the busiest link, and only adds delay.
const DEGRADED_LINK_LOAD_COST: usize = 2;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PlanOptions {
    /// The members, at most f, that get no layers to compute.
    pub excluded: MemberSet,
    /// Each layer gets at least f+2 workers, which requires fewer than f excluded members.
    pub has_spare_workers: bool,
}

/// The assignment of layers to members. Step `s` is the batch after `s` layers.
///
/// Each layer gets at least f+1 holders; the others are on standby.
#[derive(Debug, PartialEq, Eq)]
pub struct Plan {
    /// The members that compute each layer.
    workers: Vec<MemberSet>,
    stops: Stops,
}

/// The output and each step that members join at, with the senders for each of those members.
type Stops = BTreeMap<usize, BTreeMap<MemberIndex, MemberSet>>;

impl Plan {
    /// Minimizes the cost over all assignments that satisfy `options`.
    pub fn new(committee: &Committee, options: PlanOptions) -> Self {
        let PlanOptions { excluded, has_spare_workers } = options;
        let min_worker_count = committee.fault_count() + 1 + usize::from(has_spare_workers);
        let mut paths: Vec<(usize, Vec<MemberSet>)> = vec![(0, Vec::new())];
        for layer in 0..committee.layout.layer_count() {
            let holders = committee.get_holders(layer).difference(excluded);
            let options =
                holders.iter_subsets().filter(|workers| workers.len() >= min_worker_count);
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
        let is_degraded = excluded.len() == committee.fault_count();
        let link_load_cost = if is_degraded { DEGRADED_LINK_LOAD_COST } else { LINK_LOAD_COST };
        Self { stops: choose_senders(committee, &workers, link_load_cost), workers }
    }

    pub fn get_workers(&self, layer: usize) -> MemberSet {
        self.workers[layer]
    }

    /// Returns the steps that are sorted, hashed and attested, in ascending order.
    pub fn iter_stops(&self) -> impl Iterator<Item = usize> {
        self.stops.keys().copied()
    }

    /// Returns whether `member` fetches `step`, which is above 0. Only an exit fetches its output.
    pub fn is_receiver(&self, step: usize, member: MemberIndex) -> bool {
        !self.workers[step - 1].contains(member)
            && self.workers.get(step).is_none_or(|workers| workers.contains(member))
    }

    /// Returns the members from which `receiver` fetches `step`, which is above 0.
    pub fn get_senders(&self, step: usize, receiver: MemberIndex) -> MemberSet {
        let senders = self.stops.get(&step).and_then(|joiners| joiners.get(&receiver));
        senders.copied().unwrap_or(self.workers[step - 1])
    }

    /// Returns the step at which `member` joins the run of layers that leads to `step`.
    pub fn get_run_start(&self, member: MemberIndex, step: usize) -> usize {
        let last_gap = self.workers[..step].iter().rposition(|workers| !workers.contains(member));
        last_gap.map_or(0, |layer| layer + 1)
    }
}

/// Picks the senders of each transfer in turn. Striping spreads the load, but the transfer then
/// waits for the last of its senders, which may have only just joined.
fn choose_senders(committee: &Committee, workers: &[MemberSet], link_load_cost: usize) -> Stops {
    let last_workers = workers[workers.len() - 1];
    let mut stops = Stops::from([(workers.len(), BTreeMap::new())]);
    let mut finish_times = [0; 8];
    let mut member_loads = [0; 8];
    let mut link_loads = [[0; 8]; 8];
    for member in last_workers.iter() {
        member_loads[member.index()] = COPY_LOAD * committee.member_count() / last_workers.len();
    }
    for step in 1..workers.len() {
        let previous = workers[step - 1];
        previous.iter().for_each(|member| finish_times[member.index()] += 1);
        for joiner in workers[step].difference(previous).iter() {
            let link_loads = &mut link_loads[joiner.index()];
            let evaluate = |senders: MemberSet| {
                let share = COPY_LOAD / senders.len();
                let get_square_increase = |load: usize| share * (2 * load + share);
                let (mut load_cost, mut start_time) = (0, 0);
                for from in senders.iter().map(MemberIndex::index) {
                    load_cost += MEMBER_LOAD_COST * get_square_increase(member_loads[from])
                        + link_load_cost * get_square_increase(link_loads[from]);
                    start_time = start_time.max(finish_times[from]);
                }
                let delay = DELAY_DURATION + (senders.len() - 1) * SENDER_DURATION;
                let finish_time = start_time + delay + share * LOAD_DURATION;
                (TIME_COST * finish_time + load_cost, finish_time, senders)
            };
            let options = previous.iter_subsets().map(evaluate);
            let (_, finish_time, senders) = options.min().expect("a layer has workers");
            for from in senders.iter().map(MemberIndex::index) {
                member_loads[from] += COPY_LOAD / senders.len();
                link_loads[from] += COPY_LOAD / senders.len();
            }
            finish_times[joiner.index()] = finish_time;
            stops.entry(step).or_default().insert(joiner, senders);
        }
    }
    stops
}
