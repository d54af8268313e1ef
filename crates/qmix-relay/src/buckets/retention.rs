//! Keeps acknowledged data for inboxes that are restored from a backup, while there is space.
//!
//! An output file is renamed instead of deleted, and acknowledged pages stay in the backlog and the
//! archive. A store that lacks them gets them from its peers; see `refill`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use std::{fs, io};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use qmix_protocol::BatchNumber;
use qmix_protocol::certificate::BatchCertificate;
use qmix_protocol::ids::BucketIndex;
use tokio::time::sleep;

use super::BucketStore;
use super::expiry_limit::UNLIMITED_BATCH;
use super::outputs::{OutputFile, get_file_path, list_files};
use super::refill::Purpose;
use super::running_operations::RunningOperations;
use super::shortage::ShortageMarker;
use super::state::{BucketRange, Floors};
use crate::storage::{Volume, create_directory};

#[derive(Default)]
struct FileIndex {
    /// The time at which each file was retained, and its size.
    files: BTreeMap<BatchNumber, (SystemTime, u64)>,
    byte_count: u64,
    /// The highest batch whose file was deleted since the start.
    evicted_batch: BatchNumber,
}

impl FileIndex {
    fn insert_file(&mut self, batch: BatchNumber, path: &Path) -> io::Result<()> {
        let metadata = fs::metadata(path)?;
        self.remove_file(batch);
        self.files.insert(batch, (metadata.modified()?, metadata.len()));
        self.byte_count += metadata.len();
        Ok(())
    }

    fn remove_file(&mut self, batch: BatchNumber) {
        self.byte_count -= self.files.remove(&batch).map_or(0, |(_, size)| size);
    }
}

pub(super) struct RetainedFiles {
    directory: PathBuf,
    index: Mutex<FileIndex>,
    file_reads: Arc<RunningOperations>,
}

impl RetainedFiles {
    pub fn open(directory: &Path, file_reads: Arc<RunningOperations>) -> Result<Self> {
        create_directory(directory)?;
        let mut index = FileIndex::default();
        for (batch, path) in list_files(directory)? {
            index.insert_file(batch, &path)?;
        }
        Ok(Self { directory: directory.into(), index: index.into(), file_reads })
    }

    /// Adds the file of `batch` to the index, after changing its time to `time`.
    fn insert_file(&self, batch: BatchNumber, time: Option<SystemTime>) -> io::Result<()> {
        let path = get_file_path(&self.directory, batch);
        if let Some(time) = time {
            fs::File::open(&path).and_then(|file| file.set_modified(time)).ok();
        }
        self.index.lock().insert_file(batch, &path)
    }

    pub fn count_bytes(&self) -> u64 {
        self.index.lock().byte_count
    }

    pub fn reset_evicted_batch(&self) {
        self.index.lock().evicted_batch = BatchNumber(0);
    }

    /// A file with a future time counts as retained together with the next one that has none.
    fn get_oldest_file(&self) -> Option<(BatchNumber, SystemTime)> {
        let (index, now) = (self.index.lock(), SystemTime::now());
        let time = index.files.values().map(|&(time, _)| time).find(|&time| time <= now);
        index.files.first_key_value().map(|(&batch, _)| (batch, time.unwrap_or(now)))
    }

    pub fn get_oldest_age(&self) -> Duration {
        self.get_oldest_file().and_then(|(_, time)| time.elapsed().ok()).unwrap_or_default()
    }

    /// Returns the first retained batch from `first_batch` on.
    pub fn find_batch(&self, first_batch: BatchNumber) -> Option<BatchNumber> {
        self.index.lock().files.range(first_batch..).next().map(|(&batch, _)| batch)
    }

    /// Returns the last retained batch below `end`.
    pub fn find_previous_batch(&self, end: BatchNumber) -> Option<BatchNumber> {
        self.index.lock().files.range(..end).next_back().map(|(&batch, _)| batch)
    }

    /// Returns the batches from `first_batch` on that were retained at most `max_age` ago.
    pub fn list_batches(&self, first_batch: BatchNumber, max_age: Duration) -> Vec<BatchNumber> {
        let (index, now) = (self.index.lock(), SystemTime::now());
        let is_recent = |time| now.duration_since(time).unwrap_or_default() <= max_age;
        let files = index.files.range(first_batch..);
        files.filter_map(|(&batch, &(time, _))| is_recent(time).then_some(batch)).collect()
    }

