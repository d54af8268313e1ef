//! Heartbeats, and what a member concludes from them. Safety never depends on this module.

mod penalties;
mod probation;
mod saturation;
mod spare_workers;

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

pub use penalties::{Offense, Rank};
pub use saturation::Saturation;

use crate::api::{MemberStatus, RefusalReason};
use crate::committee::Committee;
use crate::context::Context;
use crate::ids::{BatchNumber, GroupIndex, MemberIndex, MemberSet, Peer, Time};
use crate::mixing::PlanOptions;
use crate::rate_limit::RateLimit;
use crate::transfer::CONGESTED_TIMEOUT_PERCENT;
use penalties::Penalties;
use probation::Probation;
use saturation::is_group_saturated;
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
/// A member may leave the plan this many times in a row, and then once in each interval. One crash
/// can count more than once.
const TOLERATED_FAILURE_COUNT: u32 = 4;
const TOLERATED_FAILURE_INTERVAL: Duration = Duration::from_secs(6);
/// Spare workers double the transfers, which a group cannot afford for larger batches.
const MAX_SPARE_WORKER_MEGABYTE_COUNT: u16 = 32;

/// What a member states about itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OwnState {
    pub retired_batch: BatchNumber,
    /// It does not sign everything yet, and needs further batches to get there.
    pub is_abstaining: bool,
    /// It lacks keys or hashes, and cannot mix.
    pub is_lagging: bool,
    pub is_disk_low: bool,
    /// The size of its largest batch that is not retired, rounded up.
    pub max_batch_megabyte_count: u16,
    /// It computes nearly all the time, or f+1 members of the previous group are slow sources.
    pub is_saturated: bool,
    /// The members of its group from which it recently had a slow transfer.
    pub slow_sources: MemberSet,
    /// Its downloads take so long that its links could not carry twice as many.
    pub has_slow_links: bool,
    /// The batches that its group has accepted and it has not decided.
    pub undecided_batch_count: u8,
    /// The members that its plan assigns to the last layer.
    pub output_sources: MemberSet,
    /// The length of its transfer timeouts, in percent of their base value.
    pub timeout_percent: u16,
}

