//! The HTTPS routes through which sources reach an entry member. See `docs/protocol.md`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, Path, Query, State};
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Extension, Router};
use futures_util::future::join_all;
use qmix_client::connection::{HealthList, HealthQuery};
use qmix_client::stamp::CHALLENGE_PATH;
use qmix_crypto::packet::PacketSize;
use qmix_protocol::api::{
    Health, InclusionResponse, MemberStatus, Refusal, RefusalReason, Request, Response,
    SubmitResponse,
};
use qmix_protocol::context::encode;
use qmix_protocol::packet_format::POSTED_FORMAT_VERSION;
use qmix_protocol::signed_status::StatusProof;
use qmix_protocol::{CascadeId, Epoch, GroupIndex};
use serde::Deserialize;
use tokio::time::timeout;

use super::challenge::ChallengeSlot;
use super::stamp_load::StampLoad;
use crate::handle::{MemberHandle, RelayHandle};
use crate::input_queue::RETRY_AFTER_MS;
use crate::net::listener::EvictionLock;

/// The server has charged a body to its memory budget before a route sees it.
const MAX_REQUEST_BYTES: usize = PacketSize::MAX_BYTES;
const ENTRY_GROUP: GroupIndex = GroupIndex(0);
const NO_QUORUM: Refusal = Refusal {
    reason: RefusalReason::NoQuorum { group: ENTRY_GROUP },
    retry_after_ms: RETRY_AFTER_MS,
};
const OVERLOADED: Refusal = Refusal { reason: RefusalReason::Overloaded, ..NO_QUORUM };
/// A member ends a status round sooner, unless its thread or its disk is blocked.
const STATUS_TIMEOUT: Duration = Duration::from_millis(1200);

/// A Borsh-encoded body, or a status with a message.
type RouteResult = Result<Vec<u8>, (StatusCode, String)>;

#[derive(Deserialize)]
struct HealthParameters {
    /// The format of the packets that the client builds.
    packet_format: Option<u32>,
}

#[derive(Deserialize)]
struct SubmitParameters {
    /// The nonce for the connection's challenge.
    stamp: Option<u64>,
}

pub fn build_router() -> Router<RelayHandle> {
    Router::new()
        .route("/v1/cascades/{cascade}/health", get(get_health))
        .route("/v1/cascades/{cascade}/stamped-health", get(get_stamped_health))
        .route(CHALLENGE_PATH, get(issue_challenge))
        .route("/v1/cascades/{cascade}/epoch", get(get_epoch))
        .route("/v1/cascades/{cascade}/timestamp", get(get_timestamp))
        .route("/v1/cascades/{cascade}/epochs/{epoch}/keys", get(get_epoch_keys))
        .route("/v1/cascades/{cascade}/epochs/{epoch}/packets", post(submit_packet))
        .route("/v1/cascades/{cascade}/inclusion", post(query_inclusion))
        .layer(Extension(StampLoad::new(Instant::now())))
        .layer(DefaultBodyLimit::max(MAX_REQUEST_BYTES))
}

/// Returns the health of every cascade whose entry group has this relay, or `None` if each answer
/// would be `Overloaded`. With a nonce in `query`, that takes a round trip within each group.
pub async fn list_health(relay: RelayHandle, query: HealthQuery) -> Option<HealthList> {
    let mut members = relay.list_members();
    members.retain(|member| is_entry_member(member));
    let (overloaded_members, members): (Vec<_>, Vec<_>) =
        members.into_iter().partition(|member| member.get_status().is_overloaded(query.priority));
    overloaded_members.iter().for_each(|member| member.inputs.record_refused_status_check());
    if members.is_empty() && !overloaded_members.is_empty() {
        return None;
    }
    let requests = members.iter().map(|member| request_status_proof(&relay, member, query));
    let mut list = HealthList::default();
    for member in &overloaded_members {
        list.answers.insert(member.config.signer.committee.cascade, Health::Refusing(OVERLOADED));
    }
    for (member, proof) in members.iter().zip(join_all(requests).await) {
        let committee = &member.config.signer.committee;
        let epoch =
            proof.as_ref().and_then(|item| item.find_accepted_epoch(committee.fault_count()));
        list.answers.insert(committee.cascade, build_health(&relay, member, false, epoch));
        list.proofs.extend(proof.map(|proof| (committee.cascade, proof)));
    }
    Some(list)
}

