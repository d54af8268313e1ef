//! The HTTPS server. It never logs or stores a client's address.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::ConnectInfo;
use axum::http::header::CONTENT_LENGTH;
use axum::http::{HeaderMap, Request, StatusCode, Version};
use axum::response::{IntoResponse, Response};
use axum::{BoxError, Router};
use bytes::Bytes;
use futures_util::{TryStreamExt, stream};
use http_body_util::{BodyExt, LengthLimitError, Limited};
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use qmix_client::coalescing::delay_acknowledgements;
use qmix_client::directory::RELAY_FILE_PATH;
use qmix_protocol::directory::MAX_DIRECTORY_BYTES;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tower::ServiceExt;

use crate::https::challenge::ChallengeSlot;
use crate::https::handshake::PublicAcceptor;
use crate::https::response_budget::{Charge, ResponseBudget, attach_guard};
use crate::https::spool::{BLOCK_BYTES, MIN_SPOOLED_BYTES, ResponseSpool};
use crate::metrics::Metrics;
use crate::net::listener::{EvictionLock, accept_connections};
use crate::uplink::Uplink;

/// The limits of the HTTPS server.
#[derive(Clone, Copy, Debug)]
pub struct ServerLimits {
    pub max_connection_count: usize,
    /// The limit for every request but the upload of a directory.
    pub max_body_bytes: usize,
    /// The total size of the large responses that wait for their clients, and of large requests.
    /// Open HTTP/2 streams may take half as much again.
    pub max_unsent_bytes: usize,
    /// Large responses beyond this total size wait in the [`ResponseSpool`]'s file.
    pub max_unsent_memory_bytes: usize,
    /// The time for the handshake, for the next request's header, and for a request's body.
    pub read_timeout: Duration,
    /// The time for a route to produce its response.
    pub handler_timeout: Duration,
    /// The time for which a client may leave a response unread.
    pub write_timeout: Duration,
}

impl ServerLimits {
    /// Returns the production limits for a process that may open `max_file_count` files.
    pub fn new(max_file_count: u64) -> Self {
        Self {
            // The remainder is for peer connections and files.
            max_connection_count: (max_file_count - (max_file_count / 2).min(4096)).min(30_000)
                as usize,
            max_body_bytes: 64 << 10,
            max_unsent_bytes: 1 << 30,
            max_unsent_memory_bytes: 64 << 20,
            read_timeout: Duration::from_secs(20),
            handler_timeout: Duration::from_secs(120),
            write_timeout: Duration::from_secs(30),
        }
    }

    /// Lowers the limits so that clients take at most 7/16 of `memory_bytes`: a quarter for their
    /// connections, an eighth for bodies, and a sixteenth for HTTP/2 streams.
    pub fn fit_to_memory(self, memory_bytes: u64) -> Self {
        let memory_bytes = memory_bytes.max(MIN_MEMORY_BYTES) as usize;
        Self {
            max_connection_count: (self.max_connection_count)
                .min(memory_bytes / 4 / MAX_CONNECTION_BYTES),
            max_unsent_bytes: self.max_unsent_bytes.min(memory_bytes / 8),
            ..self
        }
    }
}

/// The least memory in the sizing table. Lower limits would not serve 4,000 newsrooms.
const MIN_MEMORY_BYTES: u64 = 4_000_000_000;
/// The buffers of TLS and HTTP, and one request and one response below [`MIN_CHARGED_BYTES`].
const MAX_CONNECTION_BYTES: usize = 128 << 10;
/// The total size of the directory files that are being uploaded or wait for their verification.
const MAX_UPLOAD_BYTES: usize = 4 * MAX_DIRECTORY_BYTES;
/// The smallest limit on a request's header that hyper allows.
const MAX_HEADER_BYTES: usize = 8192;
/// The cap on connections bounds the memory of shorter bodies. An HTTP/2 stream counts as this much.
const MIN_CHARGED_BYTES: u64 = 16 << 10;
/// The same for requests, whose buffer can have twice their length. A standard packet is shorter.
const MIN_CHARGED_REQUEST_BYTES: usize = 4 << 10;
/// Enough for the long polls of all newsrooms in one process.
const MAX_STREAM_COUNT: u32 = 16_384;
/// The streams that a client may reset before the server has started on them. A bucket reader cancels
/// up to 160 requests at once, and a stalled link delivers several such rounds together.
const MAX_EARLY_RESET_COUNT: usize = 1024;

/// Separate, so that unread responses never close a connection that only has a long poll.
#[derive(Clone)]
struct Budgets {
    bodies: Arc<ResponseBudget>,
    streams: Arc<ResponseBudget>,
    uploads: Arc<ResponseBudget>,
}

pub struct Server {
    pub acceptor: PublicAcceptor,
    pub router: Router,
    pub limits: ServerLimits,
    pub metrics: Arc<Metrics>,
    pub uplink: Arc<Uplink>,
    pub spool: Arc<ResponseSpool>,
}

