//! `qmix source serve`.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::routing::{delete, get};
use axum::{Json, Router};
use qmix_client::shutdown::wait_for_shutdown;
use qmix_client::source::{DEFAULT_SLOT_INTERVAL, Scheduler, SendError, Source, TipState};
use qmix_crypto::TipId;
use qmix_protocol::directory::MailboxState;
use qmix_ui::arguments::parse_seconds;
use qmix_ui::errln;
use qmix_ui::exit::{ExitStatus, WithExitStatus};
use qmix_ui::web::{ApiResult, Page, PageArguments, PageServer};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::ClientArguments;

const MIN_SLOT_INTERVAL: Duration = Duration::from_millis(100);
const PAGE: Page = Page {
    html: include_str!("page/index.html"),
    script: include_str!("page/page.js"),
    stylesheet: include_str!("page/page.css"),
};

#[derive(Debug, clap::Args)]
pub struct ServeArguments {
    #[command(flatten)]
    client: ClientArguments,
    #[command(flatten)]
    page: PageArguments,
    /// Mean time between two packets; a tip waits for the next one
    #[arg(long, value_name = "SECONDS", value_parser = parse_slot_interval)]
    #[arg(default_value = DEFAULT_SLOT_INTERVAL.as_secs().to_string())]
    cover_interval: Duration,
    /// Send tips at once and no cover, so that a network observer sees when you send
    #[arg(long, conflicts_with = "cover_interval")]
    no_cover: bool,
}

fn parse_slot_interval(text: &str) -> Result<Duration, String> {
    let interval = parse_seconds(text)?;
    if interval < MIN_SLOT_INTERVAL {
        return Err(format!("expected at least {} seconds", MIN_SLOT_INTERVAL.as_secs_f64()));
    }
    Ok(interval)
}

struct PageState {
    source: Source,
    scheduler: Scheduler,
    keeps_text: bool,
}

impl ServeArguments {
    /// Calls `handle_url` with the URL of the page when the server is ready.
    pub async fn run(self, handle_url: impl FnOnce(String)) -> anyhow::Result<()> {
        let (source, outbox) = self.client.open_client(None).await?;
        let server = PageServer::bind(&self.page, &outbox.path().join("page.toml")).await?;
        let slot_interval = (!self.no_cover).then_some(self.cover_interval);
        let scheduler = Scheduler::open(source.clone(), outbox.clone(), slot_interval).await;
        let scheduler = scheduler.with_exit_status(ExitStatus::BadInput)?;
        let state = Arc::new(PageState { source, scheduler, keeps_text: outbox.keeps_text() });
        let api = Router::new()
            .route("/api/mailboxes", get(list_mailboxes))
            .route("/api/tips", get(get_status).post(enqueue_tip))
            .route("/api/tips/{id}", delete(cancel_tip).post(confirm_tip))
            .with_state(state.clone());
        let shutdown = wait_for_shutdown();
        handle_url(server.get_url());
        let mut server_result = Ok(());
        let serve_until_shutdown = async {
            tokio::select! {
                result = server.serve(PAGE, api) => server_result = result,
                () = shutdown => {}
            }
        };
        state.scheduler.run(serve_until_shutdown).await;
        let tips = state.scheduler.get_status().tips;
        let unsaved_count = tips.iter().filter(|tip| tip.state != TipState::Saved).count();
        if unsaved_count > 0 {
            errln!("tips without a receipt: {unsaved_count}; run this command again to continue");
        }
        server_result
    }
}

/// Returns each open mailbox with its limit in bytes. The page filters the whole list itself, so
/// typing a name causes no request.
async fn list_mailboxes(State(state): State<Arc<PageState>>) -> Json<Vec<(String, usize)>> {
    let directory = state.source.get_directory();
    let mailboxes =
        directory.mailboxes.iter().filter(|mailbox| mailbox.state == MailboxState::Open);
    Json(mailboxes.map(|item| (item.name.clone(), state.scheduler.get_text_limit(item))).collect())
}

async fn get_status(State(state): State<Arc<PageState>>) -> Json<Value> {
    let mut status = json!(state.scheduler.get_status());
    status["directory_version"] = state.source.get_directory().version.into();
    status["clock_error_minutes"] = state.source.get_clock_error_minutes().into();
    status["keeps_text"] = state.keeps_text.into();
    Json(status)
}

#[derive(Deserialize)]
struct NewTip {
    mailbox: String,
    text: String,
}

async fn enqueue_tip(
    State(state): State<Arc<PageState>>,
    Json(NewTip { mailbox, text }): Json<NewTip>,
) -> ApiResult<Json<Value>> {
    // A separate task finishes the write even if the tab is closed meanwhile.
    let enqueue = async move { state.scheduler.enqueue_text(mailbox, text).await };
    match tokio::spawn(enqueue).await.expect("the task does not panic") {
        Ok(id) => Ok(Json(json!({ "tip_id": id }))),
        Err(SendError::Input(error)) => Err((StatusCode::BAD_REQUEST, error.to_string())),
        Err(SendError::Refused(error)) => Err((StatusCode::CONFLICT, error.to_string())),
        Err(error) => Err((StatusCode::INTERNAL_SERVER_ERROR, error.to_string())),
    }
}

async fn cancel_tip(
    State(state): State<Arc<PageState>>,
    Path(id): Path<TipId>,
) -> ApiResult<StatusCode> {
    let result = state.scheduler.cancel_tip(id).await;
    report_change(result.map_err(|error| (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()))?)
}

async fn confirm_tip(
    State(state): State<Arc<PageState>>,
    Path(id): Path<TipId>,
    Json(excluded_names): Json<Vec<String>>,
) -> ApiResult<StatusCode> {
    report_change(state.scheduler.confirm_tip(id, &excluded_names))
}

fn report_change(is_changed: bool) -> ApiResult<StatusCode> {
    let build_error = || (StatusCode::CONFLICT, "the tip is no longer waiting".into());
    is_changed.then_some(StatusCode::NO_CONTENT).ok_or_else(build_error)
}
