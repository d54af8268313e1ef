//! The packets per second that this machine carries as a member. Every packet costs a member the
//! same, whichever members fail, so this follows from the bandwidth and the processor's speed.

use std::hint::black_box;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use qmix_crypto::{
    Digest, EnvelopeKeys, LayerContext, LayerLayout, LayerSeed, hash_bytes, peel_layers,
    wrap_packets,
};
use qmix_protocol::Input;
use qmix_protocol::context::MemberConfig;
use rustix::time::{ClockId, clock_gettime};

use crate::config::RelayConfig;
use crate::driver::InputQueue;
use crate::relay::services::Services;
use crate::runtime::scope::Scope;
use crate::transport::Transport;

/// So few packets are peeled on the calling thread.
const SAMPLE_PACKET_COUNT: usize = 64;
const SAMPLE_RUN_COUNT: usize = 5;
/// Coding, sending, receiving and checking a byte take as long as hashing it this often.
const HASHES_PER_TRANSFER: f64 = 25.0;

/// The CPU seconds of two operations on one packet.
#[derive(Clone, Copy, Debug)]
pub struct PacketCosts {
    pub peel_seconds: f64,
    pub hash_seconds: f64,
}

/// Uses the thread's own CPU time, which other processes do not lengthen.
fn measure_seconds_per_packet<Output>(operation: impl Fn() -> Output) -> f64 {
    let read_clock =
        || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let durations = (0..SAMPLE_RUN_COUNT).map(|_| {
        let start = read_clock();
        black_box(operation());
        read_clock() - start
    });
    durations.min().unwrap_or_default().as_secs_f64() / SAMPLE_PACKET_COUNT as f64
}

fn measure_costs(layout: LayerLayout, body_length: usize) -> PacketCosts {
    let context = LayerContext { network: Digest::default(), cascade: 0, group: 0, epoch: 0 };
    let secrets = [LayerSeed::from_bytes([0; 32]).derive_secret(&context, layout, 0)];
    let envelope = EnvelopeKeys { context, layers: vec![secrets[0].get_public()] };
    let bodies = vec![vec![0; body_length]; SAMPLE_PACKET_COUNT];
    let packets = wrap_packets(&mut rand::rng(), &[envelope], &bodies);
    let (input, packet_length) = ([Bytes::from(packets.concat())], packets[0].len());
    PacketCosts {
        peel_seconds: measure_seconds_per_packet(|| {
            peel_layers(&secrets, &input, packet_length, SAMPLE_PACKET_COUNT)
        }),
        hash_seconds: measure_seconds_per_packet(|| hash_bytes("qmix v1 capacity", &input[0])),
    }
}

/// A member's work for each packet.
pub struct Workload {
    layout: LayerLayout,
    packet_length: usize,
    layer_count: f64,
    /// The bytes that it sends, and about as many that it receives, in packet lengths.
    copy_count: f64,
}

impl Workload {
    pub fn new(layout: LayerLayout, group_index: usize, group_count: usize) -> Self {
        let (fault_count, member_count) =
            (layout.fault_count() as f64, layout.member_count() as f64);
        let held_fraction = (2.0 * fault_count + 1.0) / member_count;
        let step_fragment_count = (layout.layer_count() - 1) as f64 * held_fraction;
        // An exit member's newsrooms count as its next group.
        let fragment_count = step_fragment_count + member_count;
        let lane_copy_count = if group_index == 0 { 1.0 - 1.0 / member_count } else { 0.0 };
        Self {
            layout,
            packet_length: layout.get_packet_length(group_count - group_index),
            layer_count: layout.layer_count() as f64 * held_fraction,
            copy_count: fragment_count / (fault_count + 1.0) + lane_copy_count,
        }
    }

    /// Takes a few milliseconds.
    pub fn measure_capacity(&self, bandwidth_mbit: NonZeroU32, thread_count: usize) -> u32 {
        let costs = measure_costs(self.layout, self.packet_length);
        self.compute_capacity(costs, bandwidth_mbit, thread_count)
    }

    pub fn compute_capacity(
        &self,
        costs: PacketCosts,
        bandwidth_mbit: NonZeroU32,
        thread_count: usize,
    ) -> u32 {
        let cpu_seconds = self.layer_count * costs.peel_seconds
            + self.copy_count * HASHES_PER_TRANSFER * costs.hash_seconds;
        let megabits = 8e-6 * self.copy_count * self.packet_length as f64;
        let link_seconds = megabits / f64::from(bandwidth_mbit.get());
        link_seconds.max(cpu_seconds / thread_count as f64).recip() as u32
    }
}

/// Gives the member its capacity at once, and again whenever the measured bandwidth rises.
pub(super) fn declare_capacity(
    scope: &Scope,
    services: &Arc<Services>,
    relay_config: &RelayConfig,
    member_config: &MemberConfig,
    inputs: &Arc<InputQueue>,
    transport: &Arc<Transport>,
) {
    let (layout, group) =
        (member_config.signer.committee.layout, member_config.signer.committee.group);
    let workload = Workload::new(layout, group.index(), member_config.committees.len());
    let costs = measure_costs(layout, workload.packet_length);
    let (declared_mbit, thread_count) =
        (relay_config.bandwidth_mbit, relay_config.get_thread_count());
    let (services, inputs, transport) = (services.clone(), inputs.clone(), transport.clone());
    let report_bandwidth = move |mbit: NonZeroU32| {
        let capacity = workload.compute_capacity(costs, mbit.min(declared_mbit), thread_count);
        inputs.push_local(Input::Capacity(capacity));
    };
    if !services.environment.has_uplink {
        return report_bandwidth(declared_mbit);
    }
    report_bandwidth(NonZeroU32::MIN);
    scope.with_runtime(&services.link_runtime).spawn_task(async move {
        transport.verify_bandwidth(&services.uplink, group, declared_mbit, &report_bandwidth).await;
        report_bandwidth(declared_mbit);
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    fn measure_entry_capacity(bandwidth_mbit: u32, thread_count: usize) -> u32 {
        let workload = Workload::new(LayerLayout::new(2).unwrap(), 0, 3);
        workload.measure_capacity(bandwidth_mbit.try_into().unwrap(), thread_count)
    }

    #[test]
    fn slow_link_limits_the_capacity() {
        assert!((230..260).contains(&measure_entry_capacity(50, 8)));
    }

    #[test]
    fn processor_limits_the_capacity_of_a_fast_link() {
        let capacity = measure_entry_capacity(1_000_000, 1);
        assert!((50..20_000).contains(&capacity), "{capacity}");
    }
}
