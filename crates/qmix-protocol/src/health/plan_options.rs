//! Derives from the group's heartbeats whom the mixing plan leaves out, and whether it has spare workers.

use std::time::Duration;

use super::{Health, Heartbeat, Offense, Rank, select_vouched};
use crate::committee::Committee;
use crate::context::Context;
use crate::ids::{MemberIndex, Peer};

/// A member may leave the plan this many times in a row, and then once in each interval. One crash
/// can count more than once.
const TOLERATED_FAILURE_COUNT: u32 = 4;
const TOLERATED_FAILURE_INTERVAL: Duration = Duration::from_secs(6);
/// Spare workers double the transfers, which a group cannot afford for larger batches.
const MAX_SPARE_WORKER_MEGABYTE_COUNT: u16 = 32;

impl Health {
    pub(super) fn rank_member(&self, context: &Context, member: MemberIndex) -> Rank {
        let is_unable = if member == context.own_index() {
            self.own.state.is_lagging
        } else {
            let health = self.peers.get(&Peer { group: context.own_group(), member });
            // After a start or a pause, the heartbeats of the others have not arrived yet.
            health.map_or(!self.is_starting(context.now), |health| {
                !health.is_reachable && !self.own.is_isolated || health.heartbeat.state.is_lagging
            })
        };
        if is_unable { Rank::UNABLE } else { self.penalties.get_rank(context.now, member) }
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

    pub(super) fn update_excluded(&mut self, context: &mut Context) {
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
                // Each crash repeats work, and spare workers would double that.
                self.spare_workers.handle_high_load(context.now);
            }
            ranking.extend((rank > Rank::NONE).then_some((rank, member)));
        }
        self.penalties.latest_suspicion = latest_suspicion;
        ranking.sort_unstable();
        let worst_first = ranking.iter().rev().map(|&(_, member)| member);
        let previous_faulty = std::mem::replace(&mut self.faulty, worst_first.clone().collect());
        for member in self.faulty.difference(previous_faulty).iter() {
            self.spare_workers.handle_fault(context.now);
            let limit = &mut self.failure_limits[member.index()];
            let burst = TOLERATED_FAILURE_INTERVAL * (TOLERATED_FAILURE_COUNT - 1);
            if !limit.try_consume(context.now, TOLERATED_FAILURE_INTERVAL, burst) {
                self.penalize(context, member, Offense::Flapped);
            }
        }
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

    pub(super) fn update_spare_workers(&mut self, context: &Context) {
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

    pub(super) fn find_open_accusation(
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
}
