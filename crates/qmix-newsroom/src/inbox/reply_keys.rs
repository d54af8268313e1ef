//! Keeps damage to `threads` from sending a reply to another source, and repairs the reply keys.
//!
//! No hash covers a row id, so a thread counts only if its row and the index of digests agree on it.
//! Every tip of a thread carries the reply key, which a rescan therefore finds again. An empty `record`
//! marks a damaged key whose rescan has started.

use qmix_crypto::Digest;
use rusqlite::types::Value;
use rusqlite::{Connection, OptionalExtension, Row, params};

use super::Inbox;
use super::cursors::start_rescan;
use super::salvage::Scan;
use super::threads::{UNKNOWN_KEY_ID, find_thread, hash_thread};
use crate::NewsroomError;

/// The digest of a thread, and its reply key if that is intact.
type ThreadRow = ([u8; 32], Option<[u8; 32]>);

/// Gives the tips of the rebuilt `target` their threads back, by the index of the damaged `source`.
pub(super) fn restore_threads(source: &Connection, target: &Connection) -> rusqlite::Result<()> {
    let index = "threads INDEXED BY sqlite_autoindex_threads_1";
    let mut is_missing = target.prepare(
        "SELECT 1 FROM tips WHERE thread_id = ?1 AND ?1 NOT IN (SELECT thread_id FROM threads)",
    )?;
    let mut insert = target.prepare(
        "INSERT INTO threads VALUES (?1, ?2, ?3, x'') ON CONFLICT (digest) DO UPDATE SET thread_id = ?1
         WHERE NOT EXISTS (SELECT 1 FROM tips WHERE tips.thread_id = threads.thread_id)",
    )?;
    let mut row_count = 0;
    for record in Scan::read_rows(source, "rowid, digest", index)?.records {
        if let [thread_id @ Value::Integer(_), digest @ Value::Blob(_)] = &record[..]
            && is_missing.exists([thread_id])?
        {
            row_count += insert.execute(params![thread_id, digest, UNKNOWN_KEY_ID])?;
        }
    }
    if row_count > 0 { start_rescan(target) } else { Ok(()) }
}

impl Inbox {
    /// Returns the reply key of `thread_id`, unless that or the row's id is damaged.
    pub(super) fn read_reply_key(
        &self,
        transaction: &Connection,
        thread_id: u64,
    ) -> rusqlite::Result<Option<[u8; 32]>> {
        let Some((digest, reply_key)) = self.read_thread_row(transaction, thread_id)? else {
            return Ok(None);
        };
        let is_indexed = find_thread(transaction, digest)? == Some(thread_id);
        Ok(reply_key.filter(|_| is_indexed))
    }

    fn read_thread_row(
        &self,
        transaction: &Connection,
        thread_id: u64,
    ) -> rusqlite::Result<Option<ThreadRow>> {
        let sql = "SELECT digest, record, key_id FROM threads WHERE thread_id = ?1";
        let read_row = |row: &Row| {
            let (stored, reply_key) =
                (row.get(0).unwrap_or_default(), self.decode_record(row.get_ref(1)?));
            let computed = (row.get(2).ok().zip(reply_key))
                .map(|(key_id, reply_key)| self.compute_thread_digest(key_id, reply_key));
            // The stored digest is damaged if the index has that of the checksummed reply key for this row.
            match computed {
                Some(digest)
                    if digest != stored && find_thread(transaction, digest)? == Some(thread_id) =>
                {
                    Ok((digest, reply_key))
                }
                _ => Ok((stored, reply_key)),
            }
        };
        transaction.prepare_cached(sql)?.query_row([thread_id], read_row).optional()
    }

    /// Returns whether the row `thread_id` has `digest`, as the index says. If so, it replaces a
    /// damaged reply key.
    pub(super) fn confirm_thread(
        &self,
        transaction: &Connection,
        thread_id: u64,
        digest: Digest,
        (key_id, reply_key): (i64, [u8; 32]),
    ) -> rusqlite::Result<bool> {
        if self.skips_thread_rows {
            return Ok(true);
        }
        let row = self.read_thread_row(transaction, thread_id)?;
        let row = row.filter(|row| row.0 == self.blind_digest(digest));
        if let Some((_, None)) = row {
            let sql = "UPDATE threads SET (key_id, record) = (?2, ?3) WHERE thread_id = ?1";
            transaction.execute(sql, params![thread_id, key_id, self.encode_record(&reply_key)])?;
        }
        Ok(row.is_some())
    }

    /// Stores `reply_key` again in each of its threads in which it is damaged.
    pub(super) fn repair_reply_key(
        &self,
        transaction: &Connection,
        reply_key: [u8; 32],
    ) -> rusqlite::Result<()> {
        let mut select = transaction.prepare_cached("SELECT key_id FROM keys UNION SELECT ?1")?;
        for key_id in select.query_map([UNKNOWN_KEY_ID], |row| row.get(0))? {
            let (key_id, digest) = key_id.map(|key_id| (key_id, hash_thread(key_id, reply_key)))?;
            if let Some(thread_id) = find_thread(transaction, self.blind_digest(digest))? {
                self.confirm_thread(transaction, thread_id, digest, (key_id, reply_key))?;
            }
        }
        Ok(())
    }

    /// Fails if a reply key is damaged, and starts one rescan for it.
    pub fn verify_reply_keys(&self) -> Result<(), NewsroomError> {
        let mut damaged_ids = Vec::<u64>::new();
        self.run(|connection| {
            let mut select = connection.prepare("SELECT thread_id, record FROM threads")?;
            let mut rows = select.query([])?;
            while let Some(row) = rows.next()? {
                if self.decode_record::<[u8; 32]>(row.get_ref(1)?).is_none() {
                    damaged_ids.push(row.get(0)?);
                }
            }
            Ok(())
        })?;
        if damaged_ids.is_empty() {
            return Ok(());
        }
        self.run_transaction(|transaction| {
            let mut row_count = 0;
            for thread_id in &damaged_ids {
                // Another process may have repaired the key meanwhile.
                let row = self.read_thread_row(transaction, *thread_id)?;
                if let Some((_, None)) = row {
                    let sql = "UPDATE threads SET record = x'' WHERE thread_id = ?1 AND record IS NOT x''";
                    row_count += transaction.execute(sql, [thread_id])?;
                }
            }
            if row_count > 0 { start_rescan(transaction) } else { Ok(()) }
        })?;
        let (path, key_count) = (self.path.to_path_buf(), damaged_ids.len());
        Err(NewsroomError::DamagedReplyKeys { path, key_count })
    }
}
