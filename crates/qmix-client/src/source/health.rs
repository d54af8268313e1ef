//! The choice of an epoch and a gateway. Neither depends on the recipient.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use futures_util::StreamExt;
use futures_util::future::{join_all, select_ok};
use futures_util::stream::FuturesUnordered;
use qmix_protocol::api::{Health, Refusal, RefusalReason};
use qmix_protocol::packet_format::PacketFormat;
use qmix_protocol::{Epoch, MemberIndex, MemberSet};
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep_until, timeout};

use super::congestion::HealthRequest;
use super::failures::{Failures, HealthFailure};
use super::network::CascadeView;
use super::{MAX_RESPONSE_BYTES, RefusalError, Source, VerifiedEpoch};
use crate::connection::{ConnectOptions, Connection, ConnectionError, format_health_path};

/// The limit on a timestamp's age allows for clocks that are an hour apart. It is drawn for each
/// check, so that a gateway cannot read the source's clock from the result.
const MAX_TIMESTAMP_AGE_MINUTES: Range<i64> = 90..120;

/// What a source accepts as evidence that an epoch is the one for new packets.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum EpochEvidence {
    /// One member's proof that the epoch has opened and did not close long ago, or `Votes`.
    ProofOrVotes,
    /// f+1 members name it.
    Votes,
}

/// How a health check treats an overloaded cascade.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum OverloadPolicy {
    /// The check fails when f+1 members refuse or fail.
    RequireVotes,
    /// The check fails when one member is overloaded.
    TrustOneMember,
    /// Like `RequireVotes`, but asks whether the members take packets with stamps.
    UseStamps,
}

/// The result of a health check that passed.
pub(super) struct Admission {
    pub epoch: Arc<VerifiedEpoch>,
    pub route: Route,
    /// The version that the gateway claims to serve.
    pub gateway_directory_version: u64,
}

/// Where to post first.
pub(super) struct Route {
    /// The member whose answer passed the check, with the connection that carried it.
    pub gateway: Option<(MemberIndex, Connection)>,
    /// Members that failed, or gave no answer within `health_hedge_delay`.
    pub suspects: MemberSet,
    pub start_time: Instant,
    /// The packet replaces one that missed its epoch.
    pub is_replacement: bool,
    /// The cascade is overloaded, so every post needs a stamp.
    pub needs_stamps: bool,
}

impl Route {
    pub fn without_gateway() -> Self {
        Self {
            gateway: None,
            suspects: MemberSet::EMPTY,
            start_time: Instant::now(),
            is_replacement: false,
            needs_stamps: false,
        }
    }
}

struct Offer {
    epoch: Arc<VerifiedEpoch>,
    is_proven_open: bool,
    /// A time that f+1 members have signed.
    proven_minute: Option<u32>,
    directory_version: u64,
    connection: Connection,
}

impl Source {
    /// Asks entry members in random order until there is `evidence` for an epoch, or until their
    /// failures rule the cascade out.
    pub(super) async fn check_health(
        &self,
        cascade: &CascadeView,
        evidence: EpochEvidence,
    ) -> Result<Admission, RefusalError> {
        let members = shuffle_members(cascade.entry_committee().members());
        self.check_health_with(cascade, &members, evidence, OverloadPolicy::RequireVotes).await
    }

    /// Checks a cascade whose `members`, asked in the same order, have reported an overload. So f+1
    /// members that take no stamps either rule the cascade out.
    pub(super) async fn check_stamped_health(
        &self,
        cascade: &CascadeView,
        members: &[MemberIndex],
        evidence: EpochEvidence,
    ) -> Option<Admission> {
        if self.stamp_hash_count == 0 {
            return None;
        }
        self.check_health_with(cascade, members, evidence, OverloadPolicy::UseStamps).await.ok()
    }

