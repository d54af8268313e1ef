//! A driver on virtual time, which records what an observer of the link and the disk would see.

use std::collections::BTreeMap;
use std::time::Duration;

use qmix_protocol::directory::{Cascade, CascadeState, Directory};
use qmix_protocol::signed_status::OpenSetSummary;
use qmix_protocol::{CascadeId, MemberIndex, Time};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::group::{Behavior, Group, NETWORK};
use crate::{
    Action, BoxedRng, ConnectionId, EntryMarkers, Event, HealthList, MemberRequest, Now, Operation,
    OperationId, Packet, SourceCore, Submission, Task, decode_entry_file,
};

/// The time for a TCP handshake, a TLS handshake, a status round or a request.
const ROUND_TRIP: Duration = Duration::from_millis(100);
const COMPUTE_DURATION: Duration = Duration::from_millis(2);

pub fn to_time(milliseconds: u64) -> Time {
    Time(Duration::from_millis(milliseconds))
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    Connect(MemberIndex),
    Challenge,
    Post(MemberIndex, Packet),
    Query(MemberIndex),
    /// At the time at which the write is durable.
    Store(Vec<u8>),
    Remove,
    Report,
    Compute,
    Fetch,
}

struct RunningTask<T> {
    task: Task<T>,
    connections: BTreeMap<ConnectionId, (usize, MemberIndex)>,
    /// The results of operations, with the times at which they arrive.
    events: BTreeMap<OperationId, (Time, Event)>,
}

pub struct Driver<T> {
    pub now: Time,
    /// The entry group of cascade 0.
    pub group: Group,
    /// Those of the cascades from 1 on.
    pub other_groups: Vec<Group>,
    pub source: SourceCore,
    /// `None` makes each write fail.
    pub store_duration: Option<Duration>,
    pub download_duration: Duration,
    pub hashing_duration: Duration,
    pub trace: Vec<(Time, Step)>,
    pub outputs: Vec<T>,
    tasks: Vec<RunningTask<T>>,
    rng: ChaCha8Rng,
}

impl<T> Driver<T> {
    pub fn new(seed: u64, faults: &[Behavior]) -> Self {
        let group = Group::new(CascadeId(0), faults);
        let source = SourceCore::new(group.directory.clone(), false);
        Self {
            now: Time::default(),
            group,
            other_groups: Vec::new(),
            source,
            store_duration: Some(Duration::from_millis(10)),
            download_duration: ROUND_TRIP,
            hashing_duration: ROUND_TRIP,
            trace: Vec::new(),
            outputs: Vec::new(),
            tasks: Vec::new(),
            rng: ChaCha8Rng::seed_from_u64(seed),
        }
    }

    /// Returns a driver for a network of `cascade_count` reserve cascades.
    pub fn with_reserves(seed: u64, cascade_count: u32, open_ids: &[u32]) -> Self {
        let mut driver = Self::new(seed, &[]);
        driver.other_groups = (1..cascade_count).map(|id| Group::new(CascadeId(id), &[])).collect();
        let state = CascadeState::Reserve;
        let cascades = driver
            .iter_groups_mut()
            .map(|group| Cascade { state, ..group.directory.cascades[0].clone() });
        let cascades = cascades.collect();
        driver.group.directory = Directory { cascades, ..(*driver.group.directory).clone() }.into();
        driver.source = SourceCore::new(driver.group.directory.clone(), false);
        driver.set_open_set(open_ids, None);
        driver
    }

    pub fn set_open_set(&mut self, open_ids: &[u32], page_interval_ms: Option<u32>) {
        let cascades = open_ids.iter().copied().map(CascadeId).collect();
        let set = OpenSetSummary { cascades, page_interval_ms };
        for (id, group) in (0..).zip(self.iter_groups_mut()) {
            group.open_set = Some(set.clone());
            group.default_behavior =
                if open_ids.contains(&id) { Behavior::Honest } else { Behavior::Inactive };
        }
    }

    pub fn iter_groups_mut(&mut self) -> impl Iterator<Item = &mut Group> {
        std::iter::once(&mut self.group).chain(&mut self.other_groups)
    }

    pub fn create_rng(&mut self) -> BoxedRng {
        Box::new(ChaCha8Rng::from_rng(&mut self.rng))
    }

    pub fn add_task(&mut self, task: Task<T>) {
        let (connections, events) = Default::default();
        self.tasks.push(RunningTask { task, connections, events });
    }

    /// Drops the oldest task, as a crash does.
    pub fn drop_task(&mut self) {
        self.tasks.remove(0);
    }

    /// Passes `event` to the oldest task.
    pub fn send_event(&mut self, event: Event) {
        self.handle_event(0, event);
    }

    /// Runs until a task finishes, and returns its output. Otherwise runs until `end_time`.
    pub fn run_until(&mut self, end_time: Time) -> Option<T> {
        while self.outputs.is_empty() {
            let list_events = |(index, running): (usize, &RunningTask<T>)| {
                let results = running.events.iter().map(|(id, (time, _))| (*time, Some(*id)));
                let events = results.chain(running.task.poll_timeout().map(|time| (time, None)));
                Vec::from_iter(events.map(|(time, id)| (time, index, id)))
            };
            let next_event = self.tasks.iter().enumerate().flat_map(list_events).min();
            let Some((time, index, id)) = next_event.filter(|(time, ..)| *time <= end_time) else {
                self.now = self.now.max(end_time);
                return None;
            };
            self.now = self.now.max(time);
            let result = id.and_then(|id| self.tasks[index].events.remove(&id));
            self.handle_event(index, result.map_or(Event::Timeout, |(_, event)| event));
        }
        self.outputs.pop()
    }

