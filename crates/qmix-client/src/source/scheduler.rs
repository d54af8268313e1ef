//! Runs a [`SchedulerCore`] on Tokio, with an outbox that other processes use too.

use std::pin::pin;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use qmix_crypto::TipId;
use qmix_protocol::CascadeId;
use qmix_protocol::directory::Mailbox;
use qmix_source_core::{
    EntryName, Job, SchedulerAction, SchedulerCore, SchedulerEvent, SlotContent, Submission,
    UnclaimedCounts,
};
use tokio::sync::Notify;
use tokio::time::sleep;

use super::attempt::check_no_attempt;
use super::driver::{create_rng, lock_value};
use super::{
    ClaimedEntry, ContentKind, CoverMode, InputError, Outbox, OutboxEntry, OutboxScan,
    SchedulerStatus, SendError, Source, Thread, Tip, TipIdentifiers, UnclaimedTip,
};
use crate::files::FileError;
use crate::threads::run_blocking;

/// The time between two searches of the outbox for entries that another process has left.
const SCAN_INTERVAL: Duration = Duration::from_secs(2);

/// Sends tips and cover for as long as [`Scheduler::run`] runs.
pub struct Scheduler {
    source: Source,
    outbox: Outbox,
    core: Mutex<SchedulerCore<OutboxEntry>>,
    /// Locked while a tip is added.
    intake_lock: tokio::sync::Mutex<()>,
    /// `core` may have a new action or timeout.
    core_changed: Notify,
}

impl Scheduler {
    /// Takes over the entries of `outbox` that `source` may send, and seals those that hold a text.
    pub async fn open(
        source: Source,
        outbox: Outbox,
        cover_mode: CoverMode,
    ) -> Result<Self, FileError> {
        let core = SchedulerCore::new(create_rng(), source.core.clone(), cover_mode).into();
        let (intake_lock, core_changed) = Default::default();
        let scheduler = Self { source, outbox, core, intake_lock, core_changed };
        scheduler.adopt_entries().await?;
        Ok(scheduler)
    }

    /// Takes over the entries that no process is sending, and counts the other tips.
    async fn adopt_entries(&self) -> Result<(), FileError> {
        let _guard = self.intake_lock.lock().await;
        let (network, has_proxy) =
            (self.source.get_directory().network, self.source.get_proxy().is_some());
        self.update_core(|core| core.release_proxy_entries(OutboxEntry::has_proxy_marker));
        let (outbox, source) = (self.outbox.clone(), self.source.core.clone());
        let released_names = self.lock_core().list_released_names();
        let scan = move || {
            outbox.scan_entries_with(network, &released_names, |stored| source.is_adoptable(stored))
        };
        let OutboxScan { mut claims, unclaimed_tips, errors } = run_blocking(scan).await?;
        self.update_core(|core| {
            core.set_unclaimed_counts(count_unclaimed_tips(&unclaimed_tips, has_proxy));
            core.set_outbox_errors(errors.iter().map(ToString::to_string).collect());
        });
        if !has_proxy {
            claims = self.filter_unknown_route_cover(claims, !unclaimed_tips.is_empty()).await;
        }
        // Older formats have no number, and a real modification time.
        claims.sort_by_cached_key(|claim| {
            let (number, metadata) = (claim.submission.number, claim.path().metadata());
            (number == 0, number, metadata.and_then(|metadata| metadata.modified()).ok())
        });
        for mut claim in claims {
            let lacks_number = self.lock_core().lacks_number(&claim.submission);
            if lacks_number {
                let (stored_entries, _) = self.outbox.read_entries(network)?;
                claim.submission.number = self.lock_core().find_next_number(&stored_entries);
            }
            if (lacks_number || (has_proxy && !claim.submission.requires_proxy()))
                && let Err(error) = self.store_claim(&mut claim).await
            {
                tracing::warn!("{} was not updated: {error}", claim.path().display());
            }
            self.handle_event(SchedulerEvent::EntryAdopted(claim.into()));
        }
        Ok(())
    }

