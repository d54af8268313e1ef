//! The record of the tips that were printed, which all processes share.
//!
//! Printing a tip and recording that cannot be atomic. Printing comes first, so no tip is omitted,
//! and each tip that may be a repeat is marked.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use qmix_crypto::{Digest, hash_value};
use qmix_protocol::context::encode;
use rusqlite::{Connection, OptionalExtension, Row};

use super::long_tips::list_incomplete_tips;
use super::lookup::list_indexed_sequences;
use super::recovery::skip_unreadable_row;
use super::tips::{get_current_hour, read_last_sequence};
use super::{Inbox, StoredTip};
use crate::NewsroomError;

/// An incomplete tip is printed this long after the start of the hour in which its last part arrived.
const PART_TIMEOUT_SECONDS: u64 = 2 * 3600;
/// The tips of this many sequences share the two fsyncs of the output and the cursor.
const GROUP_SEQUENCE_COUNT: u64 = 1024;
const CHECKSUM_DOMAIN: &str = "qmix/print-cursor";
/// Exceeds every sequence. See [`Inbox::end_repeat_marks`].
pub(super) const UNKNOWN_REPEAT_END: u64 = i64::MAX as u64;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct PrintCursor {
    /// The last tip that was printed.
    sequence: u64,
    /// A killed process may have printed the next tip.
    may_repeat: bool,
    /// Any tip up to this one may have been printed.
    repeat_end: u64,
    /// The output and the cursor are durable up to this tip.
    synced_sequence: u64,
    /// No later tip is printed before the next fsync.
    unsynced_end: u64,
    /// The fields that were written without an fsync are valid only during this boot.
    boot_id: Option<String>,
}

impl PrintCursor {
    /// Returns `None` if the row is damaged.
    fn decode_row(connection: &Connection) -> rusqlite::Result<Option<Self>> {
        let decode_row = |row: &Row| {
            let (cursor, checksum): (Self, Digest) =
                borsh::from_slice(row.get_ref(0).ok()?.as_blob().ok()?).ok()?;
            (hash_value(CHECKSUM_DOMAIN, &cursor) == checksum).then_some(cursor)
        };
        // A row whose id is damaged is never replaced, so it is current only until the next write.
        let sql = "SELECT record FROM print_cursor ORDER BY rowid != 1";
        let mut select = connection.prepare_cached(sql)?;
        Ok(select.query_row([], |row| Ok(decode_row(row))).optional()?.flatten())
    }

    /// Returns the cursor from which a new run starts.
    fn read_row(connection: &Connection) -> rusqlite::Result<Self> {
        let mut cursor = match Self::decode_row(connection)? {
            Some(cursor) => cursor,
            None => {
                tracing::warn!(
                    "the record of the printed tips is damaged; printing all as repeats"
                );
                Self { repeat_end: read_last_sequence(connection)?, ..Self::default() }
            }
        };
        let boot_id = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok();
        if boot_id.is_none() || boot_id != cursor.boot_id {
            cursor.sequence = cursor.synced_sequence;
            cursor.repeat_end = cursor.repeat_end.max(cursor.unsynced_end);
        }
        Ok(Self { unsynced_end: cursor.sequence, boot_id, ..cursor })
    }

    fn write_row(&self, connection: &Connection) -> rusqlite::Result<()> {
        let record = encode(&(self, hash_value(CHECKSUM_DOMAIN, self)));
        let sql = "REPLACE INTO print_cursor (rowid, record) VALUES (1, ?1)";
        connection.prepare_cached(sql)?.execute([record]).map(drop)
    }
}

/// Returns the highest sequence whose output has started, or 0 if that is unknown.
pub(super) fn read_last_printed_sequence(connection: &Connection) -> rusqlite::Result<u64> {
    let cursor = PrintCursor::decode_row(connection)?.unwrap_or_default();
    Ok(cursor.sequence.max(cursor.unsynced_end))
}

