//! The inbox's tables, and the migrations from earlier format versions.

use rusqlite::Connection;

use super::keys::COMPLETE_MARK;
use super::{cursors, long_tips, print_cursor};
use crate::passphrase::Cipher;

/// The database header's `application_id`: "qmxi".
pub const APPLICATION_ID: i32 = 0x716d_7869;
/// The database header's `user_version`.
pub const FORMAT_VERSION: i32 = 6;

/// `tip_digests` never loses a row, because an entry can be replayed in any later epoch.
const VERSION_1_SCHEMA: &str = "
    CREATE TABLE owner (network BLOB NOT NULL, sealing_key BLOB NOT NULL);
    CREATE TABLE cursors (cascade INTEGER PRIMARY KEY, batch INTEGER NOT NULL);
    CREATE TABLE tip_digests (digest BLOB PRIMARY KEY) WITHOUT ROWID;
    CREATE TABLE tips (
        sequence INTEGER PRIMARY KEY AUTOINCREMENT,
        tip_id BLOB NOT NULL,
        received_at INTEGER NOT NULL,
        is_read INTEGER NOT NULL DEFAULT 0,
        body BLOB NOT NULL
    );
    CREATE INDEX tips_by_read_state ON tips (is_read);";

const VERSION_3_MIGRATION: &str = "
    CREATE TABLE keys (
        key_id INTEGER PRIMARY KEY,
        network BLOB NOT NULL,
        sealing_key BLOB NOT NULL,
        is_complete INTEGER NOT NULL DEFAULT 0
    );
    INSERT INTO keys (network, sealing_key) SELECT network, sealing_key FROM owner;
    DROP TABLE owner;

    ALTER TABLE cursors RENAME TO old_cursors;
    CREATE TABLE cursors (
        key_id INTEGER NOT NULL,
        cascade INTEGER NOT NULL,
        batch INTEGER NOT NULL,
        page_count INTEGER NOT NULL,
        checksum BLOB NOT NULL,
        PRIMARY KEY (key_id, cascade)
    ) WITHOUT ROWID;
    INSERT INTO cursors SELECT 1, cascade, batch, page_count, checksum FROM old_cursors;
    DROP TABLE old_cursors;

    ALTER TABLE tips ADD long_tip_id BLOB;
    ALTER TABLE tips ADD part_ranges BLOB;
    CREATE INDEX incomplete_tips ON tips (long_tip_id) WHERE long_tip_id IS NOT NULL;

    ALTER TABLE tips ADD thread_id INTEGER;
    CREATE INDEX tips_by_thread ON tips (thread_id) WHERE thread_id IS NOT NULL;
    CREATE TABLE threads (
        thread_id INTEGER PRIMARY KEY AUTOINCREMENT,
        digest BLOB NOT NULL UNIQUE,
        key_id INTEGER NOT NULL,
        record BLOB NOT NULL
    );
    CREATE TABLE replies (
        reply_id INTEGER PRIMARY KEY AUTOINCREMENT,
        thread_id INTEGER NOT NULL,
        after_sequence INTEGER NOT NULL,
        state TEXT NOT NULL,
        record BLOB NOT NULL
    );
    CREATE INDEX replies_by_thread ON replies (thread_id);

    CREATE TABLE data_key (ciphertext BLOB NOT NULL);

    CREATE TABLE notices (notice_id INTEGER PRIMARY KEY AUTOINCREMENT, content TEXT NOT NULL UNIQUE);

    CREATE TABLE print_cursor (sequence INTEGER NOT NULL, may_repeat INTEGER NOT NULL);
    INSERT INTO print_cursor SELECT coalesce(max(sequence), 0), 0 FROM tips;

    CREATE TABLE block_revisions (block INTEGER PRIMARY KEY, revision INTEGER NOT NULL);
    CREATE TRIGGER count_update AFTER UPDATE ON tips BEGIN
        INSERT INTO block_revisions VALUES (old.sequence / 1024, 1)
            ON CONFLICT DO UPDATE SET revision = revision + 1;
    END;
    CREATE TRIGGER count_deletion AFTER DELETE ON tips BEGIN
        INSERT INTO block_revisions VALUES (old.sequence / 1024, 1)
            ON CONFLICT DO UPDATE SET revision = revision + 1;
    END;

    CREATE TABLE reply_revision (revision INTEGER NOT NULL);
    INSERT INTO reply_revision VALUES (0);
    CREATE TRIGGER count_reply_insertion AFTER INSERT ON replies
        BEGIN UPDATE reply_revision SET revision = revision + 1; END;
    CREATE TRIGGER count_reply_update AFTER UPDATE ON replies
        BEGIN UPDATE reply_revision SET revision = revision + 1; END;
    CREATE TRIGGER count_reply_deletion AFTER DELETE ON replies
        BEGIN UPDATE reply_revision SET revision = revision + 1; END;";

