//! Damage that the hashes of single rows do not reveal, and the changes that a restored copy needs.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use std::time::Duration;

use qmix_crypto::TipId;
use rusqlite::backup::Backup;
use rusqlite::{Connection, ErrorCode, Row};

use super::encryption::{blind_digest, decode_columns};
use super::listing::END_SEQUENCE;
use super::long_tips::list_incomplete_tips;
use super::lookup::list_indexed_sequences;
use super::missing_entries::{move_entries, request_entries};
use super::print_cursor::{UNKNOWN_REPEAT_END, mark_repeats_through};
use super::replies::mark_pending_replies_as_posting;
use super::reply_keys::restore_threads;
use super::salvage::{Scan, copy_readable_rows};
use super::schema::{migrate_database, read_format};
use super::threads::UNKNOWN_KEY_ID;
use super::tips::{CHUNK_TIP_COUNT, hash_tip};
use super::{INCREMENTAL_VACUUM, Inbox, Notice, set_connection_options};
use crate::NewsroomError;
use crate::passphrase::Cipher;

/// A restore skips a random one of these multiples of [`NUMBER_STEP`], so that two restores of one
/// backup use different numbers too.
const SKIPPED_STEP_COUNTS: Range<u64> = 1_000..100_000;
const NUMBER_STEP: u64 = 1_000_000;
/// Inserts the lost rows that other tables have too, and the one that must exist. A false row is no
/// data key.
const RESTORE_REDUNDANT_ROWS: &str = "
    INSERT OR IGNORE INTO tip_digests SELECT digest FROM tip_entries;
    DELETE FROM data_key WHERE length(CAST(ciphertext AS BLOB)) < 32;
    DELETE FROM data_key_copy WHERE length(CAST(ciphertext AS BLOB)) < 32;
    INSERT INTO data_key SELECT * FROM data_key_copy WHERE NOT EXISTS (SELECT 1 FROM data_key);
    INSERT INTO data_key_copy SELECT * FROM data_key WHERE NOT EXISTS (SELECT 1 FROM data_key_copy);
    INSERT INTO reply_revision SELECT 0 WHERE NOT EXISTS (SELECT 1 FROM reply_revision);";

const IS_INVALID_KEY: &str =
    "length(CAST(network AS BLOB)) != 32 OR length(CAST(sealing_key AS BLOB)) != 32";

/// The next follower adds a lost key again, perhaps under the `key_id` of another. So it must find no
/// cursor, and the threads count as those of a key that the inbox has never had.
fn forget_lost_keys(target: &Connection) -> rusqlite::Result<()> {
    let is_lost = "key_id NOT IN (SELECT key_id FROM keys)";
    target.execute_batch(&format!(
        "DELETE FROM keys WHERE {IS_INVALID_KEY};
         DELETE FROM cursors WHERE {is_lost}; DELETE FROM rescan_cursors WHERE {is_lost};
         UPDATE threads SET key_id = {UNKNOWN_KEY_ID} WHERE {is_lost}"
    ))
}

impl Inbox {
    /// Fails if a tip is damaged or lost, and requests those again. It reads every tip.
    pub fn verify_tips(&self) -> Result<(), NewsroomError> {
        let result = self.visit_tips(|_| Ok(()));
        let sequences = self.run(|connection| list_incomplete_tips(connection));
        result.and(sequences.and_then(|sequences| self.visit_selected_tips(&sequences, |_| Ok(()))))
    }

