//! Fluid models of cascades, sources and open pages.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use qmix_protocol::api::AdmissionLoad;
use qmix_protocol::directory::{CascadeState, Parameters};
use qmix_protocol::open_set::{CascadeLoad, OpenSet, OpenSetView, Service};
use qmix_protocol::{CascadeId, Time};
use rand::Rng;

use crate::world::{GROUP_SIZE, Node};

/// The derived rate of a cascade on links of 400 Mbit/s.
pub const CASCADE_RATE: f64 = 942.0;
const DEACTIVATION_SECONDS: Range<f64> = 9.0..13.0;
/// The time constant of a member's measured rates.
const AVERAGING_SECONDS: f64 = 3.0;
/// A refused source draws again after this many steps.
const RETRY_STEP_COUNT: usize = 10;
/// A refused source asks this many gateways.
const REFUSAL_MULTIPLE: f64 = 3.0;

#[derive(Debug)]
pub struct CascadeModel {
    /// The stage that the entry group has decided.
    pub is_active: bool,
    /// f+1 honest members offer an epoch to sources.
    pub is_accepting: bool,
    /// A later group has lost its quorum, and the entry members know it.
    pub has_outage: bool,
    pub admitted_rate: f64,
    /// From the votes of a quorum to the decided batch. Two stalling leaders cause the upper bound.
    pub activation_seconds: Range<f64>,
    pub activation_count: usize,
    /// The fraction of all draws that the cascade got in the last step.
    pub share: f64,
    /// Each member's vote, if it has held a current set.
    votes: [Option<bool>; GROUP_SIZE],
    transition_time: Option<Time>,
    accepted_rate: f64,
    refused_rate: f64,
}

impl CascadeModel {
    pub fn new(is_active: bool) -> Self {
        Self {
            is_active,
            is_accepting: false,
            has_outage: false,
            admitted_rate: CASCADE_RATE,
            activation_seconds: 2.0..4.8,
            activation_count: 0,
            share: 0.0,
            votes: [None; GROUP_SIZE],
            transition_time: None,
            accepted_rate: 0.0,
            refused_rate: 0.0,
        }
    }

    /// Follows `entry::activity`. A change starts once all honest members vote for it.
    pub fn update(&mut self, now: Time, state: CascadeState, nodes: &[Node], rng: &mut impl Rng) {
        for (vote, node) in self.votes.iter_mut().zip(nodes) {
            let view = &node.output.view;
            let is_opened =
                view.is_current.then(|| view.set.is_open(node.signer.committee.cascade));
            *vote = match state {
                CascadeState::Reserve => is_opened.or(*vote),
                state => Some(state == CascadeState::Active),
            };
        }
        let honest = || nodes.iter().zip(self.votes).filter(|(node, _)| !node.is_cheater);
        let is_working = !self.has_outage && nodes.iter().all(|node| node.is_alive);
        let is_changing = is_working && honest().all(|(_, vote)| vote == Some(!self.is_active));
        let is_accepting =
            |node: &Node| self.get_service(state, &node.output.view) == Service::Accepting;
        self.is_accepting =
            is_working && honest().filter(|(node, _)| is_accepting(node)).count() > 2;
        if is_changing && self.transition_time.is_none() {
            let range =
                if self.is_active { DEACTIVATION_SECONDS } else { self.activation_seconds.clone() };
            self.transition_time = Some(now + Duration::from_secs_f64(rng.random_range(range)));
        }
        if self.transition_time.take_if(|time| *time <= now).is_some() {
            self.is_active = !self.is_active;
            self.activation_count += usize::from(self.is_active);
        }
    }

    pub fn get_service(&self, state: CascadeState, view: &OpenSetView) -> Service {
        match () {
            () if self.has_outage => Service::Outage,
            () if self.is_active && view.is_offered(state) => Service::Accepting,
            () => Service::Closed,
        }
    }

    /// Each member's measurement has an error of up to 10%.
    pub fn measure_load(&self, rng: &mut impl Rng) -> CascadeLoad {
        let factor = rng.random_range(0.9..1.1);
        CascadeLoad::from_admission(AdmissionLoad {
            admitted_rate: self.admitted_rate as u32,
            nominal_rate: CASCADE_RATE as u32,
            accepted_rate: (factor * self.accepted_rate) as u32,
            refused_rate: (factor * self.refused_rate) as u32,
        })
    }
}

/// A value that moves linearly from its start to a target.
#[derive(Clone, Copy, Debug, Default)]
pub struct Ramp {
    value: f64,
    target: f64,
    remaining_seconds: f64,
}

impl Ramp {
    pub fn move_to(&mut self, target: f64, seconds: f64) {
        (self.target, self.remaining_seconds) = (target, seconds);
    }

    fn advance(&mut self, seconds: f64) -> f64 {
        self.value += (self.target - self.value) * (seconds / self.remaining_seconds.max(seconds));
        self.remaining_seconds -= seconds;
        self.value
    }
}

#[derive(Debug, Default)]
pub struct Traffic {
    /// Tips per second.
    pub tip_rate: Ramp,
    pub page_count: Ramp,
    /// The number of pages that use each interval. A page learns the current one when it sends.
    pages: BTreeMap<Option<u32>, f64>,
    /// The tips without a receipt. The index is their age in steps.
    waiting_tips: VecDeque<f64>,
    /// The saved tips. The index is their wait in steps.
    saved_tips: Vec<f64>,
    /// The lowest ratio between the draws of an accepting cascade and those of the busiest one.
    pub min_relative_share: f64,
    pub max_accepting_count: usize,
    /// The highest rate that a cascade has accepted, averaged over [`AVERAGING_SECONDS`].
    pub max_accepted_rate: f64,
}

