//! Measures how fast the member's processor really peels, beside whatever else runs on it.

use std::time::Duration;

use qmix_crypto::LayerLayout;

use crate::config::MemberConfig;
use crate::directory::Parameters;
use crate::directory::capacity::PacketWork;
use crate::ids::Time;

/// The part of its time for which a member may peel. It also verifies, codes and transfers packets,
/// and a batch's layers run in sequence.
pub const MAX_UTILIZATION: f64 = 0.5;
/// The weight of a job falls by a factor of e in this time. The result outlasts any idle time.
const TIME_CONSTANT: Duration = Duration::from_secs(10);
/// A longer time between two results counts as this much, because the process may have been paused.
const MAX_SAMPLE_DURATION: Duration = Duration::from_secs(2);

/// Returns the packets per second, beside the cover, that a member with `peel_nanoseconds` mixes in time.
pub fn compute_mixing_rate(
    parameters: &Parameters,
    layout: LayerLayout,
    peel_nanoseconds: u32,
) -> f64 {
    let layer_count = PacketWork::new(layout).layer_count;
    let cover_rate = parameters.compute_cover_rate();
    MAX_UTILIZATION * 1e9 / (f64::from(peel_nanoseconds) * layer_count) - cover_rate
}

/// Divides the time in which any peeling job was pending by the work of the finished ones.
#[derive(Debug, Default)]
pub struct PeelTimer {
    pending_job_count: usize,
    /// The start of the busy time that `busy_seconds` does not include yet.
    busy_since: Time,
    finished_at: Time,
    busy_seconds: f64,
    peeled_packet_count: f64,
}

impl PeelTimer {
    pub fn start_job(&mut self, now: Time) {
        if self.pending_job_count == 0 {
            self.busy_since = now;
        }
        self.pending_job_count += 1;
    }

    /// `peeled_packet_count` is the job's number of packets times its number of layers.
    pub fn finish_job(&mut self, now: Time, peeled_packet_count: usize) {
        self.pending_job_count = self.pending_job_count.saturating_sub(1);
        let duration = now.since(self.busy_since).min(MAX_SAMPLE_DURATION);
        let weight = (-now.since(self.finished_at).div_duration_f64(TIME_CONSTANT)).exp();
        self.busy_seconds = weight * self.busy_seconds + duration.as_secs_f64();
        self.peeled_packet_count = weight * self.peeled_packet_count + peeled_packet_count as f64;
        (self.busy_since, self.finished_at) = (now, now);
    }

    /// Returns the nanoseconds for one layer of one packet, or 0 if the member keeps up with full lanes.
    /// The heartbeat of such a member thus stays unchanged.
    pub fn compute_peel_nanoseconds(&self, config: &MemberConfig) -> u32 {
        let nanoseconds = (1e9 * self.busy_seconds / self.peeled_packet_count.max(1.0)) as u32;
        let lane_count = config.signer.committee.member_count() as f64;
        let max_rate = lane_count * config.compute_lane_rate(&config.directory);
        let rate =
            compute_mixing_rate(&config.parameters, config.signer.committee.layout, nanoseconds);
        if rate < max_rate { nanoseconds } else { 0 }
    }
}
