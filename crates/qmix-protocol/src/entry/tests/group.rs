//! An entry group in memory, with random link delays and an ideal agreement and fetcher.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use qmix_crypto::packet::sign_packet;
use qmix_crypto::{Digest, IdentitySecret, LayerContext, LayerSeed, Signature, hash_packet};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::api::{
    EpochKeys, InclusionQuery, MemberStatus, Receipt, RefusalReason, Request, Response,
    SubmitResponse,
};
use crate::blob::{Blob, BlobId};
use crate::certificate::{BatchPosition, EpochKeysStatement};
use crate::committee::{Certificate, Committee, MultiSignature, Signer, select_honest_lower_bound};
use crate::context::{Context, MemberConfig};
use crate::directory::{Cascade, CascadeState, Directory, Parameters};
use crate::driver::{self, Action, DiskState, RequestId};
use crate::entry::{Entry, EntryBatch, EntryLedger, Message, View};
use crate::filter::EpochHashes;
use crate::ids::{BatchNumber, CascadeId, Epoch, GroupIndex, MemberIndex, MemberSet, Time};
use crate::keys::KeysReport;
use crate::packet_format::DirectorySummary;
use crate::report::{Report, ReportBody, SignedReport, Value};
use crate::testing::NoBlobs;
use crate::transfer::ObjectId;

pub const MEMBER_COUNT: usize = 4;
const STEP: Duration = Duration::from_millis(10);
const AGREEMENT_DELAY: Duration = Duration::from_millis(500);
pub const FETCH_DELAY: Duration = Duration::from_millis(600);
const EPOCH_COUNT: u64 = 16;

/// Returns false to drop a message from the first member to the second.
pub type LinkFilter = Box<dyn FnMut(usize, usize, &Message) -> bool>;

pub struct Node {
    pub context: Context,
    pub entry: Entry,
    pub disk: DiskState,
    pub is_running: bool,
    pub inputs: BTreeMap<BatchNumber, BTreeSet<Digest>>,
    first_voting_batch: BatchNumber,
    next_batch: BatchNumber,
    pending_blobs: Vec<(BlobId, Blob)>,
    /// The time at which each requested object arrives.
    fetches: BTreeMap<ObjectId, Time>,
}

pub struct Decision {
    pub position: BatchPosition,
    content: EntryBatch,
    pub ledger: EntryLedger,
}

pub struct Submission {
    packet: Bytes,
    /// The group does not convert packets, so this has the hash of the whole packet.
    pub query: InclusionQuery,
    pub submitted_at: Time,
    pub response: Option<(Time, SubmitResponse)>,
}

pub struct Group {
    pub now: Time,
    pub rng: ChaCha20Rng,
    pub committee: Arc<Committee>,
    pub nodes: Vec<Node>,
    pub link_filter: LinkFilter,
    /// The leader waits for the reports of these members, and proposes exactly them.
    pub forced_reporters: Option<MemberSet>,
    /// These members sign no report.
    pub paused_reporters: MemberSet,
    pub is_batch_requested: bool,
    /// Replaces the `activation_version` in the heartbeats of member 0.
    pub false_activation_version: Option<u64>,
    /// The lanes of epoch 0 that member 0 claims to have closed.
    pub false_closures: Option<MemberSet>,
    pub unavailable: Option<RefusalReason>,
    /// The members that deny that outage.
    pub available_member_count: usize,
    pub undecided_batch_count: u8,
    /// Batches are retired and delivered once every running member has popped them.
    pub is_retiring: bool,
    /// The decision of batch `index + 1`.
    pub decisions: Vec<Decision>,
    pub submissions: Vec<Submission>,
    pub reports: BTreeMap<MemberIndex, Report>,
    pub epoch_keys: BTreeMap<Epoch, Arc<EpochKeys>>,
    /// The newest directory version, and the cascade's state in it.
    published: (u64, CascadeState),
    /// Filters the inputs only if a test opens an epoch in it.
    pub filter: EpochHashes,
    ledger: EntryLedger,
    proposal: Option<(Time, Value)>,
    retired_batch: BatchNumber,
    in_flight: BTreeMap<(Time, u64), (usize, usize, Message)>,
    sent_count: u64,
    /// The digest that each member acknowledged at each (epoch, lane, height), as a signature.
    signatures: BTreeMap<(usize, usize, Epoch, u64), Signature>,
}

