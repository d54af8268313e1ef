//! A model of the attack on the sender of a long tip, among the open pages of a small network.
//!
//! The newsroom knows the batch of each part. The observer knows, for every packet of every page,
//! its slot, its batch and the time of its receipt. Both know the page's pacing, and apply Bayes'
//! rule. A page is a candidate while its likelihood is above zero.

use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::Result;
use qmix_client::source::{Pacing, Timing};
use qmix_crypto::MAX_PART_COUNT;
use qmix_protocol::directory::Parameters;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Exp1;
use rayon::prelude::*;
use serde::Serialize;
use strum::VariantArray;

use crate::report::write_json;

/// The share of the pages that must remain, on average, in every row that is no control.
const GOAL_FRACTION: f64 = 0.75;
/// The share of the gateways that cheat.
const BYZANTINE_FRACTION: f64 = 2.0 / 7.0;
/// The tip is written after this many intervals, and its parts leave within `SLOT_COUNT`.
const START_SLOT_COUNT: f64 = 40.0;
const SLOT_COUNT: usize = 1000;
/// A batch ends up to one link delay before or after its time.
const MAX_LINK_SECONDS: f64 = 0.3;
/// The mean of the exponential time in which Tor builds a circuit. It is an assumption.
const CIRCUIT_SECONDS: f64 = 1.5;
const GAP_SAMPLE_COUNT: usize = 100_000;
/// The time from the advertisement of an epoch to the end of the previous one's last batch, and from
/// there to the end of the next batch.
const GRACE_SECONDS: f64 = 2.25;
const FIRST_BATCH_SECONDS: f64 = 2.5;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[arg(long, default_value = "200")]
    pages: NonZeroUsize,
    /// The number of packets of the tip.
    #[arg(long, default_value_t = MAX_PART_COUNT)]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=i64::from(MAX_PART_COUNT)))]
    parts: u8,
    #[arg(long, default_value_t = Parameters::default().page_interval_ms)]
    page_interval_ms: u32,
    #[arg(long, default_value_t = Parameters::default().proxy_page_interval_ms)]
    proxy_page_interval_ms: u32,
    /// Puts one part into an epoch's last batch, and advertises the next epoch this long after that
    /// batch starts. Relays use 3050, or 1717 under load.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1000..=10_000))]
    advertisement_ms: Option<u32>,
    #[arg(long, default_value = "400")]
    trials: NonZeroUsize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Where to write the JSON report.
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, VariantArray)]
enum Case {
    HonestGateways,
    /// Byzantine members answer no health check.
    SilentGateways,
    /// Byzantine members pass the health check and drop the packet.
    CensoringGateways,
    /// A part takes the first slot after the previous part's receipt.
    ControlWithoutGap,
    /// Slots form a Poisson process with a mean interval of 120 s.
    ControlWithRareSlots,
    /// Each connection first builds a circuit.
    ProxyWithHonestGateways,
    ProxyWithSilentGateways,
    ProxyWithCensoringGateways,
    /// A full batch starts after `min_batch_interval_ms`.
    ControlWithShortBatches,
}

impl Case {
    fn is_control(self) -> bool {
        use Case::*;
        matches!(self, ControlWithoutGap | ControlWithRareSlots | ControlWithShortBatches)
    }

    fn has_proxy(self) -> bool {
        use Case::*;
        matches!(
            self,
            ProxyWithHonestGateways | ProxyWithSilentGateways | ProxyWithCensoringGateways
        )
    }
}

#[derive(Serialize)]
struct Row {
    case: Case,
    mean_candidate_count: f64,
    /// One trial in 20 leaves fewer candidates.
    low_candidate_count: usize,
    /// The probability that the most likely page is the sender.
    guess_probability: f64,
}

#[derive(Serialize)]
struct Report {
    passed: bool,
    rows: Vec<Row>,
}

/// Times are in seconds.
#[derive(Clone, Copy)]
struct Packet {
    slot_time: f64,
    receipt_time: f64,
    batch: u64,
}

/// The batches of one trial.
struct Schedule {
    end_times: Vec<f64>,
    /// An epoch's last batch, and the time from which gateways advertise the next epoch.
    epoch_change: Option<(u64, f64)>,
}

impl Schedule {
    /// Returns the batch of a packet that a gateway's answer at `health_time` has assigned to an epoch.
    /// One that misses its epoch is replaced in time for the next epoch's second batch.
    fn find_batch(&self, health_time: f64, saved_time: f64) -> u64 {
        let batch = self.end_times.partition_point(|&time| time <= saved_time) as u64;
        match self.epoch_change {
            Some((last_batch, time)) if health_time >= time => batch.max(last_batch + 1),
            Some((last_batch, _)) if batch > last_batch => batch.max(last_batch + 2),
            _ => batch,
        }
    }
}

