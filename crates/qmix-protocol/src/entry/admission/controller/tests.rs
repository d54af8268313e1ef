//! The controller in a closed loop with a queueing model of three groups, whose times vary as those of real relays do.

use std::ops::Range;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const STEP_SECONDS: f64 = 0.25;
const COVER_COUNT: f64 = 1000.0;
const INTERVAL_SECONDS: f64 = 3.5;
/// The load rises for this long, and ends after `END_SECONDS`.
const RAMP_SECONDS: f64 = 15.0;
const END_SECONDS: f64 = 200.0;
const SLOW_SECONDS: Range<f64> = 40.0..160.0;
const SEED_COUNT: u64 = 20;

#[derive(Clone, Copy)]
struct Model {
    link_delay_ms: u64,
    load: f64,
    latency_seconds: f64,
    /// The time that a batch at the full load adds to the latency, and for which it blocks the next one.
    work_seconds: f64,
    /// The standard deviation of the work's logarithm. That of the latency's is half of it.
    deviation: f64,
    /// The index of a group, and its `work_seconds` during `SLOW_SECONDS`.
    slow_group: Option<(usize, f64)>,
}

/// A batch takes about 15 s from its first report, and up to 22 s.
const NEAR: Model = Model {
    link_delay_ms: 170,
    load: 2860.0,
    latency_seconds: 2.3,
    work_seconds: 2.0,
    deviation: 0.25,
    slow_group: None,
};
/// A batch takes about 18 s, and up to 25 s, as on the worst working links under `flood` and `stall`.
const FAR: Model = Model {
    link_delay_ms: 300,
    load: 1967.0,
    latency_seconds: 3.6,
    work_seconds: 1.6,
    deviation: 0.45,
    slow_group: None,
};

struct Batch {
    number: BatchNumber,
    tip_count: f64,
    first_receipt_time: f64,
    group: usize,
    finish_time: f64,
}

#[derive(Default)]
struct Outcome {
    /// The part of the offered load that was saved in each step.
    saved_fractions: Vec<f64>,
    /// The times of the first receipt and of the exit's certificate, for each batch with tips.
    deliveries: Vec<(f64, f64)>,
}

impl Outcome {
    fn compute_saved_fraction(&self, seconds: Range<f64>) -> f64 {
        let [start, end] = [seconds.start, seconds.end].map(|time| (time / STEP_SECONDS) as usize);
        self.saved_fractions[start..end].iter().sum::<f64>() / (end - start) as f64
    }

    fn find_first_refusal_time(&self) -> Option<f64> {
        let index = self.saved_fractions.iter().position(|&fraction| fraction < 1.0)?;
        Some(index as f64 * STEP_SECONDS)
    }
}

impl Model {
    /// Returns the part of the load that the slow group can carry.
    fn compute_capacity_fraction(&self) -> f64 {
        let packet_rate = (self.load * INTERVAL_SECONDS + COVER_COUNT) / self.slow_group.unwrap().1;
        (packet_rate - COVER_COUNT / INTERVAL_SECONDS) / self.load
    }

