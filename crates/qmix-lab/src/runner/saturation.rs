//! Decides when a client machine skips new load, so that its running requests and its newsrooms stay
//! on time. On one machine the relays may be the cause of a delay, so nothing is skipped there.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Result;
use procfs::process::Process;

use super::agent::{Agent, get_file_limit};
use super::monitor::measure_lag_seconds;
use crate::timing::scheduling::MachineTicks;

const SAMPLE_INTERVAL_SECONDS: f64 = 0.1;
/// Newsrooms may take half of the limit on open files. The last quarter is for the running requests' hedges.
const MAX_OPEN_FILE_FRACTION: f64 = 0.75;
/// A skipped tip counts as refused. So before `overload_after_seconds`, only a starved machine skips.
const MAX_LAG_SECONDS: f64 = 1.0;
/// From then on, a machine stays below the limits at which the report calls it starved.
const MAX_OVERLOAD_LAG_SECONDS: f64 = 0.25;
const MAX_OVERLOAD_CPU_FRACTION: f64 = 0.85;
/// The weight of a new sample in the mean use of the processors, which then covers about 1 s.
const CPU_SAMPLE_WEIGHT: f64 = 0.1;

#[derive(Clone, Copy, Default)]
struct Sample {
    lag_seconds: f64,
    cpu_fraction: f64,
    open_file_fraction: f64,
    is_overload_expected: bool,
}

#[derive(Default)]
struct SaturationDetector {
    previous_lag_seconds: f64,
    mean_cpu_fraction: f64,
}

impl SaturationDetector {
    /// Returns whether new load is skipped until the next sample.
    fn handle_sample(&mut self, sample: Sample) -> bool {
        // A single lag is a pause of the machine, after which it catches up.
        let lag_seconds = sample.lag_seconds.min(self.previous_lag_seconds);
        self.previous_lag_seconds = sample.lag_seconds;
        self.mean_cpu_fraction +=
            CPU_SAMPLE_WEIGHT * (sample.cpu_fraction - self.mean_cpu_fraction);
        let is_busy = lag_seconds > MAX_OVERLOAD_LAG_SECONDS
            || self.mean_cpu_fraction > MAX_OVERLOAD_CPU_FRACTION;
        sample.open_file_fraction > MAX_OPEN_FILE_FRACTION
            || lag_seconds > MAX_LAG_SECONDS
            || (sample.is_overload_expected && is_busy)
    }
}

/// Updates [`Agent::is_saturated`] during the load. Must run on the sources' runtime.
pub async fn watch_saturation(agent: Arc<Agent>) -> Result<()> {
    let Agent { scenario, clock, .. } = &*agent;
    let overload_seconds = scenario.expectations.overload_after_seconds.unwrap_or(f64::INFINITY);
    let (process, mut detector) = (Process::myself()?, SaturationDetector::default());
    let mut previous_ticks = MachineTicks::default();
    while !agent.placement.is_local && clock.get_seconds() < scenario.duration_seconds {
        let due_seconds = clock.get_seconds() + SAMPLE_INTERVAL_SECONDS;
        let lag_seconds = measure_lag_seconds(&agent, due_seconds).await?;
        // These fail if the process can open no more files.
        let (Ok(ticks), Ok(file_count)) = (MachineTicks::read_current(), process.fd_count()) else {
            agent.saturation_flag.store(true, Relaxed);
            continue;
        };
        let MachineTicks { computing, steal, disk_wait, idle, .. } =
            ticks.subtract(std::mem::replace(&mut previous_ticks, ticks));
        let is_saturated = detector.handle_sample(Sample {
            lag_seconds,
            cpu_fraction: (computing + steal) as f64
                / (computing + steal + disk_wait + idle).max(1) as f64,
            open_file_fraction: file_count as f64 / get_file_limit() as f64,
            is_overload_expected: due_seconds >= overload_seconds,
        });
        agent.saturation_flag.store(is_saturated, Relaxed);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_decisions(samples: &[Sample]) -> Vec<bool> {
        let mut detector = SaturationDetector::default();
        samples.iter().map(|&sample| detector.handle_sample(sample)).collect()
    }

    #[test]
    fn repeated_lag_skips_load_and_a_single_pause_does_not() {
        let samples = [0.0, 3.0, 0.0, 1.5, 1.5, 0.5]
            .map(|lag_seconds| Sample { lag_seconds, ..Sample::default() });
        assert_eq!(list_decisions(&samples), [false, false, false, false, true, false]);
    }

    #[test]
    fn load_is_skipped_before_the_files_run_out() {
        let samples = [0.7, 0.8, 0.7]
            .map(|open_file_fraction| Sample { open_file_fraction, ..Sample::default() });
        assert_eq!(list_decisions(&samples), [false, true, false]);
    }

    #[test]
    fn busy_machine_skips_load_only_in_an_expected_overload() {
        for (lag_seconds, cpu_fraction) in [(0.5, 0.0), (0.0, 0.95)] {
            for is_overload_expected in [false, true] {
                let sample =
                    Sample { lag_seconds, cpu_fraction, is_overload_expected, ..Sample::default() };
                let decisions = list_decisions(&[sample; 50]);
                assert_eq!([decisions[0], decisions[49]], [false, is_overload_expected]);
            }
        }
    }
}