/// Prints the table, and returns whether the defaults meet the goal and the controls miss it.
pub fn run_command(arguments: Arguments) -> Result<bool> {
    let Arguments { page_interval_ms, proxy_page_interval_ms, .. } = arguments;
    let parameters =
        Parameters { page_interval_ms, proxy_page_interval_ms, ..Parameters::default() };
    parameters.validate().map_err(anyhow::Error::msg)?;
    let estimate_row = |&case| Model::new(case, &parameters).estimate_row(&arguments);
    let rows = Vec::from_iter(Case::VARIANTS.iter().map(estimate_row));
    println!(
        "| Case | Mean candidates | 5th percentile | Best guess is right |\n|---|---|---|---|"
    );
    for Row { case, mean_candidate_count, low_candidate_count, guess_probability } in &rows {
        let percent = guess_probability * 100.0;
        println!(
            "| {case:?} | {mean_candidate_count:.1} | {low_candidate_count} | {percent:.1}% |"
        );
    }
    let goal = GOAL_FRACTION * arguments.pages.get() as f64;
    let passed = rows.iter().all(|row| (row.mean_candidate_count < goal) == row.case.is_control());
    println!("{}", if passed { "PASSED" } else { "FAILED" });
    if let Some(path) = &arguments.report {
        write_json(path, &Report { passed, rows })?;
    }
    Ok(passed)
}

struct Model {
    case: Case,
    pacing: Pacing,
    batch_seconds: f64,
    /// Sorted samples of the time after a receipt in which no part leaves.
    gaps: Vec<f64>,
}

impl Model {
    fn new(case: Case, parameters: &Parameters) -> Self {
        let (pacing, rng) =
            (Pacing::new(parameters, case.has_proxy()), &mut ChaCha8Rng::seed_from_u64(0));
        let mut gaps = match case {
            Case::ControlWithoutGap | Case::ControlWithRareSlots => vec![0.0],
            _ => (0..GAP_SAMPLE_COUNT).map(|_| pacing.draw_tip_gap(rng).as_secs_f64()).collect(),
        };
        gaps.sort_by(f64::total_cmp);
        // No load makes the entry group's batches shorter.
        let batch_seconds = match case {
            Case::ControlWithShortBatches => f64::from(parameters.min_batch_interval_ms) / 1e3,
            _ => parameters.get_min_batch_interval().as_secs_f64(),
        };
        Self { case, pacing, batch_seconds, gaps }
    }

    fn estimate_row(&self, arguments: &Arguments) -> Row {
        let run_trial = |trial: usize| {
            let rng = &mut ChaCha8Rng::seed_from_u64(arguments.seed);
            rng.set_stream(trial as u64);
            let schedule = self.draw_schedule(arguments.advertisement_ms, rng);
            let mut pages =
                Vec::from_iter((0..arguments.pages.get()).map(|_| self.draw_page(&schedule, rng)));
            let batches = loop {
                let batches = self.draw_part_batches(&pages[0], arguments.parts, rng);
                if schedule.epoch_change.is_none_or(|(last_batch, _)| batches.contains(&last_batch))
                {
                    break batches;
                }
                pages[0] = self.draw_page(&schedule, rng);
            };
            let likelihoods =
                Vec::from_iter(pages.iter().map(|page| self.compute_likelihood(page, &batches)));
            assert!(likelihoods[0] > 0.0, "the adversary has ruled out the sender");
            let maximum = likelihoods.iter().copied().fold(0.0, f64::max);
            let candidate_count = likelihoods.iter().filter(|&&value| value > 0.0).count();
            (candidate_count, maximum / likelihoods.iter().sum::<f64>())
        };
        let trial_count = arguments.trials.get();
        let (mut counts, probabilities): (Vec<_>, Vec<_>) =
            (0..trial_count).into_par_iter().map(run_trial).unzip();
        counts.sort_unstable();
        Row {
            case: self.case,
            mean_candidate_count: counts.iter().sum::<usize>() as f64 / trial_count as f64,
            low_candidate_count: counts[trial_count / 20],
            guess_probability: probabilities.iter().sum::<f64>() / trial_count as f64,
        }
    }

    fn get_mean_interval(&self) -> f64 {
        match self.case {
            Case::ControlWithRareSlots => 120.0,
            _ => self.pacing.get_slot_interval().as_secs_f64(),
        }
    }

