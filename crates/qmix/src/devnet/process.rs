//! Relay processes that never outlive their parent.

use std::fs::File;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdin, ChildStdout, Command, Stdio};

use anyhow::{Context, Result, bail, ensure};
use qmix_relay::process::raise_file_limit;
use rustix::process::{self, Pid, Signal};

use super::{RelayFile, RelayId};

const LOG_TAIL_LINE_COUNT: usize = 4;

/// The arguments that [`RelayProcess::spawn`] passes to its subcommand.
#[derive(Debug, clap::Args)]
pub struct ChildArguments {
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    #[arg(long, value_name = "PID")]
    parent_pid: u32,
}

impl ChildArguments {
    /// Calls [`attach_to_parent`] and loads the relay's configuration.
    pub fn attach_to_parent(&self) -> Result<RelayFile> {
        attach_to_parent(self.parent_pid)?;
        RelayFile::load(&self.config)
    }
}

/// Makes this process die with its parent, on Linux. Fails if `parent_pid` has exited already.
pub fn attach_to_parent(parent_pid: u32) -> Result<()> {
    #[cfg(target_os = "linux")]
    process::set_parent_process_death_signal(Some(Signal::KILL))?;
    ensure!(std::os::unix::process::parent_id() == parent_pid, "parent {parent_pid} has exited");
    Ok(())
}

/// Dropping it kills the process. The process also dies with the thread that spawned it.
pub struct RelayProcess {
    pub relay: RelayId,
    child: Child,
    log_path: PathBuf,
}

impl RelayProcess {
    /// Runs `subcommand` of the current executable for `relay`, whose files are under `root`.
    pub fn spawn(
        subcommand: &[&str],
        root: &Path,
        relay: RelayId,
        configure: impl FnOnce(&mut Command) -> &mut Command,
    ) -> Result<Self> {
        let log_path = relay.get_log_path(root);
        let log = (File::options().create(true).append(true).open(&log_path))
            .with_context(|| format!("cannot open {}", log_path.display()))?;
        let mut command = Command::new(std::env::current_exe()?);
        command.args(subcommand).arg("--config").arg(relay.get_config_path(root));
        command.arg("--parent-pid").arg(std::process::id().to_string());
        // In its own process group, the relay does not receive the terminal's SIGINT.
        command.process_group(0).stdin(Stdio::null()).stdout(Stdio::null()).stderr(log);
        let child =
            configure(&mut command).spawn().with_context(|| format!("cannot start {relay}"))?;
        Ok(Self { relay, child, log_path })
    }

    pub fn get_pid(&self) -> u32 {
        self.child.id()
    }

    /// Returns standard input and output once, if both were configured as pipes.
    pub fn take_pipes(&mut self) -> Option<(ChildStdin, ChildStdout)> {
        self.child.stdin.take().zip(self.child.stdout.take())
    }

    /// Does nothing if the process has exited.
    pub fn send_signal(&mut self, signal: Signal) -> Result<()> {
        if self.child.try_wait()?.is_none() {
            process::kill_process(Pid::from_child(&self.child), signal)?;
        }
        Ok(())
    }

    /// Fails with the exit status and the end of the log if the process has exited.
    pub fn check_running(&mut self) -> Result<()> {
        let Some(status) = self.child.try_wait()? else { return Ok(()) };
        let log = std::fs::read_to_string(&self.log_path).unwrap_or_default();
        let lines: Vec<&str> = log.lines().collect();
        let tail = lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n");
        bail!("{} exited ({status}); {} ends with:\n{tail}", self.relay, self.log_path.display())
    }
}

impl Drop for RelayProcess {
    fn drop(&mut self) {
        // Both calls fail only for a process that no longer exists.
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// Raises the limit on open files for this process and its children, and only logs a failure.
pub fn raise_open_file_limit() {
    if let Err(error) = raise_file_limit() {
        tracing::warn!("{error:#}");
    }
}
