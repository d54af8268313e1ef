//! A model of the cascade's groups as queues in series, fitted to the times at which they certify batches.
//!
//! A group finishes a batch at `max(arrival + latency, previous finish) + cost * packets`. The times do not
//! tell latency and cost apart, so each batch gives only a lower and an upper bound on the cost.
//!
//! Normally the model takes the longest latency that f faulty members can cause. It then never overestimates a
//! cost, so cheaters cannot start a restriction by stalling. But it hides so much of a slow group's cost that
//! the limit would come late and oscillate. So once a group has proven slow, the model takes a typical latency,
//! and lowers the cost only as far as the upper bounds require.
//!
//! All times are seconds on the controller's clock.

use std::collections::VecDeque;
use std::time::Duration;

use crate::directory::capacity::NEAR_LINK_DELAY;
use crate::ids::BatchNumber;
use crate::message::heartbeat::GroupHealth;

/// A group's latency is this many link delays, plus the seconds below. The highest has two stalling leaders.
const LINK_DELAY_COUNT: f64 = 12.0;
const MAX_OTHER_SECONDS: f64 = 3.0;
const TYPICAL_OTHER_SECONDS: f64 = 1.5;
const MIN_LATENCY_SECONDS: f64 = 1.5;
/// A group is slow if a batch takes longer than the highest latency, plus this much for a full batch.
const FULL_BATCH_SECONDS: f64 = 1.5;
/// A group counts as slow for this long afterwards.
const SLOW_SECONDS: f64 = 20.0;
/// Before a restriction, an overdue batch is expected to end up overdue by this multiple of the time so far.
/// During one, that would only add noise.
const OVERDUE_FACTOR: f64 = 2.0;
/// A batch waits for at least this many writes in sequence in each group.
const WRITE_COUNT: f64 = 6.0;
/// The weight of a group's latest batch in its averages.
const SAMPLE_WEIGHT: f64 = 0.5;
/// A small batch lowers a slow group's cost with at least this part of that weight.
const MIN_SIZE_RATIO: f64 = 0.25;

#[derive(Debug)]
struct Batch {
    number: BatchNumber,
    lane_packet_counts: Vec<u64>,
    /// Includes the cover.
    packet_count: f64,
    /// The group that has to certify it next, and the time at which the previous stage finished it.
    group: usize,
    arrival_time: f64,
    decision_time: f64,
}

/// What the groups' times are compared with.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Conditions {
    pub link_delay: Duration,
    /// The packets of a batch while all lanes take their nominal rate.
    pub full_packet_count: f64,
    /// The limit has recently refused packets, so all groups count as slow.
    pub is_restricted: bool,
}

/// Exponential averages over the batches that one group has certified.
#[derive(Clone, Copy, Debug, Default)]
struct Stage {
    latency: f64,
    /// In seconds per packet.
    cost: f64,
    packet_count: f64,
    finish_time: f64,
    slow_until: f64,
    /// The size of the last batch with which the group was slow.
    slow_packet_count: f64,
    /// The number of its latest batches with which the group was slow.
    slow_batch_count: u32,
}

impl Stage {
    /// Returns the estimates after `batch` has finished at `now`.
    fn add_sample(self, batch: &Batch, now: f64, conditions: Conditions, weight: f64) -> Self {
        let Conditions { link_delay, full_packet_count, is_restricted } = conditions;
        let seconds = now - batch.arrival_time;
        // Cheaters can lower the measured delay, so a short one does not lower the highest latency.
        let max_latency =
            LINK_DELAY_COUNT * link_delay.max(NEAR_LINK_DELAY).as_secs_f64() + MAX_OTHER_SECONDS;
        let fullness = (batch.packet_count / full_packet_count).min(1.0);
        let is_slow = seconds > max_latency + FULL_BATCH_SECONDS * fullness;
        let slow_until = if is_slow { now + SLOW_SECONDS } else { self.slow_until };
        let compute_cost = |latency: f64| {
            (now - (batch.arrival_time + latency).max(self.finish_time)).max(0.0)
                / batch.packet_count
        };
        let counts_as_slow = is_restricted || now < slow_until;
        let (latency, cost) = if counts_as_slow {
            let latency = LINK_DELAY_COUNT * link_delay.as_secs_f64() + TYPICAL_OTHER_SECONDS;
            (latency, self.cost.min(compute_cost(MIN_LATENCY_SECONDS)).max(compute_cost(latency)))
        } else {
            (max_latency, compute_cost(max_latency))
        };
        let average = |previous: f64, sample: f64| previous + weight * (sample - previous);
        let packet_count = average(self.packet_count, batch.packet_count);
        let mut cost_weight = weight * batch.packet_count / packet_count;
        if counts_as_slow && cost < self.cost {
            // A slow member can keep up with small batches, which then say little about large ones.
            cost_weight *= (batch.packet_count / self.slow_packet_count).clamp(MIN_SIZE_RATIO, 1.0);
        }
        // The batches behind a delayed one are slow too, but finish right after it.
        let is_slow_again = is_slow && now - self.finish_time > MIN_LATENCY_SECONDS;
        Self {
            latency: average(self.latency, (seconds - cost * batch.packet_count).min(latency)),
            cost: self.cost + cost_weight * (cost - self.cost),
            packet_count,
            finish_time: now,
            slow_until,
            slow_packet_count: if is_slow { batch.packet_count } else { self.slow_packet_count },
            slow_batch_count: self.slow_batch_count.saturating_add(1) * u32::from(is_slow_again),
        }
    }
}

/// One group in a prediction.
#[derive(Clone, Copy, Debug)]
struct Queue {
    latency: f64,
    cost: f64,
    finish_time: f64,
}

