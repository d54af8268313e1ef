//! Keeps a cancelled command from leaving tips or keys in an unfinished file.

use futures_util::future::select_all;
use qmix_client::files::remove_temporary_files;
use tokio::signal::unix::{SignalKind, signal};

use crate::console::flush_stderr;
use crate::errln;
use crate::exit::ExitStatus;

/// From now on, a signal that would end the process removes its unfinished files first.
pub fn remove_temporary_files_on_signal() {
    let kinds = [
        SignalKind::hangup(),
        SignalKind::interrupt(),
        SignalKind::quit(),
        SignalKind::terminate(),
    ];
    let ignored_mask = read_ignored_mask().unwrap_or(0);
    let kinds = kinds.into_iter().filter(|kind| ignored_mask >> (kind.as_raw_value() - 1) & 1 == 0);
    let mut signals = Vec::from_iter(kinds.filter_map(|kind| signal(kind).ok()));
    if signals.is_empty() {
        return;
    }
    tokio::spawn(async move {
        select_all(signals.iter_mut().map(|signal| Box::pin(signal.recv()))).await;
        let _guard = remove_temporary_files();
        errln!("error: interrupted");
        flush_stderr();
        std::process::exit(ExitStatus::Failure as i32)
    });
}

/// Returns the signals that the parent process has disabled, as `nohup` does.
fn read_ignored_mask() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let digits = status.lines().find_map(|line| line.strip_prefix("SigIgn:"))?;
    u64::from_str_radix(digits.trim(), 16).ok()
}
