//! Verifies incoming messages of the open batch and stores them in the round.

use std::sync::Arc;

use qmix_crypto::{Digest, Signature};

use super::rejection::Rejection::{Invalid, Premature};
use super::rejection::{ValidationResult, require_valid};
use super::round::{Coin, Round};
use crate::committee::Committee;
use crate::context::Context;
use crate::ids::{BatchNumber, MemberIndex};
use crate::message::agreement::{
    CoinStatement, EndProof, Lock, MAX_REPORT_BYTES, Phase, TimeoutStatement, ViewCertificate,
    ViewChangeStatement, ViewMessage, VoteStatement, hash_proposal,
};
use crate::report::{Report, SignedReport, Value};

/// Per view, an honest member sends at most its input, its proposal, its lock and the highest lock.
const MAX_VALUES_PER_VIEW: u64 = 4;

impl Round {
    pub fn receive_report(
        &mut self,
        committee: &Committee,
        from: MemberIndex,
        signed: Arc<SignedReport>,
        is_valid: &dyn Fn(&Report) -> bool,
    ) -> ValidationResult {
        if !self.reports.contains_key(&from) {
            require_valid(signed.report.member == from, "report sender")?;
            require_valid(self.is_report_valid(committee, &signed, is_valid), "report")?;
            self.insert_report(signed);
        }
        Ok(())
    }

    pub fn receive_value(
        &mut self,
        committee: &Committee,
        from: MemberIndex,
        digest: Digest,
        value: Arc<Value>,
        is_valid: &dyn Fn(&Report) -> bool,
    ) -> ValidationResult {
        if !self.values.contains_key(&digest) {
            let max_count = MAX_VALUES_PER_VIEW * self.views.len() as u64;
            let peer = self.peers.entry(from).or_default();
            peer.stored_count += 1;
            require_valid(peer.stored_count <= max_count, "value count")?;
            let reports = &value.reports;
            let is_value_valid = reports.len() == committee.quorum_size()
                && reports.is_sorted_by(|left, right| left.report.member < right.report.member)
                && hash_proposal(&value) == digest
                && reports.iter().all(|signed| self.is_report_valid(committee, signed, is_valid));
            require_valid(is_value_valid, "value")?;
            self.insert_value(digest, value);
        }
        self.peers.entry(from).or_default().held.insert(digest);
        Ok(())
    }

    /// `view` must not exceed the current view.
    pub fn receive_view_message(
        &mut self,
        context: &mut Context,
        coin: &Coin,
        from: MemberIndex,
        view: u64,
        message: ViewMessage,
    ) -> ValidationResult {
        let (committee, batch) = (&context.committee().clone(), self.batch);
        let is_commit = matches!(message, ViewMessage::Vote { phase: Phase::Commit, .. });
        if view < self.view_number() && !is_commit {
            return Ok(());
        }
        if message.get_required_digest().is_some_and(|digest| !self.values.contains_key(&digest)) {
            return Err(Premature);
        }
        let (leader, state) = (self.get_leader(view), self.current_view());
        let is_ceremony = batch == BatchNumber::CEREMONY;
        match message {
            ViewMessage::Vote { phase, instance, digest, signature } => {
                let statement = self.build_vote(view, phase, instance, digest);
                self.receive_vote(committee, from, statement, signature)?;
            }
            ViewMessage::ViewChange { end_proof, lock, signature } => {
                if !state.view_changes.contains_key(&from) {
                    self.receive_end_proof(context, coin, end_proof)?;
                    let lock_view = lock.as_ref().map(|lock| lock.view);
                    let statement = ViewChangeStatement { batch, view, lock_view };
                    let signature = committee
                        .verify(from, &statement, &signature)
                        .ok_or(Invalid("view change"))?;
                    let lock = lock.as_ref().map(|lock| self.verify_lock(committee, view, lock));
                    let lock = lock.transpose()?.map(|lock| Lock::clone(&lock));
                    self.current_view_mut().view_changes.insert(from, (lock, *signature));
                }
            }
            ViewMessage::NewView { end_proof, certificate } => {
                self.receive_end_proof(context, coin, end_proof)?;
                let certificate = self.verify_view_certificate(committee, view, certificate)?;
                self.enter_next_view(context, certificate);
            }
            _ if state.end_proof.is_some() => {}
            ViewMessage::Propose { digest, certificate } => {
                if state.instances.get(&from).is_none_or(|instance| instance.proposal.is_none()) {
                    require_valid(leader.is_none_or(|leader| leader == from), "proposer")?;
                    let is_justified = self.is_justified(committee, digest, certificate);
                    require_valid(is_justified, "proposal")?;
                    let instances = &mut self.current_view_mut().instances;
                    instances.entry(from).or_default().proposal = Some(digest);
                }
            }
            ViewMessage::Timeout(signature) => {
                if !state.timeouts.0.contains_key(&from) {
                    require_valid(leader.is_some(), "timeout")?;
                    let signature = committee
                        .verify(from, &TimeoutStatement { batch, view }, &signature)
                        .ok_or(Invalid("timeout"))?;
                    self.current_view_mut().timeouts.insert(from, signature);
                }
            }
            ViewMessage::CeremonyShare(signature) => {
                if !state.ceremony_shares.0.contains_key(&from) {
                    require_valid(leader.is_none() && is_ceremony, "ceremony share")?;
                    let signature = committee
                        .verify(from, &CoinStatement { batch, view }, &signature)
                        .ok_or(Invalid("ceremony share"))?;
                    self.current_view_mut().ceremony_shares.insert(from, signature);
                }
            }
            ViewMessage::CoinShare(share) => {
                if !state.coin_shares.contains_key(&from) {
                    let digest = committee.hash_statement(&CoinStatement { batch, view });
                    let is_valid = leader.is_none()
                        && !is_ceremony
                        && coin.get_verifier()?.verify_share(from.index(), &digest, &share);
                    require_valid(is_valid, "coin share")?;
                    self.current_view_mut().coin_shares.insert(from, share);
                }
            }
        }
        Ok(())
    }

