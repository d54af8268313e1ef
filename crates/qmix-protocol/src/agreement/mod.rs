//! Byzantine agreement on each batch: f+1 leader views, then coin views until one decides.
//!
//! `docs/agreement.md` states the rules. The owner must drain [`Agreement::pop_output`] after
//! `new`, `handle_message`, `submit_report` and `poll`.

mod proofs;
mod rejection;
mod round;
mod rules;
mod storage;
mod synchronization;
mod validation;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use qmix_crypto::{CoinSigner, CoinVerifier};

pub use crate::ledger::schedule::Schedule;
pub use crate::message::agreement::{
    CoinStatement, CommitProof, Decision, EndProof, Lock, MAX_REPORT_BYTES, Message, Phase,
    TimeoutStatement, ViewCertificate, ViewChangeStatement, ViewMessage, VoteStatement,
    hash_proposal,
};
use proofs::VerifiedProof;
use rejection::{Rejection, ValidationResult};
use round::{Coin, LogEntry, Round};
pub use storage::read_latest_proof;
use storage::{Key, StoredDecision, StoredState};
use synchronization::Link;

use crate::context::Context;
use crate::driver::{DiskState, Event, RecordError, Table};
use crate::ids::{BatchNumber, MemberIndex, MemberSet};
use crate::keys::KeysReport;
use crate::report::{Report, ReportBody, SignedReport, Value};

/// The time for which the sender of an invalid message is ignored, which bounds the cost of verifying
/// its messages. It must end, since the batch needs that member if it recovers and f others fail.
const IGNORE_DURATION: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub enum Output {
    /// The first valid report of a member for the open batch, own and restored ones included.
    Report(Report),
    /// `schedule` is the schedule after this decision.
    Decided { batch: BatchNumber, value: Arc<Value>, schedule: Schedule },
}

/// One member's part in the sequence of decisions of its group.
#[derive(Debug)]
pub struct Agreement {
    own_index: MemberIndex,
    round: Round,
    /// The round has changed since the rules were applied.
    are_rules_due: bool,
    decisions: BTreeMap<BatchNumber, StoredDecision>,
    latest_proof: Option<CommitProof>,
    suspects: MemberSet,
    first_voting_batch: BatchNumber,
    coin: Coin,
    links: BTreeMap<MemberIndex, Link>,
    outputs: VecDeque<Output>,
}

impl Agreement {
    /// `schedule` is that of `next_batch`. The stored decisions from there on become outputs.
    pub fn new(
        context: &mut Context,
        disk: &DiskState,
        next_batch: BatchNumber,
        schedule: Schedule,
        first_voting_batch: BatchNumber,
    ) -> Result<Self, RecordError> {
        let stored = StoredState::read(disk)?;
        let mut agreement = Self {
            own_index: context.own_index(),
            round: Round::new(next_batch, schedule),
            are_rules_due: true,
            decisions: stored.decisions,
            latest_proof: read_latest_proof(disk)?,
            suspects: stored.suspects,
            first_voting_batch,
            coin: Coin::default(),
            links: context.other_members().iter().map(|member| (member, Link::default())).collect(),
            outputs: VecDeque::new(),
        };
        while let Some((_, value)) = agreement.decisions.get(&agreement.round.batch) {
            agreement.open_next_batch(value.clone());
        }
        for ((batch, index), entry) in stored.log {
            if batch == agreement.round.batch {
                agreement.round.apply_entry(context, entry);
            } else if batch < agreement.round.batch {
                context.delete_record(Table::Agreement, &Key::Log(batch, index));
            } else {
                // The decisions before these votes are missing, so they cannot be restored.
                agreement.first_voting_batch = agreement.first_voting_batch.max(batch.next());
            }
        }
        agreement.queue_new_reports();
        agreement.schedule_status_to_all();
        Ok(agreement)
    }

