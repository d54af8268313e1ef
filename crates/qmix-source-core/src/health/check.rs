//! Which entry members one health check asks, and what their answers decide.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use qmix_protocol::api::RefusalReason;
use qmix_protocol::signed_status::OpenSetSummary;
use qmix_protocol::{Epoch, MemberIndex, MemberSet, Time};

use super::failures::{Failures, HealthFailure};
use super::{Admission, Answer, EpochEvidence, Offer, OverloadPolicy, Route};
use crate::directory::view::CascadeView;
use crate::open_set::ConfirmedOpenSet;
use crate::{RefusalError, SourceCore, lock_value};

pub(super) enum Step<'a> {
    /// These members get a request too. There may be none.
    Ask(&'a [MemberIndex]),
    Finish(Result<Admission, RefusalError>),
}

/// The members that offer one epoch.
#[derive(Default)]
struct Votes {
    /// Those that have answered on a connection.
    offers: Vec<(MemberIndex, Offer)>,
    /// Also those whose signed status has arrived.
    members: MemberSet,
    /// The highest claim, which is at least that of an honest member if there are f+1.
    directory_version: u64,
}

impl Votes {
    fn add_vote(&mut self, member: MemberIndex, directory_version: u64) {
        self.members.insert(member);
        self.directory_version = self.directory_version.max(directory_version);
    }
}

