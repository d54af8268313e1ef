//! A cascade of two groups of four, whose members a test stops, wipes and starts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use qmix::devnet::NetworkSpec;
use qmix_crypto::packet::{BODY_BYTES, sign_packet};
use qmix_lab::simulator::disk::{BulkWrite, Disk};
use qmix_protocol::api::{
    InclusionQuery, InclusionResponse, MemberStatus, Request, Response, SubmitResponse,
};
use qmix_protocol::blob::BlobId;
use qmix_protocol::directory::Parameters;
use qmix_protocol::driver::{RequestId, StateMachine};
use qmix_protocol::member::Member;
use qmix_protocol::{Action, GroupIndex, Input, MemberIndex, Message, Peer, Time};
use qmix_relay::monitoring::MemberDetails;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::member_configs::build_member_configs;
pub use crate::network_spec::build_parameters;
use crate::network_spec::build_spec;
use crate::node::Node;

const STEP_DURATION: Duration = Duration::from_millis(50);
const TIMEOUT: Duration = Duration::from_secs(200);

pub const ENTRY: [Peer; 4] = list_members(0);
pub const EXIT: [Peer; 4] = list_members(1);

const fn list_members(group: u8) -> [Peer; 4] {
    const fn build_peer(group: u8, member: u8) -> Peer {
        Peer { group: GroupIndex(group), member: MemberIndex(member) }
    }
    [build_peer(group, 0), build_peer(group, 1), build_peer(group, 2), build_peer(group, 3)]
}

/// Receives the sender, the receiver and the message, and returns whether to deliver it.
type LinkFilter = Box<dyn FnMut(Peer, Peer, &mut Message) -> bool>;

pub struct Cascade {
    pub now: Time,
    pub nodes: BTreeMap<Peer, Node>,
    pub link_filter: LinkFilter,
    stopped_peers: BTreeSet<Peer>,
    response: Option<Response>,
    rng: ChaCha20Rng,
}

impl Cascade {
    /// Returns once the cascade takes packets.
    pub fn start(parameters: Parameters) -> Self {
        Self::start_network(&NetworkSpec { parameters, ..build_spec() })
    }

    pub fn start_network(spec: &NetworkSpec) -> Self {
        let configs = build_member_configs(spec).into_iter();
        let mut rng = ChaCha20Rng::seed_from_u64(1);
        let nodes = configs.map(|(peer, config)| (peer, Node::new(config, rng.random()))).collect();
        let mut cascade = Self {
            now: Time::default(),
            nodes,
            link_filter: Box::new(|_, _, _| true),
            stopped_peers: BTreeSet::new(),
            response: None,
            rng,
        };
        cascade.run_until(|cascade| {
            ENTRY.iter().all(|&peer| cascade.get_status(peer).refusal.is_none())
        });
        cascade
    }

    pub fn get_status(&self, peer: Peer) -> MemberStatus {
        self.nodes[&peer].member.get_status(self.now)
    }

    /// Applies the definition of `qmix status`.
    pub fn is_recovered(&self, peer: Peer) -> bool {
        let details = MemberDetails { status: self.get_status(peer), ..MemberDetails::default() };
        details.find_recovery_reason().is_none()
    }

    pub fn get_disk(&mut self, peer: Peer) -> &mut Disk {
        &mut self.nodes.get_mut(&peer).unwrap().disk
    }

    pub fn list_blobs(&self, peer: Peer, is_listed: fn(&BlobId) -> bool) -> BTreeSet<BlobId> {
        self.nodes[&peer].disk.blobs.keys().copied().filter(is_listed).collect()
    }

    pub fn stop_members(&mut self, peers: &[Peer]) {
        self.stopped_peers.extend(peers);
    }

    /// Starts each of `peers` from its disk, whether or not it runs.
    pub fn restart_members(&mut self, peers: &[Peer]) {
        for peer in peers {
            let node = self.nodes.get_mut(peer).unwrap();
            let (config, state) = (node.config.clone(), node.disk.load_state());
            node.member = Member::new(config, state, self.rng.random(), self.now).unwrap();
            node.inputs.clear();
            self.stopped_peers.remove(peer);
        }
    }

