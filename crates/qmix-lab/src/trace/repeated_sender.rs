//! A model of the attack on a source that writes to one mailbox again and again.
//!
//! The adversary watches the source's connection and has f members in each group. It knows the
//! batches that hold the source's packets, their entries per bucket, and every mailbox's popularity.
//! It applies Bayes' rule. The cover is spread evenly over the selector ranges, with or without a bucket.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use qmix::arguments::parse_seconds;
use qmix::authority::{DEFAULT_BUCKET_SIZE, Newsroom, add_mailboxes};
use qmix_client::source::Pacing;
use qmix_crypto::Digest;
use qmix_crypto::packet::SelectorRanges;
use qmix_newsroom::NewsroomKey;
use qmix_protocol::directory::{Directory, Parameters};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Poisson, StandardNormal};
use rayon::prelude::*;
use serde::Serialize;

use crate::report::write_json;

const ZIPF_EXPONENT: f64 = 1.1;
/// Tips per second in one cascade of a busy network.
const BUSY_RATE: f64 = 3000.0;
const TIP_COUNTS: [u32; 4] = [1, 10, 100, 1000];
/// Without client cover, the batches of this many tips are evaluated one by one, since an empty
/// bucket rules itself out. Otherwise the adversary uses sums over batches, which lose little once
/// the noise is large.
const MAX_SINGLE_TIP_COUNT: u32 = 100;
/// A simulated adversary that is this sure of the bucket stops observing.
const CERTAINTY: f64 = 1.0 - 1e-9;
/// With equal popularity, after one tip.
const EQUAL_POPULARITY_GOAL: f64 = 1.0 / 500.0;
/// Under Zipf, after 1,000 tips.
const ZIPF_GOAL: f64 = 1.0 / 4.0;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The goals apply to the default.
    #[arg(long, default_value = "4000")]
    mailboxes: NonZeroUsize,
    #[arg(long, default_value_t = DEFAULT_BUCKET_SIZE)]
    bucket_size: NonZeroUsize,
    /// The factor by which the authority typically misjudges a newsroom's popularity.
    #[arg(long, value_name = "FACTOR", default_value_t = 1)]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=10))]
    popularity_error: u8,
    /// The authority gives no popularities.
    #[arg(long, conflicts_with = "popularity_error")]
    unranked: bool,
    /// The mean time between the packets of a source with cover [default: that of the client].
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    cover_interval: Option<Duration>,
    /// The mean time between the tips of a source with cover.
    #[arg(long, value_name = "SECONDS", default_value = "86400", value_parser = parse_seconds)]
    tip_interval: Duration,
    /// Only the exit group is private, so the adversary knows the slice of the source's packet. It
    /// floods each batch to get the most slices.
    #[arg(long)]
    only_exit_private: bool,
    /// The number of simulated sources in each row.
    #[arg(long, default_value = "4000")]
    trials: NonZeroUsize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Where to write the JSON report.
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
}

/// The probability that the adversary's best guess is right.
#[derive(Clone, Copy, Debug, Default, Serialize)]
struct Success {
    tip_count: u32,
    bucket: f64,
    mailbox: f64,
}

#[derive(Debug, Serialize)]
struct Row {
    is_zipf: bool,
    is_busy: bool,
    has_client_cover: bool,
    /// Starts with the best guess without observation, as `tip_count` 0.
    successes: Vec<Success>,
}

#[derive(Serialize)]
struct Report {
    passed: bool,
    rows: Vec<Row>,
}

/// Shares of all tips.
#[derive(Clone, Copy, Default)]
struct Bucket {
    share: f64,
    largest_mailbox_share: f64,
}

