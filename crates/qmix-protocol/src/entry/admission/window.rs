//! The limit on undelivered packets, for a cascade that is slower than its configured rate.
//!
//! Throughput shows the capacity only while batches queue. Otherwise it shows the offered load, and
//! a limit derived from it would refuse a ramp that the cascade can carry. So the window applies
//! only after a batch was late, and only for as long as the load fills it.

use std::collections::VecDeque;
use std::mem;
use std::time::Duration;

use crate::ids::BatchNumber;

/// A batch is late if it takes longer from decision to delivery.
const MAX_LATENCY: Duration = Duration::from_secs(24);
/// The window holds what the cascade delivers in this time, so under overload a packet takes this
/// long from admission to delivery.
const TARGET_LATENCY: Duration = Duration::from_secs(22);

/// A batch and those ahead of it, at the time of its decision.
#[derive(Clone, Copy, Debug)]
struct Queue {
    /// A value of [`Window::clock`].
    time: Duration,
    lane_packet_count: u64,
    cover_count: u64,
}

#[derive(Debug)]
struct UndeliveredBatch {
    number: BatchNumber,
    lane_packet_counts: Vec<u64>,
    queue: Queue,
}

#[derive(Debug, Default)]
pub(super) struct Window {
    batch_cover_count: u64,
    /// The time for which the cascade was able to deliver.
    clock: Duration,
    batches: VecDeque<UndeliveredBatch>,
    /// The packets of each lane in `batches`.
    lane_packet_counts: Vec<u64>,
    /// An exponential average, in packets per second with cover. Single samples make the window
    /// oscillate, because small batches catch up with large ones.
    delivery_rate: f64,
    /// The value of `clock` at the latest sample, and that sample's latency.
    sampled_at: Duration,
    latency: Duration,
    /// The latest sample was mostly cover, so fewer tips would not have lowered its latency.
    is_quiet: bool,
    /// The window applies while `clock` is below this value.
    expires_at: Duration,
}

impl Window {
    pub fn new(lane_count: usize, batch_cover_count: u64) -> Self {
        Self { batch_cover_count, lane_packet_counts: vec![0; lane_count], ..Self::default() }
    }

    pub fn count_batches(&self) -> u64 {
        self.batches.len() as u64
    }

    pub fn count_lane_packets(&self, lane: usize) -> u64 {
        self.lane_packet_counts[lane]
    }

    /// Returns an empty list unless the batch is decided and undelivered.
    pub fn get_lane_packet_counts(&self, number: BatchNumber) -> &[u64] {
        let batch = self.batches.iter().find(|batch| batch.number == number);
        batch.map_or(&[], |batch| &batch.lane_packet_counts)
    }

    pub fn handle_decision(&mut self, number: BatchNumber, lane_packet_counts: Vec<u64>) {
        (self.lane_packet_counts.iter_mut().zip(&lane_packet_counts))
            .for_each(|(total, count)| *total += count);
        let queue = Queue {
            time: self.clock,
            lane_packet_count: self.lane_packet_counts.iter().sum(),
            cover_count: (self.count_batches() + 1) * self.batch_cover_count,
        };
        self.batches.push_back(UndeliveredBatch { number, lane_packet_counts, queue });
    }

    pub fn advance_clock(&mut self, elapsed: Duration, delivered_batch: BatchNumber) {
        self.clock += elapsed;
        while let Some(batch) = self.batches.pop_front_if(|batch| batch.number <= delivered_batch) {
            (self.lane_packet_counts.iter_mut().zip(&batch.lane_packet_counts))
                .for_each(|(total, count)| *total -= count);
            self.add_sample(batch.queue);
        }
        if let Some(batch) = self.batches.front()
            && self.clock - batch.queue.time > MAX_LATENCY
        {
            self.add_sample(batch.queue);
        }
    }

    /// Records that the cascade has needed at least until now to deliver `queue`.
    fn add_sample(&mut self, queue: Queue) {
        let (latency, packet_count) =
            (self.clock - queue.time, queue.lane_packet_count + queue.cover_count);
        if latency.is_zero() {
            return;
        }
        let elapsed = self.clock - mem::replace(&mut self.sampled_at, self.clock);
        // A member that catches up sees tiny latencies, which must not outweigh the real ones.
        let weight = 1.0 - (-elapsed.min(latency).div_duration_f64(MAX_LATENCY / 2)).exp();
        self.delivery_rate +=
            weight * (packet_count as f64 / latency.as_secs_f64() - self.delivery_rate);
        self.latency = latency;
        self.is_quiet = queue.cover_count > 2 * queue.lane_packet_count;
        if latency > MAX_LATENCY {
            self.expires_at = self.clock + MAX_LATENCY;
        }
    }

    pub fn is_in_force(&self) -> bool {
        self.clock < self.expires_at
    }

    /// Records that the load fills the window, which then stays in force.
    pub fn renew(&mut self) {
        if self.is_in_force() {
            self.expires_at = self.clock + MAX_LATENCY;
        }
    }

    /// Returns the limit on the undelivered packets of all lanes.
    pub fn get_limit(&self) -> Option<u64> {
        let size = (self.delivery_rate * TARGET_LATENCY.as_secs_f64()) as u64;
        let limit = match self.is_quiet {
            true if self.latency > TARGET_LATENCY => 0,
            // With the next batch's cover counted, a window of one batch could never grow to two.
            true => size.saturating_sub(self.count_batches() * self.batch_cover_count),
            false => size.saturating_sub((self.count_batches() + 1) * self.batch_cover_count),
        };
        self.is_in_force().then_some(limit)
    }

    /// Returns the packets per second, cover included, that fill the window evenly. A burst after each
    /// delivery would make a large batch, which is slow in every group. Latency grows with the rate,
    /// so only the square root of the spare factor is used.
    pub fn get_pacing_rate(&self) -> Option<f64> {
        let growth_factor = MAX_LATENCY.div_duration_f64(self.latency).sqrt().max(1.0);
        self.is_in_force().then_some(self.delivery_rate * growth_factor)
    }
}
