//! Reads a bucket in order, with many requests in flight.
//!
//! The first page of a batch tells how many more there are. Those are fetched in parallel from all
//! members, while the request for the next first page is under way. A reader that is current also
//! requests the pages of the next batch in advance, which saves a round trip. While batches are large, a
//! mailbox's reader that is current uses [`FeedReader`] instead.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures_util::stream::{self, BoxStream};
use futures_util::{FutureExt, StreamExt};
use qmix_crypto::BUCKET_ENTRY_BYTES;
use qmix_protocol::ids::BucketIndex;
use qmix_protocol::mailbox::{PAGE_ENTRY_COUNT, VerifiedPage};
use qmix_protocol::{BatchNumber, MemberIndex, MemberSet};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::task::{JoinSet, unconstrained};
use tokio::time::{Instant, sleep, timeout};

use super::ExitGroup;
use super::feeds::FeedReader;
use super::fetcher::{Fetcher, ReadOutcome, Route, TARGET_LATENCY};
use super::first_pages::FirstPages;
use super::requests::Request;

/// Exceeds the size of a page apart from its entries, in memory and in a feed.
pub(super) const PAGE_OVERHEAD_BYTES: usize = 2048;
pub(super) const PAGE_BYTES: usize = PAGE_ENTRY_COUNT * BUCKET_ENTRY_BYTES;
/// A chunk takes no further page once its entries have this size.
const CHUNK_BYTES: usize = 8 << 20;
/// The next batch may be this many times as large as the last one, and need no further round trip.
const PREFETCH_FACTOR: usize = 4;
const INITIAL_CONCURRENCY: usize = 48;
const CONCURRENCY_RANGE: RangeInclusive<usize> = 2..=160;
/// Without 2f+1 answers in this time, a reader downloads the batches that predate its mailbox. Without
/// the first batch in this time, it asks for those answers.
const OPENING_TIMEOUT: Duration = Duration::from_secs(5);

/// The next part of a bucket.
#[derive(Debug, Default)]
pub struct BucketChunk {
    pub pages: Vec<VerifiedPage>,
    /// Every page up to this batch has now been returned or skipped.
    pub completed_batch: BatchNumber,
    /// The batches that were skipped because they are deleted, except those that a certificate proves
    /// to predate the reader's mailbox.
    pub gaps: Vec<RangeInclusive<BatchNumber>>,
    /// The chunk reached its size limit, so pages arrive faster than they are consumed.
    pub is_full: bool,
}

/// Together, the events of a reader cover every page in order.
enum BucketEvent {
    Page(Box<VerifiedPage>),
    Gap(RangeInclusive<BatchNumber>),
    /// No batch up to this one has a tip for the mailbox.
    BeforeOpening(BatchNumber),
}

type Slot = (oneshot::Receiver<BucketEvent>, OwnedSemaphorePermit);

/// Downloads in the background until it is dropped.
pub struct BucketReader {
    events: BoxStream<'static, BucketEvent>,
    completed_batch: BatchNumber,
    fetcher: Arc<Fetcher>,
    _task: JoinSet<()>,
}

/// f+1 of the members that a [`BucketReader`] polls. A request to them needs no new connection.
pub struct PolledMembers(Arc<Fetcher>);

impl PolledMembers {
    pub fn list_members(&self) -> Vec<MemberIndex> {
        self.0.list_polled_members()
    }
}

impl BucketReader {
    /// Starts to read `batches` of `bucket` from `members`, which must not be empty. It skips what
    /// f+1 of them have deleted, since every mailbox has then acknowledged it.
    /// `buffer_bytes` limits the pages that are not consumed yet, and must exceed one reply.
    pub fn start(
        group: Arc<ExitGroup>,
        members: MemberSet,
        bucket: BucketIndex,
        batches: RangeInclusive<BatchNumber>,
        buffer_bytes: usize,
    ) -> Self {
        let quorum = group.committee.fault_count() + 1;
        Self::start_with_deletion_quorum(group, members, bucket, batches, buffer_bytes, quorum)
    }

    /// Like [`Self::start`], but skips only what `deletion_quorum` of `members` have deleted.
    pub fn start_with_deletion_quorum(
        group: Arc<ExitGroup>,
        members: MemberSet,
        bucket: BucketIndex,
        batches: RangeInclusive<BatchNumber>,
        buffer_bytes: usize,
        deletion_quorum: usize,
    ) -> Self {
        let fetcher = Fetcher::new(group, bucket, members, deletion_quorum);
        Self::start_scheduler(fetcher, None, batches, buffer_bytes)
    }

