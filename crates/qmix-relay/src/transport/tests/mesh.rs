//! The production links of a whole cascade, between which the emulator carries datagrams in memory.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, IoSliceMut};
use std::net::{Ipv4Addr, SocketAddr};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures_util::task::AtomicWaker;
use parking_lot::Mutex;
use qmix_crypto::{Digest, IdentitySecret, OneTimeSecret};
use qmix_netem::{Emulator, LinkSettings};
use qmix_protocol::committee::{Committee, Signer};
use qmix_protocol::context::MemberConfig;
use qmix_protocol::directory::{Cascade, CascadeState, RelayDescriptor};
use qmix_protocol::{CascadeId, GroupIndex, MemberIndex, Peer};
use quinn::udp::{RecvMeta, Transmit};
use quinn::{AsyncUdpSocket, UdpPoller};
use tempfile::TempDir;

use crate::input_queue::InputQueue;
use crate::metrics::Metrics;
use crate::net::memory_socket::WritablePoller;
use crate::net::threads::LinkThreads;
use crate::net::tls::TlsIdentity;
use crate::removed_entries::RemovedEntries;
use crate::runtime::scope::Scope;
use crate::services::Services;
use crate::storage::{Disk, LocalVolume};
use crate::transport::{Transport, list_members, open_peer_port, serve_peers};
use crate::uplink::Uplink;

const GROUP_COUNT: u8 = 3;
const MEMBER_COUNT: u8 = 7;
/// The ports below this one are peer ports.
const FIRST_CLIENT_PORT: u16 = 1000;

#[derive(Debug, Default)]
struct Inbox {
    batches: Mutex<VecDeque<(RecvMeta, Vec<u8>)>>,
    reader: AtomicWaker,
}

/// The inboxes of all sockets, by port.
type Switch = Mutex<BTreeMap<u16, Arc<Inbox>>>;

#[derive(Debug)]
struct SwitchedSocket {
    switch: Arc<Switch>,
    address: SocketAddr,
    inbox: Arc<Inbox>,
}

impl SwitchedSocket {
    fn bind(switch: &Arc<Switch>, port: u16) -> Arc<Self> {
        let mut inboxes = switch.lock();
        let port = if port == 0 { FIRST_CLIENT_PORT + inboxes.len() as u16 } else { port };
        let inbox = inboxes.entry(port).or_default().clone();
        Arc::new(Self {
            switch: switch.clone(),
            address: (Ipv4Addr::LOCALHOST, port).into(),
            inbox,
        })
    }
}

impl AsyncUdpSocket for SwitchedSocket {
    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        let len = transmit.contents.len();
        let stride = transmit.segment_size.unwrap_or(len);
        let metadata = RecvMeta { addr: self.address, len, stride, ..Default::default() };
        let inbox = &self.switch.lock()[&transmit.destination.port()];
        inbox.batches.lock().push_back((metadata, transmit.contents.to_vec()));
        inbox.reader.wake();
        Ok(())
    }

    fn poll_recv(
        &self,
        context: &mut Context,
        buffers: &mut [IoSliceMut<'_>],
        metadata: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        self.inbox.reader.register(context.waker());
        let Some((batch, bytes)) = self.inbox.batches.lock().pop_front() else {
            return Poll::Pending;
        };
        buffers[0][..batch.len].copy_from_slice(&bytes);
        metadata[0] = batch;
        Poll::Ready(Ok(1))
    }

    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        Box::pin(WritablePoller)
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok(self.address)
    }

    fn max_transmit_segments(&self) -> usize {
        44
    }

    fn may_fragment(&self) -> bool {
        false
    }
}

/// One relay's end of its links.
pub struct Node {
    pub position: Peer,
    pub committee: Arc<Committee>,
    pub transport: Arc<Transport>,
    pub inputs: Arc<InputQueue>,
    pub metrics: Arc<Metrics>,
    _data_directory: TempDir,
}

fn get_port(peer: Peer) -> u16 {
    1 + u16::from(peer.group.0 * MEMBER_COUNT + peer.member.0)
}

