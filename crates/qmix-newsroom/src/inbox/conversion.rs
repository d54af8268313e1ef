//! Opens the inbox of an earlier release.

use std::fs::Metadata;
use std::path::Path;
use std::time::{Duration, Instant};

use rusqlite::Connection;
use rusqlite::backup::Backup;

use super::encryption::{try_lock_exclusively, unlock_cipher};
use super::schema::{FORMAT_VERSION, migrate_database, read_format};
use super::{
    configure_connection, connect_to_file, enable_incremental_vacuum, measure_free_bytes,
    open_connection, set_connection_options,
};
use crate::{NewsroomError, Passphrase};

/// Two processes that start together block each other's conversion, and retry for this long.
const LOCK_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);

/// How a connection reaches the inbox's file.
pub(super) enum FileAccess {
    Shared,
    Exclusive,
    /// The file keeps its earlier format for this reason, and the connection has a copy in memory.
    ReadOnlyCopy(String),
}

/// Like [`open_connection`], but converts an inbox of an earlier format version first. That fails
/// while another process has it open, because an earlier release would keep writing its own format.
pub(super) fn open_and_convert(
    path: &Path,
    absolute_path: Option<&Path>,
    passphrase: Option<&Passphrase>,
) -> Result<(Connection, FileAccess), NewsroomError> {
    let (to_error, deadline) = (NewsroomError::for_database(path), Instant::now() + LOCK_TIMEOUT);
    loop {
        match open_connection(path, absolute_path) {
            Ok((connection, false)) => return Ok((connection, FileAccess::Shared)),
            Ok((connection, true)) => return Ok((connection, FileAccess::Exclusive)),
            Err(NewsroomError::FormatVersion { version: 1..FORMAT_VERSION, .. }) => {}
            Err(error) => return Err(error),
        }
        let mut connection = connect_to_file(absolute_path).map_err(&to_error)?;
        if try_lock_exclusively(&mut connection).map_err(&to_error)? {
            if let Some(copy) = convert_locked_inbox(connection, path, passphrase)? {
                return Ok(copy);
            }
        } else if Instant::now() < deadline {
            drop(connection);
            std::thread::sleep(MAX_RETRY_DELAY.mul_f64(rand::random()));
        } else {
            return Err(NewsroomError::OpenInEarlierRelease { path: path.into() });
        }
    }
}

/// Returns a converted copy if the disk has no room to convert the file.
fn convert_locked_inbox(
    mut connection: Connection,
    path: &Path,
    passphrase: Option<&Passphrase>,
) -> Result<Option<(Connection, FileAccess)>, NewsroomError> {
    let to_error = NewsroomError::for_database(path);
    set_connection_options(&connection, true).map_err(&to_error)?;
    let (_, version) = read_format(&connection).map_err(&to_error)?;
    let cipher = if version < 3 { None } else { unlock_cipher(&connection, path, passphrase)? };
    let migrate = |connection: &mut Connection| {
        let transaction = connection.transaction()?;
        migrate_database(&transaction, cipher.as_ref())?;
        transaction.commit()
    };
    match migrate(&mut connection).map_err(&to_error) {
        Ok(()) => {
            // The rewrite takes the file's size in the log, and could leave no room to empty that.
            // If it is skipped or fails, a large deletion repeats it.
            let has_room = |file: Metadata| measure_free_bytes(path) / 2 > file.len();
            if version < 4
                && connection.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)").is_ok()
                && path.metadata().is_ok_and(has_room)
            {
                enable_incremental_vacuum(&connection).ok();
            }
            Ok(None)
        }
        Err(error) if error.may_be_full_disk() => {
            let create_copy = || {
                let mut copy = Connection::open_in_memory()?;
                Backup::new(&connection, &mut copy)?.run_to_completion(
                    i32::MAX,
                    Duration::ZERO,
                    None,
                )?;
                migrate(&mut copy)?;
                configure_connection(&mut copy, None, false)?;
                copy.pragma_update(None, "query_only", true).map(|()| copy)
            };
            let copy = create_copy().map_err(&to_error)?;
            Ok(Some((copy, FileAccess::ReadOnlyCopy(error.to_string()))))
        }
        Err(error) => Err(error),
    }
}
