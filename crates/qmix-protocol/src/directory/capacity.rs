//! Derives a cascade's `admission_rate` from the bandwidth of its slowest member. A packet costs a
//! member the same bytes whichever members fail, so no relay measures anything at run time.

use qmix_crypto::LayerLayout;
use qmix_crypto::packet::MIXED_PACKET_BYTES;

use super::Parameters;

/// The fraction of a link's bandwidth that remains after Ethernet, IP, UDP and QUIC headers, at an
/// MTU of 1,500.
pub const PAYLOAD_FRACTION: f64 = 0.93;
/// The lowest bandwidth of a member. On slower links, two stalling members make batches late.
pub const MIN_BANDWIDTH_MBIT: u32 = 200;
/// The part of the slowest link, less its reserve, that all lanes and the cover may take together.
const MAX_UTILIZATION: f64 = 0.9;
/// The reserve, in multiples of a quiet cascade's cover rate. On slow links each batch takes seconds
/// to send, which leaves no time for a queue.
const RESERVED_COVER_MULTIPLE: f64 = 2.5;
/// A batch is full, and waits no longer, once its lanes have this multiple of its cover.
pub(crate) const FULL_BATCH_COVER_MULTIPLE: f64 = 2.0;

/// Returns the bytes of messages per second that a link of `bandwidth_mbit` carries.
pub fn compute_payload_rate(bandwidth_mbit: u32) -> f64 {
    PAYLOAD_FRACTION * f64::from(bandwidth_mbit) * 1e6 / 8.0
}

/// The work of an entry member for each packet. Members of later groups have less.
#[derive(Clone, Copy, Debug)]
pub struct PacketWork {
    pub packet_length: usize,
    /// The layers that it peels.
    pub layer_count: f64,
    /// The bytes that it sends, and about as many that it receives, in packet lengths.
    pub copy_count: f64,
}

impl PacketWork {
    pub fn new(layout: LayerLayout) -> Self {
        let (fault_count, member_count) =
            (layout.fault_count() as f64, layout.member_count() as f64);
        let held_fraction = (2.0 * fault_count + 1.0) / member_count;
        let fragment_count = (layout.layer_count() - 1) as f64 * held_fraction + member_count;
        let lane_copy_count = 1.0 - 1.0 / member_count;
        Self {
            packet_length: MIXED_PACKET_BYTES,
            layer_count: layout.layer_count() as f64 * held_fraction,
            copy_count: fragment_count / (fault_count + 1.0) + lane_copy_count,
        }
    }

    /// Returns the packets per second, cover included, that fill a link of `bandwidth_mbit`.
    pub fn compute_link_capacity(&self, bandwidth_mbit: u32) -> f64 {
        compute_payload_rate(bandwidth_mbit) / (self.copy_count * self.packet_length as f64)
    }
}

impl Parameters {
    /// Returns the packets per second, cover included, while every lane takes its limit.
    pub fn compute_peak_packet_rate(&self, layout: LayerLayout) -> f64 {
        let quorum_size = 2 * layout.fault_count() + 1;
        let lane_rate =
            f64::from(self.admission_rate) * layout.member_count() as f64 / quorum_size as f64;
        let cover_count = f64::from(self.min_batch_size);
        let batch_seconds = (FULL_BATCH_COVER_MULTIPLE * cover_count / lane_rate)
            .min(f64::from(self.max_batch_wait_ms) / 1e3)
            .max(f64::from(self.min_batch_interval_ms.max(1)) / 1e3);
        lane_rate + cover_count / batch_seconds
    }

    /// Returns the highest `admission_rate` that links of `bandwidth_mbit` carry in time while f
    /// lanes flood. It is 0 if the cover alone exceeds the usable capacity.
    pub fn derive_admission_rate(&self, layout: LayerLayout, bandwidth_mbit: u32) -> u32 {
        let capacity = PacketWork::new(layout).compute_link_capacity(bandwidth_mbit);
        let max_wait_ms = self.max_batch_wait_ms.max(self.min_batch_interval_ms).max(1);
        let quiet_cover_rate = 1e3 * f64::from(self.min_batch_size) / f64::from(max_wait_ms);
        let max_rate = MAX_UTILIZATION * (capacity - RESERVED_COVER_MULTIPLE * quiet_cover_rate);
        let is_carried = |admission_rate| {
            let parameters = Self { admission_rate, ..self.clone() };
            parameters.compute_peak_packet_rate(layout) <= max_rate
        };
        let bits = (0..u32::BITS).rev().map(|bit| 1 << bit);
        bits.fold(0, |rate, bit| if is_carried(rate | bit) { rate | bit } else { rate })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn derived_rates_are_those_of_the_documentation() {
        let (parameters, layout) = (Parameters::default(), LayerLayout::new(2).unwrap());
        let rates = [50, MIN_BANDWIDTH_MBIT, 400, 1000, 2500]
            .map(|mbit| parameters.derive_admission_rate(layout, mbit) / 10 * 10);
        assert_eq!(rates, [0, 360, 940, 3540, 10_040]);
    }
}
