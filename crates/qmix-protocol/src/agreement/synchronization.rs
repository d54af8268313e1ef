//! Rate-limited replay of decisions and of the open batch's log.

use std::time::Duration;

use super::Agreement;
use super::rejection::{Rejection, ValidationResult};
use crate::context::Context;
use crate::ids::{BatchNumber, MemberIndex};
use crate::message::agreement::{CommitProof, Message};
use crate::rate_limit::RateLimit;

/// Minimum time between two status messages, and between two replays, to one peer.
const SYNCHRONIZATION_INTERVAL: Duration = Duration::from_millis(250);
/// What each replayed decision adds to the time until the next replay.
const INTERVAL_PER_DECISION: Duration = Duration::from_millis(50);
const MAX_REPLAYED_DECISION_COUNT: usize = 8;

/// Work that is due for one peer. The rate limit defers it and never drops it.
#[derive(Debug, Default)]
pub(super) struct Link {
    /// `needs_reply` of the status that is due.
    pending_status: Option<bool>,
    status_limit: RateLimit,
    /// The peer's open batch, if a replay is due.
    pending_replay: Option<BatchNumber>,
    replay_limit: RateLimit,
    /// The highest later batch for which the peer's messages were missed. The peer may have pruned
    /// the decisions that lead there, so it is asked again once the member has opened that batch.
    missed_batch: Option<BatchNumber>,
}

impl Link {
    pub fn record_missed_batch(&mut self, batch: BatchNumber) {
        self.missed_batch = self.missed_batch.max(Some(batch));
    }

    pub fn schedule_status(&mut self, needs_reply: bool) {
        *self.pending_status.get_or_insert(false) |= needs_reply;
    }
}

impl Agreement {
    pub(super) fn schedule_status_to_all(&mut self) {
        for link in self.links.values_mut() {
            link.schedule_status(true);
        }
    }

    pub(super) fn receive_status(
        &mut self,
        context: &mut Context,
        from: MemberIndex,
        open_batch: BatchNumber,
        needs_reply: bool,
        latest_proof: Option<CommitProof>,
    ) -> ValidationResult {
        let link = self.links.entry(from).or_default();
        link.pending_replay = Some(open_batch);
        if needs_reply || open_batch > self.round.batch {
            link.schedule_status(false);
        }
        if open_batch > self.round.batch {
            link.record_missed_batch(open_batch);
        }
        if !self.is_open_batch_proved()
            && let Some(proof) = latest_proof
            && proof.statement.batch.next() >= self.round.batch
        {
            let proof =
                proof.verify(context.committee()).ok_or(Rejection::Invalid("commit proof"))?;
            self.store_latest_proof(context, CommitProof::clone(&proof));
            // The messages that arrived without this proof were dropped.
            self.schedule_status_to_all();
        }
        Ok(())
    }

    pub(super) fn poll_links(&mut self, context: &mut Context) {
        let open_batch = self.round.batch;
        for (&member, link) in &mut self.links {
            if let Some(first_batch) = link.pending_replay
                && context.is_due(link.replay_limit.get_ready_time(Duration::ZERO))
            {
                let mut next_batch = first_batch;
                link.pending_replay = None;
                link.replay_limit.consume(context.now, SYNCHRONIZATION_INTERVAL);
                for _ in 0..MAX_REPLAYED_DECISION_COUNT {
                    let Some((decision, value)) = self.decisions.get(&next_batch) else { break };
                    let (decision, value) = (decision.clone(), Some(value.clone()));
                    context.send_to_member(member, Message::Decide { decision, value });
                    link.replay_limit.consume(context.now, INTERVAL_PER_DECISION);
                    next_batch = next_batch.next();
                }
                if next_batch == open_batch {
                    self.round.replay_log(context, member);
                } else if self.decisions.contains_key(&next_batch) {
                    // The status shows a higher batch, so the peer asks for the rest.
                    link.schedule_status(false);
                }
            }
            if link.missed_batch.take_if(|batch| *batch <= open_batch).is_some() {
                link.schedule_status(false);
            }
            if let Some(needs_reply) = link.pending_status
                && context.is_due(link.status_limit.get_ready_time(Duration::ZERO))
            {
                link.pending_status = None;
                link.status_limit.consume(context.now, SYNCHRONIZATION_INTERVAL);
                let latest_proof = self.latest_proof.clone();
                let status = Message::Status { open_batch, needs_reply, latest_proof };
                context.send_to_member(member, status);
            }
        }
    }
}