pub fn build_parameters() -> Parameters {
    Parameters { min_batch_size: 4, max_batch_wait_ms: 3000, ..Parameters::default() }
}

pub fn build_short_epoch_parameters() -> Parameters {
    Parameters { epoch_seconds: 8, ..build_parameters() }
}

fn build_epoch_keys(rng: &mut ChaCha20Rng, signer: &Signer, epoch: Epoch) -> Arc<EpochKeys> {
    let Committee { network, layout, .. } = *signer.committee;
    let context = LayerContext { network, cascade: 0, group: 0, epoch: epoch.0 };
    let layer_keys = (0..layout.layer_count())
        .map(|layer| LayerSeed::generate(rng).derive_secret(&context, layout, layer).get_public())
        .collect();
    let directory = DirectorySummary { version: 1, bucket_count: Some(2) };
    let statement = EpochKeysStatement { epoch, directory, layer_keys };
    let signers = MemberSet::of(signer.index);
    let signature = MultiSignature { signers, signature: signer.sign_bls(&statement) };
    Arc::new(EpochKeys { certificates: vec![Certificate { statement, signature }] })
}

/// Borrows only the fields that a [`View`] needs.
macro_rules! build_view {
    ($group:expr) => {
        View {
            epoch_keys: &$group.epoch_keys,
            filter: &$group.filter,
            unavailable: $group.unavailable.clone(),
            available_member_count: $group.available_member_count,
            reachable_members: ((0..).map(MemberIndex).zip(&$group.nodes))
                .filter_map(|(member, node)| node.is_running.then_some(member))
                .collect(),
            delivered_batch: $group.retired_batch,
            groups: Vec::new(),
            link_delay: Default::default(),
            peeling_utilization: 0.0,
            lane_rate_bounds: None,
            undecided_batch_count: $group.undecided_batch_count,
            is_batch_requested: $group.is_batch_requested,
            abstaining_members: $group
                .is_batch_requested
                .then_some(MemberIndex(3))
                .into_iter()
                .collect(),
            closed_lanes: ((0..).map(MemberIndex).zip(&$group.nodes))
                .filter(|(_, node)| node.is_running)
                .map(|(member, node)| (member, node.entry.get_closed_lanes()))
                .chain($group.false_closures.map(|lanes| (MemberIndex(0), (Epoch(0), lanes))))
                .collect(),
            stopped_lane_count: ($group.nodes.iter())
                .filter(|node| node.is_running && node.entry.is_lane_stopped())
                .count(),
            activation_version: select_honest_lower_bound(
                $group.committee.fault_count(),
                $group.nodes.iter().enumerate().filter(|item| item.1.is_running).map(
                    |(index, node)| {
                        let false_version = $group.false_activation_version.filter(|_| index == 0);
                        false_version.unwrap_or(node.entry.get_activation_version())
                    },
                ),
            ),
        }
    };
}

impl Group {
    pub fn new(seed: u64, parameters: Parameters) -> Self {
        let mut rng = ChaCha20Rng::seed_from_u64(seed);
        let secrets: Vec<_> =
            (0..MEMBER_COUNT).map(|_| IdentitySecret::generate(&mut rng)).collect();
        let identities = secrets.iter().map(IdentitySecret::get_public).collect();
        let network = Digest::default();
        let mut committee =
            Committee::new(network, CascadeId(0), GroupIndex(0), identities).unwrap();
        committee.packet_size = parameters.get_packet_size();
        let committee = Arc::new(committee);
        let (groups, mailboxes) = Default::default();
        let (id, state) = (CascadeId(0), CascadeState::Active);
        let cascades = vec![Cascade { id, state, parameters: parameters.clone(), groups }];
        let directory = Arc::new(Directory {
            network,
            version: 1,
            cascades,
            bucket_count: 2,
            mailboxes,
            ..Directory::default()
        });
        let ledger = EntryLedger::new(MEMBER_COUNT);
        let build_node = |(index, secret)| {
            let (index, secret) = (MemberIndex(index), Arc::new(secret));
            let config = MemberConfig {
                signer: Signer { committee: committee.clone(), index, secret },
                committees: vec![committee.clone()],
                parameters: parameters.clone(),
                directory: directory.clone(),
            };
            let mut context = Context::new(config, rng.random(), Time::default());
            let (disk, first_voting_batch) = (DiskState::default(), BatchNumber(0));
            let next_batch = BatchNumber(1);
            let entry =
                Entry::new(&mut context, &disk, next_batch, &ledger, first_voting_batch).unwrap();
            let (inputs, pending_blobs, fetches) = Default::default();
            let is_running = true;
            Node {
                context,
                entry,
                disk,
                is_running,
                inputs,
                first_voting_batch,
                next_batch,
                pending_blobs,
                fetches,
            }
        };
        let nodes: Vec<Node> = (0..).zip(secrets).map(build_node).collect();
        let epoch_keys = ((0..EPOCH_COUNT).map(Epoch))
            .map(|epoch| (epoch, build_epoch_keys(&mut rng, nodes[0].context.signer(), epoch)))
            .collect();
        let mut group = Self {
            now: Time::default(),
            rng,
            committee,
            nodes,
            link_filter: Box::new(|_, _, _| true),
            forced_reporters: None,
            paused_reporters: MemberSet::EMPTY,
            undecided_batch_count: 0,
            is_batch_requested: false,
            false_activation_version: None,
            false_closures: None,
            unavailable: None,
            available_member_count: 0,
            is_retiring: true,
            decisions: Vec::new(),
            submissions: Vec::new(),
            reports: BTreeMap::new(),
            epoch_keys,
            published: (1, CascadeState::Active),
            filter: EpochHashes::default(),
            ledger,
            proposal: None,
            retired_batch: BatchNumber(0),
            in_flight: BTreeMap::new(),
            sent_count: 0,
            signatures: BTreeMap::new(),
        };
        group.run_step();
        group
    }

