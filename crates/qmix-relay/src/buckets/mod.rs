//! An exit member's store of bucket entries.
//!
//! Data moves in one direction through three tiers, until every mailbox of its bucket has
//! acknowledged it. After that, `retention` keeps it for some days if there is space.
//!
//! 1. `outputs`: one file per batch, written once. Most batches are acknowledged here.
//! 2. `backlog`: a database of the pages that were still unacknowledged when their file expired. So
//!    an absent newsroom keeps only its own bucket's data.
//! 3. `archive`: objects with the oldest pages of buckets whose backlog exceeds the quota.
//!
//! Every page carries its certificate and proof in every tier, and is checked when it is read, and by
//! `verification`.

mod acknowledgements;
mod archive;
mod backlog;
pub(crate) mod custody;
mod expiry_limit;
mod feeds;
mod floor_history;
mod maintenance;
mod network;
mod outputs;
mod read;
mod read_errors;
mod refill;
mod repair;
mod replies;
mod retention;
mod routes;
mod running_operations;
mod shortage;
mod skipped;
mod state;
mod status;
mod survey;
mod sync;
#[cfg(test)]
mod tests;
mod verification;
mod version;

use std::collections::HashSet;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Result};
use qmix_client::buckets::ExitGroup;
use qmix_crypto::IdentitySecret;
use qmix_protocol::blob::Blob;
use qmix_protocol::certificate::BatchCertificate;
use qmix_protocol::committee::{Committee, Signer};
use qmix_protocol::directory::Directory;
use qmix_protocol::{BatchNumber, MemberIndex, MemberSet};
use tokio::sync::{Semaphore, watch};

pub use archive::ArchiveConfig;
pub use routes::build_router;
pub use status::{BucketStatus, LaggingMailbox};

use crate::runtime::thread_pool::ThreadPool;
use crate::storage::Volume;
use acknowledgements::AcknowledgementTable;
use archive::Archive;
use backlog::Backlog;
use feeds::FrameCache;
use floor_history::FloorHistory;
use outputs::{OutputDirectory, OutputFile};
use replies::Replies;
use retention::RetainedFiles;
use running_operations::RunningOperations;
use shortage::ShortageMarker;
use state::State;

const READ_THREAD_COUNT: usize = 8;
const ACKNOWLEDGEMENT_THREAD_COUNT: usize = 2;
const BACKGROUND_THREAD_COUNT: usize = 4;
const READ_SLOT_COUNT: usize = 16;
/// A task that waits for a change of the state looks this many times per maintenance interval.
const STATE_POLL_COUNT: u32 = 10;

/// Periods and sizes of the background work.
#[derive(Clone, Copy, Debug)]
struct Limits {
    /// Period of deletion, archiving and the exchange with each peer.
    maintenance_interval: Duration,
    /// A missing batch is fetched once it is one to two of these periods old. Until then it may
    /// still arrive, or be acknowledged.
    refill_interval: Duration,
    archive_probe_interval: Duration,
    /// Period of the comparison of the archive's objects with their index.
    archive_scan_interval: Duration,
    /// The pause between two rounds of reading stored pages.
    verification_interval: Duration,
    /// The time for each tier in such a round. The round after a start has no limit.
    verification_duration: Duration,
    /// An output file expires at this age, or earlier if the files exceed `max_output_bytes`.
    max_output_age: Duration,
    max_output_bytes: u64,
    /// An operation of the backlog, or a read of a file, that lasts this long raises an alarm.
    backlog_timeout: Duration,
    /// Acknowledged data is kept for at most this long.
    retention: Duration,
    /// Retained files take at most half of the space beyond this. It is twice the free space below
    /// which a relay causes refusals.
    reserved_bytes: u64,
}

impl Limits {
    /// A fault that lasts this long counts as permanent.
    fn get_fault_timeout(&self) -> Duration {
        self.refill_interval * 3
    }
}

const LIMITS: Limits = Limits {
    maintenance_interval: Duration::from_secs(2),
    refill_interval: Duration::from_secs(10),
    archive_probe_interval: Duration::from_secs(60),
    archive_scan_interval: Duration::from_secs(3600),
    verification_interval: Duration::from_secs(60),
    verification_duration: Duration::from_secs(2),
    max_output_age: Duration::from_secs(30),
    max_output_bytes: 3 << 29,
    backlog_timeout: Duration::from_secs(30),
    retention: Duration::from_secs(7 * 24 * 3600),
    reserved_bytes: 4 << 30,
};

pub struct StoreConfig {
    pub path: PathBuf,
    /// The directory that the relay's stores share.
    pub data_directory: PathBuf,
    /// The group that certifies the batches.
    pub committee: Arc<Committee>,
    pub member: MemberIndex,
    /// Signs reply files.
    pub secret: Arc<IdentitySecret>,
    pub archive: Option<ArchiveConfig>,
    pub retention_hours: Option<u32>,
    pub directory: watch::Receiver<Arc<Directory>>,
    pub volume: Arc<dyn Volume>,
}

