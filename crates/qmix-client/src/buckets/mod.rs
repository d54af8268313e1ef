//! Verified downloads from an exit group, for newsrooms and for bucket stores that refill.

mod fetcher;
mod first_pages;
mod group;
mod ranking;
mod reader;

pub use group::ExitGroup;
pub use reader::{BucketChunk, BucketReader};

/// Runs `function` on the rayon pool, so that it does not block an async thread.
pub(crate) async fn run_computation<T: Send + 'static>(
    function: impl FnOnce() -> T + Send + 'static,
) -> T {
    let (sender, receiver) = tokio::sync::oneshot::channel();
    rayon::spawn(move || drop(sender.send(function())));
    receiver.await.expect("a panic on the rayon pool aborts the process")
}
