//! Runs a member's jobs, a few at a time.
//!
//! A job starts on its own thread and spreads its work over the global rayon pool, so a job that
//! needs no parallelism never waits for that pool.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use qmix_protocol::Input;
use qmix_protocol::driver::Job;

use super::InputQueue;
use crate::scope::Scope;
use crate::storage::BlobStore;

/// Jobs that run by priority. The second one fills the cores during the first one's serial parts.
const PRIORITY_SLOT_COUNT: usize = 2;
/// Further slots for jobs that are more urgent than all those in priority slots.
const URGENT_SLOT_COUNT: usize = 2;

pub struct JobScheduler {
    pub scope: Scope,
    pub inputs: Arc<InputQueue>,
    pub blobs: Arc<BlobStore>,
    pub state: Mutex<JobState>,
}

#[derive(Default)]
pub struct JobState {
    /// By priority and sequence number.
    waiting: BTreeMap<(u64, u64), Job>,
    next_sequence_number: u64,
    running: Vec<Slot>,
}

#[derive(Clone, Copy, PartialEq)]
enum Slot {
    Priority(u64),
    /// One slot takes the job that has waited longest, so that no job starves.
    Oldest,
}

impl JobState {
    fn take_startable_job(&mut self) -> Option<(Slot, Job)> {
        let &first_key = self.waiting.keys().next()?;
        let priorities = self.running.iter().filter_map(|slot| match slot {
            Slot::Priority(priority) => Some(*priority),
            Slot::Oldest => None,
        });
        let is_urgent = priorities.clone().all(|priority| first_key.0 < priority);
        let slot_count = PRIORITY_SLOT_COUNT + if is_urgent { URGENT_SLOT_COUNT } else { 0 };
        let (slot, key) = if priorities.count() < slot_count {
            (Slot::Priority(first_key.0), first_key)
        } else if !self.running.contains(&Slot::Oldest) {
            (Slot::Oldest, *self.waiting.keys().min_by_key(|key| key.1)?)
        } else {
            return None;
        };
        self.running.push(slot);
        Some((slot, self.waiting.remove(&key)?))
    }
}

impl JobScheduler {
    pub fn submit_jobs(self: &Arc<Self>, jobs: Vec<Job>) {
        let mut state = self.state.lock();
        for job in jobs {
            let key = (job.priority, state.next_sequence_number);
            state.next_sequence_number += 1;
            state.waiting.insert(key, job);
        }
        self.start_jobs(&mut state);
    }

    fn start_jobs(self: &Arc<Self>, state: &mut JobState) {
        while !self.scope.is_cancelled()
            && let Some((slot, job)) = state.take_startable_job()
        {
            let scheduler = self.clone();
            self.scope.spawn_blocking(move || scheduler.run_job(slot, job));
        }
    }

    fn run_job(self: Arc<Self>, slot: Slot, job: Job) {
        let output = (job.function)(&self.blobs.create_reader());
        self.inputs.push_local(Input::JobFinished(output));
        let mut state = self.state.lock();
        let index = state.running.iter().position(|&other| other == slot);
        state.running.swap_remove(index.expect("take_startable_job added the slot"));
        self.start_jobs(&mut state);
    }
}
