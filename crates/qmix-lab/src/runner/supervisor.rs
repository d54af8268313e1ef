//! Runs one relay process, applies its faults on time, and records its events and resource use.

use std::collections::BTreeMap;
use std::io::{BufReader, Write};
use std::path::PathBuf;
use std::process::{ChildStdin, ChildStdout, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use qmix::devnet::{RelayId, RelayProcess};
use qmix_protocol::driver::Event;
use qmix_protocol::{BatchNumber, MemberIndex};
use rustix::process::Signal;

use super::agent::Agent;
use super::clock::build_skew_environment;
use super::fault_plan::{get_latest_start_seconds, get_preparation_seconds};
use super::record::{Record, USAGE_INTERVAL_SECONDS};
use super::relay::{Control, Notice};
use super::{affinity, disk, usage};
use crate::byzantine::Plan;
use crate::report::ResourceRow;
use crate::scenario::FaultKind;
use crate::timing::trace::{Trace, TraceBudget};

const TICK_INTERVAL: Duration = Duration::from_millis(50);
/// The period of a `slow_processor`.
const PROCESSOR_PERIOD: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Unresolved,
    Prepared {
        awaits_leadership: bool,
    },
    Active,
    /// An external fault has begun, which should end this process.
    AwaitingKill,
}

/// What the thread that reads a relay's notices shares with its supervisor.
#[derive(Default)]
struct Observations {
    trace_bytes: AtomicU64,
    is_leader: AtomicBool,
    is_byzantine: AtomicBool,
    egress_bytes: AtomicU64,
    quic_bytes: AtomicU64,
    parity_bytes: AtomicU64,
}

struct RunningRelay {
    process: RelayProcess,
    input: ChildStdin,
    reader: JoinHandle<()>,
    /// The process's CPU time in the last usage record.
    recorded_cpu_ms: u64,
}

pub struct Supervisor {
    agent: Arc<Agent>,
    relay: RelayId,
    running: Option<RunningRelay>,
    /// The faults that may still concern this relay, by index.
    phases: BTreeMap<usize, Phase>,
    observations: Arc<Observations>,
    start_seconds: f64,
    next_usage_seconds: f64,
}

impl Supervisor {
    /// Runs `relay` until the agent stops. A fault that ended before the call is skipped.
    pub fn run(agent: Arc<Agent>, relay: RelayId) -> Result<()> {
        affinity::pin_relay(&agent.scenario.topology, relay)?;
        let now = agent.clock.get_seconds();
        let phases = (agent.scenario.faults.iter().enumerate())
            .filter(|(_, fault)| fault.applies_to(relay.cascade, relay.group))
            .filter(|(_, fault)| fault.get_end_seconds() > now)
            .map(|(index, _)| (index, Phase::Unresolved))
            .collect();
        let observations = Arc::default();
        let mut supervisor = Self {
            agent,
            relay,
            running: None,
            phases,
            observations,
            start_seconds: now,
            next_usage_seconds: 0.0,
        };
        while !supervisor.agent.is_stopping.load(Relaxed) {
            let tick_start = Instant::now();
            supervisor.advance()?;
            supervisor.finish_tick(tick_start)?;
        }
        supervisor.kill_process();
        Ok(())
    }

    fn advance(&mut self) -> Result<()> {
        if let Some(running) = &mut self.running {
            running.process.check_running()?;
        }
        for (index, phase) in self.phases.clone() {
            self.advance_fault(index, phase)?;
        }
        if self.running.is_none() && !self.has_active_fault(FaultKind::kills_process) {
            self.start_process()?;
        }
        if self.agent.clock.get_seconds() >= self.next_usage_seconds {
            self.record_usage();
        }
        Ok(())
    }

    /// Sleeps until the next tick. With a `slow_processor` a tick is one period, for whose end the
    /// relay is stopped.
    fn finish_tick(&mut self, tick_start: Instant) -> Result<()> {
        let (agent, indexes) = (self.agent.clone(), self.list_active_faults());
        let get_percent = |&index: &usize| Some((index, agent.scenario.faults[index].cpu_percent?));
        let limits = Vec::from_iter(indexes.iter().filter_map(get_percent));
        let Some(percent) = limits.iter().map(|limit| limit.1).reduce(f64::min) else {
            thread::sleep(TICK_INTERVAL);
            return Ok(());
        };
        let run_duration = PROCESSOR_PERIOD.mul_f64(percent / 100.0);
        thread::sleep(run_duration.saturating_sub(tick_start.elapsed()));
        self.send_signal(Signal::STOP)?;
        thread::sleep(PROCESSOR_PERIOD - run_duration);
        for (fault, _) in limits {
            let count = self.running.is_some().into();
            agent.recorder.record(Record::FaultActions { fault, count });
        }
        self.resume_unless_paused()
    }

