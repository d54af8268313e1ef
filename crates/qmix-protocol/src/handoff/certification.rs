//! The sending side of handoff: batch certificates, retirement and checkpoints.

use std::collections::BTreeMap;

use qmix_crypto::BlsSignature;

use super::publication::Publication;
use super::{Checkpoint, Message, Record, RecordKey, VerifiedCheckpoint};
use crate::certificate::{AcceptanceCertificate, BatchCertificate, BatchPosition, BatchStatement};
use crate::committee::{CertificateCollector, Verified};
use crate::context::Context;
use crate::driver::{Action, DiskState, Event, RecordError, Table};
use crate::ids::{BatchNumber, MemberIndex, Peer};
use crate::ledger::Ledger;
use crate::mixing::{MixResult, Mixer};
use crate::window::{BATCH_WINDOW, is_in_window};

struct Decision {
    position: BatchPosition,
    ledger: Ledger,
}

impl Decision {
    /// The statement is a function of the decisions, so signing it again is never a conflict.
    fn build_statement(&self, result: MixResult) -> BatchStatement {
        BatchStatement {
            position: self.position,
            packet_count: result.summary.packet_count,
            output_digest: result.summary.digest,
            hashes_digest: result.hashes_digest,
            ledger_digest: self.ledger.compute_digest(),
            directory_version: self.ledger.keys.directory_version(),
            bucket_root: result.summary.bucket_root,
        }
    }
}

/// A batch that is not retired.
#[derive(Default)]
struct OpenBatch {
    decision: Option<Decision>,
    collector: CertificateCollector<BatchStatement>,
    signed_result: Option<MixResult>,
    own_signature: Option<Message>,
    certificate: Option<Verified<BatchCertificate>>,
    acceptance: Option<Verified<AcceptanceCertificate>>,
    publication: Publication,
}

#[derive(Default)]
pub struct Certifier {
    checkpoint: Option<Checkpoint>,
    /// The certificates of open batches and of those whose hashes are kept.
    certificates: BTreeMap<BatchNumber, BatchCertificate>,
    open: BTreeMap<BatchNumber, OpenBatch>,
    /// Set while an output is held because it is too small.
    pub alarm: Option<String>,
}

impl Certifier {
    pub fn new(context: &mut Context, disk: &DiskState) -> Result<Self, RecordError> {
        let mut certifier = Self::default();
        for record in Record::load_all(disk)? {
            match record {
                Record::Checkpoint(checkpoint) => certifier.checkpoint = Some(*checkpoint),
                Record::BatchCertificate(certificate) => {
                    certifier
                        .certificates
                        .insert(certificate.statement.position.number, certificate);
                }
                Record::SignedAcceptance(_) | Record::AcceptanceCertificate(_) => {}
            }
        }
        let first_open_batch = certifier.retired_batch().next();
        for (&batch, stored) in certifier.certificates.range(first_open_batch..) {
            let certificate = context.committee().verify_certificate(stored.clone());
            certifier.open.insert(batch, OpenBatch { certificate, ..OpenBatch::default() });
        }
        if context.downstream().is_none() {
            let newest =
                certifier.certificates.values().rev().take(2 * BATCH_WINDOW as usize).rev();
            context.actions.extend(newest.cloned().map(Action::PublishOutput));
        }
        Ok(certifier)
    }

    pub fn checkpoint(&self) -> Option<&Checkpoint> {
        self.checkpoint.as_ref()
    }

    pub fn retired_batch(&self) -> BatchNumber {
        self.checkpoint.as_ref().map_or(BatchNumber::CEREMONY, Checkpoint::batch)
    }

    pub fn get_certificate(&self, batch: BatchNumber) -> Option<&BatchCertificate> {
        self.certificates.get(&batch)
    }

    pub fn find_first_uncertified_batch(&self) -> BatchNumber {
        let mut batch = self.retired_batch().next();
        while self.certificates.contains_key(&batch) {
            batch = batch.next();
        }
        batch
    }

    fn get_open_batch(&mut self, batch: BatchNumber) -> Option<&mut OpenBatch> {
        is_in_window(self.retired_batch(), batch).then(|| self.open.entry(batch).or_default())
    }

    /// `ledger` is the state after the decision.
    pub fn handle_decision(&mut self, position: BatchPosition, ledger: Ledger) {
        if position.number > self.retired_batch() {
            let decision = Decision { position, ledger };
            self.open.entry(position.number).or_default().decision = Some(decision);
        }
    }