/// Converts the table of format version 3, which has no checksum. Versions 1 and 2 did not record
/// which tips `fetch` had printed and which ones `serve` had stored, so any tip may be a repeat.
pub(super) fn migrate_to_version_4(
    transaction: &Connection,
    original_version: i32,
) -> rusqlite::Result<()> {
    let last_sequence = read_last_sequence(transaction)?;
    let sql = "SELECT sequence, may_repeat FROM print_cursor";
    let row = transaction.query_row(sql, [], |row| Ok(row.try_into().ok())).optional()?;
    let cursor = match row.flatten() {
        Some((sequence, may_repeat)) if original_version == 3 && sequence <= last_sequence => {
            PrintCursor { sequence, may_repeat, synced_sequence: sequence, ..Default::default() }
        }
        _ => PrintCursor { repeat_end: last_sequence, ..Default::default() },
    };
    transaction
        .execute_batch("DROP TABLE print_cursor; CREATE TABLE print_cursor (record BLOB)")?;
    cursor.write_row(transaction)
}

/// Returns the hash that records the start or the end of the output of an incomplete tip.
pub(super) fn hash_print_event(sequence: u64, is_end: bool) -> Digest {
    hash_value("qmix/printed-tip", &(sequence, is_end))
}

/// Returns the hash that records that the tip `sequence` may have been printed under another sequence.
pub(super) fn hash_repeat_mark(sequence: u64) -> Digest {
    hash_value("qmix/repeated-tip", &sequence)
}

/// Records that any tip up to `sequence` may have been printed by another inbox. The record is not
/// in the [`PrintCursor`], which a running `fetch` overwrites.
pub(super) fn mark_repeats_through(
    transaction: &Connection,
    sequence: u64,
) -> rusqlite::Result<()> {
    let sequence = sequence.max(read_repeat_end(transaction)?);
    let sql = "REPLACE INTO repeat_end (rowid, sequence) VALUES (1, ?1)";
    transaction.prepare_cached(sql)?.execute([sequence]).map(drop)
}

fn read_repeat_end(connection: &Connection) -> rusqlite::Result<u64> {
    let read_row = |row: &Row| Ok(row.get(0).unwrap_or(UNKNOWN_REPEAT_END));
    let mut select =
        connection.prepare_cached("SELECT sequence FROM repeat_end ORDER BY rowid != 1")?;
    Ok(select.query_row([], read_row).optional()?.unwrap_or(0))
}

impl Inbox {
    /// A restored inbox prints every tip as a possible repeat until this call. Make it once the inbox
    /// has caught up with every cascade: the lost inbox cannot have printed a later tip.
    pub fn end_repeat_marks(&self) -> Result<(), NewsroomError> {
        if self
            .run(|connection| Ok(read_repeat_end(connection)? <= read_last_sequence(connection)?))?
        {
            return Ok(());
        }
        self.run_transaction(|transaction| {
            let sql = "UPDATE repeat_end SET sequence = ?1";
            transaction.execute(sql, [read_last_sequence(transaction)?]).map(drop)
        })
    }

    /// Returns the tips in `range` that cannot have been printed under another sequence or by another inbox.
    fn list_unmarked_tips(
        &self,
        range: RangeInclusive<u64>,
    ) -> Result<BTreeSet<u64>, NewsroomError> {
        self.run(|connection| {
            let snapshot = connection.transaction()?;
            let (repeat_end, mut unmarked) = (read_repeat_end(&snapshot)?, BTreeSet::new());
            for sequence in list_indexed_sequences(&snapshot, range)?.unwrap_or_default() {
                let has_mark = self.has_digest(&snapshot, hash_repeat_mark(sequence));
                if sequence > repeat_end && skip_unreadable_row(has_mark)? == Some(false) {
                    unmarked.insert(sequence);
                }
            }
            Ok(unmarked)
        })
    }

    /// Calls `print` with each tip for which no earlier call, in any process, has succeeded, unless
    /// the tip has had a part recently and lacks others. Concurrent calls wait for each other. The
    /// second argument of `print` is true for a tip that may have been printed before a crash or a restore.
    ///
    /// A `print` that fails must not complete its output later.
    pub fn print_new_tips<E: From<NewsroomError>>(
        &self,
        print: impl FnMut(&StoredTip, bool) -> Result<(), E>,
    ) -> Result<(), E> {
        self.print_and_sync_new_tips(print, || Ok(()))
    }

