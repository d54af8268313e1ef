//! A signed directory, relays in this process, and a state machine that the test controls.

use std::io;
use std::net::{TcpListener, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use axum::Router;
use axum::extract::Request;
use axum::http::StatusCode;
use axum::middleware::map_request;
use bytes::Bytes;
use parking_lot::Mutex;
use qmix_client::config::{ClientConfig, DirectoryLocation};
use qmix_client::directory::RELAY_VERSION_PATH;
use qmix_client::files::write_public_file;
use qmix_crypto::{Digest, IdentitySecret};
use qmix_netem::{Emulator, LinkSettings};
use qmix_protocol::api::MemberStatus;
use qmix_protocol::directory::{
    Authorities, Cascade, CascadeState, Directory, RelayDescriptor, SignedDirectory,
};
use qmix_protocol::driver::{Event, StateMachine};
use qmix_protocol::transfer::{self, ObjectId, Part};
use qmix_protocol::{
    Action, BatchNumber, CascadeId, GroupIndex, Input, MemberIndex, Message, Peer, Time,
};
use tempfile::TempDir;

use crate::config::DEFAULT_BANDWIDTH_MBIT;
use crate::identity_file::write_identity_file;
use crate::storage::Volume;
use crate::{Environment, Relay, RelayConfig, RelayHandle};

pub const GROUP_SIZE: usize = 4;
const GROUP_COUNT: usize = 3;
const WAIT_TIMEOUT: Duration = Duration::from_secs(60);

pub async fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < WAIT_TIMEOUT, "timed out waiting for {description}");
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

pub fn get_peer(index: usize) -> Peer {
    let (group, member) = (index / GROUP_SIZE, index % GROUP_SIZE);
    Peer { group: GroupIndex(group as u8), member: MemberIndex(member as u8) }
}

pub fn send_to(index: usize, message: Message) -> Action {
    Action::Send { to: get_peer(index), message }
}

/// Returns a control message, or a bulk message of `bulk_bytes`, that carries `sequence_number`.
pub fn build_message(sequence_number: u64, bulk_bytes: Option<usize>) -> Message {
    let object = ObjectId::Batch(BatchNumber(sequence_number), Part::Hashes);
    Message::Transfer(match bulk_bytes {
        None => transfer::Message::Done { object },
        Some(length) => {
            let bytes = Bytes::from(vec![sequence_number as u8; length]);
            transfer::Message::Shard { object, index: 0, bytes, kind: Default::default() }
        }
    })
}

/// Records inputs and events, and emits the actions that the test queues.
#[derive(Default)]
pub struct Probe {
    pub inputs: Mutex<Vec<Input>>,
    pub events: Mutex<Vec<Event>>,
    /// The result of each coming poll.
    pub polls: Mutex<Vec<Vec<Action>>>,
    pub is_disk_full: AtomicBool,
    /// Writes neither complete nor fail while it is set.
    pub is_disk_blocked: AtomicBool,
    /// Only the relay's periodic sync fails while it is set.
    pub is_probe_failing: AtomicBool,
    pub failed_write_count: AtomicUsize,
    pub is_partitioned: AtomicBool,
    /// Replaces the member's status.
    pub status: Mutex<Option<MemberStatus>>,
    /// The number of coming requests for the directory version that fail.
    pub version_failure_count: AtomicUsize,
}

impl Probe {
    pub fn queue_poll(&self, actions: impl IntoIterator<Item = Action>) {
        self.polls.lock().push(actions.into_iter().collect());
    }

    fn wait_for_disk(&self) {
        let start = Instant::now();
        while self.is_disk_blocked.load(Ordering::SeqCst) && start.elapsed() < WAIT_TIMEOUT {
            std::thread::sleep(Duration::from_millis(5));
        }
    }

    pub fn count_inputs(&self, predicate: impl Fn(&Input) -> bool) -> usize {
        self.inputs.lock().iter().filter(|input| predicate(input)).count()
    }

    pub fn count_connections(&self, index: usize) -> usize {
        self.count_inputs(
            |input| matches!(input, Input::Connected(peer) if *peer == get_peer(index)),
        )
    }

