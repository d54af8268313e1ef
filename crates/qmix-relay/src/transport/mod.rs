//! Mutually authenticated links between a member and the members of its own and adjacent groups.

mod backlog;
mod congestion;
mod endpoint;
mod inbound;
mod outbound;
mod send_queue;
mod sequencer;
mod uplink;
mod wire;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use qmix_protocol::directory::{Cascade, RelayDescriptor};
use qmix_protocol::{CascadeId, GroupIndex, MemberIndex, Peer};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, Semaphore};
use tokio::task::JoinHandle;

use backlog::Backlog;
pub use endpoint::open_server_endpoint;
pub use inbound::serve_peers;
pub use outbound::Command;
use send_queue::SendQueue;
pub use uplink::Uplink;

use crate::driver::InputQueue;
use crate::relay::services::Services;
use crate::runtime::scope::Scope;

/// The bytes of control and of bulk messages that may wait to be sent to one peer. Queued bulk
/// messages share their data with the member.
const SEND_QUEUE_BYTES: [usize; 2] = [32 << 20, 512 << 20];
/// The bytes of control and of bulk messages from one peer that may wait for the member.
const RECEIVE_BUDGET_BYTES: [usize; 2] = [2 << 20, 64 << 20];

/// One member's links.
pub struct Transport {
    links: BTreeMap<Peer, Arc<Link>>,
}

/// A peer to which the relay has no connection.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkFailure {
    pub peer: Peer,
    pub error: String,
}

/// Arrays are indexed by [`wire::Class`].
struct Link {
    scope: Scope,
    services: Arc<Services>,
    inputs: Arc<InputQueue>,
    cascade: CascadeId,
    peer: Peer,
    name: String,
    signing_key: [u8; 32],
    address: Mutex<String>,
    is_connected: AtomicBool,
    last_error: Mutex<Option<String>>,
    queues: [SendQueue; 2],
    /// The bulk message that has its share of the uplink and waits for the connection.
    released: SendQueue,
    backlog: Arc<Backlog>,
    /// Some link of the member may have become able to send a bulk message.
    readiness: Arc<Notify>,
    budgets: [Arc<Semaphore>; 2],
    reader: Mutex<Option<JoinHandle<()>>>,
    /// Messages may have been lost.
    loss: Notify,
    /// The control queue has overflowed.
    overflow: Notify,
    /// The peer has connected, so a reconnect need not wait.
    peer_seen: Notify,
}

/// Returns every member of `cascade`.
pub fn list_members(cascade: &Cascade) -> impl Iterator<Item = (Peer, &RelayDescriptor)> {
    (0..).zip(&cascade.groups).flat_map(|(group, members)| {
        (0..).zip(members).map(move |(member, descriptor)| {
            (Peer { group: GroupIndex(group), member: MemberIndex(member) }, descriptor)
        })
    })
}

impl Transport {
    /// Starts to connect to the peers of `own_position`, and delivers their messages to `inputs`.
    pub fn start(
        scope: &Scope,
        services: &Arc<Services>,
        inputs: &Arc<InputQueue>,
        cascade: &Cascade,
        own_position: Peer,
    ) -> Self {
        let scope = scope.with_runtime(&services.link_runtime);
        let peers = list_members(cascade).filter(|&(peer, _)| {
            peer != own_position && peer.group.0.abs_diff(own_position.group.0) <= 1
        });
        let readiness = Arc::new(Notify::new());
        let links = peers.map(|(peer, descriptor)| {
            let link = Arc::new(Link {
                scope: scope.clone(),
                services: services.clone(),
                inputs: inputs.clone(),
                cascade: cascade.id,
                peer,
                name: descriptor.name.clone(),
                signing_key: descriptor.identity.signing_key,
                address: Mutex::new(descriptor.peer_address.clone()),
                is_connected: AtomicBool::new(false),
                last_error: Mutex::new(Some("no connection was attempted yet".into())),
                queues: SEND_QUEUE_BYTES.map(SendQueue::new),
                released: SendQueue::new(usize::MAX),
                backlog: Arc::new(Backlog::new(readiness.clone())),
                readiness: readiness.clone(),
                budgets: RECEIVE_BUDGET_BYTES.map(|bytes| Arc::new(Semaphore::new(bytes))),
                reader: Mutex::default(),
                loss: Notify::new(),
                overflow: Notify::new(),
                peer_seen: Notify::new(),
            });
            scope.spawn_task(link.clone().maintain_session());
            scope.spawn_task(link.clone().signal_losses());
            (peer, link)
        });
        let links: BTreeMap<_, _> = links.collect();
        let (services, order) = (services.clone(), links.values().cloned().collect());
        scope.spawn_task(async move { services.uplink.schedule_links(order, &readiness).await });
        Self { links }
    }

    /// Never blocks. If a message is lost, the member later gets an `Input::Connected` for `peer`.
    pub fn submit_command(&self, peer: Peer, command: Command) {
        match self.links.get(&peer) {
            Some(link) => link.submit_command(command),
            None => tracing::error!("dropping a message to {peer:?}, which is not a peer"),
        }
    }

    /// Uses the addresses in `cascade` for later connections.
    pub fn update_addresses(&self, cascade: &Cascade) {
        for (peer, descriptor) in list_members(cascade) {
            if let Some(link) = self.links.get(&peer) {
                link.address.lock().clone_from(&descriptor.peer_address);
            }
        }
    }

    pub fn list_failures(&self) -> Vec<LinkFailure> {
        let links = self.links.values().filter(|link| !link.is_connected.load(Ordering::SeqCst));
        let describe = |link: &Arc<Link>| LinkFailure {
            peer: link.peer,
            error: link.last_error.lock().clone().unwrap_or_default(),
        };
        links.map(describe).collect()
    }
}
