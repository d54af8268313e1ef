//! The part of an entry member that comes before agreement and mixing.
//!
//! A packet passes `admission`, gets its receipt in `lanes`, and waits there until `batch_timer`
//! makes a report due. `ledger` turns the decided reports into a batch, whose packets `batches`
//! assembles. [`Entry`] only connects these parts.

mod activity;
mod admission;
mod batch_timer;
mod batches;
mod epoch_age;
mod epoch_timer;
mod format1;
mod inclusion;
mod lanes;
pub mod opening;
mod record;
mod restore;
mod retention;
mod submission_policy;
#[cfg(test)]
mod tests;
mod view;

use std::time::Duration;

use bytes::Bytes;

pub use crate::job::EntryOutput as JobOutput;
pub use crate::ledger::entry::{EntryBatch, EntryLedger, EntryReport, EpochStage, EpochVote};
pub use crate::message::entry::Message;
pub use lanes::{
    Block, BlockCertificate, BlockHeader, LaneRange, LaneTip, MAX_BLOCK_PACKET_COUNT,
    MAX_UNBATCHED_BLOCK_COUNT,
};
pub use view::View;

use self::activity::Activity;
use self::admission::Admission;
use self::batch_timer::{BatchTimer, Demand};
use self::batches::{DecidedBatch, DecidedBatches};
use self::epoch_timer::EpochTimer;
use self::format1::{CoverBlocks, LaneCover, LaneLimits};
use self::inclusion::InclusionQueries;
use self::lanes::{Lanes, Phase, RateFactors, respond_to_submit};
use self::retention::Retention;
use self::submission_policy::SubmissionPolicy;
use crate::api::{AdmissionLoad, MemberStatus, RefusalReason, Request, SubmitResponse};
use crate::blob::{Blob, BlobId};
use crate::certificate::BatchPosition;
use crate::context::Context;
use crate::driver::{DiskState, Event, RecordError, RequestId};
use crate::ids::{BatchNumber, Epoch, MemberIndex, MemberSet, Time};
use crate::report::{Report, ReportBody};
use crate::transfer::ObjectId;
use crate::window::TooFarAhead;

/// The batches that an entry member needs to recover, also while no batch is delivered.
const RECOVERY_BATCH_COUNT: u64 = 6;

/// With f faulty leaders, a batch for which packets wait is decided sooner after a member's report.
const DECISION_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns whether a recovering member asks for `open_batch`, and can use it. During an outage, more
/// batches would only queue ahead of the next tips.
fn is_requested_batch_useful(view: &View, open_batch: BatchNumber, lanes: &Lanes) -> bool {
    let is_entry_recovering =
        !view.abstaining_members.is_empty() || lanes.get_open_epoch().is_abstaining;
    let max_undelivered_count = if is_entry_recovering { RECOVERY_BATCH_COUNT } else { 1 };
    view.is_batch_requested
        && (view.unavailable.is_none()
            || open_batch.0 <= view.delivered_batch.0.saturating_add(max_undelivered_count))
}

#[derive(Debug)]
pub struct Entry {
    /// The first undecided batch after the key ceremony.
    open: BatchPosition,
    /// The members whose report for `open` is known.
    reporters: MemberSet,
    /// The start of the time in which the member has reported for `open`, and packets have waited.
    reported_since: Option<Time>,
    activity: Activity,
    admission: Admission,
    lanes: Lanes,
    cover_blocks: CoverBlocks,
    lane_cover: LaneCover,
    batch_timer: BatchTimer,
    epoch_timer: EpochTimer,
    batches: DecidedBatches,
    inclusion_queries: InclusionQueries,
    retention: Retention,
    format_1_limits: LaneLimits,
    /// Members that sent a message [`TooFarAhead`] since the last decision.
    dropped_senders: MemberSet,
    /// See [`MemberStatus::key_version_start`].
    key_version_start: Option<(u64, Epoch)>,
    has_polled: bool,
}