impl Traffic {
    pub const STEP: Duration = Duration::from_millis(100);

    pub fn reset_statistics(&mut self) {
        (self.saved_tips, self.min_relative_share, self.max_accepting_count) = (Vec::new(), 1.0, 0);
        self.max_accepted_rate = 0.0;
    }

    /// Returns the seconds within which 99.9% of the tips had a receipt.
    pub fn compute_wait_seconds(&self) -> f64 {
        let total = self.saved_tips.iter().chain(&self.waiting_tips).sum::<f64>();
        let mut sum = 0.0;
        let step_count = self.saved_tips.iter().position(|count| {
            sum += count;
            sum >= 0.999 * total
        });
        step_count.map_or(f64::INFINITY, |count| count as f64 * Self::STEP.as_secs_f64())
    }

    pub fn step(&mut self, nodes: &[Node], cascades: &mut [CascadeModel]) {
        let seconds = Self::STEP.as_secs_f64();
        let mut sets = Vec::from_iter(nodes.chunks(GROUP_SIZE).filter_map(find_confirmed_set));
        // Without a confirmed set, only the active cascades accept, and sources use those.
        let ids = (0..cascades.len() as u32).map(CascadeId);
        let fallback = OpenSet { cascades: ids.collect(), ..OpenSet::default() };
        sets.extend(sets.is_empty().then_some(&fallback));
        cascades.iter_mut().for_each(|cascade| cascade.share = 0.0);
        for set in &sets {
            // A source that draws a closed cascade draws again at once.
            let ids = Vec::from_iter(set.cascades.iter().map(|id| id.index()));
            let ids = Vec::from_iter(ids.into_iter().filter(|&id| cascades[id].is_accepting));
            ids.iter().for_each(|&id| cascades[id].share += 1.0 / (ids.len() * sets.len()) as f64);
        }
        self.waiting_tips.push_front(self.tip_rate.advance(seconds) * seconds);
        let tip_count: f64 = self.waiting_tips.iter().step_by(RETRY_STEP_COUNT).sum();
        let cover_count = self.send_cover(sets[0]);
        let mut saved_fraction = 0.0;
        for cascade in cascades.iter_mut() {
            let offered = cascade.share * (tip_count + cover_count) / seconds;
            let accepted = offered.min(cascade.admitted_rate);
            saved_fraction += cascade.share * if offered > 0.0 { accepted / offered } else { 1.0 };
            let weight = seconds / AVERAGING_SECONDS;
            cascade.accepted_rate += weight * (accepted - cascade.accepted_rate);
            self.max_accepted_rate = self.max_accepted_rate.max(cascade.accepted_rate);
            cascade.refused_rate +=
                weight * (REFUSAL_MULTIPLE * (offered - accepted) - cascade.refused_rate);
        }
        self.saved_tips.resize(self.saved_tips.len().max(self.waiting_tips.len()), 0.0);
        let cohorts = self.waiting_tips.iter_mut().zip(&mut self.saved_tips);
        for (waiting, saved) in cohorts.step_by(RETRY_STEP_COUNT) {
            *saved += *waiting * saved_fraction;
            *waiting *= 1.0 - saved_fraction;
        }
        while self.waiting_tips.back().is_some_and(|count| count.abs() < 1e-6) {
            self.waiting_tips.pop_back();
        }
        let shares = cascades.iter().filter(|item| item.is_accepting).map(|item| item.share);
        let max_share = shares.clone().fold(0.0, f64::max);
        self.max_accepting_count = self.max_accepting_count.max(shares.clone().count());
        let ratios = shares.map(|share| share / max_share);
        self.min_relative_share = ratios.fold(self.min_relative_share, f64::min);
    }

    /// Returns the packets of one step. New pages start with the interval of `set`.
    fn send_cover(&mut self, set: &OpenSet) -> f64 {
        let seconds = Self::STEP.as_secs_f64();
        let (page_count, old_count) =
            (self.page_count.advance(seconds), self.pages.values().sum::<f64>());
        let (mut packet_count, mut updated_count) = (0.0, (page_count - old_count).max(0.0));
        for (interval_ms, count) in &mut self.pages {
            *count *= (page_count / old_count).min(1.0);
            let milliseconds = interval_ms.unwrap_or(Parameters::default().page_interval_ms);
            let sender_count = *count * seconds * 1e3 / f64::from(milliseconds);
            let cascade_count = if interval_ms.is_none() { set.cascades.len().min(4) } else { 1 };
            packet_count += sender_count * cascade_count as f64;
            updated_count += sender_count;
            *count -= sender_count;
        }
        *self.pages.entry(set.page_interval_ms).or_default() += updated_count;
        packet_count
    }
}

/// Returns the set that a group confirms to a source: that of the median of its honest members.
fn find_confirmed_set(group: &[Node]) -> Option<&OpenSet> {
    let honest = group.iter().filter(|node| node.is_alive && !node.is_cheater);
    let mut views = Vec::from_iter(honest.map(|node| &node.output.view));
    views.retain(|view| view.is_current);
    views.sort_by_key(|view| view.set.get_rank());
    views.into_iter().nth_back(2).map(|view| &**view.set)
}
