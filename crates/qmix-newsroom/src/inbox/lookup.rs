//! Finds the rows of `tips` that damage hides from a query.
//!
//! An unreadable row or page ends a query, and a false row id or cell count misleads SQLite's binary
//! search for the other rows of its page. The index `tips_by_read_state` still lists them all.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use rusqlite::{Connection, OptionalExtension, Row};

use super::recovery::skip_unreadable_row;
use super::tips::read_sequence;

/// Returns the sequences in `range` that the index has, or `None` if it is unreadable.
pub(super) fn list_indexed_sequences(
    connection: &Connection,
    range: RangeInclusive<u64>,
) -> rusqlite::Result<Option<BTreeSet<u64>>> {
    let sql = "SELECT sequence FROM tips INDEXED BY tips_by_read_state
               WHERE is_read IN (0, 1) AND sequence BETWEEN ?1 AND ?2";
    let bounds = [*range.start(), *range.end()].map(|bound| bound.min(i64::MAX as u64));
    let mut select = connection.prepare_cached(sql)?;
    let rows =
        select.query_map(bounds, |row| Ok(row.get(0).ok().filter(|item| range.contains(item))))?;
    skip_unreadable_row(rows.filter_map(Result::transpose).collect())
}

/// Returns whether `sequence` is a number that the inbox has assigned, and not a damaged row id.
pub(super) fn is_indexed(connection: &Connection, sequence: u64) -> rusqlite::Result<bool> {
    Ok(list_indexed_sequences(connection, sequence..=sequence)?
        .is_some_and(|found| !found.is_empty()))
}

/// Returns the sequences in `range` that a query has not `found`, in ascending order. `outcome` is how
/// that query ended. Its error is returned if the index cannot make up for it.
pub(super) fn list_omitted_sequences(
    connection: &Connection,
    range: RangeInclusive<u64>,
    found: impl Iterator<Item = u64>,
    outcome: rusqlite::Result<()>,
) -> rusqlite::Result<BTreeSet<u64>> {
    let Some(indexed) = list_indexed_sequences(connection, range)? else {
        return outcome.map(|()| BTreeSet::new());
    };
    skip_unreadable_row(outcome).map(|_| &indexed - &found.collect())
}

/// Returns the highest sequence below `before` that the table or the index has. Fails only if
/// neither is readable.
pub(super) fn find_previous_sequence(
    connection: &Connection,
    before: u64,
) -> rusqlite::Result<Option<u64>> {
    let select = |source: &str| {
        let sql = format!(
            "SELECT sequence FROM tips {source} sequence < ?1 ORDER BY sequence DESC LIMIT 1"
        );
        connection
            .prepare_cached(&sql)?
            .query_row([before], |row| read_sequence(row, ..before))
            .optional()
    };
    let from_table = select("NOT INDEXED WHERE");
    let from_index = [0, 1].into_iter().try_fold(None, |highest, is_read| {
        select(&format!("INDEXED BY tips_by_read_state WHERE is_read = {is_read} AND"))
            .map(|sequence| sequence.max(highest))
    });
    match skip_unreadable_row(from_index)? {
        Some(sequence) => Ok(skip_unreadable_row(from_table)?.flatten().max(sequence)),
        None => from_table,
    }
}

/// Calls `read_row` with `columns` of the tip `sequence`, if it exists.
pub(super) fn find_row<T>(
    connection: &Connection,
    columns: &str,
    sequence: u64,
    read_row: impl Fn(&Row) -> rusqlite::Result<T>,
) -> rusqlite::Result<Option<T>> {
    let select = |key: &str| {
        let sql = format!("SELECT {columns} FROM tips NOT INDEXED WHERE {key} = ?1");
        connection.prepare_cached(&sql)?.query_row([sequence], &read_row).optional()
    };
    match select("sequence")? {
        // The sign makes SQLite read the whole table.
        None if is_indexed(connection, sequence)? => select("+sequence"),
        row => Ok(row),
    }
}
