//! The HTTPS routes of a bucket store. See `docs/mailbox-protocol.md`.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::extract::{ConnectInfo, DefaultBodyLimit, Path, State};
use axum::http::{StatusCode, Version};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::{Extension, Router};
use borsh::BorshDeserialize;
use futures_util::StreamExt;
use qmix_protocol::CascadeId;
use qmix_protocol::certificate::BatchCertificate;
use qmix_protocol::context::encode;
use qmix_protocol::mailbox::{Acknowledgement, CertificateQuery, MAX_WAIT_MS};

use super::BucketStore;
use super::floor_history::compute_hour;
use super::read::ReadSlot;
use super::replies::UNKNOWN_HEAD_STATUS;

/// Admits a query for a table of six million replies that are spread over all its sections.
const MAX_REQUEST_BYTES: usize = 160 << 10;

pub(super) type RouteError = (StatusCode, String);

/// Returns the relay's store for a cascade.
type StoreFinder = dyn Fn(CascadeId) -> Option<Arc<BucketStore>> + Send + Sync;

pub fn build_router(find_store: Arc<StoreFinder>) -> Router {
    Router::new()
        .route("/v1/cascades/{cascade}/buckets/{operation}", post(route_request))
        .layer(DefaultBodyLimit::max(MAX_REQUEST_BYTES))
        .with_state(find_store)
}

async fn route_request(
    State(find_store): State<Arc<StoreFinder>>,
    Path((cascade, operation)): Path<(CascadeId, String)>,
    client: Option<Extension<ConnectInfo<SocketAddr>>>,
    http_version: Version,
    body: Bytes,
) -> Result<Response, RouteError> {
    let store = find_store(cascade).ok_or_else(|| {
        (StatusCode::NOT_FOUND, format!("this relay is not an exit member of cascade {cascade}"))
    })?;
    if operation == "feed" {
        let frames = store.open_feed(decode_request(&body)?);
        return Ok(Body::from_stream(frames.map(Ok::<_, Infallible>)).into_response());
    }
    // Release 0.1 acknowledges the entries of seal version 2 that it skips. Later releases use HTTP/2.
    if operation == "acknowledge" && http_version < Version::HTTP_2 {
        let acknowledgements: Vec<Acknowledgement> = decode_request(&body)?;
        if store.lock_acknowledgements().includes_v1_key(&acknowledgements) {
            let message =
                "upgrade your program: a key with seal_version 1 must acknowledge over HTTP/2";
            return Err((StatusCode::BAD_REQUEST, message.into()));
        }
    }
    let _query_slot = match client.filter(|_| matches!(&*operation, "reply-query" | "reply-lookup"))
    {
        Some(Extension(ConnectInfo(address))) => {
            Some(store.replies.query_pool.acquire_slot(address.ip())?)
        }
        None => None,
    };
    let _client_slot = match client.filter(|_| operation == "reply-files") {
        Some(Extension(ConnectInfo(address))) => {
            Some(store.replies.acquire_client_slot(address.ip(), decode_request(&body)?).await)
        }
        None => None,
    };
    let (reply, slot) = store.handle_request(&operation, &body).await?;
    Ok((Extension(slot), reply).into_response())
}