/// After another refusal than `Inactive`, the source needs another gateway, and so asks one itself.
async fn request_status_proof(
    relay: &RelayHandle,
    member: &MemberHandle,
    query: HealthQuery,
) -> Option<StatusProof> {
    let request = Request::Status(query.nonce?);
    if get_admission(relay, member, &member.get_status(), false)
        .is_err_and(|refusal| refusal.reason != RefusalReason::Inactive)
    {
        return None;
    }
    match timeout(STATUS_TIMEOUT, member.send_request(request)).await {
        Ok(Response::Status(proof)) => proof,
        _ => None,
    }
}

fn is_entry_member(member: &MemberHandle) -> bool {
    member.config.signer.committee.group == ENTRY_GROUP
}

async fn get_health(
    State(relay): State<RelayHandle>,
    Path(cascade): Path<CascadeId>,
    Query(HealthParameters { packet_format }): Query<HealthParameters>,
) -> RouteResult {
    let member = find_entry_member(&relay, cascade)?;
    encode_health(&build_health(&relay, &member, false, None), packet_format)
}

async fn get_stamped_health(
    State(relay): State<RelayHandle>,
    Path(cascade): Path<CascadeId>,
    Query(HealthParameters { packet_format }): Query<HealthParameters>,
    Extension(stamp_load): Extension<StampLoad>,
) -> RouteResult {
    let member = find_entry_member(&relay, cascade)?;
    let is_stamped = !stamp_load.is_excessive(Instant::now());
    encode_health(&build_health(&relay, &member, is_stamped, None), packet_format)
}

/// A client with another `packet_format` cannot decode the keys, so it gets a message to display.
fn encode_health(health: &Health, packet_format: Option<u32>) -> RouteResult {
    if matches!(health, Health::Accepting { .. }) && packet_format != Some(POSTED_FORMAT_VERSION) {
        let message = format!(
            "upgrade your program to qmix {}: this cascade requires \
             packet_format={POSTED_FORMAT_VERSION}",
            env!("CARGO_PKG_VERSION")
        );
        return Err((StatusCode::BAD_REQUEST, message));
    }
    Ok(encode(health))
}

async fn issue_challenge(Extension(challenge_slot): Extension<ChallengeSlot>) -> Vec<u8> {
    encode(&challenge_slot.issue_challenge())
}

fn get_admission(
    relay: &RelayHandle,
    member: &MemberHandle,
    status: &MemberStatus,
    is_stamped: bool,
) -> Result<Epoch, Refusal> {
    let epoch = status.get_admission(&relay.get_directory(), is_stamped)?;
    if member.has_too_few_links() { Err(NO_QUORUM) } else { Ok(epoch) }
}

/// `signed_epoch` is the one that f+1 members offer. While an epoch closes, it may not be the member's own.
fn build_health(
    relay: &RelayHandle,
    member: &MemberHandle,
    is_stamped: bool,
    signed_epoch: Option<Epoch>,
) -> Health {
    let status = member.get_status();
    let epoch = match get_admission(relay, member, &status, is_stamped) {
        Ok(epoch) => {
            signed_epoch.filter(|item| status.epoch_keys.contains_key(item)).unwrap_or(epoch)
        }
        Err(refusal) => return Health::Refusing(refusal),
    };
    Health::Accepting {
        epoch,
        keys: status.epoch_keys[&epoch].clone(),
        opening_proof: status.opening_proof.clone(),
        timestamps: member.select_timestamps(epoch),
        directory_version: relay.get_directory().version,
    }
}

async fn get_timestamp(
    State(relay): State<RelayHandle>,
    Path(cascade): Path<CascadeId>,
) -> RouteResult {
    encode_if_ready(find_entry_member(&relay, cascade)?.get_own_timestamp())
}

async fn get_epoch(
    State(relay): State<RelayHandle>,
    Path(cascade): Path<CascadeId>,
) -> RouteResult {
    encode_if_ready(find_entry_member(&relay, cascade)?.get_voting_epoch())
}

