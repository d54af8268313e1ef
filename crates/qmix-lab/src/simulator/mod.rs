//! A deterministic simulator that runs the production members of a whole cascade under faults.
//!
//! A seed determines the parameters, the faults and the order of all events. See
//! `docs/lab.md`.

pub mod attacks;
mod byzantine;
mod checker;
mod class;
mod command;
mod deployment;
pub mod disk;
mod faults;
mod hardware;
mod network;
mod node;
mod plan;
mod seeded;
mod sources;
mod timed;
mod world;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Result, anyhow};
use qmix_crypto::Digest;

pub use command::{Arguments, run_command};
pub use hardware::Specification;
pub use seeded::{fuzz_seed, run_missed_epochs, run_seed};
pub use timed::run_scenario;

type Random = rand_chacha::ChaCha8Rng;

/// What one run did.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Summary {
    pub virtual_time: Duration,
    pub event_count: u64,
    /// Shards that `Action::CancelShards` dropped.
    pub cancelled_shard_count: usize,
    pub decision_count: usize,
    /// Decisions after a view change, those in coin views included.
    pub view_change_count: usize,
    pub coin_decision_count: usize,
    pub tip_count: usize,
    pub detected_rollback_count: usize,
    pub undetected_rollback_count: usize,
    /// Covers every decision and batch certificate.
    pub digest: Digest,
}

/// Confines the jobs of `run` to one thread, and turns a panic into an error.
fn run_isolated<T: Send>(run: impl FnOnce() -> Result<T> + Send) -> Result<T> {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build()?;
    let result = pool.install(|| catch_unwind(AssertUnwindSafe(run)));
    result.unwrap_or_else(|_| Err(anyhow!("a panic ended the run")))
}

/// Keeps the order of `items`. It uses plain threads, because a rayon thread that waits in
/// [`run_isolated`] would start further items.
fn map_in_parallel<Item, Output: Send>(
    items: impl Iterator<Item = Item> + Send,
    thread_count: usize,
    function: impl Fn(Item) -> Output + Sync,
) -> Vec<Output> {
    let items = Mutex::new(items.enumerate());
    let take_item = || items.lock().expect("no thread panics while it holds the lock").next();
    let run_worker = || {
        Vec::from_iter(std::iter::from_fn(take_item).map(|(index, item)| (index, function(item))))
    };
    let mut outputs: Vec<_> = std::thread::scope(|scope| {
        let workers: Vec<_> = (0..thread_count).map(|_| scope.spawn(run_worker)).collect();
        workers.into_iter().flat_map(|worker| worker.join().expect("runs are isolated")).collect()
    });
    outputs.sort_by_key(|&(index, _)| index);
    outputs.into_iter().map(|(_, output)| output).collect()
}