/// The buckets of one cascade at one exit member.
pub struct BucketStore {
    group: Arc<ExitGroup>,
    peers: MemberSet,
    directory: watch::Receiver<Arc<Directory>>,
    volume: Arc<dyn Volume>,
    limits: Limits,
    outputs: OutputDirectory,
    retained_files: RetainedFiles,
    shortage: ShortageMarker,
    floor_history: FloorHistory,
    backlog: Backlog,
    archive: Option<Archive>,
    replies: Replies,
    frame_cache: FrameCache,
    /// The reads of output, retained and reply files.
    file_reads: Arc<RunningOperations>,
    state: Mutex<State>,
    acknowledgements: Mutex<AcknowledgementTable>,
    latest_certificate: watch::Sender<Option<Arc<BatchCertificate>>>,
    /// A read waits for a batch above this one, and is answered at once otherwise.
    served_batch: watch::Sender<BatchNumber>,
    /// The cache of [`Self::verify_signature`].
    verified_certificates: parking_lot::Mutex<HashSet<u64>>,
    cache_salt: u128,
    /// Separate pools, so that no kind of work waits in the queue of another.
    read_threads: ThreadPool,
    acknowledgement_threads: ThreadPool,
    background_threads: ThreadPool,
    /// The permits of each [`read::ReadSlot`]. Separate, so that a slow archive delays no local read.
    local_read_slots: Arc<Semaphore>,
    archive_read_slots: Arc<Semaphore>,
}

impl BucketStore {
    /// Opens or creates the store in the directory `config.path`. Blocks.
    pub fn open(config: StoreConfig) -> Result<Arc<Self>> {
        let retention = config.retention_hours.map(|hours| Duration::from_secs(3600) * hours);
        let limits = Limits { retention: retention.unwrap_or(LIMITS.retention), ..LIMITS };
        let context = format!("cannot open the bucket store {}", config.path.display());
        Self::open_with_limits(config, limits).context(context)
    }

    fn open_with_limits(
        StoreConfig {
            path,
            data_directory,
            committee,
            member,
            secret,
            archive,
            directory,
            volume,
            ..
        }: StoreConfig,
        limits: Limits,
    ) -> Result<Arc<Self>> {
        let (path, backlog) = network::open_own_backlog(&path, &committee)?;
        let first_directory = directory.borrow().clone();
        // Release 0.3 recorded no index, so a former member's is that in the removed cascade.
        let removed =
            first_directory.removed_cascades.iter().find(|item| item.id == committee.cascade);
        let identity = secret.get_public();
        let former_index = removed
            .and_then(|removed| removed.exit_identities.iter().position(|item| *item == identity));
        let first_index = former_index.map_or(member, |index| MemberIndex(index as u8));
        let archive = archive
            .map(|archive| Archive::open(&archive, &data_directory, &path, &committee, first_index))
            .transpose()?;
        let group = first_directory.get_bucket_group(committee.cascade);
        let relays = group.context("the directory does not list the store's cascade")?.relays;
        let outputs = OutputDirectory::open(&path.join("outputs"))?;
        // After a read error, it is also unknown whether the floors are this network's.
        let snapshot = backlog.load_snapshot();
        let is_snapshot_pending = backlog.get_last_read_error_time().is_some();
        let mut snapshot = if is_snapshot_pending { Default::default() } else { snapshot? };
        snapshot.acknowledgements.retain(|item| item.verify(committee.network, committee.cascade));
        let acknowledgements =
            AcknowledgementTable::new(&directory.borrow(), snapshot.acknowledgements);
        let signer = Signer { committee: committee.clone(), index: member, secret };
        let file_reads = Arc::<RunningOperations>::default();
        let store = Self {
            group: Arc::new(ExitGroup::new(committee.clone(), relays, None)),
            peers: committee.members().difference(MemberSet::of(member)),
            directory,
            volume,
            limits,
            outputs,
            retained_files: RetainedFiles::open(&path.join("retained"), file_reads.clone())?,
            file_reads,
            shortage: ShortageMarker::load(path.join("space-shortage")),
            floor_history: FloorHistory::load(path.join("floor-history")),
            backlog,
            archive,
            replies: Replies::new(path.join("replies"), signer)?,
            frame_cache: FrameCache::new(member),
            state: Mutex::new(State { is_snapshot_pending, ..State::new(snapshot.floors.clone()) }),
            acknowledgements: Mutex::new(acknowledgements),
            latest_certificate: watch::Sender::default(),
            read_threads: ThreadPool::new("bucket-read", READ_THREAD_COUNT)?,
            acknowledgement_threads: ThreadPool::new("bucket-ack", ACKNOWLEDGEMENT_THREAD_COUNT)?,
            background_threads: ThreadPool::new("bucket-store", BACKGROUND_THREAD_COUNT)?,
            local_read_slots: Semaphore::new(READ_SLOT_COUNT).into(),
            archive_read_slots: Semaphore::new(READ_SLOT_COUNT).into(),
            served_batch: watch::Sender::default(),
            verified_certificates: Default::default(),
            cache_salt: rand::random(),
        };
        store.outputs.load_files(|output| store.insert_output(output))?;
        for path in store.outputs.list_unreadable_paths() {
            tracing::warn!("cannot read {}; fetching its batch from other members", path.display());
        }
        store.insert_saved_certificates(snapshot.certificates);
        if store.restore_settled_floors(snapshot.settled_floors, snapshot.floors).is_err() {
            store.lock_state().is_snapshot_pending = true;
        }
        Ok(Arc::new(store))
    }

