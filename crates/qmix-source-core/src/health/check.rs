//! Which entry members one health check asks, and what their answers decide.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use qmix_protocol::{Epoch, MemberIndex, MemberSet, Time};

use super::failures::{Failures, HealthFailure};
use super::{Admission, EpochEvidence, Offer, OverloadPolicy, Route};
use crate::directory::view::CascadeView;
use crate::{Now, RefusalError, SourceCore, lock_value};

pub(super) enum Step<'a> {
    /// These members get a request too. There may be none.
    Ask(&'a [MemberIndex]),
    Finish(Result<Admission, RefusalError>),
}

pub(super) struct HealthCheck<'a> {
    source: &'a SourceCore,
    cascade: &'a CascadeView,
    evidence: EpochEvidence,
    overload_policy: OverloadPolicy,
    /// In the order in which they are asked.
    members: &'a [MemberIndex],
    asked_count: usize,
    first_members: MemberSet,
    awaited: MemberSet,
    /// The members that were awaited at the last hedge.
    overdue: MemberSet,
    suspects: MemberSet,
    votes: BTreeMap<Epoch, Vec<(MemberIndex, Offer)>>,
    proven_minutes: Vec<u32>,
    failures: Failures<'a>,
    start_time: Time,
    hedge_time: Time,
}

impl<'a> HealthCheck<'a> {
    pub fn start(
        source: &'a SourceCore,
        cascade: &'a CascadeView,
        members: &'a [MemberIndex],
        evidence: EpochEvidence,
        overload_policy: OverloadPolicy,
        now: Time,
    ) -> (Self, Step<'a>) {
        let needs_votes =
            evidence == EpochEvidence::Votes || (source.requires_votes && !source.reuses_votes);
        let first_count = if needs_votes { cascade.entry_committee().fault_count() + 1 } else { 1 };
        let mut check = Self {
            source,
            cascade,
            evidence: if needs_votes { EpochEvidence::Votes } else { evidence },
            overload_policy,
            members,
            asked_count: 0,
            first_members: members.iter().copied().take(first_count).collect(),
            awaited: MemberSet::EMPTY,
            overdue: MemberSet::EMPTY,
            suspects: MemberSet::EMPTY,
            votes: BTreeMap::new(),
            proven_minutes: Vec::new(),
            failures: Failures::new(cascade),
            start_time: now,
            hedge_time: now + source.timing.health_hedge_delay,
        };
        let step = check.ask_members(first_count);
        (check, step)
    }

    pub fn poll_timeout(&self) -> Time {
        self.hedge_time.min(self.get_deadline())
    }

    pub fn handle_timeout(&mut self, now: Time) -> Step<'a> {
        if now >= self.get_deadline() {
            return self.fail_check();
        }
        // A member that was asked later may be honest, and each suspect cancels a hedged post.
        self.overdue = self.awaited;
        self.suspects = self.suspects.union(self.awaited.intersection(self.first_members));
        // f+1 members include an honest one. Asking more would only add to an overload.
        self.hedge_time = self.get_deadline();
        let failure_count = self.failures.count_cascade_failures();
        self.ask_members(self.get_fault_count().saturating_sub(failure_count).max(1))
    }

    pub fn handle_offer(&mut self, now: Now, member: MemberIndex, offer: Offer) -> Step<'a> {
        let (epoch, history) = (offer.epoch.epoch, &self.cascade.history);
        let fault_count = self.get_fault_count();
        self.awaited.remove(member);
        self.suspects.remove(member);
        self.proven_minutes.extend(offer.proven_minute);
        if offer.directory_version <= self.source.network.get_version() {
            history.record_vote(member, epoch, offer.connection.handshake_time);
        }
        let is_proof_sufficient = offer.is_proven_open
            && self.evidence == EpochEvidence::ProofOrVotes
            && (!self.source.requires_votes
                || history.count_recent_votes(now, epoch) > fault_count)
            && !self.failures.has_outage_claim();
        let voters = self.votes.entry(epoch).or_default();
        voters.push((member, offer));
        if voters.len() > fault_count || is_proof_sufficient {
            let voters = std::mem::take(voters);
            self.source.network.clock.adjust_time(now, &self.proven_minutes, fault_count);
            return Step::Finish(Ok(self.build_admission(voters)));
        }
        let expected_count = voters.len() + self.awaited.difference(self.overdue).len();
        // The cascade is not overloaded, and the awaited members may be silent.
        self.hedge_time = self.hedge_time.min(now.time + self.source.timing.health_hedge_delay);
        self.ask_members((fault_count + 1).saturating_sub(expected_count))
    }

    pub fn handle_failure(&mut self, member: MemberIndex, failure: HealthFailure) -> Step<'a> {
        self.awaited.remove(member);
        self.suspects.insert(member);
        let is_trusted =
            self.overload_policy == OverloadPolicy::TrustOneMember && failure.is_overload();
        self.failures.add_failure(member, failure);
        if is_trusted || self.failures.is_conclusive() {
            return self.fail_check();
        }
        self.ask_members(1)
    }

    /// Every member has answered, without a decision.
    pub fn handle_last_answer(&self) -> Step<'a> {
        match self.failures.includes_honest_member(|_| true) {
            true => self.fail_check(),
            false => Step::Finish(Err(RefusalError::EpochDisputed { cascade: self.cascade.id })),
        }
    }

    fn ask_members(&mut self, max_count: usize) -> Step<'a> {
        let unasked = &self.members[self.asked_count..];
        let members = &unasked[..max_count.min(unasked.len())];
        self.asked_count += members.len();
        self.awaited = self.awaited.union(members.iter().copied().collect());
        Step::Ask(members)
    }

    /// `voters` have offered one epoch, and the last of them has decided the check.
    fn build_admission(&self, mut voters: Vec<(MemberIndex, Offer)>) -> Admission {
        let epoch = voters.last().expect("there is a voter").1.epoch.clone();
        // The order of the answers would let a member choose to get a post.
        voters.sort_by_key(|(member, _)| self.members.iter().position(|item| item == member));
        // The highest claim is at least that of an honest voter.
        let index =
            (0..voters.len()).min_by_key(|&index| Reverse(voters[index].1.directory_version));
        let (member, offer) = voters.remove(index.expect("there is a voter"));
        let other_voters = voters.into_iter().map(|(member, offer)| (member, offer.connection));
        let route = Route {
            gateway: Some((member, offer.connection)),
            other_voters: other_voters.collect(),
            suspects: self.suspects,
            start_time: self.start_time,
            is_replacement: false,
            needs_stamps: self.overload_policy == OverloadPolicy::UseStamps,
        };
        Admission { epoch, route, gateway_directory_version: offer.directory_version }
    }

    fn fail_check(&self) -> Step<'a> {
        let (failures, network) = (&self.failures, &self.source.network);
        // On a slow link, more requests after each timeout would cause further ones.
        if failures.has_outage_claim() {
            self.cascade.history.clear_votes();
        }
        if failures.includes_honest_member(HealthFailure::is_authenticated_overload) {
            network.record_overload();
        } else if failures.includes_honest_member(HealthFailure::is_overload) {
            let members = failures.select_members(HealthFailure::is_overload);
            *lock_value(&network.overload_claim) = Some((self.cascade.id, members));
        }
        Step::Finish(Err(failures.build_error()))
    }

    fn get_deadline(&self) -> Time {
        self.start_time + self.source.timing.health_timeout
    }

    fn get_fault_count(&self) -> usize {
        self.cascade.entry_committee().fault_count()
    }
}
