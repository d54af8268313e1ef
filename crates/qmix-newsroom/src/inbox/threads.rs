//! A thread is the tips that have one reply key and were sent to one key of the mailbox.
//!
//! Whoever has a reply key can add tips to its thread, so no public method returns one.

use std::collections::HashSet;

use qmix_crypto::{Digest, MailboxPublicKey, hash_value};
use rusqlite::{Connection, OptionalExtension, Row, params};

use super::lookup::find_row;
use super::recovery::skip_unreadable_row;
use super::{Inbox, ReplyState, StoredReply};
use crate::NewsroomError;

/// The reply key of a tip whose source reads no replies.
const NO_REPLY_KEY: [u8; 32] = [0; 32];
/// The `key_id` of a thread whose key the inbox has never had, such as a lost one.
pub(super) const UNKNOWN_KEY_ID: i64 = 0;

/// The SQL expression by which the tips of a thread are ordered.
const THREAD_ORDER: &str = "starts_thread IS NOT 1, coalesce(first_sequence, sequence)";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Thread {
    /// Starts at 1 and is never reused.
    pub thread_id: u64,
    /// Unlike `thread_id`, it names no other thread in another inbox. A passphrase does not change it.
    pub digest: Digest,
    /// The key of the mailbox to which the tips were sent, or zeros if the inbox lacks it.
    pub sealing_key: MailboxPublicKey,
    /// The tip that its source has marked as the first, and the others in the order of their first parts.
    pub sequences: Vec<u64>,
    /// Oldest first. Each `after_sequence` is an item of `sequences`, or 0 before the first.
    pub replies: Vec<StoredReply>,
}

/// What surrounds a tip in its thread.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ThreadPosition {
    pub is_follow_up: bool,
    /// A reply that follows the tip is published.
    pub is_answered: bool,
    /// A reply that follows the tip is not published yet.
    pub has_pending_reply: bool,
}

pub(super) fn hash_thread(key_id: i64, reply_key: [u8; 32]) -> Digest {
    hash_value("qmix/thread", &(key_id, reply_key))
}

/// `digest` is a result of [`Inbox::compute_thread_digest`].
pub(super) fn find_thread(
    transaction: &Connection,
    digest: [u8; 32],
) -> rusqlite::Result<Option<u64>> {
    let sql = "SELECT thread_id FROM threads WHERE digest = ?1";
    transaction.prepare_cached(sql)?.query_row([digest], |row| row.get(0)).optional()
}

impl Inbox {
    /// Returns the thread of `reply_key`, which it creates if necessary.
    pub(super) fn ensure_thread(
        &self,
        transaction: &Connection,
        key_id: i64,
        reply_key: [u8; 32],
    ) -> rusqlite::Result<Option<u64>> {
        if reply_key == NO_REPLY_KEY {
            return Ok(None);
        }
        let mut digest = hash_thread(key_id, reply_key);
        while let Some(thread_id) = find_thread(transaction, self.blind_digest(digest))? {
            if self.confirm_thread(transaction, thread_id, digest, (key_id, reply_key))? {
                return Ok(Some(thread_id));
            }
            // A row id is damaged and may name another source's thread, so the tip starts a new one.
            digest = hash_value("qmix/next-thread", &digest);
        }
        let sql = "INSERT INTO threads (digest, key_id, record) VALUES (?1, ?2, ?3)";
        let values = params![self.blind_digest(digest), key_id, self.encode_record(&reply_key)];
        Ok(Some(transaction.prepare_cached(sql)?.insert(values)? as u64))
    }

    /// With `key_id`, the thief of a replaced key cannot continue its threads through the new key.
    pub(super) fn compute_thread_digest(&self, key_id: i64, reply_key: [u8; 32]) -> [u8; 32] {
        self.blind_digest(hash_thread(key_id, reply_key))
    }

