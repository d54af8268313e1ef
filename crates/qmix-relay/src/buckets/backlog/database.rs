//! The backlog's SQLite file, which is replaced by an empty one when it is damaged.

use std::collections::BTreeSet;
use std::ffi::c_int;
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, Weak};
use std::time::Instant;
use std::{fs, io};

use anyhow::{Context, Result};
use rusqlite::{Connection, ErrorCode, ffi};
use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::Errno;
use tokio::sync::watch;

use super::{FORMAT_VERSION, OPTIONAL_SCHEMA, SCHEMA};
use crate::buckets::version::refuse_newer_format;

/// The field "file format write version" of SQLite's header.
const WRITE_VERSION_OFFSET: u64 = 18;
const MAX_WRITE_VERSION: u8 = 2;
/// The size that the journal keeps. It suffices to replace the pages of any object by its index entry.
const JOURNAL_BYTES: u64 = 16 << 20;

pub struct Database {
    path: PathBuf,
    /// `None` before the first operation on the current file.
    connection: Mutex<Option<Connection>>,
    /// The time of the last failed read of the current file.
    pub last_read_error: parking_lot::Mutex<Option<Instant>>,
    /// The start time of the operation that holds `connection`, which has the strong reference.
    pub operation_start: parking_lot::Mutex<Weak<Instant>>,
    /// Signals each replacement of the file at `path`. The new file may lack pages.
    pub replacements: watch::Sender<()>,
}

