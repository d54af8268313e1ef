//! A discrete-event simulation of the real trackers of all entry members, over links of 50 to 300 ms.
//! Cascades and sources are models: see `traffic`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use qmix_crypto::{IdentitySecret, PublicIdentity};
use qmix_protocol::committee::Signer;
use qmix_protocol::directory::{Cascade, CascadeState, Directory, Parameters, RelayDescriptor};
use qmix_protocol::open_set::{
    EntryCommittees, EntryMember, MIN_REQUEST_INTERVAL, MemberReport, OpenSet, OpenSetTracker,
    POLL_INTERVAL, ReportRequest, ReportSummary, Service, TrackerOutput,
};
use qmix_protocol::{CascadeId, MemberIndex, Time};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::cheaters::{Attack, Cheaters};
use crate::traffic::{CascadeModel, Traffic};

pub const GROUP_SIZE: usize = 7;
const MAX_CASCADE_COUNT: usize = 48;
const RECONNECT_DELAY: Duration = Duration::from_millis(500);

static IDENTITIES: LazyLock<Vec<(Arc<IdentitySecret>, PublicIdentity)>> = LazyLock::new(|| {
    let generate = |index: usize| {
        let secret = IdentitySecret::from_seed(qmix_crypto::hash_value("test", &(index as u64)).0);
        let public = secret.get_public();
        (Arc::new(secret), public)
    };
    (0..MAX_CASCADE_COUNT * GROUP_SIZE).into_par_iter().map(generate).collect()
});

/// The first `active_count` cascades are active, and the others in reserve.
pub fn build_directory(cascade_count: usize, active_count: usize) -> Directory {
    let describe = |index: usize| RelayDescriptor {
        name: format!("relay-{index}"),
        identity: IDENTITIES[index].1.clone(),
        peer_address: format!("localhost:{}", 2 * index + 1),
        public_address: format!("localhost:{}", 2 * index + 2),
        bandwidth_mbit: None,
    };
    let build = |index: usize| Cascade {
        id: CascadeId(index as u32),
        state: if index < active_count { CascadeState::Active } else { CascadeState::Reserve },
        parameters: Parameters::default(),
        groups: vec![list_nodes(index).map(describe).collect()],
    };
    let cascades = (0..cascade_count).map(build).collect();
    Directory { version: 1, cascades, bucket_count: 1, ..Directory::default() }
}

pub fn list_nodes(cascade: usize) -> Range<usize> {
    cascade * GROUP_SIZE..(cascade + 1) * GROUP_SIZE
}

pub fn build_signers(directory: &Directory, cascade: usize) -> Vec<Signer> {
    let committee = directory.cascades[cascade].build_entry_committee(directory.network);
    let committee = Arc::new(committee.unwrap());
    let build = |(index, node): (u8, usize)| Signer {
        committee: committee.clone(),
        index: MemberIndex(index),
        secret: IDENTITIES[node].0.clone(),
    };
    (0..).zip(list_nodes(cascade)).map(build).collect()
}

pub struct Node {
    pub signer: Signer,
    pub tracker: OpenSetTracker,
    pub output: TrackerOutput,
    pub is_cheater: bool,
    pub is_alive: bool,
    /// The nodes that this one asks, each with the number of its connection.
    connections: BTreeMap<usize, u64>,
    polled_cascades: Vec<CascadeId>,
    held_requests: BTreeMap<u64, Box<Exchange>>,
}

#[derive(Clone)]
struct Exchange {
    requester: usize,
    responder: usize,
    connection: u64,
    start: Time,
    request: ReportRequest,
}

enum Event {
    Poll(usize),
    Send { requester: usize, responder: usize, connection: u64, known: Option<ReportSummary> },
    Request(Exchange),
    HoldEnd { responder: usize, hold: u64 },
    Report(Exchange, Box<MemberReport>),
    Step,
}

/// Returns the extra delay from one node to another, or `None` if the traffic is dropped.
pub type Interference = Box<dyn Fn(usize, usize) -> Option<Duration>>;

