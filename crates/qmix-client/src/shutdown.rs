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
