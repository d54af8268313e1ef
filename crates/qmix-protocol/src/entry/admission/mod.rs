//! Admission control: how many packets each lane may take.
//!
//! - **Rate.** Any 2f+1 lanes together may take the rate for the measured link delay.
//!   Duplicates do not count, and a gateway allows a larger burst while an epoch is new.
//! - **Balance.** Sources choose gateways at random, so a lane stays near the (f+1)-th busiest.
//! - **Unbatched packets.** A lane has at most a few seconds of packets that are in no batch.
//! - **Controller.** All lanes together are limited to what the cascade will deliver in time.
//! - **Progress.** No lane grows while a group lacks a quorum, or the entry group decides no batch.
//! - **Shedding.** Near a limit, or in a slow cascade, a gateway refuses health checks of low priority.
//! - **Stamps.** A packet with more proof of work passes slightly higher limits.
//! - **Interval.** Batches wait until cover is a small part of them.
//!
//! A gateway may be Byzantine, so every member tracks every lane and applies the same limits.

mod alarm;
mod controller;
mod interval;
mod pipeline;
mod progress;
mod recent_rates;
mod shedding;
mod stage;

use std::time::Duration;

use self::alarm::{Alarm, Restriction};
use self::controller::{Controller, Load};
use self::interval::BatchInterval;
use self::progress::Progress;
use self::recent_rates::RecentRates;
use self::shedding::Pressure;
use super::lanes::RateFactors;
use super::view::View;
use crate::api::AdmissionLoad;
use crate::committee::select_honest_lower_bound;
use crate::context::Context;
use crate::directory::capacity::MAX_LINK_DELAY;
use crate::filter::EpochHashes;
use crate::ids::{BatchNumber, Epoch, MemberIndex, Time};
use crate::priority::Priority;

/// A lane's recent rate is an exponential average with this time constant.
const RATE_TIME_CONSTANT: Duration = Duration::from_secs(3);
/// A duplicate still costs a ninth of a packet's bytes, so at most this part of a lane is refunded.
const MAX_DUPLICATE_FRACTION: f64 = 1.0 / 3.0;
/// The packets that missed an epoch are replaced together, each at f+1 gateways. So a gateway's lane may be
/// this many more seconds ahead of its rate, until the batches that refund those duplicates are decided.
const REPLACEMENT_BURST_SECONDS: f64 = 1.0;
const REPLACEMENT_BATCH_COUNT: u64 = 3;
/// The longest time from a report to its decision, with f faulty leaders.
const MAX_AGREEMENT_TIME: Duration = Duration::from_secs(5);
/// A lane's backlog may be this multiple of that of the (f+1)-th busiest lane, plus the reserve.
const MAX_BACKLOG_RATIO: f64 = 1.2;
/// The same for its unbatched packets, whose number varies more.
const MAX_UNBATCHED_RATIO: f64 = 2.0;
/// The reserve, which a lane may have while all others are idle, is this part of
/// `max_undelivered_packet_count`: 2,000 packets by default.
const RESERVE_FRACTION: f64 = 0.004;
/// Limits that are given in seconds allow at least this part of the reserve per second, so that
/// random bursts fit into a low rate.
const MIN_BURST_FRACTION: f64 = 0.01;
/// With this many undelivered batches, a member starts no further one.
const MAX_UNDELIVERED_BATCH_COUNT: u64 = 32;
/// The same for large packets. It bounds their memory and their delay, in place of the controller.
const MAX_UNDELIVERED_LARGE_BATCH_COUNT: u64 = 3;
/// Higher stamp levels give no further priority. At the lowest rate, each level then adds one
/// packet to the burst.
const MAX_STAMP_LEVEL: u8 = 20;

/// After the rate has fallen, packets pass at the earlier one for this long, since sources have seen a
/// status that accepted them. The blocks of those packets pass for longer.
const PACKET_RATE_DURATION: Duration = Duration::from_secs(3);
const BLOCK_RATE_DURATION: Duration = Duration::from_secs(5);
/// The load has reached a lane's rate at this part of it.
const MIN_FILL_FRACTION: f64 = 0.9;

