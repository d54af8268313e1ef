//! Posting the same packet to entry members until one returns a valid receipt.

use std::collections::{BTreeMap, VecDeque};
use std::future::pending;
use std::time::Duration;

use futures_channel::oneshot;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use qmix_protocol::api::{
    InclusionQuery, Receipt, Refusal, RefusalReason, SubmitResponse, VerifiedReceipt,
};
use qmix_protocol::committee::Committee;
use qmix_protocol::{MemberIndex, MemberSet, Time};
use rand::Rng;
use rand::seq::SliceRandom;

use crate::directory::view::CascadeView;
use crate::health::Route;
use crate::settlement::Progress;
use crate::source::Session;
use crate::task::connection::Connection;
use crate::{Challenge, MemberRequest, Operation, Packet, SourceCore, TransportError};

/// Hashing stops after this part of `stamp_duration`, so that a slow device posts in time.
const MAX_HASHING_FRACTION: f64 = 0.9;

/// A large packet's stamp takes this multiple of the hashes and of the time. With a higher one, the
/// gateway's challenge would expire during the upload.
const LARGE_STAMP_FACTOR: u32 = 3;

fn get_stamp_factor(committee: &Committee) -> u32 {
    if committee.packet_size.is_large() { LARGE_STAMP_FACTOR } else { 1 }
}

#[derive(Debug, thiserror::Error)]
enum PostFailure {
    #[error("{}", .0.reason)]
    Refused(Refusal),
    #[error("the packet's epoch is closed")]
    EpochClosed,
    #[error("the receipt is invalid")]
    InvalidReceipt,
    #[error("no answer in time")]
    Timeout,
    #[error(transparent)]
    Connection(#[from] TransportError),
}

/// The exchange about one packet with one entry group.
pub(crate) struct Exchange<'a> {
    pub session: &'a Session,
    pub cascade: &'a CascadeView,
    pub packet: &'a Packet,
    pub query: InclusionQuery,
    pub progress: &'a Progress,
}

impl Exchange<'_> {
    /// Runs until it has a receipt. Sends on `inclusion_trigger` when the epoch may have closed.
    pub async fn post_until_saved(
        &self,
        route: Route,
        inclusion_trigger: oneshot::Sender<()>,
    ) -> VerifiedReceipt {
        let (Session { io, .. }, committee) = (self.session, self.cascade.entry_committee());
        let mut schedule =
            PostSchedule::new(self.session, committee, &route, &mut io.lock_rng(), io.get_time());
        let mut connections =
            BTreeMap::from_iter(route.gateway.into_iter().chain(route.other_voters));
        let (mut attempts, mut inclusion_trigger) =
            (FuturesUnordered::new(), Some(inclusion_trigger));
        loop {
            let next_answer = async {
                match attempts.next().await {
                    Some(answer) => answer,
                    None => pending().await,
                }
            };
            match io.run_until(schedule.poll_timeout(), next_answer).await {
                None => {
                    let member = schedule.start_attempt(io.get_time(), attempts.len());
                    let attempt = self.post_to_member(
                        member,
                        connections.remove(&member),
                        schedule.needs_stamps,
                    );
                    let attempt = io.run_with_timeout(self.session.timing.request_timeout, attempt);
                    attempts.push(async move {
                        (member, attempt.await.unwrap_or(Err(PostFailure::Timeout)))
                    });
                }
                Some((_, Ok(receipt))) => return receipt,
                Some((member, Err(failure))) => {
                    self.progress.set_reason(format!("entry member {member}: {failure}"));
                    schedule.handle_failure(&mut io.lock_rng(), io.get_time(), member, &failure);
                }
            }
            if let Some(trigger) = inclusion_trigger.take_if(|_| schedule.needs_inclusion_query) {
                trigger.send(()).ok();
            }
        }
    }

    /// Returns a nonce exactly `stamp_duration` after the challenge of the member at `connection`.
    async fn compute_stamp(&self, connection: &mut Connection) -> Result<u64, TransportError> {
        let random_bytes = connection.request_value(MemberRequest::Challenge).await?;
        let challenge =
            Challenge { gateway_key: connection.relay.identity.signing_key, random_bytes };
        let (io, factor) = (&self.session.io, get_stamp_factor(self.cascade.entry_committee()));
        let hash_count = self.session.stamp_hash_count.saturating_mul(factor);
        let (start_time, duration) = (io.get_time(), self.session.timing.stamp_duration * factor);
        let deadline = start_time + duration.mul_f64(MAX_HASHING_FRACTION);
        let build_operation =
            |responder| Operation::FindNonce { challenge, hash_count, deadline, responder };
        let nonce = io.execute(build_operation).await;
        io.sleep_until(start_time + duration).await;
        Ok(nonce)
    }

    async fn post_to_member(
        &self,
        member: MemberIndex,
        connection: Option<Connection>,
        needs_stamp: bool,
    ) -> Result<VerifiedReceipt, PostFailure> {
        let mut connection =
            self.session.ensure_connection(self.cascade, member, connection).await?;
        let stamp =
            if needs_stamp { Some(self.compute_stamp(&mut connection).await?) } else { None };
        self.progress.count_post();
        let request = MemberRequest::Post { packet: self.packet.clone(), stamp };
        let response = connection.request_value(request).await?;
        drop(connection);
        let (io, Packet { epoch, bytes, .. }) = (&self.session.io, self.packet);
        match response {
            SubmitResponse::Refused(refusal) => Err(PostFailure::Refused(refusal)),
            SubmitResponse::EpochClosed => Err(PostFailure::EpochClosed),
            SubmitResponse::Saved(receipt) => {
                // This fills the committee's cache, so `verify` computes no pairing on this thread.
                let is_signed =
                    self.cascade.verify_receipt_certificate(io, &receipt.certificate).await;
                let verify =
                    || Receipt::Lane(receipt).verify(self.cascade.entry_committee(), *epoch, bytes);
                is_signed.then(verify).flatten().ok_or(PostFailure::InvalidReceipt)
            }
        }
    }
}