/// What a member concludes about its own group and all later ones.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CascadeHealth {
    pub unavailable: Option<RefusalReason>,
    /// The last batch that the exit group has certified.
    pub delivered_batch: BatchNumber,
    pub is_batch_requested: bool,
    /// A group has more saturated members and slow transfers than f faulty members can cause.
    pub is_saturated: bool,
    /// The highest [`OwnState::undecided_batch_count`] of a group.
    pub undecided_batch_count: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Heartbeat {
    pub state: OwnState,
    pub cascade: CascadeHealth,
    /// For each member of the sender's group, how strongly the sender wants it off the mixing plan.
    pub ranks: [Rank; 7],
    /// The sender receives no heartbeats, so it counts as unreachable although its own arrive.
    pub is_isolated: bool,
    pub requests_spare_workers: bool,
}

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
    /// The faulty members, and those on probation.
    ranked: MemberSet,
    failure_limits: [RateLimit; 7],
    probations: [Probation; 7],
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

    fn rank_member(&self, context: &Context, member: MemberIndex) -> Rank {
        let is_unable = if member == context.own_index() {
            self.own.state.is_lagging
        } else {
            let health = self.peers.get(&Peer { group: context.own_group(), member });
            // After a start or a pause, the heartbeats of the others have not arrived yet.
            health.map_or(!self.is_starting(context.now), |health| {
                !health.is_reachable && !self.own.is_isolated || health.heartbeat.state.is_lagging
            })
        };
        let rank = self.penalties.get_rank(context.now, member);
        if is_unable {
            Rank::UNABLE
        } else if self.probations[member.index()].is_active(context.now) {
            rank.max(Rank::PROBATION)
        } else {
            rank
        }
    }

    /// Returns the ranks that the members of `committee` give `member`.
    fn iter_ranks(
        &self,
        context: &Context,
        committee: &Committee,
        member: MemberIndex,
    ) -> impl Iterator<Item = Rank> + Clone + use<'_> {
        self.iter_heartbeats(context, committee.group).map(move |item| item.ranks[member.index()])
    }

    fn update_excluded(&mut self, context: &mut Context) {
        let committee = &context.committee().clone();
        let (mut ranking, mut latest_suspicion) = (Vec::new(), Rank::NONE);
        for member in committee.members().iter() {
            let ranks = self.iter_ranks(context, committee, member);
            let suspicions = ranks.clone().filter(|rank| rank.is_suspicion());
            latest_suspicion =
                latest_suspicion.max(select_vouched(committee.fault_count(), suspicions));
            let rank = select_vouched(committee.fault_count(), ranks);
            if rank == Rank::UNABLE {
                self.penalties.withdraw_delay_penalty(context.now, member);
                self.probations[member.index()].handle_failure(context.now);
            } else {
                self.review_probation(context, member);
            }
            ranking.extend((rank > Rank::NONE).then_some((rank, member)));
        }
        self.penalties.latest_suspicion = latest_suspicion;
        ranking.sort_unstable();
        let faulty = ranking.iter().filter(|item| item.0 > Rank::PROBATION).map(|item| item.1);
        let previous_faulty = std::mem::replace(&mut self.faulty, faulty.collect());
        let new_faulty = self.faulty.difference(previous_faulty);
        if !new_faulty.is_empty() && self.is_group_mixing(context) {
            self.spare_workers.handle_fault(context.now);
        }
        let ranked = ranking.iter().map(|item| item.1).collect();
        let previous_ranked = std::mem::replace(&mut self.ranked, ranked);
        for member in ranked.difference(previous_ranked).union(new_faulty).iter() {
            let limit = &mut self.failure_limits[member.index()];
            let burst = TOLERATED_FAILURE_INTERVAL * (TOLERATED_FAILURE_COUNT - 1);
            if !limit.try_consume(context.now, TOLERATED_FAILURE_INTERVAL, burst) {
                self.penalize(context, member, Offense::Flapped);
            }
        }
        let worst_first = ranking.iter().rev().map(|&(_, member)| member);
        self.excluded = worst_first.take(committee.fault_count()).collect();
    }

    /// Returns whether the heartbeats of f+1 members of `committee` satisfy `predicate`.
    fn is_vouched(
        &self,
        context: &Context,
        committee: &Committee,
        predicate: impl Fn(&Heartbeat) -> bool,
    ) -> bool {
        let claims = self.iter_heartbeats(context, committee.group).map(predicate);
        select_vouched(committee.fault_count(), claims)
    }

    fn is_group_mixing(&self, context: &Context) -> bool {
        self.is_vouched(context, context.committee(), |item| {
            item.state.max_batch_megabyte_count > 0
        })
    }

    fn update_spare_workers(&mut self, context: &Context) {
        let is_near_capacity = self.own.cascade.is_saturated
            || self.is_vouched(context, context.committee(), |item| item.state.has_slow_links);
        // The batches that a fault has delayed arrive in a burst, whose load does not count.
        if is_near_capacity && !self.own.requests_spare_workers
            || self.own.state.max_batch_megabyte_count > MAX_SPARE_WORKER_MEGABYTE_COUNT
        {
            self.spare_workers.handle_high_load(context.now);
        }
        let has_request = |heartbeat: &Heartbeat| heartbeat.requests_spare_workers;
        let is_requested_upstream =
            context.upstream().is_some_and(|group| self.is_vouched(context, group, has_request));
        self.own.requests_spare_workers =
            self.spare_workers.is_requested(context.now, is_requested_upstream);
        if self.is_vouched(context, context.committee(), has_request) {
            self.spare_workers.handle_group_request(context.now);
        }
        self.has_spare_workers = self.excluded.len() < context.committee().fault_count()
            && self.spare_workers.is_in_use(context.now);
    }

    /// Ends the probation of `member` if it is in the plan anyway. After a first failure it also
    /// ends if a new plan repeats no work, or if the cascade needs the capacity.
    fn review_probation(&mut self, context: &Context, member: MemberIndex) {
        let is_idle = !self.is_group_mixing(context);
        let probation = &mut self.probations[member.index()];
        if !self.excluded.contains(member)
            || probation.is_for_first_failure() && (is_idle || self.own.cascade.is_saturated)
        {
            probation.end_early(context.now);
        }
    }

    fn find_open_accusation(
        &self,
        context: &Context,
        committee: &Committee,
    ) -> Option<MemberIndex> {
        let get_rank = |member| {
            select_vouched(committee.fault_count(), self.iter_ranks(context, committee, member))
        };
        let members = committee.members().iter();
        // With f members down, the others are honest.
        let down_members = members.clone().filter(|&member| get_rank(member) == Rank::UNABLE);
        if down_members.count() >= committee.fault_count() {
            return None;
        }
        members
            .filter(|&member| get_rank(member) == Rank::NONE)
            .find(|&member| self.iter_ranks(context, committee, member).any(Rank::is_accusation))
    }

    fn evaluate_group(&self, context: &Context, committee: &Committee) -> Option<RefusalReason> {
        let group = committee.group;
        // The recovery check has just reached a quorum, whose heartbeats may not have arrived yet.
        if group == context.own_group() && self.is_starting(context.now) {
            return None;
        }
        let states = self.iter_heartbeats(context, group).map(|heartbeat| &heartbeat.state);
        let signers = states.filter(|state| !state.is_abstaining);
        if signers.clone().count() < committee.quorum_size() {
            Some(RefusalReason::NoQuorum { group })
        } else if signers.filter(|state| !state.is_disk_low).count() < committee.quorum_size() {
            Some(RefusalReason::DiskLow { group })
        } else {
            None
        }
    }

    fn evaluate_cascade(&self, context: &Context) -> CascadeHealth {
        let mut own_group = self.iter_heartbeats(context, context.own_group());
        let get_state = |member| match self.peers.get(&Peer { group: context.own_group(), member })
        {
            Some(health) => health.is_reachable.then_some(&health.heartbeat.state),
            None => (member == context.own_index()).then_some(&self.own.state),
        };
        let mut health = CascadeHealth {
            is_saturated: is_group_saturated(context.committee().fault_count(), get_state),
            unavailable: self.evaluate_group(context, context.committee()),
            delivered_batch: self.own.state.retired_batch,
            undecided_batch_count: self.own.state.undecided_batch_count,
            is_batch_requested: own_group.any(|heartbeat| heartbeat.state.is_abstaining),
        };
        if let Some(downstream) = context.downstream() {
            let views = self.iter_heartbeats(context, downstream.group).map(|beat| &beat.cascade);
            let mut reasons = views.clone().filter_map(|view| view.unavailable.clone());
            health.unavailable = (health.unavailable)
                .or_else(|| self.evaluate_group(context, downstream))
                .or_else(|| reasons.nth(downstream.fault_count()));
            let delivered =
                select_vouched(downstream.fault_count(), views.clone().map(|v| v.delivered_batch));
            health.delivered_batch = delivered.max(self.own.cascade.delivered_batch);
            let undecided_counts = views.clone().map(|view| view.undecided_batch_count);
            health.undecided_batch_count = health
                .undecided_batch_count
                .max(select_vouched(downstream.fault_count(), undecided_counts));
            health.is_saturated |= select_vouched(
                downstream.fault_count(),
                views.clone().map(|view| view.is_saturated),
            );
            health.is_batch_requested |=
                select_vouched(downstream.fault_count(), views.map(|view| view.is_batch_requested));
        }
        health
    }

    pub fn update_status(&self, context: &Context, status: &mut MemberStatus) {
        let reachable = self.select_members(context.own_group(), |_| true);
        status.unreachable_members = context.other_members().difference(reachable);
        self.penalties.update_status(context.now, status);
    }
}
