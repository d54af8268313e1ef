//! Heartbeats, and what a member concludes from them: when the cascade refuses packets, and what the
//! status shows. Neither safety nor the path of a batch depends on this module.

mod cascade;
mod groups;
mod link_delays;
mod resources;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

pub use crate::message::heartbeat::{
    CascadeHealth, GroupHealth, Heartbeat, OwnState, Probe, Resource,
};
pub use link_delays::LinkDelays;
pub use resources::{MAX_PEELING_UTILIZATION, ResourceMonitor, compute_min_capacity};

use crate::committee::{Committee, select_honest_lower_bound};
use crate::context::Context;
use crate::ids::{Epoch, GroupIndex, MemberIndex, MemberSet, Peer, Time};

/// Heartbeats are most of an idle relay's cost, so one that is unchanged follows after two intervals.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(400);
/// A changed flag is sent early, but no sooner after the last heartbeat, since a peer can toggle some.
const MIN_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
/// A longer time between two polls means that the member was paused or suspended.
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// A peer that is silent for this long no longer counts toward its group's quorum.
const UNREACHABLE_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Debug, Default)]
pub struct Health {
    /// The heartbeats of the last [`UNREACHABLE_TIMEOUT`], with their arrival times.
    peers: BTreeMap<Peer, (Time, Heartbeat)>,
    own: Heartbeat,
    next_heartbeat: Time,
    /// What was sent at the start of the current interval.
    sent: Option<Heartbeat>,
    /// The earliest time at which a changed flag is sent.
    next_early_heartbeat: Time,
    first_poll_time: Option<Time>,
    /// The time of the latest poll or heartbeat.
    last_active_time: Option<Time>,
    /// The time in which the member last did not run.
    last_pause: Option<Range<Time>>,
    /// A heartbeat has arrived since the last evaluation.
    is_outdated: bool,
}

impl Health {
    /// A peer that has just started would otherwise miss this member for a heartbeat interval.
    pub fn handle_connected(&self, context: &mut Context, peer: Peer) {
        if self.first_poll_time.is_some() {
            context.send(peer, self.own.clone());
        }
    }

    pub fn handle_heartbeat(&mut self, now: Time, from: Peer, heartbeat: Heartbeat) {
        self.record_activity(now);
        // What is processed just after a pause may have been buffered since its start.
        let pause =
            self.last_pause.as_ref().filter(|pause| now.since(pause.end) < HEARTBEAT_INTERVAL);
        self.peers.insert(from, (pause.map_or(now, |pause| pause.start), heartbeat));
        self.is_outdated = true;
    }

    fn record_activity(&mut self, now: Time) {
        let start = self.last_active_time.replace(now).unwrap_or(now);
        if now.since(start) > MAX_POLL_INTERVAL {
            self.last_pause = Some(start..now);
        }
    }

    /// Returns the other members of `group` that are reachable and whose state satisfies `predicate`.
    pub fn select_members(
        &self,
        group: GroupIndex,
        predicate: impl Fn(&OwnState) -> bool,
    ) -> MemberSet {
        let peers = self.peers.iter().filter(|(peer, (_, heartbeat))| {
            peer.group == group && !heartbeat.is_isolated && predicate(&heartbeat.state)
        });
        peers.map(|(peer, _)| peer.member).collect()
    }

    /// Returns a value that an honest member of this group has reached.
    pub fn find_honest_lower_bound<T: Ord + Default>(
        &self,
        context: &Context,
        get_value: fn(&OwnState) -> T,
    ) -> T {
        let heartbeats = self.iter_heartbeats(context, context.own_group());
        let values = heartbeats.map(|heartbeat| get_value(&heartbeat.state));
        select_honest_lower_bound(context.committee().fault_count(), values)
    }

    pub fn count_stopped_lanes(&self, context: &Context) -> usize {
        let heartbeats = self.iter_heartbeats(context, context.own_group());
        heartbeats.filter(|heartbeat| heartbeat.state.is_lane_stopped).count()
    }

