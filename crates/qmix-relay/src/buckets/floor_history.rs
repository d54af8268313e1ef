//! When the group had which floors.
//!
//! A refilled page has no age, so it would get a whole new retention period, and members that refill
//! from each other would keep a fetched tip without limit. So a store also expires the pages that f+1
//! peers knew to be acknowledged one retention period ago. One of those is honest.

use std::collections::BTreeMap;
use std::fs;
use std::ops::RangeBounds;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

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
/// A clock that is behind the history for this long counts as right.
const CLOCK_ERROR_DURATION: Duration = Duration::from_hours(24);

/// The floors of the listed buckets in each hour since 1970. Each is a file in `directory`, with the
/// hour as its name. A lost or damaged file only takes one member's vote, whereas floors under too early
/// an hour would expire pages early. So the history leaves out what a clock that is behind would record.
pub struct FloorHistory {
    directory: PathBuf,
    floors_by_hour: Mutex<BTreeMap<u64, Vec<BatchNumber>>>,
    clock: Mutex<ClockState>,
}

struct ClockState {
    /// The time of the last record or of the start, by the monotonic clock and as an hour.
    last_reading: (Instant, u64),
    /// Since then, the history has had an hour that is still to come.
    lag_start: Option<Instant>,
}

impl ClockState {
    /// Returns whether the clock was set forward since `last_reading`.
    fn has_jumped(&self) -> bool {
        let (instant, hour) = self.last_reading;
        compute_hour(instant.elapsed()) > hour + 1
    }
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
        let floors_by_hour = Mutex::new(entries.filter_map(read_entry).collect());
        let last_reading = (Instant::now(), compute_hour(Duration::ZERO));
        let clock = Mutex::new(ClockState { last_reading, lag_start: None });
        Self { directory, floors_by_hour, clock }
    }

    /// Returns the last floors that are at least `age` old, or an empty list.
    pub fn find_floors(&self, age: Duration) -> Vec<BatchNumber> {
        self.find_entry(age, 0)
    }

    /// Like [`Self::find_floors`], but the floors must also have one later entry for each hour of `age`. A
    /// clock that changes while the relay is stopped adds no entries, and so cannot make them old.
    pub fn find_expiry_vote(&self, age: Duration) -> Vec<BatchNumber> {
        self.find_entry(age, (age.as_secs() / 3600) as usize)
    }

    fn find_entry(&self, age: Duration, min_later_entry_count: usize) -> Vec<BatchNumber> {
        let end_hour = compute_hour(age);
        if self.clock.lock().has_jumped() {
            return Vec::new();
        }
        let history = self.floors_by_hour.lock();
        let mut entries = history.iter().rev().skip(min_later_entry_count);
        entries
            .find(|&(&hour, _)| hour < end_hour)
            .map(|(_, floors)| floors.clone())
            .unwrap_or_default()
    }

    fn get_path(&self, hour: u64) -> PathBuf {
        self.directory.join(hour.to_string())
    }

    /// Blocks.
    fn remove_hours(&self, hours: impl RangeBounds<u64>) {
        let entries = Vec::from_iter(self.floors_by_hour.lock().extract_if(hours, |_, _| true));
        entries.into_iter().for_each(|(hour, _)| drop(fs::remove_file(self.get_path(hour))));
    }

    /// Removes the entries that a wrong clock has made, and returns the current hour unless the clock is
    /// behind. Blocks.
    fn check_clock(&self) -> Option<u64> {
        let (now, hour) = (Instant::now(), compute_hour(Duration::ZERO));
        let clock = self.clock.lock();
        let (has_jumped, (_, last_hour)) = (clock.has_jumped(), clock.last_reading);
        drop(clock);
        if has_jumped {
            let first_hour = last_hour.saturating_sub(CLOCK_ERROR_DURATION.as_secs() / 3600);
            self.remove_hours(first_hour..=last_hour);
        }
        let is_behind = self.floors_by_hour.lock().range(hour + 1..).next().is_some();
        let mut clock = self.clock.lock();
        let lag_start = is_behind.then(|| clock.lag_start.unwrap_or(now));
        *clock = ClockState { last_reading: (now, hour), lag_start };
        drop(clock);
        if lag_start.is_some_and(|start| now - start < CLOCK_ERROR_DURATION) {
            return None;
        }
        self.remove_hours(hour + 1..);
        Some(hour)
    }

    /// Every hour gets an entry, so that the last one shows a clock that is behind. Blocks.
    pub fn record_floors(&self, floors: Vec<BatchNumber>) -> Result<()> {
        let Some(hour) = self.check_clock() else { return Ok(()) };
        let history = self.floors_by_hour.lock();
        let is_known = history.get(&hour) == Some(&floors);
        let first_hour = history.range(..compute_hour(MAX_AGE)).next_back().map(|(&hour, _)| hour);
        drop(history);
        self.remove_hours(..first_hour.unwrap_or_default());
        if !is_known {
            write_public_file(&self.get_path(hour), &encode(&floors))?;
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
            let are_peers_reachable = self.lock_state().survey.is_complete(self.peers);
            let queries =
                self.peers.iter().map(|peer| self.query_peer(peer, "past-floors", &seconds));
            let claims: Vec<_> = join_all(queries).await.into_iter().flatten().collect();
            self.update_expiry_limit(&claims).await;
            self.lock_state().has_queried_clocks |= are_peers_reachable;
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

#[cfg(test)]
mod tests {
    use super::*;

    const WEEK: Duration = Duration::from_hours(7 * 24);

    fn load_with_entry(hour: u64) -> (tempfile::TempDir, FloorHistory) {
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join(hour.to_string()), encode(&vec![BatchNumber(1)])).unwrap();
        let history = FloorHistory::load(directory.path().into());
        (directory, history)
    }

    #[test]
    fn floors_from_before_a_forward_correction_of_the_clock_do_not_count_as_old() {
        let wrong_hour = compute_hour(WEEK * 2);
        let (directory, history) = load_with_entry(wrong_hour);
        assert_eq!(history.find_floors(WEEK), [BatchNumber(1)]);
        history.clock.lock().last_reading.1 = wrong_hour;
        assert_eq!(history.find_floors(WEEK), []);
        history.record_floors(vec![BatchNumber(1)]).unwrap();
        assert_eq!(FloorHistory::load(directory.path().into()).find_floors(WEEK), []);
    }

    #[test]
    fn entry_of_a_clock_that_was_ahead_pauses_the_history_for_a_day() {
        let (_directory, history) = load_with_entry(u32::MAX.into());
        for expected_batch in [1, 2] {
            history.record_floors(vec![BatchNumber(2)]).unwrap();
            assert!(history.floors_by_hour.lock().values().eq([&[BatchNumber(expected_batch)]]));
            history.clock.lock().lag_start = Some(Instant::now() - CLOCK_ERROR_DURATION);
        }
    }
}
