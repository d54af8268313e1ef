//! The `qmix-lab` command line.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;
use qmix_lab::bench::{BenchArguments, run_bench};
use qmix_lab::checker::Checker;
use qmix_lab::history::read_history;
use qmix_lab::report::{Measurements, Report, write_json};
use qmix_lab::scenario::Scenario;
use qmix_lab::simulator;

/// Tests and measurements of qmix. Exits 0 if all checks pass, 1 if one fails, and 2 on an error.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Runs a microbenchmark.
    Bench(BenchArguments),
    /// Runs whole cascades under seeded faults in virtual time.
    Simulate(simulator::Arguments),
    /// Checks a recorded history against the promises.
    Check {
        scenario: PathBuf,
        history: PathBuf,
        /// Where to write the JSON report.
        #[arg(long, value_name = "FILE")]
        report: Option<PathBuf>,
    },
}

/// Returns whether all checks passed.
fn run_command(command: Command) -> Result<bool> {
    match command {
        Command::Bench(arguments) => run_bench(arguments).map(|()| true),
        Command::Simulate(arguments) => simulator::run_command(arguments),
        Command::Check { scenario, history, report } => {
            let scenario = Scenario::load(&scenario)?;
            let mut checker = Checker::new(&scenario);
            read_history(&history, |event| checker.handle_event(event))?;
            publish_report(&checker.finish(Measurements::default()), report)
        }
    }
}

fn publish_report(report: &Report, path: Option<PathBuf>) -> Result<bool> {
    println!("{report}");
    if let Some(path) = path {
        write_json(&path, report)?;
    }
    Ok(report.passed)
}

fn main() -> ExitCode {
    let command = Command::parse();
    qmix::cli::initialize_logging();
    match run_command(command) {
        Ok(has_passed) => ExitCode::from(u8::from(!has_passed)),
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}
