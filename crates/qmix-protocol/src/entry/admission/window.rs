//! The limit on undelivered packets, for a cascade that is slower than its configured rate.
//!
//! Throughput shows the capacity only while batches queue. Otherwise it shows the offered load, and
//! a limit derived from it would refuse a ramp that the cascade can carry. So the window applies
//! only after a batch was late, and only for as long as the load fills it.

use std::collections::VecDeque;
use std::time::Duration;

use crate::ids::BatchNumber;

/// A batch is late if it takes longer from decision to delivery. The window holds what the cascade
/// delivers in this time, so under overload a packet takes this long from admission to delivery.
const TARGET_LATENCY: Duration = Duration::from_secs(24);

#[derive(Debug)]
struct UndeliveredBatch {
    number: BatchNumber,
    /// The value of [`Window::clock`] at the decision.
    decided_at: Duration,
    lane_packet_counts: Vec<u64>,
    /// The packets of this batch and of those ahead of it at the decision, cover included.
    queued_packet_count: u64,
}

#[derive(Debug)]
pub(super) struct Window {
    batch_cover_count: u64,
    /// The time for which the cascade was able to deliver.
    clock: Duration,
    batches: VecDeque<UndeliveredBatch>,
    /// The packets of each lane in `batches`.
    lane_packet_counts: Vec<u64>,
    /// The packets that the cascade delivers in [`TARGET_LATENCY`], cover included.
    size: u64,
    /// The window applies while `clock` is below this value.
    expires_at: Duration,
}

impl Window {
    pub fn new(lane_count: usize, batch_cover_count: u64) -> Self {
        let (clock, batches, size, expires_at) = Default::default();
        let lane_packet_counts = vec![0; lane_count];
        Self { batch_cover_count, clock, batches, lane_packet_counts, size, expires_at }
    }

    pub fn count_batches(&self) -> u64 {
        self.batches.len() as u64
    }

    pub fn count_lane_packets(&self, lane: usize) -> u64 {
        self.lane_packet_counts[lane]
    }

    /// Returns the cover of the undelivered batches and of the next one.
    fn count_cover_packets(&self) -> u64 {
        (self.count_batches() + 1) * self.batch_cover_count
    }

    pub fn handle_decision(&mut self, number: BatchNumber, lane_packet_counts: Vec<u64>) {
        (self.lane_packet_counts.iter_mut().zip(&lane_packet_counts))
            .for_each(|(total, count)| *total += count);
        let queued_packet_count =
            self.lane_packet_counts.iter().sum::<u64>() + self.count_cover_packets();
        let decided_at = self.clock;
        self.batches.push_back(UndeliveredBatch {
            number,
            decided_at,
            lane_packet_counts,
            queued_packet_count,
        });
    }

    /// Measures the delivery rate. Everything that was queued at a batch's decision is delivered
    /// within that batch's latency, of which the age of a late batch is a lower bound.
    pub fn advance_clock(&mut self, elapsed: Duration, delivered_batch: BatchNumber) {
        self.clock += elapsed;
        while let Some(batch) = self.batches.front() {
            let (age, is_delivered) =
                (self.clock - batch.decided_at, batch.number <= delivered_batch);
            if age > TARGET_LATENCY {
                self.expires_at = self.clock + TARGET_LATENCY;
            }
            if age > TARGET_LATENCY || is_delivered {
                let growth_factor = TARGET_LATENCY.div_duration_f64(age);
                self.size = (batch.queued_packet_count as f64 * growth_factor) as u64;
            }
            let Some(batch) = self.batches.pop_front_if(|_| is_delivered) else { break };
            (self.lane_packet_counts.iter_mut().zip(&batch.lane_packet_counts))
                .for_each(|(total, count)| *total -= count);
        }
    }

    /// Keeps the window in force, because the load fills it.
    pub fn renew(&mut self) {
        self.expires_at = self.clock + TARGET_LATENCY;
    }

    /// Returns the limit on the undelivered packets of all lanes, while the window applies.
    pub fn get_limit(&self) -> Option<u64> {
        (self.clock < self.expires_at).then(|| self.size.saturating_sub(self.count_cover_packets()))
    }
}
