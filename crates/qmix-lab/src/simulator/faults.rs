//! Starts nodes and applies the faults of the plan.

use std::time::Duration;

use anyhow::Result;
use qmix_protocol::driver::StateMachine;
use qmix_protocol::member::Member;
use qmix_protocol::{Input, Time};
use rand::Rng;

use super::byzantine::ByzantineMember;
use super::node::{NodeIndex, Process};
use super::plan::{Fault, Role};
use super::world::{Event, World};

impl World {
    pub fn start_node(&mut self, index: NodeIndex) -> Result<()> {
        let node = &mut self.nodes[index];
        if node.process.is_some() || node.is_stopped {
            return Ok(());
        }
        let config = self.deployment.build_config(node);
        let (disk, seed) = (node.disk.load_state(), self.rng.random());
        let machine: Box<dyn StateMachine> = match &node.role {
            Some(Role::Byzantine(behaviors)) => {
                Box::new(ByzantineMember::new(config, disk, seed, behaviors.clone())?)
            }
            _ => {
                let member = Member::new(config.clone(), disk, seed, Time::default())?;
                node.controller.wrap_member(Box::new(member), &config)
            }
        };
        node.process = Some(Process {
            machine,
            start_time: self.now,
            inputs: Default::default(),
            next_poll: Time(Duration::MAX),
            steps: Default::default(),
            is_syncing: false,
            bulk_writes: Default::default(),
        });
        self.checker.observe_start(node);
        self.schedule_poll(index, self.now);
        self.write_trace(Some(index), format_args!("starts"));
        Ok(())
    }

    pub fn apply_fault(&mut self, fault: Fault) -> Result<()> {
        self.write_trace(None, format_args!("fault {fault:?}"));
        match fault {
            Fault::PowerLoss { trigger: Some(_), .. } => self.armed_faults.push(fault),
            Fault::PowerLoss { peers, downtime, .. } => {
                for peer in peers {
                    self.cut_power(self.find_nodes(peer)[0], downtime)?;
                }
            }
            Fault::Pause { peer, end } => {
                let index = self.find_nodes(peer)[0];
                self.nodes[index].pause_end = end;
            }
            Fault::SlowDisk { peer, end } => {
                let index = self.find_nodes(peer)[0];
                self.nodes[index].slow_disk_end = end;
            }
            Fault::DiskLow { peer, is_low } => {
                self.push_input(self.find_nodes(peer)[0], Input::DiskLow(is_low));
            }
            Fault::UpdateDirectory(peer) => {
                let index = self.find_nodes(peer)[0];
                self.nodes[index].directory_version += 1;
                let config = self.deployment.build_config(&self.nodes[index]);
                self.push_input(index, Input::Directory(config.directory));
            }
            Fault::Filter(filter) => self.network.filters.push(filter),
            Fault::Snapshot(peer) => {
                let index = self.find_nodes(peer)[0];
                self.nodes[index].snapshot = Some(self.nodes[index].disk.clone());
            }
            Fault::Rollback { peer, downtime } => {
                let index = self.find_nodes(peer)[0];
                self.cut_power(index, downtime)?;
                let node = &mut self.nodes[index];
                node.disk = node.snapshot.clone().unwrap_or_default();
                self.checker.rollbacks.observe_rollback(node);
            }
            Fault::Stop(peer) => {
                let index = self.find_nodes(peer)[0];
                self.nodes[index].is_stopped = true;
                self.cut_power(index, Duration::ZERO)?;
            }
            Fault::SplitTwin { peer, sides } => {
                for (index, side) in self.find_nodes(peer).into_iter().zip(sides) {
                    for &other in side.iter().filter(|other| other.group == peer.group) {
                        let other_index = self.find_nodes(other)[0];
                        if other != peer {
                            self.schedule_reconnect(index, other_index, self.now);
                            self.schedule_reconnect(other_index, index, self.now);
                        }
                    }
                    self.nodes[index].reachable_peers = Some(side);
                }
            }
        }
        Ok(())
    }

    /// A random prefix of each of the node's write queues takes effect, and the rest is lost.
    fn cut_power(&mut self, index: NodeIndex, downtime: Duration) -> Result<()> {
        let Some(process) = &self.nodes[index].process else { return Ok(()) };
        let step_count = self.rng.random_range(0..=process.steps.len());
        if self.rng.random() {
            self.execute_steps(index, step_count)?;
        }
        self.write_trace(Some(index), format_args!("loses power"));
        self.hardware.iter_mut().for_each(|hardware| hardware.clear_node(index));
        let node = &mut self.nodes[index];
        node.incarnation += 1;
        for queue in node.process.take().into_iter().flat_map(|item| item.bulk_writes.into_values())
        {
            let write_count = self.rng.random_range(0..=queue.len());
            queue.into_iter().take(write_count).for_each(|write| node.disk.apply_bulk_write(write));
        }
        self.checker.deliveries.read_store(self.now, node)?;
        for to in 0..self.nodes.len() {
            self.network.get_link(index, to).is_reconnect_scheduled = false;
        }
        let start_time = self.now + downtime.mul_f64(self.rng.random());
        self.schedule_event(start_time, Event::Start(index));
        Ok(())
    }
}
