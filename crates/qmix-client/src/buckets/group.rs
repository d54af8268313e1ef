//! Pooled connections to one exit group, and its latest certified batch.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use qmix_protocol::committee::Committee;
use qmix_protocol::directory::RelayDescriptor;
use qmix_protocol::mailbox::MAX_REPLY_BYTES;
use qmix_protocol::{BatchNumber, MemberIndex};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::connection::{Connection, ConnectionError};

/// An unused connection is closed after this time, which is shorter than the relays' limit.
const IDLE_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Debug)]
struct Endpoint {
    relay: RelayDescriptor,
    /// The most recently used connection is at the back.
    idle_connections: VecDeque<(Connection, Instant)>,
    /// The last certificate request got no answer.
    has_failed: bool,
}

/// One cascade's exit group, shared by all readers in a process.
#[derive(Debug)]
pub struct ExitGroup {
    pub committee: Arc<Committee>,
    endpoints: Vec<Mutex<Endpoint>>,
    proxy: Option<String>,
    /// With the time at which this process learned of it.
    latest_batch: watch::Sender<(BatchNumber, Instant)>,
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
                idle_connections: VecDeque::new(),
                has_failed: false,
            })
        };
        let endpoints = relays.iter().map(build_endpoint).collect();
        let latest_batch = watch::Sender::new((BatchNumber(0), Instant::now()));
        Self { committee, endpoints, proxy, latest_batch }
    }

    /// Applies the addresses of a newer directory.
    pub fn update_relays(&self, relays: &[RelayDescriptor]) {
        for (member, relay) in self.committee.members().iter().zip(relays) {
            self.lock_endpoint(member).relay = relay.clone();
        }
    }

    /// Returns the highest batch for which this process has verified a certificate, or 0.
    pub fn get_latest_batch(&self) -> BatchNumber {
        self.latest_batch.borrow().0
    }

    /// Returns false if more than f members did not answer their last certificate request.
    pub fn is_reachable(&self) -> bool {
        let members = self.committee.members().iter();
        members.filter(|&member| self.lock_endpoint(member).has_failed).count()
            <= self.committee.fault_count()
    }

    /// Records that `batch` has a verified certificate.
    pub fn record_certified_batch(&self, batch: BatchNumber) {
        if batch > self.get_latest_batch() {
            self.latest_batch.send_modify(|latest| *latest = (batch, Instant::now()).max(*latest));
        }
    }

    pub(super) fn record_reachability(&self, member: MemberIndex, has_answered: bool) {
        self.lock_endpoint(member).has_failed = !has_answered;
    }

    /// Returns a time at which `batch` was known to be certified.
    pub(super) async fn wait_until_certified(&self, batch: BatchNumber) -> Instant {
        let mut receiver = self.latest_batch.subscribe();
        receiver.wait_for(|latest| latest.0 >= batch).await.expect("self holds the sender").1
    }

    /// Posts `request` to `member` under `buckets/{route}`. The caller sets the timeout.
    pub async fn post<T: BorshDeserialize>(
        &self,
        member: MemberIndex,
        route: &str,
        request: &impl BorshSerialize,
    ) -> Result<T, ConnectionError> {
        let path = format!("/v1/cascades/{}/buckets/{route}", self.committee.cascade);
        let mut idle_connection = self.lock_endpoint(member).idle_connections.pop_back();
        loop {
            let is_reused = idle_connection.is_some();
            let mut connection = match idle_connection.take() {
                Some((connection, _)) => connection,
                None => {
                    let relay = self.lock_endpoint(member).relay.clone();
                    Connection::open_for_downloads(&relay, self.proxy.as_deref()).await?
                }
            };
            match connection.post_borsh(&path, request, MAX_REPLY_BYTES).await {
                Ok(reply) => {
                    let entry = (connection, Instant::now());
                    self.lock_endpoint(member).idle_connections.push_back(entry);
                    return Ok(reply);
                }
                // The member closed the connection while it was idle.
                Err(ConnectionError::Http(_)) if is_reused => {}
                Err(error) => return Err(error),
            }
        }
    }

    /// Also closes the connections that have been idle for too long.
    fn lock_endpoint(&self, member: MemberIndex) -> MutexGuard<'_, Endpoint> {
        let mut endpoint = self.endpoints[member.index()].lock().expect("no holder panics");
        let connections = &mut endpoint.idle_connections;
        while connections.pop_front_if(|(_, since)| since.elapsed() > IDLE_TIMEOUT).is_some() {}
        endpoint
    }
}
