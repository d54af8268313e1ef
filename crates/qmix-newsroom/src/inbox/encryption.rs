//! An inbox with a passphrase encrypts its tips, reply keys and replies, and blinds its hashes,
//! with a random data key. The passphrase encrypts that key.

use std::path::Path;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qmix_crypto::{Digest, TipId, hash_bytes};
use qmix_protocol::context::encode;
use rusqlite::types::{FromSql, ToSql, ValueRef};
use rusqlite::{Connection, ErrorCode, OptionalExtension, Row, params};
use zeroize::Zeroizing;

use super::recovery::skip_unreadable_row;
use super::schema::read_format;
use super::{Inbox, TRUNCATION_TIMEOUT};
use crate::passphrase::Cipher;
use crate::{NewsroomError, Passphrase};

const RECORD_DOMAIN: &str = "qmix/inbox-record";
const DATA_KEY_BYTES: usize = 32;
/// Each holds the encrypted data key, whose loss would make every tip unreadable.
const DATA_KEY_TABLES: [&str; 2] = ["data_key", "data_key_copy"];

/// Returns the cipher of the inbox or backup at `path`, or `None` if it has no passphrase.
pub(crate) fn unlock_cipher(
    connection: &Connection,
    path: &Path,
    passphrase: Option<&Passphrase>,
) -> Result<Option<Cipher>, NewsroomError> {
    let read_copies = || {
        let tables =
            DATA_KEY_TABLES.iter().take(if read_format(connection)?.1 < 4 { 1 } else { 2 });
        let read_copy = |table| {
            let read_row =
                |row: &Row| Ok(Vec::from(row.get_ref(0)?.as_bytes().unwrap_or_default()));
            connection.query_row(&format!("SELECT * FROM {table}"), [], read_row).optional()
        };
        let (copies, errors): (Vec<_>, Vec<_>) = tables.map(read_copy).partition(Result::is_ok);
        // Either table tells whether the inbox has a passphrase, so damage to one is no error.
        for error in errors {
            if copies.is_empty() { error.map(drop) } else { skip_unreadable_row(error).map(drop) }?;
        }
        let copies = copies.into_iter().collect::<Result<Vec<_>, _>>()?;
        // A damaged cell count gives an empty table a false row.
        let min_length = if copies.contains(&None) { DATA_KEY_BYTES } else { 0 };
        Ok(Vec::from_iter(copies.into_iter().flatten().filter(|copy| copy.len() >= min_length)))
    };
    let mut copies = read_copies().map_err(NewsroomError::for_database(path))?;
    if copies.is_empty() {
        return Ok(None);
    }
    copies.dedup();
    let passphrase =
        passphrase.ok_or_else(|| NewsroomError::PassphraseRequired { path: path.into() })?;
    let key = copies.iter().find_map(|copy| passphrase.decrypt(copy)?[..].try_into().ok());
    let key = key.ok_or_else(|| NewsroomError::WrongPassphrase { path: path.into() })?;
    Ok(Some(Cipher::new(Zeroizing::new(key))))
}

impl Inbox {
    pub fn has_passphrase(&self) -> bool {
        self.cipher.is_some()
    }

    /// Sets or changes the passphrase in one transaction, and returns the reopened inbox. Fails while
    /// another handle or process has the inbox open. After [`NewsroomError::PlaintextRemains`], the
    /// inbox has the new passphrase.
    pub fn set_passphrase(mut self, passphrase: &Passphrase) -> Result<Self, NewsroomError> {
        let (path, is_plaintext) = (self.path.clone(), self.cipher.is_none());
        if Arc::strong_count(&self.connection) > 1 || !self.run(try_lock_exclusively)? {
            return Err(NewsroomError::InUse { path: path.to_path_buf() });
        }
        let cipher =
            self.cipher.get_or_insert_with(|| Cipher::new(Zeroizing::new(rand::random())).into());
        let encrypted_key = passphrase.encrypt(cipher.expose_key());
        self.run_transaction(|transaction| {
            for table in DATA_KEY_TABLES {
                transaction.execute(&format!("DELETE FROM {table}"), [])?;
                transaction
                    .execute(&format!("INSERT INTO {table} VALUES (?1)"), [&encrypted_key])?;
            }
            if is_plaintext {
                self.encrypt_tips(transaction)?;
                self.encrypt_threads(transaction)?;
            }
            Ok(())
        })?;
        // The unused space of a page can keep copies of earlier rows.
        self.run(|connection| connection.execute_batch("VACUUM; PRAGMA wal_checkpoint(TRUNCATE)"))
            .map_err(|cause| NewsroomError::PlaintextRemains { cause: cause.into() })?;
        drop(self);
        Self::unlock(&path, Some(passphrase))
    }

