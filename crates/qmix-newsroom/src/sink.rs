//! Where the subscriptions of a follower store what they download.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use qmix_crypto::Digest;
use qmix_protocol::directory::Directory;
use qmix_protocol::{BatchNumber, CascadeId};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use super::follower::Scope;
use super::inbox::Cursors;
use super::position::BucketPosition;
use super::segment::Segment;
use super::signed_batches::raise_signed_batch;
use super::spool::Spool;
use super::spool_model::{DrainState, RESCAN_BYTES_PER_SECOND, SpoolModel};
use super::{Inbox, NewsroomError, NewsroomKey, Notice};
use qmix_client::threads::{run_blocking, run_sized_computation};

/// Without new segments, a follower looks this often for a rescan that a reader of the inbox has started.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(5);

pub(super) struct Recipient {
    pub key: NewsroomKey,
    pub inbox: Inbox,
    /// Notified when `inbox` may have new tips or notices.
    pub arrival: Notify,
}

/// What the inbox must have reached when the spool is drained.
#[derive(Clone)]
struct SpooledCursors {
    download_cursors: Cursors,
    /// The end of each rescan in the background that the spool has completely, until the inbox has it.
    rescan_ends: Cursors,
}

pub(super) struct Sink {
    network: Digest,
    pub recipients: Vec<Recipient>,
    /// The spool of the only recipient. Without it, tips go straight to the inboxes.
    spool: Option<Arc<Spool>>,
    spool_model: Mutex<SpoolModel>,
    /// Whether [`Sink::drain_continuously`] runs.
    has_drain_task: bool,
    pub scope: Scope,
    /// The cursors of each recipient when the follower started.
    start_cursors: Vec<Cursors>,
    /// Like `start_cursors`, but lower for a cascade that is being rescanned.
    download_cursors: Vec<Cursors>,
    spooled_cursors: Mutex<SpooledCursors>,
    /// Held for the time that a segment takes at [`RESCAN_BYTES_PER_SECOND`].
    rescan_turn: tokio::sync::Mutex<()>,
    /// Grows with each appended segment. 1 stands for the segments of earlier runs.
    pub spooled_count: watch::Sender<u64>,
    /// Draining pauses while this has a receiver.
    drain_pauses: watch::Sender<()>,
}

impl Sink {
    pub fn new(
        network: Digest,
        recipients: Vec<Recipient>,
        spool: Option<Spool>,
        has_drain_task: bool,
        scope: Scope,
    ) -> Result<Self, NewsroomError> {
        let read_cursors = |recipient: &Recipient| match &spool {
            Some(spool) => spool.read_all_cursors(),
            None => Ok((recipient.inbox.list_cursors()?, recipient.inbox.list_rescan_cursors()?)),
        };
        let (mut start_cursors, mut download_cursors) = (Vec::new(), Vec::new());
        for recipient in &recipients {
            let (cursors, rescans) = read_cursors(recipient)?;
            let rewind = |(cascade, cursor): (&CascadeId, &BucketPosition)| {
                (*cascade, *rescans.get(cascade).unwrap_or(cursor).min(cursor))
            };
            download_cursors.push(Cursors::from_iter(cursors.iter().map(rewind)));
            start_cursors.push(cursors);
        }
        let capacity_bytes = spool.as_ref().map_or(0, |spool| spool.capacity_bytes);
        Ok(Self {
            network,
            spooled_cursors: Mutex::new(SpooledCursors {
                download_cursors: download_cursors[0].clone(),
                rescan_ends: Cursors::new(),
            }),
            rescan_turn: Default::default(),
            start_cursors,
            download_cursors,
            recipients,
            spool: spool.map(Arc::new),
            spool_model: Mutex::new(SpoolModel::new(capacity_bytes, Instant::now())),
            has_drain_task,
            scope,
            spooled_count: watch::Sender::new(1),
            drain_pauses: watch::Sender::default(),
        })
    }

    pub fn get_start_cursor(&self, cascade: CascadeId) -> BucketPosition {
        find_lowest_cursor(&self.start_cursors, cascade)
    }

    /// Returns the position at which the download starts.
    pub fn get_download_cursor(&self, cascade: CascadeId) -> BucketPosition {
        find_lowest_cursor(&self.download_cursors, cascade)
    }

    /// Returns the position from which new batches are downloaded beside a rescan. A follower that
    /// opens no entry gains nothing from that, and reads everything in order.
    pub fn get_background_rescan_end(&self, cascade: CascadeId) -> Option<BucketPosition> {
        let end = self.get_start_cursor(cascade);
        (self.spool.is_some() && self.has_drain_task && self.get_download_cursor(cascade) < end)
            .then_some(end)
    }

    /// The delay does not depend on the tips.
    pub async fn wait_for_rescan_turn(&self, segment: &Segment) {
        let _turn = self.rescan_turn.lock().await;
        sleep(Duration::from_secs_f64(
            segment.count_entry_bytes() as f64 / RESCAN_BYTES_PER_SECOND,
        ))
        .await;
    }

