//! How far the inbox has received each cascade, for each of its keys.
//!
//! A cursor that is too high would skip and acknowledge tips, so each row has a checksum. A damaged
//! row counts as missing, and the follower then downloads all that the relays still have.
//!
//! A rescan downloads the batches before a cursor again, for tips that the inbox has skipped or lost.
//! It has a cursor of its own until it reaches the other one, or where that was at the follower's start.

use std::collections::BTreeMap;

use qmix_crypto::hash_value;
use qmix_protocol::{BatchNumber, CascadeId};
use rusqlite::{Connection, Row, params};

use super::Inbox;
use crate::NewsroomError;
use crate::position::{BucketPosition, PageRange};

pub(crate) type Cursors = BTreeMap<CascadeId, BucketPosition>;

const MAIN_TABLE: &str = "cursors";
const RESCAN_TABLE: &str = "rescan_cursors";

/// Makes the next followers download every batch that the relays still have. Unlike after
/// [`Inbox::reset_cursors`], a batch that they have deleted is no gap.
pub(super) fn start_rescan(transaction: &Connection) -> rusqlite::Result<()> {
    let rows: Vec<Option<(i64, u32)>> = (transaction
        .prepare("SELECT key_id, cascade FROM cursors")?)
    .query_map([], |row| Ok(row.try_into().ok()))?
    .collect::<Result<_, _>>()?;
    for (key_id, cascade) in rows.into_iter().flatten() {
        let cursor = BucketPosition::default();
        write_cursor(transaction, RESCAN_TABLE, key_id, CascadeId(cascade), cursor)?;
    }
    Ok(())
}

fn write_cursor(
    transaction: &Connection,
    table: &'static str,
    key_id: i64,
    cascade: CascadeId,
    cursor: BucketPosition,
) -> rusqlite::Result<()> {
    let (batch, checksum) = (cursor.completed_batch.0, compute_checksum(cascade, cursor));
    let values = params![key_id, cascade.0, batch, cursor.page_count, checksum];
    let sql = format!(
        "INSERT INTO {table} (key_id, cascade, batch, page_count, checksum) VALUES (?1, ?2, ?3, ?4, ?5)
         ON CONFLICT DO UPDATE SET (batch, page_count, checksum) = (?3, ?4, ?5)"
    );
    transaction.prepare_cached(&sql)?.execute(values).map(drop)
}

impl Inbox {
    /// Returns the batch up to which the inbox has every tip from `cascade` for its first key.
    pub fn get_cursor(&self, cascade: CascadeId) -> Result<BatchNumber, NewsroomError> {
        let cursor = self.run(|connection| self.read_cursor(connection, MAIN_TABLE, cascade))?;
        Ok(cursor.unwrap_or_default().completed_batch)
    }

    /// Like [`Inbox::get_cursor`], but during a rescan it returns how far that has got.
    pub(crate) fn get_download_cursor(
        &self,
        cascade: CascadeId,
    ) -> Result<BatchNumber, NewsroomError> {
        let rescan = self.run(|connection| self.read_cursor(connection, RESCAN_TABLE, cascade))?;
        let batch = self.get_cursor(cascade)?;
        Ok(rescan.map_or(batch, |cursor| batch.min(cursor.completed_batch)))
    }

    /// Call this after draining a spool that had every tip of `cascade` up to `spooled_batch`. It
    /// fails if the inbox has not received them all.
    pub fn verify_cursor(
        &self,
        cascade: CascadeId,
        spooled_batch: BatchNumber,
    ) -> Result<(), NewsroomError> {
        let stored_batch = self.get_cursor(cascade)?;
        if stored_batch < spooled_batch {
            let (path, batch) = (self.path.to_path_buf(), stored_batch.next());
            return Err(NewsroomError::MissingSegment { path, cascade, batch });
        }
        if self.get_download_cursor(cascade)? < spooled_batch {
            return Err(NewsroomError::RescanPending { path: self.path.to_path_buf() });
        }
        Ok(())
    }

    pub(crate) fn list_cursors(&self) -> Result<Cursors, NewsroomError> {
        let rows = self.run(|connection| self.read_cursor_rows(connection, MAIN_TABLE))?;
        let damaged_count = rows.iter().filter(|row| row.is_none()).count();
        if damaged_count > 0 {
            tracing::warn!(
                "the checksum fails for {damaged_count} of the cursors in {}; downloading all that \
                 the relays of those cascades still have",
                self.path.display()
            );
        }
        Ok(rows.into_iter().flatten().collect())
    }

    pub(crate) fn list_rescan_cursors(&self) -> Result<Cursors, NewsroomError> {
        let rows = self.run(|connection| self.read_cursor_rows(connection, RESCAN_TABLE))?;
        Ok(rows.into_iter().flatten().collect())
    }

