//! Argument parsing.

use std::process::ExitCode;

use clap::Parser;
use qmix_ui::program::run_program;

use crate::commands::Command;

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
    run_program(|| cli.command.run())
}
