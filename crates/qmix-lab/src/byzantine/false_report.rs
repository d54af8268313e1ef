//! Falsifies or withholds an entry member's reports to the coordinators of the open set.

use std::sync::Arc;

use axum::body::to_bytes;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use qmix_protocol::context::encode;
use qmix_protocol::directory::Parameters;
use qmix_protocol::open_set::{CascadeLoad, Condition, MemberReport, Service};
use qmix_relay::RelayHandle;

use super::Controller;
use crate::scenario::FaultKind;

/// `silent` answers no request. `tamper` reports an overload and an outage, and votes to replace every
/// cascade, to open all others and to lengthen the page interval.
pub(super) async fn falsify_report(
    State((controller, relay)): State<(Arc<Controller>, RelayHandle)>,
    request: Request,
    next: Next,
) -> Response {
    let is_report = request.uri().path().ends_with("/report");
    if is_report && controller.get_plan(FaultKind::Silent).is_some() {
        return std::future::pending().await;
    }
    let response = next.run(request).await;
    if !is_report || controller.get_plan(FaultKind::Tamper).is_none() {
        return response;
    }
    let body = to_bytes(response.into_body(), usize::MAX).await.unwrap_or_default();
    let Ok(mut report) = borsh::from_slice::<MemberReport>(&body) else {
        return StatusCode::NOT_FOUND.into_response();
    };
    controller.count_action(FaultKind::Tamper);
    report.summary.service = Service::Outage;
    report.load = CascadeLoad { offered_rate: u32::MAX, admitted_rate: 0 };
    if let (Some(signed), Some(member)) = (&mut report.vote, relay.list_members().first()) {
        signed.vote.open_count = u32::MAX;
        signed.vote.page_interval_ms = Some(Parameters::MAX_PAGE_INTERVAL_MS);
        signed.vote.conditions.values_mut().for_each(|item| *item = Condition::Unavailable);
        signed.signature = member.config.signer.sign(&signed.vote);
    }
    encode(&report).into_response()
}
