//! The transfer modules of seven members, with links that the test controls.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use qmix_crypto::{Digest, IdentitySecret, LayerLayout};
use qmix_protocol::blob::{Blob, BlobId, Manifest};
use qmix_protocol::committee::{Committee, Signer};
use qmix_protocol::context::{Context, MemberConfig};
use qmix_protocol::directory::{Cascade, CascadeState, Directory, Parameters};
use qmix_protocol::driver::{BlobReader, Job, JobOutput};
use qmix_protocol::transfer::{ErasureCode, Fragment, Message, Missing, ObjectId, Part, Transfers};
use qmix_protocol::{Action, BatchNumber, CascadeId, GroupIndex, MemberIndex, Peer, Time};
use rand::{RngCore, SeedableRng};

/// The packets after the first layer of order 1, which [`HOLDERS`] send to [`JOINER`]. Holder 1
/// pushes only its header.
pub const STEP: ObjectId = build_step(1);
pub const HOLDERS: [u8; 5] = [0, 1, 3, 4, 6];
pub const JOINER: u8 = 2;
/// It holds neither of the first two layers.
pub const OUTSIDER: u8 = 5;

pub const fn build_step(batch: u64) -> ObjectId {
    ObjectId::Batch(BatchNumber(batch), Part::Step { step: 1, slice: 0 })
}

pub fn build_blob(seed: u64, byte_count: usize, chunk_length: usize) -> Blob {
    let mut bytes = vec![0; byte_count];
    rand_chacha::ChaCha8Rng::seed_from_u64(seed).fill_bytes(&mut bytes);
    Blob::split(bytes.into(), chunk_length)
}

/// Encodes `blob` as a step.
pub fn encode_fragment(blob: &Blob, sender: u8) -> Fragment {
    encode_object(STEP, blob, sender)
}

pub fn encode_object(object: ObjectId, blob: &Blob, sender: u8) -> Fragment {
    let code = ErasureCode::for_object(LayerLayout::with_order(2, 1).unwrap(), object);
    Fragment::encode(blob, code, MemberIndex(sender))
}

struct EmptyDisk;

impl BlobReader for EmptyDisk {
    fn get_blob_length(&self, _: BlobId) -> io::Result<u64> {
        Err(io::ErrorKind::NotFound.into())
    }

    fn read_manifest(&self, _: BlobId) -> io::Result<Manifest> {
        Err(io::ErrorKind::NotFound.into())
    }

    fn read_blob(&self, _: BlobId, _: u64, _: &mut [u8]) -> io::Result<()> {
        Err(io::ErrorKind::NotFound.into())
    }
}

pub struct Node {
    pub context: Context,
    pub transfers: Transfers,
    pub objects: BTreeMap<ObjectId, Blob>,
    /// It stays missing until `expected` arrives.
    missing: Option<(Missing, Blob)>,
    pub decoded: Vec<Blob>,
    pub refuted: Vec<ObjectId>,
    pub cancellations: Vec<(u8, ObjectId)>,
    pub received_shard_bytes: usize,
    pub received_request_count: usize,
    /// Messages to it are lost.
    pub is_disconnected: bool,
}

impl Node {
    fn run_job(&mut self, job: Job) {
        let JobOutput::Transfer(output) = (job.function)(&EmptyDisk).0 else {
            panic!("the job belongs to another module")
        };
        let decoded = self.transfers.handle_job(&mut self.context, output);
        self.decoded.extend(decoded.map(|(_, blob)| blob));
    }

    /// Runs the queued jobs, and keeps the other actions queued.
    pub fn run_jobs(&mut self) {
        for action in self.context.take_actions().0 {
            match action {
                Action::RunJob(job) => self.run_job(job),
                action => self.context.actions.push(action),
            }
        }
    }
}

pub struct Group(Vec<Node>);

impl Group {
    pub fn new() -> Self {
        Self::with_layout(LayerLayout::with_order(2, 1).unwrap())
    }