/// Start, timers and inputs from the driver.
impl Entry {
    /// `ledger` is the checkpoint: the state before `next_batch`. The later stored decisions must
    /// be replayed before the first poll.
    pub fn new(
        context: &mut Context,
        disk: &DiskState,
        next_batch: BatchNumber,
        ledger: &EntryLedger,
        first_voting_batch: BatchNumber,
    ) -> Result<Self, RecordError> {
        let mut entry = Self {
            open: ledger.get_position(next_batch.max(BatchNumber::CEREMONY.next())),
            reporters: MemberSet::EMPTY,
            reported_since: None,
            activity: Activity::new(context, ledger),
            admission: Admission::new(context),
            lanes: Lanes::new(first_voting_batch),
            cover_blocks: CoverBlocks::default(),
            lane_cover: LaneCover::default(),
            batch_timer: BatchTimer::new(context.now),
            epoch_timer: EpochTimer::new(context.now),
            batches: DecidedBatches::default(),
            inclusion_queries: InclusionQueries::default(),
            retention: Retention::new(context, ledger.epoch),
            format_1_limits: LaneLimits::default(),
            dropped_senders: MemberSet::EMPTY,
            key_version_start: None,
            has_polled: false,
        };
        let Self { lanes, cover_blocks, activity, retention, epoch_timer, .. } = &mut entry;
        let age = &mut epoch_timer.age;
        restore::restore_state(context, disk, lanes, cover_blocks, activity, retention, age)?;
        entry.lanes.handle_batch_opened(context, entry.open, ledger.first_batch);
        entry.install_checkpoint(context, next_batch, ledger);
        // An old disk may lack blocks that the member acknowledged after its drain.
        if entry.is_abstaining() {
            entry.activity.clear_drained_batch(context);
        }
        Ok(entry)
    }

    /// Returns whether the member, having lost its disk, still needs a new epoch before it
    /// signs everything again.
    pub fn is_abstaining(&self) -> bool {
        self.lanes.get_open_epoch().is_abstaining
    }

    /// Returns whether the member's own lane takes packets only in a new epoch.
    pub fn is_lane_stopped(&self) -> bool {
        self.admission.progress.is_lane_stopped || self.lanes.get_open_epoch().is_own_lane_closed()
    }

    pub fn get_closed_lanes(&self) -> (Epoch, MemberSet) {
        (self.open.epoch, self.lanes.get_open_epoch().closures.closed)
    }

    fn poll_closures(&mut self, context: &Context, view: &View) {
        let claims = view.closed_lanes.iter().filter(|(_, (epoch, _))| *epoch == self.open.epoch);
        let closures = &mut self.lanes.get_or_create_epoch(context, self.open.epoch).closures;
        closures.handle_claims(context, claims.map(|&(member, (_, lanes))| (member, lanes)));
        // During the last batch, all lanes of the next epoch take packets.
        self.admission.rate_factors = match self.open.is_last_of_epoch {
            true => RateFactors::NEUTRAL,
            false => closures.compute_rate_factors(context.committee()),
        };
    }

    /// Returns the packets per second that this member's controller allows each lane.
    pub fn get_proposed_lane_rate(&self) -> f64 {
        self.admission.proposed_rate
    }

    pub fn compute_load(&self, context: &Context) -> AdmissionLoad {
        self.admission.compute_load(context)
    }

    /// Counts sources that the gateway has refused because of an overload, before they posted.
    pub fn record_refusals(&mut self, source_count: u32) {
        self.admission.record_refusals(source_count);
    }

    pub fn get_activation_version(&self) -> u64 {
        self.activity.activation_version
    }

