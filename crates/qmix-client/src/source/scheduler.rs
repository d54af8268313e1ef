//! Continuous operation: one packet per slot and covered cascade, whether or not a tip is waiting.
//!
//! A slot carries the oldest queued tip, or else cover. Both take the same path through the health
//! check, the outbox, the retries and the replacement of an excluded packet. A tip that is refused
//! waits for a later slot, as the next cover packet would. Packets that have no receipt at the end
//! of their attempt share every second slot, so they neither add traffic nor block new tips.

use std::pin::pin;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use futures_util::future::select;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use qmix_crypto::{MAX_PART_BYTES, MAX_TIP_BYTES, TipId};
use qmix_protocol::directory::{Mailbox, MailboxState};
use rand::seq::SliceRandom;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};

use super::attempt::check_no_attempt;
use super::jobs::{
    Job, JobQueues, MAX_CLAIMED_UNSETTLED_COUNT, SchedulerStatus, TipState, UnsettledPacket,
    take_job,
};
use super::outbox::find_max_number;
use super::outbox_entry::EntryName;
use super::sealed::{Fingerprint, SealedTip};
use super::submission::Submission;
use super::thread::check_replies;
use super::tracing_risk::{OVERLOAD_INTERVAL_COUNT, TracingRisk, list_covered_cascades};
use super::{
    ClaimedEntry, ContentKind, CoverMode, InputError, MAX_TEXT_BYTES, Outbox, OutboxEntry,
    OutboxScan, Pacing, RefusalError, SendError, Source, Thread, Tip, TipIdentifiers,
};
use crate::files::FileError;
use crate::threads::run_blocking;

/// Without cover, the mean time after which refused and unsettled tips are tried again.
const RETRY_INTERVAL: Duration = Duration::from_secs(15);
/// The time between two searches of the outbox for entries that another process has left.
const SCAN_INTERVAL: Duration = Duration::from_secs(2);

/// Recognises a second copy of a tip that the scheduler lists.
struct ListedTip {
    id: TipId,
    fingerprint: Fingerprint,
    /// The identifier of its thread, if any. `None` for a tip of an earlier run.
    thread_id: Option<Option<[u8; 32]>>,
}

/// Sends tips and cover for as long as [`Scheduler::run`] runs.
pub struct Scheduler {
    source: Source,
    outbox: Outbox,
    cover_mode: CoverMode,
    state: Mutex<JobQueues>,
    /// Locked while a tip is added.
    fingerprints: tokio::sync::Mutex<Vec<ListedTip>>,
    tip_added: Notify,
}

impl Scheduler {
    /// Takes over the entries of `outbox` that `source` may send, and seals those that hold a text.
    pub async fn open(
        source: Source,
        outbox: Outbox,
        cover_mode: CoverMode,
    ) -> Result<Self, FileError> {
        let source =
            Source { reuses_votes: cover_mode != CoverMode::Off, ..source.with_required_votes() };
        let pacing = Pacing::select(cover_mode, &source.get_directory(), source.proxy.is_some());
        let state = Mutex::new(JobQueues { pacing, ..JobQueues::default() });
        let (fingerprints, tip_added) = Default::default();
        let scheduler = Self { source, outbox, cover_mode, state, fingerprints, tip_added };
        scheduler.adopt_entries().await?;
        Ok(scheduler)
    }

