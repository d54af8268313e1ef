//! Measures how long a relay's threads wait for a core.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Mutex;
use std::time::Duration;

use procfs::process::Schedstat;
use procfs::{CurrentSI, FromRead, KernelStats, ProcResult};

use crate::runner::clock::get_monotonic_seconds;

const PROBE_INTERVAL: Duration = Duration::from_millis(5);
/// A probe that wakes less late has met only the timer's slack.
const MIN_STALL_SECONDS: f64 = 0.002;
/// The probes between two readings of the pool's statistics, and between two of the machine's.
const POOL_PROBE_COUNT: u64 = 10;
const MACHINE_PROBE_COUNT: u64 = 200;

/// The processor time of the whole machine since it started, in clock ticks.
#[derive(Clone, Copy, Default)]
pub struct MachineTicks {
    pub computing: u64,
    /// The time for which the host of a virtual machine ran something else.
    pub steal: u64,
    pub disk_wait: u64,
    pub idle: u64,
    pub core_count: u32,
}

impl MachineTicks {
    pub fn read_current() -> ProcResult<Self> {
        let KernelStats { total, cpu_time, .. } = KernelStats::current()?;
        let interrupts = total.irq.unwrap_or(0) + total.softirq.unwrap_or(0);
        Ok(Self {
            computing: total.user + total.nice + total.system + interrupts,
            steal: total.steal.unwrap_or(0),
            disk_wait: total.iowait.unwrap_or(0),
            idle: total.idle,
            core_count: cpu_time.len() as u32,
        })
    }

    pub fn subtract(self, earlier: Self) -> Self {
        Self {
            computing: self.computing.saturating_sub(earlier.computing),
            steal: self.steal.saturating_sub(earlier.steal),
            disk_wait: self.disk_wait.saturating_sub(earlier.disk_wait),
            idle: self.idle.saturating_sub(earlier.idle),
            ..self
        }
    }
}

/// The scheduler's statistics of one thread.
pub(super) struct ThreadStatistics(Option<File>);

impl ThreadStatistics {
    pub fn open_for_current_thread() -> Self {
        Self(File::open("/proc/thread-self/schedstat").ok())
    }

    /// Returns the seconds for which the thread has run, and for which it has been in a run queue.
    /// Both are 0 if the kernel does not count them.
    pub fn read_seconds(&self) -> [f64; 2] {
        let mut buffer = [0; 64];
        let length = self.0.as_ref().and_then(|file| file.read_at(&mut buffer, 0).ok());
        Schedstat::from_read(&buffer[..length.unwrap_or(0)]).map_or([0.0; 2], |statistics| {
            [statistics.sum_exec_runtime, statistics.run_delay].map(|time| time as f64 / 1e9)
        })
    }
}

/// A monotonic time, with the total length of the process's stalls until then.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Timestamp {
    pub seconds: f64,
    pub stalled_seconds: f64,
}

/// A thread that sleeps in a loop. When it wakes late, the process has had a stall: it was stopped,
/// all cores were busy, or the machine's host took its core.
#[derive(Default)]
pub(super) struct Probe(Mutex<ProbeState>);

#[derive(Default)]
struct ProbeState {
    due_seconds: Option<f64>,
    stalled_seconds: f64,
    /// The sum of [`ThreadStatistics::read_seconds`] over rayon's global pool.
    pool_seconds: [f64; 2],
    /// The share of the machine's recent demand for cores that its host did not meet.
    steal_fraction: f64,
}

impl ProbeState {
    fn compute_lateness(&self, seconds: f64) -> f64 {
        let lateness = self.due_seconds.map(|due_seconds| seconds - due_seconds);
        lateness.filter(|&lateness| lateness >= MIN_STALL_SECONDS).unwrap_or(0.0)
    }
}

impl Probe {
    fn update_state<T>(&self, update: impl FnOnce(&mut ProbeState) -> T) -> T {
        update(&mut self.0.lock().expect("no code panics while holding the probe's lock"))
    }

    /// Calls `report_stall` with the start and the length of each stall, in seconds.
    pub fn run_forever(&self, report_stall: impl Fn(f64, f64)) {
        let pool = rayon::broadcast(|_| ThreadStatistics::open_for_current_thread());
        let mut previous_ticks = MachineTicks::default();
        for probe_count in 0.. {
            if probe_count % POOL_PROBE_COUNT == 0 {
                let totals = (pool.iter().map(ThreadStatistics::read_seconds))
                    .fold([0.0; 2], |total, item| [total[0] + item[0], total[1] + item[1]]);
                self.update_state(|state| state.pool_seconds = totals);
            }
            if probe_count % MACHINE_PROBE_COUNT == 0
                && let Ok(ticks) = MachineTicks::read_current()
            {
                let recent = ticks.subtract(std::mem::replace(&mut previous_ticks, ticks));
                let fraction =
                    recent.steal as f64 / (recent.steal + recent.computing).max(1) as f64;
                self.update_state(|state| state.steal_fraction = fraction);
            }
            let due_seconds = get_monotonic_seconds() + PROBE_INTERVAL.as_secs_f64();
            self.update_state(|state| state.due_seconds = Some(due_seconds));
            std::thread::sleep(PROBE_INTERVAL);
            let lateness = self.update_state(|state| {
                let lateness = state.compute_lateness(get_monotonic_seconds());
                state.stalled_seconds += lateness;
                state.due_seconds = None;
                lateness
            });
            if lateness > 0.0 {
                report_stall(due_seconds, lateness);
            }
        }
    }

    /// Includes a stall from which the probe itself has not woken yet.
    pub fn get_timestamp(&self) -> Timestamp {
        self.update_state(|state| {
            let seconds = get_monotonic_seconds();
            let stalled_seconds = state.stalled_seconds + state.compute_lateness(seconds);
            Timestamp { seconds, stalled_seconds }
        })
    }

    /// Calls `job`, and also returns the fraction of its time for which this thread and the pool
    /// wanted a core and had none.
    pub fn measure_core_wait<T>(&self, job: impl FnOnce() -> T) -> (T, f64) {
        let thread = ThreadStatistics::open_for_current_thread();
        let read_seconds = || {
            let (own, pool) =
                (thread.read_seconds(), self.update_state(|state| state.pool_seconds));
            [own[0] + pool[0], own[1] + pool[1]]
        };
        let start = read_seconds();
        let output = job();
        let end = read_seconds();
        let [run_seconds, queue_seconds] = [0, 1].map(|index| end[index] - start[index]);
        let queue_fraction = queue_seconds / (run_seconds + queue_seconds).max(f64::EPSILON);
        let steal_fraction = self.update_state(|state| state.steal_fraction);
        (output, 1.0 - (1.0 - queue_fraction) * (1.0 - steal_fraction))
    }
}
