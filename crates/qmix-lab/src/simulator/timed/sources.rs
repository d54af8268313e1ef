//! Sources that run the product's source core as `source send` does, on links with a delay.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use qmix_protocol::Time;
use qmix_protocol::api::{Health, Refusal, RefusalReason, Request, Response, SubmitResponse};
use qmix_protocol::driver::RequestId;
use qmix_protocol::signed_status::{StatusNonce, StatusProof};
use qmix_source_core::{
    Action, ConnectionId, Event, HealthList, MemberRequest, Now, Operation, Responder, Saved,
    SendError, SourceCore, Task, TransportError, TransportErrorKind,
};

use super::faults::Faults;
use crate::scenario::{FaultKind, Scenario};
use crate::simulator::deployment::CASCADE;
use crate::simulator::node::NodeIndex;
use crate::simulator::sources::{
    Requests, Subject, answer_from_status, build_health_list, build_post, build_status_proof,
    encode_response, execute_locally, parse_member, start_submission,
};
use crate::simulator::world::World;

type BodyResponder = Responder<Result<Bytes, TransportError>>;
type HealthResponder = Responder<Result<HealthList, TransportError>>;

/// Covers the simulation's step on each of the four transmissions of a health check.
const STALL_MARGIN: Duration = Duration::from_millis(100);

/// What is on a link.
enum Transmission {
    ToGateway(Operation),
    ToSource(Event),
}

/// The sender of one tip.
struct Source {
    task: Task<Result<Saved, SendError>>,
    /// The time at which its user stops it, unless that has happened.
    deadline: Option<Time>,
    /// The member that the core has chosen for each connection.
    members: BTreeMap<ConnectionId, NodeIndex>,
    gateways: GatewayRotation,
    packet_bytes: Bytes,
}

pub struct Sources {
    core: SourceCore,
    member_count: usize,
    /// From a source to a gateway.
    pub link_delay: Duration,
    timeout: Duration,
    unfinished: BTreeMap<usize, Source>,
    /// The end time and result of each finished source.
    pub results: BTreeMap<usize, (Time, Result<Saved, SendError>)>,
    /// By arrival time and sequence number, with the index of the source.
    transmissions: BTreeMap<(Time, u64), (usize, Transmission)>,
    transmission_count: u64,
    /// The TLS handshakes that the sources have started.
    pub connection_count: u64,
    requests: Requests,
    responders: BTreeMap<RequestId, BodyResponder>,
    /// The handshakes that wait for a status round, with the index of their source.
    handshakes: BTreeMap<RequestId, (usize, HealthResponder)>,
    /// The posts that each cheating gateway has received.
    post_counts: BTreeMap<NodeIndex, usize>,
}

impl Sources {
    pub fn new(scenario: &Scenario, world: &World) -> Self {
        let mut core = SourceCore::new(world.deployment.build_source_directory().into(), false);
        core.stamp_hash_count = 0;
        let [min_delay, max_delay] = scenario.network.delay_ms.map(u64::from);
        Self {
            core,
            member_count: scenario.topology.group_size.into(),
            link_delay: Duration::from_millis(min_delay.midpoint(max_delay)),
            timeout: Duration::from_secs_f64(scenario.traffic.timeout_seconds),
            unfinished: BTreeMap::new(),
            results: BTreeMap::new(),
            transmissions: BTreeMap::new(),
            transmission_count: 0,
            connection_count: 0,
            requests: Requests::default(),
            responders: BTreeMap::new(),
            handshakes: BTreeMap::new(),
            post_counts: BTreeMap::new(),
        }
    }

    pub fn count_sources(&self) -> usize {
        self.unfinished.len() + self.results.len()
    }

    pub fn are_finished(&self) -> bool {
        self.unfinished.is_empty()
    }

    pub fn start_source(&mut self, world: &mut World) -> Result<()> {
        let index = self.count_sources();
        let task = start_submission(&self.core.clone_as_new_process(), world, index)?;
        let (members, packet_bytes) = Default::default();
        let gateways = GatewayRotation::new(index, self.member_count);
        let deadline = Some(world.now + self.timeout);
        self.unfinished.insert(index, Source { task, deadline, members, gateways, packet_bytes });
        Ok(())
    }

