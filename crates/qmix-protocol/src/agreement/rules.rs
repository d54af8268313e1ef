//! What a voting member sends, given the messages that it holds.

use std::sync::Arc;
use std::time::Duration;

use qmix_crypto::Digest;

use super::proofs::VerifiedProof;
use super::round::{Coin, Instance, LogEntry, Round};
use crate::committee::SignatureSet;
use crate::context::Context;
use crate::ids::{BatchNumber, MemberIndex, MemberSet};
use crate::message::agreement::{
    CoinStatement, Decision, EndProof, Lock, Phase, TimeoutStatement, ViewCertificate,
    ViewChangeStatement, ViewMessage, VoteStatement, hash_proposal,
};
use crate::report::{SignedReport, Value};

fn get_delta(context: &Context) -> Duration {
    Duration::from_millis(context.config.parameters.delta_ms.into())
}

impl Round {
    /// Applies every rule that is enabled, and returns the decision once there is one.
    pub fn apply_rules(
        &mut self,
        context: &mut Context,
        coin: &Coin,
    ) -> Option<VerifiedProof<Decision>> {
        self.choose_input(context);
        loop {
            if self.current_view().end_proof.is_none() {
                self.send_proposal(context);
                self.send_votes(context);
                self.send_share(context, coin);
            }
            if let Some(decision) = self.find_decision(context) {
                return Some(decision);
            }
            if self.current_view().end_proof.is_none() {
                let end_proof = self.assemble_end_proof(context, coin)?;
                self.end_view(context, end_proof);
            } else {
                let certificate = self.assemble_view_certificate(context)?;
                self.enter_next_view(context, certificate);
            }
        }
    }

    /// Runs the timers of a leader view, and returns whether it sent a timeout.
    pub fn poll_timers(&mut self, context: &mut Context) -> bool {
        let (batch, view) = (self.batch, self.view_number());
        let (Some(leader), Some(_)) = (self.get_leader(view), self.input) else { return false };
        let state = self.current_view_mut();
        let timer_start = *state.timer_start.get_or_insert(context.now);
        if state.end_proof.is_some() || state.timeouts.0.contains_key(&context.own_index()) {
            return false;
        }
        let has_proposal = state.instances.get(&leader).is_some_and(|item| item.proposal.is_some());
        let timeout = get_delta(context) * if has_proposal { 3 } else { 2 };
        let is_due = context.is_due(timer_start + timeout);
        if is_due {
            let signature = context.signer().sign(&TimeoutStatement { batch, view });
            self.send_view_message(context, ViewMessage::Timeout(signature));
        }
        is_due
    }

    /// Rates the leader of each view entered, on a decision in `decision_view`.
    pub fn update_suspects(&self, context: &Context, decision_view: u64, suspects: &mut MemberSet) {
        for (view, state) in (0..).zip(&self.views) {
            let Some(leader) = self.get_leader(view) else { break };
            let elapsed = state.timer_start.map(|start| context.now.since(start));
            if decision_view > view || elapsed.is_some_and(|time| time > get_delta(context) * 4) {
                suspects.insert(leader);
            } else if decision_view == view && elapsed.is_some() {
                suspects.remove(leader);
            }
        }
    }

    /// Ends the current view, unless it has ended.
    pub fn end_view(&mut self, context: &mut Context, end_proof: VerifiedProof<EndProof>) {
        if self.current_view().end_proof.is_some() {
            return;
        }
        let (batch, view, end_proof) = (self.batch, self.view_number(), end_proof.into_inner());
        let elected = self.elect_instance(context.committee(), view, &end_proof);
        let new_lock = (self.current_view().instances.get(&elected))
            .filter(|instance| instance.commits.0.contains_key(&context.own_index()))
            .and_then(|instance| instance.prepares.find_quorum(context.committee().quorum_size()))
            .map(|(digest, prepares)| Lock { view, digest, prepares });
        let lock = new_lock.or_else(|| self.lock.clone());
        let lock_view = lock.as_ref().map(|lock| lock.view);
        let signature = context.signer().sign(&ViewChangeStatement { batch, view, lock_view });
        self.send_view_message(context, ViewMessage::ViewChange { end_proof, lock, signature });
    }

    /// Leaves the current view, which has ended.
    pub fn enter_next_view(
        &mut self,
        context: &mut Context,
        certificate: VerifiedProof<ViewCertificate>,
    ) {
        let certificate = certificate.into_inner();
        let end_proof = self.current_view().end_proof.clone().expect("the view has ended");
        self.send_view_message(context, ViewMessage::NewView { end_proof, certificate });
    }

