//! Posting the same packet to entry members until one returns a valid receipt.

use std::collections::VecDeque;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use qmix_protocol::api::{
    InclusionQuery, Receipt, Refusal, RefusalReason, SubmitResponse, VerifiedReceipt,
};
use qmix_protocol::{MemberIndex, MemberSet};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout};

use super::health::{Route, shuffle_members};
use super::network::CascadeView;
use super::settlement::Progress;
use super::{MAX_RESPONSE_BYTES, Packet, Source};
use crate::connection::{Connection, ConnectionError, decode_body};
use crate::stamp::Challenge;
use crate::threads::run_blocking;

/// Hashing stops after this part of `stamp_duration`, so that a slow device posts in time.
const MAX_HASHING_FRACTION: f64 = 0.9;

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
    Connection(#[from] ConnectionError),
}

/// The exchange about one packet with one entry group.
pub(super) struct Exchange<'a> {
    pub source: &'a Source,
    pub cascade: &'a CascadeView,
    pub packet: &'a Packet,
    pub query: InclusionQuery,
    pub progress: &'a Progress,
}

impl Exchange<'_> {
    /// Runs until it has a receipt. Notifies `inclusion_trigger` when the epoch may have closed.
    pub async fn post_until_saved(
        &self,
        route: Route,
        inclusion_trigger: &Notify,
    ) -> VerifiedReceipt {
        let (timing, committee) = (self.source.timing, self.cascade.entry_committee());
        let fault_count = committee.fault_count();
        let (gateway, mut connection) = route.gateway.unzip();
        let mut queue = order_members(committee.members(), gateway, route.suspects);
        let mut attempts = FuturesUnordered::new();
        let (mut attempt_count, mut failure_count, mut closed_count) = (0, 0, 0);
        let mut attempt_time = Instant::now();
        let (mut needs_stamps, mut overloaded_members) = (route.needs_stamps, MemberSet::EMPTY);
        let mut stamp_end_time = attempt_time;
        // A replacement goes to f+1 members at once, or silent gateways could delay its tip a second time.
        let budget_time = if route.is_replacement {
            attempt_time
        } else {
            attempt_time + timing.compute_first_hedge_delay(attempt_time - route.start_time)
        };
        loop {
            let (member, result) = tokio::select! {
                biased;
                Some(answer) = attempts.next() => answer,
                () = sleep_until(attempt_time), if !queue.is_empty() && closed_count <= fault_count => {
                    if let Some(member) = queue.pop_front() {
                        let attempt = self.post_to_member(member, connection.take(), needs_stamps);
                        let attempt = timeout(timing.request_timeout, attempt);
                        attempts.push(async move { (member, attempt.await) });
                    }
                    attempt_count += 1;
                    if needs_stamps {
                        stamp_end_time = Instant::now() + timing.stamp_duration;
                        attempt_time = stamp_end_time + timing.post_hedge_delay;
                        continue;
                    }
                    attempt_time = Instant::now() + timing.post_hedge_delay;
                    if attempt_count + route.suspects.len() <= fault_count {
                        attempt_time = attempt_time.min(budget_time);
                    } else if attempts.len() > fault_count {
                        // One of the pending posts is at an honest member, so the group is slow.
                        attempt_time += 2 * timing.post_hedge_delay;
                    }
                    // The query opens a connection to every member, which adds to an overload.
                    if attempt_count > committee.member_count() {
                        inclusion_trigger.notify_one();
                    }
                    continue;
                }
                else => return std::future::pending().await,
            };
            let failure = match result {
                Ok(Ok(receipt)) => return receipt,
                Ok(Err(failure)) => failure,
                Err(_) => PostFailure::Timeout,
            };
            self.progress.set_reason(format!("entry member {member}: {failure}"));
            failure_count += 1;
            if let PostFailure::Refused(Refusal { reason: RefusalReason::Overloaded, .. }) = failure
            {
                overloaded_members.insert(member);
                if overloaded_members.len() > fault_count {
                    self.source.network.record_overload();
                }
            }
            // f members alone must not make a source compute stamps, or choose when it does.
            needs_stamps |=
                overloaded_members.len() > fault_count && self.source.stamp_hash_count > 0;
            attempt_time = if needs_stamps {
                stamp_end_time
            } else {
                Instant::now() + self.get_retry_delay(failure_count, &failure)
            };
            if matches!(failure, PostFailure::EpochClosed) {
                closed_count += 1;
                inclusion_trigger.notify_one();
            } else {
                queue.push_back(member);
            }
        }
    }

    /// The first f failures may all come from Byzantine members, so they cause no delay.
    fn get_retry_delay(&self, failure_count: usize, failure: &PostFailure) -> Duration {
        let timing = self.source.timing;
        let fault_count = self.cascade.entry_committee().fault_count();
        let Some(retry_count) = failure_count.checked_sub(fault_count + 1) else {
            return Duration::ZERO;
        };
        let requested_delay = match failure {
            PostFailure::Refused(refusal) => Duration::from_millis(refusal.retry_after_ms.into()),
            _ => Duration::ZERO,
        };
        timing.draw_retry_delay(retry_count).max(requested_delay.min(timing.max_retry_delay))
    }

    /// Returns a nonce exactly `stamp_duration` after the challenge of `member`.
    async fn compute_stamp(
        &self,
        member: MemberIndex,
        connection: &mut Connection,
    ) -> Result<u64, ConnectionError> {
        let gateway = &self.cascade.entry_members[member.index()];
        let challenge = Challenge::request(connection, gateway).await?;
        let (start_time, duration) = (Instant::now(), self.source.timing.stamp_duration);
        let deadline = start_time + duration.mul_f64(MAX_HASHING_FRACTION);
        let hash_count = self.source.stamp_hash_count;
        let nonce =
            run_blocking(move || challenge.find_nonce(hash_count, || Instant::now() < deadline))
                .await;
        sleep_until(start_time + duration).await;
        Ok(nonce)
    }

    async fn post_to_member(
        &self,
        member: MemberIndex,
        connection: Option<Connection>,
        needs_stamp: bool,
    ) -> Result<VerifiedReceipt, PostFailure> {
        let mut connection =
            self.source.ensure_connection(self.cascade, member, connection).await?;
        let Packet { cascade, epoch, bytes } = self.packet;
        let mut path = format!("/v1/cascades/{cascade}/epochs/{epoch}/packets");
        if needs_stamp {
            let nonce = self.compute_stamp(member, &mut connection).await?;
            path += &format!("?stamp={nonce:020}");
        }
        self.progress.count_post();
        let body = connection.post(&path, bytes.clone(), MAX_RESPONSE_BYTES).await?;
        drop(connection);
        match decode_body(&body)? {
            SubmitResponse::Refused(refusal) => Err(PostFailure::Refused(refusal)),
            SubmitResponse::EpochClosed => Err(PostFailure::EpochClosed),
            SubmitResponse::Saved(receipt) => {
                // This fills the committee's cache, so `verify` computes no pairing on this thread.
                let is_signed = self.cascade.verify_receipt_certificate(&receipt.certificate).await;
                let verify =
                    || Receipt::Lane(receipt).verify(self.cascade.entry_committee(), *epoch, bytes);
                is_signed.then(verify).flatten().ok_or(PostFailure::InvalidReceipt)
            }
        }
    }
}

/// Returns `gateway`, then the other members in random order with `suspects` last.
fn order_members(
    members: MemberSet,
    gateway: Option<MemberIndex>,
    suspects: MemberSet,
) -> VecDeque<MemberIndex> {
    let mut members = shuffle_members(members);
    members.sort_by_key(|&member| (Some(member) != gateway, suspects.contains(member)));
    members.into()
}
