//! Sends different blocks, reports, proposals, votes and handoffs to different peers.

use std::sync::Arc;

use qmix_crypto::Digest;
use qmix_protocol::agreement::{self, Phase, ViewMessage};
use qmix_protocol::certificate::BatchStatement;
use qmix_protocol::committee::{Certificate, CertificateCollector, MultiSignature, Statement};
use qmix_protocol::report::Report;
use qmix_protocol::{BatchNumber, Input, MemberIndex, MemberSet, Message, Peer, entry, handoff};

use super::adversary::{Adversary, Attack};
use super::forgery::{
    ReportPool, alter_digest, alter_key, alter_report, forge_attestation, forge_fragment,
    fork_block, send_proposal, send_votes,
};

#[derive(Default)]
pub(super) struct Equivocate {
    pool: ReportPool,
    /// The second value that a colluding leader proposed.
    second_proposal: Option<(BatchNumber, Digest)>,
    /// The signatures on the publication of the newest batch.
    publication: (BatchNumber, CertificateCollector<BatchStatement>),
}

fn invert_suspects(report: &mut Report) {
    report.suspects = MemberSet(!report.suspects.0 & 0x0f);
}

/// In even batches f honest members get the second proposal. In odd ones f+1 do, so that it
/// reaches a quorum with the colluders' votes.
fn gets_second_proposal(adversary: &Adversary, peer: Peer, batch: BatchNumber) -> bool {
    let count = adversary.signer().committee.fault_count() + batch.index() % 2;
    adversary.get_honest_members().iter().take(count).any(|member| member == peer.member)
}

fn build_partial_statement(mut statement: BatchStatement) -> BatchStatement {
    statement.packet_count = statement.packet_count.saturating_sub(1);
    statement.output_digest = alter_digest(statement.output_digest);
    statement
}

/// Claims the signers of `certificate` for `statement`, with only the member's own signature.
fn forge_certificate<S: Statement>(
    adversary: &Adversary,
    certificate: &Certificate<S>,
    statement: S,
) -> Certificate<S> {
    let signature = adversary.signer().sign_bls(&statement);
    Certificate { statement, signature: MultiSignature { signature, ..certificate.signature } }
}

impl Equivocate {
    /// Presents each publication to the group as the certificate that retires its batch.
    fn observe_publication(
        &mut self,
        adversary: &mut Adversary,
        from: MemberIndex,
        message: &Message,
    ) {
        let Message::Handoff(message) = message else { return };
        let handoff::Message::PublicationSignature { ref statement, signature } = **message else {
            return;
        };
        if statement.position.number > self.publication.0 {
            self.publication = (statement.position.number, CertificateCollector::default());
        }
        let (committee, collector) = (&adversary.signer().committee, &mut self.publication.1);
        if let Some(certificate) = collector.insert(committee, from, statement.clone(), signature) {
            let message = handoff::Message::BatchCertificate(certificate.into_inner());
            for peer in adversary.list_group_peers() {
                adversary.send_message(peer, message.clone());
            }
        }
    }

    fn alter_agreement(
        &mut self,
        adversary: &mut Adversary,
        to: Peer,
        message: agreement::Message,
    ) -> Option<Message> {
        self.pool.observe_message(&message);
        match message {
            agreement::Message::Report(signed) if adversary.is_victim(to) => {
                let signed = alter_report(adversary.signer(), &signed.report, invert_suspects);
                adversary.replace_message(agreement::Message::Report(Arc::new(signed)))
            }
            agreement::Message::View {
                batch,
                view,
                message: ViewMessage::Propose { ref certificate, .. },
            } => {
                let (signer, own_index) = (adversary.signer(), adversary.own_index());
                let report_count = signer.committee.quorum_size();
                let get_rank = |report: &Report| report.member != own_index;
                let value =
                    self.pool.build_value(signer, batch, report_count, invert_suspects, get_rank);
                let Some(value) = value else { return Some(message.into()) };
                let digest = agreement::hash_proposal(&value);
                self.second_proposal = Some((batch, digest));
                if gets_second_proposal(adversary, to, batch) {
                    send_proposal(adversary, to, (batch, view), value, certificate.clone());
                    return None;
                }
                if adversary.colluders.contains(to.member) {
                    let value = Arc::new(value);
                    adversary
                        .send_message(to, agreement::Message::Value { batch, view, digest, value });
                }
                Some(message.into())
            }
            agreement::Message::View {
                batch,
                view,
                message: ViewMessage::Vote { phase: Phase::Prepare, instance, digest, .. },
            } if gets_second_proposal(adversary, to, batch) => {
                let second = (self.second_proposal)
                    .filter(|item| item.0 == batch && adversary.colluders.contains(instance));
                let digest = second.map_or(alter_digest(digest), |item| item.1);
                send_votes(adversary, to, (batch, view), instance, digest);
                None
            }
            message => Some(message.into()),
        }
    }
}

fn alter_handoff(adversary: &Adversary, message: handoff::Message) -> Option<Message> {
    use handoff::Message::*;

    let signer = adversary.signer();
    adversary.replace_message(match message {
        BatchSignature { statement, .. } => {
            let statement = build_partial_statement(statement);
            BatchSignature { signature: signer.sign_bls(&statement), statement }
        }
        PublicationSignature { statement, .. } => {
            let statement = build_partial_statement(statement);
            PublicationSignature { signature: signer.sign_bls(&statement), statement }
        }
        BatchCertificate(certificate) => {
            let statement = build_partial_statement(certificate.statement.clone());
            let certificate = forge_certificate(adversary, &certificate, statement);
            BatchCertificate(certificate)
        }
        Key { batch, key } => Key { batch, key: alter_key(&key) },
        AcceptanceSignature { mut statement, .. } => {
            statement.digest = alter_digest(statement.digest);
            AcceptanceSignature { signature: signer.sign_bls(&statement), statement }
        }
        // The upstream group would delete the next batch if it believed this.
        AcceptanceCertificate(certificate) => {
            let mut statement = certificate.statement.clone();
            statement.position.number = statement.position.number.next();
            AcceptanceCertificate(forge_certificate(adversary, &certificate, statement))
        }
        message => return Some(message.into()),
    })
}

impl Attack for Equivocate {
    fn intercept_input(&mut self, adversary: &mut Adversary, input: Input) -> Option<Input> {
        if let Input::Message { from, message } = &input {
            self.observe_publication(adversary, from.member, message);
        }
        if let Input::Message { from, message: Message::Agreement(message) } = &input {
            self.pool.observe_message(message);
            if let agreement::Message::Value { batch, digest, .. } = message
                && adversary.colluders.contains(from.member)
            {
                self.second_proposal = Some((*batch, *digest));
            }
        }
        Some(input)
    }

    fn intercept_message(
        &mut self,
        adversary: &mut Adversary,
        to: Peer,
        message: Message,
    ) -> Option<Message> {
        self.observe_publication(adversary, adversary.own_index(), &message);
        match message {
            Message::Agreement(message) => self.alter_agreement(adversary, to, message),
            _ if !adversary.is_victim(to) => Some(message),
            Message::Entry(entry::Message::Block(block)) => {
                let fork = fork_block(&block, &adversary.signer().committee);
                adversary.replace_message(entry::Message::Block(fork))
            }
            Message::Handoff(message) => alter_handoff(adversary, *message),
            Message::Transfer(ref original) if let Some(forged) = forge_fragment(original) => {
                adversary.replace_message(forged)
            }
            Message::Attestation(attestation) => {
                adversary.replace_message(forge_attestation(attestation))
            }
            _ => Some(message),
        }
    }
}
