//! Joins the parts of a long tip as they arrive, in any order.
//!
//! Each part replaces the incomplete tip by a new, unread one with the next sequence. So the text
//! of a sequence never changes, and a deletion never includes text that its user has not seen.
//!
//! Around a key replacement, the parts of one tip are sealed to different keys of the mailbox. The
//! thief of the old key then knows the tip's identifier and reply key. So parts join only if their
//! manifests are equal, and the tip belongs to a thread of the old key.
//!
//! Sources before release 0.4 send no manifest, and the identifier is the only secret of their
//! parts. So the inbox shows a hash of the identifier of each long tip.

use qmix_crypto::{Digest, OpenedTip, TipPart, hash_value};
use qmix_protocol::context::encode;
use rusqlite::{Connection, OptionalExtension, Row, params};

use super::encryption::blind_digest;
use super::missing_entries::move_entries;
use super::print_cursor::hash_print_event;
use super::recovery::skip_unreadable_row;
use super::repair::overwrite_tips;
use super::threads::{UNKNOWN_KEY_ID, find_thread, merge_empty_thread};
use super::tips::hash_tip;
use super::{Inbox, StoredTip};
use crate::NewsroomError;
use crate::passphrase::Cipher;

/// The byte range of each part in the body of an incomplete tip.
type PartRanges = Vec<Option<(usize, usize)>>;
type Parts = Vec<Option<Vec<u8>>>;

/// Returns the number of missing parts in an encoded [`PartRanges`], or `None` if it is damaged.
pub(super) fn count_missing_parts(part_ranges: &[u8]) -> Option<usize> {
    let ranges: PartRanges = borsh::from_slice(part_ranges).ok()?;
    Some(ranges.iter().filter(|range| range.is_none()).count())
}

/// Returns the hashes of the entry with `part` of `tip`, without and with its manifest.
pub(super) fn hash_part_entry(tip: &OpenedTip, part: TipPart) -> (Digest, Digest) {
    let part_digest = hash_value("qmix/stored-part", &(tip.id, part, &tip.body));
    (part_digest, hash_value("qmix/stored-listed-part", &(part_digest, &tip.manifest)))
}

/// Returns the ascending sequences of the incomplete tips. It reads only the index, and so no damaged row.
pub(super) fn list_incomplete_tips(connection: &Connection) -> rusqlite::Result<Vec<u64>> {
    let sql = "SELECT sequence FROM tips INDEXED BY incomplete_tips WHERE long_tip_id IS NOT NULL
               ORDER BY sequence";
    let mut select = connection.prepare_cached(sql)?;
    select.query_map([], |row| Ok(row.get(0).ok()))?.filter_map(Result::transpose).collect()
}

/// Returns whether the page of tip `sequence` is readable, and the header of its row is not.
fn has_damaged_header(snapshot: &Connection, sequence: u64) -> rusqlite::Result<bool> {
    let is_readable = |column| {
        let sql = format!("SELECT {column} FROM tips NOT INDEXED WHERE sequence = ?1");
        skip_unreadable_row(snapshot.prepare_cached(&sql)?.exists([sequence]))
            .map(|row| row.is_some())
    };
    // The type of the last column takes the whole header, and no overflow page.
    Ok(is_readable("1")? && !is_readable("typeof(starts_thread)")?)
}

/// Returns the current sequence of the long tip that had `sequence` before a further part arrived.
pub(super) fn find_successor(
    connection: &Connection,
    sequence: u64,
) -> rusqlite::Result<Option<u64>> {
    let sql = "SELECT max(tips.sequence) FROM replaced_tips JOIN tips USING (first_sequence)
               WHERE replaced_tips.sequence = ?1";
    connection.prepare_cached(sql)?.query_row([sequence], |row| row.get(0))
}

