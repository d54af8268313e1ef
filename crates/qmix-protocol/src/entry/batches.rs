//! The decided batches that are not retired, and the assembly of their packets.

use std::collections::VecDeque;

use bytes::Bytes;

use super::format1::CoverBlocks;
use super::lanes::Lanes;
use crate::certificate::BatchPosition;
use crate::ids::BatchNumber;
use crate::ledger::entry::EntryBatch;
use crate::packet_format::PacketFormat;

#[derive(Debug)]
pub(super) struct DecidedBatch {
    pub position: BatchPosition,
    pub content: EntryBatch,
    /// [`DecidedBatches::pop_input`] has returned it.
    is_popped: bool,
}

#[derive(Debug, Default)]
pub(super) struct DecidedBatches(VecDeque<DecidedBatch>);

impl DecidedBatches {
    pub fn push(&mut self, position: BatchPosition, content: EntryBatch) {
        self.0.push_back(DecidedBatch { position, content, is_popped: false });
    }

    /// Removes the oldest batch if its number is below `next_batch`.
    pub fn pop_below(&mut self, next_batch: BatchNumber) -> Option<DecidedBatch> {
        self.0.pop_front_if(|batch| batch.position.number < next_batch)
    }

    /// Returns the first batch whose packets [`Self::pop_input`] has not returned.
    pub fn find_first_incomplete(&self) -> Option<BatchNumber> {
        self.0.iter().find(|batch| !batch.is_popped).map(|batch| batch.position.number)
    }

    /// Returns the packets of the next batch once all of them are fsynced. Each buffer holds whole
    /// packets.
    pub fn pop_input(
        &mut self,
        lanes: &Lanes,
        cover_blocks: &CoverBlocks,
    ) -> Option<(BatchNumber, Vec<Bytes>)> {
        let DecidedBatch { position, content, is_popped } =
            self.0.iter_mut().find(|batch| !batch.is_popped)?;
        let epoch =
            lanes.get_epoch(position.epoch).filter(|epoch| epoch.is_stored(&content.lanes))?;
        let cover = match epoch.get_format()? {
            PacketFormat::V1 => cover_blocks.decrypt_packets(&content.covers)?,
            PacketFormat::V2 { .. } => Vec::new(),
        };
        *is_popped = true;
        Some((position.number, epoch.iter_packets(&content.lanes).chain(cover).collect()))
    }
}
