//! Keeps a table of the current reply files, and answers the requests that read it or the whole log.

use std::sync::Arc;

use axum::http::StatusCode;
use qmix_protocol::context::encode;
use qmix_protocol::replies::{LookupRequest, ReplyStatus, ReplyTable, TableQuery, TableStatus};

use super::Replies;
use crate::buckets::BucketStore;
use crate::buckets::routes::RouteError;

/// The earlier table serves the checks that began before a change of the log.
const TABLE_COUNT: usize = 2;

impl BucketStore {
    pub(super) async fn run_table_loop(self: &Arc<Self>) {
        let (mut logs, mut directories) = (self.replies.log.subscribe(), self.directory.clone());
        let mut built_range = None;
        loop {
            let (log, directory) =
                (logs.borrow_and_update().clone(), directories.borrow_and_update().clone());
            let range = Some((log.get_first_retained_epoch(), log.get_head()));
            if range != built_range {
                let build_table = move |_: &Self| Ok(ReplyTable::build(&log, &directory));
                if let Ok(Some(table)) = self.run_in_pool(&self.replies.thread, build_table).await {
                    self.replies.add_table(table);
                    built_range = range;
                }
            }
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
            self.replies.tables.lock().iter().map(|table| table.header().clone()).collect();
        let directory_version = self.directory.borrow().version;
        Some(TableStatus { head, latest_batch, directory_version, tables })
    }
}

impl Replies {
    pub fn add_table(&self, table: ReplyTable) {
        let mut tables = self.tables.lock();
        tables.insert(0, table.into());
        tables.truncate(TABLE_COUNT);
    }

    pub async fn answer_query(&self, query: TableQuery) -> Result<Vec<u8>, RouteError> {
        let is_queried =
            |table: &&Arc<ReplyTable>| table.header().compute_digest() == query.table_digest;
        let table = self.tables.lock().iter().find(is_queried).cloned().ok_or_else(|| {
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
