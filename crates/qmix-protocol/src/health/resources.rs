//! Measures a member's own processor, disk and link.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use qmix_crypto::LayerLayout;

use crate::blob::BlobId;
use crate::config::MemberConfig;
use crate::context::Context;
use crate::directory::Parameters;
use crate::directory::capacity::PacketWork;
use crate::driver::{Action, Input, JobOutput};
use crate::ids::{Peer, Time};
use crate::job::{LayerResult, MixingOutput};
use crate::message::heartbeat::Resource;
use crate::message::{Message, transfer};

/// A finding lasts this long, since the refusals that follow it relieve the resource.
const FINDING_DURATION: Duration = Duration::from_secs(30);
/// The part of its time for which a member may peel. It also verifies, codes and transfers packets,
/// and a batch's layers run in sequence.
pub const MAX_PEELING_UTILIZATION: f64 = 0.5;
/// The traffic of f flooding peers makes a member's peeling take up to this factor longer.
const FLOOD_SLOWDOWN_FACTOR: f64 = 1.25;
/// The weight of a peeling job falls by a factor of e in this time. The result outlasts any idle time.
const PEELING_TIME_CONSTANT: Duration = Duration::from_secs(5);
/// Under load, a member's other work slows its peeling down, which the jobs of an idle member do not show.
/// So their time counts this many times.
const IDLE_COST_FACTOR: f64 = 3.0;
/// A longer time between two inputs or polls means that the process was paused.
const MAX_STEP_DURATION: Duration = Duration::from_millis(500);
/// A disk is slow if the fastest of this many writes takes this long.
const WRITE_COUNT: usize = 3;
const SLOW_WRITE_DURATION: Duration = Duration::from_millis(200);
/// A header overtakes the queue in which its shards wait. A shard is late after this time.
const MAX_SHARD_DELAY: Duration = Duration::from_secs(3);
const MAX_HEADER_COUNT_PER_PEER: usize = 512;

/// Returns the packets per second that a processor must carry so that it never lowers the rate, even during a flood.
pub fn compute_min_capacity(parameters: &Parameters, layout: LayerLayout) -> f64 {
    FLOOD_SLOWDOWN_FACTOR * parameters.compute_peak_packet_rate(layout) / MAX_PEELING_UTILIZATION
}

/// Divides the time in which any run of layers was pending by the work of the finished layers, which is
/// their number of packets.
#[derive(Debug, Default)]
struct PeelingJobs {
    pending_run_count: usize,
    /// The busy time since a job last finished.
    unsampled_duration: Duration,
    finished_at: Time,
    busy_seconds: f64,
    finished_work: f64,
}

impl PeelingJobs {
    /// Returns the part of the time before the last result in which a job was pending.
    fn compute_utilization(&self) -> f64 {
        self.busy_seconds / PEELING_TIME_CONSTANT.as_secs_f64()
    }

    fn finish_job(&mut self, now: Time, result: &LayerResult) {
        let finished_run_count = usize::from(!result.is_continued);
        self.pending_run_count = self.pending_run_count.saturating_sub(finished_run_count);
        let elapsed = now.since(std::mem::replace(&mut self.finished_at, now));
        let weight = (-elapsed.div_duration_f64(PEELING_TIME_CONSTANT)).exp();
        self.busy_seconds =
            weight * self.busy_seconds + std::mem::take(&mut self.unsampled_duration).as_secs_f64();
        self.finished_work = weight * self.finished_work + result.packet_count as f64;
    }
}

#[derive(Debug, Default)]
struct Sender {
    header_times: BTreeMap<transfer::ObjectId, Time>,
    late_until: Time,
}

#[derive(Debug, Default)]
pub struct ResourceMonitor {
    updated_at: Time,
    peeling_jobs: PeelingJobs,
    busy_until: Time,
    write_start_times: BTreeMap<BlobId, Time>,
    /// Newest first.
    write_durations: VecDeque<Duration>,
    senders: BTreeMap<Peer, Sender>,
    slow_link_until: Time,
}

impl ResourceMonitor {
    pub fn observe_input(&mut self, context: &Context, input: &Input) {
        let now = context.now;
        self.advance_time(now);
        match input {
            Input::JobFinished(JobOutput::Mixing(MixingOutput::Peeled { result, .. })) => {
                self.peeling_jobs.finish_job(now, result);
                if self.peeling_jobs.compute_utilization() > MAX_PEELING_UTILIZATION {
                    self.busy_until = now + FINDING_DURATION;
                }
            }
            Input::BlobStored(id) => {
                if let Some(start) = self.write_start_times.remove(id) {
                    self.write_durations.truncate(WRITE_COUNT - 1);
                    self.write_durations.push_front(now.since(start));
                }
            }
            Input::Message { from, message: Message::Transfer(message) } => {
                self.observe_transfer(context, *from, message)
            }
            _ => {}
        }
    }

