//! Heartbeats, and what a member concludes from them. Safety never depends on this module.

mod cascade;
mod heartbeat;
mod penalties;
mod plan_options;
mod saturation;
mod spare_workers;

use std::collections::BTreeMap;
use std::time::Duration;

pub use heartbeat::{CascadeHealth, Heartbeat, OwnState};
pub use penalties::{Offense, Rank};
pub use saturation::Saturation;

use crate::api::MemberStatus;
use crate::committee::Committee;
use crate::context::Context;
use crate::ids::{GroupIndex, MemberIndex, MemberSet, Peer, Time};
use crate::mixing::PlanOptions;
use crate::rate_limit::RateLimit;
use crate::transfer::CONGESTED_TIMEOUT_PERCENT;
use penalties::Penalties;
use spare_workers::SpareWorkers;

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(400);
/// A peer that is silent for this long gets no more work.
const UNREACHABLE_TIMEOUT: Duration = Duration::from_millis(1800);
/// A peer that is silent for this long no longer counts toward its group's quorum.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(4);
/// A member says that it lags once that has lasted for the first time, and keeps saying so for the
/// second, since each change makes the group repeat work.
const MIN_LAG_DURATION: Duration = Duration::from_millis(700);
const LAG_HOLD_DURATION: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
struct PeerHealth {
    last_message_time: Time,
    is_reachable: bool,
    /// A claim of isolation lasts, since each change of reachability reassigns downloads.
    isolated_until: Time,
    heartbeat: Heartbeat,
}

#[derive(Debug, Default)]
pub struct Health {
    peers: BTreeMap<Peer, PeerHealth>,
    penalties: Penalties,
    own: Heartbeat,
    next_heartbeat: Time,
    next_early_heartbeat: Time,
    first_poll_time: Option<Time>,
    lagging_since: Option<Time>,
    lagging_until: Time,
    excluded: MemberSet,
    /// The members that f+1 others accuse or cannot reach.
    faulty: MemberSet,
    failure_limits: [RateLimit; 7],
    spare_workers: SpareWorkers,
    has_spare_workers: bool,
    has_open_accusation: bool,
    timeout_percent: u16,
    /// A heartbeat or an offense has arrived since the last evaluation.
    is_outdated: bool,
}

/// Returns the (f+1)-th highest value, which an honest member reached or exceeded.
pub fn select_vouched<T: Ord + Default>(fault_count: usize, values: impl Iterator<Item = T>) -> T {
    let mut values: Vec<T> = values.collect();
    values.sort_unstable();
    values.into_iter().nth_back(fault_count).unwrap_or_default()
}

impl Health {
    /// A peer that has just started would otherwise miss this member for a heartbeat interval.
    pub fn handle_connected(&self, context: &mut Context, peer: Peer) {
        if self.first_poll_time.is_some() {
            context.send(peer, self.own.clone());
        }
    }

    pub fn handle_heartbeat(&mut self, now: Time, from: Peer, heartbeat: Heartbeat) {
        let previous =
            self.peers.get(&from).map(|health| health.isolated_until).unwrap_or_default();
        let isolated_until =
            if heartbeat.is_isolated { now + UNREACHABLE_TIMEOUT } else { previous };
        let is_reachable = now >= isolated_until;
        self.peers.insert(
            from,
            PeerHealth { last_message_time: now, is_reachable, isolated_until, heartbeat },
        );
        self.is_outdated = true;
    }

    /// Records that a member of this group delayed a batch, withheld data or attested a wrong digest.
    pub fn penalize(&mut self, context: &mut Context, member: MemberIndex, offense: Offense) {
        if member != context.own_index() {
            self.penalties.penalize(context, member, offense);
            self.is_outdated = true;
        }
    }

    /// A member is never reachable to itself.
    pub fn is_reachable(&self, peer: Peer) -> bool {
        self.peers.get(&peer).is_some_and(|health| health.is_reachable)
    }

    /// Returns the members of `group` whose heartbeat is recent and satisfies `predicate`.
    pub fn select_members(
        &self,
        group: GroupIndex,
        predicate: impl Fn(&OwnState) -> bool,
    ) -> MemberSet {
        let peers = self.peers.iter().filter(|(peer, health)| {
            peer.group == group && health.is_reachable && predicate(&health.heartbeat.state)
        });
        peers.map(|(peer, _)| peer.member).collect()
    }

    pub fn get_plan_options(&self) -> PlanOptions {
        PlanOptions { excluded: self.excluded, has_spare_workers: self.has_spare_workers }
    }

    /// Returns whether this group or the previous one has a member that is accused by too few others
    /// to be left out of the plan.
    pub fn has_open_accusation(&self) -> bool {
        self.has_open_accusation
    }

    /// Returns the median length of the timeouts in this group.
    pub fn timeout_percent(&self) -> u16 {
        self.timeout_percent
    }

