//! Damage that the hashes of single rows do not reveal, and the changes that a restored copy needs.

use std::ops::Range;

use rusqlite::{Connection, ErrorCode};

use super::missing_entries::request_entries;
use super::print_cursor::{UNKNOWN_REPEAT_END, mark_repeats_through};
use super::replies::mark_pending_replies_as_posting;
use super::schema::migrate_database;
use super::{Inbox, Notice};
use crate::newsroom::NewsroomError;
use crate::newsroom::passphrase::Cipher;

/// A restore skips a random one of these multiples of [`NUMBER_STEP`], so that two restores of one
/// backup use different numbers too.
const SKIPPED_STEP_COUNTS: Range<u64> = 1_000..100_000;
const NUMBER_STEP: u64 = 1_000_000;

impl Inbox {
    /// Fails if damage has removed or renumbered a tip whose sequence is above `after`.
    pub fn verify_tip_count(&self, after: u64) -> Result<(), NewsroomError> {
        match self.run(|connection| count_lost_tips(connection, after))? {
            // The row still exists, and a backup gives it a valid sequence.
            0 if self.run(|connection| has_renumbered_tip(connection, after))? => {
                Err(NewsroomError::LostTips { path: self.path.to_path_buf(), tip_count: 1 })
            }
            0 => Ok(()),
            tip_count => {
                self.request_tips(&self.run(|connection| list_lost_tips(connection))?);
                Err(NewsroomError::LostTips { path: self.path.to_path_buf(), tip_count })
            }
        }
    }
}

/// An index is on other pages than its table, so it still lists a row that the table has lost.
fn count_lost_tips(connection: &Connection, after: u64) -> rusqlite::Result<u64> {
    let sql = "SELECT max(0,
        (SELECT count(*) FROM tips INDEXED BY tips_by_read_state WHERE +sequence > ?1)
        - (SELECT count(*) FROM tips NOT INDEXED WHERE sequence > ?1))";
    connection.query_row(sql, [after], |row| row.get(0))
}

/// The modulus is a prime, so no flipped bit cancels out, and it keeps the sums from overflowing.
fn has_renumbered_tip(connection: &Connection, after: u64) -> rusqlite::Result<bool> {
    let sql = "SELECT
        (SELECT sum(sequence % 1000003) FROM tips INDEXED BY tips_by_read_state WHERE +sequence > ?1)
        IS NOT (SELECT sum(sequence % 1000003) FROM tips NOT INDEXED WHERE sequence > ?1)";
    connection.query_row(sql, [after], |row| row.get(0))
}

fn list_lost_tips(connection: &Connection) -> rusqlite::Result<Vec<u64>> {
    let sql = "SELECT +sequence FROM tips INDEXED BY tips_by_read_state WHERE +sequence > 0
               EXCEPT SELECT +sequence FROM tips NOT INDEXED";
    connection.prepare(sql)?.query_map([], |row| row.get(0))?.collect()
}

/// Returns `None` instead of the error with which SQLite ends a statement at a damaged row header.
pub(super) fn skip_unreadable_row<T>(result: rusqlite::Result<T>) -> rusqlite::Result<Option<T>> {
    match result {
        Err(error) if error.sqlite_error_code() == Some(ErrorCode::DatabaseCorrupt) => Ok(None),
        result => result.map(Some),
    }
}

/// A query of the ids alone reads no row header.
fn list_unreadable_tips(copy: &Connection) -> rusqlite::Result<Vec<u64>> {
    let mut select_row = copy.prepare("SELECT * FROM tips WHERE sequence = ?1")?;
    let mut sequences = Vec::new();
    for sequence in
        copy.prepare("SELECT sequence FROM tips NOT INDEXED")?.query_map([], |row| row.get(0))?
    {
        let sequence = sequence?;
        if skip_unreadable_row(select_row.exists([sequence]))?.is_none() {
            sequences.push(sequence);
        }
    }
    Ok(sequences)
}

/// Returns the first finding of SQLite's integrity check.
fn find_damage(connection: &Connection) -> rusqlite::Result<Option<String>> {
    let result: String =
        connection.pragma_query_value(None, "integrity_check", |row| row.get(0))?;
    Ok((result != "ok").then_some(result))
}

/// Converts a `copy` of an inbox to the current format, and rebuilds it from its rows if it is
/// damaged. Returns a description of that damage. Fails if damage remains.
pub(in crate::newsroom) fn repair_copy(
    copy: &Connection,
    cipher: Option<&Cipher>,
) -> rusqlite::Result<Option<String>> {
    let Some(damage) = find_damage(copy)? else {
        return migrate_database(copy, cipher).map(|()| None);
    };
    // The count fails if the index itself is unreadable.
    let mut tip_count = count_lost_tips(copy, 0).unwrap_or(0);
    let mut lost_sequences = if tip_count > 0 { list_lost_tips(copy)? } else { Vec::new() };
    // The first rebuild replaces damaged pages, on which the second could fail.
    copy.execute_batch("PRAGMA temp_store = MEMORY; VACUUM").ok();
    let unreadable_sequences = list_unreadable_tips(copy).unwrap_or_default();
    if !unreadable_sequences.is_empty()
        || copy.execute_batch("REINDEX; VACUUM").is_err()
        || find_damage(copy)?.is_some()
    {
        tip_count += rebuild_tables(copy, &unreadable_sequences)?;
        lost_sequences.extend(unreadable_sequences);
    }
    if let Some(damage) = find_damage(copy)? {
        let code = rusqlite::ffi::Error::new(rusqlite::ffi::SQLITE_CORRUPT);
        return Err(rusqlite::Error::SqliteFailure(code, Some(format!("it is damaged: {damage}"))));
    }
    migrate_database(copy, cipher)?;
    request_entries(copy, &lost_sequences)?;
    if tip_count > 0 {
        Notice::LostTips { tip_count }.insert_row(copy)?;
    }
    Ok(Some(damage))
}

