//! Copies the readable rows of a damaged database into a new one.

use std::collections::{BTreeSet, HashMap};

use rusqlite::types::{Value, ValueRef};
use rusqlite::{Connection, OptionalExtension, params_from_iter};

use super::recovery::skip_unreadable_row;

/// A row's key, and then its columns.
type Record = Vec<Value>;

/// The result of a query that damage may interrupt.
pub(super) struct Scan {
    pub records: Vec<Record>,
    /// Includes the rows whose columns are unreadable.
    pub row_count: usize,
    /// No damaged page has ended the query.
    pub is_complete: bool,
}

impl Scan {
    /// Runs `SELECT columns FROM source`, and skips each row with a damaged header.
    pub fn read_rows(
        connection: &Connection,
        columns: &str,
        source: &str,
    ) -> rusqlite::Result<Self> {
        // Neither this query nor an `OFFSET` reads a row's header.
        let (mut select, mut row_count) =
            (connection.prepare(&format!("SELECT 1 FROM {source}"))?, 0);
        let result =
            select.query_map([], |_| Ok(()))?.try_for_each(|row| row.map(|()| row_count += 1));
        let is_complete = skip_unreadable_row(result)?.is_some();
        let mut select =
            connection.prepare(&format!("SELECT {columns} FROM {source} LIMIT -1 OFFSET ?1"))?;
        let (column_count, mut records, mut offset) = (select.column_count(), Vec::new(), 0);
        while offset < row_count {
            let mut rows = select.query([offset])?;
            while let Some(Some(row)) = skip_unreadable_row(rows.next())? {
                records.push(Vec::from_iter(
                    (0..column_count).map(|index| copy_value(row.get_ref_unwrap(index))),
                ));
                offset += 1;
            }
            offset += 1;
        }
        Ok(Self { records, row_count, is_complete })
    }

    /// Reads the row ids of `table` from one of its indexes, which is on other pages than the rows.
    pub fn read_index(connection: &Connection, table: &str) -> rusqlite::Result<Option<Self>> {
        let sql = "SELECT name FROM pragma_index_list(?1) WHERE NOT partial AND origin != 'pk'";
        let index = connection.query_row(sql, [table], |row| row.get::<_, String>(0)).optional()?;
        let source =
            index.map(|index| format!("{} INDEXED BY {}", quote_name(table), quote_name(&index)));
        source.map(|source| Self::read_rows(connection, "rowid", &source)).transpose()
    }

    pub fn list_ids(&self) -> BTreeSet<i64> {
        self.records.iter().filter_map(get_id).collect()
    }
}

pub(super) fn copy_value(value: ValueRef) -> Value {
    match value {
        ValueRef::Null => Value::Null,
        ValueRef::Integer(number) => Value::Integer(number),
        ValueRef::Real(number) => Value::Real(number),
        ValueRef::Text(bytes) => String::from_utf8(bytes.into())
            .map_or_else(|error| Value::Blob(error.into_bytes()), Value::Text),
        ValueRef::Blob(bytes) => Value::Blob(bytes.into()),
    }
}

fn get_id(record: &Record) -> Option<i64> {
    ValueRef::from(&record[0]).as_i64().ok()
}

fn quote_name(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// Returns the readable rows of `table` in their stored order, each once.
fn read_table(connection: &Connection, table: &str) -> rusqlite::Result<Vec<Record>> {
    let sql = "SELECT iif(wr, (SELECT name FROM pragma_table_info(?1) WHERE pk = 1), 'rowid')
               FROM pragma_table_list(?1)";
    let key = quote_name(&connection.query_row(sql, [table], |row| row.get::<_, String>(0))?);
    let (columns, source) = (format!("{key}, *"), format!("{} NOT INDEXED", quote_name(table)));
    let scan = |clause: &str| Scan::read_rows(connection, &columns, &format!("{source} {clause}"));
    let mut head = scan("")?;
    if !head.is_complete {
        let tail = scan(&format!("ORDER BY {key} DESC"))?;
        // These rows are between the first damaged page and the last.
        let ids = Scan::read_index(connection, table)?.map(|index| index.list_ids());
        for id in &(&ids.unwrap_or_default() - &head.list_ids()) - &tail.list_ids() {
            head.records.extend(scan(&format!("WHERE rowid = {id}"))?.records);
        }
        head.records.extend(tail.records.into_iter().rev());
    }
    // A damaged pointer can lead to a row for a second time.
    let (mut records, mut indexes) = (Vec::new(), HashMap::new());
    for record in head.records {
        let index = get_id(&record).map(|id| *indexes.entry(id).or_insert(records.len()));
        if index.and_then(|index| records.get(index)) != Some(&record) {
            records.push(record);
        }
    }
    Ok(records)
}

/// Either of two rows whose ids are out of order may be the damaged one. Both lose their ids, so that
/// no printed number names another tip. `last_id` is the highest that the table has assigned. The
/// id of a dismissed notice is negated.
fn clear_false_ids(records: &mut [Record], last_id: i64) {
    let ids = Vec::from_iter(records.iter().map(|record| get_id(record).unwrap_or(0)));
    for (index, record) in records.iter_mut().enumerate() {
        let neighbours = &ids[index.saturating_sub(1)..ids.len().min(index + 2)];
        if !neighbours.is_sorted_by(|left, right| left < right)
            || !(1..=last_id).contains(&ids[index].saturating_abs())
        {
            record[1] = Value::Null;
        }
    }
    // A new id must exceed those that stay.
    records.sort_by_key(|record| record[1] == Value::Null);
}

/// Creates the schema of `source` in the empty database `target`, and inserts each readable row that
/// meets its constraints. `skip_ids` may raise `sqlite_sequence` before any row gets a new id.
pub(super) fn copy_readable_rows(
    source: &Connection,
    target: &Connection,
    skip_ids: impl FnOnce(&Connection) -> rusqlite::Result<()>,
) -> rusqlite::Result<()> {
    let sql = "SELECT name, sql, type = 'table' FROM sqlite_schema WHERE name NOT LIKE 'sqlite%'";
    let objects: Vec<(String, String, bool)> =
        source.prepare(sql)?.query_map([], |row| row.try_into())?.collect::<Result<_, _>>()?;
    let (tables, others): (Vec<_>, Vec<_>) = objects.into_iter().partition(|object| object.2);
    tables.iter().try_for_each(|(_, sql, _)| target.execute_batch(sql))?;
    let insert_rows = |table: &str, records: Vec<Record>| {
        records.into_iter().try_for_each(|record| {
            let parameters = vec!["?"; record.len() - 1].join(",");
            let sql = format!("INSERT OR IGNORE INTO {} VALUES ({parameters})", quote_name(table));
            target.prepare_cached(&sql)?.execute(params_from_iter(&record[1..])).map(drop)
        })
    };
    let last_ids = read_table(source, "sqlite_sequence")?;
    insert_rows("sqlite_sequence", last_ids.clone())?;
    skip_ids(target)?;
    for (table, sql, _) in &tables {
        let mut records = read_table(source, table)?;
        if sql.contains("AUTOINCREMENT") {
            let last_id = last_ids.iter().find(|record| record[1] == Value::Text(table.clone()));
            let last_id = last_id.and_then(|record| ValueRef::from(&record[2]).as_i64().ok());
            clear_false_ids(&mut records, last_id.unwrap_or(i64::MAX));
        }
        insert_rows(table, records)?;
    }
    others.iter().try_for_each(|(_, sql, _)| target.execute_batch(sql))
}