    fn observe_transfer(&mut self, context: &Context, from: Peer, message: &transfer::Message) {
        let (sender, now) = (self.senders.entry(from).or_default(), context.now);
        match message {
            transfer::Message::Header { object, .. } => {
                sender.header_times.insert(*object, now);
                if sender.header_times.len() > MAX_HEADER_COUNT_PER_PEER {
                    sender.header_times.pop_first();
                }
            }
            transfer::Message::Shard { object, .. }
                if sender
                    .header_times
                    .get(object)
                    .is_some_and(|&time| now.since(time) > MAX_SHARD_DELAY) =>
            {
                sender.late_until = now + MAX_SHARD_DELAY;
                // Up to f senders of a group may be faulty, or have slow links themselves.
                let late_senders = (self.senders.iter())
                    .filter(|(peer, sender)| peer.group == from.group && now < sender.late_until);
                if late_senders.count() > context.committee().fault_count() {
                    self.slow_link_until = now + FINDING_DURATION;
                }
            }
            _ => {}
        }
    }

    pub fn observe_actions(&mut self, now: Time, actions: &[Action]) {
        self.advance_time(now);
        for action in actions {
            match action {
                Action::RunJob(job) if job.work.peeled_packet_count > 0 => {
                    self.peeling_jobs.pending_run_count += 1;
                }
                Action::StoreBlob { id, .. } => _ = self.write_start_times.insert(*id, now),
                _ => {}
            }
        }
    }

    fn advance_time(&mut self, now: Time) {
        let elapsed = now.since(std::mem::replace(&mut self.updated_at, now));
        if self.peeling_jobs.pending_run_count > 0 {
            self.peeling_jobs.unsampled_duration += elapsed.min(MAX_STEP_DURATION);
        }
    }

    /// Returns the nanoseconds of its time that the member needs for a packet, or 0 if it keeps up with
    /// full lanes. Every batch measures this, even one of only cover, so it is known before a load arrives.
    pub fn compute_packet_nanoseconds(&self, config: &MemberConfig) -> u32 {
        let (committee, jobs) = (&config.signer.committee, &self.peeling_jobs);
        let seconds = PacketWork::new(committee.layout).layer_count * jobs.busy_seconds
            / jobs.finished_work.max(1.0);
        let max_rate = committee.member_count() as f64
            * config.compute_lane_rate(&config.directory)
            + config.parameters.compute_cover_rate();
        let load = (jobs.compute_utilization() / MAX_PEELING_UTILIZATION).min(1.0);
        let factor = IDLE_COST_FACTOR + load * (1.0 - IDLE_COST_FACTOR);
        if seconds * max_rate > MAX_PEELING_UTILIZATION {
            (factor * seconds * 1e9) as u32
        } else {
            0
        }
    }

    pub fn compute_peeling_utilization(&self) -> f64 {
        self.peeling_jobs.compute_utilization()
    }

    /// Returns the milliseconds that a write takes, or 0 if the disk is not slow.
    pub fn get_write_ms(&self) -> u32 {
        let duration = self.write_durations.iter().min().filter(|&&duration| {
            self.write_durations.len() == WRITE_COUNT && duration >= SLOW_WRITE_DURATION
        });
        duration.map_or(0, |duration| duration.as_millis() as u32)
    }

    /// Only alarms rely on one member's result, because a cheater can claim any. A slow processor also
    /// delays the shards.
    pub fn get_slow_resource(&self) -> Option<Resource> {
        [
            (Resource::Disk, self.get_write_ms() > 0),
            (Resource::Processor, self.updated_at < self.busy_until),
            (Resource::Link, self.updated_at < self.slow_link_until),
        ]
        .into_iter()
        .find_map(|(resource, is_slow)| is_slow.then_some(resource))
    }
}

#[cfg(test)]
impl ResourceMonitor {
    /// Returns the monitor of a member that peels `capacity` packets per second without a flood, and is flooded.
    pub(crate) fn with_flooded_processor(layout: LayerLayout, capacity: f64) -> Self {
        let finished_work = PacketWork::new(layout).layer_count * capacity / FLOOD_SLOWDOWN_FACTOR;
        let peeling_jobs = PeelingJobs { busy_seconds: 1.0, finished_work, ..Default::default() };
        Self { peeling_jobs, ..Default::default() }
    }
}
