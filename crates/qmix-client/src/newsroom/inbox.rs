//! A newsroom's tips and cursors, in one SQLite database.

use std::fs::OpenOptions;
use std::ops::RangeBounds;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use qmix_crypto::{Digest, MailboxPublicKey, TipId, hash_value};
use qmix_protocol::{BatchNumber, CascadeId};
use rusqlite::{Connection, OptionalExtension, Row, TransactionBehavior, ffi, params};

use super::NewsroomError;
use super::cursor_table::{self, Cursors};
use super::position::{BucketPosition, PageRange};

/// The database header's `application_id`: "qmxi".
pub(super) const APPLICATION_ID: i32 = 0x716d_7869;
/// The database header's `user_version`. Opening an inbox of version 1 converts it.
pub(super) const FORMAT_VERSION: i32 = 2;
const BUSY_TIMEOUT: Duration = Duration::from_secs(30);
/// An exact arrival time would tell whoever seizes the inbox which batch held the tip, and with
/// that which few connections can have sent it.
const ARRIVAL_RESOLUTION_SECONDS: u64 = 3600;
/// The start of the year 9999. Later times cannot be formatted.
const MAX_UNIX_SECONDS: u64 = 253_370_764_800;
const SCHEMA: &str = "
    CREATE TABLE owner (network BLOB NOT NULL, sealing_key BLOB NOT NULL);
    CREATE TABLE tip_digests (digest BLOB PRIMARY KEY) WITHOUT ROWID;
    CREATE TABLE tips (
        sequence INTEGER PRIMARY KEY AUTOINCREMENT,
        tip_id BLOB NOT NULL,
        received_at INTEGER NOT NULL,
        is_read INTEGER NOT NULL DEFAULT 0,
        body BLOB NOT NULL
    );
    CREATE INDEX tips_by_read_state ON tips (is_read);";
const TIP_COLUMNS: &str = "sequence, tip_id, received_at, is_read, body";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredTip {
    /// Position in the order of arrival. It starts at 1 and is never reused.
    pub sequence: u64,
    /// The source chose it, so it may not be unique.
    pub tip_id: TipId,
    /// Unix time in seconds of the start of the hour in which the inbox stored the tip.
    pub received_at: u64,
    pub is_read: bool,
    pub body: Vec<u8>,
    /// The stored row has changed, so any other field may be wrong. Only [`Inbox::search_tips`]
    /// returns such tips.
    pub is_damaged: bool,
}

