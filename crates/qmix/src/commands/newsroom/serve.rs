//! `qmix newsroom serve`.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use axum::body::Body;
use axum::extract::{Path, Query, State};
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::{get, put};
use axum::{Json, Router};
use futures_util::stream;
use qmix_client::newsroom::{
    Follower, FollowerMonitor, Inbox, NewsroomError, StoredTip, TipFilter,
};
use qmix_relay::process::wait_for_shutdown;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::{mpsc, watch};

use super::fetch::count_remaining_batches;
use super::format::{TipFormat, decode_text};
use super::{MailboxArguments, OpenMailbox, write_tips};
use crate::exit::{ExitStatus, WithExitStatus};
use crate::web::{ApiResult, Page, PageArguments, PageServer};

const RESTART_DELAY: Duration = Duration::from_secs(5);
const MAX_LISTED_TIP_COUNT: usize = 10_000;
const PAGE: Page = Page {
    html: include_str!("page/index.html"),
    script: include_str!("page/page.js"),
    stylesheet: include_str!("page/page.css"),
};

#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    mailbox: MailboxArguments,
    #[command(flatten)]
    page: PageArguments,
}

struct PageState {
    mailbox: OpenMailbox,
    /// The running follower, or the error that stopped the last one.
    monitor: watch::Sender<Result<FollowerMonitor, String>>,
    /// Describes the damaged tips that the last export omitted.
    export_warning: watch::Sender<Option<String>>,
}

impl Arguments {
    pub async fn run(self) -> Result<()> {
        let mailbox = self.mailbox.open_mailbox().await?;
        let address_path = self.mailbox.store.with_added_extension("page.toml");
        let server = PageServer::bind(&self.page, &address_path).await?;
        let follower = mailbox.start_follower().with_exit_status(ExitStatus::BadInput)?;
        let monitor = watch::Sender::new(Ok(follower.get_monitor()));
        let state = Arc::new(PageState { mailbox, monitor, export_warning: Default::default() });
        let api = Router::new()
            .route("/api/status", get(get_status))
            .route("/api/tips", get(list_tips))
            .route("/api/tips/{sequence}", put(set_read_state).delete(delete_tip))
            .route("/api/export/{format}", get(export_tips))
            .with_state(state.clone());
        tokio::select! {
            biased;
            () = wait_for_shutdown() => Ok(()),
            result = server.serve(PAGE, api) => result,
            () = state.keep_following(follower) => Ok(()),
        }
    }
}

impl PageState {
    /// Starts a new follower after each error, such as a full disk. Never returns.
    async fn keep_following(&self, first_follower: Follower) {
        let mut next_follower = Ok(first_follower);
        loop {
            let follow = async {
                let mut follower = next_follower?;
                self.monitor.send_modify(|monitor| *monitor = Ok(follower.get_monitor()));
                loop {
                    follower.next_tips().await?;
                }
            };
            let Err::<std::convert::Infallible, NewsroomError>(error) = follow.await;
            tracing::warn!("new tips stay at the relays: {error}");
            self.monitor.send_modify(|monitor| *monitor = Err(error.to_string()));
            tokio::time::sleep(RESTART_DELAY).await;
            next_follower = self.mailbox.start_follower();
        }
    }

    async fn use_inbox<T: Send + 'static>(
        &self,
        operation: impl FnOnce(Inbox) -> Result<T, NewsroomError> + Send + 'static,
    ) -> ApiResult<T> {
        let inbox = self.mailbox.inbox.clone();
        let run = async { anyhow::Ok(tokio::task::spawn_blocking(|| operation(inbox)).await??) };
        run.await.map_err(|error| (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()))
    }
}

