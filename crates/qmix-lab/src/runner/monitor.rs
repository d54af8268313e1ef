//! Records once a second how close this machine is to its limits.

use std::sync::Arc;

use anyhow::{Context, Result};
use procfs::{Current, Meminfo, ProcError, ProcResult};
use rustix::io::Errno;
use tokio::task::spawn_blocking;

use super::agent::{Agent, get_file_limit};
use super::record::Record;
use super::usage::measure_process;
use crate::report::MachineRow;
use crate::timing::scheduling::MachineTicks;

/// Totals since the machine started.
struct Counters {
    ticks: MachineTicks,
    packet_count: u64,
    dropped_packet_count: u64,
}

fn read_counters() -> ProcResult<Counters> {
    let interfaces = procfs::net::dev_status()?;
    let dropped_packet_count = interfaces.values().map(|status| status.sent_drop).sum();
    let sent_packet_count: u64 = interfaces.values().map(|status| status.sent_packets).sum();
    Ok(Counters {
        ticks: MachineTicks::read_current()?,
        packet_count: sent_packet_count + dropped_packet_count,
        dropped_packet_count,
    })
}

fn compute_percent(part: u64, total: u64) -> f32 {
    (100.0 * part as f32 / total.max(1) as f32).round()
}

/// Measures the time since `previous`, and updates it.
fn measure_machine(previous: &mut Counters) -> ProcResult<MachineRow> {
    let (process, memory) = (measure_process(std::process::id())?, Meminfo::current()?);
    let (start, end) = (std::mem::replace(previous, read_counters()?), previous);
    let used_bytes = memory.mem_total - memory.mem_available.unwrap_or(memory.mem_free);
    let MachineTicks { computing, steal, disk_wait, idle, core_count } =
        end.ticks.subtract(start.ticks);
    let tick_count = computing + steal + disk_wait + idle;
    Ok(MachineRow {
        core_count,
        cpu_percent: compute_percent(computing + steal, tick_count),
        steal_percent: compute_percent(steal, tick_count),
        disk_wait_percent: compute_percent(disk_wait, tick_count),
        memory_percent: compute_percent(used_bytes, memory.mem_total),
        open_file_percent: compute_percent(process.open_file_count, get_file_limit() as u64),
        dropped_packet_percent: compute_percent(
            end.dropped_packet_count.saturating_sub(start.dropped_packet_count),
            end.packet_count.saturating_sub(start.packet_count),
        ),
        ..MachineRow::default()
    })
}

/// Returns the key of this machine's rows in the report.
fn get_role(agent: &Agent) -> String {
    let relays = agent.placement.list_relays(agent.machine);
    match relays.first() {
        _ if agent.placement.client_machines.contains(&agent.machine) => "clients".into(),
        Some(first) if relays.iter().all(|relay| relay.group == first.group) => {
            format!("group {}", first.group)
        }
        _ => "relays".into(),
    }
}

/// Sleeps until `due_seconds`, waits in every queue that a tip passes in the process, and returns the
/// time since `due_seconds`. Must run on the sources' runtime.
pub async fn measure_lag_seconds(agent: &Agent, due_seconds: f64) -> Result<f64> {
    agent.clock.sleep_until(due_seconds).await;
    let probe = async { spawn_blocking(|| rayon::scope(|_| {})).await };
    agent.newsroom_runtime.spawn(probe).await??;
    Ok(agent.clock.get_seconds() - due_seconds)
}

/// Must run on the sources' runtime. Returns only after an error.
pub async fn monitor_machine(agent: Arc<Agent>) -> Result<()> {
    let role = get_role(&agent);
    agent.clock.sleep_until(0.0).await;
    let mut counters = read_counters()?;
    loop {
        let second = agent.clock.get_seconds() as u32;
        let lag_ms = (measure_lag_seconds(&agent, f64::from(second + 1)).await? * 1e3) as u32;
        let row = match measure_machine(&mut counters) {
            Err(ProcError::Io(error, _)) if Errno::from_io_error(&error) == Some(Errno::MFILE) => {
                MachineRow { open_file_percent: 100.0, ..MachineRow::default() }
            }
            result => result.context("cannot measure the machine's load")?,
        };
        let row = MachineRow { second, lag_ms, ..row };
        agent.recorder.record(Record::MachineUsage { role: role.clone(), row });
    }
}
