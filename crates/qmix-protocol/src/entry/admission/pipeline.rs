//! The batches that are decided and not delivered, and the group that each one has reached.

use std::collections::VecDeque;
use std::time::Duration;

use super::stage::{Estimate, Sample, Stage};
use crate::ids::BatchNumber;
use crate::message::heartbeat::GroupHealth;

#[derive(Debug)]
struct Batch {
    number: BatchNumber,
    lane_packet_counts: Vec<u64>,
    /// The group that has to certify it next.
    group: usize,
    sample: Sample,
    decision_time: f64,
}

#[derive(Debug)]
pub(super) struct Pipeline {
    batches: VecDeque<Batch>,
    stages: Vec<Stage>,
}

impl Pipeline {
    pub fn new(group_count: usize) -> Self {
        Self { batches: VecDeque::new(), stages: vec![Stage::default(); group_count] }
    }

    pub fn count_batches(&self) -> u64 {
        self.batches.len() as u64
    }

    pub fn count_lane_packets(&self, lane: usize) -> u64 {
        self.batches.iter().map(|batch| batch.lane_packet_counts[lane]).sum()
    }

    /// Returns the packets, with the cover, that `group` has not certified.
    pub fn count_uncertified_packets(&self, group: usize) -> f64 {
        let batches = self.batches.iter().filter(|batch| batch.group <= group);
        batches.map(|batch| batch.sample.packet_count).sum()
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
        let (sample, decision_time) = (Sample { arrival_time: now, packet_count }, now);
        self.batches.push_back(Batch {
            number,
            lane_packet_counts,
            group: 0,
            sample,
            decision_time,
        });
    }

    /// `get_certified_batch` returns the batch up to which a group has certified all.
    pub fn update_progress(
        &mut self,
        now: f64,
        link_delay: Duration,
        get_certified_batch: impl Fn(usize) -> BatchNumber,
    ) {
        for batch in &mut self.batches {
            while let Some(stage) = self.stages.get_mut(batch.group)
                && batch.number <= get_certified_batch(batch.group)
            {
                stage.record_certificate(batch.sample, now, link_delay);
                (batch.group, batch.sample.arrival_time) = (batch.group + 1, now);
            }
        }
        self.batches.retain(|batch| batch.group < self.stages.len());
    }

    pub fn update_estimates(
        &mut self,
        now: f64,
        link_delay: Duration,
        groups: &[GroupHealth],
    ) -> Vec<Estimate> {
        let update_estimate = |(group, stage): (usize, &mut Stage)| {
            let oldest = self.batches.iter().find(|batch| batch.group == group);
            let health = groups.get(group).copied().unwrap_or_default();
            stage.update_estimate(oldest.map(|batch| batch.sample), now, link_delay, health)
        };
        self.stages.iter_mut().enumerate().map(update_estimate).collect()
    }

    pub fn has_batch_older_than(&self, now: f64, seconds: f64) -> bool {
        self.batches.front().is_some_and(|batch| now - batch.decision_time > seconds)
    }
}
