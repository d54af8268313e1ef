//! One bucket of one cascade: download and acknowledgement.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use qmix_protocol::ids::BucketIndex;
use qmix_protocol::mailbox::{MAX_REPLY_BYTES, VerifiedPage};
use qmix_protocol::{BatchNumber, CascadeId, MemberIndex, MemberSet};
use tokio::sync::{Mutex, OnceCell, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::follower::Scope;
use super::network::ExitGroups;
use super::position::{BucketPosition, PageRange};
use super::segment::Segment;
use super::sink::Sink;
use super::{NewsroomError, Notice};
use qmix_client::buckets::{BucketChunk, BucketReader, ExitGroup, PolledMembers};

/// Every member of an exit group verifies every acknowledgement, so a newsroom's total rate of them
/// must not grow with the number of cascades.
const ACKNOWLEDGEMENT_INTERVAL_PER_CASCADE: Duration = Duration::from_secs(4);
const MAX_ACKNOWLEDGEMENT_INTERVAL: Duration = Duration::from_secs(60);
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(20);
/// Limit on the bytes that are requested or downloaded, and not consumed yet.
const BUFFER_BYTES: usize = 128 << 20;
/// The same for a rescan in the background. It limits the bytes that new batches wait for on the link.
const RESCAN_BUFFER_BYTES: usize = MAX_REPLY_BYTES + (1 << 20);
/// Draining the spool resumes this long after the last full chunk.
const DRAIN_PAUSE_DURATION: Duration = Duration::from_secs(2);
/// A subscription that is at most this far behind never pauses draining, which would delay new tips.
const MAX_CURRENT_LAG_BATCH_COUNT: u64 = 4;

pub(super) struct Subscription {
    pub group: Arc<ExitGroup>,
    pub sink: Arc<Sink>,
    /// Every recipient's tips up to this batch are durable, also those that a rescan downloads again.
    pub stored_batch: watch::Sender<BatchNumber>,
    /// Held from the start of a write until `stored_batch` includes it. During a rescan in the
    /// background, it has the position of the other download, which `stored_batch` reaches afterwards.
    pub write_lock: Mutex<Option<BucketPosition>>,
    initial_check: OnceCell<()>,
}

impl Subscription {
    pub fn new(group: Arc<ExitGroup>, sink: Arc<Sink>) -> Self {
        let start_cursor = sink.get_download_cursor(group.committee.cascade);
        let rescan_end = sink.get_background_rescan_end(group.committee.cascade);
        let stored_batch = watch::Sender::new(start_cursor.completed_batch);
        Self {
            group,
            sink,
            stored_batch,
            write_lock: Mutex::new(rescan_end),
            initial_check: OnceCell::new(),
        }
    }

    /// Returns the last batch up to `batch` that the subscription downloads.
    pub fn limit_batch(&self, batch: BatchNumber) -> BatchNumber {
        let start_cursor = self.sink.get_start_cursor(self.group.committee.cascade);
        match self.sink.scope {
            Scope::AllBatches => batch,
            Scope::OnlyRescan => batch.min(start_cursor.completed_batch),
        }
    }

    /// Runs until the sink fails. `added_version` is the mailbox's first directory version.
    pub async fn run(
        self: Arc<Self>,
        bucket: BucketIndex,
        added_version: u64,
        groups: watch::Receiver<ExitGroups>,
    ) -> Result<(), NewsroomError> {
        let get_interval = || {
            let polled_count = groups.borrow().values().filter(|group| !group.is_dormant()).count();
            let interval = ACKNOWLEDGEMENT_INTERVAL_PER_CASCADE * polled_count.max(1) as u32;
            interval.min(MAX_ACKNOWLEDGEMENT_INTERVAL)
        };
        let start_reader = |position: BucketPosition, buffer_bytes| {
            let (group, first_batch) = (self.group.clone(), position.completed_batch.next());
            BucketReader::start_for_mailbox(group, bucket, added_version, first_batch, buffer_bytes)
        };
        let start = self.sink.get_download_cursor(self.group.committee.cascade);
        let rescan_end = match self.sink.scope {
            Scope::AllBatches => *self.write_lock.lock().await,
            Scope::OnlyRescan => Some(self.sink.get_start_cursor(self.group.committee.cascade))
                .filter(|&end| start < end),
        };
        let rescan = async {
            if let Some(end) = rescan_end {
                self.rescan_bucket(start_reader(start, RESCAN_BUFFER_BYTES), start, end).await?;
            }
            std::future::pending().await
        };
        if self.sink.scope == Scope::OnlyRescan {
            return rescan.await;
        }
        let position = rescan_end.unwrap_or(start);
        let reader = start_reader(position, BUFFER_BYTES);
        let members = reader.get_polled_members();
        tokio::select! {
            result = self.store_bucket(reader, position) => result,
            result = rescan => result,
            result = self.acknowledge_periodically(&members, get_interval) => result,
        }
    }

    /// Stores the pages from `position` to `end` again, slowly enough that no new tip waits for them.
    async fn rescan_bucket(
        &self,
        mut reader: BucketReader,
        mut position: BucketPosition,
        end: BucketPosition,
    ) -> Result<(), NewsroomError> {
        let cascade = self.group.committee.cascade;
        while position < end {
            let Some(chunk) = reader.read_chunk().await else { return Ok(()) };
            let segment = build_segment(cascade, position, Some(end), &chunk);
            position = segment.range.end;
            self.sink.wait_for_rescan_turn(&segment).await;
            sleep(self.sink.reserve_space(&segment)?).await;
            let _guard = self.write_lock.lock().await;
            self.sink.clone().store_segment(segment).await?;
            if position < end {
                self.stored_batch.send_replace(position.completed_batch);
            }
        }
        let mut guard = self.write_lock.lock().await;
        let new_position = guard.take().unwrap_or(end);
        self.sink.finish_rescan(cascade, new_position);
        self.stored_batch.send_replace(new_position.completed_batch);
        Ok(())
    }

    async fn store_bucket(
        &self,
        mut reader: BucketReader,
        mut position: BucketPosition,
    ) -> Result<(), NewsroomError> {
        let cascade = self.group.committee.cascade;
        // While this computer limits a download, draining would slow it by an amount that depends
        // on the tips. While the network does, the reader's buffer absorbs that.
        let (mut drain_pause, mut pause_end) = (None, Instant::now() + DRAIN_PAUSE_DURATION);
        loop {
            let chunk = tokio::select! {
                biased;
                chunk = reader.read_chunk() => chunk,
                () = sleep_until(pause_end), if drain_pause.is_some() => {
                    drain_pause = None;
                    continue;
                }
            };
            let Some(chunk) = chunk else { return Ok(()) };
            // A gap is durable before a cursor passes it. The deleted batches of a rescan are none.
            let rescan_end = self.sink.get_start_cursor(cascade);
            let first_new_batch = rescan_end.completed_batch.next();
            for gap in chunk.gaps.iter().filter(|gap| *gap.end() >= first_new_batch) {
                let (first_batch, last_batch) = (gap.start().0.max(first_new_batch.0), gap.end().0);
                let notice = Notice::Gap { cascade: cascade.0, first_batch, last_batch };
                self.sink.clone().record_notice(notice).await?;
            }
            let mut segment = build_segment(cascade, position, None, &chunk);
            let delay = self.sink.reserve_space(&segment)?;
            // The inbox takes only the requested entries from a segment that ends within a rescan.
            let mut rescan_segment = None;
            if position < rescan_end && rescan_end < segment.range.end {
                rescan_segment = Some(build_segment(cascade, position, Some(rescan_end), &chunk));
                segment = build_segment(cascade, rescan_end, None, &chunk);
            }
            position = segment.range.end;
            if chunk.is_full {
                pause_end = Instant::now() + DRAIN_PAUSE_DURATION;
            }
            let completed_batch = chunk.completed_batch;
            let lag_batch_count = self.group.get_latest_batch().0.saturating_sub(completed_batch.0);
            drain_pause = (lag_batch_count > MAX_CURRENT_LAG_BATCH_COUNT
                && delay.is_zero()
                && Instant::now() < pause_end)
                .then(|| self.sink.pause_draining());
            if !delay.is_zero() {
                sleep(delay).await;
            }
            let mut guard = self.write_lock.lock().await;
            for segment in rescan_segment.into_iter().chain([segment]) {
                self.sink.clone().store_segment(segment).await?;
            }
            match &mut *guard {
                Some(new_position) => *new_position = position,
                None => _ = self.stored_batch.send_replace(completed_batch),
            }
        }
    }

    /// Sends one acknowledgement per interval, each to the next of `members`, until f+1 members have
    /// accepted the current one. The members pass it on.
    ///
    /// Writing earlier tips to the inbox can delay a write to the spool. So that this does not
    /// show, the schedule is fixed, and it covers only batches that are at least one interval old.
    async fn acknowledge_periodically(
        self: &Arc<Self>,
        members: &PolledMembers,
        get_interval: impl Fn() -> Duration,
    ) -> Result<(), NewsroomError> {
        self.check_earlier_acknowledgements().await;
        let committee = &self.group.committee;
        let mut tick_time = Instant::now() + get_interval().mul_f64(rand::random());
        let mut requests = JoinSet::new();
        let (mut batch, mut confirmed_members) = (BatchNumber(0), MemberSet::default());
        let mut attempt_count = 0;
        for index in (0..=committee.fault_count()).cycle() {
            let old_batch = self.group.get_latest_batch();
            sleep_until(tick_time).await;
            while tick_time <= Instant::now() {
                tick_time += get_interval();
            }
            let new_batch = old_batch.min(*self.stored_batch.borrow());
            if new_batch > batch {
                (batch, confirmed_members, attempt_count) = (new_batch, MemberSet::default(), 0);
            }
            while let Some(result) = requests.try_join_next() {
                if let Ok((member, sent_batch)) = result
                    && sent_batch? == Some(batch)
                {
                    confirmed_members.insert(member);
                }
            }
            // A faulty member would otherwise keep every closed cascade's acknowledgements going.
            let is_given_up = self.group.is_dormant() && attempt_count >= committee.member_count();
            if batch.0 > 0 && confirmed_members.len() <= committee.fault_count() && !is_given_up {
                attempt_count += 1;
                let member = members.list_members()[index];
                let request = self.clone().check_and_acknowledge(member, batch);
                requests.spawn(async move { (member, request.await) });
            }
        }
        Ok(())
    }

    /// Sends the current cursor to every member.
    pub async fn acknowledge_now(&self) -> Result<(), NewsroomError> {
        if self.sink.scope == Scope::OnlyRescan {
            return Ok(());
        }
        let (cascade, batch) = (self.group.committee.cascade, *self.stored_batch.borrow());
        self.check_earlier_acknowledgements().await;
        self.sink.clone().raise_signed_batch(cascade, batch).await?;
        let members = self.group.committee.members().iter().filter(|_| batch.0 > 0);
        join_all(members.map(|member| self.send_acknowledgements(member, batch))).await;
        Ok(())
    }

    /// Looks once for an acknowledgement of another inbox, which the first own one would replace.
    pub async fn check_earlier_acknowledgements(&self) {
        let Some(key) = self.sink.get_monitored_key() else { return };
        let check = async {
            let request = self.group.fetch_acknowledged_batch(key);
            self.check_acknowledgement(timeout(ACKNOWLEDGEMENT_TIMEOUT, request).await.ok()).await;
        };
        self.initial_check.get_or_init(|| check).await;
    }

    /// Returns `batch` if `member` accepted its acknowledgement.
    async fn check_and_acknowledge(
        self: Arc<Self>,
        member: MemberIndex,
        batch: BatchNumber,
    ) -> Result<Option<BatchNumber>, NewsroomError> {
        if let Some(key) = self.sink.get_monitored_key() {
            self.check_acknowledgement(self.group.query_acknowledged_batch(member, key).await)
                .await;
        }
        self.sink.clone().raise_signed_batch(self.group.committee.cascade, batch).await?;
        Ok(self.send_acknowledgements(member, batch).await)
    }

    /// Records a notice if no process of this inbox has acknowledged or reported as much as
    /// `acknowledged_batch`. So only a later acknowledgement brings a dismissed notice back.
    async fn check_acknowledgement(&self, acknowledged_batch: Option<BatchNumber>) {
        let cascade = self.group.committee.cascade;
        let start_batch = self.sink.get_start_cursor(cascade).completed_batch;
        let report_batch = |batch| async move {
            self.sink.clone().record_notice(Notice::OtherInbox).await?;
            self.sink.clone().raise_signed_batch(cascade, batch).await
        };
        if let Ok(signed_batch) = self.sink.clone().raise_signed_batch(cascade, start_batch).await
            && let Some(batch) = acknowledged_batch.filter(|&batch| batch > signed_batch)
            && let Err(error) = report_batch(batch).await
        {
            tracing::warn!("{}; {error}", Notice::OtherInbox);
        }
    }

    /// The future returns `batch` if `member` accepted the request.
    fn send_acknowledgements(
        &self,
        member: MemberIndex,
        batch: BatchNumber,
    ) -> impl Future<Output = Option<BatchNumber>> + use<> {
        let group = self.group.clone();
        let (network, cascade) = (group.committee.network, group.committee.cascade);
        let acknowledgements: Vec<_> = (self.sink.recipients.iter())
            .map(|recipient| recipient.key.acknowledgement_secret().sign(network, cascade, batch))
            .collect();
        async move {
            let request = group.post::<()>(member, "acknowledge", &acknowledgements);
            timeout(ACKNOWLEDGEMENT_TIMEOUT, request).await.ok()?.ok().map(|()| batch)
        }
    }
}

/// Returns the part of `chunk` that follows `start`, up to any `limit`. A download begins with a whole
/// batch, of which an earlier follower may have stored some pages.
fn build_segment(
    cascade: CascadeId,
    start: BucketPosition,
    limit: Option<BucketPosition>,
    chunk: &BucketChunk,
) -> Segment {
    let get_entries = |page: &VerifiedPage| {
        (page.page().certificate.statement.position.epoch, page.page().entries.clone())
    };
    let batch_end = BucketPosition::after_batch(chunk.completed_batch);
    let end =
        chunk.pages.iter().map(BucketPosition::after_page).fold(start.max(batch_end), Ord::max);
    let end = limit.map_or(end, |limit| end.min(limit));
    let new_pages = chunk.pages.iter().filter(|page| {
        let position = BucketPosition::after_page(page);
        start < position && position <= end
    });
    Segment {
        range: PageRange { cascade, start, end },
        pages: new_pages.map(get_entries).collect(),
    }
}
