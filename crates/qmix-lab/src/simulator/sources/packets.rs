//! Requests to the entry members about the sources' packets. The checker sees every response.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use bytes::Bytes;
use qmix_crypto::packet::{SelectorRanges, encode_bodies, wrap_packets};
use qmix_crypto::{EnvelopeKeys, hash_packet, seal_cover, seal_tip};
use qmix_protocol::api::{
    InclusionQuery, InclusionResponse, Receipt, ReceiptStatement, Request, Response, SubmitResponse,
};
use qmix_protocol::driver::RequestId;
use qmix_protocol::{Epoch, GroupIndex, Input};

use super::{build_tip_body, build_tip_id};
use crate::simulator::Random;
use crate::simulator::deployment::build_seal_context;
use crate::simulator::node::NodeIndex;
use crate::simulator::world::World;

/// Number of posts after which a packet's inclusion is queried too.
const POSTS_BEFORE_QUERY: usize = 3;
/// The index of the source that posts two bodies under one key.
pub const VARIANT_SOURCE_INDEX: usize = 1;

pub struct Packet {
    source_index: usize,
    pub bytes: Bytes,
    /// The same tip with the same key and another body. It replaces `bytes` in every second post.
    variant: Option<Bytes>,
    pub query: InclusionQuery,
    post_count: usize,
}

impl Packet {
    pub fn new(source_index: usize, epoch: Epoch, bytes: Bytes) -> Self {
        let query = InclusionQuery::new(epoch, &bytes);
        Self { source_index, bytes, variant: None, query, post_count: 0 }
    }

    /// Seals and wraps the source's tip. That of `VARIANT_SOURCE_INDEX` gets a variant.
    pub fn build(
        world: &mut World,
        source_index: usize,
        epoch: Epoch,
        envelopes: &[EnvelopeKeys],
        bucket_count: u32,
    ) -> Self {
        let (rng, tip_id) = (&mut world.rng, build_tip_id(source_index));
        let (context, recipient) =
            (build_seal_context(epoch), world.deployment.mailbox.get_public());
        let entry = seal_tip(rng, &context, 0, &recipient, tip_id, &build_tip_body(tip_id));
        let entry = entry.expect("the tip is short and the key is valid");
        // In a large packet, the tip is the last entry, and only the first one's bucket counts.
        let mut entries = Vec::new();
        for _ in 1..world.plan.parameters.get_packet_size().entry_count() {
            entries.extend(seal_cover(rng, &context, 0));
        }
        entries.extend(entry);
        let encode_entry = |rng: &mut Random| {
            encode_bodies(rng, SelectorRanges::new(bucket_count), &entries)
                .expect("the entry is sealed, and bucket 0 exists")
        };
        let wrap_body =
            |rng: &mut Random, body| Bytes::from(wrap_packets(rng, envelopes, &[body]).remove(0));
        let body = encode_entry(rng);
        // Equal generators draw equal keys.
        let variant = (source_index == VARIANT_SOURCE_INDEX)
            .then(|| wrap_body(&mut rng.clone(), encode_entry(&mut rng.clone())));
        Self { variant, ..Self::new(source_index, epoch, wrap_body(rng, body)) }
    }
}

/// What a request is about.
#[derive(Clone)]
pub struct Subject {
    pub source_index: usize,
    pub query: InclusionQuery,
    pub bytes: Bytes,
}

#[derive(Default)]
pub struct Requests {
    unanswered: BTreeMap<RequestId, Subject>,
    request_count: u64,
}

pub fn build_post(epoch: Epoch, packet: Bytes) -> Request {
    Request::Submit { epoch, packet_hash: hash_packet(&packet), packet, stamp_level: 0 }
}

pub fn list_gateways(world: &World) -> Vec<NodeIndex> {
    (0..world.nodes.len()).filter(|&index| world.nodes[index].peer.group == GroupIndex(0)).collect()
}

impl Requests {
    /// The response is ignored without a `subject`, and for a request during the plan's outage.
    pub fn send_request(
        &mut self,
        world: &mut World,
        node: NodeIndex,
        request: Request,
        subject: Option<Subject>,
    ) -> RequestId {
        self.request_count += 1;
        let id = RequestId(self.request_count);
        world.push_input(node, Input::Request { id, request });
        let subject = subject.filter(|_| world.now >= world.plan.source_outage_end);
        self.unanswered.extend(subject.map(|subject| (id, subject)));
        id
    }

    /// Also queries all gateways with `is_queried`, or after `POSTS_BEFORE_QUERY` posts.
    pub fn post_packet(
        &mut self,
        world: &mut World,
        packet: &mut Packet,
        gateway: NodeIndex,
        is_queried: bool,
    ) {
        packet.post_count += 1;
        let variant = packet.variant.as_ref().filter(|_| packet.post_count.is_multiple_of(2));
        let (query, bytes) = (packet.query, variant.unwrap_or(&packet.bytes).clone());
        let mut requests = vec![(gateway, build_post(query.epoch, bytes.clone()))];
        if is_queried || packet.post_count > POSTS_BEFORE_QUERY {
            let gateways = list_gateways(world).into_iter();
            requests.extend(gateways.map(|node| (node, Request::QueryInclusion(query))));
        }
        let subject = Subject { source_index: packet.source_index, query, bytes };
        for (node, request) in requests {
            self.send_request(world, node, request, Some(subject.clone()));
        }
    }

    /// Tells the checker what `response` promises. Returns `None` if it is ignored, and otherwise its
    /// subject and whether it is a valid receipt.
    pub fn observe_response(
        &mut self,
        world: &mut World,
        node: NodeIndex,
        id: RequestId,
        response: &Response,
    ) -> Result<Option<(Subject, bool)>> {
        let Some(subject) = self.unanswered.remove(&id) else { return Ok(None) };
        let (now, node) = (world.now, &world.nodes[node]);
        let (checker, committee) = (&mut world.checker, &world.deployment.committees[0]);
        let tip = (build_tip_id(subject.source_index), subject.query.epoch);
        match response {
            Response::Submit(SubmitResponse::Saved(receipt)) => {
                let ReceiptStatement { epoch, lane, height, .. } = receipt.certificate.statement;
                let signers = receipt.certificate.signature.signers.iter();
                let receipt = Receipt::Lane(receipt.clone());
                if receipt.verify(committee, subject.query.epoch, &subject.bytes).is_some() {
                    let next_batch = checker.find_next_batch((epoch, lane, height), signers);
                    checker.deliveries.observe_saved(now, tip, Some(next_batch))?;
                    return Ok(Some((subject, true)));
                }
                let member = node.peer.member;
                ensure!(!node.is_honest(), "honest gateway {member} sent an invalid receipt");
            }
            Response::Inclusion(InclusionResponse::Included(_)) if node.is_honest() => {
                checker.deliveries.observe_saved(now, tip, None)?;
            }
            Response::Inclusion(InclusionResponse::Excluded(_)) if node.is_honest() => {
                checker.deliveries.observe_excluded(tip)?;
            }
            _ => {}
        }
        Ok(Some((subject, false)))
    }
}
