//! Keeps acknowledged data for inboxes that are restored from a backup, while there is space.
//!
//! An output file is renamed instead of deleted, and acknowledged pages stay in the backlog and the
//! archive. No mailbox depends on this data, so it is neither synced nor refilled.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use std::{fs, io};

use anyhow::Result;
use parking_lot::Mutex;
use qmix_protocol::BatchNumber;
use qmix_protocol::certificate::BatchCertificate;
use qmix_protocol::ids::BucketIndex;
use qmix_protocol::mailbox::Page;
use tokio::time::sleep;

use super::BucketStore;
use super::outputs::{OutputFile, get_file_path, list_files};
use crate::storage::{Volume, create_directory};

#[derive(Default)]
struct FileIndex {
    /// The time at which each file was retained, and its size.
    files: BTreeMap<BatchNumber, (SystemTime, u64)>,
    byte_count: u64,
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
}

impl RetainedFiles {
    pub fn open(directory: &Path) -> Result<Self> {
        create_directory(directory)?;
        let mut index = FileIndex::default();
        for (batch, path) in list_files(directory)? {
            index.insert_file(batch, &path)?;
        }
        Ok(Self { directory: directory.into(), index: index.into() })
    }

    pub fn count_bytes(&self) -> u64 {
        self.index.lock().byte_count
    }

    fn get_oldest_file(&self) -> Option<(BatchNumber, SystemTime)> {
        self.index.lock().files.first_key_value().map(|(&batch, &(time, _))| (batch, time))
    }

    pub fn get_oldest_age(&self) -> Duration {
        self.get_oldest_file().and_then(|(_, time)| time.elapsed().ok()).unwrap_or_default()
    }

    /// Returns the first retained batch from `first_batch` on.
    pub fn find_batch(&self, first_batch: BatchNumber) -> Option<BatchNumber> {
        self.index.lock().files.range(first_batch..).next().map(|(&batch, _)| batch)
    }

    /// A damaged page counts as deleted.
    pub fn read_page(
        &self,
        bucket: BucketIndex,
        batch: BatchNumber,
        page_index: u32,
    ) -> Option<Page> {
        let file = OutputFile::load(get_file_path(&self.directory, batch), batch).ok()??;
        file.read_page(&file.read_certificate().ok()?, bucket, page_index).ok()?
    }

    /// Deletes the files that were retained up to `horizon`, and more until the rest are smaller than
    /// the free space beyond `reserved_bytes`. Returns the time up to which data has then expired.
    fn evict_files(
        &self,
        mut horizon: SystemTime,
        volume: &dyn Volume,
        reserved_bytes: u64,
    ) -> Result<SystemTime> {
        loop {
            let has_space = volume.measure_free_bytes()? >= reserved_bytes + self.count_bytes();
            match self.get_oldest_file() {
                Some((batch, time)) if time <= horizon || !has_space => {
                    match fs::remove_file(get_file_path(&self.directory, batch)) {
                        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                        result => result?,
                    }
                    self.index.lock().remove_file(batch);
                    horizon = horizon.max(time);
                }
                _ => return Ok(if has_space { horizon } else { SystemTime::now() }),
            }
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
        output.move_with_certificate(certificate, &path)?;
        Ok(self.retained_files.index.lock().insert_file(output.batch, &path)?)
    }

    /// Runs apart from the other maintenance, which may take long while the backlog grows.
    pub(super) async fn run_retention_loop(self: &Arc<Self>) {
        loop {
            let outcome = self.run_blocking(Self::delete_expired_data).await;
            self.record_outcome("deleting retained data", outcome);
            sleep(self.limits.maintenance_interval).await;
        }
    }

    fn delete_expired_data(&self) -> Result<()> {
        let now = SystemTime::now();
        let horizon = now.checked_sub(self.limits.retention).unwrap_or(SystemTime::UNIX_EPOCH);
        let horizon =
            self.retained_files.evict_files(horizon, &*self.volume, self.limits.reserved_bytes)?;
        let floors = self.lock_state().floors.clone();
        self.backlog.release_records(&floors, now)?;
        self.backlog.expire_records(&floors, horizon)
    }
}
