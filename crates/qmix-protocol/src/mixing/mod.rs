//! Filters each batch, cuts it into slices, and computes every layer that this member holds.
//!
//! A member does the same work in every batch, whoever fails. It computes only from trusted steps:
//! the decided or certified input, its own results, and what f+1 holders of a layer have sent it.

mod batch;
mod history;
mod input;
mod layers;
mod output;
mod slices;

use std::collections::BTreeMap;

use bytes::Bytes;
use qmix_crypto::Digest;

pub use history::History;
pub use layers::{LayerMode, Run};
pub use slices::cut_slices;

pub use crate::job::MixingOutput as JobOutput;
pub use crate::message::attestation::{Attestation, OutputSummary};

use crate::blob::{Blob, BlobId};
use crate::certificate::BatchPosition;
use crate::context::Context;
use crate::driver::{Action, DiskState};
use crate::ids::{BatchNumber, MemberIndex};
use crate::keys::Keys;
use crate::transfer::{Missing, ObjectId, Part, Transfers};
use crate::window::{is_in_window, is_output_retained};
use batch::Batch;
use output::Output;

/// The parts of a batch statement that mixing yields.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MixResult {
    pub summary: OutputSummary,
    pub hashes_digest: Digest,
    /// This exit member's output is not durable yet, so it may sign only the publication.
    pub is_unstored: bool,
}

#[derive(Debug)]
pub struct Mixer {
    pub history: History,
    /// The batches that are not retired.
    batches: BTreeMap<BatchNumber, Batch>,
    outputs: BTreeMap<BatchNumber, Output>,
    retired_batch: BatchNumber,
}

impl Mixer {
    pub fn new(disk: &DiskState) -> Self {
        Self {
            history: History::new(disk),
            batches: BTreeMap::new(),
            outputs: BTreeMap::new(),
            retired_batch: BatchNumber::default(),
        }
    }

    /// Takes the position of a decided or certified batch. Batches must be announced in order, apart
    /// from those that a checkpoint skips.
    pub fn announce_batch(&mut self, position: BatchPosition) {
        self.history.announce_batch(position);
        if position.number > self.retired_batch {
            self.batches.entry(position.number).or_default().position = Some(position);
            self.outputs.entry(position.number).or_default();
        }
    }

    pub fn is_announced(&self, batch: BatchNumber) -> bool {
        self.batches.get(&batch).is_some_and(|batch| batch.position.is_some())
    }

    /// Iterates over the bytes of each unretired batch, which are 0 until it is filtered.
    pub fn iter_input_sizes(&self) -> impl Iterator<Item = usize> {
        self.batches.values().map(Batch::count_input_bytes)
    }

    /// Takes the packets of an announced batch.
    pub fn add_input(&mut self, batch: BatchNumber, packets: Vec<Bytes>) {
        if let Some(batch) = self.batches.get_mut(&batch) {
            batch.unfiltered_input = Some(packets);
        }
    }

    /// Takes a step that f+1 holders of the previous layer attest.
    pub fn handle_step(&mut self, batch: BatchNumber, step: u8, slice: u8, blob: &Blob) {
        if batch > self.retired_batch {
            self.batches.entry(batch).or_default().handle_step(step, slice, blob.to_slices());
        }
    }

    /// Takes an exit output that f+1 members attest.
    pub fn handle_output(&mut self, context: &mut Context, batch: BatchNumber, blob: Blob) {
        self.outputs.entry(batch).or_default().store_blob(context, batch, blob);
    }

    pub fn handle_attestation(
        &mut self,
        context: &mut Context,
        from: MemberIndex,
        attestation: Attestation,
    ) {
        if is_in_window(self.retired_batch, attestation.batch)
            && context.committee().get_last_holders().contains(from)
        {
            let output = self.outputs.entry(attestation.batch).or_default();
            output.handle_attestation(context, from, attestation);
        }
    }

    /// Sends `member` this member's attestations of the open batches.
    pub fn resend(&self, context: &mut Context, member: MemberIndex) {
        for (&batch, output) in self.outputs.range(self.retired_batch.next()..) {
            if let Some(summary) = output.get_attestation(context.own_index()) {
                context.send_to_member(member, Attestation { batch, summary });
            }
        }
    }