    fn draw_schedule(&self, advertisement_ms: Option<u32>, rng: &mut ChaCha8Rng) -> Schedule {
        let batch_count =
            (SLOT_COUNT as f64 * self.get_mean_interval() / self.batch_seconds) as u32;
        let draw_end_time = |batch| {
            f64::from(batch) * self.batch_seconds
                + rng.random_range(-MAX_LINK_SECONDS..MAX_LINK_SECONDS)
        };
        let mut end_times = Vec::from_iter((1..=2 * batch_count).map(draw_end_time));
        let epoch_change = advertisement_ms.map(|milliseconds| {
            // The latest time at which the tip is written, so that any of its parts can be in that batch.
            let start_time = 2.0 * START_SLOT_COUNT * self.get_mean_interval();
            let last_batch = end_times.partition_point(|&time| time <= start_time);
            let wait = f64::from(milliseconds) / 1e3;
            for (index, seconds) in
                [(last_batch, wait + GRACE_SECONDS), (last_batch + 1, FIRST_BATCH_SECONDS)]
            {
                end_times[index..]
                    .iter_mut()
                    .for_each(|time| *time += seconds - self.batch_seconds);
            }
            (last_batch as u64, end_times[last_batch - 1] + wait)
        });
        Schedule { end_times, epoch_change }
    }

    /// Returns the time until a new connection can start, and its round trip.
    fn draw_connection(&self, rng: &mut ChaCha8Rng) -> (f64, f64) {
        match self.case.has_proxy() {
            true => (CIRCUIT_SECONDS * rng.sample::<f64, _>(Exp1), rng.random_range(0.3..1.5)),
            false => (0.0, rng.random_range(0.1..2.0 * MAX_LINK_SECONDS)),
        }
    }

    fn draw_page(&self, schedule: &Schedule, rng: &mut ChaCha8Rng) -> Vec<Packet> {
        let timing = if self.case.has_proxy() { Timing::PROXIED } else { Timing::DIRECT };
        let mut slot_time = self.get_mean_interval() * rng.random::<f64>();
        let draw_packet = |_| {
            slot_time += match self.case {
                Case::ControlWithRareSlots => self.get_mean_interval() * rng.sample::<f64, _>(Exp1),
                _ => self.pacing.draw_slot_delay(rng).as_secs_f64(),
            };
            let (setup_time, round_trip) = self.draw_connection(rng);
            let byzantine_delay = match self.case {
                Case::SilentGateways | Case::ProxyWithSilentGateways => {
                    timing.health_hedge_delay.as_secs_f64()
                }
                Case::CensoringGateways | Case::ProxyWithCensoringGateways => {
                    timing.hedge_budget.as_secs_f64()
                }
                _ => 0.0,
            };
            let delay = if rng.random_bool(BYZANTINE_FRACTION) { byzantine_delay } else { 0.0 };
            // The connection takes two round trips, and the lane's certificate up to one and a half.
            let saved_time =
                slot_time + delay + setup_time + 2.5 * round_trip + rng.random_range(0.2..0.9);
            let is_censoring =
                matches!(self.case, Case::CensoringGateways | Case::ProxyWithCensoringGateways);
            let health_time =
                slot_time + if is_censoring { 0.0 } else { delay } + setup_time + 1.5 * round_trip;
            let batch = schedule.find_batch(health_time, saved_time);
            Packet { slot_time, receipt_time: saved_time + round_trip / 2.0, batch }
        };
        (0..SLOT_COUNT).map(draw_packet).collect()
    }

    fn draw_part_batches(&self, page: &[Packet], part_count: u8, rng: &mut ChaCha8Rng) -> Vec<u64> {
        let mut time = self.get_mean_interval() * START_SLOT_COUNT * rng.random_range(1.0..2.0);
        let draw_batch = |_| {
            let packet = page[page.partition_point(|packet| packet.slot_time < time)];
            time = packet.receipt_time + self.gaps[rng.random_range(0..self.gaps.len())];
            packet.batch
        };
        (0..part_count).map(draw_batch).collect()
    }

    /// Sums over all assignments of the parts to packets of `page` that are in `batches`.
    fn compute_likelihood(&self, page: &[Packet], batches: &[u64]) -> f64 {
        let list_indexes = |batch| (1..page.len()).filter(move |&index| page[index].batch == batch);
        let count_gaps_below = |seconds| self.gaps.partition_point(|&gap| gap <= seconds);
        // The first part takes the slot after a uniformly random time.
        let weigh_first = |index: usize| (index, page[index].slot_time - page[index - 1].slot_time);
        let mut weights = Vec::from_iter(list_indexes(batches[0]).map(weigh_first));
        for &batch in &batches[1..] {
            let weigh_next = |index: usize| {
                let terms = weights.iter().map(|&(previous, weight)| {
                    let [earliest, latest] = [index - 1, index].map(|index| {
                        count_gaps_below(page[index].slot_time - page[previous].receipt_time)
                    });
                    weight * (latest - earliest) as f64 / self.gaps.len() as f64
                });
                (index, terms.sum())
            };
            weights = list_indexes(batch).map(weigh_next).collect();
        }
        weights.iter().map(|(_, weight)| weight).sum()
    }
}
