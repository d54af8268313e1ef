//! The choice of an epoch and a gateway. Neither depends on the recipient.

pub mod cascade_history;
mod check;
pub mod clock;
pub mod congestion;
mod failures;

use std::ops::Range;
use std::sync::Arc;

use futures_util::StreamExt;
use futures_util::future::{join_all, select_ok};
use futures_util::stream::FuturesUnordered;
use qmix_protocol::api::{Health, Refusal, RefusalReason};
use qmix_protocol::packet_format::PacketFormat;
use qmix_protocol::{CascadeId, MemberIndex, MemberSet, Time};
use rand::Rng;

use crate::directory::view::CascadeView;
use crate::source::Session;
use crate::task::connection::Connection;
use crate::{RefusalError, VerifiedEpoch, lock_value};
use check::{HealthCheck, Step};
use congestion::HealthRequest;
use failures::HealthFailure;

/// The limit on a timestamp's age allows for clocks that are an hour apart. It is drawn for each
/// check, so that a gateway cannot read the source's clock from the result.
const MAX_TIMESTAMP_AGE_MINUTES: Range<i64> = 90..120;

/// What a source accepts as evidence that an epoch is the one for new packets.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum EpochEvidence {
    /// One member's proof that the epoch has opened and did not close long ago, or `Votes`.
    ProofOrVotes,
    /// f+1 members name it.
    Votes,
}

/// How a health check treats an overloaded cascade.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum OverloadPolicy {
    /// The check fails when f+1 members refuse or fail.
    RequireVotes,
    /// The check fails when one member is overloaded.
    TrustOneMember,
    /// Like `RequireVotes`, but asks whether the members take packets with stamps.
    UseStamps,
}

/// The result of a health check that passed.
pub(crate) struct Admission {
    pub epoch: Arc<VerifiedEpoch>,
    pub route: Route,
    /// The version that the gateway claims to serve.
    pub gateway_directory_version: u64,
}

/// Where to post first.
pub(crate) struct Route {
    /// The member whose answer passed the check, with the connection that carried it.
    pub gateway: Option<(MemberIndex, Connection)>,
    /// The other members that offered the epoch, in the order in which they were drawn.
    pub other_voters: Vec<(MemberIndex, Connection)>,
    /// Members that failed, or gave no answer within `health_hedge_delay`.
    pub suspects: MemberSet,
    pub start_time: Time,
    /// The packet replaces one that missed its epoch.
    pub is_replacement: bool,
    /// The cascade is overloaded, so every post needs a stamp.
    pub needs_stamps: bool,
}