/// The limits grow along a packet's path, so that a packet which passed one check passes the next.
/// A failed health check is cheap, a refused packet is posted again, and a deferred block is late.
#[derive(Clone, Copy, Debug)]
pub(super) struct Check {
    get_rate: fn(&Limits) -> f64,
    /// A lane may be this many seconds ahead of its rate.
    burst_seconds: f64,
    /// This many of those seconds count at the nominal rate, because the sources that post after a cut have
    /// passed their health checks before it.
    margin_seconds: f64,
    /// The other limits are multiplied by this factor, and raised by `reserve_factor` times the reserve.
    limit_factor: f64,
    reserve_factor: f64,
}

impl Check {
    pub const HEALTH: Self = Self {
        get_rate: |limits| limits.rate,
        burst_seconds: 2.0,
        margin_seconds: 0.0,
        limit_factor: 0.95,
        reserve_factor: 0.0,
    };
    const PACKET: Self = Self {
        get_rate: |limits| limits.packet_rate,
        burst_seconds: 3.0,
        margin_seconds: 1.0,
        limit_factor: 1.0,
        reserve_factor: 0.0,
    };
    /// No limit is 0 here, so members whose rate is 0 cannot stop the other members' lanes.
    const BLOCK: Self = Self {
        get_rate: |limits| limits.block_rate,
        burst_seconds: 5.0,
        margin_seconds: 3.0,
        limit_factor: 1.05,
        reserve_factor: 0.1,
    };

    /// Returns the check of a packet, which is up to halfway from `PACKET` to `BLOCK`. A flood fills
    /// a lane only to the limits of its own level, so a packet of a higher level still passes.
    pub fn for_stamp(stamp_level: u8) -> Self {
        let fraction = f64::from(stamp_level.min(MAX_STAMP_LEVEL)) / f64::from(2 * MAX_STAMP_LEVEL);
        let interpolate = |low: f64, high: f64| low + (high - low) * fraction;
        Self {
            burst_seconds: interpolate(Self::PACKET.burst_seconds, Self::BLOCK.burst_seconds),
            margin_seconds: interpolate(Self::PACKET.margin_seconds, Self::BLOCK.margin_seconds),
            limit_factor: interpolate(Self::PACKET.limit_factor, Self::BLOCK.limit_factor),
            ..Self::PACKET
        }
    }
}

#[derive(Clone, Debug, Default)]
struct LaneUsage {
    /// The packets by which the lane is ahead of its rate: the level of a leaky bucket.
    burst_count: f64,
    /// In packets per second.
    recent_rate: f64,
    unbatched_count: u64,
}

impl LaneUsage {
    fn add_packets(&mut self, packet_count: u64) {
        self.burst_count += packet_count as f64;
        self.recent_rate += packet_count as f64 / RATE_TIME_CONSTANT.as_secs_f64();
        self.unbatched_count += packet_count;
    }

    fn refund_packets(&mut self, packet_count: f64) {
        self.burst_count = (self.burst_count - packet_count).max(0.0);
        self.recent_rate =
            (self.recent_rate - packet_count / RATE_TIME_CONSTANT.as_secs_f64()).max(0.0);
    }

    /// Counts the packets that were certified without this member. A gateway could otherwise exceed
    /// its rate by collecting acknowledgements from different members. A member that catches up
    /// sees the packets of a long time at once, so these overfill the bucket by at most a second.
    fn raise_unbatched_count(&mut self, unbatched_count: u64, limits: &Limits) {
        let max_burst_count = limits
            .count_packets_in(Check::BLOCK.burst_seconds + 1.0, limits.block_rate, Check::BLOCK)
            .max(self.burst_count);
        self.add_packets(unbatched_count.saturating_sub(self.unbatched_count));
        self.burst_count = self.burst_count.min(max_burst_count);
    }
}

/// The limits of one lane. All lanes have the same.
#[derive(Debug, Default)]
struct Limits {
    /// The packets per second without the controller.
    nominal_rate: f64,
    /// The packets per second of the member's own lane, and the highest recent value of that.
    rate: f64,
    packet_rate: f64,
    /// The highest recent rate that an honest gateway may have applied.
    block_rate: f64,
    /// The unbatched packets, in seconds of the rate and in packets.
    unbatched_seconds: f64,
    unbatched_count: f64,
    /// Packets that are admitted and not delivered.
    backlog: f64,
    reserve: f64,
}

