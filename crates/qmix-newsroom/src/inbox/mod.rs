//! A newsroom's tips and cursors, in one SQLite database.

mod conversion;
mod cursors;
mod deletion;
mod earlier_tips;
pub(super) mod encryption;
mod keys;
mod listing;
mod long_tips;
mod lookup;
mod missing_entries;
mod notices;
mod print_cursor;
pub(super) mod recovery;
mod repair;
mod replies;
mod reply_keys;
mod reply_tags;
mod salvage;
pub(super) mod schema;
mod search;
mod threads;
mod tips;

use std::fs::{File, OpenOptions};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use rusqlite::{Connection, OpenFlags, TransactionBehavior, ffi};

use super::passphrase::Cipher;
use super::{NewsroomError, Passphrase};
use conversion::{FileAccess, open_and_convert};
pub(super) use cursors::Cursors;
use listing::CountCache;
pub use listing::{ListWindow, TipList};
pub use notices::Notice;
use qmix_client::files::is_file_at_path;
pub use replies::{ReplyRefusal, ReplySlot, ReplyState, StoredReply, normalize_reply_text};
pub use reply_tags::{TagError, ThreadTag};
use schema::{APPLICATION_ID, FORMAT_VERSION, is_empty_database, migrate_database, read_format};
use search::SearchCache;
pub use search::TipFilter;
pub use threads::{Thread, ThreadPosition};
pub use tips::{StoredTip, TipCounts};

const BUSY_TIMEOUT: Duration = Duration::from_secs(30);
/// Exceeds a query of another process. A backup takes longer, and truncates the log itself.
const TRUNCATION_TIMEOUT: Duration = Duration::from_millis(250);
/// Each tip changes a random page of `tip_digests`. A small cache writes those pages several times.
const PAGE_CACHE_KIB: i64 = 64 << 10;
/// Exceeds the statements that store a tip, which would otherwise evict each other.
const STATEMENT_CACHE_CAPACITY: usize = 64;
const FIRST_KEY_ID: i64 = 1;
/// The value of `auto_vacuum` with which a database can return its free pages to the file system.
const INCREMENTAL_VACUUM: u8 = 2;
/// Limits the size of the log while free pages are released.
const VACUUM_STEP_PAGE_COUNT: usize = 256;
/// Exceeds the size of the shared index of the log.
const SHARED_INDEX_BYTES: u64 = 1 << 20;

/// A handle to an inbox. Clones share one connection, and every method blocks. Several processes
/// may open the same file.
#[derive(Clone, Debug)]
pub struct Inbox {
    connection: Arc<Mutex<Connection>>,
    /// See [`Inbox::open_read_connection`].
    read_connection: Option<Arc<Mutex<Connection>>>,
    path: Arc<Path>,
    /// `None` for an inbox in memory.
    absolute_path: Option<Arc<Path>>,
    /// The device and the inode of the open file.
    file_id: Option<(u64, u64)>,
    /// The disk had no room for the log's shared index, so the connection locks the file instead.
    is_exclusive: Arc<AtomicBool>,
    /// Why the file could not be converted. The connection then has a read-only copy.
    conversion_error: Option<Arc<str>>,
    /// The key whose cursors this handle uses.
    key_id: i64,
    /// A row of `threads` may be unreadable, so this handle relies on the index alone.
    skips_thread_rows: bool,
    /// `Some` after a write has failed at damage. No part joins these incomplete tips.
    unreadable_sequences: Option<Arc<[u64]>>,
    pub(super) cipher: Option<Arc<Cipher>>,
    search_cache: Arc<SearchCache>,
    count_cache: Arc<CountCache>,
    pub(super) max_available_bytes: u64,
}

impl Inbox {
    /// Opens the inbox at `path`, or creates it, readable by its owner only.
    pub fn open(path: &Path) -> Result<Self, NewsroomError> {
        // Closing a descriptor of an open database would release this process's locks on it.
        if path.try_exists().map_err(NewsroomError::for_path(path))? {
            return Self::open_existing(path);
        }
        remove_stale_files(path)?;
        let file = OpenOptions::new().append(true).create(true).mode(0o600).open(path);
        drop(file.map_err(NewsroomError::for_path(path))?);
        Self::open_existing(path)
    }

