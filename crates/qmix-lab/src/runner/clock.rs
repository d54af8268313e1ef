//! The time of a run, on a monotonic clock that all processes of a machine share.

use std::process::Command;
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::time::{ClockId, clock_gettime};

const START_POLL_INTERVAL: Duration = Duration::from_millis(20);

pub fn get_monotonic_seconds() -> f64 {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec as f64 + time.tv_nsec as f64 * 1e-9
}

/// Returns the environment in which a process's wall clock is `skew_seconds` ahead.
pub fn build_skew_environment(skew_seconds: i64) -> Result<Vec<(&'static str, String)>> {
    if skew_seconds == 0 {
        return Ok(Vec::new());
    }
    // Signals would not reach a child of `faketime`, so it is only asked for its library.
    let output =
        (Command::new("faketime").args(["-m", "-f", "+0", "printenv", "LD_PRELOAD"]).output())
            .context("clock_skew_seconds needs the program faketime")?;
    ensure!(output.status.success(), "faketime failed with {}", output.status);
    Ok(vec![
        ("LD_PRELOAD", String::from_utf8(output.stdout)?.trim().into()),
        ("FAKETIME", format!("{skew_seconds:+}")),
        ("FAKETIME_DONT_FAKE_MONOTONIC", "1".into()),
    ])
}

/// Counts seconds from the start of the load. Until that is set, the time is minus infinity.
#[derive(Default)]
pub struct Clock(OnceLock<f64>);

impl Clock {
    /// Has no effect if the start is set already.
    pub fn start_at(&self, monotonic_seconds: f64) {
        self.0.get_or_init(|| monotonic_seconds);
    }

    pub fn convert_monotonic(&self, monotonic_seconds: f64) -> f64 {
        self.0.get().map_or(f64::NEG_INFINITY, |start| monotonic_seconds - start)
    }

    pub fn get_seconds(&self) -> f64 {
        self.convert_monotonic(get_monotonic_seconds())
    }

    pub async fn sleep_until(&self, seconds: f64) {
        while let remaining = seconds - self.get_seconds()
            && remaining > 0.0
        {
            let duration = Duration::try_from_secs_f64(remaining).unwrap_or(START_POLL_INTERVAL);
            tokio::time::sleep(duration).await;
        }
    }
}
