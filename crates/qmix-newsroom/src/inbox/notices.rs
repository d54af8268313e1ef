//! Findings of followers, which the inbox keeps until its user dismisses them.

use std::fmt;

use rusqlite::{Connection, Row};
use serde::{Deserialize, Serialize};

use super::Inbox;
use crate::NewsroomError;

/// Its JSON encoding is a part of the inbox format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Notice {
    /// The relays had deleted these batches, which may have had tips for the mailbox.
    Gap { cascade: u32, first_batch: u64, last_batch: u64 },
    /// The relays hold an acknowledgement by the mailbox's key that this inbox did not send.
    OtherInbox,
    /// The service of a cascade ended before the inbox had all its batches.
    EndedCascade { cascade: u32 },
    /// A cascade was removed before it had delivered all its tips. The directory keeps saying so, so a
    /// dismissal keeps the row, with a negative identifier.
    UndrainedCascade { cascade: u32 },
    /// Damage to the database has removed this many tips.
    LostTips { tip_count: u64 },
    /// Stands for the notices that damage has made unreadable.
    Unreadable,
}

impl Notice {
    /// Returns whether the inbox may lack tips.
    pub fn is_error(&self) -> bool {
        !matches!(self, Self::OtherInbox)
    }

    /// Stores the notice unless the inbox has an equal one.
    pub(super) fn insert_row(self, transaction: &Connection) -> rusqlite::Result<()> {
        let content = serde_json::to_string(&self).expect("a notice has only integer fields");
        // An ignored row would still write the table's sequence, which fails on a full disk.
        if transaction.prepare("SELECT 1 FROM notices WHERE content = ?1")?.exists([&content])? {
            return Ok(());
        }
        transaction
            .execute("INSERT OR IGNORE INTO notices (content) VALUES (?1)", [content])
            .map(drop)
    }
}

impl fmt::Display for Notice {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Gap { cascade, first_batch, last_batch } => write!(
                formatter,
                "tips may be missing: cascade {cascade} deleted batches {first_batch} to \
                 {last_batch} before this inbox stored them; look for another inbox with this key, \
                 or a newer backup"
            ),
            Self::EndedCascade { cascade } => write!(
                formatter,
                "tips may be missing: the authority removed cascade {cascade} before this inbox had \
                 all its batches; look for another inbox with this key, or a newer backup"
            ),
            Self::UndrainedCascade { cascade } => write!(
                formatter,
                "tips may be missing: the authority removed cascade {cascade} before it had drained, so \
                 its last tips may never arrive"
            ),
            Self::LostTips { tip_count } => write!(
                formatter,
                "tips are missing: damage to the inbox's file has removed {tip_count}; those that \
                 the relays no longer have may be in an earlier backup"
            ),
            Self::Unreadable => formatter.write_str(
                "tips may be missing: damage to the inbox's file has removed its notices, which may \
                 have reported a gap or another inbox; an earlier backup may have them",
            ),
            Self::OtherInbox => formatter.write_str(
                "another inbox has acknowledged tips with this mailbox's key; unless you run a \
                 second inbox, restored a backup or changed the inbox's path, the key has leaked \
                 and must be replaced",
            ),
        }
    }
}

impl Inbox {
    /// Stores `notice` unless the inbox has an equal one.
    pub fn record_notice(&self, notice: Notice) -> Result<(), NewsroomError> {
        self.run_transaction(|transaction| notice.insert_row(transaction))
    }

    /// Returns the notices with their ascending identifiers.
    pub fn list_notices(&self) -> Result<Vec<(u64, Notice)>, NewsroomError> {
        let read_notice = |row: &Row| {
            let notice = serde_json::from_slice(row.get_ref(1)?.as_bytes().unwrap_or_default());
            Ok((row.get(0)?, notice.unwrap_or(Notice::Unreadable)))
        };
        let sql = "SELECT notice_id, content FROM notices WHERE notice_id > 0 ORDER BY notice_id";
        self.run(|connection| connection.prepare_cached(sql)?.query_map([], read_notice)?.collect())
    }

    /// Removes the notices whose identifier is at most `last_id`.
    pub fn dismiss_notices(&self, last_id: u64) -> Result<(), NewsroomError> {
        let statements = [
            "UPDATE notices SET notice_id = -notice_id
             WHERE notice_id BETWEEN 1 AND ?1 AND content GLOB '{\"undrained_cascade\":*'",
            "DELETE FROM notices WHERE notice_id BETWEEN 1 AND ?1",
        ];
        self.run_transaction(|transaction| {
            statements.iter().try_for_each(|sql| transaction.execute(sql, [last_id]).map(drop))
        })
    }
}
