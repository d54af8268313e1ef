//! The tags by which sources find their replies in the exits' table.

use std::collections::BTreeMap;

use qmix_crypto::MailboxPublicKey;
use qmix_protocol::replies::{CHECKED_KEY_COUNT, MAX_THREAD_REPLY_COUNT, ReplyTag};
use rusqlite::{Connection, OptionalExtension};

use super::{Inbox, StoredReply};
use crate::NewsroomError;

/// What a reply's tag is computed from, apart from the directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ThreadTag {
    pub reply_id: u64,
    /// For a key index of 0.
    pub tag: ReplyTag,
    /// The key to which the thread's tips were sent, unless the inbox never had it.
    pub sealing_key: Option<MailboxPublicKey>,
}

/// Why a queued reply is not posted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TagError {
    #[error("the reply key of its thread is damaged; `backup` starts the repair")]
    DamagedKey,
    #[error("its thread has the tag of an earlier one, whose replies it would displace; delete it")]
    Collision,
    #[error(
        "its source reads only the threads of the mailbox's newest {CHECKED_KEY_COUNT} keys; delete it"
    )]
    OldKey,
}

/// A reply, with its tag or the reason why it has none.
type TaggedReply = (StoredReply, Result<ThreadTag, TagError>);

impl Inbox {
    /// Tags are public and short, so a source can choose a reply key with another thread's tag. The
    /// later of such threads gets no reply that would push one out of the table.
    pub(crate) fn attach_tags(
        &self,
        replies: Vec<StoredReply>,
    ) -> Result<Vec<TaggedReply>, NewsroomError> {
        if replies.is_empty() {
            return Ok(Vec::new());
        }
        self.run(|connection| {
            let uses = self.count_tag_uses(connection)?;
            let mut select = connection.prepare(
                "SELECT sealing_key FROM threads JOIN keys USING (key_id) WHERE thread_id = ?1",
            )?;
            let mut compute_tag = |&StoredReply { reply_id, thread_id, .. }| {
                let Some(reply_key) = self.read_reply_key(connection, thread_id)? else {
                    return Ok(Err(TagError::DamagedKey));
                };
                let tag = ReplyTag::derive(&reply_key, 0);
                let (first_key, reply_count) = uses.get(&tag).copied().unwrap_or_default();
                if first_key != reply_key && reply_count > MAX_THREAD_REPLY_COUNT {
                    return Ok(Err(TagError::Collision));
                }
                let sealing_key =
                    select.query_row([thread_id], |row| Ok(row.get(0).ok())).optional()?;
                Ok(Ok(ThreadTag {
                    reply_id,
                    tag,
                    sealing_key: sealing_key.flatten().map(MailboxPublicKey),
                }))
            };
            replies.iter().map(|reply| compute_tag(reply).map(|tag| (reply.clone(), tag))).collect()
        })
    }

    /// Returns the reply key of each tag's first reply, and the number of all replies with that tag.
    fn count_tag_uses(
        &self,
        connection: &Connection,
    ) -> rusqlite::Result<BTreeMap<ReplyTag, ([u8; 32], usize)>> {
        let mut select = connection.prepare(
            "SELECT threads.record, count(*) FROM replies JOIN threads USING (thread_id)
             GROUP BY thread_id ORDER BY min(reply_id)",
        )?;
        let (mut rows, mut uses) = (select.query([])?, BTreeMap::new());
        while let Some(row) = rows.next()? {
            if let Some(reply_key) = self.decode_record(row.get_ref(0)?) {
                let entry = uses.entry(ReplyTag::derive(&reply_key, 0)).or_insert((reply_key, 0));
                entry.1 += row.get::<_, usize>(1)?;
            }
        }
        Ok(uses)
    }
}