    /// Cover of an unknown route never leaves without a proxy. It stays on the disk while a tip
    /// waits, with which a run with a proxy would send it, and is removed otherwise.
    async fn filter_unknown_route_cover(
        &self,
        claims: Vec<ClaimedEntry>,
        has_unclaimed_tip: bool,
    ) -> Vec<ClaimedEntry> {
        let (cover, claims): (Vec<_>, Vec<_>) = claims.into_iter().partition(|claim| {
            claim.submission.is_route_unknown() && claim.kind() == ContentKind::Cover
        });
        let has_tip = has_unclaimed_tip
            || claims.iter().any(|claim| claim.submission.is_route_unknown())
            || self.lock_core().has_unknown_route_tip();
        for claim in cover.into_iter().filter(|_| !has_tip) {
            if let Err(error) = claim.entry.remove().await {
                tracing::warn!("outbox: {error}");
            }
        }
        claims
    }

    /// Runs until it is dropped.
    async fn watch_outbox(&self) {
        loop {
            sleep(SCAN_INTERVAL).await;
            // The tip's state shows an error.
            drop(self.remove_discarded_entries(|_| true).await);
            if let Err(error) = self.adopt_entries().await {
                self.lock_core().set_outbox_errors(vec![error.to_string()]);
            }
        }
    }

    async fn store_claim(&self, claim: &mut ClaimedEntry) -> Result<(), SendError> {
        let ClaimedEntry { entry, submission } = claim;
        self.source.core.prepare_for_storage(&mut rand::rng(), submission, entry.keeps_text)?;
        Ok(entry.store(submission).await?)
    }

    /// Seals `tip`, stores it durably and queues it. With cover, this causes no network traffic.
    /// Returns its identifier, or that of an equal tip of this run that still waits for its receipt.
    /// Any other equal tip in the outbox, or one that this run has saved, is an error.
    pub async fn enqueue_tip(&self, tip: Tip) -> Result<TipId, SendError> {
        self.enqueue_entry(tip, rand::random()).await
    }

    /// Like [`Self::enqueue_text_as`], for a result of [`qmix_source_core::SourceCore::create_long_tip`].
    pub async fn enqueue_entry(&self, tip: Tip, name: EntryName) -> Result<TipId, SendError> {
        let _guard = self.intake_lock.lock().await;
        let (now, network) = (self.source.driver.get_time(), self.source.get_directory().network);
        if let Some(id) = self.lock_core().find_listed_tip(now, &tip, name)? {
            return Ok(id);
        }
        let (outbox, copy, id) = (self.outbox.clone(), tip.clone(), tip.id());
        let attempt_check = run_blocking(move || check_no_attempt(&outbox, &copy)).await;
        let (stored_entries, _) = self.outbox.read_entries(network)?;
        self.lock_core().check_not_stored(&tip, &stored_entries).and(attempt_check)?;
        // Without its text, another process's entry has no fingerprint.
        let entry = OutboxEntry::acquire(&self.outbox, name, network, true)?;
        let entry = entry.filter(|entry| !entry.path.exists()).ok_or(InputError::ForeignTip)?;
        let submission = self.lock_core().create_submission(tip, entry.keeps_text, &stored_entries);
        let mut claim = ClaimedEntry { entry, submission };
        if let Err(error) = self.store_claim(&mut claim).await {
            claim.entry.remove().await?;
            return Err(error);
        }
        self.handle_event(SchedulerEvent::TipStored(claim.into()));
        Ok(id)
    }

    /// Like [`Self::enqueue_tip`], for up to [`Self::get_text_limit`] bytes. Each part takes one slot.
    pub async fn enqueue_text(
        &self,
        mailbox: String,
        text: String,
        thread: Option<Thread>,
    ) -> Result<TipId, SendError> {
        self.enqueue_text_as(TipIdentifiers::generate(), mailbox, text, thread).await
    }