    /// Like [`Inbox::print_new_tips`], for an output that a power loss can shorten. `sync_output`
    /// makes it durable.
    pub fn print_and_sync_new_tips<E: From<NewsroomError>>(
        &self,
        mut print: impl FnMut(&StoredTip, bool) -> Result<(), E>,
        sync_output: impl Fn() -> Result<(), E>,
    ) -> Result<(), E> {
        let _lock = self.lock_sidecar_file("lock")?;
        self.print_abandoned_tips(&mut print, &sync_output)?;
        let mut cursor = self.run(|connection| PrintCursor::read_row(connection))?;
        let (mut has_started, mut has_sync_failed) = (false, false);
        let mut unmarked_tips = BTreeSet::new();
        let result = self.visit_tips_after(cursor.sequence, |tip| {
            if !has_started || tip.sequence > cursor.unsynced_end {
                // All earlier tips are durable and recorded, so a crash repeats only this group.
                sync_output().inspect_err(|_| has_sync_failed = true)?;
                let group_end = tip.sequence.saturating_add(GROUP_SEQUENCE_COUNT - 1);
                cursor.synced_sequence = cursor.sequence;
                cursor.unsynced_end = self.get_last_sequence()?.clamp(tip.sequence, group_end);
                let repeat_end = cursor.repeat_end.max(cursor.unsynced_end);
                let running = PrintCursor { may_repeat: true, repeat_end, ..cursor.clone() };
                self.run_transaction(|transaction| running.write_row(transaction))?;
                has_started = true;
                unmarked_tips = self.list_unmarked_tips(tip.sequence..=cursor.unsynced_end)?;
            }
            let may_repeat = cursor.may_repeat || tip.sequence <= cursor.repeat_end;
            print(tip, may_repeat || !unmarked_tips.contains(&tip.sequence))?;
            (cursor.sequence, cursor.may_repeat) = (tip.sequence, false);
            Ok(())
        });
        if has_started {
            let sync_result = sync_output();
            if sync_result.is_ok() && !has_sync_failed {
                (cursor.synced_sequence, cursor.unsynced_end) = (cursor.sequence, cursor.sequence);
            } else {
                // The output may lack every tip since the last fsync.
                cursor.repeat_end = cursor.repeat_end.max(cursor.sequence);
                cursor.sequence = cursor.synced_sequence;
            }
            // After a full disk, this makes room for the record.
            self.truncate_log();
            self.run_transaction(|transaction| cursor.write_row(transaction))?;
            self.truncate_log();
            sync_result?;
        }
        result
    }

    /// Prints the incomplete tips whose parts have stopped. The cursor skips incomplete tips, so
    /// two hashes in `tip_digests` record the start and the end of each one's output.
    fn print_abandoned_tips<E: From<NewsroomError>>(
        &self,
        mut print: impl FnMut(&StoredTip, bool) -> Result<(), E>,
        sync_output: impl Fn() -> Result<(), E>,
    ) -> Result<(), E> {
        let current_hour = get_current_hour();
        // An hour in the future is that of a wrong clock, so the tip's age is unknown.
        let is_abandoned = |tip: &StoredTip| {
            let age = current_hour.checked_sub(tip.received_at);
            !tip.is_damaged
                && tip.missing_part_count > 0
                && age.is_none_or(|age| age >= PART_TIMEOUT_SECONDS)
        };
        // Reading a damaged tip requests it again.
        for sequence in self.run(|connection| list_incomplete_tips(connection))? {
            let [start_digest, end_digest] =
                [false, true].map(|is_end| hash_print_event(sequence, is_end));
            if self.run(|connection| self.has_digest(connection, end_digest))? {
                continue;
            }
            let insert_digest = |digest| {
                self.run_transaction(|transaction| self.insert_digest(transaction, digest))
            };
            if let Some(tip) = self.read_tips(&[sequence])?.pop().filter(is_abandoned) {
                let may_repeat = !insert_digest(start_digest)?;
                print(
                    &tip,
                    may_repeat || self.list_unmarked_tips(sequence..=sequence)?.is_empty(),
                )?;
                sync_output()?;
                insert_digest(end_digest)?;
            }
        }
        Ok(())
    }
}
