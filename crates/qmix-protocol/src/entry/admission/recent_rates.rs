//! The highest value that a rate limit has had within the last seconds.

use std::collections::VecDeque;
use std::time::Duration;

use crate::ids::Time;

#[derive(Debug, Default)]
pub(super) struct RecentRates {
    /// Each rate that no later one has reached, with the last time at which it applied.
    peaks: VecDeque<(Time, f64)>,
}

impl RecentRates {
    /// Returns the highest of the rates that were passed within `duration`, which must be constant.
    pub fn update_maximum(&mut self, now: Time, rate: f64, duration: Duration) -> f64 {
        while self.peaks.pop_back_if(|peak| peak.1 <= rate).is_some() {}
        while self.peaks.pop_front_if(|peak| now.since(peak.0) > duration).is_some() {}
        self.peaks.push_back((now, rate));
        self.peaks[0].1
    }
}