fn derive_identity(peer: Peer) -> IdentitySecret {
    IdentitySecret::from_seed([get_port(peer) as u8; 32])
}

fn build_cascade(settings: &LinkSettings) -> Cascade {
    let describe_relay = |peer| RelayDescriptor {
        name: get_port(peer).to_string(),
        identity: derive_identity(peer).get_public(),
        peer_address: format!("{}:{}", Ipv4Addr::LOCALHOST, get_port(peer)),
        public_address: String::new(),
        bandwidth_mbit: settings.bandwidth_mbit,
    };
    let list_relays = |group| {
        let peers = (0..MEMBER_COUNT).map(|member| Peer { group, member: MemberIndex(member) });
        peers.map(describe_relay).collect()
    };
    let groups = (0..GROUP_COUNT).map(GroupIndex).map(list_relays).collect();
    Cascade {
        id: CascadeId(0),
        state: CascadeState::Active,
        parameters: Default::default(),
        groups,
    }
}

/// Starts the links of three groups of 7 on the current runtime. `get_delay_ms` replaces the delays of
/// `settings`, which must have a bandwidth.
pub fn start_mesh(
    settings: &LinkSettings,
    seed: u64,
    get_delay_ms: impl Fn(Peer, Peer) -> u32,
) -> Vec<Node> {
    let (cascade, switch) = (build_cascade(settings), Arc::<Switch>::default());
    let committees = Vec::from_iter((0..).zip(&cascade.groups).map(|(group, relays)| {
        let identities = relays.iter().map(|relay| relay.identity.clone()).collect();
        Arc::new(
            Committee::new(Digest::default(), cascade.id, GroupIndex(group), identities).unwrap(),
        )
    }));
    let start_node = |(position, descriptor): (Peer, &RelayDescriptor)| {
        let (scope, identity) = (Scope::create_root(), derive_identity(position));
        let delay_ms = list_members(&cascade)
            .map(|(peer, relay)| (relay.name.clone(), get_delay_ms(position, peer)))
            .collect();
        let emulator = Emulator::new(LinkSettings { delay_ms, ..settings.clone() })
            .with_seed(seed << 8 | u64::from(get_port(position)));
        let (data_directory, switch) = (TempDir::new().unwrap(), switch.clone());
        let volume = Arc::new(LocalVolume(data_directory.path().into()));
        let services = Arc::new(Services {
            disk: Disk::open(data_directory.path(), volume.clone()).unwrap(),
            volume,
            bind_socket: Arc::new(move |address, name| {
                Ok(emulator.wrap_socket(SwitchedSocket::bind(&switch, address.port()), name))
            }),
            generate_key: Arc::new(|_| OneTimeSecret::generate(&mut rand::rng())),
            build_member: Arc::new(|member, _| member),
            report_event: Arc::new(|_, _| ()),
            custody: Default::default(),
            removed_entries: RemovedEntries::new(identity.clone()),
            metrics: Arc::default(),
            tls: TlsIdentity::new(&identity).unwrap(),
            parity: Arc::default(),
            uplink: Uplink::start(&scope, settings.bandwidth_mbit.unwrap()),
            link_threads: LinkThreads::from_runtime(tokio::runtime::Handle::current()),
        });
        let address = descriptor.peer_address.parse().unwrap();
        let port = open_peer_port(&scope, &services, &identity, address).unwrap();
        let committee = committees[position.group.index()].clone();
        let signer = Signer {
            committee: committee.clone(),
            index: position.member,
            secret: identity.into(),
        };
        let (parameters, directory) = Default::default();
        let config = MemberConfig { signer, committees: committees.clone(), parameters, directory };
        let inputs = Arc::<InputQueue>::default();
        let transport = Transport::start(&scope, &services, &inputs, &cascade, &config);
        let served = transport.clone();
        scope.spawn_task(serve_peers(scope.clone(), port, move |_| Some(served.clone())));
        let metrics = services.metrics.clone();
        Node { position, committee, transport, inputs, metrics, _data_directory: data_directory }
    };
    list_members(&cascade).map(start_node).collect()
}
