//! Decides when a download has to wait for space in the spool, or stop.
//!
//! The spool's real size depends on the inbox's pace, and so on the mailbox's share of the entries.
//! This model's size depends only on the downloaded bytes and on time, which the relays know.

use std::time::Duration;

use tokio::time::Instant;

/// The assumed rate of draining. `journal/newsroom-spool.md` compares it with the real one.
const DRAIN_BYTES_PER_SECOND: f64 = (8 << 20) as f64;
/// The rate of all of a follower's rescans in the background. The rest is left for new batches.
pub(super) const RESCAN_BYTES_PER_SECOND: f64 = DRAIN_BYTES_PER_SECOND / 2.0;
/// Exceeds the size of one segment.
const MIN_CAPACITY_BYTES: u64 = 16 << 20;
/// A tip can take twice the size of its entry in the inbox. The other half is slack.
const AVAILABLE_BYTES_PER_CAPACITY_BYTE: u64 = 4;

/// Relays can measure the capacity. It is a power of two, because otherwise the difference between
/// two runs would be the size of the tips that the first one stored.
pub(super) fn compute_capacity(available_bytes: u64) -> u64 {
    1 << (available_bytes / AVAILABLE_BYTES_PER_CAPACITY_BYTE).max(MIN_CAPACITY_BYTES).ilog2()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum DrainState {
    Running,
    Paused,
    /// Nothing drains the spool while the follower is connected.
    Disabled,
}

pub(super) struct SpoolModel {
    capacity_bytes: u64,
    used_bytes: u64,
    update_time: Instant,
}

impl SpoolModel {
    pub fn new(capacity_bytes: u64, now: Instant) -> Self {
        Self { capacity_bytes, used_bytes: 0, update_time: now }
    }

    /// Returns the time for which draining must run before `byte_count` more bytes fit, or `None` if
    /// they never do. `state` applies to the time since the previous call.
    pub fn reserve_bytes(
        &mut self,
        byte_count: u64,
        state: DrainState,
        now: Instant,
    ) -> Option<Duration> {
        let elapsed = now - std::mem::replace(&mut self.update_time, now);
        if state == DrainState::Running {
            let drained_bytes = (elapsed.as_secs_f64() * DRAIN_BYTES_PER_SECOND) as u64;
            self.used_bytes = self.used_bytes.saturating_sub(drained_bytes);
        }
        self.used_bytes += byte_count;
        let excess_bytes = self.used_bytes.saturating_sub(self.capacity_bytes);
        (excess_bytes == 0 || state != DrainState::Disabled)
            .then(|| Duration::from_secs_f64(excess_bytes as f64 / DRAIN_BYTES_PER_SECOND))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn capacity_changes_only_when_the_available_space_halves() {
        let available_mebibytes = [0, 127, 128, 512, 1023, 1024];
        let capacities = available_mebibytes.map(|count| compute_capacity(count << 20) >> 20);
        assert_eq!(capacities, [16, 16, 32, 128, 128, 256]);
    }

    #[test]
    fn only_time_in_which_draining_runs_frees_space() {
        for (state, expected_seconds) in [
            (DrainState::Running, Some(1)),
            (DrainState::Paused, Some(2)),
            (DrainState::Disabled, None),
        ] {
            let start_time = Instant::now();
            let mut model = SpoolModel::new(16 << 20, start_time);
            assert_eq!(model.reserve_bytes(16 << 20, state, start_time), Some(Duration::ZERO));
            let delay = model.reserve_bytes(16 << 20, state, start_time + Duration::from_secs(1));
            assert_eq!(delay, expected_seconds.map(Duration::from_secs), "{state:?}");
        }
    }
}
