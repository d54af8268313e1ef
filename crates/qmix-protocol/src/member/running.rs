//! Connects the modules of a member that has passed the recovery check.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use crate::agreement::{self, Agreement};
use crate::api::MemberStatus;
use crate::certificate::BatchPosition;
use crate::context::Context;
use crate::driver::{DiskState, RecordError, Table};
use crate::entry::opening::EpochOpening;
use crate::entry::{self, Entry};
use crate::forgers::Forgers;
use crate::handoff::{ACCEPTANCE_WINDOW, Acceptor, Certifier, Checkpoint};
use crate::health::{Health, Offense, OwnState, Saturation};
use crate::ids::{BatchNumber, MemberSet, Peer, Time};
use crate::keys::Keys;
use crate::ledger::Ledger;
use crate::message::Message;
use crate::mixing::Mixer;
use crate::recovery::Watermarks;
use crate::report::{Report, ReportBody, Value};
use crate::transfer::{FetchPlan, ObjectId, ObjectKind, Transfers};

/// An entry member that lacks the packets of more decided batches gets no layers to compute.
const MAX_INCOMPLETE_BATCH_COUNT: usize = 2;

pub struct RunningMember {
    pub ledger: Ledger,
    pub watermarks: Watermarks,
    pub agreement: Agreement,
    pub keys: Keys,
    /// `None` in later groups.
    pub entry: Option<Entry>,
    /// Idle in later groups.
    pub opening: EpochOpening,
    /// Idle in the entry group.
    pub acceptor: Acceptor,
    pub mixer: Mixer,
    pub certifier: Certifier,
    pub transfers: Transfers,
    pub health: Health,
    /// The peers whose handoff messages are ignored.
    pub forgers: Forgers,
    saturation: Saturation,
    pub resynchronization_requests: BTreeSet<Peer>,
    pub next_resynchronizations: BTreeMap<Peer, Time>,
    /// The positions of decided entry batches whose packets are not complete yet.
    entry_positions: BTreeMap<BatchNumber, BatchPosition>,
    /// The member signs everything once this batch is open.
    first_signing_batch: BatchNumber,
    has_coin_signer: Option<bool>,
}

/// Gathers what the entry module reads from the others.
pub fn build_entry_view<'a>(
    context: &Context,
    keys: &'a Keys,
    mixer: &'a Mixer,
    health: &Health,
) -> entry::View<'a> {
    let reachable_members = health.select_members(context.own_group(), |_| true);
    let abstaining_members =
        health.select_members(context.own_group(), |state| state.is_abstaining);
    entry::View {
        epoch_keys: keys.epoch_keys(),
        filter: &mixer.history.hashes,
        unavailable: health.cascade().unavailable.clone(),
        reachable_members: reachable_members.union(MemberSet::of(context.own_index())),
        is_saturated: health.cascade().is_saturated,
        delivered_batch: health.cascade().delivered_batch,
        undecided_batch_count: health.cascade().undecided_batch_count,
        is_batch_requested: health.cascade().is_batch_requested,
        is_epoch_end_requested: !abstaining_members.is_empty(),
    }
}

