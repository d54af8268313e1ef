//! Alternating rounds of qmix's packet operations and the sphinx-packet hop, and their report.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::Result;
use clap::Args;
use serde::Serialize;

use super::qmix_workload::{QmixTimes, RUN_LAYER_COUNT, measure_qmix};
use super::sphinx_workload::measure_sphinx_hop;
use crate::report::write_json;

#[derive(Args, Debug)]
pub(super) struct PeelArguments {
    /// Write the JSON report to this file
    #[arg(long, value_name = "FILE")]
    report: PathBuf,
    /// Packets in each round; the default is a batch of cover alone
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..=200_000))]
    packets: u32,
    /// Timed rounds, each with new keys and packets
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u32).range(1..=1000))]
    rounds: u32,
}

/// Times in microseconds per packet.
#[derive(Serialize)]
struct Round {
    #[serde(flatten)]
    qmix: QmixTimes,
    sphinx_packet_microseconds: f64,
}

#[derive(Serialize)]
struct PeelReport {
    x25519_backend: &'static str,
    packet_count: u32,
    run_layer_count: usize,
    #[serde(flatten)]
    medians: Round,
    speedup: f64,
    rounds: Vec<Round>,
}

pub(super) fn run_peel_benchmark(arguments: &PeelArguments) -> Result<()> {
    let packet_count = arguments.packets as usize;
    let single_thread = rayon::ThreadPoolBuilder::new().num_threads(1).build()?;
    let rounds: Vec<Round> = single_thread.install(|| {
        let measure_round = |_| {
            let qmix = measure_qmix(packet_count)?;
            Ok(Round { qmix, sphinx_packet_microseconds: measure_sphinx_hop(packet_count)? })
        };
        (0..arguments.rounds).map(measure_round).collect::<Result<_>>()
    })?;

    let medians = compute_medians(&rounds);
    let (layer_time, hop_time) =
        (medians.qmix.qmix_microseconds, medians.sphinx_packet_microseconds);
    let report = PeelReport {
        x25519_backend: qmix_crypto::get_x25519_backend_name(),
        packet_count: arguments.packets,
        run_layer_count: RUN_LAYER_COUNT,
        medians,
        speedup: hop_time / layer_time,
        rounds,
    };
    println!(
        "qmix layer ({}): {layer_time:.1} µs per packet; sphinx-packet hop: {hop_time:.1} µs; speedup {:.1}",
        report.x25519_backend, report.speedup
    );
    write_json(&arguments.report, &report)
}

fn compute_medians(rounds: &[Round]) -> Round {
    let compute_median = |get_time: fn(&Round) -> f64| {
        let mut times: Vec<f64> = rounds.iter().map(get_time).collect();
        times.sort_by(f64::total_cmp);
        (times[(times.len() - 1) / 2] + times[times.len() / 2]) / 2.0
    };
    Round {
        qmix: QmixTimes {
            qmix_microseconds: compute_median(|round| round.qmix.qmix_microseconds),
            run_layer_microseconds: compute_median(|round| round.qmix.run_layer_microseconds),
            decode_microseconds: compute_median(|round| round.qmix.decode_microseconds),
            exit_layer_microseconds: compute_median(|round| round.qmix.exit_layer_microseconds),
            verify_microseconds: compute_median(|round| round.qmix.verify_microseconds),
            cover_microseconds: compute_median(|round| round.qmix.cover_microseconds),
            encode_microseconds: compute_median(|round| round.qmix.encode_microseconds),
            wrap_microseconds: compute_median(|round| round.qmix.wrap_microseconds),
            open_microseconds: compute_median(|round| round.qmix.open_microseconds),
        },
        sphinx_packet_microseconds: compute_median(|round| round.sphinx_packet_microseconds),
    }
}

/// Returns the result of `operation` and its duration in microseconds divided by `item_count`.
pub(super) fn time_per_item<Output>(
    item_count: usize,
    operation: impl FnOnce() -> Output,
) -> (Output, f64) {
    let start = Instant::now();
    let output = operation();
    (output, start.elapsed().as_secs_f64() * 1e6 / item_count as f64)
}
