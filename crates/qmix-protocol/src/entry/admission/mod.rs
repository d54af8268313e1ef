//! Admission control: how many packets each lane may take.
//!
//! - **Rate.** Any 2f+1 lanes together may take the directory's `admission_rate`.
//!   Duplicates do not count, and a gateway allows a larger burst while an epoch is new.
//! - **Balance.** Sources choose gateways at random, so a lane stays near the (f+1)-th busiest.
//! - **Unbatched packets.** A lane has at most a few seconds of packets that are in no batch.
//! - **Window.** After a late batch, all lanes together are limited to what the cascade delivers in time.
//! - **Processors.** All lanes together are limited to what the slowest group has been able to mix.
//! - **Progress.** No lane grows while a group lacks a quorum, or the entry group decides no batch.
//! - **Priority.** A packet with more proof of work passes slightly higher limits.
//! - **Interval.** Batches wait until cover is a small part of them.
//!
//! A gateway may be Byzantine, so every member tracks every lane and applies the same limits.

mod interval;
mod processors;
mod progress;
mod window;

use std::time::Duration;

use self::interval::BatchInterval;
use self::processors::ProcessorLimit;
use self::progress::Progress;
use self::window::{Alarm, Window};
use super::view::View;
use crate::committee::select_honest_lower_bound;
use crate::context::Context;
use crate::driver::Event;
use crate::filter::EpochHashes;
use crate::ids::{BatchNumber, Epoch, MemberIndex, Time};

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
/// Higher stamp levels give no further priority. At the lowest rate, each level then adds one
/// packet to the burst.
const MAX_STAMP_LEVEL: u8 = 20;

/// The limits grow along a packet's path, so that a packet which passed one check passes the next.
/// A failed health check is cheap, a refused packet is posted again, and a deferred block is late.
#[derive(Clone, Copy, Debug)]
pub(super) struct Check {
    /// A lane may be this many seconds ahead of its rate.
    burst_seconds: f64,
    /// The other limits are multiplied by this factor, and raised by `reserve_factor` times the reserve.
    limit_factor: f64,
    reserve_factor: f64,
}

impl Check {
    pub const HEALTH: Self = Self { burst_seconds: 2.0, limit_factor: 0.95, reserve_factor: 0.0 };
    const PACKET: Self = Self { burst_seconds: 3.0, limit_factor: 1.0, reserve_factor: 0.0 };
    /// No limit is 0 here, so members whose window is closed cannot stop the other members' lanes.
    const BLOCK: Self = Self { burst_seconds: 5.0, limit_factor: 1.05, reserve_factor: 0.1 };

    /// Returns the check of a packet, which is up to halfway from `PACKET` to `BLOCK`. A flood fills
    /// a lane only to the limits of its own level, so a packet of a higher level still passes.
    pub fn for_stamp(stamp_level: u8) -> Self {
        let fraction = f64::from(stamp_level.min(MAX_STAMP_LEVEL)) / f64::from(2 * MAX_STAMP_LEVEL);
        let interpolate = |low: f64, high: f64| low + (high - low) * fraction;
        Self {
            burst_seconds: interpolate(Self::PACKET.burst_seconds, Self::BLOCK.burst_seconds),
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
        let max_burst_count =
            limits.count_packets_in(Check::BLOCK.burst_seconds + 1.0).max(self.burst_count);
        self.add_packets(unbatched_count.saturating_sub(self.unbatched_count));
        self.burst_count = self.burst_count.min(max_burst_count);
    }
}

/// The limits of one lane. All lanes have the same.
#[derive(Debug, Default)]
struct Limits {
    /// In packets per second.
    rate: f64,
    unbatched_count: f64,
    /// Packets that are admitted and not delivered.
    backlog: f64,
    reserve: f64,
}

impl Limits {
    fn count_packets_in(&self, seconds: f64) -> f64 {
        self.rate.max(self.reserve * MIN_BURST_FRACTION) * seconds
    }

    fn is_below(&self, count: u64, limit: f64, check: Check) -> bool {
        (count as f64) < limit * check.limit_factor + self.reserve * check.reserve_factor
    }
}

#[derive(Debug)]
pub(super) struct Admission {
    pub interval: BatchInterval,
    pub progress: Progress,
    own_lane: MemberIndex,
    window: Window,
    processor_limit: ProcessorLimit,
    alarm: Option<Alarm>,
    lanes: Vec<LaneUsage>,
    limits: Limits,
    max_lane_backlog: u64,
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
            window: Window::new(lane_count, interval.cover_count),
            processor_limit: ProcessorLimit::new(reserve),
            alarm: None,
            interval,
            progress: Progress::default(),
            own_lane: context.own_index(),
            lanes: vec![LaneUsage::default(); lane_count],
            limits: Limits { reserve, ..Limits::default() },
            max_lane_backlog: parameters.max_lane_backlog.into(),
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
        self.window.handle_decision(number, lane_packet_counts);
        self.progress.handle_decision();
    }