    pub fn poll(&mut self, context: &mut Context, view: &View) {
        if !std::mem::replace(&mut self.has_polled, true) {
            restore::delete_unclaimed_blocks(context, &mut self.lanes);
        }
        self.update_activity(context, |activity, context| activity.poll(context, view));
        self.record_transitions(context, view);
        self.epoch_timer.age.poll(context, self.open.epoch);
        self.poll_collecting_batch(context, view);
        self.poll_closures(context, view);
        self.admission.poll(context, view, self.lanes.has_waiting_packets(), |lane| {
            self.lanes.count_unbatched_packets(lane)
        });
        let own_height = self.lanes.get_open_epoch().find_awaiting_height();
        self.admission
            .progress
            .poll_lane(context, own_height.map(|height| (self.open.epoch, height)));
        let peers = view.reachable_members.intersection(context.other_members());
        let is_decision_overdue = self.is_decision_overdue(context);
        for lanes in self.lanes.epochs.values_mut() {
            if let Some(keys) = view.epoch_keys.get(&lanes.epoch) {
                lanes.set_format(context, keys.get_packet_format());
            }
            lanes.poll_received_blocks(context);
            if lanes.is_format_1() {
                let (now, packet_cost) = (context.now, LaneLimits::compute_packet_cost(context));
                lanes.poll_blocks(context, peers, &self.lanes.freezes, |lane, count| {
                    self.format_1_limits.try_admit_block(now, lane, packet_cost * count as u32)
                });
            } else if self.activity.is_epoch_active(lanes.epoch) {
                lanes.poll_blocks(context, peers, &self.lanes.freezes, |lane, count| {
                    self.admission.try_admit_block(lane, count)
                });
            }
            if !is_decision_overdue {
                lanes.poll_receipts(context);
            }
            lanes.gateway.expire_requests(context, view.unavailable.as_ref());
        }
        // Without a quorum of reports, the batch may not start for a long time. A gateway could get
        // receipts for blocks that it hides from the later reporters, which would then wait twice.
        if self.reporters.contains(context.own_index())
            && self.reporters.len() < context.committee().quorum_size()
        {
            self.lanes.get_or_create_epoch(context, self.open.epoch).forward_certificates(context);
        }
        self.batch_timer.update_waiting(context.now, self.lanes.has_waiting_packets());
    }

    /// Returns whether the member must defer its receipts, since the group may deliver nothing.
    fn is_decision_overdue(&mut self, context: &mut Context) -> bool {
        let is_waiting =
            self.reporters.contains(context.own_index()) && self.lanes.has_waiting_packets();
        self.reported_since = is_waiting.then(|| self.reported_since.unwrap_or(context.now));
        self.reported_since.is_some_and(|since| context.is_due(since + DECISION_TIMEOUT))
    }

    /// Returns the first epoch whose packet hashes the member must keep. `peer_epoch` is that of an
    /// honest peer.
    pub fn poll_retention(&mut self, context: &mut Context, peer_epoch: Epoch) -> Epoch {
        self.retention.poll(context, self.open.epoch, peer_epoch)
    }

    /// Records when the member drained, and when the keys reached their directory version. The
    /// authority waits for these, which unlike the open batch and epoch do not advance meanwhile.
    fn record_transitions(&mut self, context: &mut Context, view: &View) {
        let is_abstaining = self.is_abstaining();
        self.activity.update_drained_batch(context, self.open.number, is_abstaining);
        if let Some(keys) = view.epoch_keys.get(&self.open.epoch) {
            let version = keys.get_min_directory_version();
            self.key_version_start.take_if(|(known_version, _)| *known_version != version);
            self.key_version_start.get_or_insert((version, self.open.epoch));
        }
    }

    /// Applies `update`, and restarts the batch wait if the member begins to take packets.
    fn update_activity(
        &mut self,
        context: &mut Context,
        update: impl FnOnce(&mut Activity, &mut Context),
    ) {
        let was_active = self.activity.is_epoch_active(self.open.epoch);
        update(&mut self.activity, context);
        if !was_active && self.activity.is_epoch_active(self.open.epoch) {
            self.batch_timer.restart_wait(context.now);
        }
    }

