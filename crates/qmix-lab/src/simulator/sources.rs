//! Model sources, which follow the client's rules, and replay their packets afterwards.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use qmix_crypto::packet::{SelectorRanges, encode_body, wrap_packets};
use qmix_crypto::{TipId, hash_packet, seal_tip};
use qmix_protocol::api::{
    ExcludedStatement, InclusionQuery, InclusionResponse, Receipt, ReceiptStatement, Request,
    Response, SubmitResponse,
};
use qmix_protocol::driver::RequestId;
use qmix_protocol::packet_format::PacketFormat;
use qmix_protocol::{Epoch, GroupIndex, Input, MemberSet, Time};
use rand::Rng;

use super::Random;
use super::deployment::{Deployment, build_seal_context};
use super::node::{Node, NodeIndex};
use super::plan::{Plan, draw_duration, draw_item};
use super::world::World;

/// Number of posts after which a source also queries inclusion.
const POSTS_BEFORE_QUERY: usize = 3;
/// The index of the source that posts two bodies under one key.
const VARIANT_SOURCE_INDEX: usize = 1;

struct Packet {
    bytes: Bytes,
    /// The same tip with the same key and another body. It replaces `bytes` in every second post.
    variant: Option<Bytes>,
    query: InclusionQuery,
    post_count: usize,
    is_epoch_closed: bool,
    including_members: MemberSet,
    excluding_members: MemberSet,
}

/// The sender of one tip.
struct Source {
    tip_id: TipId,
    next_attempt: Time,
    packet: Option<Packet>,
    is_saved: bool,
    remaining_replay_count: usize,
}

#[derive(Default)]
pub struct Sources {
    sources: Vec<Source>,
    /// The index of the source and the packet of each unanswered request.
    requests: BTreeMap<RequestId, (usize, InclusionQuery, Bytes)>,
    request_count: u64,
    outage_end: Time,
}

/// Returns the text of the tip with `tip_id`.
pub fn build_tip_body(tip_id: TipId) -> Vec<u8> {
    tip_id.0.repeat(3)
}

/// Tips are numbered from 1.
pub fn build_tip_id(source_index: usize) -> TipId {
    TipId((source_index as u128 + 1).to_le_bytes())
}

fn build_post(epoch: Epoch, packet: Bytes) -> Request {
    Request::Submit { epoch, packet_hash: hash_packet(&packet), packet, stamp_level: 0 }
}

fn list_gateways(nodes: &[Node]) -> Vec<NodeIndex> {
    (0..nodes.len()).filter(|&index| nodes[index].peer.group == GroupIndex(0)).collect()
}

impl Sources {
    pub fn new(plan: &Plan) -> Self {
        let mut sources = Self { outage_end: plan.source_outage_end, ..Self::default() };
        for &start_time in &plan.source_times {
            sources.add_source(start_time);
        }
        sources
    }

    /// Returns the index of the new source.
    pub fn add_source(&mut self, start_time: Time) -> usize {
        let index = self.sources.len();
        self.sources.push(Source {
            tip_id: build_tip_id(index),
            next_attempt: start_time,
            packet: None,
            is_saved: false,
            remaining_replay_count: (index + 1) % 3,
        });
        index
    }

    pub fn is_saved(&self, source_index: usize) -> bool {
        self.sources[source_index].is_saved
    }

    pub fn check_progress(&self) -> Result<(), String> {
        let unsaved = self.sources.iter().position(|source| !source.is_saved);
        unsaved.map_or(Ok(()), |index| Err(format!("tip {} has no receipt", index + 1)))
    }

