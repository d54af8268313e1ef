//! Runs a member's jobs, those of the oldest batch first.
//!
//! A job starts on its own thread and shares its longer parts with the global rayon pool, so a job
//! that needs no parallelism never waits for that pool.

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use parking_lot::Mutex;
use qmix_protocol::Input;
use qmix_protocol::blob::{BlobId, Manifest};
use qmix_protocol::driver::{BlobReader, Job};

use crate::input_queue::InputQueue;
use crate::runtime::scope::Scope;
use crate::services::Services;
use crate::storage::{BlobStore, Disk};

/// The background jobs that run at once. The other classes get one slot for each thread of the
/// pool, because much of a small job is serial. See `journal/relay-runtime.md`.
const BACKGROUND_SLOT_COUNT: usize = 2;
/// The priorities of each class. Each has its own slots, so that none starves.
const CLASSES: [RangeInclusive<u64>; 3] = [
    Job::URGENT..=Job::URGENT,
    Job::URGENT + 1..=Job::BACKGROUND - 1,
    Job::BACKGROUND..=Job::BACKGROUND,
];

pub struct JobScheduler {
    pub scope: Scope,
    pub services: Arc<Services>,
    pub inputs: Arc<InputQueue>,
    pub blobs: Arc<BlobStore>,
    pub state: Mutex<JobState>,
}

#[derive(Default)]
pub struct JobState {
    /// By priority and sequence number.
    waiting: BTreeMap<(u64, u64), Job>,
    next_sequence_number: u64,
    running_counts: [usize; CLASSES.len()],
}

impl JobState {
    fn queue_jobs(&mut self, jobs: impl IntoIterator<Item = Job>) {
        for job in jobs {
            self.waiting.insert((job.priority, self.next_sequence_number), job);
            self.next_sequence_number += 1;
        }
    }
}

impl JobScheduler {
    pub fn submit_jobs(self: &Arc<Self>, jobs: Vec<Job>) {
        let mut state = self.state.lock();
        state.queue_jobs(jobs);
        self.start_jobs(&mut state);
    }

    fn start_jobs(self: &Arc<Self>, state: &mut JobState) {
        for (class_index, priorities) in CLASSES.iter().enumerate() {
            let slot_count = match *priorities.start() {
                Job::BACKGROUND => BACKGROUND_SLOT_COUNT,
                _ => rayon::current_num_threads(),
            };
            while state.running_counts[class_index] < slot_count
                && let Some(job) = self.take_job(state, class_index)
            {
                state.running_counts[class_index] += 1;
                let scheduler = self.clone();
                self.scope.spawn_blocking(move || scheduler.run_slot(class_index, job));
            }
        }
    }

    fn take_job(&self, state: &mut JobState, class_index: usize) -> Option<Job> {
        let priorities = &CLASSES[class_index];
        let keys = (*priorities.start(), 0)..=(*priorities.end(), u64::MAX);
        let mut jobs = state.waiting.extract_if(keys, |_, _| !self.scope.is_cancelled());
        jobs.next().map(|(_, job)| job)
    }

    /// Runs `job`, and then the waiting ones of its class, which thus need no other thread to wake.
    fn run_slot(&self, class_index: usize, mut job: Job) {
        loop {
            let (reader, disk) = (self.blobs.create_reader(), &self.services.disk);
            let (output, continuation) = (job.function)(&TimedReader { reader, disk });
            self.inputs.push_local(Input::JobFinished(output));
            let mut state = self.state.lock();
            state.queue_jobs(continuation);
            let Some(next_job) = self.take_job(&mut state, class_index) else {
                state.running_counts[class_index] -= 1;
                return;
            };
            job = next_job;
        }
    }
}

/// A hung read keeps its job's slot, and so must stall the disk like a hung write.
struct TimedReader<'a, R> {
    reader: R,
    disk: &'a Disk,
}

impl<R: BlobReader> BlobReader for TimedReader<'_, R> {
    fn get_blob_length(&self, id: BlobId) -> io::Result<u64> {
        self.disk.time_operation(|| self.reader.get_blob_length(id))
    }

    fn read_manifest(&self, id: BlobId) -> io::Result<Manifest> {
        self.disk.time_operation(|| self.reader.read_manifest(id))
    }

    fn read_blob(&self, id: BlobId, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.disk.time_operation(|| self.reader.read_blob(id, offset, buffer))
    }

    fn is_recently_verified(&self, id: BlobId) -> bool {
        self.disk.time_operation(|| self.reader.is_recently_verified(id))
    }

    fn record_verification(&self, id: BlobId) {
        self.disk.time_operation(|| self.reader.record_verification(id));
    }
}
