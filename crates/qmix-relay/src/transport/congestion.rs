//! Congestion control for bursts on long links. See `journal/transport.md`.
//!
//! CUBIC and BBR size their window by what a connection sent in a round trip, so they spread a burst
//! over a whole round trip, however fast the path is. This controller keeps a rate instead, also
//! across idle time. The rate falls when the path drops much of a round's data, and rises
//! while it is what delays that data.

use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quinn::congestion::{Controller, ControllerFactory};
use quinn_proto::RttEstimator;

use super::backlog::Backlog;
use crate::net::get_time;
use crate::net::parity::LossMonitor;
use crate::runtime::byte_rate_limit::ByteRateLimit;

/// The lowest rate, as a fraction of `max_rate`.
const MIN_RATE_FRACTION: f64 = 1.0 / 64.0;
/// A path may lose this fraction of the bytes for other reasons than congestion.
const MAX_RANDOM_LOSS: f64 = 0.03;
/// The number of lost datagrams per round that do not count toward the loss fraction.
const MAX_RANDOM_LOSS_COUNT: u64 = 2;
/// One burst of random loss can exceed `MAX_RANDOM_LOSS` of a small round, so `loss_credit_bytes`
/// carries over the loss allowance that earlier rounds did not use, up to this limit.
const MAX_LOSS_CREDIT_BYTES: f64 = 64e3;
/// The receiver reports a repair about this much later than it acknowledges the datagram, so the
/// allowance of a round's last bytes carries over as well.
const REPORT_DELAY: Duration = Duration::from_millis(150);
/// Votes wait in the path's queue too, so with a longer delay there neither the rate nor the window
/// grows. Delay never lowers them: other traffic or a busy peer may cause it, whatever the rate is.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(150);
/// After congestion, the rate is this fraction of the rate that the path carried.
const DECREASE_FACTOR: f64 = 0.8;
/// Other senders' bursts overflow a receiver's short queue now and then, whatever this rate is, and a
/// busy connection needs about this fraction of its initial rate on average. So below it, the rate
/// falls only once `PERSISTENT_ROUND_COUNT` loaded rounds in a row have had congestion.
const RESERVED_RATE_FRACTION: f64 = 0.5;
const PERSISTENT_ROUND_COUNT: u32 = 5;
/// The utilization above which a round without congestion ends such a series.
const MIN_LOADED_UTILIZATION: f64 = 0.25;
/// A queue takes several rounds to drain. Meanwhile the rate keeps this fraction of what arrives.
const DRAIN_FACTOR: f64 = 0.9;
/// Each round without congestion adds this to the relative increase per round. The rate thus stays
/// below that of the last congestion for many rounds, and still finds a faster path.
const INCREASE_STEP: f64 = 0.002;
/// The same above a utilization of `SATURATION`, where a low rate delays more than a loss does.
const SATURATED_INCREASE_STEP: f64 = 0.03;
const SATURATION: f64 = 0.9;
const MAX_INCREASE: f64 = 0.2;
/// A round lasts a round trip, and at least this long.
const MIN_ROUND_DURATION: Duration = Duration::from_millis(100);
/// The rate rises only if sending took this fraction of the round, so only a used rate is kept.
const MIN_UTILIZATION: f64 = 0.5;
/// Each acknowledgement wakes a thread at both ends.
pub const MAX_ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(20);
/// The window covers a round trip and this time, for which a busy peer may delay its acknowledgements.
const WINDOW_MARGIN: Duration = MAX_ACKNOWLEDGEMENT_DELAY.saturating_mul(2);
/// A busy connection wakes at this interval, and sends that time's data at once.
pub const PACING_INTERVAL: Duration = Duration::from_millis(3);
/// The longest burst, which a connection sends after it was idle or its thread woke late.
const PACING_BURST: Duration = Duration::from_millis(8);
/// quinn does not pace a connection whose window exceeds `u32::MAX`.
const UNPACED_WINDOW: u64 = 1 << 32;
/// quinn sends up to this many datagrams before it calls `on_sent`.
const MAX_TRANSMIT_DATAGRAM_COUNT: u64 = 10;
const MIN_WINDOW_DATAGRAM_COUNT: u64 = 4;
/// The lowest round-trip time expires within twice this time, since routes change.
const BASE_RTT_PERIOD: Duration = Duration::from_secs(10);