    /// Passes the file of `batch` and its certificate to `read`. Returns `None` if the batch is not
    /// retained, and an error if the file is lost, damaged or unreadable.
    pub fn read_file<T>(
        &self,
        batch: BatchNumber,
        read: impl FnOnce(&OutputFile, &BatchCertificate) -> Result<T>,
    ) -> Result<Option<T>> {
        let _guard = self.file_reads.start_operation();
        let result =
            OutputFile::load(get_file_path(&self.directory, batch), batch).and_then(|file| {
                let file = file.context("the page headers do not decode")?;
                let certificate = file.read_certificate()?;
                let is_match = certificate.statement.bucket_root == Some(file.table.get_root());
                ensure!(is_match, "the page headers do not match the certificate");
                read(&file, &certificate)
            });
        match result {
            Err(_) if self.find_batch(batch) != Some(batch) => Ok(None),
            result => result.map(Some),
        }
    }

    /// Deletes the files that were retained up to `horizon` and `last_batch`, and more until the rest are
    /// smaller than the free space beyond `reserved_bytes`. Returns the time up to which data has then expired,
    /// or `None` if space is still short. It passes each batch that expires by its age to `prepare_expiry`.
    fn evict_files(
        &self,
        (horizon, last_batch): (SystemTime, BatchNumber),
        volume: &dyn Volume,
        reserved_bytes: u64,
        shortage: &ShortageMarker,
        prepare_expiry: impl Fn(BatchNumber),
    ) -> Result<Option<SystemTime>> {
        let mut expiry_time = horizon;
        loop {
            let has_space = volume.measure_free_bytes()? >= reserved_bytes + self.count_bytes();
            if !has_space {
                shortage.set();
            }
            match self.get_oldest_file() {
                Some((batch, time)) if (time <= horizon && batch <= last_batch) || !has_space => {
                    if has_space {
                        prepare_expiry(batch);
                    }
                    self.evict_file(batch)?;
                    expiry_time = expiry_time.max(time);
                }
                _ => return Ok(has_space.then_some(expiry_time)),
            }
        }
    }

    /// The index changes first, so that a concurrent read does not take the file for lost.
    fn evict_file(&self, batch: BatchNumber) -> io::Result<()> {
        let mut index = self.index.lock();
        index.remove_file(batch);
        index.evicted_batch = index.evicted_batch.max(batch);
        drop(index);
        let path = get_file_path(&self.directory, batch);
        match fs::remove_file(&path) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                self.index.lock().insert_file(batch, &path).and(Err(error))
            }
            _ => Ok(()),
        }
    }
}

impl BucketStore {
    pub(super) fn retain_file(
        &self,
        output: &OutputFile,
        certificate: &BatchCertificate,
    ) -> Result<()> {
        self.volume.check_writable()?;
        let path = get_file_path(&self.retained_files.directory, output.batch);
        // The sync after the move may fail too.
        let outcome = output.move_with_certificate(certificate, &path);
        let is_clock_checked = self.is_clock_checked();
        let time = self.find_later_group_time();
        let outcome = outcome.and(self.retained_files.insert_file(output.batch, time));
        if !is_clock_checked {
            self.lock_state().undated_batches.push(output.batch);
        }
        Ok(outcome?)
    }

    /// Returns whether the output file of `batch` waits for another attempt after `error` of
    /// [`Self::retain_file`]. Only a lack of space or its expiry justifies its deletion.
    pub(super) fn should_retry_retention(&self, batch: BatchNumber, error: &anyhow::Error) -> bool {
        use io::ErrorKind::{NotFound, QuotaExceeded, StorageFull};
        !matches!(
            error.downcast_ref().map(io::Error::kind),
            Some(NotFound | QuotaExceeded | StorageFull)
        ) && self.retained_files.find_batch(batch) != Some(batch)
            && self.can_retain_pages().unwrap_or(true)
            && !self.is_kept_output_expired(batch)
    }

    /// The file of `batch` expires as if it had been retained at the first call.
    fn is_kept_output_expired(&self, batch: BatchNumber) -> bool {
        let (now, floors) = (SystemTime::now(), self.lock_state().floors.clone());
        let (horizon, last_batch) = self.compute_expiry(&floors, now);
        let now = self.find_later_group_time().unwrap_or(now);
        self.lock_state().recent.get_mut(&batch).is_some_and(|recent| {
            *recent.retention_time.get_or_insert(now) <= horizon && batch <= last_batch
        })
    }

    /// Runs apart from the other maintenance, which may take long while the backlog grows.
    pub(super) async fn run_retention_loop(self: &Arc<Self>) {
        loop {
            let outcome = self.run_blocking(Self::delete_expired_data).await;
            self.record_outcome("deleting retained data", outcome);
            sleep(self.limits.maintenance_interval).await;
        }
    }

