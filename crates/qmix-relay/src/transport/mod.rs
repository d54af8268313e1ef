//! Mutually authenticated links between a member and the members of its own and adjacent groups.

mod inbound;
mod outbound;
mod send_queue;
mod shaping;
mod wire;

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use qmix_protocol::directory::{Cascade, RelayDescriptor};
use qmix_protocol::{CascadeId, GroupIndex, MemberIndex, Peer};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, Semaphore, mpsc};
use tokio::task::JoinHandle;
use tokio::time::Instant;
use tokio_rustls::TlsConnector;

pub use inbound::serve_peers;
pub use outbound::Command;
use send_queue::SendQueue;
pub use shaping::Shaper;

use crate::Direction;
use crate::driver::InputQueue;
use crate::relay::services::Services;
use crate::runtime::scope::Scope;

/// The bytes of control and of bulk messages that may wait to be sent to one peer. Queued bulk
/// messages share their data with the member.
const SEND_QUEUE_BYTES: [usize; 2] = [32 << 20, 512 << 20];
/// The bytes of control and of bulk messages from one peer that may wait for the member.
const RECEIVE_BUDGET_BYTES: [usize; 2] = [2 << 20, 32 << 20];

/// The pool's connections probe for bandwidth independently, so together they overrun a path's
/// queue at each burst, and a loss at the end of a chunk costs a retransmission timeout. See
/// `journal/long-distance-tcp.md`.
const PEER_RATE_MBIT: std::num::NonZeroU32 = std::num::NonZeroU32::new(420).unwrap();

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
    /// Batches do not flow upstream, so such a link needs no pool.
    is_upstream: bool,
    address: Mutex<String>,
    connector: TlsConnector,
    is_connected: AtomicBool,
    last_error: Mutex<Option<String>>,
    delay_line: mpsc::UnboundedSender<(Instant, Command)>,
    queues: [SendQueue; 2],
    pacer: shaping::Pacer,
    budgets: [Arc<Semaphore>; 2],
    readers: Mutex<[VecDeque<JoinHandle<()>>; 2]>,
    /// Messages may have been lost.
    loss: Notify,
    /// The control queue has overflowed.
    overflow: Notify,
    /// The peer has connected, so a reconnect need not wait.
    peer_seen: Notify,
}

impl Link {
    fn check_open(&self, direction: Direction) -> io::Result<()> {
        let is_open = (self.services.environment.is_link_open)(direction);
        is_open.then_some(()).ok_or(io::ErrorKind::NetworkUnreachable.into())
    }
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
        let peers = list_members(cascade).filter(|&(peer, _)| {
            peer != own_position && peer.group.0.abs_diff(own_position.group.0) <= 1
        });
        let links = peers.map(|(peer, descriptor)| {
            let signing_key = descriptor.identity.signing_key;
            let (delay_line, delayed_commands) = mpsc::unbounded_channel();
            let link = Arc::new(Link {
                scope: scope.clone(),
                services: services.clone(),
                inputs: inputs.clone(),
                cascade: cascade.id,
                peer,
                name: descriptor.name.clone(),
                signing_key,
                is_upstream: peer.group < own_position.group,
                address: Mutex::new(descriptor.peer_address.clone()),
                connector: services.tls.build_peer_connector(signing_key),
                is_connected: AtomicBool::new(false),
                last_error: Mutex::new(Some("no connection was attempted yet".into())),
                delay_line,
                queues: SEND_QUEUE_BYTES.map(SendQueue::new),
                pacer: shaping::Pacer::new(PEER_RATE_MBIT),
                budgets: RECEIVE_BUDGET_BYTES.map(|bytes| Arc::new(Semaphore::new(bytes))),
                readers: Mutex::default(),
                loss: Notify::new(),
                overflow: Notify::new(),
                peer_seen: Notify::new(),
            });
            scope.spawn_task(link.clone().maintain_session());
            scope.spawn_task(link.clone().signal_losses());
            scope.spawn_task(link.clone().run_delay_line(delayed_commands));
            (peer, link)
        });
        Self { links: links.collect() }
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
