//! Whether the gateway takes a source's packet, and which epoch it offers.

use super::activity::Activity;
use super::admission::{Admission, Check};
use super::batch_timer::BatchTimer;
use super::lanes::{Lanes, Phase, build_refusal};
use super::view::View;
use crate::api::{MemberStatus, RefusalReason, SubmitResponse};
use crate::ids::{Epoch, Time};
use crate::packet_format::PacketFormat;

#[derive(Debug)]
pub(super) struct SubmissionPolicy<'a> {
    pub activity: &'a Activity,
    pub admission: &'a Admission,
    pub batch_timer: &'a BatchTimer,
    pub lanes: &'a Lanes,
}

impl SubmissionPolicy<'_> {
    pub fn find_rejection(
        &self,
        now: Time,
        view: &View,
        epoch: Epoch,
        stamp_level: u8,
    ) -> Option<SubmitResponse> {
        if epoch < self.get_first_unsealed_epoch() {
            return Some(SubmitResponse::EpochClosed);
        }
        let reason = self.find_refusal(now, view, epoch, Check::for_stamp(stamp_level), false)?;
        Some(SubmitResponse::Refused(build_refusal(reason)))
    }

    /// `is_offer` is set for a source that has not built its packet yet.
    fn find_refusal(
        &self,
        now: Time,
        view: &View,
        epoch: Epoch,
        check: Check,
        is_offer: bool,
    ) -> Option<RefusalReason> {
        // The next epoch's packets wait in the gateway's queue until its lanes open.
        let is_known = |phase| phase > Phase::Upcoming || self.batch_timer.is_epoch_closing();
        let Some(lanes) = self.lanes.get_epoch(epoch).filter(|lanes| is_known(lanes.phase)) else {
            return Some(RefusalReason::UnknownEpoch { epoch });
        };
        let is_active = self.activity.is_epoch_active(epoch);
        let is_ready = match lanes.phase {
            Phase::Upcoming => self.lanes.get_open_epoch().is_acknowledging(),
            _ => lanes.is_acknowledging(),
        };
        let has_keys_of_format_2 = (view.epoch_keys.get(&epoch))
            .is_some_and(|keys| keys.get_packet_format() != PacketFormat::V1);
        let is_lane_stopped = lanes.is_own_lane_closed()
            || (self.admission.progress.is_lane_stopped && epoch == self.lanes.open_epoch);
        if !is_active && self.activity.is_draining() {
            Some(RefusalReason::Inactive)
        } else if view.unavailable.is_some() {
            view.unavailable.clone()
        } else if !is_ready
            || !has_keys_of_format_2
            || is_lane_stopped
            || self.activity.is_entering_standby()
        {
            Some(RefusalReason::NotReady)
        } else if !is_active || (self.activity.is_hidden && is_offer) {
            // The reasons above tell the authority that a standby cascade cannot be activated yet.
            Some(RefusalReason::Inactive)
        } else if !self.admission.is_admitting(check) || lanes.is_gateway_stalled(now) {
            Some(RefusalReason::Overloaded)
        } else {
            None
        }
    }

    fn get_first_unsealed_epoch(&self) -> Epoch {
        let is_sealed = self.lanes.get_open_epoch().phase >= Phase::Sealed;
        Epoch(self.lanes.open_epoch.0 + u64::from(is_sealed))
    }

    /// Returns the epoch whose opening proof the member signs. With an earlier proof, a gateway could
    /// make a source wait for its receipt during the whole last batch of the previous epoch.
    pub fn get_opening_epoch(&self) -> Option<Epoch> {
        let is_closing = self.batch_timer.is_epoch_closing();
        let epoch =
            if is_closing { self.lanes.open_epoch.next() } else { self.get_first_unsealed_epoch() };
        self.activity.is_epoch_active(epoch).then_some(epoch)
    }

    /// Sets the fields from which the relay answers health checks.
    pub fn update_status(&self, now: Time, view: &View, status: &mut MemberStatus) {
        let next_epoch = self.lanes.open_epoch.next();
        let is_next_advertised = self.batch_timer.is_next_epoch_advertised(now)
            && view.epoch_keys.contains_key(&next_epoch);
        let epoch = if is_next_advertised { next_epoch } else { self.get_first_unsealed_epoch() };
        status.submission_epoch = view.epoch_keys.contains_key(&epoch).then_some(epoch);
        status.refusal =
            self.find_refusal(now, view, epoch, Check::HEALTH, true).map(build_refusal);
        status.min_priority = Some(self.admission.min_priority);
        status.is_accepting_stamps =
            self.find_refusal(now, view, epoch, Check::for_stamp(u8::MAX), true).is_none();
        status.epoch_keys = view.epoch_keys.clone();
    }
}
