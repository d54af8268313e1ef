//! Reads the first page of each batch: with a long poll when the reader is current, and with
//! parallel requests for consecutive ranges when it is behind.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use qmix_protocol::BatchNumber;
use qmix_protocol::mailbox::{MAX_READ_BATCH_COUNT, TARGET_REPLY_BYTES};
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::fetcher::{Fetcher, ReadOutcome, Route, TARGET_LATENCY, count_entry_bytes};

const MAX_WINDOW_SIZE: usize = 24;
const MAX_GROWTH_FACTOR: f64 = 8.0;

struct RangeRequest {
    first_batch: u64,
    /// Dropping it cancels the request.
    task: JoinSet<(ReadOutcome, Duration)>,
}

pub(super) struct FirstPages {
    fetcher: Arc<Fetcher>,
    next_batch: u64,
    last_batch: u64,
    /// Requests for ascending ranges that end before `requested_end`.
    requests: VecDeque<RangeRequest>,
    requested_end: u64,
    /// The limit on `requests`.
    window_size: usize,
    max_window_size: usize,
    /// The number of batches that is likely to fit in one reply.
    range_length: u64,
    /// The number of batches that the link has been shown to carry within [`TARGET_LATENCY`]. Only a
    /// complete reply can be verified and stored.
    max_batch_count: u64,
}

impl FirstPages {
    /// The replies to parallel requests total at most about `buffer_bytes`.
    pub fn new(
        fetcher: Arc<Fetcher>,
        batches: RangeInclusive<BatchNumber>,
        buffer_bytes: usize,
    ) -> Self {
        Self {
            fetcher,
            next_batch: batches.start().0,
            last_batch: batches.end().0,
            requests: VecDeque::new(),
            requested_end: 0,
            window_size: 1,
            max_window_size: (buffer_bytes / TARGET_REPLY_BYTES).clamp(1, MAX_WINDOW_SIZE),
            range_length: MAX_READ_BATCH_COUNT.into(),
            max_batch_count: 1,
        }
    }

    /// Returns the pages of the next batches, or `None` after the last batch.
    pub async fn read_pages(&mut self) -> Option<ReadOutcome> {
        if self.is_finished() {
            return None;
        }
        self.fill_window();
        let (is_long_poll, is_certified) =
            (self.requests.is_empty(), self.next_batch <= self.get_last_certified_batch());
        let (outcome, latency) = match self.requests.pop_front() {
            Some(mut request) => request.task.join_next().await?.ok()?,
            None => {
                let last_batch =
                    self.last_batch.min(self.next_batch.saturating_add(self.max_batch_count - 1));
                let batch_count = limit_batch_count(self.next_batch, last_batch);
                let query = self.fetcher.build_query(self.get_next_batch(), 0, batch_count);
                let start_time = Instant::now();
                (self.fetcher.fetch_pages(query, Route::LongPoll).await, start_time.elapsed())
            }
        };
        match &outcome {
            ReadOutcome::DeletedThrough(batch) => self.skip_through(*batch),
            ReadOutcome::Pages(pages) => {
                self.next_batch += pages.len() as u64;
                // Ranges of three quarters of a reply leave room for larger batches.
                let length =
                    pages.len() * TARGET_REPLY_BYTES * 3 / 4 / count_entry_bytes(pages).max(1);
                self.range_length = (length as u64).clamp(1, MAX_READ_BATCH_COUNT.into());
                let growth_factor = TARGET_LATENCY.div_duration_f64(latency).min(MAX_GROWTH_FACTOR);
                let batch_count = (pages.len() as f64 * growth_factor).ceil() as u64;
                if latency < TARGET_LATENCY {
                    self.max_batch_count = self.max_batch_count.max(batch_count);
                } else if is_certified {
                    self.max_batch_count = batch_count;
                }
                let is_fast = is_long_poll || latency < TARGET_LATENCY;
                self.window_size = match is_fast && self.is_behind() {
                    true => self.max_window_size.min(self.window_size + 1),
                    false => self.window_size.div_ceil(2),
                };
            }
        }
        Some(outcome)
    }

    pub fn is_finished(&self) -> bool {
        self.next_batch > self.last_batch
    }

    pub fn get_next_batch(&self) -> BatchNumber {
        BatchNumber(self.next_batch)
    }

    pub fn skip_through(&mut self, batch: BatchNumber) {
        self.next_batch = self.next_batch.max(batch.next().0);
        self.requests.clear();
        self.window_size = 1;
    }

    fn get_last_certified_batch(&self) -> u64 {
        self.fetcher.group.get_latest_batch().0.min(self.last_batch)
    }

    fn is_behind(&self) -> bool {
        self.get_last_certified_batch().saturating_sub(self.next_batch) >= self.range_length
    }

    fn fill_window(&mut self) {
        match self.requests.front() {
            None if !self.is_behind() => return,
            None => self.requested_end = self.next_batch,
            // The previous reply did not reach the end of its range.
            Some(next) if next.first_batch > self.next_batch => {
                let request = self.start_request(self.next_batch, next.first_batch - 1);
                self.requests.push_front(request);
            }
            Some(_) => {}
        }
        let last_batch = self.get_last_certified_batch();
        while self.requests.len() < self.window_size && self.requested_end <= last_batch {
            let range_length = self.range_length.min(self.max_batch_count);
            let range_end = (self.requested_end + range_length).min(last_batch + 1);
            self.requests.push_back(self.start_request(self.requested_end, range_end - 1));
            self.requested_end = range_end;
        }
    }

    fn start_request(&self, first_batch: u64, last_batch: u64) -> RangeRequest {
        let (fetcher, batch_count) =
            (self.fetcher.clone(), limit_batch_count(first_batch, last_batch));
        let mut task = JoinSet::new();
        task.spawn(async move {
            let start_time = Instant::now();
            let query = fetcher.build_query(BatchNumber(first_batch), 0, batch_count);
            let outcome = fetcher.fetch_pages(query, Route::Striped).await;
            (outcome, start_time.elapsed())
        });
        RangeRequest { first_batch, task }
    }
}

fn limit_batch_count(first_batch: u64, last_batch: u64) -> u32 {
    (last_batch - first_batch).min(u64::from(MAX_READ_BATCH_COUNT) - 1) as u32 + 1
}
