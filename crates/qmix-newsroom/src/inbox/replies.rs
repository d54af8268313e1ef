//! The newsroom's replies, and how far each has got.

use qmix_crypto::{Digest, MAX_REPLY_TEXT_BYTES, SealedReply};
use rusqlite::{Connection, OptionalExtension, Params, Row, params};
use serde::{Deserialize, Serialize};

use super::Inbox;
use super::tips::get_current_hour;
use crate::NewsroomError;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredReply {
    /// Starts at 1 and is never reused.
    pub reply_id: u64,
    pub thread_id: u64,
    /// The newest tip of the thread when the reply was written.
    pub after_sequence: u64,
    /// Unix time in seconds of the start of the hour in which the reply was written.
    pub written_at: u64,
    pub text: String,
    pub state: ReplyState,
    /// Every post has these bytes, so a source shows the reply once. `None` if it is damaged.
    pub(crate) sealed: Option<SealedReply>,
}

/// Its JSON encoding is a part of the inbox format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplyState {
    Queued,
    /// Earlier replies use up the quota of the current period.
    WaitingForQuota,
    /// Any reply file may have the reply, as after a restore.
    Posting,
    /// A post has started and has no receipt, so the file of this slot or a later one may have it.
    Unconfirmed(ReplySlot),
    /// The post has a receipt, but its epoch has no certified file yet.
    Posted(ReplySlot),
    /// The exits omitted the reply, because the quota of the slot's period was used up.
    OverQuota(ReplySlot),
    /// The reply is in a certified file.
    Published(ReplySlot),
    /// The stored row has changed, so the reply is not posted.
    Damaged,
}

/// The file for which a reply is posted, and the key that signs it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReplySlot {
    pub cascade: u32,
    pub epoch: u64,
    /// The directory version that added the signing key.
    pub key_version: u64,
}

impl ReplyState {
    /// Returns the name that JSON output uses.
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Queued => "queued",
            Self::WaitingForQuota | Self::OverQuota(_) => "waiting_for_quota",
            Self::Posting | Self::Unconfirmed(_) => "posting",
            Self::Posted(_) => "posted",
            Self::Published(_) => "published",
            Self::Damaged => "damaged",
        }
    }

    /// Returns whether the reply needs a further round of `send_replies` to be published.
    pub fn is_pending(&self) -> bool {
        !matches!(self, Self::Published(_) | Self::Damaged)
    }

    fn to_json(self) -> String {
        serde_json::to_string(&self).expect("a state has only integer fields")
    }
}

/// Why [`Inbox::queue_reply`] stored nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReplyRefusal {
    #[error("the reply is empty")]
    Empty,
    #[error("the reply has {0} bytes, and the limit is {MAX_REPLY_TEXT_BYTES}")]
    TooLong(usize),
    #[error("tip {0} does not exist")]
    UnknownTip(u64),
    #[error("tip {0} was sent without a passphrase, so its source cannot read a reply")]
    NoReplyKey(u64),
    #[error(
        "tip {0} is damaged or has an invalid reply key, so it cannot be answered; `backup` reports any \
         damage"
    )]
    InvalidReplyKey(u64),
}

/// The column `record`: `written_at`, the text and its sealed form.
type ReplyRecord = (u64, String, SealedReply);

/// Records that the inbox from which a backup was made may have posted its pending replies since.
pub(super) fn mark_pending_replies_as_posting(transaction: &Connection) -> rusqlite::Result<()> {
    let sql = "UPDATE replies SET state = ?1 WHERE state NOT LIKE '{\"published\":%'";
    transaction.execute(sql, [ReplyState::Posting.to_json()]).map(drop)
}

fn read_state(row: &Row) -> Option<ReplyState> {
    serde_json::from_str(row.get_ref("state").ok()?.as_str().ok()?).ok()
}

/// Returns `text` without surrounding white space, and with line feeds as line endings.
pub fn normalize_reply_text(text: &str) -> String {
    text.trim().replace("\r\n", "\n").replace('\r', "\n")
}

impl Inbox {
    /// Durably adds `text`, after [`normalize_reply_text`], to the thread of tip `sequence`. If the
    /// thread ends with an equal, unpublished reply, it returns that one, so a prompt retry is safe.
    pub fn queue_reply(&self, sequence: u64, text: &str) -> Result<StoredReply, NewsroomError> {
        let text = normalize_reply_text(text);
        match text.len() {
            0 => return Err(ReplyRefusal::Empty.into()),
            1..=MAX_REPLY_TEXT_BYTES => {}
            length => return Err(ReplyRefusal::TooLong(length).into()),
        }
        let network = self.read_network()?;
        let reply = self.run_transaction(|transaction| {
            self.insert_reply(transaction, network, sequence, text)
        })?;
        if matches!(reply, Err(ReplyRefusal::InvalidReplyKey(_)))
            && let Err(error) = self.verify_reply_keys()
        {
            tracing::warn!("{error}");
        }
        self.truncate_log();
        Ok(reply?)
    }