    /// Gives epochs 0 and 1 the keys that a release before 0.3 certified.
    pub fn set_format_1(&mut self) {
        for keys in self.epoch_keys.values_mut().take(2) {
            Arc::make_mut(keys).certificates[0].statement.directory.bucket_count = None;
        }
    }

    pub fn get_open_position(&self) -> BatchPosition {
        self.ledger.get_position(BatchNumber(self.decisions.len() as u64 + 1))
    }

    pub fn get_status(&self, index: usize) -> MemberStatus {
        let mut status = MemberStatus::default();
        self.nodes[index].entry.update_status(self.now, &build_view!(self), &mut status);
        status
    }

    /// Returns whether the member asks to end the epoch, while `requester` claims to be recovering.
    pub fn is_epoch_end_due(&mut self, index: usize, requester: Option<MemberIndex>) -> bool {
        let view =
            View { abstaining_members: requester.into_iter().collect(), ..build_view!(self) };
        let Node { context, entry, .. } = &mut self.nodes[index];
        entry.epoch_timer.is_end_due(context, &view, &entry.activity, 0, MemberSet::EMPTY)
    }

    /// Gives the members at `indices` a directory in which the cascade has `state`.
    pub fn set_cascade_state(&mut self, indices: Range<usize>, state: CascadeState) {
        self.published = (self.published.0 + u64::from(self.published.1 != state), state);
        for node in &mut self.nodes[indices] {
            let directory = Arc::make_mut(&mut node.context.config.directory);
            (directory.version, directory.cascades[0].state) = self.published;
        }
    }

    pub fn set_admission_rate(&mut self, indices: Range<usize>, admission_rate: u32) {
        for node in &mut self.nodes[indices] {
            let directory = Arc::make_mut(&mut node.context.config.directory);
            directory.cascades[0].parameters.admission_rate = admission_rate;
        }
        self.run_step();
    }

    /// Sends the inclusion query of `submission` to every member, and discards the responses.
    pub fn query_inclusion(&mut self, submission: usize) {
        let (view, query) = (build_view!(self), self.submissions[submission].query);
        for Node { context, entry, .. } in &mut self.nodes {
            let id = RequestId(submission as u64);
            entry.handle_request(context, id, Request::QueryInclusion(query), &view);
        }
    }

    pub fn generate_packet(&mut self, epoch: Epoch) -> Bytes {
        sign_packet(
            &mut self.rng,
            &self.committee.get_seal_context(epoch),
            &vec![0; self.committee.packet_size.body_length()],
        )
        .into()
    }

    /// Returns the index of the submission.
    pub fn submit_packet(&mut self, gateway: usize, epoch: Epoch, packet: Bytes) -> usize {
        self.submit_stamped_packet(gateway, epoch, packet, 0)
    }

