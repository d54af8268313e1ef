//! Mutually authenticated links between a member and the members of its own and adjacent groups.

mod backlog;
mod budget;
mod congestion;
mod connection;
mod endpoint;
mod inbound;
mod outbound;
mod queue_delay;
mod send_queue;
#[cfg(test)]
mod tests;
mod wire;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use qmix_protocol::context::MemberConfig;
use qmix_protocol::directory::capacity::compute_payload_rate;
use qmix_protocol::directory::{Cascade, RelayDescriptor};
use qmix_protocol::link_share::{LinkShare, Load};
use qmix_protocol::{CascadeId, GroupIndex, MemberIndex, MemberSet, Peer};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::task::JoinHandle;

use backlog::Backlog;
use budget::{
    ReceiveBudget, build_control_limit, build_parity_limit, build_priority_limit,
    compute_initial_rate, get_own_position,
};
use endpoint::Connector;
pub use endpoint::{PeerPort, open_peer_port};
pub use inbound::serve_peers;
pub use outbound::Command;
use send_queue::SendQueue;

use crate::input_queue::InputQueue;
use crate::runtime::byte_rate_limit::ByteRateLimit;
use crate::runtime::scope::Scope;
use crate::services::Services;
use crate::uplink::{TrafficClass, TrafficQueue};

/// The bytes of control and of bulk messages that may wait to be sent to one peer. Queued bulk
/// messages share their data with the member.
const SEND_QUEUE_BYTES: [usize; 2] = [32 << 20, 512 << 20];

/// One member's links.
pub struct Transport {
    links: BTreeMap<Peer, Arc<Link>>,
    /// All links, the one that has sent a bulk message most recently last.
    send_order: Mutex<Vec<Arc<Link>>>,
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
    /// The limit on the control messages to the peer.
    control_limit: ByteRateLimit,
    priority_limit: ByteRateLimit,
    connector: Connector,
    budget: ReceiveBudget,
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
    /// Starts to connect to the member's peers, and delivers their messages to `inputs`.
    pub fn start(
        scope: &Scope,
        services: &Arc<Services>,
        inputs: &Arc<InputQueue>,
        cascade: &Cascade,
        config: &MemberConfig,
    ) -> Arc<Self> {
        let own_position = get_own_position(config);
        let scope = scope.with_runtime(&services.link_threads.outbound);
        let peers = list_members(cascade).filter(|&(peer, _)| {
            peer != own_position && peer.group.0.abs_diff(own_position.group.0) <= 1
        });
        let links = peers.map(|(peer, descriptor)| {
            let peer_rate = descriptor.bandwidth_mbit.map(|mbit| compute_payload_rate(mbit.get()));
            let path_rate = peer_rate.unwrap_or(f64::INFINITY).min(services.uplink.max_rate);
            let share = LinkShare::new(&config.signer.committee, own_position, peer);
            let backlog = Arc::new(Backlog::new(services.uplink.readiness.clone()));
            let connector = Connector {
                scope: scope.clone(),
                uplink: services.uplink.clone(),
                metrics: services.metrics.clone(),
                backlog: backlog.clone(),
                initial_rate: compute_initial_rate(share, path_rate),
                parity_limit: build_parity_limit(share, path_rate).into(),
            };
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
                backlog,
                control_limit: build_control_limit(config, peer),
                priority_limit: build_priority_limit(share, services.uplink.max_rate),
                connector,
                budget: ReceiveBudget::new(config, peer, services.uplink.max_rate),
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
        let send_order = Mutex::new(links.values().cloned().collect());
        let transport = Arc::new(Self { links, send_order });
        services.uplink.register_queue(&transport);
        transport
    }

    /// Never blocks. If a message is lost, the member later gets an `Input::Connected` for `peer`.
    pub fn submit_command(&self, peer: Peer, command: Command) {
        match self.links.get(&peer) {
            Some(link) => link.submit_command(command),
            None => tracing::error!("dropping a message to {peer:?}, which is not a peer"),
        }
    }

    /// Executes a [`qmix_protocol::Action::SetLoad`].
    pub fn set_load(&self, load: Load) {
        self.links.iter().for_each(|(&peer, link)| link.budget.set_load(load.get_byte_rate(peer)));
    }

    /// Closes the connections on which the member receives. Once a peer has reconnected, both
    /// members get an `Input::Connected`.
    pub fn close_inbound_connections(&self) {
        for link in self.links.values() {
            link.reader.lock().iter().for_each(JoinHandle::abort);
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

    /// Returns the peers for which bulk messages have recently waited for several seconds.
    pub fn list_backlogged_peers(&self) -> Vec<Peer> {
        let is_backlogged =
            |link: &&Arc<Link>| link.queues[wire::Class::Bulk as usize].is_backlogged();
        self.links.values().filter(is_backlogged).map(|link| link.peer).collect()
    }

    pub fn list_failures(&self) -> Vec<LinkFailure> {
        let links = self.links.values().filter(|link| !link.is_connected.load(Ordering::SeqCst));
        let describe = |link: &Arc<Link>| LinkFailure {
            peer: link.peer,
            error: link.last_error.lock().clone().unwrap_or_default(),
        };
        links.map(describe).collect()
    }

    /// Returns the members of `group` to which there is no connection.
    pub fn list_disconnected_members(&self, group: GroupIndex) -> MemberSet {
        let peers = self.list_failures().into_iter().map(|failure| failure.peer);
        peers.filter(|peer| peer.group == group).map(|peer| peer.member).collect()
    }
}

/// Lane blocks go first and then the oldest batch, whichever peers they are for. Links of equal
/// priority alternate, and a link whose connection takes no more is skipped.
impl TrafficQueue for Transport {
    fn release_item(&self, class: TrafficClass) -> Option<usize> {
        let mut links = self.send_order.lock();
        let ready_links = (links.iter().zip(0..))
            .filter_map(|(link, index)| Some((link.get_ready_priority()?, index)))
            .filter(|(priority, _)| priority.get_traffic_class() == class);
        let (_, index) = ready_links.min()?;
        let byte_count = links[index].release_bulk_message();
        links[index..].rotate_left(1);
        // The message may have been cancelled meanwhile, and another link may be ready.
        Some(byte_count.unwrap_or(0))
    }
}