/// Which member gets the next post, and when.
struct PostSchedule<'a> {
    source: &'a SourceCore,
    committee: &'a Committee,
    /// At first the connected members, then the others in random order with the suspects last.
    queue: VecDeque<MemberIndex>,
    attempt_count: usize,
    failure_count: usize,
    closed_count: usize,
    overloaded_members: MemberSet,
    needs_stamps: bool,
    needs_inclusion_query: bool,
    attempt_time: Time,
    /// The time at which f+1 members have the packet. Suspects do not count, since honest ones may be busy.
    budget_time: Time,
    stamp_end_time: Time,
}

impl<'a> PostSchedule<'a> {
    fn new(
        source: &'a SourceCore,
        committee: &'a Committee,
        route: &Route,
        rng: &mut impl Rng,
        now: Time,
    ) -> Self {
        let connected = route.gateway.iter().chain(&route.other_voters);
        let find_index = |member| connected.clone().position(|item| item.0 == member);
        let mut members = Vec::from_iter(committee.members().iter());
        members.shuffle(rng);
        members.sort_by_key(|&member| {
            (find_index(member).unwrap_or(usize::MAX), route.suspects.contains(member))
        });
        // A replacement goes to f+1 members at once, or silent gateways could delay its tip a second time.
        let hedge_delay = match route.is_replacement {
            true => Duration::ZERO,
            false => source.timing.compute_first_hedge_delay(now.since(route.start_time)),
        };
        Self {
            source,
            committee,
            queue: members.into(),
            attempt_count: 0,
            failure_count: 0,
            closed_count: 0,
            overloaded_members: MemberSet::EMPTY,
            needs_stamps: route.needs_stamps,
            needs_inclusion_query: false,
            attempt_time: now,
            budget_time: now + hedge_delay,
            stamp_end_time: now,
        }
    }

    /// Returns the time at which [`Self::start_attempt`] is due.
    fn poll_timeout(&self) -> Option<Time> {
        let may_be_open = self.closed_count <= self.committee.fault_count();
        (!self.queue.is_empty() && may_be_open).then_some(self.attempt_time)
    }

    /// Returns the member to post to. `pending_count` earlier attempts have no answer.
    fn start_attempt(&mut self, now: Time, pending_count: usize) -> MemberIndex {
        let (timing, fault_count) = (&self.source.timing, self.committee.fault_count());
        self.attempt_count += 1;
        if self.needs_stamps {
            self.stamp_end_time = now + timing.stamp_duration * get_stamp_factor(self.committee);
            self.attempt_time = self.stamp_end_time + timing.post_hedge_delay;
        } else {
            self.attempt_time = if self.attempt_count <= fault_count {
                self.budget_time.min(now + timing.post_hedge_delay)
            } else if pending_count >= fault_count {
                // With this one, one of the pending posts is at an honest member, so the group is slow.
                now + 3 * timing.post_hedge_delay
            } else {
                now + timing.post_hedge_delay
            };
            // The query opens a connection to every member, which adds to an overload.
            self.needs_inclusion_query |= self.attempt_count > self.committee.member_count();
        }
        self.queue.pop_front().expect("no attempt is due while the queue is empty")
    }

    fn handle_failure(
        &mut self,
        rng: &mut impl Rng,
        now: Time,
        member: MemberIndex,
        failure: &PostFailure,
    ) {
        self.failure_count += 1;
        if let PostFailure::Refused(Refusal { reason: RefusalReason::Overloaded, .. }) = failure {
            self.overloaded_members.insert(member);
            // f members alone must not make a source compute stamps, or choose when it does.
            if self.overloaded_members.len() > self.committee.fault_count() {
                if !self.committee.packet_size.is_large() {
                    self.source.network.record_overload();
                }
                self.needs_stamps |= self.source.stamp_hash_count > 0;
            }
        }
        self.attempt_time = match self.needs_stamps {
            true => self.stamp_end_time,
            false => now + self.draw_retry_delay(rng, failure),
        };
        if matches!(failure, PostFailure::EpochClosed) {
            self.closed_count += 1;
            self.needs_inclusion_query = true;
        } else {
            self.queue.push_back(member);
        }
    }

    /// The first f failures may all come from Byzantine members, so they cause no delay.
    fn draw_retry_delay(&self, rng: &mut impl Rng, failure: &PostFailure) -> Duration {
        let (timing, fault_count) = (&self.source.timing, self.committee.fault_count());
        let Some(retry_count) = self.failure_count.checked_sub(fault_count + 1) else {
            return Duration::ZERO;
        };
        let requested_delay = match failure {
            PostFailure::Refused(refusal) => Duration::from_millis(refusal.retry_after_ms.into()),
            _ => Duration::ZERO,
        };
        timing.draw_retry_delay(rng, retry_count).max(requested_delay.min(timing.max_retry_delay))
    }
}