    /// Like [`Inbox::open`], but fails if `path` does not exist.
    pub fn open_existing(path: &Path) -> Result<Self, NewsroomError> {
        Self::unlock(path, None)
    }

    /// Like [`Inbox::open_existing`], for an inbox that may have a passphrase.
    pub fn unlock(path: &Path, passphrase: Option<&Passphrase>) -> Result<Self, NewsroomError> {
        // SQLite would read a relative path that starts with `file:` as a URI.
        let absolute_path = path.canonicalize().map_err(NewsroomError::for_path(path))?;
        let inbox = Self::initialize(path.into(), Some(absolute_path.into()), passphrase)?;
        let cipher = inbox
            .run(|connection| Ok(encryption::unlock_cipher(connection, path, passphrase)))??;
        let inbox = Self { cipher: cipher.map(Arc::new), ..inbox };
        inbox.replace_damaged_tables();
        if let Err(error) = inbox.record_earlier_tips() {
            tracing::debug!("the next command records the tips of earlier releases: {error}");
        }
        Ok(inbox)
    }

    /// Returns an inbox that is lost with the process, for tests and measurements.
    pub fn open_in_memory() -> Result<Self, NewsroomError> {
        Self::initialize(":memory:".into(), None, None)
    }

    fn initialize(
        path: PathBuf,
        absolute_path: Option<Arc<Path>>,
        passphrase: Option<&Passphrase>,
    ) -> Result<Self, NewsroomError> {
        let file_id = absolute_path.as_deref().map(read_file_id).transpose();
        let file_id = file_id.map_err(NewsroomError::for_path(&path))?;
        let (connection, access) = open_and_convert(&path, absolute_path.as_deref(), passphrase)?;
        let inbox = Self {
            connection: Arc::new(Mutex::new(connection)),
            read_connection: None,
            path: path.into(),
            absolute_path,
            file_id,
            is_exclusive: Arc::new(matches!(access, FileAccess::Exclusive).into()),
            conversion_error: match access {
                FileAccess::ReadOnlyCopy(cause) => Some(cause.into()),
                _ => None,
            },
            key_id: FIRST_KEY_ID,
            skips_thread_rows: false,
            unreadable_sequences: None,
            cipher: None,
            search_cache: Arc::default(),
            count_cache: Arc::default(),
            max_available_bytes: u64::MAX,
        };
        inbox.truncate_log();
        Ok(inbox)
    }

    /// Gives [`Inbox::get_reader`] of this handle and its later clones a second connection. An inbox
    /// that is in memory, or is locked on a full disk, can have only one.
    pub fn open_read_connection(&mut self) -> Result<(), NewsroomError> {
        if let Some(absolute_path) = self.absolute_path.as_deref()
            && self.conversion_error.is_none()
            && !self.is_exclusive.load(Ordering::Relaxed)
        {
            let (connection, _) = open_connection(&self.path, Some(absolute_path))?;
            self.read_connection = Some(Arc::new(Mutex::new(connection)));
        }
        Ok(())
    }

    /// Returns a handle for queries, which do not wait for a commit of `self`.
    pub fn get_reader(&self) -> Self {
        let connection = self.read_connection.as_ref().unwrap_or(&self.connection).clone();
        Self { connection, ..self.clone() }
    }

    /// Fails if the inbox's path no longer names the open file. Nobody would find what is written
    /// to that file. It does not wait for the connection.
    pub(super) fn verify_path(&self) -> Result<(), NewsroomError> {
        let Some(absolute_path) = &self.absolute_path else { return Ok(()) };
        match read_file_id(absolute_path) {
            Ok(file_id) if Some(file_id) == self.file_id => Ok(()),
            Err(error) if error.kind() != std::io::ErrorKind::NotFound => {
                Err(NewsroomError::for_path(&self.path)(error))
            }
            _ => Err(NewsroomError::Replaced { path: self.path.to_path_buf() }),
        }
    }