    /// Records that the spool has a whole rescan, and the new batches up to `position`.
    pub fn finish_rescan(&self, cascade: CascadeId, position: BucketPosition) {
        let mut cursors = self.lock_spooled_cursors();
        cursors.download_cursors.insert(cascade, position);
        cursors.rescan_ends.insert(cascade, self.get_start_cursor(cascade));
        self.spooled_count.send_modify(|count| *count += 1);
    }

    /// Returns the acknowledgement key whose use by another inbox is reported. Without a spool, as
    /// in load tests, there is none.
    pub fn get_monitored_key(&self) -> Option<[u8; 32]> {
        (self.spool.is_some() && self.scope == Scope::AllBatches)
            .then(|| self.recipients[0].key.get_public().acknowledgement_key)
    }

    /// See [`raise_signed_batch`]. Each acknowledgement follows a call, so this fails if the tips
    /// went to a file that is no longer the inbox.
    pub async fn raise_signed_batch(
        self: Arc<Self>,
        cascade: CascadeId,
        batch: BatchNumber,
    ) -> Result<BatchNumber, NewsroomError> {
        let Some(key) = self.get_monitored_key() else { return Ok(batch) };
        let inbox = self.recipients[0].inbox.clone();
        run_blocking(move || {
            inbox.verify_path()?;
            raise_signed_batch(&inbox, key, cascade, batch)
        })
        .await
    }

    pub async fn record_notice(self: Arc<Self>, notice: Notice) -> Result<(), NewsroomError> {
        let record = move |recipient: &Recipient| {
            recipient.inbox.record_notice(notice).map(|()| recipient.arrival.notify_one())
        };
        run_blocking(move || self.recipients.iter().try_for_each(record)).await
    }

    /// Records a notice, once, for each ended or undrained cascade that may have had further tips for a
    /// mailbox with `added_version`. It blocks.
    pub fn report_ended_cascades(
        &self,
        directory: &Directory,
        added_version: u64,
    ) -> Result<(), NewsroomError> {
        /// The cursor of a cascade that has been reported.
        const FINAL_BATCH: BatchNumber = BatchNumber(i64::MAX as u64);
        if self.scope == Scope::OnlyRescan {
            return Ok(());
        }
        for Recipient { inbox, arrival, .. } in &self.recipients {
            for removed in &directory.removed_cascades {
                if removed.undrained_version.is_some_and(|version| added_version < version.into()) {
                    inbox.record_notice(Notice::UndrainedCascade { cascade: removed.id.0 })?;
                    arrival.notify_one();
                }
            }
            for ended in
                directory.ended_cascades.iter().filter(|item| added_version < item.ended_version)
            {
                let last_batch = ended.last_batch.unwrap_or(FINAL_BATCH);
                if inbox.get_cursor(ended.id)? >= last_batch {
                    continue;
                }
                let cursors = self.spool.as_ref().map(|spool| spool.read_cursors()).transpose()?;
                let cursor = cursors.and_then(|mut cursors| cursors.remove(&ended.id));
                if cursor.unwrap_or_default().completed_batch < last_batch {
                    inbox.record_notice(Notice::EndedCascade { cascade: ended.id.0 })?;
                    inbox.store_tips(ended.id, FINAL_BATCH, &[])?;
                    arrival.notify_one();
                }
            }
        }
        Ok(())
    }

