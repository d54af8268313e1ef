//! The backlog's SQLite file, which is replaced by an empty one when it is damaged.

use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::{fs, io};

use anyhow::{Context, Result, ensure};
use rusqlite::{Connection, ErrorCode, ffi};
use tokio::sync::watch;

use super::{FORMAT_VERSION, OPTIONAL_SCHEMA, SCHEMA};

/// The field "file format write version" of SQLite's header.
const WRITE_VERSION_OFFSET: u64 = 18;
const MAX_WRITE_VERSION: u8 = 2;

pub struct Database {
    path: PathBuf,
    /// `None` before the first operation on the current file.
    connection: Mutex<Option<Connection>>,
    /// Signals each replacement of the file at `path`. The new file may lack pages.
    pub replacements: watch::Sender<()>,
}

impl Database {
    pub fn new(path: &Path) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        Ok(Self { path, connection: Mutex::default(), replacements: watch::Sender::default() })
    }

    /// If `operation` fails because the file is damaged, the next one gets an empty database.
    pub fn run_operation<T>(
        &self,
        operation: impl FnOnce(&mut Connection) -> Result<T>,
    ) -> Result<T> {
        let mut slot = self.connection.lock().expect("no code panics under the lock");
        let connection = slot.take().map_or_else(|| self.open_connection(), Ok);
        let result = connection.and_then(|connection| operation(slot.insert(connection)));
        let Some(error) = result.as_ref().err().and_then(|error| error.downcast_ref()) else {
            return result;
        };
        let is_read_only = rusqlite::Error::sqlite_error_code(error) == Some(ErrorCode::ReadOnly);
        if is_read_only {
            // SQLite keeps a connection read-only after the file has become writable again.
            *slot = None;
        }
        if error.sqlite_extended_error_code() == Some(ffi::SQLITE_READONLY_DBMOVED) {
            self.replacements.send_replace(());
        }
        if is_caused_by_damage(error) || (is_read_only && self.has_damaged_write_version()) {
            *slot = None;
            let description = format!("{} is damaged ({error})", self.path.display());
            let new_path = self.rename_damaged_file().context(description.clone())?;
            tracing::error!(
                "{description}; renamed it to {} to refill the backlog from other members",
                new_path.display()
            );
        }
        result
    }

    fn open_connection(&self) -> Result<Connection> {
        let mut connection = Connection::open(&self.path)?;
        // A rollback journal, unlike a write-ahead log, writes new pages only once. Entries are
        // ciphertext, so deleted ones are not overwritten.
        connection.execute_batch(
            "PRAGMA page_size = 8192; PRAGMA auto_vacuum = INCREMENTAL;
             PRAGMA journal_mode = TRUNCATE; PRAGMA synchronous = FULL; PRAGMA secure_delete = OFF;
             PRAGMA recursive_triggers = ON; PRAGMA temp_store = MEMORY; PRAGMA fullfsync = ON;",
        )?;
        let mut version = connection.pragma_query_value(None, "user_version", |row| row.get(0))?;
        if version == 0 {
            version = FORMAT_VERSION;
            let transaction = connection.transaction()?;
            transaction.execute_batch(SCHEMA)?;
            transaction.pragma_update(None, "user_version", version)?;
            transaction.commit()?;
        }
        ensure!(
            version == FORMAT_VERSION,
            "{} has format version {version}; this program reads version {FORMAT_VERSION}",
            self.path.display()
        );
        connection.execute_batch(OPTIONAL_SCHEMA)?;
        Ok(connection)
    }

    /// Returns whether the header's write version exceeds `MAX_WRITE_VERSION`. Any other `ReadOnly`
    /// error comes from permissions or the mount, and not from damage.
    fn has_damaged_write_version(&self) -> bool {
        let mut version = [0];
        let file = fs::File::open(&self.path);
        file.and_then(|file| file.read_exact_at(&mut version, WRITE_VERSION_OFFSET)).is_ok()
            && version[0] > MAX_WRITE_VERSION
    }

    /// Overwrites no earlier damaged file: after more than f faults, any of them may hold the only
    /// copy of a page.
    fn rename_damaged_file(&self) -> io::Result<PathBuf> {
        let mut paths = (1..).map(|index| append_suffix(&self.path, &format!(".corrupt-{index}")));
        let new_path = paths.find(|path| !path.exists()).expect("the range is unbounded");
        fs::rename(&self.path, &new_path)?;
        self.replacements.send_replace(());
        // If a crash leaves the journal behind, SQLite discards it because the database is empty.
        let journal_path = append_suffix(&self.path, "-journal");
        if journal_path.exists() {
            fs::rename(journal_path, append_suffix(&new_path, "-journal"))?;
        }
        Ok(new_path)
    }
}

fn append_suffix(path: &Path, suffix: &str) -> PathBuf {
    let mut path = path.to_owned();
    path.as_mut_os_string().push(suffix);
    path
}

/// Returns false for errors that a request's parameters or a lack of resources can cause.
fn is_caused_by_damage(error: &rusqlite::Error) -> bool {
    use rusqlite::Error::*;
    match error {
        // The statements are constant, so `Unknown` (`SQLITE_ERROR`) means a damaged schema.
        SqliteFailure(error, _) | SqlInputError { error, .. } => matches!(
            error.code,
            ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase | ErrorCode::Unknown
        ),
        InvalidColumnType(..) | IntegralValueOutOfRange(..) => true,
        _ => false,
    }
}
