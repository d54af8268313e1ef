//! A deterministic simulator that runs the production members of a whole cascade under faults.
//!
//! A seed determines the parameters, the faults and the order of all events. See
//! `docs/simulator.md`.

mod byzantine;
mod checker;
mod class;
mod deployment;
pub mod disk;
mod faults;
mod network;
mod node;
mod plan;
mod sources;
mod world;

use std::collections::BTreeSet;
use std::ops::Range;
use std::panic::{UnwindSafe, catch_unwind};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use qmix_crypto::Digest;
use qmix_protocol::directory::Parameters;
use qmix_protocol::{GroupIndex, MemberIndex, MemberSet, Peer, Time};
use rand::{Rng, SeedableRng};
use strum::VariantArray;

use byzantine::Behavior;
use class::Class;
use plan::{Effect, Fault, Filter, Plan, Role};
use world::World;

use crate::scenario::FaultKind;

/// The time for which tips are submitted in [`run_attack`].
const ATTACK_DURATION: Duration = Duration::from_secs(25);

type Random = rand_chacha::ChaCha8Rng;

/// What one run did.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Summary {
    pub virtual_time: Duration,
    pub event_count: u64,
    /// Shards that `Action::CancelShards` dropped.
    pub cancelled_shard_count: usize,
    pub decision_count: usize,
    /// Decisions after a view change, those in coin views included.
    pub view_change_count: usize,
    pub coin_decision_count: usize,
    pub tip_count: usize,
    /// The longest time from a receipt to the delivery.
    pub max_delivery_latency: Duration,
    pub detected_rollback_count: usize,
    pub undetected_rollback_count: usize,
    /// Covers every decision and batch certificate.
    pub digest: Digest,
}

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The seeds to run: one number, or START..END without END.
    #[arg(long, value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// Prints every fault and action of one seed.
    #[arg(long)]
    trace: bool,
    /// Number of seeds that run in parallel [default: the number of cores].
    #[arg(long)]
    threads: Option<std::num::NonZeroUsize>,
    /// Starts no further seed after a failure.
    #[arg(long)]
    fail_fast: bool,
}

fn parse_seeds(text: &str) -> Result<Range<u64>> {
    let seeds = match text.split_once("..") {
        Some((start, end)) => start.parse()?..end.parse()?,
        None => text.parse().map(|seed: u64| seed..seed.saturating_add(1))?,
    };
    ensure!(!seeds.is_empty(), "the range {text} is empty");
    Ok(seeds)
}

/// Runs one seed on one thread. The error describes the first failed check or panic.
pub fn run_seed(seed: u64, is_tracing: bool) -> Result<Summary> {
    run_world(|| World::new(seed, is_tracing))
}

/// Runs a cascade whose only faults are members that send mutated and generated messages.
pub fn fuzz_seed(seed: u64) -> Result<Summary> {
    run_world(|| {
        let mut rng = Random::seed_from_u64(seed);
        let mut plan = Plan::generate(0, &mut rng);
        let fuzzers = plan.iter_peers().filter(|peer| u64::from(peer.member.0) == seed % 4);
        plan.roles.extend(fuzzers.map(|peer| (peer, Role::Byzantine(vec![Behavior::Fuzz]))));
        World::from_plan(plan, rng, false)
    })
}

/// Runs 3 groups of 7 on links of 50 to 300 ms, with a tip every `tip_interval`. In each group the
/// `colluders` have the Byzantine fault `kind` from the start; `Kill` rotates over all members
/// instead. Computing takes no virtual time.
pub fn run_attack(
    seed: u64,
    kind: FaultKind,
    colluders: MemberSet,
    tip_interval: Duration,
) -> Result<Summary> {
    run_world(|| {
        let mut rng = Random::seed_from_u64(seed);
        let mut plan = Plan {
            member_count: 7,
            group_count: 3,
            parameters: Parameters { min_batch_size: 150, ..Parameters::default() },
            poll_interval: Duration::from_millis(10),
            max_link_delay: Duration::from_millis(320),
            heal_time: Time::default(),
            required_epoch_count: 0,
            source_times: ((0..).map(|index| Time(tip_interval * index)))
                .take_while(|time| time.0 < ATTACK_DURATION)
                .collect(),
            ..Plan::generate(0, &mut rng)
        };
        if kind == FaultKind::Kill {
            schedule_rolling_faults(&mut plan, &mut rng);
        } else {
            let attackers = plan.iter_peers().filter(|peer| colluders.contains(peer.member));
            plan.roles.extend(attackers.map(|peer| (peer, Role::Attacker(kind, colluders))));
        }
        World::from_plan(plan, rng, false)
    })
}

