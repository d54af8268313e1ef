//! A group's output for one batch: which one is trusted, and its way to the next group or to the
//! exit's bucket store.

use std::collections::BTreeMap;

use qmix_crypto::{Digest, HandoffKey, LayerLayout, LayerSecret};
use rayon::prelude::*;

use super::{Attestation, JobOutput, Mixer, OutputSummary};
use crate::blob::Blob;
use crate::certificate::BatchCertificate;
use crate::context::Context;
use crate::driver::{Action, Job, Work};
use crate::fragment::encode_chunk;
use crate::ids::{BatchNumber, MemberIndex, Peer};
use crate::job::{MergedOutput, OutputDestination};
use crate::mailbox::compute_bucket_root;
use crate::message::handoff;
use crate::transfer::{ErasureCode, Fragment, ObjectId, Part, Transfers};

/// Runs as a job. `handoff_secret` is the last layer's, or `None` at the exit.
pub fn encode_output(
    layout: LayerLayout,
    own_index: MemberIndex,
    batch: BatchNumber,
    handoff_secret: Option<LayerSecret>,
    blob: Blob,
    packet_count: u32,
) -> MergedOutput {
    let (code, digest) = (ErasureCode::new(layout), blob.compute_digest());
    let (fragment, destination) = match handoff_secret {
        Some(secret) => {
            let key = HandoffKey::derive(&secret, batch.0, digest);
            let ciphertext = key.encrypt_chunks(&blob.chunks);
            let parts: Vec<_> =
                ciphertext.map(|chunk| encode_chunk(code, &chunk, own_index)).collect();
            (Fragment::from_iter(parts), OutputDestination::NextGroup(key))
        }
        None => (Fragment::encode(&blob, code, own_index), OutputDestination::BucketStore(blob)),
    };
    MergedOutput { summary: OutputSummary { digest, packet_count }, fragment, destination }
}

#[derive(Debug, Default)]
pub struct Output {
    /// The latest attestation of each holder of the last layer, this member included.
    attestations: BTreeMap<MemberIndex, OutputSummary>,
    pub summary: Option<OutputSummary>,
    /// The key of this member's handoff, until a certificate names the output that it has attested.
    withheld_key: Option<HandoffKey>,
    released_key: Option<HandoffKey>,
    /// The packets, at the exit.
    pub blob: Option<Blob>,
    pending_store_count: usize,
    /// The root of the bucket index, with the digest of the output that it belongs to.
    bucket_root: Option<(Digest, Digest)>,
}

impl Mixer {
    /// Sends the next group the key of each output that has become certified. No packet is readable
    /// outside the group before that.
    pub fn release_handoff_keys<'a>(
        &mut self,
        context: &mut Context,
        get_certificate: impl Fn(BatchNumber) -> Option<&'a BatchCertificate>,
    ) {
        for (&batch, output) in &mut self.outputs {
            if let Some(summary) = output.get_attestation(context.own_index())
                && get_certificate(batch)
                    .is_some_and(|item| item.statement.output_digest == summary.digest)
                && let Some(key) = output.withheld_key.take()
            {
                output.released_key = Some(key.clone());
                let message = handoff::Message::Key { batch, key };
                context.send_to_group(context.own_group().next(), message);
            }
        }
    }

    /// Sends `peer` the released keys of the batches above `after_batch`, if it is in the next group.
    pub fn resend_handoff_keys(&self, context: &mut Context, peer: Peer, after_batch: BatchNumber) {
        for (&batch, output) in self.outputs.range(after_batch.next()..) {
            if peer.group > context.own_group()
                && let Some(key) = output.released_key.clone()
            {
                context.send(peer, handoff::Message::Key { batch, key });
            }
        }
    }
}

impl Output {
    pub fn handle_merged(
        &mut self,
        context: &mut Context,
        transfers: &mut Transfers,
        batch: BatchNumber,
        MergedOutput { summary, fragment, destination }: MergedOutput,
    ) {
        context.broadcast(Attestation { batch, summary });
        self.handle_attestation(context, context.own_index(), Attestation { batch, summary });
        match destination {
            OutputDestination::NextGroup(key) => {
                transfers.push_fragment(context, ObjectId::Batch(batch, Part::Handoff), fragment);
                self.withheld_key = Some(key);
            }
            OutputDestination::BucketStore(blob) => {
                transfers.push_fragment(context, ObjectId::Batch(batch, Part::Output), fragment);
                self.store_blob(context, batch, blob);
            }
        }
    }

    pub fn handle_attestation(
        &mut self,
        context: &mut Context,
        from: MemberIndex,
        Attestation { batch, summary }: Attestation,
    ) {
        self.attestations.insert(from, summary);
        let supporter_count = self.attestations.values().filter(|item| **item == summary).count();
        if from == context.own_index() || supporter_count > context.committee().fault_count() {
            self.trust_summary(context, batch, summary);
        }
        for (&member, attested) in &self.attestations {
            if self.summary.is_some_and(|trusted| trusted != *attested) {
                context.report_misbehavior(member, "it attested a wrong output");
            }
        }
    }

    fn trust_summary(&mut self, context: &mut Context, batch: BatchNumber, summary: OutputSummary) {
        if self.summary.replace(summary).is_none() {
            context.finish_stage(batch, "layers");
        }
    }

    pub fn has_attestations(&self) -> bool {
        !self.attestations.is_empty()
    }

    pub fn get_attestation(&self, member: MemberIndex) -> Option<OutputSummary> {
        self.attestations.get(&member).copied()
    }

    /// Gives the exit's trusted output to the bucket store, and builds its index.
    pub fn store_blob(&mut self, context: &mut Context, batch: BatchNumber, blob: Blob) {
        if self.blob.as_ref() == Some(&blob) {
            return;
        }
        self.pending_store_count += 1;
        self.bucket_root = None;
        self.blob = Some(blob.clone());
        context.actions.push(Action::StoreOutput { batch, output: blob.clone() });
        let work = Work { byte_count: blob.byte_count(), ..Work::default() };
        context.run_job(Job::URGENT, work, move |_| {
            let (digest, bucket_root) = (blob.compute_digest(), compute_bucket_root(&blob));
            JobOutput::Indexed { batch, digest, bucket_root }.into()
        });
    }

    pub fn handle_indexed(&mut self, digest: Digest, bucket_root: Digest) {
        if self.blob.as_ref().is_some_and(|blob| blob.compute_digest() == digest) {
            self.bucket_root = Some((digest, bucket_root));
        }
    }

    pub fn handle_stored(&mut self) {
        self.pending_store_count = self.pending_store_count.saturating_sub(1);
    }

    /// Returns the root of the bucket index once the trusted output is durable.
    pub fn get_durable_bucket_root(&self) -> Option<Digest> {
        let (digest, bucket_root) = self.bucket_root?;
        (self.pending_store_count == 0 && self.summary?.digest == digest).then_some(bucket_root)
    }
}