pub struct World {
    pub now: Time,
    pub nodes: Vec<Node>,
    pub cascades: Vec<CascadeModel>,
    pub traffic: Traffic,
    pub interference: Interference,
    pub committees: Arc<EntryCommittees>,
    pub cheaters: Cheaters,
    /// Each change of the set or of the accepting cascades, which a failed test prints.
    history: Vec<(Time, String)>,
    rng: ChaCha8Rng,
    delays: Vec<Duration>,
    events: BTreeMap<(Time, u64), Box<Event>>,
    event_count: u64,
}

impl World {
    /// Two random members of every group run `attack`. The world has run for 10 s without load.
    pub fn start(cascade_count: usize, active_count: usize, attack: Attack, seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let directory = Arc::new(build_directory(cascade_count, active_count));
        let committees = Arc::new(EntryCommittees::new(directory.clone()));
        let mut nodes = Vec::new();
        for cascade in 0..cascade_count {
            let cheaters = rand::seq::index::sample(&mut rng, GROUP_SIZE, 2).into_vec();
            for (index, signer) in build_signers(&directory, cascade).into_iter().enumerate() {
                nodes.push(Node::new(
                    Time::default(),
                    signer,
                    &committees,
                    cheaters.contains(&index),
                ));
            }
        }
        let draw_delay = |_| Duration::from_millis(rng.random_range(50..=300));
        let mut world = Self {
            now: Time::default(),
            delays: (0..nodes.len().pow(2)).map(draw_delay).collect(),
            cascades: (0..cascade_count).map(|id| CascadeModel::new(id < active_count)).collect(),
            traffic: Traffic::default(),
            interference: Box::new(|_, _| Some(Duration::ZERO)),
            cheaters: Cheaters::new(attack),
            nodes,
            committees,
            rng,
            history: Vec::new(),
            events: BTreeMap::new(),
            event_count: 0,
        };
        for node in 0..world.nodes.len() {
            let phase = POLL_INTERVAL.mul_f64(world.rng.random());
            world.schedule(phase, Event::Poll(node));
        }
        world.schedule(Duration::ZERO, Event::Step);
        world.run_for(10.0);
        world.traffic.reset_statistics();
        world
    }

    pub fn run_for(&mut self, seconds: f64) {
        self.run_until(seconds, |_| false);
    }

