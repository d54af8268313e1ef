//! One batch on its way through the layers that this member holds.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use qmix_crypto::LayerSecret;

use super::input::prepare_input;
use super::layers::{LayerMode, compute_run, merge_slices};
use super::output::encode_output;
use super::{History, JobOutput};
use crate::certificate::BatchPosition;
use crate::context::Context;
use crate::driver::{Job, Work};
use crate::ids::BatchNumber;
use crate::keys::Keys;
use crate::packet_format::PacketFormat;
use crate::transfer::{Missing, ObjectId, Part};

/// The step and the slice at which a run of consecutive layers starts.
type RunStart = (u8, u8);

#[derive(Debug, Default)]
pub struct Batch {
    pub position: Option<BatchPosition>,
    pub unfiltered_input: Option<Vec<Bytes>>,
    /// The size of each slice at step 0. It is empty until the input is filtered.
    slice_byte_counts: Vec<usize>,
    /// Trusted steps that wait for the batch's position or keys.
    waiting_runs: BTreeMap<RunStart, Vec<Bytes>>,
    received_steps: BTreeSet<RunStart>,
    slice_outputs: BTreeMap<u8, Bytes>,
    has_unmerged_output: bool,
    /// The jobs of the runs refer to this weakly, and skip their work once the batch is retired. A slow
    /// member would otherwise fall ever further behind a group that does not wait for it.
    run_token: Arc<()>,
}

fn count_bytes(packets: &[Bytes]) -> usize {
    packets.iter().map(Bytes::len).sum()
}

impl Batch {
    pub fn count_input_bytes(&self) -> usize {
        self.slice_byte_counts.iter().sum()
    }

    /// Takes step 0, which is trusted because it was decided or certified.
    pub fn handle_slices(&mut self, context: &Context, slices: Vec<Vec<Bytes>>) {
        self.slice_byte_counts = slices.iter().map(|packets| count_bytes(packets)).collect();
        if context.committee().get_holders(0).contains(context.own_index()) {
            self.waiting_runs.extend((0..).map(|slice| (0, slice)).zip(slices));
        }
    }

    /// Takes a step that f+1 holders of the previous layer attest.
    pub fn handle_step(&mut self, step: u8, slice: u8, packets: Vec<Bytes>) {
        if self.received_steps.insert((step, slice)) {
            self.waiting_runs.insert((step, slice), packets);
        }
    }

    pub fn handle_slice_output(&mut self, slice: u8, output: Bytes) {
        self.slice_outputs.insert(slice, output);
        self.has_unmerged_output = true;
    }

    pub fn forget_step(&mut self, step: u8, slice: u8) {
        self.received_steps.remove(&(step, slice));
    }

    pub fn list_missing(&self, context: &Context, batch: BatchNumber, missing: &mut Vec<Missing>) {
        for step in context.committee().iter_joins(context.own_index()).map(|step| step as u8) {
            for (slice, &byte_count) in (0..).zip(&self.slice_byte_counts) {
                if !self.received_steps.contains(&(step, slice)) {
                    let object = ObjectId::Batch(batch, Part::Step { step, slice });
                    missing.push(Missing::pushed(object, byte_count));
                }
            }
        }
    }

    pub fn start_filter(&mut self, context: &mut Context, history: &History, format: PacketFormat) {
        if let Some(position) = self.position
            && self.unfiltered_input.is_some()
            && let Some(filter) = history.get_complete_filter(position)
            && let Some(input) = self.unfiltered_input.take()
        {
            let config = context.config.clone();
            let work = Work { byte_count: count_bytes(&input), ..Work::default() };
            context.run_job(Job::URGENT, work, move |_| {
                let (hashes, slices) = prepare_input(&config, position, format, &filter, input);
                JobOutput::Filtered { batch: position.number, hashes, slices }.into()
            });
        }
    }

    pub fn has_waiting_runs(&self) -> bool {
        !self.waiting_runs.is_empty()
    }

