//! Connects the modules of a member that has passed the recovery check.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use super::completeness::RequiredBatches;
use super::idle_batches::IdleBatchLimit;
use super::load::LoadEstimate;
use super::watchdog::Watchdog;
use crate::agreement::{self, Agreement};
use crate::api::{MemberStatus, RefusalReason};
use crate::context::Context;
use crate::driver::{DiskState, RecordError, Table};
use crate::entry::opening::EpochOpening;
use crate::entry::{self, Entry};
use crate::handoff::{ACCEPTANCE_WINDOW, Acceptor, CatchUp, Certifier, VerifiedCheckpoint};
use crate::health::{Health, LinkDelays, OwnState, ResourceMonitor};
use crate::ids::{BatchNumber, MemberSet, Peer, Time};
use crate::keys::Keys;
use crate::ledger::Ledger;
use crate::message::Message;
use crate::mixing::Mixer;
use crate::peer_blocklist::PeerBlocklist;
use crate::rate_limit::RateLimit;
use crate::recovery::{RecoveryCheck, Watermarks};
use crate::repair::Repair;
use crate::report::{Report, ReportBody, Value};
use crate::transfer::Transfers;
use crate::window::RETRY_INTERVAL;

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
    pub repair: Repair,
    pub required_batches: RequiredBatches,
    pub health: Health,
    pub link_delays: LinkDelays,
    pub resources: ResourceMonitor,
    /// The peers whose handoff messages are ignored.
    pub peer_blocklist: PeerBlocklist,
    pub catch_up: CatchUp,
    watchdog: Watchdog,
    idle_batch_limit: IdleBatchLimit,
    pub load: LoadEstimate,
    pub next_retry: Time,
    pub resynchronization_requests: BTreeSet<Peer>,
    pub resynchronization_limits: BTreeMap<Peer, RateLimit>,
    pub first_voting_batch: BatchNumber,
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
    resources: &ResourceMonitor,
) -> entry::View<'a> {
    let reachable_members = health.select_members(context.own_group(), |_| true);
    let abstaining_members =
        health.select_members(context.own_group(), |state| state.is_abstaining);
    entry::View {
        epoch_keys: keys.epoch_keys(),
        filter: &mixer.history.hashes,
        unavailable: health.cascade().unavailable.clone(),
        available_member_count: health.count_available_members(context),
        reachable_members: reachable_members.union(MemberSet::of(context.own_index())),
        delivered_batch: health.cascade().delivered_batch,
        undecided_batch_count: health.cascade().undecided_batch_count,
        groups: health.cascade().groups.clone(),
        link_delay: health.compute_link_delay(),
        lane_rate_bounds: health.find_lane_rate_bounds(context),
        peeling_utilization: resources.compute_peeling_utilization(),
        is_batch_requested: health.cascade().is_batch_requested,
        abstaining_members,
        closed_lanes: health.list_closed_lanes(context.own_group()),
        stopped_lane_count: health.count_stopped_lanes(context),
        activation_version: health
            .find_honest_lower_bound(context, |state| state.activation_version),
    }
}

