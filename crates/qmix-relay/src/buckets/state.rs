//! The store's state in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};
use qmix_protocol::BatchNumber;
use qmix_protocol::certificate::BatchCertificate;
use qmix_protocol::ids::BucketIndex;
use qmix_protocol::replies::REPLY_BUCKET;

use super::BucketStatus;
use super::expiry_limit::ExpiryLimit;
use super::outputs::OutputFile;
use super::skipped::SkippedRanges;
use super::survey::PeerSurvey;

/// For each bucket, the batch up to which no mailbox needs its entries. A floor never decreases.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Floors {
    /// Indexed by bucket.
    pub listed: Vec<BatchNumber>,
    /// The floor of all higher bucket numbers, and the bound on every floor that acknowledgements
    /// raise: the last batch for which the store's directory lists every possible recipient.
    pub unlisted: BatchNumber,
    /// The floor of the reply bucket, if the cascade carries replies. The reply files restore it.
    #[borsh(skip)]
    pub replies: Option<BatchNumber>,
}

impl Floors {
    pub fn get(&self, bucket: BucketIndex) -> BatchNumber {
        let reply_floor = self.replies.filter(|_| bucket == REPLY_BUCKET);
        self.listed.get(bucket.index()).copied().or(reply_floor).unwrap_or(self.unlisted)
    }

    /// `bucket` must not be the reply bucket.
    pub fn raise_floor(&mut self, bucket: BucketIndex, batch: BatchNumber) {
        self.listed.resize(self.listed.len().max(bucket.index() + 1), self.unlisted);
        self.listed[bucket.index()] = batch.max(self.get(bucket));
    }

    /// Ignores the reply bucket.
    pub fn get_lowest(&self) -> BatchNumber {
        self.listed.iter().copied().fold(self.unlisted, Ord::min)
    }

    pub fn iter(&self) -> impl Iterator<Item = (BucketIndex, BatchNumber)> {
        let reply_floor = self.replies.map(|floor| (REPLY_BUCKET, floor));
        (0..).map(BucketIndex).zip(self.listed.iter().copied()).chain(reply_floor)
    }
}

/// A batch that has not been deleted or moved to the backlog.
#[derive(Clone)]
pub struct RecentBatch {
    pub certificate: Option<Arc<BatchCertificate>>,
    pub output: Option<Arc<OutputFile>>,
    pub first_seen: Instant,
    /// The time of the first failed attempt to retain `output`.
    pub retention_time: Option<SystemTime>,
}

impl RecentBatch {
    /// Returns both parts if they exist and match.
    pub fn get_certified_output(&self) -> Option<(Arc<OutputFile>, Arc<BatchCertificate>)> {
        (self.output.clone().zip(self.certificate.clone())).filter(|(output, certificate)| {
            certificate.statement.bucket_root == Some(output.table.get_root())
        })
    }
}

/// Consecutive batches of one bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BucketRange {
    pub bucket: BucketIndex,
    pub first_batch: BatchNumber,
    pub last_batch: BatchNumber,
}

#[derive(Default)]
pub struct State {
    pub recent: BTreeMap<BatchNumber, RecentBatch>,
    pub floors: Floors,
    /// Up to this batch, every page above its bucket's floor is in some tier.
    pub complete_batch: BatchNumber,
    /// Up to this batch, the acknowledged pages that are worth retaining are in some tier too.
    pub retained_batch: BatchNumber,
    /// The first batch of which acknowledged pages were not refilled for lack of space.
    pub unretained_batch: Option<BatchNumber>,
    pub skipped_ranges: SkippedRanges,
    /// For each bucket, the batch up to which an inbox does not wait for peers that are down. The store
    /// has deleted those pages under an earlier release, or enough peers have answered for them.
    pub settled_floors: Floors,
    /// For each bucket, the floor that f+1 peers had one retention period ago.
    pub expired_floors: BTreeMap<BucketIndex, BatchNumber>,
    /// `None` until enough peers have answered.
    pub expiry_limit: Option<ExpiryLimit>,
    /// The store has asked for the peers' clocks while enough of them were reachable.
    pub has_queried_clocks: bool,
    /// The files that were retained before that, and have the time of this member's clock.
    pub undated_batches: Vec<BatchNumber>,
    /// The store may lack pages up to this batch, which no output of its member will supply.
    pub required_batch: BatchNumber,
    /// The highest batch whose output was stored since the start.
    pub last_output_batch: BatchNumber,
    /// Stored pages that failed their check, and are to be fetched again.
    pub damaged_ranges: BTreeSet<BucketRange>,
    /// Damaged pages that no mailbox needs, and that cannot be fetched again.
    pub abandoned_ranges: BTreeSet<BucketRange>,
    /// The peers from which the store has learned the latest batch and the last certificates.
    pub survey: PeerSurvey,
    /// For directory versions, a batch whose verified certificate names that version.
    pub last_batches: BTreeMap<u64, BatchNumber>,
    /// A repair has lasted long, perhaps because the peers wait for the same pages.
    pub is_repair_late: bool,
    /// The saved state could not be read at the start, and must not be overwritten yet.
    pub is_snapshot_pending: bool,
    /// Whether `status` is set, and the first checks of this disk and of the archive have ended.
    pub is_measured: bool,
    pub is_disk_verified: bool,
    pub is_archive_verified: bool,
    /// The last error of each background task that is failing.
    pub alarms: BTreeMap<&'static str, String>,
    pub status: BucketStatus,
}

impl State {
    pub fn new(floors: Floors) -> Self {
        Self { floors, ..Self::default() }
    }

    pub fn require_batch(&mut self, batch: BatchNumber) {
        self.required_batch = self.required_batch.max(batch);
    }

    pub fn record_unretained_batch(&mut self, batch: BatchNumber) {
        self.unretained_batch = Some(self.unretained_batch.map_or(batch, |first| first.min(batch)));
    }

    /// Returns the batch up to which the store expects no further acknowledged page from its peers.
    pub fn find_refilled_batch(&self, fault_timeout: Duration) -> BatchNumber {
        let settled_batch = self.skipped_ranges.find_settled_batch(fault_timeout);
        settled_batch.map_or(self.retained_batch, |batch| batch.min(self.retained_batch))
    }

    /// Applies `update` to the entry of `batch`, and returns whether the batch can be served.
    pub fn update_recent(
        &mut self,
        batch: BatchNumber,
        update: impl FnOnce(&mut RecentBatch),
    ) -> bool {
        let empty = RecentBatch {
            certificate: None,
            output: None,
            first_seen: Instant::now(),
            retention_time: None,
        };
        let recent = self.recent.entry(batch).or_insert(empty);
        update(recent);
        recent.get_certified_output().is_some()
    }

    /// Returns the first batch from `first_batch` on that has a certified output file.
    pub fn find_certified_batch(&self, first_batch: BatchNumber) -> Option<BatchNumber> {
        let mut batches = self.recent.range(first_batch..);
        batches.find_map(|(&batch, recent)| recent.get_certified_output().map(|_| batch))
    }

    pub fn list_certificates(&self) -> Vec<BatchCertificate> {
        self.recent.values().filter_map(|recent| recent.certificate.as_deref().cloned()).collect()
    }

    pub fn get_certified_output(
        &self,
        batch: BatchNumber,
    ) -> Option<(Arc<OutputFile>, Arc<BatchCertificate>)> {
        self.recent.get(&batch)?.get_certified_output()
    }
}
