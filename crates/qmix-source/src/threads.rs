//! The threads of a command that posts tips. They start before it does anything, because Tokio and
//! rayon panic if the system refuses a thread at its first use, which may follow a post.

use std::panic::{catch_unwind, set_hook, take_hook};
use std::thread::available_parallelism;
use std::time::Duration;

use anyhow::{Context, anyhow};
use qmix_ui::exit::{ExitStatus, WithExitStatus};
use rayon::ThreadPoolBuilder;
use tokio::runtime::{Builder, Runtime};

/// One worker can verify a downloaded directory while the other posts.
const WORKER_THREAD_COUNT: usize = 2;
const MAX_COMPUTATION_THREAD_COUNT: usize = 4;

/// Returns a runtime that has its threads, and starts the global rayon pool.
pub fn start_threads() -> anyhow::Result<Runtime> {
    // Tokio reports a refused thread only by a panic, which the hook would print.
    let hook = take_hook();
    set_hook(Box::new(|_| ()));
    let result = catch_unwind(build_pools);
    set_hook(hook);
    let message = "cannot start a thread, so this run has posted nothing; end other programs, or \
        raise the limit on processes";
    let result = result.unwrap_or_else(|_| Err(anyhow!("the system refused it")));
    result.context(message).with_exit_status(ExitStatus::Refused)
}

fn build_pools() -> anyhow::Result<Runtime> {
    let runtime = Builder::new_multi_thread()
        .worker_threads(WORKER_THREAD_COUNT)
        .thread_keep_alive(Duration::MAX)
        .enable_all()
        .build()?;
    // This thread stays, so a blocking call waits for it if the system refuses a further one.
    runtime.spawn_blocking(|| ());
    let thread_count = available_parallelism().map_or(1, usize::from);
    let builder = ThreadPoolBuilder::new();
    builder.num_threads(thread_count.min(MAX_COMPUTATION_THREAD_COUNT)).build_global()?;
    Ok(runtime)
}