    pub fn handle_job(&mut self, context: &mut Context, transfers: &mut Transfers, job: JobOutput) {
        match job {
            JobOutput::Filtered { batch: number, hashes, slices } => {
                self.history.insert_list(context, number, hashes);
                if let Some(batch) = self.batches.get_mut(&number) {
                    batch.handle_slices(context, slices);
                    context.finish_stage(number, "filter");
                }
            }
            JobOutput::Peeled { batch: number, slice, result } => {
                let Some(batch) = self.batches.get_mut(&number) else { return };
                if let Some((step, fragment)) = result.fragment {
                    let object = ObjectId::Batch(number, Part::Step { step, slice });
                    transfers.push_fragment(context, object, fragment);
                }
                if let Some(output) = result.output {
                    batch.handle_slice_output(slice, output);
                }
            }
            JobOutput::Merged { batch, output: merged } => {
                if let Some(output) = self.outputs.get_mut(&batch) {
                    output.handle_merged(context, transfers, batch, merged);
                }
            }
            JobOutput::Archived { epoch, hashes } => {
                let id = BlobId::EpochHashes { epoch };
                context.actions.push(Action::StoreBlob { id, blob: hashes });
            }
        }
    }

    pub fn handle_output_stored(&mut self, batch: BatchNumber) {
        if let Some(output) = self.outputs.get_mut(&batch) {
            output.handle_stored();
        }
    }

    pub fn handle_retired(&mut self, retired_batch: BatchNumber) {
        self.retired_batch = retired_batch;
        self.batches = self.batches.split_off(&retired_batch.next());
        self.outputs.retain(|&batch, _| is_output_retained(retired_batch, batch));
    }

    /// Makes the member download a refuted step again, and recompute what follows from it.
    pub fn forget_step(&mut self, batch: BatchNumber, step: u8, slice: u8) {
        if let Some(batch) = self.batches.get_mut(&batch) {
            batch.forget_step(step, slice);
        }
    }

    /// Returns the trusted output of `batch`, at the exit.
    pub fn get_output(&self, batch: BatchNumber) -> Option<&Blob> {
        self.outputs.get(&batch)?.blob.as_ref()
    }

    /// Returns the result of `batch` once the output is trusted and its hashes are durable.
    pub fn get_result(&self, context: &Context, batch: BatchNumber) -> Option<MixResult> {
        let output = self.outputs.get(&batch)?;
        let summary = output.summary?;
        let is_unstored = context.downstream().is_none() && !output.is_durable();
        let hashes_digest = self.history.get_durable_list(batch)?.compute_digest();
        Some(MixResult { summary, hashes_digest, is_unstored })
    }

    /// Appends the steps and the exit outputs that the member needs.
    pub fn list_missing(&self, context: &Context, missing: &mut Vec<Missing>) {
        for (&number, batch) in &self.batches {
            batch.list_missing(context, number, missing);
        }
        if context.downstream().is_some() {
            return;
        }
        let is_last_holder = context.committee().get_last_holders().contains(context.own_index());
        for (&number, output) in self.outputs.iter().filter(|(_, item)| item.blob.is_none()) {
            let object = ObjectId::Batch(number, Part::Output);
            match self.batches.get(&number) {
                None => missing.push(Missing::certified(object)),
                Some(batch) if !is_last_holder && output.has_attestations() => {
                    missing.push(Missing::pushed(object, batch.count_input_bytes()));
                }
                Some(_) => {}
            }
        }
    }

    pub fn poll(&mut self, context: &mut Context, keys: &Keys) {
        self.history.poll(context, self.retired_batch);
        for (&number, batch) in &mut self.batches {
            let Some(BatchPosition { epoch, .. }) = batch.position else { continue };
            let Some(format) = keys.get_packet_format(context, epoch) else { continue };
            batch.start_filter(context, &self.history, format);
            if batch.has_waiting_runs()
                && let Some(secrets) = keys.get_layer_secrets(epoch)
            {
                batch.start_runs(context, number, format, &secrets);
            }
            batch.start_merge(context, keys, format);
        }
    }
}
