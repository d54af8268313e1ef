//! Filters each decided or accepted batch and takes it through the group's attested layers.

mod attestation;
mod batch;
mod history;
mod plan;
mod stall;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use qmix_crypto::Digest;

pub use attestation::{Attestation, Attestations, StepSummary};
pub use batch::StepData;
pub use history::History;
pub use plan::{Plan, PlanOptions};

use crate::blob::{Blob, BlobId};
use crate::certificate::BatchPosition;
use crate::context::Context;
use crate::driver::{Action, DiskState, Job};
use crate::filter::FilteredBatch;
use crate::health::Health;
use crate::ids::{BatchNumber, Epoch, MemberIndex, MemberSet, Time};
use crate::keys::Keys;
use crate::mailbox::compute_bucket_root;
use crate::transfer::Transfers;
use batch::{Batch, Environment};

/// A member keeps state for at most this many batches after the last retired one.
pub const BATCH_WINDOW: u64 = 32;
/// Time for which a retired batch's output stays available to slower members.
const OUTPUT_RETENTION: Duration = Duration::from_secs(3);
/// The layers are this much of a group's work on a batch, and the handoff is the rest.
const LAYER_WORK_FRACTION: f64 = 0.6;

#[derive(Debug)]
pub enum JobOutput {
    Filtered { batch: BatchNumber, result: FilteredBatch },
    Peeled { batch: BatchNumber, step: usize, data: StepData },
    Indexed { batch: BatchNumber, bucket_root: Digest },
    Archived { epoch: Epoch, hashes: Blob },
}

/// The parts of a batch statement that mixing yields.
#[derive(Clone, Copy, Debug)]
pub struct MixResult {
    pub summary: StepSummary,
    pub hashes_digest: Digest,
    pub bucket_root: Option<Digest>,
}

/// Progress of handing an exit output to the bucket store.
#[derive(Debug, Default)]
struct ExitOutput {
    is_stored: bool,
    bucket_root: Option<Digest>,
}

#[derive(Debug)]
struct Slot {
    batch: Batch,
    position: Option<BatchPosition>,
    unfiltered_input: Option<Vec<Bytes>>,
    is_output_attested: bool,
    exit_output: Option<ExitOutput>,
    retire_time: Option<Time>,
}

/// Returns whether `batch` is after `retired_batch` and within [`BATCH_WINDOW`].
pub fn is_in_window(retired_batch: BatchNumber, batch: BatchNumber) -> bool {
    (1..=BATCH_WINDOW).contains(&batch.0.saturating_sub(retired_batch.0))
}

/// Returns the length of the packets of this group after `step` layers.
fn get_input_length(context: &Context, step: usize) -> usize {
    let layout = context.committee().layout;
    let envelope_count = context.config.committees.len() - context.own_group().index();
    layout.get_peeled_length(envelope_count, step)
}

#[derive(Debug)]
pub struct Mixer {
    pub history: History,
    slots: BTreeMap<BatchNumber, Slot>,
    retired_batch: BatchNumber,
    plan: (PlanOptions, Plan),
    /// The highest batch that was in on-demand mode.
    last_on_demand_batch: Option<BatchNumber>,
}

impl Mixer {
    pub fn new(context: &Context, disk: &DiskState) -> Self {
        Self {
            history: History::new(disk),
            slots: BTreeMap::new(),
            retired_batch: BatchNumber::default(),
            last_on_demand_batch: None,
            plan: (PlanOptions::default(), Plan::new(context.committee(), PlanOptions::default())),
        }
    }

    /// Returns whether the member has, or may get, data of `batch`.
    pub fn is_active(&self, batch: BatchNumber) -> bool {
        is_in_window(self.retired_batch, batch) || self.slots.contains_key(&batch)
    }

    fn get_or_insert_slot(&mut self, context: &Context, number: BatchNumber) -> &mut Slot {
        self.slots.entry(number).or_insert_with(|| Slot {
            batch: Batch::new(number, context.committee().layout.layer_count()),
            position: None,
            unfiltered_input: None,
            is_output_attested: false,
            exit_output: None,
            retire_time: None,
        })
    }