    /// Handles the transmissions and timeouts that are due.
    pub fn poll(&mut self, world: &mut World, faults: &Faults) {
        let now = world.now;
        while let Some(entry) = self.transmissions.first_entry().filter(|item| item.key().0 <= now)
        {
            match entry.remove() {
                (index, Transmission::ToSource(event)) => self.handle_event(world, index, event),
                (index, Transmission::ToGateway(operation)) => {
                    if let Some(event) = self.execute_at_gateway(world, faults, index, operation) {
                        self.transmit(now, index, Transmission::ToSource(event));
                    }
                }
            }
        }
        let events = self.unfinished.iter_mut().filter_map(|(&index, source)| {
            let stop = source.deadline.take_if(|time| *time <= now).map(|_| Event::Stop);
            let is_due = source.task.poll_timeout().is_some_and(|time| time <= now);
            Some((index, stop.or(is_due.then_some(Event::Timeout))?))
        });
        for (index, event) in Vec::from_iter(events) {
            self.handle_event(world, index, event);
        }
    }

    pub fn stop_all(&mut self, world: &mut World) {
        for index in Vec::from_iter(self.unfinished.keys().copied()) {
            self.handle_event(world, index, Event::Stop);
        }
    }

    pub fn handle_response(
        &mut self,
        world: &mut World,
        faults: &Faults,
        node: NodeIndex,
        id: RequestId,
        response: Response,
    ) -> Result<()> {
        if let Response::Status(proof) = response {
            if let Some((index, responder)) = self.handshakes.remove(&id)
                && let Some(status) = world.nodes[node].get_status(world.now)
            {
                let list = build_health_list(world, node, &status, proof);
                self.finish_handshake(world.now, (index, node), responder, list);
            }
            return Ok(());
        }
        // A cheater lets the source wait for its timeout instead of refusing.
        let is_receipt = matches!(response, Response::Submit(SubmitResponse::Saved(_)));
        if (is_receipt || !faults.is_byzantine(node))
            && let Some((subject, _)) =
                self.requests.observe_response(world, node, id, &response)?
            && let Some(responder) = self.responders.remove(&id)
        {
            let event = responder.complete(Ok(encode_response(&response)));
            self.transmit(world.now, subject.source_index, Transmission::ToSource(event));
        }
        Ok(())
    }

    fn transmit(&mut self, now: Time, index: usize, transmission: Transmission) {
        self.transmission_count += 1;
        let key = (now + self.link_delay, self.transmission_count);
        self.transmissions.insert(key, (index, transmission));
    }

    fn handle_event(&mut self, world: &mut World, index: usize, event: Event) {
        let Some(source) = self.unfinished.get_mut(&index) else { return };
        source.task.handle_event(Now { time: world.now, unix_time: world.now.0 }, event);
        while let Some(source) = self.unfinished.get_mut(&index)
            && let Some(action) = source.task.poll_action()
        {
            match action {
                Action::Start(
                    _,
                    operation @ (Operation::Connect { .. }
                    | Operation::Handshake { .. }
                    | Operation::Request { .. }),
                ) => {
                    self.connection_count +=
                        u64::from(matches!(operation, Operation::Handshake { .. }));
                    self.transmit(world.now, index, Transmission::ToGateway(operation))
                }
                Action::Start(_, operation) => {
                    let event = execute_locally(world, operation);
                    self.handle_event(world, index, event);
                }
                // A member keeps a request whose connection has closed.
                Action::Cancel(_) | Action::Close(_) => {}
                Action::Finish(result) => {
                    self.unfinished.remove(&index);
                    self.results.insert(index, (world.now, result));
                }
            }
        }
    }

