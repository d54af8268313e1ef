//! The sources of a timed scenario, whose caller chooses the time and the gateway of each post.

use anyhow::Result;
use qmix_protocol::MemberSet;
use qmix_protocol::api::{ExcludedStatement, InclusionResponse, Response, SubmitResponse};
use qmix_protocol::driver::RequestId;
use qmix_protocol::packet_format::PacketFormat;

use super::build_tip_id;
use super::packets::{Packet, Requests};
use crate::simulator::node::NodeIndex;
use crate::simulator::world::World;

/// What the entry members have said about a packet.
#[derive(Default)]
struct Answers {
    is_epoch_closed: bool,
    including_members: MemberSet,
    excluding_members: MemberSet,
}

/// The sender of one tip.
#[derive(Default)]
struct Source {
    packet: Option<(Packet, Answers)>,
    is_saved: bool,
}

#[derive(Default)]
pub struct Sources {
    sources: Vec<Source>,
    requests: Requests,
}

impl Sources {
    /// Returns the index of the new source.
    pub fn add_source(&mut self) -> usize {
        self.sources.push(Source::default());
        self.sources.len() - 1
    }

    pub fn is_saved(&self, source_index: usize) -> bool {
        self.sources[source_index].is_saved
    }

    /// Builds the source's packet for the epoch that `gateway` advertises, unless it has one.
    pub fn prepare_packet(&mut self, world: &mut World, source_index: usize, gateway: NodeIndex) {
        let source = &mut self.sources[source_index];
        if source.packet.is_none() {
            let packet = build_packet(world, source_index, gateway);
            source.packet = packet.map(|packet| (packet, Answers::default()));
            world.checker.deliveries.observe_tip(build_tip_id(source_index));
        }
    }

    /// Posts the source's packet, and queries its inclusion if posting may not be enough.
    pub fn post_packet(&mut self, world: &mut World, source_index: usize, gateway: NodeIndex) {
        self.prepare_packet(world, source_index, gateway);
        let source = &mut self.sources[source_index];
        if let Some((packet, answers)) = &mut source.packet {
            let is_queried = source.is_saved || answers.is_epoch_closed;
            self.requests.post_packet(world, packet, gateway, is_queried);
        }
    }

    /// Returns the index of the source that waited for the response, if one did.
    pub fn handle_response(
        &mut self,
        world: &mut World,
        node: NodeIndex,
        id: RequestId,
        response: Response,
    ) -> Result<Option<usize>> {
        let observation = self.requests.observe_response(world, node, id, &response)?;
        let Some((subject, is_receipt)) = observation else { return Ok(None) };
        let (node, committee) = (&world.nodes[node], &world.deployment.committees[0]);
        let (source, member) = (&mut self.sources[subject.source_index], node.peer.member);
        source.is_saved |= is_receipt;
        let packet = source.packet.as_mut().filter(|(packet, _)| packet.query == subject.query);
        let Some((_, answers)) = packet else { return Ok(Some(subject.source_index)) };
        match response {
            Response::Submit(SubmitResponse::EpochClosed) => answers.is_epoch_closed = true,
            Response::Inclusion(InclusionResponse::Included(_)) if node.is_honest() => {
                answers.including_members.insert(member);
                source.is_saved |= answers.including_members.len() >= committee.quorum_size();
            }
            Response::Inclusion(InclusionResponse::Excluded(signature))
                if committee
                    .verify(member, &ExcludedStatement(subject.query), &signature)
                    .is_some() =>
            {
                answers.excluding_members.insert(member);
                if answers.excluding_members.len() > committee.fault_count() {
                    source.packet = None;
                }
            }
            _ => {}
        }
        Ok(Some(subject.source_index))
    }
}

/// Builds a packet for the epoch that `gateway` names, if it names one.
fn build_packet(world: &mut World, source_index: usize, gateway: NodeIndex) -> Option<Packet> {
    let status = world.nodes[gateway].get_status(world.now)?;
    let epoch = status.submission_epoch?;
    let keys = status.epoch_keys.get(&epoch)?;
    let PacketFormat::V2 { bucket_count } = keys.get_packet_format() else { return None };
    let envelopes = keys.list_envelope_keys(&world.deployment.committees[0]);
    Some(Packet::build(world, source_index, epoch, &envelopes, bucket_count))
}
