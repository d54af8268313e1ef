//! Limits all lanes together to the rate at which new packets will arrive in time.
//!
//! A saturated group takes `cost` for each packet that is ahead of a new one, which predicts that one's time. The limit is
//! the group's capacity, corrected in proportion to the prediction's distance from the target. Admitted packets count
//! at once, so the limit does not overshoot while their effect is unseen. See `journal/admission-controller.md`.

use std::time::Duration;

use super::pipeline::Pipeline;
use super::stage::Estimate;
use crate::directory::Parameters;
use crate::ids::BatchNumber;
use crate::message::heartbeat::GroupHealth;

/// The time from the receipt of a batch's first packet to the exit's certificate, at which the limit equals the capacity.
/// The rest of the 30 s is for the newsroom's download and the variation between batches.
const TARGET_SECONDS: f64 = 23.0;
/// The limit removes a distance from the target in this time.
const CORRECTION_SECONDS: f64 = 10.5;
/// The time constant of the limit. The gateways' buckets smooth it further.
const SMOOTHING_SECONDS: f64 = 0.7;
/// The typical time from a batch's first report to its decision, and the writes in sequence that it takes.
const AGREEMENT_SECONDS: f64 = 1.0;
const AGREEMENT_WRITE_COUNT: f64 = 3.0;
/// A batch that takes this long leaves no time for the download.
const LATE_SECONDS: f64 = 27.5;
const UPDATE_INTERVAL_SECONDS: f64 = 0.2;
/// The limit rises toward this multiple of what all lanes may take, and so passes that in a finite time.
const MAX_RATE_MULTIPLE: f64 = 1.5;

/// What the controller reads at each update, beside the groups' progress.
pub(super) struct Load<'a> {
    pub groups: &'a [GroupHealth],
    pub fault_count: usize,
    pub link_delay: Duration,
    /// The packets of all lanes that are in no decided batch.
    pub unbatched_count: u64,
    /// The packets per second that all lanes may take without the controller.
    pub max_rate: f64,
}

#[derive(Debug)]
pub(super) struct Controller {
    pub pipeline: Pipeline,
    /// The work of a batch without tips, in packets.
    cover_count: f64,
    interval_seconds: f64,
    /// The seconds for which the cascade was able to deliver.
    clock: f64,
    updated_at: f64,
    /// In packets per second.
    rate_limit: Option<f64>,
    /// From the receipt of a batch's first packet to the exit's certificate.
    pub predicted_seconds: f64,
    /// The groups that were the last to cause a limit, which outlasts its cause for a moment.
    pub slow_groups: Vec<usize>,
}

impl Controller {
    pub fn new(group_count: usize, cover_count: f64, batch_interval: Duration) -> Self {
        Self {
            pipeline: Pipeline::new(group_count),
            cover_count,
            interval_seconds: batch_interval.as_secs_f64(),
            clock: 0.0,
            updated_at: 0.0,
            rate_limit: None,
            predicted_seconds: 0.0,
            slow_groups: Vec::new(),
        }
    }

    pub fn handle_decision(&mut self, number: BatchNumber, lane_packet_counts: Vec<u64>) {
        self.pipeline.add_batch(self.clock, number, lane_packet_counts, self.cover_count);
    }

    /// Returns the packets per second of the cover, at the default batch interval.
    pub fn compute_cover_rate(&self) -> f64 {
        self.cover_count / Parameters::BATCH_INTERVAL.as_secs_f64()
    }

    /// Returns the packets per second that all lanes may take together, if that is below `load.max_rate`.
    /// `elapsed` is the time since the last call in which the cascade was able to deliver.
    pub fn update_rate_limit(
        &mut self,
        elapsed: Duration,
        load: &Load,
        get_certified_batch: impl Fn(usize) -> BatchNumber,
    ) -> Option<f64> {
        self.clock += elapsed.as_secs_f64();
        self.pipeline.update_progress(self.clock, load.link_delay, get_certified_batch);
        let step_seconds = self.clock - self.updated_at;
        if step_seconds < UPDATE_INTERVAL_SECONDS {
            return self.rate_limit;
        }
        self.updated_at = self.clock;
        let estimates = self.pipeline.update_estimates(self.clock, load.link_delay, load.groups);
        let rate = self.update_prediction(&estimates, load);
        // With a trickle of tips, whoever delays the links could leave a source alone in its batch.
        let min_rate = self.compute_cover_rate();
        let limit = self.rate_limit.unwrap_or(load.max_rate);
        let is_closed = rate < min_rate / 2.0
            && limit <= min_rate
            && self.predicted_seconds > TARGET_SECONDS
            && self.is_slowness_confirmed(&estimates, load);
        let rate = rate + (limit - rate) * (-step_seconds / SMOOTHING_SECONDS).exp();
        let rate = if is_closed { 0.0 } else { rate.max(min_rate) };
        self.rate_limit = (rate < load.max_rate).then_some(rate);
        self.rate_limit
    }

    /// Returns the lowest of the rates that the groups can take.
    fn update_prediction(&mut self, estimates: &[Estimate], load: &Load) -> f64 {
        let write_seconds =
            load.groups.first().map_or(0.0, |entry| f64::from(entry.write_ms) / 1e3);
        let wait_seconds =
            self.interval_seconds + AGREEMENT_SECONDS + AGREEMENT_WRITE_COUNT * write_seconds;
        let sum_seconds = |first_group: usize| -> f64 {
            estimates[first_group..].iter().map(|estimate| estimate.seconds).sum()
        };
        self.predicted_seconds = wait_seconds + sum_seconds(0);
        // Slow writes delay a batch of any size, so no lower rate helps.
        let mut slow_groups: Vec<usize> = (0..load.groups.len())
            .filter(|&group| {
                load.groups[group].write_ms > 0 && self.predicted_seconds > LATE_SECONDS
            })
            .collect();
        if !slow_groups.is_empty() {
            self.slow_groups = slow_groups;
            return 0.0;
        }
        let mut lowest_rate = MAX_RATE_MULTIPLE * load.max_rate;
        for (group, estimate) in estimates.iter().enumerate().filter(|item| item.1.cost > 0.0) {
            let packet_count =
                load.unbatched_count as f64 + self.pipeline.count_uncertified_packets(group);
            // Little's law gives the time of the mean packet, which arrives half an interval after the first.
            let seconds =
                estimate.cost * packet_count + self.interval_seconds / 2.0 + sum_seconds(group + 1);
            let factor = 1.0 + (TARGET_SECONDS - seconds) / CORRECTION_SECONDS;
            let rate = factor / estimate.cost - self.cover_count / self.interval_seconds;
            self.predicted_seconds = self.predicted_seconds.max(seconds);
            slow_groups.extend((rate < load.max_rate).then_some(group));
            lowest_rate = lowest_rate.min(rate);
        }
        if !slow_groups.is_empty() {
            self.slow_groups = slow_groups;
        }
        lowest_rate.max(0.0)
    }

    /// One slow batch, as after a start or an outage, never closes the cascade.
    fn is_slowness_confirmed(&self, estimates: &[Estimate], load: &Load) -> bool {
        (load.groups.iter().flat_map(|group| group.slow_members))
            .any(|members| members.len() > load.fault_count)
            || estimates.iter().any(|estimate| estimate.is_repeatedly_slow)
            || self.pipeline.has_batch_older_than(self.clock, LATE_SECONDS)
    }
}

#[cfg(test)]
mod tests;
