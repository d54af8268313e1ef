//! One verified read from whichever member answers it first.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use qmix_protocol::ids::BucketIndex;
use qmix_protocol::mailbox::{
    MAX_WAIT_MS, Page, PageError, REFILL_WAIT_MS, ReadQuery, ReadReply, TARGET_REPLY_BYTES,
    VerifiedPage,
};
use qmix_protocol::{BatchNumber, MemberIndex, MemberSet};
use rayon::prelude::*;
use tokio::time::{Instant, MissedTickBehavior, interval};

use super::ExitGroup;
use super::progress::ByteCounts;
use super::requests::{RETRY_INTERVAL, Request, Requests};
use crate::threads::run_sized_computation;

/// The timeout of one request, which is far above the hedge delay. It is multiplied by
/// `backoff_factor`, for slow links.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_BACKOFF_FACTOR: u32 = 16;
const HEDGE_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A slower reply lowers the number of parallel requests, and a faster one raises it.
pub(super) const TARGET_LATENCY: Duration = Duration::from_secs(8);

#[derive(Debug)]
pub(super) enum ReadOutcome {
    /// At least one page.
    Pages(Vec<VerifiedPage>),
    /// A quorum has deleted the requested batch and all up to this one, and no member served it.
    DeletedThrough(BatchNumber),
}

/// How the first member of a read is chosen.
pub(super) enum Route {
    /// The first responsive member in the reader's random order.
    LongPoll,
    /// The member with the fewest unanswered requests, for requests that run in parallel.
    Striped,
    /// A result of [`Fetcher::prefetch_pages`].
    Prefetched(Request),
    /// f+1 members at once, for a page that is already late. The given members come first.
    Hedged(MemberSet),
}

enum Answer {
    Pages(Vec<VerifiedPage>),
    DeletedThrough(BatchNumber),
    /// The member does not have the first requested page.
    Missing,
    Failed,
}

pub(super) struct Fetcher {
    pub group: Arc<ExitGroup>,
    pub bucket: BucketIndex,
    /// The number of members that must have deleted a batch before it is skipped.
    deletion_quorum: usize,
    pub requests: Requests,
}

impl Fetcher {
    pub fn new(
        group: Arc<ExitGroup>,
        bucket: BucketIndex,
        members: MemberSet,
        deletion_quorum: usize,
    ) -> Self {
        Self { requests: Requests::new(group.clone(), members), group, bucket, deletion_quorum }
    }

    /// Returns f+1 of the members at which the reader polls for the next batch.
    pub fn list_polled_members(&self) -> Vec<MemberIndex> {
        let mut members = self.requests.list_members(false);
        members.truncate(self.group.committee.fault_count() + 1);
        members
    }

    pub fn build_query(&self, batch: BatchNumber, page_index: u32, batch_count: u32) -> ReadQuery {
        let is_inbox = self.deletion_quorum >= self.group.committee.quorum_size();
        let wait_ms = if is_inbox { MAX_WAIT_MS } else { REFILL_WAIT_MS };
        ReadQuery { bucket: self.bucket, batch, page_index, batch_count, wait_ms }
    }

    /// Each item requests one more page of a future `batch`, from page index 1 on.
    pub fn prefetch_pages(
        &self,
        batch: BatchNumber,
    ) -> impl Iterator<Item = ((BatchNumber, u32), Request)> {
        (1..).zip(self.requests.assign_future_pages()).map(move |(page_index, member)| {
            let query = self.build_query(batch, page_index, 1);
            let request =
                self.requests.start_request(member, query, Instant::now(), REQUEST_TIMEOUT);
            ((batch, page_index), request)
        })
    }

