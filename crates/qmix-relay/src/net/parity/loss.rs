//! The sender's estimate of a link's random loss, and the parity that follows from it.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU16, AtomicU64};
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;

use super::{MAX_DATA_COUNT, MAX_PARITY_COUNT};
use crate::net::get_time;

/// The weight of a datagram in the estimate falls by a factor of e in this time.
const HISTORY_DURATION: Duration = Duration::from_secs(60);
/// The time after congestion during which only confirmed losses count, since parity would add load.
const CONGESTION_HOLD_DURATION: Duration = Duration::from_secs(5);
/// The estimate assumes this many delivered datagrams in addition to the measured ones.
const PRIOR_DATAGRAM_COUNT: f64 = 100.0;
/// The target for the probability that a block loses more than its parity repairs. A batch depends
/// on about a thousand blocks.
const MAX_FAILURE_PROBABILITY: f64 = 5e-4;
/// Above this length a block has few frames, and each parity frame takes a large part of the link. So the
/// target grows with the length.
const MAX_JUMBO_FRAME_BYTES: f64 = 9000.0;

/// What the receiver has observed since its previous report. A burst is a run of lost frames.
/// Frames that arrive after they were counted as lost are subtracted, so a count can be negative.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LossReport {
    pub lost_count: i64,
    pub burst_count: i64,
    pub repaired_bytes: u64,
}

/// Counts of datagrams and of loss bursts, which decay with the time constant `HISTORY_DURATION`.
#[derive(Clone, Copy, Default)]
pub(super) struct LossEstimate {
    pub sent_count: f64,
    pub lost_count: f64,
    pub burst_count: f64,
}

impl LossEstimate {
    /// Counts each burst as one loss, since a queue that overflows briefly also causes bursts.
    fn shorten_bursts(self) -> Self {
        Self { lost_count: self.burst_count, ..self }
    }

    /// Returns the number of parity frames for a block of `data_count` data frames of `frame_bytes`. The
    /// model is a Poisson process of bursts, which all have the mean length.
    pub fn count_parity(&self, data_count: usize, frame_bytes: usize) -> usize {
        let max_probability =
            MAX_FAILURE_PROBABILITY * (frame_bytes as f64 / MAX_JUMBO_FRAME_BYTES).max(1.0);
        let burst_rate = self.burst_count / (self.sent_count + PRIOR_DATAGRAM_COUNT);
        let burst_length = (self.lost_count / self.burst_count).max(1.0);
        let is_sufficient = |&(burst_count, parity_count): &(u32, usize)| {
            // A burst that starts before the block may reach into it.
            let mean = burst_rate * ((data_count + parity_count - 1) as f64 + burst_length);
            compute_poisson_tail(mean, burst_count) <= max_probability
        };
        (0u32..)
            .map(|burst_count| {
                (burst_count, (f64::from(burst_count) * burst_length).round() as usize)
            })
            .take_while(|&(_, parity_count)| parity_count < MAX_PARITY_COUNT)
            .find(is_sufficient)
            .map_or(MAX_PARITY_COUNT, |(_, parity_count)| parity_count)
    }
}

/// Returns the probability that a Poisson variable with this `mean` exceeds `count`.
fn compute_poisson_tail(mean: f64, count: u32) -> f64 {
    let series = (1..=count).rev().fold(1.0, |sum, index| 1.0 + sum * mean / f64::from(index));
    1.0 - series * (-mean).exp()
}

struct History {
    estimate: LossEstimate,
    /// `estimate` at the end of the latest round without congestion.
    confirmed_estimate: LossEstimate,
    update_time: Instant,
    /// Until this time, parity follows `confirmed_estimate`.
    hold_end: Instant,
}

/// The state that a connection's congestion controller shares with its [`super::ParitySender`].
pub struct LossMonitor {
    history: Mutex<History>,
    repaired_bytes: AtomicU64,
    mtu: AtomicU16,
}

impl Default for LossMonitor {
    fn default() -> Self {
        let (estimate, now) = (LossEstimate::default(), get_time());
        let history =
            History { estimate, confirmed_estimate: estimate, update_time: now, hold_end: now };
        Self { history: history.into(), repaired_bytes: 0.into(), mtu: u16::MAX.into() }
    }
}

impl LossMonitor {
    /// Sets the length of QUIC's largest datagram. A longer one is a probe for the path's MTU.
    pub fn set_mtu(&self, mtu: u16) {
        self.mtu.store(mtu, Relaxed);
    }

    pub(super) fn get_mtu(&self) -> usize {
        self.mtu.load(Relaxed).into()
    }

    /// Records that the loss so far was random. That also applies between rounds with congestion.
    pub fn confirm_estimate(&self) {
        let mut history = self.history.lock();
        if history.update_time < history.hold_end {
            history.estimate = history.estimate.shorten_bursts();
        }
        history.confirmed_estimate = history.estimate;
    }

    /// Discards the losses since [`Self::confirm_estimate`]. The earlier ones remain, because two
    /// faulty peers can congest the receiver's link, and random loss continues meanwhile.
    pub fn record_congestion(&self, now: Instant) {
        let mut history = self.history.lock();
        history.confirmed_estimate = history.confirmed_estimate.shorten_bursts();
        history.estimate = history.confirmed_estimate;
        history.hold_end = now + CONGESTION_HOLD_DURATION;
    }

    /// Returns the bytes that the receiver has repaired since the previous call.
    pub fn take_repaired_bytes(&self) -> u64 {
        self.repaired_bytes.swap(0, Relaxed)
    }

    pub fn record_report(&self, report: LossReport) {
        self.repaired_bytes.fetch_add(report.repaired_bytes, Relaxed);
        let LossEstimate { lost_count, burst_count, .. } = &mut self.history.lock().estimate;
        *lost_count = (*lost_count + report.lost_count as f64).max(0.0);
        *burst_count = (*burst_count + report.burst_count as f64).clamp(0.0, *lost_count);
    }

    /// Datagrams count when they are acknowledged, since their losses are reported at about that time.
    pub fn record_acknowledged(&self, now: Instant, datagram_count: usize) {
        let mut history = self.history.lock();
        let age = now - std::mem::replace(&mut history.update_time, now);
        let weight = (-age.div_duration_f64(HISTORY_DURATION)).exp();
        let LossEstimate { sent_count, lost_count, burst_count } = history.estimate;
        history.estimate = LossEstimate {
            sent_count: weight * sent_count + datagram_count as f64,
            lost_count: weight * lost_count,
            burst_count: weight * burst_count,
        };
    }

    /// Returns whether a full block of short frames gets any parity.
    pub fn needs_parity(&self) -> bool {
        self.get_estimate().count_parity(MAX_DATA_COUNT, 0) > 0
    }

    pub(super) fn get_estimate(&self) -> LossEstimate {
        let history = self.history.lock();
        let is_held = history.update_time < history.hold_end;
        if is_held { history.confirmed_estimate } else { history.estimate }
    }
}
