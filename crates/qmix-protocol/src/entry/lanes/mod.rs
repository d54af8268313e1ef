//! The lanes of all unretired epochs.
//!
//! A gateway puts packets into the blocks of its lane. 2f+1 acknowledgements certify a block. A
//! member signs the block's receipt only if its report for the epoch's last batch covers the block
//! or will do so, as will each of its reports until then. The 2f+1 signers of a receipt and the
//! 2f+1 reporters of a batch share an honest member, so no leader can leave a saved packet out.

mod epoch;
mod gateway;
mod lane;

use std::collections::BTreeMap;

pub use crate::ledger::block::{
    Block, BlockCertificate, BlockHeader, LaneRange, LaneTip, MAX_BLOCK_PACKET_COUNT,
};
pub(super) use epoch::{EpochLanes, Phase};
pub(super) use gateway::{build_refusal, respond_to_submit};
pub use lane::MAX_UNBATCHED_BLOCK_COUNT;

use self::lane::Lane;
use super::resends::TooFarAhead;
use crate::certificate::BatchPosition;
use crate::context::Context;
use crate::ids::{BatchNumber, Epoch, MemberIndex};
use crate::transfer::ObjectId;

#[derive(Debug)]
pub(super) struct Lanes {
    pub packet_length: usize,
    first_voting_batch: BatchNumber,
    pub open_epoch: Epoch,
    /// Every epoch from that of the first unretired batch to the successor of `open_epoch`.
    epochs: BTreeMap<Epoch, EpochLanes>,
}

impl Lanes {
    pub fn new(packet_length: usize, first_voting_batch: BatchNumber) -> Self {
        Self { packet_length, first_voting_batch, open_epoch: Epoch(0), epochs: BTreeMap::new() }
    }

    pub fn get_or_create_epoch(&mut self, context: &Context, epoch: Epoch) -> &mut EpochLanes {
        let build = || EpochLanes::new(context, epoch, self.packet_length);
        self.epochs.entry(epoch).or_insert_with(build)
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
        context: &Context,
        open: BatchPosition,
        first_batch: BatchNumber,
    ) {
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