    /// Applies the longest `sync_ms` of the active faults.
    fn update_sync_time(&mut self) -> Result<()> {
        let (faults, indexes) = (&self.agent.scenario.faults, self.list_active_faults());
        let sync_ms = indexes.into_iter().filter_map(|index| faults[index].sync_ms).max();
        self.send_control(&Control::SetSyncTime { sync_ms: sync_ms.map_or(0, u32::from) })
    }

    fn list_active_faults(&self) -> Vec<usize> {
        let active = self.phases.iter().filter(|(_, phase)| **phase == Phase::Active);
        active.map(|(&index, _)| index).collect()
    }

    fn has_active_fault(&self, is_matching: impl Fn(FaultKind) -> bool) -> bool {
        let faults = &self.agent.scenario.faults;
        self.list_active_faults().into_iter().any(|index| is_matching(faults[index].kind))
    }

    fn advance_fault(&mut self, index: usize, phase: Phase) -> Result<()> {
        let agent = self.agent.clone();
        let (fault, now) = (&agent.scenario.faults[index], agent.clock.get_seconds());
        match phase {
            Phase::Unresolved if now >= get_preparation_seconds(fault) => {
                let targets = agent.fault_plan.resolve_targets(self.relay, index);
                let member = MemberIndex(self.relay.member);
                if !targets.members.contains(member) {
                    self.phases.remove(&index);
                    return Ok(());
                }
                if fault.is_external && !agent.placement.is_local {
                    self.phases.insert(index, Phase::AwaitingKill);
                    return Ok(());
                }
                if fault.kind == FaultKind::Rollback {
                    self.take_snapshot(index)?;
                }
                let phase =
                    Phase::Prepared { awaits_leadership: targets.awaited_leaders.contains(member) };
                self.phases.insert(index, phase);
                return self.advance_fault(index, phase);
            }
            Phase::Prepared { awaits_leadership } if now >= fault.at_seconds => {
                let is_leader = self.observations.is_leader.load(Relaxed);
                // A Byzantine member must be prepared before its turn as the leader begins.
                let is_waiting = awaits_leadership && !is_leader && !fault.kind.is_byzantine();
                if !is_waiting || now >= get_latest_start_seconds(fault) {
                    self.phases.insert(index, Phase::Active);
                    agent.recorder.record(Record::FaultStarted { fault: index, relay: self.relay });
                    self.start_fault(index)?;
                }
            }
            Phase::Active if now >= fault.get_end_seconds() => {
                self.phases.remove(&index);
                self.stop_fault(index)?;
            }
            Phase::AwaitingKill if fault.is_active(self.start_seconds) => {
                self.phases.remove(&index);
                agent.recorder.record(Record::FaultStarted { fault: index, relay: self.relay });
                agent.recorder.record(Record::FaultActions { fault: index, count: 1 });
            }
            Phase::AwaitingKill if now >= fault.get_end_seconds() => {
                self.phases.remove(&index);
                agent.recorder.record_failure(&anyhow!(
                    "the machine of {} was not restarted during the external faults[{index}]",
                    self.relay
                ));
            }
            _ => {}
        }
        Ok(())
    }

    fn start_fault(&mut self, index: usize) -> Result<()> {
        let agent = self.agent.clone();
        let kind = agent.scenario.faults[index].kind;
        if kind.kills_process() || kind == FaultKind::Pause {
            let count = self.running.is_some().into();
            agent.recorder.record(Record::FaultActions { fault: index, count });
            if kind == FaultKind::Pause {
                return self.send_signal(Signal::STOP);
            }
            self.kill_process();
            return Ok(());
        }
        if kind == FaultKind::SlowProcessor {
            return Ok(());
        }
        self.observations.is_byzantine.fetch_or(kind.is_byzantine(), Relaxed);
        let plan = Plan {
            colluders: agent.fault_plan.list_colluders(self.relay, agent.clock.get_seconds()),
            target_address: agent.placement.busiest_source_address,
        };
        let bandwidth_mbit = agent.scenario.faults[index].bandwidth_mbit;
        self.send_control(&Control::StartFault { fault: index, kind, plan, bandwidth_mbit })?;
        self.update_sync_time()
    }