    /// Returns the thread of tip `sequence`, or `None` if it has none, is unreadable or does not exist.
    pub fn read_thread(&self, sequence: u64) -> Result<Option<Thread>, NewsroomError> {
        self.run(|connection| {
            let snapshot = connection.transaction()?;
            let read_row = |row: &Row| {
                let thread_id = row.get(0)?;
                let tips = list_thread_tips(&snapshot, thread_id)?;
                let mut replies = self.read_replies(&snapshot, "thread_id = ?1", [thread_id])?;
                for reply in &mut replies {
                    let previous_tip = tips.iter().rfind(|tip| tip.0 <= reply.after_sequence);
                    reply.after_sequence = previous_tip.map_or(0, |tip| tip.1);
                }
                Ok(Thread {
                    thread_id,
                    digest: match self.decode_record(row.get_ref(4)?) {
                        Some(reply_key) => hash_thread(row.get(3)?, reply_key),
                        None => Digest(row.get(1)?),
                    },
                    sealing_key: MailboxPublicKey(row.get::<_, Option<_>>(2)?.unwrap_or_default()),
                    sequences: tips.iter().map(|tip| tip.1).collect(),
                    replies,
                })
            };
            // A join with `tips` would miss a tip that damage to another row hides.
            let read_id = |row: &Row| Ok(row.get::<_, u64>(0).ok());
            let result = find_row(&snapshot, "thread_id", sequence, read_id);
            let Some(thread_id) = skip_unreadable_row(result)?.flatten().flatten() else {
                return Ok(None);
            };
            let sql = "SELECT thread_id, digest, sealing_key, key_id, record
                       FROM threads LEFT JOIN keys USING (key_id) WHERE thread_id = ?1";
            skip_unreadable_row(snapshot.query_row(sql, [thread_id], read_row).optional())
                .map(Option::flatten)
        })
    }

    /// Returns the newest tip of `thread_id`, or `None` if all have been deleted.
    pub fn find_thread_tip(&self, thread_id: u64) -> Result<Option<u64>, NewsroomError> {
        self.run(|connection| Ok(list_thread_sequences(connection, thread_id)?.into_iter().max()))
    }

    /// Returns the default if damage makes the tip or its thread unreadable.
    pub fn get_thread_position(&self, sequence: u64) -> Result<ThreadPosition, NewsroomError> {
        let read_position = |connection: &Connection| {
            let sql = "SELECT thread_id, coalesce(first_sequence, sequence) FROM tips
                       WHERE sequence = ?1";
            let read_row = |row: &Row| Ok(<(u64, u64)>::try_from(row).ok());
            let tip = connection.prepare_cached(sql)?.query_row([sequence], read_row).optional()?;
            let Some((thread_id, first_sequence)) = tip.flatten() else {
                return Ok(ThreadPosition::default());
            };
            let sql = format!(
                "SELECT 1 FROM tips WHERE thread_id = ?1
                 AND ({THREAD_ORDER}) < (SELECT {THREAD_ORDER} FROM tips WHERE sequence = ?2)"
            );
            let is_follow_up = connection.prepare_cached(&sql)?.exists([thread_id, sequence])?;
            let replies = self.read_replies(connection, "thread_id = ?1", [thread_id])?;
            let is_later = |reply: &StoredReply| reply.after_sequence >= first_sequence;
            let is_published =
                |reply: &StoredReply| matches!(reply.state, ReplyState::Published(_));
            Ok(ThreadPosition {
                is_follow_up,
                is_answered: replies.iter().any(|reply| is_later(reply) && is_published(reply)),
                // The thread's first tip also stands for the deleted tips before it.
                has_pending_reply: (replies.iter())
                    .any(|reply| reply.state.is_pending() && (is_later(reply) || !is_follow_up)),
            })
        };
        self.run(|connection| {
            skip_unreadable_row(read_position(connection)).map(Option::unwrap_or_default)
        })
    }