impl Database {
    pub fn new(path: &Path) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        let (connection, last_read_error, operation_start, replacements) = Default::default();
        Ok(Self { path, connection, last_read_error, operation_start, replacements })
    }

    /// If `operation` fails because the file is damaged, the next one gets an empty database.
    pub fn run_operation<T>(
        &self,
        operation: impl FnOnce(&mut Connection) -> Result<T>,
    ) -> Result<T> {
        let mut slot = self.connection.lock().expect("no code panics under the lock");
        let start = Arc::new(Instant::now());
        *self.operation_start.lock() = Arc::downgrade(&start);
        let is_new = slot.is_none();
        let connection = match slot.take().map_or_else(|| Connection::open(&self.path), Ok) {
            Ok(connection) => slot.insert(connection),
            Err(error) => {
                let read_error = find_read_error(None);
                return Err(read_error.map_or(error.into(), |error| self.record_read_error(error)));
            }
        };
        let preparation = if is_new { self.prepare_connection(connection) } else { Ok(()) };
        let is_prepared = preparation.is_ok();
        let result = preparation.and_then(|()| operation(connection));
        let read_error = result.is_err().then(|| find_read_error(Some(connection))).flatten();
        if !is_prepared || read_error.is_some() {
            *slot = None;
        }
        if let Some(error) = read_error {
            return Err(self.record_read_error(error));
        }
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

    fn record_read_error(&self, error: io::Error) -> anyhow::Error {
        *self.last_read_error.lock() = Some(Instant::now());
        anyhow::Error::new(error).context(format!("cannot read {}", self.path.display()))
    }

    /// Treats a file that stays unreadable like a damaged one.
    pub fn replace_unreadable_file(&self) -> Result<()> {
        let mut slot = self.connection.lock().expect("no code panics under the lock");
        *slot = None;
        let new_path = self.rename_damaged_file()?;
        tracing::error!(
            "{} stays unreadable; renamed it to {} to refill the backlog from other members",
            self.path.display(),
            new_path.display()
        );
        Ok(())
    }

    fn prepare_connection(&self, connection: &mut Connection) -> Result<()> {
        // A rollback journal, unlike a write-ahead log, writes new pages only once. Entries are
        // ciphertext, so deleted ones are not overwritten.
        connection.execute_batch(&format!(
            "PRAGMA page_size = 8192; PRAGMA journal_mode = PERSIST;
             PRAGMA journal_size_limit = {JOURNAL_BYTES}; PRAGMA auto_vacuum = INCREMENTAL;
             PRAGMA synchronous = FULL; PRAGMA secure_delete = OFF;
             PRAGMA recursive_triggers = ON; PRAGMA temp_store = MEMORY; PRAGMA fullfsync = ON;"
        ))?;
        let version: i32 = connection.pragma_query_value(None, "user_version", |row| row.get(0))?;
        if version as u32 != FORMAT_VERSION {
            // `OPTIONAL_SCHEMA` migrates versions 1 and 2.
            let is_current =
                matches!(version, 1 | 2) || (version != 0 && has_current_schema(connection)?);
            refuse_newer_format(&self.path, version as u32, FORMAT_VERSION, is_current)?;
            let transaction = connection.transaction()?;
            if !is_current {
                // This fails as damage unless the database is empty.
                transaction.execute_batch(SCHEMA)?;
            }
            transaction.pragma_update(None, "user_version", FORMAT_VERSION)?;
            transaction.commit()?;
        }
        connection.execute_batch(OPTIONAL_SCHEMA)?;
        self.extend_journal().ok();
        Ok(())
    }

    /// Takes the journal's space while the disk has it. A deletion needs it once the disk is full.
    pub fn reserve_journal_space(&self) {
        self.run_operation(|_| Ok(self.extend_journal()?)).ok();
    }

    /// No transaction may be open. SQLite ignores a journal that starts with zeros.
    fn extend_journal(&self) -> io::Result<()> {
        let path = append_suffix(&self.path, "-journal");
        let mut file = fs::File::options().create(true).append(true).open(path)?;
        let missing_bytes = JOURNAL_BYTES.saturating_sub(file.metadata()?.len());
        if missing_bytes > 0 && fallocate(&file, FallocateFlags::empty(), 0, JOURNAL_BYTES).is_err()
        {
            let missing_bytes = JOURNAL_BYTES.saturating_sub(file.metadata()?.len());
            io::copy(&mut io::repeat(0).take(missing_bytes), &mut file)?;
        }
        Ok(())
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
        *self.last_read_error.lock() = None;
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

/// Returns whether `connection` has exactly the tables, indexes and triggers of the current format.
fn has_current_schema(connection: &Connection) -> Result<bool> {
    let list_definitions = |connection: &Connection| -> Result<BTreeSet<String>> {
        let mut select = connection.prepare("SELECT sql FROM sqlite_schema WHERE sql NOT NULL")?;
        Ok(select.query_map([], |row| row.get(0))?.collect::<Result<_, _>>()?)
    };
    let (definitions, model) = (list_definitions(connection)?, Connection::open_in_memory()?);
    model.execute_batch(SCHEMA)?;
    let has_required = definitions.is_superset(&list_definitions(&model)?);
    model.execute_batch(OPTIONAL_SCHEMA)?;
    Ok(has_required && definitions.is_subset(&list_definitions(&model)?))
}

/// Returns the failed read that caused the last error of `connection`, if one did. SQLite reports
/// such a read as `SQLITE_CORRUPT`. It records the `errno` of the database, but not of the journal.
#[allow(unsafe_code)]
fn find_read_error(connection: Option<&Connection>) -> Option<io::Error> {
    let thread_errno = io::Error::last_os_error().raw_os_error().unwrap_or_default();
    let mut file_errno: c_int = 0;
    if let Some(connection) = connection {
        let (opcode, output) = (ffi::SQLITE_FCNTL_LAST_ERRNO, (&raw mut file_errno).cast());
        // SAFETY: The handle is open, and this opcode writes one `int` through the pointer.
        unsafe { ffi::sqlite3_file_control(connection.handle(), c"main".as_ptr(), opcode, output) };
    }
    let mut errors = [Errno::IO, Errno::NXIO, Errno::RANGE].into_iter();
    errors.find(|error| [file_errno, thread_errno].contains(&error.raw_os_error())).map(Into::into)
}

/// Calls `run_step` with a size of at most `max_step_size` until it returns false. The size is halved
/// whenever the disk has no space for the step's journal.
pub fn run_in_steps(
    max_step_size: usize,
    mut run_step: impl FnMut(usize) -> Result<bool>,
) -> Result<()> {
    // An exceeded quota is a `SystemIoFailure`.
    let is_disk_full = |error: &anyhow::Error| {
        let code = error.downcast_ref().and_then(rusqlite::Error::sqlite_error_code);
        matches!(code, Some(ErrorCode::DiskFull | ErrorCode::SystemIoFailure))
    };
    let mut step_size = max_step_size;
    loop {
        match run_step(step_size) {
            Ok(true) => {}
            Err(error) if step_size > 1 && is_disk_full(&error) => step_size /= 2,
            result => return result.map(drop),
        }
    }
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
