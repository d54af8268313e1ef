//! Runs a plan with a few tips until the cascade has healed and delivered them.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, bail};
use qmix_protocol::directory::Parameters;
use qmix_protocol::{Action, Time};
use rand::SeedableRng;
use strum::VariantArray;

use super::byzantine::Behavior;
use super::class::Class;
use super::plan::{Effect, Fault, Filter, Plan, Role};
use super::sources::CoreSources;
use super::world::World;
use super::{Random, Summary, run_isolated};

/// Time after healing within which every tip must arrive and every honest member catch up.
const LIVENESS_TIMEOUT: Duration = Duration::from_secs(90);
const SOURCE_POLL_INTERVAL: Duration = Duration::from_millis(200);

fn run_plan(plan: Plan, rng: Random, is_tracing: bool) -> Result<Summary> {
    let mut world = World::new(plan, rng, is_tracing);
    let (mut sources, heal_time) = (CoreSources::new(&world), world.plan.heal_time);
    loop {
        sources.poll(&mut world)?;
        let now = world.now + SOURCE_POLL_INTERVAL;
        world.run_until(now, |world, node, action| match action {
            Action::Respond { id, response } => sources.handle_response(world, node, id, response),
            _ => Ok(()),
        })?;
        if now <= heal_time {
            continue;
        }
        match sources.check_progress().and(world.checker.check_progress(now, &world.nodes)) {
            Ok(()) => {
                return world.checker.finish(now, world.event_count, world.cancelled_shard_count);
            }
            Err(reason) if now > heal_time + LIVENESS_TIMEOUT => {
                for (index, node) in world.nodes.iter().enumerate() {
                    let status = serde_json::to_string(&node.get_status(now))?;
                    world.write_trace(Some(index), format_args!("{status}"));
                }
                bail!("no progress {LIVENESS_TIMEOUT:?} after healing: {reason}");
            }
            Err(_) => {}
        }
    }
}

/// Runs one seed on one thread. The error describes the first failed check or panic.
pub fn run_seed(seed: u64, is_tracing: bool) -> Result<Summary> {
    run_isolated(|| {
        let mut rng = Random::seed_from_u64(seed);
        run_plan(Plan::generate(seed, &mut rng), rng, is_tracing)
    })
}

/// Runs a cascade whose only faults are members that send mutated and generated messages.
pub fn fuzz_seed(seed: u64) -> Result<Summary> {
    run_isolated(|| {
        let mut rng = Random::seed_from_u64(seed);
        let mut plan = Plan::generate(0, &mut rng);
        let fuzzers = plan.iter_peers().filter(|peer| u64::from(peer.member.0) == seed % 4);
        plan.roles.extend(fuzzers.map(|peer| (peer, Role::Byzantine(vec![Behavior::Fuzz]))));
        run_plan(plan, rng, false)
    })
}

/// Runs one group of `member_count` in which f members are cut off while several epochs close, and
/// f others serve false archives. The sources lose their receipts, and confirm their tips only
/// afterwards, which takes the signature of every honest member.
pub fn run_missed_epochs(seed: u64, member_count: usize) -> Result<Summary> {
    run_isolated(|| {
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
        run_plan(plan, rng, false)
    })
}
