//! Argument parsing, logging and the process exit code.

use std::io::IsTerminal;
use std::process::ExitCode;

use clap::Parser;
use tracing::level_filters::LevelFilter;
use tracing_subscriber::EnvFilter;

use crate::commands::Command;
use crate::console::{StderrQueue, flush_stderr};
use crate::errln;
use crate::exit::ExitStatus;

/// An anonymous tip line on a cascade of replicated mix groups.
#[derive(Debug, Parser)]
#[command(name = "qmix", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

/// Runs the command that the process arguments name.
pub fn run_cli() -> ExitCode {
    let cli = Cli::parse();
    initialize_logging();
    let exit_code = match cli.command.run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            errln!("error: {error:#}");
            ExitCode::from(ExitStatus::from_error(&error) as u8)
        }
    };
    flush_stderr();
    exit_code
}

/// Logs to standard error, at the level in the `QMIX_LOG` environment variable (default `info`).
pub fn initialize_logging() {
    let filter = EnvFilter::builder()
        .with_default_directive(LevelFilter::INFO.into())
        .with_env_var("QMIX_LOG")
        .from_env_lossy();
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(|| StderrQueue)
        .with_ansi(std::io::stderr().is_terminal())
        .with_target(false)
        .init();
}
