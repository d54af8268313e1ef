//! One batch on its way through the layers of a group.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use qmix_crypto::{LayerSecret, peel_layers};

use super::attestation::{Attestation, Attestations, StepSummary, Tally};
use super::plan::Plan;
use super::stall::{StallDetector, compute_allowance, compute_delay_weight};
use super::{JobOutput, get_input_length};
use crate::blob::{Blob, CHUNK_PACKET_COUNT};
use crate::context::Context;
use crate::health::{Health, Offense};
use crate::ids::{BatchNumber, MemberIndex, MemberSet, Time};
use crate::transfer::{FetchPlan, ObjectId, ObjectKind, Transfers};

/// Interval at which attestations are repeated, in case they were lost.
const REPEAT_INTERVAL: Duration = Duration::from_millis(1500);

/// The step from which a result was computed. The filtered input has no summary.
pub type Origin = (usize, Option<StepSummary>);

#[derive(Debug)]
pub struct StepData {
    pub blob: Blob,
    pub summary: StepSummary,
    /// `None` if it was fetched.
    pub origin: Option<Origin>,
}

#[derive(Debug, Default)]
struct Step {
    tally: Tally,
    /// It must not be released, not even as a digest, unless `tally` trusts its summary.
    data: Option<StepData>,
}

impl Step {
    fn get_trusted_data(&self) -> Option<&Blob> {
        let data = self.data.as_ref()?;
        (self.tally.trusted() == Some(data.summary)).then_some(&data.blob)
    }

    fn discard_untrusted_fetch(&mut self) {
        self.data.take_if(|data| data.origin.is_none() && self.tally.trusted().is_none());
    }
}

/// What a batch uses of the rest of the member.
pub struct Environment<'a> {
    pub context: &'a mut Context,
    pub health: &'a mut Health,
    pub transfers: &'a mut Transfers,
    pub plan: &'a Plan,
}

#[derive(Debug)]
pub struct Batch {
    number: BatchNumber,
    /// The filtered input: step 0. It is decided or accepted, and therefore trusted.
    pub input: Option<Vec<Bytes>>,
    /// The size of the input before filtering, once it is known.
    pub input_byte_count: usize,
    pub secrets: Option<Arc<Vec<Option<LayerSecret>>>>,
    /// Indexed by step; entry 0 is unused.
    steps: Vec<Step>,
    pub is_peeling: bool,
    stall: StallDetector,
    /// The plan has failed: the member computes whatever it is asked for, from trusted inputs only.
    is_on_demand: bool,
    penalized: MemberSet,
    disputed: MemberSet,
    sent: Option<Attestations>,
    next_repeat: Time,
}

impl Batch {
    pub fn new(number: BatchNumber, layer_count: usize) -> Self {
        Self {
            number,
            input: None,
            input_byte_count: 0,
            secrets: None,
            steps: (0..=layer_count).map(|_| Step::default()).collect(),
            is_peeling: false,
            stall: StallDetector::default(),
            is_on_demand: false,
            penalized: MemberSet::EMPTY,
            disputed: MemberSet::EMPTY,
            sent: None,
            next_repeat: Time::default(),
        }
    }

    fn last_step(&self) -> usize {
        self.steps.len() - 1
    }

    pub fn get_output_summary(&self) -> Option<StepSummary> {
        self.steps[self.last_step()].tally.trusted()
    }

    /// Returns the packets of `step` if they are trusted.
    pub fn get_releasable(&self, step: usize) -> Option<&Blob> {
        self.steps.get(step)?.get_trusted_data()
    }

    pub fn handle_attestations(
        &mut self,
        context: &Context,
        from: MemberIndex,
        message: Attestations,
    ) {
        for (step, attestation) in message.steps.into_iter().filter(|(step, _)| *step > 0) {
            if let Some(step) = self.steps.get_mut(usize::from(step)) {
                step.tally.insert(from, attestation, context.committee().fault_count());
            }
        }
    }

    /// `member` may have restarted and lost its steps. Its next attestations tell which it has.
    pub fn handle_connected(&mut self, member: MemberIndex) {
        self.steps.iter_mut().for_each(|step| step.tally.remove_data_holder(member));
        self.sent = None;
    }

