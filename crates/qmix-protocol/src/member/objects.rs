//! Connects the transfers to the modules that need and keep their objects.

use super::running::RunningMember;
use crate::blob::{Blob, Manifest};
use crate::context::Context;
use crate::entry::Entry;
use crate::handoff::Acceptor;
use crate::ids::{BatchNumber, Peer};
use crate::mixing::Mixer;
use crate::repair::Authentication;
use crate::transfer::{self, Missing, ObjectId, Part};
use crate::window::is_output_retained;

/// Returns `object` if the member keeps all of it. Of the other objects it keeps only its fragment.
fn get_object(
    entry: Option<&Entry>,
    acceptor: &Acceptor,
    mixer: &Mixer,
    object: ObjectId,
) -> Option<Blob> {
    match object {
        ObjectId::Block { .. } | ObjectId::Cover { .. } => entry?.get_object(object),
        ObjectId::Batch(batch, Part::Hashes) => mixer.history.get_list(batch).cloned(),
        ObjectId::Batch(batch, Part::Input) => acceptor.get_input(batch).cloned(),
        ObjectId::Batch(batch, Part::Output) => mixer.get_output(batch).cloned(),
        ObjectId::Batch(_, Part::Step { .. } | Part::Handoff) => None,
    }
}

impl RunningMember {
    pub fn handle_transfer(
        &mut self,
        context: &mut Context,
        from: Peer,
        message: transfer::Message,
    ) {
        let refuted = self.transfers.handle_message(context, from, message, |object| {
            get_object(self.entry.as_ref(), &self.acceptor, &self.mixer, object)
        });
        if let Some(ObjectId::Batch(batch, Part::Step { step, slice })) = refuted {
            self.mixer.forget_step(batch, step, slice);
        }
    }

    /// Gives a decoded object to its module, unless it contradicts a certificate.
    pub fn handle_object(&mut self, context: &mut Context, object: ObjectId, blob: Blob) {
        let ObjectId::Batch(batch, part) = object else {
            if let Some(entry) = &mut self.entry {
                entry.handle_object(context, object, blob);
            }
            return;
        };
        let statement = self.certifier.get_certificate(batch).map(|item| &item.statement);
        let digest = blob.compute_digest();
        match part {
            Part::Step { step, slice } => self.mixer.handle_step(batch, step, slice, &blob),
            Part::Handoff => self.acceptor.handle_ciphertext(batch, blob),
            Part::Input => self.acceptor.handle_input(context, batch, blob),
            Part::Hashes if statement.is_some_and(|item| item.hashes_digest == digest) => {
                self.mixer.history.insert_list(context, batch, blob);
            }
            Part::Output if statement.is_none_or(|item| item.output_digest == digest) => {
                self.mixer.handle_output(context, batch, blob);
            }
            Part::Hashes | Part::Output => {}
        }
    }

    pub fn poll_transfers(&mut self, context: &mut Context) {
        // The hashes of the retired batches that this member did not filter itself.
        let (history, retired_batch) = (&self.mixer.history, self.certifier.retired_batch());
        let is_certified = |batch: &BatchNumber| self.certifier.get_certificate(*batch).is_some();
        let (certified, uncertified): (Vec<_>, _) =
            history.list_missing(retired_batch).into_iter().partition(is_certified);
        // Hash lists outlast discarded records, which hold their certificates.
        let stored_batches = (history.iter_required_batches(retired_batch))
            .filter(|batch| !is_certified(batch) && history.get_list(*batch).is_some());
        self.catch_up.request_certificates(context, uncertified.into_iter().chain(stored_batches));
        let hash_lists = certified.into_iter().map(|batch| ObjectId::Batch(batch, Part::Hashes));
        let blocks = self.entry.iter().flat_map(Entry::list_missing);
        let mut missing: Vec<_> = blocks.chain(hash_lists).map(Missing::certified).collect();
        self.acceptor.list_missing(&mut missing);
        self.mixer.list_missing(context, &mut missing);
        self.transfers.poll(context, &missing);
        self.poll_repair(context, &missing);
    }

    /// Returns `None` unless the member knows the certified digest of `object`.
    fn find_authentication(&self, object: ObjectId) -> Option<Authentication> {
        let digest = match object {
            ObjectId::Block { epoch, lane, height } => {
                let is_certified = self.entry.as_ref()?.is_block_certified(epoch, lane, height);
                // The header and the packets.
                return is_certified.then_some(Authentication::Content { chunk_count: 2 });
            }
            ObjectId::Cover { digest, .. } => Manifest(vec![digest]).compute_digest(),
            ObjectId::Batch(batch, Part::Input) => self.acceptor.get_input_digest(batch)?,
            ObjectId::Batch(batch, Part::Hashes) => {
                self.certifier.get_certificate(batch)?.statement.hashes_digest
            }
            // The bucket store refills outputs, and the member recomputes steps.
            ObjectId::Batch(_, Part::Output | Part::Step { .. } | Part::Handoff) => return None,
        };
        Some(Authentication::Digest(digest))
    }

    fn poll_repair(&mut self, context: &mut Context, missing: &[Missing]) {
        self.repair.poll_reads(context, &self.mixer.history.hashes, |object| {
            get_object(self.entry.as_ref(), &self.acceptor, &self.mixer, object)
        });
        let objects = (missing.iter().filter(|item| item.needs_fetch))
            .map(|item| (item.object, self.find_authentication(item.object)))
            .collect();
        let peers = self.health.select_members(context.own_group(), |_| true);
        let (hashes, retired_batch) =
            (&mut self.mixer.history.hashes, self.certifier.retired_batch());
        if let Some((object, blob)) =
            self.repair.poll_download(context, peers, &objects, hashes, retired_batch)
        {
            self.handle_object(context, object, blob);
            context.request_poll();
        }
    }

    /// Drops the fragments that no member needs once `retired_batch` is retired.
    pub fn release_fragments(&mut self, context: &mut Context, retired_batch: BatchNumber) {
        self.transfers.handle_retired(context, retired_batch, |object| match object {
            ObjectId::Batch(batch, Part::Handoff) => is_output_retained(retired_batch, batch),
            _ => get_object(self.entry.as_ref(), &self.acceptor, &self.mixer, object).is_some(),
        });
    }
}