    pub fn finish_task(&mut self) -> T {
        self.run_until(self.now + Duration::from_secs(600)).expect("a task finishes")
    }

    /// Returns the times, in milliseconds, of the steps that pass `is_selected`.
    pub fn list_times(&self, is_selected: impl Fn(&Step) -> bool) -> Vec<u128> {
        let steps = self.trace.iter().filter(|(_, step)| is_selected(step));
        steps.map(|(time, _)| time.0.as_millis()).collect()
    }

    pub fn list_post_times(&self) -> Vec<u128> {
        self.list_times(|step| matches!(step, Step::Post(..)))
    }

    pub fn list_distinct_packets(&self) -> Vec<Packet> {
        let mut packets = Vec::new();
        for (_, step) in &self.trace {
            if let Step::Post(_, packet) = step
                && !packets.contains(packet)
            {
                packets.push(packet.clone());
            }
        }
        packets
    }

    /// Returns the entries that were durable at `time`, the newest first.
    pub fn read_entries(&self, time: Time) -> Vec<Submission> {
        let decode_step = |(step_time, step): &(Time, Step)| match step {
            Step::Store(content) if *step_time <= time => {
                let (rng, text) = (&mut self.rng.clone(), str::from_utf8(content).unwrap());
                decode_entry_file(rng, text, NETWORK, true).unwrap()
            }
            _ => None,
        };
        self.trace.iter().rev().filter_map(decode_step).collect()
    }

    fn handle_event(&mut self, index: usize, event: Event) {
        self.tasks[index].task.handle_event(Now { time: self.now, unix_time: self.now.0 }, event);
        while let Some(action) = self.tasks[index].task.poll_action() {
            match action {
                Action::Start(id, operation) => {
                    if let Some((duration, event)) = self.execute(index, operation) {
                        self.tasks[index].events.insert(id, (self.now + duration, event));
                    }
                }
                Action::Cancel(id) => drop(self.tasks[index].events.remove(&id)),
                Action::Close(id) => drop(self.tasks[index].connections.remove(&id).unwrap()),
                Action::Finish(output) => {
                    let RunningTask { connections, events, .. } = self.tasks.remove(index);
                    assert!(connections.is_empty(), "the task has left {connections:?} open");
                    assert!(events.is_empty(), "the task has left an operation running");
                    return self.outputs.push(output);
                }
            }
        }
    }

    /// Returns the result and the time that it takes, or `None` if there never is one.
    fn execute(&mut self, index: usize, operation: Operation) -> Option<(Duration, Event)> {
        let (now, connections) = (self.now, &mut self.tasks[index].connections);
        let mut groups = std::iter::once(&mut self.group).chain(&mut self.other_groups);
        let mut record_step = |step| self.trace.push((now, step));
        Some(match operation {
            Operation::Connect { connection, relay, responder } => {
                let member = MemberIndex(relay.name.parse().unwrap());
                connections.insert(connection, (relay.public_address.parse().unwrap(), member));
                record_step(Step::Connect(member));
                (ROUND_TRIP, responder.complete(Ok(())))
            }
            Operation::Handshake { connection, health_query, responder, .. } => {
                let nonce = health_query.and_then(|query| query.nonce);
                let list = match health_query {
                    Some(query) => {
                        let (cascade, member) = connections[&connection];
                        groups.nth(cascade)?.answer_handshake(member, query)?
                    }
                    None => HealthList::default(),
                };
                let round_trip_count = 1 + u32::from(nonce.is_some());
                (ROUND_TRIP * round_trip_count, responder.complete(Ok(list)))
            }
            Operation::Request { connection, request, responder } => {
                let (cascade, member) = connections[&connection];
                match &request {
                    MemberRequest::Challenge => record_step(Step::Challenge),
                    MemberRequest::Post { packet, .. } => {
                        record_step(Step::Post(member, packet.clone()))
                    }
                    MemberRequest::Inclusion { .. } => record_step(Step::Query(member)),
                    _ => {}
                }
                let body = groups.nth(cascade)?.answer_request(member, request)?;
                (ROUND_TRIP, responder.complete(Ok(body.into())))
            }
            Operation::LoadDirectory(responder) => {
                (self.download_duration, responder.complete(Ok(self.group.directory.clone())))
            }
            Operation::FetchDirectory(_, responder) => {
                record_step(Step::Fetch);
                (Duration::ZERO, responder.complete(()))
            }
            Operation::ImportDirectory { .. } => unreachable!("no member serves a file"),
            Operation::ReadDirectory(responder) => {
                (Duration::ZERO, responder.complete(Some(self.group.directory.clone())))
            }
            Operation::StoreEntry { content, responder, .. } => match self.store_duration {
                Some(duration) => {
                    self.trace.push((now + duration, Step::Store(content)));
                    (duration, responder.complete(Ok(())))
                }
                None => (Duration::ZERO, responder.complete(Err("the disk is full".into()))),
            },
            Operation::RemoveEntry(_, responder) => {
                record_step(Step::Remove);
                (Duration::ZERO, responder.complete(Ok(())))
            }
            Operation::ReadMarkers(responder) => {
                (Duration::ZERO, responder.complete(EntryMarkers::default()))
            }
            Operation::ReportReceipt(_, responder) => {
                record_step(Step::Report);
                (Duration::ZERO, responder.complete(()))
            }
            Operation::BuildPacket { epoch, payload, responder } => {
                let result = epoch.build_packets(&mut self.rng, vec![payload]).remove(0);
                (COMPUTE_DURATION, responder.complete(result))
            }
            Operation::FindNonce { responder, .. } => {
                (self.hashing_duration, responder.complete(0))
            }
            Operation::Compute(function) => {
                record_step(Step::Compute);
                (COMPUTE_DURATION, function())
            }
        })
    }
}
