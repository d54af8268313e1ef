//! The event loop that drives all nodes in virtual time.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context as _, Result};
use qmix_protocol::blob::BlobId;
use qmix_protocol::driver::Job;
use qmix_protocol::transfer::{self, ObjectId};
use qmix_protocol::{Action, Input, Message, Peer, Time};
use rand::Rng;

use super::Random;
use super::checker::Checker;
use super::class::Class;
use super::deployment::Deployment;
use super::disk::{BulkWrite, Step, enqueue_actions};
use super::hardware::{Completions, Hardware, TICK_INTERVAL};
use super::network::{Network, Route};
use super::node::{Node, NodeIndex, Process};
use super::plan::{Fault, Plan, Role, draw_duration};

const MAX_TRACE_LINE_LENGTH: usize = 260;

/// An event of one process, which a power loss cancels.
pub enum ProcessEvent {
    Poll,
    /// This many steps of the ordered queue are durable.
    Sync(usize),
    FinishBulkWrite(Option<BlobId>),
    FinishJob(Job),
    Reconnect(NodeIndex),
}

pub enum Event {
    Process {
        node: NodeIndex,
        incarnation: u32,
        event: ProcessEvent,
    },
    /// `incarnations` are those of `from` and `to` at the time of sending.
    Deliver {
        from: NodeIndex,
        to: NodeIndex,
        incarnations: [u32; 2],
        message: Box<Message>,
    },
    Start(NodeIndex),
    Fault(Box<Fault>),
    AdvanceHardware,
}

pub struct World {
    pub plan: Plan,
    pub deployment: Deployment,
    pub rng: Random,
    pub now: Time,
    pub nodes: Vec<Node>,
    pub network: Network,
    pub checker: Checker,
    /// Power losses that wait for their trigger.
    pub armed_faults: Vec<Fault>,
    /// Without it, transmitting and computing take short random times.
    pub hardware: Option<Hardware>,
    /// The responses and events that [`Self::run_until`] has not passed on yet.
    outputs: Vec<(NodeIndex, Action)>,
    /// The second part of the key keeps simultaneous events in order.
    events: BTreeMap<(Time, u64), Event>,
    pub event_count: u64,
    pub cancelled_shard_count: usize,
    is_tracing: bool,
}

impl World {
    pub fn new(plan: Plan, mut rng: Random, is_tracing: bool) -> Self {
        let twins = plan.iter_peers().filter(|peer| plan.roles.get(peer) == Some(&Role::Twin));
        let nodes: Vec<_> = (plan.iter_peers().chain(twins))
            .map(|peer| Node::new(peer, plan.roles.get(&peer).cloned()))
            .collect();
        let deployment = Deployment::new(&plan);
        let mut world = Self {
            network: Network::new(&plan, nodes.len(), &mut rng),
            checker: Checker::new(&plan, &deployment),
            hardware: plan.hardware.map(|specification| {
                let machines = plan.iter_peers().zip(plan.bandwidths_mbit.iter().copied());
                Hardware::new(specification, &deployment.committees, &Vec::from_iter(machines))
            }),
            outputs: Vec::new(),
            plan,
            deployment,
            rng,
            now: Time::default(),
            nodes,
            armed_faults: Vec::new(),
            events: BTreeMap::new(),
            event_count: 0,
            cancelled_shard_count: 0,
            is_tracing,
        };
        world.write_trace(None, format_args!("{:?}", world.plan.parameters));
        for (index, node) in world.nodes.iter().enumerate() {
            world.write_trace(Some(index), format_args!("role {:?}", node.role));
        }
        for node in 0..world.nodes.len() {
            let start_time = Time(draw_duration(&mut world.rng, 0..200));
            world.schedule_event(start_time, Event::Start(node));
        }
        for (time, fault) in world.plan.faults.clone() {
            world.schedule_event(time, Event::Fault(fault.into()));
        }
        // The ticks fall between the polls.
        world.schedule_event(Time(TICK_INTERVAL / 2), Event::AdvanceHardware);
        world
    }

