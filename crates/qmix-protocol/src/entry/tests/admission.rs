//! Admission control against a queueing model of the cascade.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use crate::directory::Parameters;
use crate::entry::admission::Admission;
use crate::ids::{BatchNumber, Time};

const LANE_COUNT: usize = 7;
const STEP_SECONDS: f64 = 0.1;
const BATCH_STEP_COUNT: u64 = 15;
/// The time from admission to the earliest decision: certification and agreement.
const DECISION_STEP_COUNT: usize = 20;
const DURATION_SECONDS: f64 = 240.0;

#[derive(Debug, Default)]
struct Outcome {
    refused_count: u64,
    /// Packets per second that were delivered in the second half of the run.
    throughput: f64,
    /// The longest time from decision to delivery.
    max_latency_seconds: f64,
}

/// A batch waits for a server of `capacity` packets/s, and then for `base_latency_seconds`,
/// of which 40% are proportional to its size.
/// The first `flooder_count` lanes take all that their peers acknowledge.
fn simulate_cascade(
    capacity: f64,
    base_latency_seconds: f64,
    flooder_count: usize,
    get_rate: impl Fn(f64) -> f64,
) -> Outcome {
    simulate_stalled_cascade(capacity, base_latency_seconds, flooder_count, 0.0..0.0, get_rate)
}

/// The server starts no batch during `stall_seconds`. Returns the worst results of sources that
/// obey health checks and of sources that post regardless.
fn simulate_stalled_cascade(
    capacity: f64,
    base_latency_seconds: f64,
    flooder_count: usize,
    stall_seconds: Range<f64>,
    get_rate: impl Fn(f64) -> f64,
) -> Outcome {
    let [checked, unchecked] = [true, false].map(|has_health_checks| {
        simulate_sources(
            capacity,
            base_latency_seconds,
            flooder_count,
            &stall_seconds,
            &get_rate,
            has_health_checks,
        )
    });
    Outcome {
        refused_count: checked.refused_count.max(unchecked.refused_count),
        throughput: checked.throughput.min(unchecked.throughput),
        max_latency_seconds: checked.max_latency_seconds.max(unchecked.max_latency_seconds),
    }
}

fn simulate_sources(
    capacity: f64,
    base_latency_seconds: f64,
    flooder_count: usize,
    stall_seconds: &Range<f64>,
    get_rate: impl Fn(f64) -> f64,
    has_health_checks: bool,
) -> Outcome {
    let mut parameters = Parameters::default();
    if (capacity, base_latency_seconds) == SLOW_FEEDBACK_CASCADE {
        parameters.max_undelivered_packet_count = 24 * capacity as u32;
    }
    let mut admission = Admission::new(parameters.clone(), LANE_COUNT);
    let (mut outcome, mut unbatched) = (Outcome::default(), vec![0; LANE_COUNT]);
    let (mut deliveries, mut server_free_at) = (VecDeque::<(f64, BatchNumber)>::new(), 0.0_f64);
    let mut admitted_counts = VecDeque::from(vec![[0; LANE_COUNT]; DECISION_STEP_COUNT]);
    let mut decidable = vec![0; LANE_COUNT];
    for step in 1..=(DURATION_SECONDS / STEP_SECONDS) as u64 {
        let seconds = step as f64 * STEP_SECONDS;
        let now = Time(Duration::from_secs_f64(seconds));
        let delivered = deliveries.pop_front_if(|(time, _)| *time <= seconds);
        admission.handle_delivery(now, delivered.map_or(BatchNumber(0), |(_, batch)| batch));
        let mut admitted = [0; LANE_COUNT];
        for lane in 0..LANE_COUNT {
            let own_lane = lane.max(flooder_count);
            let headroom =
                admission.compute_headroom(unbatched.iter().copied(), LANE_COUNT, own_lane)[lane];
            let headroom = headroom.min(u64::from(parameters.max_lane_backlog) - unbatched[lane]);
            let offered_count = (get_rate(seconds) * STEP_SECONDS / LANE_COUNT as f64) as u64;
            if lane < flooder_count {
                admitted[lane] = headroom;
            } else {
                let is_refusing = has_health_checks
                    && admission.has_used_share(unbatched[lane], LANE_COUNT, lane);
                let headroom = if is_refusing { 0 } else { headroom };
                admitted[lane] = offered_count.min(headroom);
                outcome.refused_count += offered_count.saturating_sub(headroom);
            }
            unbatched[lane] += admitted[lane];
            decidable[lane] += admitted_counts[0][lane];
        }
        admitted_counts.pop_front();
        admitted_counts.push_back(admitted);
        if step % BATCH_STEP_COUNT == 0 {
            unbatched.iter_mut().zip(&decidable).for_each(|(count, decided)| *count -= decided);
            let packet_count = decidable.iter().sum::<u64>() as f64;
            let start_seconds =
                if stall_seconds.contains(&seconds) { stall_seconds.end } else { seconds };
            server_free_at = server_free_at.max(start_seconds) + packet_count / capacity;
            let size_factor = (packet_count / capacity / 1.5).min(1.0);
            let latency_seconds = base_latency_seconds * (0.6 + 0.4 * size_factor);
            let (delivered_at, batch) = (server_free_at + latency_seconds, BatchNumber(step));
            deliveries.push_back((delivered_at, batch));
            admission.handle_decision(
                now,
                batch,
                std::mem::replace(&mut decidable, vec![0; LANE_COUNT]),
            );
            outcome.max_latency_seconds = outcome.max_latency_seconds.max(delivered_at - seconds);
            if (DURATION_SECONDS / 2.0..DURATION_SECONDS).contains(&delivered_at) {
                outcome.throughput += packet_count / (DURATION_SECONDS / 2.0);
            }
        }
    }
    outcome
}