impl Limits {
    fn count_packets_in(&self, seconds: f64, rate: f64, check: Check) -> f64 {
        let rate = rate.max(self.reserve * MIN_BURST_FRACTION);
        rate * seconds + (self.nominal_rate - rate).max(0.0) * check.margin_seconds
    }

    /// Returns the level of a full bucket for health checks, for the member's own lane and for the others.
    fn list_bucket_sizes(&self) -> [f64; 2] {
        [self.rate, self.block_rate]
            .map(|rate| self.count_packets_in(Check::HEALTH.burst_seconds, rate, Check::HEALTH))
    }

    fn is_below(&self, count: u64, limit: f64, check: Check) -> bool {
        (count as f64) < limit * check.limit_factor + self.reserve * check.reserve_factor
    }
}

#[derive(Debug)]
pub(super) struct Admission {
    pub interval: BatchInterval,
    pub progress: Progress,
    pub rate_factors: RateFactors,
    own_lane: MemberIndex,
    controller: Controller,
    alarm: Alarm,
    /// The rate of a lane with this member's own controller.
    pub proposed_rate: f64,
    pub min_priority: Priority,
    packet_rates: RecentRates,
    block_rates: RecentRates,
    /// The sources per second that the gateway has refused because of an overload.
    refusal_rate: f64,
    lanes: Vec<LaneUsage>,
    limits: Limits,
    max_lane_backlog: u64,
    has_large_packets: bool,
    /// The last batch whose duplicates were refunded.
    refunded_batch: BatchNumber,
    /// Packets that missed the previous epoch may arrive.
    expects_replacements: bool,
    updated_at: Time,
}

impl Admission {
    pub fn new(context: &Context) -> Self {
        let (interval, lane_count) =
            (BatchInterval::new(context), context.committee().member_count());
        let parameters = &context.config.parameters;
        let reserve = f64::from(parameters.max_undelivered_packet_count) * RESERVE_FRACTION;
        Self {
            // Test networks have tiny batches, whose time says nothing about the cost of a packet.
            controller: Controller::new(
                context.config.committees.len(),
                (interval.cover_count as f64).max(reserve / 2.0),
                parameters.get_batch_wait(),
            ),
            alarm: Alarm::default(),
            // The first heartbeat has this value, and 0 would close the cascade for a moment.
            proposed_rate: (context.config)
                .compute_lane_rate_at_delay(&context.config.directory, MAX_LINK_DELAY),
            min_priority: Priority::MIN,
            packet_rates: RecentRates::default(),
            block_rates: RecentRates::default(),
            refusal_rate: 0.0,
            interval,
            progress: Progress::default(),
            rate_factors: RateFactors::NEUTRAL,
            own_lane: context.own_index(),
            lanes: vec![LaneUsage::default(); lane_count],
            limits: Limits { reserve, ..Limits::default() },
            max_lane_backlog: parameters.max_lane_backlog.into(),
            has_large_packets: context.committee().packet_size.is_large(),
            refunded_batch: BatchNumber::default(),
            expects_replacements: false,
            updated_at: context.now,
        }
    }

    pub fn handle_decision(&mut self, number: BatchNumber, lane_packet_counts: Vec<u64>) {
        for (usage, &packet_count) in self.lanes.iter_mut().zip(&lane_packet_counts) {
            usage.raise_unbatched_count(packet_count, &self.limits);
            usage.unbatched_count -= packet_count;
        }
        self.controller.handle_decision(number, lane_packet_counts);
        self.progress.handle_decision();
    }

    /// `batch_count` batches of its `epoch` precede the batch.
    pub fn handle_batch_opened(&mut self, epoch: Epoch, batch_count: u64) {
        self.expects_replacements = epoch > Epoch(0) && batch_count < REPLACEMENT_BATCH_COUNT;
    }