    fn choose_input(&mut self, context: &mut Context) {
        let quorum_size = context.committee().quorum_size();
        if self.input.is_some() {
            return;
        }
        if self.values.is_empty() && self.reports.len() >= quorum_size {
            let reports = self.reports.values().take(quorum_size);
            let value = Value { reports: reports.map(|item| SignedReport::clone(item)).collect() };
            self.insert_value(hash_proposal(&value), Arc::new(value));
        }
        if let Some(&digest) = self.values.keys().next() {
            self.log_value(context, digest);
            self.append_entry(context, LogEntry::Input(digest));
        }
    }

    fn send_proposal(&mut self, context: &mut Context) {
        let (own_index, state) = (context.own_index(), self.current_view());
        if self.get_leader(self.view_number()).is_some_and(|leader| leader != own_index)
            || state.instances.get(&own_index).is_some_and(|item| item.proposal.is_some())
        {
            return;
        }
        let lock = state.entry_certificate.as_ref().and_then(|item| item.highest_lock.as_ref());
        if let Some(digest) = lock.map(|lock| lock.digest).or(self.input) {
            let certificate = state.entry_certificate.clone();
            self.send_view_message(context, ViewMessage::Propose { digest, certificate });
        }
    }

    fn send_votes(&mut self, context: &mut Context) {
        let (own_index, quorum_size) = (context.own_index(), context.committee().quorum_size());
        for owner in context.committee().members().iter() {
            let Some(instance) = self.current_view().instances.get(&owner) else { continue };
            let Some(digest) = instance.proposal else { continue };
            if !instance.prepares.0.contains_key(&own_index) {
                self.log_value(context, digest);
                self.send_vote(context, Phase::Prepare, owner, digest);
            }
            let instance = &self.current_view().instances[&owner];
            if !instance.commits.0.contains_key(&own_index)
                && let Some((prepared, prepares)) = instance.prepares.find_quorum(quorum_size)
                && prepared == digest
            {
                let statement = self.build_vote(self.view_number(), Phase::Prepare, owner, digest);
                self.append_entry(context, LogEntry::Quorum(statement, prepares));
                self.send_vote(context, Phase::Commit, owner, digest);
            }
        }
    }

    pub fn build_vote(
        &self,
        view: u64,
        phase: Phase,
        instance: MemberIndex,
        digest: Digest,
    ) -> VoteStatement {
        VoteStatement { batch: self.batch, view, phase, instance, digest }
    }

    fn send_vote(
        &mut self,
        context: &mut Context,
        phase: Phase,
        instance: MemberIndex,
        digest: Digest,
    ) {
        let statement = self.build_vote(self.view_number(), phase, instance, digest);
        let signature = context.signer().sign(&statement);
        self.send_view_message(context, ViewMessage::Vote { phase, instance, digest, signature });
    }

    /// Returns the commit quorum of `instance`, if this member holds its value.
    pub fn find_commits(
        &self,
        context: &Context,
        instance: &Instance,
    ) -> Option<(Digest, SignatureSet)> {
        let quorum = instance.commits.find_quorum(context.committee().quorum_size());
        quorum.filter(|(digest, _)| self.values.contains_key(digest))
    }

    fn send_share(&mut self, context: &mut Context, coin: &Coin) {
        let (own_index, view, state) =
            (context.own_index(), self.view_number(), self.current_view());
        if self.get_leader(view).is_some()
            || state.ceremony_shares.0.contains_key(&own_index)
            || state.coin_shares.contains_key(&own_index)
        {
            return;
        }
        let completed: Vec<_> = (state.instances.iter())
            .filter_map(|(&owner, instance)| Some((owner, self.find_commits(context, instance)?)))
            .collect();
        if completed.len() < context.committee().quorum_size() {
            return;
        }
        let statement = CoinStatement { batch: self.batch, view };
        let message = if self.batch == BatchNumber::CEREMONY {
            ViewMessage::CeremonyShare(context.signer().sign(&statement))
        } else if let Some(signer) = &coin.signer {
            ViewMessage::CoinShare(
                signer.sign_share(&context.committee().hash_statement(&statement)),
            )
        } else {
            return;
        };
        for (owner, (digest, commits)) in completed {
            self.log_value(context, digest);
            let statement = self.build_vote(view, Phase::Commit, owner, digest);
            self.append_entry(context, LogEntry::Quorum(statement, commits));
        }
        self.send_view_message(context, message);
    }
}
