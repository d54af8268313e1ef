//! When a member reports, and when it asks to end the epoch.

use std::time::Duration;

use super::ledger::EpochStage;
use crate::context::Context;
use crate::directory::Parameters;
use crate::ids::Time;
use crate::rate_limit::RateLimit;

/// Time from the end of the last batch's wait to the report, for packets in flight.
const LAST_BATCH_GRACE: Duration = Duration::from_millis(2800);
/// The next epoch is advertised this long after the end of that wait, when the peers have signed
/// its opening proof.
const ADVERTISEMENT_DELAY: Duration = Duration::from_millis(550);
/// The batch interval grows once this many batches have waited for a later group's agreement for
/// this long. A view change or a burst of handoffs ends sooner, and large batches are slow.
const AGREEMENT_LAG_BATCH_COUNT: u8 = 3;
const AGREEMENT_LAG_TIMEOUT: Duration = Duration::from_secs(8);
const MAX_INTERVAL_FACTOR: f64 = 3.0;
/// Recovering members and deactivations may each end this many epochs early at once, and one more per
/// epoch duration. Without a limit, they could use up `retained_epoch_count` within hours.
const EARLY_END_BURST: u32 = 4;
/// A recovering member abstains for this many batches. It cannot use an epoch that opens sooner, so
/// ending the epoch before they are decided would only use up the rate limit.
const EARLY_END_DELAY_BATCH_COUNT: u32 = 2;

/// The facts that decide whether a report is due.
#[derive(Debug)]
pub(super) struct Demand {
    /// Certified packets that are in no batch.
    pub waiting_packet_count: u64,
    /// Certified packets of the whole epoch.
    pub epoch_packet_count: u64,
    pub stage: EpochStage,
    pub has_next_epoch_keys: bool,
    pub is_batch_requested: bool,
    pub is_epoch_end_requested: bool,
    pub is_draining: bool,
    pub is_activating: bool,
    pub is_deactivating: bool,
}

#[derive(Debug)]
pub(super) struct Timing {
    epoch_opened_at: Time,
    /// The member's last report, or the last decision if that was made without one.
    last_report_at: Time,
    has_reported: bool,
    /// The time at which the wait of the open batch ended, if that is the epoch's last.
    closing_since: Option<Time>,
    waiting_since: Option<Time>,
    agreement_lagging_since: Option<Time>,
    recovery_ends: EarlyEnds,
    deactivation_ends: EarlyEnds,
    /// The number of batches decided in this epoch since its end was requested.
    requested_batch_count: Option<u32>,
}

/// The allowance for ending epochs early for one reason.
#[derive(Debug, Default)]
struct EarlyEnds {
    limit: RateLimit,
    /// The open epoch has been counted.
    is_reserved: bool,
}

impl EarlyEnds {
    /// Counts the open epoch, at most once, and returns whether it may end early.
    fn try_reserve(&mut self, context: &Context, epoch_opened_at: Time) -> bool {
        let epoch_duration = Duration::from_secs(context.config.parameters.epoch_seconds.into());
        if !self.is_reserved && context.now < epoch_opened_at + epoch_duration {
            let burst = epoch_duration * (EARLY_END_BURST - 1);
            self.is_reserved = self.limit.try_consume(context.now, epoch_duration, burst);
        }
        self.is_reserved
    }
}

fn get_max_batch_wait(parameters: &Parameters) -> Duration {
    Duration::from_millis(parameters.max_batch_wait_ms.into())
}

impl Timing {
    pub fn new(now: Time) -> Self {
        Self {
            epoch_opened_at: now,
            last_report_at: now,
            has_reported: false,
            closing_since: None,
            waiting_since: None,
            agreement_lagging_since: None,
            recovery_ends: EarlyEnds::default(),
            deactivation_ends: EarlyEnds::default(),
            requested_batch_count: None,
        }
    }

    pub fn handle_batch_opened(&mut self, context: &Context, is_new_epoch: bool) {
        let now = context.now;
        self.closing_since = None;
        if !std::mem::take(&mut self.has_reported) {
            self.last_report_at = now;
        }
        self.waiting_since = self.waiting_since.map(|since| since.max(self.last_report_at));
        self.requested_batch_count =
            self.requested_batch_count.filter(|_| !is_new_epoch).map(|count| count + 1);
        if is_new_epoch {
            // Cheaters could otherwise use the allowance of one member after another.
            if !std::mem::take(&mut self.deactivation_ends.is_reserved) {
                self.recovery_ends.try_reserve(context, self.epoch_opened_at);
            }
            self.recovery_ends.is_reserved = false;
            self.epoch_opened_at = now;
        }
    }

