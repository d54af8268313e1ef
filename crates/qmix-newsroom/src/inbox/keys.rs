//! The keys whose tips an inbox holds. Each has its own cursors, because a download with one key
//! discards the entries for another.

use std::collections::BTreeSet;
use std::os::unix::ffi::OsStrExt;

use qmix_crypto::{Digest, MailboxPublicKey, hash_bytes, hash_value};
use qmix_protocol::directory::{Directory, Mailbox};
use rusqlite::{Connection, OptionalExtension, Row, ffi, params};

use super::Inbox;
use super::recovery::skip_unreadable_row;
use crate::{KeyRing, NewsroomError, NewsroomKey};

/// The value of `is_complete` for a complete key. No flipped bit turns 0 into it.
pub(super) const COMPLETE_MARK: i64 = 0x5a5a_5a5a;
/// Two random values of 32 bytes differ in so few with a probability below 2^-160.
const MAX_CHANGED_BYTES: usize = 8;

pub(crate) struct BoundKey {
    pub network: Digest,
    pub sealing_key: MailboxPublicKey,
    /// The key is retired, and the inbox has caught up since.
    pub is_complete: bool,
    /// A handle that uses the cursors of this key.
    pub inbox: Inbox,
}

impl Inbox {
    pub(crate) fn list_keys(&self) -> Result<Vec<BoundKey>, NewsroomError> {
        self.run(|connection| self.read_keys(connection))
    }

