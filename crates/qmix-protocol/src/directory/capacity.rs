//! Derives a cascade's rate from the stated bandwidth of its slowest member, and from the link delay that
//! its members measure. A packet costs a member the same bytes whichever members fail.

use std::time::Duration;

use qmix_crypto::LayerLayout;
use qmix_crypto::packet::MIXED_PACKET_BYTES;

use super::{Cascade, Parameters};
use crate::join::iter_joins;

/// The fraction of a link's bandwidth that remains after Ethernet, IP, UDP and QUIC headers, at an
/// MTU of 1,500.
pub const PAYLOAD_FRACTION: f64 = 0.93;
/// The lowest bandwidth of a member. On slower links, two stalling members make batches late.
pub const MIN_BANDWIDTH_MBIT: u32 = 200;
/// Entry members admit at least this part of the cover's rate, which hardly delays a batch.
const MIN_ADMITTED_COVER_FRACTION: f64 = 0.1;
/// A batch is full, and waits no longer, once its lanes have this multiple of its cover.
pub(crate) const FULL_BATCH_COVER_MULTIPLE: f64 = 2.0;

/// The longest one-way delay of a working link.
pub const MAX_LINK_DELAY: Duration = Duration::from_millis(300);
/// Up to this measured delay, a cascade admits its highest rate. Links of 50 to 300 ms measure about
/// 140 ms, and 200 ms if two cheaters per group feign long ones.
pub const NEAR_LINK_DELAY: Duration = Duration::from_millis(240);

/// The packets per second at which groups of 7 with `layer_order` 3 keep the deadline under attack. The
/// columns are the slowest member's Mbit/s, the rate up to [`NEAR_LINK_DELAY`], and the rate at
/// [`MAX_LINK_DELAY`]. The rate is linear between them. See `journal/measured-delays.md`.
const RATE_TABLE: [[f64; 3]; 4] =
    [[100.0, 0.0, 0.0], [200.0, 400.0, 166.0], [400.0, 1060.0, 503.0], [1000.0, 3060.0, 2006.0]];

/// Groups of 4 and earlier orders were measured only at [`MAX_LINK_DELAY`]. They reserve this multiple of the
/// cover's rate, and their lanes may take this part of the remaining link, of which at most this much counts.
const BASE_RESERVED_COVER_MULTIPLE: f64 = 2.14;
const BASE_MAX_UTILIZATION: f64 = 0.392;
const BASE_MAX_BANDWIDTH_MBIT: u32 = 700;

/// Interpolates [`RATE_TABLE`].
fn look_up_rate(bandwidth_mbit: f64, link_delay: Duration) -> f64 {
    let far_weight = (link_delay.saturating_sub(NEAR_LINK_DELAY))
        .div_duration_f64(MAX_LINK_DELAY - NEAR_LINK_DELAY)
        .min(1.0);
    let get_rate =
        |[_, near_rate, far_rate]: [f64; 3]| near_rate + far_weight * (far_rate - near_rate);
    let compute_increase = |rows: &[[f64; 3]]| {
        let weight = (bandwidth_mbit - rows[0][0]) / (rows[1][0] - rows[0][0]);
        weight.clamp(0.0, 1.0) * (get_rate(rows[1]) - get_rate(rows[0]))
    };
    RATE_TABLE.windows(2).map(compute_increase).sum()
}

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
        let step_copy_counts = iter_joins(layout)
            .flat_map(|join| join.holders.iter().map(move |holder| join.count_copies(holder)));
        let step_copy_count = step_copy_counts.sum::<f64>() / member_count;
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
    /// lanes flood, if their delays are short. It is 0 if the cover alone exceeds the usable capacity.
    pub fn derive_admission_rate(&self, layout: LayerLayout, bandwidth_mbit: u32) -> u32 {
        self.derive_rate_at_delay(layout, bandwidth_mbit, Duration::ZERO)
    }

    /// Like [`Self::derive_admission_rate`], for links with a mean one-way delay of `link_delay`.
    pub fn derive_rate_at_delay(
        &self,
        layout: LayerLayout,
        bandwidth_mbit: u32,
        link_delay: Duration,
    ) -> u32 {
        let size = self.get_packet_size();
        let scale = f64::from(self.simulation_scale.max(1)) * size.entry_count() as f64;
        let cover_rate = scale * self.compute_cover_rate();
        let rate = if (layout.fault_count(), self.layer_order) == (2, 3) {
            // The default cover takes the bandwidth of the table's first row.
            let excess_cover = cover_rate / Self::default().compute_cover_rate() - 1.0;
            look_up_rate(f64::from(bandwidth_mbit) - excess_cover * RATE_TABLE[0][0], link_delay)
                .round()
        } else {
            let quorum_fraction =
                (2 * layout.fault_count() + 1) as f64 / layout.member_count() as f64;
            // The caller's layout may have another order.
            let layout =
                LayerLayout::with_order(layout.fault_count(), self.layer_order).unwrap_or(layout);
            let capacity = PacketWork::new(layout)
                .compute_link_capacity(bandwidth_mbit.min(BASE_MAX_BANDWIDTH_MBIT));
            let reserve = BASE_RESERVED_COVER_MULTIPLE * cover_rate;
            BASE_MAX_UTILIZATION * (capacity - reserve) * quorum_fraction
        };
        let max_rate = if size.is_large() { Self::MAX_LARGE_ADMISSION_RATE } else { u32::MAX };
        ((rate / scale) as u32).min(max_rate)
    }
}

impl Cascade {
    /// Returns the highest rate that the entry members apply, which is that of short links.
    pub fn compute_admitted_rate(&self, layout: LayerLayout) -> u32 {
        self.compute_rate_at_delay(layout, Duration::ZERO)
    }

    /// Returns `admission_rate`, or the derived rate of the lowest stated bandwidth and `link_delay` if that
    /// is lower. With `rate_override`, it is always `admission_rate`.
    pub fn compute_rate_at_delay(&self, layout: LayerLayout, link_delay: Duration) -> u32 {
        let parameters = &self.parameters;
        let min_rate =
            (MIN_ADMITTED_COVER_FRACTION * parameters.compute_cover_rate()).ceil() as u32;
        let min_bandwidth_mbit = self.iter_members().filter_map(|relay| relay.bandwidth_mbit).min();
        min_bandwidth_mbit
            .filter(|_| parameters.rate_override == 0)
            .map(|mbit| {
                parameters.derive_rate_at_delay(layout, mbit.get(), link_delay).max(min_rate)
            })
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
        let list_rates = |layer_order, delay_ms| {
            let parameters = Parameters { layer_order, ..Parameters::default() };
            let layout = LayerLayout::with_order(2, layer_order).unwrap();
            [50, MIN_BANDWIDTH_MBIT, 400, 700, 1000, 2500].map(|mbit| {
                parameters.derive_rate_at_delay(layout, mbit, Duration::from_millis(delay_ms))
            })
        };
        let order = Parameters::default().layer_order;
        assert_eq!([0, 240].map(|ms| list_rates(order, ms)), [[0, 400, 1060, 2060, 3060, 3060]; 2]);
        assert_eq!(list_rates(order, 270)[4], 2533);
        assert_eq!(
            [300, 900].map(|ms| list_rates(order, ms)),
            [[0, 166, 503, 1255, 2006, 2006]; 2]
        );
        assert_eq!([1, 2].map(|order| list_rates(order, 0)), [[0, 166, 503, 1010, 1010, 1010]; 2]);
    }
}
