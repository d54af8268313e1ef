//! A cascade of `Keys` modules in memory, in which the test decides the batches.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use qmix_crypto::{Digest, IdentitySecret, LayerPublicKey, LayerSecret, Signature};
use qmix_protocol::certificate::BatchPosition;
use qmix_protocol::committee::{Committee, Signer};
use qmix_protocol::context::{Context, MemberConfig};
use qmix_protocol::directory::{Directory, Parameters};
use qmix_protocol::driver::DiskState;
use qmix_protocol::keys::{KeyLedger, Keys, LayerIndex, Message, SecretsFile};
use qmix_protocol::report::{Report, ReportBody, SignedReport, Value};
use qmix_protocol::{
    Action, BatchNumber, CascadeId, Epoch, GroupIndex, MemberIndex, MemberSet, Peer, Time,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

pub const MEMBER_COUNT: usize = 7;
pub const LAYER_COUNT: usize = 21;

/// Receives sender, receiver and message, and returns whether to deliver the message.
type Interceptor = Box<dyn FnMut(usize, usize, &mut Message) -> bool>;

pub struct Node {
    pub context: Context,
    pub keys: Keys,
    pub disk: DiskState,
    pub is_running: bool,
}

/// Node `7 * group + member` is that member of that group.
pub struct Harness {
    pub nodes: Vec<Node>,
    pub ledgers: Vec<KeyLedger>,
    pub epoch: Epoch,
    pub interceptor: Interceptor,
    next_batch: BatchNumber,
    now: Time,
    rng: ChaCha20Rng,
}

fn get_peer(index: usize) -> Peer {
    Peer {
        group: GroupIndex((index / MEMBER_COUNT) as u8),
        member: MemberIndex((index % MEMBER_COUNT) as u8),
    }
}

impl Harness {
    pub fn new(group_count: usize, reseed_epoch_count: u32) -> Self {
        let mut rng = ChaCha20Rng::seed_from_u64(1);
        let network = Digest([7; 32]);
        let secrets: Vec<_> =
            (0..group_count * MEMBER_COUNT).map(|_| IdentitySecret::generate(&mut rng)).collect();
        let committees: Vec<_> = ((0..).zip(secrets.chunks(MEMBER_COUNT)))
            .map(|(group, secrets)| {
                let identities = secrets.iter().map(IdentitySecret::get_public).collect();
                Arc::new(
                    Committee::new(network, CascadeId(0), GroupIndex(group), identities).unwrap(),
                )
            })
            .collect();
        let directory = Directory { network, version: 1, bucket_count: 1, ..Directory::default() };
        let nodes = (secrets.into_iter().enumerate())
            .map(|(index, secret)| {
                let peer = get_peer(index);
                let committee = committees[peer.group.index()].clone();
                let config = MemberConfig {
                    signer: Signer { committee, index: peer.member, secret: Arc::new(secret) },
                    committees: committees.clone(),
                    parameters: Parameters { reseed_epoch_count, ..Parameters::default() },
                    directory: Arc::new(directory.clone()),
                };
                let (mut context, disk) =
                    (Context::new(config, rng.random(), Time::default()), DiskState::default());
                let keys = Keys::new(&mut context, &disk, &KeyLedger::default()).unwrap();
                Node { context, keys, disk, is_running: true }
            })
            .collect();
        Self {
            nodes,
            ledgers: vec![KeyLedger::default(); group_count],
            epoch: Epoch(0),
            interceptor: Box::new(|_, _, _| true),
            next_batch: BatchNumber::CEREMONY,
            now: Time::default(),
            rng,
        }
    }

    pub fn committee(&self) -> Arc<Committee> {
        self.nodes[0].context.committee().clone()
    }

    /// Delivers messages for three seconds of virtual time.
    pub fn run(&mut self) {
        for _ in 0..30 {
            self.now = self.now + Duration::from_millis(100);
            let mut queue = VecDeque::new();
            for index in 0..self.nodes.len() {
                self.poll_node(index, &mut queue);
            }
            while let Some((from, to, mut message)) = queue.pop_front() {
                let node = &mut self.nodes[to];
                if node.is_running && (self.interceptor)(from, to, &mut message) {
                    node.keys.handle_message(&mut node.context, get_peer(from), message);
                    self.poll_node(to, &mut queue);
                }
            }
        }
    }

    /// Executes a node's actions, and asserts that no secret reaches a member that is not a holder.
    fn poll_node(&mut self, index: usize, queue: &mut VecDeque<(usize, usize, Message)>) {
        let node = &mut self.nodes[index];
        if !node.is_running {
            return;
        }
        node.context.now = self.now;
        node.keys.poll(&mut node.context);
        let committee = node.context.committee().clone();
        let assert_holder = |peer: Peer, layers: Vec<LayerIndex>| {
            for layer in layers {
                assert_eq!(peer.group, committee.group);
                assert!(
                    committee.get_holders(layer.into()).contains(peer.member),
                    "{peer:?} got layer {layer}"
                );
            }
        };
        for action in node.context.take_actions().0 {
            match action {
                Action::Send { to, message: qmix_protocol::Message::Keys(message) } => {
                    assert_holder(to, list_sent_layers(&message));
                    queue.push_back((
                        index,
                        to.group.index() * MEMBER_COUNT + to.member.index(),
                        message,
                    ));
                }
                Action::WriteSecrets(secrets) => {
                    assert_holder(
                        get_peer(index),
                        list_stored_layers(&SecretsFile::decode(&secrets.0).unwrap()),
                    );
                    node.disk.secrets = secrets;
                }
                Action::PutRecord { key, value } => drop(node.disk.records.insert(key, value)),
                Action::DeleteRecord(key) => drop(node.disk.records.remove(&key)),
                other => panic!("unexpected action {other:?}"),
            }
        }
    }

    pub fn build_report(&self, index: usize) -> Option<Report> {
        let node = &self.nodes[index];
        Some(Report {
            batch: self.next_batch,
            member: get_peer(index).member,
            suspects: MemberSet::EMPTY,
            keys: node.keys.build_report(&node.context)?,
            body: ReportBody::Ceremony,
        })
    }

    pub fn is_report_valid(&self, group: usize, report: &Report) -> bool {
        let context = &self.nodes[group * MEMBER_COUNT].context;
        self.ledgers[group].is_report_valid(context.committee(), &context.config.parameters, report)
    }

    /// Decides the first five reports of each group, after `edit_report`.
    pub fn decide_batch(&mut self, is_last_of_epoch: bool, edit_report: impl Fn(&mut Report)) {
        let position =
            BatchPosition { number: self.next_batch, epoch: self.epoch, is_last_of_epoch };
        let position = Some(position).filter(|position| position.number != BatchNumber::CEREMONY);
        for group in 0..self.ledgers.len() {
            let indexes = group * MEMBER_COUNT..(group + 1) * MEMBER_COUNT;
            let running: Vec<_> = indexes.filter(|&index| self.nodes[index].is_running).collect();
            let reports: Vec<_> =
                (running.iter().filter_map(|&index| self.build_report(index)).take(5))
                    .map(|mut report| {
                        edit_report(&mut report);
                        assert!(self.is_report_valid(group, &report));
                        SignedReport { report, signature: Signature([0; 64]) }
                    })
                    .collect();
            assert_eq!(reports.len(), 5, "group {group} has too few reports");
            let config = &self.nodes[running[0]].context.config;
            self.ledgers[group].apply(
                &config.signer.committee,
                &config.parameters,
                position,
                &Value { reports },
            );
            for index in running {
                let node = &mut self.nodes[index];
                node.keys.handle_decision(&mut node.context, &self.ledgers[group]);
            }
        }
        self.next_batch = self.next_batch.next();
        if is_last_of_epoch {
            self.epoch = self.epoch.next();
        }
        self.run();
    }

    pub fn run_ceremony(&mut self) {
        self.run();
        self.decide_batch(false, |_| {});
    }

    /// Decides and retires the open epoch's last batch.
    pub fn finish_epoch(&mut self) {
        let epoch = self.epoch;
        self.decide_batch(true, |_| {});
        for node in self.nodes.iter_mut().filter(|node| node.is_running) {
            node.keys.erase_through(&mut node.context, epoch);
        }
        self.run();
    }

    /// Starts a node from its disk and its group's current ledger, and reconnects it.
    pub fn restart(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        node.context = Context::new(node.context.config.clone(), self.rng.random(), self.now);
        node.keys =
            Keys::new(&mut node.context, &node.disk, &self.ledgers[index / MEMBER_COUNT]).unwrap();
        node.is_running = true;
        for other in 0..self.nodes.len() {
            if other != index && (other / MEMBER_COUNT).abs_diff(index / MEMBER_COUNT) <= 1 {
                for (local, remote) in [(index, other), (other, index)] {
                    let node = &mut self.nodes[local];
                    node.keys.handle_connected(&mut node.context, get_peer(remote));
                }
            }
        }
    }

    pub fn read_secrets(&self, index: usize) -> SecretsFile {
        SecretsFile::decode(&self.nodes[index].disk.secrets.0).unwrap()
    }

    /// Returns the keys of `group` that node 0 would give to a source.
    pub fn get_certified_keys(&self, group: usize, epoch: Epoch) -> Vec<LayerPublicKey> {
        let certificate = &self.nodes[0].keys.epoch_keys()[&epoch].certificates[group];
        assert!(
            self.nodes[group * MEMBER_COUNT]
                .context
                .committee()
                .verify_certificate(certificate)
                .is_some()
        );
        certificate.statement.layer_keys.clone()
    }

    /// Asserts that each running node has exactly the certified keys of its layers, for the open
    /// epoch and the next, and that its coin shares verify.
    pub fn assert_keys_are_usable(&self) {
        for (index, node) in self.nodes.iter().enumerate().filter(|(_, node)| node.is_running) {
            let Peer { group, member } = get_peer(index);
            for epoch in [self.epoch, self.epoch.next()] {
                let secrets = node
                    .keys
                    .get_layer_secrets(epoch)
                    .unwrap_or_else(|| panic!("node {index}, epoch {epoch}"));
                for (layer, key) in
                    self.get_certified_keys(group.index(), epoch).into_iter().enumerate()
                {
                    let expected =
                        node.context.committee().get_holders(layer).contains(member).then_some(key);
                    assert_eq!(secrets[layer].as_ref().map(LayerSecret::get_public), expected);
                }
                assert_eq!(node.keys.epoch_keys().contains_key(&epoch), group == GroupIndex(0));
            }
            let (signer, verifier) = node.keys.get_coin().unwrap();
            let share = signer.unwrap().sign_share(&Digest::default());
            assert!(verifier.verify_share(member.index(), &Digest::default(), &share));
            assert_eq!(
                verifier,
                self.nodes[group.index() * MEMBER_COUNT].keys.get_coin().unwrap().1
            );
        }
    }
}

fn list_sent_layers(message: &Message) -> Vec<LayerIndex> {
    match message {
        Message::Dealing(dealing) => dealing.contributions.keys().copied().collect(),
        Message::Secrets(shared) => (shared.dealings.iter().map(|dealing| &dealing.contributions))
            .chain(shared.seeds.iter().map(|(_, seeds)| seeds))
            .chain([&shared.coin_seeds])
            .flat_map(|secrets| secrets.keys().copied())
            .collect(),
        _ => Vec::new(),
    }
}

fn list_stored_layers(file: &SecretsFile) -> Vec<LayerIndex> {
    let contributions = file.iter_dealings().flat_map(|dealing| dealing.contributions.keys());
    let seeds = file.iter_seeds().map(|(_, layer, _)| layer);
    contributions.chain(file.coin_seeds().keys()).copied().chain(seeds).collect()
}
