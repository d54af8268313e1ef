//! Which closed epochs a member must still answer for.
//!
//! Epochs can end early, so their number does not measure time. An epoch expires once it is both
//! `retained_epoch_count` epochs and that many epoch durations old. Only the time for which a member
//! runs counts, so a wrong clock deletes nothing.

use std::time::Duration;

use super::record::{Key, Record};
use crate::context::Context;
use crate::directory::Parameters;
use crate::ids::{Epoch, Time};

/// The retention time is measured in at most this many intervals, and exceeded by up to one.
const MAX_INTERVAL_COUNT: u32 = 128;

fn count_intervals(parameters: &Parameters) -> u32 {
    parameters.retained_epoch_count.clamp(1, MAX_INTERVAL_COUNT)
}

fn compute_interval(parameters: &Parameters) -> Duration {
    let seconds = u64::from(parameters.retained_epoch_count) * u64::from(parameters.epoch_seconds);
    Duration::from_secs(seconds.div_ceil(count_intervals(parameters).into()))
}

#[derive(Debug)]
pub(super) struct Retention {
    /// The open epoch at the end of each interval. The first sample is older than the retention time.
    samples: Vec<Epoch>,
    is_stored: bool,
    next_sample_time: Time,
}

impl Retention {
    /// Assumes that the epochs before `open_epoch` had their full duration, as releases before 0.4
    /// did. On an empty disk `open_epoch` is 0, so nothing expires.
    pub fn new(context: &Context, open_epoch: Epoch) -> Self {
        let parameters = &context.config.parameters;
        let interval_count = u64::from(count_intervals(parameters));
        let estimate_sample = |age: u64| {
            let epoch_count = age * u64::from(parameters.retained_epoch_count);
            Epoch(open_epoch.0.saturating_sub(epoch_count.div_ceil(interval_count)))
        };
        Self {
            samples: (0..=interval_count).rev().map(estimate_sample).collect(),
            is_stored: false,
            next_sample_time: context.now + compute_interval(parameters),
        }
    }

    pub fn restore_samples(&mut self, samples: Vec<Epoch>) {
        if samples.len() == self.samples.len() {
            (self.samples, self.is_stored) = (samples, true);
        }
    }

    /// Returns the first epoch that has not expired. `peer_epoch` is that of an honest peer, from
    /// which a member learns what expired while it was down or before it lost its disk.
    pub fn poll(&mut self, context: &mut Context, open_epoch: Epoch, peer_epoch: Epoch) -> Epoch {
        let parameters = &context.config.parameters;
        let max_epoch = Epoch(open_epoch.0.saturating_sub(parameters.retained_epoch_count.into()));
        // A member is polled every second, so this needs no timer.
        if context.now >= self.next_sample_time {
            self.next_sample_time = context.now + compute_interval(parameters);
            self.is_stored &= self.samples[0] == open_epoch;
            self.samples.remove(0);
            self.samples.push(open_epoch);
        }
        for sample in self.samples.iter_mut().take_while(|sample| **sample < peer_epoch) {
            (*sample, self.is_stored) = (peer_epoch, false);
        }
        if !std::mem::replace(&mut self.is_stored, true) {
            Key::Retention.put(context, &Record::Retention(self.samples.clone()));
        }
        self.samples[0].min(max_epoch)
    }
}
