//! When the backlog's records were acknowledged, and their deletion.
//!
//! A row of `releases` covers the records of one bucket that its floor passed within one hour, and
//! has the last time at which it did. The time is 0 once the row has expired. The row then stays
//! until its archived objects are deleted too.

use std::time::SystemTime;

use anyhow::Result;
use qmix_protocol::BatchNumber;
use qmix_protocol::ids::BucketIndex;

use super::Backlog;
use crate::buckets::state::Floors;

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

    /// Expires what was released up to `horizon`, and deletes its local pages. SQLite has no
    /// checksums, so `floors` bound the deletion.
    pub fn expire_records(&self, floors: &Floors, horizon: SystemTime) -> Result<()> {
        self.run_transaction(|connection| {
            let mut expire = connection.prepare_cached(
                "UPDATE releases SET unix_seconds = 0 WHERE unix_seconds BETWEEN 1 AND ?1",
            )?;
            expire.execute([get_unix_seconds(horizon)])?;
            let mut delete_pages = connection.prepare_cached(&format!(
                "DELETE FROM records WHERE bucket = ?1 AND is_archived = 0
                 AND last_batch <= min(?2, ({SELECT_EXPIRED_BATCH}))"
            ))?;
            for (bucket, floor) in floors.iter() {
                delete_pages.execute((bucket.0, floor.0))?;
            }
            let mut delete_releases = connection.prepare_cached(
                "DELETE FROM releases WHERE unix_seconds = 0 AND NOT EXISTS (SELECT 1 FROM records
                     WHERE bucket = releases.bucket AND last_batch <= releases.last_batch)",
            )?;
            Ok(delete_releases.execute([]).map(drop)?)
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