    /// `secrets` has an entry for each layer that the member holds.
    pub fn start_runs(
        &mut self,
        context: &mut Context,
        batch: BatchNumber,
        format: PacketFormat,
        secrets: &[Option<LayerSecret>],
    ) {
        let (committee, own_index) = (context.committee().clone(), context.own_index());
        let (layout, mode) = (committee.layout, LayerMode::new(&context.config, format));
        self.waiting_runs.retain(|&(step, slice), packets| {
            let layers = (step.into()..layout.layer_count())
                .take_while(|&layer| committee.get_holders(layer).contains(own_index));
            let secrets: Option<Vec<_>> = layers.map(|layer| secrets[layer].clone()).collect();
            let Some(secrets) = secrets else { return true };
            let packets = std::mem::take(packets);
            let packet_count = count_bytes(&packets) / committee.packet_size.mixed_length();
            let is_decoding = context.downstream().is_none()
                && usize::from(step) + secrets.len() == layout.layer_count();
            let work = Work {
                peeled_packet_count: secrets.len() * packet_count,
                decoded_packet_count: if is_decoding { packet_count } else { 0 },
                byte_count: secrets.len() * count_bytes(&packets),
                ..Work::default()
            };
            let token = Arc::downgrade(&self.run_token);
            context.run_job(batch.0, work, move |_| {
                let compute_result = |_| compute_run(layout, own_index, mode, &secrets, &packets);
                let result = token.upgrade().map(compute_result).unwrap_or_default();
                JobOutput::Peeled { batch, slice, result }.into()
            });
            false
        });
    }

    pub fn start_merge(&mut self, context: &mut Context, keys: &Keys, format: PacketFormat) {
        if !self.has_unmerged_output || self.slice_outputs.len() != self.slice_byte_counts.len() {
            return;
        }
        let Some(BatchPosition { number: batch, epoch, .. }) = self.position else { return };
        let secrets = keys.get_layer_secrets(epoch);
        let Some(last_secret) = secrets.and_then(|secrets| secrets.last()?.clone()) else { return };
        self.has_unmerged_output = false;
        let handoff_secret = context.downstream().map(|_| last_secret);
        let outputs: Vec<_> = self.slice_outputs.values().cloned().collect();
        let (layout, own_index) = (context.committee().layout, context.own_index());
        let mode = LayerMode::new(&context.config, format);
        // It sorts, encodes, and either encrypts or indexes the output.
        let work = Work { byte_count: 3 * count_bytes(&outputs), ..Work::default() };
        context.run_job(batch.0, work, move |_| {
            let (output, packet_count) = merge_slices(layout, mode, &outputs);
            let output =
                encode_output(layout, own_index, batch, handoff_secret, output, packet_count);
            JobOutput::Merged { batch, output }.into()
        });
    }
}

#[cfg(test)]
mod tests {
    use qmix_crypto::packet::MIXED_PACKET_BYTES;
    use qmix_crypto::{Digest, LayerContext, LayerSeed};

    use super::*;
    use crate::driver::{Action, Input};
    use crate::health::ResourceMonitor;
    use crate::testing::{NoBlobs, build_context};

    #[test]
    fn queued_run_of_a_retired_batch_is_skipped_and_is_no_sample_of_the_speed() {
        let (mut context, mut batch) = (build_context().0, Batch::default());
        let layout = context.committee().layout;
        let keys = LayerContext { network: Digest::default(), cascade: 0, group: 0, epoch: 0 };
        let derive_secret =
            |layer| LayerSeed::from_bytes([1; 32]).derive_secret(&keys, layout, layer);
        let secrets = Vec::from_iter((0..layout.layer_count()).map(derive_secret).map(Some));
        batch.handle_slices(&context, vec![vec![vec![9; MIXED_PACKET_BYTES].into()]; 2]);
        batch.start_runs(
            &mut context,
            BatchNumber(1),
            PacketFormat::V2 { bucket_count: 1 },
            &secrets,
        );
        let mut monitor = ResourceMonitor::default();
        monitor.observe_actions(context.now, &context.actions);

        let mut finish_job = || {
            let Some(Action::RunJob(job)) = context.actions.pop() else {
                panic!("a job is missing")
            };
            context.now = context.now + std::time::Duration::from_millis(10);
            let output = (job.function)(&NoBlobs);
            let crate::job::JobOutput::Mixing(JobOutput::Peeled { result, .. }) = &output else {
                panic!("the job is not a run: {output:?}")
            };
            let fragment_count = result.fragments.len();
            monitor.observe_input(&context, &Input::JobFinished(output));
            (fragment_count, monitor.compute_packet_nanoseconds(&context.config))
        };
        let (fragment_count, packet_nanoseconds) = finish_job();
        assert!(fragment_count > 0 && packet_nanoseconds > 0);
        drop(batch);
        let (fragment_count, later_nanoseconds) = finish_job();
        assert_eq!(fragment_count, 0);
        assert!(later_nanoseconds > packet_nanoseconds * 3 / 2, "{later_nanoseconds} ns");
    }
}
