//! Raises the floors, and moves acknowledged and expired output files to the other tiers.

use std::sync::Arc;

use anyhow::{Result, ensure};
use qmix_protocol::BatchNumber;
use qmix_protocol::certificate::BatchCertificate;
use qmix_protocol::directory::{Directory, MailboxState};
use qmix_protocol::mailbox::SyncPosition;
use qmix_protocol::replies::REPLY_BUCKET;
use tokio::time::sleep;

use super::BucketStore;
use super::backlog::Snapshot;
use super::outputs::{OutputFile, is_read_error};
use super::state::{Floors, RecentBatch};
use super::status::MEASUREMENT_TASK;

/// What the database holds already.
#[derive(Clone, Default)]
struct SavedState {
    snapshot: Snapshot,
    acknowledgement_position: SyncPosition,
}

impl BucketStore {
    pub(super) async fn run_maintenance_loop(self: &Arc<Self>) {
        let mut saved = SavedState::default();
        loop {
            let previous = saved.clone();
            let outcome = self.run_blocking(|store| store.run_maintenance(previous)).await;
            self.record_outcome("bucket maintenance", outcome.map(|current| saved = current));
            let outcome = self.run_blocking(Self::update_status).await;
            self.record_outcome(MEASUREMENT_TASK, outcome);
            sleep(self.limits.maintenance_interval).await;
        }
    }

    fn run_maintenance(&self, saved: SavedState) -> Result<SavedState> {
        let directory = self.directory.borrow().clone();
        if let Some(group) = directory.get_bucket_group(self.group.committee.cascade) {
            self.group.update_relays(group.relays);
        }
        self.load_pending_snapshot()?;
        let load_files = || self.outputs.load_files(|output| self.insert_output(output));
        self.file_reads.run_operation(load_files)?;
        let floors = self.raise_floors(&directory);
        let saved = self.save_state(saved, &floors);
        // On a full disk, deleting one file makes room for the database. The peers can restore
        // floors that a crash loses in between.
        let removal_limit = if saved.is_ok() { usize::MAX } else { 1 };
        self.remove_acknowledged_batches(&floors, removal_limit)?;
        let is_space_low = self.volume.measure_free_bytes()? < self.limits.reserved_bytes;
        let release = self.backlog.release_free_space(is_space_low);
        let saved = saved?;
        self.move_expired_batches(&floors).and(release)?;
        self.record_outcome("deleting entries", self.check_directory_version(&directory));
        Ok(saved)
    }

    fn check_directory_version(&self, directory: &Directory) -> Result<()> {
        let latest = self.latest_certificate.borrow();
        let version = latest.as_ref().map_or(0, |latest| latest.statement.directory_version);
        ensure!(
            version <= directory.version,
            "the group uses directory version {version}, but this relay has version {}",
            directory.version
        );
        Ok(())
    }

    fn raise_floors(&self, directory: &Directory) -> Floors {
        let mut acknowledged = vec![BatchNumber(u64::MAX); directory.bucket_count as usize];
        let last_batches = self.lock_state().last_batches.clone();
        let mut table = self.lock_acknowledgements();
        if table.directory_version != directory.version {
            table.apply_directory(directory);
        }
        for mailbox in
            directory.mailboxes.iter().filter(|mailbox| mailbox.state != MailboxState::Retired)
        {
            if let Some(batch) = acknowledged.get_mut(mailbox.bucket.index()) {
                // No batch of an earlier version has a tip for the mailbox.
                let earlier = last_batches.range(..mailbox.added_version).next_back();
                let unopened_batch = earlier.map_or(BatchNumber(0), |(_, &batch)| batch);
                *batch =
                    table.get_batch(&mailbox.acknowledgement_key).max(unopened_batch).min(*batch);
            }
        }
        drop(table);
        let mut state = self.lock_state();
        // A batch that names a newer directory may hold tips for mailboxes that are unknown here.
        let known_batch = (state.recent.values().rev())
            .filter_map(|recent| Some(&recent.certificate.as_ref()?.statement))
            .find(|statement| statement.directory_version <= directory.version)
            .map_or(BatchNumber(0), |statement| statement.position.number);
        let floors = &mut state.floors;
        if directory.find_reply_cascade(self.group.committee.cascade).is_some() {
            floors.replies.get_or_insert_default();
        }
        floors.listed.resize(floors.listed.len().max(acknowledged.len()), floors.unlisted);
        floors.unlisted = floors.unlisted.max(known_batch);
        for (floor, batch) in floors.listed.iter_mut().zip(acknowledged) {
            *floor = batch.min(known_batch).max(*floor);
        }
        floors.clone()
    }