    /// `batch_count` batches of its `epoch` precede the batch.
    pub fn handle_batch_opened(&mut self, epoch: Epoch, batch_count: u64) {
        self.expects_replacements = epoch > Epoch(0) && batch_count < REPLACEMENT_BATCH_COUNT;
    }

    pub fn set_first_unmixed_batch(&mut self, batch: BatchNumber) {
        self.window.first_unmixed_batch = Some(batch);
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
        for (lane, usage) in context.committee().members().iter().zip(&mut self.lanes) {
            let check = if lane == context.own_index() { Check::PACKET } else { Check::BLOCK };
            let drained_count = self.limits.rate * check.limit_factor * elapsed.as_secs_f64();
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
        // The window's clock stops during an outage or a pause of this process, because that time
        // would lower the measured delivery rate.
        let is_measurable = view.unavailable.is_none() && elapsed < RATE_TIME_CONSTANT;
        self.window.advance_clock(elapsed * is_measurable.into(), view.delivered_batch);
        let backlog = (0..self.lanes.len()).map(|lane| self.count_backlog(lane)).sum();
        let recent_rate = self.lanes.iter().map(|usage| usage.recent_rate).sum();
        let total_rates = [
            self.window.update_rate_limit(backlog, recent_rate),
            self.processor_limit.update_rate_limit(context, view, backlog, recent_rate),
        ];
        let total_rate = total_rates.into_iter().flatten().reduce(f64::min);
        self.limits.rate = self.compute_rate_limit(context, total_rate);
        self.update_count_limits(context);
        let processor_alarm = self.processor_limit.is_filled(context.now).then_some(Alarm::Slow);
        if std::mem::replace(&mut self.alarm, self.window.get_alarm().or(processor_alarm))
            != self.alarm
            && let Some(reason) = self.describe_alarm()
        {
            context.emit(Event::Late { reason });
        }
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
                self.lanes.iter_mut().zip(self.window.get_lane_packet_counts(number))
            {
                let duplicate_count: f64 = fractions.by_ref().take(packet_count as usize).sum();
                usage.refund_packets(
                    duplicate_count.min(MAX_DUPLICATE_FRACTION * packet_count as f64),
                );
            }
        }
    }

    /// Returns the packets per second of each lane: `admission_rate` / (2f+1), or its share of
    /// `total_rate` if that is lower. The first value does not depend on the load of other lanes,
    /// so f flooding lanes cannot lower it.
    fn compute_rate_limit(&self, context: &Context, total_rate: Option<f64>) -> f64 {
        let rate = context.config.compute_lane_rate(&context.config.directory);
        let Some(total) = total_rate else { return rate };
        let recent_rates = self.lanes.iter().map(|usage| usage.recent_rate);
        rate.min(compute_fair_share(total, context.committee().fault_count(), recent_rates))
    }

    fn update_count_limits(&mut self, context: &Context) {
        let fault_count = context.committee().fault_count();
        let unbatched_counts = self.lanes.iter().map(|usage| usage.unbatched_count);
        let honest_count = select_honest_lower_bound(fault_count, unbatched_counts) as f64;
        let max_wait = self.interval.max + MAX_AGREEMENT_TIME;
        self.limits.unbatched_count = (self.limits.count_packets_in(max_wait.as_secs_f64()))
            .min(honest_count * MAX_UNBATCHED_RATIO + self.limits.reserve);

        let backlogs = (0..self.lanes.len()).map(|lane| self.count_backlog(lane));
        let honest_backlog = select_honest_lower_bound(fault_count, backlogs.clone());
        let cap = context.config.parameters.max_undelivered_packet_count.into();
        let share = compute_fair_share(cap, fault_count, backlogs.map(|count| count as f64));
        self.limits.backlog =
            share.min(honest_backlog as f64 * MAX_BACKLOG_RATIO + self.limits.reserve);
    }

    fn count_backlog(&self, lane: usize) -> u64 {
        self.lanes[lane].unbatched_count + self.window.count_lane_packets(lane)
    }

    fn is_within_limits(&self, lane: MemberIndex, packet_count: u64, check: Check) -> bool {
        let usage = &self.lanes[lane.index()];
        usage.burst_count < self.limits.count_packets_in(check.burst_seconds)
            && self.limits.is_below(usage.unbatched_count, self.limits.unbatched_count, check)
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
        self.limits.rate > 0.0
            && !self.is_pipeline_full()
            && !self.window.is_mixing_behind()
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
        self.window.count_batches() >= MAX_UNDELIVERED_BATCH_COUNT
    }

    /// Returns whether another batch of cover would queue behind late ones. A single member can request
    /// such batches, and must not keep the window closed with them.
    pub fn is_congested(&self) -> bool {
        self.window.is_in_force() && self.window.count_batches() > 0
    }

    pub fn describe_alarm(&self) -> Option<String> {
        self.alarm.map(Alarm::describe)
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
