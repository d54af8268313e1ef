//! The choice of an epoch and a gateway. Neither depends on the recipient.

pub mod cascade_history;
mod check;
pub mod congestion;
mod failures;

use std::collections::BTreeMap;
use std::sync::Arc;

use futures_util::future::{join_all, select_ok};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use qmix_protocol::api::{Health, Refusal, RefusalReason};
use qmix_protocol::packet_format::PacketFormat;
use qmix_protocol::priority::Priority;
use qmix_protocol::signed_status::{EntryStatus, StatusNonce};
use qmix_protocol::{CascadeId, MemberIndex, MemberSet, Time};
use rand::Rng;

use crate::directory::view::CascadeView;
use crate::source::Session;
use crate::task::connection::Connection;
use crate::{HealthQuery, RefusalError, VerifiedEpoch, lock_value};
use check::{HealthCheck, Step};
use congestion::HealthRequest;
use failures::HealthFailure;

/// How a source learns that f+1 members offer an epoch for new packets.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum EpochEvidence {
    /// One gateway collects their signatures on the source's nonce. If it fails to, others are asked.
    SignedStatus,
    /// The source connects to f+1 members.
    Votes,
    /// Like `Votes`, but it asks 2f+1 at once, so that no member can delay the result.
    FastVotes,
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
    /// The highest version that one of the f+1 members claims to serve.
    pub claimed_directory_version: u64,
}

/// Where to post first.
pub(crate) struct Route {
    /// The member whose answer passed the check, with the connection that carried it.
    pub gateway: Option<(MemberIndex, Connection)>,
    /// The other members that offered the epoch, in the order in which they were drawn.
    pub other_voters: Vec<(MemberIndex, Connection)>,
    /// Members that failed, or gave no answer within `health_hedge_delay`.
    pub suspects: MemberSet,
    /// The time from which `hedge_budget` counts.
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
    directory_version: u64,
    /// The member has collected f+1 signed statuses, so it is not cut off from its group.
    has_statuses: bool,
    connection: Connection,
}

/// What one member has sent in reply to a health check.
struct Answer {
    offer: Result<Offer, HealthFailure>,
    /// The verified statuses of any members of the group.
    statuses: BTreeMap<MemberIndex, EntryStatus>,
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
        let check = self.check_health_with(cascade, &members, evidence, policy, None);
        let admission = match check.await {
            Err(error) if error.is_overload() => {
                self.check_stamped_health(cascade, &members).await.ok_or(error)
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
        self.check_health_with(cascade, &members, evidence, OverloadPolicy::RequireVotes, None)
            .await
    }

    /// Checks a cascade whose `members`, asked in the same order, have reported an overload. So f+1
    /// members that take no stamps either rule the cascade out.
    pub async fn check_stamped_health(
        &self,
        cascade: &CascadeView,
        members: &[MemberIndex],
    ) -> Option<Admission> {
        if self.stamp_hash_count == 0 {
            return None;
        }
        let (evidence, policy) = (EpochEvidence::Votes, OverloadPolicy::UseStamps);
        self.check_health_with(cascade, members, evidence, policy, None).await.ok()
    }

    /// Like [`Self::check_health`], but asks `members` in their order. The requests' priority rises from that
    /// of `failure_count` earlier failures. Without a count it is the highest.
    pub async fn check_health_with(
        &self,
        cascade: &CascadeView,
        members: &[MemberIndex],
        evidence: EpochEvidence,
        overload_policy: OverloadPolicy,
        mut failure_count: Option<usize>,
    ) -> Result<Admission, RefusalError> {
        let _guard = self.tracks_congestion.then(|| self.network.congestion.add_check(cascade.id));
        let now = self.io.get_time();
        let (mut check, mut step) =
            HealthCheck::start(self, cascade, members, evidence, overload_policy, now);
        let has_nonces = check.has_nonces;
        let draw_query = |failure_count: Option<usize>| {
            let rng = &mut self.io.lock_rng();
            let nonce = has_nonces.then(|| StatusNonce(rng.random()));
            let priority = failure_count.map_or(Priority::MAX, |count| Priority::draw(rng, count));
            (overload_policy != OverloadPolicy::UseStamps)
                .then_some(HealthQuery { nonce, priority })
        };
        let mut requests = FuturesUnordered::new();
        loop {
            match step {
                Step::Finish(result) => return result,
                Step::Ask(members) => {
                    requests.extend(members.iter().map(|&member| {
                        let answer =
                            self.request_answer(cascade, member, draw_query(failure_count));
                        answer.map(move |answer| (member, answer))
                    }));
                    failure_count = failure_count.map(|count| count + 1);
                }
            }
            step = match self.io.run_until(Some(check.poll_timeout()), requests.next()).await {
                Some(Some((member, answer))) => {
                    check.handle_answer(self.io.get_time(), member, answer)
                }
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
            self.connect_member(cascade, member, None).await?.request_health(id, false).await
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
        let request_offer = |&member| {
            let answer = self.request_answer(cascade, member, Some(HealthQuery::default()));
            Box::pin(answer.map(|answer| answer.offer))
        };
        let requests = members[..=committee.fault_count()].iter().map(request_offer);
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

    /// Without a `query` in the handshake, it asks whether `member` takes packets with stamps.
    async fn request_answer(
        &self,
        cascade: &CascadeView,
        member: MemberIndex,
        query: Option<HealthQuery>,
    ) -> Answer {
        let mut statuses = BTreeMap::new();
        let offer = async {
            let (health, mut connection) = self.request_health(cascade, member, query).await?;
            if let Some(nonce) = query.and_then(|query| query.nonce)
                && let Some(proof) = connection.take_status_proof(cascade.id)
            {
                let result = proof.verify(cascade.entry_committee(), nonce);
                statuses = result.ok_or(HealthFailure::InvalidStatus)?;
            }
            match health {
                Health::Refusing(refusal) => Err(HealthFailure::Refused(refusal.reason)),
                Health::Accepting { keys, .. } if keys.get_packet_format() == PacketFormat::V1 => {
                    Err(HealthFailure::OutdatedFormat)
                }
                Health::Accepting { epoch, keys, directory_version, .. } => {
                    let epoch = cascade.verify_keys(&self.io, epoch, keys).await;
                    let epoch = epoch.ok_or(HealthFailure::InvalidKeys)?;
                    let has_statuses = statuses.len() > cascade.entry_committee().fault_count();
                    Ok(Offer { epoch, directory_version, has_statuses, connection })
                }
            }
        };
        Answer { offer: offer.await, statuses }
    }

    async fn request_health(
        &self,
        cascade: &CascadeView,
        member: MemberIndex,
        query: Option<HealthQuery>,
    ) -> Result<(Health, Connection), HealthFailure> {
        let request = self.tracks_congestion.then(|| {
            self.network.congestion.add_request(HealthRequest {
                cascade: cascade.id,
                fault_count: cascade.entry_committee().fault_count(),
                member,
                start_time: self.io.get_time(),
            })
        });
        let mut connection = self.connect_member(cascade, member, query).await?;
        let health = connection.request_health(cascade.id, query.is_none()).await?;
        if let Some(request) = request {
            self.network.congestion.record_answer(self.io.get_time(), &request);
        }
        Ok((health, connection))
    }
}
