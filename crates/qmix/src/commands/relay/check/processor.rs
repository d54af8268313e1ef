//! Measures the packets per second that this machine's processor carries as a member.

use std::hint::black_box;
use std::time::Duration;

use bytes::Bytes;
use qmix_crypto::packet::{PacketSize, derive_cover, peel_layers};
use qmix_crypto::{Digest, LayerContext, LayerLayout, LayerSeed, SealContext, hash_bytes};
use qmix_protocol::directory::capacity::PacketWork;
use rustix::time::{ClockId, clock_gettime};

/// The size of the measured block, which is small enough to be peeled on the calling thread.
const SAMPLE_PACKET_COUNT: usize = 64;
const SAMPLE_RUN_COUNT: usize = 5;
/// Coding, sending, receiving and checking a byte take as long as hashing it this often.
const HASHES_PER_TRANSFER: f64 = 25.0;

/// The CPU seconds of two operations on one packet.
struct PacketCosts {
    peel_seconds: f64,
    hash_seconds: f64,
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

fn measure_costs(layout: LayerLayout) -> PacketCosts {
    let context = LayerContext { network: Digest::default(), cascade: 0, group: 0, epoch: 0 };
    let secrets = [LayerSeed::from_bytes([0; 32]).derive_secret(&context, layout, 0)];
    let context = SealContext { network: context.network, cascade: 0, epoch: 0 };
    let input = [Bytes::from(derive_cover(&context, 1, SAMPLE_PACKET_COUNT, PacketSize::STANDARD))];
    PacketCosts {
        peel_seconds: measure_seconds_per_packet(|| {
            peel_layers(&secrets, &input, None, SAMPLE_PACKET_COUNT)
        }),
        hash_seconds: measure_seconds_per_packet(|| hash_bytes("qmix v1 capacity", &input[0])),
    }
}

/// Returns the packets per second, cover included, of `core_count` cores. Takes a few milliseconds.
pub fn measure_capacity(layout: LayerLayout, work: PacketWork, core_count: usize) -> f64 {
    let costs = measure_costs(layout);
    let seconds = work.layer_count * costs.peel_seconds
        + work.copy_count * HASHES_PER_TRANSFER * costs.hash_seconds;
    core_count as f64 / seconds
}
