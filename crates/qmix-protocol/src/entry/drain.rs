//! Whether a member takes packets, as the directory activates and deactivates its cascade.
//!
//! The directory only sets the member's vote. The decided votes determine the [`EpochStage`], so all
//! members stop together, after a last batch of regular length. If some stopped sooner, the faulty
//! ones could choose whose blocks still get 2f+1 acknowledgements.
//!
//! A member is *in service* from an activation until no member with an older directory can reverse
//! the deactivation. It acknowledges blocks only in service, and is drained only afterwards. So once
//! 2f+1 members are drained, no packet outside their decided batches is ever saved.

use std::time::Duration;

use super::epoch::Phase;
use super::ledger::EpochStage;
use super::record::{Key, Record};
use super::{Entry, View};
use crate::context::Context;
use crate::directory::CascadeState;
use crate::ids::{Epoch, Time};

/// A member is not drained for this long after it leaves service, or for one epoch duration if that
/// is shorter, so that sources get their proofs of exclusion before the cascade is removed.
const MAX_DRAIN_DELAY: Duration = Duration::from_secs(60);

#[derive(Debug)]
pub(super) struct Activity {
    /// The cascade's state in the member's directory.
    state: CascadeState,
    /// In service, the member's newest directory version with an active cascade. It is durable.
    pub active_version: Option<u64>,
    earliest_drained_time: Time,
}

/// A cascade that the directory no longer lists counts as draining.
fn get_cascade_state(context: &Context) -> CascadeState {
    let cascade = context.config.directory.get_cascade(context.committee().cascade);
    cascade.map_or(CascadeState::Draining, |cascade| cascade.state)
}

impl Activity {
    pub fn new(context: &Context) -> Self {
        let state = get_cascade_state(context);
        Self { state, active_version: None, earliest_drained_time: Time::default() }
    }

    pub fn is_active(&self) -> bool {
        self.state == CascadeState::Active
    }

    pub fn is_draining(&self) -> bool {
        self.state == CascadeState::Draining
    }

    fn is_in_service(&self) -> bool {
        self.active_version.is_some()
    }
}

impl Entry {
    pub(super) fn update_activity(&mut self, context: &mut Context, view: &View) {
        let (activity, version) = (&mut self.activity, context.config.directory.version);
        activity.state = get_cascade_state(context);
        if activity.is_active() {
            if !activity.is_in_service() && self.ledger.stage.is_active() {
                self.timing.restart_batch_wait(context.now);
            }
            if activity.active_version.replace(version) != Some(version) {
                Key::ActiveVersion.put(context, &Record::ActiveVersion(version));
            }
        } else if let Some(active_version) = activity.active_version
            && !self.ledger.stage.is_active()
            && let Some(keys) = view.epoch_keys.get(&self.ledger.epoch)
            // A member with an older version than this one builds no cover, and so cannot vote.
            && keys.get_min_directory_version() > active_version
        {
            activity.active_version = None;
            Key::ActiveVersion.delete(context);
            let epoch_duration =
                Duration::from_secs(context.config.parameters.epoch_seconds.into());
            activity.earliest_drained_time = context.now + epoch_duration.min(MAX_DRAIN_DELAY);
        }
    }

    /// Returns whether the member takes packets for `epoch`, which is open or the next one.
    pub(super) fn is_epoch_active(&self, epoch: Epoch) -> bool {
        let stage = self.ledger.stage;
        self.activity.is_in_service()
            && if epoch == self.ledger.epoch {
                stage.is_active()
            } else {
                stage == EpochStage::LastBatch
            }
    }

    /// Returns the epoch whose opening proof the member signs. With an earlier proof, a gateway could
    /// make a source wait for its receipt during the whole last batch of the previous epoch.
    pub fn get_opening_epoch(&self) -> Option<Epoch> {
        let is_closing =
            self.timing.is_epoch_closing() || self.get_open_lanes().phase >= Phase::Sealed;
        let epoch = Epoch(self.ledger.epoch.0 + u64::from(is_closing));
        self.is_epoch_active(epoch).then_some(epoch)
    }

    /// Returns whether the group must decide a batch before it takes packets.
    pub(super) fn is_activating(&self) -> bool {
        self.activity.is_active() && !self.ledger.stage.is_active()
    }

    /// Returns whether a deactivation needs the end of the open epoch.
    pub(super) fn is_deactivating(&self) -> bool {
        (!self.activity.is_active() && self.activity.is_in_service())
            || (self.activity.is_draining() && self.ledger.stage.is_active())
    }

    /// Returns whether the member acknowledges no further block, and each block that it has
    /// acknowledged is in a closed epoch.
    pub(super) fn is_drained(&self, now: Time) -> bool {
        self.activity.is_draining()
            && !self.activity.is_in_service()
            && self.ledger.stage == EpochStage::Inactive
            && now >= self.activity.earliest_drained_time
            && !self.get_open_lanes().is_abstaining
    }
}
