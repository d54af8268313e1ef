//! Damage that the hashes of single rows do not reveal, and the changes that a restored copy needs.

use std::ops::Range;

use rusqlite::Connection;

use super::replies::mark_pending_replies_as_posting;
use super::schema::migrate_database;
use super::{Inbox, Notice};
use crate::newsroom::NewsroomError;

/// A restore skips a random one of these multiples of [`NUMBER_STEP`], so that two restores of one
/// backup use different numbers too.
const SKIPPED_STEP_COUNTS: Range<u64> = 1_000..100_000;
const NUMBER_STEP: u64 = 1_000_000;

impl Inbox {
    /// Fails if damage has removed a tip whose sequence is above `after`.
    pub fn verify_tip_count(&self, after: u64) -> Result<(), NewsroomError> {
        match self.run(|connection| count_lost_tips(connection, after))? {
            0 => Ok(()),
            tip_count => Err(NewsroomError::LostTips { path: self.path.to_path_buf(), tip_count }),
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

/// Returns the first finding of SQLite's integrity check.
fn find_damage(connection: &Connection) -> rusqlite::Result<Option<String>> {
    let result: String =
        connection.pragma_query_value(None, "integrity_check", |row| row.get(0))?;
    Ok((result != "ok").then_some(result))
}

/// Converts a `copy` of an inbox to the current format, and rebuilds it from its rows if it is
/// damaged. Returns a description of that damage. Fails if damage remains.
pub(in crate::newsroom) fn repair_copy(copy: &Connection) -> rusqlite::Result<Option<String>> {
    let Some(damage) = find_damage(copy)? else { return migrate_database(copy).map(|()| None) };
    // The count fails if the index itself is unreadable.
    let tip_count = count_lost_tips(copy, 0).unwrap_or(0);
    // The first rebuild replaces damaged pages, on which the second could fail.
    copy.execute_batch("PRAGMA temp_store = MEMORY; VACUUM").ok();
    copy.execute_batch("REINDEX; VACUUM")?;
    if let Some(damage) = find_damage(copy)? {
        let code = rusqlite::ffi::Error::new(rusqlite::ffi::SQLITE_CORRUPT);
        return Err(rusqlite::Error::SqliteFailure(code, Some(format!("it is damaged: {damage}"))));
    }
    migrate_database(copy)?;
    if tip_count > 0 {
        Notice::LostTips { tip_count }.insert_row(copy)?;
    }
    Ok(Some(damage))
}

/// Accounts for what the original inbox has done since its backup: it has given the next numbers to
/// tips, threads and replies, and may have posted the pending replies.
pub(in crate::newsroom) fn mark_as_restored(copy: &Connection) -> rusqlite::Result<()> {
    skip_numbers(copy)?;
    mark_pending_replies_as_posting(copy)
}

/// Makes the numbers that a lost inbox has printed unknown, so that none names another tip.
pub(super) fn skip_numbers(connection: &Connection) -> rusqlite::Result<()> {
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