    /// Like [`Self::enqueue_text`], but idempotent: if a tip with `entry_name` is listed, in any
    /// state and from any run, it returns that tip's [`super::TipStatus::id`].
    pub async fn enqueue_text_as(
        &self,
        TipIdentifiers { tip_id, entry_name }: TipIdentifiers,
        mailbox: String,
        text: String,
        thread: Option<Thread>,
    ) -> Result<TipId, SendError> {
        let (thread, keeps_text) = (thread.map(Into::into), self.outbox.keeps_text());
        let tip = self.source.core.create_long_tip(tip_id, mailbox, text, thread, keeps_text)?;
        self.enqueue_entry(tip, entry_name).await
    }

    /// Parts need an outbox that stores them. With `has_thread`, it fails unless `mailbox` can reply.
    pub fn get_text_limit(&self, mailbox: &Mailbox, has_thread: bool) -> Result<usize, InputError> {
        self.source.core.get_text_limit(mailbox, has_thread, self.outbox.keeps_text())
    }

    /// Like [`Self::cancel_remaining_parts`], for a tip of which no part is saved.
    pub async fn cancel_tip(&self, id: TipId) -> Result<bool, FileError> {
        self.cancel_remaining_parts(id, 0).await
    }

    /// See [`SchedulerCore::discard_tip`]. After an error, the tip is in the state `Undeleted`.
    pub async fn cancel_remaining_parts(
        &self,
        id: TipId,
        saved_part_count: usize,
    ) -> Result<bool, FileError> {
        if !self.update_core(|core| core.discard_tip(id, saved_part_count)) {
            return Ok(false);
        }
        self.remove_discarded_entries(|discarded_id| discarded_id == id).await.map(|()| true)
    }

    async fn remove_discarded_entries(
        &self,
        is_selected: impl Fn(TipId) -> bool,
    ) -> Result<(), FileError> {
        let (discarded, mut outcome) = (self.lock_core().list_discarded_entries(), Ok(()));
        for (id, entry) in discarded.into_iter().filter(|(id, _)| is_selected(*id)) {
            let result = entry.remove().await;
            let error = result.as_ref().err().map(ToString::to_string);
            self.handle_event(SchedulerEvent::EntryRemoved { id, error });
            outcome = outcome.and(result);
        }
        outcome
    }

    /// See [`SchedulerCore::confirm_tip`].
    pub fn confirm_tip(&self, id: TipId, excluded_names: &[String]) -> bool {
        self.update_core(|core| core.confirm_tip(id, excluded_names))
    }

    /// See [`SchedulerCore::accept_tracing_risk`].
    pub fn accept_tracing_risk(&self, id: TipId) -> bool {
        self.update_core(|core| core.accept_tracing_risk(id))
    }

    /// See [`SchedulerCore::send_tip_now`].
    pub fn send_tip_now(&self, id: TipId) -> bool {
        self.update_core(|core| core.send_tip_now(self.source.driver.get_time(), id))
    }

    pub fn get_status(&self) -> SchedulerStatus {
        self.lock_core().get_status(self.source.driver.get_time())
    }

    /// Runs until `stop` completes.
    pub async fn run(&self, stop: impl Future<Output = ()>) {
        let stop = pin!(stop);
        let stop = stop.shared();
        let mut jobs = FuturesUnordered::new();
        let mut watch_outbox = Some(Box::pin(self.watch_outbox()));
        self.handle_event(SchedulerEvent::Start);
        loop {
            while let Some(action) = self.poll_action() {
                let job = self.execute_action(action);
                jobs.extend(job.map(|(job, cascade)| self.run_job(job, cascade, stop.clone())));
            }
            let Some(watch) = &mut watch_outbox else {
                // The stopped jobs update their entries.
                match jobs.next().await {
                    Some(()) => continue,
                    None => return,
                }
            };
            let timeout = self.lock_core().poll_timeout();
            tokio::select! {
                // The future may hold `intake_lock`.
                () = stop.clone() => watch_outbox = None,
                Some(()) = jobs.next() => {}
                () = watch => {}
                () = self.core_changed.notified() => {}
                () = self.source.driver.sleep_until(timeout) => self.handle_event(SchedulerEvent::Timeout),
            }
        }
    }

