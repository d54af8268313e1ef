//! A cheating member: an unmodified one whose messages are rewritten with its real keys.

mod agreement;
mod data;

use std::collections::BTreeMap;
use std::time::Duration;

use qmix_crypto::hash_packet;
use qmix_protocol::api::{ExcludedStatement, InclusionResponse, MemberStatus, Request, Response};
use qmix_protocol::context::MemberConfig;
use qmix_protocol::driver::{DiskState, RecordError, RequestId, StateMachine};
use qmix_protocol::member::Member;
use qmix_protocol::{Action, Input, MemberSet, Message, Peer, Time, entry, recovery, repair};
use rand::{Rng, SeedableRng};
use strum::VariantArray;

use super::Random;
use super::class::Class;
use super::plan::{draw_duration, draw_item};
use crate::byzantine::forgery::{forge_attestation, forge_fragment, sign_random_packet};
use crate::fuzz::{generate_value, mutate_value};
use agreement::AgreementAttack;

const FLOOD_BLOCK_COUNT: usize = 8;
/// Longer than the gateway's minimum time between blocks.
const FLOOD_INTERVAL: Duration = Duration::from_millis(160);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behavior {
    /// Never sends some classes of messages to some members.
    Omit,
    /// Proposes another value to some members, and ignores locks.
    Equivocate,
    /// Sends some members a fork of each block of its lane, before or after the certificate.
    ForkLane,
    /// Votes for everything at once, times out at once, and hides its lock.
    VoteForEverything,
    /// Leaves lanes out of its report, and proposes values that leave them out.
    Censor,
    /// Sends forged headers, wrong shards, wrong handoff keys and false epoch archives.
    TamperWithData,
    /// Requests and attests objects regardless of who may receive and send them.
    ProbeTransfers,
    /// Attests wrong digests and bucket roots.
    AttestFalsely,
    /// Signs wrong batch statements, and sends certificates without a quorum, handoff keys without a
    /// certificate, and publications as batch certificates.
    ForgeCertificates,
    /// Sends false heartbeats, freeze announcements, recovery replies and inclusion answers.
    MisreportState,
    /// Mutates the encoding of some messages.
    Corrupt,
    /// Fills its lane with invalid packets, regardless of the cap.
    Flood,
    /// Sends mutated and generated messages around each real one. Only `fuzz_seed` uses it.
    Fuzz,
    /// Saves packets in the current epoch, whichever they were built for.
    ChangeEpoch,
}

impl Behavior {
    pub const ALL: [Self; 13] = [
        Self::Omit,
        Self::Equivocate,
        Self::ForkLane,
        Self::VoteForEverything,
        Self::Censor,
        Self::TamperWithData,
        Self::ProbeTransfers,
        Self::AttestFalsely,
        Self::ForgeCertificates,
        Self::MisreportState,
        Self::Corrupt,
        Self::Flood,
        Self::ChangeEpoch,
    ];
}

pub struct ByzantineMember {
    member: Member,
    config: MemberConfig,
    rng: Random,
    behaviors: Vec<Behavior>,
    /// The members of any group that get different messages than the others.
    targets: MemberSet,
    omitted_classes: Vec<Class>,
    /// Indexed by group.
    omitted_members: Vec<MemberSet>,
    agreement: AgreementAttack,
    extra_actions: Vec<Action>,
    /// The earliest watermark of each peer, with which it answers recovery checks.
    first_watermarks: BTreeMap<Peer, recovery::SignedWatermark>,
    next_flood_time: Time,
    flood_count: usize,
    next_probe_time: Time,
    /// The fork that each peer gets after the next certificate.
    late_forks: BTreeMap<Peer, entry::Block>,
}

impl ByzantineMember {
    pub fn new(
        config: MemberConfig,
        disk: DiskState,
        seed: [u8; 32],
        behaviors: Vec<Behavior>,
    ) -> Result<Self, RecordError> {
        let mut rng = Random::from_seed(seed);
        let mut member_config = config.clone();
        if behaviors.contains(&Behavior::Flood) {
            member_config.parameters.max_lane_backlog = 30_000;
        }
        let draw_members = |_| {
            let masks = [0, rng.random(), u8::MAX];
            MemberSet(draw_item(&mut rng, &masks))
        };
        Ok(Self {
            omitted_members: config.committees.iter().map(draw_members).collect(),
            member: Member::new(member_config, disk, seed, Time::default())?,
            config,
            behaviors,
            targets: MemberSet(rng.random()),
            omitted_classes: Class::VARIANTS.iter().copied().filter(|_| rng.random()).collect(),
            agreement: AgreementAttack::default(),
            extra_actions: Vec::new(),
            first_watermarks: BTreeMap::new(),
            next_flood_time: Time(draw_duration(&mut rng, 0..6000)),
            late_forks: BTreeMap::new(),
            flood_count: 0,
            next_probe_time: Time::default(),
            rng,
        })
    }

    fn has_behavior(&self, behavior: Behavior) -> bool {
        self.behaviors.contains(&behavior)
    }