impl Route {
    pub fn without_gateway(start_time: Time) -> Self {
        Self {
            gateway: None,
            other_voters: Vec::new(),
            suspects: MemberSet::EMPTY,
            start_time,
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

impl Session {
    /// Returns the keys of the cascade `id`, also if it takes only packets with stamps.
    pub async fn check_cascade(
        &self,
        id: CascadeId,
        evidence: EpochEvidence,
    ) -> Result<Arc<VerifiedEpoch>, RefusalError> {
        let view = self.network.get_view();
        let cascade = view.get_cascade(id).ok_or(RefusalError::UnknownCascade { cascade: id })?;
        let members = self.shuffle_members(cascade.entry_committee().members());
        let policy = OverloadPolicy::RequireVotes;
        let admission = match self.check_health_with(cascade, &members, evidence, policy).await {
            Err(error) if error.is_overload() => {
                self.check_stamped_health(cascade, &members, evidence).await.ok_or(error)
            }
            result => result,
        };
        Ok(admission?.epoch)
    }

    /// Asks entry members in random order until there is `evidence` for an epoch, or until their
    /// failures rule the cascade out.
    pub async fn check_health(
        &self,
        cascade: &CascadeView,
        evidence: EpochEvidence,
    ) -> Result<Admission, RefusalError> {
        let members = self.shuffle_members(cascade.entry_committee().members());
        self.check_health_with(cascade, &members, evidence, OverloadPolicy::RequireVotes).await
    }

    /// Checks a cascade whose `members`, asked in the same order, have reported an overload. So f+1
    /// members that take no stamps either rule the cascade out.
    pub async fn check_stamped_health(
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
    pub async fn check_health_with(
        &self,
        cascade: &CascadeView,
        members: &[MemberIndex],
        evidence: EpochEvidence,
        overload_policy: OverloadPolicy,
    ) -> Result<Admission, RefusalError> {
        let _guard = self.reuses_votes.then(|| self.network.congestion.add_check(cascade.id));
        let now = self.io.get_time();
        let (mut check, mut step) =
            HealthCheck::start(self, cascade, members, evidence, overload_policy, now);
        let is_stamped = overload_policy == OverloadPolicy::UseStamps;
        let mut requests = FuturesUnordered::new();
        loop {
            match step {
                Step::Finish(result) => return result,
                Step::Ask(members) => requests.extend(members.iter().map(|&member| async move {
                    (member, self.request_offer(cascade, member, is_stamped).await)
                })),
            }
            step = match self.io.run_until(Some(check.poll_timeout()), requests.next()).await {
                Some(Some((member, Ok(offer)))) => {
                    check.handle_offer(self.io.get_now(), member, offer)
                }
                Some(Some((member, Err(failure)))) => check.handle_failure(member, failure),
                Some(None) => check.handle_last_answer(),
                None => check.handle_timeout(self.io.get_time()),
            };
        }
    }

    /// Asks the members that have last refused a handshake again, on authenticated connections, and
    /// records an overload if f+1 of them report one.
    pub async fn verify_overload_claim(&self) {
        let Some((id, members)) = lock_value(&self.network.overload_claim).take() else { return };
        let view = self.network.get_view();
        let Some(cascade) = view.get_cascade(id) else { return };
        let request_report = |member| async move {
            self.connect_member(cascade, member, false).await?.request_health(id, false).await
        };
        let requests = members.iter().map(|member| {
            self.io.run_with_timeout(self.timing.health_timeout, request_report(member))
        });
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
    pub async fn check_draining_health(&self, cascade: &CascadeView) -> Option<Admission> {
        if cascade.history.is_skipped(self.io.get_time()) {
            return None;
        }
        let committee = cascade.entry_committee();
        let members = self.shuffle_members(committee.members());
        let requests = (members[..=committee.fault_count()].iter())
            .map(|&member| Box::pin(self.request_offer(cascade, member, false)));
        let result =
            self.io.run_with_timeout(self.timing.health_hedge_delay, select_ok(requests)).await;
        let has_offer = matches!(result, Some(Ok(_)));
        drop(result);
        cascade.history.record_draining_check(self.io.get_time(), has_offer);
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
        // Only a page with cover has slots to skip.
        let request = self.reuses_votes.then(|| {
            self.network.congestion.add_request(HealthRequest {
                cascade: cascade.id,
                fault_count: cascade.entry_committee().fault_count(),
                member,
                start_time: self.io.get_time(),
            })
        });
        let mut connection = self.connect_member(cascade, member, !is_stamped).await?;
        let health = connection.request_health(cascade.id, is_stamped).await?;
        if let Some(request) = request {
            self.network.congestion.record_answer(self.io.get_time(), &request);
        }
        match health {
            Health::Refusing(refusal) => Err(HealthFailure::Refused(refusal.reason)),
            Health::Accepting { keys, .. } if keys.get_packet_format() == PacketFormat::V1 => {
                Err(HealthFailure::OutdatedFormat)
            }
            Health::Accepting { epoch, keys, opening_proof, timestamps, directory_version } => {
                let proven_minute = cascade.verify_timestamps(epoch, &timestamps);
                let age = proven_minute
                    .map(|minute| self.network.clock.get_age_minutes(self.io.get_now(), minute));
                let is_recent = age.is_some_and(|age| {
                    age <= self.io.lock_rng().random_range(MAX_TIMESTAMP_AGE_MINUTES)
                });
                let is_proven_open = match opening_proof {
                    Some(proof) if is_recent && proof.statement.epoch == epoch => {
                        cascade.verify_receipt_certificate(&self.io, &proof).await
                    }
                    _ => false,
                };
                let epoch = cascade.verify_keys(&self.io, epoch, keys).await;
                let epoch = epoch.ok_or(HealthFailure::InvalidKeys)?;
                Ok(Offer { epoch, is_proven_open, proven_minute, directory_version, connection })
            }
        }
    }
}
