//! A backup is a copy of an inbox's database with another application id and a table for the keys.

use std::path::{Path, PathBuf};

use rusqlite::backup::{Backup, StepResult};
use rusqlite::{Connection, OpenFlags};
use tempfile::NamedTempFile;
use zeroize::Zeroizing;

use super::inbox::encryption::unlock_cipher;
use super::inbox::schema::{APPLICATION_ID, FORMAT_VERSION, read_format};
use super::{Inbox, KeyRing, NewsroomError, NewsroomKey, Passphrase, drain_spool};
use crate::files::{FileError, create_secret_file, persist_new_file};

/// "qmxb".
const BACKUP_APPLICATION_ID: i32 = 0x716d_7862;
const STEP_PAGE_COUNT: i32 = 4096;

/// Writes `keys` and a consistent copy of `inbox` to the new file `path`, readable by its owner only.
/// It has the inbox's passphrase, if any. Other processes may keep using the inbox. `report_progress`
/// gets the fraction that is done.
pub fn write_backup(
    keys: impl Into<KeyRing>,
    inbox: &Inbox,
    path: &Path,
    report_progress: impl FnMut(f64),
) -> Result<(), NewsroomError> {
    let keys = keys.into();
    // The relays may have deleted the spooled entries. This also refuses another mailbox's key.
    drain_spool(keys.clone(), inbox)?;
    let file = create_secret_file(path)?;
    let write_copy = |source: &mut Connection| {
        let copy = copy_database(source, &file, report_progress)?;
        copy.pragma_update(None, "application_id", BACKUP_APPLICATION_ID)?;
        copy.execute("CREATE TABLE secret_key (seed BLOB NOT NULL)", [])?;
        // SQLite has no checksums, and any 32 bytes are a key, so each seed is stored twice.
        let sql = "INSERT INTO secret_key VALUES (?1), (?1)";
        keys.keys.iter().map(NewsroomKey::expose_seed).try_for_each(|seed| {
            let ciphertext = inbox.cipher.as_ref().map(|cipher| cipher.encrypt(seed));
            copy.execute(sql, [ciphertext.as_deref().unwrap_or(seed)]).map(drop)
        })
    };
    inbox.run(|source| Ok(write_copy(source)))?.map_err(NewsroomError::for_database(path))?;
    inbox.truncate_log()?;
    Ok(persist_new_file(file, path)?)
}

/// Checks the backup at `path`, and creates the key file and the inbox from it. It replaces no
/// file, but accepts an existing key file that has the backup's keys.
pub fn restore_backup(
    path: &Path,
    key_path: &Path,
    inbox_path: &Path,
    report_progress: impl FnMut(f64),
) -> Result<Inbox, NewsroomError> {
    restore_encrypted_backup(path, key_path, inbox_path, None, report_progress)
}

/// Like [`restore_backup`], for a backup that may have a passphrase. The new files then have it too.
pub fn restore_encrypted_backup(
    path: &Path,
    key_path: &Path,
    inbox_path: &Path,
    passphrase: Option<&Passphrase>,
    report_progress: impl FnMut(f64),
) -> Result<Inbox, NewsroomError> {
    // SQLite would apply the log of an earlier inbox to the restored one.
    let log_path = PathBuf::from(format!("{}-wal", inbox_path.display()));
    if log_path.exists() && !inbox_path.exists() {
        return Err(FileError::Exists { path: log_path }.into());
    }
    let to_error = NewsroomError::for_database(path);
    let absolute_path = path.canonicalize().map_err(NewsroomError::for_path(path))?;
    let mut backup = Connection::open_with_flags(absolute_path, OpenFlags::SQLITE_OPEN_READ_ONLY)
        .map_err(&to_error)?;
    let keys = read_keys(&backup, path, passphrase)?;
    let has_key_file = key_path.exists();
    if has_key_file {
        let existing_keys = KeyRing::load(key_path, passphrase)?;
        if !keys.keys.iter().all(|key| existing_keys.contains_key(key)) {
            return Err(FileError::Exists { path: key_path.into() }.into());
        }
    }
    let file = create_secret_file(inbox_path)?;
    let copy = copy_database(&mut backup, &file, report_progress).map_err(&to_error)?;
    let check_result: String =
        copy.pragma_query_value(None, "integrity_check", |row| row.get(0)).map_err(&to_error)?;
    if check_result != "ok" {
        return Err(
            FileError::invalid(path, format!("the backup is damaged: {check_result}")).into()
        );
    }
    copy.execute_batch("PRAGMA secure_delete = ON; DROP TABLE secret_key").map_err(&to_error)?;
    copy.pragma_update(None, "application_id", APPLICATION_ID).map_err(&to_error)?;
    drop(copy);
    if !has_key_file {
        keys.save(key_path)?;
    }
    persist_new_file(file, inbox_path)?;
    Inbox::unlock(inbox_path, passphrase)
}

fn read_keys(
    backup: &Connection,
    path: &Path,
    passphrase: Option<&Passphrase>,
) -> Result<KeyRing, NewsroomError> {
    let to_error = NewsroomError::for_database(path);
    let cipher = match read_format(backup).map_err(&to_error)? {
        (BACKUP_APPLICATION_ID, 1 | 2) => None,
        (BACKUP_APPLICATION_ID, FORMAT_VERSION) => unlock_cipher(backup, path, passphrase)?,
        (BACKUP_APPLICATION_ID, version) => {
            let (path, expected) = (path.into(), FORMAT_VERSION);
            return Err(NewsroomError::FormatVersion { path, version, expected });
        }
        _ => return Err(FileError::invalid(path, "the file is not a newsroom backup").into()),
    };
    let read_rows = || -> rusqlite::Result<Vec<Zeroizing<Vec<u8>>>> {
        let mut query = backup.prepare("SELECT seed FROM secret_key ORDER BY rowid")?;
        query.query_map([], |row| row.get(0).map(Zeroizing::new))?.collect()
    };
    let decode_key = |copies: &[Zeroizing<Vec<u8>>]| {
        let bytes = copies.last().filter(|&last| *last == copies[0])?;
        let seed = match &cipher {
            Some(cipher) => cipher.decrypt(bytes)?.into(),
            None => bytes.clone(),
        };
        seed[..].try_into().ok().map(NewsroomKey::from_seed)
    };
    let keys: Option<Vec<_>> = read_rows().map_err(to_error)?.chunks(2).map(decode_key).collect();
    let keys = (keys.filter(|keys| !keys.is_empty()))
        .ok_or_else(|| FileError::invalid(path, "a key in the backup is damaged"))?;
    Ok(KeyRing { keys, passphrase: cipher.and(passphrase.cloned()) })
}

/// Copies one snapshot of `source` into `file`, and returns a connection to the copy.
fn copy_database(
    source: &mut Connection,
    file: &NamedTempFile,
    mut report_progress: impl FnMut(f64),
) -> rusqlite::Result<Connection> {
    let mut copy = Connection::open(file.path())?;
    // Without an open read transaction, each write by another process would restart the copy.
    let snapshot = source.transaction()?;
    snapshot.prepare("SELECT 1 FROM sqlite_schema")?.exists([])?;
    let backup = Backup::new(&snapshot, &mut copy)?;
    while backup.step(STEP_PAGE_COUNT)? != StepResult::Done {
        let progress = backup.progress();
        report_progress(1.0 - f64::from(progress.remaining) / f64::from(progress.pagecount.max(1)));
    }
    drop(backup);
    copy.pragma_update(None, "journal_mode", "DELETE")?;
    Ok(copy)
}