impl RunningMember {
    pub fn new(
        context: &mut Context,
        disk: &DiskState,
        check: RecoveryCheck,
        first_voting_batch: BatchNumber,
    ) -> Result<Self, RecordError> {
        let certifier = Certifier::new(context, disk)?;
        // The modules iterate over the ledger's ranges of batches and epochs without a bound.
        if certifier
            .checkpoint()
            .is_some_and(|checkpoint| checkpoint.clone().verify(context).is_none())
        {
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
            required_batches: RequiredBatches::new(check.get_highest_open_batch()),
            watermarks: check.into_watermarks(),
            agreement: Agreement::new(context, disk, next_batch, schedule, first_voting_batch)?,
            keys: Keys::new(context, disk, &ledger.keys)?,
            entry: is_entry
                .then(|| Entry::new(context, disk, next_batch, &ledger.entry, first_voting_batch))
                .transpose()?,
            opening: EpochOpening::default(),
            acceptor: Acceptor::new(disk, first_signing_batch)?,
            mixer: Mixer::new(disk),
            certifier,
            transfers: Transfers::default(),
            repair: Repair::new(disk),
            health: Health::default(),
            link_delays: LinkDelays::default(),
            resources: ResourceMonitor::default(),
            peer_blocklist: PeerBlocklist::default(),
            catch_up: CatchUp::default(),
            watchdog: Watchdog::default(),
            idle_batch_limit: IdleBatchLimit::default(),
            load: LoadEstimate::default(),
            next_retry: context.now + RETRY_INTERVAL,
            resynchronization_requests: BTreeSet::new(),
            resynchronization_limits: BTreeMap::new(),
            first_voting_batch,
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
        let decided = self.ledger.apply(&context.config, value, schedule);
        self.keys.handle_decision(context, &self.ledger.keys);
        let Some(decided) = decided else { return };
        let position = decided.position;
        self.mixer.announce_batch(position);
        self.certifier.handle_decision(position, self.ledger.clone());
        if let (Some(entry), Some(batch)) = (&mut self.entry, decided.entry) {
            context.finish_stage(position.number, "agreement");
            entry.handle_decision(context, position, batch, &self.ledger.entry);
        } else {
            self.handle_report(context, &value.reports[0].report);
        }
    }

    /// Retires every batch up to `checkpoint`, skipping those not yet decided here.
    pub fn advance_checkpoint(&mut self, context: &mut Context, checkpoint: VerifiedCheckpoint) {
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
        self.mixer.handle_retired(batch);
        self.release_fragments(context, batch);
        context.prune_stages(batch);
    }

    pub fn poll(&mut self, context: &mut Context, is_disk_low: bool, is_disk_stalled: bool) {
        let retired_batch = self.certifier.retired_batch();
        let state = OwnState {
            retired_batch,
            is_abstaining: self.is_abstaining(),
            is_disk_low,
            is_disk_stalled,
            closed_lanes: self.entry.as_ref().map(Entry::get_closed_lanes).unwrap_or_default(),
            is_lane_stopped: self.entry.as_ref().is_some_and(Entry::is_lane_stopped),
            undecided_batch_count: self.acceptor.count_accepted_from(self.ledger.next_batch),
            first_retained_epoch: self.mixer.history.hashes.first_retained_epoch,
            activation_version: self.entry.as_ref().map_or(0, Entry::get_activation_version),
            certified_batch: BatchNumber(self.certifier.find_first_uncertified_batch().0 - 1),
            link_delay_ms: self.link_delays.get_delay_ms(),
            lane_rate_millihertz: (self.entry.as_ref())
                .map(|entry| (entry.get_proposed_lane_rate() * 1e3).round() as u64),
            slow_resource: self.resources.get_slow_resource(),
            packet_nanoseconds: self.resources.compute_packet_nanoseconds(&context.config),
            write_ms: self.resources.get_write_ms(),
        };
        self.link_delays.poll(context);
        self.health.poll(context, state);
        (self.transfers)
            .retain_silent_members(self.health.select_members(context.own_group(), |_| true));
        let ahead = (self.health)
            .select_members(context.own_group(), |state| state.retired_batch > retired_batch);
        self.catch_up.request_checkpoint(context, retired_batch, ahead);
        self.answer_resynchronization_requests(context);
        self.poll_retry(context);
        self.poll_watchdog(context);
        self.poll_keys(context);
        self.acceptor.poll(context, self.ledger.next_batch);
        if let Some(entry) = &mut self.entry {
            let view =
                build_entry_view(context, &self.keys, &self.mixer, &self.health, &self.resources);
            entry.poll(context, &view);
            if let Some(epoch) = entry.get_opening_epoch() {
                self.opening.poll(context, epoch);
            }
            let epoch =
                self.health.find_honest_lower_bound(context, |state| state.first_retained_epoch);
            self.mixer.history.hashes.first_retained_epoch = entry.poll_retention(context, epoch);
        }
        self.submit_report(context);
        self.agreement.poll(context);
        self.drain_agreement(context);

        self.collect_inputs(context);
        self.mixer.poll(context, &self.keys);
        self.certifier.poll(context, &self.mixer);
        self.mixer.release_handoff_keys(context, |batch| self.certifier.get_certificate(batch));
        self.poll_transfers(context);
        if let Some(checkpoint) = self.certifier.find_next_checkpoint(context) {
            self.advance_checkpoint(context, checkpoint);
        }
        self.update_required_batches(context);
        self.poll_load(context);
        self.watermarks.stamp_actions(context, self.ledger.next_batch);
        self.resources.observe_actions(context.now, &context.actions);
        // Each module may have enabled one that was polled before it.
        if !context.actions.is_empty() {
            context.request_poll();
        }
    }

    fn update_required_batches(&mut self, context: &Context) {
        let retired_batch =
            self.health.find_honest_lower_bound(context, |state| state.retired_batch);
        // Batch 0 counts as retired before it is decided.
        let open_batch = match retired_batch {
            BatchNumber::CEREMONY => self.ledger.next_batch,
            _ => self.ledger.next_batch.max(BatchNumber(retired_batch.0.saturating_add(1))),
        };
        self.required_batches.update(context.now, open_batch, self.is_abstaining());
    }

    /// A stuck batch may rest on what more than f members said while they cheated, so the members
    /// send, attest and sign everything again.
    fn poll_watchdog(&mut self, context: &mut Context) {
        let oldest_batch = self.certifier.retired_batch().next();
        let no_quorum = RefusalReason::NoQuorum { group: context.own_group() };
        let has_reports = self.agreement.report_count() > context.committee().fault_count()
            || self.agreement.has_reported()
                && self.health.cascade().unavailable == Some(no_quorum);
        let has_started = self.mixer.is_announced(oldest_batch)
            || oldest_batch == self.ledger.next_batch && has_reports;
        if self.watchdog.poll(context, has_started.then_some(oldest_batch)) {
            context.broadcast(Message::Resynchronize);
            self.transfers.resend_headers(context);
            self.certifier.forget_signatures();
            self.acceptor.forget_signatures();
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
            let mut view =
                build_entry_view(context, &self.keys, &self.mixer, &self.health, &self.resources);
            let (stage, has_outage) = (self.ledger.entry.stage, view.unavailable.is_some());
            let cost = IdleBatchLimit::find_cost(context, stage, has_outage);
            view.is_batch_requested &=
                cost.is_none_or(|cost| self.idle_batch_limit.is_available(context.now, cost));
            let report = entry.poll_report(context, &view, self.agreement.report_count());
            if let Some(cost) = cost.filter(|_| view.is_batch_requested && report.is_some()) {
                self.idle_batch_limit.record_batch(context.now, cost);
            }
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
            context.finish_stage(batch, "fetch");
            self.mixer.add_input(batch, packets);
        }
        while let Some((position, packets)) = self.acceptor.pop_input() {
            self.mixer.announce_batch(position);
            self.mixer.add_input(position.number, packets);
        }
    }

    pub fn update_status(&self, context: &Context, now: Time, status: &mut MemberStatus) {
        status.is_abstaining = self.is_abstaining();
        status.missing_data = self.list_missing_data(context);
        status.open_batch = self.ledger.next_batch;
        status.leader = self.agreement.get_leader();
        status.epoch = self.ledger.epoch;
        status.retired_batch = self.certifier.retired_batch();
        status.suspended_leaders = self.ledger.schedule.suspended();
        status.alarms.extend(self.certifier.alarm.clone());
        status.alarms.extend(self.watchdog.get_alarm());
        let reachable = self.health.select_members(context.own_group(), |_| true);
        status.unreachable_members = context.other_members().difference(reachable);
        status.slow_members = self.transfers.get_silent_members().intersection(reachable);
        status.lying_members = context.get_misbehaving_members();
        self.keys.update_status(status);
        if let Some(entry) = &self.entry {
            let view =
                build_entry_view(context, &self.keys, &self.mixer, &self.health, &self.resources);
            entry.update_status(now, &view, status);
            status.load = Some(entry.compute_load(context));
            let proof = status.submission_epoch.and_then(|epoch| self.opening.proofs.get(&epoch));
            status.opening_proof = proof.cloned();
        }
    }
}