/// Here an overload shows too late for the default cap, which is 83 s of the capacity. The cap has
/// to be set for the hardware, as docs/entry.md says.
const SLOW_FEEDBACK_CASCADE: (f64, f64) = (6_000.0, 10.0);
/// Capacities in packets/s, with base latencies in seconds.
const CASCADES: [(f64, f64); 5] =
    [(3_000.0, 5.0), (6_000.0, 6.0), SLOW_FEEDBACK_CASCADE, (22_000.0, 8.0), (22_000.0, 13.0)];

#[test]
fn ramp_below_capacity_is_never_refused() {
    for (capacity, base_latency) in CASCADES {
        for ramp_seconds in [0.1, 10.0, 30.0] {
            let get_rate =
                |seconds: f64| 0.9 * capacity * ((seconds - 30.0) / ramp_seconds).clamp(0.02, 1.0);
            let outcome = simulate_cascade(capacity, base_latency, 0, get_rate);
            assert_eq!(outcome.refused_count, 0, "{capacity} {base_latency} {ramp_seconds}");
        }
    }
}

#[test]
fn short_stall_during_a_ramp_causes_no_refusal() {
    let get_rate = |seconds: f64| 10_000.0 * (seconds / 20.0).clamp(0.02, 1.0);
    let outcome = simulate_stalled_cascade(22_000.0, 9.0, 0, 10.0..14.5, get_rate);
    assert_eq!(outcome.refused_count, 0, "{outcome:?}");
}

#[test]
fn slow_cascade_below_capacity_is_never_refused() {
    for (capacity, base_latency) in [(1_000.0, 20.0), (11_000.0, 17.0), (20_000.0, 20.0)] {
        let get_rate = |seconds: f64| 0.9 * capacity * (seconds / 30.0).clamp(0.02, 1.0);
        let outcome = simulate_cascade(capacity, base_latency, 0, get_rate);
        assert_eq!(outcome.refused_count, 0, "{capacity} {base_latency} {outcome:?}");
    }
}

#[test]
fn twice_the_capacity_keeps_throughput_and_deadline() {
    for (capacity, base_latency) in CASCADES {
        for (start_seconds, ramp_seconds) in [(-1.0, 0.1), (30.0, 0.1), (30.0, 30.0)] {
            let get_rate = |seconds: f64| {
                2.0 * capacity * ((seconds - start_seconds) / ramp_seconds).clamp(0.02, 1.0)
            };
            let outcome = simulate_cascade(capacity, base_latency, 0, get_rate);
            assert!(outcome.throughput >= 0.9 * capacity, "{capacity} {base_latency} {outcome:?}");
            assert!(outcome.max_latency_seconds < 26.0, "{capacity} {base_latency} {outcome:?}");
        }
    }
}

#[test]
fn flooding_lanes_cause_no_refusal_of_honest_packets() {
    for (capacity, base_latency) in CASCADES {
        let outcome = simulate_cascade(capacity, base_latency, 2, |_| 0.5 * capacity);
        assert_eq!(outcome.refused_count, 0, "{capacity} {base_latency} {outcome:?}");
        assert!(outcome.max_latency_seconds < 26.0, "{capacity} {base_latency} {outcome:?}");
    }
}