    pub fn handle_peeled(&mut self, step: usize, data: StepData) {
        self.is_peeling = false;
        if self.steps[step].get_trusted_data().is_none() {
            self.steps[step].data = Some(data);
        }
    }

    /// Drops the fetched steps that the member would not fetch under `plan`, which would keep it
    /// from computing its part. The next poll drops what follows from them.
    pub fn handle_new_plan(&mut self, plan: &Plan, own_index: MemberIndex) {
        self.stall.handle_new_plan();
        for (index, step) in self.steps.iter_mut().enumerate() {
            if index > 0 && !plan.is_receiver(index, own_index) {
                step.discard_untrusted_fetch();
            }
        }
    }

    pub fn is_on_demand(&self) -> bool {
        self.is_on_demand
    }

    /// Gives up the plan without waiting for the stall timer, unless this member is computing.
    pub fn abandon_plan(&mut self) {
        self.is_on_demand |= self.input_byte_count > 0 && !self.is_peeling;
    }

    /// Drops everything but the output.
    pub fn retire(&mut self) {
        (self.input, self.secrets) = (None, None);
        let last_step = self.last_step();
        self.steps[..last_step].iter_mut().for_each(|step| step.data = None);
    }

    /// Returns the highest step that at least `count` members attest.
    fn find_highest_step(&self, count: usize) -> usize {
        self.steps.iter().rposition(|step| step.tally.supporters().len() >= count).unwrap_or(0)
    }

    /// Trusts what follows from trusted steps, and drops what follows from refuted ones.
    fn update_trust(&mut self, own_index: MemberIndex) {
        for index in 1..self.steps.len() {
            let computed =
                self.steps[index].data.as_ref().and_then(|d| Some((d.summary, d.origin?)));
            let mut is_orphaned = false;
            if let Some((summary, (origin_step, origin_summary))) = computed {
                let origin = &self.steps[origin_step];
                is_orphaned = origin.data.as_ref().map(|data| data.summary) != origin_summary;
                if origin.tally.trusted() == origin_summary
                    && self.steps[index].tally.trusted().is_none()
                {
                    self.steps[index].tally.trust(own_index, summary);
                }
            }
            let step = &mut self.steps[index];
            match step.tally.trusted() {
                Some(summary) => {
                    if !step.tally.supporters().contains(own_index) {
                        step.tally.trust(own_index, summary);
                    }
                    step.data.take_if(|data| data.summary != summary);
                }
                None if is_orphaned || self.is_on_demand => step.data = None,
                None => {}
            }
        }
    }

    fn send_attestations(&mut self, context: &mut Context) {
        let steps = (0..).zip(&self.steps).filter_map(|(index, step)| {
            let has_data = step.get_trusted_data().is_some();
            Some((index, Attestation { summary: step.tally.trusted()?, has_data }))
        });
        let message = Attestations { batch: self.number, steps: steps.collect() };
        if !message.steps.is_empty()
            && (self.sent.as_ref() != Some(&message) || context.is_due(self.next_repeat))
        {
            self.next_repeat = context.now + REPEAT_INTERVAL;
            self.sent = Some(message.clone());
            context.broadcast(message);
        }
    }

