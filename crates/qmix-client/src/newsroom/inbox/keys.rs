//! The keys whose tips an inbox holds. Each has its own cursors, because a download with one key
//! discards the entries for another.

use qmix_crypto::{Digest, MailboxPublicKey};
use qmix_protocol::directory::{Directory, Mailbox};
use rusqlite::{Connection, Row};

use super::Inbox;
use crate::newsroom::NewsroomError;

pub(in crate::newsroom) struct BoundKey {
    pub network: Digest,
    pub sealing_key: MailboxPublicKey,
    /// The key is retired, and the inbox has caught up since.
    pub is_complete: bool,
    /// A handle that uses the cursors of this key.
    pub inbox: Inbox,
}

impl Inbox {
    pub(in crate::newsroom) fn list_keys(&self) -> Result<Vec<BoundKey>, NewsroomError> {
        self.run(|connection| self.read_keys(connection))
    }

    /// Adds the key of `mailbox` unless the inbox has it. Fails for an inbox that has keys, of which
    /// `directory` lists none under the name of `mailbox`.
    pub(in crate::newsroom) fn bind_key(
        &self,
        directory: &Directory,
        mailbox: &Mailbox,
    ) -> Result<BoundKey, NewsroomError> {
        let is_key_of = |key: &BoundKey, mailbox: &Mailbox| {
            (key.network, key.sealing_key) == (directory.network, mailbox.sealing_key)
        };
        let keys = self.run_transaction(|transaction| {
            let keys = self.read_keys(transaction)?;
            let is_bound = |mailbox| keys.iter().any(|key| is_key_of(key, mailbox));
            let mut entries = directory.mailboxes.iter().filter(|item| item.name == mailbox.name);
            if keys.is_empty() || (!is_bound(mailbox) && entries.any(is_bound)) {
                let sql = "INSERT INTO keys (network, sealing_key) VALUES (?1, ?2)";
                transaction.execute(sql, [directory.network.0, mailbox.sealing_key.0])?;
            }
            self.read_keys(transaction)
        })?;
        (keys.into_iter().find(|key| is_key_of(key, mailbox)))
            .ok_or_else(|| NewsroomError::WrongOwner { path: self.path.to_path_buf() })
    }

    pub(in crate::newsroom) fn mark_key_complete(&self) -> Result<(), NewsroomError> {
        let sql = "UPDATE keys SET is_complete = 1 WHERE key_id = ?1";
        self.run_transaction(|transaction| transaction.execute(sql, [self.key_id]).map(drop))
    }

    fn read_keys(&self, connection: &Connection) -> rusqlite::Result<Vec<BoundKey>> {
        let read_key = |row: &Row| {
            Ok(BoundKey {
                network: Digest(row.get(0)?),
                sealing_key: MailboxPublicKey(row.get(1)?),
                is_complete: row.get(2)?,
                inbox: Self { key_id: row.get(3)?, ..self.clone() },
            })
        };
        let sql = "SELECT network, sealing_key, is_complete, key_id FROM keys";
        connection.prepare(sql)?.query_map([], read_key)?.collect()
    }
}
