//! Keeps the replay filter complete: stores, restores, fetches and archives hash lists.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::JobOutput;
use crate::blob::{Blob, BlobId};
use crate::certificate::BatchPosition;
use crate::context::Context;
use crate::driver::{Action, DiskState, Job, Work};
use crate::filter::{EpochHashes, OpenEpoch, ReplayFilter};
use crate::ids::{BatchNumber, Epoch, Time};
use crate::ledger::Ledger;

/// Time for which the lists of a finished epoch stay available to slower members.
const CLOSED_EPOCH_RETENTION: Duration = Duration::from_secs(30);
/// Number of hash lists that are fetched in parallel.
const FETCH_WINDOW: usize = 64;

#[derive(Debug, Default)]
pub struct History {
    pub hashes: EpochHashes,
    lists: BTreeMap<BatchNumber, Blob>,
    durable_lists: BTreeSet<BatchNumber>,
    /// The epoch of every batch up to this one is known.
    last_known_batch: BatchNumber,
    /// When the last batch of each open epoch was retired.
    close_times: BTreeMap<Epoch, Time>,
    /// Epochs whose archive is being built or written.
    archiving: BTreeSet<Epoch>,
}

impl History {
    pub fn new(disk: &DiskState) -> Self {
        let mut history = Self::default();
        for (id, blob) in &disk.blobs {
            if let BlobId::Hashes { batch } = *id {
                history.lists.insert(batch, blob.clone());
                history.durable_lists.insert(batch);
            }
        }
        for id in &disk.unloaded_blobs {
            if let BlobId::EpochHashes { epoch } = *id {
                history.hashes.archived.insert(epoch);
            }
        }
        history
    }

    fn open_epoch(&mut self, epoch: Epoch, first_batch: BatchNumber) {
        self.hashes.open.entry(epoch).or_insert_with(|| OpenEpoch {
            first_batch,
            last_batch: None,
            first_missing_batch: first_batch,
            filter: ReplayFilter::default(),
        });
        if let Some(previous) = epoch.previous().and_then(|e| self.hashes.open.get_mut(&e)) {
            previous.last_batch = first_batch.previous();
        }
    }

    /// Learns the epoch boundaries from a checkpoint that skips batches.
    pub fn install_checkpoint(&mut self, context: &Context, ledger: &Ledger) {
        // Only the entry group answers questions about a closed epoch.
        if let Some(previous) = ledger.epoch.previous()
            && context.upstream().is_none()
            && !self.hashes.archived.contains(&previous)
        {
            self.open_epoch(previous, ledger.previous_epoch_first_batch);
        }
        self.open_epoch(ledger.epoch, ledger.epoch_first_batch);
        self.hashes.open.retain(|&epoch, open| epoch >= ledger.epoch || open.last_batch.is_some());
        self.last_known_batch =
            self.last_known_batch.max(ledger.next_batch.previous().unwrap_or_default());
    }

    /// Batches must be announced in order, apart from those that a checkpoint skips.
    pub fn announce_batch(&mut self, position: BatchPosition) {
        if position.number > self.last_known_batch {
            self.last_known_batch = position.number;
            if position.is_last_of_epoch {
                self.open_epoch(position.epoch.next(), position.number.next());
            }
        }
    }

    /// Returns the epoch's filter if it holds every batch before `position`.
    pub fn get_complete_filter(&self, position: BatchPosition) -> Option<ReplayFilter> {
        let open = self.hashes.open.get(&position.epoch)?;
        (open.first_missing_batch >= position.number).then(|| open.filter.clone())
    }

    pub fn insert_list(&mut self, context: &mut Context, batch: BatchNumber, list: Blob) {
        if self.lists.insert(batch, list.clone()).is_none() {
            context.actions.push(Action::StoreBlob { id: BlobId::Hashes { batch }, blob: list });
        }
    }

    pub fn get_list(&self, batch: BatchNumber) -> Option<&Blob> {
        self.lists.get(&batch)
    }

    pub fn get_durable_list(&self, batch: BatchNumber) -> Option<&Blob> {
        self.get_list(batch).filter(|_| self.durable_lists.contains(&batch))
    }

