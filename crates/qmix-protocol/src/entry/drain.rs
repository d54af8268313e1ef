//! How a member stops saving packets once the directory lists its cascade as standby or draining.
//!
//! Other sources have left such a cascade, so a late packet would be mixed with cover only. The
//! member admits no packet and acknowledges no block, and ends the epoch to exclude late packets.
//!
//! A block's certificate needs 2f+1 acknowledgements, so it needs one from an honest member of any
//! 2f+1 that are drained. Once 2f+1 are, no packet outside their decided batches is ever saved.

use std::time::Duration;

use super::Entry;
use crate::context::Context;
use crate::directory::CascadeState;
use crate::ids::{Epoch, Time};

/// A member is not drained for this long after the deactivation, or for one epoch duration if that
/// is shorter, so that sources get their proofs of exclusion before the cascade is removed.
const MAX_DRAIN_DELAY: Duration = Duration::from_secs(60);

/// The cascade's state in the member's directory, and its changes since the member started.
#[derive(Debug)]
pub(super) struct Activity {
    state: CascadeState,
    /// The highest epoch whose lanes were open while the cascade was active.
    last_active_epoch: Option<Epoch>,
    /// The epoch whose end a source has awaited since the deactivation.
    awaited_epoch: Option<Epoch>,
    /// The member starts no batch before this time. Blocks that it acknowledged just before the
    /// deactivation are certified by then, and would otherwise get a batch of their own.
    pub earliest_report_time: Time,
    earliest_drained_time: Time,
}

/// A cascade that the directory no longer lists counts as draining.
fn get_cascade_state(context: &Context) -> CascadeState {
    let cascade = context.config.directory.get_cascade(context.committee().cascade);
    cascade.map_or(CascadeState::Draining, |cascade| cascade.state)
}

impl Activity {
    pub fn new(context: &Context) -> Self {
        Self {
            state: get_cascade_state(context),
            last_active_epoch: None,
            awaited_epoch: None,
            earliest_report_time: Time::default(),
            earliest_drained_time: Time::default(),
        }
    }

    pub fn is_active(&self) -> bool {
        self.state == CascadeState::Active
    }

    pub fn is_draining(&self) -> bool {
        self.state == CascadeState::Draining
    }

    /// Returns whether the cascade is inactive, but was active while `epoch` had open lanes.
    pub fn is_deactivated_in(&self, epoch: Epoch) -> bool {
        !self.is_active() && Some(epoch) <= self.last_active_epoch
    }
}

impl Entry {
    pub(super) fn update_activity(&mut self, context: &Context) {
        let (open, parameters) = (self.get_open_position(), &context.config.parameters);
        let activity = &mut self.activity;
        let was_active = activity.is_active();
        activity.state = get_cascade_state(context);
        if activity.is_active() {
            activity.last_active_epoch =
                Some(Epoch(open.epoch.0 + u64::from(open.is_last_of_epoch)));
            activity.awaited_epoch = None;
        } else if was_active {
            let round_trip = 2 * Duration::from_millis(parameters.delta_ms.into());
            let epoch_duration = Duration::from_secs(parameters.epoch_seconds.into());
            activity.earliest_report_time = context.now + round_trip;
            activity.earliest_drained_time = context.now + epoch_duration.min(MAX_DRAIN_DELAY);
        }
    }

    /// Records that a source has a packet for `epoch` that is in no batch. The source repeats its
    /// requests, so this need not be durable.
    pub(super) fn record_pending_packet(&mut self, epoch: Epoch) {
        if !self.activity.is_active() && epoch == self.ledger.epoch {
            self.activity.awaited_epoch = Some(epoch);
        }
    }

    /// Returns whether the cascade is inactive and some packet needs the end of the open epoch, for
    /// its proof of exclusion or for the erasure of its keys.
    pub(super) fn has_late_packets(&self) -> bool {
        !self.activity.is_active()
            && (self.activity.awaited_epoch == Some(self.ledger.epoch)
                || (self.get_open_lanes().lanes.iter())
                    .any(|lane| lane.get_head().height > 0 || lane.count_uncertified_packets() > 0))
    }

    /// Returns whether the member acknowledges no further block, and each block that it has
    /// acknowledged is in a decided batch or in a closed epoch.
    pub(super) fn is_drained(&self, now: Time) -> bool {
        self.activity.is_draining()
            && now >= self.activity.earliest_drained_time
            && !self.get_open_lanes().is_abstaining
            && !self.get_open_position().is_last_of_epoch
            && self.epochs.values().all(|lanes| {
                lanes.lanes.iter().all(|lane| lanes.count_unbatched_packets(lane.owner) == 0)
            })
    }
}
