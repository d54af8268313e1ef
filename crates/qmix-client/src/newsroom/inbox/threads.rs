//! A thread is the tips that have one reply key and were sent to one key of the mailbox.
//!
//! Whoever has a reply key can add tips to its thread, so no public method returns one.

use qmix_crypto::{Digest, MailboxPublicKey, hash_value};
use rusqlite::{Connection, OptionalExtension, Row, params};

use super::{Inbox, ReplyState, StoredReply};
use crate::newsroom::NewsroomError;

/// The reply key of a tip whose source reads no replies.
const NO_REPLY_KEY: [u8; 32] = [0; 32];

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Thread {
    /// Starts at 1 and is never reused.
    pub thread_id: u64,
    /// Unlike `thread_id`, it names no other thread in another inbox.
    pub digest: Digest,
    /// The key of the mailbox to which the tips were sent.
    pub sealing_key: MailboxPublicKey,
    /// The tips, oldest first.
    pub sequences: Vec<u64>,
    /// Oldest first.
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
        reply_key: [u8; 32],
    ) -> rusqlite::Result<Option<u64>> {
        if reply_key == NO_REPLY_KEY {
            return Ok(None);
        }
        let digest = self.compute_thread_digest(self.key_id, reply_key);
        if let Some(thread_id) = find_thread(transaction, digest)? {
            return Ok(Some(thread_id));
        }
        let sql = "INSERT INTO threads (digest, key_id, record) VALUES (?1, ?2, ?3)";
        let values = params![digest, self.key_id, self.encode_record(&reply_key)];
        Ok(Some(transaction.prepare_cached(sql)?.insert(values)? as u64))
    }

    /// With `key_id`, the thief of a replaced key cannot continue its threads through the new key.
    pub(super) fn compute_thread_digest(&self, key_id: i64, reply_key: [u8; 32]) -> [u8; 32] {
        self.blind_digest(hash_value("qmix/thread", &(key_id, reply_key)))
    }

    /// Returns the thread of tip `sequence`, or `None` if it has none or does not exist.
    pub fn read_thread(&self, sequence: u64) -> Result<Option<Thread>, NewsroomError> {
        self.run(|connection| {
            let snapshot = connection.transaction()?;
            let read_row = |row: &Row| {
                let thread_id = row.get(0)?;
                let sql = "SELECT sequence FROM tips WHERE thread_id = ?1 ORDER BY sequence";
                Ok(Thread {
                    thread_id,
                    digest: Digest(row.get(1)?),
                    sealing_key: MailboxPublicKey(row.get(2)?),
                    sequences: (snapshot.prepare_cached(sql)?)
                        .query_map([thread_id], |row| row.get(0))?
                        .collect::<Result<_, _>>()?,
                    replies: self.read_replies(&snapshot, "thread_id = ?1", [thread_id])?,
                })
            };
            let sql = "SELECT thread_id, digest, sealing_key
                       FROM tips JOIN threads USING (thread_id) JOIN keys USING (key_id)
                       WHERE sequence = ?1";
            snapshot.query_row(sql, [sequence], read_row).optional()
        })
    }

    pub fn get_thread_position(&self, sequence: u64) -> Result<ThreadPosition, NewsroomError> {
        let sql = "SELECT 1 FROM tips
                   WHERE thread_id = (SELECT thread_id FROM tips WHERE sequence = ?1) AND sequence < ?1";
        let condition =
            "thread_id = (SELECT thread_id FROM tips WHERE sequence = ?1) AND after_sequence >= ?1";
        self.run(|connection| {
            let replies = self.read_replies(connection, condition, [sequence])?;
            let mut states = replies.iter().map(|reply| reply.state);
            Ok(ThreadPosition {
                is_follow_up: connection.prepare_cached(sql)?.exists([sequence])?,
                is_answered: states.clone().any(|state| matches!(state, ReplyState::Published(_))),
                has_pending_reply: states.any(|state| state.is_pending()),
            })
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
