//! The backlog's SQLite file, which is replaced by an empty one when it is damaged.

use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::{fs, io};

use anyhow::{Context, Result, ensure};
use rusqlite::{Connection, ErrorCode};
use tokio::sync::watch;

use super::{FORMAT_VERSION, OPTIONAL_SCHEMA, SCHEMA};

pub struct Database {
    path: PathBuf,
    /// `None` before the first operation on the current file.
    connection: Mutex<Option<Connection>>,
    /// Signals each loss of the database's content.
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
        if let Err(error) = &result
            && error.downcast_ref().is_some_and(is_caused_by_damage)
        {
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
        // The statements are constant, so `Unknown` (`SQLITE_ERROR`) means a damaged schema. A
        // damaged version byte in the header causes `ReadOnly`.
        SqliteFailure(error, _) | SqlInputError { error, .. } => matches!(
            error.code,
            ErrorCode::DatabaseCorrupt
                | ErrorCode::NotADatabase
                | ErrorCode::ReadOnly
                | ErrorCode::Unknown
        ),
        InvalidColumnType(..) | IntegralValueOutOfRange(..) => true,
        _ => false,
    }
}
