//! A newsroom's tips and cursors, in one SQLite database.

mod cursors;
pub(super) mod encryption;
mod keys;
mod long_tips;
mod notices;
mod print_cursor;
mod replies;
pub(super) mod schema;
mod search;
mod threads;
mod tips;

use std::fs::{File, OpenOptions};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rusqlite::{Connection, TransactionBehavior};

use super::passphrase::Cipher;
use super::{NewsroomError, Passphrase};
pub(super) use cursors::Cursors;
pub use notices::Notice;
pub use replies::{ReplyRefusal, ReplySlot, ReplyState, StoredReply};
use schema::{APPLICATION_ID, FORMAT_VERSION, migrate_database, read_format};
use search::SearchCache;
pub use search::TipFilter;
pub use threads::{Thread, ThreadPosition};
pub use tips::{StoredTip, TipCounts};

const BUSY_TIMEOUT: Duration = Duration::from_secs(30);
/// Exceeds a query of another process. A backup takes longer, and truncates the log itself.
const TRUNCATION_TIMEOUT: Duration = Duration::from_millis(250);
/// Each tip changes a random page of `tip_digests`. A small cache writes those pages several times.
const PAGE_CACHE_KIB: i64 = 64 << 10;
const FIRST_KEY_ID: i64 = 1;

/// A handle to an inbox. Clones share one connection, and every method blocks. Several processes
/// may open the same file.
#[derive(Clone, Debug)]
pub struct Inbox {
    connection: Arc<Mutex<Connection>>,
    path: Arc<Path>,
    /// `None` for an inbox in memory.
    absolute_path: Option<Arc<Path>>,
    /// The key whose cursors this handle uses.
    key_id: i64,
    pub(super) cipher: Option<Arc<Cipher>>,
    search_cache: Arc<SearchCache>,
    pub(super) max_available_bytes: u64,
}

impl Inbox {
    /// Opens the inbox at `path`, or creates it, readable by its owner only.
    pub fn open(path: &Path) -> Result<Self, NewsroomError> {
        // Closing a descriptor of an open database would release this process's locks on it.
        if !path.exists() {
            let file = OpenOptions::new().append(true).create(true).mode(0o600).open(path);
            file.map_err(NewsroomError::for_path(path))?;
        }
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
        let inbox = Self::initialize(Connection::open(&absolute_path), path.into())?;
        let cipher = inbox
            .run(|connection| Ok(encryption::unlock_cipher(connection, path, passphrase)))??;
        Ok(Self {
            cipher: cipher.map(Arc::new),
            absolute_path: Some(absolute_path.into()),
            ..inbox
        })
    }

    /// Returns an inbox that is lost with the process, for tests and measurements.
    pub fn open_in_memory() -> Result<Self, NewsroomError> {
        Self::initialize(Connection::open_in_memory(), ":memory:".into())
    }

    fn initialize(
        connection: rusqlite::Result<Connection>,
        path: PathBuf,
    ) -> Result<Self, NewsroomError> {
        let connection = connection.map_err(NewsroomError::for_database(&path))?;
        let inbox = Self {
            connection: Arc::new(Mutex::new(connection)),
            path: path.into(),
            absolute_path: None,
            key_id: FIRST_KEY_ID,
            cipher: None,
            search_cache: Arc::default(),
            max_available_bytes: u64::MAX,
        };
        let format = inbox.run(|connection| {
            connection.busy_timeout(BUSY_TIMEOUT)?;
            // Without this, an fsync on macOS leaves the data in the drive's cache.
            connection.pragma_update(None, "fullfsync", true)?;
            connection.pragma_update(None, "cache_size", -PAGE_CACHE_KIB)?;
            connection.pragma_update(None, "secure_delete", true)?;
            let transaction =
                connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
            migrate_database(&transaction)?;
            let format = read_format(&transaction)?;
            transaction.commit().map(|()| format)
        })?;
        let path = inbox.path.to_path_buf();
        match format {
            (APPLICATION_ID, FORMAT_VERSION) => {}
            (APPLICATION_ID, version) => {
                return Err(NewsroomError::FormatVersion {
                    path,
                    version,
                    expected: FORMAT_VERSION,
                });
            }
            _ => return Err(NewsroomError::NotAnInbox { path }),
        }
        // A killed process may have left a commit in the log without an fsync. The checkpoint makes
        // it durable before its cursor is acknowledged.
        inbox.run(|connection| {
            connection.execute_batch(
                "PRAGMA journal_mode = WAL; PRAGMA wal_autocheckpoint = 4096;
                 PRAGMA temp_store = MEMORY; PRAGMA synchronous = FULL;
                 PRAGMA wal_checkpoint(PASSIVE);",
            )
        })?;
        inbox.truncate_log().map(|()| inbox)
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
        let mut path = self.absolute_path.as_deref()?.as_os_str().to_owned();
        path.push(format!("-{suffix}"));
        Some(path.into())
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
        operation(&mut connection).map_err(NewsroomError::for_database(&self.path))
    }

    /// Runs `operation` in a transaction, and fsyncs it.
    fn run_transaction<T>(
        &self,
        operation: impl FnOnce(&Connection) -> rusqlite::Result<T>,
    ) -> Result<T, NewsroomError> {
        self.run(|connection| {
            let transaction =
                connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
            let result = operation(&transaction)?;
            transaction.commit().map(|()| result)
        })
    }

    /// Empties the write-ahead log, in which each commit shows tips beside the cursor of their batch.
    /// If another process blocks that, the next call does it.
    pub(super) fn truncate_log(&self) -> Result<(), NewsroomError> {
        self.try_truncate_log(TRUNCATION_TIMEOUT).map(drop)
    }

    /// Empties the write-ahead log after a deletion, because it has copies of the deleted rows.
    fn erase_log(&self) -> Result<(), NewsroomError> {
        if !self.try_truncate_log(BUSY_TIMEOUT)? {
            return Err(NewsroomError::ErasureBlocked { path: self.path.to_path_buf() });
        }
        Ok(())
    }

    /// Returns false if another process still uses the log after `timeout`.
    fn try_truncate_log(&self, timeout: Duration) -> Result<bool, NewsroomError> {
        self.run(|connection| {
            connection.busy_timeout(timeout)?;
            let result =
                connection.query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], |row| row.get(0));
            connection.busy_timeout(BUSY_TIMEOUT).and(result).map(|is_busy: bool| !is_busy)
        })
    }
}