    /// Takes the packets of a decided entry batch or an accepted upstream batch.
    pub fn add_input(&mut self, context: &Context, position: BatchPosition, packets: Vec<Bytes>) {
        if position.number > self.retired_batch {
            self.history.announce_batch(position);
            let slot = self.get_or_insert_slot(context, position.number);
            slot.batch.input_byte_count = packets.iter().map(Bytes::len).sum::<usize>().max(1);
            slot.position = Some(position);
            slot.unfiltered_input = Some(packets);
        }
    }

    pub fn handle_attestations(
        &mut self,
        context: &Context,
        from: MemberIndex,
        message: Attestations,
    ) {
        if self.is_active(message.batch) {
            let slot = self.get_or_insert_slot(context, message.batch);
            slot.batch.handle_attestations(context, from, message);
        }
    }

    pub fn handle_connected(&mut self, member: MemberIndex) {
        self.slots.values_mut().for_each(|slot| slot.batch.handle_connected(member));
    }

    pub fn handle_job(&mut self, context: &mut Context, output: JobOutput) {
        match output {
            JobOutput::Filtered { batch, result } => {
                self.history.insert_list(context, batch, result.hashes);
                if let Some(slot) = self.slots.get_mut(&batch).filter(|s| s.retire_time.is_none()) {
                    slot.batch.input = Some(result.packets);
                    context.finish_stage(batch, "filter");
                }
            }
            JobOutput::Peeled { batch, step, data } => {
                if let Some(slot) = self.slots.get_mut(&batch) {
                    slot.batch.handle_peeled(step, data);
                }
            }
            JobOutput::Indexed { batch, bucket_root } => {
                if let Some(output) = self.get_exit_output(batch) {
                    output.bucket_root = Some(bucket_root);
                }
            }
            JobOutput::Archived { epoch, hashes } => {
                let id = BlobId::EpochHashes { epoch };
                context.actions.push(Action::StoreBlob { id, blob: hashes });
            }
        }
    }

    fn get_exit_output(&mut self, batch: BatchNumber) -> Option<&mut ExitOutput> {
        self.slots.get_mut(&batch)?.exit_output.as_mut()
    }

    pub fn handle_output_stored(&mut self, batch: BatchNumber) {
        if let Some(output) = self.get_exit_output(batch) {
            output.is_stored = true;
        }
    }

    pub fn handle_retired(&mut self, now: Time, batch: BatchNumber) {
        self.retired_batch = batch;
        for (_, slot) in self.slots.range_mut(..=batch) {
            slot.retire_time.get_or_insert(now);
            slot.unfiltered_input = None;
            slot.batch.retire();
        }
    }

    /// Returns the trusted packets of `batch` after `step` layers.
    pub fn get_releasable(&self, batch: BatchNumber, step: usize) -> Option<&Blob> {
        self.slots.get(&batch)?.batch.get_releasable(step)
    }

    /// Returns whether `member` needs `step` and does not compute it.
    pub fn is_expected_receiver(
        &self,
        batch: BatchNumber,
        step: usize,
        member: MemberIndex,
    ) -> bool {
        self.plan.1.is_receiver(step, member)
            || self.slots.get(&batch).is_some_and(|slot| slot.batch.is_on_demand())
    }

    /// Returns the result of `batch` once the output is attested and everything that a signature
    /// on it promises is durable.
    pub fn get_result(&self, context: &Context, batch: BatchNumber) -> Option<MixResult> {
        let slot = self.slots.get(&batch).filter(|slot| slot.batch.input.is_some())?;
        let summary = slot.batch.get_output_summary()?;
        let bucket_root = match context.downstream() {
            Some(_) => None,
            None => Some(slot.exit_output.as_ref().filter(|output| output.is_stored)?.bucket_root?),
        };
        let hashes_digest = self.history.get_durable_list(batch)?.compute_digest();
        Some(MixResult { summary, hashes_digest, bucket_root })
    }

    /// Returns the input size of the largest batch that is not retired.
    pub fn get_max_open_byte_count(&self) -> usize {
        let slots = self.slots.range(self.retired_batch.next()..);
        slots.map(|(_, slot)| slot.batch.input_byte_count).max().unwrap_or(0)
    }

    /// Returns whether the member is computing layers.
    pub fn is_busy(&self) -> bool {
        self.slots.values().any(|slot| slot.batch.is_peeling)
    }

