//! Gets damaged and lost tips from the relays again.
//!
//! The inbox discards an entry whose hash it has, so that a deleted tip stays deleted. The table
//! `tip_entries` lists those hashes for each tip, and so tells a lost tip from a deleted one.

use std::collections::BTreeSet;

use qmix_crypto::Digest;
use rusqlite::{Connection, OptionalExtension, params};

use super::Inbox;
use super::cursors::start_rescan;
use super::earlier_tips::hash_copy_mark;
use super::print_cursor::hash_repeat_mark;
use super::tips::read_last_sequence;
use crate::NewsroomError;

/// Makes the next follower download the relays' batches again, and store the tips with `sequences`.
pub(super) fn request_entries(transaction: &Connection, sequences: &[u64]) -> rusqlite::Result<()> {
    let sql = "UPDATE tip_entries SET is_missing = 1 WHERE sequence = ?1 AND NOT is_missing";
    let mut row_count = 0;
    for sequence in sequences {
        row_count += transaction.prepare_cached(sql)?.execute([sequence])?;
    }
    if row_count > 0 { start_rescan(transaction) } else { Ok(()) }
}

/// Returns whether the tip `sequence` was requested.
pub(super) fn cancel_request(transaction: &Connection, sequence: u64) -> rusqlite::Result<bool> {
    let sql = "UPDATE tip_entries SET is_missing = 0 WHERE sequence = ?1 AND is_missing";
    Ok(transaction.prepare_cached(sql)?.execute([sequence])? > 0)
}

pub(super) fn has_requested_entries(transaction: &Connection) -> rusqlite::Result<bool> {
    let sql = "SELECT 1 FROM tip_entries INDEXED BY missing_entries WHERE is_missing";
    transaction.prepare_cached(sql)?.exists([])
}

/// Assigns the entries of the incomplete or renumbered tip `sequence` to its successor.
pub(super) fn move_entries(
    transaction: &Connection,
    sequence: u64,
    successor_sequence: u64,
) -> rusqlite::Result<()> {
    let sql = "UPDATE tip_entries SET sequence = ?2 WHERE sequence = ?1";
    transaction.prepare_cached(sql)?.execute([sequence, successor_sequence]).map(drop)
}

/// A user may delete a damaged tip before its replacement arrives, so requested entries stay.
pub(super) fn forget_entries(transaction: &Connection, sequence: u64) -> rusqlite::Result<()> {
    let sql = "DELETE FROM tip_entries WHERE sequence = ?1 AND NOT is_missing";
    transaction.prepare_cached(sql)?.execute([sequence]).map(drop)
}

impl Inbox {
    /// Returns whether the entry with `digest` is new, or belongs to a damaged or lost tip. The
    /// caller must then store it as the next tip, and call [`Inbox::record_entry`].
    pub(super) fn admit_entry(
        &self,
        transaction: &Connection,
        digest: Digest,
    ) -> rusqlite::Result<bool> {
        let is_new = self.insert_digest(transaction, digest)?;
        // The deletion takes several times as long, even without a row.
        if !self.is_requested(transaction, digest)? {
            return Ok(is_new);
        }
        let sql = "DELETE FROM tip_entries WHERE is_missing AND digest = ?1
                   RETURNING CAST(sequence AS INTEGER)";
        let sequences: Vec<i64> = (transaction.prepare_cached(sql)?)
            .query_map([self.blind_digest(digest)], |row| Ok(row.get(0).unwrap_or_default()))?
            .collect::<Result<_, _>>()?;
        for sequence in &sequences {
            self.insert_digest(transaction, hash_copy_mark(sequence.cast_unsigned()))?;
        }
        let mark = hash_repeat_mark(read_last_sequence(transaction)? + 1);
        self.insert_digest(transaction, mark).map(|_| true)
    }

    pub(super) fn is_requested(
        &self,
        transaction: &Connection,
        digest: Digest,
    ) -> rusqlite::Result<bool> {
        let sql = "SELECT 1 FROM tip_entries WHERE is_missing AND digest = ?1";
        self.query_digest(transaction, sql, digest)
    }

