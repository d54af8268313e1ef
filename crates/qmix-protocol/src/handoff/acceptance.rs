//! The receiving side of handoff: stores and accepts the upstream group's batches.

use std::collections::BTreeMap;

use bytes::Bytes;
use qmix_crypto::{BlsSignature, Digest, HandoffKey};

use super::decryption::Decryption;
use super::{Message, Record, RecordKey};
use crate::blob::{Blob, BlobId};
use crate::certificate::{
    AcceptanceCertificate, AcceptanceStatement, BatchCertificate, BatchPosition,
};
use crate::committee::{CertificateCollector, Verified};
use crate::context::Context;
use crate::driver::{Action, DiskState, RecordError, Table};
use crate::ids::{BatchNumber, MemberIndex, Peer};
use crate::job::DecryptedInput;
use crate::transfer::{Missing, ObjectId, Part};
use crate::window::is_in_window;

/// A member signs acceptances at most this many batches ahead of agreement. That bounds what a
/// member with an old disk may have signed.
pub const ACCEPTANCE_WINDOW: u64 = 3;

#[derive(Default)]
struct Incoming {
    /// What the first verified upstream certificate, or the member's earlier signature, names.
    offer: Option<AcceptanceStatement>,
    /// The size of the batch according to the upstream certificate, or 0.
    byte_count: usize,
    decryption: Decryption,
    data: Option<(Digest, Blob)>,
    pending_store_count: usize,
    own_signature: Option<Message>,
    collector: CertificateCollector<AcceptanceStatement>,
    certificate: Option<AcceptanceCertificate>,
    /// The member had a record of the batch at its start, so the upstream group may have retired it.
    is_restored: bool,
}

impl Incoming {
    fn get_expected(&self) -> Option<&AcceptanceStatement> {
        self.certificate.as_ref().map(|certificate| &certificate.statement).or(self.offer.as_ref())
    }

    fn get_data(&self) -> Option<&Blob> {
        let (digest, blob) = self.data.as_ref()?;
        (self.get_expected()?.digest == *digest).then_some(blob)
    }
}

#[derive(Default)]
pub struct Acceptor {
    batches: BTreeMap<BatchNumber, Incoming>,
    retired_batch: BatchNumber,
    /// The last batch that [`Self::pop_input`] returned or that was retired.
    last_input_batch: BatchNumber,
    /// The acceptance certificate of the newest retired batch that had one here.
    retired_certificate: Option<AcceptanceCertificate>,
    first_signing_batch: BatchNumber,
}

impl Acceptor {
    pub fn new(disk: &DiskState, first_signing_batch: BatchNumber) -> Result<Self, RecordError> {
        let mut batches = BTreeMap::<BatchNumber, Incoming>::new();
        for record in Record::load_all(disk)? {
            match record {
                Record::SignedAcceptance(statement) => {
                    let batch = statement.position.number;
                    batches.entry(batch).or_default().offer = Some(statement);
                }
                Record::AcceptanceCertificate(certificate) => {
                    let batch = certificate.statement.position.number;
                    batches.entry(batch).or_default().certificate = Some(certificate);
                }
                Record::Checkpoint(_) | Record::BatchCertificate(_) => {}
            }
        }
        batches.values_mut().for_each(|incoming| incoming.is_restored = true);
        for (id, blob) in &disk.blobs {
            if let BlobId::Input { batch } = *id {
                batches.entry(batch).or_default().data =
                    Some((blob.compute_digest(), blob.clone()));
            }
        }
        Ok(Self { batches, first_signing_batch, ..Self::default() })
    }

    fn get_incoming(&mut self, batch: BatchNumber) -> Option<&mut Incoming> {
        is_in_window(self.retired_batch, batch).then(|| self.batches.entry(batch).or_default())
    }

    pub fn get_certificate(&self, batch: BatchNumber) -> Option<&AcceptanceCertificate> {
        self.batches.get(&batch)?.certificate.as_ref()
    }

    /// Counts no further than a member that is up to date would sign.
    pub fn count_accepted_from(&self, batch: BatchNumber) -> u8 {
        let window = self.batches.range(batch..=BatchNumber(batch.0 + ACCEPTANCE_WINDOW));
        window.filter(|(_, incoming)| incoming.certificate.is_some()).count() as u8
    }

    /// Returns the upstream output of `batch` for a member of this group.
    pub fn get_input(&self, batch: BatchNumber) -> Option<&Blob> {
        self.batches.get(&batch)?.get_data()
    }

    /// Returns the digest that a certificate gives the upstream output of `batch`.
    pub fn get_input_digest(&self, batch: BatchNumber) -> Option<Digest> {
        Some(self.batches.get(&batch)?.get_expected()?.digest)
    }

