//! Repairs in the inbox's own file, of damage at which SQLite refuses to read or delete.

use std::collections::HashMap;

use rusqlite::types::Value;
use rusqlite::{
    Connection, ErrorCode, OptionalExtension, Params, Row, ToSql, ffi, params, params_from_iter,
};

use super::Inbox;
use super::print_cursor::{UNKNOWN_REPEAT_END, read_last_printed_sequence};
use super::recovery::{skip_numbers, skip_unreadable_row};
use super::salvage::copy_value;
use super::schema::{
    APPLICATION_ID, BLOCK_SEQUENCE_COUNT, FORMAT_VERSION, migrate_database, read_format,
};
use super::tips::read_last_sequence;
use crate::NewsroomError;

/// Only these texts of the integrity check tell a failed read from wrong bytes. Both have the same error code.
const READ_ERROR_FINDINGS: [&str; 3] =
    ["unable to get the page", "failed to get page", "Failed to read ptrmap"];
/// 4 GiB, which far exceeds the tips of one transaction.
const MAX_NEW_PAGE_COUNT: u64 = 1 << 20;

/// Runs `sql`, which changes rows of `sqlite_schema`, and returns their number.
fn edit_schema(
    transaction: &Connection,
    sql: &str,
    values: impl Params,
) -> rusqlite::Result<usize> {
    transaction.execute_batch("PRAGMA writable_schema = ON")?;
    let result = transaction.execute(sql, values);
    transaction.execute_batch("PRAGMA writable_schema = RESET").and(result)
}

/// The type, the name, the table's name and the definition of a table, an index or a trigger.
type SchemaTexts = [Vec<u8>; 4];

fn read_schema(connection: &Connection) -> rusqlite::Result<Vec<(i64, SchemaTexts)>> {
    let read_row = |row: &Row| {
        let read_text = |index| row.get_ref_unwrap(index).as_bytes().unwrap_or_default().to_vec();
        Ok((row.get(4)?, std::array::from_fn(read_text)))
    };
    let sql = "SELECT type, name, tbl_name, sql, rowid FROM sqlite_schema";
    connection.prepare(sql)?.query_map([], read_row)?.collect()
}

/// Restores each changed text in the schema of an inbox of format 5 or later. A new inbox has the same
/// texts, and damage keeps their lengths. The page numbers have no second copy.
pub(super) fn repair_schema(connection: &Connection) -> rusqlite::Result<()> {
    if !matches!(read_format(connection)?, (APPLICATION_ID, 5..=FORMAT_VERSION)) {
        return Ok(());
    }
    let new_inbox = Connection::open_in_memory()?;
    migrate_database(&new_inbox, None)?;
    let expected_rows = read_schema(&new_inbox)?;
    let find_original = |stored: &SchemaTexts| {
        expected_rows.iter().map(|row| &row.1).find(|expected| {
            (expected[1] == stored[1] || (expected[3] == stored[3] && !stored[3].is_empty()))
                && expected.iter().zip(stored).all(|(left, right)| left.len() == right.len())
        })
    };
    // With this setting, SQLite skips the definitions that it cannot parse.
    connection.execute_batch("PRAGMA writable_schema = ON")?;
    let repair_rows = || {
        for (row_id, stored) in read_schema(connection)? {
            let Some(texts) = find_original(&stored).filter(|&texts| *texts != stored) else {
                continue;
            };
            let [kind, name, table, definition] =
                texts.each_ref().map(|text| String::from_utf8_lossy(text));
            let sql = "UPDATE sqlite_schema SET (type, name, tbl_name, sql) = (?2, ?3, ?4, nullif(?5, ''))
                       WHERE rowid = ?1";
            connection.execute(sql, params![row_id, kind, name, table, definition])?;
            tracing::warn!("the definition of {name} in the inbox was damaged and is repaired");
        }
        Ok(())
    };
    let result = repair_rows();
    connection.execute_batch("PRAGMA writable_schema = RESET").and(result)
}

/// Returns whether the structure of `table` is damaged, or a row meets the condition `is_invalid`. A
/// read error shows no damage, since it may be temporary.
fn is_damaged(connection: &Connection, table: &str, is_invalid: &str) -> rusqlite::Result<bool> {
    let sql = format!(
        "SELECT integrity_check FROM pragma_integrity_check('{table}') WHERE integrity_check != 'ok'
         UNION ALL SELECT 'invalid row' FROM {table} WHERE {is_invalid}"
    );
    let result = connection.prepare(&sql)?.query_row([], |row| row.get::<_, String>(0)).optional();
    let is_damage =
        |finding: String| !READ_ERROR_FINDINGS.iter().any(|text| finding.contains(text));
    Ok(skip_unreadable_row(result)?.is_none_or(|finding| finding.is_some_and(is_damage)))
}

