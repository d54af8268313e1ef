//! The routes of the inbox page that list, change and export tips.

use std::io;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::{FromRequestParts, Path, Query, State};
use axum::http::request::Parts;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};
use futures_util::stream;
use qmix_newsroom::{
    Inbox, ListWindow, NewsroomError, SearchQuery, StoredTip, ThreadPosition, TipFilter, TipList,
    transcode_body,
};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::mpsc;

use super::format::{TipFormat, decode_text, write_tips};
use super::number::Number;
use super::serve::PageState;
use crate::web::ApiResult;

pub fn build_router() -> Router<Arc<PageState>> {
    Router::new()
        .route("/api/tips", get(list_tips))
        .route("/api/tips/{sequence}", get(get_tip).put(set_read_state))
        .route("/api/long-tips/{first_sequence}", get(get_long_tip))
        .route("/api/sequences", get(list_sequences))
        .route("/api/export/{format}", get(export_tips))
}

/// The tips that meet all conditions in a query string.
#[derive(Deserialize)]
struct Selection {
    #[serde(default)]
    text: String,
    #[serde(default)]
    is_unread_only: bool,
    /// Only tips whose thread has a reply.
    #[serde(default)]
    is_conversation_only: bool,
    /// Excludes this sequence and later ones.
    before: Option<u64>,
    sequences: Option<SequenceList>,
    /// Names a list in the `SelectionStore`, which replaces `sequences`.
    selection_id: Option<u64>,
}

/// Ascending sequences. Their text form is separated by commas.
#[derive(Deserialize)]
#[serde(try_from = "String")]
struct SequenceList(Vec<u64>);

impl TryFrom<String> for SequenceList {
    type Error = std::num::ParseIntError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let mut sequences = text.split(',').map(str::parse).collect::<Result<Vec<_>, _>>()?;
        sequences.sort();
        Ok(Self(sequences))
    }
}

impl FromRequestParts<Arc<PageState>> for Selection {
    type Rejection = (StatusCode, String);

    async fn from_request_parts(parts: &mut Parts, state: &Arc<PageState>) -> ApiResult<Self> {
        let Query(mut selection) = Query::<Self>::try_from_uri(&parts.uri)
            .map_err(|error| (error.status(), error.body_text()))?;
        if let Some(selection_id) = selection.selection_id {
            selection.sequences = Some(SequenceList(state.selections.get_sequences(selection_id)?));
        }
        Ok(selection)
    }
}

impl Selection {
    /// Returns the selected sequences, newest first.
    fn find_tips(&self, inbox: &Inbox) -> Result<Vec<u64>, NewsroomError> {
        let window = ListWindow { before: self.before, limit: usize::MAX, shown_end: None };
        Ok(TipList::from_matches(&self.find_matches(inbox)?, window).sequences)
    }

    fn get_filter(&self) -> TipFilter {
        TipFilter { text: self.text.clone(), is_unread_only: self.is_unread_only }
    }

    /// Like [`Self::find_tips`], but ignores `before`.
    fn find_matches(&self, inbox: &Inbox) -> Result<Vec<u64>, NewsroomError> {
        let mut listed = self.sequences.as_ref().map(|SequenceList(sequences)| sequences.clone());
        if self.is_conversation_only {
            let mut sequences = inbox.list_conversation_tips()?;
            if let Some(listed) = listed {
                sequences.retain(|sequence| listed.binary_search(sequence).is_ok());
            }
            listed = Some(sequences);
        }
        match listed {
            Some(sequences) => inbox.find_listed_tips(&self.get_filter(), &sequences),
            None => inbox.find_tips(&self.get_filter()),
        }
    }
}

#[derive(Deserialize)]
struct Limit {
    limit: usize,
    /// `x-unshown-count` is the number of matches from this sequence on.
    shown_end: Option<u64>,
}

async fn list_tips(
    State(state): State<Arc<PageState>>,
    selection: Selection,
    Query(Limit { limit, shown_end }): Query<Limit>,
) -> ApiResult<impl IntoResponse> {
    let search = move |inbox: Inbox| {
        let (inbox, window) =
            (inbox.get_reader(), ListWindow { before: selection.before, limit, shown_end });
        let list = match selection.sequences.is_some() || selection.is_conversation_only {
            true => TipList::from_matches(&selection.find_matches(&inbox)?, window),
            false => inbox.list_matches(&selection.get_filter(), window)?,
        };
        let counts = [
            ("x-match-count", list.match_count),
            ("x-newer-count", list.newer_count),
            ("x-unshown-count", list.unshown_count),
        ];
        Ok((counts, Json(describe_tips(&inbox, &list.sequences, &selection.text)?)))
    };
    state.use_inbox(search).await
}

async fn list_sequences(
    State(state): State<Arc<PageState>>,
    selection: Selection,
) -> ApiResult<Json<Vec<u64>>> {
    state.use_inbox(move |inbox| Ok(Json(selection.find_tips(&inbox)?))).await
}

