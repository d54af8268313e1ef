//! Derives from the heartbeats what the entry's admission needs to know of each group. Every value lies
//! between those of honest members.

use std::time::Duration;

use super::link_delays::select_delay;
use super::{GroupHealth, Health, OwnState, Resource};
use crate::committee::select_honest_lower_bound;
use crate::context::Context;
use crate::directory::capacity::MAX_LINK_DELAY;
use crate::ids::MemberSet;

/// Combines what the members of the next group state about one group.
fn combine_views<'a>(
    views: impl Iterator<Item = &'a GroupHealth> + Clone,
    fault_count: usize,
) -> GroupHealth {
    let select_confirmed = |index: usize| {
        let is_confirmed = |&member: &_| {
            let reporters = views.clone().filter(|view| view.slow_members[index].contains(member));
            reporters.count() > fault_count
        };
        MemberSet::all(3 * fault_count + 1).iter().filter(is_confirmed).collect()
    };
    let batches = views.clone().map(|view| view.certified_batch);
    let delays_ms = views.clone().filter_map(|view| view.link_delay_ms);
    GroupHealth {
        certified_batch: select_honest_lower_bound(fault_count, batches),
        link_delay_ms: select_delay(fault_count, delays_ms),
        packet_nanoseconds: select_honest_lower_bound(
            fault_count,
            views.clone().map(|view| view.packet_nanoseconds),
        ),
        write_ms: select_honest_lower_bound(fault_count, views.clone().map(|view| view.write_ms)),
        slow_members: std::array::from_fn(select_confirmed),
    }
}

impl Health {
    /// Returns the state of this group and of all later ones.
    pub(super) fn evaluate_groups(&self, context: &Context) -> Vec<GroupHealth> {
        let (own_group, own_state) = (context.own_group(), &self.own.state);
        let select_slow = |resource: Resource| {
            let mut members =
                self.select_members(own_group, |state| state.slow_resource == Some(resource));
            if own_state.slow_resource == Some(resource) {
                members.insert(context.own_index());
            }
            members
        };
        let heartbeats = self.iter_heartbeats(context, own_group);
        let delays_ms = heartbeats.filter_map(|heartbeat| heartbeat.state.link_delay_ms);
        let mut groups = vec![GroupHealth {
            certified_batch: own_state.certified_batch,
            link_delay_ms: select_delay(context.committee().fault_count(), delays_ms),
            packet_nanoseconds: self.find_quorum_time(context, |state| state.packet_nanoseconds),
            write_ms: self.find_quorum_time(context, |state| state.write_ms),
            slow_members: Resource::ALL.map(select_slow),
        }];
        if let Some(downstream) = context.downstream() {
            let heartbeats = self.iter_heartbeats(context, downstream.group);
            for index in 0..context.config.committees.len() - downstream.group.index() {
                let views = heartbeats.clone().filter_map(|item| item.cascade.groups.get(index));
                groups.push(combine_views(views, downstream.fault_count()));
            }
        }
        // Cheaters could otherwise withdraw a batch and announce it again.
        for (group, previous) in groups.iter_mut().zip(&self.own.cascade.groups) {
            group.certified_batch = group.certified_batch.max(previous.certified_batch);
        }
        groups
    }

    /// Returns the time of the slowest member in the fastest quorum of the reachable ones. Cheaters can leave
    /// that quorum, but cannot make it slower than the honest members.
    fn find_quorum_time(&self, context: &Context, get_time: fn(&OwnState) -> u32) -> u32 {
        let heartbeats = self.iter_heartbeats(context, context.own_group());
        let mut times = Vec::from_iter(heartbeats.map(|heartbeat| get_time(&heartbeat.state)));
        times.sort_unstable();
        times.get(context.committee().quorum_size() - 1).copied().unwrap_or(0)
    }

    /// Returns the mean one-way delay within this group and the later ones. An unknown one counts as the
    /// highest of a working link.
    pub fn compute_link_delay(&self) -> Duration {
        let groups = &self.own.cascade.groups;
        let get_delay = |group: &GroupHealth| {
            (group.link_delay_ms)
                .map_or(MAX_LINK_DELAY, |ms| Duration::from_millis(ms.into()).min(MAX_LINK_DELAY))
        };
        let total_delay: Duration = groups.iter().map(get_delay).sum();
        total_delay.checked_div(groups.len() as u32).unwrap_or(MAX_LINK_DELAY)
    }

    /// See [`crate::entry::View::lane_rate_bounds`].
    pub fn find_lane_rate_bounds(&self, context: &Context) -> Option<(f64, f64)> {
        let heartbeats = self.iter_heartbeats(context, context.own_group());
        let mut rates =
            Vec::from_iter(heartbeats.filter_map(|item| item.state.lane_rate_millihertz));
        rates.sort_unstable();
        let fault_count = context.committee().fault_count();
        (rates.len() > 2 * fault_count).then(|| {
            [fault_count, rates.len() - 1 - fault_count]
                .map(|index| rates[index] as f64 / 1e3)
                .into()
        })
    }
}