    /// Makes the next follower download every batch that the relays still have.
    pub(crate) fn reset_cursors(&self) -> Result<(), NewsroomError> {
        let sql = "DELETE FROM cursors WHERE key_id = ?1";
        self.run_transaction(|transaction| transaction.execute(sql, [self.key_id]).map(drop))
    }

    /// Returns whether `range` belongs to a rescan, and the inbox has opened all its entries before.
    pub(super) fn is_repeated_range(
        &self,
        transaction: &Connection,
        range: PageRange,
    ) -> rusqlite::Result<bool> {
        let sql = "SELECT 1 FROM rescan_cursors
                   WHERE key_id = ?1 AND cascade = ?2 AND NOT has_skipped_tips";
        Ok(transaction.prepare_cached(sql)?.exists(params![self.key_id, range.cascade.0])?
            && Some(range.end) <= self.read_cursor(transaction, MAIN_TABLE, range.cascade)?)
    }

    pub(super) fn advance_cursor(
        &self,
        transaction: &Connection,
        range: PageRange,
    ) -> rusqlite::Result<()> {
        let cascade = range.cascade;
        let cursor = self.read_cursor(transaction, MAIN_TABLE, cascade)?;
        let cursor = range.advance_cursor(cursor.unwrap_or_default());
        write_cursor(transaction, MAIN_TABLE, self.key_id, cascade, cursor)?;
        let rescan = self.read_cursor(transaction, RESCAN_TABLE, cascade)?;
        match rescan.map(|rescan| range.advance_cursor(rescan)) {
            None => Ok(()),
            Some(rescan) if rescan < cursor => {
                write_cursor(transaction, RESCAN_TABLE, self.key_id, cascade, rescan)
            }
            Some(_) => self.delete_rescan_cursor(transaction, cascade),
        }
    }

    /// Ends the rescan of `cascade` if it has reached `end`, where the main cursor was at its start.
    pub(crate) fn end_rescan(
        &self,
        cascade: CascadeId,
        end: BucketPosition,
    ) -> Result<(), NewsroomError> {
        self.run_transaction(|transaction| {
            if self.read_cursor(transaction, RESCAN_TABLE, cascade)? >= Some(end) {
                self.delete_rescan_cursor(transaction, cascade)?;
            }
            Ok(())
        })?;
        self.truncate_log();
        Ok(())
    }

    fn delete_rescan_cursor(
        &self,
        transaction: &Connection,
        cascade: CascadeId,
    ) -> rusqlite::Result<()> {
        let sql = "DELETE FROM rescan_cursors WHERE key_id = ?1 AND cascade = ?2";
        transaction.execute(sql, params![self.key_id, cascade.0]).map(drop)
    }

    fn read_cursor(
        &self,
        connection: &Connection,
        table: &'static str,
        cascade: CascadeId,
    ) -> rusqlite::Result<Option<BucketPosition>> {
        let mut rows = self.read_cursor_rows(connection, table)?.into_iter().flatten();
        Ok(rows.find(|row| row.0 == cascade).map(|row| row.1))
    }

    /// Returns `None` for each damaged row.
    fn read_cursor_rows(
        &self,
        connection: &Connection,
        table: &'static str,
    ) -> rusqlite::Result<Vec<Option<(CascadeId, BucketPosition)>>> {
        let parse_row = |row: &Row| {
            let (cascade, batch, page_count, checksum): (_, _, _, [u8; 32]) =
                row.try_into().ok()?;
            let cascade = CascadeId(cascade);
            let cursor = BucketPosition { completed_batch: BatchNumber(batch), page_count };
            (compute_checksum(cascade, cursor) == checksum).then_some((cascade, cursor))
        };
        let sql =
            format!("SELECT cascade, batch, page_count, checksum FROM {table} WHERE key_id = ?1");
        connection
            .prepare_cached(&sql)?
            .query_map([self.key_id], |row| Ok(parse_row(row)))?
            .collect()
    }
}

/// Converts the table of format version 1, which has neither page counts nor checksums.
pub(super) fn migrate_from_version_1(transaction: &Connection) -> rusqlite::Result<()> {
    let rows: Vec<Option<(u32, u64)>> = (transaction
        .prepare("SELECT cascade, batch FROM cursors")?)
    .query_map([], |row| Ok(row.try_into().ok()))?
    .collect::<Result<_, _>>()?;
    transaction.execute_batch(
        "DROP TABLE cursors; CREATE TABLE cursors (cascade, batch, page_count, checksum)",
    )?;
    rows.into_iter().flatten().try_for_each(|(cascade, batch)| {
        let cursor = BucketPosition::after_batch(BatchNumber(batch));
        let values = params![cascade, batch, compute_checksum(CascadeId(cascade), cursor)];
        transaction.execute("INSERT INTO cursors VALUES (?1, ?2, 0, ?3)", values).map(drop)
    })
}

fn compute_checksum(cascade: CascadeId, cursor: BucketPosition) -> [u8; 32] {
    hash_value("qmix/inbox-cursor", &(cascade, cursor)).0
}
