//! The requests of the source's page. The local program serves this router over HTTP, and a browser
//! calls it in WebAssembly. A caller must run each request to its end, even if the tab is closed.

mod backend;
mod replies;

use std::sync::{Arc, Mutex, MutexGuard};

use axum::extract::{FromRequestParts, Path, Query};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use axum::routing::{delete, get, post};
use axum::{Json, Router};
use futures_util::future::OptionFuture;
use qmix_crypto::TipId;
use qmix_protocol::directory::{Mailbox, MailboxState};
use qmix_source_core::{DriverError, InputError, Passphrase, SendError, TipIdentifiers, TipStatus};
use serde::Deserialize;
use serde_json::{Value, json};

pub use backend::Backend;
pub use replies::Reply;

/// A response, or a status with a message.
type ApiResult<T> = Result<T, (StatusCode, String)>;

pub struct PageState<B> {
    pub backend: B,
    /// Tells the page that the backend has restarted.
    run_id: u32,
    /// The passphrases of new tips, until their user has written them down. They survive a reload
    /// if the backend does.
    new_passphrases: Mutex<Vec<NewPassphrase>>,
}

struct NewPassphrase {
    /// In hexadecimal. Unlike the identifier in a tip's status, it is the same in every run.
    entry_name: String,
    mailbox: String,
    /// `None` once the tip is discarded before any part has left.
    passphrase: Option<Passphrase>,
}

impl<B: Backend> PageState<B> {
    pub fn new(backend: B) -> Self {
        Self { backend, run_id: rand::random(), new_passphrases: Mutex::default() }
    }

    fn lock_passphrases(&self) -> MutexGuard<'_, Vec<NewPassphrase>> {
        self.new_passphrases.lock().expect("no code panics under the lock")
    }

    pub fn count_new_passphrases(&self) -> usize {
        self.lock_passphrases().iter().filter(|item| item.passphrase.is_some()).count()
    }

    /// Keeps an existing item for `entry_name`, which may be void.
    fn add_passphrase(&self, entry_name: String, mailbox: String, passphrase: Passphrase) {
        let mut passphrases = self.lock_passphrases();
        if passphrases.iter().all(|item| item.entry_name != entry_name) {
            passphrases.push(NewPassphrase { entry_name, mailbox, passphrase: Some(passphrase) });
        }
    }

    /// Returns an empty name if no listed tip passes `predicate`.
    fn find_entry_name(&self, predicate: impl Fn(&TipStatus) -> bool) -> String {
        let tip = self.backend.get_status().tips.into_iter().find(predicate);
        tip.map(|tip| hex::encode(tip.entry_name)).unwrap_or_default()
    }
}

/// Returns the page's state or, until the directory is loaded, the text that the page shows.
pub type StateGetter<B> = Arc<dyn Fn() -> Result<Arc<PageState<B>>, String> + Send + Sync>;

/// Rejects a request with status 503 until the directory is loaded.
struct Loaded<B>(Arc<PageState<B>>);

impl<B: Backend> FromRequestParts<StateGetter<B>> for Loaded<B> {
    type Rejection = (StatusCode, String);

    async fn from_request_parts(_: &mut Parts, get_state: &StateGetter<B>) -> ApiResult<Self> {
        get_state().map(Self).map_err(|text| (StatusCode::SERVICE_UNAVAILABLE, text))
    }
}

pub fn build_router<B: Backend>(get_state: StateGetter<B>) -> Router {
    Router::new()
        .route("/api/mailboxes", get(list_mailboxes))
        .route("/api/tips", get(get_status).post(enqueue_tip))
        .route("/api/tips/{id}", delete(cancel_tip).post(confirm_tip))
        .route("/api/tips/{id}/risk", post(accept_tracing_risk))
        .route("/api/tips/{id}/now", post(send_tip_now))
        .route("/api/passphrases", post(generate_passphrase))
        .route("/api/passphrases/{entry_name}", delete(forget_passphrase).put(restore_passphrase))
        .route("/api/replies", post(replies::find_replies))
        .with_state(get_state)
}

fn convert_backend_error(error: DriverError) -> (StatusCode, String) {
    (StatusCode::INTERNAL_SERVER_ERROR, error.to_string())
}

/// Returns each open mailbox with its limits in bytes without and with a passphrase. The second is
/// null if it cannot reply. The page filters the whole list itself, so typing causes no request.
async fn list_mailboxes(Loaded(state): Loaded<impl Backend>) -> Json<Value> {
    let (source, keeps_text) = (state.backend.get_source(), state.backend.keeps_text());
    let directory = source.get_directory();
    let mailboxes =
        directory.mailboxes.iter().filter(|mailbox| mailbox.state == MailboxState::Open);
    let describe_mailbox = |mailbox: &Mailbox| {
        let get_limit = |has_thread| source.get_text_limit(mailbox, has_thread, keeps_text).ok();
        json!([mailbox.name, get_limit(false), get_limit(true)])
    };
    Json(mailboxes.map(describe_mailbox).collect())
}