    pub fn submit_stamped_packet(
        &mut self,
        gateway: usize,
        epoch: Epoch,
        packet: Bytes,
        stamp_level: u8,
    ) -> usize {
        let (index, packet_hash) = (self.submissions.len(), hash_packet(&packet));
        let (query, submitted_at) = (InclusionQuery { epoch, packet_hash }, self.now);
        self.submissions.push(Submission {
            packet: packet.clone(),
            query,
            submitted_at,
            response: None,
        });
        let view = build_view!(self);
        let Node { context, entry, .. } = &mut self.nodes[gateway];
        let request = Request::Submit { epoch, packet, packet_hash, stamp_level };
        entry.handle_request(context, RequestId(index as u64), request, &view);
        index
    }

    /// Submits a new packet for the epoch that `gateway` advertises.
    pub fn submit_new_packet(&mut self, gateway: usize) -> usize {
        let epoch = self.get_status(gateway).submission_epoch.unwrap();
        let packet = self.generate_packet(epoch);
        self.submit_packet(gateway, epoch, packet)
    }

    pub fn get_response(&self, submission: usize) -> Option<&SubmitResponse> {
        self.submissions[submission].response.as_ref().map(|(_, response)| response)
    }

    pub fn is_saved(&self, submission: usize) -> bool {
        matches!(self.get_response(submission), Some(SubmitResponse::Saved(_)))
    }

    /// Control messages take 100 ms and stay in order. Bulk messages take 50 to 300 ms.
    pub fn send_message(&mut self, from: usize, to: usize, message: Message) {
        let delay_ms = if message.is_bulk() { self.rng.random_range(50..300) } else { 100 };
        self.sent_count += 1;
        let key = (self.now + Duration::from_millis(delay_ms), self.sent_count);
        self.in_flight.insert(key, (from, to, message));
    }

    /// Loses the member's unsynced blobs and the messages in flight to it.
    pub fn crash_member(&mut self, index: usize) {
        self.nodes[index].is_running = false;
        self.nodes[index].pending_blobs.clear();
        self.nodes[index].context.actions.clear();
    }

    pub fn wipe_member(&mut self, index: usize) {
        self.crash_member(index);
        self.nodes[index].disk = DiskState::default();
        self.nodes[index].first_voting_batch = self.get_open_position().number.next().next();
    }

    pub fn restart_member(&mut self, index: usize) {
        let checkpoint = self.retired_batch.previous().map(|batch| &self.decisions[batch.index()]);
        let ledger = checkpoint.map_or(EntryLedger::new(MEMBER_COUNT), |item| item.ledger.clone());
        let node = &mut self.nodes[index];
        node.next_batch = self.retired_batch.next();
        node.context.now = self.now;
        node.entry = Entry::new(
            &mut node.context,
            &node.disk,
            node.next_batch,
            &ledger,
            node.first_voting_batch,
        )
        .unwrap();
        node.is_running = true;
        self.reconnect_member(index);
    }

    pub fn restart_members(&mut self, indices: Range<usize>) {
        for index in indices {
            self.crash_member(index);
            self.restart_member(index);
        }
    }

    pub fn reconnect_member(&mut self, index: usize) {
        for Node { context, entry, .. } in &mut self.nodes {
            entry.handle_connected(context, MemberIndex(index as u8));
            if context.own_index().index() == index {
                context
                    .other_members()
                    .iter()
                    .for_each(|peer| entry.handle_connected(context, peer));
            }
        }
    }

    pub fn run_for_ms(&mut self, duration_ms: u64) {
        (0..duration_ms / STEP.as_millis() as u64).for_each(|_| self.run_step());
    }

