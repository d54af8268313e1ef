//! An exponential moving average over intervals of any length.

use std::time::Duration;

#[derive(Clone, Copy, Debug, Default)]
pub struct MovingAverage {
    pub value: f64,
}

impl MovingAverage {
    /// Records that the quantity was `sample` for `duration`.
    pub fn add_sample(&mut self, sample: f64, duration: Duration, time_constant: Duration) {
        let decay = (-duration.div_duration_f64(time_constant)).exp();
        self.value = sample + (self.value - sample) * decay;
    }
}