/// Makes each incomplete tip of format version 3 keep the source's identifier if `fetch` may have
/// printed it. That identifier is no longer secret, and scripts expect the further parts under it.
pub(super) fn keep_printed_ids(
    transaction: &Connection,
    cipher: Option<&Cipher>,
) -> rusqlite::Result<()> {
    let sql = "SELECT sequence, part_ranges FROM tips WHERE long_tip_id IS NOT NULL";
    let read_row = |row: &Row| {
        let ranges = borsh::from_slice::<PartRanges>(&row.get::<_, Vec<u8>>(1).unwrap_or_default());
        Ok((row.get(0)?, ranges.unwrap_or_default().iter().flatten().count()))
    };
    let tips: Vec<(u64, usize)> =
        transaction.prepare(sql)?.query_map([], read_row)?.collect::<Result<_, _>>()?;
    let is_printed = |sequence| {
        let digest = blind_digest(cipher, hash_print_event(sequence, false));
        transaction.prepare_cached("SELECT 1 FROM tip_digests WHERE digest = ?1")?.exists([digest])
    };
    // A tip with several parts had earlier sequences, which no row records. Each sequence has a
    // hash, so their count bounds a damaged one.
    let last_sequence = tips.iter().filter(|tip| tip.1 > 1).map(|tip| tip.0).max().unwrap_or(0);
    let digest_count =
        transaction.query_row("SELECT count(*) FROM tip_digests", [], |row| row.get(0))?;
    let mut select_tip = transaction.prepare("SELECT 1 FROM tips WHERE sequence = ?1")?;
    let mut first_replaced_sequence = u64::MAX;
    for sequence in 1..last_sequence.min(digest_count) {
        if is_printed(sequence)? && !select_tip.exists([sequence])? {
            first_replaced_sequence = sequence;
            break;
        }
    }
    for (sequence, part_count) in tips {
        if is_printed(sequence)? || (part_count > 1 && first_replaced_sequence < sequence) {
            let sql = "UPDATE tips SET first_sequence = sequence WHERE sequence = ?1";
            transaction.execute(sql, [sequence])?;
        }
    }
    Ok(())
}

impl Inbox {
    /// Returns the current sequence of the long tip with `first_sequence`, unless it was deleted.
    pub fn find_long_tip(&self, first_sequence: u64) -> Result<Option<u64>, NewsroomError> {
        let sql = "SELECT max(sequence) FROM tips WHERE first_sequence = ?1 OR sequence = ?1";
        self.run(|connection| connection.query_row(sql, [first_sequence], |row| row.get(0)))
    }

    /// Requests and returns the incomplete tips whose row has a damaged header. Those on an unreadable
    /// page are omitted: after a temporary error, their parts must still join.
    pub(super) fn request_unreadable_parts(&self) -> Vec<u64> {
        let result = self.run(|connection| {
            let snapshot = connection.transaction()?;
            let mut sequences = list_incomplete_tips(&snapshot)?;
            sequences.retain(|&sequence| has_damaged_header(&snapshot, sequence).unwrap_or(false));
            Ok(sequences)
        });
        // The caller's write reports an unreadable index.
        let sequences = result.unwrap_or_default();
        self.request_tips(&sequences);
        sequences
    }

