//! When a member stops collecting packets for a batch, by signing or freezing its report.

use std::time::Duration;

use crate::context::Context;
use crate::ids::{BatchNumber, Time};
use crate::ledger::entry::EpochStage;

/// Time from the end of the last batch's wait to the report, for packets in flight.
const LAST_BATCH_GRACE: Duration = Duration::from_millis(2800);
/// The next epoch is advertised this long after the end of that wait, when the peers have signed
/// its opening proof.
const ADVERTISEMENT_DELAY: Duration = Duration::from_millis(550);
/// On links of 50 to 300 ms, the old epoch's packets are certified for at least this long at the start
/// of the grace, and the new epoch's for about this long at its end.
const GRACE_MARGIN: Duration = Duration::from_secs(1);

/// The facts that decide whether a batch has waited long enough.
pub(super) struct Demand<'a> {
    pub stage: EpochStage,
    /// Returns whether a batch with this many packets need not wait for more.
    pub is_full: &'a dyn Fn(u64) -> bool,
    /// Minimum time between two reports.
    pub min_interval: Duration,
    /// The certified packets that wait for the batch.
    pub packet_count: u64,
    /// The batch takes no packets, and activates the cascade.
    pub is_activating: bool,
    /// The batch is needed even if no packet waits for it.
    pub is_required: bool,
}

#[derive(Debug, Default)]
pub(super) struct BatchTimer {
    /// The first batch that is not reported, frozen or decided.
    pub collecting_batch: BatchNumber,
    collecting_since: Time,
    /// The start of the minimum interval. An epoch's first batch gets packets before its wait starts.
    interval_start: Time,
    /// The time at which the wait of the epoch's last batch ended.
    closing_since: Option<Time>,
    waiting_since: Option<Time>,
    /// The epoch's last batch is expected to be full with half of an ordinary batch's packets.
    is_last_batch_loaded: bool,
}

fn get_max_wait(context: &Context) -> Duration {
    context.config.parameters.get_batch_wait()
}

impl BatchTimer {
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
        self.is_last_batch_loaded &= !is_new_epoch;
        self.start_wait(now, batch);
    }

    /// Shortens the wait of this epoch's last batch. The reason must be a decision, since members that
    /// close the epoch at different times lose a part of the grace.
    pub fn expect_loaded_last_batch(&mut self) {
        self.is_last_batch_loaded = true;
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

    /// Returns whether the member starts the open batch by itself.
    pub fn is_report_due(&mut self, context: &mut Context, demand: &Demand) -> bool {
        match demand.stage {
            EpochStage::LastInactiveBatch => true,
            EpochStage::LastBatch | EpochStage::LastActiveBatch => {
                self.poll_last_batch(context, demand);
                let grace = LAST_BATCH_GRACE.min(get_max_wait(context));
                self.closing_since.is_some_and(|since| context.is_due(since + grace))
            }
            _ => {
                context.is_due(self.interval_start + demand.min_interval)
                    && (demand.is_activating
                        || (demand.is_full)(demand.packet_count)
                        || self.is_max_wait_over(context, demand, Duration::ZERO))
            }
        }
    }

    /// Returns whether the member freezes its report for the batch after the open one. An agreement
    /// without a view change ends sooner, so a group that is behind catches up.
    pub fn is_freeze_due(&self, context: &mut Context, demand: &Demand) -> bool {
        (demand.is_full)(demand.packet_count)
            && context.is_due(self.interval_start + demand.min_interval * 4 / 3)
    }

    /// Ends the wait of the epoch's last batch when it is due. The batch also gets the packets that
    /// sources build until the advertisement, and those count toward its wait and its size.
    pub fn poll_last_batch(&mut self, context: &mut Context, demand: &Demand) {
        let max_overrun = demand.min_interval * 2 / 3;
        let overrun = GRACE_MARGIN.min(max_overrun);
        // With the full wait and the grace, a loaded batch would be the slowest of its epoch by 5 s. With
        // less than a third of the interval, more open pages would miss it. See `journal/epoch-change.md`.
        let min_wait = demand.min_interval
            - if self.is_last_batch_loaded { LAST_BATCH_GRACE.min(max_overrun) } else { overrun };
        let elapsed = context.now.since(self.collecting_since);
        let expected_count =
            demand.packet_count as f64 * (elapsed + overrun).div_duration_f64(elapsed);
        if context.is_due(self.collecting_since + min_wait)
            && ((demand.is_full)(expected_count as u64)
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
