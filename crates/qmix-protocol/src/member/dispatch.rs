//! Routes each input to its module, after checking that the sender may send it.

use std::time::Duration;

use super::refuse_request;
use super::running::{RunningMember, build_entry_view};
use crate::blob::BlobId;
use crate::context::Context;
use crate::driver::{Action, Input, JobOutput};
use crate::ids::{BatchNumber, Peer};
use crate::message::Message;
use crate::report::Report;
use crate::window::RETRY_INTERVAL;
use crate::{entry, handoff};

/// A resynchronization resends blocks ahead of all batches, so a peer gets one per `RETRY_INTERVAL`. It
/// may be this far ahead of that rate, because a restart and its new connections cause several.
const RESYNCHRONIZATION_BURST: Duration = RETRY_INTERVAL.saturating_mul(2);

impl RunningMember {
    pub fn answer_resynchronization_requests(&mut self, context: &mut Context) {
        for peer in self.resynchronization_requests.clone() {
            let limit = self.resynchronization_limits.entry(peer).or_default();
            if context.is_due(limit.get_ready_time(RESYNCHRONIZATION_BURST)) {
                limit.consume(context.now, RETRY_INTERVAL);
                self.resynchronization_requests.remove(&peer);
                self.handle_connected(context, peer);
            }
        }
    }

    /// Repeats this member's attestations, signatures and certificates of the open batches.
    fn resend(&self, context: &mut Context, peer: Peer) {
        if peer.group == context.own_group() {
            self.acceptor.resend(context, peer.member);
            self.mixer.resend(context, peer.member);
        }
        self.certifier.resend(context, peer);
    }

    pub fn poll_retry(&mut self, context: &mut Context) {
        if context.is_due(self.next_retry) {
            self.next_retry = context.now + RETRY_INTERVAL;
            for peer in context.list_linked_peers() {
                self.resend(context, peer);
                self.mixer.resend_handoff_keys(context, peer, self.certifier.retired_batch());
            }
        }
    }

    pub fn handle_input(&mut self, context: &mut Context, input: Input) {
        self.resources.observe_input(context, &input);
        match (input, &mut self.entry) {
            (Input::RefusedStatusChecks(count), Some(entry)) => entry.record_refusals(count),
            (Input::Message { from, message }, _) => self.handle_message(context, from, message),
            (Input::Connected(peer), _) => {
                self.transfers.handle_lost_connection(peer);
                self.handle_connected(context, peer);
                // The lost messages may include this member's own request to resend.
                context.send(peer, Message::Resynchronize);
            }
            (Input::Request { id, request }, Some(entry)) => {
                let view = build_entry_view(
                    context,
                    &self.keys,
                    &self.mixer,
                    &self.health,
                    &self.resources,
                );
                entry.handle_request(context, id, request, &view);
            }
            (Input::Request { id, request }, None) => {
                context.actions.push(Action::Respond { id, response: refuse_request(&request) });
            }
            (Input::BlobStored(BlobId::Input { batch }), _) => {
                self.acceptor.handle_blob_stored(batch)
            }
            (Input::BlobStored(id @ (BlobId::Hashes { .. } | BlobId::EpochHashes { .. })), _) => {
                self.mixer.history.handle_blob_stored(id);
            }
            (Input::BlobStored(id), Some(entry)) => entry.handle_blob_stored(context, id),
            (Input::OutputStored(batch), _) => self.mixer.handle_output_stored(batch),
            (Input::JobFinished(JobOutput::Mixing(output)), _) => {
                self.mixer.handle_job(context, &mut self.transfers, output)
            }
            (Input::JobFinished(JobOutput::Transfer(output)), _) => {
                if let Some((object, blob)) = self.transfers.handle_job(context, output) {
                    self.handle_object(context, object, blob);
                }
            }
            (Input::JobFinished(JobOutput::Handoff(output)), _) => {
                self.acceptor.handle_decrypted(context, output)
            }
            (Input::JobFinished(JobOutput::Entry(output)), Some(entry)) => {
                if let entry::JobOutput::Inclusion { unreadable_epoch: Some(epoch), .. } = output {
                    self.mixer.history.hashes.set_readable(epoch, false);
                }
                entry.handle_job(context, output)
            }
            (Input::JobFinished(JobOutput::Repair(output)), _) => {
                self.repair.handle_job(context, &mut self.mixer.history.hashes, output)
            }
            _ => {}
        }
    }