    /// Returns the result, unless it comes later or never. A gateway's failure shows at the health
    /// check or the request, since only those determine the gateway of a connection.
    fn execute_at_gateway(
        &mut self,
        world: &mut World,
        faults: &Faults,
        index: usize,
        operation: Operation,
    ) -> Option<Event> {
        let source = self.unfinished.get_mut(&index)?;
        Some(match operation {
            Operation::Connect { connection, relay, responder } => {
                source.members.insert(connection, parse_member(&relay).index());
                responder.complete(Ok(()))
            }
            Operation::Handshake { health_query: None, responder, .. } => {
                responder.complete(Ok(HealthList::default()))
            }
            Operation::Handshake { connection, health_query: Some(query), responder, .. } => {
                let node = source.gateways.select_for_health_check(connection);
                match check_reachability(world, faults, node)? {
                    Ok(()) => self.start_health_check(
                        world,
                        faults,
                        (index, node),
                        query.nonce,
                        responder,
                    )?,
                    Err(error) => responder.complete(Err(error)),
                }
            }
            Operation::Request { connection, request, responder } => {
                let node = match &request {
                    MemberRequest::Post { packet, .. } => {
                        if std::mem::replace(&mut source.packet_bytes, packet.bytes.clone())
                            != packet.bytes
                        {
                            source.gateways.post_counts.clear();
                        }
                        source.gateways.select_for_post(connection)
                    }
                    _ => source.members[&connection],
                };
                match check_reachability(world, faults, node)? {
                    Ok(()) => {
                        self.send_request(world, faults, (index, node), request, responder)?
                    }
                    Err(error) => responder.complete(Err(error)),
                }
            }
            _ => unreachable!("no other operation is transmitted"),
        })
    }

    fn start_health_check(
        &mut self,
        world: &mut World,
        faults: &Faults,
        (index, node): (usize, NodeIndex),
        nonce: Option<StatusNonce>,
        responder: HealthResponder,
    ) -> Option<Event> {
        let mut status = world.nodes[node].get_status(world.now).expect("the gateway is running");
        // A cheating gateway passes every health check that it can, since a refusal would help the source.
        if faults.is_byzantine(node) {
            status.refusal = None;
            let proof = nonce.and_then(|nonce| collect_statuses_at_once(world, faults, nonce));
            let list = build_health_list(world, node, &status, proof);
            // It delays every third answer until just before the hedge.
            let delay = self
                .core
                .timing
                .health_hedge_delay
                .saturating_sub(4 * self.link_delay + STALL_MARGIN);
            let time = world.now + delay * u32::from((index / self.member_count).is_multiple_of(3));
            self.finish_handshake(time, (index, node), responder, list);
            return None;
        }
        match (nonce, &status.refusal) {
            (_, Some(Refusal { reason: reason @ RefusalReason::Overloaded, .. })) => {
                let (kind, message) = (TransportErrorKind::Overloaded, reason.to_string());
                return Some(responder.complete(Err(TransportError { kind, message })));
            }
            (Some(nonce), None) => {
                let id = self.requests.send_request(world, node, Request::Status(nonce), None);
                self.handshakes.insert(id, (index, responder));
            }
            _ => {
                let list = build_health_list(world, node, &status, None);
                self.finish_handshake(world.now, (index, node), responder, list);
            }
        }
        None
    }

    fn finish_handshake(
        &mut self,
        time: Time,
        (index, node): (usize, NodeIndex),
        responder: HealthResponder,
        list: HealthList,
    ) {
        if let Some(source) = self.unfinished.get_mut(&index)
            && matches!(list.answers[&CASCADE], Health::Accepting { .. })
        {
            source.gateways.suspects.remove(&node);
        }
        self.transmit(time, index, Transmission::ToSource(responder.complete(Ok(list))));
    }

    fn send_request(
        &mut self,
        world: &mut World,
        faults: &Faults,
        (source_index, node): (usize, NodeIndex),
        request: MemberRequest,
        responder: BodyResponder,
    ) -> Option<Event> {
        let source = self.unfinished.get(&source_index)?;
        let (query, request) = match request {
            MemberRequest::Post { packet, .. } => {
                world.hardware.iter_mut().for_each(|hardware| hardware.count_submission(node));
                if is_post_discarded(&mut self.post_counts, faults, node) {
                    return None;
                }
                (packet.build_query(), build_post(packet.epoch, packet.bytes))
            }
            MemberRequest::Inclusion { query, .. } => (query, Request::QueryInclusion(query)),
            request => {
                let body = answer_from_status(world, node, request)?;
                return Some(responder.complete(Ok(body.into())));
            }
        };
        let subject = Subject { source_index, query, bytes: source.packet_bytes.clone() };
        let id = self.requests.send_request(world, node, request, Some(subject));
        self.responders.insert(id, responder);
        None
    }
}

