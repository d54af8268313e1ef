//! Whether a member takes packets, as the directory activates and deactivates its cascade.
//!
//! The directory only sets the member's vote. The decided votes determine the [`EpochStage`], so all
//! members stop together, after a last batch of regular length. If some stopped sooner, the faulty
//! ones could choose whose blocks still get 2f+1 acknowledgements.
//!
//! They also start together: every member follows a decided activation, whatever its directory says.
//! The first epoch is active without a decision, so a standby cascade ends it at once. A member also
//! starts once f+1 members state that a newer version than its own has the cascade active, and repeats
//! that statement, which shows its relay that it lacks a version.
//!
//! In a reserve cascade, the open set has the role of the directory's state, under the same version.
//!
//! A member is *in service* from an activation until no member with an older directory can reverse
//! the deactivation. It acknowledges blocks only in service. It reports that it is drained only
//! afterwards, and only while the epoch's keys name its own version, so that an activation needs a newer
//! one. So once 2f+1 members report that with the newest version, no packet outside their decided
//! batches is ever saved.

use std::time::Duration;

use super::record::{Key, Record};
use super::view::View;
use crate::api::EpochKeys;
use crate::context::Context;
use crate::directory::CascadeState;
use crate::ids::{BatchNumber, Epoch, Time};
use crate::ledger::entry::{EntryLedger, EpochStage};

/// A member is not drained for this long after it leaves service, or for one epoch duration if that
/// is shorter, so that sources get their proofs of exclusion before the cascade is removed.
const MAX_DRAIN_DELAY: Duration = Duration::from_secs(60);

#[derive(Debug)]
pub(super) struct Activity {
    /// The cascade's state in the member's directory.
    state: CascadeState,
    /// Whether the last current open set had the cascade open. `None` before the first.
    is_opened: Option<bool>,
    /// Too few sources would draw the cascade, so it offers them no epoch.
    pub is_hidden: bool,
    /// The version of that directory.
    pub version: u64,
    /// See [`crate::health::OwnState::activation_version`].
    pub activation_version: u64,
    /// In service, the member's `activation_version`, or a version that the keys must exceed before a member
    /// that followed a decided activation leaves service. It is durable.
    pub active_version: Option<u64>,
    /// The directory version with which the member last followed a decided activation.
    followed_version: Option<u64>,
    earliest_drained_time: Time,
    /// See [`crate::api::MemberStatus::drained_batch`]. It is durable.
    pub drained_batch: Option<BatchNumber>,
    /// The epoch of the open batch.
    pub epoch: Epoch,
    pub stage: EpochStage,
}

/// A cascade that the directory no longer lists counts as draining.
fn get_cascade_state(context: &Context) -> CascadeState {
    let cascade = context.config.directory.get_cascade(context.committee().cascade);
    cascade.map_or(CascadeState::Draining, |cascade| cascade.state)
}

impl Activity {
    pub fn new(context: &Context, &EntryLedger { epoch, stage, .. }: &EntryLedger) -> Self {
        let (state, version) = (get_cascade_state(context), context.config.directory.version);
        let (activation_version, active_version, earliest_drained_time) = Default::default();
        Self {
            state,
            is_opened: None,
            is_hidden: false,
            version,
            activation_version,
            active_version,
            followed_version: None,
            earliest_drained_time,
            drained_batch: None,
            epoch,
            stage,
        }
    }

    pub fn handle_batch_opened(&mut self, ledger: &EntryLedger) {
        (self.epoch, self.stage) = (ledger.epoch, ledger.stage);
    }

    pub fn poll(&mut self, context: &mut Context, view: &View) {
        let version = context.config.directory.version;
        (self.state, self.version) = (get_cascade_state(context), version);
        self.apply_open_set(context);
        let own_activation_version = if self.is_active() { version } else { 0 };
        // With this bound, two more versions end the effect of a false statement by over f members.
        let stated_version = view.activation_version.min(version.saturating_add(1));
        self.activation_version =
            self.activation_version.max(own_activation_version).max(stated_version);
        let is_following = !self.is_active()
            && !self.is_in_service()
            && self.stage.is_active()
            && self.epoch > Epoch(0);
        if is_following {
            self.followed_version = Some(version);
        }
        if self.is_active() || is_following || self.activation_version > version {
            // A draining version may be the newest, and must then complete the drain.
            let version =
                version.saturating_sub(self.is_draining().into()).max(self.activation_version);
            if self.active_version.replace(version) != Some(version) {
                Key::ActiveVersion.put(context, &Record::ActiveVersion(version));
            }
        } else if let Some(active_version) = self.active_version
            && !self.stage.is_active()
            && let Some(keys) = view.epoch_keys.get(&self.epoch)
            // A member with an older version than this one does not vote for an activation.
            && keys.get_min_directory_version() > active_version
        {
            self.active_version = None;
            Key::ActiveVersion.delete(context);
            let epoch_duration =
                Duration::from_secs(context.config.parameters.epoch_seconds.into());
            self.earliest_drained_time = context.now + epoch_duration.min(MAX_DRAIN_DELAY);
        }
    }

