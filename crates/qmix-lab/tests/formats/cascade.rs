//! The members of a cascade in virtual time, of which one in each group may send mutants.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use qmix_crypto::Digest;
use qmix_crypto::packet::{BODY_BYTES, sign_packet};
use qmix_protocol::api::Request;
use qmix_protocol::context::encode;
use qmix_protocol::driver::{Event, RequestId, StateMachine};
use qmix_protocol::{Action, BatchNumber, GroupIndex, Input, MemberIndex, Peer, Time};
use rand::Rng;

use crate::member_configs::build_member_configs;
use crate::mutation::Mutator;
use crate::node::Node;
use crate::samples::build_spec;

pub const STEP_DURATION: Duration = Duration::from_millis(25);
const MAX_DURATION: Duration = Duration::from_secs(300);
const MUTANTS_PER_MESSAGE: usize = 6;
/// Enough for an epoch change and a reseed.
const LAST_BATCH: BatchNumber = BatchNumber(8);

pub struct Cascade {
    round: u64,
    mutator: Mutator,
    /// The member of each group whose messages are preceded by mutants.
    faulty_index: Option<MemberIndex>,
    pub nodes: BTreeMap<Peer, Node>,
    digests: BTreeMap<(GroupIndex, BatchNumber), Digest>,
    /// The variant indexes of `Message` among the delivered mutants.
    pub mutated_variants: BTreeSet<u8>,
    mutant_count: usize,
}

impl Cascade {
    pub fn new(round: u64, faulty_index: Option<MemberIndex>) -> Self {
        let (mut mutator, mut spec) = (Mutator::new(round), build_spec());
        (spec.parameters.epoch_seconds, spec.parameters.reseed_epoch_count) = (2, 1);
        let configs = build_member_configs(&spec).into_iter();
        let nodes = configs.map(|(peer, config)| (peer, Node::new(config, mutator.rng.random())));
        let nodes = nodes.collect();
        Self {
            round,
            mutator,
            faulty_index,
            nodes,
            digests: BTreeMap::new(),
            mutated_variants: BTreeSet::new(),
            mutant_count: 0,
        }
    }

    /// Runs until the honest members retire `LAST_BATCH`, and calls `observe_nodes` after each step.
    pub fn run_to_end(&mut self, mut observe_nodes: impl FnMut(&BTreeMap<Peer, Node>)) {
        let (round, mut now) = (self.round, Time::default());
        while !self.has_finished(now) {
            assert!(now.0 < MAX_DURATION, "round {round} stalled after {:?}", self.digests.keys());
            self.run_step(now);
            observe_nodes(&self.nodes);
            now = now + STEP_DURATION;
        }
        println!("round {round}: {} mutants in {:?}", self.mutant_count, now.0);
    }

    fn push_input(&mut self, peer: Peer, input: Input) {
        self.nodes.get_mut(&peer).unwrap().inputs.push(input);
    }

    fn run_step(&mut self, now: Time) {
        let polls = self.nodes.iter_mut().map(|(&peer, node)| (peer, node.run_step(now)));
        for (peer, actions) in Vec::from_iter(polls) {
            for action in actions {
                self.execute_action(peer, action);
            }
        }
        if self.mutator.rng.random_ratio(1, 8) {
            self.submit_packet(now);
        }
    }

    /// Submits a signed packet that carries no tip.
    fn submit_packet(&mut self, now: Time) {
        let member = MemberIndex(self.mutator.rng.random_range(0..4));
        let gateway = Peer { group: GroupIndex(0), member };
        let status = self.nodes[&gateway].member.get_status(now);
        let Some(epoch) = status.submission_epoch else { return };
        let committee = &self.nodes[&gateway].config.signer.committee;
        let body = [0; BODY_BYTES];
        let packet = sign_packet(&mut self.mutator.rng, &committee.get_seal_context(epoch), &body);
        let request = Request::verify_submission(committee, epoch, packet.into(), 0).unwrap();
        let id = RequestId(self.mutator.rng.random());
        self.push_input(gateway, Input::Request { id, request });
    }

    fn execute_action(&mut self, peer: Peer, action: Action) {
        match action {
            Action::Send { to, message } => {
                let attempt_count =
                    MUTANTS_PER_MESSAGE * usize::from(Some(peer.member) == self.faulty_index);
                for _ in 0..attempt_count {
                    if let Some(message) = self.mutator.mutate_value(&message) {
                        self.mutant_count += 1;
                        self.mutated_variants.insert(encode(&message)[0]);
                        self.push_input(to, Input::Message { from: peer, message });
                    }
                }
                self.push_input(to, Input::Message { from: peer, message });
            }
            Action::Emit(Event::Certified { batch, digest, .. }) => {
                assert_eq!(*self.digests.entry((peer.group, batch)).or_insert(digest), digest);
            }
            _ => {}
        }
    }

    fn has_finished(&self, now: Time) -> bool {
        let mut honest =
            self.nodes.iter().filter(|(peer, _)| Some(peer.member) != self.faulty_index);
        honest.all(|(_, node)| node.member.get_status(now).retired_batch >= LAST_BATCH)
    }
}
