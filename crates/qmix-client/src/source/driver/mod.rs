//! Runs the tasks of `qmix-source-core` on Tokio.

mod build_queue;
mod mirror;
mod operations;

use std::future::pending;
use std::net::IpAddr;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::UNIX_EPOCH;

use qmix_protocol::Time;
use qmix_source_core::{BoxedRng, Now, Saved, Task};
use rand::TryRngCore;
use rand::rngs::OsRng;
use tokio::time::{Instant, sleep_until};

use super::outbox_entry::OutboxEntry;
use crate::config::ClientConfig;
use build_queue::BuildQueue;
use mirror::Mirror;
use operations::Resources;

#[derive(Clone)]
pub(super) struct Driver {
    /// The origin of [`Time`].
    start_instant: Instant,
    pub mirror: Arc<Mirror>,
    build_queue: Arc<BuildQueue>,
    pub proxy: Option<Arc<str>>,
    pub local_address: Option<IpAddr>,
    pub connection_count: Arc<AtomicU64>,
    pub report_receipt: Arc<dyn Fn(&Saved) + Send + Sync>,
}

/// The generator has no state in this process, from which a memory dump could recover earlier values.
pub(super) fn create_rng() -> BoxedRng {
    Box::new(OsRng.unwrap_err())
}

pub(super) fn lock_value<T>(value: &Mutex<T>) -> MutexGuard<'_, T> {
    value.lock().expect("no code panics under the lock")
}

/// Returns the system time in the unit of a timestamp.
pub fn get_unix_minute() -> u32 {
    read_clocks(Time::default()).get_unix_minute()
}

pub fn read_clocks(time: Time) -> Now {
    Now { time, unix_time: UNIX_EPOCH.elapsed().unwrap_or_default() }
}

impl Driver {
    pub fn new(config: &ClientConfig) -> Self {
        Self {
            start_instant: Instant::now(),
            mirror: Mirror::new(config).into(),
            build_queue: Arc::default(),
            proxy: config.proxy.as_deref().map(Arc::from),
            local_address: None,
            connection_count: Arc::default(),
            report_receipt: Arc::new(|_| ()),
        }
    }

    pub fn get_time(&self) -> Time {
        Time(self.start_instant.elapsed())
    }

    /// Never completes without a `timeout`.
    pub async fn sleep_until(&self, timeout: Option<Time>) {
        match timeout.and_then(|time| self.start_instant.checked_add(time.0)) {
            Some(deadline) if deadline <= Instant::now() => {}
            Some(deadline) => sleep_until(deadline).await,
            None => pending().await,
        }
    }

    /// Runs a task that has no entry and cannot be stopped.
    pub async fn run_query<T>(&self, task: Task<T>) -> T {
        self.run_task(task, None, pending()).await
    }

    /// `entry` is the task's main entry. The task gets [`qmix_source_core::Event::Stop`] when `stop` completes.
    pub async fn run_task<T>(
        &self,
        task: Task<T>,
        entry: Option<&OutboxEntry>,
        stop: impl Future<Output = ()>,
    ) -> T {
        let proxy_required = async {
            match entry.filter(|_| self.proxy.is_none()) {
                Some(entry) => entry.wait_for_proxy_marker().await,
                None => pending().await,
            }
        };
        task.run(&Resources::new(self, entry), proxy_required, stop).await
    }
}
