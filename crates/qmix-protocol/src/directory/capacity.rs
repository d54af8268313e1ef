//! Derives a cascade's `admission_rate` from the bandwidth of its slowest member. A packet costs a
//! member the same bytes whichever members fail, so no relay measures anything at run time.

use qmix_crypto::LayerLayout;
use qmix_crypto::packet::MIXED_PACKET_BYTES;

use super::{Cascade, Parameters};

/// The fraction of a link's bandwidth that remains after Ethernet, IP, UDP and QUIC headers, at an
/// MTU of 1,500.
pub const PAYLOAD_FRACTION: f64 = 0.93;
/// The lowest bandwidth of a member. On slower links, two stalling members make batches late.
pub const MIN_BANDWIDTH_MBIT: u32 = 200;
/// The part of the slowest link, less its reserve, that all lanes may take together. A batch crosses
/// about 30 links in sequence, so its transfers must take much less than the batch interval.
const MAX_UTILIZATION: f64 = 0.35;
/// The reserve, in multiples of the cover's rate.
const RESERVED_COVER_MULTIPLE: f64 = 2.4;
/// More bandwidth raises the rate no further. Under attack, larger batches miss the deadline on
/// links of any speed.
const MAX_USABLE_BANDWIDTH_MBIT: u32 = 1000;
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
    /// Returns an upper bound on the packets per second, cover included, while every lane takes its
    /// limit.
    pub fn compute_peak_packet_rate(&self, layout: LayerLayout) -> f64 {
        let quorum_size = 2 * layout.fault_count() + 1;
        let lane_rate =
            f64::from(self.admission_rate) * layout.member_count() as f64 / quorum_size as f64;
        let cover_count = f64::from(self.min_batch_size);
        let batch_seconds = (FULL_BATCH_COVER_MULTIPLE * cover_count / lane_rate)
            .min(self.get_batch_wait().as_secs_f64())
            .max(f64::from(self.min_batch_interval_ms.max(1)) / 1e3);
        lane_rate + cover_count / batch_seconds
    }

    /// Returns the highest `admission_rate` that links of `bandwidth_mbit` carry in time while f
    /// lanes flood. It is 0 if the cover alone exceeds the usable capacity.
    pub fn derive_admission_rate(&self, layout: LayerLayout, bandwidth_mbit: u32) -> u32 {
        let capacity = PacketWork::new(layout)
            .compute_link_capacity(bandwidth_mbit.min(MAX_USABLE_BANDWIDTH_MBIT));
        let cover_rate =
            f64::from(self.min_batch_size) / self.get_min_batch_interval().as_secs_f64();
        let quorum_fraction = (2 * layout.fault_count() + 1) as f64 / layout.member_count() as f64;
        (MAX_UTILIZATION * (capacity - RESERVED_COVER_MULTIPLE * cover_rate) * quorum_fraction)
            as u32
    }
}

impl Cascade {
    /// Returns the rate that the entry members apply: `admission_rate`, or the derived rate of the
    /// lowest stated bandwidth if that is lower. An earlier release has derived a higher one.
    /// `admission_rate` applies with `rate_override`, and if the cover alone exceeds that link.
    pub fn compute_admitted_rate(&self, layout: LayerLayout) -> u32 {
        let min_bandwidth_mbit = self.iter_members().filter_map(|relay| relay.bandwidth_mbit).min();
        min_bandwidth_mbit
            .map(|mbit| self.parameters.derive_admission_rate(layout, mbit.get()))
            .filter(|&rate| rate > 0 && self.parameters.rate_override == 0)
            .map_or(self.parameters.admission_rate, |rate| rate.min(self.parameters.admission_rate))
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
        assert_eq!(rates, [0, 160, 500, 1510, 1510]);
    }
}
