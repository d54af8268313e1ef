//! When the backlog's records were acknowledged, and their deletion.
//!
//! A row of `releases` covers the records of one bucket that its floor passed within one hour, and
//! has the last time at which it did. The time is 0 once the row has expired. The row then stays
//! until its archived objects are deleted too.

use std::time::SystemTime;

use anyhow::Result;
use qmix_protocol::BatchNumber;
use qmix_protocol::ids::BucketIndex;
use qmix_protocol::replies::REPLY_BUCKET;

use super::Backlog;
use super::database::run_in_steps;
use crate::buckets::state::{BucketRange, Floors};

/// Limit on the pages that one transaction deletes. Reads wait for it, and its journal takes space.
const MAX_DELETION_COUNT: usize = 1024;
const SELECT_EXPIRED_BATCH: &str =
    "SELECT coalesce(max(last_batch), 0) FROM releases WHERE bucket = ?1 AND unix_seconds = 0";

fn get_unix_seconds(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs()
}

impl Backlog {
    /// Records `now` as the time of the records that `floors` have newly passed.
    pub fn release_records(&self, floors: &Floors, now: SystemTime) -> Result<()> {
        self.run_transaction(|connection| {
            let mut insert = connection.prepare_cached(
                "INSERT INTO releases SELECT ?1, ?3 / 3600, max(last_batch), sum(byte_count), ?3
                 FROM records WHERE bucket = ?1 AND last_batch <= ?2 AND last_batch >
                     (SELECT coalesce(max(last_batch), 0) FROM releases WHERE bucket = ?1)
                 GROUP BY bucket
                 ON CONFLICT DO UPDATE SET last_batch = excluded.last_batch, unix_seconds = ?3,
                     byte_count = byte_count + excluded.byte_count",
            )?;
            for (bucket, floor) in floors.iter() {
                insert.execute((bucket.0, floor.0, get_unix_seconds(now)))?;
            }
            Ok(())
        })
    }