    /// `count_unbatched` returns the number of admitted packets of a lane that are in no batch.
    pub fn poll(
        &mut self,
        context: &mut Context,
        view: &View,
        has_waiting_packets: bool,
        count_unbatched: impl Fn(MemberIndex) -> u64,
    ) {
        let elapsed = context.now.since(std::mem::replace(&mut self.updated_at, context.now));
        let decay_factor = (-elapsed.div_duration_f64(RATE_TIME_CONSTANT)).exp();
        self.refusal_rate *= decay_factor;
        for (lane, usage) in context.committee().members().iter().zip(&mut self.lanes) {
            let rate = match lane == self.own_lane {
                true => self.limits.rate,
                false => self.limits.block_rate * Check::BLOCK.limit_factor,
            };
            let drained_count = rate * elapsed.as_secs_f64();
            usage.burst_count = (usage.burst_count - drained_count).max(0.0);
            usage.recent_rate *= decay_factor;
            let unbatched_count = count_unbatched(lane);
            usage.raise_unbatched_count(unbatched_count, &self.limits);
            usage.unbatched_count = unbatched_count;
        }
        self.refund_duplicates(view.filter);
        // The second agreement time covers the grace of an epoch's last batch, with a margin.
        let max_decision_time = self.interval.max + 2 * MAX_AGREEMENT_TIME;
        self.progress.poll_group(context, view, has_waiting_packets, max_decision_time);
        // The controller's clock stops during an outage or a pause of this process, because that time
        // would count as the cost of a packet.
        let is_measurable = view.unavailable.is_none() && elapsed < RATE_TIME_CONSTANT;
        self.update_proposed_rate(context, view, elapsed * is_measurable.into());
        self.update_rate_limits(context, view);
        self.update_count_limits(context);
        self.update_min_priority(context, view);
        let restriction = self.is_restricted(context).then_some(Restriction {
            is_refusing_all: self.is_closed(),
            slow_groups: &self.controller.slow_groups,
            groups: &view.groups,
        });
        self.alarm.poll(context, restriction);
    }

    /// A source whose gateway is silent posts its packet to f others, and only one copy is mixed. All
    /// members filter the same batches, so a gateway and its peers refund the same amount.
    fn refund_duplicates(&mut self, hashes: &EpochHashes) {
        for epoch in hashes.open.values() {
            let Some(number) =
                epoch.get_last_filtered_batch().filter(|&number| number > self.refunded_batch)
            else {
                continue;
            };
            self.refunded_batch = number;
            // A batch's input has the lanes in order, and then the cover.
            let mut fractions = epoch.filter.list_duplicate_fractions(number).into_iter();
            for (usage, &packet_count) in
                self.lanes.iter_mut().zip(self.controller.pipeline.get_lane_packet_counts(number))
            {
                let duplicate_count: f64 = fractions.by_ref().take(packet_count as usize).sum();
                usage.refund_packets(
                    duplicate_count.min(MAX_DUPLICATE_FRACTION * packet_count as f64),
                );
            }
        }
    }

    /// The nominal rate does not depend on the load of other lanes, so f flooding lanes cannot lower it.
    fn update_proposed_rate(&mut self, context: &Context, view: &View, elapsed: Duration) {
        let config = &context.config;
        self.limits.nominal_rate =
            config.compute_lane_rate_at_delay(&config.directory, view.link_delay);
        let load = Load {
            groups: &view.groups,
            link_delay: view.link_delay,
            fault_count: context.committee().fault_count(),
            unbatched_count: self.lanes.iter().map(|usage| usage.unbatched_count).sum(),
            max_rate: self.limits.nominal_rate * self.lanes.len() as f64,
        };
        let total_rate = self.controller.update_rate_limit(elapsed, &load, |group| {
            let certified_batch = view.groups.get(group).map(|health| health.certified_batch);
            certified_batch.unwrap_or_default().max(view.delivered_batch)
        });
        let recent_rates = self.lanes.iter().map(|usage| usage.recent_rate);
        let share = total_rate.filter(|_| !self.has_large_packets).map(|total| {
            compute_fair_share(total, context.committee().fault_count(), recent_rates)
        });
        self.proposed_rate =
            share.map_or(self.limits.nominal_rate, |share| share.min(self.limits.nominal_rate));
    }

