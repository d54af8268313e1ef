//! The route through which an entry member reports to the members of other groups.

use axum::Router;
use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, Path, State};
use axum::http::StatusCode;
use axum::routing::post;
use qmix_protocol::CascadeId;
use qmix_protocol::context::encode;
use qmix_protocol::open_set::ReportRequest;
use tokio::time::timeout;

use crate::handle::RelayHandle;

const MAX_REQUEST_BYTES: usize = 512;

pub(super) fn format_path(cascade: impl std::fmt::Display) -> String {
    format!("/v1/cascades/{cascade}/report")
}

pub fn build_router() -> Router<RelayHandle> {
    Router::new()
        .route(&format_path("{cascade}"), post(answer_request))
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