/// Runs one group of `member_count` in which f members are cut off while several epochs close, and
/// f others serve false archives. The sources lose their receipts, and confirm their tips only
/// afterwards, which takes the signature of every honest member.
pub fn run_missed_epochs(seed: u64, member_count: usize) -> Result<Summary> {
    run_world(|| {
        let mut rng = Random::seed_from_u64(seed);
        let [start, end] = [3, 50].map(|seconds| Time(Duration::from_secs(seconds)));
        let mut plan = Plan {
            member_count,
            group_count: 1,
            parameters: Parameters { min_batch_size: 1, epoch_seconds: 4, ..Parameters::default() },
            heal_time: end,
            source_times: (1..10).map(|index| start + Duration::from_secs(2 * index)).collect(),
            source_outage_end: end,
            ..Plan::generate(0, &mut rng)
        };
        let (mut peers, fault_count) = (plan.iter_peers(), member_count / 3);
        let role = Role::Byzantine(vec![Behavior::TamperWithData]);
        plan.roles.extend(peers.by_ref().take(fault_count).map(|peer| (peer, role.clone())));
        let absent: BTreeSet<_> = peers.take(fault_count).collect();
        let all: BTreeSet<_> = plan.iter_peers().collect();
        for (senders, receivers) in [(absent.clone(), all.clone()), (all, absent)] {
            let (classes, effect) = (Class::VARIANTS.to_vec(), Effect::Partition);
            let filter = Filter { senders, receivers, classes, effect, end };
            plan.faults.push((start, Fault::Filter(filter)));
        }
        World::from_plan(plan, rng, false)
    })
}

/// Kills or pauses one random member of every group for 3 s, every 4.3 s.
fn schedule_rolling_faults(plan: &mut Plan, rng: &mut Random) {
    let downtime = Duration::from_secs(3);
    for round in 1..7 {
        let time = Time(Duration::from_millis(4300) * round);
        for group in (0..plan.group_count as u8).map(GroupIndex) {
            let peer = Peer { group, member: MemberIndex(rng.random_range(0..7)) };
            let fault = match round % 2 {
                0 => Fault::Pause { peer, end: time + downtime },
                _ => Fault::PowerLoss { peers: vec![peer], trigger: None, downtime },
            };
            plan.faults.push((time, fault));
        }
    }
}

fn run_world(build_world: impl FnOnce() -> World + Send + UnwindSafe) -> Result<Summary> {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build()?;
    let result = pool.install(|| catch_unwind(|| build_world().run()));
    result.unwrap_or_else(|_| Err(anyhow!("a panic ended the run")))
}

/// Runs the seeds, prints each failure and the totals, and returns whether all passed.
pub fn run_command(arguments: Arguments) -> Result<bool> {
    let Arguments { seeds, trace, threads, fail_fast } = arguments;
    ensure!(!trace || seeds.end - seeds.start == 1, "--trace takes one seed, not {seeds:?}");
    let thread_count = threads.map_or_else(std::thread::available_parallelism, Ok)?.get();
    let start_time = Instant::now();
    let (seeds, results) = (Mutex::new(seeds), Mutex::new(Vec::new()));
    let lock_seeds = || seeds.lock().expect("no thread panics while it holds the lock");
    let run_worker = || {
        for seed in std::iter::from_fn(|| lock_seeds().next()) {
            let result = run_seed(seed, trace);
            if let Err(error) = &result {
                println!("seed {seed} failed: {error:#}");
                if fail_fast {
                    *lock_seeds() = 0..0;
                }
            }
            results.lock().expect("no thread panics while it holds the lock").push(result.ok());
        }
    };
    std::thread::scope(|scope| (0..thread_count).for_each(|_| drop(scope.spawn(run_worker))));

    let results = results.into_inner()?;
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