impl BucketStore {
    pub(super) async fn handle_request(
        self: &Arc<Self>,
        operation: &str,
        body: &[u8],
    ) -> Result<(Vec<u8>, ReadSlot), RouteError> {
        let result = match operation {
            "read" => {
                let reply = self.read_pages(decode_request(body)?).await;
                let (reply, slot) =
                    reply.map_err(|error| self.hide_error("reading pages", error))?;
                self.record_outcome("reading pages", Ok(()));
                return Ok((encode(&reply), slot));
            }
            "certificate" => Ok(encode(&self.wait_for_certificate(decode_request(body)?).await)),
            "acknowledge" => {
                let acknowledgements: Vec<Acknowledgement> = decode_request(body)?;
                let accept =
                    move |store: &Self| Ok(store.accept_acknowledgements(&acknowledgements));
                match self.run_in_pool(&self.acknowledgement_threads, accept).await {
                    Ok(true) => Ok(Vec::new()),
                    _ => Err((StatusCode::BAD_REQUEST, "a signature is invalid".into())),
                }
            }
            "acknowledged" => {
                Ok(encode(&self.lock_acknowledgements().get_latest(&decode_request(body)?)))
            }
            "before" => {
                let version = decode_request(body)?;
                let find = move |store: &Self| store.find_certificate_before(version);
                let reply = self.run_in_pool(&self.read_threads, find).await;
                Ok(encode(&reply.map_err(|error| self.hide_error("reading pages", error))?))
            }
            "sync" => Ok(encode(&self.answer_sync(&decode_request(body)?))),
            "past-floors" => {
                let age = Duration::from_secs(decode_request(body)?);
                Ok(encode(&self.floor_history.find_expiry_vote(age)))
            }
            "hour" => Ok(encode(&compute_hour(Duration::ZERO))),
            "is-complete" => Ok(encode(&self.get_status().missing_data.is_none())),
            "last-certificates" => {
                let first_version = decode_request(body)?;
                let list = move |store: &Self| store.list_last_certificates(first_version);
                let reply = self.run_in_pool(&self.read_threads, list).await;
                Ok(encode(&reply.map_err(|error| self.hide_error("reading pages", error))?))
            }
            "reply-status" | "reply-table" if self.is_reply_head_unknown() => {
                Err((UNKNOWN_HEAD_STATUS, "this relay has not copied the reply files yet".into()))
            }
            "reply-status" => (self.get_reply_status().map(|status| encode(&status)))
                .ok_or((StatusCode::NOT_FOUND, "this relay serves no replies yet".into())),
            "reply-expiry" => Ok(encode(&self.replies.get_expiry_claim())),
            "reply-table" => (self.get_table_status().map(|status| encode(&status)))
                .ok_or((StatusCode::NOT_FOUND, "this relay serves no replies yet".into())),
            "reply-query" => self.replies.answer_query(decode_request(body)?).await,
            "reply-lookup" => self.replies.answer_lookup(decode_request(body)?).await,
            "reply-files" => match self.replies.serve_client(decode_request(body)?).await {
                Some(files) => Ok(encode(&files)),
                None => Err((
                    StatusCode::PAYLOAD_TOO_LARGE,
                    "there are too many replies to download".into(),
                )),
            },
            "reply-refill" => match self.serve_refill(decode_request(body)?).await {
                Some(files) => Ok(encode(&files)),
                None => Err((StatusCode::BAD_REQUEST, "the signature is invalid".into())),
            },
            _ => Err((StatusCode::NOT_FOUND, format!("{operation:?} is not an operation"))),
        };
        result.map(|reply| (reply, None))
    }

    /// Gives the cause to the operator instead of the client.
    fn hide_error(&self, task: &'static str, error: anyhow::Error) -> RouteError {
        self.record_outcome(task, Err(error));
        (StatusCode::INTERNAL_SERVER_ERROR, format!("{task} failed"))
    }

    async fn wait_for_certificate(&self, query: CertificateQuery) -> Option<Arc<BatchCertificate>> {
        let mut latest = self.latest_certificate.subscribe();
        let arrival = latest.wait_for(|latest| {
            latest.as_ref().is_some_and(|latest| latest.statement.position.number > query.after)
        });
        let wait = Duration::from_millis(query.wait_ms.min(MAX_WAIT_MS).into());
        drop(tokio::time::timeout(wait, arrival).await);
        latest.borrow().clone()
    }
}

fn decode_request<T: BorshDeserialize>(body: &[u8]) -> Result<T, RouteError> {
    borsh::from_slice(body)
        .map_err(|error| (StatusCode::BAD_REQUEST, format!("the body does not decode: {error}")))
}
