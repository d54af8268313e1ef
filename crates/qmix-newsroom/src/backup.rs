//! A backup is a copy of an inbox's database with another application id and a table for the keys.

use std::path::Path;

use rusqlite::backup::{Backup, StepResult};
use rusqlite::{Connection, ErrorCode, OpenFlags, ffi};
use zeroize::Zeroizing;

use super::inbox::encryption::unlock_cipher;
use super::inbox::recovery::{mark_as_restored, rebuild_in_memory, repair_copy};
use super::inbox::schema::{APPLICATION_ID, FORMAT_VERSION, read_format};
use super::inbox::{build_sidecar_path, connect_to_file, remove_stale_files};
use super::passphrase::Cipher;
use super::{Inbox, KeyRing, NewsroomError, NewsroomKey, Passphrase, drain_spool};
use qmix_client::files::{FileError, TemporaryFile, create_secret_file, persist_new_file};

/// "qmxb".
const BACKUP_APPLICATION_ID: i32 = 0x716d_7862;
const STEP_PAGE_COUNT: i32 = 4096;

/// Writes `keys` and a consistent copy of `inbox` to the new file `path`, readable by its owner only.
/// It has the inbox's passphrase, if any. Other processes may keep using the inbox. `report_progress`
/// gets the fraction that is done.
///
/// The file exists only if [`restore_backup`] accepts it. The result describes each problem of the
/// inbox because of which the backup may lack tips.
pub fn write_backup(
    keys: impl Into<KeyRing>,
    inbox: &Inbox,
    path: &Path,
    report_progress: impl FnMut(f64),
) -> Result<Vec<String>, NewsroomError> {
    let keys = keys.into();
    inbox.verify_owner(&keys)?;
    // The relays may have deleted the spooled entries.
    let drain_error = drain_spool(keys.clone(), inbox).err();
    // SQLite's own check does not see a changed text. These also request it again, so they
    // precede the copy.
    let tip_error = inbox.verify_tips().and(inbox.verify_reply_keys()).err();
    let (file, to_error) = (create_secret_file(path)?, NewsroomError::for_database(path));
    let copy = inbox.run(|source| Ok(copy_database(source, &file, report_progress)))?;
    let (copy, read_damage) = match copy {
        Err(error) if is_read_error(&error) => {
            let cipher = inbox.cipher.as_deref();
            let mut rows =
                inbox.run(|source| rebuild_in_memory(&*source.transaction()?, cipher))?;
            file.as_file().set_len(0).map_err(NewsroomError::for_path(path))?;
            (copy_database(&mut rows, &file, drop), Some(error.to_string()))
        }
        copy => (copy, None),
    };
    let mut copy = copy.map_err(&to_error)?;
    // This completes the erasure of the tips that were deleted during the copy.
    inbox.truncate_log();
    let damage = repair_copy(&mut copy, inbox.cipher.as_deref()).map_err(|cause| {
        match cause.sqlite_error_code() {
            Some(ErrorCode::DatabaseCorrupt) => NewsroomError::for_database(inbox.path())(cause),
            _ => to_error(cause),
        }
    })?;
    let write_keys = || {
        copy.pragma_update(None, "application_id", BACKUP_APPLICATION_ID)?;
        copy.execute("CREATE TABLE secret_key (seed BLOB NOT NULL)", [])?;
        // SQLite has no checksums, and any 32 bytes are a key, so each seed is stored twice.
        let sql = "INSERT INTO secret_key VALUES (?1), (?1)";
        keys.keys.iter().map(NewsroomKey::expose_seed).try_for_each(|seed| {
            let ciphertext = inbox.cipher.as_ref().map(|cipher| cipher.encrypt(seed));
            copy.execute(sql, [ciphertext.as_deref().unwrap_or(seed)]).map(drop)
        })
    };
    write_keys().map_err(&to_error)?;
    drop(copy);
    persist_new_file(file, path)?;
    let damage = read_damage.or(damage).map(|damage| {
        let path = inbox.path().display();
        format!("{path} is damaged ({damage}), and the backup has its readable rows; restore it")
    });
    let damage = damage.or(tip_error.map(|error| error.to_string()));
    let errors = drain_error.map(|error| error.to_string());
    Ok(damage.into_iter().chain(errors).collect())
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
    let existing_keys =
        key_path.exists().then(|| KeyRing::load(key_path, passphrase)).transpose()?;
    restore_inbox(path, key_path, existing_keys.as_ref(), inbox_path, passphrase, report_progress)
}