    /// Returns the first batch whose list is still kept.
    pub fn get_first_retained_batch(&self) -> BatchNumber {
        self.hashes.open.values().next().map_or_else(BatchNumber::default, |open| open.first_batch)
    }

    /// Returns the retired batches whose lists are to be fetched next, newest epoch first.
    pub fn list_missing(&self, retired_batch: BatchNumber) -> Vec<BatchNumber> {
        let ranges = self.hashes.open.values().rev().flat_map(|open| {
            open.first_missing_batch.0
                ..=open.last_batch.unwrap_or(retired_batch).min(retired_batch).0
        });
        let missing = ranges.map(BatchNumber).filter(|batch| !self.lists.contains_key(batch));
        missing.take(FETCH_WINDOW).collect()
    }

    /// Iterates over the batches before `next_batch` whose lists the member must keep, newest epoch
    /// first. It also needs their certificates, without which no other member accepts those lists.
    pub fn iter_required_batches(
        &self,
        next_batch: BatchNumber,
    ) -> impl Iterator<Item = BatchNumber> {
        let unarchived =
            self.hashes.open.iter().rev().filter(|item| !self.hashes.archived.contains(item.0));
        unarchived.flat_map(move |(_, open)| {
            let end = open.last_batch.map_or(next_batch, |batch| batch.next().min(next_batch));
            (open.first_batch.0..end.0).map(BatchNumber)
        })
    }

    pub fn handle_blob_stored(&mut self, id: BlobId) {
        match id {
            BlobId::Hashes { batch } if self.lists.contains_key(&batch) => {
                self.durable_lists.insert(batch);
            }
            BlobId::EpochHashes { epoch } => {
                self.archiving.remove(&epoch);
                self.hashes.unreadable.remove(&epoch);
                self.hashes.lost.remove(&epoch);
                self.hashes.archived.insert(epoch);
            }
            _ => {}
        }
    }

    pub fn poll(&mut self, context: &mut Context, retired_batch: BatchNumber) {
        let is_entry = context.upstream().is_none();
        self.hashes.open.retain(|&epoch, open| {
            let end = open.last_batch.unwrap_or(self.last_known_batch).min(self.last_known_batch);
            while open.first_missing_batch <= end
                && let Some(list) = self.lists.get(&open.first_missing_batch)
            {
                open.filter.insert(open.first_missing_batch, list.clone());
                open.first_missing_batch = open.first_missing_batch.next();
            }
            if open.last_batch.is_none_or(|last_batch| last_batch > retired_batch) {
                return true;
            }
            if is_entry
                && open.is_complete()
                && epoch >= self.hashes.first_retained_epoch
                && !self.hashes.archived.contains(&epoch)
                && self.archiving.insert(epoch)
            {
                let filter = open.filter.clone();
                context.run_job(Job::BACKGROUND, Work::default(), move |_| {
                    JobOutput::Archived { epoch, hashes: filter.build_archive() }.into()
                });
            }
            let close_time = *self.close_times.entry(epoch).or_insert(context.now);
            // A downloaded archive replaces an incomplete filter.
            is_entry
                && (open.is_complete() || !self.hashes.archived.contains(&epoch))
                && (self.archiving.contains(&epoch)
                    || !context.is_due(close_time + CLOSED_EPOCH_RETENTION))
        });
        self.close_times.retain(|epoch, _| self.hashes.open.contains_key(epoch));
        self.delete_expired(context);
    }

    fn delete_expired(&mut self, context: &mut Context) {
        let first_retained_batch = self.get_first_retained_batch();
        while let Some(entry) = self.lists.first_entry().filter(|e| *e.key() < first_retained_batch)
        {
            let (batch, _) = entry.remove_entry();
            self.durable_lists.remove(&batch);
            context.actions.push(Action::DeleteBlob(BlobId::Hashes { batch }));
        }
        let EpochHashes { archived, unreadable, lost, first_retained_epoch, .. } = &mut self.hashes;
        let expired = ..*first_retained_epoch;
        lost.extract_if(expired, |_| true).for_each(drop);
        for epoch in
            [archived, unreadable].into_iter().flat_map(|set| set.extract_if(expired, |_| true))
        {
            context.actions.push(Action::DeleteBlob(BlobId::EpochHashes { epoch }));
        }
    }
}