const VERSION_4_MIGRATION: &str = "
    ALTER TABLE tips ADD first_sequence INTEGER;
    CREATE INDEX long_tips ON tips (first_sequence) WHERE first_sequence IS NOT NULL;

    ALTER TABLE keys ADD generation INTEGER NOT NULL DEFAULT 0;
    CREATE TABLE key_file (path_digest BLOB NOT NULL);

    CREATE TABLE data_key_copy (ciphertext BLOB NOT NULL);
    INSERT INTO data_key_copy SELECT ciphertext FROM data_key;";

const VERSION_5_MIGRATION: &str = "
    ALTER TABLE tips ADD starts_thread INTEGER;

    CREATE TABLE rescan_cursors (
        key_id INTEGER NOT NULL,
        cascade INTEGER NOT NULL,
        batch INTEGER NOT NULL,
        page_count INTEGER NOT NULL,
        checksum BLOB NOT NULL,
        has_skipped_tips INTEGER NOT NULL DEFAULT 0,
        PRIMARY KEY (key_id, cascade)
    ) WITHOUT ROWID;

    CREATE TABLE tip_entries (
        sequence INTEGER NOT NULL,
        digest BLOB NOT NULL,
        is_missing INTEGER NOT NULL DEFAULT 0
    );
    CREATE INDEX entries_by_tip ON tip_entries (sequence);
    CREATE INDEX missing_entries ON tip_entries (digest) WHERE is_missing;

    CREATE TABLE replaced_tips (sequence INTEGER PRIMARY KEY, first_sequence INTEGER NOT NULL);

    CREATE TABLE repeat_end (sequence INTEGER NOT NULL);";

/// The number of consecutive sequences that share a row of `block_revisions`.
pub const BLOCK_SEQUENCE_COUNT: u64 = 1024;

/// Creates the tables in an empty database, and converts an inbox of an earlier version. Leaves any
/// other database unchanged. `cipher` is that of an inbox with a passphrase.
pub(crate) fn migrate_database(
    transaction: &Connection,
    cipher: Option<&Cipher>,
) -> rusqlite::Result<()> {
    if is_empty_database(transaction)? {
        transaction.execute_batch(VERSION_1_SCHEMA)?;
        transaction.pragma_update(None, "application_id", APPLICATION_ID)?;
        transaction.pragma_update(None, "user_version", 1)?;
    }
    let (_, original_version) = read_format(transaction)?;
    if read_format(transaction)? == (APPLICATION_ID, 1) {
        cursors::migrate_from_version_1(transaction)?;
        transaction.pragma_update(None, "user_version", 2)?;
    }
    if read_format(transaction)? == (APPLICATION_ID, 2) {
        transaction.execute_batch(VERSION_3_MIGRATION)?;
        transaction.pragma_update(None, "user_version", 3)?;
    }
    if read_format(transaction)? == (APPLICATION_ID, 3) {
        transaction.execute_batch(VERSION_4_MIGRATION)?;
        transaction
            .execute("UPDATE keys SET is_complete = ?1 WHERE is_complete", [COMPLETE_MARK])?;
        print_cursor::migrate_to_version_4(transaction, original_version)?;
        long_tips::keep_printed_ids(transaction, cipher)?;
        transaction.pragma_update(None, "user_version", 4)?;
    }
    if read_format(transaction)? == (APPLICATION_ID, 4) {
        transaction.execute_batch(VERSION_5_MIGRATION)?;
        if original_version <= 2 {
            // Release 0.1 skipped the entries of seal version 2.
            cursors::start_rescan(transaction)?;
            transaction.execute("UPDATE rescan_cursors SET has_skipped_tips = 1", [])?;
        }
        transaction.pragma_update(None, "user_version", 5)?;
    }
    if read_format(transaction)? == (APPLICATION_ID, 5) {
        // Version 6 has the same tables. Its `tip_digests` can also hold the repeat and copy marks of single tips.
        transaction.pragma_update(None, "user_version", 6)?;
    }
    Ok(())
}

pub fn is_empty_database(connection: &Connection) -> rusqlite::Result<bool> {
    connection.prepare("SELECT 1 FROM sqlite_schema")?.exists([]).map(|has_row| !has_row)
}

/// Returns the application id and the format version.
pub fn read_format(connection: &Connection) -> rusqlite::Result<(i32, i32)> {
    let read_pragma = |name| connection.pragma_query_value(None, name, |row| row.get(0));
    Ok((read_pragma("application_id")?, read_pragma("user_version")?))
}
