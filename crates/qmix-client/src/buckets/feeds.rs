//! Reads large batches from the feeds of several members, while the reader is current.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{Fuse, FusedFuture, select_all};
use qmix_crypto::BUCKET_ENTRY_BYTES;
use qmix_protocol::mailbox::{
    FEED_BATCH_COUNT, FeedCode, FeedQuery, LARGE_BATCH_PACKET_COUNT, MAX_WAIT_MS, PartDecoder,
    PartId, PartShard, VerifiedPage,
};
use qmix_protocol::{BatchNumber, MemberIndex, MemberSet};
use tokio::time::{Instant, sleep, timeout};

use super::feed::Feed;
use super::fetcher::{Fetcher, ReadOutcome, Route};
use super::latencies::MIN_HEDGE_DELAY;
use super::progress::ByteCounts;
use super::reader::PAGE_OVERHEAD_BYTES;
use crate::threads::run_sized_computation;

/// If a certified part is incomplete after this time, the reader follows every member. If it already
/// does, and at most f are still sending, it also requests the part's first page.
pub const FEED_TIMEOUT: Duration = MIN_HEDGE_DELAY;
/// After this many timeouts a part is given up, unless enough members are sending. That covers the
/// three round trips of a new connection.
pub const MIN_FEED_TIMEOUT_COUNT: u32 = 3;
const MAX_TIMEOUT_COUNT: u32 = 8;
/// A feed that still lacks a batch this long after the reader had it is replaced. A replacement can take a
/// new connection, which a reader or a member that is short of processor time cannot afford often.
pub const FEED_LAG_TIMEOUT: Duration = Duration::from_secs(10);
/// A batch that takes longer from its first part to its last is slow, and so is one that is given up.
const SLOW_BATCH_DURATION: Duration = Duration::from_millis(2500);
/// After this many slow batches in a row, the reader requests pages, which take the fewest bytes.
const MAX_SLOW_BATCH_COUNT: u32 = 2;
/// It does so for this many batches. A member that sent a wrong or surplus shard is not followed for as many.
const SUSPENDED_BATCH_COUNT: u64 = 16;
/// A reader that is this many batches behind opens no feeds.
const MAX_LAG_BATCH_COUNT: u64 = 2;
/// The `mean_load` at or below which a reader changes to copies, and above which to shards. Copies are
/// for buckets of up to 6 to 12 entries at 700 tips/s, and for almost none once the uplinks are busy.
const COPY_LOAD: f64 = 20_000.0;
const SHARD_LOAD: f64 = 40_000.0;
/// The weight of the latest batch in `mean_load`.
const LOAD_WEIGHT: f64 = 0.3;

/// Its requests depend only on certified sizes and on the members' replies, never on the tips.
pub(super) struct FeedReader {
    fetcher: Arc<Fetcher>,
    /// Feeds are read from this batch on, and up to `last_batch`.
    first_batch: BatchNumber,
    last_batch: BatchNumber,
    /// A moving average of the bucket's entries in a batch times the batch's packets.
    mean_load: f64,
    /// An upper bound on one member's frames of the latest batch that has been begun.
    batch_bytes: usize,
    code: FeedCode,
    feeds: Vec<Feed>,
    /// The members whose feeds have ended during the current batch.
    failed_members: MemberSet,
    /// The batch from which each member that sent a wrong or surplus shard is followed again.
    suspensions: BTreeMap<MemberIndex, BatchNumber>,
    /// A batch that has been read, and the time after which a feed without it is replaced.
    lag_check: (BatchNumber, Instant),
    /// When the first part of the current batch was complete.
    first_part_time: Instant,
    slow_batch_count: u32,
    /// The last batch of which a requested page arrived before its part. Its further pages are requested too.
    hedged_batch: BatchNumber,
}

impl FeedReader {
    pub fn new(fetcher: Arc<Fetcher>) -> Self {
        Self {
            fetcher,
            first_batch: BatchNumber(1),
            last_batch: BatchNumber(0),
            mean_load: 0.0,
            batch_bytes: 0,
            code: FeedCode::Copies,
            feeds: Vec::new(),
            failed_members: MemberSet::EMPTY,
            suspensions: BTreeMap::new(),
            lag_check: (BatchNumber(0), Instant::now()),
            first_part_time: Instant::now(),
            slow_batch_count: 0,
            hedged_batch: BatchNumber(0),
        }
    }

