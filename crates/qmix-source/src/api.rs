//! The requests of the source's page.

use std::sync::Arc;

use axum::extract::{FromRequestParts, Path, State};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::routing::{delete, get, post};
use axum::{Json, Router};
use futures_util::future::OptionFuture;
use qmix_client::replies::ReplyFeed;
use qmix_client::source::{Passphrase, Scheduler, SendError, Source, Thread};
use qmix_crypto::TipId;
use qmix_protocol::directory::{Mailbox, MailboxState};
use qmix_protocol::replies::RETENTION_PERIOD;
use qmix_ui::web::ApiResult;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::{Notify, watch};

use crate::replies::open_replies;

pub struct PageState {
    pub source: Source,
    pub scheduler: Scheduler,
    pub reply_feed: ReplyFeed,
    pub keeps_text: bool,
}

pub struct ServerState {
    /// Until the directory is loaded, the error is the text that the page shows.
    pub page: watch::Sender<Result<Arc<PageState>, String>>,
    pub quit_request: Notify,
}

/// Rejects a request with status 503 until the directory is loaded.
struct Loaded(Arc<PageState>);

impl FromRequestParts<Arc<ServerState>> for Loaded {
    type Rejection = (StatusCode, String);

    async fn from_request_parts(_: &mut Parts, state: &Arc<ServerState>) -> ApiResult<Self> {
        state
            .page
            .borrow()
            .clone()
            .map(Self)
            .map_err(|text| (StatusCode::SERVICE_UNAVAILABLE, text))
    }
}

pub fn build_router(state: Arc<ServerState>) -> Router {
    Router::new()
        .route("/api/mailboxes", get(list_mailboxes))
        .route("/api/tips", get(get_status).post(enqueue_tip))
        .route("/api/tips/{id}", delete(cancel_tip).post(confirm_tip))
        .route("/api/passphrases", post(generate_passphrase))
        .route("/api/replies", post(find_replies))
        .route("/api/quit", post(quit_program))
        .with_state(state)
}

/// Returns each open mailbox with its limits in bytes without and with a passphrase. The second is
/// null if it cannot reply. The page filters the whole list itself, so typing causes no request.
async fn list_mailboxes(Loaded(state): Loaded) -> Json<Value> {
    let directory = state.source.get_directory();
    let mailboxes =
        directory.mailboxes.iter().filter(|mailbox| mailbox.state == MailboxState::Open);
    let describe_mailbox = |mailbox: &Mailbox| {
        let get_limit = |has_thread| state.scheduler.get_text_limit(mailbox, has_thread).ok();
        json!([mailbox.name, get_limit(false), get_limit(true)])
    };
    Json(mailboxes.map(describe_mailbox).collect())
}

async fn get_status(Loaded(state): Loaded) -> Json<Value> {
    let mut status = json!(state.scheduler.get_status());
    status["directory_version"] = state.source.get_directory().version.into();
    status["clock_error_minutes"] = state.source.get_clock_error_minutes().into();
    status["proxy"] = state.source.get_proxy().into();
    status["keeps_text"] = state.keeps_text.into();
    status["reply_feed"] = describe_feed(&state);
    Json(status)
}

#[derive(Deserialize)]
struct NewTip {
    mailbox: String,
    text: String,
    thread: Option<ThreadRequest>,
}

#[derive(Deserialize)]
struct ThreadRequest {
    passphrase: String,
    is_follow_up: bool,
}

async fn enqueue_tip(
    Loaded(state): Loaded,
    Json(NewTip { mailbox, text, thread }): Json<NewTip>,
) -> ApiResult<Json<Value>> {
    let passphrase =
        thread.as_ref().map(|thread| parse_passphrase(&thread.passphrase)).transpose()?;
    let network = state.source.get_directory().network;
    let thread = OptionFuture::from(
        (passphrase.zip(thread))
            .map(|(passphrase, thread)| Thread::derive(passphrase, network, thread.is_follow_up)),
    );
    // A separate task finishes the write even if the tab is closed meanwhile.
    let enqueue = async move { state.scheduler.enqueue_text(mailbox, text, thread.await).await };
    match tokio::spawn(enqueue).await.expect("the task does not panic") {
        Ok(id) => Ok(Json(json!({ "tip_id": id }))),
        Err(error @ SendError::Input(_)) => Err((StatusCode::BAD_REQUEST, error.to_plain_text())),
        Err(error @ (SendError::Refused(_) | SendError::ProxyRequired)) => {
            Err((StatusCode::CONFLICT, error.to_plain_text()))
        }
        Err(error) => Err((StatusCode::INTERNAL_SERVER_ERROR, error.to_plain_text())),
    }
}

async fn cancel_tip(Loaded(state): Loaded, Path(id): Path<TipId>) -> ApiResult<StatusCode> {
    let result = state.scheduler.cancel_tip(id).await;
    report_change(result.map_err(|error| (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()))?)
}

async fn confirm_tip(
    Loaded(state): Loaded,
    Path(id): Path<TipId>,
    Json(excluded_names): Json<Vec<String>>,
) -> ApiResult<StatusCode> {
    report_change(state.scheduler.confirm_tip(id, &excluded_names))
}

fn report_change(is_changed: bool) -> ApiResult<StatusCode> {
    let build_error = || (StatusCode::CONFLICT, "the tip is no longer waiting".into());
    is_changed.then_some(StatusCode::NO_CONTENT).ok_or_else(build_error)
}

/// The page has the passphrase before it submits the tip, so a lost response does not lose it.
async fn generate_passphrase() -> Json<Value> {
    Json(Passphrase::generate().expose_text().into())
}

fn parse_passphrase(text: &str) -> ApiResult<Passphrase> {
    Passphrase::extract(text).map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))
}

#[derive(Deserialize)]
struct ReplyQuery {
    passphrase: String,
}

async fn find_replies(
    Loaded(state): Loaded,
    Json(query): Json<ReplyQuery>,
) -> ApiResult<Json<Value>> {
    let (passphrase, network) =
        (parse_passphrase(&query.passphrase)?, state.source.get_directory().network);
    // A status from after the search could call it complete because of files that it did not see.
    let feed = describe_feed(&state);
    let replies = open_replies(state.reply_feed.clone(), passphrase, network).await;
    Ok(Json(json!({ "feed": feed, "replies": replies })))
}

/// The durations are null if the network has no replies.
fn describe_feed(state: &PageState) -> Value {
    let (status, directory) = (state.reply_feed.get_status(), state.source.get_directory());
    let epoch_seconds = directory.get_reply_cascade().map(|item| item.parameters.epoch_seconds);
    json!({
        "round_count": status.round_count,
        "is_complete": status.is_complete,
        "round_seconds": epoch_seconds,
        "retention_seconds": RETENTION_PERIOD.as_secs(),
    })
}

async fn quit_program(State(state): State<Arc<ServerState>>) -> StatusCode {
    state.quit_request.notify_one();
    StatusCode::NO_CONTENT
}
