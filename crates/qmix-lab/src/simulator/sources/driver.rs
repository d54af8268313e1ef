//! Sources that run the product's source core, on links without delay.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use anyhow::{Result, bail};
use bytes::Bytes;
use qmix_protocol::api::{Request, Response};
use qmix_protocol::driver::RequestId;
use qmix_protocol::{GroupIndex, Peer, Time};
use qmix_source_core::{
    Action, ConnectionId, Event, HealthList, MemberRequest, Now, Operation, Payload, Responder,
    Saved, SendError, SourceCore, Task, Timing, TransportError, TransportErrorKind, VerifiedEpoch,
};

use super::health_checks::HealthChecks;
use super::operations::{
    answer_from_status, encode_response, execute_locally, parse_member, start_submission,
};
use super::packets::{Packet, Requests, Subject, VARIANT_SOURCE_INDEX, build_post};
use super::replays::Eavesdropper;
use crate::simulator::node::NodeIndex;
use crate::simulator::plan::{draw_duration, draw_item};
use crate::simulator::world::World;

/// A plan's faults last for seconds, so a source hedges and retries sooner than a real one.
const TIMING: Timing = Timing {
    post_hedge_delay: Duration::from_secs(1),
    hedge_budget: Duration::from_secs(1),
    max_retry_delay: Duration::from_millis(1500),
    ..Timing::DIRECT
};

enum State {
    /// A task starts at this time.
    Waiting(Time),
    Sending(Box<Task<Result<Saved, SendError>>>),
    Saved,
}

/// The sender of one tip.
struct Source {
    index: usize,
    state: State,
    connections: BTreeMap<ConnectionId, NodeIndex>,
    responders: BTreeMap<RequestId, Responder<Result<Bytes, TransportError>>>,
    /// Has the source's newest packet.
    eavesdropper: Option<Eavesdropper>,
    has_posted: bool,
}

pub struct CoreSources {
    core: SourceCore,
    sources: Vec<Source>,
    gateways: Gateways,
}

/// What the sources have asked the entry members.
#[derive(Default)]
struct Gateways {
    requests: Requests,
    health_checks: HealthChecks,
    /// The handshakes that wait for a status round, with the index of their source.
    handshakes: BTreeMap<RequestId, (usize, Responder<Result<HealthList, TransportError>>)>,
}

impl CoreSources {
    pub fn new(world: &World) -> Self {
        let mut core = SourceCore::new(world.deployment.build_source_directory().into(), false);
        (core.timing, core.stamp_hash_count) = (TIMING, 0);
        let create_source = |(index, &start_time)| Source {
            index,
            state: State::Waiting(start_time),
            connections: BTreeMap::new(),
            responders: BTreeMap::new(),
            eavesdropper: None,
            has_posted: false,
        };
        let sources = world.plan.source_times.iter().enumerate().map(create_source).collect();
        Self { core, sources, gateways: Gateways::default() }
    }

    pub fn check_progress(&self) -> Result<(), String> {
        let unsaved = self.sources.iter().position(|source| !matches!(source.state, State::Saved));
        unsaved.map_or(Ok(()), |index| Err(format!("tip {} has no receipt", index + 1)))
    }

    /// Starts the tasks, timeouts and replays that are due.
    pub fn poll(&mut self, world: &mut World) -> Result<()> {
        for source in &mut self.sources {
            if matches!(source.state, State::Waiting(time) if time <= world.now) {
                source.state =
                    State::Sending(start_submission(&self.core, world, source.index)?.into());
            }
            if let State::Sending(task) = &source.state
                && task.poll_timeout().is_some_and(|time| time <= world.now)
            {
                source.handle_event(world, &mut self.gateways, Event::Timeout)?;
            }
            if let Some(eavesdropper) = &mut source.eavesdropper {
                eavesdropper.poll(
                    world,
                    &mut self.gateways.requests,
                    matches!(source.state, State::Saved),
                );
            }
        }
        Ok(())
    }

    pub fn handle_response(
        &mut self,
        world: &mut World,
        node: NodeIndex,
        id: RequestId,
        response: Response,
    ) -> Result<()> {
        if let Response::Status(proof) = response {
            let Some((index, responder)) = self.gateways.handshakes.remove(&id) else {
                return Ok(());
            };
            let answer = self.gateways.health_checks.build_answer(world, index, node, proof);
            let Some(event) = answer.map(|list| responder.complete(Ok(list))) else {
                return Ok(());
            };
            return self.sources[index].handle_event(world, &mut self.gateways, event);
        }
        let observation = self.gateways.requests.observe_response(world, node, id, &response)?;
        let Some((subject, _)) = observation else { return Ok(()) };
        let source = &mut self.sources[subject.source_index];
        let Some(responder) = source.responders.remove(&id) else { return Ok(()) };
        let event = responder.complete(Ok(encode_response(&response)));
        source.handle_event(world, &mut self.gateways, event)
    }
}

