//! Attacks on the privacy of a real cascade. See `docs/threat-model.md`.

pub mod adversary;
pub mod audit;
pub mod chance;
mod disks;
mod evidence;
mod experiment;
mod link_keys;
mod memory;
pub mod open_pages;
pub mod recorder;
pub mod repeated_sender;
mod report;
mod transfers;

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use qmix::devnet::NetworkSpec;
use qmix_protocol::directory::Parameters;
use qmix_protocol::{MemberIndex, MemberSet};
use rayon::prelude::*;

use crate::report::write_json;
use adversary::Strategy;
use chance::{Guesses, compute_chance_limit, estimate_chance_count};
use disks::Disks;
use evidence::Batch;
use report::{Attack, Report, Series};

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The members of every group that the adversary controls, such as 0,1.
    #[arg(long, required = true, value_delimiter = ',', value_name = "INDEXES")]
    #[arg(value_parser = clap::value_parser!(u8).range(0..7))]
    members: Vec<u8>,
    /// Where to write the JSON report.
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// The number of sources, each of which sends one tip.
    #[arg(long, default_value_t = 600, value_parser = clap::value_parser!(u32).range(100..=5000))]
    tips: u32,
    /// A smaller batch has less cover, and makes the run faster.
    #[arg(long, default_value_t = Parameters::default().min_batch_size)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=2500))]
    min_batch_size: u32,
    /// Attack a cascade of large packets of this size, to which every source sends a long tip.
    #[arg(long, value_name = "BYTES", value_parser = Parameters::parse_large_packet_bytes)]
    large_packets: Option<u32>,
}

/// Records one run, attacks it with every coalition, and returns whether all checks passed.
pub fn run_command(arguments: Arguments) -> Result<bool> {
    let members: MemberSet = arguments.members.iter().copied().map(MemberIndex).collect();
    if let Some(path) = &arguments.report {
        // A bad path fails before the run instead of after it.
        write_json(path, &())?;
    }
    let mut spec = NetworkSpec::generate_default();
    if let Some(packet_bytes) = arguments.large_packets {
        spec.parameters = spec.parameters.with_large_packets(packet_bytes);
    }
    spec.parameters.min_batch_size = arguments.min_batch_size;
    // The first epoch closes after the last tip instead of after 10 minutes.
    spec.parameters.epoch_packet_count = arguments.tips;
    let root = tempfile::Builder::new().prefix("qmix-trace-").tempdir()?;
    let run = tokio::runtime::Runtime::new()?.block_on(experiment::run_experiment(
        &spec,
        root.path(),
        arguments.tips,
    ))?;
    eprintln!("attacking the recording");
    let batches = evidence::build_batches(&spec, &run)?;
    ensure!(!batches.is_empty(), "no tip was delivered in epoch 0");

    let attacker = Attacker { batches: &batches, disks: &run.open_disks, spec: &spec };
    let fault_count = usize::from(spec.group_size / 3);
    let list_sets = |size: usize| {
        let sets = (0..=MemberSet::all(spec.group_size.into()).0).map(MemberSet);
        sets.filter(move |set| set.len() == size)
    };
    let repeat = |set: MemberSet| vec![set; spec.group_count.into()];
    let open_other_groups = (0..spec.group_count.into()).flat_map(|group| {
        list_sets(fault_count).map(move |pair| {
            let mut coalition = repeat(MemberSet::all(spec.group_size.into()));
            coalition[group] = pair;
            coalition
        })
    });
    let report = Report::new(
        attacker.run_attack(repeat(members)),
        attacker.run_series(list_sets(fault_count).map(repeat)),
        attacker.run_series(list_sets(fault_count + 1).map(repeat)),
        attacker.run_series(open_other_groups),
        audit::audit_run(&spec, &run)?,
    );
    println!("{report}");
    if let Some(path) = &arguments.report {
        write_json(path, &report)?;
    }
    Ok(report.passed)
}

struct Attacker<'a> {
    spec: &'a NetworkSpec,
    batches: &'a [Batch],
    disks: &'a Disks,
}

impl Attacker<'_> {
    fn run_series(&self, coalitions: impl Iterator<Item = Vec<MemberSet>>) -> Series {
        let coalitions: Vec<_> = coalitions.collect();
        Series::new(coalitions.into_par_iter().map(|members| self.run_attack(members)).collect())
    }

    /// `coalition` has the adversary's members of each group.
    fn run_attack(&self, coalition: Vec<MemberSet>) -> Attack {
        let held_layers: Vec<bool> =
            self.disks.collect_keys(&coalition).iter().map(Option::is_some).collect();
        let guess_batch = |batch: &Batch| {
            let segments = batch.follow_packets(&held_layers);
            let by_strategy = Strategy::ALL.map(|strategy| strategy.guess_links(&segments)).into();
            let guesses = Guesses { by_strategy, truth: batch.truth.clone() };
            match &segments[..] {
                // A single hidden layer hides a packet only within its slice.
                [sources, _] => guesses.split_by(|source| sources[source].last_slice),
                _ => vec![guesses],
            }
        };
        let guesses: Vec<_> = self.batches.iter().flat_map(guess_batch).collect();
        let counts = chance::count_links(&guesses);
        let tip_count = guesses.iter().map(|batch| batch.truth.len()).sum();
        let linked_count = counts.iter().copied().max().unwrap_or(0);
        let chance_limit = compute_chance_limit(guesses.len());
        let fault_count = usize::from(self.spec.group_size / 3);
        let is_control = coalition.iter().all(|members| members.len() > fault_count);
        Attack {
            members: coalition.iter().map(|set| set.iter().collect()).collect(),
            hidden_layer_count: held_layers.iter().filter(|is_held| !**is_held).count(),
            batch_count: self.batches.len(),
            anonymity_set_count: guesses.len(),
            tip_count,
            linked_count,
            chance_count: estimate_chance_count(&guesses),
            chance_limit,
            linked_count_by_strategy: BTreeMap::from_iter(Strategy::ALL.into_iter().zip(counts)),
            is_as_expected: match is_control {
                true => linked_count == tip_count,
                false => linked_count <= chance_limit && chance_limit < tip_count,
            },
        }
    }
}