impl RunningMember {
    pub fn new(
        context: &mut Context,
        disk: &DiskState,
        watermarks: Watermarks,
        first_voting_batch: BatchNumber,
    ) -> Result<Self, RecordError> {
        let certifier = Certifier::new(context, disk)?;
        // The modules iterate over the ledger's ranges of batches and epochs without a bound.
        if certifier.checkpoint().is_some_and(|checkpoint| !checkpoint.verify(context)) {
            let source = io::Error::other("the checkpoint does not match its certificates");
            return Err(RecordError { table: Table::Handoff, source });
        }
        let ledger = certifier.checkpoint().map(|checkpoint| checkpoint.ledger.clone());
        let ledger = ledger.unwrap_or_else(|| Ledger::new(context.committee().member_count()));
        let (next_batch, schedule) = (ledger.next_batch, ledger.schedule.clone());
        let is_entry = context.upstream().is_none();
        let first_signing_batch = if is_entry || first_voting_batch == BatchNumber::CEREMONY {
            first_voting_batch
        } else {
            BatchNumber(first_voting_batch.0.saturating_add(ACCEPTANCE_WINDOW))
        };
        let mut member = Self {
            watermarks,
            agreement: Agreement::new(context, disk, next_batch, schedule, first_voting_batch)?,
            keys: Keys::new(context, disk, &ledger.keys)?,
            entry: is_entry
                .then(|| Entry::new(context, disk, next_batch, &ledger.entry, first_voting_batch))
                .transpose()?,
            opening: EpochOpening::default(),
            acceptor: Acceptor::new(disk, first_signing_batch)?,
            mixer: Mixer::new(context, disk),
            certifier,
            transfers: Transfers::default(),
            health: Health::default(),
            forgers: Forgers::default(),
            saturation: Saturation::default(),
            resynchronization_requests: BTreeSet::new(),
            next_resynchronizations: BTreeMap::new(),
            entry_positions: BTreeMap::new(),
            first_signing_batch,
            has_coin_signer: None,
            ledger,
        };
        member.mixer.history.install_checkpoint(context, &member.ledger);
        member.release_retired(context);
        member.drain_agreement(context);
        for group in context.list_linked_groups() {
            context.send_to_group(group, Message::Resynchronize);
        }
        for peer in context.list_linked_peers() {
            member.handle_connected(context, peer);
        }
        Ok(member)
    }

    /// Applies agreement's outputs. It runs after every call that can produce one.
    pub fn drain_agreement(&mut self, context: &mut Context) {
        while let Some(output) = self.agreement.pop_output() {
            match output {
                agreement::Output::Report(report) => self.handle_report(context, &report),
                agreement::Output::Decided { batch, value, schedule } => {
                    assert_eq!(batch, self.ledger.next_batch, "agreement decides batches in order");
                    self.apply_decision(context, &value, schedule);
                }
            }
        }
    }

    fn handle_report(&mut self, context: &mut Context, report: &Report) {
        if let Some(entry) = &mut self.entry {
            entry.handle_report(context, report);
        } else if let ReportBody::Upstream(certificate) = &report.body {
            self.acceptor.handle_certificate(context, certificate.clone());
        }
    }

    fn apply_decision(
        &mut self,
        context: &mut Context,
        value: &Value,
        schedule: agreement::Schedule,
    ) {
        let leader = self.ledger.schedule.get_leader(self.ledger.next_batch, 0);
        let decided = self.ledger.apply(&context.config, value, schedule);
        self.keys.handle_decision(context, &self.ledger.keys);
        let Some(decided) = decided else { return };
        let position = decided.position;
        self.mixer.history.announce_batch(position);
        self.certifier.handle_decision(position, self.ledger.clone(), leader);
        if let (Some(entry), Some(batch)) = (&mut self.entry, decided.entry) {
            context.finish_stage(position.number, "agreement");
            self.entry_positions.insert(position.number, position);
            entry.handle_decision(context, position, batch, &self.ledger.entry);
        } else {
            self.handle_report(context, &value.reports[0].report);
        }
    }

    /// Retires every batch up to the verified `checkpoint`, skipping those not yet decided here.
    pub fn advance_checkpoint(&mut self, context: &mut Context, checkpoint: Checkpoint) {
        if checkpoint.ledger.next_batch > self.ledger.next_batch {
            self.ledger = checkpoint.ledger.clone();
            let ledger = &self.ledger;
            self.agreement.install_checkpoint(context, ledger.next_batch, ledger.schedule.clone());
            self.keys.install_checkpoint(context, &ledger.keys);
            self.mixer.history.install_checkpoint(context, ledger);
            if let Some(entry) = &mut self.entry {
                entry.install_checkpoint(context, ledger.next_batch, &ledger.entry);
            }
        }
        context.finish_stage(checkpoint.batch(), "handoff");
        self.certifier.set_checkpoint(context, checkpoint);
        self.release_retired(context);
        self.drain_agreement(context);
    }