    pub fn handle_signature(
        &mut self,
        context: &mut Context,
        from: MemberIndex,
        statement: BatchStatement,
        signature: BlsSignature,
    ) {
        let batch = statement.position.number;
        if !self.certificates.contains_key(&batch)
            && let Some(open) = self.get_open_batch(batch)
            && let Some(certificate) =
                open.collector.insert(context.committee(), from, statement, signature)
        {
            self.insert_certificate(context, certificate);
        }
    }

    pub fn handle_publication_signature(
        &mut self,
        context: &mut Context,
        from: MemberIndex,
        statement: BatchStatement,
        signature: BlsSignature,
    ) {
        if context.downstream().is_none()
            && let Some(open) = self.get_open_batch(statement.position.number)
        {
            open.publication.handle_signature(context, from, statement, signature);
        }
    }

    /// Takes a certificate of this group. Returns false if it is forged, or is only a publication,
    /// which would displace the certificate that retires the batch.
    pub fn handle_certificate(
        &mut self,
        context: &mut Context,
        certificate: BatchCertificate,
        first_retained_batch: BatchNumber,
    ) -> bool {
        let batch = certificate.statement.position.number;
        if certificate.statement.is_publication() {
            return false;
        }
        if self.certificates.contains_key(&batch)
            || batch < first_retained_batch && batch <= self.retired_batch()
        {
            return true;
        }
        let certificate = context.committee().verify_certificate(certificate);
        certificate.map(|certificate| self.insert_certificate(context, certificate)).is_some()
    }

    fn insert_certificate(&mut self, context: &mut Context, verified: Verified<BatchCertificate>) {
        let certificate = verified.clone().into_inner();
        let statement = &certificate.statement;
        let BatchPosition { number: batch, epoch, .. } = statement.position;
        Record::BatchCertificate(certificate.clone()).store(context);
        let (packet_count, digest) = (statement.packet_count, statement.output_digest);
        context.emit(Event::Certified { batch, epoch, packet_count, digest });
        if context.downstream().is_none() {
            context.actions.push(Action::PublishOutput(certificate.clone()));
        }
        if batch > self.retired_batch() {
            context.finish_stage(batch, "certificate");
            self.open.entry(batch).or_default().certificate = Some(verified);
            let message = Message::BatchCertificate(certificate.clone());
            if context.downstream().is_some() {
                context.send_to_group(context.own_group().next(), message.clone());
            }
            context.broadcast(message);
        }
        self.certificates.insert(batch, certificate);
    }

    /// Takes the next group's acceptance certificate. Returns false if it is forged.
    pub fn handle_acceptance(
        &mut self,
        context: &Context,
        certificate: AcceptanceCertificate,
    ) -> bool {
        let open = self.get_open_batch(certificate.statement.position.number);
        let Some(open) = open.filter(|open| open.acceptance.is_none()) else { return true };
        open.acceptance =
            context.downstream().and_then(|next| next.verify_certificate(certificate));
        open.acceptance.is_some()
    }

    /// Retires every batch up to that of `checkpoint`.
    pub fn set_checkpoint(&mut self, context: &mut Context, checkpoint: VerifiedCheckpoint) {
        let batch = checkpoint.batch();
        let (checkpoint, certificate) = checkpoint.into_parts();
        Record::Checkpoint(Box::new(checkpoint.clone())).store(context);
        self.checkpoint = Some(checkpoint);
        for peer in context.list_linked_peers() {
            self.return_acceptance(context, peer);
        }
        if !self.certificates.contains_key(&batch) {
            self.insert_certificate(context, certificate);
        }
        self.open = self.open.split_off(&batch.next());
        self.alarm = None;
    }

    /// Sends the checkpoint's acceptance certificate to `peer`, if that is in the next group. Its
    /// signers held the certificates of all earlier batches.
    pub fn return_acceptance(&self, context: &mut Context, peer: Peer) {
        if peer.group > context.own_group()
            && let Some(certificate) = self.checkpoint().and_then(|item| item.acceptance.clone())
        {
            context.send(peer, Message::ReturnedAcceptance(certificate));
        }
    }

