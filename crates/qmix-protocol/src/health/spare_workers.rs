//! Decides when every layer gets one more worker than it needs.
//!
//! Each worker that stalls costs a timeout, so f of them in every group could hold one batch past
//! its deadline. With a spare worker, one of them alone stalls nothing, and all time out together.

use std::time::Duration;

use crate::ids::Time;

/// The batches that a fault has delayed leave the cascade within this time.
const HOLD_TIME: Duration = Duration::from_secs(20);
/// The other members' requests arrive within this time of a fault.
const REQUEST_DELAY: Duration = Duration::from_secs(1);
/// Faulty members may be able to add and withdraw the last requests that make f+1.
const MIN_USE_TIME: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub struct SpareWorkers {
    needed_until: Time,
    presumed_until: Time,
    agreed_until: Time,
    unaffordable_until: Time,
}

impl SpareWorkers {
    /// Records that a further member of the group counts as faulty.
    pub fn handle_fault(&mut self, now: Time) {
        self.needed_until = now + HOLD_TIME;
        self.presumed_until = now + REQUEST_DELAY;
    }

    /// Records that f+1 members of the group ask for spare workers.
    pub fn handle_group_request(&mut self, now: Time) {
        self.agreed_until = now + MIN_USE_TIME;
    }

    pub fn handle_high_load(&mut self, now: Time) {
        self.unaffordable_until = now + HOLD_TIME;
    }

    /// Returns whether this member asks its group for spare workers.
    pub fn is_requested(&self, now: Time, is_requested_upstream: bool) -> bool {
        (is_requested_upstream || now < self.needed_until) && now >= self.unaffordable_until
    }

    /// After a fault the member acts ahead of the others' requests, so that the plan changes once.
    pub fn is_in_use(&self, now: Time) -> bool {
        now < self.agreed_until || now < self.presumed_until && now >= self.unaffordable_until
    }
}
