//! The resources of the machine on which this process runs.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

const TRAFFIC_PERIOD: Duration = Duration::from_hours(30 * 24);
/// With this minimum and `TRAFFIC_STEP_BYTES`, each step of `monthly_sent_bytes` corresponds to
/// over 380 KB of sent data, so the value reveals no single packet.
const MIN_TRAFFIC_SAMPLE_DURATION: Duration = Duration::from_secs(10);
const TRAFFIC_STEP_BYTES: u64 = 100_000_000_000;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MachineStatus {
    /// The cores that the process may use.
    pub core_count: usize,
    /// The machine's memory, or the limit of the process's control group if that is lower.
    pub memory_bytes: u64,
    /// The bytes that the process would send in `TRAFFIC_PERIOD` at its mean rate so far.
    pub monthly_sent_bytes: u64,
}

/// The machine's resources, and the start time of this process.
static MACHINE: LazyLock<Option<(MachineStatus, Instant)>> = LazyLock::new(|| {
    let (mut system, pid) = (System::new().ok()?, Pid::from_u32(std::process::id()));
    system.refresh_memory();
    let refresh_kind = ProcessRefreshKind::nothing().without_tasks();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, refresh_kind);
    let process = system.process(pid);
    if system.total_memory() == 0 {
        return None;
    }
    let limits = process.and_then(|process| process.cgroup_limits());
    let status = MachineStatus {
        core_count: std::thread::available_parallelism().map_or(1, usize::from),
        memory_bytes: system.total_memory().min(limits.map_or(u64::MAX, |item| item.total_memory)),
        monthly_sent_bytes: 0,
    };
    let run_time = Duration::from_secs(process.map_or(0, |process| process.run_time()));
    Some((status, Instant::now().checked_sub(run_time)?))
});

impl MachineStatus {
    /// `sent_bytes` counts from the start of the process. Returns `None` without access to `/proc`.
    pub fn measure(sent_bytes: u64) -> Option<Self> {
        let (status, start_time) = (*MACHINE)?;
        let run_time = start_time.elapsed().max(MIN_TRAFFIC_SAMPLE_DURATION);
        let byte_count = (sent_bytes as f64 * TRAFFIC_PERIOD.div_duration_f64(run_time)) as u64;
        Some(Self { monthly_sent_bytes: byte_count.next_multiple_of(TRAFFIC_STEP_BYTES), ..status })
    }
}