    /// Waits for the first batch of `query` to exist, and retries without limit.
    ///
    /// It asks one member. If that fails or is late, it asks f more at once, so that an honest member
    /// has the request after at most one hedge delay. A long poll uses f+1 more, since an honest member
    /// may still lack a new batch. The first valid reply cancels the other requests, so a member that is
    /// slow because it is busy sends no duplicate.
    pub async fn fetch_pages(&self, query: ReadQuery, route: Route) -> ReadOutcome {
        let fault_count = self.group.committee.fault_count();
        // An honest member may not have the latest batch yet.
        let last_due_batch = BatchNumber(query.batch.0 + u64::from(query.batch_count) - 1)
            .min(self.group.get_latest_batch().previous().unwrap_or_default());
        let is_long_poll = matches!(route, Route::LongPoll);
        let hedge_count = fault_count + usize::from(is_long_poll);
        let mut members = self.requests.list_members(!is_long_poll);
        let (mut attempt_count, mut backoff_factor): (usize, u32) = (1, 1);
        if let Route::Hedged(preferred_members) = route {
            members.sort_by_key(|&member| !preferred_members.contains(member));
            attempt_count += fault_count;
        }
        let first = match route {
            Route::Prefetched(request) => request,
            _ => self.requests.start_request(members[0], query, Instant::now(), REQUEST_TIMEOUT),
        };
        let (first_member, start_time) = (first.member, first.start_time);
        // Each member is here, with the earliest time of its next request, or in `attempts`, or has
        // an entry in `deletions`.
        let mut waiting: VecDeque<_> = members.iter().map(|&member| (member, start_time)).collect();
        waiting.retain(|&(member, _)| member != first.member);
        let mut attempts = FuturesUnordered::from_iter([first.receive_reply()]);
        let mut deletions = Vec::new();
        // `None` until the batch is known to exist, as a long poll is silent until then.
        let mut hedge_start: Option<Instant> = None;
        let mut byte_counts = ByteCounts::new(&self.group);
        let mut ticks = interval(HEDGE_CHECK_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            // Each hedge to a member that drops all packets would double the delay before the next.
            if attempt_count > attempts.len() {
                waiting.make_contiguous().sort_by_cached_key(|item| self.group.is_silent(item.0));
            }
            let start_count = attempt_count.saturating_sub(attempts.len()).min(waiting.len());
            attempts.extend(waiting.drain(..start_count).map(|(member, time)| {
                let duration = REQUEST_TIMEOUT * backoff_factor;
                self.requests.start_request(member, query, time, duration).receive_reply()
            }));
            let next_members = waiting.iter().take(hedge_count).map(|item| item.0).collect();
            tokio::select! {
                biased;
                Some((member, request_time, reply)) = attempts.next() => {
                    let retry = (member, request_time + RETRY_INTERVAL);
                    // No hedge starts during this call, so a busy processor causes no new requests.
                    match self.verify_reply(member, query, reply).await {
                        Answer::Pages(pages) => {
                            if is_short(&pages, last_due_batch) {
                                self.requests.record_failure(member);
                            }
                            if member != first_member && backoff_factor > 1 {
                                self.requests.record_failure(first_member);
                            }
                            return ReadOutcome::Pages(pages);
                        }
                        Answer::Missing if self.group.get_latest_batch() < query.batch => {
                            waiting.push_front(retry);
                        }
                        Answer::Missing | Answer::Failed => {
                            self.requests.record_failure(member);
                            waiting.push_back(retry);
                            if self.group.get_latest_batch() >= query.batch {
                                attempt_count = attempt_count.max(hedge_count + 1);
                            }
                        }
                        Answer::DeletedThrough(last_batch) => {
                            deletions.push(last_batch);
                            attempt_count = members.len();
                            // The others get one hedge delay to serve what a quorum has deleted.
                            if deletions.len() == self.deletion_quorum {
                                hedge_start = Some(Instant::now());
                            }
                            if deletions.len() == members.len()
                                && let Some(batch) = self.find_deleted_batch(&mut deletions)
                            {
                                return ReadOutcome::DeletedThrough(batch);
                            }
                        }
                    }
                }
                time = self.group.wait_until_certified(query.batch), if hedge_start.is_none() => {
                    hedge_start = Some(time.max(start_time));
                }
                () = self.requests.poll_certificates(next_members, query.batch),
                    if hedge_start.is_none() => {}
                // The delay is read on each tick, as parallel requests keep refining it.
                _ = ticks.tick(), if hedge_start.is_some() => {
                    let hedge_delay = self.requests.get_hedge_delay() * backoff_factor;
                    if hedge_start.is_some_and(|time| time.elapsed() < hedge_delay) {
                        continue;
                    }
                    if let Some(batch) = self.find_deleted_batch(&mut deletions) {
                        return ReadOutcome::DeletedThrough(batch);
                    }
                    // An honest member has the request, and further ones would only share the link.
                    let is_waiting = |member| waiting.iter().any(|item| item.0 == member);
                    let asked_members = members.iter().copied().filter(|&member| !is_waiting(member));
                    if byte_counts.take_progress(&self.group, asked_members.collect()) && attempt_count > fault_count {
                        hedge_start = Some(Instant::now());
                        continue;
                    }
                    // The late pages of one batch would otherwise all go to the same f members.
                    if attempt_count == 1 && !is_long_poll {
                        let order = self.requests.list_members(true);
                        waiting.make_contiguous().sort_by_key(|item| order.iter().position(|&member| member == item.0));
                    }
                    // An honest member is among f+1 attempts, so the local link may be the cause.
                    backoff_factor = MAX_BACKOFF_FACTOR.min(backoff_factor * 2);
                    attempt_count = attempt_count.max(hedge_count) + 1;
                    hedge_start = Some(Instant::now());
                }
            }
        }
    }

