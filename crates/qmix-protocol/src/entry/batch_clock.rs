//! The one clock that decides who shares a batch.
//!
//! One batch at a time collects packets. When its wait is over, the member *cuts* it: it freezes its
//! report, and the next batch starts to collect. That does not depend on the agreement, and a report
//! only signs the oldest cut. The last batch of an epoch has no successor for later blocks, so it is
//! not cut: it closes, and is reported after a grace for packets in flight.

use std::time::Duration;

use super::admission::BatchInterval;
use crate::context::Context;
use crate::ids::{BatchNumber, Time};

/// Time from the end of the last batch's wait to the report, for packets in flight.
const LAST_BATCH_GRACE: Duration = Duration::from_millis(2800);
/// The next epoch is advertised this long after the end of that wait, when the peers have signed
/// its opening proof.
const ADVERTISEMENT_DELAY: Duration = Duration::from_millis(550);
/// On links of 50 to 300 ms, the old epoch's packets are certified for at least this long at the start
/// of the grace, and the new epoch's for about this long at its end.
const GRACE_MARGIN: Duration = Duration::from_secs(1);

/// The facts that decide whether the collecting batch has waited long enough.
pub(super) struct Demand {
    pub interval: BatchInterval,
    /// Minimum time between two cuts.
    pub min_interval: Duration,
    /// The certified packets that wait for the batch.
    pub packet_count: u64,
    /// The batch takes no packets, and activates the cascade.
    pub is_activating: bool,
    /// The batch is needed even if no packet waits for it.
    pub is_required: bool,
}

#[derive(Debug, Default)]
pub(super) struct BatchClock {
    /// The first batch that is not cut or decided.
    pub collecting_batch: BatchNumber,
    collecting_since: Time,
    /// The start of the minimum interval. An epoch's first batch gets packets before its wait starts.
    interval_start: Time,
    /// The time at which the wait of the epoch's last batch ended.
    closing_since: Option<Time>,
    waiting_since: Option<Time>,
}

fn get_max_wait(context: &Context) -> Duration {
    Duration::from_millis(context.config.parameters.max_batch_wait_ms.into())
}

impl BatchClock {
    pub fn new(now: Time) -> Self {
        Self { collecting_since: now, interval_start: now, ..Self::default() }
    }

    /// Starts the wait of `batch`, unless it has started.
    pub fn start_wait(&mut self, now: Time, batch: BatchNumber) {
        if batch > self.collecting_batch {
            self.collecting_batch = batch;
            self.restart_wait(now);
        }
    }

    pub fn handle_batch_opened(&mut self, now: Time, batch: BatchNumber, is_new_epoch: bool) {
        self.closing_since = self.closing_since.filter(|_| !is_new_epoch);
        self.start_wait(now, batch);
    }

    /// Starts the wait again, because the time so far has brought the batch no packets.
    pub fn restart_wait(&mut self, now: Time) {
        (self.collecting_since, self.interval_start) = (now, now);
    }

    /// Starts the wait of the next epoch's first batch.
    pub fn handle_last_report(&mut self, now: Time) {
        self.restart_wait(now);
        if let Some(since) = self.closing_since {
            self.interval_start = now.min(since + (LAST_BATCH_GRACE - GRACE_MARGIN));
        }
    }

    pub fn update_waiting(&mut self, now: Time, has_waiting_packets: bool) {
        self.waiting_since = has_waiting_packets.then(|| self.waiting_since.unwrap_or(now));
    }

    pub fn is_epoch_closing(&self) -> bool {
        self.closing_since.is_some()
    }

    pub fn is_next_epoch_advertised(&self, now: Time) -> bool {
        self.closing_since.is_some_and(|since| now >= since + ADVERTISEMENT_DELAY)
    }

    /// Returns whether the wait of the collecting batch, which is not the epoch's last, is over.
    pub fn is_cut_due(&self, context: &mut Context, demand: &Demand) -> bool {
        context.is_due(self.interval_start + demand.min_interval)
            && (demand.is_activating
                || demand.interval.is_batch_full(demand.packet_count)
                || self.is_max_wait_over(context, demand, Duration::ZERO))
    }

    pub fn is_grace_over(&self, context: &mut Context) -> bool {
        let grace = LAST_BATCH_GRACE.min(get_max_wait(context));
        self.closing_since.is_some_and(|since| context.is_due(since + grace))
    }

    /// Ends the wait of the epoch's last batch when it is due. The batch also gets the packets that
    /// sources build until the advertisement, and those count toward its wait and its size.
    pub fn poll_last_batch(&mut self, context: &mut Context, demand: &Demand) {
        let overrun = GRACE_MARGIN.min(demand.min_interval * 2 / 3);
        let elapsed = context.now.since(self.collecting_since);
        let expected_count =
            demand.packet_count as f64 * (elapsed + overrun).div_duration_f64(elapsed);
        if context.is_due(self.collecting_since + (demand.min_interval - overrun))
            && (demand.interval.is_batch_full(expected_count as u64)
                || self.is_max_wait_over(context, demand, ADVERTISEMENT_DELAY))
        {
            self.closing_since.get_or_insert(context.now);
        }
    }

    /// A gateway can withhold a certificate until a batch of its choice. So only the number of
    /// packets shortens the wait of a batch that takes packets. The wait ends sooner by `overrun`,
    /// the time for which sources still build packets for the batch afterwards.
    fn is_max_wait_over(&self, context: &mut Context, demand: &Demand, overrun: Duration) -> bool {
        let max_wait = get_max_wait(context).saturating_sub(overrun);
        self.waiting_since
            .is_some_and(|since| context.is_due(since.max(self.collecting_since) + max_wait))
            || (demand.is_required && context.is_due(self.collecting_since + max_wait))
    }
}
