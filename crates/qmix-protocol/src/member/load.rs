//! The load from which a driver derives its peers' shares. See `journal/flooding-peers.md`.

use std::time::Duration;

use super::running::RunningMember;
use crate::context::Context;
use crate::driver::Action;
use crate::ids::Time;

const UPDATE_INTERVAL: Duration = Duration::from_secs(1);
/// More open batches are a backlog, which the peers send as fast as the link allows.
const MAX_OPEN_BATCH_COUNT: usize = 3;

#[derive(Debug, Default)]
pub struct LoadEstimate {
    /// The value of the last [`Action::SetLoad`].
    load: Option<f64>,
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
        // Without a member, the group may need a former flooder, which has no burst left.
        let is_member_missing =
            self.health.select_members(context.own_group(), |_| true) != context.other_members();
        let is_behind = is_member_missing
            || open_sizes().count() > MAX_OPEN_BATCH_COUNT
            || self.transfers.is_retirement_overdue(context.now)
            || !self.list_missing_data(context).is_empty();
        let interval = context.config.parameters.get_min_batch_interval();
        // A batch of large packets arrives at once, and must not take the whole interval.
        let has_steady_load = !is_behind && !context.committee().packet_size.is_large();
        let load =
            has_steady_load.then(|| self.load.batch_byte_count as f64 / interval.as_secs_f64());
        self.load.next_update = context.now + UPDATE_INTERVAL;
        if std::mem::replace(&mut self.load.load, load) != load {
            context.actions.push(Action::SetLoad(load));
        }
    }
}