    /// Returns the highest batch that a quorum has deleted.
    fn find_deleted_batch(&self, deletions: &mut [BatchNumber]) -> Option<BatchNumber> {
        deletions.sort();
        deletions.iter().rev().nth(self.deletion_quorum - 1).copied()
    }

    async fn verify_reply(
        &self,
        member: MemberIndex,
        query: ReadQuery,
        reply: Option<ReadReply>,
    ) -> Answer {
        match reply {
            Some(ReadReply::Pages(pages)) if pages.is_empty() => Answer::Missing,
            Some(ReadReply::Pages(pages)) => match self.verify_pages(query, pages).await {
                Ok(pages) => Answer::Pages(pages),
                Err(error) => {
                    let cascade = self.group.committee.cascade;
                    tracing::debug!("exit member {member} of cascade {cascade}: {error}");
                    Answer::Failed
                }
            },
            Some(ReadReply::DeletedThrough(batch)) if batch >= query.batch => {
                Answer::DeletedThrough(batch)
            }
            _ => Answer::Failed,
        }
    }

    async fn verify_pages(
        &self,
        query: ReadQuery,
        mut pages: Vec<Page>,
    ) -> Result<Vec<VerifiedPage>, PageError> {
        pages.truncate(query.batch_count as usize);
        let last_batch = BatchNumber(query.batch.0 + pages.len() as u64 - 1);
        let committee = self.group.committee.clone();
        let verify_page = move |(index, page): (usize, Page)| {
            let batch = BatchNumber(query.batch.0 + index as u64);
            page.verify(&committee, query.bucket, batch, query.page_index)
        };
        // Each batch has a certificate, and rayon uses its pool for more than one page.
        let byte_count = if let [page] = &pages[..] { page.entries.len() } else { usize::MAX };
        let verify_all = || pages.into_par_iter().enumerate().map(verify_page).collect();
        let pages: Result<_, _> = run_sized_computation(byte_count, verify_all).await;
        pages.inspect(|_| self.group.record_certified_batch(last_batch))
    }
}

pub(super) fn count_entry_bytes(pages: &[VerifiedPage]) -> usize {
    pages.iter().map(|page| page.page().entries.len()).sum()
}

/// Returns whether a valid reply had room for more, and still ends before `last_due_batch`. Such
/// replies would let a member make the reader fall behind without ever failing.
fn is_short(pages: &[VerifiedPage], last_due_batch: BatchNumber) -> bool {
    count_entry_bytes(pages) < TARGET_REPLY_BYTES
        && pages.last().is_some_and(|page| page.page().get_batch() < last_due_batch)
}
