//! How far the inbox has received each cascade, for each of its keys.
//!
//! A cursor that is too high would skip and acknowledge tips, so each row has a checksum. A damaged
//! row counts as missing, and the follower then downloads all that the relays still have.

use std::collections::BTreeMap;

use qmix_crypto::hash_value;
use qmix_protocol::{BatchNumber, CascadeId};
use rusqlite::{Connection, Row, params};

use super::Inbox;
use crate::newsroom::NewsroomError;
use crate::newsroom::position::{BucketPosition, PageRange};

pub(in crate::newsroom) type Cursors = BTreeMap<CascadeId, BucketPosition>;

impl Inbox {
    /// Returns the batch up to which the inbox has every tip from `cascade` for its first key.
    pub fn get_cursor(&self, cascade: CascadeId) -> Result<BatchNumber, NewsroomError> {
        Ok(self.run(|connection| self.read_cursor(connection, cascade))?.completed_batch)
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
        Ok(())
    }

    pub(in crate::newsroom) fn list_cursors(&self) -> Result<Cursors, NewsroomError> {
        let rows = self.run(|connection| self.read_cursor_rows(connection))?;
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

    /// Makes the next follower download every batch that the relays still have.
    pub(in crate::newsroom) fn reset_cursors(&self) -> Result<(), NewsroomError> {
        let sql = "DELETE FROM cursors WHERE key_id = ?1";
        self.run_transaction(|transaction| transaction.execute(sql, [self.key_id]).map(drop))
    }

    pub(super) fn advance_cursor(
        &self,
        transaction: &Connection,
        range: PageRange,
    ) -> rusqlite::Result<()> {
        let cursor = range.advance_cursor(self.read_cursor(transaction, range.cascade)?);
        let (batch, checksum) = (cursor.completed_batch.0, compute_checksum(range.cascade, cursor));
        let values = params![self.key_id, range.cascade.0, batch, cursor.page_count, checksum];
        let sql = "REPLACE INTO cursors VALUES (?1, ?2, ?3, ?4, ?5)";
        transaction.prepare_cached(sql)?.execute(values).map(drop)
    }

    fn read_cursor(
        &self,
        connection: &Connection,
        cascade: CascadeId,
    ) -> rusqlite::Result<BucketPosition> {
        let mut rows = self.read_cursor_rows(connection)?.into_iter().flatten();
        Ok(rows.find(|row| row.0 == cascade).map(|row| row.1).unwrap_or_default())
    }

    /// Returns `None` for each damaged row.
    fn read_cursor_rows(
        &self,
        connection: &Connection,
    ) -> rusqlite::Result<Vec<Option<(CascadeId, BucketPosition)>>> {
        let parse_row = |row: &Row| {
            let (cascade, batch, page_count, checksum): (_, _, _, [u8; 32]) =
                row.try_into().ok()?;
            let cascade = CascadeId(cascade);
            let cursor = BucketPosition { completed_batch: BatchNumber(batch), page_count };
            (compute_checksum(cascade, cursor) == checksum).then_some((cascade, cursor))
        };
        let sql = "SELECT cascade, batch, page_count, checksum FROM cursors WHERE key_id = ?1";
        connection
            .prepare_cached(sql)?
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
