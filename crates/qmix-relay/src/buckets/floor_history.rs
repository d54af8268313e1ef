//! When the group had which floors.
//!
//! A refilled page has no age, so it would get a whole new retention period, and members that refill
//! from each other would keep a fetched tip without limit. So a store also expires the pages that f+1
//! peers knew to be acknowledged one retention period ago. One of those is honest.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use futures_util::future::join_all;
use parking_lot::Mutex;
use qmix_client::files::{read_bytes, write_public_file};
use qmix_protocol::BatchNumber;
use qmix_protocol::context::encode;
use qmix_protocol::ids::BucketIndex;
use qmix_protocol::mailbox::MAX_REPLY_BYTES;
use tokio::time::sleep;

use super::BucketStore;

/// A peer with a longer retention gets no answer.
const MAX_AGE: Duration = Duration::from_hours(31 * 24);

/// The floors of the listed buckets in each hour since 1970. Each is a file in `directory`, with the
/// hour as its name. A lost or damaged file only takes one member's vote.
pub struct FloorHistory {
    directory: PathBuf,
    floors_by_hour: Mutex<BTreeMap<u64, Vec<BatchNumber>>>,
}

/// Returns the number of the hour that contains the time `age` ago.
pub fn compute_hour(age: Duration) -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(age).as_secs() / 3600
}

impl FloorHistory {
    /// Blocks.
    pub fn load(directory: PathBuf) -> Self {
        let read_entry = |entry: fs::DirEntry| {
            let hour = entry.file_name().to_str()?.parse().ok()?;
            Some((hour, borsh::from_slice(&read_bytes(&entry.path(), MAX_REPLY_BYTES).ok()?).ok()?))
        };
        let entries = fs::read_dir(&directory).into_iter().flatten().flatten();
        Self { floors_by_hour: Mutex::new(entries.filter_map(read_entry).collect()), directory }
    }

    /// Returns the last floors that are at least `age` old, or an empty list.
    pub fn find_floors(&self, age: Duration) -> Vec<BatchNumber> {
        let history = self.floors_by_hour.lock();
        let last = history.range(..compute_hour(age)).next_back();
        last.map(|(_, floors)| floors.clone()).unwrap_or_default()
    }

    /// Blocks.
    fn record_floors(&self, floors: Vec<BatchNumber>) -> Result<()> {
        let hour = compute_hour(Duration::ZERO);
        let get_path = |hour: u64| self.directory.join(hour.to_string());
        let history = self.floors_by_hour.lock();
        let is_known = history.range(..=hour).next_back().is_some_and(|(_, last)| *last == floors);
        let old_hours = history.range(..compute_hour(MAX_AGE)).rev().skip(1);
        let old_hours = Vec::from_iter(old_hours.map(|(&hour, _)| hour));
        drop(history);
        for hour in old_hours {
            self.floors_by_hour.lock().remove(&hour);
            fs::remove_file(get_path(hour)).ok();
        }
        if !is_known {
            write_public_file(&get_path(hour), &encode(&floors))?;
            self.floors_by_hour.lock().insert(hour, floors);
        }
        Ok(())
    }
}

impl BucketStore {
    /// A failure only delays an expiry, and so raises no alarm.
    pub(super) async fn run_floor_history_loop(self: &Arc<Self>) {
        loop {
            sleep(self.limits.refill_interval).await;
            let record_floors = |store: &Self| {
                store.volume.check_writable()?;
                let floors = store.lock_state().floors.listed.clone();
                store.floor_history.record_floors(floors)
            };
            self.run_blocking(record_floors).await.ok();
        }
    }

    pub(super) async fn run_group_expiry_loop(self: &Arc<Self>) {
        let seconds = self.limits.retention.as_secs();
        if seconds == 0 {
            return;
        }
        loop {
            let queries =
                self.peers.iter().map(|peer| self.query_peer(peer, "past-floors", &seconds));
            let claims: Vec<_> = join_all(queries).await.into_iter().flatten().collect();
            self.run_blocking(move |store| store.expire_claimed_batches(&claims)).await.ok();
            sleep(self.limits.refill_interval).await;
        }
    }

    fn expire_claimed_batches(&self, claims: &[Vec<BatchNumber>]) -> Result<()> {
        let floors = self.lock_state().floors.listed.clone();
        let find_batch = |(bucket, floor): (BucketIndex, BatchNumber)| {
            let mut batches =
                Vec::from_iter(claims.iter().filter_map(|claim| claim.get(bucket.index())));
            batches.sort();
            let &batch = batches.into_iter().nth_back(self.group.committee.fault_count())?;
            Some((bucket, batch.min(floor)))
        };
        for (bucket, batch) in (0..).map(BucketIndex).zip(floors).filter_map(find_batch) {
            let mut state = self.lock_state();
            let floor = state.expired_floors.entry(bucket).or_default();
            *floor = batch.max(*floor);
            drop(state);
            self.backlog.expire_through(bucket, batch)?;
        }
        Ok(())
    }
}