    /// Fails if damage has removed or renumbered a tip whose sequence is above `after`.
    pub fn verify_tip_count(&self, after: u64) -> Result<(), NewsroomError> {
        // The counts below read all tips, during which no new one could be stored.
        let compare_chunk = |after| self.run(|connection| compare_with_index(connection, after));
        let mut chunk_end = Ok(Some(after));
        while let Ok(Some(after @ ..END_SEQUENCE)) = chunk_end {
            chunk_end = compare_chunk(after);
        }
        if let Ok(Some(_)) = chunk_end {
            return Ok(());
        }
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

/// Returns the end of the next chunk of tips above `after` if the table and the index agree on it. The
/// last chunk ends at [`END_SEQUENCE`].
fn compare_with_index(connection: &mut Connection, after: u64) -> rusqlite::Result<Option<u64>> {
    let snapshot = connection.transaction()?;
    let sql = "SELECT sequence FROM tips NOT INDEXED WHERE sequence > ?1 LIMIT ?2";
    let sequences: Vec<u64> = (snapshot.prepare_cached(sql)?)
        .query_map((after, CHUNK_TIP_COUNT), |row| row.get(0))?
        .collect::<Result<_, _>>()?;
    let end = sequences.get(CHUNK_TIP_COUNT - 1).copied().unwrap_or(END_SEQUENCE);
    let indexed = list_indexed_sequences(&snapshot, after + 1..=end)?;
    Ok(indexed.is_some_and(|indexed| indexed.into_iter().eq(sequences)).then_some(end))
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

/// Returns `None` instead of the error with which SQLite ends a statement at a damaged row header
/// or page.
pub(super) fn skip_unreadable_row<T>(result: rusqlite::Result<T>) -> rusqlite::Result<Option<T>> {
    match result {
        Err(error) if is_damage_error(&error) => Ok(None),
        result => result.map(Some),
    }
}

pub(super) fn is_damage_error(error: &rusqlite::Error) -> bool {
    matches!(error.sqlite_error_code(), Some(ErrorCode::DatabaseCorrupt | ErrorCode::TooBig))
}

/// Returns the first finding of SQLite's integrity check.
fn find_damage(connection: &Connection) -> rusqlite::Result<Option<String>> {
    let result = connection.pragma_query_value(None, "integrity_check", |row| row.get(0));
    let finding: String = skip_unreadable_row(result)?.unwrap_or("a page is unreadable".into());
    Ok((finding != "ok").then_some(finding))
}

/// Converts a `copy` of an inbox to the current format, and rebuilds it from its rows if it is
/// damaged. Returns a description of that damage.
pub(crate) fn repair_copy(
    copy: &mut Connection,
    cipher: Option<&Cipher>,
) -> rusqlite::Result<Option<String>> {
    let mut damage = find_damage(copy)?;
    if damage.is_none() {
        migrate_database(copy, cipher)?;
        // SQLite's check accepts a damaged header whose lengths still add up.
        let sql = format!("SELECT 1 FROM keys WHERE {IS_INVALID_KEY}");
        damage = copy.prepare(&sql)?.exists([])?.then(|| "a key has the wrong length".into());
    }
    let Some(damage) = damage else { return Ok(None) };
    let target = rebuild_in_memory(copy, cipher)?;
    Backup::new(&target, copy)?.run_to_completion(i32::MAX, Duration::ZERO, None)?;
    Ok(Some(damage))
}

/// Returns a database of the current format with the readable rows of `source`.
pub(crate) fn rebuild_in_memory(
    source: &Connection,
    cipher: Option<&Cipher>,
) -> rusqlite::Result<Connection> {
    let mut target = Connection::open_in_memory()?;
    let (application_id, version) = read_format(source)?;
    set_connection_options(&target, false)?;
    target.pragma_update(None, "auto_vacuum", INCREMENTAL_VACUUM)?;
    target.pragma_update(None, "application_id", application_id)?;
    target.pragma_update(None, "user_version", version)?;
    let transaction = target.transaction()?;
    // The original inbox continues to assign the next numbers.
    copy_readable_rows(source, &transaction, skip_numbers)?;
    migrate_database(&transaction, cipher)?;
    transaction.execute_batch(RESTORE_REDUNDANT_ROWS)?;
    if version >= 3 {
        restore_threads(source, &transaction)?;
    }
    forget_lost_keys(&transaction)?;
    request_lost_tips(Scan::read_index(source, "tips")?, &transaction, cipher)?;
    transaction.commit().map(|()| target)
}

/// Requests and reports the tips that the rebuilt `target` lacks. `index` lists the original's.
fn request_lost_tips(
    index: Option<Scan>,
    target: &Connection,
    cipher: Option<&Cipher>,
) -> rusqlite::Result<()> {
    let sql = "SELECT sequence, digest FROM tip_entries WHERE sequence NOT IN (SELECT sequence FROM tips)";
    let entries: Vec<Option<(u64, [u8; 32])>> = target
        .prepare(sql)?
        .query_map([], |row| Ok(row.try_into().ok()))?
        .collect::<Result<_, _>>()?;
    let mut lost_sequences = BTreeSet::from_iter(entries.iter().flatten().map(|entry| entry.0));
    // An entry's own sequence may be the damaged one, and its tip must not arrive twice.
    if let Some(ids) = index.as_ref().filter(|index| index.is_complete).map(Scan::list_ids) {
        lost_sequences.retain(|&sequence| ids.contains(&(sequence as i64)));
    }
    let sequences =
        HashMap::<_, _>::from_iter(entries.iter().flatten().map(|entry| (entry.1, entry.0)));
    for (sequence, digest) in hash_tips_without_entries(target, cipher)? {
        if let Some(original) = sequences.get(&digest)
            && lost_sequences.remove(original)
        {
            move_entries(target, *original, sequence)?;
        }
    }
    let lost_sequences = Vec::from_iter(lost_sequences);
    request_entries(target, &lost_sequences)?;
    let row_count: usize = target.query_row("SELECT count(*) FROM tips", [], |row| row.get(0))?;
    let tip_count = match index.filter(|index| index.is_complete) {
        Some(index) => index.row_count.saturating_sub(row_count),
        None => lost_sequences.len(),
    };
    if tip_count > 0 {
        Notice::LostTips { tip_count: tip_count as u64 }.insert_row(target)?;
    }
    Ok(())
}

/// Returns the sequence and the stored form of the hash of each such tip. Renumbered ones are among them.
fn hash_tips_without_entries(
    connection: &Connection,
    cipher: Option<&Cipher>,
) -> rusqlite::Result<Vec<(u64, [u8; 32])>> {
    let sql = "SELECT sequence, tip_id, body, thread_id FROM tips
               WHERE sequence NOT IN (SELECT sequence FROM tip_entries)";
    let hash_row = |row: &Row| {
        let (sequence, tip_id, body, thread_id) = row.try_into().ok()?;
        let (tip_id, body) = decode_columns(cipher, TipId(tip_id), body)?;
        Some((sequence, blind_digest(cipher, hash_tip(tip_id, thread_id, &body))))
    };
    let mut select = connection.prepare(sql)?;
    select.query_map([], |row| Ok(hash_row(row)))?.filter_map(Result::transpose).collect()
}

/// Accounts for what the original inbox has done since its backup: it has given the next numbers to
/// tips, threads and replies, and may have printed further tips and posted the pending replies.
pub(crate) fn mark_as_restored(copy: &Connection) -> rusqlite::Result<()> {
    skip_numbers(copy)?;
    mark_repeats_through(copy, UNKNOWN_REPEAT_END)?;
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
