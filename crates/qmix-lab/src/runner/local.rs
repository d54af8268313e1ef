//! A whole scenario on one machine: this process runs the relays, and child processes the clients.
//!
//! Several client processes multiply the limit on open files, and share no locks.

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use qmix::devnet::process::attach_to_parent;
use qmix::devnet::wait_until_accepting;
use qmix_client::directory::load_directory;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout, Command};

use super::agent::{Agent, get_core_count};
use super::clients::run_clients;
use super::clock::{Clock, get_monotonic_seconds};
use super::machines::Placement;
use super::merge::merge_histories;
use crate::report::Report;
use crate::scenario::Scenario;

/// The packets per second, and the mailboxes times the cascades, for which one client process is started.
const LOAD_PER_PROCESS: f64 = 1000.0;
const MIN_CORES_PER_PROCESS: usize = 4;
const START_DELAY_SECONDS: f64 = 0.3;
const COUNTS_INTERVAL: Duration = Duration::from_millis(250);

/// The arguments of `qmix-lab clients`. It prints its counts as JSON Lines once it is ready, and
/// reads the monotonic start time from standard input.
#[derive(Debug, clap::Args)]
pub struct ClientsArguments {
    root: PathBuf,
    first_port: u16,
    process_count: usize,
    machine: usize,
    parent_pid: u32,
}

/// The relays' files go to `data_directory`, which is kept, or to a temporary directory.
pub fn run_scenario(
    scenario: &Scenario,
    data_directory: Option<&Path>,
    history_path: Option<&Path>,
) -> Result<Report> {
    scenario.network.ensure_real_links()?;
    let temporary_directory = tempfile::Builder::new().prefix("qmix-lab-").tempdir()?;
    let root = data_directory.unwrap_or(temporary_directory.path());
    super::ensure_empty(root)?;
    std::fs::create_dir_all(root)
        .and_then(|()| std::fs::write(root.join("scenario.toml"), &scenario.text))
        .with_context(|| format!("cannot write to {}", root.display()))?;
    let traffic = &scenario.traffic;
    let subscription_count = f64::from(traffic.mailboxes) * f64::from(scenario.topology.cascades);
    let load = traffic.rate.iter().map(|point| point[1]).fold(subscription_count, f64::max);
    let page_count = traffic.open_pages.iter().map(|point| point[1]).fold(0.0, f64::max);
    let load = load + page_count * 1e3 / f64::from(scenario.parameters.page_interval_ms);
    let reply_rates = scenario.replies.iter().flat_map(|replies| &replies.post_rate);
    let load = load + reply_rates.map(|point| point[1]).fold(0.0, f64::max);
    let process_count = ((load / LOAD_PER_PROCESS).ceil() as usize)
        .min(get_core_count().div_ceil(MIN_CORES_PER_PROCESS));
    let placement = Placement::place_locally(scenario, None, process_count)?;
    let output_directory = root.join("output");
    Agent::run(scenario, placement, 0, Clock::default(), root, &output_directory, async |agent| {
        agent.print_progress_during(coordinate_clients(agent)).await
    })?;
    merge_histories(scenario, &[output_directory], &[], history_path, None)
}

/// Starts the load once the network and all client processes are ready, and waits for their exit.
async fn coordinate_clients(agent: &Arc<Agent>) -> Result<()> {
    let directory = load_directory(&agent.client_config).await?.directory;
    wait_until_accepting(&directory).await?;
    let machines = agent.placement.client_machines.iter();
    let mut clients: Vec<_> =
        machines.map(|&machine| spawn_clients(agent, machine)).collect::<Result<_>>()?;
    for (_, lines) in &mut clients {
        lines.next_line().await?.context("a client process exited before the load started")?;
    }
    let start_seconds = get_monotonic_seconds() + START_DELAY_SECONDS;
    agent.clock.start_at(start_seconds);
    let follow_clients = async |(mut child, mut lines): (Child, Lines<_>)| {
        let mut input = child.stdin.take().expect("standard input is a pipe");
        input.write_all(&start_seconds.to_le_bytes()).await?;
        while let Some(line) = lines.next_line().await? {
            agent.progress.add_counts(serde_json::from_str(&line)?);
        }
        let status = child.wait().await?;
        ensure!(status.success(), "a client process failed ({status})");
        Ok(())
    };
    futures_util::future::try_join_all(clients.into_iter().map(follow_clients)).await.map(drop)
}

fn spawn_clients(agent: &Agent, machine: usize) -> Result<(Child, Lines<BufReader<ChildStdout>>)> {
    let placement = &agent.placement;
    let first_address = placement.relay_addresses.values().next().expect("a network has relays");
    let mut child = Command::new(std::env::current_exe()?)
        .args(["clients", "--"])
        .arg(&agent.data_directory)
        .arg(first_address.port().to_string())
        .args([placement.client_machines.len(), machine].map(|value| value.to_string()))
        .arg(std::process::id().to_string())
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .context("cannot start a client process")?;
    let output = child.stdout.take().expect("standard output is a pipe");
    Ok((child, BufReader::new(output).lines()))
}

pub fn run_client_process(arguments: &ClientsArguments) -> Result<()> {
    let &ClientsArguments { ref root, first_port, process_count, machine, parent_pid } = arguments;
    attach_to_parent(parent_pid)?;
    let scenario = Scenario::load(&root.join("scenario.toml"))?;
    super::affinity::pin_clients(&scenario.topology)?;
    let placement = Placement::place_locally(&scenario, Some(first_port), process_count)?;
    let output_directory = root.join("output");
    Agent::run(
        &scenario,
        placement,
        machine,
        Clock::default(),
        root,
        &output_directory,
        async |agent| {
            let wait_for_start = async {
                tokio::spawn(print_counts(agent.clone()));
                agent.clock.start_at(tokio::io::stdin().read_f64_le().await?);
                Ok(())
            };
            run_clients(agent, wait_for_start).await
        },
    )
}

async fn print_counts(agent: Arc<Agent>) -> Result<()> {
    loop {
        println!("{}", serde_json::to_string(&agent.progress.take_counts())?);
        tokio::time::sleep(COUNTS_INTERVAL).await;
    }
}
