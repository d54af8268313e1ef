//! The cores of one machine, scheduled as the relay schedules its jobs.

use std::collections::BTreeMap;

use qmix_protocol::driver::Job;

pub struct Processor {
    core_seconds_per_tick: f64,
    /// The part of that which the member gets.
    pub share: f64,
    /// The urgent, batch and background jobs, by priority and sequence number, with the core-seconds
    /// that they still need. The first jobs of all classes share the cores equally.
    classes: [BTreeMap<(u64, u64), (f64, Job)>; 3],
    job_count: u64,
    /// Unfinished work outside of jobs, which goes first.
    overhead_seconds: f64,
    pub used_seconds: f64,
}

impl Processor {
    pub fn new(core_seconds_per_tick: f64) -> Self {
        let (classes, job_count, overhead_seconds, used_seconds) = Default::default();
        Self {
            core_seconds_per_tick,
            share: 1.0,
            classes,
            job_count,
            overhead_seconds,
            used_seconds,
        }
    }

    pub fn queue_job(&mut self, job: Job, seconds: f64) {
        let class_index = match job.priority {
            Job::URGENT => 0,
            Job::BACKGROUND => 2,
            _ => 1,
        };
        self.job_count += 1;
        self.classes[class_index].insert((job.priority, self.job_count), (seconds, job));
    }

    pub fn add_overhead(&mut self, seconds: f64) {
        self.overhead_seconds += seconds;
    }

    pub fn clear_jobs(&mut self) {
        self.classes = Default::default();
    }

    /// Returns the jobs that have finished.
    pub fn advance_tick(&mut self) -> Vec<Job> {
        let core_seconds = self.core_seconds_per_tick * self.share;
        let overhead_seconds = self.overhead_seconds.min(core_seconds);
        self.overhead_seconds -= overhead_seconds;
        let mut idle_seconds = core_seconds - overhead_seconds;
        let mut finished_jobs = Vec::new();
        loop {
            let running: Vec<_> =
                self.classes.iter_mut().filter_map(BTreeMap::first_entry).collect();
            let share = idle_seconds / running.len() as f64;
            let seconds = running.iter().map(|entry| entry.get().0).fold(share, f64::min);
            let previous_count = finished_jobs.len();
            for mut entry in running {
                idle_seconds -= seconds;
                entry.get_mut().0 -= seconds;
                if entry.get().0 <= 0.0 {
                    finished_jobs.push(entry.remove().1);
                }
            }
            if finished_jobs.len() == previous_count {
                self.used_seconds += core_seconds - idle_seconds;
                return finished_jobs;
            }
        }
    }
}
