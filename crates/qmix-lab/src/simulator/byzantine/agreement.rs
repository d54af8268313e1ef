//! Attacks on the agreement.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use qmix_crypto::{Digest, Signature};
use qmix_protocol::agreement::{
    self, Lock, Phase, TimeoutStatement, ViewCertificate, ViewChangeStatement, ViewMessage,
    VoteStatement, hash_proposal,
};
use qmix_protocol::report::{ReportBody, SignedReport, Value};
use qmix_protocol::{Action, BatchNumber, MemberIndex, MemberSet, Message, Peer};
use rand::Rng;

use super::{Behavior, ByzantineMember};

type ViewId = (BatchNumber, u64);

/// What the member has seen and sent.
#[derive(Default)]
pub(super) struct AgreementAttack {
    reports: BTreeMap<BatchNumber, BTreeMap<MemberIndex, SignedReport>>,
    view_changes: BTreeMap<ViewId, BTreeMap<MemberIndex, (Option<Lock>, Signature)>>,
    /// The messages that replace the proposal of each view.
    second_proposals: BTreeMap<ViewId, Vec<Message>>,
    votes: BTreeSet<(ViewId, MemberIndex, Digest)>,
}

fn wrap_message((batch, view): ViewId, message: ViewMessage) -> Message {
    agreement::Message::View { batch, view, message }.into()
}

fn count_lanes(signed: &SignedReport) -> usize {
    match &signed.report.body {
        ReportBody::Entry(body) => body.certificates.len(),
        _ => 0,
    }
}

impl ByzantineMember {
    pub(super) fn observe_agreement_message(
        &mut self,
        from: MemberIndex,
        message: &agreement::Message,
    ) {
        match message {
            agreement::Message::Report(signed) => self.insert_report(signed),
            agreement::Message::Value { value, .. } => {
                value.reports.iter().for_each(|signed| self.insert_report(signed));
            }
            &agreement::Message::View { batch, view, ref message } => match *message {
                ViewMessage::ViewChange { ref lock, signature, .. } => {
                    let view_changes =
                        self.agreement.view_changes.entry((batch, view)).or_default();
                    view_changes.insert(from, (lock.clone(), signature));
                }
                ViewMessage::Propose { digest, .. } => {
                    self.vote_at_once((batch, view), from, digest)
                }
                _ => {}
            },
            _ => {}
        }
    }

    pub(super) fn rewrite_agreement_message(
        &mut self,
        to: Peer,
        message: &mut agreement::Message,
    ) -> Vec<Message> {
        let is_censoring = self.has_behavior(Behavior::Censor);
        match message {
            agreement::Message::Report(signed) => {
                self.insert_report(signed);
                if is_censoring {
                    *signed = Arc::new(self.alter_own_report(signed, self.targets));
                }
            }
            &mut agreement::Message::View { batch, view, ref mut message } => match message {
                ViewMessage::Propose { certificate, .. } => {
                    // Against a lock, the second value needs the votes of a whole quorum.
                    let has_lock =
                        certificate.as_ref().is_some_and(|item| item.highest_lock.is_some());
                    let is_target = has_lock || self.targets.contains(to.member);
                    if (is_censoring || self.has_behavior(Behavior::Equivocate) && is_target)
                        && let Some(messages) = self.get_second_proposal((batch, view), certificate)
                    {
                        return messages;
                    }
                }
                ViewMessage::ViewChange { lock, signature, .. }
                    if self.behaviors.contains(&Behavior::VoteForEverything) =>
                {
                    (*lock, *signature) = (None, self.sign_unlocked_view_change((batch, view)));
                }
                _ => {}
            },
            _ => {}
        }
        vec![message.clone().into()]
    }

    fn insert_report(&mut self, signed: &SignedReport) {
        let reports = self.agreement.reports.entry(signed.report.batch).or_default();
        reports.entry(signed.report.member).or_insert_with(|| signed.clone());
    }

    fn alter_own_report(&self, signed: &SignedReport, suspects: MemberSet) -> SignedReport {
        let mut report = signed.report.clone();
        report.suspects = suspects;
        if let ReportBody::Entry(body) = &mut report.body {
            body.certificates.clear();
        }
        SignedReport { signature: self.config.signer.sign(&report), report }
    }