    /// Starts to follow `bucket` from `first_batch` on, for a mailbox with `added_version`. It skips
    /// the batches that predate the mailbox, and those that 2f+1 members have deleted.
    pub fn start_for_mailbox(
        group: Arc<ExitGroup>,
        bucket: BucketIndex,
        added_version: u64,
        first_batch: BatchNumber,
        buffer_bytes: usize,
    ) -> Self {
        let (members, fault_count) = (group.committee.members(), group.committee.fault_count());
        let fetcher = Fetcher::new(group, bucket, members, 2 * fault_count + 1);
        let batches = first_batch..=BatchNumber(u64::MAX);
        Self::start_scheduler(fetcher, Some(added_version), batches, buffer_bytes)
    }

    fn start_scheduler(
        fetcher: Fetcher,
        added_version: Option<u64>,
        batches: RangeInclusive<BatchNumber>,
        buffer_bytes: usize,
    ) -> Self {
        let completed_batch = batches.start().previous().unwrap_or_default();
        let (slots, receiver) = mpsc::unbounded_channel::<Slot>();
        let fetcher = Arc::new(fetcher);
        let scheduler = Scheduler {
            first_pages: FirstPages::new(fetcher.clone(), batches, buffer_bytes),
            feeds: added_version.map(|_| FeedReader::new(fetcher.clone())),
            fetcher: fetcher.clone(),
            added_version,
            slots,
            buffer: Arc::new(Semaphore::new(buffer_bytes)),
            concurrency: Arc::new(ConcurrencyLimit::new()),
            prefetched: BTreeMap::new(),
            page_tasks: JoinSet::new(),
        };
        let mut task = JoinSet::new();
        task.spawn(scheduler.run());
        let events = stream::unfold(receiver, |mut receiver| async move {
            let (event, _permit) = receiver.recv().await?;
            Some((event.await.ok()?, receiver))
        });
        Self { events: events.fuse().boxed(), completed_batch, fetcher, _task: task }
    }

    pub fn get_polled_members(&self) -> PolledMembers {
        PolledMembers(self.fetcher.clone())
    }