    fn insert_saved_certificates(&self, certificates: Vec<BatchCertificate>) {
        for certificate in certificates {
            if self.group.committee.verify_certificate(&certificate).is_some() {
                self.insert_certificate(certificate);
            }
        }
        // The floors cover a latest certificate that is damaged.
        let stored_batch = self.group.get_latest_batch().max(self.lock_state().floors.unlisted);
        self.raise_served_batch(stored_batch);
        self.lock_state().require_batch(self.group.get_latest_batch());
    }

    /// Makes `output` durable. Blocks.
    pub fn store_output(&self, batch: BatchNumber, output: &Blob) -> Result<()> {
        self.volume.check_writable()?;
        self.outputs.write_file(batch, output, |file| self.insert_output(file))?;
        let mut state = self.lock_state();
        if let Some(previous) = batch.previous().filter(|&batch| batch > state.last_output_batch) {
            // The member has skipped a batch.
            state.require_batch(previous);
        }
        state.last_output_batch = state.last_output_batch.max(batch);
        Ok(())
    }

    /// Serves the batch of the verified `certificate` as soon as its output is stored. The
    /// certificate becomes durable within the maintenance interval.
    pub fn publish_output(&self, certificate: &BatchCertificate) -> Result<()> {
        self.insert_certificate(certificate.clone());
        Ok(())
    }

    /// Deletes, archives and refills in the background. Never returns.
    pub async fn run(self: Arc<Self>) {
        let sync_loops = self.peers.iter().map(|peer| self.run_sync_loop(peer));
        tokio::join!(
            self.run_maintenance_loop(),
            self.run_retention_loop(),
            self.run_floor_history_loop(),
            self.run_group_expiry_loop(),
            self.run_archive_loop(),
            self.run_archive_probe_loop(),
            self.run_archive_scan_loop(),
            self.run_refill_loop(),
            self.run_repair_loop(),
            self.run_read_error_loop(),
            self.run_verification_loop(),
            self.run_reply_loops(),
            futures_util::future::join_all(sync_loops),
        );
    }

    fn insert_output(&self, output: OutputFile) {
        let batch = output.batch;
        if self.lock_state().update_recent(batch, |recent| recent.output = Some(Arc::new(output))) {
            self.raise_served_batch(batch);
        }
    }

    fn insert_certificate(&self, certificate: BatchCertificate) {
        let batch = certificate.statement.position.number;
        let certificate = Arc::new(certificate);
        let copy = certificate.clone();
        if self.lock_state().update_recent(batch, |recent| recent.certificate = Some(copy)) {
            self.raise_served_batch(batch);
        }
        self.group.record_certified_batch(batch);
        self.latest_certificate.send_if_modified(|latest| {
            let is_newer = latest.as_ref().is_none_or(|old| old.statement.position.number < batch);
            if is_newer {
                *latest = Some(certificate);
            }
            is_newer
        });
    }

    fn raise_served_batch(&self, batch: BatchNumber) {
        self.served_batch
            .send_if_modified(|served| std::mem::replace(served, batch.max(*served)) < batch);
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no code panics under the lock")
    }

    async fn wait_for_state(&self, condition: impl Fn(&State) -> bool) {
        while !condition(&self.lock_state()) {
            tokio::time::sleep(self.limits.maintenance_interval / STATE_POLL_COUNT).await;
        }
    }

    fn lock_acknowledgements(&self) -> MutexGuard<'_, AcknowledgementTable> {
        self.acknowledgements.lock().expect("no code panics under the lock")
    }

    /// Runs `operation` on a background thread.
    async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        operation: impl FnOnce(&Self) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.run_in_pool(&self.background_threads, operation).await
    }

    async fn run_in_pool<T: Send + 'static>(
        self: &Arc<Self>,
        pool: &ThreadPool,
        operation: impl FnOnce(&Self) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let store = self.clone();
        pool.run_operation(move || operation(&store)).await
    }

    /// Sets or clears the alarm of a background `task`, and logs a new one.
    fn record_outcome(&self, task: &'static str, outcome: Result<()>) {
        let alarms = &mut self.lock_state().alarms;
        match outcome {
            Ok(()) => drop(alarms.remove(task)),
            Err(error) => {
                let message = format!("{task} failed: {error:#}");
                if alarms.insert(task, message.clone()).is_none() {
                    tracing::warn!("cascade {}: {message}", self.group.committee.cascade);
                }
            }
        }
    }
}