    pub fn handle_report(&mut self, now: Time) {
        self.last_report_at = now;
        self.has_reported = true;
    }

    /// Makes the open batch wait as if the previous one had just been reported. The time before an
    /// activation brought it no senders.
    pub fn restart_batch_wait(&mut self, now: Time) {
        self.last_report_at = now;
    }

    pub fn update_waiting(&mut self, now: Time, has_waiting_packets: bool) {
        self.waiting_since = has_waiting_packets.then(|| self.waiting_since.unwrap_or(now));
    }

    pub fn update_agreement_lag(&mut self, now: Time, undecided_batch_count: u8) {
        self.agreement_lagging_since = (undecided_batch_count >= AGREEMENT_LAG_BATCH_COUNT)
            .then(|| self.agreement_lagging_since.unwrap_or(now));
    }

    pub fn is_epoch_closing(&self) -> bool {
        self.closing_since.is_some()
    }

    pub fn is_next_epoch_advertised(&self, now: Time) -> bool {
        self.closing_since.is_some_and(|since| now >= since + ADVERTISEMENT_DELAY)
    }

    /// Returns whether the member has a reason to end the epoch.
    pub fn is_epoch_end_due(&mut self, context: &mut Context, demand: &Demand) -> bool {
        let Parameters { epoch_seconds, epoch_packet_count, .. } = context.config.parameters;
        let epoch_duration = Duration::from_secs(epoch_seconds.into());
        // A recovering member keeps requesting batches until it gets its epoch end.
        if demand.is_draining && !demand.is_batch_requested && !demand.is_deactivating {
            return false;
        }
        self.requested_batch_count =
            demand.is_epoch_end_requested.then(|| self.requested_batch_count.unwrap_or(0));
        let is_end_useful = self.requested_batch_count >= Some(EARLY_END_DELAY_BATCH_COUNT);
        (demand.is_deactivating
            && self.deactivation_ends.try_reserve(context, self.epoch_opened_at))
            || (is_end_useful && self.recovery_ends.try_reserve(context, self.epoch_opened_at))
            || demand.epoch_packet_count >= epoch_packet_count.into()
            || context.is_due(self.epoch_opened_at + epoch_duration)
    }

    /// Returns whether the member starts the open batch by itself.
    pub fn is_report_due(&mut self, context: &mut Context, demand: &Demand) -> bool {
        match demand.stage {
            EpochStage::Active | EpochStage::Inactive => self.is_batch_wait_over(context, demand),
            EpochStage::LastInactiveBatch => true,
            EpochStage::LastBatch | EpochStage::LastActiveBatch => {
                if self.is_batch_wait_over(context, demand) {
                    self.closing_since.get_or_insert(context.now);
                }
                let grace = LAST_BATCH_GRACE.min(get_max_batch_wait(&context.config.parameters));
                self.closing_since.is_some_and(|since| context.is_due(since + grace))
            }
        }
    }

    /// Returns the minimum time from the member's last report to the end of the open batch's wait.
    fn get_min_interval(&self, context: &Context, stage: EpochStage) -> Duration {
        let interval =
            Duration::from_millis(context.config.parameters.min_batch_interval_ms.into());
        if stage.is_last_batch() {
            return interval.saturating_sub(ADVERTISEMENT_DELAY);
        }
        // Agreement takes as long for a large batch, so a slower group gets fewer and larger ones.
        let lag = self.agreement_lagging_since.map(|since| context.now.since(since));
        let factor = lag.unwrap_or_default().div_duration_f64(AGREEMENT_LAG_TIMEOUT);
        interval.mul_f64(factor.clamp(1.0, MAX_INTERVAL_FACTOR))
    }

    /// A gateway can withhold a certificate until a batch of its choice. So only the number of
    /// packets shortens the wait of a batch that takes packets.
    fn is_batch_wait_over(&mut self, context: &mut Context, demand: &Demand) -> bool {
        let parameters = &context.config.parameters;
        let max_wait = get_max_batch_wait(parameters);
        let min_interval = self.get_min_interval(context, demand.stage);
        let min_batch_size = u64::from(parameters.min_batch_size);
        let has_many_packets = demand.waiting_packet_count > min_batch_size / 2;
        context.is_due(self.last_report_at + min_interval)
            && (has_many_packets
                || demand.is_activating
                || self.waiting_since.is_some_and(|since| context.is_due(since + max_wait))
                || ((demand.stage.is_last_batch()
                    || (demand.has_next_epoch_keys && self.is_epoch_end_due(context, demand))
                    || demand.is_batch_requested)
                    && context.is_due(self.last_report_at + max_wait)))
    }
}