    /// Returns the replies that a deletion of `sequences` would erase, with their threads' last tips.
    pub fn list_dependent_replies(
        &self,
        sequences: &[u64],
    ) -> Result<Vec<StoredReply>, NewsroomError> {
        let deleted = HashSet::from_iter(sequences.iter().copied());
        self.run(|connection| {
            let (snapshot, mut replies) = (connection.transaction()?, Vec::new());
            for reply in self.read_replies(&snapshot, "true", [])? {
                if !list_last_tips(&snapshot, reply.thread_id, &deleted)?.is_empty() {
                    replies.push(reply);
                }
            }
            Ok(replies)
        })
    }

    /// Returns the ascending sequences of the tips whose thread has a reply.
    pub fn list_conversation_tips(&self) -> Result<Vec<u64>, NewsroomError> {
        let sql = "SELECT sequence FROM tips WHERE thread_id IN (SELECT thread_id FROM replies)
                   ORDER BY sequence";
        self.run(|connection| {
            connection.prepare_cached(sql)?.query_map([], |row| row.get(0))?.collect()
        })
    }
}

/// Reads only the index, so a damaged row hides no other.
fn list_thread_sequences(connection: &Connection, thread_id: u64) -> rusqlite::Result<Vec<u64>> {
    let mut select = connection.prepare_cached("SELECT sequence FROM tips WHERE thread_id = ?1")?;
    select.query_map([thread_id], |row| row.get(0))?.collect()
}

/// Returns the tips of `thread_id` if all of them are in `deleted_sequences`, and otherwise none.
pub(super) fn list_last_tips(
    connection: &Connection,
    thread_id: u64,
    deleted_sequences: &HashSet<u64>,
) -> rusqlite::Result<Vec<u64>> {
    let sequences = list_thread_sequences(connection, thread_id)?;
    let is_emptied = sequences.iter().all(|sequence| deleted_sequences.contains(sequence));
    Ok(if is_emptied { sequences } else { Vec::new() })
}

/// Returns the first and the current sequence of each tip of `thread_id`, in the thread's order.
fn list_thread_tips(connection: &Connection, thread_id: u64) -> rusqlite::Result<Vec<(u64, u64)>> {
    let mut select_order = connection
        .prepare_cached(&format!("SELECT {THREAD_ORDER} FROM tips WHERE sequence = ?1"))?;
    let mut tips = Vec::new();
    for sequence in list_thread_sequences(connection, thread_id)? {
        let order = select_order.query_row([sequence], |row| Ok(row.try_into().ok())).optional();
        let order: Option<(bool, u64)> = skip_unreadable_row(order)?.flatten().flatten();
        tips.push((order.unwrap_or((true, sequence)), sequence));
    }
    tips.sort();
    Ok(tips.into_iter().map(|((_, first_sequence), sequence)| (first_sequence, sequence)).collect())
}

/// Moves the replies of `thread_id` to `successor_id` and deletes it, if it has no tip. Both threads
/// must have the same reply key.
pub(super) fn merge_empty_thread(
    transaction: &Connection,
    thread_id: u64,
    successor_id: u64,
) -> rusqlite::Result<()> {
    let sql = "UPDATE replies SET thread_id = ?2
               WHERE thread_id = ?1 AND NOT EXISTS (SELECT 1 FROM tips WHERE thread_id = ?1)";
    transaction.prepare_cached(sql)?.execute([thread_id, successor_id])?;
    delete_empty_thread(transaction, thread_id)
}

/// Deletes the reply key and the replies of `thread_id` if it has no tip.
pub(super) fn delete_empty_thread(
    transaction: &Connection,
    thread_id: u64,
) -> rusqlite::Result<()> {
    if !transaction
        .prepare_cached("SELECT 1 FROM tips WHERE thread_id = ?1")?
        .exists([thread_id])?
    {
        for sql in
            ["DELETE FROM replies WHERE thread_id = ?1", "DELETE FROM threads WHERE thread_id = ?1"]
        {
            transaction.prepare_cached(sql)?.execute([thread_id])?;
        }
    }
    Ok(())
}
