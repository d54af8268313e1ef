//! Signals and resource limits of the current process.

use anyhow::{Context, Result};
pub use qmix_client::shutdown::wait_for_shutdown;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Raises the limit on open files to its hard limit, and returns it.
pub fn raise_file_limit() -> Result<u64> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let limit = maximum.unwrap_or(u64::MAX).min(1 << 20);
    setrlimit(Resource::Nofile, Rlimit { current: Some(limit), maximum })
        .with_context(|| format!("cannot raise the limit on open files to {limit}"))?;
    Ok(limit)
}