    pub fn with_layout(layout: LayerLayout) -> Self {
        let secrets: Vec<_> = (0..7).map(|index| IdentitySecret::from_seed([index; 32])).collect();
        let identities = secrets.iter().map(IdentitySecret::get_public).collect();
        let network = Digest::default();
        let committee = Committee::new(network, CascadeId(0), GroupIndex(0), identities);
        let mut committee = committee.unwrap();
        committee.layout = layout;
        let committee = Arc::new(committee);
        let directory = Directory { network, version: 1, bucket_count: 1, ..Directory::default() };
        let build_node = |(index, secret)| {
            let (index, secret) = (MemberIndex(index), Arc::new(secret));
            let config = MemberConfig {
                signer: Signer { committee: committee.clone(), index, secret },
                committees: vec![committee.clone()],
                parameters: Parameters::default(),
                directory: Arc::new(directory.clone()),
            };
            Node {
                context: Context::new(config, [0; 32], Time::default()),
                transfers: Transfers::default(),
                objects: BTreeMap::new(),
                missing: None,
                decoded: Vec::new(),
                refuted: Vec::new(),
                cancellations: Vec::new(),
                received_shard_bytes: 0,
                received_request_count: 0,
                is_disconnected: false,
            }
        };
        Self((0..).zip(secrets).map(build_node).collect())
    }

    pub fn get_node(&mut self, member: u8) -> &mut Node {
        &mut self.0[usize::from(member)]
    }

    /// Publishes a directory version in which the cascade has `admission_rate`.
    pub fn set_admission_rate(&mut self, admission_rate: u32) {
        let parameters = Parameters { admission_rate, ..Parameters::default() };
        let cascade =
            Cascade { id: CascadeId(0), state: CascadeState::Active, parameters, groups: vec![] };
        for node in &mut self.0 {
            Arc::make_mut(&mut node.context.config.directory).cascades = vec![cascade.clone()];
        }
    }

    pub fn expect_object(&mut self, member: u8, missing: Missing, expected: &Blob) {
        self.get_node(member).missing = Some((missing, expected.clone()));
        self.run_until_idle();
    }

    /// The member loses its memory, and its peers see a new connection.
    pub fn restart_member(&mut self, member: u8) {
        let node = self.get_node(member);
        (node.transfers, node.decoded) = Default::default();
        let peer = Peer { group: GroupIndex(0), member: MemberIndex(member) };
        self.0.iter_mut().for_each(|node| node.transfers.handle_connected(&node.context, peer));
    }

    pub fn push_fragment(&mut self, sender: u8, object: ObjectId, fragment: Fragment) {
        let node = self.get_node(sender);
        node.transfers.push_fragment(&mut node.context, object, fragment);
        self.run_until_idle();
    }

    pub fn push_blob(&mut self, senders: &[u8], object: ObjectId, blob: &Blob) {
        for &sender in senders {
            self.push_fragment(sender, object, encode_fragment(blob, sender));
        }
    }

    pub fn deliver_message(&mut self, from: u8, to: u8, message: Message) {
        let node = self.get_node(to);
        if node.is_disconnected {
            return;
        }
        if let Message::Shard { bytes, .. } = &message {
            node.received_shard_bytes += bytes.len();
        }
        node.received_request_count += usize::from(matches!(message, Message::Request { .. }));
        let from = Peer { group: GroupIndex(0), member: MemberIndex(from) };
        let get_blob = |object| node.objects.get(&object).cloned();
        node.refuted.extend(node.transfers.handle_message(
            &mut node.context,
            from,
            message,
            get_blob,
        ));
    }

    /// Returns whether the member did anything.
    fn poll_member(&mut self, member: u8) -> bool {
        let node = self.get_node(member);
        node.missing.take_if(|(_, expected)| node.decoded.contains(expected));
        let missing = node.missing.as_ref().map(|(missing, _)| *missing);
        node.transfers.poll(&mut node.context, missing.as_slice());
        let actions = node.context.take_actions().0;
        let is_active = !actions.is_empty();
        for action in actions {
            let node = self.get_node(member);
            match action {
                Action::Send { to, message: qmix_protocol::Message::Transfer(message) } => {
                    self.deliver_message(member, to.member.0, message);
                }
                Action::CancelShards { to, object } => {
                    node.cancellations.push((to.member.0, object))
                }
                Action::RunJob(job) => node.run_job(job),
                _ => {}
            }
        }
        is_active
    }

    /// Delivers all messages and runs all jobs, without advancing the clock.
    pub fn run_until_idle(&mut self) {
        while (0..7).filter(|&member| self.poll_member(member)).count() > 0 {}
    }

    pub fn run_for(&mut self, duration: Duration) {
        const TICK: Duration = Duration::from_millis(100);
        for _ in 0..duration.as_millis() / TICK.as_millis() {
            self.0.iter_mut().for_each(|node| node.context.now = node.context.now + TICK);
            self.run_until_idle();
        }
    }
}
