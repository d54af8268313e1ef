//! A cascade of one group of production members, in virtual time on a perfect network.
//!
//! With one group, no later replay filter or shuffle can make up for a failed defence.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use qmix::devnet::NetworkSpec;
use qmix::devnet::network::MAILBOXES_PER_BUCKET;
use qmix_crypto::packet::{
    POSTED_PACKET_BYTES, SelectorRanges, convert_packets, encode_body, peel_layers, wrap_packets,
};
use qmix_crypto::{
    BUCKET_ENTRY_BYTES, Digest, LayerContext, LayerSecret, LayerSeed, TipId, hash_packet, seal_tip,
};
use qmix_lab::simulator::disk::{BulkWrite, Disk, enqueue_actions};
use qmix_protocol::api::{InclusionQuery, InclusionResponse, Request, Response, SubmitResponse};
use qmix_protocol::blob::{Blob, CHUNK_PACKET_COUNT};
use qmix_protocol::committee::Committee;
use qmix_protocol::context::MemberConfig;
use qmix_protocol::directory::Parameters;
use qmix_protocol::driver::{RequestId, StateMachine};
use qmix_protocol::keys::SecretsFile;
use qmix_protocol::member::Member;
use qmix_protocol::{
    Action, BatchNumber, Epoch, GroupIndex, Input, MemberIndex, MemberSet, Message, Peer, Time,
    entry,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::member_configs::build_member_configs;

pub const MIN_BATCH_SIZE: usize = 30;
/// Every selector range has a bucket, so the output holds all cover.
pub const BUCKET_COUNT: u32 = 64;
/// The delay of every message, write and job.
const TICK: Duration = Duration::from_millis(20);
const INJECTED_REQUEST: RequestId = RequestId(u64::MAX);
const VIRTUAL_TIMEOUT: Duration = Duration::from_secs(120);

/// Returns the messages that replace one that the member sends.
pub type Interceptor = Box<dyn FnMut(MemberIndex, Message) -> Vec<Message>>;

pub struct Node {
    pub config: MemberConfig,
    member: Member,
    inputs: Vec<Input>,
    pub disk: Disk,
}

/// A bucket entry and the packet that carries it.
pub struct Tip {
    pub entry: Vec<u8>,
    pub packet: Bytes,
}

pub struct Group {
    pub spec: NetworkSpec,
    pub committee: Arc<Committee>,
    pub nodes: Vec<Node>,
    pub rng: ChaCha8Rng,
    pub now: Time,
    pub interceptor: Interceptor,
    /// Every message, with its sender.
    pub messages: Vec<(MemberIndex, Message)>,
    /// The seed of each layer in epoch 0.
    pub seeds: Vec<LayerSeed>,
    acknowledged_lanes: MemberSet,
    responses: BTreeMap<RequestId, Option<Response>>,
}

impl Group {
    /// Runs the key ceremony.
    pub fn start() -> Self {
        Self::start_with_buckets(BUCKET_COUNT)
    }

    pub fn start_with_buckets(bucket_count: u32) -> Self {
        let spec = NetworkSpec {
            seed: Digest([1; 32]),
            group_count: 1,
            mailbox_count: bucket_count * MAILBOXES_PER_BUCKET,
            parameters: Parameters {
                min_batch_size: MIN_BATCH_SIZE as u32,
                ..Parameters::default()
            },
            ..NetworkSpec::generate_default()
        };
        let configs = build_member_configs(&spec);
        assert_eq!(configs[0].1.directory.bucket_count, bucket_count);
        let committee = configs[0].1.signer.committee.clone();
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let nodes = configs.into_iter().map(|(_, config)| {
            let member =
                Member::new(config.clone(), Default::default(), rng.random(), Time::default());
            Node { config, member: member.unwrap(), inputs: Vec::new(), disk: Disk::default() }
        });
        Self {
            nodes: nodes.collect(),
            committee,
            spec,
            rng,
            now: Time::default(),
            interceptor: Box::new(|_, message| vec![message]),
            messages: Vec::new(),
            seeds: Vec::new(),
            acknowledged_lanes: MemberSet::EMPTY,
            responses: BTreeMap::new(),
        }
        .finish_ceremony()
    }

    fn finish_ceremony(mut self) -> Self {
        self.run_until(|group| group.is_accepting(Epoch(0)));
        let mut seeds = BTreeMap::new();
        for node in &self.nodes {
            let file = SecretsFile::decode(&node.disk.load_state().secrets.0).unwrap();
            seeds.extend(file.iter_seeds().map(|(_, layer, seed)| (layer, seed.seed.clone())));
        }
        self.seeds = seeds.into_values().collect();
        self
    }

    pub fn is_accepting(&self, epoch: Epoch) -> bool {
        let mut statuses = self.nodes.iter().map(|node| node.member.get_status(self.now));
        statuses.all(|status| status.refusal.is_none() && status.submission_epoch == Some(epoch))
    }

    /// Starts the member again from its disk.
    pub fn restart_member(&mut self, member: MemberIndex) {
        let node = &mut self.nodes[member.index()];
        let (config, disk) = (node.config.clone(), node.disk.load_state());
        node.member = Member::new(config, disk, self.rng.random(), self.now).unwrap();
        node.inputs.clear();
    }

    pub fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        let deadline = self.now + VIRTUAL_TIMEOUT;
        while !is_done(self) {
            assert!(self.now < deadline, "the condition is false after {VIRTUAL_TIMEOUT:?}");
            self.now = self.now + TICK;
            let inputs: Vec<_> =
                self.nodes.iter_mut().map(|node| std::mem::take(&mut node.inputs)).collect();
            (0..)
                .map(MemberIndex)
                .zip(inputs)
                .for_each(|(member, inputs)| self.poll_member(member, inputs));
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        self.run_until(|group| group.now >= end);
    }

    fn poll_member(&mut self, member: MemberIndex, inputs: Vec<Input>) {
        let node = &mut self.nodes[member.index()];
        inputs.into_iter().for_each(|input| node.member.handle_input(self.now, input));
        let mut steps = VecDeque::new();
        let mut actions = enqueue_actions(&mut steps, node.member.poll_actions(self.now).0);
        actions.extend(steps.into_iter().filter_map(|step| node.disk.apply_step(step)));
        actions.into_iter().for_each(|action| self.execute_action(member, action));
    }

    fn execute_action(&mut self, member: MemberIndex, action: Action) {
        let Node { disk, inputs, .. } = &mut self.nodes[member.index()];
        match action {
            Action::Send { to, message } => {
                for message in (self.interceptor)(member, message) {
                    if let Message::Entry(entry::Message::AcknowledgeBlock { .. }) = message {
                        self.acknowledged_lanes.insert(to.member);
                    }
                    self.messages.push((member, message.clone()));
                    let from = Peer { group: GroupIndex(0), member };
                    self.nodes[to.member.index()].inputs.push(Input::Message { from, message });
                }
            }
            Action::Respond { id: INJECTED_REQUEST, .. } => {}
            Action::Respond { id, response } => drop(self.responses.insert(id, Some(response))),
            Action::RunJob(job) => {
                inputs.extend(job.run_to_end(disk).into_iter().map(Input::JobFinished))
            }
            Action::StoreBlob { id, blob } => {
                disk.apply_bulk_write(BulkWrite::Blob(id, blob));
                inputs.push(Input::BlobStored(id));
            }
            Action::StoreOutput { batch, output } => {
                disk.apply_bulk_write(BulkWrite::Output(batch, output));
                inputs.push(Input::OutputStored(batch));
            }
            Action::DeleteBlob(id) => disk.apply_bulk_write(BulkWrite::DeleteBlob(id)),
            Action::PublishOutput(certificate) => {
                disk.apply_bulk_write(BulkWrite::Certificate(certificate))
            }
            _ => {}
        }
    }

    pub fn build_layer_context(&self, epoch: Epoch) -> LayerContext {
        LayerContext { network: self.committee.network, cascade: 0, group: 0, epoch: epoch.0 }
    }

    /// Returns every layer's key in epoch 0.
    pub fn derive_keys(&self) -> Vec<LayerSecret> {
        let (context, seeds) = (self.build_layer_context(Epoch(0)), self.seeds.iter().enumerate());
        seeds
            .map(|(layer, seed)| seed.derive_secret(&context, self.committee.layout, layer))
            .collect()
    }

    /// Returns a new tip of epoch 0 for the first mailbox.
    pub fn build_tip(&mut self) -> Tip {
        let context = self.committee.get_seal_context(Epoch(0));
        let (key, id) = (self.spec.derive_newsroom_key(0).get_public(), TipId(self.rng.random()));
        let entry = seal_tip(&mut self.rng, &context, 0, &key.sealing_key, id, b"tip").unwrap();
        let keys = &self.nodes[0].member.get_status(self.now).epoch_keys[&Epoch(0)];
        let body = encode_body(&mut self.rng, SelectorRanges::new(BUCKET_COUNT), &entry).unwrap();
        let envelopes = keys.list_envelope_keys(&self.committee);
        let packet = wrap_packets(&mut self.rng, &envelopes, &[body]).remove(0);
        Tip { entry, packet: packet.into() }
    }

    /// Puts `packets` into the lane of a cheating `gateway` without checking their signatures.
    pub fn inject_packets(&mut self, gateway: MemberIndex, epoch: Epoch, packets: Vec<Bytes>) {
        for packet in packets {
            let request = Request::Submit {
                epoch,
                packet_hash: hash_packet(&packet),
                packet,
                stamp_level: 0,
            };
            self.nodes[gateway.index()]
                .inputs
                .push(Input::Request { id: INJECTED_REQUEST, request });
        }
        self.run_for(Duration::from_secs(1));
    }

    /// Returns whether any member has acknowledged a block of `lane`.
    pub fn is_lane_acknowledged(&self, lane: MemberIndex) -> bool {
        self.acknowledged_lanes.contains(lane)
    }

    /// Posts each packet to its gateway, and waits for all receipts.
    pub fn save_packets(
        &mut self,
        epoch: Epoch,
        posts: impl IntoIterator<Item = (MemberIndex, Bytes)>,
    ) {
        for (gateway, packet) in posts {
            let id = RequestId(self.responses.len() as u64);
            self.responses.insert(id, None);
            let request = Request::verify_submission(&self.committee, epoch, packet, 0).unwrap();
            self.nodes[gateway.index()].inputs.push(Input::Request { id, request });
        }
        self.run_until(|group| group.responses.values().all(Option::is_some));
        for response in self.responses.values().flatten() {
            assert!(matches!(response, Response::Submit(SubmitResponse::Saved(_))), "{response:?}");
        }
    }

    pub fn query_inclusion(
        &mut self,
        member: MemberIndex,
        query: InclusionQuery,
    ) -> InclusionResponse {
        let (id, request) =
            (RequestId(self.responses.len() as u64), Request::QueryInclusion(query));
        self.nodes[member.index()].inputs.push(Input::Request { id, request });
        self.run_until(|group| group.responses.contains_key(&id));
        match self.responses.remove(&id).flatten() {
            Some(Response::Inclusion(response)) => response,
            response => panic!("the response to an inclusion query is {response:?}"),
        }
    }

    /// Runs until every member has certified the batch that is open now, and returns its entries.
    pub fn finish_batch(&mut self) -> Vec<Vec<u8>> {
        let statuses = self.nodes.iter().map(|node| node.member.get_status(self.now));
        let batch = statuses.map(|status| status.open_batch).max().unwrap();
        self.run_until(|group| {
            group.nodes.iter().all(|node| node.member.get_status(group.now).retired_batch >= batch)
        });
        self.list_outputs().remove(&batch).unwrap()
    }

    /// Returns the entries of every batch that some member stored.
    pub fn list_outputs(&self) -> BTreeMap<BatchNumber, Vec<Vec<u8>>> {
        let outputs = self.nodes.iter().flat_map(|node| &node.disk.outputs);
        outputs.map(|(&batch, output)| (batch, split_entries(output))).collect()
    }

    /// Returns the packets of each lane block so far.
    pub fn list_lane_blocks(&self) -> Vec<Bytes> {
        let blocks = self.messages.iter().filter_map(|(_, message)| match message {
            Message::Entry(entry::Message::Block(block)) => {
                Some((block.header.compute_digest(), block.packets.bytes().clone()))
            }
            _ => None,
        });
        blocks.collect::<BTreeMap<_, _>>().into_values().collect()
    }

    /// Returns mixed `packets` after `layers`, with the keys of epoch 0.
    pub fn peel_packets(&self, layers: Range<usize>, packets: &[Bytes]) -> Blob {
        let (keys, ranges) = (&self.derive_keys()[layers], SelectorRanges::new(BUCKET_COUNT));
        Blob { chunks: peel_layers(keys, packets, Some(ranges), CHUNK_PACKET_COUNT) }
    }

    /// The control: the group's layers alone, without signatures, a replay filter or cover.
    pub fn mix_without_defences(&self, posted: &[Bytes]) -> Vec<Vec<u8>> {
        split_entries(&self.peel_packets(0..self.seeds.len(), &[convert_posted(posted)]))
    }
}

/// Returns the mixed forms of the packets in `buffers`.
pub fn convert_posted(buffers: &[Bytes]) -> Bytes {
    let packets = buffers.iter().flat_map(|buffer| buffer.chunks(POSTED_PACKET_BYTES));
    convert_packets(&Vec::from_iter(packets)).into()
}

fn split_entries(output: &Blob) -> Vec<Vec<u8>> {
    output.to_slices().concat().chunks(BUCKET_ENTRY_BYTES).map(<[u8]>::to_vec).collect()
}

/// Returns the entries that occur more than once.
pub fn find_repeated_entries(mut entries: Vec<Vec<u8>>) -> Vec<Vec<u8>> {
    entries.sort_unstable();
    let runs = entries.chunk_by(PartialEq::eq).filter(|run| run.len() > 1);
    runs.map(|run| run[0].clone()).collect()
}