/// Selects tips for [`Inbox::search_tips`].
#[derive(Clone, Debug, Default)]
pub struct TipFilter {
    /// The tip must contain each word of this text, in any letter case.
    pub text: String,
    pub is_unread_only: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TipCounts {
    pub total: u64,
    pub unread: u64,
}

/// A handle to an inbox. Clones share one connection, and every method blocks. Several processes
/// may open the same file.
#[derive(Clone, Debug)]
pub struct Inbox {
    connection: Arc<Mutex<Connection>>,
    path: Arc<Path>,
    spool_directory: Option<Arc<Path>>,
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
        // SQLite would read a relative path that starts with `file:` as a URI.
        let absolute_path = path.canonicalize().map_err(NewsroomError::for_path(path))?;
        let inbox = Self::initialize(Connection::open(&absolute_path), path.into())?;
        let mut spool_directory = absolute_path.into_os_string();
        spool_directory.push("-spool");
        Ok(Self { spool_directory: Some(Path::new(&spool_directory).into()), ..inbox })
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
            spool_directory: None,
            max_available_bytes: u64::MAX,
        };
        let format = inbox.run(|connection| {
            connection.busy_timeout(BUSY_TIMEOUT)?;
            // Without this, an fsync on macOS leaves the data in the drive's cache.
            connection.pragma_update(None, "fullfsync", true)?;
            let transaction =
                connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
            if !transaction.prepare("SELECT 1 FROM sqlite_schema")?.exists([])? {
                transaction.execute_batch(SCHEMA)?;
                transaction.execute_batch(cursor_table::SCHEMA)?;
                transaction.pragma_update(None, "application_id", APPLICATION_ID)?;
                transaction.pragma_update(None, "user_version", FORMAT_VERSION)?;
            } else if read_format(&transaction)? == (APPLICATION_ID, 1) {
                cursor_table::migrate_from_version_1(&transaction)?;
                transaction.pragma_update(None, "user_version", FORMAT_VERSION)?;
            }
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
                "PRAGMA journal_mode = WAL; PRAGMA wal_autocheckpoint = 256;
                 PRAGMA secure_delete = ON; PRAGMA temp_store = MEMORY;
                 PRAGMA synchronous = FULL; PRAGMA wal_checkpoint(PASSIVE);",
            )
        })?;
        Ok(inbox)
    }

    /// Makes followers size the spool as if the disk had at most `max_available_bytes` free.
    pub fn with_max_available_bytes(self, max_available_bytes: u64) -> Self {
        Self { max_available_bytes, ..self }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Returns `None` for an inbox in memory.
    pub(super) fn spool_directory(&self) -> Option<&Path> {
        self.spool_directory.as_deref()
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

    /// Returns the network and the mailbox that the inbox's cursors belong to.
    pub(super) fn get_owner(&self) -> Result<Option<(Digest, MailboxPublicKey)>, NewsroomError> {
        let read_owner = |row: &Row| Ok((Digest(row.get(0)?), MailboxPublicKey(row.get(1)?)));
        self.run(|connection| {
            connection.query_row("SELECT * FROM owner", [], read_owner).optional()
        })
    }

    /// Binds a new inbox to a mailbox, and fails for an inbox of another mailbox, whose cursors
    /// would acknowledge tips that it never stored.
    pub(super) fn bind_owner(
        &self,
        network: Digest,
        sealing_key: MailboxPublicKey,
    ) -> Result<(), NewsroomError> {
        let sql = "INSERT INTO owner SELECT ?1, ?2 WHERE NOT EXISTS (SELECT 1 FROM owner)";
        self.run_transaction(|connection| connection.execute(sql, [network.0, sealing_key.0]))?;
        if self.get_owner()? != Some((network, sealing_key)) {
            return Err(NewsroomError::WrongOwner { path: self.path.to_path_buf() });
        }
        Ok(())
    }

    /// Returns the batch up to which the inbox has every tip from `cascade`.
    pub fn get_cursor(&self, cascade: CascadeId) -> Result<BatchNumber, NewsroomError> {
        let cursor = self.run(|connection| cursor_table::read_cursor(connection, cascade))?;
        Ok(cursor.completed_batch)
    }

    /// Call this after draining a spool that had every tip of `cascade` up to `spooled_batch`. It
    /// fails if the inbox has not received them all.
    pub fn verify_cursor(
        &self,
        cascade: CascadeId,
        spooled_batch: BatchNumber,
    ) -> Result<(), NewsroomError> {
        let stored_batch = self.get_cursor(cascade)?;
        if stored_batch < spooled_batch {
            let (path, batch) = (self.path.to_path_buf(), stored_batch.next());
            return Err(NewsroomError::MissingSegment { path, cascade, batch });
        }
        Ok(())
    }

    pub(super) fn list_cursors(&self) -> Result<Cursors, NewsroomError> {
        let (cursors, damaged_count) =
            self.run(|connection| cursor_table::read_cursors(connection))?;
        if damaged_count > 0 {
            tracing::warn!(
                "the checksum fails for {damaged_count} of the cursors in {}; downloading all that \
                 the relays of those cascades still have",
                self.path.display()
            );
        }
        Ok(cursors)
    }

    /// Makes the next follower download every batch that the relays still have.
    pub(super) fn reset_cursors(&self) -> Result<(), NewsroomError> {
        self.run_transaction(|connection| connection.execute_batch("DELETE FROM cursors"))
    }

    /// Stores those of `tips` that the inbox has never held and advances the cursor of `cascade` to
    /// `batch`, in one transaction. Returns the number of new tips.
    pub fn store_tips(
        &self,
        cascade: CascadeId,
        batch: BatchNumber,
        tips: &[(TipId, Vec<u8>)],
    ) -> Result<usize, NewsroomError> {
        let (start, end) = (BucketPosition::default(), BucketPosition::after_batch(batch));
        self.store_range(PageRange { cascade, start, end }, tips)
    }

    /// Like [`Inbox::store_tips`], but the cursor advances only if it has reached `range.start`.
    pub(super) fn store_range(
        &self,
        range: PageRange,
        tips: &[(TipId, Vec<u8>)],
    ) -> Result<usize, NewsroomError> {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let received_at = now - now % ARRIVAL_RESOLUTION_SECONDS;
        // Without an fsync for a cursor alone, the first request after a power loss would show the
        // relays the last batch that had a tip.
        self.run_transaction(|connection| {
            let mut insert_digest =
                connection.prepare_cached("INSERT OR IGNORE INTO tip_digests VALUES (?1)")?;
            let mut insert_tip = connection.prepare_cached(
                "INSERT INTO tips (tip_id, received_at, body) VALUES (?1, ?2, ?3)",
            )?;
            let mut new_count = 0;
            for tip in tips {
                if insert_digest.execute([hash_tip(tip.0, &tip.1)])? == 1 {
                    new_count += insert_tip.execute(params![tip.0.0, received_at, tip.1])?;
                }
            }
            let cursor = cursor_table::read_cursor(connection, range.cascade)?;
            cursor_table::write_cursor(connection, range.cascade, range.advance_cursor(cursor))?;
            Ok(new_count)
        })
    }

    /// Returns the first `limit` tips whose sequence is above `after`, oldest first.
    pub fn list_tips(&self, after: u64, limit: usize) -> Result<Vec<StoredTip>, NewsroomError> {
        let tips = self.list_marked_tips(after, limit)?;
        let damaged_tips = tips.iter().filter(|tip| tip.is_damaged);
        self.report_damage(damaged_tips.map(|tip| tip.sequence).collect()).map(|()| tips)
    }

    /// Fails unless `damaged_sequences` is empty.
    fn report_damage(&self, damaged_sequences: Vec<u64>) -> Result<(), NewsroomError> {
        let (path, damaged_count) = (self.path.to_path_buf(), damaged_sequences.len());
        damaged_sequences.first().map_or(Ok(()), |&sequence| {
            Err(NewsroomError::DamagedTip { path, sequence, damaged_count })
        })
    }

    /// SQLite has no checksums, but the hash that discards repeats of a tip also reveals a change.
    fn mark_damaged_tips(&self, mut tips: Vec<StoredTip>) -> Result<Vec<StoredTip>, NewsroomError> {
        self.run(|connection| {
            let snapshot = connection.transaction()?;
            // Format version 1 also allows a file without any hash, which cannot be verified.
            let mut query = snapshot.prepare_cached(
                "SELECT 1 WHERE ?1 IN tip_digests OR NOT EXISTS (SELECT 1 FROM tip_digests)",
            )?;
            for tip in &mut tips {
                tip.is_damaged |= !query.exists([hash_tip(tip.tip_id, &tip.body)])?;
            }
            Ok(tips)
        })
    }

    fn list_marked_tips(&self, after: u64, limit: usize) -> Result<Vec<StoredTip>, NewsroomError> {
        let sql = format!("SELECT {TIP_COLUMNS} FROM tips WHERE sequence > ?1 ORDER BY sequence");
        self.run(|connection| {
            let read_row = |row: &Row| read_tip(row, after.saturating_add(1)..);
            connection.prepare_cached(&sql)?.query_map([after], read_row)?.take(limit).collect()
        })
        .and_then(|tips| self.mark_damaged_tips(tips))
    }

    /// Calls `visit` with every tip, oldest first, without holding them all in memory. A damaged
    /// tip causes an error only after all intact tips were visited.
    pub fn visit_tips<E: From<NewsroomError>>(
        &self,
        mut visit: impl FnMut(&StoredTip) -> Result<(), E>,
    ) -> Result<(), E> {
        let (mut after, mut damaged_sequences) = (0, Vec::new());
        loop {
            let tips = self.list_marked_tips(after, 1024)?;
            let Some(last_tip) = tips.last() else {
                return Ok(self.report_damage(damaged_sequences)?);
            };
            after = last_tip.sequence;
            for tip in &tips {
                if tip.is_damaged {
                    damaged_sequences.push(tip.sequence);
                } else {
                    visit(tip)?;
                }
            }
        }
    }

    /// Returns the first `limit` tips that match `filter`, newest first, including damaged ones. It
    /// scans the tips, because a search index would keep the words of deleted ones.
    pub fn search_tips(
        &self,
        filter: &TipFilter,
        limit: usize,
    ) -> Result<Vec<StoredTip>, NewsroomError> {
        let text = filter.text.to_lowercase();
        let is_match = |tip: &StoredTip| {
            let body = String::from_utf8_lossy(&tip.body).to_lowercase();
            text.split_whitespace().all(|word| body.contains(word))
        };
        let condition = if filter.is_unread_only { "AND is_read = 0" } else { "" };
        let sql = format!(
            "SELECT {TIP_COLUMNS} FROM tips WHERE sequence < ?1 {condition}
             ORDER BY sequence DESC LIMIT 1024"
        );
        let mut before = i64::MAX as u64;
        let mut matches = Vec::new();
        // The connection is released between the queries, so a long scan does not delay new tips.
        while matches.len() < limit {
            let tips: Vec<StoredTip> = self.run(|connection| {
                let read_row = |row: &Row| read_tip(row, ..before);
                connection.prepare_cached(&sql)?.query_map([before], read_row)?.collect()
            })?;
            let Some(last_tip) = tips.last() else { break };
            before = last_tip.sequence;
            matches.extend(tips.into_iter().filter(is_match).take(limit - matches.len()));
        }
        self.mark_damaged_tips(matches)
    }

    /// Returns the highest sequence that any tip has had, or 0.
    pub fn get_last_sequence(&self) -> Result<u64, NewsroomError> {
        let sql = "SELECT coalesce(max(seq), 0) FROM sqlite_sequence WHERE name = 'tips'";
        self.run(|connection| connection.query_row(sql, [], |row| row.get(0)))
    }

    pub fn count_tips(&self) -> Result<TipCounts, NewsroomError> {
        let sql =
            "SELECT (SELECT count(*) FROM tips), (SELECT count(*) FROM tips WHERE is_read = 0)";
        let read_counts = |row: &Row| Ok(TipCounts { total: row.get(0)?, unread: row.get(1)? });
        self.run(|connection| connection.query_row(sql, [], read_counts))
    }

    /// Returns whether a tip with `sequence` exists.
    pub fn set_read_state(&self, sequence: u64, is_read: bool) -> Result<bool, NewsroomError> {
        let sql = "UPDATE tips SET is_read = ?2 WHERE sequence = ?1";
        self.run_transaction(|connection| connection.execute(sql, params![sequence, is_read]))
            .map(|row_count| row_count > 0)
    }

    /// Deletes the tips with these sequences, overwrites their bytes in the database and empties
    /// its log. Only their hashes stay, so that a repeated delivery is discarded.
    pub fn delete_tips(&self, sequences: &[u64]) -> Result<(), NewsroomError> {
        self.run_transaction(|connection| {
            let mut delete = connection.prepare_cached("DELETE FROM tips WHERE sequence = ?1")?;
            sequences.iter().try_for_each(|sequence| delete.execute([sequence]).map(drop))
        })?;
        let sql = "PRAGMA wal_checkpoint(TRUNCATE)";
        if self.run(|connection| connection.query_row(sql, [], |row| row.get(0)))? {
            return Err(NewsroomError::ErasureBlocked { path: self.path.to_path_buf() });
        }
        Ok(())
    }
}

fn hash_tip(tip_id: TipId, body: &[u8]) -> [u8; 32] {
    hash_value("qmix/stored-tip", &(tip_id, body)).0
}

/// Returns the application id and the format version.
pub(super) fn read_format(connection: &Connection) -> rusqlite::Result<(i32, i32)> {
    let read_pragma = |name| connection.pragma_query_value(None, name, |row| row.get(0));
    Ok((read_pragma("application_id")?, read_pragma("user_version")?))
}

/// A damaged table may return a row outside `queried_sequences`, and paging would then never end.
fn read_tip(row: &Row, queried_sequences: impl RangeBounds<u64>) -> rusqlite::Result<StoredTip> {
    let sequence = row.get(0)?;
    if !queried_sequences.contains(&sequence) {
        let message = format!("the file is damaged: tip {sequence} is out of order");
        return Err(rusqlite::Error::SqliteFailure(
            ffi::Error::new(ffi::SQLITE_CORRUPT),
            Some(message),
        ));
    }
    // Damage can change a column's type as well as its value.
    let (tip_id, is_read) = (row.get(1).ok(), row.get(3).ok());
    let received_at = row.get(2).ok().filter(|&seconds: &u64| seconds <= MAX_UNIX_SECONDS);
    let body = row.get_ref(4)?.as_bytes().ok();
    Ok(StoredTip {
        sequence,
        tip_id: TipId(tip_id.unwrap_or_default()),
        received_at: received_at.unwrap_or_default(),
        is_read: is_read.unwrap_or_default(),
        body: body.unwrap_or_default().into(),
        is_damaged: tip_id.and(received_at).and(is_read).and(body).is_none(),
    })
}