impl Source {
    /// Also handles the results of all operations that need no member's response.
    fn handle_event(
        &mut self,
        world: &mut World,
        gateways: &mut Gateways,
        event: Event,
    ) -> Result<()> {
        let mut events = VecDeque::from([event]);
        while let (Some(event), State::Sending(task)) = (events.pop_front(), &mut self.state) {
            task.handle_event(Now { time: world.now, unix_time: world.now.0 }, event);
            for action in Vec::from_iter(std::iter::from_fn(|| task.poll_action())) {
                match action {
                    Action::Start(_, operation) => {
                        if let Operation::BuildPacket { epoch, .. } = &operation {
                            gateways.health_checks.check_packet(self.index, epoch.epoch)?;
                        }
                        events.extend(self.execute(world, gateways, operation))
                    }
                    // A member keeps a request whose connection has closed.
                    Action::Cancel(_) => {}
                    Action::Close(id) => drop(self.connections.remove(&id)),
                    Action::Finish(Ok(_)) => self.state = State::Saved,
                    Action::Finish(Err(SendError::Refused(_))) => {
                        self.state =
                            State::Waiting(world.now + draw_duration(&mut world.rng, 0..400));
                    }
                    Action::Finish(Err(error)) => bail!("tip {} failed: {error}", self.index + 1),
                }
            }
        }
        Ok(())
    }

    /// Returns the result, unless it arrives later or never.
    fn execute(
        &mut self,
        world: &mut World,
        gateways: &mut Gateways,
        operation: Operation,
    ) -> Option<Event> {
        Some(match operation {
            Operation::Connect { connection, relay, responder } => {
                let member = parse_member(&relay);
                let nodes = world.find_nodes(Peer { group: GroupIndex(0), member });
                let node = draw_item(&mut world.rng, &nodes);
                self.connections.insert(connection, node);
                let (kind, message) = (TransportErrorKind::Other, "the relay is down".into());
                let process = world.nodes[node].process.as_ref();
                responder.complete(process.map(drop).ok_or(TransportError { kind, message }))
            }
            Operation::Handshake { health_query: None, responder, .. } => {
                responder.complete(Ok(HealthList::default()))
            }
            Operation::Handshake { connection, health_query: Some(query), responder, .. } => {
                let (node, checks) = (self.connections[&connection], &mut gateways.health_checks);
                let Some(nonce) = query.nonce else {
                    let list = checks.build_answer(world, self.index, node, None)?;
                    return Some(responder.complete(Ok(list)));
                };
                if let Some(list) = checks.forge_answer(world, node, nonce) {
                    return Some(responder.complete(Ok(list)));
                }
                let id = gateways.requests.send_request(world, node, Request::Status(nonce), None);
                gateways.handshakes.insert(id, (self.index, responder));
                return None;
            }
            Operation::Request { connection, request, responder } => {
                return self.send_request(
                    world,
                    &mut gateways.requests,
                    self.connections[&connection],
                    request,
                    responder,
                );
            }
            Operation::BuildPacket { epoch, payload, responder } => {
                responder.complete(Ok(self.build_packet(world, &epoch, payload)))
            }
            operation => execute_locally(world, operation),
        })
    }

    fn build_packet(
        &mut self,
        world: &mut World,
        keys: &VerifiedEpoch,
        payload: Payload,
    ) -> qmix_source_core::Packet {
        let VerifiedEpoch { cascade, epoch, bucket_count, .. } = *keys;
        let packet = if self.index == VARIANT_SOURCE_INDEX {
            Packet::build(world, self.index, epoch, &keys.envelopes, bucket_count)
        } else {
            let packet = keys.build_packets(&mut world.rng, vec![payload]).remove(0);
            Packet::new(self.index, epoch, packet.expect("the mailbox's key is valid").bytes)
        };
        let bytes = packet.bytes.clone();
        self.eavesdropper = Some(Eavesdropper::new(world, self.index, packet));
        qmix_source_core::Packet { cascade, epoch, bytes }
    }

    fn send_request(
        &mut self,
        world: &mut World,
        requests: &mut Requests,
        node: NodeIndex,
        request: MemberRequest,
        responder: Responder<Result<Bytes, TransportError>>,
    ) -> Option<Event> {
        let (query, request) = match request {
            MemberRequest::Post { packet, .. } => {
                (packet.build_query(), build_post(packet.epoch, packet.bytes))
            }
            MemberRequest::Inclusion { query, .. } => (query, Request::QueryInclusion(query)),
            request => {
                return Some(
                    responder.complete(Ok(answer_from_status(world, node, request)?.into())),
                );
            }
        };
        if std::mem::replace(&mut self.has_posted, true) && world.now < world.plan.source_outage_end
        {
            return None;
        }
        let eavesdropper = self.eavesdropper.as_ref().expect("the source has built a packet");
        if let Request::Submit { .. } = request {
            eavesdropper.post_copy(world, requests, node);
        }
        let subject =
            Subject { source_index: self.index, query, bytes: eavesdropper.packet.bytes.clone() };
        self.responders
            .insert(requests.send_request(world, node, request, Some(subject)), responder);
        None
    }
}