    /// Takes the sizes of the latest batch that has been read from its `first_page`.
    pub fn record_batch(&mut self, first_page: &VerifiedPage) {
        let page = first_page.page();
        if page.certificate.statement.packet_count >= LARGE_BATCH_PACKET_COUNT {
            self.last_batch = BatchNumber(page.get_batch().0.saturating_add(FEED_BATCH_COUNT));
        }
        let entry_count =
            first_page.page_count() as usize * page.entries.len() / BUCKET_ENTRY_BYTES;
        let load = entry_count as f64 * f64::from(page.certificate.statement.packet_count);
        self.mean_load += LOAD_WEIGHT * (load - self.mean_load);
        self.batch_bytes =
            first_page.page_count() as usize * (page.entries.len() + PAGE_OVERHEAD_BYTES);
        self.feeds.iter_mut().for_each(|feed| feed.max_bytes += self.batch_bytes);
    }

    /// Returns whether `batch`, which is the reader's next one, is to be read from feeds.
    pub fn is_active(&self, batch: BatchNumber) -> bool {
        let is_current = self.fetcher.group.get_latest_batch().0 < batch.0 + MAX_LAG_BATCH_COUNT;
        (self.first_batch..=self.last_batch).contains(&batch)
            && (is_current || !self.feeds.is_empty())
    }

    /// Returns the pages of part `id`, or only its first. Returns `None` if the rest of its batch must be
    /// read from single members. The parts of a batch must be read in order.
    pub async fn read_part(&mut self, id: PartId) -> Option<Vec<VerifiedPage>> {
        let (batch, part_index) = id;
        if part_index == 0 {
            if !self.is_active(batch) {
                self.feeds.clear();
                return None;
            }
            self.choose_code();
            self.failed_members = MemberSet::EMPTY;
            self.suspensions.retain(|_, end_batch| batch < *end_batch);
            let members = self.choose_members(false);
            self.feeds.retain(|feed| members.contains(feed.member));
        } else if batch == self.hedged_batch {
            self.finish_batch(batch, self.first_part_time.elapsed() > SLOW_BATCH_DURATION);
            return None;
        }
        let Some(pages) = self.decode_part(id).await else {
            self.feeds.clear();
            match self.fetcher.group.get_latest_batch() < batch {
                // The cascade is idle, or its members have no feeds.
                true => self.last_batch = BatchNumber(0),
                false => self.finish_batch(batch, true),
            }
            return None;
        };
        if part_index == 0 {
            self.record_batch(&pages[0]);
            self.first_part_time = Instant::now();
        }
        if pages.last().is_some_and(VerifiedPage::is_last_of_batch) {
            self.finish_batch(batch, self.first_part_time.elapsed() > SLOW_BATCH_DURATION);
        }
        Some(pages)
    }

    fn choose_code(&mut self) {
        self.code = match self.code {
            FeedCode::Copies if self.mean_load > SHARD_LOAD => FeedCode::Shards,
            FeedCode::Shards if self.mean_load <= COPY_LOAD => FeedCode::Copies,
            _ => return,
        };
        self.feeds.clear();
    }

    /// Returns the members to follow, which are all if the part `is_late`.
    fn choose_members(&self, is_late: bool) -> MemberSet {
        let committee = &self.fetcher.group.committee;
        let member_count = if is_late { usize::MAX } else { self.code.get_member_count(committee) };
        let members = self.fetcher.requests.list_members(false).into_iter().filter(|member| {
            !self.failed_members.contains(*member) && !self.suspensions.contains_key(member)
        });
        members.take(member_count).collect()
    }

    fn list_followed_members(&self) -> MemberSet {
        self.feeds.iter().map(|feed| feed.member).collect()
    }

    /// Returns false if fewer than k members are left, or so few that all may be faulty.
    fn open_feeds(&mut self, first_batch: BatchNumber, is_late: bool) -> bool {
        let Fetcher { group, bucket, .. } = &*self.fetcher;
        let query = FeedQuery { bucket: *bucket, first_batch, code: self.code };
        let members = self.choose_members(is_late).difference(self.list_followed_members());
        let open_feed = |member| Feed::open(group.clone(), member, query, self.batch_bytes);
        self.feeds.extend(members.iter().map(open_feed));
        let required_count = self.code.get_required_count(&group.committee);
        self.feeds.len() >= required_count.max(group.committee.fault_count() + 1)
    }

    /// Closes the feeds of `members`, and moves them to the end of the reader's order. Those whose feeds
    /// are faulty are suspended from `batch` on.
    fn close_feeds(&mut self, members: MemberSet, batch: BatchNumber) {
        members.iter().for_each(|member| self.fetcher.requests.record_failure(member));
        let closed_feeds = self.feeds.extract_if(.., |feed| members.contains(feed.member));
        let faulty_members =
            closed_feeds.filter(|feed| feed.is_faulty).map(|feed| feed.member).collect();
        self.suspend_members(faulty_members, batch);
    }

    fn suspend_members(&mut self, members: MemberSet, batch: BatchNumber) {
        let end_batch = BatchNumber(batch.0 + SUSPENDED_BATCH_COUNT);
        self.suspensions.extend(members.iter().map(|member| (member, end_batch)));
    }

