//! Derives the availability and the progress of the cascade from the heartbeats of this group and the next.

use std::cmp::Reverse;

use super::{CascadeHealth, Health};
use crate::api::RefusalReason;
use crate::committee::{Committee, select_vouched};
use crate::context::Context;

impl Health {
    fn evaluate_group(&self, context: &Context, committee: &Committee) -> Option<RefusalReason> {
        let group = committee.group;
        // The recovery check has just reached a quorum, whose heartbeats may not have arrived yet.
        if group == context.own_group() && self.is_starting(context.now) {
            return None;
        }
        let states = self.iter_heartbeats(context, group).map(|heartbeat| &heartbeat.state);
        let signers = states.filter(|state| !state.is_abstaining);
        if signers.clone().count() < committee.quorum_size() {
            Some(RefusalReason::NoQuorum { group })
        } else if signers.filter(|state| !state.resources.is_disk_low).count()
            < committee.quorum_size()
        {
            Some(RefusalReason::DiskLow { group })
        } else {
            None
        }
    }

    /// A member that declares no capacity counts as unlimited.
    fn get_group_capacity(&self, context: &Context) -> Option<u32> {
        let heartbeats = self.iter_heartbeats(context, context.own_group());
        let capacities = heartbeats.map(|item| item.state.resources.capacity.unwrap_or(u32::MAX));
        let capacity = select_vouched(2 * context.committee().fault_count(), capacities);
        // Without a quorum it is 0, and the cascade is unavailable for that reason.
        (capacity != 0 && capacity != u32::MAX).then_some(capacity)
    }

    pub(super) fn evaluate_cascade(&self, context: &Context) -> CascadeHealth {
        let mut own_group = self.iter_heartbeats(context, context.own_group());
        let mut health = CascadeHealth {
            unavailable: self.evaluate_group(context, context.committee()),
            capacity: self.get_group_capacity(context),
            delivered_batch: self.own.state.retired_batch,
            undecided_batch_count: self.own.state.undecided_batch_count,
            is_batch_requested: own_group.any(|heartbeat| heartbeat.state.is_abstaining),
        };
        if let Some(downstream) = context.downstream() {
            let views = self.iter_heartbeats(context, downstream.group).map(|beat| &beat.cascade);
            let mut reasons = views.clone().filter_map(|view| view.unavailable.clone());
            health.unavailable = (health.unavailable)
                .or_else(|| self.evaluate_group(context, downstream))
                .or_else(|| reasons.nth(downstream.fault_count()));
            let delivered =
                select_vouched(downstream.fault_count(), views.clone().map(|v| v.delivered_batch));
            health.delivered_batch = delivered.max(self.own.cascade.delivered_batch);
            let undecided_counts = views.clone().map(|view| view.undecided_batch_count);
            health.undecided_batch_count = health
                .undecided_batch_count
                .max(select_vouched(downstream.fault_count(), undecided_counts));
            let capacities = views.clone().map(|view| view.capacity.map(Reverse));
            let capacity = select_vouched(downstream.fault_count(), capacities).map(|item| item.0);
            health.capacity = health.capacity.into_iter().chain(capacity).min();
            health.is_batch_requested |=
                select_vouched(downstream.fault_count(), views.map(|view| view.is_batch_requested));
        }
        health
    }
}
