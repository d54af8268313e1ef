//! What a source remembers of its earlier health checks of one cascade.

use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use qmix_protocol::Time;

use crate::lock_value;

/// A draining cascade that makes no offer is skipped for up to 2^10 - 1 seconds.
const MAX_SKIP_EXPONENT: u32 = 10;

#[derive(Default)]
pub(crate) struct CascadeHistory(Mutex<State>);

#[derive(Default)]
struct State {
    /// The number of consecutive checks of the draining cascade without an offer.
    missed_offer_count: u32,
    skip_end_time: Option<Time>,
}

impl CascadeHistory {
    /// A missing offer may be a slow answer, so only repeated ones cause a long skip.
    pub fn record_draining_check(&self, now: Time, has_offer: bool) {
        let state = &mut *self.lock_state();
        let exponent = if has_offer { 0 } else { state.missed_offer_count.min(MAX_SKIP_EXPONENT) };
        state.skip_end_time = Some(now + Duration::from_secs((1 << exponent) - 1));
        state.missed_offer_count = if has_offer { 0 } else { exponent + 1 };
    }

    pub fn is_skipped(&self, now: Time) -> bool {
        self.lock_state().skip_end_time > Some(now)
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        lock_value(&self.0)
    }
}