/// One source stands for many, whose random choices would spread evenly. So gateways that take turns
/// replace the members that the core draws for health checks and posts.
#[derive(Default)]
struct GatewayRotation {
    order: Vec<NodeIndex>,
    checked_gateways: BTreeMap<ConnectionId, NodeIndex>,
    /// The gateways that have not passed their health check. The core posts to them last.
    suspects: BTreeSet<NodeIndex>,
    /// The posts of the source's newest packet.
    post_counts: BTreeMap<NodeIndex, usize>,
}

impl GatewayRotation {
    fn new(source_index: usize, member_count: usize) -> Self {
        let stride = 1 + source_index / member_count % (member_count - 1);
        let strided = (0..member_count).map(|step| (source_index + step * stride) % member_count);
        let mut unused_gateways = BTreeSet::from_iter(0..member_count);
        let order =
            strided.chain(0..member_count).filter(|gateway| unused_gateways.remove(gateway));
        Self { order: order.collect(), ..Self::default() }
    }

    fn select_for_health_check(&mut self, connection: ConnectionId) -> NodeIndex {
        let gateway = self.order[self.checked_gateways.len() % self.order.len()];
        self.checked_gateways.insert(connection, gateway);
        self.suspects.insert(gateway);
        gateway
    }

    fn select_for_post(&mut self, connection: ConnectionId) -> NodeIndex {
        let rank =
            |gateway: &&NodeIndex| (self.post_counts.get(gateway), self.suspects.contains(gateway));
        let gateway = self.checked_gateways.get(&connection).or(self.order.iter().min_by_key(rank));
        let gateway = *gateway.expect("the group has a member");
        *self.post_counts.entry(gateway).or_default() += 1;
        gateway
    }
}

/// Returns `None` if the gateway does not answer.
fn check_reachability(
    world: &World,
    faults: &Faults,
    node: NodeIndex,
) -> Option<Result<(), TransportError>> {
    if world.nodes[node].process.is_none() {
        let message = "the gateway is down".into();
        return Some(Err(TransportError { kind: TransportErrorKind::Other, message }));
    }
    let is_silent = |kind| matches!(kind, FaultKind::Pause | FaultKind::Partition);
    (!faults.iter_kinds(node).any(is_silent)).then_some(Ok(()))
}

/// Returns the statuses of the cheaters and of enough honest members that accept, if there are any. A
/// cheater that sends no other message could still get them.
fn collect_statuses_at_once(
    world: &World,
    faults: &Faults,
    nonce: StatusNonce,
) -> Option<StatusProof> {
    let committee = &world.deployment.committees[0];
    let get_offer = |node: NodeIndex| {
        let status =
            world.nodes[node].get_status(world.now).filter(|_| !faults.is_byzantine(node))?;
        status.submission_epoch.filter(|_| status.refusal.is_none())
    };
    // The oldest epoch leaves the least time for a hedge.
    let epoch = (0..committee.member_count()).filter_map(get_offer).min()?;
    let signers = committee.members().iter().map(|member| (member, member.index()));
    let signers =
        signers.filter(|&(_, node)| faults.is_byzantine(node) || get_offer(node) == Some(epoch));
    Some(build_status_proof(world, nonce, epoch, signers.take(committee.fault_count() + 1)))
}

/// A cheater discards every second packet. The others keep its attacks on its lane going. A flood
/// takes the lane over at the first block, and drops all later ones itself.
fn is_post_discarded(
    post_counts: &mut BTreeMap<NodeIndex, usize>,
    faults: &Faults,
    node: NodeIndex,
) -> bool {
    let (post_count, is_cheating) =
        (post_counts.entry(node).or_default(), faults.is_byzantine(node));
    *post_count += usize::from(is_cheating);
    is_cheating
        && post_count.is_multiple_of(2)
        && faults.iter_kinds(node).all(|kind| kind != FaultKind::Flood)
}
