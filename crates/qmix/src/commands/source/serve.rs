//! `qmix source serve`.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::routing::{delete, get};
use axum::{Json, Router};
use qmix_client::source::{DEFAULT_SLOT_INTERVAL, Scheduler, SendError, Source, Tip, TipState};
use qmix_crypto::TipId;
use qmix_protocol::directory::MailboxState;
use qmix_relay::process::wait_for_shutdown;
use serde::Deserialize;
use serde_json::{Value, json};

use super::ClientArguments;
use crate::arguments::parse_seconds;
use crate::exit::{ExitStatus, WithExitStatus};
use crate::web::{ApiResult, Page, PageArguments, PageServer};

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
    pub async fn run(self) -> anyhow::Result<()> {
        let (source, outbox) = self.client.open_client().await?;
        let server = PageServer::bind(&self.page, &outbox.path().join("page.toml")).await?;
        let slot_interval = (!self.no_cover).then_some(self.cover_interval);
        let scheduler = Scheduler::new(source.clone(), outbox.clone(), slot_interval);
        let scheduler = scheduler.with_exit_status(ExitStatus::BadInput)?;
        let state = Arc::new(PageState { source, scheduler, keeps_text: outbox.keeps_text() });
        let api = Router::new()
            .route("/api/mailboxes", get(list_mailboxes))
            .route("/api/tips", get(get_status).post(enqueue_tip))
            .route("/api/tips/{id}", delete(cancel_tip))
            .with_state(state.clone());
        let shutdown = wait_for_shutdown();
        let mut server_result = Ok(());
        let serve_until_shutdown = async {
            tokio::select! {
                result = server.serve(PAGE, api) => server_result = result,
                () = shutdown => {}
            }
        };
        state.scheduler.run(serve_until_shutdown).await?;
        for tip in state.scheduler.get_status().tips {
            let outcome = match tip.state {
                TipState::Saved | TipState::Failed(_) => continue,
                TipState::Queued | TipState::Refused(_) if !state.keeps_text => {
                    "was not sent".into()
                }
                _ => format!("stays in {} for the next run", outbox.path().display()),
            };
            eprintln!("tip {} {outcome}", hex::encode(tip.id.0));
        }
        server_result
    }
}

/// The page filters the whole list itself, so typing a name causes no request.
async fn list_mailboxes(State(state): State<Arc<PageState>>) -> Json<Vec<String>> {
    let directory = state.source.get_directory();
    let mailboxes =
        directory.mailboxes.iter().filter(|mailbox| mailbox.state == MailboxState::Open);
    Json(mailboxes.map(|mailbox| mailbox.name.clone()).collect())
}

async fn get_status(State(state): State<Arc<PageState>>) -> Json<Value> {
    let mut status = json!(state.scheduler.get_status());
    status["directory_version"] = state.source.get_directory().version.into();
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
    let enqueue = || {
        let tip = Tip::new(mailbox, text)?;
        let id = tip.id();
        state.scheduler.enqueue_tip(tip).map(|()| id)
    };
    match enqueue() {
        Ok(id) => Ok(Json(json!({ "tip_id": id }))),
        Err(SendError::Input(error)) => Err((StatusCode::BAD_REQUEST, error.to_string())),
        Err(error) => Err((StatusCode::INTERNAL_SERVER_ERROR, error.to_string())),
    }
}

async fn cancel_tip(
    State(state): State<Arc<PageState>>,
    Path(id): Path<TipId>,
) -> ApiResult<StatusCode> {
    match state.scheduler.cancel_tip(id).await {
        Ok(true) => Ok(StatusCode::NO_CONTENT),
        Ok(false) => Err((StatusCode::CONFLICT, "the tip is no longer in the queue".into())),
        Err(error) => Err((StatusCode::INTERNAL_SERVER_ERROR, error.to_string())),
    }
}