    pub fn handle_connected(&mut self, context: &mut Context, member: MemberIndex) {
        if context.other_members().contains(member) {
            self.lanes.iter_epochs_mut().for_each(|lanes| lanes.resend(context, member));
            self.lanes.freezes.resend(context, member);
        }
    }

    pub fn handle_message(&mut self, context: &mut Context, from: MemberIndex, message: Message) {
        if context.other_members().contains(from)
            && let Err(TooFarAhead) = self.dispatch_message(context, from, message)
        {
            self.dropped_senders.insert(from);
        }
    }

    fn dispatch_message(
        &mut self,
        context: &mut Context,
        from: MemberIndex,
        message: Message,
    ) -> Result<(), TooFarAhead> {
        match message {
            Message::Block(block) => {
                if block.header.lane == from
                    && let Some(lanes) = self.lanes.find_epoch(block.header.epoch)?
                {
                    lanes.handle_block(context, block)?;
                }
            }
            Message::AcknowledgeBlock { epoch, height, signature } => {
                if let Some(lanes) = self.lanes.find_epoch(epoch)? {
                    lanes.handle_acknowledgement(context, from, height, signature);
                }
            }
            Message::RequestReceipts { certificate, ancestors } => {
                if certificate.header.lane == from
                    && let Some(lanes) = self.lanes.prepare_adoption(context, &certificate)?
                {
                    lanes.handle_receipt_request(context, &certificate, &ancestors)?;
                }
            }
            Message::Certificate(certificate) => {
                if let Some(lanes) = self.lanes.prepare_adoption(context, &certificate)? {
                    lanes.adopt_certificate(context, &certificate);
                }
            }
            Message::ReceiptShare { epoch, height, signature } => {
                if let Some(lanes) = self.lanes.find_epoch(epoch)? {
                    lanes.gateway.handle_receipt_share(context, from, height, signature);
                }
            }
            Message::Frozen(batch) => {
                self.lanes.freezes.handle_announcement(from, batch, self.open.number)
            }
        }
        Ok(())
    }

    /// Ignores the blobs of other modules.
    pub fn handle_blob_stored(&mut self, _: &mut Context, id: BlobId) {
        match id {
            BlobId::Block { epoch, lane, height, digest } => {
                if let Some(lane) = self.lanes.get_lane_mut(epoch, lane) {
                    lane.handle_block_stored(height, digest);
                }
            }
            _ => self.cover_blocks.handle_block_stored(id),
        }
    }

    pub fn handle_job(&mut self, context: &mut Context, output: JobOutput) {
        match output {
            JobOutput::Verified { epoch, lane, blocks } => {
                if let Some(lane) = self.lanes.get_lane_mut(epoch, lane) {
                    lane.handle_verified(context, blocks);
                }
            }
            JobOutput::LaneCover { batch, packets } => {
                if batch == self.open.number {
                    self.lane_cover.enqueue_packets(context, &mut self.lanes, self.open, packets);
                }
            }
            JobOutput::Inclusion { id, response, .. } => {
                self.inclusion_queries.handle_signed_response(context, id, response);
            }
        }
    }

    /// Lists the lane and cover blocks that a valid report names and the member lacks.
    pub fn list_missing(&self) -> Vec<ObjectId> {
        self.lanes.iter_missing().chain(self.cover_blocks.iter_missing()).collect()
    }

    /// Returns whether the certified chain fixes the digest of the block at `height`.
    pub fn is_block_certified(&self, epoch: Epoch, lane: MemberIndex, height: u64) -> bool {
        let lane = self.lanes.get_lane(epoch, lane);
        lane.is_some_and(|lane| lane.get_certified_digest(height).is_some())
    }

    /// Returns whether the member lacks a block of its own lane, or of a decided batch before
    /// `next_batch`.
    pub fn is_missing_packets(&self, next_batch: BatchNumber) -> bool {
        self.batches.find_first_incomplete().is_some_and(|batch| batch < next_batch)
            || self.lanes.epochs.values().any(|lanes| lanes.is_own_block_lost())
    }

