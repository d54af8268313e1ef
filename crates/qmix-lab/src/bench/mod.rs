//! Microbenchmarks: `qmix-lab bench`.

mod bridge;
mod peel;
mod qmix_workload;
mod sphinx_workload;

use clap::{Args, Subcommand};

#[derive(Args, Debug)]
pub struct BenchArguments {
    #[command(subcommand)]
    benchmark: Benchmark,
}

#[derive(Subcommand, Debug)]
enum Benchmark {
    /// Time one whole layer (peel, sort, digest) and one sphinx-packet hop on one core
    Peel(peel::PeelArguments),
    /// Time a bridge on one thread, with a new connection for each packet
    Bridge(bridge::BridgeArguments),
}

/// Runs the selected benchmark. Fails if any timed operation gave a wrong result.
pub fn run_bench(arguments: BenchArguments) -> anyhow::Result<()> {
    match arguments.benchmark {
        Benchmark::Peel(arguments) => peel::run_peel_benchmark(&arguments),
        Benchmark::Bridge(arguments) => bridge::run_bridge_benchmark(&arguments),
    }
}