    /// Cheaters can tell each member something else, so the members' proposals differ. A gateway takes
    /// at most the honest members' median, and allows the other lanes at least that.
    fn update_rate_limits(&mut self, context: &Context, view: &View) {
        let (now, own_rate) = (context.now, self.proposed_rate);
        let max_rate = context.config.compute_lane_rate(&context.config.directory);
        let (low_rate, high_rate) = view.lane_rate_bounds.unwrap_or((own_rate, own_rate));
        let previous_sizes = self.limits.list_bucket_sizes();
        self.limits.rate = own_rate.min(low_rate);
        self.limits.packet_rate = self
            .packet_rates
            .update_maximum(now, self.limits.rate, PACKET_RATE_DURATION)
            .min(max_rate);
        self.limits.block_rate = self
            .block_rates
            .update_maximum(now, own_rate.max(high_rate), BLOCK_RATE_DURATION)
            .min(max_rate);
        // The controller's share already includes what closed lanes leave unused.
        let own_factor = if self.is_rate_lowered() { 1.0 } else { self.rate_factors.own };
        self.limits.rate *= own_factor;
        self.limits.packet_rate *= own_factor;
        self.limits.block_rate *= self.rate_factors.others;
        // A bucket that was filled at a high rate would close the lane for long at a low one. In the other
        // direction, the gateway would add a burst to each rise.
        let sizes = self.limits.list_bucket_sizes();
        for (lane, usage) in self.lanes.iter_mut().enumerate() {
            let index = usize::from(lane != self.own_lane.index());
            let ratio = (sizes[index] / previous_sizes[index]).min([f64::MAX, 1.0][index]);
            usage.burst_count += usage.burst_count.min(previous_sizes[index]) * (ratio - 1.0);
        }
    }

    fn update_min_priority(&mut self, context: &Context, view: &View) {
        let (limits, lane_load) = (&self.limits, self.compute_honest_lane_load(context));
        let quorum_size = context.committee().quorum_size() as f64;
        let pressure = Pressure {
            burst_seconds: self.lanes[self.own_lane.index()].burst_count
                / limits.count_packets_in(1.0, limits.rate, Check::HEALTH),
            predicted_seconds: self.controller.predicted_seconds,
            peeling_utilization: view.peeling_utilization,
            load_fraction: lane_load / limits.nominal_rate,
            cover_ratio: lane_load * quorum_size / self.controller.compute_cover_rate(),
        };
        self.min_priority = pressure.compute_min_priority();
    }

    /// Returns whether the controller has lowered the rate, and the honest lanes' load has reached it.
    fn is_restricted(&self, context: &Context) -> bool {
        self.is_rate_lowered()
            && self.compute_honest_lane_load(context) >= MIN_FILL_FRACTION * self.limits.rate
    }

    /// Returns the packets per second of the (f+1)-th busiest lane.
    fn compute_honest_lane_load(&self, context: &Context) -> f64 {
        // The bits of numbers that are not negative have their order.
        let rates = self.lanes.iter().map(|usage| usage.recent_rate.to_bits());
        f64::from_bits(select_honest_lower_bound(context.committee().fault_count(), rates))
    }

    pub fn compute_load(&self, context: &Context) -> AdmissionLoad {
        let quorum_size = context.committee().quorum_size() as f64;
        let max_load = self.compute_honest_lane_load(context);
        let lane_loads = self.lanes.iter().map(|usage| usage.recent_rate.min(max_load));
        AdmissionLoad {
            nominal_rate: (self.limits.nominal_rate * quorum_size).round() as u32,
            admitted_rate: (self.limits.rate * quorum_size).round() as u32,
            accepted_rate: lane_loads.sum::<f64>().round() as u32,
            refused_rate: (self.refusal_rate * self.lanes.len() as f64).round() as u32,
        }
    }

    pub fn record_refusals(&mut self, source_count: u32) {
        self.refusal_rate += f64::from(source_count) / RATE_TIME_CONSTANT.as_secs_f64();
    }

    fn update_count_limits(&mut self, context: &Context) {
        let fault_count = context.committee().fault_count();
        let unbatched_counts = self.lanes.iter().map(|usage| usage.unbatched_count);
        let honest_count = select_honest_lower_bound(fault_count, unbatched_counts) as f64;
        self.limits.unbatched_seconds = (self.interval.max + MAX_AGREEMENT_TIME).as_secs_f64();
        self.limits.unbatched_count = honest_count * MAX_UNBATCHED_RATIO + self.limits.reserve;

        let backlogs = (0..self.lanes.len()).map(|lane| self.count_backlog(lane));
        let honest_backlog = select_honest_lower_bound(fault_count, backlogs.clone());
        let cap = context.config.parameters.max_undelivered_packet_count.into();
        let share = compute_fair_share(cap, fault_count, backlogs.map(|count| count as f64));
        self.limits.backlog =
            share.min(honest_backlog as f64 * MAX_BACKLOG_RATIO + self.limits.reserve);
    }

