//! `qmix-lab simulate` without the rest of `qmix-lab`.

pub mod fuzz;
pub mod simulator;

use std::process::ExitCode;

use clap::Parser;

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    arguments: simulator::Arguments,
}

fn main() -> anyhow::Result<ExitCode> {
    let has_passed = simulator::run_command(Command::parse().arguments)?;
    Ok(ExitCode::from(u8::from(!has_passed)))
}