    /// Lets the sources that are due post to random gateways.
    pub fn poll(&mut self, world: &mut World) {
        for source_index in 0..self.sources.len() {
            let source = &mut self.sources[source_index];
            if source.next_attempt > world.now
                || source.is_saved && source.remaining_replay_count == 0
            {
                continue;
            }
            let gateway = draw_item(&mut world.rng, &list_gateways(&world.nodes));
            if world.nodes[gateway].role.is_none() {
                source.prepare_packet(world, gateway);
            }
            let Some(Packet { query, bytes, .. }) = &source.packet else { continue };
            let rng = &mut world.rng;
            source.next_attempt = world.now.max(self.outage_end) + draw_duration(rng, 300..1500);
            source.remaining_replay_count -= usize::from(source.is_saved);
            // An eavesdropper posts a modified copy ahead of the packet, or a copy in the next epoch.
            let copy = match rng.random_range(0..8) {
                0 => Some((query.epoch, flip_bit(rng, bytes))),
                1 => Some((query.epoch.next(), bytes.clone())),
                _ => None,
            };
            if let Some((epoch, packet)) = copy {
                let is_target = source_index == 0 || world.plan.has_copies_of_every_source;
                // A faulty gateway can omit the check that its relay makes before the member's.
                let request = match is_target && !world.nodes[gateway].is_following_protocol() {
                    true => Ok(build_post(epoch, packet)),
                    false => Request::verify_submission(
                        &world.deployment.committees[0],
                        epoch,
                        packet,
                        0,
                    ),
                };
                if let Ok(request) = request {
                    self.send_request(world, gateway, request);
                }
            }
            self.post_packet(world, source_index, gateway);
        }
    }

    /// Builds the source's packet for the epoch that `gateway` advertises, unless it has one.
    pub fn prepare_packet(&mut self, world: &mut World, source_index: usize, gateway: NodeIndex) {
        self.sources[source_index].prepare_packet(world, gateway);
    }

    /// Posts the source's packet, and queries its inclusion if posting may not be enough.
    pub fn post_packet(&mut self, world: &mut World, source_index: usize, gateway: NodeIndex) {
        let source = &mut self.sources[source_index];
        source.prepare_packet(world, gateway);
        let Some(packet) = &mut source.packet else { return };
        packet.post_count += 1;
        let variant = packet.variant.as_ref().filter(|_| packet.post_count.is_multiple_of(2));
        let (query, packet_bytes) = (packet.query, variant.unwrap_or(&packet.bytes).clone());
        let mut requests = vec![(gateway, build_post(query.epoch, packet_bytes.clone()))];
        if source.is_saved || packet.is_epoch_closed || packet.post_count > POSTS_BEFORE_QUERY {
            let gateways = list_gateways(&world.nodes).into_iter();
            requests.extend(gateways.map(|node| (node, Request::QueryInclusion(query))));
        }
        for (node, request) in requests {
            let id = self.send_request(world, node, request);
            if world.now >= self.outage_end {
                self.requests.insert(id, (source_index, query, packet_bytes.clone()));
            }
        }
    }

    fn send_request(&mut self, world: &mut World, node: NodeIndex, request: Request) -> RequestId {
        self.request_count += 1;
        let id = RequestId(self.request_count);
        world.push_input(node, Input::Request { id, request });
        id
    }

