//! Runs a scenario on real relay processes, on one machine or on many.
//!
//! An agent on each machine derives its share from the scenario and writes a machine history.
//! [`merge`] expands all of them for the checker. [`local`] does both on one machine.

mod affinity;
mod agent;
mod clients;
pub(crate) mod clock;
mod disk;
mod downloads;
pub mod failures;
pub mod fault_plan;
pub mod keepalive;
mod load;
pub mod local;
pub mod machines;
pub mod merge;
mod monitor;
pub mod open_sets;
mod outcomes;
mod outsiders;
mod pages;
mod progress;
pub mod record;
pub mod relay;
pub mod replies;
mod saturation;
pub mod slow_disk;
mod starvation;
mod supervisor;
pub mod table;
mod usage;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use qmix::devnet::wait_until_accepting;
use qmix_client::directory::load_directory;

use crate::scenario::Scenario;
use agent::Agent;
use clock::{Clock, get_monotonic_seconds};
use machines::Placement;
use record::Record;

#[derive(Debug, clap::Args)]
pub struct MachineArguments {
    /// The file that lists every machine's address, site and role.
    #[arg(long, value_name = "FILE")]
    machines: PathBuf,
    /// This machine's position in that file, from 0.
    #[arg(long)]
    index: usize,
    /// When the load starts, in seconds since 1970. The key ceremony must finish before then.
    #[arg(long, value_name = "UNIX")]
    start_time: f64,
    /// An empty or new directory for the relays' configuration, data and logs.
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// The directory for this machine's history.
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
    /// Restarts this machine's relays on their existing data, as after a power loss.
    #[arg(long)]
    resume: bool,
}

/// Runs one machine's share of `scenario`.
pub fn run_machine(scenario: &Scenario, arguments: &MachineArguments) -> Result<()> {
    let &MachineArguments { ref machines, index, start_time, ref data, ref output, resume } =
        arguments;
    scenario.network.ensure_real_links()?;
    let placement = Placement::load(scenario, machines)?;
    let machine_count = placement.machine_count;
    ensure!(
        index < machine_count,
        "--index {index} must be below the machine count {machine_count}"
    );
    let delay_seconds = start_time - SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs_f64();
    let clock = Clock::default();
    clock.start_at(get_monotonic_seconds() + delay_seconds);
    let has_clients = placement.client_machines.contains(&index);
    if resume {
        ensure!(!has_clients, "--resume needs role \"relays\", and machine {index} has clients");
    } else {
        ensure!(
            delay_seconds > 0.0,
            "--start-time {start_time} passed {:.0} s ago",
            -delay_seconds
        );
        ensure_empty(data).context("--data needs an empty directory unless --resume is given")?;
        ensure!(
            !record::get_history_path(output, index, 0).exists(),
            "--output {} already holds a history of machine {index}",
            output.display()
        );
    }
    Agent::run(scenario, placement, index, clock, data, output, async |agent| {
        if resume {
            agent.recorder.record(Record::Resumed { time_ms: (-delay_seconds * 1e3) as u32 });
        }
        tokio::spawn(send_keepalives(agent.clone()));
        if has_clients {
            agent.print_progress_during(clients::run_clients(agent, check_readiness(agent))).await
        } else {
            agent.print_progress_during(agent.wait_for_relay_timeout()).await;
            Ok(())
        }
    })
}

async fn send_keepalives(agent: Arc<Agent>) {
    if let Some(keepalive) = &agent.placement.keepalive
        && let Err(error) = keepalive.send_datagrams(agent.machine).await
    {
        agent.recorder.record_failure(&error);
    }
}

/// Logs whether the network accepts tips before the start time, which cannot be moved. Only the
/// first client machine asks, because hundreds of them would slow the key ceremony down.
async fn check_readiness(agent: &Agent) -> Result<()> {
    if agent.placement.client_machines.first() != Some(&agent.machine) {
        return Ok(());
    }
    let directory = load_directory(&agent.client_config).await?.directory;
    tokio::select! {
        Ok(()) = wait_until_accepting(&directory) => {
            tracing::info!("the network is ready {:.0} s before the start", -agent.clock.get_seconds());
        }
        () = agent.clock.sleep_until(0.0) => {
            tracing::warn!("the start time has come before every cascade was seen to accept tips");
        }
    }
    Ok(())
}

fn ensure_empty(directory: &Path) -> Result<()> {
    let is_empty =
        std::fs::read_dir(directory).map_or(true, |mut entries| entries.next().is_none());
    ensure!(is_empty, "directory {} is not empty", directory.display());
    Ok(())
}