    /// Returns whether the input of a batch is not durable that was accepted before `next_batch`, or
    /// before the member's start.
    pub fn is_missing_packets(&self, next_batch: BatchNumber) -> bool {
        self.batches.iter().any(|(&batch, incoming)| {
            (incoming.is_restored || (batch < next_batch && incoming.certificate.is_some()))
                && (incoming.get_data().is_none() || incoming.pending_store_count > 0)
        })
    }

    /// Takes an upstream batch certificate. Returns false if it is forged or undersized.
    pub fn handle_offer(
        &mut self,
        context: &mut Context,
        from: Peer,
        certificate: BatchCertificate,
    ) -> bool {
        let statement = &certificate.statement;
        let batch = statement.position.number;
        let retired = self.retired_certificate.as_ref().filter(|_| batch <= self.retired_batch);
        if let Some(acceptance) = self.get_certificate(batch).or(retired) {
            context.send(from, Message::AcceptanceCertificate(acceptance.clone()));
            return true;
        }
        let Some(incoming) = self.get_incoming(batch) else { return true };
        if incoming.offer.is_none() {
            if statement.packet_count < context.config.parameters.min_batch_size
                || context
                    .upstream()
                    .and_then(|group| group.verify_certificate(&certificate))
                    .is_none()
            {
                return false;
            }
            let (position, digest) = (statement.position, statement.output_digest);
            incoming.offer = Some(AcceptanceStatement { position, digest });
            incoming.byte_count =
                statement.packet_count as usize * context.committee().packet_size.mixed_length();
            context.finish_stage(batch, "offer");
        }
        true
    }

    /// Returns `None` unless `batch` is in the window and the member lacks its input.
    fn get_decryption(&mut self, batch: BatchNumber) -> Option<&mut Decryption> {
        let incoming = self.get_incoming(batch)?;
        incoming.get_data().is_none().then_some(&mut incoming.decryption)
    }

    /// Takes an encrypted output that f+1 holders of the upstream group's last layer attest.
    pub fn handle_ciphertext(&mut self, batch: BatchNumber, ciphertext: Blob) {
        if let Some(decryption) = self.get_decryption(batch) {
            decryption.ciphertext = Some(ciphertext);
        }
    }

    /// Takes an unverified key from the upstream member `from`.
    pub fn handle_key(
        &mut self,
        context: &Context,
        from: MemberIndex,
        batch: BatchNumber,
        key: HandoffKey,
    ) {
        if context.upstream().is_some_and(|group| group.get_last_holders().contains(from))
            && let Some(decryption) = self.get_decryption(batch)
        {
            decryption.keys.insert(from, key);
        }
    }

    pub fn handle_decrypted(&mut self, context: &mut Context, output: DecryptedInput) {
        if let Some(decryption) = self.get_decryption(output.batch) {
            decryption.is_running = false;
        }
        if let Some(input) = output.input {
            self.handle_input(context, output.batch, input);
        }
    }

    /// Stores the upstream output of `batch` if a certificate names it.
    pub fn handle_input(&mut self, context: &mut Context, batch: BatchNumber, blob: Blob) {
        let digest = blob.compute_digest();
        if let Some(incoming) = self.batches.get_mut(&batch)
            && incoming.get_data().is_none()
            && incoming.get_expected().is_some_and(|statement| statement.digest == digest)
        {
            let id = BlobId::Input { batch };
            context.actions.push(Action::StoreBlob { id, blob: blob.clone() });
            context.finish_stage(batch, "download");
            incoming.pending_store_count += 1;
            (incoming.data, incoming.decryption) = (Some((digest, blob)), Decryption::default());
        }
    }

    pub fn handle_signature(
        &mut self,
        context: &mut Context,
        from: MemberIndex,
        statement: AcceptanceStatement,
        signature: BlsSignature,
    ) {
        let incoming = self.get_incoming(statement.position.number);
        if let Some(incoming) = incoming.filter(|incoming| incoming.certificate.is_none())
            && let Some(certificate) =
                incoming.collector.insert(context.committee(), from, statement, signature)
        {
            self.insert_certificate(context, certificate);
        }
    }

    /// Takes an acceptance certificate of this group. Returns false if it is forged.
    pub fn handle_certificate(
        &mut self,
        context: &mut Context,
        certificate: AcceptanceCertificate,
    ) -> bool {
        let batch = certificate.statement.position.number;
        if batch <= self.retired_batch || self.get_certificate(batch).is_some() {
            return true;
        }
        let certificate = context.committee().verify_certificate(certificate);
        certificate.map(|certificate| self.insert_certificate(context, certificate)).is_some()
    }