    pub fn get_object(&self, id: ObjectId) -> Option<Blob> {
        match id {
            ObjectId::Block { epoch, lane, height } => {
                self.lanes.get_lane(epoch, lane)?.get_block(height).map(Block::to_blob)
            }
            ObjectId::Cover { batch, owner, digest } => {
                self.cover_blocks.get_blob(BlobId::Cover { batch, owner, digest })
            }
            ObjectId::Batch(..) => None,
        }
    }

    /// Keeps a fetched block only if it matches its certified hash.
    pub fn handle_object(&mut self, context: &mut Context, id: ObjectId, blob: Blob) {
        match id {
            ObjectId::Block { epoch, lane, height } => {
                if let Some(lane) = self.lanes.get_lane_mut(epoch, lane)
                    && let Some(block) = Block::from_blob(&blob)
                    && block.header.height == height
                {
                    lane.handle_fetched_block(context, block);
                }
            }
            ObjectId::Cover { batch, owner, digest } => {
                let id = BlobId::Cover { batch, owner, digest };
                self.cover_blocks.handle_fetched_block(context, id, blob);
            }
            ObjectId::Batch(..) => {}
        }
    }
}

/// The answers to sources.
impl Entry {
    /// A repeated packet is admitted like a new one; the replay filter drops the copy.
    pub fn handle_request(
        &mut self,
        context: &mut Context,
        id: RequestId,
        request: Request,
        view: &View,
    ) {
        match request {
            Request::Submit { epoch, packet, packet_hash, stamp_level } => {
                let policy = self.submission_policy();
                if let Some(response) = policy.find_rejection(context.now, view, epoch, stamp_level)
                {
                    if matches!(&response, SubmitResponse::Refused(refusal) if refusal.reason == RefusalReason::Overloaded)
                    {
                        self.admission.record_refusals(1);
                    }
                    return respond_to_submit(context, id, response);
                }
                self.admission.record_packet();
                let lanes = self.lanes.get_or_create_epoch(context, epoch);
                lanes.gateway.enqueue_packet(id, packet, packet_hash);
            }
            Request::QueryInclusion(query) => {
                self.inclusion_queries.handle_query(context, view.filter, id, query);
            }
            Request::Status(_) => unreachable!("the `Member` handles it"),
        }
    }

    fn submission_policy(&self) -> SubmissionPolicy<'_> {
        let Self { activity, admission, batch_timer, lanes, .. } = self;
        SubmissionPolicy { activity, admission, batch_timer, lanes }
    }

    pub fn get_opening_epoch(&self) -> Option<Epoch> {
        self.submission_policy().get_opening_epoch()
    }

    pub fn update_status(&self, now: Time, view: &View, status: &mut MemberStatus) {
        self.submission_policy().update_status(now, view, status);
        status.epoch = self.open.epoch;
        status.is_abstaining |= self.is_abstaining();
        status.is_drained =
            self.activity.is_drained(now) && !self.lanes.get_open_epoch().is_abstaining;
        status.is_activation_missing = self.activity.is_activation_missing();
        status.drained_batch = self.activity.drained_batch;
        status.key_version_start = self.key_version_start;
        status.limit_drain_to_version(self.activity.version);
        status.alarms.extend(self.admission.describe_alarm());
    }
}