    /// Like [`Self::check_health`], but asks `members` in their order.
    pub(super) async fn check_health_with(
        &self,
        cascade: &CascadeView,
        members: &[MemberIndex],
        evidence: EpochEvidence,
        overload_policy: OverloadPolicy,
    ) -> Result<Admission, RefusalError> {
        let start_time = Instant::now();
        let _check = self.reuses_votes.then(|| self.network.congestion.add_check(cascade.id));
        let needs_stamps = overload_policy == OverloadPolicy::UseStamps;
        let fault_count = cascade.entry_committee().fault_count();
        let evidence =
            if self.requires_votes && !self.reuses_votes { EpochEvidence::Votes } else { evidence };
        let mut unqueried_members = members.iter().copied();
        let mut requests = FuturesUnordered::new();
        let mut votes = BTreeMap::<Epoch, Vec<(MemberIndex, u64, Connection)>>::new();
        let (mut failures, mut proven_minutes) = (Failures::new(cascade), Vec::new());
        let (mut awaited, mut suspects) = (MemberSet::EMPTY, MemberSet::EMPTY);
        let mut hedge_time = start_time + self.timing.health_hedge_delay;
        let mut new_request_count =
            if evidence == EpochEvidence::Votes { fault_count + 1 } else { 1 };
        let first_members: MemberSet = members.iter().copied().take(new_request_count).collect();
        let mut overdue = MemberSet::EMPTY;
        loop {
            for member in unqueried_members.by_ref().take(new_request_count) {
                awaited.insert(member);
                let request = self.request_offer(cascade, member, needs_stamps);
                requests.push(async move { (member, request.await) });
            }
            let (member, result) = tokio::select! {
                           biased;
                           answer = requests.next() => match answer {
                               Some(answer) => answer,
                               None if failures.includes_honest_member(|_| true) => break,
                               None => return Err(RefusalError::EpochDisputed { cascade: cascade.id }),
                           },
                           () = sleep_until(start_time + self.timing.health_timeout) => break,
                           () = sleep_until(hedge_time) => {
                               // A member that was asked later may be honest, and each suspect cancels a hedged post.
                               overdue = awaited;
                               suspects = suspects.union(awaited.intersection(first_members));
                               // f+1 members include an honest one. Asking more would only add to an overload.
                               hedge_time = start_time + self.timing.health_timeout;
                               new_request_count =
            fault_count.saturating_sub(failures.count_cascade_failures()).max(1);
                               continue;
                           }
                       };
            awaited.remove(member);
            match result {
                Ok(Offer {
                    epoch,
                    is_proven_open,
                    proven_minute,
                    directory_version,
                    connection,
                }) => {
                    suspects.remove(member);
                    proven_minutes.extend(proven_minute);
                    if directory_version <= self.network.get_version() {
                        cascade.history.record_vote(member, epoch.epoch, connection.handshake_time);
                    }
                    let voters = votes.entry(epoch.epoch).or_default();
                    voters.push((member, directory_version, connection));
                    if voters.len() > fault_count
                        || (is_proven_open
                            && evidence == EpochEvidence::ProofOrVotes
                            && (!self.requires_votes
                                || cascade.history.count_recent_votes(epoch.epoch) > fault_count)
                            && !failures.has_outage_claim())
                    {
                        self.network.clock.adjust_time(&proven_minutes, fault_count);
                        // The highest claim is at least that of an honest voter. The order of the
                        // answers would let a member choose to be the gateway.
                        let rank_voter = |(member, version, _): &(MemberIndex, u64, _)| {
                            (Reverse(*version), members.iter().position(|item| item == member))
                        };
                        let (member, directory_version, connection) =
                            voters.drain(..).min_by_key(rank_voter).expect("it has this voter");
                        let gateway = Some((member, connection));
                        return Ok(Admission {
                            epoch,
                            route: Route {
                                gateway,
                                suspects,
                                start_time,
                                is_replacement: false,
                                needs_stamps,
                            },
                            gateway_directory_version: directory_version,
                        });
                    }
                    let expected_count = voters.len() + awaited.difference(overdue).len();
                    new_request_count = (fault_count + 1).saturating_sub(expected_count);
                    // The cascade is not overloaded, and the awaited members may be silent.
                    hedge_time = hedge_time.min(Instant::now() + self.timing.health_hedge_delay);
                }
                Err(failure) => {
                    suspects.insert(member);
                    let is_trusted =
                        overload_policy == OverloadPolicy::TrustOneMember && failure.is_overload();
                    failures.add_failure(member, failure);
                    if is_trusted || failures.is_conclusive() {
                        break;
                    }
                    new_request_count = 1;
                }
            }
        }
        // On a slow link, more requests after each timeout would cause further ones.
        if failures.has_outage_claim() {
            cascade.history.clear_votes();
        }
        if failures.includes_honest_member(HealthFailure::is_authenticated_overload) {
            self.network.record_overload();
        } else if failures.includes_honest_member(HealthFailure::is_overload) {
            let members = failures.select_members(HealthFailure::is_overload);
            self.network.overload_claim.send_replace(Some((cascade.id, members)));
        }
        Err(failures.build_error())
    }