    pub fn handle_connected(&mut self, context: &mut Context, peer: Peer) {
        if peer.group == context.own_group() {
            self.watermarks.handle_connected(context, peer.member);
            self.agreement.handle_connected(context, peer.member);
            self.opening.handle_connected(context, peer.member);
            if let Some(entry) = &mut self.entry {
                entry.handle_connected(context, peer.member);
            }
        }
        self.health.handle_connected(context, peer);
        self.keys.handle_connected(context, peer);
        self.transfers.handle_connected(context, peer);
        self.certifier.return_acceptance(context, peer);
        self.resend(context, peer);
        // A member that was away may still download the outputs of retired batches.
        self.mixer.resend_handoff_keys(context, peer, BatchNumber::CEREMONY);
    }

    fn handle_message(&mut self, context: &mut Context, from: Peer, message: Message) {
        match message {
            Message::Resynchronize => {
                self.resynchronization_requests.insert(from);
            }
            Message::Heartbeat(heartbeat) => {
                self.health.handle_heartbeat(context.now, from, heartbeat)
            }
            Message::Keys(message) => self.keys.handle_message(context, from, message),
            Message::Handoff(message) => {
                if !self.peer_blocklist.is_blocked(context.now, from)
                    && !self.handle_handoff(context, from, *message)
                {
                    self.peer_blocklist.record_forgery(context.now, from);
                }
            }
            Message::Transfer(message) => self.handle_transfer(context, from, message),
            // The `Member` handles those within the entry group.
            Message::Status(_) => {}
            _ if from.group != context.own_group() => {}
            Message::Recovery(message) => {
                let proof = self.agreement.get_latest_proof();
                self.watermarks.handle_message(context, from.member, message, proof);
            }
            Message::Probe(probe) => self.link_delays.handle_probe(context, from.member, probe),
            Message::Repair(message) => self.repair.handle_message(context, from.member, message),
            Message::Opening(signed) => self.opening.handle_signature(context, from.member, signed),
            Message::Attestation(message) => {
                self.mixer.handle_attestation(context, from.member, message)
            }
            Message::Entry(message) => {
                if let Some(entry) = &mut self.entry {
                    entry.handle_message(context, from.member, message);
                }
            }
            Message::Agreement(message) => {
                let (ledger, config) = (&self.ledger, context.config.clone());
                let is_valid = |report: &Report| ledger.is_report_valid(&config, report);
                self.agreement.handle_message(context, from.member, message, &is_valid);
                self.drain_agreement(context);
            }
        }
    }

    /// Returns false if the message holds a forged certificate.
    fn handle_handoff(
        &mut self,
        context: &mut Context,
        from: Peer,
        message: handoff::Message,
    ) -> bool {
        use handoff::Message::*;
        use std::cmp::Ordering::{Equal, Greater, Less};

        match (from.group.cmp(&context.own_group()), message) {
            (Less, BatchCertificate(certificate)) => {
                return self.acceptor.handle_offer(context, from, certificate);
            }
            (Less, Key { batch, key }) => {
                self.acceptor.handle_key(context, from.member, batch, key)
            }
            (Greater, AcceptanceCertificate(certificate)) => {
                return self.certifier.handle_acceptance(context, certificate);
            }
            (Equal, BatchCertificate(certificate)) => {
                let first_retained_batch = self.mixer.history.get_first_retained_batch();
                return self.certifier.handle_certificate(
                    context,
                    certificate,
                    first_retained_batch,
                );
            }
            (Equal, AcceptanceCertificate(certificate))
            | (Less, ReturnedAcceptance(certificate)) => {
                return self.acceptor.handle_certificate(context, certificate);
            }
            (Equal, Checkpoint(checkpoint))
                if checkpoint.batch() > self.certifier.retired_batch() =>
            {
                let Some(checkpoint) = checkpoint.verify(context) else { return false };
                self.advance_checkpoint(context, checkpoint);
            }
            (Equal, BatchSignature { statement, signature }) => {
                self.certifier.handle_signature(context, from.member, statement, signature);
            }
            (Equal, PublicationSignature { statement, signature }) => {
                self.certifier.handle_publication_signature(
                    context,
                    from.member,
                    statement,
                    signature,
                );
            }
            (Equal, AcceptanceSignature { statement, signature }) => {
                self.acceptor.handle_signature(context, from.member, statement, signature);
            }
            (Equal, CertificateRequest(batches)) => {
                self.catch_up.answer_certificate_request(
                    context,
                    &self.certifier,
                    from.member,
                    &batches,
                );
            }
            (Equal, CheckpointRequest) => {
                self.catch_up.answer_checkpoint_request(context, &self.certifier, from.member)
            }
            _ => {}
        }
        true
    }
}
