//! The requests of the source's page.

use std::sync::{Arc, Mutex, MutexGuard};

use axum::extract::{FromRequestParts, Path, Query, State};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use axum::routing::{delete, get, post};
use axum::{Json, Router};
use futures_util::future::OptionFuture;
use qmix_client::replies::ReplyFeed;
use qmix_client::source::{InputError, Passphrase, Scheduler, SendError, Source, Thread};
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
    /// Tells the page that the program has restarted.
    pub run_id: u32,
    /// The passphrases of new tips, until their user has written them down. They survive a reload.
    pub new_passphrases: Mutex<Vec<NewPassphrase>>,
}

pub struct NewPassphrase {
    tip_id: TipId,
    mailbox: String,
    /// `None` once the tip is discarded before any part has left.
    passphrase: Option<Passphrase>,
}

impl PageState {
    fn lock_passphrases(&self) -> MutexGuard<'_, Vec<NewPassphrase>> {
        self.new_passphrases.lock().expect("no code panics under the lock")
    }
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
        .route("/api/tips/{id}/risk", post(accept_tracing_risk))
        .route("/api/passphrases", post(generate_passphrase))
        .route("/api/passphrases/{id}", delete(forget_passphrase))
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
    status["run_id"] = state.run_id.into();
    status["new_passphrases"] = (state.lock_passphrases().iter())
        .map(|NewPassphrase { tip_id, mailbox, passphrase }| {
            let words = passphrase.as_ref().map(Passphrase::expose_text);
            json!({ "tip_id": tip_id, "mailbox": mailbox, "words": words })
        })
        .collect();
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
) -> ApiResult<Response> {
    let passphrase =
        thread.as_ref().map(|thread| parse_passphrase(&thread.passphrase)).transpose()?;
    let is_new_thread = thread.as_ref().is_some_and(|thread| !thread.is_follow_up);
    let new_passphrase = passphrase.clone().filter(|_| is_new_thread);
    let network = state.source.get_directory().network;
    let thread = OptionFuture::from(
        (passphrase.zip(thread))
            .map(|(passphrase, thread)| Thread::derive(passphrase, network, thread.is_follow_up)),
    );
    // A separate task finishes the write even if the tab is closed meanwhile.
    let enqueue = async move {
        let tip_id = state.scheduler.enqueue_text(mailbox.clone(), text, thread.await).await?;
        if new_passphrase.is_some() {
            let mut passphrases = state.lock_passphrases();
            passphrases.retain(|item| item.tip_id != tip_id);
            passphrases.push(NewPassphrase { tip_id, mailbox, passphrase: new_passphrase });
        }
        Ok(tip_id)
    };
    match tokio::spawn(enqueue).await.expect("the task does not panic") {
        Ok(id) => Ok(Json(json!({ "tip_id": id })).into_response()),
        Err(SendError::Input(
            error @ (InputError::RepeatedTip { number } | InputError::SavedTip { number }),
        )) => {
            let headers = [("qmix-repeated-tip", number.to_string())];
            Ok((StatusCode::BAD_REQUEST, headers, error.to_string()).into_response())
        }
        Err(error @ (SendError::Input(InputError::ForeignTip) | SendError::ProxyRequired)) => {
            let headers = [("qmix-repeated-tip", "0")];
            Ok((StatusCode::CONFLICT, headers, error.to_string()).into_response())
        }
        Err(error @ SendError::Input(_)) => Err((StatusCode::BAD_REQUEST, error.to_plain_text())),
        Err(error @ SendError::Refused(_)) => Err((StatusCode::CONFLICT, error.to_plain_text())),
        Err(error) => Err((StatusCode::INTERNAL_SERVER_ERROR, error.to_plain_text())),
    }
}

#[derive(Deserialize)]
struct SeenProgress {
    #[serde(default)]
    saved_part_count: usize,
}

async fn cancel_tip(
    Loaded(state): Loaded,
    Path(id): Path<TipId>,
    Query(SeenProgress { saved_part_count }): Query<SeenProgress>,
) -> ApiResult<StatusCode> {
    let tips = state.scheduler.get_status().tips;
    let has_left = saved_part_count > 0 || tips.iter().any(|tip| tip.id == id && tip.has_packet);
    match state.scheduler.cancel_remaining_parts(id, saved_part_count).await {
        Ok(true) => {
            let mut passphrases = state.lock_passphrases();
            let is_void = |item: &&mut NewPassphrase| item.tip_id == id && !has_left;
            passphrases.iter_mut().filter(is_void).for_each(|item| item.passphrase = None);
            Ok(StatusCode::NO_CONTENT)
        }
        Ok(false) => {
            let text = "the tip, or another part of it, has left meanwhile";
            Err((StatusCode::CONFLICT, text.into()))
        }
        Err(error) => Err((StatusCode::INTERNAL_SERVER_ERROR, error.to_string())),
    }
}

async fn forget_passphrase(Loaded(state): Loaded, Path(id): Path<TipId>) -> StatusCode {
    state.lock_passphrases().retain(|item| item.tip_id != id);
    StatusCode::NO_CONTENT
}

async fn confirm_tip(
    Loaded(state): Loaded,
    Path(id): Path<TipId>,
    Json(excluded_names): Json<Vec<String>>,
) -> ApiResult<StatusCode> {
    report_change(state.scheduler.confirm_tip(id, &excluded_names))
}

async fn accept_tracing_risk(
    Loaded(state): Loaded,
    Path(id): Path<TipId>,
) -> ApiResult<StatusCode> {
    report_change(state.scheduler.accept_tracing_risk(id))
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

/// `round_seconds` is null if the network has no replies.
fn describe_feed(state: &PageState) -> Value {
    let status = state.reply_feed.get_status();
    json!({
        "run_id": state.run_id,
        "round_count": status.round_count,
        "is_complete": status.is_complete,
        "is_stale": status.is_stale,
        "round_seconds": status.round_interval.map(|interval| interval.as_secs()),
        "retention_seconds": RETENTION_PERIOD.as_secs(),
    })
}

async fn quit_program(State(state): State<Arc<ServerState>>) -> StatusCode {
    state.quit_request.notify_one();
    StatusCode::NO_CONTENT
}