    /// Waits for the next page or skip, and adds those that have arrived after it. Returns `None`
    /// after the last batch. Cancelling the call loses nothing.
    pub async fn read_chunk(&mut self) -> Option<BucketChunk> {
        let mut next_event = Some(self.events.next().await?);
        let mut chunk = BucketChunk { completed_batch: self.completed_batch, ..Default::default() };
        let mut byte_count = 0;
        while let Some(event) = next_event.take() {
            match event {
                BucketEvent::BeforeOpening(batch) => {
                    chunk.completed_batch = batch.max(chunk.completed_batch);
                }
                // Each deleted page of a batch reports the same gap.
                BucketEvent::Gap(gap) if *gap.end() <= chunk.completed_batch => {}
                BucketEvent::Gap(gap) => {
                    chunk.completed_batch = *gap.end();
                    chunk.gaps.push(gap);
                }
                BucketEvent::Page(page) => {
                    byte_count += page.page().entries.len() + PAGE_OVERHEAD_BYTES;
                    if page.is_last_of_batch() {
                        chunk.completed_batch = page.page().get_batch().max(chunk.completed_batch);
                    }
                    chunk.pages.push(*page);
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
    first_pages: FirstPages,
    /// `None` for a store that refills, which may not ask every member.
    feeds: Option<FeedReader>,
    /// That of the mailbox, until a page proves that the mailbox has opened.
    added_version: Option<u64>,
    slots: mpsc::UnboundedSender<Slot>,
    buffer: Arc<Semaphore>,
    concurrency: Arc<ConcurrencyLimit>,
    /// The key is a batch and a page index.
    prefetched: BTreeMap<(BatchNumber, u32), Request>,
    page_tasks: JoinSet<()>,
}

impl Scheduler {
    async fn run(mut self) {
        loop {
            let first_batch = self.first_pages.get_next_batch();
            let group = self.fetcher.group.clone();
            if !self.first_pages.is_finished() {
                group.wait_for_demand(first_batch, true).await;
            }
            if self.read_batch_from_feeds(first_batch).await {
                continue;
            }
            // Members may be unable to answer for old batches, which a new mailbox does not need.
            let unopened_batch = self.find_unopened_batch();
            let find_opening = async {
                sleep(OPENING_TIMEOUT).await;
                Some(unopened_batch.await).filter(|&batch| batch >= first_batch)
            };
            let outcome = tokio::select! {
                biased;
                outcome = self.first_pages.read_pages() => outcome,
                () = group.wait_for_demand(first_batch, false) => {
                    self.prefetched.clear();
                    continue;
                }
                Some(batch) = find_opening, if first_batch == BatchNumber(1) => {
                    self.skip_unopened_batches(batch).await;
                    continue;
                }
            };
            match outcome {
                Some(ReadOutcome::Pages(pages)) => self.schedule_batches(pages).await,
                Some(ReadOutcome::DeletedThrough(last_batch)) => {
                    let unopened_batch = self.find_unopened_batch().await;
                    self.skip_unopened_batches(unopened_batch).await;
                    let gap = first_batch.max(unopened_batch.next())..=last_batch;
                    if !gap.is_empty() {
                        drop(self.reserve_slot(0).await.send(BucketEvent::Gap(gap)));
                    }
                }
                None => break,
            }
        }
        self.page_tasks.join_all().await;
    }

    /// Returns false if the first page of `batch` must be read from single members.
    async fn read_batch_from_feeds(&mut self, batch: BatchNumber) -> bool {
        let (mut part_index, mut page_index, mut page_count) = (0, 0, 1);
        while page_index < page_count
            && let Some(feeds) = &mut self.feeds
            && let Some(pages) = feeds.read_part((batch, part_index)).await
        {
            part_index += 1;
            for page in pages {
                (page_index, page_count) = (page_index + 1, page.page_count());
                self.send_page(page).await;
            }
        }
        if page_index == 0 {
            return false;
        }
        for page_index in page_index..page_count {
            self.start_page_task(batch, page_index).await;
        }
        self.first_pages.skip_through(batch);
        true
    }

    async fn send_page(&mut self, page: VerifiedPage) {
        let slot = self.reserve_slot(page.page().entries.len()).await;
        drop(slot.send(BucketEvent::Page(page.into())));
    }

    /// `first_pages` belong to consecutive batches.
    async fn schedule_batches(&mut self, first_pages: Vec<VerifiedPage>) {
        let mut batch_bytes = 0;
        for page in first_pages {
            let statement = &page.page().certificate.statement;
            let batch = statement.position.number;
            self.added_version.take_if(|version| *version <= statement.directory_version);
            if self.added_version.is_some() {
                drop(self.reserve_slot(0).await.send(BucketEvent::BeforeOpening(batch)));
                continue;
            }
            let page_count = page.page_count();
            batch_bytes = page_count as usize * page.page().entries.len();
            self.feeds.iter_mut().for_each(|feeds| feeds.record_batch(&page));
            self.send_page(page).await;
            for page_index in 1..page_count {
                self.start_page_task(batch, page_index).await;
            }
        }
        self.prefetched.clear();
        let next_batch = self.first_pages.get_next_batch();
        if next_batch <= self.fetcher.group.get_latest_batch() {
            if self.added_version.is_some()
                && let Ok(batch) = timeout(OPENING_TIMEOUT, self.find_unopened_batch()).await
            {
                self.skip_unopened_batches(batch).await;
            }
        } else if !self.first_pages.is_finished()
            && !self.feeds.as_ref().is_some_and(|feeds| feeds.is_active(next_batch))
        {
            let limit =
                self.concurrency.get_limit().min(self.buffer.available_permits() / PAGE_BYTES);
            let page_count = (PREFETCH_FACTOR * batch_bytes).saturating_sub(1) / PAGE_BYTES;
            self.prefetched =
                self.fetcher.prefetch_pages(next_batch).take(page_count.min(limit)).collect();
        }
    }

    /// The future returns the last batch that is proved to predate the mailbox, or 0.
    fn find_unopened_batch(&self) -> impl Future<Output = BatchNumber> + use<> {
        let (group, added_version) = (self.fetcher.group.clone(), self.added_version);
        async move {
            let Some(version) = added_version else { return BatchNumber(0) };
            group
                .fetch_batch_before_version(version)
                .await
                .map_or(BatchNumber(0), |last| last.number)
        }
    }

    async fn skip_unopened_batches(&mut self, last_batch: BatchNumber) {
        self.first_pages.skip_through(last_batch);
        drop(self.reserve_slot(0).await.send(BucketEvent::BeforeOpening(last_batch)));
    }

    async fn reserve_slot(&mut self, entry_bytes: usize) -> oneshot::Sender<BucketEvent> {
        let byte_count = (entry_bytes + PAGE_OVERHEAD_BYTES) as u32;
        let permit = self.buffer.clone().acquire_many_owned(byte_count).await;
        let (sender, receiver) = oneshot::channel();
        drop(self.slots.send((receiver, permit.expect("the semaphore is never closed"))));
        sender
    }

    async fn start_page_task(&mut self, batch: BatchNumber, page_index: u32) {
        while self.page_tasks.try_join_next().is_some() {}
        let slot = self.reserve_slot(PAGE_BYTES).await;
        self.concurrency.acquire().await;
        let (fetcher, concurrency) = (self.fetcher.clone(), self.concurrency.clone());
        let route =
            self.prefetched.remove(&(batch, page_index)).map_or(Route::Striped, Route::Prefetched);
        self.page_tasks.spawn(async move {
            let start_time = Instant::now();
            let event =
                match fetcher.fetch_pages(fetcher.build_query(batch, page_index, 1), route).await {
                    ReadOutcome::Pages(mut pages) => BucketEvent::Page(pages.swap_remove(0).into()),
                    ReadOutcome::DeletedThrough(_) => BucketEvent::Gap(batch..=batch),
                };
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

    fn get_limit(&self) -> usize {
        self.limit.load(Ordering::Relaxed)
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