    /// Returns the fraction of the group's work on `batch` that is done.
    pub fn get_progress(&self, batch: BatchNumber, fault_count: usize) -> f64 {
        if batch <= self.retired_batch {
            return 1.0;
        }
        let slot = self.slots.get(&batch);
        slot.map_or(0.0, |slot| LAYER_WORK_FRACTION * slot.batch.get_mixed_fraction(fault_count))
    }

    pub fn get_output_sources(&self, context: &Context) -> MemberSet {
        self.plan.1.get_workers(context.committee().layout.layer_count() - 1)
    }

    /// Returns the members that compute the first layer.
    pub fn get_first_workers(&self) -> MemberSet {
        self.plan.1.get_workers(0)
    }

    /// Returns whether the member lacks keys or hashes that it needs to mix.
    pub fn is_lagging(&self) -> bool {
        let mut open_slots = self.slots.range(self.retired_batch.next()..);
        let lacks_keys = open_slots
            .next()
            .is_some_and(|(_, slot)| slot.batch.input.is_some() && slot.batch.secrets.is_none());
        lacks_keys || self.history.count_filter_lag(self.retired_batch) > 2
    }

    /// `first_uncertified_batch` is the lowest batch without a certificate.
    pub fn poll(
        &mut self,
        context: &mut Context,
        health: &mut Health,
        transfers: &mut Transfers,
        keys: &Keys,
        first_uncertified_batch: BatchNumber,
    ) {
        let options = health.get_plan_options();
        if self.plan.0 != options {
            self.plan = (options, Plan::new(context.committee(), options));
            self.slots
                .values_mut()
                .for_each(|slot| slot.batch.handle_new_plan(&self.plan.1, context.own_index()));
        }
        self.history.poll(context, self.retired_batch);
        self.slots.retain(|_, slot| {
            slot.retire_time.is_none_or(|time| !context.is_due(time + OUTPUT_RETENTION))
        });
        let mut environment = Environment { context, health, transfers, plan: &self.plan.1 };
        // Only the oldest batch's plan times out. If two batches in a row stall, the plan is bad, and each
        // batch behind them would wait for its own timeout in turn.
        let mut is_plan_failing = false;
        for (&number, slot) in &mut self.slots {
            if slot.retire_time.is_some() {
                slot.batch.fetch_output(&mut environment);
            } else {
                slot.start_filter(environment.context, &self.history, keys);
                if is_plan_failing {
                    slot.batch.abandon_plan();
                }
                let was_on_demand = slot.batch.is_on_demand();
                slot.batch.poll(&mut environment, number <= first_uncertified_batch);
                // A batch with an attested output waits for the next group, and not for the plan.
                if slot.batch.is_on_demand() && !slot.is_output_attested {
                    is_plan_failing |=
                        !was_on_demand && self.last_on_demand_batch >= number.previous();
                    self.last_on_demand_batch = self.last_on_demand_batch.max(Some(number));
                }
            }
            slot.hand_over_output(environment.context, number);
        }
    }
}

impl Slot {
    fn start_filter(&mut self, context: &mut Context, history: &History, keys: &Keys) {
        let Some(position) = self.position else { return };
        if self.batch.secrets.is_none() {
            self.batch.secrets = keys.get_layer_secrets(position.epoch);
        }
        if self.unfiltered_input.is_some()
            && let Some(filter) = history.get_complete_filter(position)
            && let Some(input) = self.unfiltered_input.take()
        {
            let (batch, packet_length) = (position.number, get_input_length(context, 0));
            context.run_job(Job::URGENT, move |_| {
                let result = filter.filter_batch(batch, &input, packet_length);
                JobOutput::Filtered { batch, result }.into()
            });
        }
    }

    fn hand_over_output(&mut self, context: &mut Context, batch: BatchNumber) {
        if !self.is_output_attested && self.batch.get_output_summary().is_some() {
            self.is_output_attested = true;
            context.finish_stage(batch, "layers");
        }
        if context.downstream().is_none()
            && self.exit_output.is_none()
            && let Some(output) =
                self.batch.get_releasable(context.committee().layout.layer_count())
        {
            self.exit_output = Some(ExitOutput::default());
            context.actions.push(Action::StoreOutput { batch, output: output.clone() });
            let output = output.clone();
            context.run_job(Job::URGENT, move |_| {
                JobOutput::Indexed { batch, bucket_root: compute_bucket_root(&output) }.into()
            });
        }
    }
}
