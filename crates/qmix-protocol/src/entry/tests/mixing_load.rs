//! The limit that the entry group derives from its own progress.

use std::time::Duration;

use crate::entry::mixing_load::MixingLoad;
use crate::health::Saturation;
use crate::ids::{BatchNumber, Time};

const CAPACITY: f64 = 3_000.0;
const STEP: Duration = Duration::from_millis(250);

/// A group that works on its batches in order. Each step decides one.
#[derive(Default)]
struct Group {
    load: MixingLoad,
    saturation: Saturation,
    now: Time,
    /// The packets ahead of each batch, and its own.
    batches: Vec<(f64, f64)>,
    admitted_count: f64,
    finished_count: f64,
    refused_count: f64,
    max_wait_seconds: f64,
}

impl Group {
    fn run(&mut self, seconds: u32, offered_rate: f64, capacity: f64) {
        for _ in 0..4 * seconds {
            self.now = self.now + STEP;
            let offered_count = offered_rate * STEP.as_secs_f64();
            let limit = self.load.estimate_unbatched_limit().unwrap_or(u64::MAX);
            let packet_count = offered_count.min(limit as f64);
            self.refused_count += offered_count - packet_count;
            if packet_count > 0.0 {
                let number = BatchNumber(self.batches.len() as u64);
                self.load.handle_decision(self.now, number, packet_count as u64);
                self.batches.push((self.admitted_count, packet_count));
                self.admitted_count += packet_count;
            }
            self.finished_count =
                self.admitted_count.min(self.finished_count + capacity * STEP.as_secs_f64());
            let wait_seconds = (self.admitted_count - self.finished_count) / CAPACITY;
            self.max_wait_seconds = self.max_wait_seconds.max(wait_seconds);
            let is_computing = capacity > 0.0 && wait_seconds > 0.0;
            let is_saturated = self.saturation.poll(self.now, is_computing);
            self.load.sample_progress(self.now, is_saturated, |number| {
                let (ahead_count, packet_count) = self.batches[number.index()];
                ((self.finished_count - ahead_count) / packet_count).clamp(0.0, 1.0)
            });
        }
    }
}

#[test]
fn twice_the_capacity_keeps_the_group_busy_with_a_short_queue() {
    let mut group = Group::default();
    group.run(120, 2.0 * CAPACITY, CAPACITY);
    assert!(group.finished_count >= 0.99 * 120.0 * CAPACITY, "{}", group.finished_count);
    assert!(group.max_wait_seconds < 15.0, "{}", group.max_wait_seconds);
}

#[test]
fn stall_without_saturation_causes_no_refusal() {
    let mut group = Group::default();
    group.run(30, CAPACITY / 3.0, CAPACITY);
    group.run(8, CAPACITY / 3.0, 0.0);
    assert_eq!(group.load.estimate_unbatched_limit(), None);
    group.run(30, CAPACITY / 3.0, CAPACITY);
    assert_eq!(group.refused_count, 0.0);
}

#[test]
fn limit_ends_after_the_overload() {
    let mut group = Group::default();
    group.run(60, 2.0 * CAPACITY, CAPACITY);
    assert!(group.load.is_overloaded());
    group.run(45, CAPACITY / 3.0, CAPACITY);
    assert_eq!(group.load.estimate_unbatched_limit(), None);
}