/// `VACUUM` keeps the order of the rows, even if a damaged key violates it. This inserts them one by
/// one, and returns the number of tips that are unreadable or no longer fit their table.
fn rebuild_tables(copy: &Connection, unreadable_sequences: &[u64]) -> rusqlite::Result<u64> {
    let count_tips =
        || copy.query_row("SELECT count(*) FROM tips NOT INDEXED", [], |row| row.get::<_, u64>(0));
    let original_count = count_tips()?;
    // The original inbox continues to assign the next numbers.
    skip_numbers(copy)?;
    let sql = "SELECT name FROM sqlite_schema WHERE type = 'table' AND name != 'sqlite_sequence'";
    let tables: Vec<String> =
        copy.prepare(sql)?.query_map([], |row| row.get(0))?.collect::<Result<_, _>>()?;
    let sequences = Vec::from_iter(unreadable_sequences.iter().map(u64::to_string));
    let tip_condition = format!("sequence NOT IN ({})", sequences.join(","));
    for table in &tables {
        rebuild_table(copy, table, if table == "tips" { &tip_condition } else { "true" })?;
    }
    copy.execute_batch("VACUUM")?;
    Ok(original_count.saturating_sub(count_tips()?))
}

/// Either of two rows whose ids are out of order may be the damaged one. Both get new ids, so that
/// no printed number names another tip. The table keeps the rows that meet the SQL `condition`.
fn rebuild_table(copy: &Connection, name: &str, condition: &str) -> rusqlite::Result<()> {
    let quote = |name: &str| format!("\"{}\"", name.replace('"', "\"\""));
    let sql = "SELECT group_concat(sql, ';' ORDER BY type != 'table'),
                      (SELECT name FROM pragma_table_info(?1) WHERE cid = 0),
                      (SELECT max(seq) FROM sqlite_sequence WHERE name = ?1)
               FROM sqlite_schema WHERE tbl_name = ?1";
    let (definitions, first_column, last_id): (String, String, Option<i64>) =
        copy.query_row(sql, [name], |row| row.try_into())?;
    let (table, id) = (quote(name), quote(&first_column));
    copy.execute_batch(&format!(
        "CREATE TABLE old_rows AS SELECT * FROM {table} NOT INDEXED WHERE {condition};
         DROP TABLE {table}; {definitions}"
    ))?;
    if let Some(last_id) = last_id {
        copy.execute("INSERT INTO sqlite_sequence VALUES (?1, ?2)", (name, last_id))?;
        copy.execute_batch(&format!(
            "UPDATE old_rows SET {id} = NULL WHERE rowid IN (SELECT position FROM (
                 SELECT rowid AS position,
                        {id} <= lag({id}) OVER stored OR {id} >= lead({id}) OVER stored AS is_misplaced
                 FROM old_rows WINDOW stored AS (ORDER BY rowid)
             ) WHERE is_misplaced)"
        ))?;
    }
    copy.execute_batch(&format!(
        "INSERT OR IGNORE INTO {table} SELECT * FROM old_rows WHERE true; DROP TABLE old_rows"
    ))
}

/// Accounts for what the original inbox has done since its backup: it has given the next numbers to
/// tips, threads and replies, and may have printed further tips and posted the pending replies.
pub(in crate::newsroom) fn mark_as_restored(copy: &Connection) -> rusqlite::Result<()> {
    skip_numbers(copy)?;
    mark_repeats_through(copy, UNKNOWN_REPEAT_END)?;
    mark_pending_replies_as_posting(copy)
}

/// Makes the numbers that a lost inbox has printed unknown, so that none names another tip.
fn skip_numbers(connection: &Connection) -> rusqlite::Result<()> {
    let skipped_count = rand::random_range(SKIPPED_STEP_COUNTS) * NUMBER_STEP;
    for table in ["tips", "threads", "replies"] {
        let sql = "INSERT INTO sqlite_sequence SELECT ?1, 0
                   WHERE ?1 NOT IN (SELECT name FROM sqlite_sequence)";
        connection.execute(sql, [table])?;
        let sql = "UPDATE sqlite_sequence SET seq = seq - seq % ?2 + ?3 WHERE name = ?1";
        connection.execute(sql, (table, NUMBER_STEP, skipped_count))?;
    }
    Ok(())
}