    fn apply_open_set(&mut self, context: &Context) {
        let (cascade, view) = (context.committee().cascade, context.open_set.as_ref());
        let current_view = view.filter(|view| view.is_current);
        self.is_opened = current_view.map(|view| view.set.is_open(cascade)).or(self.is_opened);
        self.is_hidden =
            view.map_or(self.state == CascadeState::Reserve, |view| !view.is_offered(self.state));
    }

    /// Must follow each [`Self::poll`], so that the record is deleted before the member acknowledges a block.
    pub fn update_drained_batch(
        &mut self,
        context: &mut Context,
        open_batch: BatchNumber,
        is_abstaining: bool,
    ) {
        if self.is_in_service() || is_abstaining {
            self.clear_drained_batch(context);
        } else if self.drained_batch.is_none() && self.is_drained(context.now) {
            self.drained_batch = Some(open_batch);
            Key::DrainedBatch.put(context, &Record::DrainedBatch(open_batch));
        }
    }

    pub fn clear_drained_batch(&mut self, context: &mut Context) {
        if self.drained_batch.take().is_some() {
            Key::DrainedBatch.delete(context);
        }
    }

    pub fn is_active(&self) -> bool {
        match self.state {
            CascadeState::Active => true,
            // Without a current set, the member neither opens nor closes the cascade.
            CascadeState::Reserve => self.is_opened.unwrap_or_else(|| {
                (self.epoch > Epoch(0) || self.is_in_service()) && self.is_decided_active()
            }),
            CascadeState::Standby | CascadeState::Draining => false,
        }
    }

    fn is_decided_active(&self) -> bool {
        self.stage == EpochStage::Active || self.stage.is_successor_active()
    }

    /// Returns whether the member votes to take packets in the epoch of `keys`. With an older directory
    /// than theirs it could reverse a deactivation, so it then votes for the decided stage.
    pub fn is_vote_active(&self, context: &Context, keys: &EpochKeys) -> bool {
        if context.config.directory.version >= keys.get_min_directory_version() {
            self.is_active()
        } else {
            !self.is_entering_standby() && self.is_decided_active()
        }
    }

    /// Returns whether the cascade is new, and must end its first epoch before it can be activated.
    pub fn is_entering_standby(&self) -> bool {
        !self.is_active() && !self.is_draining() && !self.is_in_service() && self.epoch == Epoch(0)
    }

    /// Returns whether the member lacks a version that activates the cascade, or the group takes packets
    /// again after the member has drained.
    pub fn is_activation_missing(&self) -> bool {
        let is_decided = self.followed_version == Some(self.version) && self.stage.is_active();
        (self.is_draining() && is_decided)
            || (!self.is_active() && self.activation_version > self.version)
    }

    pub fn is_draining(&self) -> bool {
        self.state == CascadeState::Draining
    }

    pub fn is_in_service(&self) -> bool {
        self.active_version.is_some()
    }

    /// Returns whether the member takes packets for `epoch`.
    pub fn is_epoch_active(&self, epoch: Epoch) -> bool {
        self.is_in_service()
            && ((epoch == self.epoch && self.stage.is_active())
                || (epoch == self.epoch.next() && self.stage.is_successor_active()))
    }

    /// Returns whether the group must decide a batch before it takes packets.
    pub fn is_activating(&self) -> bool {
        self.is_active() && !self.stage.is_active()
    }

    /// Returns whether the cascade is in reserve, and neither takes packets nor is about to.
    pub fn is_idle_reserve(&self) -> bool {
        self.state == CascadeState::Reserve && !self.stage.is_active() && !self.is_active()
    }

    fn is_closed_by_open_set(&self) -> bool {
        self.state == CascadeState::Reserve && self.is_opened == Some(false)
    }

    /// Returns whether a deactivation needs the end of the open epoch.
    pub fn is_deactivating(&self) -> bool {
        (!self.is_active() && self.active_version.is_some_and(|version| version < self.version))
            || self.is_entering_standby()
            || (self.stage.is_active() && (self.is_draining() || self.is_closed_by_open_set()))
    }

    /// Returns whether the member acknowledges no further block, and each block that it has
    /// acknowledged is in a closed epoch.
    pub fn is_drained(&self, now: Time) -> bool {
        self.is_draining()
            && !self.is_in_service()
            && self.stage == EpochStage::Inactive
            && now >= self.earliest_drained_time
    }
}
