//! The life of a batch at the entry: report, decision, input and retirement.

use bytes::Bytes;

use super::epoch::Phase;
use super::ledger::{EntryBatch, EntryLedger, EntryReport, EpochVote, LaneRange};
use super::message::Message;
use super::timing::Demand;
use super::{Entry, View};
use crate::blob::BlobId;
use crate::certificate::BatchPosition;
use crate::context::Context;
use crate::driver::Event;
use crate::ids::BatchNumber;
use crate::report::{Report, ReportBody};

/// A decided batch that is not retired.
#[derive(Debug)]
pub(super) struct DecidedBatch {
    position: BatchPosition,
    pub content: EntryBatch,
    /// [`Entry::pop_input`] has returned it.
    pub is_popped: bool,
}

impl Entry {
    /// Returns the number of certified packets of the open epoch that are in no batch.
    pub(super) fn count_waiting_packets(&self) -> u64 {
        let lanes = self.get_open_lanes().lanes.iter();
        lanes.map(|lane| lane.count_unbatched_packets(lane.get_certified_tip())).sum()
    }

    /// Returns the member's report for the open batch once it is due. The caller must submit it
    /// before it returns the queued actions.
    pub fn poll_report(
        &mut self,
        context: &mut Context,
        view: &View,
        other_report_count: usize,
    ) -> Option<EntryReport> {
        let open = self.get_open_position();
        let lanes = &self.get_open_lanes().lanes;
        let demand = Demand {
            waiting_packet_count: self.count_waiting_packets(),
            epoch_packet_count: (lanes.iter().map(|lane| lane.get_certified_tip()))
                .map(|tip| tip.total_packet_count)
                .sum(),
            stage: self.ledger.stage,
            has_next_epoch_keys: view.epoch_keys.contains_key(&open.epoch.next()),
            is_batch_requested: view.is_batch_requested,
            is_epoch_end_requested: view.is_epoch_end_requested,
            is_draining: self.activity.is_draining(),
            is_activating: self.is_activating(),
            is_deactivating: self.is_deactivating(),
        };
        let is_due = other_report_count > context.committee().fault_count()
            || (!self.admission.is_pipeline_full() && self.timing.is_report_due(context, &demand));
        let cover = is_due.then(|| self.covers.reveal_cover(context, open))??;

        let certificates = (self.get_open_lanes().lanes.iter())
            .filter(|lane| lane.get_certified_tip() != lane.decided)
            .filter_map(|lane| lane.certificate.clone())
            .collect();
        // Without the next epoch's keys, sources could build no packets after the last batch.
        let is_flagged = !open.is_last_of_epoch
            && demand.has_next_epoch_keys
            && self.timing.is_epoch_end_due(context, &demand);
        self.timing.handle_report(context.now);
        if open.is_last_of_epoch {
            self.get_or_create_epoch(context, open.epoch).seal(context);
            self.update_phases(context);
            self.epochs.values_mut().for_each(|lanes| lanes.poll_receipts(context));
        }
        let vote = EpochVote::new(self.activity.is_active(), is_flagged);
        Some(EntryReport { certificates, cover, vote })
    }