    fn stop_fault(&mut self, index: usize) -> Result<()> {
        let data_directory = self.relay.get_data_directory(&self.agent.data_directory);
        match self.agent.scenario.faults[index].kind {
            FaultKind::Kill | FaultKind::SlowProcessor => Ok(()),
            FaultKind::Wipe => disk::remove_directory(&data_directory),
            FaultKind::Rollback => {
                disk::replace_directory(&data_directory, &self.get_snapshot_path(index))
            }
            FaultKind::TornLog => disk::tear_record_log(&data_directory, self.relay.cascade),
            FaultKind::Pause => self.resume_unless_paused(),
            _ => {
                let is_byzantine = self.has_active_fault(FaultKind::is_byzantine);
                self.observations.is_byzantine.store(is_byzantine, Relaxed);
                self.update_sync_time()?;
                self.send_control(&Control::StopFault { fault: index })
            }
        }
    }

    fn get_snapshot_path(&self, index: usize) -> PathBuf {
        let data_directory = self.relay.get_data_directory(&self.agent.data_directory);
        data_directory.with_file_name(format!("snapshot-{index}"))
    }

    /// Pauses the relay during the copy, so that the snapshot is a state that a crash could leave.
    fn take_snapshot(&mut self, index: usize) -> Result<()> {
        let snapshot_path = self.get_snapshot_path(index);
        if snapshot_path.exists() {
            return Ok(());
        }
        self.send_signal(Signal::STOP)?;
        thread::sleep(TICK_INTERVAL);
        disk::copy_directory(
            &self.relay.get_data_directory(&self.agent.data_directory),
            &snapshot_path,
        )?;
        self.resume_unless_paused()
    }

    fn resume_unless_paused(&mut self) -> Result<()> {
        if self.has_active_fault(|kind| kind == FaultKind::Pause) {
            return Ok(());
        }
        self.send_signal(Signal::CONT)
    }

    fn send_signal(&mut self, signal: Signal) -> Result<()> {
        self.running.as_mut().map_or(Ok(()), |running| running.process.send_signal(signal))
    }

    fn send_control(&mut self, control: &Control) -> Result<()> {
        if let Some(running) = &mut self.running {
            // The next tick reports a process that has exited.
            let _ = writeln!(running.input, "{}", serde_json::to_string(control)?);
        }
        Ok(())
    }

    fn start_process(&mut self) -> Result<()> {
        let skew_seconds = i64::from(self.agent.scenario.network.clock_skew_seconds)
            * (i64::from(self.relay.member % 3) - 1);
        let environment = build_skew_environment(skew_seconds)?;
        let mut process =
            RelayProcess::spawn(&["relay"], &self.agent.data_directory, self.relay, |command| {
                command.envs(environment).stdin(Stdio::piped()).stdout(Stdio::piped())
            })?;
        let (input, output) = process.take_pipes().expect("both pipes were configured");
        let (agent, relay, observations) =
            (self.agent.clone(), self.relay, self.observations.clone());
        let reader = thread::spawn(move || read_notices(&agent, relay, &observations, output));
        self.running = Some(RunningRelay { process, input, reader, recorded_cpu_ms: 0 });
        let stride = get_trace_budget(&self.agent).compute_batch_stride();
        self.send_control(&Control::SetBatchStride { stride })?;
        self.list_active_faults().into_iter().try_for_each(|index| self.start_fault(index))
    }

    fn kill_process(&mut self) {
        self.record_usage();
        if let Some(RunningRelay { process, reader, .. }) = self.running.take() {
            drop(process);
            reader.join().expect("the notice reader does not panic");
        }
    }

