//! Tells a slow link from a stalled member, by the bytes that arrive.

use std::time::Duration;

use qmix_protocol::MemberSet;
use tokio::time::{Instant, timeout};

use super::ExitGroup;

/// Exceeds what certificate polls and retries receive from one member. It is about a quarter of the
/// slowest link that carries a bucket's daily download.
const MIN_BYTES_PER_SECOND: f64 = 256.0;
/// A member that sends useless bytes prolongs a wait by at most this.
const MAX_EXTENSION: Duration = Duration::from_secs(3600);

/// The received bytes of each member at one time.
pub(super) struct ByteCounts {
    time: Instant,
    counts: Vec<u64>,
}

impl ByteCounts {
    pub fn new(group: &ExitGroup) -> Self {
        Self { time: Instant::now(), counts: group.list_received_bytes() }
    }

    /// Returns whether one of `members` has been sending pages since the last call.
    pub fn take_progress(&mut self, group: &ExitGroup, members: MemberSet) -> bool {
        !self.take_sending_members(group, members).is_empty()
    }

    /// Returns those of `members` that have been sending pages or shards since the last call.
    pub fn take_sending_members(&mut self, group: &ExitGroup, members: MemberSet) -> MemberSet {
        let earlier = std::mem::replace(self, Self::new(group));
        let min_bytes = (self.time - earlier.time).as_secs_f64() * MIN_BYTES_PER_SECOND;
        let count_bytes = |index: usize| (self.counts[index] - earlier.counts[index]) as f64;
        members.iter().filter(|member| count_bytes(member.index()) > min_bytes).collect()
    }
}

impl ExitGroup {
    /// Runs `future` until it completes, or none of `members` has sent pages for `idle_timeout`.
    pub async fn run_while_receiving<T>(
        &self,
        members: MemberSet,
        idle_timeout: Duration,
        future: impl Future<Output = T>,
    ) -> Option<T> {
        let (mut future, mut counts) = (std::pin::pin!(future), ByteCounts::new(self));
        let start_time = Instant::now();
        loop {
            if let Ok(output) = timeout(idle_timeout, &mut future).await {
                return Some(output);
            }
            if !counts.take_progress(self, members) || start_time.elapsed() > MAX_EXTENSION {
                return None;
            }
        }
    }
}
