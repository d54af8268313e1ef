//! Adds faults to a scenario to find its slowest tip: exhaustively for single attacks, and by a
//! seeded search for combinations.

use std::fmt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use qmix_protocol::MemberSet;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use super::plan::draw_item;
use super::timed::has_excess_byzantine_members;
use super::{Random, Specification, map_in_parallel, run_isolated, run_scenario};
use crate::report::Report;
use crate::scenario::{FaultKind, Scenario};

/// The kinds after whose end a member no longer counts as faulty.
pub const ATTACK_KINDS: [FaultKind; 15] = {
    use FaultKind::*;
    [
        Kill,
        Pause,
        PartitionOutbound,
        PartitionInbound,
        SlowLeader,
        FalseTimeout,
        Equivocate,
        Censor,
        Tamper,
        Withhold,
        Silent,
        Stall,
        Replay,
        Flood,
        BreakJoins,
    ]
};
/// The variants of the worst schedule so far that each round of the search runs.
const CANDIDATE_COUNT: usize = 8;
const MAX_FAULT_COUNT: usize = 12;

/// One `[[faults]]` table. Times are in tenths of a second.
#[derive(Clone, Copy)]
struct Attack {
    start: u32,
    end: Option<u32>,
    /// `None` is every group.
    group: Option<u8>,
    members: MemberSet,
    kind: FaultKind,
}

impl fmt::Display for Attack {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "\n[[faults]]\nat_seconds = {}", f64::from(self.start) / 10.0)?;
        if let Some(end) = self.end {
            writeln!(
                formatter,
                "duration_seconds = {}",
                f64::from(end.saturating_sub(self.start)) / 10.0
            )?;
        }
        let group = self.group.map_or("\"all\"".into(), |group| group.to_string());
        let kind = toml::Value::try_from(self.kind).map_err(|_| fmt::Error)?;
        writeln!(
            formatter,
            "cascade = 0\ngroup = {group}\nmembers = {:?}\nkind = {kind}",
            list_indexes(self.members)
        )
    }
}

fn list_indexes(members: MemberSet) -> Vec<u8> {
    members.iter().map(|member| member.0).collect()
}

fn add_attacks(base: &Scenario, attacks: &[Attack]) -> Result<Scenario> {
    Scenario::parse(
        &(base.text.clone() + &String::from_iter(attacks.iter().map(Attack::to_string))),
    )
}

/// Iterates over every set of f members of a group.
pub fn iter_faulty_sets(scenario: &Scenario) -> impl Iterator<Item = MemberSet> + use<> {
    let topology = scenario.topology;
    let subsets = MemberSet::all(topology.group_size.into()).iter_subsets();
    subsets.filter(move |subset| subset.len() == topology.fault_count())
}

fn run_on_one_thread(scenario: &Scenario, specification: Specification) -> Result<Report> {
    run_isolated(|| run_scenario(scenario, specification, None, false))
}

fn compute_saved_percent(report: &Report) -> f64 {
    100.0 * report.tips.saved as f64 / report.tips.offered.max(1) as f64
}

fn describe_result(result: &Result<Report>) -> String {
    let report = match result {
        Ok(report) => report,
        Err(error) => return format!("FAILED: {error:#}"),
    };
    let violations = report.violations.iter().map(|item| format!("; FAILED: {}", item.examples[0]));
    format!(
        "{:.1}% saved, slowest {:.1} s from receipt, {:.1} s from submission{}",
        compute_saved_percent(report),
        report.delivery_seconds.max,
        report.end_to_end_seconds.max,
        String::from_iter(violations)
    )
}

/// Faults that the same members have at once, in every group and from the start.
pub type AttackCase = (Vec<FaultKind>, MemberSet);

/// Names the case with the highest `get_value`, and gives the mean over all `reports`.
fn describe_worst_case(
    reports: &[(&AttackCase, &Report)],
    get_value: fn(&Report) -> f64,
) -> String {
    let values = reports.iter().map(|(case, report)| (get_value(report), case.1));
    let mean = values.clone().map(|(value, _)| value).sum::<f64>() / reports.len() as f64;
    let (value, members) =
        values.max_by(|first, second| first.0.total_cmp(&second.0)).expect("a case has run");
    format!("{value:.1} for {:?} (mean {mean:.1})", list_indexes(members))
}

/// Runs `base` once for each case. Prints each result and then the worst members for each set of
/// kinds, and returns whether all passed.
pub fn run_attacks(
    base: &Scenario,
    specification: Specification,
    cases: Vec<AttackCase>,
    thread_count: usize,
) -> bool {
    let results = map_in_parallel(cases.iter(), thread_count, |&(ref kinds, members)| {
        let build_attack = |&kind| Attack { start: 0, end: None, group: None, members, kind };
        let result = add_attacks(base, &Vec::from_iter(kinds.iter().map(build_attack)))
            .and_then(|scenario| run_on_one_thread(&scenario, specification));
        println!("{kinds:?} {:?}: {}", list_indexes(members), describe_result(&result));
        result.ok()
    });
    let reports =
        cases.iter().zip(&results).filter_map(|(case, item)| Some((case, item.as_ref()?)));
    for reports in Vec::from_iter(reports).chunk_by(|first, second| first.0.0 == second.0.0) {
        println!(
            "Worst of {} runs of {:?}: seconds from receipt {}, seconds from submission {}, \
             percent not saved {}",
            reports.len(),
            reports[0].0.0,
            describe_worst_case(reports, |report| report.delivery_seconds.max),
            describe_worst_case(reports, |report| report.end_to_end_seconds.max),
            describe_worst_case(reports, |report| 100.0 - compute_saved_percent(report)),
        );
    }
    results.iter().all(|report| report.as_ref().is_some_and(|report| report.passed))
}