/// Like [`restore_encrypted_backup`], with the `existing_keys` of `key_path`, whose passphrase may
/// differ from the backup's. The inbox then gets theirs.
pub fn restore_inbox(
    path: &Path,
    key_path: &Path,
    existing_keys: Option<&KeyRing>,
    inbox_path: &Path,
    passphrase: Option<&Passphrase>,
    report_progress: impl FnMut(f64),
) -> Result<Inbox, NewsroomError> {
    // The log may have the last commits of an inbox that was moved without it.
    let log_path = build_sidecar_path(inbox_path, "wal");
    if log_path.metadata().is_ok_and(|log| log.len() > 0) && !inbox_path.exists() {
        let reason = "this log has the last changes of the inbox that had this path; if you have \
                      moved that inbox, rename the log to its new path with the ending -wal, or \
                      else move the log to another directory, and keep it in case that inbox reappears";
        return Err(FileError::invalid(&log_path, reason).into());
    }
    let to_error = NewsroomError::for_database(path);
    let absolute_path = path.canonicalize().map_err(NewsroomError::for_path(path))?;
    let mut backup = Connection::open_with_flags(absolute_path, OpenFlags::SQLITE_OPEN_READ_ONLY)
        .map_err(&to_error)?;
    let (keys, cipher) = read_keys(&backup, path, passphrase, existing_keys)?;
    if existing_keys.is_some_and(|existing| !keys.keys.iter().all(|key| existing.contains_key(key)))
    {
        return Err(FileError::Exists { path: key_path.into() }.into());
    }
    let file = create_secret_file(inbox_path)?;
    // The key is worth more than the inbox, so damage to the rest must not withhold it.
    if existing_keys.is_none() {
        keys.save(key_path)?;
    }
    let write_copy = || {
        let mut copy = copy_database(&mut backup, &file, report_progress)?;
        copy.pragma_update(None, "application_id", APPLICATION_ID)?;
        copy.pragma_update(None, "secure_delete", true)?;
        if let Some(damage) = repair_copy(&mut copy, cipher.as_ref())? {
            tracing::warn!("{} is damaged ({damage}); restoring its readable rows", path.display());
        }
        copy.execute_batch("DROP TABLE secret_key")?;
        mark_as_restored(&copy)
    };
    write_copy().map_err(|cause| match cause.sqlite_error_code() {
        Some(ErrorCode::DiskFull) => NewsroomError::for_database(inbox_path)(cause),
        _ => to_error(cause),
    })?;
    remove_stale_files(inbox_path)?;
    persist_new_file(file, inbox_path)?;
    let inbox = Inbox::unlock(inbox_path, passphrase)?;
    if let Err(error) = inbox.delete_withdrawn_replies() {
        tracing::warn!("withdrawn replies are deleted before the next post: {error}");
    }
    match existing_keys.and_then(|existing| existing.passphrase.as_ref()) {
        Some(current) if keys.passphrase.as_ref() != Some(current) => inbox.set_passphrase(current),
        _ => Ok(inbox),
    }
}