    pub(super) fn delete_expired_data(&self) -> Result<()> {
        let (now, floors) = (SystemTime::now(), self.lock_state().floors.clone());
        let (horizon, last_batch) = self.compute_expiry(&floors, now);
        // This follows the line above, so no expiry limit applies to a file that is still undated.
        let is_clock_checked = self.is_clock_checked();
        let now = self.find_later_group_time().unwrap_or(now);
        if is_clock_checked {
            let batches = std::mem::take(&mut self.lock_state().undated_batches);
            for batch in batches {
                // A shortage may have deleted the file.
                self.retained_files.insert_file(batch, Some(now)).ok();
            }
        }
        let keep_late_pages = |batch| drop(self.keep_late_pages(batch));
        let horizon = self.retained_files.evict_files(
            (horizon, last_batch),
            &*self.volume,
            self.limits.reserved_bytes,
            &self.shortage,
            keep_late_pages,
        )?;
        if horizon.is_none() {
            self.backlog.delete_acknowledged_pages(&floors)?;
        }
        // Without space, the records expire in this round whatever their time is.
        if is_clock_checked || horizon.is_none() {
            self.backlog.release_records(&floors, now)?;
        }
        let evicted_batch = self.retained_files.index.lock().evicted_batch;
        let (horizon, last_batch) =
            horizon.map_or((now, UNLIMITED_BATCH), |time| (time, last_batch.max(evicted_batch)));
        self.backlog.expire_records(&floors, horizon, last_batch)?;
        let is_refilled = || {
            let state = self.lock_state();
            state.survey.is_complete(self.peers)
                && state.is_measured
                && state.find_refilled_batch(self.limits.get_fault_timeout())
                    >= state.required_batch
        };
        if self.backlog.get_evicted_batch()?.map_or_else(is_refilled, |saved| saved < evicted_batch)
        {
            self.backlog.save_evicted_batch(evicted_batch)?;
        }
        self.refill_after_shortage()
    }

    /// Copies the pages of the retained `batch` whose retention has not ended, because they were
    /// acknowledged late. The backlog has them already, unless it was lost.
    fn keep_late_pages(&self, batch: BatchNumber) -> Result<()> {
        // The history has one entry for each hour.
        let Some(age) = self.limits.retention.checked_sub(Duration::from_hours(1)) else {
            return Ok(());
        };
        let mut floors =
            Floors { listed: self.floor_history.find_floors(age), ..Default::default() };
        let get_range = |bucket| BucketRange { bucket, first_batch: batch, last_batch: batch };
        for (bucket, floor) in (0..).map(BucketIndex).zip(&mut floors.listed) {
            if *floor < batch && self.find_gap(get_range(bucket), Purpose::Repair)?.is_none() {
                *floor = batch;
            }
        }
        let mut late_buckets = floors.iter().filter(|&(_, floor)| floor < batch).peekable();
        if late_buckets.peek().is_some() {
            self.retained_files.read_file(batch, |file, certificate| {
                self.copy_to_backlog(file, certificate, &floors)
            })?;
        }
        late_buckets.try_for_each(|(bucket, _)| self.backlog.recount_releases(get_range(bucket)))
    }

    /// Returns the batch up to which the store refills no acknowledged page. Pages that were acknowledged
    /// late outlive their file, so that is 0 for a new backlog.
    pub(super) fn find_expired_batch(&self) -> Result<BatchNumber> {
        let evicted_batch = self.retained_files.index.lock().evicted_batch;
        let saved_batch = self.backlog.get_evicted_batch()?;
        Ok(saved_batch.map_or(BatchNumber(0), |batch| batch.max(evicted_batch)))
    }

    /// Returns the batch up to which an acknowledged page that the store lacks will not be refilled.
    pub(super) fn find_final_batch(&self, refilled_batch: BatchNumber) -> Result<BatchNumber> {
        if !self.can_retain_pages()? {
            return Ok(BatchNumber(u64::MAX));
        }
        Ok(refilled_batch.max(self.find_expired_batch()?))
    }

    /// Returns whether the store would keep more acknowledged pages.
    pub(super) fn can_retain_pages(&self) -> Result<bool> {
        let required_bytes = self.limits.reserved_bytes + self.lock_state().status.retained_bytes;
        Ok(!self.limits.retention.is_zero() && self.volume.measure_free_bytes()? >= required_bytes)
    }
}
