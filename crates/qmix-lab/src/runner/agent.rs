//! Runs one machine's share of a scenario. Agents never communicate with each other.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, bail};
use qmix::devnet::process::raise_open_file_limit;
use qmix::shutdown::wait_for_shutdown;
use qmix_client::config::ClientConfig;
use tokio::runtime::Handle;
use tokio::sync::Notify;

use super::clients::run_clients;
use super::clock::Clock;
use super::fault_plan::FaultPlan;
use super::machines::Placement;
use super::progress::Progress;
use super::record::{Header, Record, Recorder};
use super::supervisor::Supervisor;
use crate::scenario::Scenario;

const PROGRESS_INTERVAL_SECONDS: f64 = 5.0;
/// Relays outlive the clients' timeout by this time.
const RELAY_GRACE_SECONDS: f64 = 5.0;
/// The inboxes of one process share locks in SQLite, so more threads would only contend.
const MAX_INBOX_THREAD_COUNT: usize = 4;

pub struct Agent {
    pub scenario: Scenario,
    pub placement: Placement,
    pub machine: usize,
    pub data_directory: PathBuf,
    pub clock: Clock,
    pub fault_plan: FaultPlan,
    pub recorder: Recorder,
    pub progress: Progress,
    pub is_stopping: AtomicBool,
    relay_failure: Notify,
}

/// Writes the machine's history to a new file in `output_directory`. If `clock` has not been
/// started, the load starts as soon as the network accepts tips.
pub fn run_agent(
    scenario: &Scenario,
    placement: Placement,
    machine: usize,
    clock: Clock,
    data_directory: &Path,
    output_directory: &Path,
) -> Result<()> {
    raise_open_file_limit();
    let relays = placement.list_relays(machine);
    let config = placement.spec.write_files(data_directory, &placement.relay_addresses, &relays)?;
    let header = Header {
        scenario_digest: scenario.digest,
        machine,
        machine_count: placement.machine_count,
        client_machines: placement.client_machines.clone(),
        delay_model: placement.delay_model,
    };
    let (recorder, writer) = Recorder::start(output_directory, &header)?;
    let agent = Arc::new(Agent {
        scenario: scenario.clone(),
        fault_plan: FaultPlan::new(scenario, placement.machine_count == 1),
        placement,
        machine,
        data_directory: data_directory.into(),
        clock,
        recorder,
        progress: Progress::default(),
        is_stopping: AtomicBool::new(false),
        relay_failure: Notify::new(),
    });
    let spawn_supervisor = |relay| {
        let agent = agent.clone();
        std::thread::spawn(move || {
            if let Err(error) = Supervisor::run(agent.clone(), relay) {
                agent.recorder.record_failure(&error);
                agent.relay_failure.notify_one();
            }
        })
    };
    let supervisors: Vec<_> = relays.into_iter().map(spawn_supervisor).collect();

    let runtime = tokio::runtime::Runtime::new()?;
    // Thousands of newsrooms wake for each batch, and sources must not queue behind them.
    let newsroom_runtime = tokio::runtime::Builder::new_multi_thread()
        .max_blocking_threads(
            std::thread::available_parallelism()?.get().min(MAX_INBOX_THREAD_COUNT),
        )
        .thread_name("newsrooms")
        .enable_all()
        .build()?;
    if let Err(error) = runtime.block_on(agent.run_workload(config, newsroom_runtime.handle())) {
        agent.recorder.record_failure(&error);
    }
    agent.is_stopping.store(true, Relaxed);
    for supervisor in supervisors {
        supervisor.join().expect("a supervisor does not panic");
    }
    runtime.shutdown_background();
    newsroom_runtime.shutdown_background();
    agent.recorder.record(Record::End);
    writer.join().expect("the history writer does not panic")
}

impl Agent {
    /// Returns the time after which clients wait for no more tips.
    pub fn get_timeout_seconds(&self) -> f64 {
        self.scenario.get_end_seconds() + self.scenario.drain_timeout_seconds
    }

    async fn run_workload(
        self: &Arc<Self>,
        config: ClientConfig,
        newsroom_runtime: &Handle,
    ) -> Result<()> {
        let run_role = async {
            if self.placement.client_machines.contains(&self.machine) {
                run_clients(self, config, newsroom_runtime).await
            } else {
                self.wait_until_idle().await;
                Ok(())
            }
        };
        let watch_startup = async {
            self.relay_failure.notified().await;
            // Once the load runs, the other relays' behaviour is still worth recording.
            if self.clock.get_seconds().is_finite() {
                std::future::pending().await
            }
        };
        tokio::select! {
            result = run_role => result,
            () = self.print_progress() => unreachable!("progress is printed forever"),
            () = watch_startup => bail!("a relay failed before the load started"),
            _ = wait_for_shutdown() => bail!("machine {} received a signal to stop", self.machine),
        }
    }

    /// Relays cannot tell tips from cover, so they stop once no batch has passed for as long as
    /// any saved tip may take, or after the clients' timeout.
    async fn wait_until_idle(&self) {
        let has_offline_mailboxes = self.scenario.traffic.offline_mailbox_percent > 0.0;
        let idle_seconds = match has_offline_mailboxes {
            true => f64::INFINITY,
            false => self.scenario.expectations.max_delivery_seconds,
        };
        loop {
            let last_batch_seconds = f64::from(self.progress.last_batch_ms.load(Relaxed)) / 1e3;
            let stop_seconds = (last_batch_seconds.max(self.scenario.get_end_seconds())
                + idle_seconds)
                .min(self.get_timeout_seconds() + RELAY_GRACE_SECONDS);
            if self.clock.get_seconds() >= stop_seconds {
                return;
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }

    async fn print_progress(&self) {
        loop {
            let interval_count =
                (self.clock.get_seconds().max(0.0) / PROGRESS_INTERVAL_SECONDS).floor();
            self.clock.sleep_until((interval_count + 1.0) * PROGRESS_INTERVAL_SECONDS).await;
            eprintln!("{}", self.progress.take_line(self.clock.get_seconds()));
        }
    }
}
