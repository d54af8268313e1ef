//! The proofs on which a member ends a view, enters the next one, or decides.

use std::sync::Arc;

use super::rejection::{Rejection, ValidationResult, require_valid};
use super::round::{Coin, Round};
use crate::committee::Committee;
use crate::context::Context;
use crate::ids::BatchNumber;
use crate::message::agreement::{
    CoinStatement, CommitProof, Decision, EndProof, Lock, Phase, TimeoutStatement, ViewCertificate,
    ViewChangeStatement, VoteStatement, hash_proposal,
};
use crate::report::Value;

/// A proof that this module has verified, or has assembled from verified signatures.
#[derive(derive_more::Deref)]
pub(super) struct VerifiedProof<P>(P);

impl<P> VerifiedProof<P> {
    pub fn into_inner(self) -> P {
        self.0
    }
}

fn accept_proof<P>(
    proof: P,
    is_valid: bool,
    part: &'static str,
) -> ValidationResult<VerifiedProof<P>> {
    require_valid(is_valid, part).map(|()| VerifiedProof(proof))
}

impl Round {
    /// Verifies a decision of this batch from any view, and returns it with its value.
    pub fn verify_decision(
        &self,
        committee: &Committee,
        coin: &Coin,
        decision: Decision,
        attached_value: Option<Arc<Value>>,
    ) -> ValidationResult<(VerifiedProof<Decision>, Arc<Value>)> {
        let VoteStatement { view, instance, digest, .. } = decision.commits.statement;
        let value = match self.values.get(&digest) {
            Some(value) => value.clone(),
            None => {
                let value = attached_value.ok_or(Rejection::Premature)?;
                require_valid(hash_proposal(&value) == digest, "decided value")?;
                value
            }
        };
        let elected = match &decision.end_proof {
            Some(end_proof) => {
                let end_proof = self.verify_end_proof(committee, coin, view, end_proof.clone())?;
                Some(self.elect_instance(committee, view, &end_proof))
            }
            None => self.get_leader(view),
        };
        let is_valid = elected == Some(instance) && decision.commits.verify(committee).is_some();
        Ok((accept_proof(decision, is_valid, "decision")?, value))
    }

    pub fn verify_end_proof(
        &self,
        committee: &Committee,
        coin: &Coin,
        view: u64,
        end_proof: EndProof,
    ) -> ValidationResult<VerifiedProof<EndProof>> {
        let (batch, is_leader_view) = (self.batch, self.get_leader(view).is_some());
        let coin_statement = CoinStatement { batch, view };
        let is_valid = match &end_proof {
            EndProof::Timeouts(timeouts) if is_leader_view => {
                committee.verify_quorum(&TimeoutStatement { batch, view }, timeouts).is_some()
            }
            EndProof::CeremonyShares(shares)
                if !is_leader_view && batch == BatchNumber::CEREMONY =>
            {
                shares.0.len() > committee.fault_count()
                    && (shares.0.iter()).all(|(&member, share)| {
                        committee.verify(member, &coin_statement, share).is_some()
                    })
            }
            EndProof::Coin(signature) if !is_leader_view && batch != BatchNumber::CEREMONY => coin
                .get_verifier()?
                .verify_coin(&committee.hash_statement(&coin_statement), signature),
            _ => false,
        };
        accept_proof(end_proof, is_valid, "end proof")
    }

    /// Every view up to `max_view` must have ended, so that its elected instance is known.
    pub fn verify_lock<'a>(
        &self,
        committee: &Committee,
        max_view: u64,
        lock: &'a Lock,
    ) -> ValidationResult<VerifiedProof<&'a Lock>> {
        let is_valid = lock.view <= max_view
            && self.views[lock.view as usize].elected.is_some_and(|elected| {
                let statement = self.build_vote(lock.view, Phase::Prepare, elected, lock.digest);
                committee.verify_quorum(&statement, &lock.prepares).is_some()
            });
        accept_proof(lock, is_valid, "lock")
    }

    pub fn verify_view_certificate(
        &self,
        committee: &Committee,
        view: u64,
        certificate: ViewCertificate,
    ) -> ValidationResult<VerifiedProof<ViewCertificate>> {
        let ViewCertificate { view_changes, highest_lock } = &certificate;
        let highest_lock = highest_lock
            .as_ref()
            .map(|lock| self.verify_lock(committee, view, lock))
            .transpose()?;
        let highest_view = view_changes.values().filter_map(|(lock_view, _)| *lock_view).max();
        let is_valid = view_changes.len() >= committee.quorum_size()
            && highest_lock.map(|lock| lock.view) == highest_view
            && view_changes.iter().all(|(&member, &(lock_view, ref signature))| {
                let statement = ViewChangeStatement { batch: self.batch, view, lock_view };
                committee.verify(member, &statement, signature).is_some()
            });
        accept_proof(certificate, is_valid, "view certificate")
    }

    pub fn assemble_end_proof(
        &self,
        context: &Context,
        coin: &Coin,
    ) -> Option<VerifiedProof<EndProof>> {
        let (committee, state) = (context.committee(), self.current_view());
        let end_proof = if state.timeouts.0.len() >= committee.quorum_size() {
            Some(EndProof::Timeouts(state.timeouts.clone()))
        } else if state.ceremony_shares.0.len() > committee.fault_count() {
            Some(EndProof::CeremonyShares(state.ceremony_shares.clone()))
        } else {
            let shares = state.coin_shares.iter().map(|(member, share)| (member.index(), *share));
            coin.verifier.as_ref()?.combine_shares(&shares.collect::<Vec<_>>()).map(EndProof::Coin)
        };
        end_proof.map(VerifiedProof)
    }

    pub fn assemble_view_certificate(
        &self,
        context: &Context,
    ) -> Option<VerifiedProof<ViewCertificate>> {
        let received = &self.current_view().view_changes;
        (received.len() >= context.committee().quorum_size()).then(|| {
            let view_changes = received.iter().map(|(&member, (lock, signature))| {
                (member, (lock.as_ref().map(|lock| lock.view), *signature))
            });
            let locks = received.values().filter_map(|(lock, _)| lock.as_ref());
            let highest_lock = locks.max_by_key(|lock| lock.view).cloned();
            VerifiedProof(ViewCertificate { view_changes: view_changes.collect(), highest_lock })
        })
    }

    pub fn find_decision(&self, context: &Context) -> Option<VerifiedProof<Decision>> {
        (0..).zip(&self.views).find_map(|(view, state)| {
            let elected = state.elected?;
            let (digest, signatures) =
                self.find_commits(context, state.instances.get(&elected)?)?;
            let statement = self.build_vote(view, Phase::Commit, elected, digest);
            let end_proof = state.end_proof.clone().filter(|_| self.get_leader(view).is_none());
            Some(VerifiedProof(Decision {
                commits: CommitProof { statement, signatures },
                end_proof,
            }))
        })
    }
}
