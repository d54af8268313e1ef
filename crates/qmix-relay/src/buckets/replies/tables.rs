//! Keeps a table of the current reply files, and answers the requests that read it or the whole log.

use std::sync::Arc;

use axum::http::StatusCode;
use parking_lot::Mutex;
use qmix_protocol::context::encode;
use qmix_protocol::directory::Directory;
use qmix_protocol::replies::{
    LookupRequest, ReplyLog, ReplyStatus, ReplyTable, TableQuery, TableStatus,
};
use tokio::sync::watch;

use super::Replies;
use crate::buckets::BucketStore;
use crate::buckets::routes::RouteError;

/// The table of the next file, the current one, and one for the checks that began before a change.
const TABLE_COUNT: usize = 3;

/// The latest tables of one log, newest first.
#[derive(Default)]
pub(in crate::buckets) struct TableList(Mutex<Vec<Arc<ReplyTable>>>);

impl TableList {
    pub fn add_table(&self, table: ReplyTable) {
        let mut tables = self.0.lock();
        tables.insert(0, table.into());
        let old_table = (tables.len() > TABLE_COUNT).then(|| tables.pop());
        // Freeing a table wipes 100 MB, so the lock is released first.
        drop((tables, old_table));
    }

    /// Adds the table of `log`, unless it exists or `log` is incomplete. Blocks for seconds.
    pub fn build_table(&self, log: &ReplyLog, directory: &Directory) {
        let is_built = self.0.lock().iter().any(|table| table.is_built_from(log));
        if !is_built && let Some(table) = ReplyTable::build(log, directory) {
            self.add_table(table);
        }
    }
}

impl BucketStore {
    pub(super) async fn run_table_loop(
        self: &Arc<Self>,
        mut logs: watch::Receiver<ReplyLog>,
        tables: Arc<TableList>,
    ) {
        let mut directories = self.directory.clone();
        loop {
            let (log, directory) =
                (logs.borrow_and_update().clone(), directories.borrow_and_update().clone());
            let tables = tables.clone();
            let build_table = move |_: &Self| {
                tables.build_table(&log, &directory);
                Ok(())
            };
            self.run_in_pool(&self.replies.thread, build_table).await.ok();
            tokio::select! {
                Ok(()) = logs.changed() => {}
                Ok(()) = directories.changed() => {}
                else => return,
            }
        }
    }

    /// Returns `None` while the stored files are loading.
    pub(in crate::buckets) fn get_table_status(&self) -> Option<TableStatus> {
        let ReplyStatus { head, latest_batch, .. } = self.get_reply_status()?;
        let tables =
            self.replies.list_tables().iter().map(|table| table.header().clone()).collect();
        let directory_version = self.directory.borrow().version;
        Some(TableStatus { head, latest_batch, directory_version, tables })
    }
}

impl Replies {
    fn list_tables(&self) -> Vec<Arc<ReplyTable>> {
        let lists = [Some(self.tables.clone()), self.copied_tables.lock().upgrade()];
        lists.iter().flatten().flat_map(|list| list.0.lock().clone()).collect()
    }

    pub async fn answer_query(&self, query: TableQuery) -> Result<Vec<u8>, RouteError> {
        let is_queried =
            |table: &Arc<ReplyTable>| table.header().compute_digest() == query.table_digest;
        let table = self.list_tables().into_iter().find(is_queried).ok_or_else(|| {
            (StatusCode::NOT_FOUND, format!("this relay has no table {}", query.table_digest))
        })?;
        if !table.header().has_valid_lengths(&query) {
            return Err((StatusCode::BAD_REQUEST, "a share does not match its row_count".into()));
        }
        self.query_pool.answer_query(table, query).await
    }

    pub async fn answer_lookup(&self, request: LookupRequest) -> Result<Vec<u8>, RouteError> {
        let log = self.log.subscribe();
        let look_up_replies = move || {
            let log = log.borrow().clone();
            log.look_up_replies(&request).map(|response| encode(&response))
        };
        let response = self.query_pool.run_operation(look_up_replies).await?;
        response.ok_or((StatusCode::NOT_FOUND, "this relay lacks a requested file".into()))
    }
}