    /// Asks the members that have last refused a handshake again, on authenticated connections, and
    /// records an overload if f+1 of them report one.
    pub(super) async fn verify_overload_claim(&self) {
        let Some((id, members)) = self.network.overload_claim.send_replace(None) else { return };
        let view = self.network.get_view();
        let Some(cascade) = view.get_cascade(id) else { return };
        let request_report = |member| async move {
            request_health(&mut self.connect_member(cascade, member).await?, cascade, false).await
        };
        let requests = members
            .iter()
            .map(|member| timeout(self.timing.health_timeout, request_report(member)));
        let overload_count = (join_all(requests).await.into_iter().flatten().flatten())
            .filter(|health| {
                matches!(
                    health,
                    Health::Refusing(Refusal { reason: RefusalReason::Overloaded, .. })
                )
            })
            .count();
        if overload_count > cascade.entry_committee().fault_count() {
            self.network.record_overload();
        }
    }

    /// Like [`Self::check_health`] with `Votes`, but gives up if f+1 random members refuse or are slow.
    /// It then skips some checks, because a draining cascade stays listed for days after it has closed.
    pub(super) async fn check_draining_health(&self, cascade: &CascadeView) -> Option<Admission> {
        if cascade.history.is_skipped() {
            return None;
        }
        let committee = cascade.entry_committee();
        let members = shuffle_members(committee.members());
        let requests = (members[..=committee.fault_count()].iter())
            .map(|&member| Box::pin(self.request_offer(cascade, member, false)));
        let result = timeout(self.timing.health_hedge_delay, select_ok(requests)).await;
        let has_offer = matches!(result, Ok(Ok(_)));
        drop(result);
        cascade.history.record_draining_check(has_offer);
        if !has_offer {
            return None;
        }
        self.check_health(cascade, EpochEvidence::Votes).await.ok()
    }

    async fn request_offer(
        &self,
        cascade: &CascadeView,
        member: MemberIndex,
        is_stamped: bool,
    ) -> Result<Offer, HealthFailure> {
        let options = ConnectOptions { is_health_check: !is_stamped, ..Default::default() };
        // Only a page with cover has slots to skip.
        let request = self.reuses_votes.then(|| {
            self.network.congestion.add_request(HealthRequest {
                cascade: cascade.id,
                fault_count: cascade.entry_committee().fault_count(),
                member,
                start_time: Instant::now(),
            })
        });
        let mut connection = self.connect_member_with(cascade, member, options).await?;
        let health = request_health(&mut connection, cascade, is_stamped).await?;
        if let Some(request) = request {
            self.network.congestion.record_answer(&request);
        }
        match health {
            Health::Refusing(refusal) => Err(HealthFailure::Refused(refusal.reason)),
            Health::Accepting { keys, .. } if keys.get_packet_format() == PacketFormat::V1 => {
                Err(HealthFailure::OutdatedFormat)
            }
            Health::Accepting { epoch, keys, opening_proof, timestamps, directory_version } => {
                let proven_minute = cascade.verify_timestamps(epoch, &timestamps);
                let age = proven_minute.map(|minute| self.network.clock.get_age_minutes(minute));
                let is_recent =
                    age.is_some_and(|age| age <= rand::random_range(MAX_TIMESTAMP_AGE_MINUTES));
                let is_proven_open = match opening_proof {
                    Some(proof) if is_recent && proof.statement.epoch == epoch => {
                        cascade.verify_receipt_certificate(&proof).await
                    }
                    _ => false,
                };
                let epoch = cascade.verify_keys(epoch, keys).await;
                let epoch = epoch.ok_or(HealthFailure::InvalidKeys)?;
                Ok(Offer { epoch, is_proven_open, proven_minute, directory_version, connection })
            }
        }
    }
}

async fn request_health(
    connection: &mut Connection,
    cascade: &CascadeView,
    is_stamped: bool,
) -> Result<Health, ConnectionError> {
    if let Some(health) = connection.take_health(cascade.id) {
        return Ok(health);
    }
    connection.get_borsh(&format_health_path(cascade.id, is_stamped), MAX_RESPONSE_BYTES).await
}

pub(super) fn shuffle_members(members: MemberSet) -> Vec<MemberIndex> {
    let mut members: Vec<_> = members.iter().collect();
    members.shuffle(&mut rand::rng());
    members
}
