//! The second tier, the index of the third, and the store's small durable state, in SQLite.

mod database;
mod releases;

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use borsh::BorshDeserialize;
use qmix_protocol::BatchNumber;
use qmix_protocol::certificate::BatchCertificate;
use qmix_protocol::context::encode;
use qmix_protocol::ids::BucketIndex;
use qmix_protocol::mailbox::{Acknowledgement, Page};
use rusqlite::{Connection, OptionalExtension, Row, params};
use tokio::sync::watch;

use super::outputs::is_read_error;
use super::state::{BucketRange, Floors};
use database::{Database, run_in_steps};

/// The database header's `user_version`. The next must be 8; see `version`. Version 2 lacks
/// `settled_floors`, and version 1 also `evictions`.
const FORMAT_VERSION: u32 = 4;
/// Free database pages of 8 KiB that are kept for reuse. Each commit releases up to as many.
const SPARE_PAGE_COUNT: usize = 8192;
/// A row of `records` is either one page (`page`), or the index entry of an archived object.
const SCHEMA: &str = "
    CREATE TABLE records (
        bucket INTEGER NOT NULL, first_batch INTEGER NOT NULL, last_batch INTEGER NOT NULL,
        page_index INTEGER NOT NULL, page_count INTEGER NOT NULL, byte_count INTEGER NOT NULL,
        is_archived INTEGER NOT NULL, page BLOB,
        UNIQUE (bucket, last_batch, page_index)
    );
    CREATE INDEX records_by_tier ON records (bucket, is_archived, last_batch, page_index);
    CREATE TABLE usage (
        bucket INTEGER, is_archived INTEGER, byte_count INTEGER, PRIMARY KEY (bucket, is_archived)
    ) WITHOUT ROWID;
    CREATE TRIGGER add_usage AFTER INSERT ON records BEGIN
        INSERT INTO usage VALUES (new.bucket, new.is_archived, new.byte_count)
        ON CONFLICT DO UPDATE SET byte_count = byte_count + new.byte_count;
    END;
    CREATE TRIGGER subtract_usage AFTER DELETE ON records BEGIN
        UPDATE usage SET byte_count = byte_count - old.byte_count
        WHERE bucket = old.bucket AND is_archived = old.is_archived;
    END;
    CREATE TABLE acknowledgements (key BLOB PRIMARY KEY, value BLOB NOT NULL) WITHOUT ROWID;
    CREATE TABLE floors (value BLOB NOT NULL);
    CREATE TABLE certificates (value BLOB NOT NULL);";
/// Tables that a file of the current format may lack. `last_certificates` has the last batch that
/// names each directory version, and `evictions` the highest batch whose retention has ended.
/// `settled_floors` is empty until this release has saved a snapshot.
const OPTIONAL_SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS last_certificates (
        directory_version INTEGER PRIMARY KEY, batch INTEGER NOT NULL, value BLOB NOT NULL
    );
    CREATE TABLE IF NOT EXISTS releases (
        bucket INTEGER, hour INTEGER, last_batch INTEGER NOT NULL, byte_count INTEGER NOT NULL,
        unix_seconds INTEGER NOT NULL, PRIMARY KEY (bucket, hour)
    ) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS evictions (last_batch INTEGER NOT NULL);
    CREATE TABLE IF NOT EXISTS settled_floors AS SELECT value FROM floors LIMIT 0;";
const RECORD_COLUMNS: &str =
    "bucket, first_batch, last_batch, page_index, page_count, byte_count, is_archived";

