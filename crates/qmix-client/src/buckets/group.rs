//! The connections to one exit group, and its latest certified batch.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures_util::TryFutureExt;
use hyper::Response;
use hyper::body::Incoming;
use qmix_protocol::committee::Committee;
use qmix_protocol::context::encode;
use qmix_protocol::directory::RelayDescriptor;
use qmix_protocol::mailbox::MAX_REPLY_BYTES;
use qmix_protocol::{BatchNumber, MemberIndex};
use rand::seq::SliceRandom;
use tokio::sync::{OnceCell, watch};
use tokio::time::{Instant, sleep_until};

use super::backoff::Backoff;
use super::connection::MultiplexedConnection;
use super::latencies::MIN_HEDGE_DELAY;
use crate::connection::{ConnectionError, decode_body, read_response};

/// One attempt to connect, whose result all concurrent requests share.
type SharedConnection = Arc<OnceCell<Result<MultiplexedConnection, Arc<ConnectionError>>>>;

#[derive(Debug)]
struct Endpoint {
    relay: RelayDescriptor,
    connection: SharedConnection,
    backoff: Backoff,
    received_bytes: Arc<AtomicU64>,
    first_request_time: Option<Instant>,
    /// The last certificate request got no answer, and no batch has arrived since.
    has_failed: bool,
}

/// One cascade's exit group, shared by all readers in a process.
#[derive(Debug)]
pub struct ExitGroup {
    pub committee: Arc<Committee>,
    endpoints: Vec<Mutex<Endpoint>>,
    proxy: Option<String>,
    /// A random order. The first reader starts with it, so that other long polls share its connections.
    pub member_order: Vec<MemberIndex>,
    has_reader: AtomicBool,
    /// With the time at which this process learned of it.
    latest_batch: watch::Sender<(BatchNumber, Instant)>,
    is_dormant: watch::Sender<bool>,
}

impl ExitGroup {
    /// `relays` are the members of `committee`, and `proxy` is a SOCKS5 proxy.
    pub fn new(
        committee: Arc<Committee>,
        relays: &[RelayDescriptor],
        proxy: Option<String>,
    ) -> Self {
        let build_endpoint = |relay: &RelayDescriptor| {
            Mutex::new(Endpoint {
                relay: relay.clone(),
                connection: Arc::default(),
                backoff: Backoff::default(),
                received_bytes: Arc::default(),
                first_request_time: None,
                has_failed: false,
            })
        };
        let endpoints = relays.iter().map(build_endpoint).collect();
        let latest_batch = watch::Sender::new((BatchNumber(0), Instant::now()));
        let mut member_order = Vec::from_iter(committee.members().iter());
        member_order.shuffle(&mut rand::rng());
        let (has_reader, is_dormant) = (AtomicBool::new(false), watch::Sender::new(false));
        Self { committee, endpoints, proxy, member_order, has_reader, latest_batch, is_dormant }
    }

    /// Returns the members in a random order for a new reader.
    pub(super) fn draw_member_order(&self) -> Vec<MemberIndex> {
        let mut order = self.member_order.clone();
        if self.has_reader.swap(true, Ordering::Relaxed) {
            order.shuffle(&mut rand::rng());
        }
        order
    }

    /// Applies the addresses of a newer directory.
    pub fn update_relays(&self, relays: &[RelayDescriptor]) {
        for (member, relay) in self.committee.members().iter().zip(relays) {
            let mut endpoint = self.lock_endpoint(member);
            // A replaced relay may keep running, and answer every request with an error.
            if (&endpoint.relay.identity, &endpoint.relay.public_address)
                != (&relay.identity, &relay.public_address)
            {
                (endpoint.connection, endpoint.backoff) = Default::default();
            }
            endpoint.relay = relay.clone();
        }
    }

    /// Returns the highest batch for which this process has verified a certificate, or 0.
    pub fn get_latest_batch(&self) -> BatchNumber {
        self.latest_batch.borrow().0
    }

    /// Returns the bytes of all HTTP/2 frames received so far, indexed by member.
    pub fn list_received_bytes(&self) -> Vec<u64> {
        let load = |member| self.lock_endpoint(member).received_bytes.load(Ordering::Relaxed);
        self.committee.members().iter().map(load).collect()
    }

    /// Returns whether `member` has sent no byte since its first request, and that is late.
    pub(super) fn is_silent(&self, member: MemberIndex) -> bool {
        let endpoint = self.lock_endpoint(member);
        endpoint.received_bytes.load(Ordering::Relaxed) == 0
            && endpoint.first_request_time.is_some_and(|time| time.elapsed() >= MIN_HEDGE_DELAY)
    }

    /// Returns false if more than f members did not answer their last certificate request, and no
    /// batch has arrived since.
    pub fn is_reachable(&self) -> bool {
        let members = self.committee.members().iter();
        members.filter(|&member| self.lock_endpoint(member).has_failed).count()
            <= self.committee.fault_count()
    }