/// The datagrams that were acknowledged or lost since the last change of the rate.
#[derive(Clone, Copy, Default)]
struct Round {
    start: Option<Instant>,
    acknowledged_bytes: u64,
    /// The loss that QUIC detected, and the loss that parity repaired.
    lost_bytes: u64,
    repaired_bytes: u64,
    /// The sum of the round-trip times of all acknowledged bytes.
    byte_seconds: f64,
}

/// Rates are in bytes per second.
#[derive(Clone)]
pub struct RateController {
    backlog: Arc<Backlog>,
    monitor: Arc<LossMonitor>,
    /// Has `rate`, for the connection's socket.
    pub pacing_limit: Arc<ByteRateLimit>,
    /// An upper bound, which each acknowledgement makes exact.
    in_flight_bytes: u64,
    /// The datagrams that the current acknowledgement has covered so far.
    acknowledged_count: usize,
    loss_credit_bytes: f64,
    max_rate: f64,
    initial_rate: f64,
    /// Only persistent congestion lowers `rate` below this. It then follows `rate` down and up again.
    reserved_rate: f64,
    rate: f64,
    congested_round_count: u32,
    increase: f64,
    /// The time of the last decrease of `rate`. Datagrams sent before it do not count in `round`.
    decrease_time: Instant,
    round: Round,
    rtt: Duration,
    /// The lowest round-trip times of the previous period and of the current one.
    min_rtts: [Duration; 2],
    period_start: Instant,
    datagram_bytes: u64,
}

impl RateController {
    pub fn new(
        backlog: Arc<Backlog>,
        monitor: Arc<LossMonitor>,
        initial_rate: f64,
        max_rate: f64,
    ) -> Self {
        let rate = initial_rate.max(MIN_RATE_FRACTION * max_rate);
        Self {
            backlog,
            monitor,
            pacing_limit: ByteRateLimit::new(rate, PACING_BURST).into(),
            in_flight_bytes: 0,
            acknowledged_count: 0,

            loss_credit_bytes: MAX_LOSS_CREDIT_BYTES,
            max_rate,
            rate,
            initial_rate: rate,
            reserved_rate: RESERVED_RATE_FRACTION * rate,
            congested_round_count: 0,
            increase: MAX_INCREASE,
            decrease_time: get_time(),
            round: Round::default(),
            rtt: Duration::ZERO,
            min_rtts: [Duration::MAX; 2],
            period_start: get_time(),
            datagram_bytes: 1,
        }
    }

    fn get_base_rtt(&self) -> Duration {
        self.min_rtts[0].min(self.min_rtts[1])
    }

    fn record_delivery(&mut self, now: Instant, send_time: Instant, byte_count: u64) {
        self.min_rtts[1] = self.min_rtts[1].min(now - send_time);
        if send_time >= self.decrease_time {
            self.round.start.get_or_insert(now);
            self.round.acknowledged_bytes += byte_count;
            self.round.byte_seconds += byte_count as f64 * (now - send_time).as_secs_f64();
        }
    }

    /// Returns the lost fraction of the round so far, and the loss credit that this leaves. A
    /// negative credit means congestion.
    fn compute_round_loss(&self) -> (f64, f64) {
        let Round { acknowledged_bytes, lost_bytes, repaired_bytes, .. } = self.round;
        let sent_bytes = (acknowledged_bytes + lost_bytes) as f64;
        let tolerated_loss_bytes = MAX_RANDOM_LOSS_COUNT * self.datagram_bytes;
        let loss_bytes = lost_bytes.saturating_add(repaired_bytes);
        let loss = loss_bytes.saturating_sub(tolerated_loss_bytes) as f64 / sent_bytes;
        (loss, self.loss_credit_bytes + (MAX_RANDOM_LOSS - loss) * sent_bytes)
    }