    /// The first record, at the start of the load, is the baseline for CPU time and egress.
    fn record_usage(&mut self) {
        let now = self.agent.clock.get_seconds().max(0.0);
        let is_baseline = self.next_usage_seconds == 0.0;
        let interval_start = (now / USAGE_INTERVAL_SECONDS).floor() * USAGE_INTERVAL_SECONDS;
        self.next_usage_seconds = interval_start + USAGE_INTERVAL_SECONDS;
        let Some(running) = &mut self.running else { return };
        // The next tick reports a process that has exited.
        let Ok(usage) = usage::measure_process(running.process.get_pid()) else { return };
        let cpu_ms = usage.cpu_ms - std::mem::replace(&mut running.recorded_cpu_ms, usage.cpu_ms);
        let egress_bytes = self.observations.egress_bytes.swap(0, Relaxed);
        let quic_bytes = self.observations.quic_bytes.swap(0, Relaxed);
        let parity_bytes = self.observations.parity_bytes.swap(0, Relaxed);
        if !is_baseline {
            let resources = ResourceRow {
                second: interval_start as u32,
                rss_bytes: usage.rss_bytes,
                peak_rss_bytes: usage.peak_rss_bytes,
                open_file_count: usage.open_file_count,
                disk_bytes: disk::measure_directory(
                    &self.relay.get_data_directory(&self.agent.data_directory),
                ),
            };
            let relay = self.relay;
            self.agent.recorder.record(Record::Usage { relay, resources, cpu_ms, egress_bytes });
            self.agent.recorder.record(Record::LinkBytes { quic_bytes, parity_bytes });
        }
    }
}

fn get_trace_budget(agent: &Agent) -> TraceBudget {
    TraceBudget::new(&agent.scenario, agent.placement.relay_machines.len())
}

fn record_trace(agent: &Agent, relay: RelayId, observations: &Observations, mut trace: Trace) {
    trace.base_seconds = agent.clock.convert_monotonic(trace.base_seconds);
    if observations.is_byzantine.load(Relaxed) {
        trace.steps.iter_mut().for_each(|step| step.milestones.clear());
    }
    let byte_count = observations.trace_bytes.load(Relaxed) + trace.count_encoded_bytes();
    if byte_count <= get_trace_budget(agent).compute_byte_limit(trace.base_seconds) {
        observations.trace_bytes.store(byte_count, Relaxed);
        agent.recorder.record(Record::Trace { relay, trace });
    }
}

/// Returns when the relay's process has exited.
fn read_notices(agent: &Agent, relay: RelayId, observations: &Observations, output: ChildStdout) {
    let notices = serde_json::Deserializer::from_reader(BufReader::new(output)).into_iter();
    let mut retired_batch = BatchNumber(0);
    for notice in notices.map_while(Result::ok) {
        match notice {
            Notice::Event { .. } | Notice::Entry(_) if observations.is_byzantine.load(Relaxed) => {}
            Notice::Event { monotonic_seconds, mut event } => {
                let time_ms = (agent.clock.convert_monotonic(monotonic_seconds) * 1e3) as u32;
                match &mut event {
                    Event::Suspected { .. } => continue,
                    // Nanoseconds would not compress.
                    Event::StageFinished { duration, .. } => {
                        *duration = Duration::from_millis(duration.as_millis() as u64);
                    }
                    Event::Certified { batch, .. } => agent.progress.observe_batch(relay, batch.0),
                    _ => {}
                }
                agent.recorder.record(Record::Event { relay, time_ms, event });
            }
            Notice::Status { open_batch, leader, retired_batch: batch } => {
                agent.fault_plan.observe_leader(relay, open_batch, leader);
                observations.is_leader.store(leader.0 == relay.member, Relaxed);
                if batch > retired_batch && !observations.is_byzantine.load(Relaxed) {
                    let time_ms = (agent.clock.get_seconds() * 1e3) as u32;
                    agent.recorder.record(Record::Retired { relay, time_ms, batch });
                    retired_batch = batch;
                }
            }
            Notice::Egress { byte_count, quic_bytes, parity_bytes } => {
                observations.egress_bytes.fetch_add(byte_count, Relaxed);
                observations.quic_bytes.fetch_add(quic_bytes, Relaxed);
                observations.parity_bytes.fetch_add(parity_bytes, Relaxed);
            }
            Notice::EmulatedDelays(delays_ms) => {
                agent.recorder.record(Record::EmulatedDelays { relay, delays_ms });
            }
            Notice::Entry(sample) => {
                let time_ms = (agent.clock.get_seconds() * 1e3) as u32;
                agent.recorder.record(Record::Entry { relay, time_ms, sample });
            }
            Notice::Trace(trace) => record_trace(agent, relay, observations, trace),
            Notice::FaultActions { fault, count } => {
                agent.recorder.record(Record::FaultActions { fault, count });
            }
        }
    }
}
