//! Lanes, receipts, cover and admission control.
//!
//! A gateway puts packets into the blocks of its lane. 2f+1 acknowledgements certify a block. A
//! member signs the block's receipt only if its report for the epoch's last batch covers the block
//! or will do so, as will each of its reports until then. The 2f+1 signers of a receipt and the
//! 2f+1 reporters of a batch share an honest member, so no leader can leave a saved packet out.

mod admission;
mod archive;
mod batches;
mod block;
mod cover;
mod cover_block;
mod dispatch;
mod drain;
mod epoch;
mod gateway;
mod lane;
mod ledger;
mod message;
pub mod opening;
mod record;
mod requests;
#[cfg(test)]
mod tests;
mod timing;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use qmix_crypto::Chunk;

pub use archive::{ArchiveRequest, ArchiveResponse};
pub use block::{Block, BlockCertificate, BlockHeader, LaneTip, MAX_BLOCK_PACKET_COUNT};
pub use cover_block::{CoverKey, CoverSlot, CoverStatement, RevealedCover, build_cover_packets};
pub use lane::MAX_UNBATCHED_BLOCK_COUNT;
pub use ledger::{EntryBatch, EntryLedger, EntryReport, EpochStage, EpochVote, LaneRange};
pub use message::Message;

use self::admission::Admission;
use self::archive::{ArchiveDownloader, ArchiveUploader};
use self::batches::DecidedBatch;
use self::cover::Covers;
use self::drain::Activity;
use self::epoch::{EpochLanes, Phase};
use self::lane::Lane;
use self::record::{Key, Record};
use self::timing::Timing;
use crate::api::{EpochKeys, InclusionResponse, RefusalReason};
use crate::blob::BlobId;
use crate::certificate::BatchPosition;
use crate::context::Context;
use crate::driver::{Action, DiskState, RecordError, RequestId, Table};
use crate::filter::EpochHashes;
use crate::ids::{BatchNumber, Epoch, MemberIndex, MemberSet, Time};

/// Minimum time between two resends to one member.
const RESEND_INTERVAL: Duration = Duration::from_secs(1);

/// What the entry reads from the member's other modules.
#[derive(Debug)]
pub struct View<'a> {
    pub epoch_keys: &'a BTreeMap<Epoch, Arc<EpochKeys>>,
    pub filter: &'a EpochHashes,
    /// Set while a group lacks a quorum or disk space.
    pub unavailable: Option<RefusalReason>,
    pub reachable_members: MemberSet,
    /// The highest batch that the exit group has certified.
    pub delivered_batch: BatchNumber,
    /// A recovering member of any group asks for batches.
    pub is_batch_requested: bool,
    /// The batches that wait for the agreement of the slowest later group.
    pub undecided_batch_count: u8,
    /// Another entry member is recovering, and needs a new epoch.
    pub is_epoch_end_requested: bool,
}

#[derive(Debug)]
pub enum JobOutput {
    Cover { slot: CoverSlot, key: CoverKey, ciphertext: Chunk },
    Inclusion { id: RequestId, response: InclusionResponse },
    ArchiveRead { member: MemberIndex, epoch: Epoch, response: ArchiveResponse },
}

