//! The signals that stop a qmix process.

#[cfg(unix)]
use tokio::signal::unix::{SignalKind, signal};
#[cfg(windows)]
use tokio::signal::windows::{ctrl_c, ctrl_close};

/// Completes on SIGINT or SIGTERM; on Windows, on Ctrl-C or when the console is closed. The
/// handlers are installed before this function returns.
pub fn wait_for_shutdown() -> impl Future<Output = ()> {
    #[cfg(unix)]
    let (interrupt, terminate) = (signal(SignalKind::interrupt()), signal(SignalKind::terminate()));
    #[cfg(windows)]
    let (interrupt, terminate) = (ctrl_c(), ctrl_close());
    let mut interrupt = interrupt.expect("this signal can be handled");
    let mut terminate = terminate.expect("this signal can be handled");
    async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    }
}

/// Completes on SIGHUP, if that would have ended the process. It never completes outside Linux. The
/// handler is installed before this function returns.
pub fn wait_for_hangup() -> impl Future<Output = ()> {
    #[cfg(target_os = "linux")]
    let hangup = is_hangup_fatal().then(|| signal(SignalKind::hangup()));
    async move {
        #[cfg(target_os = "linux")]
        if let Some(hangup) = hangup {
            hangup.expect("this signal can be handled").recv().await;
            return;
        }
        std::future::pending().await
    }
}

/// Returns `false` if the process ignores SIGHUP, as under `nohup`. A handler would undo that.
#[cfg(target_os = "linux")]
fn is_hangup_fatal() -> bool {
    const SIGHUP_MASK: u64 = 1;
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
    let mask = mask.and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok());
    mask.is_some_and(|mask| mask & SIGHUP_MASK == 0)
}
