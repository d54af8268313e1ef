//! The routes through which an entry member reports to the members of other groups, and an exit member
//! serves the open set to newsrooms.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, Path, State};
use axum::http::StatusCode;
use axum::routing::post;
use qmix_protocol::CascadeId;
use qmix_protocol::context::encode;
use qmix_protocol::mailbox::{MAX_WAIT_MS, OpenSetQuery};
use qmix_protocol::open_set::{CertifiedOpenSet, ReportRequest};
use tokio::time::timeout;

use crate::handle::RelayHandle;

const MAX_REQUEST_BYTES: usize = 512;

pub(super) fn format_path(cascade: impl std::fmt::Display) -> String {
    format!("/v1/cascades/{cascade}/report")
}

pub fn build_router() -> Router<RelayHandle> {
    Router::new()
        .route(&format_path("{cascade}"), post(answer_request))
        .route("/v1/cascades/{cascade}/buckets/open-set", post(serve_open_set))
        .layer(DefaultBodyLimit::max(MAX_REQUEST_BYTES))
}

/// Anyone may ask, so an answer only copies a snapshot: it needs no signature and no lock of the member.
async fn answer_request(
    State(relay): State<RelayHandle>,
    Path(cascade): Path<CascadeId>,
    body: Bytes,
) -> Result<Vec<u8>, (StatusCode, String)> {
    let request: ReportRequest = borsh::from_slice(&body)
        .map_err(|error| (StatusCode::BAD_REQUEST, format!("invalid report request: {error}")))?;
    let build_error = || {
        let message = format!("this relay tracks no open set for cascade {cascade}");
        (StatusCode::NOT_FOUND, message)
    };
    let mut sources = relay.get_member(cascade).ok_or_else(build_error)?.report_source.subscribe();
    let update =
        sources.wait_for(|source| source.as_ref().is_none_or(|source| source.has_update(&request)));
    timeout(request.get_hold_time(), update).await.ok();
    let report = sources.borrow().as_ref().map(|source| source.build_report(&request));
    report.as_ref().map(encode).ok_or_else(build_error)
}

async fn serve_open_set(
    State(relay): State<RelayHandle>,
    Path(cascade): Path<CascadeId>,
    body: Bytes,
) -> Result<Vec<u8>, (StatusCode, String)> {
    let query: OpenSetQuery = borsh::from_slice(&body)
        .map_err(|error| (StatusCode::BAD_REQUEST, format!("the body does not decode: {error}")))?;
    let mut sets =
        (relay.get_member(cascade).map(|member| member.watch_open_set())).ok_or_else(|| {
            (StatusCode::NOT_FOUND, format!("this relay is no member of cascade {cascade}"))
        })?;
    let is_newer = |set: &Arc<CertifiedOpenSet>| {
        set.get_rank() > query.rank && set.get_certificate().is_some()
    };
    let wait = Duration::from_millis(query.wait_ms.min(MAX_WAIT_MS).into());
    drop(timeout(wait, sets.wait_for(|set| set.as_ref().is_some_and(is_newer))).await);
    let set = sets.borrow().clone().filter(is_newer);
    Ok(encode(&set.as_ref().and_then(|set| set.get_certificate())))
}
