//! What a source remembers of its earlier health checks of one cascade.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use qmix_protocol::{Epoch, MemberIndex, Time};

use crate::{Now, lock_value};

/// The time for which an offer counts as a vote. A page at the default interval asks f+1 distinct
/// members in this time anyway.
const MAX_VOTE_AGE: Duration = Duration::from_secs(8);
/// A draining cascade that makes no offer is skipped for up to 2^10 - 1 seconds.
const MAX_SKIP_EXPONENT: u32 = 10;

#[derive(Default)]
pub(crate) struct CascadeHistory(Mutex<State>);

#[derive(Default)]
struct State {
    /// In Unix time, since the monotonic one stops while the computer sleeps.
    votes: BTreeMap<MemberIndex, (Epoch, Duration)>,
    /// The number of consecutive checks of the draining cascade without an offer.
    missed_offer_count: u32,
    skip_end_time: Option<Time>,
}

impl CascadeHistory {
    /// Records that `member` accepted packets after the Unix time `request_time`, and knew no newer directory.
    pub fn record_vote(&self, member: MemberIndex, epoch: Epoch, request_time: Duration) {
        self.lock_state().votes.insert(member, (epoch, request_time));
    }

    pub fn clear_votes(&self) {
        self.lock_state().votes.clear();
    }

    /// A vote for a later epoch shows that `offered_epoch` has closed, and does not count.
    pub fn count_recent_votes(&self, now: Now, offered_epoch: Epoch) -> usize {
        let is_recent = |(epoch, time): &&(Epoch, Duration)| {
            *epoch <= offered_epoch
                && now.unix_time.checked_sub(*time).is_some_and(|age| age < MAX_VOTE_AGE)
        };
        self.lock_state().votes.values().filter(is_recent).count()
    }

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
