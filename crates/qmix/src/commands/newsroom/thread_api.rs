//! The routes of the inbox page for threads and replies. A path names a thread by one of its tips.

use std::sync::Arc;

use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::routing::{delete, get};
use axum::{Json, Router};
use qmix_crypto::{Digest, MAX_REPLY_TEXT_BYTES};
use qmix_newsroom::{Inbox, ReplyRefusal, StoredReply, normalize_reply_text};
use qmix_protocol::replies::MAX_THREAD_REPLY_COUNT;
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
        .route("/api/thread-tips/{thread_id}", get(find_thread_tip))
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
            "thread_id": thread.thread_id,
            "digest": thread.digest,
            "sequence": sequence,
            "last_reply_id": thread.replies.last().map_or(0, |reply| reply.reply_id),
            "is_key_replaced": newest_key != Some(thread.sealing_key),
            "tip_count": sequences.len(),
            "tips": describe_tips(&inbox, &sequences[start..end], &text)?,
            "replies": Vec::from_iter(replies.map(describe_reply)),
            "max_reply_bytes": MAX_REPLY_TEXT_BYTES,
            "max_readable_reply_count": MAX_THREAD_REPLY_COUNT,
        })))
    };
    state.use_inbox(describe_thread).await.map(Json)
}

#[derive(Deserialize)]
struct DigestQuery {
    digest: Digest,
}

/// Answers the sequence of a tip of the thread, or null. In another inbox, `thread_id` may name a
/// thread with another `digest`.
async fn find_thread_tip(
    State(state): State<Arc<PageState>>,
    Path(Number(thread_id)): Path<Number>,
    Query(DigestQuery { digest }): Query<DigestQuery>,
) -> ApiResult<Json<Option<u64>>> {
    let find_tip = move |inbox: Inbox| {
        let Some(sequence) = inbox.find_thread_tip(thread_id)? else { return Ok(None) };
        // If that tip has just got another part, the thread still exists.
        let thread = inbox.read_thread(sequence)?;
        Ok(thread.is_none_or(|thread| thread.digest == digest).then_some(sequence))
    };
    state.use_inbox(find_tip).await.map(Json)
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

#[derive(Deserialize)]
struct Draft {
    text: String,
    /// That of the thread for which `text` was written.
    digest: Option<Digest>,
    /// The thread's `last_reply_id` at the first attempt. An equal, later reply is from such an attempt.
    last_reply_id: Option<u64>,
}

async fn queue_reply(
    State(state): State<Arc<PageState>>,
    Path(Number(sequence)): Path<Number>,
    Json(Draft { text, digest, last_reply_id }): Json<Draft>,
) -> ApiResult<StatusCode> {
    let queue_once = move |inbox: Inbox| {
        if let Some(thread) = inbox.read_thread(sequence)? {
            if digest.is_some_and(|digest| digest != thread.digest) {
                return Err(ReplyRefusal::UnknownTip(sequence).into());
            }
            let is_repeat = |reply: &StoredReply| {
                last_reply_id.is_some_and(|id| reply.reply_id > id)
                    && reply.text == normalize_reply_text(&text)
            };
            if thread.replies.iter().any(is_repeat) {
                return Ok(());
            }
        }
        inbox.queue_reply(sequence, &text).map(drop)
    };
    state.use_inbox(queue_once).await?;
    Ok(StatusCode::NO_CONTENT)
}

async fn delete_reply(
    State(state): State<Arc<PageState>>,
    Path(Number(reply_id)): Path<Number>,
) -> ApiResult<StatusCode> {
    state.use_inbox(move |inbox| inbox.delete_reply(reply_id)).await?;
    Ok(StatusCode::NO_CONTENT)
}