    fn flood_lane(&mut self, now: Time) {
        if !self.has_behavior(Behavior::Flood)
            || self.flood_count == FLOOD_BLOCK_COUNT
            || now < self.next_flood_time
        {
            return;
        }
        self.next_flood_time = now + FLOOD_INTERVAL;
        let Some(epoch) = self.member.get_status(now).submission_epoch else { return };
        let packet = sign_random_packet(&mut self.rng, &self.config.signer.committee, epoch);
        let request = Request::Submit {
            epoch,
            packet_hash: hash_packet(&packet),
            packet: packet.into(),
            stamp_level: 0,
        };
        self.member.handle_input(now, Input::Request { id: RequestId(0), request });
        self.flood_count += 1;
    }

    /// Returns what `to` gets instead of `message`.
    fn rewrite_message(&mut self, to: Peer, mut message: Message) -> Vec<Message> {
        if self.has_behavior(Behavior::Omit)
            && self.omitted_members[to.group.index()].contains(to.member)
            && self.omitted_classes.contains(&Class::from_message(&message))
        {
            return Vec::new();
        }
        if self.has_behavior(Behavior::Fuzz) {
            let rng = &mut self.rng;
            let mut messages: Vec<_> = (0..4).filter_map(|_| mutate_value(rng, &message)).collect();
            messages.extend(generate_value(rng).filter(|_| rng.random_ratio(1, 4)));
            messages.insert(if rng.random_ratio(1, 8) { messages.len() } else { 0 }, message);
            return messages;
        }
        if self.has_behavior(Behavior::Corrupt) && self.rng.random_ratio(1, 8) {
            return mutate_value(&mut self.rng, &message).into_iter().collect();
        }
        match &mut message {
            Message::Agreement(message) => return self.rewrite_agreement_message(to, message),
            Message::Attestation(attestation) if self.has_behavior(Behavior::AttestFalsely) => {
                *attestation = forge_attestation(*attestation);
            }
            Message::Transfer(original) if self.has_behavior(Behavior::TamperWithData) => {
                return vec![forge_fragment(original).map_or(message, Message::from)];
            }
            Message::Repair(repair::Message::Response { id, response }) => {
                self.rewrite_copy(*id, response)
            }
            Message::Entry(message)
                if self.has_behavior(Behavior::ForkLane) && self.targets.contains(to.member) =>
            {
                return self
                    .fork_lane(to, message.clone())
                    .into_iter()
                    .map(Message::from)
                    .collect();
            }
            Message::Handoff(message) => self.rewrite_handoff(message),
            _ if !self.has_behavior(Behavior::MisreportState) => {}
            Message::Entry(entry::Message::Frozen(batch)) => batch.0 += 3,
            Message::Heartbeat(heartbeat) => {
                heartbeat.state.retired_batch.0 += 3;
                heartbeat.state.first_retained_epoch.0 += 3;
                heartbeat.state.is_abstaining = self.targets.len() > 5;
                heartbeat.state.undecided_batch_count = self.rng.random();
                heartbeat.cascade.delivered_batch.0 += 3;
            }
            Message::Recovery(recovery::Message::Reply { watermark, latest_proof, .. }) => {
                *watermark = self.first_watermarks.get(&to).copied();
                if let Some(signed) = watermark.as_mut().filter(|_| self.rng.random()) {
                    signed.watermark.log_index = u64::MAX / 2;
                }
                if let Some(proof) = latest_proof {
                    proof.statement.batch.0 += 1000;
                }
            }
            _ => {}
        }
        vec![message]
    }
}

impl StateMachine for ByzantineMember {
    fn handle_input(&mut self, now: Time, mut input: Input) {
        self.send_early_key(&input);
        match input {
            Input::Message { from, message: Message::Agreement(ref message) } => {
                self.observe_agreement_message(from.member, message);
            }
            Input::Message {
                from,
                message: Message::Recovery(recovery::Message::Watermark(signed)),
            } => {
                self.first_watermarks.entry(from).or_insert(signed);
            }
            Input::Request { request: Request::Submit { ref mut epoch, .. }, .. }
                if self.has_behavior(Behavior::ChangeEpoch) =>
            {
                *epoch = self.member.get_status(now).submission_epoch.unwrap_or(*epoch);
            }
            Input::Request { id, request: Request::QueryInclusion(query) }
                if self.has_behavior(Behavior::MisreportState) =>
            {
                let signature = self.config.signer.sign(&ExcludedStatement(query));
                let response = Response::Inclusion(InclusionResponse::Excluded(signature));
                return self.extra_actions.push(Action::Respond { id, response });
            }
            _ => {}
        }
        self.member.handle_input(now, input);
    }

    fn poll_actions(&mut self, now: Time) -> (Vec<Action>, Time) {
        self.flood_lane(now);
        self.probe_transfers(now);
        let (member_actions, deadline) = self.member.poll_actions(now);
        let mut actions = std::mem::take(&mut self.extra_actions);
        for action in member_actions {
            match action {
                Action::Send { to, message } => {
                    let messages = self.rewrite_message(to, message);
                    actions
                        .extend(messages.into_iter().map(|message| Action::Send { to, message }));
                }
                Action::PublishOutput(ref certificate) => {
                    actions.extend(self.misuse_publication(certificate));
                    actions.push(action);
                }
                _ => actions.push(action),
            }
        }
        (actions, deadline)
    }

    fn get_status(&self, now: Time) -> MemberStatus {
        self.member.get_status(now)
    }
}