/// Answers null for a tip that does not exist. The query's `text` only selects the highlights.
async fn get_tip(
    State(state): State<Arc<PageState>>,
    Path(Number(sequence)): Path<Number>,
    Query(Selection { text, .. }): Query<Selection>,
) -> ApiResult<Json<Option<Value>>> {
    let describe = move |inbox: Inbox| describe_tips(&inbox.get_reader(), &[sequence], &text);
    Ok(Json(state.use_inbox(describe).await?.pop()))
}

/// Like [`get_tip`], for the current form of a long tip.
async fn get_long_tip(
    State(state): State<Arc<PageState>>,
    Path(Number(first_sequence)): Path<Number>,
    Query(Selection { text, .. }): Query<Selection>,
) -> ApiResult<Json<Option<Value>>> {
    let describe = move |inbox: Inbox| loop {
        let Some(sequence) = inbox.find_long_tip(first_sequence)? else { return Ok(None) };
        let tip = describe_tips(&inbox, &[sequence], &text)?.pop();
        // The next part may have arrived between the two queries.
        if tip.is_some() || inbox.find_long_tip(first_sequence)? == Some(sequence) {
            return Ok(tip);
        }
    };
    state.use_inbox(describe).await.map(Json)
}

/// Describes those of `sequences` that exist, with the matches of `search_text`.
pub fn describe_tips(
    inbox: &Inbox,
    sequences: &[u64],
    search_text: &str,
) -> Result<Vec<Value>, NewsroomError> {
    let query = SearchQuery::parse(search_text);
    let describe =
        |tip: &StoredTip| Ok(describe_tip(tip, inbox.get_thread_position(tip.sequence)?, &query));
    inbox.read_tips(sequences)?.iter().map(describe).collect()
}

/// `highlights` has the start and the end of each match in `text`, in UTF-16 code units.
fn describe_tip(tip: &StoredTip, position: ThreadPosition, query: &SearchQuery) -> Value {
    let (body, mut byte_offset, mut text_offset) = (transcode_body(&tip.body), 0, 0);
    let mut convert_offset = |offset| {
        text_offset += decode_text(&body[byte_offset..offset]).encode_utf16().count();
        byte_offset = offset;
        text_offset
    };
    let ranges = query.find_ranges(&body).into_iter();
    json!({
        "sequence": tip.sequence,
        "first_sequence": tip.first_sequence,
        "tip_id": tip.tip_id,
        "received_at": tip.received_at,
        "is_read": tip.is_read,
        "is_damaged": tip.is_damaged,
        "missing_part_count": tip.missing_part_count,
        "is_follow_up": position.is_follow_up,
        "is_answered": position.is_answered,
        "has_pending_reply": position.has_pending_reply,
        "byte_count": tip.body.len(),
        "text": decode_text(&body),
        "highlights": Vec::from_iter(ranges.map(|item| [item.start, item.end].map(&mut convert_offset))),
    })
}

#[derive(Deserialize)]
struct ReadState {
    is_read: bool,
}

async fn set_read_state(
    State(state): State<Arc<PageState>>,
    Path(Number(sequence)): Path<Number>,
    Json(ReadState { is_read }): Json<ReadState>,
) -> ApiResult<StatusCode> {
    if !state.use_inbox(move |inbox| inbox.set_read_state(sequence, is_read)).await? {
        return Err((StatusCode::NOT_FOUND, format!("tip {sequence} does not exist")));
    }
    Ok(StatusCode::NO_CONTENT)
}

/// Passes what is written on to a response body.
struct BodyWriter(mpsc::Sender<io::Result<Vec<u8>>>);

impl io::Write for BodyWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.blocking_send(Ok(bytes.into())).map_err(|_| io::ErrorKind::BrokenPipe)?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

async fn export_tips(
    State(state): State<Arc<PageState>>,
    Path(format): Path<TipFormat>,
    selection: Selection,
) -> ApiResult<impl IntoResponse> {
    let sequences = state.use_inbox(move |inbox| selection.find_tips(&inbox)).await?;
    let (sender, mut receiver) = mpsc::channel(4);
    tokio::task::spawn_blocking(move || {
        match write_tips(&state.mailbox.inbox, sequences, format, BodyWriter(sender.clone()), || ())
        {
            Ok(damage) => {
                drop(state.export_warning.send_replace(damage.map(|error| error.to_string())))
            }
            // An error aborts the download, which would otherwise look complete.
            Err(error) => drop(sender.blocking_send(Err(io::Error::other(error)))),
        }
    });
    let (content_type, disposition) = match format {
        TipFormat::Csv => ("text/csv; charset=utf-8", "attachment; filename=tips.csv"),
        TipFormat::Json | TipFormat::CompactJson => {
            ("application/jsonl", "attachment; filename=tips.jsonl")
        }
        TipFormat::Text => ("text/plain; charset=utf-8", "attachment; filename=tips.txt"),
    };
    let headers =
        [(header::CONTENT_TYPE, content_type), (header::CONTENT_DISPOSITION, disposition)];
    Ok((headers, Body::from_stream(stream::poll_fn(move |context| receiver.poll_recv(context)))))
}