    fn lock_spooled_cursors(&self) -> MutexGuard<'_, SpooledCursors> {
        self.spooled_cursors.lock().expect("no holder panics")
    }

    /// Returns the time for which the caller must wait, without pausing the drain, before it stores
    /// `segment`. The result does not depend on the tips.
    pub fn reserve_space(&self, segment: &Segment) -> Result<Duration, NewsroomError> {
        let Some(spool) = &self.spool else { return Ok(Duration::ZERO) };
        let state = match (self.has_drain_task, self.drain_pauses.is_closed()) {
            (false, _) => DrainState::Disabled,
            (true, false) => DrainState::Paused,
            (true, true) => DrainState::Running,
        };
        let mut model = self.spool_model.lock().expect("no holder panics");
        let delay = model.reserve_bytes(segment.count_entry_bytes(), state, Instant::now());
        delay.ok_or_else(|| spool.build_full_error())
    }

    /// Returns once the tips of `segment` are durable.
    pub async fn store_segment(self: Arc<Self>, segment: Segment) -> Result<(), NewsroomError> {
        let Some(spool) = self.spool.clone() else { return self.store_directly(segment).await };
        run_blocking(move || {
            spool.append_segment(&segment)?;
            let mut cursors = self.lock_spooled_cursors();
            let cursor = cursors.download_cursors.entry(segment.range.cascade).or_default();
            *cursor = segment.range.advance_cursor(*cursor);
            self.spooled_count.send_modify(|count| *count += 1);
            Ok(())
        })
        .await
    }

    async fn store_directly(self: Arc<Self>, segment: Segment) -> Result<(), NewsroomError> {
        let (sink, range) = (self.clone(), segment.range);
        // rayon uses its pool for more than one page.
        let byte_count = match &segment.pages[..] {
            [(_, entries)] => entries.len() * self.recipients.len(),
            _ => usize::MAX,
        };
        let tip_lists: Vec<_> = run_sized_computation(byte_count, move || {
            sink.recipients.iter().map(|item| segment.open_tips(sink.network, &item.key)).collect()
        })
        .await;
        run_blocking(move || {
            for (recipient, tips) in self.recipients.iter().zip(tip_lists) {
                if recipient.inbox.store_range(range, &tips)? > 0 {
                    recipient.arrival.notify_one();
                }
                recipient.inbox.truncate_log();
            }
            Ok(())
        })
        .await
    }

    /// Keeps [`Sink::drain_continuously`] from storing more segments until the result is dropped.
    pub fn pause_draining(&self) -> watch::Receiver<()> {
        self.drain_pauses.subscribe()
    }

    /// Moves tips from the spool to the inbox until that fails. `drained_count` follows
    /// `spooled_count`.
    pub async fn drain_continuously(
        self: Arc<Self>,
        drained_count: watch::Sender<u64>,
    ) -> Result<(), NewsroomError> {
        let Some(spool) = &self.spool else { return Ok(()) };
        let mut spooled_count = self.spooled_count.subscribe();
        // Cancelling this future drops the token, which stops the blocking call too.
        let token = Arc::new(());
        loop {
            self.drain_pauses.closed().await;
            let count = *spooled_count.borrow_and_update();
            let (sink, spool, token) = (self.clone(), spool.clone(), Arc::downgrade(&token));
            let drain = move || sink.drain_and_verify(&spool, || token.strong_count() > 0);
            if run_blocking(drain).await? {
                // Another process may have drained the last segments.
                self.recipients[0].arrival.notify_one();
                drained_count.send_replace(count);
                timeout(IDLE_CHECK_INTERVAL, spooled_count.changed()).await.ok();
            }
        }
    }

    /// Returns false if a pause or `should_continue` interrupted the drain. Fails if a segment was
    /// lost, so that the follower stops acknowledging and the next one downloads it again.
    fn drain_and_verify(
        &self,
        spool: &Spool,
        should_continue: impl Fn() -> bool,
    ) -> Result<bool, NewsroomError> {
        let expected_cursors = self.lock_spooled_cursors().clone();
        let Recipient { inbox, arrival, .. } = &self.recipients[0];
        let is_drained = spool.drain_segments(|| {
            arrival.notify_one();
            self.drain_pauses.is_closed() && should_continue()
        })?;
        if is_drained {
            for (cascade, end) in expected_cursors.rescan_ends {
                inbox.end_rescan(cascade, end)?;
                self.lock_spooled_cursors().rescan_ends.remove(&cascade);
            }
            for (cascade, cursor) in expected_cursors.download_cursors {
                inbox.verify_cursor(cascade, cursor.completed_batch)?;
            }
        }
        Ok(is_drained)
    }
}

fn find_lowest_cursor(cursor_maps: &[Cursors], cascade: CascadeId) -> BucketPosition {
    let cursors = cursor_maps.iter().map(|cursors| cursors.get(&cascade).copied());
    cursors.min().flatten().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::position::PageRange;

    #[tokio::test]
    async fn spool_takes_no_segment_while_disk_space_is_low() {
        for (capacity_bytes, expected_count) in [(0, 3), (u64::MAX, 0)] {
            let (root, key) = (tempfile::tempdir().unwrap(), NewsroomKey::generate());
            let inbox = Inbox::open(&root.path().join("inbox")).unwrap();
            let mut spool = Spool::open(Digest::default(), &key, &inbox).unwrap().unwrap();
            spool.capacity_bytes = capacity_bytes;
            let recipients = vec![Recipient { key, inbox, arrival: Notify::new() }];
            let sink = Arc::new(
                Sink::new(Digest::default(), recipients, Some(spool), false, Scope::AllBatches)
                    .unwrap(),
            );
            for previous_batch in (0..3).map(BatchNumber) {
                let [start, end] =
                    [previous_batch, previous_batch.next()].map(BucketPosition::after_batch);
                let range = PageRange { cascade: CascadeId(0), start, end };
                let result = sink.clone().store_segment(Segment { range, pages: Vec::new() }).await;
                assert_eq!(
                    matches!(result, Err(NewsroomError::DiskLow { .. })),
                    expected_count == 0
                );
            }
            let spool = sink.spool.as_ref().unwrap();
            assert_eq!(spool.list_segments().unwrap().len(), expected_count);
            let cursor = spool.read_cursors().unwrap().remove(&CascadeId(0)).unwrap_or_default();
            assert_eq!(cursor.completed_batch.index(), expected_count);
        }
    }
}