    /// Returns the seconds after which `condition` held, or `None` after `timeout_seconds`.
    pub fn run_until(
        &mut self,
        timeout_seconds: f64,
        mut condition: impl FnMut(&Self) -> bool,
    ) -> Option<f64> {
        let (start, end) = (self.now, self.now + Duration::from_secs_f64(timeout_seconds));
        while let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= end) {
            self.now = entry.key().0;
            let event = *entry.remove();
            let is_step = matches!(event, Event::Step);
            self.handle_event(event);
            if is_step && condition(self) {
                return Some(self.now.since(start).as_secs_f64());
            }
        }
        None
    }

    /// Returns the set with the highest rank that an honest member holds.
    pub fn get_set(&self) -> &OpenSet {
        let nodes = self.nodes.iter().filter(|node| !node.is_cheater);
        nodes.map(|node| &node.output.view.set).max_by_key(|set| set.get_rank()).unwrap()
    }

    /// Returns the cascades that take packets.
    pub fn list_accepting(&self) -> BTreeSet<usize> {
        (0..self.cascades.len()).filter(|&index| self.cascades[index].is_accepting).collect()
    }

    pub fn count_activations(&self) -> usize {
        self.cascades.iter().map(|cascade| cascade.activation_count).sum()
    }

    /// Drops all traffic between the entry groups of `cascades` and the others.
    pub fn partition(&mut self, cascades: Range<usize>) {
        let is_inside = move |node: usize| cascades.contains(&(node / GROUP_SIZE));
        self.interference =
            Box::new(move |from, to| (is_inside(from) == is_inside(to)).then_some(Duration::ZERO));
    }

    pub fn kill_entry_group(&mut self, cascade: usize) {
        list_nodes(cascade).for_each(|node| self.nodes[node].is_alive = false);
    }

    /// Restarts the members with their stored certificates, or with empty disks.
    pub fn restart_entry_group(&mut self, cascade: usize, keeps_disks: bool) {
        for node in &mut self.nodes[list_nodes(cascade)] {
            let stored = node.output.view.set.get_certificate().filter(|_| keeps_disks).cloned();
            *node = Node::new(self.now, node.signer.clone(), &self.committees, node.is_cheater);
            let (signer, committees) = (node.signer.clone(), self.committees.clone());
            node.tracker = OpenSetTracker::new(self.now, signer, committees, stored).unwrap();
        }
    }

    /// Gives all members a directory version in which `cascade` has `state`.
    pub fn publish_state(&mut self, cascade: usize, state: CascadeState) {
        let mut directory = Directory::clone(&self.committees.directory);
        directory.version += 1;
        directory.cascades[cascade].state = state;
        self.committees = Arc::new(EntryCommittees::new(Arc::new(directory)));
        for node in &mut self.nodes {
            assert!(node.tracker.apply_directory(self.now, self.committees.clone()));
        }
    }

    fn schedule(&mut self, delay: Duration, event: Event) -> u64 {
        self.event_count += 1;
        self.events.insert((self.now + delay, self.event_count), Box::new(event));
        self.event_count
    }

    fn get_delay(&self, from: usize, to: usize) -> Option<Duration> {
        let delay = self.delays[from.min(to) * self.nodes.len() + from.max(to)];
        let are_alive = self.nodes[from].is_alive && self.nodes[to].is_alive;
        Some(delay + (self.interference)(from, to).filter(|_| are_alive)?)
    }

    /// The first request follows after two round trips, for TCP and TLS.
    fn connect(&mut self, requester: usize, responder: usize, connection: u64, wait: Duration) {
        let handshake = 4 * self.get_delay(requester, responder).unwrap_or_default();
        let event = Event::Send { requester, responder, connection, known: None };
        self.schedule(wait + handshake, event);
    }

    fn fail_exchange(&mut self, exchange: &Exchange) {
        let wait = (exchange.start + exchange.request.get_timeout()).since(self.now);
        let Exchange { requester, responder, connection, .. } = *exchange;
        self.connect(requester, responder, connection, wait + RECONNECT_DELAY);
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Poll(node) => {
                self.schedule(POLL_INTERVAL, Event::Poll(node));
                if self.nodes[node].is_alive {
                    self.poll_node(node);
                }
            }
            Event::Send { requester, responder, connection, known } => {
                let node = &self.nodes[requester];
                if node.connections.get(&responder) != Some(&connection) {
                    return;
                }
                let request = node.tracker.build_request(name_node(responder).cascade, known);
                let exchange =
                    Exchange { requester, responder, connection, start: self.now, request };
                match self.get_delay(requester, responder) {
                    Some(delay) => drop(self.schedule(delay, Event::Request(exchange))),
                    None => self.fail_exchange(&exchange),
                }
            }
            Event::Request(exchange) => {
                let responder = exchange.responder;
                if self.nodes[responder].output.report_source.has_update(&exchange.request) {
                    return self.respond(exchange);
                }
                let hold = self.event_count + 1;
                self.schedule(exchange.request.get_hold_time(), Event::HoldEnd { responder, hold });
                self.nodes[responder].held_requests.insert(hold, Box::new(exchange));
            }
            Event::HoldEnd { responder, hold } => {
                if let Some(exchange) = self.nodes[responder].held_requests.remove(&hold) {
                    self.respond(*exchange);
                }
            }
            Event::Report(exchange, report) => self.deliver_report(exchange, *report),
            Event::Step => {
                self.schedule(Traffic::STEP, Event::Step);
                let directory = self.committees.directory.clone();
                for (index, cascade) in self.cascades.iter_mut().enumerate() {
                    let state = directory.cascades[index].state;
                    cascade.update(self.now, state, &self.nodes[list_nodes(index)], &mut self.rng);
                }
                self.traffic.step(&self.nodes, &mut self.cascades);
                self.cheaters.forge_certificates(self.now, &self.nodes, &self.committees);
                self.record_state();
            }
        }
    }

    fn record_state(&mut self) {
        let state = format!("{}; accepting {:?}", self.get_set(), self.list_accepting());
        if self.history.last().is_none_or(|(_, last)| *last != state) {
            self.history.push((self.now, state));
        }
    }

    fn poll_node(&mut self, index: usize) {
        let (node, cascade) = (&mut self.nodes[index], &self.cascades[index / GROUP_SIZE]);
        let state = self.committees.directory.cascades[index / GROUP_SIZE].state;
        let service = cascade.get_service(state, &node.output.view);
        let mut output = node.tracker.poll(self.now, service, cascade.measure_load(&mut self.rng));
        if node.is_cheater {
            self.cheaters.falsify_report(self.now, &node.signer, &mut output.report_source);
        }
        let is_changed = output.report_source.differs_beyond_load(&node.output.report_source);
        node.output = output;
        if is_changed {
            let source = &node.output.report_source;
            let (updated, held): (BTreeMap<_, _>, _) = (std::mem::take(&mut node.held_requests))
                .into_iter()
                .partition(|(_, exchange)| source.has_update(&exchange.request));
            node.held_requests = held;
            updated.into_values().for_each(|exchange| self.respond(*exchange));
        }
        let node = &mut self.nodes[index];
        let cascades = node.tracker.list_polled_cascades();
        if cascades != node.polled_cascades {
            node.connections.retain(|&other, _| cascades.contains(&name_node(other).cascade));
            let mut added = Vec::from_iter(cascades.iter().flat_map(|id| list_nodes(id.index())));
            added.retain(|other| *other != index && !node.connections.contains_key(other));
            node.polled_cascades = cascades;
            for responder in added {
                let connection = self.event_count;
                self.nodes[index].connections.insert(responder, connection);
                self.connect(index, responder, connection, Duration::ZERO);
            }
        }
    }

    fn respond(&mut self, exchange: Exchange) {
        let node = &self.nodes[exchange.responder];
        let is_silent = node.is_cheater && self.cheaters.attack == Attack::Silent;
        match self.get_delay(exchange.responder, exchange.requester).filter(|_| !is_silent) {
            Some(delay) => {
                let report = node.output.report_source.build_report(&exchange.request);
                self.schedule(delay, Event::Report(exchange, report.into()));
            }
            None => self.fail_exchange(&exchange),
        }
    }

    fn deliver_report(&mut self, exchange: Exchange, report: MemberReport) {
        let Exchange { requester, responder, connection, start, .. } = exchange;
        let node = &mut self.nodes[requester];
        if self.now.since(start) > exchange.request.get_timeout() || !node.is_alive {
            return self.fail_exchange(&exchange);
        }
        if node.connections.get(&responder) == Some(&connection) {
            let known = Some(report.summary);
            node.tracker.handle_report(self.now, name_node(responder), report);
            let wait = (start + MIN_REQUEST_INTERVAL).since(self.now);
            self.schedule(wait, Event::Send { requester, responder, connection, known });
        }
    }
}

impl Drop for World {
    fn drop(&mut self) {
        for (time, state) in self.history.iter().filter(|_| std::thread::panicking()) {
            println!("{:.1} s: {state}", time.0.as_secs_f64());
        }
    }
}

impl Node {
    fn new(now: Time, signer: Signer, committees: &Arc<EntryCommittees>, is_cheater: bool) -> Self {
        let mut tracker =
            OpenSetTracker::new(now, signer.clone(), committees.clone(), None).unwrap();
        Self {
            output: tracker.poll(now, Service::NotReady, Default::default()),
            signer,
            tracker,
            is_cheater,
            is_alive: true,
            connections: BTreeMap::new(),
            polled_cascades: Vec::new(),
            held_requests: BTreeMap::new(),
        }
    }
}

fn name_node(node: usize) -> EntryMember {
    let (cascade, member) = (node / GROUP_SIZE, node % GROUP_SIZE);
    EntryMember { cascade: CascadeId(cascade as u32), member: MemberIndex(member as u8) }
}