    /// Returns the sequence numbers of the intact messages of one class from relay `index`.
    pub fn list_received(&self, index: usize, is_bulk: bool) -> Vec<u64> {
        let extract = |input: &Input| match input {
            Input::Message { from, message: Message::Transfer(message) }
                if *from == get_peer(index) =>
            {
                match message {
                    transfer::Message::Done { object: ObjectId::Batch(batch, _) } if !is_bulk => {
                        Some(batch.0)
                    }
                    transfer::Message::Shard {
                        object: ObjectId::Batch(batch, _), bytes, ..
                    } if is_bulk => {
                        let number = batch.0;
                        bytes.iter().all(|&byte| byte == number as u8).then_some(number)
                    }
                    _ => None,
                }
            }
            _ => None,
        };
        self.inputs.lock().iter().filter_map(extract).collect()
    }
}

struct ProbeMember(Arc<Probe>, Box<dyn StateMachine>);

impl StateMachine for ProbeMember {
    fn handle_input(&mut self, _now: Time, input: Input) {
        self.0.inputs.lock().push(input);
    }

    fn poll_actions(&mut self, now: Time) -> (Vec<Action>, Time) {
        let mut polls = self.0.polls.lock();
        let actions = if polls.is_empty() { Vec::new() } else { polls.remove(0) };
        (actions, now + Duration::from_millis(2))
    }

    fn get_status(&self, now: Time) -> MemberStatus {
        self.0.status.lock().clone().unwrap_or_else(|| self.1.get_status(now))
    }
}

impl Probe {
    fn build_router(self: Arc<Self>, relay: &RelayHandle) -> Router {
        crate::build_router(relay).layer(map_request(move |request: Request| {
            let (count, order) = (&self.version_failure_count, Ordering::SeqCst);
            let is_refused = request.uri().path() == RELAY_VERSION_PATH
                && count.fetch_update(order, order, |count| count.checked_sub(1)).is_ok();
            std::future::ready(if is_refused { Err(StatusCode::NOT_FOUND) } else { Ok(request) })
        }))
    }

    fn build_environment(
        self: &Arc<Self>,
        production: Environment,
        settings: LinkSettings,
    ) -> Environment {
        let [links, member, router, events] = [self; 4].map(Arc::clone);
        let emulator = Emulator::new(settings)
            .with_filter(move |_| !links.is_partitioned.load(Ordering::SeqCst));
        Environment {
            start_link_threads: crate::LinkThreads::start,
            volume: self.clone(),
            bind_socket: Arc::new(move |address, name| {
                Ok(emulator.wrap_socket((production.bind_socket)(address, name)?, name))
            }),
            generate_key: production.generate_key,
            build_member: Arc::new(move |inner, _| Box::new(ProbeMember(member.clone(), inner))),
            build_router: Arc::new(move |relay| router.clone().build_router(relay)),
            check_health: production.check_health,
            report_event: Arc::new(move |_, event| events.events.lock().push(event.clone())),
        }
    }
}

impl Volume for Probe {
    fn measure_free_bytes(&self) -> io::Result<u64> {
        Ok(1 << 40)
    }

    fn check_writable(&self) -> io::Result<()> {
        self.wait_for_disk();
        if self.is_disk_full.load(Ordering::SeqCst) {
            self.failed_write_count.fetch_add(1, Ordering::SeqCst);
            return Err(io::ErrorKind::StorageFull.into());
        }
        Ok(())
    }

    fn write_probe(&self, _: &std::fs::File) -> io::Result<()> {
        self.wait_for_disk();
        if self.is_probe_failing.load(Ordering::SeqCst) {
            return Err(io::Error::other("the sync failed"));
        }
        Ok(())
    }
}

/// One cascade, with its relays indexed from the first member of the entry group.
pub struct Network {
    pub root: TempDir,
    pub identities: Vec<IdentitySecret>,
    pub directory: Directory,
    authority: IdentitySecret,
    /// Keeps other processes off the ports of relays that are not running.
    _reservations: Vec<socket2::Socket>,
}

/// Binds a free loopback port without listening, so that a relay can still bind it.
fn reserve_port() -> (socket2::Socket, String) {
    let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
    socket.set_reuse_address(true).unwrap();
    socket.bind(&std::net::SocketAddr::from(([127, 0, 0, 1], 0)).into()).unwrap();
    let address = TcpListener::from(socket.try_clone().unwrap()).local_addr().unwrap();
    (socket, address.to_string())
}