    /// Returns whether the inbox has never held this part, or has requested it again. `is_earlier` is
    /// the result of [`Inbox::request_earlier_entry`].
    pub(super) fn store_part(
        &self,
        transaction: &Connection,
        tip @ OpenedTip { id, body, manifest, starts_thread, .. }: &OpenedTip,
        part: TipPart,
        is_earlier: bool,
    ) -> rusqlite::Result<bool> {
        let (part_digest, listed_digest) = hash_part_entry(tip, part);
        let entry_digest = if part.count == 1 { part_digest } else { listed_digest };
        let position = self.find_requested_position(transaction, entry_digest)?;
        if part.count == 1 {
            if !self.admit_entry(transaction, part_digest)? {
                return Ok(false);
            }
            let thread_id = self.ensure_thread(transaction, self.key_id, part.reply_key)?;
            let digest = hash_tip(*id, thread_id, body);
            if !self.admit_entry(transaction, digest)? && !is_earlier {
                return Ok(false);
            }
            let sequence = self.insert_row(transaction, *id, thread_id, *starts_thread, body)?;
            self.record_entry(transaction, sequence, digest)?;
            if let Some(position) = position {
                let sql = "UPDATE tips SET first_sequence = ?2 WHERE sequence = ?1";
                transaction.execute(sql, [sequence, position])?;
            }
            return self.record_entry(transaction, sequence, part_digest).map(|()| true);
        }
        // Format version 3 stored `part_digest`. A copy without the manifest must not suppress a part.
        if (self.has_digest(transaction, part_digest)?
            && !self.is_requested(transaction, listed_digest)?)
            || !self.admit_entry(transaction, listed_digest)?
        {
            return Ok(false);
        }
        let (index, manifest) = (usize::from(part.index), manifest.as_ref());
        let header_digest = hash_value("qmix/long-tip", &(id, part.count, part.reply_key));
        let long_tip_digest = manifest.map_or(header_digest, |manifest| {
            hash_value("qmix/listed-long-tip", &(header_digest, manifest))
        });
        let can_join = |parts: &Parts| {
            let is_listed = |(index, body): (usize, &Option<Vec<u8>>)| {
                manifest
                    .zip(body.as_ref())
                    .is_none_or(|(list, body)| list.has_part(*id, index, body))
            };
            parts.get(index) == Some(&None) && parts.iter().enumerate().all(is_listed)
        };
        let mut earlier = self.take_parts(transaction, long_tip_digest, can_join)?;
        if earlier.is_none() && manifest.is_some() {
            // Format version 3 stored the earlier parts without their manifest.
            earlier = self.take_parts(transaction, header_digest, can_join)?;
        }
        let (earlier_parts, earlier_tip) = earlier.unzip();
        let mut parts = earlier_parts.unwrap_or_else(|| vec![None; part.count.into()]);
        parts[index] = Some(body.clone());
        let (body, ranges) = join_parts(&parts);
        let earlier_thread_id = earlier_tip.as_ref().and_then(|tip| tip.thread_id);
        let thread_id = match manifest {
            Some(manifest) => {
                let sql = "SELECT key_id FROM keys WHERE sealing_key = ?1";
                let key_id = transaction.query_row(sql, [manifest.thread_key.0], |row| row.get(0));
                let key_id = key_id.optional()?.unwrap_or(UNKNOWN_KEY_ID);
                self.ensure_thread(transaction, key_id, part.reply_key)?
            }
            None => self.select_thread(transaction, long_tip_digest, part, earlier_thread_id)?,
        };
        let public_id =
            earlier_tip.as_ref().map_or_else(|| id.derive_public_id(manifest), |tip| tip.tip_id);
        // A part can equal its own marker, so an earlier, equal body does not make this a repeat.
        let tip_digest = hash_tip(public_id, thread_id, &body);
        self.insert_digest(transaction, tip_digest)?;
        // Cascades have no common order, so a follow-up can arrive before the tip that starts its thread.
        let starts_thread =
            *starts_thread || earlier_tip.as_ref().is_some_and(|tip| tip.starts_thread);
        let sequence = self.insert_row(transaction, public_id, thread_id, starts_thread, &body)?;
        self.record_entry(transaction, sequence, listed_digest)?;
        self.record_entry(transaction, sequence, tip_digest)?;
        if let Some(tip) = &earlier_tip {
            move_entries(transaction, tip.sequence, sequence)?;
            let sql = "REPLACE INTO replaced_tips VALUES (?1, ?2)";
            transaction.prepare_cached(sql)?.execute([tip.sequence, tip.first_sequence])?;
        }
        let (long_tip_id, ranges) = (ranges.contains(&None))
            .then(|| (self.blind_digest(long_tip_digest), encode(&ranges)))
            .unzip();
        let first_sequence =
            earlier_tip.map(|tip| tip.first_sequence).or(position).unwrap_or(sequence);
        let sql = "UPDATE tips SET (long_tip_id, part_ranges, first_sequence) = (?2, ?3, ?4)
                   WHERE sequence = ?1";
        let values = params![sequence, long_tip_id, ranges, first_sequence];
        transaction.prepare_cached(sql)?.execute(values)?;
        if let Some((earlier_id, id)) = earlier_thread_id.zip(thread_id)
            && earlier_id != id
        {
            merge_empty_thread(transaction, earlier_id, id)?;
        }
        Ok(true)
    }