    fn update_rate(&mut self, now: Instant) {
        // Before a round starts, repairs concern datagrams that were sent at the previous rate.
        let repaired_bytes = self.monitor.take_repaired_bytes();
        let Some(start) = self.round.start else { return };
        self.round.repaired_bytes = self.round.repaired_bytes.saturating_add(repaired_bytes);
        let duration = now - start;
        let min_duration = self.rtt.max(MIN_ROUND_DURATION);
        if duration < min_duration {
            return;
        }
        let (loss, credit_bytes) = self.compute_round_loss();
        let round = std::mem::take(&mut self.round);
        let sent_bytes = (round.acknowledged_bytes + round.lost_bytes) as f64;
        let unreported_bytes = sent_bytes.min(self.rate * REPORT_DELAY.as_secs_f64());
        self.loss_credit_bytes =
            credit_bytes.clamp(0.0, MAX_LOSS_CREDIT_BYTES + MAX_RANDOM_LOSS * unreported_bytes);
        let mean_rtt = round.byte_seconds / round.acknowledged_bytes as f64;
        let queue_delay = mean_rtt - self.get_base_rtt().as_secs_f64();
        let utilization = sent_bytes / (self.rate * min_duration.as_secs_f64());
        if credit_bytes < 0.0 {
            self.monitor.record_congestion(now);
            let delivery_rate = round.acknowledged_bytes as f64 / duration.as_secs_f64();
            let carried_fraction =
                if utilization > SATURATION { delivery_rate / self.rate } else { 1.0 - loss };
            // An outage loses everything at any rate, so the decrease is bounded.
            let reduced_rate = self.rate * DECREASE_FACTOR * carried_fraction.clamp(0.5, 1.0);
            self.congested_round_count += 1;
            let is_persistent = self.congested_round_count >= PERSISTENT_ROUND_COUNT;
            let min_rate = if is_persistent { 0.0 } else { self.reserved_rate };
            self.rate = reduced_rate.max(DRAIN_FACTOR * delivery_rate).max(min_rate).min(self.rate);
            self.reserved_rate = self.reserved_rate.min(self.rate);
            (self.increase, self.decrease_time) = (0.0, now);
        } else if queue_delay < MAX_QUEUE_DELAY.as_secs_f64() {
            self.monitor.confirm_estimate();
            if utilization > MIN_LOADED_UTILIZATION {
                self.congested_round_count = 0;
                let reserved_rate = RESERVED_RATE_FRACTION * self.rate.min(self.initial_rate);
                self.reserved_rate = self.reserved_rate.max(reserved_rate);
            }
            if utilization > MIN_UTILIZATION {
                let step =
                    if utilization > SATURATION { SATURATED_INCREASE_STEP } else { INCREASE_STEP };
                self.increase = (self.increase + step).min(MAX_INCREASE);
                self.rate *= 1.0 + self.increase;
            }
        }
        // The round trips of a busy link include its own queue.
        if utilization < MIN_UTILIZATION && now >= self.period_start + BASE_RTT_PERIOD {
            (self.min_rtts, self.period_start) = ([self.min_rtts[1], Duration::MAX], now);
        }
        self.rate = self.rate.clamp(MIN_RATE_FRACTION * self.max_rate, self.max_rate);
        self.pacing_limit.set_rate(self.rate);
    }

    /// The window does not grow with a long queue, and so limits it before the rate reacts.
    fn compute_window(&self) -> u64 {
        let max_duration = self.get_base_rtt().saturating_add(MAX_QUEUE_DELAY);
        let window = self.rate * max_duration.min(self.rtt + WINDOW_MARGIN).as_secs_f64();
        (window as u64).max(MIN_WINDOW_DATAGRAM_COUNT * self.datagram_bytes)
    }
}

impl ControllerFactory for RateController {
    fn build(self: Arc<Self>, _now: Instant, mtu: u16) -> Box<dyn Controller> {
        self.monitor.set_mtu(mtu);
        Box::new(Self { datagram_bytes: mtu.into(), ..Self::clone(&self) })
    }
}

