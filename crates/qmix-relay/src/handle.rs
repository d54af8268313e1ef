//! How HTTPS routes and embedding programs reach a running relay.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::RwLock;
use qmix_crypto::PublicIdentity;
use qmix_protocol::api::{
    EpochTimestamps, MemberStatus, Refusal, RefusalReason, Request, Response,
};
use qmix_protocol::context::MemberConfig;
use qmix_protocol::directory::{Directory, RelayDescriptor};
use qmix_protocol::open_set::{CertifiedOpenSet, ReportSource};
use qmix_protocol::{CascadeId, MemberIndex, MemberSet};
use tokio::sync::{oneshot, watch};

use crate::buckets::BucketStore;
use crate::gossip::Gossip;
use crate::input_queue::{InputQueue, RETRY_AFTER_MS};
use crate::runtime::scope::Scope;
use crate::services::Services;
use crate::transport::Transport;

/// The state of every route. Cloning is cheap.
#[derive(Clone)]
pub struct RelayHandle {
    pub(crate) members: watch::Receiver<BTreeMap<CascadeId, Arc<MemberHandle>>>,
    pub(crate) directory: watch::Receiver<Arc<Directory>>,
    pub(crate) gossip: Arc<Gossip>,
    pub(crate) services: Arc<Services>,
    pub(crate) identity: Arc<PublicIdentity>,
}

impl RelayHandle {
    /// Returns this relay's member of `cascade`, if it has one.
    pub fn get_member(&self, cascade: CascadeId) -> Option<Arc<MemberHandle>> {
        self.members.borrow().get(&cascade).cloned()
    }

    /// Returns the store of this relay's exit member of `cascade`, or of that removed cascade.
    pub(crate) fn find_bucket_store(&self, cascade: CascadeId) -> Option<Arc<BucketStore>> {
        let store = self.get_member(cascade).and_then(|member| member.buckets.clone());
        store.or_else(|| self.services.custody.get_store(cascade))
    }

    pub fn list_members(&self) -> Vec<Arc<MemberHandle>> {
        self.members.borrow().values().cloned().collect()
    }

    /// Returns the newest verified directory.
    pub fn get_directory(&self) -> Arc<Directory> {
        self.directory.borrow().clone()
    }

    /// Returns the bytes of all frames and response bodies sent, without TLS and TCP overhead.
    pub fn get_egress_byte_count(&self) -> u64 {
        self.services.metrics.sent_bytes.get() + self.services.metrics.response_bytes.get()
    }

    /// Returns the bytes of QUIC datagrams and of parity that the outgoing connections have sent.
    pub fn get_link_byte_counts(&self) -> [u64; 2] {
        [self.services.metrics.quic_bytes.get(), self.services.metrics.parity_bytes.get()]
    }
}

/// This relay's member of one cascade.
pub struct MemberHandle {
    /// `config.directory` is the directory at the member's start.
    pub config: MemberConfig,
    /// Present in an exit group.
    pub buckets: Option<Arc<BucketStore>>,
    pub(crate) status: watch::Receiver<Arc<MemberStatus>>,
    pub(crate) inputs: Arc<InputQueue>,
    pub(crate) transport: Arc<Transport>,
    pub(crate) scope: Scope,
    /// The latest verified timestamp of each member, in an entry group.
    pub(crate) timestamps: RwLock<EpochTimestamps>,
    pub(crate) open_set: watch::Sender<Option<Arc<CertifiedOpenSet>>>,
    /// Present in an entry group while the directory has a reserve cascade.
    pub(crate) report_source: watch::Sender<Option<ReportSource>>,
}

impl MemberHandle {
    /// Returns a snapshot that is normally under 50 ms old.
    pub fn get_status(&self) -> Arc<MemberStatus> {
        self.status.borrow().clone()
    }

    /// Yields the newest set that this entry or exit member has, which may be obsolete. It is `None`
    /// while the directory has no reserve cascade.
    pub fn watch_open_set(&self) -> watch::Receiver<Option<Arc<CertifiedOpenSet>>> {
        self.open_set.subscribe()
    }

    /// Returns whether more than f members of this group have no connection. A crash closes one seconds
    /// before the member misses its heartbeats.
    pub(crate) fn has_too_few_links(&self) -> bool {
        let committee = &self.config.signer.committee;
        self.transport.list_disconnected_members(committee.group).len() > committee.fault_count()
    }

    /// Iterates over the other members of this group.
    pub(crate) fn iter_peers(&self) -> impl Iterator<Item = MemberIndex> {
        let signer = &self.config.signer;
        signer.committee.members().difference(MemberSet::of(signer.index)).iter()
    }

    /// Returns the relay of `member` of this group, unless `directory` no longer lists the cascade.
    pub(crate) fn find_relay<'a>(
        &self,
        member: MemberIndex,
        directory: &'a Directory,
    ) -> Option<&'a RelayDescriptor> {
        let committee = &self.config.signer.committee;
        directory.get_cascade(committee.cascade)?.groups[committee.group.index()]
            .get(member.index())
    }

    /// Waits, without a timeout, for the member's response. If the request queue is full or the
    /// member stops, a submission is refused and an inclusion query is pending.
    pub async fn send_request(&self, request: Request) -> Response {
        let refuse = |reason| request.refuse(Refusal { reason, retry_after_ms: RETRY_AFTER_MS });
        let (sender, receiver) = oneshot::channel();
        match self.inputs.push_request((request.clone(), sender)) {
            true => receiver.await.unwrap_or_else(|_| refuse(RefusalReason::NotReady)),
            false => refuse(RefusalReason::Overloaded),
        }
    }
}