    fn count_backlog(&self, lane: usize) -> u64 {
        self.lanes[lane].unbatched_count + self.controller.pipeline.count_lane_packets(lane)
    }

    fn is_within_limits(&self, lane: MemberIndex, packet_count: u64, check: Check) -> bool {
        let usage = &self.lanes[lane.index()];
        let max_unbatched_count = (self.limits)
            .count_packets_in(self.limits.unbatched_seconds, (check.get_rate)(&self.limits), check)
            .min(self.limits.unbatched_count);
        let rate = if lane == self.own_lane { self.limits.rate } else { self.limits.block_rate };
        usage.burst_count < self.limits.count_packets_in(check.burst_seconds, rate, check)
            && self.limits.is_below(usage.unbatched_count, max_unbatched_count, check)
            && self.limits.is_below(self.count_backlog(lane.index()), self.limits.backlog, check)
            && usage.unbatched_count + packet_count <= self.max_lane_backlog
    }

    /// Returns whether the gateway may take one more packet.
    pub fn is_admitting(&self, mut check: Check) -> bool {
        if self.expects_replacements {
            // Stamps keep their order, and the highest one a margin to the other members' limit.
            let margin_seconds = Check::BLOCK.burst_seconds - check.burst_seconds;
            check.burst_seconds += REPLACEMENT_BURST_SECONDS.min(margin_seconds / 2.0);
        }
        (check.get_rate)(&self.limits) > 0.0
            && !self.is_pipeline_full()
            && !self.progress.is_agreement_stalled
            && self.is_within_limits(self.own_lane, 1, check)
    }

    pub fn record_packet(&mut self) {
        self.lanes[self.own_lane.index()].add_packets(1);
    }

    /// Returns whether the member may acknowledge another member's block now, and if so counts it.
    pub fn try_admit_block(&mut self, lane: MemberIndex, packet_count: u64) -> bool {
        let is_admitted =
            !self.progress.is_halted && self.is_within_limits(lane, packet_count, Check::BLOCK);
        if is_admitted {
            self.lanes[lane.index()].add_packets(packet_count);
        }
        is_admitted
    }

    pub fn is_pipeline_full(&self) -> bool {
        let max_count = match self.has_large_packets {
            true => MAX_UNDELIVERED_LARGE_BATCH_COUNT,
            false => MAX_UNDELIVERED_BATCH_COUNT,
        };
        self.controller.pipeline.count_batches() >= max_count
    }

    /// The members' nominal rates differ for a moment after a change, which does not count.
    fn is_rate_lowered(&self) -> bool {
        self.proposed_rate < self.limits.nominal_rate || self.is_closed()
    }

    fn is_closed(&self) -> bool {
        self.limits.rate == 0.0 && self.limits.nominal_rate > 0.0
    }

    /// Returns whether the member should start a batch even if it has only cover. `is_requested` says
    /// that a recovering member asks for one, which must not lengthen a queue. A closed cascade needs
    /// such batches to notice that it has recovered.
    pub fn is_cover_batch_due(&self, is_requested: bool) -> bool {
        match self.controller.pipeline.count_batches() {
            0 => is_requested || self.is_closed(),
            _ => is_requested && !self.is_rate_lowered(),
        }
    }

    pub fn describe_alarm(&self) -> Option<String> {
        self.alarm.text.clone()
    }
}

/// Divides `total` equally among the lanes. What up to `fault_count` of them leave unused goes to
/// the others.
fn compute_fair_share(
    mut total: f64,
    fault_count: usize,
    usages: impl Iterator<Item = f64>,
) -> f64 {
    let mut usages: Vec<f64> = usages.collect();
    usages.sort_unstable_by(f64::total_cmp);
    let mut lane_count = usages.len() as f64;
    for usage in &usages[..fault_count] {
        total -= usage.min(total / lane_count);
        lane_count -= 1.0;
    }
    total / lane_count
}
