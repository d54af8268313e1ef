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
/// Entry members admit at least this part of the cover's rate, which hardly delays a batch.
const MIN_ADMITTED_COVER_FRACTION: f64 = 0.1;
/// A batch is full, and waits no longer, once its lanes have this multiple of its cover.
pub(crate) const FULL_BATCH_COVER_MULTIPLE: f64 = 2.0;

/// A load at which a cascade has kept the deadline under attack. See `journal/default-rate.md`.
struct LinkUsage {
    /// The reserve, in multiples of the cover's rate.
    reserved_cover_multiple: f64,
    /// The part of the slowest link, less the reserve, that all lanes may take together. A batch
    /// crosses about 30 links in sequence, so its transfers must take much less than the batch interval.
    max_utilization: f64,
    /// More bandwidth raises the rate no further. Under attack, larger batches miss the deadline on
    /// links of any speed.
    max_bandwidth_mbit: u32,
}

/// Holds for every group size and `layer_order`.
const BASE_USAGE: LinkUsage =
    LinkUsage { reserved_cover_multiple: 2.14, max_utilization: 0.392, max_bandwidth_mbit: 700 };
/// Holds for groups of 7 with `layer_order` 3. It gives the higher rate above 400 Mbit/s, where a
/// batch has enough slices to keep the paths of all joins busy at once.
const ORDER_3_USAGE: LinkUsage =
    LinkUsage { reserved_cover_multiple: 4.23, max_utilization: 0.583, max_bandwidth_mbit: 1000 };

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
        // A joiner gets 2f fragments, of which f give the step.
        let step_copy_count = 2.0 * (layout.layer_count() - 1) as f64 / member_count;
        let handoff_copy_count = member_count / (fault_count + 1.0);
        let lane_copy_count = 1.0 - 1.0 / member_count;
        Self {
            packet_length: MIXED_PACKET_BYTES,
            layer_count: layout.layer_count() as f64 * held_fraction,
            copy_count: step_copy_count + handoff_copy_count + lane_copy_count,
        }
    }

    /// Returns the packets per second, cover included, that fill a link of `bandwidth_mbit`.
    pub fn compute_link_capacity(&self, bandwidth_mbit: u32) -> f64 {
        compute_payload_rate(bandwidth_mbit) / (self.copy_count * self.packet_length as f64)
    }
}

impl Parameters {
    /// Returns the packets per second of the batches' cover.
    pub fn compute_cover_rate(&self) -> f64 {
        f64::from(self.min_batch_size) / self.get_min_batch_interval().as_secs_f64()
    }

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
        let quorum_fraction = (2 * layout.fault_count() + 1) as f64 / layout.member_count() as f64;
        let compute_rate = |usage: LinkUsage| {
            let capacity = PacketWork::new(layout)
                .compute_link_capacity(bandwidth_mbit.min(usage.max_bandwidth_mbit));
            let reserve = usage.reserved_cover_multiple * self.compute_cover_rate();
            (usage.max_utilization * (capacity - reserve) * quorum_fraction) as u32
        };
        match (layout.fault_count(), self.layer_order) {
            (2, 3) => compute_rate(BASE_USAGE).max(compute_rate(ORDER_3_USAGE)),
            _ => compute_rate(BASE_USAGE),
        }
    }
}

impl Cascade {
    /// Returns the rate that the entry members apply: `admission_rate`, or the derived rate of the
    /// lowest stated bandwidth if that is lower. An earlier release has derived a higher one.
    /// With `rate_override`, it is always `admission_rate`.
    pub fn compute_admitted_rate(&self, layout: LayerLayout) -> u32 {
        let parameters = &self.parameters;
        let min_rate =
            (MIN_ADMITTED_COVER_FRACTION * parameters.compute_cover_rate()).ceil() as u32;
        let min_bandwidth_mbit = self.iter_members().filter_map(|relay| relay.bandwidth_mbit).min();
        min_bandwidth_mbit
            .filter(|_| parameters.rate_override == 0)
            .map(|mbit| parameters.derive_admission_rate(layout, mbit.get()).max(min_rate))
            .map_or(parameters.admission_rate, |rate| rate.min(parameters.admission_rate))
    }
}

#[cfg(test)]
mod tests {
    use qmix_crypto::IdentitySecret;

    use super::*;
    use crate::directory::{CascadeState, RelayDescriptor};
    use crate::ids::CascadeId;

    #[test]
    fn slower_link_never_admits_more_even_if_the_cover_alone_exceeds_it() {
        let compute_rate = |mbit: u32| {
            let (name, peer_address, public_address) = Default::default();
            let identity = IdentitySecret::from_seed([0; 32]).get_public();
            let bandwidth_mbit = mbit.try_into().ok();
            let relay =
                RelayDescriptor { name, identity, peer_address, public_address, bandwidth_mbit };
            let parameters = Parameters { min_batch_size: 2000, ..Parameters::default() };
            let (id, state, groups) = (CascadeId(0), CascadeState::Active, vec![vec![relay]]);
            Cascade { id, state, parameters, groups }
                .compute_admitted_rate(LayerLayout::new(2).unwrap())
        };
        let rates = [50, 200, 210, 400, 1000].map(compute_rate);
        assert!(rates.is_sorted() && rates[0] == 58, "{rates:?}");
    }

    #[test]
    fn derived_rates_are_those_of_the_documentation() {
        let list_rates = |layer_order| {
            let parameters = Parameters { layer_order, ..Parameters::default() };
            let layout = LayerLayout::with_order(2, layer_order).unwrap();
            [50, MIN_BANDWIDTH_MBIT, 400, 700, 1000, 2500]
                .map(|mbit| parameters.derive_admission_rate(layout, mbit))
        };
        assert_eq!(list_rates(Parameters::default().layer_order), [0, 166, 503, 1253, 2006, 2006]);
        assert_eq!([1, 2].map(list_rates), [[0, 166, 503, 1010, 1010, 1010]; 2]);
    }
}
