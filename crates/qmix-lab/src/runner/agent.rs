//! Runs one machine's share of a scenario. Agents of different machines never communicate.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Result, bail, ensure};
use qmix::devnet::process::raise_open_file_limit;
use qmix_client::config::ClientConfig;
use qmix_relay::process::wait_for_shutdown;
use rustix::process::{Resource, getrlimit, nice};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::Notify;

use super::clock::Clock;
use super::fault_plan::FaultPlan;
use super::machines::Placement;
use super::monitor::monitor_machine;
use super::progress::Progress;
use super::record::{Header, Record, Recorder};
use super::supervisor::Supervisor;
use crate::scenario::Scenario;

const PROGRESS_INTERVAL_SECONDS: f64 = 5.0;
/// Relays outlive the clients' timeout by this time.
const RELAY_GRACE_SECONDS: f64 = 5.0;
/// More threads contend for the runtime's locks, and one that is preempted stalls the others.
const MAX_RUNTIME_THREAD_COUNT: usize = 6;
/// On a machine without relays, the sources get the processor time that the newsrooms leave.
const SOURCE_NICE_INCREMENT: i32 = 5;

pub struct Agent {
    pub scenario: Scenario,
    pub placement: Placement,
    pub machine: usize,
    pub data_directory: PathBuf,
    pub client_config: ClientConfig,
    pub clock: Clock,
    pub fault_plan: FaultPlan,
    pub recorder: Recorder,
    pub progress: Progress,
    /// Thousands of newsrooms wake for each batch, and sources must not queue behind them.
    pub newsroom_runtime: Handle,
    pub is_stopping: AtomicBool,
    pub saturation_flag: AtomicBool,
    relay_failure: Notify,
}

pub fn get_core_count() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

pub fn get_file_limit() -> usize {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) as usize
}

fn build_runtime(name: &str, thread_count: usize, nice_increment: i32) -> Result<Runtime> {
    let mut builder = Builder::new_multi_thread();
    // On Linux, this changes only the calling thread.
    builder.on_thread_start(move || _ = nice(nice_increment));
    builder.worker_threads(thread_count).max_blocking_threads(thread_count + 1);
    Ok(builder.thread_name(name).enable_all().build()?)
}

impl Agent {
    /// Runs the relays of `machine` until `workload` ends, and writes the machine's history to a
    /// new file in `output_directory`.
    pub fn run(
        scenario: &Scenario,
        placement: Placement,
        machine: usize,
        clock: Clock,
        data_directory: &Path,
        output_directory: &Path,
        workload: impl AsyncFnOnce(&Arc<Self>) -> Result<()>,
    ) -> Result<()> {
        raise_open_file_limit();
        let process_count = if placement.is_local { placement.client_machines.len() } else { 1 };
        let core_count = get_core_count().div_ceil(process_count);
        rayon::ThreadPoolBuilder::new().num_threads(core_count).build_global()?;
        let thread_count = core_count.min(MAX_RUNTIME_THREAD_COUNT);
        let nice_increment = if placement.is_local { 0 } else { SOURCE_NICE_INCREMENT };
        let source_runtime = build_runtime("sources", thread_count, nice_increment)?;
        let newsroom_runtime = build_runtime("newsrooms", thread_count.div_ceil(2), 0)?;

        let relays = placement.list_relays(machine);
        let client_config =
            placement.spec.write_files(data_directory, &placement.relay_addresses, &relays)?;
        super::replies::preload_replies(scenario, &placement, data_directory, &relays)?;
        let header = Header::new(scenario, &placement, machine);
        let (recorder, writer) = Recorder::start(output_directory, &header)?;
        let agent = Arc::new(Self {
            scenario: scenario.clone(),
            fault_plan: FaultPlan::new(scenario, placement.is_local),
            placement,
            machine,
            data_directory: data_directory.into(),
            client_config,
            clock,
            recorder,
            progress: Progress::default(),
            newsroom_runtime: newsroom_runtime.handle().clone(),
            is_stopping: AtomicBool::new(false),
            saturation_flag: AtomicBool::new(false),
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

        if let Err(error) = source_runtime.block_on(agent.run_interruptibly(workload(&agent))) {
            agent.recorder.record_failure(&error);
        }
        agent.is_stopping.store(true, Relaxed);
        for supervisor in supervisors {
            supervisor.join().expect("a supervisor does not panic");
        }
        source_runtime.shutdown_background();
        newsroom_runtime.shutdown_background();
        agent.recorder.record(Record::End);
        writer.join().expect("the history writer does not panic")
    }

    async fn run_interruptibly(
        self: &Arc<Self>,
        workload: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let watch_startup = async {
            self.relay_failure.notified().await;
            // Once the load runs, the other relays' behaviour is still worth recording.
            if self.clock.get_seconds().is_finite() {
                std::future::pending().await
            }
        };
        tokio::select! {
            result = workload => result,
            result = tokio::spawn(monitor_machine(self.clone())) => result?,
            () = watch_startup => bail!("a relay failed before the load started"),
            () = wait_for_shutdown() => {
                // The clients' histories show whether a relay machine stopped too early.
                let is_expected = !self.placement.is_local
                    && !self.placement.client_machines.contains(&self.machine)
                    && self.clock.get_seconds() >= self.scenario.duration_seconds;
                ensure!(is_expected, "machine {} received a signal to stop", self.machine);
                Ok(())
            }
        }
    }

    /// Returns whether new tips and cover are skipped. See [`super::saturation`].
    pub fn is_saturated(&self) -> bool {
        self.saturation_flag.load(Relaxed)
    }

    /// Returns the time after which clients wait for no more tips.
    pub fn get_timeout_seconds(&self) -> f64 {
        self.scenario.get_end_seconds() + self.scenario.drain_timeout_seconds
    }

    /// A relay cannot tell whether an earlier group still holds tips, so it outlives the clients.
    pub async fn wait_for_relay_timeout(&self) {
        self.clock.sleep_until(self.get_timeout_seconds() + RELAY_GRACE_SECONDS).await;
    }

    pub async fn print_progress_during<T>(&self, task: impl Future<Output = T>) -> T {
        let mut task = std::pin::pin!(task);
        loop {
            let line_count =
                (self.clock.get_seconds().max(0.0) / PROGRESS_INTERVAL_SECONDS).floor();
            tokio::select! {
                output = &mut task => return output,
                () = self.clock.sleep_until((line_count + 1.0) * PROGRESS_INTERVAL_SECONDS) => {
                    eprintln!("{}", self.progress.take_line(self.clock.get_seconds()));
                }
            }
        }
    }
}
