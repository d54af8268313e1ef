//! When a member reports for the open batch.

use std::time::Duration;

use crate::context::Context;
use crate::ids::Time;
use crate::ledger::entry::EpochStage;

/// Time from the end of the last batch's wait to the report, for packets in flight.
const LAST_BATCH_GRACE: Duration = Duration::from_millis(2800);
/// The next epoch is advertised this long after the end of that wait, when the peers have signed
/// its opening proof.
const ADVERTISEMENT_DELAY: Duration = Duration::from_millis(550);

/// The facts that decide whether a report is due.
#[derive(Debug)]
pub(super) struct Demand {
    pub stage: EpochStage,
    /// Minimum time between two reports.
    pub min_interval: Duration,
    /// The batch need not wait for more packets.
    pub is_full: bool,
    /// The batch is needed even if no packet waits for it.
    pub is_required: bool,
}

#[derive(Debug, Default)]
pub(super) struct BatchTimer {
    /// The member's last report, or the last decision if that was made without one.
    last_report_at: Time,
    has_reported: bool,
    /// The time at which the wait of the open batch ended, if that is the epoch's last.
    closing_since: Option<Time>,
    waiting_since: Option<Time>,
}

fn get_max_wait(context: &Context) -> Duration {
    Duration::from_millis(context.config.parameters.max_batch_wait_ms.into())
}

impl BatchTimer {
    pub fn new(now: Time) -> Self {
        Self { last_report_at: now, ..Self::default() }
    }

    pub fn handle_batch_opened(&mut self, now: Time) {
        self.closing_since = None;
        if !std::mem::take(&mut self.has_reported) {
            self.last_report_at = now;
        }
        self.waiting_since = self.waiting_since.map(|since| since.max(self.last_report_at));
    }

    pub fn handle_report(&mut self, now: Time) {
        self.last_report_at = now;
        self.has_reported = true;
    }

    /// Makes the open batch wait as if the previous one had just been reported. The time before an
    /// activation brought it no packets.
    pub fn restart_wait(&mut self, now: Time) {
        self.last_report_at = now;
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
            EpochStage::Active | EpochStage::Inactive => {
                self.is_wait_over(context, demand, Duration::ZERO)
            }
            EpochStage::LastInactiveBatch => true,
            EpochStage::LastBatch | EpochStage::LastActiveBatch => {
                if self.is_wait_over(context, demand, ADVERTISEMENT_DELAY) {
                    self.closing_since.get_or_insert(context.now);
                }
                let grace = LAST_BATCH_GRACE.min(get_max_wait(context));
                self.closing_since.is_some_and(|since| context.is_due(since + grace))
            }
        }
    }

    /// A gateway can withhold a certificate until a batch of its choice. So only the number of
    /// packets shortens the wait of a batch that takes packets. The wait ends sooner by `overrun`,
    /// the time for which sources still build packets for the batch afterwards.
    fn is_wait_over(&self, context: &mut Context, demand: &Demand, overrun: Duration) -> bool {
        let min_interval = demand.min_interval.saturating_sub(overrun);
        let max_wait = get_max_wait(context).saturating_sub(overrun);
        context.is_due(self.last_report_at + min_interval)
            && (demand.is_full
                || self.waiting_since.is_some_and(|since| context.is_due(since + max_wait))
                || (demand.is_required && context.is_due(self.last_report_at + max_wait)))
    }
}
