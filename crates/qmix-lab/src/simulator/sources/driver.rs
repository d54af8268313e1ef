//! Sources that run the product's source core, on links without delay.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use anyhow::{Result, bail};
use bytes::Bytes;
use qmix_protocol::api::{Health, Refusal, RefusalReason, Request, Response};
use qmix_protocol::context::encode;
use qmix_protocol::driver::RequestId;
use qmix_protocol::{GroupIndex, MemberIndex, Peer, Time};
use qmix_source_core::{
    Action, ConnectionId, Event, HealthList, MemberRequest, Now, Operation, Payload, Responder,
    Saved, SendError, SourceCore, Submission, Task, Timing, Tip, TransportError,
    TransportErrorKind, VerifiedEpoch,
};
use rand::SeedableRng;

use super::packets::{Packet, Requests, Subject, VARIANT_SOURCE_INDEX, build_post};
use super::replays::Eavesdropper;
use super::{build_tip_body, build_tip_id};
use crate::simulator::Random;
use crate::simulator::deployment::MAILBOX_NAME;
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
    requests: Requests,
}

impl CoreSources {
    pub fn new(world: &World) -> Self {
        let mut core = SourceCore::new(world.deployment.build_source_directory().into(), false);
        (core.timing, core.requires_votes, core.stamp_hash_count) = (TIMING, true, 0);
        let create_source = |(index, &start_time)| Source {
            index,
            state: State::Waiting(start_time),
            connections: BTreeMap::new(),
            responders: BTreeMap::new(),
            eavesdropper: None,
            has_posted: false,
        };
        let sources = world.plan.source_times.iter().enumerate().map(create_source).collect();
        Self { core, sources, requests: Requests::default() }
    }

    pub fn check_progress(&self) -> Result<(), String> {
        let unsaved = self.sources.iter().position(|source| !matches!(source.state, State::Saved));
        unsaved.map_or(Ok(()), |index| Err(format!("tip {} has no receipt", index + 1)))
    }

    /// Starts the tasks, timeouts and replays that are due.
    pub fn poll(&mut self, world: &mut World) -> Result<()> {
        for source in &mut self.sources {
            if matches!(source.state, State::Waiting(time) if time <= world.now) {
                let id = build_tip_id(source.index);
                let tip = Tip::from_parts(id, MAILBOX_NAME.into(), build_tip_body(id))?;
                let rng = Box::new(Random::from_rng(&mut world.rng));
                source.state = State::Sending(
                    self.core.start_submission(rng, Submission::from_tip(tip)).into(),
                );
                world.checker.deliveries.observe_tip(id);
            }
            if let State::Sending(task) = &source.state
                && task.poll_timeout().is_some_and(|time| time <= world.now)
            {
                source.handle_event(world, &mut self.requests, Event::Timeout)?;
            }
            if let Some(eavesdropper) = &mut source.eavesdropper {
                eavesdropper.poll(world, &mut self.requests, matches!(source.state, State::Saved));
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
        let observation = self.requests.observe_response(world, node, id, &response)?;
        let Some((subject, _)) = observation else { return Ok(()) };
        let source = &mut self.sources[subject.source_index];
        let Some(responder) = source.responders.remove(&id) else { return Ok(()) };
        let body = match response {
            Response::Submit(response) => encode(&response),
            Response::Inclusion(response) => encode(&response),
        };
        source.handle_event(world, &mut self.requests, responder.complete(Ok(body.into())))
    }
}

impl Source {
    /// Also handles the results of all operations that need no member's response.
    fn handle_event(
        &mut self,
        world: &mut World,
        requests: &mut Requests,
        event: Event,
    ) -> Result<()> {
        let mut events = VecDeque::from([event]);
        while let (Some(event), State::Sending(task)) = (events.pop_front(), &mut self.state) {
            task.handle_event(Now { time: world.now, unix_time: world.now.0 }, event);
            for action in Vec::from_iter(std::iter::from_fn(|| task.poll_action())) {
                match action {
                    Action::Start(_, operation) => {
                        events.extend(self.execute(world, requests, operation))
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
        requests: &mut Requests,
        operation: Operation,
    ) -> Option<Event> {
        Some(match operation {
            Operation::Connect { connection, relay, responder } => {
                let member = MemberIndex(relay.name.parse().expect("the name is the index"));
                let nodes = world.find_nodes(Peer { group: GroupIndex(0), member });
                let node = draw_item(&mut world.rng, &nodes);
                self.connections.insert(connection, node);
                let (kind, message) = (TransportErrorKind::Other, "the relay is down".into());
                let process = world.nodes[node].process.as_ref();
                responder.complete(process.map(drop).ok_or(TransportError { kind, message }))
            }
            Operation::Handshake { responder, .. } => responder.complete(Ok(HealthList::new())),
            Operation::Request { connection, request, responder } => {
                return self.send_request(
                    world,
                    requests,
                    self.connections[&connection],
                    request,
                    responder,
                );
            }
            Operation::FetchDirectory(_, responder) => responder.complete(()),
            Operation::ReadDirectory(responder) => responder.complete(None),
            Operation::BuildPacket { epoch, payload, responder } => {
                responder.complete(Ok(self.build_packet(world, &epoch, payload)))
            }
            Operation::Compute(function) => function(),
            _ => unreachable!("the source has the newest directory, no outbox and no stamps"),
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

/// Returns what the relay of `node` answers without asking its member, or `None` if it is down.
fn answer_from_status(world: &World, node: NodeIndex, request: MemberRequest) -> Option<Vec<u8>> {
    let (node, status) = (&world.nodes[node], world.nodes[node].get_status(world.now)?);
    let offer = status.submission_epoch.and_then(|epoch| status.epoch_keys.get_key_value(&epoch));
    Some(match (request, offer) {
        // The member's refusal is concealed, so that packets also arrive during faults.
        (MemberRequest::Health { .. }, Some((&epoch, keys))) => encode(&Health::Accepting {
            epoch,
            keys: keys.clone(),
            opening_proof: None,
            timestamps: BTreeMap::new(),
            directory_version: node.directory_version,
        }),
        (MemberRequest::Health { .. }, None) => encode(&Health::Refusing(Refusal {
            reason: RefusalReason::NotReady,
            retry_after_ms: 0,
        })),
        (MemberRequest::OpenEpoch { .. }, _) => encode(&status.epoch),
        (MemberRequest::DirectoryVersion, _) => encode(&node.directory_version),
        (request, _) => unreachable!("{request:?} needs a stamp or a newer directory"),
    })
}
