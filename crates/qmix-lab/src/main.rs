//! The `qmix-lab` command line.

mod sync_interposer;

use std::fs::File;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::Parser;
use qmix::devnet::process::ChildArguments;
use qmix_lab::bench::{BenchArguments, run_bench};
use qmix_lab::checker::Checker;
use qmix_lab::history::read_history;
use qmix_lab::report::{Measurements, Report, write_json};
use qmix_lab::runner::failures::DeclaredFailure;
use qmix_lab::runner::local::{ClientsArguments, run_client_process, run_scenario};
use qmix_lab::runner::merge::merge_histories;
use qmix_lab::runner::relay::run_relay;
use qmix_lab::runner::{MachineArguments, run_machine};
use qmix_lab::scenario::Scenario;
use qmix_lab::{simulator, trace};

/// Tests and measurements of qmix. Exits 0 if all checks pass, 1 if one fails, and 2 on an error.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Runs a scenario on this machine and checks every promise.
    Run {
        scenario: PathBuf,
        #[command(flatten)]
        outputs: OutputArguments,
        /// Keeps the relays' data and logs in this empty or new directory.
        #[arg(long, value_name = "DIR")]
        data: Option<PathBuf>,
    },
    /// Runs this machine's share of a scenario that spans several machines.
    RunMachine {
        scenario: PathBuf,
        #[command(flatten)]
        arguments: MachineArguments,
    },
    /// Merges the histories that run-machine wrote and checks every promise.
    Merge {
        scenario: PathBuf,
        /// Machine histories, or directories that hold them at any depth.
        #[arg(required = true)]
        inputs: Vec<PathBuf>,
        /// A site, or a machine by its index, that was destroyed or cut off at this time of the load.
        #[arg(long = "failure", value_name = "TARGET=SECONDS")]
        failures: Vec<DeclaredFailure>,
        /// Limits the time table to one phase, or to a range of them. The checks still cover all tips.
        #[arg(long, value_name = "FIRST[..LAST]")]
        table_phases: Option<String>,
        #[command(flatten)]
        outputs: OutputArguments,
    },
    /// Runs one relay with hooks for events and faults.
    #[command(hide = true)]
    Relay(ChildArguments),
    /// Runs a share of the sources and newsrooms for `run`.
    #[command(hide = true)]
    Clients(ClientsArguments),
    /// Runs a microbenchmark.
    Bench(BenchArguments),
    /// Runs whole cascades under seeded faults in virtual time.
    Simulate(simulator::Arguments),
    /// Runs a real cascade and tries to link its tips to their sources.
    Trace(trace::Arguments),
    /// Runs one relay that records its traffic.
    #[command(hide = true)]
    RecordedRelay(trace::recorder::Arguments),
    /// Models how many open pages could have sent a long tip.
    OpenPages(trace::open_pages::Arguments),
    /// Models the chance of naming the recipient of a source that writes repeatedly.
    RepeatedSender(trace::repeated_sender::Arguments),
    /// Checks a recorded history against the promises.
    Check {
        scenario: PathBuf,
        history: PathBuf,
        /// Where to write the JSON report.
        #[arg(long, value_name = "FILE")]
        report: Option<PathBuf>,
    },
}

#[derive(clap::Args)]
struct OutputArguments {
    /// Where to write the JSON report.
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Where to write the history, as JSON Lines.
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
}

impl OutputArguments {
    /// Creates the files, so that a bad path fails before the run instead of after it.
    fn create_files(&self) -> Result<()> {
        for path in self.report.iter().chain(&self.history) {
            File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
        }
        Ok(())
    }
}

/// Returns whether all checks passed.
fn run_command(command: Command) -> Result<bool> {
    match command {
        Command::Run { scenario, outputs, data } => {
            let scenario = Scenario::load(&scenario)?;
            outputs.create_files()?;
            let report = run_scenario(&scenario, data.as_deref(), outputs.history.as_deref())?;
            publish_report(&report, outputs.report)
        }
        Command::RunMachine { scenario, arguments } => {
            run_machine(&Scenario::load(&scenario)?, &arguments).map(|()| true)
        }
        Command::Merge { scenario, inputs, failures, table_phases, outputs } => {
            let (scenario, history_path) = (Scenario::load(&scenario)?, outputs.history.as_deref());
            let seconds =
                table_phases.map(|names| scenario.find_phase_seconds(&names)).transpose()?;
            let report = merge_histories(&scenario, &inputs, &failures, history_path, seconds)?;
            publish_report(&report, outputs.report)
        }
        Command::Clients(arguments) => run_client_process(&arguments).map(|()| true),
        Command::Relay(arguments) => run_relay(&arguments).map(|()| true),
        Command::Bench(arguments) => run_bench(arguments).map(|()| true),
        Command::Simulate(arguments) => simulator::run_command(arguments),
        Command::Trace(arguments) => trace::run_command(arguments),
        Command::RecordedRelay(arguments) => trace::recorder::run_relay(arguments).map(|()| true),
        Command::OpenPages(arguments) => trace::open_pages::run_command(arguments),
        Command::RepeatedSender(arguments) => trace::repeated_sender::run_command(arguments),
        Command::Check { scenario, history, report } => {
            let scenario = Scenario::load(&scenario)?;
            let mut checker = Checker::new(&scenario);
            read_history(&history, |event| checker.handle_event(event))?;
            publish_report(&checker.finish(Measurements::default()), report)
        }
    }
}

fn publish_report(report: &Report, path: Option<PathBuf>) -> Result<bool> {
    if let Some(time_table) = &report.time_table {
        println!("{time_table}");
    }
    println!("{report}");
    if let Some(path) = path {
        write_json(&path, report)?;
    }
    Ok(report.passed)
}

fn main() -> ExitCode {
    let command = Command::parse();
    qmix::program::initialize_logging();
    let result = run_command(command);
    qmix::console::flush_stderr();
    match result {
        Ok(has_passed) => ExitCode::from(u8::from(!has_passed)),
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}
