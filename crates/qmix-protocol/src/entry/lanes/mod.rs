//! The lanes of all unretired epochs.
//!
//! A gateway puts packets into the blocks of its lane. 2f+1 acknowledgements certify a block. A
//! member signs the block's receipt only if its report for the epoch's last batch covers the block
//! or will do so, as will each of its reports until then. The 2f+1 signers of a receipt and the
//! 2f+1 reporters of a batch share an honest member, so no leader can leave a saved packet out.

mod closures;
mod epoch;
mod freezes;
mod gateway;
mod lane;

use std::collections::BTreeMap;

pub use crate::ledger::block::{
    Block, BlockCertificate, BlockHeader, LaneRange, LaneTip, MAX_BLOCK_PACKET_COUNT,
};
pub(super) use closures::RateFactors;
pub(super) use epoch::{EpochLanes, Phase};
pub(super) use gateway::{STALL_TIMEOUT, build_refusal, respond_to_submit};
pub use lane::MAX_UNBATCHED_BLOCK_COUNT;

use self::freezes::Freezes;
use self::lane::Lane;
use crate::certificate::BatchPosition;
use crate::context::Context;
use crate::ids::{BatchNumber, Epoch, MemberIndex};
use crate::transfer::ObjectId;
use crate::window::TooFarAhead;

#[derive(Debug, Default)]
pub(super) struct Lanes {
    first_voting_batch: BatchNumber,
    pub open_epoch: Epoch,
    /// Every epoch from that of the first unretired batch to the successor of `open_epoch`.
    pub epochs: BTreeMap<Epoch, EpochLanes>,
    pub freezes: Freezes,
}

impl Lanes {
    pub fn new(first_voting_batch: BatchNumber) -> Self {
        Self { first_voting_batch, ..Self::default() }
    }

    pub fn get_or_create_epoch(&mut self, context: &Context, epoch: Epoch) -> &mut EpochLanes {
        self.epochs.entry(epoch).or_insert_with(|| EpochLanes::new(context, epoch))
    }

    pub fn get_epoch(&self, epoch: Epoch) -> Option<&EpochLanes> {
        self.epochs.get(&epoch)
    }

    pub fn get_open_epoch(&self) -> &EpochLanes {
        &self.epochs[&self.open_epoch]
    }

    /// Looks up the epoch that a peer names. Returns `None` if it is retired.
    pub fn find_epoch(&mut self, epoch: Epoch) -> Result<Option<&mut EpochLanes>, TooFarAhead> {
        if epoch > self.open_epoch.next() {
            Err(TooFarAhead)
        } else {
            Ok(self.epochs.get_mut(&epoch))
        }
    }

    /// Like `find_epoch`, for a certificate that the member is about to adopt. If it is valid, honest
    /// members have frozen its `after_batch`. This member does so too, as it could not name it there.
    pub fn prepare_adoption(
        &mut self,
        context: &mut Context,
        certificate: &BlockCertificate,
    ) -> Result<Option<&mut EpochLanes>, TooFarAhead> {
        let BlockHeader { epoch, after_batch, .. } = certificate.header;
        if after_batch > self.freezes.last_batch {
            if certificate.verify(context.committee()).is_none() {
                return Ok(None);
            }
            self.freeze_reports(context, after_batch);
        }
        self.find_epoch(epoch)
    }

    /// Fixes the certificates of the member's reports up to `batch`, where they are not fixed yet.
    pub fn freeze_reports(&mut self, context: &mut Context, batch: BatchNumber) {
        if batch > self.freezes.last_batch {
            let lanes = self.epochs.range(self.open_epoch..).flat_map(|(_, epoch)| &epoch.lanes);
            let certificates = lanes.filter_map(|lane| lane.certificate.clone()).collect();
            self.freezes.freeze(context, batch, certificates);
        }
    }