/// The life of a batch: report, decision, input and retirement.
impl Entry {
    /// Returns the member's report for the open batch once it is due. The caller must submit it
    /// before it returns the queued actions.
    pub fn poll_report(
        &mut self,
        context: &mut Context,
        view: &View,
        other_report_count: usize,
    ) -> Option<EntryReport> {
        let Self { open, activity, admission, lanes, batch_timer, .. } = self;
        let packet_count = lanes.get_open_epoch().count_certified_packets();
        let is_format_1 = lanes.get_open_epoch().is_format_1();
        let closed_lanes = lanes.get_open_epoch().closures.closed;
        // Without the next epoch's keys, sources could build no packets after the last batch.
        let is_flagged = !activity.stage.is_ending()
            && view.epoch_keys.contains_key(&open.epoch.next())
            && (is_format_1
                || self.epoch_timer.is_end_due(
                    context,
                    view,
                    activity,
                    packet_count,
                    closed_lanes,
                ));
        let is_requested = is_requested_batch_useful(view, open.number, lanes);
        let interval = admission.interval;
        let demand = Demand {
            stage: activity.stage,
            is_full: &|count| interval.is_batch_full(count),
            min_interval: interval.get_minimum(view.undecided_batch_count),
            packet_count: lanes.get_open_epoch().count_waiting_packets(),
            is_activating: activity.is_activating(),
            is_required: activity.stage.is_ending()
                || is_flagged
                || admission.is_cover_batch_due(is_requested),
        };
        let is_due = other_report_count > context.committee().fault_count()
            || (is_format_1 && (is_flagged || activity.stage.is_ending()))
            || (!admission.is_pipeline_full()
                && (lanes.get_frozen_certificates(*open).is_some()
                    || batch_timer.is_report_due(context, &demand)));
        let keys = view.epoch_keys.get(&open.epoch).filter(|_| is_due)?;
        let certificates = match is_format_1 {
            true => self.lane_cover.poll_certificates(context, lanes, keys, *open)?,
            false => lanes.report_certificates(*open),
        };
        let is_full = interval.is_batch_full(demand.packet_count);
        let vote = EpochVote::new(activity.is_vote_active(context, keys), is_flagged, is_full);
        let report = EntryReport { certificates, cover: None, vote };
        batch_timer.start_wait(context.now, open.number.next());
        self.reporters.insert(context.own_index());
        if open.is_last_of_epoch {
            lanes.seal_open_epoch(context);
            batch_timer.handle_last_report(context.now);
        } else {
            lanes.freeze_reports(context, open.number);
        }
        Some(report)
    }

    /// Times the batch that collects packets while the open one is in its agreement.
    fn poll_collecting_batch(&mut self, context: &mut Context, view: &View) {
        let Self { open, activity, admission, lanes, batch_timer, .. } = self;
        let fault_count = context.committee().fault_count();
        let announced_batch = lanes.freezes.find_announced_batch(fault_count + 1);
        lanes.freeze_reports(context, announced_batch.min(open.number.next()));
        batch_timer.start_wait(context.now, lanes.freezes.last_batch.next());

        let batch = batch_timer.collecting_batch;
        let stage = match batch.0 - open.number.0 {
            // The open batch was frozen before it became the last, and still collects packets.
            1 if open.is_last_of_epoch && lanes.get_open_epoch().phase < Phase::Sealed => return,
            1 => activity.stage.predict_next(),
            2 if activity.stage == EpochStage::ThirdLastBatch => EpochStage::LastBatch,
            _ => return,
        };
        let epoch = if open.is_last_of_epoch { open.epoch.next() } else { open.epoch };
        let interval = admission.interval;
        let demand = Demand {
            stage,
            is_full: &|count| interval.is_batch_full(count),
            min_interval: interval.get_minimum(view.undecided_batch_count),
            packet_count: lanes.count_unreported_packets(epoch),
            is_activating: false,
            is_required: stage.is_ending(),
        };
        if stage.is_last_batch() {
            batch_timer.poll_last_batch(context, &demand);
        } else if batch_timer.is_freeze_due(context, &demand) {
            lanes.freeze_reports(context, batch);
        }
    }

    /// Adopts the certificates of a valid report for the open batch.
    pub fn handle_report(&mut self, context: &mut Context, report: &Report) {
        let ReportBody::Entry(body) = &report.body else { return };
        self.reporters.insert(report.member);
        body.cover.iter().for_each(|cover| self.cover_blocks.require_block(cover));
        for certificate in &body.certificates {
            if let Ok(Some(lanes)) = self.lanes.prepare_adoption(context, certificate) {
                lanes.handle_reported_certificate(context, certificate);
            }
        }
    }

