//! The `simulate` command.

use std::num::NonZeroUsize;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use anyhow::{Result, bail, ensure};
use qmix_protocol::{MemberIndex, MemberSet};

use super::attacks::{ATTACK_KINDS, iter_faulty_sets, run_attacks, search_attacks};
use super::{Specification, Summary, map_in_parallel, run_scenario, run_seed};
use crate::history::HistoryWriter;
use crate::report::write_json;
use crate::scenario::{FaultKind, Scenario};

#[derive(Debug, clap::Args)]
#[command(subcommand_negates_reqs = true)]
pub struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    /// The seeds to run: one number, or START..END without END.
    #[arg(long, required = true, value_parser = parse_seeds)]
    seeds: Option<Range<u64>>,
    /// Prints every fault and action of one seed or scenario.
    #[arg(long, global = true)]
    trace: bool,
    /// Number of runs in parallel [default: the number of cores].
    #[arg(long, global = true)]
    threads: Option<NonZeroUsize>,
    /// Starts no further seed after a failure.
    #[arg(long)]
    fail_fast: bool,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Predicts the result of a scenario from a model of links and processors.
    Scenario {
        scenario: PathBuf,
        #[command(flatten)]
        specification: Specification,
        /// Where to write the JSON report.
        #[arg(long, value_name = "FILE")]
        report: Option<PathBuf>,
        /// Where to write the history, as JSON Lines.
        #[arg(long, value_name = "FILE")]
        history: Option<PathBuf>,
    },
    /// Runs a scenario once for each kind of fault and each set of f members, and prints the worst.
    Attacks {
        scenario: PathBuf,
        #[command(flatten)]
        specification: Specification,
        /// The kinds, separated by commas. Those joined by `+`, as in flood+stall, apply at once
        /// [default: crashes, partitions and all Byzantine kinds].
        #[arg(long, value_delimiter = ',', value_parser = parse_kinds)]
        kinds: Option<Vec<KindCombination>>,
        /// The sets of faulty members, one digit for each member, as in 01,25 [default: all sets of f].
        #[arg(long, value_delimiter = ',', value_parser = parse_members)]
        members: Option<Vec<MemberSet>>,
    },
    /// Searches for the faults, within f per group, under which a scenario's slowest tip takes longest.
    Search {
        scenario: PathBuf,
        #[command(flatten)]
        specification: Specification,
        /// Each round runs 8 variants.
        #[arg(long, default_value = "20")]
        rounds: NonZeroUsize,
        /// Gives all faults the same members, instead of moving them between members.
        #[arg(long)]
        fixed_members: bool,
        /// Where to write the worst scenario.
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
}

type KindCombination = Vec<FaultKind>;

fn parse_kinds(text: &str) -> Result<KindCombination> {
    text.split('+').map(|name| Ok(serde_json::from_value(name.into())?)).collect()
}

fn parse_members(text: &str) -> Result<MemberSet> {
    let parse_member = |digit: char| match digit.to_digit(7) {
        Some(index) => Ok(MemberIndex(index as u8)),
        None => bail!("member {digit:?} is not a digit from 0 to 6"),
    };
    text.chars().map(parse_member).collect()
}

fn parse_seeds(text: &str) -> Result<Range<u64>> {
    let seeds = match text.split_once("..") {
        Some((start, end)) => start.parse()?..end.parse()?,
        None => text.parse().map(|seed: u64| seed..seed.saturating_add(1))?,
    };
    ensure!(!seeds.is_empty(), "the range {text} is empty");
    Ok(seeds)
}

/// Returns whether all runs passed.
pub fn run_command(arguments: Arguments) -> Result<bool> {
    let Arguments { command, seeds, trace, threads, fail_fast } = arguments;
    let thread_count = threads.map_or_else(std::thread::available_parallelism, Ok)?.get();
    match command {
        None => run_seeds(seeds.unwrap_or_default(), thread_count, trace, fail_fast),
        Some(Command::Scenario { scenario, specification, report: report_path, history }) => {
            let scenario = Scenario::load(&scenario)?;
            let history = history.as_deref().map(HistoryWriter::create).transpose()?;
            let report = run_scenario(&scenario, specification, history, trace)?;
            println!("{report}");
            report_path.iter().try_for_each(|path| write_json(path, &report))?;
            Ok(report.passed)
        }
        Some(Command::Attacks { scenario, specification, kinds, members }) => {
            let scenario = Scenario::load(&scenario)?;
            let kinds = kinds.unwrap_or_else(|| ATTACK_KINDS.map(|kind| vec![kind]).into());
            let sets = members.unwrap_or_else(|| iter_faulty_sets(&scenario).collect());
            let cases = kinds.iter().flat_map(|item| sets.iter().map(|&set| (item.clone(), set)));
            Ok(run_attacks(&scenario, specification, cases.collect(), thread_count))
        }
        Some(Command::Search { scenario, specification, rounds, fixed_members, output }) => {
            let scenario = Scenario::load(&scenario)?;
            let seconds = search_attacks(
                &scenario,
                specification,
                rounds.get(),
                fixed_members,
                thread_count,
                &output,
            )?;
            Ok(seconds <= scenario.expectations.max_delivery_seconds)
        }
    }
}

/// Prints each failure and the totals.
fn run_seeds(seeds: Range<u64>, thread_count: usize, trace: bool, fail_fast: bool) -> Result<bool> {
    ensure!(!trace || seeds.end - seeds.start == 1, "--trace takes one seed, not {seeds:?}");
    let (start_time, is_stopping) = (Instant::now(), AtomicBool::new(false));
    let seeds = seeds.take_while(|_| !is_stopping.load(Ordering::Relaxed));
    let results = map_in_parallel(seeds, thread_count, |seed| {
        let result = run_seed(seed, trace);
        if let Err(error) = &result {
            println!("seed {seed} failed: {error:#}");
            is_stopping.store(fail_fast, Ordering::Relaxed);
        }
        result.ok()
    });
    let summaries: Vec<_> = results.iter().flatten().collect();
    let sum =
        |get_count: fn(&Summary) -> usize| summaries.iter().copied().map(get_count).sum::<usize>();
    println!(
        "{} of {} seeds passed in {:.1?} on {thread_count} threads: {} virtual seconds, {} events, \
         {} tips, {} decisions ({} after a view change, {} in coin views), {} detected and {} \
         undetected rollbacks",
        summaries.len(),
        results.len(),
        start_time.elapsed(),
        sum(|summary| summary.virtual_time.as_millis() as usize) / 1000,
        sum(|summary| summary.event_count as usize),
        sum(|summary| summary.tip_count),
        sum(|summary| summary.decision_count),
        sum(|summary| summary.view_change_count),
        sum(|summary| summary.coin_decision_count),
        sum(|summary| summary.detected_rollback_count),
        sum(|summary| summary.undetected_rollback_count),
    );
    Ok(summaries.len() == results.len())
}