/// The part of an entry member that comes before agreement.
#[derive(Debug)]
pub struct Entry {
    packet_length: usize,
    max_lane_backlog: u64,
    first_voting_batch: BatchNumber,
    /// The first undecided batch after the key ceremony.
    open_batch: BatchNumber,
    /// The state before `open_batch`.
    ledger: EntryLedger,
    /// Every epoch from that of the first unretired batch to the successor of `ledger.epoch`.
    epochs: BTreeMap<Epoch, EpochLanes>,
    batches: VecDeque<DecidedBatch>,
    covers: Covers,
    archive_downloader: ArchiveDownloader,
    archive_uploader: ArchiveUploader,
    admission: Admission,
    /// The number of further packets that the gateway may admit.
    own_headroom: u64,
    /// The gateway admits only the packets of sources that have passed a health check already.
    has_used_share: bool,
    timing: Timing,
    activity: Activity,
    /// Members whose messages were too far ahead. They are asked to resend at the next decision.
    dropped_senders: MemberSet,
    /// Members that may have missed messages.
    resend_members: MemberSet,
    next_resend_times: Vec<Time>,
    inclusion_job_count: usize,
}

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
        let (committee, parameters) = (context.committee(), &context.config.parameters);
        let packet_length = committee.layout.get_packet_length(context.config.committees.len());
        let mut entry = Self {
            packet_length,
            max_lane_backlog: parameters.max_lane_backlog.into(),
            first_voting_batch,
            open_batch: next_batch.max(BatchNumber::CEREMONY.next()),
            ledger: ledger.clone(),
            epochs: BTreeMap::new(),
            batches: VecDeque::new(),
            covers: Covers::new(context, packet_length, first_voting_batch),
            archive_downloader: ArchiveDownloader::default(),
            archive_uploader: ArchiveUploader::default(),
            admission: Admission::new(parameters.clone(), committee.member_count()),
            own_headroom: 0,
            has_used_share: false,
            timing: Timing::new(context.now),
            activity: Activity::new(context),
            dropped_senders: MemberSet::EMPTY,
            resend_members: context.other_members(),
            next_resend_times: vec![Time::default(); committee.member_count()],
            inclusion_job_count: 0,
        };
        entry.restore(context, disk)?;
        entry.update_phases(context);
        entry.install_checkpoint(context, next_batch, ledger);
        Ok(entry)
    }

    fn restore(&mut self, context: &mut Context, disk: &DiskState) -> Result<(), RecordError> {
        for item in disk.decode_table::<Key, Record>(Table::Entry)? {
            match item {
                (Key::Lane(epoch, owner), Record::Lane { acknowledged, certificate }) => {
                    let lanes = &mut self.get_or_create_epoch(context, epoch).lanes;
                    if let Some(lane) = lanes.get_mut(owner.index()) {
                        lane.restore_record(acknowledged, certificate);
                    }
                }
                (Key::Sealed(epoch), Record::Sealed) => {
                    self.get_or_create_epoch(context, epoch).advance_phase(Phase::Sealed);
                }
                (Key::Cover(slot), Record::Cover { digest, key }) => {
                    self.covers.restore_offer(slot, digest, key);
                }
                (Key::ActiveVersion, Record::ActiveVersion(version)) => {
                    self.activity.active_version = Some(version);
                }
                (key, _) => {
                    let source =
                        std::io::Error::other(format!("{key:?} has a value of another kind"));
                    return Err(RecordError { table: Table::Entry, source });
                }
            }
        }
        for (&id, blob) in &disk.blobs {
            let is_retained = match (id, blob.chunks.as_slice()) {
                (BlobId::Block { .. }, _) => {
                    Block::from_blob(blob).is_some_and(|block| self.restore_block(context, block))
                }
                (BlobId::Cover { .. }, [ciphertext]) => {
                    self.covers.restore_block(id, ciphertext.clone());
                    true
                }
                _ => true,
            };
            if !is_retained {
                context.actions.push(Action::DeleteBlob(id));
            }
        }
        for lane in self.epochs.values_mut().flat_map(|lanes| &mut lanes.lanes) {
            if let Some(certificate) = lane.certificate.clone() {
                lane.insert_certificate(context, &certificate, false);
            }
        }
        Ok(())
    }

    /// Drops a block of the member's own lane that is not logged: no peer has seen it.
    fn restore_block(&mut self, context: &Context, block: Block) -> bool {
        let lanes = &mut self.get_or_create_epoch(context, block.header.epoch).lanes;
        lanes.get_mut(block.header.lane.index()).is_some_and(|lane| {
            let is_unsent =
                lane.owner == context.own_index() && block.header.height > lane.get_head().height;
            !is_unsent && lane.restore_block(block)
        })
    }

    fn get_or_create_epoch(&mut self, context: &Context, epoch: Epoch) -> &mut EpochLanes {
        let build = || EpochLanes::new(context, epoch, self.packet_length);
        self.epochs.entry(epoch).or_insert_with(build)
    }

    fn get_open_position(&self) -> BatchPosition {
        self.ledger.get_position(self.open_batch)
    }

    fn get_open_lanes(&self) -> &EpochLanes {
        &self.epochs[&self.ledger.epoch]
    }

    fn get_lane(&self, epoch: Epoch, owner: MemberIndex) -> Option<&Lane> {
        self.epochs.get(&epoch)?.lanes.get(owner.index())
    }

    fn get_lane_mut(&mut self, epoch: Epoch, owner: MemberIndex) -> Option<&mut Lane> {
        self.epochs.get_mut(&epoch)?.lanes.get_mut(owner.index())
    }

    /// Derives the phases of the open epoch and of its successor from the ledger.
    ///
    /// An epoch's lanes open with the previous epoch's last batch. A member that lost its disk had
    /// opened no batch from `first_voting_batch` on, so it signed nothing in lanes that open then.
    fn update_phases(&mut self, context: &Context) {
        let (open, first_voting_batch) = (self.get_open_position(), self.first_voting_batch);
        let first_batch = self.ledger.first_batch;
        let lanes = self.get_or_create_epoch(context, open.epoch);
        lanes.advance_phase(Phase::Reporting);
        lanes.is_abstaining = first_batch <= first_voting_batch;
        let is_sealed = lanes.phase == Phase::Sealed;
        let next_lanes = self.get_or_create_epoch(context, open.epoch.next());
        if open.is_last_of_epoch {
            next_lanes.advance_phase(if is_sealed { Phase::Reporting } else { Phase::Overlapping });
            next_lanes.is_abstaining = open.number < first_voting_batch;
        }
    }

    /// Returns whether the member, having lost its disk, still needs batches or a new epoch before
    /// it signs everything again.
    pub fn is_abstaining(&self) -> bool {
        self.get_open_lanes().is_abstaining || self.open_batch < self.covers.first_signing_batch
    }

    pub fn handle_connected(&mut self, context: &mut Context, member: MemberIndex) {
        self.resend_members = self.resend_members.union(MemberSet::of(member));
        self.resend_members = self.resend_members.intersection(context.other_members());
    }

    pub fn poll(&mut self, context: &mut Context, view: &View) {
        let open = self.get_open_position();
        self.update_activity(context, view);
        let peers = view.reachable_members.intersection(context.other_members());
        self.poll_resends(context);

        self.admission.handle_delivery(view.delivered_batch);
        let count_unbatched_packets =
            |owner| self.epochs.values().map(|lanes| lanes.count_unbatched_packets(owner)).sum();
        let unbatched_counts = context.committee().members().iter().map(count_unbatched_packets);
        let active_lane_count = context.committee().quorum_size().max(peers.len() + 1);
        let own_lane = context.own_index().index();
        let mut headroom =
            self.admission.compute_headroom(unbatched_counts, active_lane_count, own_lane);
        self.own_headroom = headroom[own_lane];
        let own_count = count_unbatched_packets(context.own_index());
        self.has_used_share = self.admission.has_used_share(own_count, active_lane_count, own_lane);

        let active_epochs = [open.epoch, open.epoch.next()]
            .map(|epoch| self.is_epoch_active(epoch).then_some(epoch));
        for (&epoch, lanes) in &mut self.epochs {
            lanes.lanes.iter_mut().for_each(|lane| lane.adopt_fetched_blocks(context));
            if active_epochs.contains(&Some(epoch)) {
                lanes.poll_blocks(context, &mut headroom, peers);
            }
            lanes.poll_receipts(context);
            lanes.gateway.expire_requests(context, view.unavailable.as_ref());
        }
        self.timing.update_agreement_lag(context.now, view.undecided_batch_count);
        self.timing.update_waiting(context.now, self.count_waiting_packets() > 0);
        self.covers.poll(context, view, open);
        self.archive_downloader.poll(context, view.filter, peers);
        self.archive_uploader.poll(context);
    }

    fn poll_resends(&mut self, context: &mut Context) {
        for member in self.resend_members.iter() {
            if context.is_due(self.next_resend_times[member.index()]) {
                self.next_resend_times[member.index()] = context.now + RESEND_INTERVAL;
                self.resend_members.remove(member);
                self.epochs.values_mut().for_each(|lanes| lanes.resend(context, member));
                self.covers.resend(context, member);
            }
        }
    }
}
