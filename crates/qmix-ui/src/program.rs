//! Logging, the asynchronous runtime and the process exit code.

use std::io::IsTerminal;
use std::process::ExitCode;

use tokio::runtime::Runtime;
use tracing::level_filters::LevelFilter;
use tracing_subscriber::EnvFilter;

use crate::console::{StderrQueue, flush_stderr};
use crate::errln;
use crate::exit::ExitStatus;

/// Runs `command` with logging and without core dumps, prints its error, and returns the exit code.
pub fn run_program(command: impl FnOnce() -> anyhow::Result<()>) -> ExitCode {
    initialize_logging();
    let exit_code = match disable_core_dumps().and_then(|()| command()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            errln!("error: {error:#}");
            ExitCode::from(ExitStatus::from_error(&error) as u8)
        }
    };
    flush_stderr();
    exit_code
}

/// Keeps a crash from writing tips, passphrases and keys to a disk or a crash reporter.
fn disable_core_dumps() -> anyhow::Result<()> {
    #[cfg(unix)]
    {
        use anyhow::Context;
        use nix::sys::resource::{Resource, setrlimit};
        setrlimit(Resource::RLIMIT_CORE, 0, 0).context("cannot set RLIMIT_CORE to 0")?;
        // Linux ignores the limit if `core_pattern` is a pipe to a crash reporter.
        #[cfg(target_os = "linux")]
        nix::sys::prctl::set_dumpable(false).context("cannot clear PR_SET_DUMPABLE")?;
    }
    Ok(())
}

/// Runs `command` on a new Tokio runtime.
pub fn run_async(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    run_on_runtime(Runtime::new()?, command)
}

/// Runs `command`, and then shuts `runtime` down.
pub fn run_on_runtime(
    runtime: Runtime,
    command: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    let result = runtime.block_on(command);
    // Dropping the runtime would wait for blocking tasks, such as a read of standard input.
    runtime.shutdown_background();
    result
}

/// Logs to standard error, at the level in the `QMIX_LOG` environment variable (default `info`).
pub fn initialize_logging() {
    let filter = EnvFilter::builder()
        .with_default_directive(LevelFilter::INFO.into())
        .with_env_var("QMIX_LOG")
        .from_env_lossy();
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(|| StderrQueue)
        .with_ansi(std::io::stderr().is_terminal())
        .with_target(false)
        .init();
}