pub(super) struct HealthCheck<'a> {
    source: &'a SourceCore,
    cascade: &'a CascadeView,
    overload_policy: OverloadPolicy,
    /// Each request asks for a signed status.
    pub has_nonces: bool,
    /// The cascade must be in a confirmed open set, or be active while its members confirm none.
    needs_open_set: bool,
    /// What each member has last signed.
    open_sets: BTreeMap<MemberIndex, Option<OpenSetSummary>>,
    /// In the order in which they are asked.
    members: &'a [MemberIndex],
    asked_count: usize,
    first_members: MemberSet,
    awaited: MemberSet,
    /// The members that were awaited at the last hedge.
    overdue: MemberSet,
    suspects: MemberSet,
    votes: BTreeMap<Epoch, Votes>,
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
        let first_count = match evidence {
            EpochEvidence::SignedStatus => 1,
            EpochEvidence::Votes => cascade.entry_committee().fault_count() + 1,
            EpochEvidence::FastVotes => cascade.entry_committee().quorum_size(),
        };
        let has_reserve =
            source.get_directory().has_reserve_cascade() && !cascade.has_large_packets();
        let has_nonces = evidence == EpochEvidence::SignedStatus
            || (has_reserve
                && overload_policy != OverloadPolicy::UseStamps
                && source.get_open_set().is_none());
        let mut check = Self {
            has_nonces,
            needs_open_set: has_nonces && has_reserve,
            open_sets: BTreeMap::new(),
            source,
            cascade,
            overload_policy,
            members,
            asked_count: 0,
            first_members: members.iter().copied().take(first_count).collect(),
            awaited: MemberSet::EMPTY,
            overdue: MemberSet::EMPTY,
            suspects: MemberSet::EMPTY,
            votes: BTreeMap::new(),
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
        // A member that was asked later has had less time.
        self.overdue = self.awaited;
        self.suspects = self.suspects.union(self.awaited.intersection(self.first_members));
        // f+1 members include an honest one. Asking more would only add to an overload.
        self.hedge_time = self.get_deadline();
        let failure_count = self.failures.count_cascade_failures();
        self.ask_members(self.get_fault_count().saturating_sub(failure_count).max(1))
    }

    pub fn handle_answer(&mut self, now: Time, member: MemberIndex, answer: Answer) -> Step<'a> {
        self.awaited.remove(member);
        for (signer, status) in answer.statuses {
            self.open_sets.insert(signer, status.open_set);
            match status.admission {
                Ok(epoch) => {
                    self.votes.entry(epoch).or_default().add_vote(signer, status.directory_version)
                }
                // Lanes fill separately, and a cheater could always pick a full one.
                Err(RefusalReason::Overloaded) => {}
                Err(reason) => self.failures.add_failure(signer, HealthFailure::Refused(reason)),
            }
        }
        if self.needs_open_set
            && let Some(open_set) = self.find_confirmed_open_set()
        {
            let (id, time) = (self.cascade.id, self.start_time);
            let is_open = match open_set {
                Some(set) => {
                    self.source.record_open_set(ConfirmedOpenSet { set: set.clone(), time });
                    set.cascades.contains(&id)
                }
                None => self.source.get_directory().is_cascade_active(id),
            };
            if !is_open {
                return Step::Finish(Err(RefusalError::Refusing {
                    cascade: id,
                    reason: RefusalReason::Inactive,
                }));
            }
            self.needs_open_set = false;
        }
        match answer.offer {
            Ok(offer) => self.handle_offer(now, member, offer),
            Err(failure) => self.handle_failure(member, failure),
        }
    }

    fn handle_offer(&mut self, now: Time, member: MemberIndex, offer: Offer) -> Step<'a> {
        let fault_count = self.get_fault_count();
        self.suspects.remove(member);
        let votes = self.votes.entry(offer.epoch.epoch).or_default();
        votes.add_vote(member, offer.directory_version);
        votes.offers.push((member, offer));
        if votes.members.len() > fault_count && !self.needs_open_set {
            let votes = std::mem::take(votes);
            return Step::Finish(Ok(self.build_admission(votes)));
        }
        // A member that has signed may be asked again, so only answers on connections count here.
        let expected_count = votes.offers.len() + self.awaited.difference(self.overdue).len();
        if self.failures.is_conclusive() {
            return self.fail_check();
        }
        // The cascade is not overloaded, and the awaited members may be silent.
        self.hedge_time = self.hedge_time.min(now + self.source.timing.health_hedge_delay);
        let min_count = usize::from(self.awaited.difference(self.overdue).is_empty());
        self.ask_members((fault_count + 1).saturating_sub(expected_count).max(min_count))
    }

    /// Returns the value that f+1 members have signed.
    fn find_confirmed_open_set(&self) -> Option<&Option<OpenSetSummary>> {
        let count_signers = |set| self.open_sets.values().filter(|other| *other == set).count();
        self.open_sets.values().find(|set| count_signers(*set) > self.get_fault_count())
    }

    fn handle_failure(&mut self, member: MemberIndex, failure: HealthFailure) -> Step<'a> {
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

    fn build_admission(&self, votes: Votes) -> Admission {
        let Votes { offers: mut voters, directory_version, .. } = votes;
        let epoch = voters.last().expect("there is a voter").1.epoch.clone();
        // The order of the answers would let a member choose to get a post.
        voters.sort_by_key(|(member, _)| self.members.iter().position(|item| item == member));
        // A newer directory is fetched from the gateway first.
        let rank_offer = |offer: &Offer| Reverse((offer.directory_version, offer.has_statuses));
        let index = (0..voters.len()).min_by_key(|&index| rank_offer(&voters[index].1));
        let (member, offer) = voters.remove(index.expect("there is a voter"));
        let other_voters = voters.into_iter().map(|(member, offer)| (member, offer.connection));
        // A busy cascade gives its receipts later, and duplicates would take the place of other tips.
        let overload_count = self.failures.select_members(HealthFailure::is_overload).len();
        let allowance = self.source.timing.post_hedge_delay / 8 * overload_count as u32;
        let route = Route {
            gateway: Some((member, offer.connection)),
            other_voters: other_voters.collect(),
            suspects: self.suspects,
            start_time: self.start_time + allowance,
            is_replacement: false,
            needs_stamps: self.overload_policy == OverloadPolicy::UseStamps,
        };
        Admission { epoch, route, claimed_directory_version: directory_version }
    }

    fn fail_check(&self) -> Step<'a> {
        let (failures, network) = (&self.failures, &self.source.network);
        if self.cascade.has_large_packets() {
            // A small flood fills such a cascade, and must not slow a page's standard packets.
        } else if failures.includes_honest_member(HealthFailure::is_authenticated_overload) {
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
