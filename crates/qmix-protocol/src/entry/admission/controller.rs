//! Limits all lanes together to the highest rate at which new packets will arrive in time.
//!
//! The prediction includes the packets that are admitted already, so the limit does not overshoot while
//! their effect is still unseen. See `journal/admission-controller.md`.

use std::time::Duration;

use super::pipeline::{Conditions, Pipeline, Prediction};
use crate::directory::Parameters;
use crate::ids::BatchNumber;
use crate::message::heartbeat::GroupHealth;

/// The longest predicted time from a packet's receipt to the exit's certificate. The rest of the 30 s is
/// for the newsroom's download, an epoch's last batch and the prediction's error.
const MAX_SECONDS: f64 = 27.5;
/// The predicted time must fall to this value within [`HORIZON_BATCH_COUNT`] batches at the limit. So a load
/// above the capacity is cut while the queue is still short, and a small error moves the limit only a little.
const TARGET_SECONDS: f64 = 26.0;
/// Both are lower by this much during a restriction, and while a group is slow. The prediction then lags behind the growing queue,
/// which adds no throughput.
const SLOW_MARGIN_SECONDS: f64 = 3.5;
const HORIZON_BATCH_COUNT: u32 = 6;
/// A restriction lasts this long after the load has last reached the limit.
const RESTRICTION_SECONDS: f64 = 20.0;
/// The time constants of the limit. Its first value applies at once.
const FALL_SECONDS: f64 = 1.0;
const RISE_SECONDS: f64 = 10.0;
const UPDATE_INTERVAL_SECONDS: f64 = 0.2;
const BISECTION_STEP_COUNT: u32 = 12;
/// The limit rises toward this multiple of what all lanes may take, and so passes that in a finite time.
const MAX_RATE_MULTIPLE: f64 = 1.5;

/// What the controller reads at each update, beside the groups' progress.
pub(super) struct Load<'a> {
    pub groups: &'a [GroupHealth],
    pub fault_count: usize,
    pub link_delay: Duration,
    /// The packets of all lanes that are in no decided batch.
    pub unbatched_count: u64,
    /// The packets per second that all lanes take.
    pub recent_rate: f64,
    /// The packets per second that all lanes may take without the controller.
    pub max_rate: f64,
    /// Packets wait, and the member has reported for the open batch.
    pub is_awaiting_decision: bool,
    /// The honest lanes' load has reached the limit.
    pub is_restricted: bool,
}

#[derive(Debug)]
pub(super) struct Controller {
    pub pipeline: Pipeline,
    /// The work of a batch without tips, in packets.
    cover_count: f64,
    interval_seconds: f64,
    /// The seconds for which the cascade was able to deliver.
    clock: f64,
    next_update_time: f64,
    restricted_until: f64,
    /// The duration of the running agreement, and those of the last two.
    agreement_seconds: f64,
    past_agreement_seconds: [f64; 2],
    /// In packets per second.
    rate_limit: Option<f64>,
    /// From the receipt of a batch's first packet to the exit's certificate.
    pub predicted_seconds: f64,
    /// The group that needs most time per packet.
    pub slowest_group: Option<usize>,
}

impl Controller {
    pub fn new(group_count: usize, cover_count: f64, batch_interval: Duration) -> Self {
        Self {
            pipeline: Pipeline::new(group_count),
            cover_count,
            interval_seconds: batch_interval.as_secs_f64(),
            clock: 0.0,
            next_update_time: 0.0,
            restricted_until: 0.0,
            agreement_seconds: 0.0,
            past_agreement_seconds: [0.0; 2],
            rate_limit: None,
            predicted_seconds: 0.0,
            slowest_group: None,
        }
    }

