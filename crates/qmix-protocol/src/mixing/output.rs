//! A group's output for one batch: which one is trusted, and its way to the next group or to the
//! exit's bucket store.

use std::collections::BTreeMap;

use qmix_crypto::{HandoffKey, LayerLayout, LayerSecret};
use rayon::prelude::*;

use super::{Attestation, Mixer, OutputSummary};
use crate::blob::Blob;
use crate::certificate::BatchCertificate;
use crate::context::Context;
use crate::driver::Action;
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
    let (fragment, bucket_root, destination) = match handoff_secret {
        Some(secret) => {
            let key = HandoffKey::derive(&secret, batch.0, digest);
            let ciphertext = key.encrypt_chunks(&blob.chunks);
            let parts: Vec<_> =
                ciphertext.map(|chunk| encode_chunk(code, &chunk, own_index)).collect();
            (Fragment::from_iter(parts), None, OutputDestination::NextGroup(key))
        }
        None => {
            let (fragment, bucket_root) = rayon::join(
                || Fragment::encode(&blob, code, own_index),
                || compute_bucket_root(&blob),
            );
            (fragment, Some(bucket_root), OutputDestination::BucketStore(blob))
        }
    };
    MergedOutput {
        summary: OutputSummary { digest, packet_count, bucket_root },
        fragment,
        destination,
    }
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

    /// Gives the exit's trusted output to the bucket store.
    pub fn store_blob(&mut self, context: &mut Context, batch: BatchNumber, blob: Blob) {
        if self.blob.as_ref() == Some(&blob) {
            return;
        }
        self.pending_store_count += 1;
        self.blob = Some(blob.clone());
        context.actions.push(Action::StoreOutput { batch, output: blob });
    }

    pub fn handle_stored(&mut self) {
        self.pending_store_count = self.pending_store_count.saturating_sub(1);
    }

    /// Returns whether the bucket store has made the trusted output durable.
    pub fn is_durable(&self) -> bool {
        let is_trusted =
            |(blob, summary): (&Blob, OutputSummary)| blob.compute_digest() == summary.digest;
        self.pending_store_count == 0
            && self.blob.as_ref().zip(self.summary).is_some_and(is_trusted)
    }
}