    /// Returns the `first_sequence` of the tip for which the entry with `digest` is requested. Its copy
    /// takes that, and with it the position in its thread. Only indexes are read, not the damaged row.
    pub(super) fn find_requested_position(
        &self,
        transaction: &Connection,
        digest: Digest,
    ) -> rusqlite::Result<Option<u64>> {
        let sql = "SELECT coalesce(
                       (SELECT first_sequence FROM tips INDEXED BY long_tips
                        WHERE first_sequence IS NOT NULL AND +tips.sequence = tip_entries.sequence),
                       sequence)
                   FROM tip_entries WHERE is_missing AND digest = ?1";
        let mut select = transaction.prepare_cached(sql)?;
        let position = select.query_row([self.blind_digest(digest)], |row| Ok(row.get(0).ok()));
        position.optional().map(Option::flatten)
    }

    pub(super) fn record_entry(
        &self,
        transaction: &Connection,
        sequence: u64,
        digest: Digest,
    ) -> rusqlite::Result<()> {
        let sql = "INSERT INTO tip_entries (sequence, digest) VALUES (?1, ?2)";
        let values = params![sequence, self.blind_digest(digest)];
        transaction.prepare_cached(sql)?.execute(values).map(drop)
    }

    /// Returns the requested tips that are intact, as after a temporary read error.
    pub(super) fn list_false_requests(&self) -> Result<BTreeSet<u64>, NewsroomError> {
        let sql =
            "SELECT DISTINCT sequence FROM tip_entries INDEXED BY missing_entries WHERE is_missing";
        self.run(|connection| {
            let (snapshot, mut sequences) = (connection.transaction()?, BTreeSet::new());
            for sequence in
                snapshot.prepare_cached(sql)?.query_map([], |row| Ok(row.get(0).ok()))?
            {
                if let Some(sequence) = sequence?
                    && self.is_tip_intact(&snapshot, sequence)?
                {
                    sequences.insert(sequence);
                }
            }
            Ok(sequences)
        })
    }

    /// Keeps a rescan from storing an intact tip a second time. `fetch` may have passed that tip without
    /// printing it, so a complete one gets the next sequence, as its copy would.
    pub(crate) fn cancel_false_requests(&self) -> Result<(), NewsroomError> {
        let cancel = |transaction: &Connection, sequence| {
            let next_sequence = read_last_sequence(transaction)? + 1;
            let sql = "UPDATE tips SET sequence = ?2, first_sequence = coalesce(first_sequence, ?1)
                       WHERE sequence = ?1 AND (long_tip_id IS NULL OR part_ranges IS NULL)";
            if cancel_request(transaction, sequence)?
                && transaction.execute(sql, [sequence, next_sequence])? > 0
            {
                let sql = "UPDATE sqlite_sequence SET seq = ?1 WHERE name = 'tips'";
                transaction.execute(sql, [next_sequence])?;
                let sql = "REPLACE INTO replaced_tips SELECT ?1, first_sequence FROM tips WHERE sequence = ?2";
                transaction.execute(sql, [sequence, next_sequence])?;
                move_entries(transaction, sequence, next_sequence)?;
                self.insert_digest(transaction, hash_repeat_mark(next_sequence))?;
            }
            Ok(())
        };
        let sequences = self.list_false_requests()?;
        if !sequences.is_empty() {
            self.run_transaction(|transaction| {
                sequences.iter().try_for_each(|&sequence| cancel(transaction, sequence))
            })?;
            self.truncate_log();
        }
        Ok(())
    }

    /// Calls [`request_entries`] unless it would change nothing. The caller reports the damage, and
    /// after a failure the next report tries again.
    pub(super) fn request_tips(&self, sequences: &[u64]) {
        let request = || {
            let sql = "SELECT 1 FROM tip_entries WHERE sequence = ?1 AND NOT is_missing";
            for sequence in sequences {
                if self.run(|connection| connection.prepare_cached(sql)?.exists([sequence]))? {
                    return self
                        .run_transaction(|transaction| request_entries(transaction, sequences));
                }
            }
            Ok(())
        };
        if let Err(error) = request() {
            tracing::warn!("damaged tips are not downloaded again yet: {error}");
        }
    }
}