    /// Replaces the feeds that lag, and suspends all feeds if they are too slow.
    fn finish_batch(&mut self, batch: BatchNumber, is_slow: bool) {
        let (due_batch, due_time) = self.lag_check;
        if Instant::now() >= due_time {
            let feeds = self.feeds.iter_mut();
            let members =
                feeds.filter_map(|feed| (!feed.has_reached(due_batch)).then_some(feed.member));
            let members = members.collect();
            self.close_feeds(members, batch);
            self.lag_check = (batch, Instant::now() + FEED_LAG_TIMEOUT);
        }
        self.slow_batch_count = if is_slow { self.slow_batch_count + 1 } else { 0 };
        if self.slow_batch_count >= MAX_SLOW_BATCH_COUNT {
            self.first_batch = BatchNumber(batch.0 + SUSPENDED_BATCH_COUNT);
        }
    }

    /// Returns `None` once fewer than k members can be expected to send right shards.
    async fn decode_part(&mut self, id: PartId) -> Option<Vec<VerifiedPage>> {
        let (group, batch) = (self.fetcher.group.clone(), id.0);
        let mut decoder = PartDecoder::new(self.fetcher.bucket, self.code, id);
        let wait_for_certificate = async {
            let max_wait = Duration::from_millis(MAX_WAIT_MS.into());
            timeout(max_wait, group.wait_until_certified(batch)).await.ok();
        };
        let mut timer = wait_for_certificate.boxed();
        let (mut byte_counts, mut answered_members) = (ByteCounts::new(&group), MemberSet::EMPTY);
        // The first expiry only marks the certificate, from which the timeouts count.
        let mut timeout_count = 0;
        let mut is_late = false;
        let fetcher = self.fetcher.clone();
        let mut page_request = std::pin::pin!(Fuse::terminated());
        while self.open_feeds(batch, is_late) {
            let awaited_members = self.list_followed_members().difference(answered_members);
            if awaited_members.is_empty() {
                // Only wrong shards have arrived.
                (!std::mem::replace(&mut is_late, true)).then_some(())?;
                continue;
            }
            tokio::select! {
                biased;
                (member, shard) = read_any_shard(&mut self.feeds, awaited_members, id) => {
                    let Some(shard) = shard else {
                        self.failed_members.insert(member);
                        self.close_feeds(MemberSet::of(member), batch);
                        continue;
                    };
                    answered_members.insert(member);
                    let committee = group.committee.clone();
                    let byte_count = decoder.count_decoded_bytes(&committee, &shard);
                    let insert_shard = move || (decoder.insert_shard(&committee, member, shard), decoder);
                    let pages;
                    (pages, decoder) = run_sized_computation(byte_count, insert_shard).await;
                    if decoder.is_certified() {
                        group.record_certified_batch(batch);
                    }
                    self.suspend_members(decoder.get_faulty_members(), batch);
                    self.close_feeds(decoder.get_faulty_members(), batch);
                    if pages.is_some() {
                        return pages;
                    }
                }
                ReadOutcome::Pages(pages) = &mut page_request => {
                    self.hedged_batch = batch;
                    return Some(pages);
                }
                () = &mut timer => {
                    let sending_count = byte_counts.take_sending_members(&group, awaited_members).len();
                    let sender_count = answered_members.len() + sending_count;
                    let is_stalled = sender_count < self.code.get_required_count(&group.committee);
                    if group.get_latest_batch() < batch
                        || timeout_count >= if is_stalled { MIN_FEED_TIMEOUT_COUNT } else { MAX_TIMEOUT_COUNT }
                    {
                        return None;
                    }
                    if timeout_count == 1 {
                        awaited_members.iter().for_each(|member| self.fetcher.requests.record_failure(member));
                        is_late = true;
                    }
                    // A certificate proves only f+1 honest shards, and f members may send wrong or useless bytes.
                    if is_late
                        && page_request.is_terminated()
                        && sending_count <= group.committee.fault_count()
                        && self.choose_members(true).difference(self.list_followed_members()).is_empty()
                    {
                        let page_index = self.code.get_page_range(&group.committee, id.1).start;
                        let query = fetcher.build_query(batch, page_index, 1);
                        page_request.set(fetcher.fetch_pages(query, Route::Hedged(answered_members)).fuse());
                    }
                    timeout_count += 1;
                    timer = Box::pin(sleep(FEED_TIMEOUT));
                }
            }
        }
        None
    }
}

/// At least one of `members` must have a feed.
async fn read_any_shard(
    feeds: &mut [Feed],
    members: MemberSet,
    id: PartId,
) -> (MemberIndex, Option<PartShard>) {
    let feeds = feeds.iter_mut().filter(|feed| members.contains(feed.member));
    select_all(feeds.map(|feed| Box::pin(async { (feed.member, feed.read_shard(id).await) })))
        .await
        .0
}