    fn run(&self, seed: u64) -> Outcome {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut draw_factor = |deviation: f64| {
            let normal_value = (0..12).map(|_| rng.random::<f64>()).sum::<f64>() - 6.0;
            (deviation * normal_value).exp()
        };
        let mut finish_times = [0.0_f64; 3];
        let mut start_batch = |now: f64, group: usize, tip_count: f64| {
            let slow_group =
                self.slow_group.filter(|item| item.0 == group && SLOW_SECONDS.contains(&now));
            let fullness = (tip_count + COVER_COUNT) / (self.load * INTERVAL_SECONDS + COVER_COUNT);
            let work_seconds = slow_group.map_or(self.work_seconds, |item| item.1) * fullness;
            let start_time = now + self.latency_seconds * draw_factor(self.deviation / 2.0);
            finish_times[group] =
                start_time.max(finish_times[group]) + work_seconds * draw_factor(self.deviation);
            finish_times[group]
        };
        let mut controller =
            Controller::new(3, COVER_COUNT, Duration::from_secs_f64(INTERVAL_SECONDS));
        let (mut batches, mut outcome) = (Vec::<Batch>::new(), Outcome::default());
        let (mut certified_batches, mut number) = ([BatchNumber(0); 3], BatchNumber(0));
        let (mut unbatched_count, mut burst_seconds, max_rate) = (0.0, 0.0_f64, 1.07 * self.load);
        for step in 1..=(END_SECONDS / STEP_SECONDS) as u32 {
            let now = f64::from(step) * STEP_SECONDS;
            let load = Load {
                groups: &[],
                fault_count: 2,
                link_delay: Duration::from_millis(self.link_delay_ms),
                unbatched_count: unbatched_count as u64,
                max_rate,
            };
            let elapsed = Duration::from_secs_f64(STEP_SECONDS);
            let limit =
                controller.update_rate_limit(elapsed, &load, |group| certified_batches[group]);
            let rate = limit.unwrap_or(max_rate);
            let offered_count = self.load * (now / RAMP_SECONDS).min(1.0) * STEP_SECONDS;
            burst_seconds = (burst_seconds - STEP_SECONDS).max(0.0);
            let saved_count = offered_count.min((2.0 - burst_seconds) * rate);
            burst_seconds += saved_count / rate.max(1.0);
            unbatched_count += saved_count;
            outcome.saved_fractions.push(saved_count / offered_count);
            if now % INTERVAL_SECONDS == 0.0 {
                // The packets that have arrived during the agreement wait for the next batch.
                let tip_count =
                    unbatched_count * INTERVAL_SECONDS / (INTERVAL_SECONDS + AGREEMENT_SECONDS);
                (unbatched_count, number) = (unbatched_count - tip_count, number.next());
                controller.handle_decision(number, vec![tip_count as u64]);
                let first_receipt_time = now - INTERVAL_SECONDS - AGREEMENT_SECONDS;
                let finish_time = start_batch(now, 0, tip_count);
                batches.push(Batch {
                    number,
                    tip_count,
                    first_receipt_time,
                    group: 0,
                    finish_time,
                });
            }
            for batch in
                batches.iter_mut().filter(|batch| batch.group < 3 && batch.finish_time <= now)
            {
                certified_batches[batch.group] = batch.number;
                batch.group += 1;
                if batch.group < 3 {
                    batch.finish_time = start_batch(now, batch.group, batch.tip_count);
                } else if batch.tip_count > 100.0 {
                    outcome.deliveries.push((batch.first_receipt_time, now));
                }
            }
        }
        outcome
    }

    fn compute_mean(&self, measure: impl Fn(&Outcome) -> f64) -> f64 {
        (0..SEED_COUNT).map(|seed| measure(&self.run(seed))).sum::<f64>() / SEED_COUNT as f64
    }
}

#[test]
fn groups_that_stall_for_the_highest_latency_cause_no_refusal() {
    for (link_delay_ms, latency_seconds) in [(0, 5.5), (170, 5.5), (300, 6.25)] {
        let model =
            Model { link_delay_ms, latency_seconds, work_seconds: 0.0, deviation: 0.0, ..NEAR };
        assert_eq!(model.run(0).find_first_refusal_time(), None, "{link_delay_ms} ms");
    }
}

#[test]
fn single_slow_batches_cause_few_refusals() {
    for (model, min_fraction) in [(NEAR, 0.999), (FAR, 0.97)] {
        let fraction =
            model.compute_mean(|outcome| outcome.compute_saved_fraction(0.0..END_SECONDS));
        assert!(fraction > min_fraction, "{fraction} of the load at {} ms", model.link_delay_ms);
    }
}

#[test]
fn slow_group_gets_85_percent_of_its_capacity_in_time_and_the_limit_ends_with_the_fault() {
    for slow_group in (0..3).flat_map(|group| [(group, 4.5), (group, 7.0)]) {
        let model = Model { slow_group: Some(slow_group), ..NEAR };
        let fraction = model.compute_mean(|outcome| outcome.compute_saved_fraction(80.0..160.0));
        let ratio = fraction / model.compute_capacity_fraction();
        assert!(ratio > 0.85, "{slow_group:?}: {ratio} of the capacity");
        let late_fraction = model.compute_mean(|outcome| {
            let deliveries =
                outcome.deliveries.iter().filter(|item| item.0 > SLOW_SECONDS.start + 20.0);
            deliveries.clone().filter(|item| item.1 - item.0 > 29.0).count() as f64
                / deliveries.count() as f64
        });
        assert!(late_fraction < 0.1, "{slow_group:?}: {late_fraction} of the batches are late");
        let fraction =
            model.compute_mean(|outcome| outcome.compute_saved_fraction(185.0..END_SECONDS));
        assert!(fraction > 0.99, "{slow_group:?}: {fraction} of the load after the fault");
    }
}

#[test]
fn very_slow_group_causes_refusals_within_10_s_of_its_first_slow_batch() {
    for group in 0..3 {
        let model = Model { slow_group: Some((group, 20.0)), deviation: 0.0, ..NEAR };
        // The batches reach a group at most one interval apart.
        let seconds =
            model.run(0).find_first_refusal_time().unwrap() - SLOW_SECONDS.start - INTERVAL_SECONDS;
        assert!(seconds < 10.0, "group {group}: {seconds} s");
    }
}