/// Returns the last printed sequence if the counter of tips is below it.
fn find_counter_damage(snapshot: &Connection) -> rusqlite::Result<Option<u64>> {
    let printed_sequence = read_last_printed_sequence(snapshot)?;
    let counter = match read_last_sequence(snapshot) {
        Err(error @ rusqlite::Error::SqliteFailure(..)) => return Err(error),
        // The value may be negative, or no integer.
        result => result.unwrap_or(0),
    };
    Ok((counter < printed_sequence).then_some(printed_sequence))
}

impl Inbox {
    /// Creates each damaged table again whose loss costs no tip. After a failure, the next call tries
    /// again. The damaged pages stay in the file, so a backup still reports them.
    pub(crate) fn replace_damaged_tables(&self) {
        let is_invalid_revision = "typeof(revision) != 'integer' OR revision >> 40 != 0";
        // The time exceeds every revision that a running search has cached.
        let fill_blocks = format!(
            "INSERT INTO block_revisions
             SELECT DISTINCT sequence / {BLOCK_SEQUENCE_COUNT}, unixepoch() FROM tips"
        );
        let fill_repeat_end = format!("INSERT INTO repeat_end VALUES ({UNKNOWN_REPEAT_END})");
        for (table, is_invalid, fill) in [
            // Without a row, every tip is printed as a possible repeat.
            ("print_cursor", "false", ""),
            ("repeat_end", "false", &fill_repeat_end),
            ("notices", "false", r#"INSERT INTO notices (content) VALUES ('"unreadable"')"#),
            ("block_revisions", is_invalid_revision, &fill_blocks),
            (
                "reply_revision",
                is_invalid_revision,
                "INSERT INTO reply_revision VALUES (unixepoch())",
            ),
        ] {
            if let Err(error) = self.replace_damaged_table(table, is_invalid, fill) {
                tracing::warn!("the table {table} is not repaired: {error}");
            }
        }
        self.repair_tip_counter();
    }

    /// No checksum covers the counter, and `fetch` would omit each new tip whose sequence it has passed.
    pub(super) fn repair_tip_counter(&self) {
        let repair = || {
            let damage = self.run(|connection| find_counter_damage(&*connection.transaction()?))?;
            if damage.is_none() {
                return Ok(());
            }
            self.run_transaction(|transaction| {
                // Another process may have repaired it meanwhile.
                let Some(sequence) = find_counter_damage(transaction)? else { return Ok(()) };
                transaction.execute("DELETE FROM sqlite_sequence WHERE name = 'tips'", [])?;
                transaction
                    .execute("INSERT INTO sqlite_sequence VALUES ('tips', ?1)", [sequence])?;
                tracing::warn!(
                    "the inbox's counter of tips was damaged, so the next numbers are higher"
                );
                skip_numbers(transaction)
            })
        };
        if let Err(error) = repair() {
            tracing::warn!("the inbox's counter of tips is not checked: {error}");
        }
    }

    fn replace_damaged_table(
        &self,
        table: &str,
        is_invalid: &str,
        fill: &str,
    ) -> Result<(), NewsroomError> {
        // SQLite refuses every write in a transaction that has read a damaged row.
        let definition: Option<(u32, String)> = self.run(|connection| {
            let snapshot = connection.transaction()?;
            let sql = "SELECT rootpage, sql FROM sqlite_schema WHERE name = ?1";
            let definition = snapshot.query_row(sql, [table], |row| row.try_into())?;
            Ok(is_damaged(&snapshot, table, is_invalid)?.then_some(definition))
        })?;
        let Some((root_page, create)) = definition else { return Ok(()) };
        self.run_transaction(|transaction| {
            // `DROP TABLE` would read the pages. Another process may have replaced the table.
            let sql = "DELETE FROM sqlite_schema WHERE tbl_name = ?1
                       AND ?2 = (SELECT rootpage FROM sqlite_schema WHERE name = ?1)";
            if edit_schema(transaction, sql, params![table, root_page])? > 0 {
                transaction.execute_batch(&format!("{create}; {fill}"))?;
            }
            Ok(())
        })?;
        self.truncate_log();
        tracing::warn!("the table {table} in {} was damaged and is reset", self.path.display());
        Ok(())
    }
}

/// Returns the value of `column` that `index` has for each of `sequences`.
fn read_indexed_values(
    connection: &Connection,
    [index, column]: [&str; 2],
    sequences: &[u64],
) -> rusqlite::Result<HashMap<u64, Value>> {
    let mut values = HashMap::from_iter(sequences.iter().map(|&sequence| (sequence, Value::Null)));
    let sql = format!(
        "SELECT sequence, {column} FROM tips INDEXED BY {index} WHERE {column} IS NOT NULL"
    );
    let read_row = |row: &Row| Ok((row.get(0)?, copy_value(row.get_ref(1)?)));
    for row in connection.prepare(&sql)?.query_map([], read_row)? {
        let (sequence, value) = row?;
        values.entry(sequence).and_modify(|stored| *stored = value);
    }
    Ok(values)
}

/// Fails if the pages of `tips` are damaged, and not only the content of its rows. With the false length
/// of a row, [`overwrite_tips`] would also erase the rows beside it.
pub(super) fn verify_tip_pages(connection: &Connection) -> rusqlite::Result<()> {
    // The findings about pages come first, under this heading.
    let sql = "SELECT quick_check GLOB '[*][*][*] in database *' FROM pragma_quick_check('tips')";
    // Without the limit, the check would cache the page at which `guard_tip_insertion` must fail.
    let result = limit_page_numbers(connection, || connection.query_row(sql, [], |row| row.get(0)));
    match skip_unreadable_row(result)? {
        Some(true) => {
            let message = "a page of its tips is damaged".into();
            Err(rusqlite::Error::SqliteFailure(ffi::Error::new(ffi::SQLITE_CORRUPT), Some(message)))
        }
        _ => Ok(()),
    }
}

/// Runs `operation`, which fails at an uncached page more than [`MAX_NEW_PAGE_COUNT`] beyond the end of the file.
fn limit_page_numbers<T>(
    connection: &Connection,
    operation: impl FnOnce() -> rusqlite::Result<T>,
) -> rusqlite::Result<T> {
    let page_count: u64 = connection.pragma_query_value(None, "page_count", |row| row.get(0))?;
    let set_limit = |limit: u64| connection.pragma_update(None, "max_page_count", limit);
    set_limit(page_count + MAX_NEW_PAGE_COUNT)?;
    let result = operation();
    // SQLite reduces this value to its own maximum.
    let reset_result = set_limit(u32::MAX.into());
    result.and_then(|output| reset_result.map(|()| output))
}

/// Runs `write`, and fails if that moves a row with a false length. SQLite would take four other bytes for
/// the number of its overflow page, and write that page's pointer map entry. Every later checkpoint would fail.
pub(super) fn guard_tip_insertion<T>(
    transaction: &Connection,
    write: impl FnOnce(&Connection) -> rusqlite::Result<T>,
) -> rusqlite::Result<T> {
    match limit_page_numbers(transaction, || write(transaction)) {
        // The limit has the error code of a full disk.
        Err(error) if error.sqlite_error_code() == Some(ErrorCode::DiskFull) => {
            verify_tip_pages(transaction).and(Err(error))
        }
        result => result,
    }
}

/// Overwrites the tips with `sequences` by empty ones that agree with the indexes, without reading
/// them. SQLite finds the index entries of a row by its columns, so only then can it delete them all.
pub(super) fn overwrite_tips(transaction: &Connection, sequences: &[u64]) -> rusqlite::Result<()> {
    let indexes = [
        ["tips_by_read_state", "is_read"],
        ["incomplete_tips", "long_tip_id"],
        ["tips_by_thread", "thread_id"],
        ["long_tips", "first_sequence"],
    ];
    let columns = indexes.map(|index| read_indexed_values(transaction, index, sequences));
    let columns = columns.into_iter().collect::<Result<Vec<_>, _>>()?;
    // This alias has the table's pages, but neither indexes nor triggers.
    let sql = "INSERT INTO sqlite_schema
               SELECT type, 'tip_rows', 'tip_rows', rootpage, 'CREATE TABLE tip_rows (
                   sequence INTEGER PRIMARY KEY, tip_id, received_at, is_read, body, long_tip_id,
                   part_ranges, thread_id, first_sequence, starts_thread)'
               FROM sqlite_schema WHERE name = 'tips'";
    edit_schema(transaction, sql, [])?;
    let sql = "UPDATE tip_rows SET (tip_id, received_at, body, part_ranges, starts_thread,
                   is_read, long_tip_id, thread_id, first_sequence)
               = (x'', 0, x'', NULL, NULL, ?2, ?3, ?4, ?5) WHERE sequence = ?1";
    for sequence in sequences {
        let values = columns.iter().map(|column| &column[sequence] as &dyn ToSql);
        transaction.execute(sql, params_from_iter([sequence as _].into_iter().chain(values)))?;
    }
    edit_schema(transaction, "DELETE FROM sqlite_schema WHERE name = 'tip_rows'", []).map(drop)
}