async fn get_status(Loaded(state): Loaded<impl Backend>) -> Json<Value> {
    let mut status = json!(state.backend.get_status());
    status["directory_version"] = state.backend.get_source().get_directory().version.into();
    status["proxy"] = state.backend.get_proxy().into();
    status["keeps_text"] = state.backend.keeps_text().into();
    status["reply_feed"] = replies::describe_feed(
        &state,
        &state.backend.get_reply_feed().get_status(state.backend.read_clocks()),
    );
    status["run_id"] = state.run_id.into();
    status["new_passphrases"] = (state.lock_passphrases().iter())
        .map(|NewPassphrase { entry_name, mailbox, passphrase }| {
            let words = passphrase.as_ref().map(Passphrase::expose_text);
            json!({ "entry_name": entry_name, "mailbox": mailbox, "words": words })
        })
        .collect();
    Json(status)
}

#[derive(Deserialize)]
struct NewTip {
    mailbox: String,
    text: String,
    thread: Option<ThreadRequest>,
    #[serde(default = "TipIdentifiers::generate")]
    identifiers: TipIdentifiers,
}

#[derive(Deserialize)]
struct ThreadRequest {
    passphrase: String,
    is_follow_up: bool,
}

async fn enqueue_tip(
    Loaded(state): Loaded<impl Backend>,
    Json(NewTip { mailbox, text, thread, identifiers }): Json<NewTip>,
) -> ApiResult<Response> {
    let passphrase =
        thread.as_ref().map(|thread| parse_passphrase(&thread.passphrase)).transpose()?;
    let is_new_thread = thread.as_ref().is_some_and(|thread| !thread.is_follow_up);
    let new_passphrase = passphrase.clone().filter(|_| is_new_thread);
    let (backend, TipIdentifiers { tip_id, entry_name }) = (&state.backend, identifiers);
    let thread = OptionFuture::from(
        passphrase.map(|passphrase| backend.derive_thread(passphrase, !is_new_thread)),
    );
    let thread = thread.await.transpose().map_err(convert_backend_error)?;
    let enqueue = async {
        let (source, keeps_text) = (backend.get_source(), backend.keeps_text());
        let tip = source.create_long_tip(tip_id, mailbox.clone(), text, thread, keeps_text)?;
        backend.enqueue_tip(tip, entry_name).await
    };
    match enqueue.await {
        Ok(id) => {
            let entry_name = state.find_entry_name(|tip| tip.id == id);
            if let Some(passphrase) = new_passphrase {
                state.add_passphrase(entry_name.clone(), mailbox, passphrase);
            }
            Ok(Json(json!({ "tip_id": id, "entry_name": entry_name })).into_response())
        }
        Err(SendError::Input(
            error @ (InputError::RepeatedTip { number } | InputError::SavedTip { number }),
        )) => {
            let headers =
                [("qmix-repeated-tip", state.find_entry_name(|tip| tip.number == number))];
            Ok((StatusCode::BAD_REQUEST, headers, error.to_string()).into_response())
        }
        Err(error @ (SendError::Input(InputError::ForeignTip) | SendError::ProxyRequired)) => {
            let headers = [("qmix-repeated-tip", "")];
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
    Loaded(state): Loaded<impl Backend>,
    Path(id): Path<TipId>,
    Query(SeenProgress { saved_part_count }): Query<SeenProgress>,
) -> ApiResult<StatusCode> {
    let tips = state.backend.get_status().tips;
    let entry_name = state.find_entry_name(|tip| tip.id == id);
    let has_left = saved_part_count > 0 || tips.iter().any(|tip| tip.id == id && tip.has_packet);
    match state.backend.discard_tip(id, saved_part_count).await {
        Ok(true) => {
            let mut passphrases = state.lock_passphrases();
            let is_void = |item: &&mut NewPassphrase| item.entry_name == entry_name && !has_left;
            passphrases.iter_mut().filter(is_void).for_each(|item| item.passphrase = None);
            Ok(StatusCode::NO_CONTENT)
        }
        Ok(false) => {
            let text = "the tip, or another part of it, has left meanwhile";
            Err((StatusCode::CONFLICT, text.into()))
        }
        Err(error) => Err(convert_backend_error(error)),
    }
}

async fn forget_passphrase(
    Loaded(state): Loaded<impl Backend>,
    Path(entry_name): Path<String>,
) -> StatusCode {
    state.lock_passphrases().retain(|item| item.entry_name != entry_name);
    StatusCode::NO_CONTENT
}

#[derive(Deserialize)]
struct ShownPassphrase {
    words: String,
    mailbox: String,
}

/// Takes back the passphrase that a tab shows from an earlier run, so that it survives a reload.
async fn restore_passphrase(
    Loaded(state): Loaded<impl Backend>,
    Path(entry_name): Path<String>,
    Json(ShownPassphrase { words, mailbox }): Json<ShownPassphrase>,
) -> ApiResult<StatusCode> {
    state.add_passphrase(entry_name, mailbox, parse_passphrase(&words)?);
    Ok(StatusCode::NO_CONTENT)
}

async fn confirm_tip(
    Loaded(state): Loaded<impl Backend>,
    Path(id): Path<TipId>,
    Json(excluded_names): Json<Vec<String>>,
) -> ApiResult<StatusCode> {
    report_change(state.backend.confirm_tip(id, &excluded_names))
}

async fn accept_tracing_risk(
    Loaded(state): Loaded<impl Backend>,
    Path(id): Path<TipId>,
) -> ApiResult<StatusCode> {
    report_change(state.backend.accept_tracing_risk(id))
}

async fn send_tip_now(
    Loaded(state): Loaded<impl Backend>,
    Path(id): Path<TipId>,
) -> ApiResult<StatusCode> {
    report_change(state.backend.send_tip_now(id))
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