    /// Returns the frozen certificates for the `open` batch. The last batch of an epoch has no
    /// successor that could take later blocks, so its report names them in any case.
    pub fn get_frozen_certificates(&self, open: BatchPosition) -> Option<&[BlockCertificate]> {
        self.freezes.get_certificates(open.number).filter(|_| !open.is_last_of_epoch)
    }

    /// Returns the certificates for the member's report for the `open` batch.
    pub fn report_certificates(&mut self, open: BatchPosition) -> Vec<BlockCertificate> {
        if let Some(frozen) = self.get_frozen_certificates(open) {
            return frozen.iter().filter(|item| item.header.epoch == open.epoch).cloned().collect();
        }
        self.epochs.get_mut(&open.epoch).expect("the open epoch has lanes").report_certificates()
    }

    /// Returns the number of certified packets of `epoch` that wait for the member's next report.
    pub fn count_unreported_packets(&self, epoch: Epoch) -> u64 {
        self.epochs[&epoch].count_packets_above(self.freezes.get_latest_certificates())
    }

    pub fn iter_epochs_mut(&mut self) -> impl Iterator<Item = &mut EpochLanes> {
        self.epochs.values_mut()
    }

    pub fn get_lane(&self, epoch: Epoch, owner: MemberIndex) -> Option<&Lane> {
        self.epochs.get(&epoch)?.lanes.get(owner.index())
    }

    pub fn get_lane_mut(&mut self, epoch: Epoch, owner: MemberIndex) -> Option<&mut Lane> {
        self.epochs.get_mut(&epoch)?.lanes.get_mut(owner.index())
    }

    /// Returns the number of packets of `owner`'s lanes that are admitted but not in a batch.
    pub fn count_unbatched_packets(&self, owner: MemberIndex) -> u64 {
        self.epochs.values().map(|epoch| epoch.count_unbatched_packets(owner)).sum()
    }

    /// Returns whether certified packets of this epoch or the next one wait for a batch.
    pub fn has_waiting_packets(&self) -> bool {
        self.epochs.range(self.open_epoch..).any(|(_, epoch)| epoch.count_waiting_packets() > 0)
    }

    pub fn iter_missing(&self) -> impl Iterator<Item = ObjectId> {
        self.epochs.values().flat_map(|epoch| &epoch.lanes).flat_map(Lane::iter_missing)
    }

    /// Sets the phases of the `open` batch's epoch, which began with `first_batch`, and of the next.
    ///
    /// An epoch's lanes open with the previous epoch's last batch. A member that lost its disk had
    /// opened no batch from `first_voting_batch` on, so it signed nothing in lanes that open then.
    pub fn handle_batch_opened(
        &mut self,
        context: &mut Context,
        open: BatchPosition,
        first_batch: BatchNumber,
    ) {
        self.freezes.handle_batch_opened(context, open.number);
        self.open_epoch = open.epoch;
        let first_voting_batch = self.first_voting_batch;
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

    /// Logs that the member's last report of the open epoch is signed, which releases the receipts
    /// of the next epoch.
    pub fn seal_open_epoch(&mut self, context: &mut Context) {
        self.get_or_create_epoch(context, self.open_epoch).seal(context);
        let next_lanes = self.get_or_create_epoch(context, self.open_epoch.next());
        next_lanes.advance_phase(Phase::Reporting);
        next_lanes.poll_receipts(context);
    }

    /// Deletes every earlier epoch than `epoch`, and the blocks of `epoch` up to the decided `tips`.
    pub fn retire_through(
        &mut self,
        context: &mut Context,
        epoch: Epoch,
        tips: impl IntoIterator<Item = LaneTip>,
    ) {
        for (_, lanes) in self.epochs.extract_if(..epoch, |_, _| true) {
            lanes.delete(context);
        }
        let lanes = self.epochs.get_mut(&epoch).into_iter().flat_map(|item| &mut item.lanes);
        lanes.zip(tips).for_each(|(lane, tip)| lane.retire_through(context, tip));
    }
}