    /// Adopts the certificates of a valid report for the open batch.
    pub fn handle_report(&mut self, context: &mut Context, report: &Report) {
        let ReportBody::Entry(body) = &report.body else { return };
        self.covers.require_block(&body.cover.statement);
        for certificate in &body.certificates {
            let Some(lanes) = self.epochs.get_mut(&certificate.header.epoch) else { continue };
            lanes.insert_certificate(context, certificate);
            let lane = &mut lanes.lanes[certificate.header.lane.index()];
            lane.reported_height = lane.reported_height.max(certificate.header.height);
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
        if position.number < self.open_batch {
            return;
        }
        let BatchPosition { number, epoch, is_last_of_epoch } = position;
        let lanes = self.get_or_create_epoch(context, epoch);
        for (lane, range) in lanes.lanes.iter_mut().zip(&content.lanes) {
            lane.decided = range.tip;
            if let Some(certificate) = &range.certificate {
                lane.insert_certificate(context, certificate, false);
            }
            if is_last_of_epoch {
                lane.reported_height = range.tip.height;
            }
        }
        if is_last_of_epoch {
            lanes.advance_phase(Phase::Closed);
            let (gateway, lane) = lanes.borrow_gateway();
            gateway.close_above(context, lane.decided.height);
        }
        content.covers.iter().for_each(|cover| self.covers.require_block(&cover.statement));
        let lane_heights = content.lanes.iter().map(|range| range.tip.height).collect();
        context.emit(Event::LanesDecided { batch: number, epoch, lane_heights });
        let packet_counts = content.lanes.iter().map(LaneRange::count_packets).collect();
        self.admission.handle_decision(number, packet_counts);
        self.batches.push_back(DecidedBatch { position, content, is_popped: false });
        self.advance_open_batch(context, number.next(), ledger);
    }

    fn advance_open_batch(
        &mut self,
        context: &mut Context,
        batch: BatchNumber,
        ledger: &EntryLedger,
    ) {
        self.timing.handle_batch_opened(context, ledger.epoch != self.ledger.epoch);
        if ledger.stage.is_active() && !self.is_epoch_active(ledger.epoch) {
            self.timing.restart_batch_wait(context.now);
        }
        self.open_batch = batch;
        self.ledger = ledger.clone();
        self.update_phases(context);
        self.prune_covers(context);
        for member in std::mem::take(&mut self.dropped_senders).iter() {
            context.send_to_member(member, Message::RequestResend);
        }
    }

    /// Skips the batches below `next_batch`, which are retired. `ledger` is the state after them.
    pub fn install_checkpoint(
        &mut self,
        context: &mut Context,
        next_batch: BatchNumber,
        ledger: &EntryLedger,
    ) {
        if next_batch > self.open_batch {
            self.advance_open_batch(context, next_batch, ledger);
        }
        for (_, lanes) in self.epochs.extract_if(..ledger.epoch, |_, _| true) {
            lanes.delete(context);
        }
        let lanes = self.epochs.get_mut(&ledger.epoch).into_iter().flat_map(|item| &mut item.lanes);
        for (lane, &tip) in lanes.zip(&ledger.tips) {
            lane.decided = lane.decided.select_higher(tip);
            lane.retire_through(context, tip.height);
        }
        self.batches.retain(|batch| batch.position.number >= next_batch);
        self.prune_covers(context);
    }

    /// Deletes the data of every batch up to `batch`.
    pub fn handle_retired(&mut self, context: &mut Context, batch: BatchNumber) {
        while let Some(retired) = self.batches.pop_front_if(|item| item.position.number <= batch) {
            let Some(mut lanes) = self.epochs.remove(&retired.position.epoch) else { continue };
            if retired.position.is_last_of_epoch {
                lanes.delete(context);
                continue;
            }
            for (lane, range) in lanes.lanes.iter_mut().zip(&retired.content.lanes) {
                lane.retire_through(context, range.tip.height);
            }
            self.epochs.insert(retired.position.epoch, lanes);
        }
        self.prune_covers(context);
    }

    /// Iterates over the cover blocks of the decided, unretired batches.
    pub(super) fn iter_decided_covers(&self) -> impl Iterator<Item = BlobId> {
        let covers = self.batches.iter().flat_map(|batch| &batch.content.covers);
        covers.map(|cover| cover.statement.to_blob_id())
    }

    fn prune_covers(&mut self, context: &mut Context) {
        let ids: Vec<_> = self.iter_decided_covers().collect();
        self.covers.prune(context, self.open_batch, |id| ids.contains(&id));
    }

    /// Returns the packets of the next decided batch once all of them are fsynced. Each slice holds
    /// whole packets. A cover block that does not decrypt counts as empty.
    pub fn pop_input(&mut self) -> Option<(BatchNumber, Vec<Bytes>)> {
        let batch = self.batches.iter_mut().find(|batch| !batch.is_popped)?;
        let EntryBatch { lanes: ranges, covers } = &batch.content;
        let ranges = self.epochs.get(&batch.position.epoch)?.lanes.iter().zip(ranges);
        batch.is_popped =
            ranges.clone().all(|(lane, range)| lane.complete_height >= range.tip.height)
                && covers.iter().all(|cover| self.covers.is_stored(cover.statement.to_blob_id()));
        batch.is_popped.then(|| {
            let lane_packets = ranges.flat_map(|(lane, range)| {
                lane.iter_packets(range.previous.height, range.tip.height)
            });
            let cover_packets = covers.iter().filter_map(|cover| {
                cover.key.decrypt(self.covers.get_ciphertext(cover.statement.to_blob_id())?)
            });
            (batch.position.number, lane_packets.chain(cover_packets).collect())
        })
    }
}