    /// `is_oldest` is set for batches that no earlier unfinished batch can delay; only their plans
    /// can time out.
    pub fn poll(&mut self, environment: &mut Environment, is_oldest: bool) {
        let own_index = environment.context.own_index();
        let committee = environment.context.committee().clone();
        // Workers that got past a step under an earlier plan do not return to attest it.
        let passed = self.find_highest_step(committee.quorum_size());
        self.steps[..passed].iter_mut().for_each(Step::discard_untrusted_fetch);
        self.update_trust(own_index);
        let frontier = self.find_highest_step(committee.fault_count() + 1);
        self.find_offenders(environment, frontier, is_oldest);
        // Once 2f+1 members attest a step, every honest member will trust it. Before that, a cheater
        // may have shown its attestation to this member alone, and the others need earlier steps.
        let settled = self.find_highest_step(committee.quorum_size());

        let plan = environment.plan;
        let is_planned =
            |&step: &usize| step > settled && plan.get_workers(step - 1).contains(own_index);
        let mut targets: BTreeSet<usize> = plan.iter_stops().filter(is_planned).collect();
        if self.is_on_demand {
            let requested = environment.transfers.uploads.iter_requested();
            let steps =
                requested.filter(|object| object.batch == self.number).filter_map(|object| {
                    match object.kind {
                        ObjectKind::Step(step) => Some(usize::from(step)),
                        ObjectKind::Output(group) => {
                            (group == committee.group).then(|| self.last_step())
                        }
                        ObjectKind::Hashes => None,
                    }
                });
            let is_output_needed =
                settled < self.last_step() || environment.context.downstream().is_none();
            let steps = steps.chain(is_output_needed.then(|| self.last_step()));
            targets
                .extend(steps.filter(|step| committee.get_holders(step - 1).contains(own_index)));
        }
        targets.retain(|&step| self.steps[step].data.is_none());

        if !self.is_on_demand {
            let first_needed =
                targets.first().and_then(|&step| self.find_local_origin(environment, step));
            let end = first_needed.map_or(settled, |origin| origin.min(settled));
            self.steps[..end].iter_mut().for_each(|step| step.data = None);
        }

        // Any member can request steps that the batch has passed. They must not delay the others.
        let open_targets = targets.split_off(&(settled + 1));
        for targets in [open_targets, targets] {
            let mut previous_target = None;
            for target in targets {
                let run_start = self.get_held_run_start(environment, target);
                if previous_target.replace(target).is_none_or(|previous| previous < run_start) {
                    let lowest_step = if frontier < target { frontier } else { settled };
                    self.advance_to(environment, target, lowest_step);
                }
            }
        }
        self.fetch_output(environment);
        self.send_attestations(environment.context);
    }

    /// Returns the fraction of the layers whose output f+1 members have attested.
    pub fn get_mixed_fraction(&self, fault_count: usize) -> f64 {
        self.find_highest_step(fault_count + 1) as f64 / self.last_step() as f64
    }

    /// Every exit member stores the output, so those that do not compute it fetch it.
    pub fn fetch_output(&mut self, environment: &mut Environment) {
        let last_step = self.last_step();
        let is_worker =
            environment.plan.get_workers(last_step - 1).contains(environment.context.own_index());
        let is_computed_locally =
            is_worker && (self.is_peeling || self.get_output_summary().is_none());
        if environment.context.downstream().is_none()
            && self.steps[last_step].data.is_none()
            && !is_computed_locally
        {
            self.fetch_step(environment, last_step);
        }
    }

    fn find_offenders(&mut self, environment: &mut Environment, frontier: usize, is_oldest: bool) {
        let Environment { context, health, transfers, plan } = environment;
        for step in &self.steps {
            for member in step.tally.get_liars().difference(self.penalized).iter() {
                self.penalized.insert(member);
                health.penalize(context, member, Offense::Lied);
            }
        }
        // Only the workers know who lies, and they are too few to change the plan. Replacing the
        // minority either removes the liar or gives the majority one more honest accuser.
        for step in plan.iter_stops().filter(|&step| step > frontier) {
            let minority = self.steps[step].tally.find_minority(plan.get_workers(step - 1));
            for member in minority.difference(self.disputed).iter() {
                self.disputed.insert(member);
                health.penalize(context, member, Offense::Disputed);
            }
        }
        if self.input_byte_count == 0 {
            return;
        }
        let next_stop = plan.iter_stops().find(|&step| step > frontier);
        let awaited = next_stop.map_or(MemberSet::EMPTY, |step| {
            let attesters = self.steps[step].tally.get_attesters();
            let workers = plan.get_workers(step - 1);
            // A worker is late only once another one has shown that the step can be computed.
            let is_computable = !workers.intersection(attesters).is_empty();
            if is_computable { workers.difference(attesters) } else { MemberSet::EMPTY }
        });
        let is_saturated = health.cascade().is_saturated;
        if self.is_peeling || !is_oldest {
            self.stall.restart();
        }
        let allowance = compute_allowance(self.input_byte_count, health, transfers);
        let weight = compute_delay_weight(self.input_byte_count, is_oldest, is_saturated);
        let verdict = self.stall.poll(context, frontier, awaited, allowance, weight, health);
        for member in verdict.late_members.difference(self.penalized).iter() {
            self.penalized.insert(member);
            health.penalize(context, member, Offense::Stalled);
        }
        self.is_on_demand |= verdict.is_stalled;
    }

