//! The load from which a driver derives its peers' shares. See `journal/flooding-peers.md`.

use std::time::Duration;

use super::running::RunningMember;
use crate::context::Context;
use crate::driver::Action;
use crate::ids::{GroupIndex, MemberSet, Peer, Time};
use crate::link_share::Load;

const UPDATE_INTERVAL: Duration = Duration::from_secs(1);
/// More open batches are a backlog, which the peers send as fast as the link allows.
const MAX_OPEN_BATCH_COUNT: usize = 3;

#[derive(Debug, Default)]
pub struct LoadEstimate {
    /// The value of the last [`Action::SetLoad`].
    load: Load,
    /// The size of the largest open batch, the last time that there was one.
    batch_byte_count: usize,
    next_update: Time,
}

impl RunningMember {
    /// Only decided batches count, so a faulty peer cannot lower the load.
    pub fn poll_load(&mut self, context: &mut Context) {
        let open_sizes = || self.mixer.iter_input_sizes().filter(|&byte_count| byte_count > 0);
        self.load.batch_byte_count = open_sizes().max().unwrap_or(self.load.batch_byte_count);
        if context.now < self.load.next_update {
            return;
        }
        let is_behind = open_sizes().count() > MAX_OPEN_BATCH_COUNT
            || self.transfers.is_retirement_overdue(context.now)
            || !self.list_missing_data(context).is_empty();
        let interval = context.config.parameters.get_min_batch_interval();
        // A batch of large packets arrives at once, and must not take the whole interval.
        let has_steady_load = !is_behind && !context.committee().packet_size.is_large();
        let byte_rate =
            has_steady_load.then(|| self.load.batch_byte_count as f64 / interval.as_secs_f64());
        let exempt_peers = context.list_linked_groups().into_iter().flat_map(|group| {
            self.list_needed_members(context, group)
                .iter()
                .map(move |member| Peer { group, member })
        });
        let load = Load { byte_rate, exempt_peers: exempt_peers.collect() };
        self.load.next_update = context.now + UPDATE_INTERVAL;
        if self.load.load != load {
            self.load.load = load.clone();
            context.actions.push(Action::SetLoad(load));
        }
    }

    /// Once f members of `group` send no heartbeats, returns the others. Each of those is honest and
    /// needed, but may be a former flooder that has no burst left. With fewer, a cheater could omit its
    /// heartbeats to raise another one's share.
    fn list_needed_members(&self, context: &Context, group: GroupIndex) -> MemberSet {
        let members = self.health.select_members(group, |_| true);
        let present_count = members.len() + usize::from(group == context.own_group());
        let quorum_size = context.config.committees[group.index()].quorum_size();
        if present_count <= quorum_size { members } else { MemberSet::EMPTY }
    }
}