    /// Updates the sizes of the releases that cover `range`, to which pages were added.
    pub fn recount_releases(&self, range: BucketRange) -> Result<()> {
        const PREVIOUS_BATCH: &str = "SELECT coalesce(max(last_batch), 0) FROM releases AS earlier
             WHERE bucket = ?1 AND earlier.last_batch < releases.last_batch";
        self.0.run_operation(|connection| {
            let mut update = connection.prepare_cached(&format!(
                "UPDATE releases SET byte_count = (SELECT coalesce(sum(byte_count), 0) FROM records
                     WHERE bucket = ?1 AND last_batch <= releases.last_batch
                     AND last_batch > ({PREVIOUS_BATCH}))
                 WHERE bucket = ?1 AND last_batch >= ?2 AND ({PREVIOUS_BATCH}) < ?3"
            ))?;
            update.execute((range.bucket.0, range.first_batch.0, range.last_batch.0))?;
            Ok(())
        })
    }

    /// Expires the records of `bucket` up to `batch`, which may be a part of a release. Their row has
    /// hour 0, and [`Self::expire_records`] deletes them.
    pub fn expire_through(&self, bucket: BucketIndex, batch: BatchNumber) -> Result<()> {
        let row_count = self.run_transaction(|connection| {
            let mut insert = connection.prepare_cached(&format!(
                "REPLACE INTO releases SELECT ?1, 0, last_batch, 0, 0 FROM records
                 WHERE bucket = ?1 AND last_batch <= ?2 AND last_batch > ({SELECT_EXPIRED_BATCH})
                 ORDER BY last_batch DESC LIMIT 1"
            ))?;
            let row_count = insert.execute((bucket.0, batch.0))?;
            let mut expire = connection.prepare_cached(
                "UPDATE releases SET unix_seconds = 0
                 WHERE bucket = ?1 AND last_batch <= ?2 AND unix_seconds != 0",
            )?;
            Ok(row_count + expire.execute((bucket.0, batch.0))?)
        })?;
        if row_count == 0 {
            return Ok(());
        }
        self.recount_releases(BucketRange {
            bucket,
            first_batch: BatchNumber(0),
            last_batch: batch.next(),
        })
    }

    /// Deletes the local pages up to `floors`. Needs no free space.
    pub fn delete_acknowledged_pages(&self, floors: &Floors) -> Result<()> {
        self.delete_pages(floors, "?2")
    }

    /// `last_batch` is an SQL expression of the bucket (`?1`) and its floor (`?2`).
    fn delete_pages(&self, floors: &Floors, last_batch: &str) -> Result<()> {
        let statement = format!(
            "DELETE FROM records WHERE rowid IN (SELECT rowid FROM records
                 WHERE bucket = ?1 AND is_archived = 0 AND last_batch <= {last_batch} LIMIT ?3)"
        );
        run_in_steps(MAX_DELETION_COUNT, |mut remaining_count| {
            self.run_transaction(|connection| {
                let mut delete = connection.prepare_cached(&statement)?;
                for (bucket, floor) in floors.iter() {
                    remaining_count -= delete.execute((bucket.0, floor.0, remaining_count))?;
                    if remaining_count == 0 {
                        return Ok(true);
                    }
                }
                Ok(false)
            })
        })
    }

    /// Expires what was released up to `horizon` and `last_batch`, and deletes its local pages. SQLite
    /// has no checksums, so `floors` bound the deletion.
    pub fn expire_records(
        &self,
        floors: &Floors,
        horizon: SystemTime,
        last_batch: BatchNumber,
    ) -> Result<()> {
        self.run_transaction(|connection| {
            // A release that follows a younger one is from a clock that was behind.
            let mut expire = connection.prepare_cached(
                "UPDATE releases SET unix_seconds = 0 WHERE unix_seconds BETWEEN 1 AND ?1 AND last_batch <= ?3
                 AND NOT EXISTS (SELECT 1 FROM releases AS earlier WHERE bucket = releases.bucket
                     AND last_batch < releases.last_batch AND unix_seconds BETWEEN ?1 + 1 AND ?2)",
            )?;
            let [horizon, now] = [horizon, SystemTime::now()].map(get_unix_seconds);
            expire.execute([horizon, now, last_batch.0])?;
            // A refilled batch has no file, so its release marks its end.
            let mut raise_evicted = connection.prepare_cached(
                "UPDATE evictions SET last_batch = expired.batch
                 FROM (SELECT max(last_batch) AS batch FROM releases
                       WHERE unix_seconds = 0 AND bucket != ?1) AS expired
                 WHERE last_batch < expired.batch",
            )?;
            Ok(raise_evicted.execute([REPLY_BUCKET.0])?)
        })?;
        self.delete_pages(floors, &format!("min(?2, ({SELECT_EXPIRED_BATCH}))"))?;
        self.run_transaction(|connection| {
            let mut delete_releases = connection.prepare_cached(
                "DELETE FROM releases WHERE unix_seconds = 0 AND NOT EXISTS (SELECT 1 FROM records
                     WHERE bucket = releases.bucket AND last_batch <= releases.last_batch)",
            )?;
            Ok(delete_releases.execute([]).map(drop)?)
        })
    }

    /// Returns the highest batch whose retention has ended, or `None` until this backlog has been
    /// refilled. It is stored twice, since a damaged value would prevent a refill.
    pub fn get_evicted_batch(&self) -> Result<Option<BatchNumber>> {
        self.0.run_operation(|connection| {
            let select = "SELECT min(last_batch) FROM evictions";
            Ok(connection
                .query_row(select, [], |row| row.get::<_, Option<u64>>(0))?
                .map(BatchNumber))
        })
    }

    pub fn save_evicted_batch(&self, batch: BatchNumber) -> Result<()> {
        self.run_transaction(|connection| {
            connection.execute("DELETE FROM evictions", [])?;
            Ok(connection
                .execute("INSERT INTO evictions VALUES (?1), (?1)", [batch.0])
                .map(drop)?)
        })
    }

    /// Sets the evicted batch to 0. Returns false, and changes nothing, before the first refill or while an
    /// expired release remains, which would delete the refilled pages.
    pub fn reset_evicted_batch(&self) -> Result<bool> {
        self.run_transaction(|connection| {
            let update = "UPDATE evictions SET last_batch = 0
                 WHERE NOT EXISTS (SELECT 1 FROM releases WHERE unix_seconds = 0)";
            Ok(connection.execute(update, [])? > 0)
        })
    }

    /// Returns the batch up to which the archived objects of `bucket` have expired.
    pub fn get_expired_batch(&self, bucket: BucketIndex) -> Result<BatchNumber> {
        self.0.run_operation(|connection| {
            let mut select = connection.prepare_cached(SELECT_EXPIRED_BATCH)?;
            Ok(BatchNumber(select.query_row([bucket.0], |row| row.get(0))?))
        })
    }
}