    /// Lets every module drop what the checkpoint makes unnecessary.
    fn release_retired(&mut self, context: &mut Context) {
        let Some(checkpoint) = self.certifier.checkpoint() else { return };
        let batch = checkpoint.batch();
        self.agreement.prune_decisions(context, batch);
        if let Some(closed_epoch) = checkpoint.ledger.epoch.previous() {
            self.keys.erase_through(context, closed_epoch);
        }
        if let Some(entry) = &mut self.entry {
            entry.handle_retired(context, batch);
        }
        self.acceptor.handle_retired(context, batch);
        self.mixer.handle_retired(context.now, batch);
        self.entry_positions = self.entry_positions.split_off(&batch.next());
        let (mixer, history) = (&self.mixer, &self.mixer.history);
        self.transfers.uploads.prune(batch, |object| match object.kind {
            ObjectKind::Hashes => history.get_list(object.batch).is_some(),
            _ => mixer.is_active(object.batch),
        });
        context.prune_stages(batch);
    }

    pub fn poll(&mut self, context: &mut Context, is_disk_low: bool) {
        let retired_batch = self.certifier.retired_batch();
        let is_processor_saturated = self.saturation.poll(context.now, self.mixer.is_busy());
        let slow_sources = self.transfers.iter_slow_sources(context.now);
        self.saturation.record_slow_sources(context.now, slow_sources);
        let is_handoff_slow = context.upstream().is_some_and(|upstream| {
            self.saturation.get_slow_sources(upstream.group).len() > upstream.fault_count()
        });
        let state = OwnState {
            retired_batch,
            is_abstaining: self.is_abstaining(),
            is_lagging: self.mixer.is_lagging()
                || self.entry_positions.len() > MAX_INCOMPLETE_BATCH_COUNT,
            is_disk_low,
            max_batch_megabyte_count: self.mixer.get_max_open_byte_count().div_ceil(1_000_000)
                as u16,
            is_saturated: is_processor_saturated || is_handoff_slow,
            slow_sources: self.saturation.get_slow_sources(context.own_group()),
            has_slow_links: self.transfers.has_slow_links(),
            undecided_batch_count: self.acceptor.count_accepted_from(self.ledger.next_batch),
            timeout_percent: self.transfers.get_timeout_percent(),
            output_sources: self.mixer.get_output_sources(context),
        };
        self.health.poll(context, state);
        self.answer_resynchronization_requests(context);
        self.poll_keys(context);
        self.acceptor.poll(
            context,
            &self.health,
            &mut self.transfers,
            self.ledger.next_batch,
            self.mixer.get_first_workers(),
        );
        if let Some(entry) = &mut self.entry {
            let view = build_entry_view(context, &self.keys, &self.mixer, &self.health);
            let fault_count = context.committee().fault_count();
            entry.poll(context, &view, |batch| self.mixer.get_progress(batch, fault_count));
            if let Some(epoch) = entry.get_opening_epoch() {
                self.opening.poll(context, epoch);
            }
        }
        self.submit_report(context);
        self.agreement.poll(context);
        self.drain_agreement(context);

        self.collect_inputs(context);
        self.fetch_hash_lists(context);
        let first_uncertified_batch = self.certifier.find_first_uncertified_batch();
        self.mixer.poll(
            context,
            &mut self.health,
            &mut self.transfers,
            &self.keys,
            first_uncertified_batch,
        );
        self.certifier.poll(context, &self.mixer, &self.health);
        self.serve_requests(context);
        self.transfers.cancel_unused(context);
        for peer in self.transfers.take_offenders() {
            if peer.group == context.own_group() {
                self.health.penalize(context, peer.member, Offense::Withheld);
            }
        }
        if let Some(checkpoint) = self.certifier.find_next_checkpoint(context) {
            self.advance_checkpoint(context, checkpoint);
        }
        self.watermarks.stamp_actions(context, self.ledger.next_batch);
        // Each module may have enabled one that was polled before it.
        if !context.actions.is_empty() {
            context.request_poll();
        }
    }

    fn is_abstaining(&self) -> bool {
        self.ledger.next_batch < self.first_signing_batch
            || self.entry.as_ref().is_some_and(Entry::is_abstaining)
    }

    fn poll_keys(&mut self, context: &mut Context) {
        self.keys.poll(context);
        if self.has_coin_signer != Some(true)
            && let Some((signer, verifier)) = self.keys.get_coin()
            && self.has_coin_signer.replace(signer.is_some()) != Some(signer.is_some())
        {
            self.agreement.set_coin(context, signer, verifier);
            self.drain_agreement(context);
        }
    }

