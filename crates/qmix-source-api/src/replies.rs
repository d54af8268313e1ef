//! The page's search for the replies to a passphrase.

use axum::Json;
use axum::http::StatusCode;
use qmix_protocol::replies::RETENTION_PERIOD;
use qmix_source_core::text::decode_text;
use qmix_source_core::{FeedStatus, OpenedReply};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::{ApiResult, Backend, Loaded, PageState, convert_backend_error, parse_passphrase};

#[derive(Serialize)]
pub struct Reply {
    pub mailbox: String,
    /// With control characters and direction marks escaped.
    pub text: String,
    pub age_seconds: u64,
    pub is_signer_current: bool,
    pub has_omitted_predecessor: bool,
}

impl From<OpenedReply> for Reply {
    fn from(reply: OpenedReply) -> Self {
        Self {
            mailbox: reply.mailbox,
            text: decode_text(&reply.text),
            age_seconds: reply.age.as_secs(),
            is_signer_current: reply.is_signer_current,
            has_omitted_predecessor: reply.has_omitted_predecessor,
        }
    }
}

#[derive(Deserialize)]
pub(crate) struct ReplyQuery {
    passphrase: String,
    mailbox: Option<String>,
}

pub(crate) async fn find_replies(
    Loaded(state): Loaded<impl Backend>,
    Json(query): Json<ReplyQuery>,
) -> ApiResult<Json<Value>> {
    let (backend, passphrase) = (&state.backend, parse_passphrase(&query.passphrase)?);
    let thread = backend.derive_thread(passphrase, true).await.map_err(convert_backend_error)?;
    let (status, replies) = (backend.get_reply_feed())
        .open_replies(backend.read_clocks(), &thread, query.mailbox.as_deref())
        .map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))?;
    let replies = Vec::from_iter(replies.into_iter().map(Reply::from));
    Ok(Json(json!({ "feed": describe_feed(&state, &status), "replies": replies })))
}

/// `round_seconds` is null if the network has no replies.
pub(crate) fn describe_feed(state: &PageState<impl Backend>, status: &FeedStatus) -> Value {
    json!({
        "run_id": state.run_id,
        "round_count": status.round_count,
        "is_complete": status.is_complete,
        "is_stale": status.is_stale,
        "needs_mailbox": status.needs_mailbox,
        "round_seconds": status.round_interval.map(|interval| interval.as_secs()),
        "retention_seconds": RETENTION_PERIOD.as_secs(),
    })
}
