//! The lists of tips or replies that the inbox page exports or deletes, which can be too long for a URL.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use axum::extract::{DefaultBodyLimit, State};
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};

use super::serve::PageState;
use crate::web::ApiResult;

/// A deletion uses two until it is confirmed, so only concurrent tabs need more.
const MAX_SELECTION_COUNT: usize = 16;
/// The maximum size of a selection's request body: more than 20 million sequences.
const MAX_BODY_BYTES: usize = 256 << 20;

/// The latest selections by identifier. Each has ascending sequences.
#[derive(Default)]
pub struct SelectionStore(Mutex<BTreeMap<u64, Vec<u64>>>);

impl SelectionStore {
    pub fn get_sequences(&self, selection_id: u64) -> ApiResult<Vec<u64>> {
        let sequences = self.0.lock().expect("no holder panics").get(&selection_id).cloned();
        sequences.ok_or((StatusCode::GONE, format!("selection {selection_id} has expired")))
    }

    /// Returns the identifier of the new selection.
    pub fn insert_sequences(&self, mut sequences: Vec<u64>) -> u64 {
        sequences.sort();
        let mut selections = self.0.lock().expect("no holder panics");
        let selection_id = selections.last_key_value().map_or(1, |(id, _)| id + 1);
        selections.insert(selection_id, sequences);
        if selections.len() > MAX_SELECTION_COUNT {
            selections.pop_first();
        }
        selection_id
    }
}

pub fn build_router() -> Router<Arc<PageState>> {
    let route = post(store_selection).layer(DefaultBodyLimit::max(MAX_BODY_BYTES));
    Router::new().route("/api/selections", route)
}

/// Answers the identifier of the new selection.
async fn store_selection(
    State(state): State<Arc<PageState>>,
    Json(sequences): Json<Vec<u64>>,
) -> Json<u64> {
    Json(state.selections.insert_sequences(sequences))
}
