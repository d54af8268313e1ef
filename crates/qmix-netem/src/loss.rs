//! Random loss of datagrams, in bursts of a fixed length.

use std::num::NonZeroU32;

use parking_lot::Mutex;
use rand::Rng;

pub struct RandomLoss {
    /// The probability that a burst starts, at a datagram outside of one.
    start_probability: f64,
    burst_count: NonZeroU32,
    /// The datagrams that the current burst has yet to drop.
    remaining_count: Mutex<u32>,
}

impl RandomLoss {
    /// Drops `loss_fraction` of all datagrams, whatever `burst_count` is.
    pub fn new(loss_fraction: f64, burst_count: NonZeroU32) -> Self {
        let divisor = f64::from(burst_count.get()) * (1.0 - loss_fraction) + loss_fraction;
        Self { start_probability: loss_fraction / divisor, burst_count, remaining_count: 0.into() }
    }

    /// Returns whether the next datagram is lost.
    pub fn draw_loss(&self, rng: &mut impl Rng) -> bool {
        let mut remaining_count = self.remaining_count.lock();
        if *remaining_count == 0 && rng.random::<f64>() < self.start_probability {
            *remaining_count = self.burst_count.get();
        }
        let is_lost = *remaining_count > 0;
        *remaining_count -= u32::from(is_lost);
        is_lost
    }
}