    /// Returns the thread of the oldest key that has received a part of this tip. Digests record
    /// those keys, because a forged part can leave `part` without an incomplete tip to join.
    fn select_thread(
        &self,
        transaction: &Connection,
        long_tip_digest: Digest,
        part: TipPart,
        joined_thread_id: Option<u64>,
    ) -> rusqlite::Result<Option<u64>> {
        let hash_key = |key_id: i64| hash_value("qmix/long-tip-key", &(long_tip_digest, key_id));
        let sql = "SELECT key_id FROM keys
                   WHERE generation < (SELECT generation FROM keys WHERE key_id = ?1)
                   ORDER BY generation";
        let earlier_key_ids = (transaction.prepare_cached(sql)?)
            .query_map([self.key_id], |row| row.get(0))?
            .collect::<Result<Vec<_>, _>>()?;
        for key_id in earlier_key_ids {
            let thread_digest = self.compute_thread_digest(key_id, part.reply_key);
            if let Some(thread_id) = find_thread(transaction, thread_digest)?
                && (joined_thread_id == Some(thread_id)
                    || self.has_digest(transaction, hash_key(key_id))?)
            {
                return Ok(Some(thread_id));
            }
        }
        self.insert_digest(transaction, hash_key(self.key_id))?;
        self.ensure_thread(transaction, self.key_id, part.reply_key)
    }

    /// Deletes the incomplete tip with `long_tip_digest` and returns it with its parts, if it is
    /// intact and `can_join` accepts them.
    fn take_parts(
        &self,
        transaction: &Connection,
        long_tip_digest: Digest,
        can_join: impl Fn(&Parts) -> bool,
    ) -> rusqlite::Result<Option<(Parts, StoredTip)>> {
        let long_tip_id = self.blind_digest(long_tip_digest);
        let sql =
            "SELECT max(sequence) FROM tips INDEXED BY incomplete_tips WHERE long_tip_id = ?1";
        let sequence: Option<u64> =
            transaction.prepare_cached(sql)?.query_row([long_tip_id], |row| row.get(0))?;
        let unreadable_sequences = self.unreadable_sequences.as_deref().unwrap_or_default();
        let Some(sequence) = sequence.filter(|item| !unreadable_sequences.contains(item)) else {
            return Ok(None);
        };
        let mut select =
            transaction.prepare_cached("SELECT part_ranges FROM tips WHERE sequence = ?1")?;
        let part_ranges = select.query_row([sequence], |row| Ok(row.get::<_, Vec<u8>>(0).ok()));
        let part_ranges = part_ranges.optional()?.flatten().unwrap_or_default();
        let parts = (self.read_verified_tip(transaction, sequence)?.filter(|tip| !tip.is_damaged))
            .and_then(|tip| Some((split_body(&tip.body, &part_ranges)?, tip)))
            .filter(|(parts, _)| can_join(parts));
        if parts.is_some() {
            if self.unreadable_sequences.is_some() {
                // The deletion fails if damage has changed an indexed column.
                overwrite_tips(transaction, &[sequence])?;
            }
            transaction
                .prepare_cached("DELETE FROM tips WHERE sequence = ?1")?
                .execute([sequence])?;
        }
        Ok(parts)
    }
}

fn join_parts(parts: &Parts) -> (Vec<u8>, PartRanges) {
    let (mut body, mut ranges) = (Vec::new(), Vec::new());
    for (number, part) in (1..).zip(parts) {
        let marker = format!("\n[part {number} of {} is missing]\n", parts.len());
        ranges.push(part.as_ref().map(|bytes| (body.len(), body.len() + bytes.len())));
        body.extend_from_slice(part.as_deref().unwrap_or(marker.as_bytes()));
    }
    (body, ranges)
}

/// Inverts [`join_parts`]. Returns `None` if `part_ranges` is damaged.
fn split_body(body: &[u8], part_ranges: &[u8]) -> Option<Parts> {
    let ranges: PartRanges = borsh::from_slice(part_ranges).ok()?;
    let read_part = |(start, end)| body.get(start..end).map(<[u8]>::to_vec);
    let parts = ranges.iter().map(|range| range.and_then(read_part)).collect();
    (join_parts(&parts).0 == body).then_some(parts)
}