    fn save_state(&self, saved: SavedState, floors: &Floors) -> Result<SavedState> {
        let (acknowledgements, acknowledgement_position) =
            self.lock_acknowledgements().list_after(saved.acknowledgement_position, usize::MAX);
        let certificates = self.lock_state().list_certificates();
        let (floors, settled_floors) =
            (floors.clone(), Some(self.lock_state().settled_floors.clone()));
        let mut snapshot = Snapshot { floors, settled_floors, certificates, acknowledgements };
        if snapshot != saved.snapshot {
            self.volume.check_writable()?;
            self.backlog.save_snapshot(&snapshot)?;
        }
        snapshot.acknowledgements.clear();
        Ok(SavedState { snapshot, acknowledgement_position })
    }

    fn list_recent_batches(&self, last_batch: BatchNumber) -> Vec<(BatchNumber, RecentBatch)> {
        let state = self.lock_state();
        state.recent.range(..=last_batch).map(|(&batch, recent)| (batch, recent.clone())).collect()
    }

    fn remove_acknowledged_batches(&self, floors: &Floors, limit: usize) -> Result<()> {
        let batches = self.list_recent_batches(floors.get_lowest().min(floors.get(REPLY_BUCKET)));
        batches.iter().take(limit).try_for_each(|(batch, recent)| self.remove_batch(*batch, recent))
    }

    fn move_expired_batches(&self, floors: &Floors) -> Result<()> {
        let get_size =
            |recent: &RecentBatch| recent.output.as_ref().map_or(0, |file| file.byte_count);
        let state = self.lock_state();
        let mut byte_count: u64 = state.recent.values().map(get_size).sum();
        let complete_batch = state.complete_batch;
        drop(state);
        for (batch, recent) in self.list_recent_batches(floors.unlisted) {
            let is_within_max_age = recent.first_seen.elapsed() < self.limits.max_output_age;
            if is_within_max_age && byte_count <= self.limits.max_output_bytes {
                continue;
            }
            let is_redundant = match recent.get_certified_output() {
                Some((output, certificate)) => {
                    self.copy_to_backlog(&output, &certificate, floors)?
                }
                // An output without a certificate, or the reverse, may be the group's only copy.
                None => batch <= complete_batch,
            };
            if !is_redundant {
                continue;
            }
            self.remove_batch(batch, &recent)?;
            byte_count = byte_count.saturating_sub(get_size(&recent));
        }
        Ok(())
    }

    /// Returns false if the file is still needed, because a page that the backlog lacks may be intact.
    pub(super) fn copy_to_backlog(
        &self,
        output: &OutputFile,
        certificate: &BatchCertificate,
        floors: &Floors,
    ) -> Result<bool> {
        let batch = output.batch;
        let list_pages = |bucket| (0..output.count_pages(bucket)).map(move |index| (bucket, index));
        let mut failures = Vec::new();
        let pages = (floors.iter().filter(|&(_, floor)| floor < batch))
            .flat_map(|(bucket, _)| list_pages(bucket))
            .filter_map(|(bucket, page_index)| {
                let read_page = || output.read_page(certificate, bucket, page_index);
                let page = self.file_reads.run_operation(read_page);
                Some((bucket, page.map_err(|error| failures.push((bucket, error))).ok()??))
            });
        self.volume.check_writable()?;
        self.backlog.insert_pages(pages)?;
        let mut is_copied = true;
        for (bucket, error) in failures {
            let is_missing = self.report_file_damage(bucket, batch, &error)?;
            is_copied &= !(is_missing && is_read_error(&error));
        }
        Ok(is_copied)
    }

    /// Retains or deletes the file of `batch`, unless the batch has changed since `observed` was read.
    fn remove_batch(&self, batch: BatchNumber, observed: &RecentBatch) -> Result<()> {
        if let Some((output, certificate)) = observed.get_certified_output() {
            let outcome = self.retain_file(&output, &certificate);
            let is_kept =
                outcome.as_ref().is_err_and(|error| self.should_retry_retention(batch, error));
            self.record_outcome("retaining batches", outcome);
            if is_kept {
                return Ok(());
            }
        }
        self.outputs.remove_file(batch, || {
            let mut state = self.lock_state();
            if state.get_certified_output(batch).is_some()
                && observed.get_certified_output().is_none()
            {
                return false;
            }
            // The latest certificate stays: it tells readers and peers how far the cascade is.
            if batch >= self.group.get_latest_batch() {
                state.update_recent(batch, |recent| recent.output = None);
            } else {
                state.recent.remove(&batch);
            }
            true
        })
    }
}