    /// `ledger` is the state after the batch at `position`.
    pub fn handle_decision(
        &mut self,
        context: &mut Context,
        position: BatchPosition,
        content: EntryBatch,
        ledger: &EntryLedger,
    ) {
        let BatchPosition { number, epoch, is_last_of_epoch } = position;
        if number < self.open.number {
            return;
        }
        let lanes = self.lanes.get_or_create_epoch(context, epoch);
        lanes.handle_decision(context, &content.lanes, is_last_of_epoch);
        content.covers.iter().for_each(|cover| self.cover_blocks.require_block(cover));
        let lane_heights = content.lanes.iter().map(|range| range.tip.height).collect();
        context.emit(Event::LanesDecided { batch: number, epoch, lane_heights });
        let packet_counts = Vec::from_iter(content.lanes.iter().map(LaneRange::count_packets));
        if ledger.stage == EpochStage::ThirdLastBatch
            && self.admission.interval.is_batch_loaded(context.committee(), &packet_counts)
        {
            self.batch_timer.expect_loaded_last_batch();
        }
        self.admission.handle_decision(number, packet_counts);
        context.emit(Event::Admitting {
            batch: number,
            rate: self.compute_load(context).admitted_rate,
        });
        self.batches.push(position, content);
        self.open_batch(context, number.next(), ledger);
    }

    fn open_batch(&mut self, context: &mut Context, batch: BatchNumber, ledger: &EntryLedger) {
        let is_new_epoch = ledger.epoch != self.open.epoch;
        self.batch_timer.handle_batch_opened(context.now, batch, is_new_epoch);
        let batch_count = batch.0.saturating_sub(ledger.first_batch.0);
        self.epoch_timer.handle_batch_opened(context, is_new_epoch, batch_count);
        self.admission.handle_batch_opened(ledger.epoch, batch_count);
        self.open = ledger.get_position(batch);
        (self.reporters, self.reported_since) = (MemberSet::EMPTY, None);
        self.update_activity(context, |activity, _| activity.handle_batch_opened(ledger));
        self.lanes.handle_batch_opened(context, self.open, ledger.first_batch);
        for member in std::mem::take(&mut self.dropped_senders).iter() {
            context.send_to_member(member, crate::Message::Resynchronize);
        }
    }

    /// Returns the packets of the next decided batch once all of them are fsynced.
    pub fn pop_input(&mut self) -> Option<(BatchNumber, Vec<Bytes>)> {
        self.batches.pop_input(&self.lanes, &self.cover_blocks)
    }

    /// Deletes the data of every batch up to `batch`.
    pub fn handle_retired(&mut self, context: &mut Context, batch: BatchNumber) {
        while let Some(DecidedBatch { position, content, .. }) =
            self.batches.pop_below(batch.next())
        {
            if position.is_last_of_epoch {
                self.lanes.retire_through(context, position.epoch.next(), []);
            } else {
                let tips = content.lanes.iter().map(|range| range.tip);
                self.lanes.retire_through(context, position.epoch, tips);
            }
        }
        self.cover_blocks.delete_below(context, batch.next());
    }

    /// Skips the batches below `next_batch`, which are retired. `ledger` is the state after them.
    pub fn install_checkpoint(
        &mut self,
        context: &mut Context,
        next_batch: BatchNumber,
        ledger: &EntryLedger,
    ) {
        if next_batch > self.open.number {
            self.open_batch(context, next_batch, ledger);
        }
        self.lanes.retire_through(context, ledger.epoch, ledger.tips.iter().copied());
        while self.batches.pop_below(next_batch).is_some() {}
        self.cover_blocks.delete_below(context, next_batch);
    }
}
