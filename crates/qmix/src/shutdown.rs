//! Orderly termination of long-running commands.

use tokio::signal::unix::{SignalKind, signal};

/// Completes on SIGINT or SIGTERM. The handlers are installed before this function returns.
pub fn wait_for_shutdown() -> impl Future<Output = ()> {
    let kinds = [SignalKind::interrupt(), SignalKind::terminate()];
    let [mut interrupt, mut terminate] =
        kinds.map(|kind| signal(kind).expect("these signals can be handled"));
    async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    }
}