impl Controller for RateController {
    fn on_sent(&mut self, _now: Instant, byte_count: u64, _packet_number: u64) {
        self.in_flight_bytes += byte_count;
        self.backlog.remove_datagrams(byte_count, byte_count.div_ceil(self.datagram_bytes));
    }

    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, _: bool, rtt: &RttEstimator) {
        self.rtt = rtt.get();
        self.acknowledged_count += 1;
        self.record_delivery(now, sent, bytes);
    }

    fn on_end_acks(&mut self, now: Instant, in_flight: u64, is_app_limited: bool, _: Option<u64>) {
        self.in_flight_bytes = in_flight;
        self.monitor.record_acknowledged(now, std::mem::take(&mut self.acknowledged_count));
        if is_app_limited {
            self.backlog.clear();
        }
        self.update_rate(now);
    }

    fn on_congestion_event(&mut self, now: Instant, send_time: Instant, _: bool, lost_bytes: u64) {
        self.backlog.add_bytes(lost_bytes);
        if send_time >= self.decrease_time {
            // Zero bytes mean that a router has marked a datagram instead of dropping it.
            self.round.lost_bytes += if lost_bytes == 0 { self.datagram_bytes } else { lost_bytes };
            // The rate changes when the round ends, but parity must not add to the loss until then.
            if self.compute_round_loss().1 < 0.0 {
                self.monitor.record_congestion(now);
            }
        }
    }

    fn on_mtu_update(&mut self, mtu: u16) {
        self.monitor.set_mtu(mtu);
        self.datagram_bytes = mtu.into();
    }

    /// quinn's pacer derives its rate from the window, and loses the time by which a timer is late. So
    /// `pacing_limit` replaces it, and quinn gets the window only when that may stop a transmission.
    fn window(&self) -> u64 {
        let max_bytes = self.in_flight_bytes + MAX_TRANSMIT_DATAGRAM_COUNT * self.datagram_bytes;
        let window = self.compute_window();
        if max_bytes < window { UNPACED_WINDOW } else { window }
    }

    fn initial_window(&self) -> u64 {
        self.window()
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::net::parity::LossReport;

    const RTT: Duration = Duration::from_millis(400);
    const MAX_RATE: f64 = 100e6;

    /// A path that a sender with unlimited data uses, one round trip at a time.
    struct Path {
        controller: RateController,
        now: Instant,
        capacity: f64,
        random_loss: f64,
        queued_bytes: f64,
        max_queued_bytes: f64,
    }

    impl Path {
        fn new(capacity: f64) -> Self {
            let controller = RateController::new(
                Arc::new(Backlog::new(Arc::default())),
                Arc::default(),
                MAX_RATE / 7.0,
                MAX_RATE,
            );
            let controller = RateController { rtt: RTT, datagram_bytes: 1400, ..controller };
            let (now, random_loss) = (Instant::now(), 0.0);
            Self {
                controller,
                now,
                capacity,
                random_loss,
                queued_bytes: 0.0,
                max_queued_bytes: 0.0,
            }
        }

        /// Returns the bytes that overflow the queue.
        fn advance_clock(&mut self, duration: Duration) -> f64 {
            let excess_rate = self.controller.rate - self.capacity;
            let byte_count = (self.queued_bytes + excess_rate * duration.as_secs_f64()).max(0.0);
            self.now += duration;
            let queued_bytes = byte_count.min(self.max_queued_bytes);
            let rtt = RTT + Duration::from_secs_f64(queued_bytes / self.capacity);
            let window = RateController { rtt, ..self.controller.clone() }.compute_window() as f64;
            self.queued_bytes =
                (window - self.capacity * RTT.as_secs_f64()).clamp(0.0, queued_bytes);
            byte_count - queued_bytes
        }

        /// Returns the mean rate of the rounds.
        fn run_rounds(&mut self, round_count: u32) -> f64 {
            let mut rate_sum = 0.0;
            for _ in 0..round_count {
                rate_sum += self.controller.rate;
                let (send_time, rate) = (self.now, self.controller.rate);
                // A round starts with the acknowledgement of the first datagram at the new rate.
                self.advance_clock(
                    RTT + Duration::from_secs_f64(self.queued_bytes / self.capacity),
                );
                let delivered_bytes = rate.min(self.capacity) * RTT.as_secs_f64();
                self.controller.record_delivery(self.now, send_time, delivered_bytes as u64);
                let lost_bytes = self.advance_clock(RTT) + self.random_loss * delivered_bytes;
                self.controller.on_congestion_event(self.now, send_time, false, lost_bytes as u64);
                self.controller.update_rate(self.now);
            }
            rate_sum / f64::from(round_count)
        }
    }

    #[test]
    fn rate_follows_the_capacity_of_the_path_down_and_up() {
        let mut path = Path::new(0.0);
        for capacity in [2e6, 60e6, 10e6] {
            path.capacity = capacity;
            path.run_rounds(30);
            let relative_rate = path.run_rounds(30) / capacity;
            assert!((0.85..1.05).contains(&relative_rate), "{relative_rate} of {capacity}");
        }
    }

    #[test]
    fn occasional_congestion_leaves_half_of_the_initial_rate() {
        let mut path = Path::new(MAX_RATE);
        let initial_rate = path.controller.rate;
        for random_loss in [0.2, 0.2, 0.0].repeat(10) {
            path.random_loss = random_loss;
            path.run_rounds(1);
        }
        let relative_rate = path.controller.rate / initial_rate;
        assert!((0.5..0.6).contains(&relative_rate), "{relative_rate}");
    }

    #[test]
    fn random_loss_does_not_lower_the_rate() {
        let mut path = Path { random_loss: 0.01, ..Path::new(MAX_RATE) };
        path.run_rounds(20);
        assert_eq!(path.run_rounds(10), MAX_RATE);
    }

    /// Returns the factor by which rounds of 100 kB change the rate. `record_loss` gets the round's
    /// index and its end.
    fn run_small_rounds(mut record_loss: impl FnMut(&mut RateController, u32, Instant)) -> f64 {
        let Path { mut controller, mut now, .. } = Path::new(MAX_RATE);
        let rate = controller.rate;
        for index in 0..100 {
            now += 2 * RTT;
            controller.record_delivery(now - RTT, now - 2 * RTT, 100_000);
            record_loss(&mut controller, index, now);
            controller.update_rate(now);
        }
        controller.rate / rate
    }

    #[test]
    fn bursts_of_random_loss_do_not_lower_the_rate() {
        let factor = run_small_rounds(|controller, index, now| {
            let lost_bytes = if index % 14 == 0 { 14_000 } else { 1 };
            controller.on_congestion_event(now, now - RTT, false, lost_bytes);
        });
        assert_eq!(factor, 1.0);
    }

    #[test]
    fn heavy_loss_lowers_the_rate_even_if_parity_repairs_it() {
        let factor = run_small_rounds(|controller, _, _| {
            let report = LossReport { lost_count: 7, burst_count: 7, repaired_bytes: 10_000 };
            controller.monitor.record_report(report);
        });
        assert!(factor < 0.2, "{factor}");
    }

    #[test]
    fn repairs_that_are_reported_in_the_round_after_a_burst_do_not_lower_the_rate() {
        let Path { mut controller, mut now, .. } = Path::new(MAX_RATE);
        controller.rate = MAX_RATE;
        for (byte_count, repaired_bytes) in [(10_000_000, 0), (100, 200_000)] {
            now += 2 * RTT;
            controller.record_delivery(now - RTT, now - 2 * RTT, byte_count);
            let report = LossReport { repaired_bytes, ..Default::default() };
            controller.monitor.record_report(report);
            controller.update_rate(now);
        }
        assert_eq!(controller.rate, MAX_RATE);
    }

    #[test]
    fn light_loss_starts_parity_and_heavy_loss_stops_it_within_the_round() {
        let Path { mut controller, now, .. } = Path::new(MAX_RATE);
        controller.record_delivery(now + RTT, now, 1_000_000);
        for (lost_bytes, is_expected) in [(10_000, true), (200_000, false), (1400, false)] {
            let lost_count = lost_bytes as i64 / 1400;
            let report = LossReport { lost_count, burst_count: 1, repaired_bytes: 0 };
            controller.monitor.record_report(report);
            controller.on_congestion_event(now + RTT, now, false, lost_bytes);
            assert_eq!(controller.monitor.needs_parity(), is_expected, "{lost_bytes}");
        }
    }

    #[test]
    fn deep_queue_stays_short() {
        let mut path = Path { max_queued_bytes: f64::MAX, ..Path::new(30e6) };
        for _ in 0..300 {
            path.run_rounds(1);
            assert!(path.queued_bytes < 0.6 * path.capacity, "{}", path.queued_bytes);
        }
    }

    #[test]
    fn delay_without_loss_does_not_lower_the_rate() {
        let Path { mut controller, mut now, .. } = Path::new(MAX_RATE);
        let rate = controller.rate;
        for delay in [RTT, 4 * RTT, 4 * RTT].repeat(100) {
            now += delay;
            controller.record_delivery(now, now - delay, 1 << 20);
            controller.update_rate(now);
        }
        assert_eq!(controller.rate, rate);
    }

    #[test]
    fn idle_time_changes_nothing() {
        let Path { mut controller, mut now, .. } = Path::new(MAX_RATE);
        let rate = controller.rate;
        for _ in 0..1000 {
            now += RTT;
            controller.record_delivery(now, now - RTT, 100);
            controller.update_rate(now);
        }
        assert_eq!(controller.rate, rate);
    }
}
