//! Measures the uplink, so that a wrong `bandwidth_mbit` cannot raise the member's capacity. See
//! `journal/link-measurement.md`.
//!
//! The measurement is the highest rate at which peers have acknowledged datagrams. A peer that
//! acknowledges nothing soon gets nothing, so it cannot lower that rate. A *probe* fills the links to
//! the member's group with padding, which all other messages overtake.

use std::collections::VecDeque;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use qmix_protocol::transfer::{self, ObjectId, Part};
use qmix_protocol::{BatchNumber, GroupIndex};
use tokio::time::{Instant, sleep};

use super::{Command, Link, Transport, Uplink};

const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// A rate counts if it lasts this long. A shorter one may come from delayed acknowledgements.
const SAMPLE_DURATION: Duration = Duration::from_secs(2);
/// This part of `bandwidth_mbit` confirms it. The uplink sends only slightly more.
const CONFIRMING_FRACTION: f64 = 0.85;
/// Long enough for the congestion control to settle at a round trip of 600 ms.
const PROBE_TICK_COUNT: usize = 60;
/// The time between probes doubles within these bounds, until one confirms `bandwidth_mbit`.
const MIN_PROBE_INTERVAL: Duration = Duration::from_secs(30);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(3600);
/// A queue sends the shards of the highest batch last, and a member discards them.
pub(super) const PADDING_OBJECT: ObjectId = ObjectId::Batch(BatchNumber(u64::MAX), Part::Input);
static PADDING: [u8; 64 << 10] = [0; _];

/// The highest rate of a growing byte count.
#[derive(Default)]
struct RateMeter {
    samples: VecDeque<(Instant, u64)>,
    max_mbit: f64,
}

impl RateMeter {
    fn add_sample(&mut self, now: Instant, byte_count: u64) {
        self.samples.push_back((now, byte_count));
        while self.samples.get(1).is_some_and(|sample| now - sample.0 >= SAMPLE_DURATION) {
            self.samples.pop_front();
        }
        let (start_time, start_count) = self.samples[0];
        let seconds = (now - start_time).max(SAMPLE_DURATION).as_secs_f64();
        self.max_mbit = self.max_mbit.max(8e-6 * (byte_count - start_count) as f64 / seconds);
    }

    fn get_bandwidth_mbit(&self) -> NonZeroU32 {
        NonZeroU32::new(self.max_mbit as u32).unwrap_or(NonZeroU32::MIN)
    }
}

impl Transport {
    /// Returns once a probe has confirmed `declared_mbit`. Until then it passes the measured Mbit/s to
    /// `report_bandwidth`, and the uplink sends no faster than that between probes.
    pub async fn verify_bandwidth(
        &self,
        uplink: &Uplink,
        group: GroupIndex,
        declared_mbit: NonZeroU32,
        report_bandwidth: impl Fn(NonZeroU32),
    ) {
        let links: Vec<_> = self.links.values().filter(|link| link.peer.group == group).collect();
        let (mut meter, mut interval) = (RateMeter::default(), MIN_PROBE_INTERVAL);
        loop {
            uplink.set_bandwidth(declared_mbit);
            for _ in 0..PROBE_TICK_COUNT {
                send_padding(&links, uplink).await;
                meter.add_sample(Instant::now(), uplink.acknowledged_bytes.load(Ordering::Relaxed));
                if meter.max_mbit >= CONFIRMING_FRACTION * f64::from(declared_mbit.get()) {
                    return;
                }
                report_bandwidth(meter.get_bandwidth_mbit());
            }
            let measured_mbit = meter.get_bandwidth_mbit();
            uplink.set_bandwidth(measured_mbit);
            tracing::warn!(
                "bandwidth_mbit is {declared_mbit}, but the link carried only {measured_mbit} \
                 Mbit/s; the relay uses that rate, and repeats the measurement until they match"
            );
            sleep(interval).await;
            interval = (2 * interval).min(MAX_PROBE_INTERVAL);
        }
    }
}

/// Waits until 2f of the 3f `links` are connected, and fills them for one tick.
async fn send_padding(links: &[&Arc<Link>], uplink: &Uplink) {
    let count_connected =
        || links.iter().filter(|link| link.is_connected.load(Ordering::SeqCst)).count();
    while 3 * count_connected() < 2 * links.len() {
        sleep(TICK_INTERVAL).await;
    }
    let shard_count = (uplink.max_rate * TICK_INTERVAL.as_secs_f64()) as usize / PADDING.len() + 1;
    let shard = transfer::Message::Shard {
        object: PADDING_OBJECT,
        index: 0,
        is_repeat: false,
        bytes: Bytes::from_static(&PADDING),
    };
    for link in links.iter().cycle().take(shard_count * links.len()) {
        link.submit_command(Command::Send(shard.clone().into()));
    }
    sleep(TICK_INTERVAL).await;
    links.iter().for_each(|link| link.submit_command(Command::CancelShards(PADDING_OBJECT)));
}

#[cfg(test)]
mod tests {
    use super::*;

    fn measure_mbit(samples: impl IntoIterator<Item = (u64, u64)>) -> f64 {
        let (mut meter, start_time) = (RateMeter::default(), Instant::now());
        for (time_ms, byte_count) in samples {
            meter.add_sample(start_time + Duration::from_millis(time_ms), byte_count);
        }
        meter.max_mbit.round()
    }

    #[test]
    fn idle_time_does_not_lower_the_rate() {
        let samples = (0..200).map(|tick| (100 * tick, tick.clamp(50, 80) * 1_000_000));
        assert_eq!(measure_mbit(samples), 80.0);
    }

    #[test]
    fn burst_counts_over_the_sample_duration_or_the_pause_before_it() {
        assert_eq!(measure_mbit([(0, 0), (100, 10_000_000)]), 40.0);
        assert_eq!(measure_mbit([(0, 0), (10_000, 10_000_000)]), 8.0);
    }
}