    /// Records that `batch` has a verified certificate.
    pub fn record_certified_batch(&self, batch: BatchNumber) {
        if batch > self.get_latest_batch() {
            self.latest_batch.send_modify(|latest| *latest = (batch, Instant::now()).max(*latest));
            for member in self.committee.members().iter() {
                self.record_reachability(member, true);
            }
        }
    }

    pub(super) fn record_reachability(&self, member: MemberIndex, has_answered: bool) {
        self.lock_endpoint(member).has_failed = !has_answered;
    }

    /// While the group is dormant, its readers request only batches that are known to exist.
    pub fn set_dormant(&self, is_dormant: bool) {
        self.is_dormant.send_replace(is_dormant);
    }

    pub fn is_dormant(&self) -> bool {
        *self.is_dormant.borrow()
    }

    /// Waits until a reader whose next batch is `batch` has to request it, or until it has not to.
    pub(super) async fn wait_for_demand(&self, batch: BatchNumber, is_demanded: bool) {
        let (mut dormancy, mut latest) =
            (self.is_dormant.subscribe(), self.latest_batch.subscribe());
        while is_demanded
            != (!*dormancy.borrow_and_update() || latest.borrow_and_update().0 >= batch)
        {
            tokio::select! {
                _ = dormancy.changed() => {}
                _ = latest.changed(), if is_demanded => {}
            }
        }
    }

    /// Waits until this process has learned of no new batch for `duration`.
    pub async fn wait_until_idle(&self, duration: Duration) {
        let get_end_time = || self.latest_batch.borrow().1 + duration;
        while Instant::now() < get_end_time() {
            sleep_until(get_end_time()).await;
        }
    }

    /// Returns a time at which `batch` was known to be certified.
    pub async fn wait_until_certified(&self, batch: BatchNumber) -> Instant {
        let mut receiver = self.latest_batch.subscribe();
        receiver.wait_for(|latest| latest.0 >= batch).await.expect("self holds the sender").1
    }

    /// Posts `request` to `member` under `buckets/{route}`. The caller sets the timeout. After repeated
    /// failures to connect, it fails at once for up to 10 s.
    pub async fn post<T: BorshDeserialize>(
        &self,
        member: MemberIndex,
        route: &str,
        request: &impl BorshSerialize,
    ) -> Result<T, ConnectionError> {
        let read_body = |response| read_response(response, MAX_REPLY_BYTES);
        decode_body(&self.send_request(member, route, request, read_body).await?)
    }

    /// Like [`Self::post`], but `read` makes the result from the response.
    pub(super) async fn send_request<T, F: Future<Output = Result<T, ConnectionError>>>(
        &self,
        member: MemberIndex,
        route: &str,
        request: &impl BorshSerialize,
        read: impl Fn(Response<Incoming>) -> F,
    ) -> Result<T, ConnectionError> {
        let path = format!("/v1/cascades/{}/buckets/{route}", self.committee.cascade);
        let body = Bytes::from(encode(request));
        self.lock_endpoint(member).first_request_time.get_or_insert_with(Instant::now);
        let shared = self.lock_endpoint(member).connection.clone();
        if let Some(Ok(connection)) = shared.get() {
            match connection.post(&path, body.clone()).and_then(&read).await {
                // A member that is closing an idle connection refuses new requests on it.
                Err(ConnectionError::Http(_)) => self.discard_connection(member, &shared, None),
                result => return self.record_response(member, result),
            }
        }
        let wrap_error = |error: Arc<ConnectionError>| ConnectionError::Http(error.into());
        let (shared, relay, received_bytes) = {
            let endpoint = self.lock_endpoint(member);
            endpoint.backoff.check_delay().map_err(wrap_error)?;
            (endpoint.connection.clone(), endpoint.relay.clone(), endpoint.received_bytes.clone())
        };
        let proxy = self.proxy.as_deref();
        let open = || MultiplexedConnection::open(&relay, proxy, received_bytes).map_err(Arc::new);
        let error = match shared.get_or_init(open).await {
            Ok(connection) => match connection.post(&path, body).and_then(&read).await {
                Err(error @ ConnectionError::Http(_)) => Arc::new(error),
                result => return self.record_response(member, result),
            },
            Err(error) => error.clone(),
        };
        self.discard_connection(member, &shared, Some(error.clone()));
        Err(wrap_error(error))
    }

    /// Any response, even with an error status, shows that `member` can be reached.
    fn record_response<T>(&self, member: MemberIndex, response: T) -> T {
        self.lock_endpoint(member).backoff = Backoff::default();
        response
    }

    /// `error` delays the next connection. Concurrent requests that share `failed` count once.
    fn discard_connection(
        &self,
        member: MemberIndex,
        failed: &SharedConnection,
        error: Option<Arc<ConnectionError>>,
    ) {
        let mut endpoint = self.lock_endpoint(member);
        if Arc::ptr_eq(&endpoint.connection, failed) {
            endpoint.connection = Arc::default();
            if let Some(error) = error {
                endpoint.backoff.record_failure(error);
            }
        }
    }

    fn lock_endpoint(&self, member: MemberIndex) -> MutexGuard<'_, Endpoint> {
        self.endpoints[member.index()].lock().expect("no holder panics")
    }
}