    /// Lets other processes open the inbox again once the disk has room.
    fn end_exclusive_lock(&self) -> Result<(), NewsroomError> {
        let Some(absolute_path) = self.absolute_path.as_deref() else { return Ok(()) };
        if !self.is_exclusive.load(Ordering::Relaxed)
            || measure_free_bytes(absolute_path) < SHARED_INDEX_BYTES
        {
            return Ok(());
        }
        let mut connection = self.connection.lock().expect("no holder panics");
        // The placeholder has no tables, so every use of it fails until a later call replaces it.
        *connection =
            Connection::open_in_memory().map_err(NewsroomError::for_database(&self.path))?;
        let is_exclusive;
        (*connection, is_exclusive) = open_connection(&self.path, Some(absolute_path))?;
        self.is_exclusive.store(is_exclusive, Ordering::Relaxed);
        Ok(())
    }

    /// Closes the file after the current transaction, although other threads may still have handles.
    /// Those fail from then on. Unless another process has the inbox open, no log remains.
    pub fn close(&self) -> Result<(), NewsroomError> {
        let close = |connection: &mut Connection| {
            self.is_exclusive.store(false, Ordering::Relaxed);
            Connection::open_in_memory().map(|placeholder| *connection = placeholder)
        };
        self.get_reader().run(close).and(self.run(close))
    }

    /// Makes followers size the spool as if the disk had at most `max_available_bytes` free.
    pub fn with_max_available_bytes(self, max_available_bytes: u64) -> Self {
        Self { max_available_bytes, ..self }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Returns the path `<inbox>-<suffix>`, or `None` for an inbox in memory.
    pub(super) fn get_sidecar_path(&self, suffix: &str) -> Option<PathBuf> {
        self.absolute_path.as_deref().map(|path| build_sidecar_path(path, suffix))
    }

    /// Opens or creates the file `<inbox>-<suffix>`, and waits for an exclusive lock on it.
    pub(super) fn lock_sidecar_file(
        &self,
        suffix: &str,
    ) -> Result<Option<(File, PathBuf)>, NewsroomError> {
        let Some(path) = self.get_sidecar_path(suffix) else { return Ok(None) };
        let mut options = OpenOptions::new();
        let file = options.read(true).write(true).create(true).mode(0o600).open(&path);
        let file = file.and_then(|file| file.lock().map(|()| file));
        Ok(Some((file.map_err(NewsroomError::for_path(&path))?, path)))
    }

    pub(super) fn run<T>(
        &self,
        operation: impl FnOnce(&mut Connection) -> rusqlite::Result<T>,
    ) -> Result<T, NewsroomError> {
        let mut connection = self.connection.lock().expect("no holder panics");
        operation(&mut connection).map_err(|cause| match recovery::is_damage_error(&cause) {
            true => NewsroomError::DamagedDatabase { path: self.path.to_path_buf(), cause },
            false => NewsroomError::for_database(&self.path)(cause),
        })
    }

    /// Runs `operation` in a transaction, and fsyncs it.
    fn run_transaction<T>(
        &self,
        operation: impl FnOnce(&Connection) -> rusqlite::Result<T>,
    ) -> Result<T, NewsroomError> {
        if let Some(cause) = &self.conversion_error {
            let (path, cause) = (self.path.to_path_buf(), cause.to_string());
            return Err(NewsroomError::NotConverted { path, cause });
        }
        self.verify_path()?;
        self.end_exclusive_lock()?;
        let result = self.run(|connection| {
            let transaction =
                connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
            let result = operation(&transaction)?;
            transaction.commit().map(|()| result)
        })?;
        self.verify_path().map(|()| result)
    }

    /// Empties the write-ahead log, in which each commit shows tips beside the cursor of their batch.
    /// If another process or a full disk prevents that, the next call does it. The commits are
    /// durable either way, so this has no result that a caller could take for theirs.
    pub(super) fn truncate_log(&self) {
        if let Err(error) = self.try_truncate_log() {
            tracing::warn!("the inbox's log is emptied later: {error}");
        }
    }

    /// Empties the write-ahead log after a deletion, because it has copies of the deleted rows.
    fn erase_log(&self) -> Result<(), NewsroomError> {
        let deadline = Instant::now() + BUSY_TIMEOUT;
        let to_error = |cause| NewsroomError::ErasureFailed { cause: Box::new(cause) };
        while !self.try_truncate_log().map_err(to_error)? {
            if Instant::now() >= deadline {
                return Err(NewsroomError::ErasureBlocked { path: self.path.to_path_buf() });
            }
            // New tips and other requests use the connection meanwhile.
            std::thread::sleep(4 * TRUNCATION_TIMEOUT);
        }
        Ok(())
    }

    /// Returns the space of deleted tips to the file system, where the spool needs it. After a
    /// failure, the next deletion tries again.
    fn release_free_pages(&self) {
        let release_step = |page_count: usize| {
            let has_more = self.run(|connection| {
                let read_pragma =
                    |name| connection.pragma_query_value(None, name, |row| row.get(0));
                let free_count: u64 = read_pragma("freelist_count")?;
                if read_pragma("auto_vacuum")? != u64::from(INCREMENTAL_VACUUM) {
                    let is_worth_rebuilding = 4 * free_count >= read_pragma("page_count")?;
                    return is_worth_rebuilding
                        .then(|| enable_incremental_vacuum(connection))
                        .transpose()
                        .map(|_| false);
                }
                connection.pragma(None, "incremental_vacuum", page_count, |_| Ok(()))?;
                Ok(read_pragma("freelist_count")? < free_count && free_count > page_count as u64)
            })?;
            Ok::<_, NewsroomError>(self.try_truncate_log()? && has_more)
        };
        let log_error = |error: &_| tracing::warn!("the inbox keeps its size: {error}");
        let mut page_count = VACUUM_STEP_PAGE_COUNT;
        while (self.retry_on_full_disk(&mut page_count, release_step))
            .inspect_err(log_error)
            .unwrap_or(false)
        {}
    }

    /// Returns false if another process still uses the log after [`TRUNCATION_TIMEOUT`].
    fn try_truncate_log(&self) -> Result<bool, NewsroomError> {
        self.run(|connection| {
            connection.busy_timeout(TRUNCATION_TIMEOUT)?;
            let result =
                connection.query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], |row| row.get(0));
            connection.busy_timeout(BUSY_TIMEOUT).and(result).map(|is_busy: bool| !is_busy)
        })
    }
}