    pub fn list_closed_lanes(&self, group: GroupIndex) -> Vec<(MemberIndex, (Epoch, MemberSet))> {
        let peers = self.peers.iter().filter(|(peer, _)| peer.group == group);
        let claims =
            peers.map(|(peer, (_, heartbeat))| (peer.member, heartbeat.state.closed_lanes));
        claims.filter(|(_, (_, lanes))| !lanes.is_empty()).collect()
    }

    pub fn cascade(&self) -> &CascadeHealth {
        &self.own.cascade
    }

    /// Returns the recent heartbeats of `group`, including this member's own.
    fn iter_heartbeats(
        &self,
        context: &Context,
        group: GroupIndex,
    ) -> impl Iterator<Item = &Heartbeat> + Clone + use<'_> {
        let peers = self.peers.iter().filter(move |(peer, _)| peer.group == group);
        let own = (group == context.own_group()).then_some(&self.own);
        peers.map(|(_, (_, heartbeat))| heartbeat).chain(own)
    }

    pub fn poll(&mut self, context: &mut Context, state: OwnState) {
        self.record_activity(context.now);
        let is_heartbeat_due = context.is_due(self.next_heartbeat)
            || state.is_disk_stalled != self.own.state.is_disk_stalled;
        self.is_outdated |= state.certified_batch != self.own.state.certified_batch;
        if !std::mem::take(&mut self.is_outdated) && !is_heartbeat_due {
            return;
        }
        self.first_poll_time.get_or_insert(context.now);
        self.peers.retain(|_, (time, _)| context.now.since(*time) < UNREACHABLE_TIMEOUT);
        let is_starting = self.is_starting(context.now);
        let get_flags = |own: &Heartbeat| {
            (own.lacks_senders, own.unheard_members, own.cascade.unavailable.is_some())
        };
        let previous_flags = get_flags(&self.own);
        self.own.is_isolated = self.peers.is_empty() && !is_starting;
        self.own.lacks_senders = !self.has_enough_senders(context) && !is_starting;
        if !is_starting {
            let heard_members = self.select_members(context.own_group(), |_| true);
            self.own.unheard_members = context.other_members().difference(heard_members);
        }
        self.own.state = state;
        let cascade = self.evaluate_cascade(context);
        // The entry times each group by these messages.
        let has_advanced = cascade.delivered_batch > self.own.cascade.delivered_batch
            || (cascade.groups.iter().zip(&self.own.cascade.groups))
                .any(|(new, old)| new.certified_batch > old.certified_batch);
        self.own.cascade = cascade;
        if previous_flags != get_flags(&self.own) {
            self.next_heartbeat = self.next_heartbeat.min(self.next_early_heartbeat);
        }
        if context.is_due(self.next_heartbeat) || is_heartbeat_due || has_advanced {
            self.next_heartbeat = context.now + HEARTBEAT_INTERVAL;
            context.is_due(self.next_heartbeat);
            if self.sent.take_if(|sent| *sent == self.own).is_some() {
                return;
            }
            self.sent = Some(self.own.clone());
            self.next_early_heartbeat = context.now + MIN_HEARTBEAT_INTERVAL;
            for group in context.list_linked_groups() {
                context.send_to_group(group, self.own.clone());
            }
        }
    }

    /// A member needs the votes of a quorum of its group, and the fragments of f+1 holders of the
    /// previous one's last layer. Its own heartbeats use other connections, and do not show that these
    /// arrive.
    fn has_enough_senders(&self, context: &Context) -> bool {
        let voters = self.select_members(context.own_group(), |state| !state.is_disk_stalled);
        let has_enough_holders = |upstream: &Committee| {
            let holders = self.peers.iter().filter(|(peer, (_, heartbeat))| {
                peer.group == upstream.group
                    && upstream.get_last_holders().contains(peer.member)
                    && !heartbeat.lacks_senders
                    && !heartbeat.state.is_disk_stalled
            });
            holders.count() > upstream.fault_count()
        };
        voters.len() + 1 >= context.committee().quorum_size()
            && context.upstream().is_none_or(|upstream| has_enough_holders(upstream))
    }

    fn is_starting(&self, now: Time) -> bool {
        now.since(self.first_poll_time.unwrap_or(now)) < UNREACHABLE_TIMEOUT / 2
    }
}