    /// Returns the lowest step from which this member holds all layers up to `target`.
    fn get_held_run_start(&self, environment: &Environment, target: usize) -> usize {
        let context = &environment.context;
        let is_held = |layer| context.committee().get_holders(layer).contains(context.own_index());
        (0..target).rev().take_while(|&layer| is_held(layer)).last().unwrap_or(target)
    }

    /// Returns the highest step from which this member can compute `target` without a transfer.
    fn find_local_origin(&self, environment: &Environment, target: usize) -> Option<usize> {
        let has_data =
            |&step: &usize| self.steps[step].data.is_some() || step == 0 && self.input.is_some();
        (self.get_held_run_start(environment, target)..target).rev().find(has_data)
    }

    fn advance_to(&mut self, environment: &mut Environment, target: usize, lowest_step: usize) {
        if self.find_local_origin(environment, target).is_none() {
            let run_start = self.get_held_run_start(environment, target);
            let step = if self.is_on_demand {
                let is_trusted = |&step: &usize| self.steps[step].tally.trusted().is_some();
                (run_start..target).rev().find(is_trusted).unwrap_or(run_start)
            } else {
                environment
                    .plan
                    .get_run_start(environment.context.own_index(), target)
                    .max(lowest_step)
            };
            if step > 0 {
                self.fetch_step(environment, step);
            }
        }
        if let Some(origin) = self.find_local_origin(environment, target) {
            self.start_peeling(environment.context, origin, target);
        }
    }

    fn fetch_step(&mut self, environment: &mut Environment, step: usize) {
        let Environment { context, health, transfers, plan } = environment;
        let tally = &self.steps[step].tally;
        let senders = plan.get_senders(step, context.own_index());
        let workers = plan.get_workers(step - 1);
        let data_holders = tally.get_data_holders();
        let sources = match tally.trusted() {
            Some(_) => [senders.intersection(data_holders), data_holders],
            None => [senders, workers],
        };
        let group = context.own_group();
        let holders = context.committee().get_holders(step - 1);
        let fetch_plan = FetchPlan {
            digest: tally.trusted().map(|summary| summary.digest),
            max_untrusted_bytes: if self.is_on_demand { 0 } else { self.input_byte_count },
            sources: sources.map(|members| (group, members)),
            producers: (group, holders.intersection(context.other_members())),
            is_urgent: self.is_on_demand,
            grace: Duration::ZERO,
        };
        if fetch_plan.digest.is_none() && self.input_byte_count == 0 {
            return;
        }
        let object = ObjectId { batch: self.number, kind: ObjectKind::Step(step as u8) };
        if let Some(blob) = transfers.fetch(context, health, object, &fetch_plan) {
            let packet_length = get_input_length(context, step);
            if blob.chunks.iter().all(|chunk| chunk.bytes().len() % packet_length == 0) {
                let summary = summarize(&blob, packet_length);
                self.steps[step].data = Some(StepData { blob, summary, origin: None });
            }
        }
    }

    fn start_peeling(&mut self, context: &mut Context, origin_step: usize, step: usize) {
        let Some(secrets) = self.secrets.as_ref().filter(|_| !self.is_peeling) else { return };
        let Some(secrets) = secrets[origin_step..step].iter().cloned().collect::<Option<Vec<_>>>()
        else {
            return;
        };
        let origin_data = self.steps[origin_step].data.as_ref();
        let origin = Some((origin_step, origin_data.map(|data| data.summary)));
        let packets = origin_data.map(|data| data.blob.to_slices()).or_else(|| self.input.clone());
        let packets = packets.expect("the origin has local data");
        let packet_length = get_input_length(context, origin_step);
        let batch = self.number;
        self.is_peeling = true;
        context.run_job(batch.0, move |_| {
            let peeled = peel_layers(&secrets, &packets, packet_length, CHUNK_PACKET_COUNT);
            let blob = Blob { chunks: peeled.chunks };
            let summary = summarize(&blob, peeled.packet_length);
            JobOutput::Peeled { batch, step, data: StepData { blob, summary, origin } }.into()
        });
    }
}

fn summarize(blob: &Blob, packet_length: usize) -> StepSummary {
    let packet_count = (blob.byte_count() / packet_length) as u32;
    StepSummary { digest: blob.compute_digest(), packet_count }
}