    fn insert_certificate(
        &mut self,
        context: &mut Context,
        certificate: Verified<AcceptanceCertificate>,
    ) {
        let (batch, certificate) =
            (certificate.statement.position.number, certificate.into_inner());
        Record::AcceptanceCertificate(certificate.clone()).store(context);
        let message = Message::AcceptanceCertificate(certificate.clone());
        if let Some(upstream) = context.own_group().previous() {
            context.send_to_group(upstream, message.clone());
        }
        context.broadcast(message);
        self.batches.entry(batch).or_default().certificate = Some(certificate);
    }

    /// Sends `member` the acceptance certificate of each open batch, or else this member's signature.
    pub fn resend(&self, context: &mut Context, member: MemberIndex) {
        for incoming in self.batches.values() {
            let certificate = incoming.certificate.clone().map(Message::AcceptanceCertificate);
            if let Some(message) = certificate.or_else(|| incoming.own_signature.clone()) {
                context.send_to_member(member, message);
            }
        }
    }

    /// Makes room for the signatures of members that signed wrongly and have corrected themselves.
    pub fn forget_signatures(&mut self) {
        for incoming in self.batches.values_mut() {
            (incoming.collector, incoming.own_signature) = (CertificateCollector::default(), None);
        }
    }

    pub fn handle_blob_stored(&mut self, batch: BatchNumber) {
        if let Some(incoming) = self.batches.get_mut(&batch) {
            incoming.pending_store_count = incoming.pending_store_count.saturating_sub(1);
        }
    }

    pub fn handle_retired(&mut self, context: &mut Context, batch: BatchNumber) {
        self.retired_batch = batch;
        self.last_input_batch = self.last_input_batch.max(batch);
        let open_batches = self.batches.split_off(&batch.next());
        for (batch, incoming) in std::mem::replace(&mut self.batches, open_batches) {
            context.delete_record(Table::Handoff, &RecordKey::SignedAcceptance(batch));
            if incoming.data.is_some() {
                context.actions.push(Action::DeleteBlob(BlobId::Input { batch }));
            }
            if let Some(previous) =
                incoming.certificate.and_then(|c| self.retired_certificate.replace(c))
            {
                let key = RecordKey::AcceptanceCertificate(previous.statement.position.number);
                context.delete_record(Table::Handoff, &key);
            }
        }
    }

    /// Returns the packets of the next batch. The upstream certificate is unique, so the member mixes
    /// them while its group accepts and decides the batch.
    pub fn pop_input(&mut self) -> Option<(BatchPosition, Vec<Bytes>)> {
        let incoming = self.batches.get(&self.last_input_batch.next())?;
        let position = incoming.get_expected()?.position;
        let packets = incoming.get_data()?.to_slices();
        self.last_input_batch = position.number;
        Some((position, packets))
    }

    /// Appends the upstream outputs that a certificate names and the member lacks.
    pub fn list_missing(&self, missing: &mut Vec<Missing>) {
        for (&batch, incoming) in &self.batches {
            if is_in_window(self.retired_batch, batch)
                && incoming.get_expected().is_some()
                && incoming.get_data().is_none()
            {
                if incoming.decryption.needs_ciphertext() {
                    let byte_count = incoming.byte_count;
                    missing
                        .push(Missing::pushed(ObjectId::Batch(batch, Part::Handoff), byte_count));
                }
                // The upstream group retires an accepted batch, and may never send the rest of it.
                if incoming.certificate.is_some() {
                    missing.push(Missing::certified(ObjectId::Batch(batch, Part::Input)));
                }
            }
        }
    }

    /// `open_batch` is the first batch that this group has not decided.
    pub fn poll(&mut self, context: &mut Context, open_batch: BatchNumber) {
        for (&batch, incoming) in &mut self.batches {
            // Without a certificate, the member could not check the plaintext.
            if incoming.get_expected().is_some() {
                incoming.decryption.poll(context, batch);
            }
        }
        let first_batch = self.first_signing_batch.max(self.retired_batch.next());
        for batch in first_batch.0..=open_batch.0 + ACCEPTANCE_WINDOW {
            self.sign_batch(context, BatchNumber(batch));
        }
    }

    fn sign_batch(&mut self, context: &mut Context, batch: BatchNumber) {
        let previous = batch.previous().unwrap_or_default();
        let is_next = previous <= self.retired_batch || self.get_certificate(previous).is_some();
        let Some(incoming) = self.batches.get_mut(&batch) else { return };
        let is_durable = incoming.get_data().is_some() && incoming.pending_store_count == 0;
        if let Some(statement) = incoming.offer.clone()
            && is_next
            && is_durable
            && incoming.certificate.is_none()
            && incoming.own_signature.is_none()
        {
            Record::SignedAcceptance(statement.clone()).store(context);
            let signature = context.signer().sign_bls(&statement);
            let message = Message::AcceptanceSignature { statement: statement.clone(), signature };
            context.broadcast(message.clone());
            incoming.own_signature = Some(message);
            self.handle_signature(context, context.own_index(), statement, signature);
        }
    }
}