    fn receive_vote(
        &mut self,
        committee: &Committee,
        from: MemberIndex,
        statement: VoteStatement,
        signature: Signature,
    ) -> ValidationResult {
        let VoteStatement { view, phase, instance, digest, .. } = statement;
        let is_instance_valid = committee.members().contains(instance)
            && self.get_leader(view).is_none_or(|leader| leader == instance);
        require_valid(is_instance_valid, "instance")?;
        // A member logs a value before it votes for it.
        if self.values.contains_key(&digest) {
            self.peers.entry(from).or_default().held.insert(digest);
        }
        let instances = &mut self.views[view as usize].instances;
        let votes = instances.entry(instance).or_default().get_votes_mut(phase);
        if !votes.0.contains_key(&from) && votes.find_quorum(committee.quorum_size()).is_none() {
            let signature =
                committee.verify(from, &statement, &signature).ok_or(Invalid("vote"))?;
            votes.0.insert(from, (digest, *signature));
        }
        Ok(())
    }

    fn receive_end_proof(
        &mut self,
        context: &mut Context,
        coin: &Coin,
        proof: EndProof,
    ) -> ValidationResult {
        if self.current_view().end_proof.is_none() {
            let proof =
                self.verify_end_proof(context.committee(), coin, self.view_number(), proof)?;
            self.end_view(context, proof);
        }
        Ok(())
    }

    fn is_report_valid(
        &self,
        committee: &Committee,
        signed: &SignedReport,
        is_valid: &dyn Fn(&Report) -> bool,
    ) -> bool {
        let report = &signed.report;
        self.reports.get(&report.member).is_some_and(|held| **held == *signed)
            || report.batch == self.batch
                && borsh::object_length(report).is_ok_and(|length| length <= MAX_REPORT_BYTES)
                && committee.verify(report.member, report, &signed.signature).is_some()
                && is_valid(report)
    }

    /// The locking rule: after view 0, a proposal repeats the highest lock of its `certificate`.
    fn is_justified(
        &self,
        committee: &Committee,
        digest: Digest,
        certificate: Option<ViewCertificate>,
    ) -> bool {
        let Some(previous_view) = self.view_number().checked_sub(1) else { return true };
        certificate.is_some_and(|certificate| {
            certificate.highest_lock.as_ref().is_none_or(|lock| lock.digest == digest)
                && self.verify_view_certificate(committee, previous_view, certificate).is_ok()
        })
    }
}