    fn insert_reply(
        &self,
        transaction: &Connection,
        network: Option<Digest>,
        sequence: u64,
        text: String,
    ) -> rusqlite::Result<Result<StoredReply, ReplyRefusal>> {
        let Some(tip) = self.read_verified_tip(transaction, sequence)? else {
            return Ok(Err(ReplyRefusal::UnknownTip(sequence)));
        };
        let Some(thread_id) = tip.thread_id else {
            return Ok(Err(ReplyRefusal::NoReplyKey(sequence)));
        };
        // A damaged tip may name the thread of another source.
        let sealed =
            self.seal_reply(transaction, network, thread_id, &text)?.filter(|_| !tip.is_damaged);
        let Some(sealed) = sealed else { return Ok(Err(ReplyRefusal::InvalidReplyKey(sequence))) };
        let sql = "SELECT max(coalesce(first_sequence, sequence)) FROM tips WHERE thread_id = ?1";
        let after_sequence = transaction.query_row(sql, [thread_id], |row| row.get(0))?;
        if let Some(last) = self.read_replies(transaction, "thread_id = ?1", [thread_id])?.pop()
            && (last.after_sequence, &last.text) == (after_sequence, &text)
            && !matches!(last.state, ReplyState::Published(_))
        {
            return Ok(Ok(last));
        }
        let record: ReplyRecord = (get_current_hour(), text, sealed);
        let sql = "INSERT INTO replies (thread_id, after_sequence, state, record)
                   VALUES (?1, ?2, ?3, ?4) RETURNING *";
        let values = params![
            thread_id,
            after_sequence,
            ReplyState::Queued.to_json(),
            self.encode_record(&record)
        ];
        transaction.query_row(sql, values, |row| self.read_reply(row)).map(Ok)
    }

    fn seal_reply(
        &self,
        transaction: &Connection,
        network: Option<Digest>,
        thread_id: u64,
        text: &str,
    ) -> rusqlite::Result<Option<SealedReply>> {
        let Some(reply_key) = self.read_reply_key(transaction, thread_id)? else { return Ok(None) };
        Ok(network.and_then(|network| {
            SealedReply::seal(&mut rand::rng(), network, &reply_key, text.as_bytes()).ok()
        }))
    }

    /// Returns the replies of all threads, oldest first.
    pub fn list_replies(&self) -> Result<Vec<StoredReply>, NewsroomError> {
        self.run(|connection| self.read_replies(connection, "true", []))
    }

    /// Like [`Self::list_replies`], for those that [`ReplyState::is_pending`]. It decodes no published one.
    pub fn list_pending_replies(&self) -> Result<Vec<StoredReply>, NewsroomError> {
        let read_row = |row: &Row| match read_state(row) {
            Some(ReplyState::Published(_)) => Ok(None),
            _ => self.read_reply(row).map(|reply| reply.state.is_pending().then_some(reply)),
        };
        self.run(|connection| {
            let mut select =
                connection.prepare_cached("SELECT * FROM replies ORDER BY reply_id")?;
            select.query_map([], read_row)?.filter_map(Result::transpose).collect()
        })
    }

    pub(super) fn read_replies(
        &self,
        connection: &Connection,
        condition: &'static str,
        values: impl Params,
    ) -> rusqlite::Result<Vec<StoredReply>> {
        let sql = format!("SELECT * FROM replies WHERE {condition} ORDER BY reply_id");
        connection.prepare_cached(&sql)?.query_map(values, |row| self.read_reply(row))?.collect()
    }

    fn read_reply(&self, row: &Row) -> rusqlite::Result<StoredReply> {
        let record: Option<ReplyRecord> = self.decode_record(row.get_ref("record")?);
        let (written_at, text, state, sealed) = match record {
            // A repeated post is harmless, so it is the remedy for a damaged state.
            Some((written_at, text, sealed)) => {
                (written_at, text, read_state(row).unwrap_or(ReplyState::Posting), Some(sealed))
            }
            None => (0, String::new(), ReplyState::Damaged, None),
        };
        Ok(StoredReply {
            reply_id: row.get("reply_id")?,
            thread_id: row.get("thread_id").unwrap_or_default(),
            after_sequence: row.get("after_sequence").unwrap_or_default(),
            written_at,
            text,
            state,
            sealed,
        })
    }

    /// Changes nothing and returns false if another process has deleted the reply or changed its state.
    pub(crate) fn replace_reply_state(
        &self,
        reply_id: u64,
        expected_state: ReplyState,
        state: ReplyState,
    ) -> Result<bool, NewsroomError> {
        self.run_transaction(|transaction| {
            let stored = self.read_replies(transaction, "reply_id = ?1", [reply_id])?.pop();
            let sql = "UPDATE replies SET state = ?2 WHERE reply_id = ?1";
            Ok(stored.is_some_and(|reply| reply.state == expected_state)
                && transaction.execute(sql, params![reply_id, state.to_json()])? > 0)
        })
    }

    /// Erases a reply like [`Inbox::delete_tips`], and returns its last state if it existed. That
    /// does not withdraw one that was posted.
    pub fn delete_reply(&self, reply_id: u64) -> Result<Option<ReplyState>, NewsroomError> {
        let sql = "DELETE FROM replies WHERE reply_id = ?1 RETURNING *";
        let delete_row = |transaction: &Connection| {
            transaction.query_row(sql, [reply_id], |row| self.read_reply(row)).optional()
        };
        self.use_reserved_space(|| {
            let reply = self.retry_on_full_disk(&mut 1, |_| self.run_deletion(delete_row))?;
            self.erase_log().map(|()| reply.map(|reply| reply.state))
        })
    }
}