    /// Returns the factor for the time that a worker may take. Once f members count as faulty, a
    /// further accusation means that some are wrong, so each one needs a longer delay.
    pub fn get_allowance_factor(&self, committee: &Committee) -> u32 {
        1 << (self.faulty.len() + 1).saturating_sub(committee.fault_count()).min(2)
    }

    pub fn cascade(&self) -> &CascadeHealth {
        &self.own.cascade
    }

    /// Returns the members that f+1 members of `committee` name as sources of its output.
    pub fn get_output_sources(&self, committee: &Committee) -> MemberSet {
        let is_named = |&member: &MemberIndex| {
            let naming =
                self.select_members(committee.group, |s| s.output_sources.contains(member));
            naming.len() > committee.fault_count()
        };
        committee.members().iter().filter(is_named).collect()
    }

    /// Returns the recent heartbeats of `group`, including this member's own.
    fn iter_heartbeats(
        &self,
        context: &Context,
        group: GroupIndex,
    ) -> impl Iterator<Item = &Heartbeat> + Clone + use<'_> {
        let now = context.now;
        let peers = self.peers.iter().filter(move |(peer, health)| {
            peer.group == group && now.since(health.last_message_time) < QUORUM_TIMEOUT
        });
        let own = (group == context.own_group()).then_some(&self.own);
        peers.map(|(_, health)| &health.heartbeat).chain(own)
    }

    pub fn poll(&mut self, context: &mut Context, state: OwnState) {
        let is_heartbeat_due = context.is_due(self.next_heartbeat);
        if !std::mem::take(&mut self.is_outdated) && !is_heartbeat_due {
            return;
        }
        // A member that has only just started is not isolated.
        self.own.is_isolated = !self.peers.is_empty();
        for health in self.peers.values_mut() {
            let is_recent = context.now.since(health.last_message_time) < UNREACHABLE_TIMEOUT;
            health.is_reachable = is_recent && context.now >= health.isolated_until;
            self.own.is_isolated &= !is_recent;
        }
        self.lagging_since = state.is_lagging.then(|| self.lagging_since.unwrap_or(context.now));
        if self.lagging_since.is_some_and(|since| context.now.since(since) >= MIN_LAG_DURATION) {
            self.lagging_until = context.now + LAG_HOLD_DURATION;
        }
        self.own.state = OwnState { is_lagging: context.now < self.lagging_until, ..state };
        self.first_poll_time.get_or_insert(context.now);
        self.update_timeout_percent(context);
        let ranks =
            std::array::from_fn(|index| self.rank_member(context, MemberIndex(index as u8)));
        let has_new_ranks = std::mem::replace(&mut self.own.ranks, ranks) != ranks;
        let cascade = self.evaluate_cascade(context);
        let has_recovered = self.own.cascade.unavailable.is_some() && cascade.unavailable.is_none();
        self.own.cascade = cascade;
        self.update_excluded(context);
        self.update_spare_workers(context);
        self.has_open_accusation = (context.upstream().into_iter().chain([context.committee()]))
            .any(|committee| self.find_open_accusation(context, committee).is_some());
        if is_heartbeat_due
            || has_recovered
            || has_new_ranks && context.now >= self.next_early_heartbeat
        {
            if !is_heartbeat_due {
                self.next_early_heartbeat = context.now + HEARTBEAT_INTERVAL / 4;
            }
            self.next_heartbeat = context.now + HEARTBEAT_INTERVAL;
            context.is_due(self.next_heartbeat);
            for group in context.list_linked_groups() {
                context.send_to_group(group, self.own.clone());
            }
        }
    }

    /// Penalties for delays are withdrawn when congestion turns out to be their cause.
    fn update_timeout_percent(&mut self, context: &Context) {
        let heartbeats = self.iter_heartbeats(context, context.own_group());
        let mut percents: Vec<_> = heartbeats.map(|item| item.state.timeout_percent).collect();
        percents.sort_unstable();
        let percent = percents[percents.len() / 2];
        if self.timeout_percent < CONGESTED_TIMEOUT_PERCENT && percent >= CONGESTED_TIMEOUT_PERCENT
        {
            context
                .other_members()
                .iter()
                .for_each(|member| self.penalties.withdraw_delay_penalty(context.now, member));
        }
        self.timeout_percent = percent;
    }

    fn is_starting(&self, now: Time) -> bool {
        now.since(self.first_poll_time.unwrap_or(now)) < UNREACHABLE_TIMEOUT
    }

    pub fn update_status(&self, context: &Context, status: &mut MemberStatus) {
        let reachable = self.select_members(context.own_group(), |_| true);
        status.unreachable_members = context.other_members().difference(reachable);
        self.penalties.update_status(context.now, status);
    }
}