    /// Runs until `end_time` or a failed check. `handle_output` gets each `Respond` and `Emit` action.
    pub fn run_until(
        &mut self,
        end_time: Time,
        mut handle_output: impl FnMut(&mut Self, NodeIndex, Action) -> Result<()>,
    ) -> Result<()> {
        while let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= end_time)
        {
            let ((time, _), event) = entry.remove_entry();
            self.now = time;
            let result = self.handle_event(event).and_then(|()| {
                let mut outputs = std::mem::take(&mut self.outputs).into_iter();
                outputs.try_for_each(|(node, action)| handle_output(self, node, action))
            });
            result.with_context(|| format!("at {:?}", time.0))?;
        }
        self.now = end_time;
        Ok(())
    }

    pub fn write_trace(&self, node: Option<NodeIndex>, text: std::fmt::Arguments) {
        if self.is_tracing {
            let name = node.map(|index| format_peer(self.nodes[index].peer)).unwrap_or_default();
            let twin_mark = if node >= Some(self.plan.iter_peers().count()) { "'" } else { " " };
            println!("{:8.3} {name:3}{twin_mark} {text}", self.now.0.as_secs_f64());
        }
    }

    pub fn schedule_event(&mut self, time: Time, event: Event) {
        self.event_count += 1;
        self.events.insert((time.max(self.now), self.event_count), event);
    }

    fn schedule_process_event(&mut self, node: NodeIndex, time: Time, event: ProcessEvent) {
        let incarnation = self.nodes[node].incarnation;
        self.schedule_event(time, Event::Process { node, incarnation, event });
    }

    /// Returns the nodes that hold the key of `peer`.
    pub fn find_nodes(&self, peer: Peer) -> Vec<NodeIndex> {
        (0..self.nodes.len()).filter(|&index| self.nodes[index].peer == peer).collect()
    }

    fn get_process(&mut self, node: NodeIndex) -> &mut Process {
        self.nodes[node].process.as_mut().expect("the node is running")
    }

    fn handle_event(&mut self, event: Event) -> Result<()> {
        match event {
            Event::Process { node, incarnation, event } => {
                if incarnation == self.nodes[node].incarnation {
                    self.handle_process_event(node, event)?;
                }
            }
            Event::Deliver { from, to, incarnations, message } => {
                self.deliver_message(from, to, incarnations, *message);
            }
            Event::Start(node) => self.start_node(node)?,
            Event::Fault(fault) => self.apply_fault(*fault)?,
            Event::AdvanceHardware => self.advance_hardware(),
        }
        Ok(())
    }

    fn advance_hardware(&mut self) {
        let Some(hardware) = &mut self.hardware else { return };
        let Completions { messages, jobs } = hardware.advance_tick();
        for ((from, to), message) in messages {
            self.transmit_message(from, to, message);
        }
        for (node, job) in jobs {
            self.schedule_process_event(node, self.now, ProcessEvent::FinishJob(job));
        }
        self.schedule_event(self.now + TICK_INTERVAL, Event::AdvanceHardware);
    }

    fn handle_process_event(&mut self, node: NodeIndex, event: ProcessEvent) -> Result<()> {
        match event {
            ProcessEvent::Poll => self.poll_node(node)?,
            ProcessEvent::Sync(step_count) => {
                self.execute_steps(node, step_count)?;
                self.get_process(node).is_syncing = false;
                self.advance_steps(node)?;
            }
            ProcessEvent::FinishBulkWrite(target) => {
                let bulk_writes = &mut self.get_process(node).bulk_writes;
                let write = bulk_writes.get_mut(&target).and_then(|queue| queue.pop_front());
                let write = write.expect("each write has one event");
                match write {
                    BulkWrite::Blob(id, _) => self.push_input(node, Input::BlobStored(id)),
                    BulkWrite::Output(batch, _) => {
                        self.push_input(node, Input::OutputStored(batch))
                    }
                    BulkWrite::Certificate(_) | BulkWrite::DeleteBlob(_) => {}
                }
                self.nodes[node].disk.apply_bulk_write(write);
                if target.is_none() && self.nodes[node].is_serving_newsrooms(self.now) {
                    self.checker.deliveries.read_store(self.now, &self.nodes[node])?;
                }
            }
            ProcessEvent::FinishJob(job) => {
                let (output, continuation) = (job.function)(&self.nodes[node].disk);
                continuation.into_iter().for_each(|job| self.start_job(node, job));
                self.push_input(node, Input::JobFinished(output));
            }
            ProcessEvent::Reconnect(to) if self.nodes[to].process.is_none() => {
                let time = self.now + draw_duration(&mut self.rng, 100..500);
                self.schedule_process_event(node, time, ProcessEvent::Reconnect(to));
            }
            ProcessEvent::Reconnect(to) => {
                self.network.get_link(node, to).is_reconnect_scheduled = false;
                self.push_input(node, Input::Connected(self.nodes[to].peer));
            }
        }
        Ok(())
    }

    /// Drops `input` if the node is down.
    pub fn push_input(&mut self, node: NodeIndex, input: Input) {
        if let Some(process) = &mut self.nodes[node].process {
            process.inputs.push(input);
            self.schedule_poll(node, self.now);
        }
    }

    /// Schedules a poll for the first multiple of the poll interval after `time`.
    pub fn schedule_poll(&mut self, node: NodeIndex, time: Time) {
        let interval = self.plan.poll_interval;
        let time = self.nodes[node].find_running_time(time);
        let time = Time(interval * (time.0.as_nanos() / interval.as_nanos() + 1) as u32);
        let process = self.get_process(node);
        if time < process.next_poll {
            process.next_poll = time;
            self.schedule_process_event(node, time, ProcessEvent::Poll);
        }
    }

    fn poll_node(&mut self, node: NodeIndex) -> Result<()> {
        let (now, pause_end) = (self.now, self.nodes[node].pause_end);
        let process = self.get_process(node);
        if process.next_poll != now {
            return Ok(());
        }
        process.next_poll = Time(Duration::MAX);
        if now < pause_end {
            self.schedule_poll(node, now);
            return Ok(());
        }
        let local_time = Time(now.since(process.start_time));
        for input in process.inputs.drain(..) {
            process.machine.handle_input(local_time, input);
        }
        let (actions, deadline) = process.machine.poll_actions(local_time);
        let deadline = process.start_time + deadline.0;
        self.schedule_poll(node, deadline.max(now));
        self.checker.observe_queued_actions(self.now, &self.nodes[node], &actions)?;
        actions.iter().for_each(|action| self.trigger_faults(node, action));
        for action in enqueue_actions(&mut self.get_process(node).steps, actions) {
            self.execute_action(node, action)?;
        }
        self.advance_steps(node)
    }

    fn trigger_faults(&mut self, node: NodeIndex, action: &Action) {
        let Action::Send { message, .. } = action else { return };
        let index = self.armed_faults.iter().position(|fault| {
            matches!(fault, Fault::PowerLoss { peers, trigger, .. }
                if *trigger == Some(Class::from_message(message))
                    && peers.contains(&self.nodes[node].peer))
        });
        if let Some(Fault::PowerLoss { peers, downtime, .. }) =
            index.map(|index| self.armed_faults.swap_remove(index))
        {
            let time =
                self.now + self.plan.max_link_delay.mul_f64(self.rng.random::<f64>().powi(3));
            let fault = Fault::PowerLoss { peers, trigger: None, downtime };
            if time < self.plan.heal_time {
                self.schedule_event(time, Event::Fault(fault.into()));
            }
        }
    }

    fn draw_disk_time(&mut self, node: NodeIndex) -> Time {
        let is_slow = self.now < self.nodes[node].slow_disk_end;
        self.now.max(self.nodes[node].full_disk_end)
            + self.nodes[node].sync_duration
            + draw_duration(&mut self.rng, if is_slow { 1..700 } else { 1..10 })
    }

    /// Executes the actions that wait for no write, and starts a sync for the rest.
    fn advance_steps(&mut self, node: NodeIndex) -> Result<()> {
        let process = self.get_process(node);
        if process.is_syncing {
            return Ok(());
        }
        let steps = process.steps.iter();
        let ready_count = steps.take_while(|step| matches!(step, Step::Action(_))).count();
        let waiting_count = process.steps.len() - ready_count;
        process.is_syncing = waiting_count > 0;
        if process.is_syncing {
            let time = self.draw_disk_time(node);
            self.schedule_process_event(node, time, ProcessEvent::Sync(waiting_count));
        }
        self.execute_steps(node, ready_count)
    }

    pub fn execute_steps(&mut self, node: NodeIndex, step_count: usize) -> Result<()> {
        for _ in 0..step_count {
            let step = self.get_process(node).steps.pop_front().expect("step_count is in range");
            if let Some(action) = self.nodes[node].disk.apply_step(step) {
                self.execute_action(node, action)?;
            }
        }
        Ok(())
    }

    fn start_job(&mut self, node: NodeIndex, job: Job) {
        if let Some(hardware) = &mut self.hardware {
            return hardware.queue_job(node, job);
        }
        let time = self.now + draw_duration(&mut self.rng, 1..20);
        self.schedule_process_event(node, time, ProcessEvent::FinishJob(job));
    }

    fn execute_action(&mut self, node: NodeIndex, action: Action) -> Result<()> {
        if self.is_tracing {
            self.trace_action(node, &action);
        }
        let (target, write) = match action {
            Action::Send { to, message } => return self.send_message(node, to, message),
            Action::Respond { .. } | Action::Emit(_) => {
                self.outputs.push((node, action));
                return Ok(());
            }
            Action::RunJob(job) => {
                self.start_job(node, job);
                return Ok(());
            }
            Action::SetLoad(load) if let Some(hardware) = &mut self.hardware => {
                hardware.set_load(node, load);
                return Ok(());
            }
            Action::CancelShards { to, object } => {
                self.cancel_shards(node, to, object);
                return Ok(());
            }
            Action::StoreBlob { id, blob } => (Some(id), BulkWrite::Blob(id, blob)),
            Action::DeleteBlob(id) => (Some(id), BulkWrite::DeleteBlob(id)),
            Action::StoreOutput { batch, output } => (None, BulkWrite::Output(batch, output)),
            Action::PublishOutput(certificate) => (None, BulkWrite::Certificate(certificate)),
            _ => return Ok(()),
        };
        let time = match (&self.hardware, &write) {
            (Some(hardware), BulkWrite::Blob(_, blob) | BulkWrite::Output(_, blob)) => {
                // A relay syncs the file and then its directory.
                let duration =
                    hardware.get_write_duration(blob.byte_count()) + self.nodes[node].sync_duration;
                self.draw_disk_time(node) + duration
            }
            _ => self.draw_disk_time(node),
        };
        self.get_process(node).bulk_writes.entry(target).or_default().push_back(write);
        self.schedule_process_event(node, time, ProcessEvent::FinishBulkWrite(target));
        Ok(())
    }

    fn trace_action(&self, node: NodeIndex, action: &Action) {
        let text = match action {
            Action::Send { message: Message::Heartbeat(_), .. } => return,
            Action::Send { to, message } => format!("-> {} {message:?}", format_peer(*to)),
            _ => format!("{action:?}"),
        };
        self.write_trace(Some(node), format_args!("{text:.MAX_TRACE_LINE_LENGTH$}"));
    }

    fn send_message(&mut self, from: NodeIndex, receiver: Peer, message: Message) -> Result<()> {
        self.checker.observe_message(&self.nodes[from], receiver, &message)?;
        let sender = self.nodes[from].peer;
        for to in self.find_nodes(receiver) {
            if !self.nodes[from].can_reach(receiver) || !self.nodes[to].can_reach(sender) {
                continue;
            }
            match &mut self.hardware {
                // A relay queues nothing for a peer that refuses connections.
                Some(hardware) if message.is_bulk() && self.nodes[to].process.is_some() => {
                    hardware.queue_bulk_message((from, to), message.clone());
                    continue;
                }
                Some(hardware) if !message.is_bulk() => {
                    hardware.count_control_message(from, &message)
                }
                _ => {}
            }
            self.transmit_message(from, to, message.clone());
        }
        Ok(())
    }

    fn transmit_message(&mut self, from: NodeIndex, to: NodeIndex, message: Message) {
        let [sender, receiver] = [from, to].map(|node| (node, self.nodes[node].peer));
        match self.network.route_message(&mut self.rng, self.now, sender, receiver, &message) {
            Route::Lost { reconnect_time } => self.schedule_reconnect(from, to, reconnect_time),
            Route::Arrives(time) => {
                let incarnations = [from, to].map(|node| self.nodes[node].incarnation);
                let message = Box::new(message);
                self.schedule_event(time, Event::Deliver { from, to, incarnations, message });
            }
        }
    }

    fn cancel_shards(&mut self, sender: NodeIndex, receiver: Peer, cancelled_object: ObjectId) {
        let path = (sender, self.find_nodes(receiver)[0]);
        if let Some(hardware) = &mut self.hardware {
            return hardware.links.cancel_shards(path, cancelled_object);
        }
        // These links have no send queue, so every shard that has not arrived counts as queued.
        let is_cancelled = |_: &_, event: &mut Event| {
            let Event::Deliver { from, to, incarnations, message } = event else { return false };
            let Message::Transfer(transfer::Message::Shard { object, .. }) = **message else {
                return false;
            };
            (*from, self.nodes[*to].peer, object) == (sender, receiver, cancelled_object)
                && incarnations[0] == self.nodes[sender].incarnation
        };
        self.cancelled_shard_count += self.events.extract_if(.., is_cancelled).count();
    }

    fn deliver_message(
        &mut self,
        from: NodeIndex,
        to: NodeIndex,
        [sender_incarnation, receiver_incarnation]: [u32; 2],
        message: Message,
    ) {
        let (sender, receiver) = (&self.nodes[from], &self.nodes[to]);
        if receiver.process.is_none() || receiver.incarnation != receiver_incarnation {
            self.schedule_reconnect(from, to, self.now);
        } else if sender.incarnation == sender_incarnation || (from + to).is_multiple_of(2) {
            // Half of the links lose what was in flight when the sender lost power.
            self.checker.rollbacks.observe_delivery(sender, receiver, &message);
            self.push_input(to, Input::Message { from: sender.peer, message });
        }
    }

    pub fn schedule_reconnect(&mut self, from: NodeIndex, to: NodeIndex, time: Time) {
        let link = self.network.get_link(from, to);
        if self.nodes[from].process.is_some() && !link.is_reconnect_scheduled {
            link.is_reconnect_scheduled = true;
            self.schedule_process_event(from, time, ProcessEvent::Reconnect(to));
        }
    }
}

pub fn format_peer(peer: Peer) -> String {
    format!("{}.{}", peer.group, peer.member)
}
