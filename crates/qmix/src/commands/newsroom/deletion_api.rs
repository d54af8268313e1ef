//! The routes of the inbox page that delete tips.
//!
//! A deletion names each tip, never a search, and each reply that it may erase. The text of a
//! sequence never changes. So whatever arrives or is written after the user has seen the effects stays.

use std::sync::Arc;

use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::routing::{delete, get};
use axum::{Json, Router};
use qmix_newsroom::{Inbox, TipFilter};
use serde::Deserialize;
use serde_json::{Value, json};

use super::number::Number;
use super::serve::PageState;
use crate::web::ApiResult;

pub fn build_router() -> Router<Arc<PageState>> {
    Router::new()
        .route("/api/deletion-effects", get(get_effects))
        .route("/api/tips", delete(delete_selected_tips))
        .route("/api/tips/{sequence}", delete(delete_tip))
}

#[derive(Deserialize)]
struct SelectionQuery {
    selection_id: u64,
}

#[derive(Deserialize)]
struct Confirmation {
    /// From [`get_effects`]. Without it, a deletion erases no reply.
    reply_selection_id: Option<u64>,
}

/// Describes what a deletion of the selected tips would destroy.
async fn get_effects(
    State(state): State<Arc<PageState>>,
    Query(SelectionQuery { selection_id }): Query<SelectionQuery>,
) -> ApiResult<Json<Value>> {
    let sequences = state.selections.get_sequences(selection_id)?;
    let read_effects = move |inbox: Inbox| {
        let replies = inbox.list_dependent_replies(&sequences)?;
        let filter = TipFilter { is_unread_only: true, ..Default::default() };
        let mut unread_sequences = inbox.find_listed_tips(&filter, &sequences)?;
        unread_sequences.reverse();
        Ok((unread_sequences, replies))
    };
    let (unread_sequences, replies) = state.use_inbox(read_effects).await?;
    let reply_ids = replies.iter().map(|reply| reply.reply_id).collect();
    Ok(Json(json!({
        "unread_sequences": unread_sequences,
        "reply_count": replies.len(),
        "pending_reply_count": replies.iter().filter(|reply| reply.state.is_pending()).count(),
        "reply_selection_id": state.selections.insert_sequences(reply_ids),
    })))
}

async fn delete_tip(
    State(state): State<Arc<PageState>>,
    Path(Number(sequence)): Path<Number>,
    Query(confirmation): Query<Confirmation>,
) -> ApiResult<impl IntoResponse> {
    delete_tips(state, vec![sequence], confirmation).await
}

async fn delete_selected_tips(
    State(state): State<Arc<PageState>>,
    Query(SelectionQuery { selection_id }): Query<SelectionQuery>,
    Query(confirmation): Query<Confirmation>,
) -> ApiResult<impl IntoResponse> {
    let sequences = state.selections.get_sequences(selection_id)?;
    delete_tips(state, sequences, confirmation).await
}

async fn delete_tips(
    state: Arc<PageState>,
    sequences: Vec<u64>,
    Confirmation { reply_selection_id }: Confirmation,
) -> ApiResult<impl IntoResponse> {
    let reply_ids = reply_selection_id.map(|id| state.selections.get_sequences(id));
    let reply_ids = reply_ids.transpose()?.unwrap_or_default();
    let delete = move |inbox: Inbox| inbox.delete_confirmed_tips(&sequences, &reply_ids);
    Ok((StatusCode::NO_CONTENT, [("x-deleted-count", state.use_inbox(delete).await?)], ()))
}