    /// Returns the job that `action` starts, if any, with its preferred cascade.
    fn execute_action(
        &self,
        action: SchedulerAction<OutboxEntry>,
    ) -> Option<(Job<OutboxEntry>, Option<CascadeId>)> {
        match action {
            SchedulerAction::SendPacket { content, preferred_cascade } => {
                match self.obtain_job(content, preferred_cascade) {
                    Ok(job) => return Some((job, preferred_cascade)),
                    Err(event) => self.handle_event(*event),
                }
            }
            SchedulerAction::VerifyOverload => {
                let task = self.source.core.start_overload_check(create_rng());
                let driver = self.source.driver.clone();
                tokio::spawn(async move { driver.run_query(task).await });
            }
            SchedulerAction::RemoveProxyMarker(entry) => entry.remove_proxy_marker(),
        }
        None
    }

    fn obtain_job(
        &self,
        content: SlotContent<OutboxEntry>,
        preferred_cascade: Option<CascadeId>,
    ) -> Result<Job<OutboxEntry>, Box<SchedulerEvent<OutboxEntry>>> {
        let network = self.source.get_directory().network;
        let claim = match content {
            SlotContent::Job(job) => return Ok(*job),
            SlotContent::NewCover => {
                let entry = self.outbox.create_entry(network, true);
                let entry = entry.map_err(|error| SchedulerEvent::CoverNotCreated(error.into()))?;
                ClaimedEntry { entry, submission: Submission::new_cover() }
            }
            SlotContent::ReleasedCover(name) => (self.outbox.claim_entry(name, network).ok())
                .flatten()
                .ok_or(SchedulerEvent::CoverNotClaimed { preferred_cascade })?,
        };
        Ok(claim.into())
    }

    async fn run_job(
        &self,
        job: Job<OutboxEntry>,
        preferred_cascade: Option<CascadeId>,
        stop: impl Future<Output = ()>,
    ) {
        let entry = job.entry.clone();
        let task = self.lock_core().start_job(create_rng(), job, preferred_cascade);
        let outcome = self.source.driver.run_task(task, Some(&entry), stop).await;
        // The scheduler may release the entry, and its status must not show that before the lock is gone.
        drop(entry);
        self.handle_event(SchedulerEvent::JobFinished(outcome));
    }

    fn handle_event(&self, event: SchedulerEvent<OutboxEntry>) {
        self.update_core(|core| core.handle_event(self.source.driver.get_time(), event));
    }

    fn poll_action(&self) -> Option<SchedulerAction<OutboxEntry>> {
        self.lock_core().poll_action()
    }

    fn update_core<T>(&self, update: impl FnOnce(&mut SchedulerCore<OutboxEntry>) -> T) -> T {
        let result = update(&mut self.lock_core());
        self.core_changed.notify_one();
        result
    }

    fn lock_core(&self) -> MutexGuard<'_, SchedulerCore<OutboxEntry>> {
        lock_value(&self.core)
    }
}

impl From<ClaimedEntry> for Job<OutboxEntry> {
    fn from(ClaimedEntry { entry, submission }: ClaimedEntry) -> Self {
        let (name, keeps_text) = (entry.name, entry.keeps_text);
        Self::new(entry, name, keeps_text, submission)
    }
}

fn count_unclaimed_tips(tips: &[UnclaimedTip], has_proxy: bool) -> UnclaimedCounts {
    let unsaved_tips = tips.iter().filter(|tip| tip.saved.is_none());
    let unsaved_count = unsaved_tips.clone().count();
    let proxy_tip_count = unsaved_tips.filter(|tip| tip.requires_proxy && !has_proxy).count();
    UnclaimedCounts {
        proxy_tip_count,
        locked_tip_count: unsaved_count - proxy_tip_count,
        unreported_tip_count: tips.len() - unsaved_count,
    }
}