    /// Returns the index of the source that waited for the response, if one did.
    pub fn handle_response(
        &mut self,
        world: &mut World,
        node: NodeIndex,
        id: RequestId,
        response: Response,
    ) -> Result<Option<usize>> {
        let Some((source_index, query, bytes)) = self.requests.remove(&id) else { return Ok(None) };
        let (now, node) = (world.now, &world.nodes[node]);
        let World { deployment, checker, .. } = world;
        let (committee, member) = (&deployment.committees[0], node.peer.member);
        let source = &mut self.sources[source_index];
        let tip = (source.tip_id, query.epoch);
        let mut packet = source.packet.as_mut().filter(|packet| packet.query == query);
        match response {
            Response::Submit(SubmitResponse::Saved(receipt)) => {
                let ReceiptStatement { epoch, lane, height, .. } = receipt.certificate.statement;
                let signers = receipt.certificate.signature.signers.iter();
                if Receipt::Lane(receipt).verify(committee, query.epoch, &bytes).is_some() {
                    source.is_saved = true;
                    let next_batch = checker.find_next_batch((epoch, lane, height), signers);
                    checker.deliveries.observe_saved(now, tip, Some(next_batch))?;
                } else {
                    ensure!(!node.is_honest(), "honest gateway {member} sent an invalid receipt");
                }
            }
            Response::Submit(SubmitResponse::EpochClosed) => {
                if let Some(packet) = packet.filter(|packet| !packet.is_epoch_closed) {
                    packet.is_epoch_closed = true;
                    source.next_attempt = now + Duration::from_millis(200);
                }
            }
            Response::Inclusion(InclusionResponse::Included(_)) if node.is_honest() => {
                checker.deliveries.observe_saved(now, tip, None)?;
                if let Some(packet) = packet {
                    packet.including_members.insert(member);
                    source.is_saved |= packet.including_members.len() >= committee.quorum_size();
                }
            }
            Response::Inclusion(InclusionResponse::Excluded(signature)) => {
                if node.is_honest() {
                    checker.deliveries.observe_excluded(tip)?;
                }
                if let Some(packet) = &mut packet
                    && committee.verify(member, &ExcludedStatement(query), &signature).is_some()
                {
                    packet.excluding_members.insert(member);
                    if packet.excluding_members.len() > committee.fault_count() {
                        source.packet = None;
                    }
                }
            }
            _ => {}
        }
        Ok(Some(source_index))
    }
}

impl Source {
    fn prepare_packet(&mut self, world: &mut World, gateway: NodeIndex) {
        if self.packet.is_none() {
            let World { rng, now, nodes, deployment, checker, .. } = world;
            self.packet = build_packet(rng, *now, &nodes[gateway], deployment, self.tip_id);
            checker.deliveries.observe_tip(self.tip_id);
        }
    }
}

/// Flips the sign of the key, which keeps the element, or a bit of the last or any other byte.
fn flip_bit(rng: &mut Random, packet: &[u8]) -> Bytes {
    let mut modified = packet.to_vec();
    let indexes = [31, packet.len() - 1, rng.random_range(0..packet.len())];
    modified[draw_item(rng, &indexes)] ^= 0x80;
    modified.into()
}

/// Builds a packet for the epoch that `gateway` names, if it names one.
fn build_packet(
    rng: &mut Random,
    now: Time,
    gateway: &Node,
    deployment: &Deployment,
    tip_id: TipId,
) -> Option<Packet> {
    let status = gateway.get_status(now)?;
    let epoch = status.submission_epoch?;
    let keys = status.epoch_keys.get(&epoch)?;
    let PacketFormat::V2 { bucket_count } = keys.get_packet_format() else { return None };
    let envelopes = keys.list_envelope_keys(&deployment.committees[0]);
    let (context, recipient) = (build_seal_context(epoch), deployment.mailbox.get_public());
    let entry = seal_tip(rng, &context, 0, &recipient, tip_id, &build_tip_body(tip_id));
    let entry = entry.expect("the tip is short and the key is valid");
    let encode_entry = |rng: &mut Random| {
        encode_body(rng, SelectorRanges::new(bucket_count), &entry)
            .expect("the entry is sealed, and bucket 0 exists")
    };
    let wrap_body =
        |rng: &mut Random, body| Bytes::from(wrap_packets(rng, &envelopes, &[body]).remove(0));
    let body = encode_entry(rng);
    // Equal generators draw equal keys.
    let variant = (tip_id == build_tip_id(VARIANT_SOURCE_INDEX))
        .then(|| wrap_body(&mut rng.clone(), encode_entry(&mut rng.clone())));
    let bytes = wrap_body(rng, body);
    Some(Packet {
        query: InclusionQuery::new(epoch, &bytes),
        bytes,
        variant,
        post_count: 0,
        is_epoch_closed: false,
        including_members: MemberSet::EMPTY,
        excluding_members: MemberSet::EMPTY,
    })
}