/// Removes the log and the shared index of the inbox that had `path`, unless `path` exists. While a
/// process has that inbox open, it would share them with a new file.
pub(super) fn remove_stale_files(path: &Path) -> Result<(), NewsroomError> {
    let remove_file = |stale_path: &Path| {
        if path.try_exists()? {
            return Ok(());
        }
        // Another process may be creating the inbox too, and its new files must stay.
        let file = File::open(stale_path)?;
        file.lock()?;
        if !path.try_exists()? && is_file_at_path(&file, stale_path)? {
            std::fs::remove_file(stale_path)?;
        }
        std::io::Result::Ok(())
    };
    let stale_paths = ["wal", "shm"].map(|suffix| build_sidecar_path(path, suffix));
    stale_paths.iter().try_for_each(|stale_path| match remove_file(stale_path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
        result => result.map_err(NewsroomError::for_path(stale_path)),
    })
}

fn read_file_id(path: &Path) -> std::io::Result<(u64, u64)> {
    path.metadata().map(|metadata| (metadata.dev(), metadata.ino()))
}

/// Returns the free space of the file system of `path`, or `u64::MAX` if it does not report its size.
pub(super) fn measure_free_bytes(path: &Path) -> u64 {
    let disk = rustix::fs::statvfs(path).ok().filter(|disk| disk.f_blocks > 0);
    disk.map_or(u64::MAX, |disk| disk.f_bavail.saturating_mul(disk.f_frsize))
}

/// Rewrites the whole database.
fn enable_incremental_vacuum(connection: &Connection) -> rusqlite::Result<()> {
    connection.pragma_update(None, "auto_vacuum", INCREMENTAL_VACUUM)?;
    connection.execute_batch("VACUUM")
}

pub(super) fn build_sidecar_path(inbox_path: &Path, suffix: &str) -> PathBuf {
    let mut path = inbox_path.as_os_str().to_owned();
    path.push(format!("-{suffix}"));
    path.into()
}

/// Returns whether an inbox at `path` may have shown its numbers. Printing and following create these files.
fn has_earlier_inbox(path: &Path) -> bool {
    let may_exist = |suffix| build_sidecar_path(path, suffix).try_exists().unwrap_or(true);
    may_exist("lock") || may_exist("acknowledged")
}

