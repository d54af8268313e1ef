//! The routes of the inbox page for threads and replies. A path names a thread by one of its tips.

use std::sync::Arc;

use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::routing::{delete, get};
use axum::{Json, Router};
use qmix_crypto::MAX_REPLY_TEXT_BYTES;
use qmix_newsroom::{Inbox, StoredReply};
use qmix_protocol::replies::REPLY_QUOTA;
use serde::Deserialize;
use serde_json::{Value, json};

use super::format::decode_text;
use super::number::Number;
use super::serve::PageState;
use super::tip_api::describe_tips;
use crate::web::ApiResult;

/// The number of tips on each side of the requested one. A source can make its thread arbitrarily long.
const CONTEXT_TIP_COUNT: usize = 25;

pub fn build_router() -> Router<Arc<PageState>> {
    Router::new()
        .route("/api/threads/{sequence}", get(get_thread).post(queue_reply))
        .route("/api/replies/{reply_id}", delete(delete_reply))
}

#[derive(Deserialize)]
struct Text {
    #[serde(default)]
    text: String,
}

/// Answers null for a tip without a thread. The query's `text` selects the highlights.
async fn get_thread(
    State(state): State<Arc<PageState>>,
    Path(Number(sequence)): Path<Number>,
    Query(Text { text }): Query<Text>,
) -> ApiResult<Json<Option<Value>>> {
    let directory = state.mailbox.network.get_directory();
    let newest_entry = directory.mailboxes.iter().rfind(|entry| entry.name == state.mailbox.name);
    let newest_key = newest_entry.map(|entry| entry.sealing_key);
    let describe_thread = move |inbox: Inbox| {
        let Some(thread) = inbox.read_thread(sequence)? else { return Ok(None) };
        let sequences = &thread.sequences;
        let index = sequences.iter().position(|&item| item == sequence).unwrap_or_default();
        let start = index.saturating_sub(CONTEXT_TIP_COUNT);
        let end = sequences.len().min(index + CONTEXT_TIP_COUNT + 1);
        let replies = thread.replies.iter().filter(|reply| match reply.after_sequence {
            0 => start == 0,
            sequence => sequences[start..end].contains(&sequence),
        });
        Ok(Some(json!({
            "digest": thread.digest,
            "is_key_replaced": newest_key != Some(thread.sealing_key),
            "tip_count": sequences.len(),
            "tips": describe_tips(&inbox, &sequences[start..end], &text)?,
            "replies": Vec::from_iter(replies.map(describe_reply)),
            "max_reply_bytes": MAX_REPLY_TEXT_BYTES,
            "reply_quota": REPLY_QUOTA,
        })))
    };
    state.use_inbox(describe_thread).await.map(Json)
}

fn describe_reply(reply: &StoredReply) -> Value {
    json!({
        "reply_id": reply.reply_id,
        "after_sequence": reply.after_sequence,
        "written_at": reply.written_at,
        "state": reply.state.get_name(),
        "text": decode_text(reply.text.as_bytes()),
    })
}

async fn queue_reply(
    State(state): State<Arc<PageState>>,
    Path(Number(sequence)): Path<Number>,
    Json(Text { text }): Json<Text>,
) -> ApiResult<StatusCode> {
    state.use_inbox(move |inbox| inbox.queue_reply(sequence, &text)).await?;
    Ok(StatusCode::NO_CONTENT)
}

async fn delete_reply(
    State(state): State<Arc<PageState>>,
    Path(Number(reply_id)): Path<Number>,
) -> ApiResult<StatusCode> {
    state.use_inbox(move |inbox| inbox.delete_reply(reply_id)).await?;
    Ok(StatusCode::NO_CONTENT)
}
