//! Bounds the number of sources that wait with stamps. See `journal/floods.md`.
//!
//! Such a source posts every few seconds until it has a receipt. When honest sources overload a
//! cascade, their number grows until their posts take the processor and the link from mixing. So the
//! gateway then refuses further sources before they post. Only stamps with a source's full work count
//! toward that, so it costs a flood as much as outbidding the sources does.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use qmix_client::stamp::DEFAULT_HASH_COUNT;

/// Two thirds of a source's stamps reach this level.
const MIN_COUNTED_LEVEL: u8 = DEFAULT_HASH_COUNT.ilog2() as u8;
/// The limit on refused stamps of that level, as a multiple of the lane's rate.
const MAX_REFUSAL_RATIO: f64 = 2.5;
/// Refusals may be this far ahead of their limit. Those that are twice as far ahead are not counted.
const BURST_DURATION: Duration = Duration::from_secs(1);

/// A leaky bucket of refused stamps. It holds the time at which the bucket is empty.
#[derive(Clone)]
pub struct StampLoad(Arc<Mutex<Instant>>);

impl StampLoad {
    pub fn new(now: Instant) -> Self {
        Self(Arc::new(Mutex::new(now)))
    }

    /// `lane_rate` is in packets per second.
    pub fn record_refusal(&self, now: Instant, stamp_level: u8, lane_rate: u32) {
        if stamp_level >= MIN_COUNTED_LEVEL {
            let cost = Duration::from_secs_f64(MAX_REFUSAL_RATIO.recip()) / lane_rate.max(1);
            let mut empty_at = self.0.lock();
            *empty_at = (now.max(*empty_at) + cost).min(now + 2 * BURST_DURATION);
        }
    }

    pub fn is_excessive(&self, now: Instant) -> bool {
        *self.0.lock() > now + BURST_DURATION
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Refuses stamps for 20 s in a lane of 100 packets/s. Returns the time of the last refusal too.
    fn record_refusals(refusal_rate: u32, stamp_level: u8) -> (StampLoad, Instant) {
        let mut now = Instant::now();
        let load = StampLoad::new(now);
        for _ in 0..20 * refusal_rate {
            now += Duration::from_secs(1) / refusal_rate;
            load.record_refusal(now, stamp_level, 100);
        }
        (load, now)
    }

    #[test]
    fn only_many_stamps_with_full_work_are_excessive_and_only_while_they_last() {
        for (refusal_rate, stamp_level, is_expected) in
            [(240, 12, false), (10_000, 11, false), (280, 12, true), (10_000, 20, true)]
        {
            let (load, now) = record_refusals(refusal_rate, stamp_level);
            assert_eq!(
                load.is_excessive(now),
                is_expected,
                "{refusal_rate}/s, level {stamp_level}"
            );
            assert!(!load.is_excessive(now + BURST_DURATION));
        }
    }
}
