//! Reads a bucket in order, with many requests in flight.
//!
//! The first page of a batch tells how many more there are. Those are fetched in parallel from all
//! members, while the request for the next first page is under way.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures_util::stream::{self, BoxStream};
use futures_util::{FutureExt, StreamExt};
use qmix_crypto::BUCKET_ENTRY_BYTES;
use qmix_protocol::ids::BucketIndex;
use qmix_protocol::mailbox::{PAGE_ENTRY_COUNT, VerifiedPage};
use qmix_protocol::{BatchNumber, MemberSet};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::task::{JoinSet, unconstrained};
use tokio::time::Instant;

use super::ExitGroup;
use super::fetcher::{BucketEvent, Fetcher, TARGET_LATENCY};
use super::first_pages::FirstPages;

/// Memory of a page apart from its entries.
const PAGE_OVERHEAD_BYTES: usize = 2048;
/// A chunk takes no further page once its entries have this size.
const CHUNK_BYTES: usize = 8 << 20;
const INITIAL_CONCURRENCY: usize = 48;
const CONCURRENCY_RANGE: RangeInclusive<usize> = 2..=160;

/// The next part of a bucket.
#[derive(Debug, Default)]
pub struct BucketChunk {
    pub pages: Vec<VerifiedPage>,
    /// Every page up to this batch has now been returned or skipped.
    pub completed_batch: BatchNumber,
    /// The end of the last range that was skipped in this chunk, because f+1 members have deleted it.
    pub skipped_batch: Option<BatchNumber>,
    /// The chunk reached its size limit, so pages arrive faster than they are consumed.
    pub is_full: bool,
}

type Slot = (oneshot::Receiver<BucketEvent>, OwnedSemaphorePermit);

/// Downloads in the background until it is dropped.
pub struct BucketReader {
    events: BoxStream<'static, BucketEvent>,
    completed_batch: BatchNumber,
    _task: JoinSet<()>,
}

impl BucketReader {
    /// Starts to read `batches` of `bucket` from `members`, which must not be empty.
    /// `buffer_bytes` limits the pages that are not consumed yet, and must exceed one reply.
    pub fn start(
        group: Arc<ExitGroup>,
        members: MemberSet,
        bucket: BucketIndex,
        batches: RangeInclusive<BatchNumber>,
        buffer_bytes: usize,
    ) -> Self {
        let completed_batch = batches.start().previous().unwrap_or_default();
        let (slots, receiver) = mpsc::unbounded_channel::<Slot>();
        let scheduler = Scheduler {
            fetcher: Arc::new(Fetcher::new(group, bucket, members)),
            slots,
            buffer: Arc::new(Semaphore::new(buffer_bytes)),
            concurrency: Arc::new(ConcurrencyLimit::new()),
            page_tasks: JoinSet::new(),
        };
        let first_pages = FirstPages::new(scheduler.fetcher.clone(), batches, buffer_bytes);
        let mut task = JoinSet::new();
        task.spawn(scheduler.run(first_pages));
        let events = stream::unfold(receiver, |mut receiver| async move {
            let (event, _permit) = receiver.recv().await?;
            Some((event.await.ok()?, receiver))
        });
        Self { events: events.fuse().boxed(), completed_batch, _task: task }
    }

    /// Waits for the next page or skip, and adds those that have arrived after it. Returns `None`
    /// after the last batch. Cancelling the call loses nothing.
    pub async fn read_chunk(&mut self) -> Option<BucketChunk> {
        let mut next_event = Some(self.events.next().await?);
        let mut chunk = BucketChunk { completed_batch: self.completed_batch, ..Default::default() };
        let mut byte_count = 0;
        while let Some(event) = next_event.take() {
            match event {
                BucketEvent::Skipped(batch) => {
                    chunk.completed_batch = batch.max(chunk.completed_batch);
                    chunk.skipped_batch = chunk.skipped_batch.max(Some(batch));
                }
                BucketEvent::Pages(pages) => {
                    for page in pages {
                        byte_count += page.page().entries.len() + PAGE_OVERHEAD_BYTES;
                        if page.is_last_of_batch() {
                            chunk.completed_batch =
                                page.page().get_batch().max(chunk.completed_batch);
                        }
                        chunk.pages.push(page);
                    }
                }
            }
            chunk.is_full = byte_count >= CHUNK_BYTES;
            if !chunk.is_full {
                next_event = unconstrained(self.events.next()).now_or_never().flatten();
            }
        }
        self.completed_batch = chunk.completed_batch;
        Some(chunk)
    }
}

/// Starts the requests, and queues a slot for each result in the order of the pages.
struct Scheduler {
    fetcher: Arc<Fetcher>,
    slots: mpsc::UnboundedSender<Slot>,
    buffer: Arc<Semaphore>,
    concurrency: Arc<ConcurrencyLimit>,
    page_tasks: JoinSet<()>,
}

impl Scheduler {
    async fn run(mut self, mut first_pages: FirstPages) {
        while let Some(event) = first_pages.read_event().await {
            let BucketEvent::Pages(pages) = event else {
                drop(self.reserve_slot(0).await.send(event));
                continue;
            };
            for page in pages {
                let (batch, page_count) = (page.page().get_batch(), page.page_count());
                let slot = self.reserve_slot(page.page().entries.len()).await;
                drop(slot.send(BucketEvent::Pages(vec![page])));
                for page_index in 1..page_count {
                    self.start_page_task(batch, page_index).await;
                }
            }
        }
        self.page_tasks.join_all().await;
    }

    async fn reserve_slot(&self, entry_bytes: usize) -> oneshot::Sender<BucketEvent> {
        let byte_count = (entry_bytes + PAGE_OVERHEAD_BYTES) as u32;
        let permit = self.buffer.clone().acquire_many_owned(byte_count).await;
        let (sender, receiver) = oneshot::channel();
        drop(self.slots.send((receiver, permit.expect("the semaphore is never closed"))));
        sender
    }

    async fn start_page_task(&mut self, batch: BatchNumber, page_index: u32) {
        while self.page_tasks.try_join_next().is_some() {}
        let slot = self.reserve_slot(PAGE_ENTRY_COUNT * BUCKET_ENTRY_BYTES).await;
        self.concurrency.acquire().await;
        let (fetcher, concurrency) = (self.fetcher.clone(), self.concurrency.clone());
        self.page_tasks.spawn(async move {
            let start_time = Instant::now();
            let event = fetcher.fetch(batch, page_index, 1, true).await;
            concurrency.release(start_time.elapsed());
            drop(slot.send(event));
        });
    }
}

/// Limits the page requests in flight, so that they do not all time out on a slow link.
struct ConcurrencyLimit {
    semaphore: Semaphore,
    limit: AtomicUsize,
}

impl ConcurrencyLimit {
    fn new() -> Self {
        Self { semaphore: Semaphore::new(INITIAL_CONCURRENCY), limit: INITIAL_CONCURRENCY.into() }
    }

    async fn acquire(&self) {
        self.semaphore.acquire().await.expect("the semaphore is never closed").forget();
    }

    fn release(&self, latency: Duration) {
        let permit_count = if latency < TARGET_LATENCY { 2 } else { 0 };
        let update = self.limit.fetch_update(Ordering::Relaxed, Ordering::Relaxed, |limit| {
            Some(limit + permit_count - 1).filter(|limit| CONCURRENCY_RANGE.contains(limit))
        });
        self.semaphore.add_permits(if update.is_ok() { permit_count } else { 1 });
    }
}