    /// Returns the newest checkpoint that this member can prove, if it is not set yet.
    ///
    /// A member signs a batch or an acceptance only after the previous one is certified, so a
    /// proof for one batch covers all earlier ones.
    pub fn find_next_checkpoint(&self, context: &Context) -> Option<VerifiedCheckpoint> {
        self.open.values().rev().find_map(|open| {
            let (certificate, decision) = (open.certificate.as_ref()?, open.decision.as_ref()?);
            VerifiedCheckpoint::new(
                context,
                certificate,
                open.acceptance.as_ref(),
                &decision.ledger,
            )
        })
    }

    pub fn poll(&mut self, context: &mut Context, mixer: &Mixer) {
        if context.downstream().is_none() {
            self.sign_publications(context, mixer);
        }
        while self.sign_next_batch(context, mixer) {}
        let window_start = BatchNumber(self.retired_batch().0.saturating_sub(2 * BATCH_WINDOW));
        let end = mixer.history.get_first_retained_batch().min(window_start);
        while let Some(entry) = self.certificates.first_entry().filter(|entry| *entry.key() < end) {
            context.delete_record(
                Table::Handoff,
                &RecordKey::BatchCertificate(entry.remove_entry().0),
            );
        }
    }

    /// Signs for each batch whose predecessor has either certificate. A holder of the last layer waits
    /// until its output is durable. Any quorum includes an honest holder, so a published batch is on an
    /// honest disk.
    fn sign_publications(&mut self, context: &mut Context, mixer: &Mixer) {
        let is_holder = context.committee().get_last_holders().contains(context.own_index());
        let mut batch = self.find_first_uncertified_batch();
        while let Some(OpenBatch { decision: Some(decision), publication, .. }) =
            self.open.get_mut(&batch)
        {
            // Cheaters may have completed the publication for this member only, so it still signs.
            if !publication.is_signed
                && let Some(result) = mixer.get_result(context, batch)
                && !(is_holder && result.is_unstored)
                && result.summary.packet_count >= context.config.parameters.min_batch_size
            {
                publication.sign_statement(context, decision.build_statement(result));
            }
            if !publication.is_certified {
                break;
            }
            batch = batch.next();
        }
    }

    /// Returns whether it signed.
    fn sign_next_batch(&mut self, context: &mut Context, mixer: &Mixer) -> bool {
        let batch = self.find_first_uncertified_batch();
        let Some(open) = self.open.get_mut(&batch) else { return false };
        // The result changes only if more than f members attested a wrong output and then the right
        // one.
        let result = mixer
            .get_result(context, batch)
            .filter(|&item| !item.is_unstored && open.signed_result != Some(item));
        let (Some(decision), Some(result)) = (&open.decision, result) else { return false };
        let (packet_count, min_batch_size) =
            (result.summary.packet_count, context.config.parameters.min_batch_size);
        if packet_count < min_batch_size {
            if self.alarm.is_none() {
                let reason = format!(
                    "batch {batch} is held: packet_count {packet_count} is below min_batch_size \
                     {min_batch_size}, so a group has more than f faulty members"
                );
                self.alarm = Some(reason.clone());
                context.emit(Event::Alarm { reason });
            }
            return false;
        }
        let statement = decision.build_statement(result);
        let signature = context.signer().sign_bls(&statement);
        let message = Message::BatchSignature { statement: statement.clone(), signature };
        context.broadcast(message.clone());
        (open.signed_result, open.own_signature) = (Some(result), Some(message));
        self.handle_signature(context, context.own_index(), statement, signature);
        true
    }

    /// Sends `peer` the certificates of the open batches, and a member of this group the signature
    /// on the batch that has none.
    pub fn resend(&self, context: &mut Context, peer: Peer) {
        for (batch, open) in self.open.iter().take(BATCH_WINDOW as usize) {
            let message = match self.certificates.get(batch) {
                Some(certificate) if peer.group >= context.own_group() => {
                    Some(Message::BatchCertificate(certificate.clone()))
                }
                None if peer.group == context.own_group() => open.own_signature.clone(),
                _ => None,
            };
            if let Some(message) = message {
                context.send(peer, message);
            }
        }
    }

    /// Makes room for the signatures of members that signed wrongly and have corrected themselves.
    pub fn forget_signatures(&mut self) {
        for open in self.open.values_mut() {
            (open.collector, open.signed_result) = (CertificateCollector::default(), None);
        }
    }
}