    fn submit_report(&mut self, context: &mut Context) {
        let batch = self.ledger.next_batch;
        if !self.agreement.can_report() {
            return;
        }
        let body = if batch == BatchNumber::CEREMONY {
            Some(ReportBody::Ceremony)
        } else if let Some(entry) = &mut self.entry {
            let view = build_entry_view(context, &self.keys, &self.mixer, &self.health);
            let report = entry.poll_report(context, &view, self.agreement.report_count());
            report.inspect(|_| context.finish_stage(batch, "report")).map(ReportBody::Entry)
        } else {
            self.acceptor.get_certificate(batch).cloned().map(ReportBody::Upstream)
        };
        if let Some(body) = body
            && let Some(keys_report) = self.keys.build_report(context)
        {
            self.agreement.submit_report(context, keys_report, body);
            self.drain_agreement(context);
        }
    }

    fn collect_inputs(&mut self, context: &mut Context) {
        while let Some((batch, packets)) = self.entry.as_mut().and_then(Entry::pop_input) {
            if let Some(position) = self.entry_positions.remove(&batch) {
                context.finish_stage(batch, "fetch");
                self.mixer.add_input(context, position, packets);
            }
        }
        while let Some((position, packets)) = self.acceptor.pop_input() {
            self.mixer.add_input(context, position, packets);
        }
    }

    /// Fetches the hashes of the retired batches that this member did not filter itself.
    fn fetch_hash_lists(&mut self, context: &mut Context) {
        let batches = self.mixer.history.list_missing(self.certifier.retired_batch());
        self.certifier.request_certificates(context, &batches);
        for batch in batches {
            let Some(certificate) = self.certifier.get_certificate(batch) else { continue };
            let signers = (context.own_group(), certificate.signature.signers);
            let plan = FetchPlan {
                digest: Some(certificate.statement.hashes_digest),
                max_untrusted_bytes: 0,
                sources: [signers, signers],
                producers: (context.own_group(), context.other_members()),
                is_urgent: false,
                grace: std::time::Duration::ZERO,
            };
            let object = ObjectId { batch, kind: ObjectKind::Hashes };
            if let Some(list) = self.transfers.fetch(context, &self.health, object, &plan) {
                self.mixer.history.insert_list(context, batch, list);
            }
        }
    }

    fn serve_requests(&mut self, context: &mut Context) {
        let own_group = context.own_group();
        let last_step = context.committee().layout.layer_count();
        let get_releasable = |ObjectId { batch, kind }| match kind {
            ObjectKind::Step(step) => self.mixer.get_releasable(batch, step.into()),
            // No packet leaves the group before its batch is certified.
            ObjectKind::Output(group) if group == own_group => {
                self.certifier.get_certificate(batch)?;
                self.mixer.get_releasable(batch, last_step)
            }
            ObjectKind::Output(_) => self.acceptor.get_releasable(batch),
            ObjectKind::Hashes => self.mixer.history.get_list(batch),
        };
        let is_expected = |ObjectId { batch, kind }, peer: Peer| match kind {
            ObjectKind::Step(step) => {
                self.mixer.is_expected_receiver(batch, step.into(), peer.member)
            }
            ObjectKind::Output(group) => {
                group == own_group || !self.acceptor.is_signer(batch, peer.member)
            }
            ObjectKind::Hashes => true,
        };
        for peer in self.transfers.uploads.serve(context, get_releasable, is_expected) {
            if peer.group == own_group {
                self.health.penalize(context, peer.member, Offense::Flooded);
            }
        }
    }

    pub fn update_status(&self, context: &Context, now: Time, status: &mut MemberStatus) {
        status.is_abstaining = self.is_abstaining();
        status.open_batch = self.ledger.next_batch;
        status.leader = self.agreement.get_leader();
        status.epoch = self.ledger.epoch;
        status.retired_batch = self.certifier.retired_batch();
        status.suspended_leaders = self.ledger.schedule.suspended();
        status.alarms.extend(self.certifier.alarm.clone());
        self.health.update_status(context, status);
        self.keys.update_status(status);
        if let Some(entry) = &self.entry {
            let view = build_entry_view(context, &self.keys, &self.mixer, &self.health);
            entry.update_status(now, &view, status);
            let proof = status.submission_epoch.and_then(|epoch| self.opening.proofs.get(&epoch));
            status.opening_proof = proof.cloned();
        }
    }
}