/// The state that the groups will have after the batches that have been added.
#[derive(Clone, Debug)]
pub(super) struct Prediction {
    now: f64,
    queues: Vec<Queue>,
}

impl Prediction {
    /// Returns the time at which the last group finishes a batch that reaches `group` at `arrival_time`.
    pub fn add_batch(&mut self, group: usize, arrival_time: f64, packet_count: f64) -> f64 {
        self.queues[group..].iter_mut().fold(arrival_time, |time, queue| {
            let start_time = (time + queue.latency).max(queue.finish_time);
            queue.finish_time = (start_time + queue.cost * packet_count).max(self.now);
            queue.finish_time
        })
    }

    /// Returns the group with the highest cost, if any has one.
    pub fn find_slowest_group(&self) -> Option<usize> {
        let costs = self.queues.iter().map(|queue| queue.cost).enumerate();
        costs.filter(|item| item.1 > 0.0).max_by(|a, b| a.1.total_cmp(&b.1)).map(|item| item.0)
    }
}

/// The batches that are decided and not delivered.
#[derive(Debug)]
pub(super) struct Pipeline {
    batches: VecDeque<Batch>,
    stages: Vec<Stage>,
    pub conditions: Conditions,
}

impl Pipeline {
    pub fn new(group_count: usize) -> Self {
        Self {
            batches: VecDeque::new(),
            stages: vec![Stage::default(); group_count],
            conditions: Conditions::default(),
        }
    }

    pub fn count_batches(&self) -> u64 {
        self.batches.len() as u64
    }

    pub fn count_lane_packets(&self, lane: usize) -> u64 {
        self.batches.iter().map(|batch| batch.lane_packet_counts[lane]).sum()
    }

    /// Returns an empty list unless the batch is decided and undelivered.
    pub fn get_lane_packet_counts(&self, number: BatchNumber) -> &[u64] {
        let batch = self.batches.iter().find(|batch| batch.number == number);
        batch.map_or(&[], |batch| &batch.lane_packet_counts)
    }

    pub fn add_batch(
        &mut self,
        now: f64,
        number: BatchNumber,
        lane_packet_counts: Vec<u64>,
        cover_count: f64,
    ) {
        let packet_count = lane_packet_counts.iter().sum::<u64>() as f64 + cover_count;
        let batch = Batch {
            number,
            lane_packet_counts,
            packet_count,
            group: 0,
            arrival_time: now,
            decision_time: now,
        };
        self.batches.push_back(batch);
    }

    /// `get_certified_batch` returns the batch up to which a group has certified all.
    pub fn update_progress(
        &mut self,
        now: f64,
        get_certified_batch: impl Fn(usize) -> BatchNumber,
    ) {
        for batch in &mut self.batches {
            while let Some(stage) = self.stages.get_mut(batch.group)
                && batch.number <= get_certified_batch(batch.group)
            {
                *stage = stage.add_sample(batch, now, self.conditions, SAMPLE_WEIGHT);
                (batch.group, batch.arrival_time) = (batch.group + 1, now);
            }
        }
        self.batches.retain(|batch| batch.group < self.stages.len());
    }

    /// Returns each group's estimates, and those that its oldest batch alone would give if it finished now.
    fn iter_estimates(&self, now: f64) -> impl Iterator<Item = (Stage, Stage)> {
        self.stages.iter().enumerate().map(move |(group, &stage)| {
            let oldest_batch = self.batches.iter().find(|batch| batch.group == group);
            (
                stage,
                oldest_batch
                    .map_or(stage, |batch| stage.add_sample(batch, now, self.conditions, 1.0)),
            )
        })
    }

    /// Returns whether a group was slow with two batches in a row.
    pub fn has_slow_group(&self, now: f64) -> bool {
        self.iter_estimates(now).any(|(stage, lower_bound)| {
            stage.slow_batch_count.max(lower_bound.slow_batch_count) >= 2
        })
    }

    pub fn has_batch_older_than(&self, now: f64, seconds: f64) -> bool {
        self.batches.front().is_some_and(|batch| now - batch.decision_time > seconds)
    }

    /// Returns the prediction for the undelivered batches. A group's oldest batch counts before it is
    /// finished, if it already shows a higher cost. So does what its members measure of their own
    /// processors and disks.
    pub fn predict(&self, now: f64, groups: &[GroupHealth]) -> Prediction {
        let overdue_factor = if self.conditions.is_restricted { 1.0 } else { OVERDUE_FACTOR };
        let build_queue = |(group, (stage, lower_bound)): (usize, (Stage, Stage))| {
            let health = groups.get(group).copied().unwrap_or_default();
            let latency = stage.latency.max(lower_bound.latency);
            let cost = stage.cost + overdue_factor * (lower_bound.cost - stage.cost).max(0.0);
            // The processors' time is a part of what the batches have taken.
            let packet_count = stage.packet_count.max(lower_bound.packet_count).max(1.0);
            let processor_cost = f64::from(health.packet_nanoseconds) / 1e9;
            let hidden_seconds = ((processor_cost - cost) * packet_count).min(latency).max(0.0);
            let cost = cost + hidden_seconds / packet_count;
            let disk_seconds = WRITE_COUNT * f64::from(health.write_ms) / 1e3;
            let latency = (latency - hidden_seconds).max(disk_seconds - cost * packet_count);
            Queue { latency, cost, finish_time: stage.finish_time }
        };
        let queues = self.iter_estimates(now).enumerate().map(build_queue).collect();
        let mut prediction = Prediction { now, queues };
        for batch in &self.batches {
            prediction.add_batch(batch.group, batch.arrival_time, batch.packet_count);
        }
        prediction
    }
}