/// Prints the table and returns whether every row meets its goal.
pub fn run_command(arguments: Arguments) -> Result<bool> {
    let default_interval = Pacing::new(&Parameters::default(), false).get_slot_interval();
    let slot_interval = arguments.cover_interval.unwrap_or(default_interval);
    let packets_per_tip = arguments.tip_interval.div_duration_f64(slot_interval).max(1.0);
    let slice_count = if arguments.only_exit_private {
        qmix_crypto::LayerLayout::new(2)?.max_slice_count()
    } else {
        1
    };
    let mut rows = Vec::new();
    for is_zipf in [false, true] {
        let buckets = build_buckets(&arguments, if is_zipf { ZIPF_EXPONENT } else { 0.0 })?;
        for (is_busy, has_client_cover) in
            [(false, false), (false, true), (true, false), (true, true)]
        {
            let rate = if is_busy { BUSY_RATE } else { 0.0 };
            let packets_per_tip = if has_client_cover { packets_per_tip } else { 1.0 };
            let model = Model::new(&buckets, rate, packets_per_tip, slice_count.into());
            let successes = model.estimate_successes(arguments.trials.get(), arguments.seed);
            rows.push(Row { is_zipf, is_busy, has_client_cover, successes });
        }
    }
    print_table(&rows);
    let passed = rows.iter().all(|row| match row.is_zipf {
        true => row.successes[TIP_COUNTS.len()].mailbox <= ZIPF_GOAL,
        false => row.successes[1].mailbox <= EQUAL_POPULARITY_GOAL,
    });
    println!("{}", if passed { "PASSED" } else { "FAILED" });
    if let Some(path) = &arguments.report {
        write_json(path, &Report { passed, rows })?;
    }
    Ok(passed)
}

fn print_table(rows: &[Row]) {
    println!("Chance in percent of naming the bucket / the mailbox, by number of tips\n");
    println!("| Popularity | Network | Client cover | No observation | 1 | 10 | 100 | 1,000 |");
    println!("|---|---|---|---|---|---|---|---|");
    let format_percent = |value: f64| {
        let decimal_count = (-value.log10()).clamp(1.0, 3.0) as usize;
        format!("{:.decimal_count$}", value * 100.0)
    };
    for row in rows {
        let popularity = if row.is_zipf { "Zipf 1.1" } else { "equal" };
        let network = if row.is_busy { "busy" } else { "idle" };
        print!(
            "| {popularity} | {network} | {} |",
            if row.has_client_cover { "yes" } else { "no" }
        );
        for success in &row.successes {
            print!(" {} / {} |", format_percent(success.bucket), format_percent(success.mailbox));
        }
        println!();
    }
}

/// Assigns the mailboxes, listed in random order, as the authority does.
fn build_buckets(arguments: &Arguments, exponent: f64) -> Result<Vec<Bucket>> {
    let mut rng = ChaCha8Rng::seed_from_u64(arguments.seed);
    let mut weights: Vec<f64> =
        (1..=arguments.mailboxes.get()).map(|rank| (rank as f64).powf(-exponent)).collect();
    weights.shuffle(&mut rng);
    let key = NewsroomKey::from_seed([1; 32]).get_public();
    let build_newsroom = |(index, weight): (usize, &f64)| {
        let error = f64::from(arguments.popularity_error).powf(rng.sample(StandardNormal));
        let popularity = (!arguments.unranked).then_some((weight * error * 1e12) as u64);
        Newsroom { name: index.to_string(), key, popularity }
    };
    let newsrooms: Vec<_> = weights.iter().enumerate().map(build_newsroom).collect();
    let (cascades, mailboxes) = Default::default();
    let mut directory = Directory {
        network: Digest::default(),
        version: 1,
        cascades,
        bucket_count: 0,
        mailboxes,
        ..Directory::default()
    };
    add_mailboxes(&mut directory, &newsrooms, arguments.bucket_size)?;
    let total_weight: f64 = weights.iter().sum();
    let mut buckets = vec![Bucket::default(); directory.bucket_count as usize];
    for (mailbox, weight) in directory.mailboxes.iter().zip(weights) {
        let (bucket, share) = (&mut buckets[mailbox.bucket.index()], weight / total_weight);
        bucket.share += share;
        bucket.largest_mailbox_share = bucket.largest_mailbox_share.max(share);
    }
    Ok(buckets)
}

struct Model<'a> {
    buckets: &'a [Bucket],
    /// For each bucket, the mean number of other entries that the adversary sees for each tip.
    noise: Vec<f64>,
    /// The source sends no cover.
    has_only_tips: bool,
}