    /// Takes over the entries that no process is sending, and counts the other tips.
    async fn adopt_entries(&self) -> Result<(), FileError> {
        let mut fingerprints = self.fingerprints.lock().await;
        let (network, has_proxy) =
            (self.source.get_directory().network, self.source.proxy.is_some());
        if !has_proxy {
            self.lock_state().release_proxy_jobs();
        }
        let is_claimable = move |stored: &Submission| match stored.check_direct_route() {
            _ if stored.get_saved().is_some() => false,
            Err(SendError::UnknownRoute) => true,
            result => has_proxy || result.is_ok(),
        };
        let (outbox, released_names) =
            (self.outbox.clone(), self.lock_state().list_released_names());
        let scan = move || outbox.scan_entries_with(network, &released_names, is_claimable);
        let OutboxScan { mut claims, unclaimed_tips, errors } = run_blocking(scan).await?;
        {
            let status = &mut self.lock_state().status;
            let unsaved_tips = unclaimed_tips.iter().filter(|tip| tip.saved.is_none());
            let unsaved_count = unsaved_tips.clone().count();
            status.proxy_tip_count =
                unsaved_tips.filter(|tip| tip.requires_proxy && !has_proxy).count();
            status.locked_tip_count = unsaved_count - status.proxy_tip_count;
            status.unreported_tip_count = unclaimed_tips.len() - unsaved_count;
            status.outbox_errors = errors.iter().map(ToString::to_string).collect();
        }
        if !has_proxy {
            claims = self.filter_unknown_route_cover(claims, !unclaimed_tips.is_empty()).await;
        }
        // Older formats have no number, and a real modification time.
        claims.sort_by_cached_key(|claim| {
            let (number, metadata) = (claim.submission.number, claim.path().metadata());
            (number == 0, number, metadata.and_then(|metadata| metadata.modified()).ok())
        });
        for mut claim in claims {
            let ClaimedEntry { entry, submission } = &mut claim;
            // Another process does not know the numbers of the tips that this one has saved.
            let is_taken = self.get_status().tips.iter().any(|tip| tip.number == submission.number);
            let lacks_number =
                (submission.number == 0 || is_taken) && submission.kind != ContentKind::Cover;
            self.lock_state().foreign_tips.retain(|(name, _)| *name != entry.name);
            if lacks_number {
                submission.number = self.find_next_number(&self.outbox.read_entries(network)?.0);
            }
            if (lacks_number || (has_proxy && !submission.requires_proxy))
                && let Err(error) = self.source.store_submission(submission, entry).await
            {
                tracing::warn!("{} was not updated: {error}", claim.path().display());
            }
            let job = Job::new(claim);
            if let Some(fingerprint) = job.claim.submission.fingerprint.clone() {
                fingerprints.push(ListedTip { id: job.id, fingerprint, thread_id: None });
            }
            if job.claim.submission.packet.is_none() {
                self.lock_state().delay_next_tip(Pacing::get_resume_delay);
            }
            self.add_job(job);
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
            claim.submission.is_route_unknown && claim.kind() == ContentKind::Cover
        });
        let has_tip = has_unclaimed_tip
            || claims.iter().any(|claim| claim.submission.is_route_unknown)
            || self.lock_state().has_unknown_route_tip();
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
                self.lock_state().status.outbox_errors = vec![error.to_string()];
            }
        }
    }

    fn find_next_number(&self, stored_entries: &[(EntryName, Submission)]) -> u32 {
        find_max_number(stored_entries).max(self.lock_state().max_number).saturating_add(1)
    }

    /// Seals `tip`, stores it durably and queues it. With cover, this causes no network traffic.
    /// Returns its identifier, or that of an equal tip of this run that still waits for its receipt.
    /// Any other equal tip in the outbox, or one that this run has saved, is an error.
    pub async fn enqueue_tip(&self, tip: Tip) -> Result<TipId, SendError> {
        self.enqueue_entry(tip, rand::random()).await
    }

    async fn enqueue_entry(&self, tip: Tip, name: EntryName) -> Result<TipId, SendError> {
        let view = self.source.network.get_view();
        view.find_mailbox(&tip.mailbox)?;
        let mut fingerprints = self.fingerprints.lock().await;
        let (statuses, thread_id) =
            (self.get_status().tips, Some(tip.thread.as_ref().map(|item| item.id)));
        if let Some(status) = statuses.iter().find(|status| status.entry_name == name) {
            return Ok(status.id);
        }
        for listed in fingerprints.iter().filter(|item| item.fingerprint.recover_id(&tip).is_some())
        {
            let Some(status) = statuses.iter().find(|item| item.id == listed.id) else { continue };
            let number = status.number;
            return match status.state {
                TipState::Failed(_) => continue,
                TipState::Saved => Err(InputError::SavedTip { number }.into()),
                TipState::Queued | TipState::Refused(_) | TipState::Pending
                    if listed.thread_id == thread_id =>
                {
                    Ok(status.id)
                }
                _ => Err(InputError::RepeatedTip { number }.into()),
            };
        }
        let (outbox, copy) = (self.outbox.clone(), tip.clone());
        let attempt_check = run_blocking(move || check_no_attempt(&outbox, &copy)).await;
        let (stored_entries, _) = self.outbox.read_entries(view.directory.network)?;
        self.check_not_stored(&tip, &stored_entries).and(attempt_check)?;
        // Without its text, another process's entry has no fingerprint.
        let entry = OutboxEntry::acquire(&self.outbox, name, view.directory.network, true)?;
        let entry = entry.filter(|entry| !entry.path.exists()).ok_or(InputError::ForeignTip)?;
        let number = self.find_next_number(&stored_entries);
        let (id, fingerprint) = (tip.id, Fingerprint::new(&tip));
        fingerprints.push(ListedTip { id, fingerprint: fingerprint.clone(), thread_id });
        let fingerprint = self.outbox.keeps_text().then_some(fingerprint);
        let mut submission = Submission { number, fingerprint, ..Submission::from_tip(tip) };
        if let Err(error) = self.source.store_submission(&mut submission, &entry).await {
            entry.remove().await?;
            return Err(error);
        }
        self.add_job(Job::new(ClaimedEntry { entry, submission }));
        Ok(id)
    }

    /// Fails if an earlier run or another process has stored `tip`, or had when this one last saw it.
    fn check_not_stored(
        &self,
        tip: &Tip,
        stored_entries: &[(EntryName, Submission)],
    ) -> Result<(), SendError> {
        let statuses = self.get_status().tips;
        let has_failed = |name| {
            (statuses.iter()).any(|status| {
                status.id == TipId(name) && matches!(status.state, TipState::Failed(_))
            })
        };
        let equal_entry = stored_entries.iter().find(|(name, stored)| {
            stored.fingerprint.as_ref().is_some_and(|item| item.recover_id(tip).is_some())
                && !has_failed(*name)
        });
        let foreign_tips = &mut self.lock_state().foreign_tips;
        if let Some((name, stored)) = equal_entry {
            foreign_tips.retain(|(known_name, _)| known_name != name);
            foreign_tips.extend(stored.fingerprint.clone().map(|fingerprint| (*name, fingerprint)));
            if stored.requires_proxy && self.source.proxy.is_none() && stored.get_saved().is_none()
            {
                return Err(SendError::ProxyRequired);
            }
        }
        let is_foreign = foreign_tips.iter().any(|(_, item)| item.recover_id(tip).is_some());
        if is_foreign { Err(InputError::ForeignTip.into()) } else { Ok(()) }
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
        let view = self.source.network.get_view();
        let limit = self.get_text_limit(view.find_mailbox(&mailbox)?, thread.is_some())?;
        if !(1..=limit).contains(&text.len()) {
            return Err(InputError::TextLength { length: text.len(), limit }.into());
        }
        let mut tip = Tip::new_unchecked(mailbox, text.into()).with_id(tip_id);
        tip.check_no_passphrase()?;
        tip.thread = thread;
        self.enqueue_entry(tip, entry_name).await
    }

    /// Parts need an outbox that stores them. With `has_thread`, it fails unless `mailbox` can reply.
    pub fn get_text_limit(&self, mailbox: &Mailbox, has_thread: bool) -> Result<usize, InputError> {
        if has_thread {
            check_replies(&self.source.get_directory(), mailbox)?;
        }
        Ok(match (self.outbox.keeps_text(), has_thread) {
            (true, _) => MAX_TEXT_BYTES,
            (false, true) => MAX_PART_BYTES,
            (false, false) => MAX_TIP_BYTES,
        })
    }

    /// Like [`Self::cancel_remaining_parts`], for a tip of which no part is saved.
    pub async fn cancel_tip(&self, id: TipId) -> Result<bool, FileError> {
        self.cancel_remaining_parts(id, 0).await
    }

    /// Discards a tip that has no unsettled packet, or waits for the user. Returns `false` if `id`
    /// is no such tip, or if it has more saved parts than the `saved_part_count` that the user has
    /// seen. After an error, the tip is in the state `Undeleted`.
    pub async fn cancel_remaining_parts(
        &self,
        id: TipId,
        saved_part_count: usize,
    ) -> Result<bool, FileError> {
        {
            let state = &mut *self.lock_state();
            let is_seen = (state.status.tips.iter())
                .any(|tip| tip.id == id && tip.progress.0 <= saved_part_count);
            if !is_seen || !state.discard_tip(id) {
                return Ok(false);
            }
        }
        self.remove_discarded_entries(|discarded_id| discarded_id == id).await.map(|()| true)
    }

    async fn remove_discarded_entries(
        &self,
        is_selected: impl Fn(TipId) -> bool,
    ) -> Result<(), FileError> {
        let (discarded, mut outcome) = (self.lock_state().discarded.clone(), Ok(()));
        for (id, entry) in discarded.into_iter().filter(|(id, _)| is_selected(*id)) {
            let result = entry.remove().await;
            self.lock_state().finish_discard(id, result.as_ref().err().map(ToString::to_string));
            outcome = outcome.and(result);
        }
        outcome
    }

    /// Queues a tip in the state `Expired` or `UnknownRoute`, or records that one in the state
    /// `UncertainRecipient` is for none of `excluded_names`. Returns `false` if `id` does not wait.
    pub fn confirm_tip(&self, id: TipId, excluded_names: &[String]) -> bool {
        let Some(mut job) = take_job(&mut self.lock_state().held, id) else { return false };
        // A confirmation answers only the question that the tip's state has asked.
        if self.source.proxy.is_some()
            || !std::mem::take(&mut job.claim.submission.is_route_unknown)
        {
            job.claim.exclude_recipients(&self.source.get_directory(), excluded_names);
            job.claim.submission.abandon_expired_packet();
        }
        self.add_job(job);
        true
    }

    /// Lets the remaining packets of a tip in the state `Traceable` leave in this run. Returns `false`
    /// if `id` is not queued.
    pub fn accept_tracing_risk(&self, id: TipId) -> bool {
        let state = &mut *self.lock_state();
        let job = state.queued.iter_mut().find(|job| job.id == id);
        job.map(|job| job.accepts_tracing_risk = true).is_some()
    }

    pub fn get_status(&self) -> SchedulerStatus {
        self.lock_state().build_status()
    }

    /// Runs until `stop` completes.
    pub async fn run(&self, stop: impl Future<Output = ()>) {
        let stop = pin!(stop);
        let stop = stop.shared();
        let mut jobs = FuturesUnordered::new();
        let mut slot_time = self.schedule_first_slot();
        let mut watch_outbox = Box::pin(self.watch_outbox());
        loop {
            tokio::select! {
                () = stop.clone() => break,
                Some(()) = jobs.next() => continue,
                () = &mut watch_outbox => continue,
                () = sleep_until(slot_time) => slot_time = self.schedule_slot(),
                () = self.tip_added.notified(), if self.cover_mode == CoverMode::Off => {}
            }
            jobs.extend(self.fill_slot().into_iter().map(|job| self.run_job(job, stop.clone())));
        }
        // The future may hold the lock of `fingerprints`.
        drop(watch_outbox);
        jobs.count().await;
    }

    fn add_job(&self, job: Job) {
        let (submission, view) = (&job.claim.submission, self.source.network.get_view());
        // Only the slot's epoch shows whether sources still use a replaced key.
        let result = submission.check_sendable().and(submission.check_recipient(&view, 0));
        let route_error =
            submission.check_direct_route().err().filter(|_| self.source.proxy.is_none());
        let error = route_error.or(result.err());
        self.lock_state().add_job(job, error);
        self.tip_added.notify_one();
    }

    fn schedule_first_slot(&self) -> Instant {
        let (state, now) = (&mut *self.lock_state(), Instant::now());
        self.update_tracing_risk(state, false);
        if state.queued.iter().any(|job| job.mailbox.is_none()) {
            state.next_tip_time = state.pacing.map(|pacing| now + pacing.get_resume_delay());
        }
        let interval = state.pacing.map_or(RETRY_INTERVAL, |pacing| pacing.get_slot_interval());
        *state.next_slot_time.insert(now + interval.mul_f64(rand::random()))
    }

    fn schedule_slot(&self) -> Instant {
        let (directory, has_proxy) = (self.source.get_directory(), self.source.proxy.is_some());
        if self.cover_mode != CoverMode::Off {
            let source = self.source.clone();
            tokio::spawn(async move { source.verify_overload_claim().await });
        }
        let was_overloaded = self.source.network.take_overload();
        let state = &mut *self.lock_state();
        state.pacing = (Pacing::select(self.cover_mode, &directory, has_proxy).zip(state.pacing))
            .map(|(pacing, previous)| pacing.adjust_for_overload(&previous, was_overloaded));
        self.update_tracing_risk(state, was_overloaded);
        let delay = match state.pacing {
            Some(pacing) => pacing.draw_slot_delay(&mut rand::rng()),
            None => RETRY_INTERVAL.mul_f64(rand::random_range(0.0..2.0)),
        };
        *state.next_slot_time.insert(Instant::now() + delay)
    }

    /// With another `cover_mode` than `Directory`, the user has chosen the interval.
    fn update_tracing_risk(&self, state: &mut JobQueues, was_overloaded: bool) {
        let (Some(pacing), now) = (state.pacing, Instant::now()) else { return };
        if was_overloaded {
            let end_time = now + pacing.get_slot_interval() * OVERLOAD_INTERVAL_COUNT;
            state.overload_end_time = state.overload_end_time.max(Some(end_time));
        }
        state.status.tracing_risk = if pacing.is_slowed() || state.overload_end_time > Some(now) {
            Some(TracingRisk::Overload)
        } else if self.cover_mode == CoverMode::Directory {
            TracingRisk::find_in_directory(
                &self.source.get_directory(),
                self.source.proxy.is_some(),
            )
        } else {
            None
        };
        if state.congestion_end_time > Some(now) {
            state.status.tracing_risk.get_or_insert(TracingRisk::SlowLink);
        }
    }

    fn is_link_congested(&self) -> bool {
        let Source { network, proxy, timing, .. } = &self.source;
        let covered_ids = match self.cover_mode {
            CoverMode::Directory => {
                list_covered_cascades(&self.source.get_directory(), proxy.is_some())
            }
            _ => Vec::new(),
        };
        network.congestion.is_congested(timing.health_hedge_delay)
            || network.congestion.is_check_limit_reached(&covered_ids)
    }

    fn fill_slot(&self) -> Vec<Job> {
        let state = &mut *self.lock_state();
        // Each further packet would delay the earlier ones, until all of them time out.
        if let Some(pacing) = state.pacing
            && self.is_link_congested()
        {
            let duration = pacing.get_slot_interval() * OVERLOAD_INTERVAL_COUNT;
            state.congestion_end_time = Some(Instant::now() + duration);
            self.update_tracing_risk(state, false);
            return Vec::new();
        }
        let mut jobs: Vec<_> = match self.cover_mode {
            CoverMode::Off => {
                let retry_count = state.unsettled.len().min(MAX_CLAIMED_UNSETTLED_COUNT);
                let retries = state.unsettled.drain(..retry_count);
                retries
                    .filter_map(|packet| self.claim_packet(packet))
                    .chain(state.queued.drain(..))
                    .collect()
            }
            CoverMode::Fixed(_) => self.take_next_job(state).into_iter().collect(),
            CoverMode::Directory => self.take_job_for_each_cascade(state),
        };
        jobs.iter_mut().for_each(|job| state.start_job(job));
        jobs
    }

    /// Returns the next job, and cover for the other covered cascades. A new packet of that job goes to
    /// a random one, since a newsroom would notice a thread that leaves a fixed one. Each cascade gets
    /// one packet in any case, in a random order.
    fn take_job_for_each_cascade(&self, state: &mut JobQueues) -> Vec<Job> {
        let mut ids =
            list_covered_cascades(&self.source.get_directory(), self.source.proxy.is_some());
        ids.shuffle(&mut rand::rng());
        let Some(job) = self.take_next_job(state) else { return Vec::new() };
        let posted_id = job.claim.submission.packet.as_ref().map(|packet| packet.cascade);
        let mut jobs = vec![job];
        jobs.extend((1..ids.len()).filter_map(|_| self.create_cover_job(state)));
        ids.sort_by_key(|&id| Some(id) != posted_id);
        for (index, job) in jobs.iter_mut().enumerate() {
            job.claim.submission.preferred_cascade = ids.get(index).copied();
        }
        jobs.shuffle(&mut rand::rng());
        jobs
    }

    fn take_next_job(&self, state: &mut JobQueues) -> Option<Job> {
        if !std::mem::take(&mut state.was_last_slot_retry)
            && let Some(job) = state.unsettled.pop_front().and_then(|item| self.claim_packet(item))
        {
            state.was_last_slot_retry = true;
            return Some(job);
        }
        if let Some(job) = state.take_due_tip() {
            return Some(job);
        }
        self.create_cover_job(state)
    }

    fn create_cover_job(&self, state: &mut JobQueues) -> Option<Job> {
        let entry = self.outbox.create_entry(self.source.get_directory().network, true);
        let entry = entry
            .map_err(|error| state.status.refusal = Some(SendError::from(error).to_plain_text()));
        Some(Job::new(ClaimedEntry { entry: entry.ok()?, submission: Submission::new_cover() }))
    }

    /// Returns `None` if a released entry cannot be claimed. A later scan finds it again.
    fn claim_packet(&self, packet: UnsettledPacket) -> Option<Job> {
        match packet {
            UnsettledPacket::Claimed(job) => Some(*job),
            UnsettledPacket::Released(name) => {
                let network = self.source.get_directory().network;
                self.outbox.claim_entry(name, network).ok()?.map(Job::new)
            }
        }
    }

    /// Makes a tip wait for its newsroom's next key, which may be published after the closure.
    fn convert_closed_key_error(&self, error: SendError) -> SendError {
        if let SendError::Input(InputError::RetiredMailbox { name }) = &error
            && let directory = self.source.get_directory()
            && let Some(mailbox) = directory.mailboxes.iter().rfind(|item| item.name == *name)
            && mailbox.state != MailboxState::Retired
        {
            return RefusalError::MailboxClosed { name: name.clone() }.into();
        }
        error
    }

    async fn run_job(&self, mut job: Job, stop: impl Future<Output = ()> + Unpin) {
        let is_holdable = job.claim.kind() == ContentKind::Tip && job.is_held_by_risk();
        let ClaimedEntry { entry, submission } = &mut job.claim;
        submission.hold_mode = is_holdable.then_some(self.cover_mode);
        let attempt_timeout = pin!(sleep(2 * self.source.timing.request_timeout));
        let stop = select(stop, attempt_timeout).map(drop);
        let get_stored_key = |submission: &Submission| {
            submission.sealed.as_ref().and_then(SealedTip::get_stored_key)
        };
        let stored_key = get_stored_key(submission);
        let error = self.source.submit(submission, Some(entry), stop).await.err();
        let error = error.map(|error| self.convert_closed_key_error(error));
        let has_failed = matches!(
            error,
            Some(SendError::Input(_) | SendError::Excluded | SendError::ClosedRecipient)
        );
        // The tip waits for a new key, and its file still has the entries for the closed one.
        let is_resealed = matches!(error, Some(SendError::Refused(_)))
            && submission.kind == ContentKind::Tip
            && get_stored_key(submission) != stored_key;
        if (has_failed || is_resealed) && submission.post_gate.try_post() {
            // The entry stays without its tip, so that the failure is reported after a restart too.
            if has_failed {
                submission.erase_tip();
            }
            if let Err(error) = entry.store(submission).await {
                tracing::warn!("outbox: {error}");
            }
        }
        let mut state = self.lock_state();
        state.running.retain(|tip| tip.id != job.id);
        // The user may have discarded the tip in a slot that built no packet.
        if !submission.post_gate.try_post() {
            submission.replace_with_cover();
        }
        match &error {
            None => {
                if submission.kind == ContentKind::Cover {
                    state.status.saved_cover_count += 1;
                } else {
                    state.delay_next_tip(|pacing| pacing.draw_tip_gap(&mut rand::rng()));
                }
                state.status.refusal = None;
                // The packet of any earlier part has been removed.
                if job.claim.submission.packet.is_some() {
                    return state.set_tip_state(&job, TipState::Saved);
                }
                self.tip_added.notify_one();
            }
            Some(SendError::Refused(error)) if !error.depends_on_recipient() => {
                state.status.refusal = Some(error.to_plain_text());
            }
            Some(error @ SendError::Outbox(_)) => {
                state.status.refusal = Some(error.to_plain_text())
            }
            Some(_) => {}
        }
        if !job.claim.submission.is_finished_cover() {
            state.add_job(job, error);
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, JobQueues> {
        self.state.lock().expect("no code panics under the lock")
    }
}