impl Server {
    pub async fn serve_clients(self, listener: TcpListener) {
        self.serve_with_quotas(listener, |_| 0).await;
    }

    /// `get_quota` returns how many connections of an address are the last to close at the cap.
    pub async fn serve_with_quotas(
        self,
        listener: TcpListener,
        get_quota: impl Fn(IpAddr) -> usize,
    ) {
        // Accepted sockets inherit the option.
        #[cfg(target_os = "linux")]
        if let Err(error) =
            socket2::SockRef::from(&listener).set_tcp_user_timeout(Some(self.limits.write_timeout))
        {
            tracing::warn!("cannot set the write timeout of client connections: {error}");
        }
        // Bucket pages leave in bursts, between which CUBIC would restart from a small window. The
        // peer transport reports a missing BBR.
        #[cfg(target_os = "linux")]
        drop(socket2::SockRef::from(&listener).set_tcp_congestion(b"bbr"));
        // The answer to a `ClientHello` then carries its acknowledgement.
        if let Err(error) = delay_acknowledgements(&listener) {
            tracing::warn!("cannot delay the acknowledgements of client connections: {error}");
        }
        let server = Arc::new(self);
        let max_connection_count = server.limits.max_connection_count;
        let budgets = Budgets {
            bodies: Arc::new(ResponseBudget::new(server.limits.max_unsent_bytes)),
            streams: Arc::new(ResponseBudget::new(server.limits.max_unsent_bytes / 2)),
            uploads: Arc::new(ResponseBudget::new(
                server.limits.max_unsent_bytes.min(MAX_UPLOAD_BYTES),
            )),
        };
        let serve = |stream, address, lock| {
            server.clone().serve_connection(stream, address, lock, budgets.clone())
        };
        accept_connections(listener, max_connection_count, get_quota, serve).await;
    }

    async fn serve_connection(
        self: Arc<Self>,
        stream: TcpStream,
        address: SocketAddr,
        eviction_lock: EvictionLock,
        budgets: Budgets,
    ) {
        let Ok(Some(stream)) =
            timeout(self.limits.read_timeout, self.acceptor.accept(stream, address)).await
        else {
            return;
        };
        let stream = self.uplink.wrap_client_stream(stream);
        let (eviction, stream_token) = (CancellationToken::new(), Arc::new(()));
        // Has a receiver for each running handler, and a new value for each request.
        let (handlers, requests) = (watch::Sender::new(()), watch::Sender::new(()));
        let challenge_slot = ChallengeSlot::default();
        let service = service_fn(|mut request: Request<Incoming>| {
            requests.send_replace(());
            request.extensions_mut().insert(ConnectInfo(address));
            request.extensions_mut().insert(eviction_lock.clone());
            request.extensions_mut().insert(challenge_slot.clone());
            let handler = handlers.subscribe();
            let stream_charge = (request.version() == Version::HTTP_2).then(|| {
                budgets.streams.charge_stream(MIN_CHARGED_BYTES as usize, &stream_token, &eviction)
            });
            self.clone().serve_request(
                request,
                handler,
                stream_charge,
                budgets.clone(),
                eviction.clone(),
            )
        });
        let mut builder = Builder::new(TokioExecutor::new());
        builder
            .http1()
            .timer(TokioTimer::new())
            .header_read_timeout(self.limits.read_timeout)
            .max_buf_size(MAX_HEADER_BYTES)
            .auto_date_header(false)
            .http2()
            .max_concurrent_streams(MAX_STREAM_COUNT)
            .max_pending_accept_reset_streams(MAX_EARLY_RESET_COUNT)
            .max_send_buf_size(BLOCK_BYTES)
            .max_header_list_size(MAX_HEADER_BYTES as u32)
            .auto_date_header(false);
        let serve = async {
            let mut connection =
                std::pin::pin!(builder.serve_connection(TokioIo::new(stream), service));
            let wait_until_idle = async {
                let mut new_requests = requests.subscribe();
                while timeout(self.limits.read_timeout, new_requests.changed()).await.is_ok() {
                    handlers.closed().await;
                }
            };
            // An error concerns one client, so it is not logged.
            tokio::select! {
                biased;
                () = wait_until_idle => connection.as_mut().graceful_shutdown(),
                _ = connection.as_mut() => return,
            }
            drop(timeout(self.limits.handler_timeout, connection).await);
        };
        eviction.run_until_cancelled(serve).await;
    }