/// Opens a database in memory if `absolute_path` is `None`.
pub(super) fn connect_to_file(absolute_path: Option<&Path>) -> rusqlite::Result<Connection> {
    let flags = OpenFlags::default() - OpenFlags::SQLITE_OPEN_CREATE;
    absolute_path
        .map_or_else(Connection::open_in_memory, |path| Connection::open_with_flags(path, flags))
}

/// Returns a connection to an inbox of the current format, and whether it locks the file.
fn open_connection(
    path: &Path,
    absolute_path: Option<&Path>,
) -> Result<(Connection, bool), NewsroomError> {
    let to_error = NewsroomError::for_database(path);
    let open = |is_exclusive| {
        let mut connection = connect_to_file(absolute_path).map_err(&to_error)?;
        match configure_connection(&mut connection, absolute_path, is_exclusive)
            .map_err(&to_error)?
        {
            (APPLICATION_ID, FORMAT_VERSION) => Ok((connection, is_exclusive)),
            (APPLICATION_ID, version) => Err(NewsroomError::FormatVersion {
                path: path.into(),
                version,
                expected: FORMAT_VERSION,
            }),
            _ => Err(NewsroomError::NotAnInbox { path: path.into() }),
        }
    };
    match open(false) {
        Err(error) if error.may_be_full_disk() => open(true),
        result => result,
    }
}

fn set_connection_options(connection: &Connection, is_exclusive: bool) -> rusqlite::Result<()> {
    connection.busy_timeout(BUSY_TIMEOUT)?;
    connection.set_prepared_statement_cache_capacity(STATEMENT_CACHE_CAPACITY);
    if is_exclusive {
        connection.pragma_update(None, "locking_mode", "EXCLUSIVE")?;
    }
    // Without this, an fsync on macOS leaves the data in the drive's cache.
    connection.pragma_update(None, "fullfsync", true)?;
    connection.pragma_update(None, "cache_size", -PAGE_CACHE_KIB)?;
    connection.pragma_update(None, "secure_delete", true)?;
    connection.pragma_update(None, "temp_store", "MEMORY")
}

/// Returns the format. It writes only to a new database.
fn configure_connection(
    connection: &mut Connection,
    absolute_path: Option<&Path>,
    is_exclusive: bool,
) -> rusqlite::Result<(i32, i32)> {
    // The last of these options fail at a damaged schema.
    recovery::skip_unreadable_row(set_connection_options(connection, is_exclusive))?;
    if let Err(error) = repair::repair_schema(connection) {
        tracing::debug!("the inbox's schema is not checked: {error}");
    }
    set_connection_options(connection, is_exclusive)?;
    if is_empty_database(connection)? {
        if connection.pragma_query_value(None, "page_count", |row| row.get::<_, u64>(0))? == 0 {
            connection.pragma_update(None, "auto_vacuum", INCREMENTAL_VACUUM)?;
        }
        let transaction = connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
        // Another process, of any release, may have created the tables meanwhile.
        if is_empty_database(&transaction)? {
            migrate_database(&transaction, None)?;
            if absolute_path.is_some_and(has_earlier_inbox) {
                recovery::mark_as_restored(&transaction)?;
            }
        }
        transaction.commit()?;
    }
    let format = read_format(connection)?;
    if format == (APPLICATION_ID, FORMAT_VERSION) {
        // A killed process may have left a commit in the log without an fsync. The checkpoint makes
        // it durable before its cursor is acknowledged. The query opens the log of a new file.
        connection.execute_batch(
            "PRAGMA journal_mode = WAL; PRAGMA wal_autocheckpoint = 4096;
             PRAGMA synchronous = FULL; SELECT count(*) FROM sqlite_schema",
        )?;
        // A checkpoint fsyncs the log before it writes to the database, which may lack room to grow.
        if let Err(error) = connection.execute_batch("PRAGMA wal_checkpoint(PASSIVE)")
            && !matches!(
                error.sqlite_error().map(|error| error.extended_code.get()),
                Some(ffi::SQLITE_FULL | ffi::SQLITE_IOERR_WRITE)
            )
        {
            return Err(error);
        }
    }
    Ok(format)
}