    fn encrypt_tips(&self, transaction: &Connection) -> rusqlite::Result<()> {
        let mut digests = (transaction
            .prepare("DELETE FROM tip_digests RETURNING CAST(digest AS BLOB)")?)
        .query_map([], |row| Ok(row.get(0).ok().map(|digest| self.blind_digest(Digest(digest)))))?
        .filter_map(Result::transpose)
        .collect::<Result<Vec<_>, _>>()?;
        digests.sort();
        let mut insert = transaction.prepare("INSERT OR IGNORE INTO tip_digests VALUES (?1)")?;
        digests.into_iter().try_for_each(|digest| insert.execute([digest]).map(drop))?;

        let blind_digest = |digest| self.blind_digest(Digest(digest));
        convert_column(transaction, ["tip_entries", "digest"], blind_digest)?;

        let sequences = (transaction.prepare("SELECT sequence FROM tips ORDER BY sequence")?)
            .query_map([], |row| row.get(0))?
            .collect::<Result<Vec<u64>, _>>()?;
        let mut select = transaction.prepare(
            "SELECT CAST(tip_id AS BLOB), body, long_tip_id FROM tips WHERE sequence = ?1",
        )?;
        let mut update = transaction.prepare(
            "UPDATE tips SET (tip_id, body, long_tip_id) = (?2, ?3, ?4) WHERE sequence = ?1",
        )?;
        let encrypt_row = |row: &Row| {
            // Damage can change a column's type.
            let long_tip_id = row.get(2).ok().map(|id| self.blind_digest(Digest(id)));
            let (tip_id, body) = (row.get(0).unwrap_or_default(), row.get_ref(1)?.as_bytes());
            Ok((self.encode_columns(TipId(tip_id), body.unwrap_or_default()), long_tip_id))
        };
        sequences.into_iter().try_for_each(|sequence| {
            let ((tip_id, body), long_tip_id) = select.query_row([sequence], encrypt_row)?;
            update.execute(params![sequence, tip_id.0, body, long_tip_id]).map(drop)
        })
    }

    fn encrypt_threads(&self, transaction: &Connection) -> rusqlite::Result<()> {
        convert_column(transaction, ["threads", "digest"], |id| self.blind_digest(Digest(id)))?;
        convert_column(transaction, ["threads", "record"], |bytes| self.encrypt_bytes(bytes))?;
        convert_column(transaction, ["replies", "record"], |bytes| self.encrypt_bytes(bytes))
    }

    fn encrypt_bytes(&self, bytes: Vec<u8>) -> Vec<u8> {
        self.cipher.as_ref().map(|cipher| cipher.encrypt(&bytes)).unwrap_or(bytes)
    }

    /// Returns the value of a column `record`: the Borsh encoding of `value`, and its hash.
    pub(super) fn encode_record(&self, value: &impl BorshSerialize) -> Vec<u8> {
        let mut bytes = encode(value);
        bytes.extend(hash_bytes(RECORD_DOMAIN, &bytes).0);
        self.encrypt_bytes(bytes)
    }

    /// Inverts [`Inbox::encode_record`]. Returns `None` for a damaged record.
    pub(super) fn decode_record<T: BorshDeserialize>(&self, column: ValueRef) -> Option<T> {
        let stored = column.as_bytes().ok()?;
        let record =
            self.cipher.as_ref().map_or(Some(stored.into()), |item| item.decrypt(stored))?;
        let (bytes, hash) = record.split_last_chunk()?;
        borsh::from_slice(bytes).ok().filter(|_| hash_bytes(RECORD_DOMAIN, bytes).0 == *hash)
    }

    /// Returns the value that the database stores for `digest`.
    pub(super) fn blind_digest(&self, digest: Digest) -> [u8; 32] {
        blind_digest(self.cipher.as_deref(), digest)
    }

    /// Returns the values of the columns `tip_id` and `body`.
    pub(super) fn encode_columns(&self, tip_id: TipId, body: &[u8]) -> (TipId, Vec<u8>) {
        match &self.cipher {
            Some(cipher) => (TipId([0; 16]), cipher.encrypt(&[&tip_id.0, body].concat())),
            None => (tip_id, body.into()),
        }
    }

    /// Inverts [`Inbox::encode_columns`]. Returns `None` for a damaged ciphertext.
    pub(super) fn decode_columns(&self, tip_id: TipId, body: Vec<u8>) -> Option<(TipId, Vec<u8>)> {
        decode_columns(self.cipher.as_deref(), tip_id, body)
    }
}

/// See [`Inbox::blind_digest`].
pub(super) fn blind_digest(cipher: Option<&Cipher>, digest: Digest) -> [u8; 32] {
    cipher.map_or(digest, |cipher| cipher.blind_digest(digest)).0
}

/// See [`Inbox::decode_columns`].
pub(super) fn decode_columns(
    cipher: Option<&Cipher>,
    tip_id: TipId,
    body: Vec<u8>,
) -> Option<(TipId, Vec<u8>)> {
    let Some(cipher) = cipher else { return Some((tip_id, body)) };
    let plaintext = cipher.decrypt(&body)?;
    plaintext.split_first_chunk().map(|(&tip_id, body)| (TipId(tip_id), body.into()))
}

/// Skips each value that damage has given another length.
fn convert_column<T: FromSql + ToSql>(
    transaction: &Connection,
    [table, column]: [&'static str; 2],
    convert: impl Fn(T) -> T,
) -> rusqlite::Result<()> {
    let rows = (transaction
        .prepare(&format!("SELECT rowid, CAST({column} AS BLOB) FROM {table}"))?)
    .query_map([], |row| Ok(row.try_into().ok()))?
    .filter_map(Result::transpose)
    .collect::<Result<Vec<(i64, T)>, _>>()?;
    let mut update =
        transaction.prepare(&format!("UPDATE {table} SET {column} = ?2 WHERE rowid = ?1"))?;
    rows.into_iter().try_for_each(|(id, value)| update.execute((id, convert(value))).map(drop))
}

/// Locks the database until `connection` closes. Returns false if another process has it open.
pub(super) fn try_lock_exclusively(connection: &mut Connection) -> rusqlite::Result<bool> {
    connection.busy_timeout(TRUNCATION_TIMEOUT)?;
    match connection.execute_batch("PRAGMA locking_mode = EXCLUSIVE; BEGIN EXCLUSIVE; COMMIT") {
        Err(error) if error.sqlite_error_code() == Some(ErrorCode::DatabaseBusy) => Ok(false),
        result => result.map(|()| true),
    }
}