    async fn serve_request(
        self: Arc<Self>,
        request: Request<Incoming>,
        handler: watch::Receiver<()>,
        stream_charge: Option<Charge>,
        budgets: Budgets,
        eviction: CancellationToken,
    ) -> Result<Response, axum::Error> {
        let (max_body_bytes, request_budget) = match request.uri().path() {
            RELAY_FILE_PATH => (MAX_DIRECTORY_BYTES, &budgets.uploads),
            _ => (self.limits.max_body_bytes, &budgets.bodies),
        };
        let charge_request = |bytes: Bytes| match bytes.len() {
            ..MIN_CHARGED_REQUEST_BYTES => bytes,
            _ => request_budget.charge_body(bytes, &eviction),
        };
        let mut response =
            self.handle_request(request, max_body_bytes, charge_request).await.into_response();
        // They hold a route's permits until the body is charged, but not until the client reads it.
        let _extensions = std::mem::take(response.extensions_mut());
        if hyper::body::Body::size_hint(response.body()).upper().is_none() {
            let charge_chunk = move |bytes: Bytes| {
                // The connection is not idle, and the stream is charged, until the body ends.
                let _guards = (&handler, &stream_charge);
                self.metrics.response_bytes.inc_by(bytes.len() as u64);
                charge_response(&budgets, bytes, &eviction)
            };
            return Ok(response
                .map(|body| Body::from_stream(body.into_data_stream().map_ok(charge_chunk))));
        }
        if stream_charge.is_none()
            && hyper::body::Body::size_hint(response.body()).lower() < MIN_CHARGED_BYTES
        {
            return Ok(response);
        }
        let (mut parts, body) = response.into_parts();
        let bytes = body.collect().await?.to_bytes();
        if bytes.len() >= MIN_SPOOLED_BYTES {
            parts.headers.insert(CONTENT_LENGTH, bytes.len().into());
            let charges = (budgets.bodies.charge_bytes(bytes.len(), 0, &eviction), stream_charge);
            return Ok(Response::from_parts(parts, self.spool.build_body(bytes, charges).await));
        }
        let bytes = charge_response(&budgets, bytes, &eviction);
        let body = match stream_charge {
            // hyper would drop an empty body, and so its charge, while the header is still queued.
            Some(charge) if bytes.is_empty() => {
                Body::from_stream(stream::iter([Ok::<_, BoxError>(attach_guard(bytes, charge))]))
            }
            Some(charge) => attach_guard(bytes, charge).into(),
            None => bytes.into(),
        };
        Ok(Response::from_parts(parts, body))
    }

    async fn handle_request(
        &self,
        request: Request<Incoming>,
        max_body_bytes: usize,
        charge_body: impl Fn(Bytes) -> Bytes,
    ) -> Result<Response, Response> {
        let ServerLimits { read_timeout, handler_timeout, .. } = self.limits;
        let (mut parts, body) = request.into_parts();
        // No route reads them, and they can take 90 bytes for each byte that the client sent.
        parts.headers = HeaderMap::new();
        let read_body = read_upload(Limited::new(body, max_body_bytes), charge_body);
        let body = match timeout(read_timeout, read_body).await {
            Ok(Ok(body)) => Ok(body),
            Ok(Err(error)) if error.is::<LengthLimitError>() => Err((
                StatusCode::PAYLOAD_TOO_LARGE,
                format!("the request body exceeds the limit of {max_body_bytes} bytes"),
            )),
            Ok(Err(_)) => Err((StatusCode::BAD_REQUEST, "the request body is malformed".into())),
            Err(_) => Err((
                StatusCode::REQUEST_TIMEOUT,
                format!("the request body did not arrive within {read_timeout:?}"),
            )),
        };
        let body = Body::from(body.map_err(IntoResponse::into_response)?);
        let handler = self.router.clone().oneshot(Request::from_parts(parts, body));
        let Ok(Ok(response)) = timeout(handler_timeout, handler).await else {
            let message = format!("the relay produced no response within {handler_timeout:?}");
            return Err((StatusCode::SERVICE_UNAVAILABLE, message).into_response());
        };
        let body_bytes = hyper::body::Body::size_hint(response.body()).lower();
        self.metrics.response_bytes.inc_by(body_bytes);
        Ok(response)
    }
}

fn charge_response(budgets: &Budgets, bytes: Bytes, eviction: &CancellationToken) -> Bytes {
    match bytes.len() as u64 {
        ..MIN_CHARGED_BYTES => bytes,
        _ => budgets.bodies.charge_body(bytes, eviction),
    }
}

/// Reads a body, each part of which counts toward the memory budget from its arrival. It copies the
/// frames, since even a frame of one byte keeps a whole read buffer allocated.
async fn read_upload(
    mut body: Limited<Incoming>,
    charge_body: impl Fn(Bytes) -> Bytes,
) -> Result<Bytes, BoxError> {
    let (mut parts, mut buffer) = (Vec::new(), Vec::new());
    while let Some(frame) = body.frame().await {
        buffer.extend_from_slice(&frame?.into_data().unwrap_or_default());
        if buffer.len() >= MIN_CHARGED_REQUEST_BYTES {
            parts.push(charge_body(std::mem::take(&mut buffer).into_boxed_slice().into()));
        }
    }
    parts.push(buffer.into());
    Ok(charge_body(parts.concat().into()))
}
