//! A member whose writes and jobs finish at once, on a disk in memory.

use std::collections::VecDeque;

use qmix_lab::simulator::disk::{BulkWrite, Disk, enqueue_actions};
use qmix_protocol::context::MemberConfig;
use qmix_protocol::driver::{DiskState, StateMachine};
use qmix_protocol::member::Member;
use qmix_protocol::{Action, Input, Time};

pub struct Node {
    pub config: MemberConfig,
    pub member: Member,
    pub disk: Disk,
    /// The inputs for the next step.
    pub inputs: Vec<Input>,
}

impl Node {
    /// Starts the member on an empty disk.
    pub fn new(config: MemberConfig, seed: [u8; 32]) -> Self {
        let member = Member::new(config.clone(), DiskState::default(), seed, Time::default());
        Self { config, member: member.unwrap(), disk: Disk::default(), inputs: Vec::new() }
    }

    /// Applies `inputs`, polls the member, and returns the actions that it does not execute.
    pub fn run_step(&mut self, now: Time) -> Vec<Action> {
        self.inputs.drain(..).for_each(|input| self.member.handle_input(now, input));
        let mut steps = VecDeque::new();
        let mut actions = enqueue_actions(&mut steps, self.member.poll_actions(now).0);
        actions.extend(steps.into_iter().filter_map(|step| self.disk.apply_step(step)));
        let mut remaining_actions = Vec::new();
        for action in actions {
            match action {
                Action::StoreBlob { id, blob } => {
                    self.disk.apply_bulk_write(BulkWrite::Blob(id, blob));
                    self.inputs.push(Input::BlobStored(id));
                }
                Action::DeleteBlob(id) => self.disk.apply_bulk_write(BulkWrite::DeleteBlob(id)),
                Action::StoreOutput { batch, .. } => self.inputs.push(Input::OutputStored(batch)),
                Action::RunJob(job) => {
                    self.inputs
                        .extend(job.run_to_end(&self.disk).into_iter().map(Input::JobFinished));
                }
                action => remaining_actions.push(action),
            }
        }
        remaining_actions
    }
}
