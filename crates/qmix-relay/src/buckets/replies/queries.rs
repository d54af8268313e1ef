//! The share of a relay's processor and uplink that requests for replies can take.
//!
//! One pass over a table answers all waiting queries for it, so a query costs less as the load rises. The
//! threads share each pass, which makes the wait shorter by their count than a pass for each would.

use std::collections::VecDeque;
use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::Result;
use axum::http::StatusCode;
use parking_lot::Mutex;
use qmix_protocol::replies::{ReplyTable, TableQuery};
use tokio::sync::{Semaphore, SemaphorePermit, oneshot};

use crate::buckets::routes::RouteError;
use crate::net::eviction::extract_prefix;
use crate::runtime::byte_rate_limit::ByteRateLimit;
use crate::runtime::thread_pool::ThreadPool;

/// The threads are half of the cores, up to this count.
const MAX_THREAD_COUNT: usize = 4;
#[cfg(target_os = "linux")]
const THREAD_NICENESS: i32 = 10;
/// A larger batch would save little, and delay its first queries.
const MAX_BATCH_QUERY_COUNT: usize = 64;
/// 2 to 6 s of work at a million replies. Further requests are refused.
const MAX_REQUEST_COUNT: usize = 512;
/// The requests of one address prefix among those. A bridge or a Tor exit carries many sources'.
const MAX_PREFIX_REQUEST_COUNT: usize = 128;
/// Prefixes with the same hash share a limit. The hash is keyed, so a flood cannot choose its slot.
const SLOT_COUNT: usize = 1024;
const ANSWER_BYTES_PER_SECOND: f64 = 12e6;

struct PendingQuery {
    table: Arc<ReplyTable>,
    query: TableQuery,
    answer: oneshot::Sender<Vec<u8>>,
}

pub struct QueryPool {
    /// One thread, which runs one operation at a time on `threads`.
    dispatcher: ThreadPool,
    threads: Arc<rayon::ThreadPool>,
    pending_queries: Arc<Mutex<VecDeque<PendingQuery>>>,
    request_permits: Semaphore,
    prefix_permits: Vec<Semaphore>,
    slot_hasher: RandomState,
    egress_limit: ByteRateLimit,
}

fn build_overload_error<E>(_: E) -> RouteError {
    (StatusCode::SERVICE_UNAVAILABLE, "too many requests for replies are waiting".into())
}

impl QueryPool {
    /// Returns the one pool of this process, which may serve the replies of several cascades.
    pub fn get_shared() -> Result<Arc<Self>> {
        static POOL: Mutex<Weak<QueryPool>> = Mutex::new(Weak::new());
        let mut shared_pool = POOL.lock();
        let pool = shared_pool.upgrade().map_or_else(|| Self::new().map(Arc::new), Ok)?;
        *shared_pool = Arc::downgrade(&pool);
        Ok(pool)
    }

    fn new() -> Result<Self> {
        let thread_count =
            (std::thread::available_parallelism()?.get() / 2).clamp(1, MAX_THREAD_COUNT);
        let threads = rayon::ThreadPoolBuilder::new()
            .num_threads(thread_count)
            .thread_name(|_| "reply-queries".into())
            .start_handler(|_| {
                // Tips come first when the cores are busy. Only on Linux is the priority that of one thread.
                #[cfg(target_os = "linux")]
                rustix::process::setpriority_process(None, THREAD_NICENESS).ok();
            });
        Ok(Self {
            dispatcher: ThreadPool::new("reply-dispatch", 1)?,
            threads: threads.build()?.into(),
            pending_queries: Arc::default(),
            request_permits: Semaphore::new(MAX_REQUEST_COUNT),
            prefix_permits: (0..SLOT_COUNT)
                .map(|_| Semaphore::new(MAX_PREFIX_REQUEST_COUNT))
                .collect(),
            slot_hasher: RandomState::new(),
            egress_limit: ByteRateLimit::new(ANSWER_BYTES_PER_SECOND, Duration::from_millis(100)),
        })
    }

    /// Counts a request from `address` until the result is dropped.
    pub fn acquire_slot(&self, address: IpAddr) -> Result<[SemaphorePermit<'_>; 2], RouteError> {
        let index = self.slot_hasher.hash_one(extract_prefix(address)) as usize % SLOT_COUNT;
        let prefix_permit =
            self.prefix_permits[index].try_acquire().map_err(build_overload_error)?;
        Ok([prefix_permit, self.request_permits.try_acquire().map_err(build_overload_error)?])
    }

    pub async fn run_operation<T: Send + 'static>(
        &self,
        operation: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, RouteError> {
        let threads = self.threads.clone();
        let run_operation = move || Ok(threads.install(operation));
        self.dispatcher.run_operation(run_operation).await.map_err(build_overload_error)
    }

    /// `query` must have the lengths of `table`.
    pub async fn answer_query(
        &self,
        table: Arc<ReplyTable>,
        query: TableQuery,
    ) -> Result<Vec<u8>, RouteError> {
        let ((answer, mut receiver), queue) = (oneshot::channel(), self.pending_queries.clone());
        {
            let mut queue = queue.lock();
            queue.retain(|item| !item.answer.is_closed());
            queue.push_back(PendingQuery { table, query, answer });
        }
        // Each waiting query has an operation, which is skipped if an earlier batch answers it.
        let answer = loop {
            let queue = queue.clone();
            tokio::select! {
                answer = &mut receiver => break answer,
                has_batch = self.run_operation(move || answer_batch(&queue)) => if !has_batch? {
                    break receiver.await;
                }
            }
        };
        let answer = answer.map_err(build_overload_error)?;
        self.egress_limit.acquire_bytes(answer.len()).await;
        Ok(answer)
    }
}

/// Answers the oldest query and others for its table. Returns false if none waits.
fn answer_batch(queue: &Mutex<VecDeque<PendingQuery>>) -> bool {
    let mut queue = queue.lock();
    let Some(table) = queue.front().map(|item| item.table.clone()) else { return false };
    let mut batch = Vec::new();
    for item in std::mem::take(&mut *queue) {
        match batch.len() < MAX_BATCH_QUERY_COUNT && Arc::ptr_eq(&item.table, &table) {
            true => batch.push(item),
            false => queue.push_back(item),
        }
    }
    drop(queue);
    let answers = table.answer_queries(&Vec::from_iter(batch.iter().map(|item| &item.query)));
    batch.into_iter().zip(answers).for_each(|(item, answer)| drop(item.answer.send(answer)));
    true
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn flood_from_one_prefix_leaves_slots_to_others_and_the_total_is_limited() {
        let pool = QueryPool::new().unwrap();
        let flood = |prefix: u8| {
            let slots = (0..=u8::MAX).map(|_| pool.acquire_slot([10, prefix, 0, 1].into()));
            Vec::from_iter(slots.map_while(Result::ok))
        };
        let floods = Vec::from_iter((0..20).map(flood));
        assert_eq!(floods[0].len(), MAX_PREFIX_REQUEST_COUNT);
        assert_eq!(floods.iter().map(Vec::len).sum::<usize>(), MAX_REQUEST_COUNT);
        drop(floods);
        assert_eq!(flood(0).len(), MAX_PREFIX_REQUEST_COUNT);
    }
}