    pub fn handle_decision(&mut self, number: BatchNumber, lane_packet_counts: Vec<u64>) {
        self.pipeline.add_batch(self.clock, number, lane_packet_counts, self.cover_count);
        self.past_agreement_seconds =
            [self.past_agreement_seconds[1], std::mem::take(&mut self.agreement_seconds)];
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
        self.agreement_seconds =
            (self.agreement_seconds + elapsed.as_secs_f64()) * f64::from(load.is_awaiting_decision);
        if load.is_restricted {
            self.restricted_until = self.clock + RESTRICTION_SECONDS;
        }
        self.pipeline.conditions = Conditions {
            link_delay: load.link_delay,
            full_packet_count: load.max_rate * self.interval_seconds + self.cover_count,
            is_restricted: self.clock < self.restricted_until,
        };
        self.pipeline.update_progress(self.clock, get_certified_batch);
        if self.clock >= self.next_update_time {
            let step_seconds = self.clock - self.next_update_time + UPDATE_INTERVAL_SECONDS;
            self.next_update_time = self.clock + UPDATE_INTERVAL_SECONDS;
            let prediction = self.pipeline.predict(self.clock, load.groups);
            self.slowest_group = prediction.find_slowest_group();
            let decision_time = self.clock + self.interval_seconds + self.past_agreement_seconds[1];
            let packet_count = load.recent_rate * self.interval_seconds + self.cover_count;
            self.predicted_seconds =
                prediction.clone().add_batch(0, decision_time, packet_count) - self.clock;
            let rate = self.find_highest_rate(prediction, load);
            // With a trickle of tips, whoever delays the links could leave a source alone in its batch.
            let min_rate = self.cover_count / Parameters::BATCH_INTERVAL.as_secs_f64();
            let is_closed = rate < min_rate / 2.0
                && self.rate_limit.is_some_and(|limit| limit <= min_rate)
                && self.is_slowness_confirmed(load);
            let rate = self.rate_limit.map_or(rate, |limit| {
                let seconds = if rate > limit { RISE_SECONDS } else { FALL_SECONDS };
                rate + (limit - rate) * (-step_seconds / seconds).exp()
            });
            let rate = if is_closed { 0.0 } else { rate.max(min_rate) };
            self.rate_limit = (rate < load.max_rate).then_some(rate);
        }
        self.rate_limit
    }

    /// One slow batch, as after a start or an outage, never closes the cascade.
    fn is_slowness_confirmed(&self, load: &Load) -> bool {
        let max_seconds = super::MAX_AGREEMENT_TIME.as_secs_f64();
        self.past_agreement_seconds.iter().all(|&seconds| seconds > max_seconds)
            || (load.groups.iter().flat_map(|group| group.slow_members))
                .any(|members| members.len() > load.fault_count)
            || self.pipeline.has_slow_group(self.clock)
            || self.pipeline.has_batch_older_than(self.clock, MAX_SECONDS)
    }

    fn find_highest_rate(&self, mut prediction: Prediction, load: &Load) -> f64 {
        // One slow agreement predicts nothing, since faulty leaders cause that.
        let [first_seconds, second_seconds] = self.past_agreement_seconds;
        let agreement_seconds = first_seconds.min(second_seconds).max(self.agreement_seconds);
        let interval_seconds = self.interval_seconds.max(agreement_seconds);
        let decision_time = self.clock + agreement_seconds;
        prediction.add_batch(0, decision_time, load.unbatched_count as f64);
        let margin_seconds = SLOW_MARGIN_SECONDS
            * f64::from(
                self.pipeline.conditions.is_restricted || self.pipeline.has_slow_group(self.clock),
            );
        let is_in_time = |rate: f64| {
            let (mut prediction, packet_count) =
                (prediction.clone(), rate * interval_seconds + self.cover_count);
            (0..HORIZON_BATCH_COUNT).all(|index| {
                let offset_seconds = f64::from(index) * interval_seconds;
                let arrival_time = decision_time + offset_seconds + interval_seconds;
                let weight = f64::from(index) / f64::from(HORIZON_BATCH_COUNT - 1);
                let max_seconds =
                    MAX_SECONDS + weight * (TARGET_SECONDS - MAX_SECONDS) - margin_seconds;
                prediction.add_batch(0, arrival_time, packet_count)
                    <= self.clock + offset_seconds + max_seconds
            })
        };
        let (mut low_rate, mut high_rate) = (0.0_f64, MAX_RATE_MULTIPLE * load.max_rate);
        if is_in_time(high_rate) {
            return high_rate;
        }
        for _ in 0..BISECTION_STEP_COUNT {
            let rate = low_rate.midpoint(high_rate);
            *(if is_in_time(rate) { &mut low_rate } else { &mut high_rate }) = rate;
        }
        low_rate
    }
}