/// Returns whether no batch that meets its deadline can see more than f faulty members of a group.
fn is_tolerated(scenario: &Scenario) -> bool {
    let has_excess = |time| {
        (0..scenario.topology.groups_per_cascade)
            .any(|group| has_excess_byzantine_members(scenario, group, time))
    };
    scenario.list_outages(0).is_empty()
        && !scenario.faults.iter().any(|fault| has_excess(fault.at_seconds))
}

fn draw_attack(rng: &mut Random, base: &Scenario) -> Attack {
    let load_end = (base.duration_seconds * 10.0).ceil() as u32;
    let start = rng.random_range(0..load_end);
    Attack {
        start,
        end: rng.random::<bool>().then(|| start + rng.random_range(1..=load_end)),
        group: rng.random::<bool>().then(|| rng.random_range(0..base.topology.groups_per_cascade)),
        members: iter_faulty_sets(base).choose(rng).expect("a group has f members"),
        kind: draw_item(rng, &ATTACK_KINDS),
    }
}

fn mutate_attacks(rng: &mut Random, base: &Scenario, attacks: &mut Vec<Attack>) {
    let drawn = draw_attack(rng, base);
    let Some(index) = (0..attacks.len()).choose(rng) else {
        return attacks.push(Attack { end: None, group: None, ..drawn });
    };
    let old = attacks.remove(index);
    let groups = 0..base.topology.groups_per_cascade;
    attacks.extend(match rng.random_range(0..11) {
        0 => vec![],
        1 => vec![old, drawn],
        2 => vec![Attack { kind: drawn.kind, ..old }],
        3 => vec![Attack { members: drawn.members, ..old }],
        4 => vec![Attack { start: drawn.start, ..old }],
        5 => vec![Attack { end: drawn.end, ..old }],
        6 if old.group.is_none() => {
            groups.map(|group| Attack { group: Some(group), ..old }).collect()
        }
        6 | 7 => vec![old, Attack { kind: drawn.kind, ..old }],
        8 => vec![old, Attack { members: old.members, ..drawn }],
        // The fault moves to other members.
        _ => {
            let kind = draw_item(rng, &[old.kind, drawn.kind]);
            let moved = Attack { start: drawn.start, members: drawn.members, kind, ..old };
            vec![Attack { end: Some(drawn.start), ..old }, moved]
        }
    });
}

fn draw_candidate(
    rng: &mut Random,
    base: &Scenario,
    parent: &[Attack],
    has_fixed_members: bool,
) -> (Vec<Attack>, Scenario) {
    loop {
        let mut attacks = parent.to_vec();
        (0..rng.random_range(1..4)).for_each(|_| mutate_attacks(rng, base, &mut attacks));
        if has_fixed_members && let Some(&Attack { members, .. }) = attacks.last() {
            attacks.iter_mut().for_each(|attack| attack.members = members);
        }
        if attacks.len() <= MAX_FAULT_COUNT
            && let Some(scenario) = add_attacks(base, &attacks).ok().filter(is_tolerated)
        {
            return (attacks, scenario);
        }
    }
}

/// A failed safety check or a lost tip is worse than any delay.
fn get_slowest_seconds(result: &Result<Report>) -> f64 {
    let report = result.as_ref().ok().filter(|report| report.tips.lost == 0);
    report.map_or(f64::INFINITY, |report| report.delivery_seconds.max)
}

/// Hill-climbs from `base`, with its seed. Writes each new worst scenario to `output_path`, and returns
/// the seconds that the slowest tip takes from the receipt. With `has_fixed_members`, all faults of a
/// schedule have the same members.
pub fn search_attacks(
    base: &Scenario,
    specification: Specification,
    round_count: usize,
    has_fixed_members: bool,
    thread_count: usize,
    output_path: &Path,
) -> Result<f64> {
    ensure!(is_tolerated(base), "scenario {} has more than f faults in a group", base.name);
    let mut rng = Random::seed_from_u64(base.seed);
    let (mut worst_attacks, mut worst_seconds) = (Vec::new(), 0.0);
    for round in 1..=round_count {
        let candidates = (0..CANDIDATE_COUNT)
            .map(|_| draw_candidate(&mut rng, base, &worst_attacks, has_fixed_members));
        let results = map_in_parallel(candidates, thread_count, |(attacks, scenario)| {
            (run_on_one_thread(&scenario, specification), attacks, scenario)
        });
        for (result, attacks, scenario) in results {
            let seconds = get_slowest_seconds(&result);
            // Of two equally slow schedules, the shorter one wins.
            if (seconds, worst_attacks.len()) > (worst_seconds, attacks.len()) {
                println!("round {round}, {} faults: {}", attacks.len(), describe_result(&result));
                (worst_attacks, worst_seconds) = (attacks, seconds);
                std::fs::write(output_path, scenario.text)
                    .with_context(|| format!("cannot write {}", output_path.display()))?;
            }
        }
    }
    Ok(worst_seconds)
}