fn encode_if_ready(value: Option<impl borsh::BorshSerialize>) -> RouteResult {
    let build_error = || (StatusCode::SERVICE_UNAVAILABLE, RefusalReason::NotReady.to_string());
    value.as_ref().map(encode).ok_or_else(build_error)
}

async fn get_epoch_keys(
    State(relay): State<RelayHandle>,
    Path((cascade, epoch)): Path<(CascadeId, Epoch)>,
) -> RouteResult {
    let status = find_entry_member(&relay, cascade)?.get_status();
    let keys = status.epoch_keys.get(&epoch);
    keys.map(encode).ok_or_else(|| (StatusCode::NOT_FOUND, format!("epoch {epoch} is not open")))
}

async fn submit_packet(
    State(relay): State<RelayHandle>,
    Path((cascade, epoch)): Path<(CascadeId, Epoch)>,
    Query(SubmitParameters { stamp }): Query<SubmitParameters>,
    Extension(challenge_slot): Extension<ChallengeSlot>,
    Extension(eviction_lock): Extension<EvictionLock>,
    Extension(stamp_load): Extension<StampLoad>,
    packet: Bytes,
) -> RouteResult {
    let member = find_entry_member(&relay, cascade)?;
    let gateway_key = relay.services.tls.signing_key;
    let stamp_level =
        stamp.map_or(Some(0), |nonce| challenge_slot.redeem_stamp(gateway_key, nonce));
    let stamp_level = stamp_level.ok_or_else(|| {
        (
            StatusCode::BAD_REQUEST,
            format!("each stamp needs a GET {CHALLENGE_PATH} on its connection"),
        )
    })?;
    // Only admitted packets wait, so admission control bounds the number of guards.
    let _guard = eviction_lock.acquire_guard();
    let committee = &member.config.signer.committee;
    let response = match Request::verify_submission(committee, epoch, packet, stamp_level) {
        Ok(request) => member.send_request(request).await,
        Err(refusal) => Response::Submit(SubmitResponse::Refused(refusal)),
    };
    if let Response::Submit(SubmitResponse::Refused(refusal)) = &response
        && refusal.reason == RefusalReason::Overloaded
    {
        stamp_load.record_refusal(Instant::now(), stamp_level, get_lane_rate(&relay, &member));
    }
    Ok(encode_response(&response))
}

/// Returns the packets per second that the member's lane takes at most.
fn get_lane_rate(relay: &RelayHandle, member: &MemberHandle) -> u32 {
    member.config.compute_lane_rate(&relay.get_directory()) as u32
}

async fn query_inclusion(
    State(relay): State<RelayHandle>,
    Path(cascade): Path<CascadeId>,
    body: Bytes,
) -> RouteResult {
    let query = borsh::from_slice(&body).map_err(|_| {
        let message = format!("the inclusion query has {} bytes; expected 40", body.len());
        (StatusCode::BAD_REQUEST, message)
    })?;
    let error = match find_entry_member(&relay, cascade) {
        Ok(member) => {
            return Ok(encode_response(&member.send_request(Request::QueryInclusion(query)).await));
        }
        Err(error) => error,
    };
    let directory = relay.services.disk.get_cascade_directory(cascade);
    let response = relay.services.removed_entries.answer_query(directory, cascade, query).await;
    // A member that has failed to start may hold epochs that have no archive yet.
    let is_listed = relay.get_directory().get_cascade(cascade).is_some();
    let response = response.map(|item| if is_listed { InclusionResponse::Pending } else { item });
    response.map(|response| encode(&response)).ok_or(error)
}

fn encode_response(response: &Response) -> Vec<u8> {
    match response {
        Response::Submit(response) => encode(response),
        Response::Inclusion(response) => encode(response),
        Response::Status(proof) => encode(proof),
    }
}

fn find_entry_member(
    relay: &RelayHandle,
    cascade: CascadeId,
) -> Result<Arc<MemberHandle>, (StatusCode, String)> {
    let member = relay.get_member(cascade);
    member.filter(|member| is_entry_member(member)).ok_or_else(|| {
        (StatusCode::NOT_FOUND, format!("this relay is not an entry member of cascade {cascade}"))
    })
}
