//! The inbox's table of cursors.
//!
//! A cursor that is too high would skip and acknowledge tips, so each row has a checksum. A damaged
//! row counts as missing, and the follower then downloads all that the relays still have.

use std::collections::BTreeMap;

use qmix_crypto::hash_value;
use qmix_protocol::{BatchNumber, CascadeId};
use rusqlite::{Connection, Row, params};

use super::position::BucketPosition;

pub(super) type Cursors = BTreeMap<CascadeId, BucketPosition>;

pub(super) const SCHEMA: &str = "
    CREATE TABLE cursors (
        cascade INTEGER PRIMARY KEY,
        batch INTEGER NOT NULL,
        page_count INTEGER NOT NULL,
        checksum BLOB NOT NULL
    );";

/// Returns the intact cursors and the number of damaged ones.
pub(super) fn read_cursors(connection: &Connection) -> rusqlite::Result<(Cursors, usize)> {
    let parse_row = |row: &Row| {
        let (cascade, batch, page_count, checksum): (_, _, _, [u8; 32]) = row.try_into().ok()?;
        let cascade = CascadeId(cascade);
        let cursor = BucketPosition { completed_batch: BatchNumber(batch), page_count };
        (compute_checksum(cascade, cursor) == checksum).then_some((cascade, cursor))
    };
    read_rows(connection, "SELECT cascade, batch, page_count, checksum FROM cursors", parse_row)
}

pub(super) fn read_cursor(
    connection: &Connection,
    cascade: CascadeId,
) -> rusqlite::Result<BucketPosition> {
    Ok(read_cursors(connection)?.0.remove(&cascade).unwrap_or_default())
}

pub(super) fn write_cursor(
    connection: &Connection,
    cascade: CascadeId,
    cursor: BucketPosition,
) -> rusqlite::Result<()> {
    let checksum = compute_checksum(cascade, cursor);
    let values = params![cascade.0, cursor.completed_batch.0, cursor.page_count, checksum];
    let mut replace = connection.prepare_cached("REPLACE INTO cursors VALUES (?1, ?2, ?3, ?4)")?;
    replace.execute(values).map(drop)
}

/// Converts the table of format version 1, which has neither page counts nor checksums.
pub(super) fn migrate_from_version_1(connection: &Connection) -> rusqlite::Result<()> {
    let parse_row = |row: &Row| {
        let (cascade, batch) = row.try_into().ok()?;
        Some((CascadeId(cascade), BucketPosition::after_batch(BatchNumber(batch))))
    };
    let (cursors, _) = read_rows(connection, "SELECT cascade, batch FROM cursors", parse_row)?;
    connection.execute_batch("DROP TABLE cursors")?;
    connection.execute_batch(SCHEMA)?;
    cursors.into_iter().try_for_each(|(cascade, cursor)| write_cursor(connection, cascade, cursor))
}

/// Returns the cursors that `parse_row` accepts, and the number of rows that it rejects.
fn read_rows(
    connection: &Connection,
    sql: &str,
    parse_row: impl Fn(&Row) -> Option<(CascadeId, BucketPosition)>,
) -> rusqlite::Result<(Cursors, usize)> {
    let mut query = connection.prepare_cached(sql)?;
    let rows = query.query_map([], |row| Ok(parse_row(row)))?.collect::<Result<Vec<_>, _>>()?;
    let damaged_count = rows.iter().filter(|row| row.is_none()).count();
    Ok((rows.into_iter().flatten().collect(), damaged_count))
}

fn compute_checksum(cascade: CascadeId, cursor: BucketPosition) -> [u8; 32] {
    hash_value("qmix/inbox-cursor", &(cascade, cursor)).0
}