/// Page `page_index` of each batch in `range`. It spans several batches only if it is archived and
/// each of them has one page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record {
    pub range: BucketRange,
    pub page_index: u32,
    pub page_count: u32,
    pub byte_count: u64,
    pub is_archived: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Snapshot {
    pub floors: Floors,
    /// `None` if `floors` are from a release that had no settled floors.
    pub settled_floors: Option<Floors>,
    /// The certificates of the output files, and the latest one.
    pub certificates: Vec<BatchCertificate>,
    /// When saving, only those that have changed.
    pub acknowledgements: Vec<Acknowledgement>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct BucketUsage {
    pub local_bytes: u64,
    pub archived_bytes: u64,
    /// The part of the two that every mailbox has acknowledged.
    pub retained_bytes: u64,
}

impl BucketUsage {
    pub fn count_unacknowledged_bytes(&self) -> u64 {
        (self.local_bytes + self.archived_bytes).saturating_sub(self.retained_bytes)
    }
}

/// Every method blocks, and every change is durable when it returns. A method that finds the file
/// damaged fails and leaves the backlog empty.
pub struct Backlog(Database);

impl Backlog {
    /// Returns an empty backlog if the file at `path` is missing or too damaged to load a snapshot.
    /// A file that cannot be read is left to later operations.
    pub fn open(path: &Path) -> Result<Self> {
        let backlog = Self(Database::new(path)?);
        let replacements = backlog.watch_replacements();
        match backlog.load_snapshot() {
            Err(error) if !replacements.has_changed()? && !is_read_error(&error) => Err(error),
            _ => Ok(backlog),
        }
    }

    /// Returns a receiver that changes whenever the backlog loses its content.
    pub fn watch_replacements(&self) -> watch::Receiver<()> {
        self.0.replacements.subscribe()
    }

    pub fn get_last_read_error_time(&self) -> Option<Instant> {
        *self.0.last_read_error.lock()
    }

    /// Returns whether one operation has been running for `duration`. Does not block.
    pub fn is_hung(&self, duration: Duration) -> bool {
        self.0.operation_start.lock().upgrade().is_some_and(|start| start.elapsed() >= duration)
    }

    pub fn replace_unreadable_file(&self) -> Result<()> {
        self.0.replace_unreadable_file()
    }

    pub(super) fn run_transaction<T>(
        &self,
        operation: impl FnOnce(&Connection) -> Result<T>,
    ) -> Result<T> {
        self.0.run_operation(|connection| {
            let transaction = connection.transaction()?;
            let output = operation(&transaction)?;
            transaction.commit()?;
            Ok(output)
        })
    }

    /// Leaves out damaged floors and undecodable values, which the peers restore.
    pub fn load_snapshot(&self) -> Result<Snapshot> {
        self.0.run_operation(|connection| {
            let has_settled_floors =
                connection.prepare("SELECT 1 FROM settled_floors")?.exists([])?;
            let settled_floors = load_floors(connection, "settled_floors")?;
            Ok(Snapshot {
                floors: load_floors(connection, "floors")?,
                settled_floors: has_settled_floors.then_some(settled_floors),
                certificates: load_values(connection, "certificates")?,
                acknowledgements: load_values(connection, "acknowledgements")?,
            })
        })
    }

    pub fn save_snapshot(&self, snapshot: &Snapshot) -> Result<()> {
        self.run_transaction(|connection| {
            save_floors(connection, "floors", &snapshot.floors)?;
            if let Some(floors) = &snapshot.settled_floors {
                save_floors(connection, "settled_floors", floors)?;
            }
            connection.execute("DELETE FROM certificates", [])?;
            let mut insert = connection.prepare_cached("INSERT INTO certificates VALUES (?1)")?;
            for certificate in &snapshot.certificates {
                insert.execute([encode(certificate)])?;
                raise_last_certificate(connection, certificate)?;
            }
            let mut insert =
                connection.prepare_cached("REPLACE INTO acknowledgements VALUES (?1, ?2)")?;
            for acknowledgement in &snapshot.acknowledgements {
                insert.execute(params![acknowledgement.key, encode(acknowledgement)])?;
            }
            Ok(())
        })
    }

    /// Returns the last saved certificate that names a directory version below `version`.
    pub fn find_certificate_before(&self, version: u64) -> Result<Option<BatchCertificate>> {
        self.0.run_operation(|connection| {
            let mut select = connection.prepare_cached(
                "SELECT value FROM last_certificates WHERE directory_version < ?1
                 ORDER BY directory_version DESC LIMIT 1",
            )?;
            let value: Option<Vec<u8>> =
                select.query_row([version.min(i64::MAX as u64)], |row| row.get(0)).optional()?;
            Ok(value.and_then(|value| borsh::from_slice(&value).ok()))
        })
    }

    /// Returns the last certificate of each of the first `limit` versions from `first_version` on.
    pub fn list_last_certificates(
        &self,
        first_version: u64,
        limit: usize,
    ) -> Result<Vec<BatchCertificate>> {
        let first_version = first_version.min(i64::MAX as u64);
        let rows = format!(
            "last_certificates WHERE directory_version >= {first_version}
             ORDER BY directory_version LIMIT {limit}"
        );
        self.0.run_operation(|connection| load_values(connection, &rows))
    }

    /// Makes each of the verified `certificates` the last one of its version.
    pub fn replace_last_certificates(&self, certificates: &[BatchCertificate]) -> Result<()> {
        self.run_transaction(|connection| {
            certificates.iter().try_for_each(|certificate| {
                let delete = "DELETE FROM last_certificates WHERE directory_version = ?1";
                connection.execute(delete, [certificate.statement.directory_version])?;
                raise_last_certificate(connection, certificate)
            })
        })
    }

    /// Returns part of the space of deleted pages to the file system. If `is_space_low`, no page is
    /// kept for reuse.
    pub fn release_free_space(&self, is_space_low: bool) -> Result<()> {
        let free_count: usize = self.0.run_operation(|connection| {
            Ok(connection.pragma_query_value(None, "freelist_count", |row| row.get(0))?)
        })?;
        let spare_count = if is_space_low { 0 } else { SPARE_PAGE_COUNT };
        let mut remaining_count = free_count.saturating_sub(spare_count).min(SPARE_PAGE_COUNT);
        let outcome = run_in_steps(remaining_count, |step_size| {
            let count = step_size.min(remaining_count);
            if count > 0 {
                self.0.run_operation(|connection| {
                    Ok(connection.pragma(None, "incremental_vacuum", count, |_| Ok(()))?)
                })?;
            }
            remaining_count -= count;
            Ok(remaining_count > 0)
        });
        self.0.reserve_journal_space();
        outcome
    }

    /// Stores checked pages, each with its bucket. A page replaces any record with the same key.
    pub fn insert_pages(&self, pages: impl IntoIterator<Item = (BucketIndex, Page)>) -> Result<()> {
        self.run_transaction(|connection| {
            // The index entry of an object is replaced only if no earlier batch depends on it.
            let mut insert = connection.prepare_cached(
                "REPLACE INTO records SELECT ?1, ?2, ?2, ?3, ?4, length(?5), 0, ?5
                 WHERE NOT EXISTS (
                     SELECT 1 FROM records AS object
                     WHERE bucket = ?1 AND last_batch = ?2 AND page_index = ?3 AND ?2 - first_batch > (
                         SELECT count(*) FROM records WHERE bucket = ?1 AND page_index = ?3
                         AND last_batch BETWEEN object.first_batch AND ?2 - 1))",
            )?;
            for (bucket, page) in pages {
                let page_count = page.get_page_count(bucket);
                let page_index = if page_count > 1 { page.header.page_index } else { 0 };
                let batch = page.get_batch().0;
                insert.execute(params![bucket.0, batch, page_index, page_count, encode(&page)])?;
            }
            Ok(())
        })
    }

    /// Returns the record that holds the page, with the encoded page unless it is archived.
    pub fn find_page(
        &self,
        bucket: BucketIndex,
        batch: BatchNumber,
        page_index: u32,
    ) -> Result<Option<(Record, Option<Vec<u8>>)>> {
        self.0.run_operation(|connection| {
            // Only a page 0 can be in a record that ends with a later batch.
            let last_batch = if page_index == 0 { i64::MAX as u64 } else { batch.0 };
            let mut select = connection.prepare_cached(&format!(
                "SELECT {RECORD_COLUMNS}, page FROM records WHERE bucket = ?1 AND page_index = ?3
                 AND last_batch BETWEEN ?2 AND ?4 AND first_batch <= ?2 ORDER BY last_batch LIMIT 1"
            ))?;
            let key = params![bucket.0, batch.0, page_index, last_batch];
            Ok(select.query_row(key, |row| Ok((read_record(row)?, row.get("page")?))).optional()?)
        })
    }

    /// Returns the first `limit` records of `bucket` that end with `first_batch` or later, in order.
    pub fn list_records(
        &self,
        bucket: BucketIndex,
        first_batch: BatchNumber,
        limit: usize,
    ) -> Result<Vec<Record>> {
        self.select_records("bucket = ?1 AND last_batch >= ?2", (bucket.0, first_batch.0), limit)
    }

    /// Returns the oldest `limit` records of one tier of `bucket`.
    pub fn list_oldest_records(
        &self,
        bucket: BucketIndex,
        is_archived: bool,
        limit: usize,
    ) -> Result<Vec<Record>> {
        self.select_records("bucket = ?1 AND is_archived = ?2", (bucket.0, is_archived), limit)
    }

    /// Returns the first `limit` records of one tier of `bucket` that follow `previous`.
    pub fn list_records_after(
        &self,
        bucket: BucketIndex,
        is_archived: bool,
        previous: Option<Record>,
        limit: usize,
    ) -> Result<Vec<Record>> {
        let (batch, page_index) =
            previous.map_or((0, 0), |record| (record.range.last_batch.0, record.page_index));
        let condition = "bucket = ?1 AND is_archived = ?2 AND (last_batch, page_index) > (?3, ?4)";
        self.select_records(condition, (bucket.0, is_archived, batch, page_index), limit)
    }

    fn select_records(
        &self,
        condition: &str,
        parameters: impl rusqlite::Params,
        limit: usize,
    ) -> Result<Vec<Record>> {
        self.0.run_operation(|connection| {
            let mut select = connection.prepare_cached(&format!(
                "SELECT {RECORD_COLUMNS} FROM records WHERE {condition} ORDER BY last_batch, page_index"
            ))?;
            Ok(select.query_map(parameters, read_record)?.take(limit).collect::<Result<_, _>>()?)
        })
    }

    /// Replaces the pages that each of `objects` holds by its index entry.
    pub fn insert_objects(&self, mut objects: &[Record]) -> Result<()> {
        run_in_steps(objects.len(), |step_size| {
            let (step, rest) = objects.split_at(step_size.min(objects.len()));
            self.insert_objects_atomically(step)?;
            objects = rest;
            Ok(!rest.is_empty())
        })
    }

    fn insert_objects_atomically(&self, objects: &[Record]) -> Result<()> {
        self.run_transaction(|connection| {
            let mut insert = connection
                .prepare_cached("REPLACE INTO records VALUES (?1, ?2, ?3, ?4, ?5, ?6, 1, NULL)")?;
            for object in objects {
                delete_records(connection, object, false)?;
                let BucketRange { bucket, first_batch, last_batch } = object.range;
                let Record { page_index, page_count, byte_count, .. } = *object;
                let (first, last) = (first_batch.0, last_batch.0);
                insert.execute((bucket.0, first, last, page_index, page_count, byte_count))?;
            }
            Ok(())
        })
    }

    pub fn delete_objects(&self, objects: &[Record]) -> Result<()> {
        self.run_transaction(|connection| {
            objects.iter().try_for_each(|object| delete_records(connection, object, true))
        })
    }

    /// Deletes the index entry of an object that has exactly the several batches of `range`.
    pub fn delete_spanning_object(&self, range: BucketRange) -> Result<()> {
        self.0.run_operation(|connection| {
            let delete = "DELETE FROM records WHERE bucket = ?1 AND last_batch = ?3
                          AND first_batch = ?2 AND first_batch < last_batch";
            connection
                .execute(delete, (range.bucket.0, range.first_batch.0, range.last_batch.0))?;
            Ok(())
        })
    }

    pub fn get_usage(&self) -> Result<BTreeMap<BucketIndex, BucketUsage>> {
        self.0.run_operation(|connection| {
            let mut select = connection.prepare_cached(
                "SELECT bucket, sum(byte_count * NOT is_archived), sum(byte_count * is_archived),
                 (SELECT coalesce(sum(byte_count), 0) FROM releases WHERE bucket = usage.bucket)
                 FROM usage WHERE byte_count > 0 GROUP BY bucket",
            )?;
            let read_usage = |row: &Row| {
                let usage = BucketUsage {
                    local_bytes: row.get(1)?,
                    archived_bytes: row.get(2)?,
                    retained_bytes: row.get(3)?,
                };
                Ok((BucketIndex(row.get(0)?), usage))
            };
            Ok(select.query_map([], read_usage)?.collect::<Result<_, _>>()?)
        })
    }
}

fn raise_last_certificate(connection: &Connection, certificate: &BatchCertificate) -> Result<()> {
    let mut upsert = connection.prepare_cached(
        "INSERT INTO last_certificates VALUES (?1, ?2, ?3)
         ON CONFLICT DO UPDATE SET batch = ?2, value = ?3 WHERE batch < ?2",
    )?;
    let statement = &certificate.statement;
    let row = (statement.directory_version, statement.position.number.0, encode(certificate));
    Ok(upsert.execute(row).map(drop)?)
}

/// Deletes the records of one tier that end within the range of `object`.
fn delete_records(connection: &Connection, object: &Record, is_archived: bool) -> Result<()> {
    let mut delete = connection.prepare_cached(
        "DELETE FROM records WHERE bucket = ?1 AND is_archived = ?2
         AND last_batch BETWEEN ?3 AND ?4 AND page_index = ?5",
    )?;
    let BucketRange { bucket, first_batch, last_batch } = object.range;
    delete.execute((bucket.0, is_archived, first_batch.0, last_batch.0, object.page_index))?;
    Ok(())
}

/// SQLite has no checksums, and a damaged floor would delete tips, so it is stored twice.
fn save_floors(connection: &Connection, table: &str, floors: &Floors) -> Result<()> {
    connection.execute(&format!("DELETE FROM {table}"), [])?;
    connection.execute(&format!("INSERT INTO {table} VALUES (?1), (?1)"), [encode(floors)])?;
    Ok(())
}

fn load_floors(connection: &Connection, table: &str) -> Result<Floors> {
    let mut copies: Vec<Floors> = load_values(connection, table)?;
    Ok(copies.pop().filter(|last| copies.iter().all(|copy| copy == last)).unwrap_or_default())
}

fn load_values<T: BorshDeserialize>(connection: &Connection, table: &str) -> Result<Vec<T>> {
    let mut select = connection.prepare(&format!("SELECT value FROM {table}"))?;
    let values = select.query_map([], |row| row.get::<_, Vec<u8>>(0))?;
    let values: Vec<_> = values.collect::<Result<_, _>>()?;
    Ok(values.iter().filter_map(|value| borsh::from_slice(value).ok()).collect())
}

fn read_record(row: &Row) -> rusqlite::Result<Record> {
    Ok(Record {
        range: BucketRange {
            bucket: BucketIndex(row.get(0)?),
            first_batch: BatchNumber(row.get(1)?),
            last_batch: BatchNumber(row.get(2)?),
        },
        page_index: row.get(3)?,
        page_count: row.get(4)?,
        byte_count: row.get(5)?,
        is_archived: row.get(6)?,
    })
}
