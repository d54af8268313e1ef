//! One batch on its way through the layers that this member holds.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use qmix_crypto::LayerSecret;

use super::input::prepare_input;
use super::layers::{LayerMode, Run, count_bytes, merge_slices};
use super::output::encode_output;
use super::{History, JobOutput};
use crate::certificate::BatchPosition;
use crate::context::Context;
use crate::driver::{Action, BlobReader, Job, Work};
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

/// The oldest batch goes first, and within it the lowest sum of `layer` and `slice`. Shards are sent in
/// the same order.
fn compute_priority(batch: BatchNumber, layer: usize, slice: u8) -> u64 {
    (batch.0 << u8::BITS) + layer as u64 + u64::from(slice)
}

/// Returns the job of the next layer of `run`. Each layer has its own, so that the member that joins
/// after it does not wait for the rest of the run.
fn build_layer_job(batch: BatchNumber, slice: u8, run: Run, run_token: Weak<()>) -> Job {
    let (priority, work) = (compute_priority(batch, run.get_next_layer(), slice), run.get_work());
    let function = Box::new(move |_: &dyn BlobReader| {
        let is_retired = run_token.strong_count() == 0;
        let (result, run) = if is_retired { Default::default() } else { run.compute_layer() };
        let next_job = run.map(|run| build_layer_job(batch, slice, run, run_token));
        (JobOutput::Peeled { batch, slice, result }.into(), next_job)
    });
    Job { priority, work, function }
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
            let run = Run::new(layout, own_index, mode, secrets, std::mem::take(packets));
            let job = build_layer_job(batch, slice, run, Arc::downgrade(&self.run_token));
            context.actions.push(Action::RunJob(job));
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
        context.run_job(compute_priority(batch, layout.layer_count(), 0), work, move |_| {
            let (output, packet_count) = merge_slices(layout, mode, &outputs);
            let output =
                encode_output(layout, own_index, batch, handoff_secret, output, packet_count);
            JobOutput::Merged { batch, output }.into()
        });
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use qmix_crypto::packet::MIXED_PACKET_BYTES;
    use qmix_crypto::{Digest, LayerContext, LayerSeed};

    use super::*;
    use crate::driver::Input;
    use crate::health::ResourceMonitor;
    use crate::job::LayerResult;
    use crate::testing::{NoBlobs, build_context};

    /// A member that has started the first run on each of two slices.
    struct Fixture {
        context: Context,
        batch: Option<Batch>,
        monitor: ResourceMonitor,
        jobs: Vec<Job>,
    }

    impl Fixture {
        fn new() -> Self {
            let (mut context, mut batch) = (build_context().0, Batch::default());
            let layout = context.committee().layout;
            let keys = LayerContext { network: Digest::default(), cascade: 0, group: 0, epoch: 0 };
            let derive_secret =
                |layer| LayerSeed::from_bytes([1; 32]).derive_secret(&keys, layout, layer);
            let secrets = Vec::from_iter((0..layout.layer_count()).map(derive_secret).map(Some));
            // Member 0 holds the layers 5 to 16.
            for slice in 0..2 {
                batch.handle_step(5, slice, vec![vec![9; MIXED_PACKET_BYTES].into()]);
            }
            let format = PacketFormat::V2 { bucket_count: 1 };
            batch.start_runs(&mut context, BatchNumber(1), format, &secrets);
            let mut monitor = ResourceMonitor::default();
            monitor.observe_actions(context.now, &context.actions);
            let jobs = Vec::from_iter(context.actions.drain(..).map(|action| match action {
                Action::RunJob(job) => job,
                action => panic!("the action is not a job: {action:?}"),
            }));
            Self { context, batch: Some(batch), monitor, jobs }
        }

        /// Runs the first job by priority for 10 ms. Returns its slice and the step of its fragment.
        fn finish_job(&mut self) -> (u8, Option<u8>) {
            self.jobs.sort_by_key(|job| job.priority);
            let (output, next_job) = (self.jobs.remove(0).function)(&NoBlobs);
            let crate::job::JobOutput::Mixing(JobOutput::Peeled { slice, result, .. }) = &output
            else {
                panic!("the job is not a layer: {output:?}")
            };
            let LayerResult { fragment, is_continued, .. } = result;
            assert_eq!(*is_continued, next_job.is_some());
            let summary = (*slice, fragment.as_ref().map(|&(step, _)| step));
            self.jobs.extend(next_job);
            self.context.now = self.context.now + Duration::from_millis(10);
            self.monitor.observe_input(&self.context, &Input::JobFinished(output));
            summary
        }

        fn compute_packet_nanoseconds(&self) -> u32 {
            self.monitor.compute_packet_nanoseconds(&self.context.config)
        }
    }

    #[test]
    fn each_layer_is_a_job_in_the_order_of_layer_plus_slice() {
        let mut fixture = Fixture::new();
        let results = Vec::from_iter((0..24).map(|_| fixture.finish_job()));
        assert!(fixture.jobs.is_empty());
        assert!(results.is_sorted_by_key(|&(slice, step)| slice + step.unwrap()));
        for slice in 0..2 {
            let steps = results.iter().filter(|result| result.0 == slice);
            assert!(steps.map(|result| result.1.unwrap()).eq(6..=17));
        }
    }

    #[test]
    fn member_is_busy_from_the_first_layer_of_its_runs_to_the_last() {
        let mut fixture = Fixture::new();
        (0..24).for_each(|_| _ = fixture.finish_job());
        let utilization = fixture.monitor.compute_peeling_utilization();
        assert!((0.046..0.048).contains(&utilization), "{utilization}");
        // A pending run would add this time to the next sample.
        let now = fixture.context.now + Duration::from_millis(400);
        fixture.monitor.observe_actions(now, &[]);
        let result = LayerResult::default();
        let output = JobOutput::Peeled { batch: BatchNumber(1), slice: 0, result };
        fixture.context.now = now;
        fixture.monitor.observe_input(&fixture.context, &Input::JobFinished(output.into()));
        assert!(fixture.monitor.compute_peeling_utilization() < utilization);
    }

    #[test]
    fn runs_of_a_retired_batch_are_skipped_and_are_no_sample_of_the_speed() {
        let mut fixture = Fixture::new();
        assert_eq!(fixture.finish_job(), (0, Some(6)));
        let nanoseconds = fixture.compute_packet_nanoseconds();
        assert!(nanoseconds > 0);
        fixture.batch = None;
        assert_eq!([fixture.finish_job(), fixture.finish_job()], [(1, None), (0, None)]);
        assert!(fixture.jobs.is_empty());
        let later_nanoseconds = fixture.compute_packet_nanoseconds();
        assert!(later_nanoseconds > nanoseconds * 5 / 2, "{later_nanoseconds} ns");
    }
}