    fn sign_unlocked_view_change(&self, (batch, view): ViewId) -> Signature {
        self.config.signer.sign(&ViewChangeStatement { batch, view, lock_view: None })
    }

    fn build_votes(
        &self,
        (batch, view): ViewId,
        instance: MemberIndex,
        digest: Digest,
    ) -> [Message; 2] {
        [Phase::Prepare, Phase::Commit].map(|phase| {
            let signature =
                self.config.signer.sign(&VoteStatement { batch, view, phase, instance, digest });
            wrap_message((batch, view), ViewMessage::Vote { phase, instance, digest, signature })
        })
    }

    fn vote_at_once(&mut self, view_id: ViewId, instance: MemberIndex, digest: Digest) {
        if !self.has_behavior(Behavior::VoteForEverything)
            || !self.agreement.votes.insert((view_id, instance, digest))
        {
            return;
        }
        let (signer, (batch, view)) = (&self.config.signer, view_id);
        let mut messages = self.build_votes(view_id, instance, digest).to_vec();
        if view <= signer.committee.fault_count() as u64 {
            let signature = signer.sign(&TimeoutStatement { batch, view });
            messages.push(wrap_message(view_id, ViewMessage::Timeout(signature)));
        }
        for member in signer.committee.members().iter().filter(|&member| member != signer.index) {
            let to = Peer { group: signer.committee.group, member };
            let sends =
                messages.iter().map(|message| Action::Send { to, message: message.clone() });
            self.extra_actions.extend(sends);
        }
    }

    /// Returns a proposal of the reports with the fewest lanes, with this member's votes for it.
    fn get_second_proposal(
        &mut self,
        view_id: ViewId,
        certificate: &Option<ViewCertificate>,
    ) -> Option<Vec<Message>> {
        if let Some(messages) = self.agreement.second_proposals.get(&view_id) {
            return Some(messages.clone());
        }
        let ((batch, view), own_index) = (view_id, self.config.signer.index);
        let mut reports: Vec<_> = self.agreement.reports.get(&batch)?.values().cloned().collect();
        let suspects = MemberSet(self.rng.random());
        for signed in reports.iter_mut().filter(|signed| signed.report.member == own_index) {
            *signed = self.alter_own_report(signed, suspects);
        }
        reports.sort_by_key(|signed| (count_lanes(signed), signed.report.member != own_index));
        let quorum_size = self.config.signer.committee.quorum_size();
        let is_short = self.has_behavior(Behavior::Censor) && view == 0 && self.rng.random();
        reports.truncate(if is_short {
            self.rng.random_range(1..quorum_size)
        } else {
            quorum_size
        });
        reports.sort_by_key(|signed| signed.report.member);

        let value = Arc::new(Value { reports });
        let digest = hash_proposal(&value);
        let certificate = self.build_lowest_certificate(view_id).or_else(|| certificate.clone());
        let mut messages = vec![
            agreement::Message::Value { batch, view, digest, value }.into(),
            wrap_message(view_id, ViewMessage::Propose { digest, certificate }),
        ];
        messages.extend(self.build_votes(view_id, own_index, digest));
        self.agreement.second_proposals.insert(view_id, messages.clone());
        Some(messages)
    }

    /// Returns the previous view's certificate with the lowest locks, and sometimes hides those.
    fn build_lowest_certificate(&mut self, (batch, view): ViewId) -> Option<ViewCertificate> {
        let previous_id = (batch, view.checked_sub(1)?);
        let mut view_changes = self.agreement.view_changes.get(&previous_id)?.clone();
        view_changes
            .insert(self.config.signer.index, (None, self.sign_unlocked_view_change(previous_id)));
        let get_lock_view = |lock: &Option<Lock>| lock.as_ref().map(|lock| lock.view);
        let mut entries: Vec<_> = view_changes.into_iter().collect();
        entries.sort_by_key(|(_, (lock, _))| get_lock_view(lock));
        let entries = entries.get(..self.config.signer.committee.quorum_size())?;
        let (_, (highest_lock, _)) = entries.last()?;
        Some(ViewCertificate {
            view_changes: (entries.iter())
                .map(|(member, (lock, signature))| (*member, (get_lock_view(lock), *signature)))
                .collect(),
            highest_lock: highest_lock.clone().filter(|_| self.rng.random_ratio(4, 5)),
        })
    }
}
