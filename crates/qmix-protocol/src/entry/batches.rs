//! The decided batches that are not retired, and the assembly of their packets.

use std::collections::VecDeque;

use bytes::Bytes;

use super::cover::Covers;
use super::lanes::Lanes;
use crate::blob::BlobId;
use crate::certificate::BatchPosition;
use crate::ids::BatchNumber;
use crate::ledger::entry::EntryBatch;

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

    pub fn contains_cover(&self, id: BlobId) -> bool {
        let mut covers = self.0.iter().flat_map(|batch| &batch.content.covers);
        covers.any(|cover| cover.statement.to_blob_id() == id)
    }

    /// Returns the packets of the next batch once all of them are fsynced. Each buffer holds whole
    /// packets. A cover block that does not decrypt counts as empty.
    pub fn pop_input(
        &mut self,
        lanes: &Lanes,
        covers: &Covers,
    ) -> Option<(BatchNumber, Vec<Bytes>)> {
        let DecidedBatch { position, content, is_popped } =
            self.0.iter_mut().find(|batch| !batch.is_popped)?;
        let epoch = lanes.get_epoch(position.epoch)?;
        *is_popped = epoch.is_stored(&content.lanes)
            && content.covers.iter().all(|cover| covers.is_stored(cover.statement.to_blob_id()));
        is_popped.then(|| {
            let cover_packets = content.covers.iter().filter_map(|cover| {
                cover.key.decrypt(covers.get_ciphertext(cover.statement.to_blob_id())?)
            });
            (position.number, epoch.iter_packets(&content.lanes).chain(cover_packets).collect())
        })
    }
}