    pub fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        let deadline = self.now + Duration::from_secs(60);
        while !is_done(self) {
            assert!(self.now < deadline, "the condition is false after 60 s");
            self.run_step();
        }
    }

    pub fn run_step(&mut self) {
        self.now = self.now + STEP;
        self.nodes.iter_mut().for_each(|node| node.context.now = self.now);
        self.run_agreement();
        for index in 0..MEMBER_COUNT {
            self.apply_decisions(index);
        }
        while let Some(item) = self.in_flight.first_entry().filter(|item| item.key().0 <= self.now)
        {
            let (from, to, message) = item.remove();
            let Node { context, entry, is_running, .. } = &mut self.nodes[to];
            if *is_running {
                entry.handle_message(context, MemberIndex(from as u8), message);
            }
        }
        for index in 0..MEMBER_COUNT {
            if self.nodes[index].is_running {
                self.fetch_objects(index);
                self.poll_node(index);
                self.execute_actions(index);
            }
        }
        let next_batch = self.retired_batch.next();
        let mut running_nodes = self.nodes.iter().filter(|node| node.is_running).peekable();
        if self.is_retiring
            && running_nodes.peek().is_some()
            && running_nodes.all(|node| node.inputs.contains_key(&next_batch))
        {
            self.retired_batch = next_batch;
        }
    }

    fn run_agreement(&mut self) {
        let reporters = self.forced_reporters.unwrap_or(self.committee.members());
        let reports = reporters.iter().filter_map(|member| self.reports.get(&member));
        let reports: Vec<_> = (reports.take(self.committee.quorum_size()))
            .map(|report| SignedReport { report: report.clone(), signature: Signature([0; 64]) })
            .collect();
        if reports.len() == self.committee.quorum_size() {
            self.proposal.get_or_insert((self.now + AGREEMENT_DELAY, Value { reports }));
        }
        if let Some((_, value)) = self.proposal.take_if(|(time, _)| *time <= self.now) {
            let position = self.get_open_position();
            let content = self.ledger.apply(&self.committee, &build_parameters(), &value);
            self.decisions.push(Decision { position, content, ledger: self.ledger.clone() });
            self.reports.clear();
            if position.is_last_of_epoch {
                self.set_keys_version(self.ledger.epoch.next(), &value);
            }
        }
    }

    /// Makes the keys of `epoch` name the median directory version of `value`.
    fn set_keys_version(&mut self, epoch: Epoch, value: &Value) {
        let mut versions: Vec<_> =
            value.iter_reports().map(|report| report.keys.directory.version).collect();
        versions.sort_unstable();
        if let Some(keys) = self.epoch_keys.get_mut(&epoch) {
            let statement = &mut Arc::make_mut(keys).certificates[0].statement;
            statement.directory.version = versions[versions.len() / 2];
        }
    }

    fn apply_decisions(&mut self, index: usize) {
        let Node { context, entry, next_batch, is_running: true, .. } = &mut self.nodes[index]
        else {
            return;
        };
        for Decision { position, content, ledger } in &self.decisions[next_batch.index() - 1..] {
            entry.handle_decision(context, *position, content.clone(), ledger);
            *next_batch = next_batch.next();
        }
        entry.handle_retired(context, self.retired_batch);
        self.reports.values().for_each(|report| entry.handle_report(context, report));
    }

    /// Delivers every version of a missing object that a member holds, forks included.
    fn fetch_objects(&mut self, index: usize) {
        let previous = std::mem::take(&mut self.nodes[index].fetches);
        for id in self.nodes[index].entry.list_missing() {
            let arrival_time = previous.get(&id).copied().unwrap_or(self.now + FETCH_DELAY);
            if self.now < arrival_time {
                self.nodes[index].fetches.insert(id, arrival_time);
                continue;
            }
            let holders = self.nodes.iter().filter(|node| node.is_running);
            let blobs: Vec<_> = holders.filter_map(|node| node.entry.get_object(id)).collect();
            let Node { context, entry, .. } = &mut self.nodes[index];
            blobs.into_iter().for_each(|blob| entry.handle_object(context, id, blob));
        }
    }

    fn poll_node(&mut self, index: usize) {
        let view = build_view!(self);
        let Node { context, entry, disk, inputs, pending_blobs, .. } = &mut self.nodes[index];
        for (id, blob) in pending_blobs.drain(..) {
            disk.blobs.insert(id, blob);
            entry.handle_blob_stored(context, id);
        }
        entry.poll(context, &view);
        while let Some((batch, buffers)) = entry.pop_input() {
            let keys = &self.epoch_keys[&self.decisions[batch.index() - 1].position.epoch];
            let packet_length = keys.get_packet_format().get_posted_length(&context.config);
            let packets = buffers.iter().flat_map(|buffer| buffer.chunks(packet_length));
            inputs.insert(batch, packets.map(hash_packet).collect());
            for open in self.filter.open.values_mut() {
                open.filter.filter_batch(batch, &buffers, packet_length, hash_packet);
                open.first_missing_batch = batch.next();
            }
        }
        self.poll_report(index, self.reports.len());
    }

    /// Makes the member report as if all others had.
    pub fn force_report(&mut self, index: usize) {
        self.poll_report(index, MEMBER_COUNT - 1);
        assert!(self.reports.contains_key(&MemberIndex(index as u8)), "it signed no report");
    }

    fn poll_report(&mut self, index: usize, other_report_count: usize) {
        let (view, batch) = (build_view!(self), self.get_open_position().number);
        let Node { context, entry, first_voting_batch, .. } = &mut self.nodes[index];
        let member = context.own_index();
        if batch >= *first_voting_batch
            && !self.paused_reporters.contains(member)
            && !self.reports.contains_key(&member)
            && let Some(body) = entry.poll_report(context, &view, other_report_count)
        {
            let directory = DirectorySummary::new(&context.config.directory);
            let (suspects, keys) = (MemberSet::EMPTY, KeysReport { directory, dealing: None });
            let report = Report { batch, member, suspects, keys, body: ReportBody::Entry(body) };
            assert!(self.ledger.is_report_valid(&self.committee, &build_parameters(), &report));
            self.reports.insert(member, report);
        }
    }

    fn execute_actions(&mut self, index: usize) {
        for action in self.nodes[index].context.take_actions().0 {
            let Node { context, entry, disk, pending_blobs, .. } = &mut self.nodes[index];
            match action {
                Action::Send { to, message: crate::Message::Entry(message) } => {
                    let to = to.member.index();
                    if let Message::AcknowledgeBlock { epoch, height, signature } = message {
                        let previous =
                            self.signatures.insert((index, to, epoch, height), signature);
                        assert!(previous.is_none_or(|item| item == signature), "signed twice");
                    }
                    if (self.link_filter)(index, to, &message) {
                        self.send_message(index, to, message);
                    }
                }
                Action::Send { to, message: crate::Message::Resynchronize } => {
                    let Node { context, entry, .. } = &mut self.nodes[to.member.index()];
                    entry.handle_connected(context, MemberIndex(index as u8));
                }
                Action::Respond { id, response: Response::Submit(response) } => {
                    let slot = &mut self.submissions[id.0 as usize].response;
                    assert!(slot.replace((self.now, response)).is_none(), "answered twice");
                }
                Action::PutRecord { key, value } => drop(disk.records.insert(key, value)),
                Action::DeleteRecord(key) => drop(disk.records.remove(&key)),
                Action::StoreBlob { id, blob } => pending_blobs.push((id, blob)),
                Action::DeleteBlob(id) => {
                    pending_blobs.retain(|(pending_id, _)| *pending_id != id);
                    disk.blobs.remove(&id);
                }
                Action::RunJob(job) => {
                    if let driver::JobOutput::Entry(output) = (job.function)(&NoBlobs).0 {
                        entry.handle_job(context, output);
                    }
                }
                Action::Emit(_) | Action::Respond { .. } => {}
                other => panic!("unexpected action {other:?}"),
            }
        }
    }

    /// Returns the batches that hold the packet of `submission`.
    pub fn find_batches(&self, submission: usize) -> BTreeSet<BatchNumber> {
        let hash = self.submissions[submission].query.packet_hash;
        let inputs = self.nodes.iter().flat_map(|node| &node.inputs);
        inputs.filter(|(_, hashes)| hashes.contains(&hash)).map(|(&batch, _)| batch).collect()
    }

    /// Drains the group, then checks that all members have the same inputs, and that each receipt
    /// is valid and its packet is in a batch of its epoch.
    pub fn verify_promises(&mut self) {
        self.run_for_ms(12_000);
        for node in self.nodes.iter().filter(|node| node.is_running) {
            let last_batch = node.inputs.keys().next_back().map_or(0, |batch| batch.index());
            assert!(
                last_batch + 1 >= self.decisions.len(),
                "a member lacks batch {}",
                last_batch + 1
            );
            for (batch, hashes) in self.nodes.iter().flat_map(|other| &other.inputs) {
                assert!(
                    node.inputs.get(batch).is_none_or(|own| own == hashes),
                    "batch {batch} differs"
                );
            }
        }
        for (index, Submission { packet, query, response, .. }) in
            self.submissions.iter().enumerate()
        {
            if let Some((_, SubmitResponse::Saved(receipt))) = response {
                assert!(
                    Receipt::Lane(receipt.clone())
                        .verify(&self.committee, query.epoch, packet)
                        .is_some()
                );
                let batch =
                    *self.find_batches(index).first().expect("a saved packet is in a batch");
                assert_eq!(self.decisions[batch.index() - 1].position.epoch, query.epoch);
            }
        }
    }
}