/// Reserves a UDP port by binding the TCP port of the same number. It is below the range from which
/// outgoing connections take their ports.
fn reserve_peer_port() -> (socket2::Socket, String) {
    loop {
        let address = format!("127.0.0.1:{}", rand::random_range(2048..8192));
        if let Ok(listener) = TcpListener::bind(&address)
            && UdpSocket::bind(&address).is_ok()
        {
            return (listener.into(), address);
        }
    }
}

impl Network {
    pub fn new() -> Self {
        let generate = || IdentitySecret::generate(&mut rand::rng());
        let identities: Vec<_> = (0..GROUP_COUNT * GROUP_SIZE).map(|_| generate()).collect();
        let mut reservations = Vec::new();
        let mut reserve_address = |(socket, address)| {
            reservations.push(socket);
            address
        };
        let relays = identities.iter().enumerate().map(|(index, identity)| RelayDescriptor {
            name: format!("relay-{index}"),
            bandwidth_mbit: None,
            identity: identity.get_public(),
            peer_address: reserve_address(reserve_peer_port()),
            public_address: reserve_address(reserve_port()),
        });
        let groups = relays.collect::<Vec<_>>().chunks(GROUP_SIZE).map(<[_]>::to_vec).collect();
        let (id, state) = (CascadeId(0), CascadeState::Active);
        let directory = Directory {
            network: Digest([7; 32]),
            version: 0,
            cascades: vec![Cascade { id, state, parameters: Default::default(), groups }],
            bucket_count: 1,
            ..Directory::default()
        };
        let (root, authority) = (TempDir::new().unwrap(), generate());
        let mut network =
            Self { root, identities, directory, authority, _reservations: reservations };
        network.publish_directory();
        network
    }

    /// Signs and writes `self.directory` with the next version.
    pub fn publish_directory(&mut self) {
        self.directory.version += 1;
        let mut signed = SignedDirectory::new(self.directory.clone());
        signed.sign(&self.authority).unwrap();
        write_public_file(&self.root.path().join("directory"), &signed.encode()).unwrap();
    }

    pub fn get_descriptor(&self, index: usize) -> &RelayDescriptor {
        &self.directory.cascades[0].groups[index / GROUP_SIZE][index % GROUP_SIZE]
    }

    pub fn build_config(&self, index: usize) -> RelayConfig {
        let identity_key_file = self.root.path().join(format!("identity-{index}.key"));
        if !identity_key_file.exists() {
            write_identity_file(&identity_key_file, &self.identities[index]).unwrap();
        }
        let keys = vec![(&self.authority).into()];
        let authorities = Authorities { network: self.directory.network, keys, threshold: 1 };
        let location = DirectoryLocation::Path(self.root.path().join("directory"));
        RelayConfig {
            identity_key_file,
            data_directory: self.root.path().join(format!("data-{index}")),
            peer_listen_address: self.get_descriptor(index).peer_address.parse().unwrap(),
            public_listen_address: self.get_descriptor(index).public_address.parse().unwrap(),
            thread_count: None,
            bandwidth_mbit: DEFAULT_BANDWIDTH_MBIT,
            network: ClientConfig::new(location, authorities),
            retention_hours: None,
            archive: None,
        }
    }

    pub async fn start_relay(&self, index: usize) -> (Relay, Arc<Probe>) {
        start_probed_relay(self.build_config(index), LinkSettings::default()).await
    }

    /// Starts relays 0 and 1, and waits until each can send to the other.
    pub async fn start_pair(&self) -> [(Relay, Arc<Probe>); 2] {
        let pair = [self.start_relay(0).await, self.start_relay(1).await];
        let is_linked = |index: usize| pair[index].1.count_connections(1 - index) > 0;
        wait_until("the links", || is_linked(0) && is_linked(1)).await;
        pair
    }
}

pub async fn start_probed_relay(config: RelayConfig, links: LinkSettings) -> (Relay, Arc<Probe>) {
    // The connections of a stopped relay hold the lock until their tasks end.
    let lock_path = config.data_directory.join("lock");
    let is_locked = || std::fs::File::open(&lock_path).is_ok_and(|file| file.try_lock().is_err());
    wait_until("the lock of data_directory", || !is_locked()).await;
    let probe = Arc::<Probe>::default();
    let environment = probe.build_environment(Environment::new(&config), links);
    (Relay::start(environment, config).await.unwrap(), probe)
}

pub async fn stop_relay(relay: Relay) {
    relay.run_until(async {}).await.unwrap();
}
