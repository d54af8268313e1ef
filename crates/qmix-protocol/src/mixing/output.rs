//! A group's output for one batch: which one is trusted, and its way to the exit's bucket store.

use std::collections::BTreeMap;

use qmix_crypto::Digest;

use super::{Attestation, JobOutput, OutputSummary};
use crate::blob::Blob;
use crate::context::Context;
use crate::driver::{Action, Job, Work};
use crate::ids::{BatchNumber, MemberIndex};
use crate::mailbox::compute_bucket_root;
use crate::transfer::Fragment;

#[derive(Debug, Default)]
pub struct Output {
    /// The latest attestation of each holder of the last layer, this member included.
    attestations: BTreeMap<MemberIndex, OutputSummary>,
    pub summary: Option<OutputSummary>,
    /// This member's fragment, until the batch certificate lets it leave the group.
    pub handoff_fragment: Option<Fragment>,
    /// The packets, at the exit.
    pub blob: Option<Blob>,
    pending_store_count: usize,
    /// The root of the bucket index, with the digest of the output that it belongs to.
    bucket_root: Option<(Digest, Digest)>,
}

impl Output {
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