    /// Restarts `peer` on `disk`, and returns its previous disk.
    pub fn replace_disk(&mut self, peer: Peer, disk: Disk) -> Disk {
        let previous_disk = std::mem::replace(self.get_disk(peer), disk);
        self.restart_members(&[peer]);
        previous_disk
    }

    #[track_caller]
    pub fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        let deadline = self.now + TIMEOUT;
        while !is_done(self) {
            assert!(self.now < deadline, "the condition is false after {TIMEOUT:?}");
            self.run_step();
        }
    }

    pub fn run_for_seconds(&mut self, seconds: u64) {
        let end_time = self.now + Duration::from_secs(seconds);
        self.run_until(|cascade| cascade.now >= end_time);
    }

    fn run_step(&mut self) {
        self.now = self.now + STEP_DURATION;
        let running = self.nodes.iter_mut().filter(|(peer, _)| !self.stopped_peers.contains(peer));
        let polls = Vec::from_iter(running.map(|(&peer, node)| (peer, node.run_step(self.now))));
        for (from, actions) in polls {
            actions.into_iter().for_each(|action| self.execute_action(from, action));
        }
    }

    fn execute_action(&mut self, from: Peer, action: Action) {
        match action {
            Action::Send { to, mut message } => {
                let is_delivered =
                    !self.stopped_peers.contains(&to) && (self.link_filter)(from, to, &mut message);
                let input = is_delivered.then_some(Input::Message { from, message });
                self.nodes.get_mut(&to).unwrap().inputs.extend(input);
            }
            Action::PublishOutput(certificate) => {
                self.get_disk(from).apply_bulk_write(BulkWrite::Certificate(certificate));
            }
            Action::Respond { response, .. } => self.response = Some(response),
            _ => {}
        }
    }

    fn queue_request(&mut self, peer: Peer, request: Request) {
        let input = Input::Request { id: RequestId(0), request };
        self.nodes.get_mut(&peer).unwrap().inputs.push(input);
    }

    fn wait_for_response(&mut self) -> Response {
        self.run_until(|cascade| cascade.response.is_some());
        self.response.take().unwrap()
    }

    /// Posts a packet to the first entry member once that takes packets.
    pub fn post_packet(&mut self) -> InclusionQuery {
        let committee = self.nodes[&ENTRY[0]].config.signer.committee.clone();
        self.run_until(|cascade| cascade.get_status(ENTRY[0]).refusal.is_none());
        let epoch = self.get_status(ENTRY[0]).submission_epoch.unwrap();
        let context = committee.get_seal_context(epoch);
        let packet = sign_packet(&mut self.rng, &context, &[0; BODY_BYTES]);
        let query = InclusionQuery::new(epoch, &packet);
        let request = Request::verify_submission(&committee, epoch, packet.into(), 0).unwrap();
        self.queue_request(ENTRY[0], request);
        query
    }

    /// Posts packets to the first entry member until one gets a receipt.
    pub fn save_packet(&mut self) -> InclusionQuery {
        loop {
            let query = self.post_packet();
            if let Response::Submit(SubmitResponse::Saved(_)) = self.wait_for_response() {
                return query;
            }
        }
    }

    /// Saves a packet, and waits until the last exit member has certified its batch.
    #[track_caller]
    pub fn deliver_packet(&mut self) -> InclusionQuery {
        let query = self.save_packet();
        let batch = self.get_status(ENTRY[0]).open_batch;
        self.run_until(|cascade| cascade.get_status(EXIT[3]).retired_batch >= batch);
        query
    }

    pub fn query_inclusion(&mut self, peer: Peer, query: InclusionQuery) -> InclusionResponse {
        self.queue_request(peer, Request::QueryInclusion(query));
        match self.wait_for_response() {
            Response::Inclusion(response) => response,
            response => panic!("an inclusion query got {response:?}"),
        }
    }
}
