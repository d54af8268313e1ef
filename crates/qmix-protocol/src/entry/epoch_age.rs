//! How long a member that keeps restarting has run in the open epoch.
//!
//! Only running time counts, so the sum never exceeds the epoch's age, whatever the clock says. A
//! member records it only for the epoch in which it has restarted.

use std::time::Duration;

use super::record::{Key, Record};
use crate::context::Context;
use crate::ids::{Epoch, Time};

const WRITE_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(super) struct EpochAge {
    pub is_restarted: bool,
    /// The epoch and the running time in the member's record.
    pub stored: Option<(Epoch, Duration)>,
    /// The epoch of the first poll, and the time up to which `stored` counts in it.
    counted_until: Option<(Epoch, Time)>,
}

impl EpochAge {
    /// Returns a lower bound on the age of `epoch`.
    pub fn get_min_age(&self, epoch: Epoch) -> Duration {
        let stored = self.stored.filter(|&(stored_epoch, _)| stored_epoch == epoch);
        stored.map_or(Duration::ZERO, |(_, age)| age)
    }

    /// A member is polled every second, so this needs no timer.
    pub fn poll(&mut self, context: &mut Context, epoch: Epoch) {
        let (first_epoch, counted_until) = *self.counted_until.get_or_insert((epoch, context.now));
        let epoch_duration = Duration::from_secs(context.config.parameters.epoch_seconds.into());
        let age = self.get_min_age(epoch);
        if self.is_restarted
            && epoch == first_epoch
            && age < epoch_duration
            && context.now >= counted_until + WRITE_INTERVAL
        {
            let age = age + WRITE_INTERVAL;
            (self.stored, self.counted_until) = (Some((epoch, age)), Some((epoch, context.now)));
            Key::EpochAge.put(context, &Record::EpochAge { epoch, seconds: age.as_secs() });
        }
    }
}
