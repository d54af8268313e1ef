//! Work that must not run on an async thread.

use tokio::sync::Semaphore;

/// A rayon thread that waits inside one computation starts the next on the same stack. Without a
/// limit, hundreds of newsrooms in one process overflow it.
static COMPUTATION_PERMITS: Semaphore = Semaphore::const_new(32);

/// Up to this many bytes of entries take about a millisecond to verify or to open.
const MAX_INLINE_BYTES: usize = 64 << 10;

/// Like [`run_computation`], but runs `function` on the calling thread if its input of `byte_count`
/// bytes is short. The pool's queue could take far longer. It must then not use the pool itself.
pub async fn run_sized_computation<T: Send + 'static>(
    byte_count: usize,
    function: impl FnOnce() -> T + Send + 'static,
) -> T {
    if byte_count <= MAX_INLINE_BYTES { function() } else { run_computation(function).await }
}

/// Runs `function` on Tokio's threads for blocking calls, and propagates its panic.
pub async fn run_blocking<T: Send + 'static>(function: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(function).await {
        Ok(result) => result,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down and drops this task.
        Err(_) => std::future::pending().await,
    }
}

/// Runs `function` on the rayon pool, so that it does not block an async thread.
pub async fn run_computation<T: Send + 'static>(
    function: impl FnOnce() -> T + Send + 'static,
) -> T {
    let _permit = COMPUTATION_PERMITS.acquire().await.expect("the semaphore is never closed");
    let (sender, receiver) = tokio::sync::oneshot::channel();
    rayon::spawn(move || drop(sender.send(function())));
    receiver.await.expect("a panic on the rayon pool aborts the process")
}
