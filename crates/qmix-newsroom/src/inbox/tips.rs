//! Storing, reading and deleting tips.

use std::collections::HashSet;
use std::ops::RangeBounds;
use std::time::SystemTime;

use qmix_crypto::{Digest, OpenedTip, TipId, hash_value};
use qmix_protocol::{BatchNumber, CascadeId};
use rusqlite::{Connection, OptionalExtension, Row, ToSql, ffi, params};

use super::Inbox;
use super::long_tips::{count_missing_parts, find_successor, hash_part_entry};
use super::lookup::{find_row, is_indexed, list_omitted_sequences};
use super::missing_entries::{cancel_request, forget_entries, has_requested_entries};
use super::recovery::skip_unreadable_row;
use super::repair::{guard_tip_insertion, overwrite_tips, verify_tip_pages};
use super::threads::{delete_empty_thread, list_last_tips};
use crate::NewsroomError;
use crate::position::{BucketPosition, PageRange};

/// An exact arrival time would tell whoever seizes the inbox which batch held the tip, and with
/// that which few connections can have sent it.
const ARRIVAL_RESOLUTION_SECONDS: u64 = 3600;
/// The start of the year 9999. Later times cannot be formatted.
const MAX_UNIX_SECONDS: u64 = 253_370_764_800;
/// A long operation releases the connection after this many tips.
pub(super) const CHUNK_TIP_COUNT: usize = 1024;
const TIP_COLUMNS: &str = "sequence, tip_id, received_at, is_read, body, part_ranges, thread_id, first_sequence, starts_thread";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredTip {
    /// Position in the order of arrival. It starts at 1 and is never reused.
    pub sequence: u64,
    /// The sequence that a long tip got with its first part, or that a thread's tip had before it was
    /// damaged. Otherwise it is `sequence`.
    pub first_sequence: u64,
    /// The source chose it, so it may not be unique. For a long tip, it is a hash of that choice.
    pub tip_id: TipId,
    /// Unix time in seconds of the start of the hour in which the inbox stored the tip.
    pub received_at: u64,
    pub is_read: bool,
    pub body: Vec<u8>,
    /// The number of parts of a long tip for which `body` has only a marker.
    pub missing_part_count: usize,
    /// `None` if the source cannot read replies. See [`Inbox::read_thread`].
    pub thread_id: Option<u64>,
    /// The source has marked the tip as the first of its thread. Those before release 0.4 never do.
    pub starts_thread: bool,
    /// The stored row has changed, so any other field may be wrong. Only [`Inbox::read_tips`] and
    /// [`Inbox::search_tips`] return such tips.
    pub is_damaged: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TipCounts {
    pub total: u64,
    pub unread: u64,
    /// Long tips that lack parts.
    pub incomplete: u64,
}

impl Inbox {
    /// Stores those of `tips` that the inbox has never held and advances the cursor of `cascade` to
    /// `batch`, in one transaction. Returns the number of new tips.
    pub fn store_tips(
        &self,
        cascade: CascadeId,
        batch: BatchNumber,
        tips: &[(TipId, Vec<u8>)],
    ) -> Result<usize, NewsroomError> {
        let (start, end) = (BucketPosition::default(), BucketPosition::after_batch(batch));
        let tips = Vec::from_iter(tips.iter().cloned().map(|(id, body)| OpenedTip {
            id,
            part: None,
            body,
            manifest: None,
            starts_thread: false,
        }));
        let new_count = self.store_range(PageRange { cascade, start, end }, &tips)?;
        self.truncate_log();
        Ok(new_count)
    }

    /// Like [`Inbox::store_tips`], but the cursor advances only if it has reached `range.start`.
    /// Call [`Inbox::truncate_log`] after the last range.
    pub(crate) fn store_range(
        &self,
        range: PageRange,
        tips: &[OpenedTip],
    ) -> Result<usize, NewsroomError> {
        self.repair_tip_counter();
        match self.commit_range(range, tips) {
            // SQLite refuses every write in a transaction that has read a damaged row.
            Err(NewsroomError::DamagedDatabase { .. }) => {
                let sequences = self.request_unreadable_parts();
                // A new row could move one with a false length, after which the inbox does not open.
                if !sequences.is_empty() {
                    self.run(|connection| verify_tip_pages(connection))?;
                }
                let unreadable_sequences = Some(sequences.into());
                Self { skips_thread_rows: true, unreadable_sequences, ..self.clone() }
                    .commit_range(range, tips)
            }
            result => result,
        }
    }

    fn commit_range(&self, range: PageRange, tips: &[OpenedTip]) -> Result<usize, NewsroomError> {
        let write_range = |connection: &Connection| {
            // Damage may have removed hashes too, so a rescan does not rely on them.
            let (is_repeated, mut new_count) = (self.is_repeated_range(connection, range)?, 0);
            let has_requests = has_requested_entries(connection)?;
            for tip in tips {
                let is_earlier = has_requests && self.request_earlier_entry(connection, tip)?;
                if is_repeated && !self.is_requested(connection, hash_entry(tip))? {
                    tip.part
                        .map_or(Ok(()), |part| self.repair_reply_key(connection, part.reply_key))?;
                    continue;
                }
                new_count += usize::from(match tip.part {
                    Some(part) => self.store_part(connection, tip, part, is_earlier)?,
                    None => self.store_whole_tip(connection, tip)?,
                });
            }
            self.advance_cursor(connection, range)?;
            Ok(new_count)
        };
        // Without an fsync for a cursor alone, the first request after a power loss would show the
        // relays the last batch that had a tip.
        self.run_transaction(|connection| guard_tip_insertion(connection, write_range))
    }

    /// Returns false if the inbox has held `tip` before.
    fn store_whole_tip(&self, transaction: &Connection, tip: &OpenedTip) -> rusqlite::Result<bool> {
        let digest = hash_entry(tip);
        if !self.admit_entry(transaction, digest)? {
            return Ok(false);
        }
        let sequence = self.insert_row(transaction, tip.id, None, false, &tip.body)?;
        self.record_entry(transaction, sequence, digest).map(|()| true)
    }

    /// Returns the sequence of the new row. It counts as damaged without the hash of [`hash_tip`].
    pub(super) fn insert_row(
        &self,
        transaction: &Connection,
        tip_id: TipId,
        thread_id: Option<u64>,
        starts_thread: bool,
        body: &[u8],
    ) -> rusqlite::Result<u64> {
        let (tip_id, body) = self.encode_columns(tip_id, body);
        let sql = "INSERT INTO tips (tip_id, received_at, body, thread_id, starts_thread)
                   VALUES (?1, ?2, ?3, ?4, nullif(?5, 0))";
        let values = params![tip_id.0, get_current_hour(), body, thread_id, starts_thread];
        Ok(transaction.prepare_cached(sql)?.insert(values)? as u64)
    }

    /// Returns whether `digest` is new.
    pub(super) fn insert_digest(
        &self,
        transaction: &Connection,
        digest: Digest,
    ) -> rusqlite::Result<bool> {
        let mut insert =
            transaction.prepare_cached("INSERT OR IGNORE INTO tip_digests VALUES (?1)")?;
        Ok(insert.execute([self.blind_digest(digest)])? == 1)
    }

    pub(super) fn has_digest(
        &self,
        transaction: &Connection,
        digest: Digest,
    ) -> rusqlite::Result<bool> {
        self.query_digest(transaction, "SELECT 1 FROM tip_digests WHERE digest = ?1", digest)
    }

    /// Returns whether `sql` finds a row for the stored form of `digest`.
    pub(super) fn query_digest(
        &self,
        transaction: &Connection,
        sql: &str,
        digest: Digest,
    ) -> rusqlite::Result<bool> {
        transaction.prepare_cached(sql)?.exists([self.blind_digest(digest)])
    }

    /// Returns the first `limit` complete tips whose sequence is above `after`, oldest first.
    pub fn list_tips(&self, after: u64, limit: usize) -> Result<Vec<StoredTip>, NewsroomError> {
        let tips = self.list_marked_tips(after, limit)?;
        let damaged_tips = tips.iter().filter(|tip| tip.is_damaged);
        self.report_damage(damaged_tips.map(|tip| tip.sequence).collect()).map(|()| tips)
    }

    /// Fails unless `damaged_sequences` is empty.
    fn report_damage(&self, damaged_sequences: Vec<u64>) -> Result<(), NewsroomError> {
        let (path, damaged_count) = (self.path.to_path_buf(), damaged_sequences.len());
        damaged_sequences.first().map_or(Ok(()), |&sequence| {
            Err(NewsroomError::DamagedTip { path, sequence, damaged_count })
        })
    }

    /// SQLite has no checksums, but the hash that discards repeats of a tip also reveals a change.
    fn verify_tip(
        &self,
        transaction: &Connection,
        row: &Row,
        queried_sequences: impl RangeBounds<u64>,
    ) -> rusqlite::Result<StoredTip> {
        let mut tip = read_tip(self, row, queried_sequences)?;
        let digest = self.blind_digest(hash_tip(tip.tip_id, tip.thread_id, &tip.body));
        // Two tables have the hash, and damage to one says nothing about the tip.
        let has_row = |sql, values: &[&dyn ToSql]| {
            let result = transaction.prepare_cached(sql)?.exists(values);
            skip_unreadable_row(result).map(Option::unwrap_or_default)
        };
        let entry_sql = "SELECT 1 FROM tip_entries WHERE sequence = ?1 AND digest = ?2";
        // Format version 1 also allows a file without any hash, which cannot be verified.
        let digest_sql =
            "SELECT 1 WHERE ?1 IN tip_digests OR NOT EXISTS (SELECT 1 FROM tip_digests)";
        tip.is_damaged |= !(has_row(entry_sql, params![tip.sequence, digest])?
            || has_row(digest_sql, params![digest])?);
        // Format version 3 stored the source's identifier, and no `first_sequence`. See
        // `keep_printed_ids`.
        if tip.missing_part_count > 0 && row.get::<_, u64>(7).is_err() {
            tip.tip_id = tip.tip_id.derive_public_id(None);
        }
        Ok(tip)
    }

    pub(super) fn read_verified_tip(
        &self,
        transaction: &Connection,
        sequence: u64,
    ) -> rusqlite::Result<Option<StoredTip>> {
        let read_row = |row: &Row| self.verify_tip(transaction, row, ..);
        let result = find_row(transaction, TIP_COLUMNS, sequence, read_row);
        Ok(skip_unreadable_row(result)?.unwrap_or_else(|| Some(build_unreadable_tip(sequence))))
    }

    /// Unlike [`Inbox::read_verified_tip`], this does not search the table for a hidden row.
    pub(super) fn is_tip_intact(
        &self,
        snapshot: &Connection,
        sequence: u64,
    ) -> rusqlite::Result<bool> {
        let sql = format!("SELECT {TIP_COLUMNS} FROM tips WHERE sequence = ?1");
        let read_row = |row: &Row| self.verify_tip(snapshot, row, sequence..=sequence);
        let tip = snapshot.prepare_cached(&sql)?.query_row([sequence], read_row).optional();
        Ok(skip_unreadable_row(tip)?.flatten().is_some_and(|tip| !tip.is_damaged))
    }

    fn list_marked_tips(&self, after: u64, limit: usize) -> Result<Vec<StoredTip>, NewsroomError> {
        // No hash covers these columns, so one of them alone must not hide a tip.
        let sql = format!(
            "SELECT {TIP_COLUMNS} FROM tips
             WHERE sequence > ?1 AND (long_tip_id IS NULL OR part_ranges IS NULL) ORDER BY sequence"
        );
        let mut tips = Vec::new();
        self.run(|connection| {
            let snapshot = connection.transaction()?;
            let (first, last_sequence) = (after.saturating_add(1), read_last_sequence(&snapshot)?);
            let mut select = snapshot.prepare_cached(&sql)?;
            let rows = select.query_map([after], |row| self.verify_tip(&snapshot, row, first..))?;
            let mut row_count = 0;
            let outcome = rows.take(limit).try_for_each(|tip| {
                let tip = tip?;
                row_count += 1;
                // A cursor at a number that no tip has had yet would pass the next tips.
                if tip.sequence <= last_sequence || is_indexed(&snapshot, tip.sequence)? {
                    tips.push(tip);
                }
                Ok(())
            });
            let found = tips.iter().map(|tip| tip.sequence);
            let last = found.clone().max().filter(|_| row_count == limit).unwrap_or(u64::MAX);
            let omitted_tips: Vec<_> =
                (list_omitted_sequences(&snapshot, first..=last, found, outcome)?.into_iter())
                    .filter_map(|sequence| self.read_verified_tip(&snapshot, sequence).transpose())
                    .filter(|tip| !tip.as_ref().is_ok_and(|tip| tip.missing_part_count > 0))
                    .take(limit)
                    .collect::<Result<_, _>>()?;
            tips.extend(omitted_tips);
            Ok(())
        })?;
        tips.sort_by_key(|tip| tip.sequence);
        tips.truncate(limit);
        let changed_tips = tips.iter().filter(|tip| tip.is_damaged);
        self.request_tips(&Vec::from_iter(changed_tips.map(|tip| tip.sequence)));
        // A damaged row id repeats one tip's number in place of another.
        for index in 1..tips.len() {
            tips[index].is_damaged |= tips[index].sequence == tips[index - 1].sequence;
        }
        Ok(tips)
    }

    /// Calls `visit` with every complete tip, oldest first, without holding them all in memory. A
    /// damaged tip causes an error only after all intact tips were visited.
    pub fn visit_tips<E: From<NewsroomError>>(
        &self,
        visit: impl FnMut(&StoredTip) -> Result<(), E>,
    ) -> Result<(), E> {
        self.visit_tips_after(0, visit)
    }

    pub(super) fn visit_tips_after<E: From<NewsroomError>>(
        &self,
        start: u64,
        visit: impl FnMut(&StoredTip) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut after = start;
        let read_chunk = || {
            let result = self.list_marked_tips(after, CHUNK_TIP_COUNT);
            if let Ok(tips) = &result {
                after = tips.last()?.sequence;
            }
            Some(result)
        };
        self.visit_chunks(std::iter::from_fn(read_chunk), visit)?;
        Ok(self.verify_tip_count(start)?)
    }

    /// Like [`Inbox::visit_tips`], for those of `sequences` that exist, in that order. A long tip
    /// that has got a further part is visited with its new sequence.
    pub fn visit_selected_tips<E: From<NewsroomError>>(
        &self,
        sequences: &[u64],
        visit: impl FnMut(&StoredTip) -> Result<(), E>,
    ) -> Result<(), E> {
        let read_tip = |snapshot: &Connection, sequence| {
            if let Some(tip) = self.read_verified_tip(snapshot, sequence)? {
                return Ok(Some(tip));
            }
            find_successor(snapshot, sequence)?
                .map_or(Ok(None), |successor| self.read_verified_tip(snapshot, successor))
        };
        let chunks = sequences.chunks(CHUNK_TIP_COUNT);
        self.visit_chunks(chunks.map(|chunk| self.read_snapshot(chunk, read_tip)), visit)
    }

    fn visit_chunks<E: From<NewsroomError>>(
        &self,
        chunks: impl Iterator<Item = Result<Vec<StoredTip>, NewsroomError>>,
        mut visit: impl FnMut(&StoredTip) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut damaged_sequences = Vec::new();
        for chunk in chunks {
            for tip in &chunk? {
                if tip.is_damaged {
                    damaged_sequences.push(tip.sequence);
                } else {
                    visit(tip)?;
                }
            }
        }
        Ok(self.report_damage(damaged_sequences)?)
    }

    /// Returns the tips with those of `sequences` that exist, in that order, including damaged ones.
    pub fn read_tips(&self, sequences: &[u64]) -> Result<Vec<StoredTip>, NewsroomError> {
        self.read_snapshot(sequences, |snapshot, sequence| {
            self.read_verified_tip(snapshot, sequence)
        })
    }

    fn read_snapshot(
        &self,
        sequences: &[u64],
        read_tip: impl Fn(&Connection, u64) -> rusqlite::Result<Option<StoredTip>>,
    ) -> Result<Vec<StoredTip>, NewsroomError> {
        let tips: Vec<StoredTip> = self.run(|connection| {
            let snapshot = connection.transaction()?;
            let tips = sequences.iter().map(|&sequence| read_tip(&snapshot, sequence));
            tips.filter_map(Result::transpose).collect()
        })?;
        let damaged_tips = tips.iter().filter(|tip| tip.is_damaged);
        self.request_tips(&Vec::from_iter(damaged_tips.map(|tip| tip.sequence)));
        Ok(tips)
    }

    /// Returns the highest sequence that any tip has had, or 0.
    pub fn get_last_sequence(&self) -> Result<u64, NewsroomError> {
        self.run(|connection| read_last_sequence(connection))
    }

    /// Returns whether a tip with `sequence` exists.
    pub fn set_read_state(&self, sequence: u64, is_read: bool) -> Result<bool, NewsroomError> {
        let sql = "UPDATE tips SET is_read = ?2 WHERE sequence = ?1";
        self.run_transaction(|connection| connection.execute(sql, params![sequence, is_read]))
            .map(|row_count| row_count > 0)
    }

    /// Deletes the tips with these sequences, overwrites their bytes in the database and empties
    /// its log. Only their hashes stay, so that a repeated delivery is discarded. The last tip of a
    /// thread takes its reply key and its replies with it, even those that were not posted.
    pub fn delete_tips(&self, sequences: &[u64]) -> Result<(), NewsroomError> {
        self.delete_and_count_tips(sequences).map(drop)
    }

    /// Like [`Inbox::delete_tips`], and returns the number of `sequences` that existed.
    pub fn delete_and_count_tips(&self, sequences: &[u64]) -> Result<usize, NewsroomError> {
        self.use_reserved_space(|| self.delete_in_chunks(sequences, |_| true))
    }

    /// Like [`Inbox::delete_and_count_tips`], but erases no reply other than `confirmed_reply_ids`:
    /// a thread with such a reply keeps its last tips. See [`Inbox::list_dependent_replies`].
    pub fn delete_confirmed_tips(
        &self,
        sequences: &[u64],
        confirmed_reply_ids: &[u64],
    ) -> Result<usize, NewsroomError> {
        let reply_ids = HashSet::<_>::from_iter(confirmed_reply_ids);
        self.use_reserved_space(|| self.delete_in_chunks(sequences, |id| reply_ids.contains(&id)))
    }

    fn delete_in_chunks(
        &self,
        sequences: &[u64],
        may_erase_reply: impl Fn(u64) -> bool,
    ) -> Result<usize, NewsroomError> {
        let (mut deleted_count, mut chunk_size) = (0, CHUNK_TIP_COUNT);
        let mut remainder = sequences;
        let false_requests = self.list_false_requests().unwrap_or_default();
        let delete_chunk = |transaction: &Connection, chunk: &[u64], needs_overwrite| {
            let (deleted, mut kept) = (HashSet::from_iter(chunk.iter().copied()), HashSet::new());
            for reply in self.read_replies(transaction, "true", [])? {
                if !may_erase_reply(reply.reply_id) {
                    kept.extend(list_last_tips(transaction, reply.thread_id, &deleted)?);
                }
            }
            let chunk = Vec::from_iter(chunk.iter().copied().filter(|item| !kept.contains(item)));
            if needs_overwrite {
                overwrite_tips(transaction, &chunk)?;
            }
            for &sequence in chunk.iter().filter(|sequence| false_requests.contains(sequence)) {
                cancel_request(transaction, sequence)?;
            }
            delete_rows(transaction, &chunk)
        };
        while !remainder.is_empty() {
            // On a nearly full disk, the log has no room for all chunks.
            if remainder.len() < sequences.len() {
                self.truncate_log();
            }
            chunk_size = chunk_size.min(remainder.len());
            deleted_count += self.retry_on_full_disk(&mut chunk_size, |tip_count| {
                let chunk = &remainder[..tip_count];
                match self.run_deletion(|transaction| delete_chunk(transaction, chunk, false)) {
                    Err(NewsroomError::DamagedDatabase { .. }) => {
                        self.run(|connection| verify_tip_pages(connection))?;
                        self.run_deletion(|transaction| delete_chunk(transaction, chunk, true))
                    }
                    result => result,
                }
            })?;
            remainder = &remainder[chunk_size..];
        }
        // The zeros must reach the file before it is shortened.
        self.erase_log()?;
        self.release_free_pages();
        Ok(deleted_count)
    }
}

/// Returns the number of `sequences` that existed.
fn delete_rows(transaction: &Connection, sequences: &[u64]) -> rusqlite::Result<usize> {
    let sql = "DELETE FROM tips WHERE sequence = ?1 RETURNING thread_id";
    let (mut delete, mut deleted_count) = (transaction.prepare_cached(sql)?, 0);
    for &sequence in sequences {
        let row = delete.query_row([sequence], |row| Ok(row.get(0).ok())).optional()?;
        deleted_count += usize::from(row.is_some());
        forget_entries(transaction, sequence)?;
        row.flatten().map_or(Ok(()), |id| delete_empty_thread(transaction, id))?;
    }
    Ok(deleted_count)
}

pub(super) fn read_last_sequence(connection: &Connection) -> rusqlite::Result<u64> {
    let sql = "SELECT coalesce(max(seq), 0) FROM sqlite_sequence WHERE name = 'tips'";
    connection.query_row(sql, [], |row| row.get(0))
}

/// Returns the Unix time in seconds of the start of the current hour.
pub(super) fn get_current_hour() -> u64 {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    now - now % ARRIVAL_RESOLUTION_SECONDS
}

/// Returns the hash by which the inbox recognises a repeat of the entry with `tip`.
pub(super) fn hash_entry(tip: &OpenedTip) -> Digest {
    match tip.part {
        None => hash_tip(tip.id, None, &tip.body),
        Some(part) if part.count == 1 => hash_part_entry(tip, part).0,
        Some(part) => hash_part_entry(tip, part).1,
    }
}

pub(super) fn hash_tip(tip_id: TipId, thread_id: Option<u64>, body: &[u8]) -> Digest {
    match thread_id {
        Some(thread_id) => hash_value("qmix/stored-thread-tip", &(tip_id, thread_id, body)),
        None => hash_value("qmix/stored-tip", &(tip_id, body)),
    }
}

/// A damaged table may return a row outside `queried_sequences`, and paging would then never end.
pub(super) fn read_sequence(
    row: &Row,
    queried_sequences: impl RangeBounds<u64>,
) -> rusqlite::Result<u64> {
    row.get(0).ok().filter(|sequence| queried_sequences.contains(sequence)).ok_or_else(|| {
        let message = "the file is damaged: its tips are out of order".into();
        rusqlite::Error::SqliteFailure(ffi::Error::new(ffi::SQLITE_CORRUPT), Some(message))
    })
}

fn build_unreadable_tip(sequence: u64) -> StoredTip {
    StoredTip {
        sequence,
        first_sequence: sequence,
        tip_id: TipId([0; 16]),
        received_at: 0,
        is_read: false,
        body: Vec::new(),
        missing_part_count: 0,
        thread_id: None,
        starts_thread: false,
        is_damaged: true,
    }
}

fn read_tip(
    inbox: &Inbox,
    row: &Row,
    queried_sequences: impl RangeBounds<u64>,
) -> rusqlite::Result<StoredTip> {
    let sequence = read_sequence(row, queried_sequences)?;
    // Damage can change a column's type as well as its value.
    let (tip_id, is_read) = (row.get(1).ok(), row.get(3).ok());
    let received_at = row.get(2).ok().filter(|&seconds: &u64| seconds <= MAX_UNIX_SECONDS);
    let body = row.get_ref(4)?.as_bytes().ok();
    let stored_id = TipId(tip_id.unwrap_or_default());
    let (decoded_id, body) =
        body.and_then(|body| inbox.decode_columns(stored_id, body.into())).unzip();
    let part_ranges = row.get_ref(5)?.as_blob_or_null().ok();
    let missing_part_count =
        part_ranges.and_then(|bytes| bytes.map_or(Some(0), count_missing_parts));
    Ok(StoredTip {
        sequence,
        first_sequence: row.get(7).unwrap_or(sequence),
        tip_id: decoded_id.unwrap_or(stored_id),
        received_at: received_at.unwrap_or_default(),
        is_read: is_read.unwrap_or_default(),
        missing_part_count: missing_part_count.unwrap_or_default(),
        thread_id: row.get(6).ok(),
        starts_thread: row.get(8).unwrap_or_default(),
        is_damaged: tip_id
            .and(received_at)
            .and(is_read)
            .and(body.as_ref())
            .and(missing_part_count)
            .is_none(),
        body: body.unwrap_or_default(),
    })
}