async fn get_status(State(state): State<Arc<PageState>>) -> ApiResult<Json<Value>> {
    let monitor = state.monitor.borrow().clone();
    let mut progress = monitor.as_ref().map(FollowerMonitor::get_progress).unwrap_or_default();
    let read_inbox = move |inbox: Inbox| {
        // The page does not show the tips of a batch that is still in the spool.
        for item in &mut progress {
            item.stored_batch = inbox.get_cursor(item.cascade)?;
        }
        Ok((inbox.count_tips()?, inbox.get_last_sequence()?, progress))
    };
    let (counts, last_sequence, progress) = state.use_inbox(read_inbox).await?;
    Ok(Json(json!({
        "mailbox": state.mailbox.name,
        "total_count": counts.total,
        "unread_count": counts.unread,
        "last_sequence": last_sequence,
        "remaining_batch_count": count_remaining_batches(&progress),
        "is_reachable": progress.iter().all(|cascade| cascade.is_reachable),
        "has_skipped_batches": progress.iter().any(|cascade| cascade.skipped_batch.is_some()),
        "error": monitor.err(),
        "export_warning": *state.export_warning.borrow(),
    })))
}

#[derive(Deserialize)]
struct ListQuery {
    text: String,
    is_unread_only: bool,
    limit: usize,
}

async fn list_tips(
    State(state): State<Arc<PageState>>,
    Query(ListQuery { text, is_unread_only, limit }): Query<ListQuery>,
) -> ApiResult<Json<Vec<Value>>> {
    let filter = TipFilter { text, is_unread_only };
    let search = move |inbox: Inbox| inbox.search_tips(&filter, limit.min(MAX_LISTED_TIP_COUNT));
    let describe_tip = |tip: &StoredTip| {
        json!({
            "sequence": tip.sequence,
            "tip_id": tip.tip_id,
            "received_at": tip.received_at,
            "is_read": tip.is_read,
            "is_damaged": tip.is_damaged,
            "byte_count": tip.body.len(),
            "text": decode_text(&tip.body),
        })
    };
    Ok(Json(state.use_inbox(search).await?.iter().map(describe_tip).collect()))
}

#[derive(Deserialize)]
struct ReadState {
    is_read: bool,
}

async fn set_read_state(
    State(state): State<Arc<PageState>>,
    Path(sequence): Path<u32>,
    Json(ReadState { is_read }): Json<ReadState>,
) -> ApiResult<StatusCode> {
    if !state.use_inbox(move |inbox| inbox.set_read_state(sequence.into(), is_read)).await? {
        return Err((StatusCode::NOT_FOUND, format!("tip {sequence} does not exist")));
    }
    Ok(StatusCode::NO_CONTENT)
}

async fn delete_tip(
    State(state): State<Arc<PageState>>,
    Path(sequence): Path<u32>,
) -> ApiResult<StatusCode> {
    state.use_inbox(move |inbox| inbox.delete_tips(&[sequence.into()])).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Passes what is written on to a response body.
struct BodyWriter(mpsc::Sender<io::Result<Vec<u8>>>);

impl io::Write for BodyWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.blocking_send(Ok(bytes.into())).map_err(|_| io::ErrorKind::BrokenPipe)?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

async fn export_tips(
    State(state): State<Arc<PageState>>,
    Path(format): Path<TipFormat>,
) -> impl IntoResponse {
    let (sender, mut receiver) = mpsc::channel(4);
    tokio::task::spawn_blocking(move || {
        match write_tips(&state.mailbox.inbox, format, BodyWriter(sender.clone()), || ()) {
            Ok(damage) => {
                drop(state.export_warning.send_replace(damage.map(|error| error.to_string())))
            }
            // An error aborts the download, which would otherwise look complete.
            Err(error) => drop(sender.blocking_send(Err(io::Error::other(error)))),
        }
    });
    let (content_type, disposition) = match format {
        TipFormat::Csv => ("text/csv; charset=utf-8", "attachment; filename=tips.csv"),
        TipFormat::Json => ("application/jsonl", "attachment; filename=tips.jsonl"),
        TipFormat::Text => ("text/plain; charset=utf-8", "attachment; filename=tips.txt"),
    };
    let headers =
        [(header::CONTENT_TYPE, content_type), (header::CONTENT_DISPOSITION, disposition)];
    (headers, Body::from_stream(stream::poll_fn(move |context| receiver.poll_recv(context))))
}