    /// Adds the key of `mailbox` unless the inbox has it. Fails for an inbox that has keys, of which
    /// `directory` lists none under the name of `mailbox`.
    pub(crate) fn bind_key(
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
            let entries = directory.mailboxes.iter().filter(|item| item.name == mailbox.name);
            for (generation, entry) in entries.enumerate() {
                let sql = "UPDATE keys SET generation = ?3
                           WHERE network = ?1 AND sealing_key = ?2 AND generation != ?3";
                let values = params![directory.network.0, entry.sealing_key.0, generation];
                transaction.execute(sql, values)?;
            }
            self.read_keys(transaction)
        })?;
        (keys.into_iter().find(|key| is_key_of(key, mailbox)))
            .ok_or_else(|| NewsroomError::WrongOwner { path: self.path.to_path_buf() })
    }

    /// Returns whether the inbox is new or has one of `keys`.
    pub fn is_owned_by(&self, keys: &KeyRing) -> Result<bool, NewsroomError> {
        let bound_keys = self.list_keys()?;
        let is_in_ring = |bound: &BoundKey| {
            keys.keys.iter().any(|key| key.get_public().sealing_key == bound.sealing_key)
        };
        Ok(bound_keys.is_empty() || bound_keys.iter().any(is_in_ring))
    }

    /// Fails for another mailbox's inbox. The successor of a lost key is not bound before the
    /// directory lists it, so a key file at the path of the last bound one counts as the owner's,
    /// unless the directory had one of its keys under another name when that one was bound. So does
    /// any such key file if the list of keys is unreadable, so that the inbox still gets a backup.
    pub fn verify_owner(&self, keys: &KeyRing) -> Result<(), NewsroomError> {
        self.repair_keys(keys, None);
        let digests = self.list_key_file_digests()?;
        let is_foreign =
            |key: &NewsroomKey| digests.contains(&hash_foreign_key(key.get_public().sealing_key));
        let has_key_path = hash_key_path(keys).is_some_and(|digest| digests.contains(&digest));
        let (is_owned, may_be_owned) = match self.is_owned_by(keys) {
            Err(NewsroomError::DamagedDatabase { .. }) => (false, true),
            result => (result?, has_key_path),
        };
        if is_owned || (may_be_owned && !keys.keys.iter().any(is_foreign)) {
            return Ok(());
        }
        Err(NewsroomError::WrongOwner { path: self.path.to_path_buf() })
    }

    /// Adds each of `keys` that `directory` lists, oldest first. Fails for another mailbox's inbox.
    pub fn bind_keys(&self, directory: &Directory, keys: &KeyRing) -> Result<(), NewsroomError> {
        let mailboxes = keys.list_mailboxes(directory)?;
        self.repair_keys(keys, Some(directory.network));
        for (mailbox, _) in mailboxes.iter().rev() {
            self.bind_key(directory, mailbox)?;
        }
        let Some(path_digest) = hash_key_path(keys) else { return Ok(()) };
        let is_foreign = |item: &&Mailbox| mailboxes.iter().all(|(own, _)| own.name != item.name);
        let foreign = directory.mailboxes.iter().filter(is_foreign);
        let digests = foreign.map(|item| hash_foreign_key(item.sealing_key)).chain([
            path_digest,
            hash_network(None),
            hash_network(Some(directory.network)),
        ]);
        let (digests, stored) = (BTreeSet::from_iter(digests), self.list_key_file_digests()?);
        if digests.is_subset(&stored) {
            return Ok(());
        }
        let result = self.run_transaction(|transaction| {
            transaction.execute("DELETE FROM key_file", [])?;
            let mut insert = transaction.prepare("INSERT INTO key_file VALUES (?1)")?;
            digests.iter().try_for_each(|digest| insert.execute([digest]).map(drop))
        });
        // Another newsroom's new mailbox must not stop this one on a full disk.
        if stored.contains(&path_digest) { Ok(()) } else { result }
    }

    /// Corrects each stored value that differs from one of `keys`, or from `network`, in a few bytes.
    /// Those values are random, so only damage makes them that similar.
    fn repair_keys(&self, keys: &KeyRing, network: Option<Digest>) {
        let repair_column = |column, key_id, stored: [u8; 32], expected: [u8; 32]| {
            let changed_count =
                stored.iter().zip(expected).filter(|pair| *pair.0 != pair.1).count();
            let sql = format!("UPDATE keys SET {column} = ?2 WHERE key_id = ?1");
            if (1..=MAX_CHANGED_BYTES).contains(&changed_count)
                && let Err(error) = self
                    .run_transaction(|transaction| transaction.execute(&sql, (key_id, expected)))
            {
                tracing::warn!("the inbox's damaged {column} is not repaired: {error}");
            }
        };
        // The caller reports an unreadable list.
        for bound in self.list_keys().unwrap_or_default() {
            let key_id = bound.inbox.key_id;
            for key in &keys.keys {
                repair_column(
                    "sealing_key",
                    key_id,
                    bound.sealing_key.0,
                    key.get_public().sealing_key.0,
                );
            }
            if let Some(network) = network {
                repair_column("network", key_id, bound.network.0, network.0);
            }
        }
    }

    /// Returns the network, or `None` without a key. Fails if it differs from the one of the last
    /// [`Inbox::bind_keys`], which also repairs it.
    pub(super) fn read_network(&self) -> Result<Option<Digest>, NewsroomError> {
        let sql = "SELECT CAST(network AS BLOB) FROM keys";
        let network = self.run(|connection| {
            connection.query_row(sql, [], |row| row.get(0).map(Digest)).optional()
        })?;
        let digests = self.list_key_file_digests()?;
        if digests.contains(&hash_network(None)) && !digests.contains(&hash_network(network)) {
            return Err(NewsroomError::DamagedNetwork { path: self.path.to_path_buf() });
        }
        Ok(network)
    }

    /// Returns the digests of the key file's path, of the other mailboxes' keys and of the network.
    fn list_key_file_digests(&self) -> Result<BTreeSet<[u8; 32]>, NewsroomError> {
        self.run(|connection| {
            let mut select = connection.prepare("SELECT path_digest FROM key_file")?;
            let rows = select.query_map([], |row| Ok(row.get(0).ok()))?;
            Ok(skip_unreadable_row(rows.filter_map(Result::transpose).collect())?
                .unwrap_or_default())
        })
    }

    pub(crate) fn mark_key_complete(&self) -> Result<(), NewsroomError> {
        let sql = "UPDATE keys SET is_complete = ?2 WHERE key_id = ?1";
        let values = [self.key_id, COMPLETE_MARK];
        self.run_transaction(|transaction| transaction.execute(sql, values).map(drop))
    }

    fn read_keys(&self, connection: &Connection) -> rusqlite::Result<Vec<BoundKey>> {
        let read_key = |row: &Row| {
            // Damage to the row's header can change a value's length.
            let to_error =
                |_| rusqlite::Error::SqliteFailure(ffi::Error::new(ffi::SQLITE_CORRUPT), None);
            Ok(BoundKey {
                network: Digest(row.get(0).map_err(to_error)?),
                sealing_key: MailboxPublicKey(row.get(1).map_err(to_error)?),
                is_complete: row.get(2).ok() == Some(COMPLETE_MARK),
                inbox: Self { key_id: row.get(3)?, ..self.clone() },
            })
        };
        let sql = "SELECT CAST(network AS BLOB), CAST(sealing_key AS BLOB), is_complete, key_id FROM keys";
        connection.prepare(sql)?.query_map([], read_key)?.collect()
    }
}

fn hash_key_path(keys: &KeyRing) -> Option<[u8; 32]> {
    keys.path.as_ref().map(|path| hash_bytes("qmix/key-path", path.as_os_str().as_bytes()).0)
}

fn hash_foreign_key(key: MailboxPublicKey) -> [u8; 32] {
    hash_bytes("qmix/foreign-key", &key.0).0
}

/// The hash of `None` records that the network's hash is stored. Earlier releases stored neither.
fn hash_network(network: Option<Digest>) -> [u8; 32] {
    hash_value("qmix/inbox-network", &network).0
}