impl<'a> Model<'a> {
    fn new(buckets: &'a [Bucket], tip_rate: f64, packets_per_tip: f64, slice_count: f64) -> Self {
        let parameters = Parameters::default();
        // Members report once half a minimum batch is waiting, within these bounds.
        let batch_seconds = (f64::from(parameters.min_batch_size) / 2.0 / tip_rate).clamp(
            f64::from(parameters.min_batch_interval_ms) / 1000.0,
            f64::from(parameters.max_batch_wait_ms) / 1000.0,
        );
        let relay_cover = f64::from(parameters.min_batch_size) / slice_count;
        let range_count = f64::from(SelectorRanges::new(buckets.len() as u32).count());
        let cover = (packets_per_tip * relay_cover + packets_per_tip - 1.0) / range_count;
        let other_tips = packets_per_tip * tip_rate * batch_seconds / slice_count;
        let noise = buckets.iter().map(|bucket| cover + other_tips * bucket.share).collect();
        Self { buckets, noise, has_only_tips: packets_per_tip == 1.0 }
    }

    fn estimate_successes(&self, trial_count: usize, seed: u64) -> Vec<Success> {
        let cumulative_shares = self.buckets.iter().scan(0.0, |sum, bucket| {
            *sum += bucket.share;
            Some(*sum)
        });
        let cumulative_shares: Vec<f64> = cumulative_shares.collect();
        let run_trial = |trial: usize| {
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            rng.set_stream(trial as u64 + 1);
            // Stratified sampling: the trials cover the recipients in proportion to popularity.
            let quantile = (trial as f64 + 0.5) / trial_count as f64;
            self.run_trial(cumulative_shares.partition_point(|&sum| sum < quantile), &mut rng)
        };
        let trials: Vec<_> = (0..trial_count).into_par_iter().map(run_trial).collect();
        let average = |index: usize| {
            let successes = trials.iter().map(|trial| trial[index]);
            Success {
                tip_count: trials[0][index].tip_count,
                bucket: successes.clone().map(|item| item.bucket).sum::<f64>() / trial_count as f64,
                mailbox: successes.map(|item| item.mailbox).sum::<f64>() / trial_count as f64,
            }
        };
        (0..=TIP_COUNTS.len()).map(average).collect()
    }

    /// The posterior of the best guess is an unbiased estimate of its success, and varies far less
    /// than the outcome of the guess.
    fn run_trial(&self, true_bucket: usize, rng: &mut ChaCha8Rng) -> Vec<Success> {
        let mut log_likelihoods = vec![0.0; self.buckets.len()];
        let mut success = self.evaluate_posterior(&log_likelihoods, 0);
        let mut successes = vec![success];
        for tip_count in TIP_COUNTS {
            while success.tip_count < tip_count && success.bucket < CERTAINTY {
                let step = if self.has_only_tips && success.tip_count < MAX_SINGLE_TIP_COUNT {
                    1
                } else {
                    tip_count - success.tip_count
                };
                self.observe_tips(&mut log_likelihoods, true_bucket, step.into(), rng);
                success = self.evaluate_posterior(&log_likelihoods, success.tip_count + step);
            }
            successes.push(Success { tip_count, ..success });
        }
        successes
    }

    /// Draws each bucket's entries in the batches of `tip_count` tips, and adds the log of
    /// P(entries - tip_count) / P(entries) under the bucket's Poisson noise.
    fn observe_tips(
        &self,
        log_likelihoods: &mut [f64],
        true_bucket: usize,
        tip_count: f64,
        rng: &mut ChaCha8Rng,
    ) {
        let candidates = log_likelihoods.iter_mut().enumerate().filter(|(_, sum)| sum.is_finite());
        for (bucket, sum) in candidates {
            let mean = self.noise[bucket] * tip_count;
            let noise = rng.sample(Poisson::new(mean).expect("cover makes the mean positive"));
            let count = noise + if bucket == true_bucket { tip_count } else { 0.0 };
            // The log-gamma function is infinite at 0 and at the negative integers.
            *sum += libm::lgamma(count + 1.0)
                - libm::lgamma(count - tip_count + 1.0)
                - tip_count * mean.ln();
        }
    }

    fn evaluate_posterior(&self, log_likelihoods: &[f64], tip_count: u32) -> Success {
        let maximum = log_likelihoods.iter().copied().fold(f64::MIN, f64::max);
        let (mut total, mut bucket, mut mailbox) = (0.0, 0.0, 0.0);
        for (prior, log_likelihood) in self.buckets.iter().zip(log_likelihoods) {
            let likelihood = (log_likelihood - maximum).exp();
            total += prior.share * likelihood;
            bucket = f64::max(bucket, prior.share * likelihood);
            mailbox = f64::max(mailbox, prior.largest_mailbox_share * likelihood);
        }
        Success { tip_count, bucket: bucket / total, mailbox: mailbox / total }
    }
}