fn read_keys(
    backup: &Connection,
    path: &Path,
    passphrase: Option<&Passphrase>,
    existing_keys: Option<&KeyRing>,
) -> Result<(KeyRing, Option<Cipher>), NewsroomError> {
    let to_error = NewsroomError::for_database(path);
    let cipher = match read_format(backup).map_err(&to_error)? {
        (BACKUP_APPLICATION_ID, 1 | 2) => None,
        (BACKUP_APPLICATION_ID, 3..=FORMAT_VERSION) => unlock_cipher(backup, path, passphrase)?,
        (BACKUP_APPLICATION_ID, version) => {
            let (path, expected) = (path.into(), FORMAT_VERSION);
            return Err(NewsroomError::FormatVersion { path, version, expected });
        }
        _ => return Err(FileError::invalid(path, "the file is not a newsroom backup").into()),
    };
    let read_rows = || -> rusqlite::Result<Vec<Zeroizing<Vec<u8>>>> {
        let mut query =
            backup.prepare("SELECT CAST(seed AS BLOB) FROM secret_key ORDER BY rowid")?;
        query.query_map([], |row| row.get(0).map(Zeroizing::new))?.collect()
    };
    let decode_copy = |bytes: &Zeroizing<Vec<u8>>| {
        let seed = match &cipher {
            Some(cipher) => cipher.decrypt(bytes)?.into(),
            None => bytes.clone(),
        };
        seed[..].try_into().ok().map(NewsroomKey::from_seed)
    };
    let is_confirmed = |key: &NewsroomKey| {
        let (sql, public_key) = ("SELECT 1 FROM keys WHERE sealing_key = ?1", key.get_public());
        cipher.is_some()
            || existing_keys.is_some_and(|existing| existing.contains_key(key))
            || backup.query_row(sql, [public_key.sealing_key.0], |_| Ok(())).is_ok()
    };
    let decode_key = |copies: &[Zeroizing<Vec<u8>>]| {
        let are_equal = copies.last() == copies.first();
        copies.iter().filter_map(decode_copy).find(|key| are_equal || is_confirmed(key))
    };
    let keys: Option<Vec<_>> = read_rows().map_err(to_error)?.chunks(2).map(decode_key).collect();
    let keys = (keys.filter(|keys| !keys.is_empty()))
        .ok_or_else(|| FileError::invalid(path, "a key in the backup is damaged"))?;
    let passphrase = cipher.as_ref().and(passphrase.cloned());
    Ok((KeyRing { keys, passphrase, path: None }, cipher))
}

/// Disks, and file systems with checksums, report a damaged page in this way.
fn is_read_error(error: &rusqlite::Error) -> bool {
    let code = error.sqlite_error().map(|error| error.extended_code.get());
    matches!(code, Some(ffi::SQLITE_IOERR_READ | ffi::SQLITE_IOERR_CORRUPTFS | ffi::SQLITE_CORRUPT))
}

/// Copies one snapshot of `source` into `file`, and returns a connection to the copy.
fn copy_database(
    source: &mut Connection,
    file: &TemporaryFile,
    mut report_progress: impl FnMut(f64),
) -> rusqlite::Result<Connection> {
    // A signal may have removed the file, and SQLite must not create it again.
    let mut copy = connect_to_file(Some(file.path()))?;
    // The file is discarded after a failure and fsynced at the end, so it needs no second file, and
    // a slow disk does not prolong the snapshot.
    copy.execute_batch(
        "PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF",
    )?;
    // Without an open read transaction, each write by another process would restart the copy.
    let snapshot = source.transaction()?;
    snapshot.prepare("SELECT 1 FROM sqlite_schema")?.exists([])?;
    let backup = Backup::new(&snapshot, &mut copy)?;
    while backup.step(STEP_PAGE_COUNT)? != StepResult::Done {
        let progress = backup.progress();
        report_progress(1.0 - f64::from(progress.remaining) / f64::from(progress.pagecount.max(1)));
    }
    drop(backup);
    copy.pragma_update(None, "journal_mode", "OFF")?;
    Ok(copy)
}

#[cfg(all(test, unix))]
mod tests {
    use super::*;

    #[test]
    fn copy_does_not_recreate_a_file_that_a_signal_has_removed() {
        let directory = tempfile::tempdir().unwrap();
        let file = create_secret_file(&directory.path().join("backup")).unwrap();
        std::fs::remove_file(file.path()).unwrap();
        let result = copy_database(&mut Connection::open_in_memory().unwrap(), &file, |_| ());
        assert!(!file.path().exists(), "the unfinished file exists again");
        assert!(result.is_err());
    }
}