    /// `is_valid` checks the `keys` and the `body` of a report for the open batch.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        from: MemberIndex,
        message: Message,
        is_valid: &dyn Fn(&Report) -> bool,
    ) {
        if !self.links.contains_key(&from) || self.round.ignored_members.contains_key(&from) {
            return;
        }
        match self.receive_message(context, from, message, is_valid) {
            Ok(()) => {}
            Err(Rejection::Premature) => self.links.entry(from).or_default().schedule_status(false),
            Err(Rejection::Invalid(part)) => {
                self.round.ignored_members.insert(from, context.now + IGNORE_DURATION);
                if !self.round.invalid_senders.contains(from) {
                    self.round.invalid_senders.insert(from);
                    let reason = format!("sent an invalid {part} for batch {}", self.round.batch);
                    context.emit(Event::Suspected { member: from, reason });
                }
            }
        }
        self.apply_rules(context);
    }

    /// Messages to `member` may have been lost.
    pub fn handle_connected(&mut self, _context: &mut Context, member: MemberIndex) {
        if let Some(link) = self.links.get_mut(&member) {
            link.schedule_status(true);
        }
    }

    pub fn poll(&mut self, context: &mut Context) {
        self.apply_rules(context);
        while !self.is_abstaining() && self.round.poll_timers(context) {
            self.are_rules_due = true;
            self.apply_rules(context);
        }
        // The status makes the member repeat what was dropped.
        for (member, _) in self.round.ignored_members.extract_if(.., |_, end| context.is_due(*end))
        {
            self.links.entry(member).or_default().schedule_status(false);
        }
        self.poll_links(context);
    }

    /// Returns whether the member votes in the open batch and has not reported for it.
    pub fn can_report(&self) -> bool {
        !self.is_abstaining() && !self.has_pending_decision() && !self.has_reported()
    }

    pub fn has_reported(&self) -> bool {
        self.round.reports.contains_key(&self.own_index)
    }

    /// Logs, signs and broadcasts the member's report.
    ///
    /// # Panics
    /// If [`Self::can_report`] is false.
    pub fn submit_report(&mut self, context: &mut Context, keys: KeysReport, body: ReportBody) {
        let batch = self.round.batch;
        assert!(self.can_report(), "the member must not report for batch {batch}");
        let report = Report { batch, member: self.own_index, suspects: self.suspects, keys, body };
        let signature = context.signer().sign(&report);
        let signed = Arc::new(SignedReport { report, signature });
        self.round.append_entry(context, LogEntry::Report(signed));
        context.emit(Event::Reported { batch });
        self.are_rules_due = true;
        // The report may complete the input, which starts the timers.
        self.poll(context);
    }

    /// Returns the number of other members with a valid report for the open batch.
    pub fn report_count(&self) -> usize {
        self.round.reports.keys().filter(|&&member| member != self.own_index).count()
    }

    pub fn pop_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// Coin views after the ceremony wait for `verifier`, and send no share without `signer`.
    pub fn set_coin(
        &mut self,
        _context: &mut Context,
        signer: Option<Arc<CoinSigner>>,
        verifier: Arc<CoinVerifier>,
    ) {
        self.are_rules_due |= signer.is_some() != self.coin.signer.is_some();
        self.are_rules_due |= self.coin.verifier.is_none();
        self.coin = Coin { signer, verifier: Some(verifier) };
    }

    /// Skips to `next_batch`, whose schedule is `schedule`. It has no effect on an opened batch.
    pub fn install_checkpoint(
        &mut self,
        context: &mut Context,
        next_batch: BatchNumber,
        schedule: Schedule,
    ) {
        if next_batch > self.round.batch {
            self.round.delete_log(context);
            self.round = Round::new(next_batch, schedule);
            self.outputs.clear();
            self.schedule_status_to_all();
        }
    }

    /// Deletes the decisions of all batches under `below`.
    pub fn prune_decisions(&mut self, context: &mut Context, below: BatchNumber) {
        while let Some(entry) = self.decisions.first_entry().filter(|entry| *entry.key() < below) {
            context.delete_record(Table::Agreement, &Key::Decision(entry.remove_entry().0));
        }
    }

    /// Returns the first undecided batch.
    pub fn open_batch(&self) -> BatchNumber {
        self.round.batch
    }

    /// Returns the leader of the current view, or of view 0 during coin views.
    pub fn get_leader(&self) -> MemberIndex {
        let leader = self.round.get_leader(self.round.view_number());
        leader.or(self.round.get_leader(0)).expect("view 0 is a leader view")
    }

    /// Returns whether the member only follows decisions in the open batch.
    pub fn is_abstaining(&self) -> bool {
        self.round.batch < self.first_voting_batch || !self.is_open_batch_proved()
    }

    /// Returns the commit proof of the highest batch, for a member that recovers.
    pub fn get_latest_proof(&self) -> Option<&CommitProof> {
        self.latest_proof.as_ref()
    }

    /// The recovery check of other members requires that a voter can prove its open batch. After
    /// a checkpoint, that proof has to come from a peer.
    fn is_open_batch_proved(&self) -> bool {
        self.latest_proof.as_ref().map(|proof| proof.statement.batch) >= self.round.batch.previous()
    }

    fn has_pending_decision(&self) -> bool {
        self.outputs.iter().any(|output| matches!(output, Output::Decided { .. }))
    }

    fn receive_message(
        &mut self,
        context: &mut Context,
        from: MemberIndex,
        message: Message,
        is_valid: &dyn Fn(&Report) -> bool,
    ) -> ValidationResult {
        let (batch, view) = match &message {
            Message::Status { .. } => (self.round.batch, 0),
            Message::Report(signed) => (signed.report.batch, 0),
            Message::Decide { decision, .. } => (decision.commits.statement.batch, 0),
            Message::Value { batch, view, .. } | Message::View { batch, view, .. } => {
                (*batch, *view)
            }
        };
        let is_for_voters = view > 0 || matches!(message, Message::View { .. });
        if batch < self.round.batch
            || batch == self.round.batch && is_for_voters && self.is_abstaining()
        {
            return Ok(());
        }
        if batch > self.round.batch {
            self.links.entry(from).or_default().record_missed_batch(batch);
        }
        if !matches!(message, Message::Status { .. })
            && (batch > self.round.batch
                || view > self.round.view_number()
                || self.has_pending_decision())
        {
            return Err(Rejection::Premature);
        }
        self.are_rules_due = true;
        let (committee, round) = (context.committee(), &mut self.round);
        match message {
            Message::Report(signed) => round.receive_report(committee, from, signed, is_valid),
            Message::Value { digest, value, .. } => {
                round.receive_value(committee, from, digest, value, is_valid)
            }
            Message::View { message, .. } => {
                round.receive_view_message(context, &self.coin, from, view, message)
            }
            Message::Decide { decision, value } => {
                let (decision, value) =
                    round.verify_decision(committee, &self.coin, decision, value)?;
                round.peers.entry(from).or_default().held.insert(decision.commits.statement.digest);
                self.record_decision(context, decision, value);
                Ok(())
            }
            Message::Status { open_batch, needs_reply, latest_proof } => {
                self.receive_status(context, from, open_batch, needs_reply, latest_proof)
            }
        }
    }

    fn apply_rules(&mut self, context: &mut Context) {
        if std::mem::take(&mut self.are_rules_due)
            && !self.is_abstaining()
            && let Some(decision) = self.round.apply_rules(context, &self.coin)
        {
            let value = self.round.values[&decision.commits.statement.digest].clone();
            self.record_decision(context, decision, value);
        }
        self.queue_new_reports();
    }

    fn queue_new_reports(&mut self) {
        self.outputs.extend(self.round.new_reports.drain(..).map(Output::Report));
    }

    fn record_decision(
        &mut self,
        context: &mut Context,
        decision: VerifiedProof<Decision>,
        value: Arc<Value>,
    ) {
        let decision = decision.into_inner();
        let VoteStatement { batch, view, digest, .. } = decision.commits.statement;
        let stored = (decision.clone(), value.clone());
        context.put_record(Table::Agreement, &Key::Decision(batch), &stored);
        self.decisions.insert(batch, stored);
        self.store_latest_proof(context, decision.commits.clone());
        self.round.delete_log(context);
        for member in context.other_members().iter() {
            let peer = self.round.peers.get(&member);
            let is_held = peer.is_some_and(|peer| peer.held.contains(&digest));
            let (decision, value) = (decision.clone(), (!is_held).then(|| value.clone()));
            context.send_to_member(member, Message::Decide { decision, value });
        }
        context.emit(Event::Decided { batch, view });

        let previous_suspects = self.suspects;
        self.round.update_suspects(context, view, &mut self.suspects);
        self.queue_new_reports();
        let replaced = self.open_next_batch(value);
        self.suspects = self.suspects.difference(replaced);
        if self.suspects != previous_suspects {
            context.put_record(Table::Agreement, &Key::Suspects, &self.suspects);
        }
    }

    /// Outputs the decided `value`, and returns the leaders that it suspends.
    fn open_next_batch(&mut self, value: Arc<Value>) -> MemberSet {
        let (batch, mut schedule) = (self.round.batch, self.round.schedule.clone());
        let replaced = schedule.apply(&value);
        self.round = Round::new(batch.next(), schedule.clone());
        self.outputs.push_back(Output::Decided { batch, value, schedule });
        replaced
    }

    fn store_latest_proof(&mut self, context: &mut Context, proof: CommitProof) {
        if self.latest_proof.as_ref().is_none_or(|old| old.statement.batch < proof.statement.batch)
        {
            context.put_record(Table::Agreement, &Key::LatestProof, &proof);
            self.latest_proof = Some(proof);
        }
    }
}
