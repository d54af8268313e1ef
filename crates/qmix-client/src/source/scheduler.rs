//! Continuous operation: one packet per slot, whether or not a tip is waiting.
//!
//! A slot carries the oldest queued tip, or else cover. Both take the same path through the health
//! check, the outbox, the retries and the replacement of an excluded packet. A tip that is refused
//! waits for a later slot, as the next cover packet would. Packets that have no receipt at the end
//! of their attempt share every second slot, so they neither add traffic nor block new tips.

use std::path::PathBuf;
use std::pin::pin;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use futures_util::future::select;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use qmix_crypto::{MAX_PART_BYTES, MAX_TIP_BYTES, TipId};
use qmix_protocol::directory::Mailbox;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};

use super::jobs::{Job, JobQueues, SchedulerStatus, TipState, take_job};
use super::outbox::{EntryName, find_max_number};
use super::sealed::{Fingerprint, SealedTip};
use super::submission::Submission;
use super::thread::check_replies;
use super::{
    ClaimedEntry, ContentKind, CoverMode, InputError, MAX_TEXT_BYTES, Outbox, Pacing, SendError,
    Source, Thread, Tip,
};
use crate::files::FileError;

/// Without cover, the mean time after which refused and unsettled tips are tried again.
const RETRY_INTERVAL: Duration = Duration::from_secs(15);
/// Each unsettled packet holds an open file. With this many, every slot retries one. Dropping cover
/// instead would show gateways which packets are tips.
const MAX_UNSETTLED_COUNT: usize = 64;

/// Sends tips and cover for as long as [`Scheduler::run`] runs.
pub struct Scheduler {
    source: Source,
    outbox: Outbox,
    cover_mode: CoverMode,
    state: Mutex<JobQueues>,
    /// The stored tips that require a proxy, if `source` has none.
    proxy_tip_paths: Vec<PathBuf>,
    /// One for each tip of this run, with the identifier of its thread. Locked while a tip is added.
    fingerprints: tokio::sync::Mutex<Vec<(Fingerprint, Option<[u8; 32]>)>>,
    tip_added: Notify,
}

impl Scheduler {
    /// Takes over the entries of `outbox` that `source` may send, and seals those that hold a text.
    pub async fn open(
        source: Source,
        outbox: Outbox,
        cover_mode: CoverMode,
    ) -> Result<Self, FileError> {
        let (directory, has_proxy) = (source.get_directory(), source.proxy.is_some());
        let mut max_number = find_max_number(&outbox.read_entries(directory.network)?);
        let (mut claims, proxy_claims): (Vec<_>, Vec<_>) = (outbox
            .claim_entries(directory.network)?)
        .into_iter()
        .partition(|claim| has_proxy || !claim.submission.requires_proxy);
        let proxy_tips =
            proxy_claims.into_iter().filter(|claim| claim.kind() != ContentKind::Cover);
        let proxy_tip_paths = proxy_tips.map(|claim| claim.path().into()).collect();
        // Older formats have no number, and a real modification time.
        claims.sort_by_cached_key(|claim| {
            let (number, metadata) = (claim.submission.number, claim.path().metadata());
            (number == 0, number, metadata.and_then(|metadata| metadata.modified()).ok())
        });
        let pacing = Pacing::select(cover_mode, &directory, has_proxy);
        let state = Mutex::new(JobQueues { pacing, ..JobQueues::default() });
        let (fingerprints, tip_added) = Default::default();
        let scheduler =
            Self { source, outbox, cover_mode, state, proxy_tip_paths, fingerprints, tip_added };
        for mut claim in claims {
            let ClaimedEntry { entry, submission } = &mut claim;
            let lacks_number = submission.number == 0 && submission.kind != ContentKind::Cover;
            if lacks_number {
                max_number = max_number.saturating_add(1);
                submission.number = max_number;
            }
            if (lacks_number || submission.requires_proxy != has_proxy)
                && let Err(error) = scheduler.source.store_submission(submission, entry).await
            {
                tracing::warn!("{} was not updated: {error}", claim.path().display());
            }
            scheduler.add_job(Job::new(claim));
        }
        Ok(scheduler)
    }

    /// Seals `tip`, stores it durably and queues it. With cover, this causes no network traffic.
    /// Returns its identifier, or that of an equal tip of this run that still waits for its receipt.
    /// Any other equal tip in the outbox is an error.
    pub async fn enqueue_tip(&self, tip: Tip) -> Result<TipId, SendError> {
        let view = self.source.network.get_view();
        view.find_mailbox(&tip.mailbox)?;
        let mut fingerprints = self.fingerprints.lock().await;
        let (statuses, thread_id) =
            (self.get_status().tips, tip.thread.as_ref().map(|item| item.id));
        let find_unfinished_tip = |id| {
            let status = statuses.iter().find(|status| status.id == id)?;
            (!matches!(status.state, TipState::Saved | TipState::Failed(_))).then_some(status)
        };
        for (fingerprint, earlier_thread_id) in fingerprints.iter() {
            if let Some(status) = fingerprint.recover_id(&tip).and_then(find_unfinished_tip) {
                if *earlier_thread_id == thread_id && status.state != TipState::Expired {
                    return Ok(status.id);
                }
                return Err(InputError::RepeatedTip { number: status.number }.into());
            }
        }
        let stored_entries = self.outbox.read_entries(view.directory.network)?;
        self.check_not_stored(&tip, &stored_entries)?;
        let numbers = statuses.iter().map(|status| status.number);
        let number = numbers.fold(find_max_number(&stored_entries), u32::max).saturating_add(1);
        let (id, fingerprint) = (tip.id, Fingerprint::new(&tip));
        fingerprints.push((fingerprint.clone(), thread_id));
        let fingerprint = self.outbox.keeps_text().then_some(fingerprint);
        let mut submission = Submission { number, fingerprint, ..Submission::from_tip(tip) };
        let entry = self.outbox.create_entry(view.directory.network, true)?;
        if let Err(error) = self.source.store_submission(&mut submission, &entry).await {
            entry.remove().await?;
            return Err(error);
        }
        self.add_job(Job::new(ClaimedEntry { entry, submission }));
        Ok(id)
    }

    /// Fails if an earlier run or another process has stored `tip`, and may still deliver it.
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
        match equal_entry {
            None => Ok(()),
            Some((_, stored)) if stored.requires_proxy && self.source.proxy.is_none() => {
                Err(SendError::ProxyRequired)
            }
            Some((_, stored)) => Err(InputError::RepeatedTip { number: stored.number }.into()),
        }
    }

    /// Like [`Self::enqueue_tip`], for up to [`Self::get_text_limit`] bytes. Each part takes one slot.
    pub async fn enqueue_text(
        &self,
        mailbox: String,
        text: String,
        thread: Option<Thread>,
    ) -> Result<TipId, SendError> {
        let view = self.source.network.get_view();
        let limit = self.get_text_limit(view.find_mailbox(&mailbox)?, thread.is_some())?;
        if !(1..=limit).contains(&text.len()) {
            return Err(InputError::TextLength { length: text.len(), limit }.into());
        }
        let mut tip = Tip::new_unchecked(mailbox, text.into());
        tip.check_no_passphrase()?;
        tip.thread = thread;
        self.enqueue_tip(tip).await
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

    /// Discards a tip that has no unsettled packet, or waits for the user. Returns `false` if `id`
    /// is no such tip.
    pub async fn cancel_tip(&self, id: TipId) -> Result<bool, FileError> {
        let (running_entry, job) = {
            let state = &mut *self.lock_state();
            let job = take_job(&mut state.queued, id).or_else(|| take_job(&mut state.held, id));
            (state.discard_running_tip(id), job)
        };
        if let Some(entry) = running_entry {
            return entry.remove().await.map(|()| true);
        }
        let Some(job) = job else { return Ok(false) };
        if let Err(error) = job.claim.entry.remove().await {
            self.add_job(job);
            return Err(error);
        }
        self.lock_state().status.tips.retain(|tip| tip.id != id);
        Ok(true)
    }

    /// Queues a tip in the state `Expired` again, or records that one in the state
    /// `UncertainRecipient` is for none of `excluded_names`. Returns `false` if `id` does not wait.
    pub fn confirm_tip(&self, id: TipId, excluded_names: &[String]) -> bool {
        let Some(mut job) = take_job(&mut self.lock_state().held, id) else { return false };
        job.claim.exclude_recipients(&self.source.get_directory(), excluded_names);
        job.claim.submission.abandon_expired_packet();
        self.add_job(job);
        true
    }

    pub fn get_status(&self) -> SchedulerStatus {
        let proxy_tip_count = self.proxy_tip_paths.iter().filter(|path| path.exists()).count();
        SchedulerStatus { proxy_tip_count, ..self.lock_state().build_status() }
    }

    /// Runs until `stop` completes.
    pub async fn run(&self, stop: impl Future<Output = ()>) {
        let stop = pin!(stop);
        let stop = stop.shared();
        let mut jobs = FuturesUnordered::new();
        let mut slot_time = self.schedule_first_slot();
        loop {
            tokio::select! {
                () = stop.clone() => break,
                Some(()) = jobs.next() => continue,
                () = sleep_until(slot_time) => slot_time = self.schedule_slot(),
                () = self.tip_added.notified(), if self.cover_mode == CoverMode::Off => {}
            }
            jobs.extend(self.fill_slot().into_iter().map(|job| self.run_job(job, stop.clone())));
        }
        jobs.count().await;
    }

    fn add_job(&self, job: Job) {
        let (submission, view) = (&job.claim.submission, self.source.network.get_view());
        // Only the slot's epoch shows whether sources still use a replaced key.
        let error = submission.check_sendable().and(submission.check_recipient(&view, 0)).err();
        self.lock_state().add_job(job, error);
        self.tip_added.notify_one();
    }

    fn schedule_first_slot(&self) -> Instant {
        let (state, now) = (&mut *self.lock_state(), Instant::now());
        if state.queued.iter().any(|job| job.mailbox.is_none()) {
            state.next_tip_time = state.pacing.map(|pacing| now + pacing.get_resume_delay());
        }
        let interval = state.pacing.map_or(RETRY_INTERVAL, |pacing| pacing.get_slot_interval());
        *state.next_slot_time.insert(now + interval.mul_f64(rand::random()))
    }

    fn schedule_slot(&self) -> Instant {
        let (directory, has_proxy) = (self.source.get_directory(), self.source.proxy.is_some());
        let was_overloaded = self.source.network.take_overload();
        let state = &mut *self.lock_state();
        state.pacing = (Pacing::select(self.cover_mode, &directory, has_proxy).zip(state.pacing))
            .map(|(pacing, previous)| pacing.adjust_for_overload(&previous, was_overloaded));
        let delay = match state.pacing {
            Some(pacing) => pacing.draw_slot_delay(&mut rand::rng()),
            None => RETRY_INTERVAL.mul_f64(rand::random_range(0.0..2.0)),
        };
        *state.next_slot_time.insert(Instant::now() + delay)
    }

    fn fill_slot(&self) -> Vec<Job> {
        let state = &mut *self.lock_state();
        let mut jobs: Vec<_> = match self.cover_mode {
            CoverMode::Off => state.unsettled.drain(..).chain(state.queued.drain(..)).collect(),
            _ => self.take_next_job(state).into_iter().collect(),
        };
        jobs.iter_mut().for_each(|job| state.start_job(job));
        jobs
    }

    fn take_next_job(&self, state: &mut JobQueues) -> Option<Job> {
        state.was_last_slot_retry = state.unsettled.len() >= MAX_UNSETTLED_COUNT
            || (!state.was_last_slot_retry && !state.unsettled.is_empty());
        if state.was_last_slot_retry {
            return state.unsettled.pop_front();
        }
        if !state.queued.is_empty() && state.next_tip_time <= Some(Instant::now()) {
            return state.queued.pop_front();
        }
        let entry = self.outbox.create_entry(self.source.get_directory().network, true);
        let entry = entry.inspect_err(|error| tracing::warn!("outbox: {error}")).ok()?;
        Some(Job::new(ClaimedEntry { entry, submission: Submission::new_cover() }))
    }

    async fn run_job(&self, mut job: Job, stop: impl Future<Output = ()> + Unpin) {
        let ClaimedEntry { entry, submission } = &mut job.claim;
        let attempt_timeout = pin!(sleep(2 * self.source.timing.request_timeout));
        let stop = select(stop, attempt_timeout).map(drop);
        let get_stored_key = |submission: &Submission| {
            submission.sealed.as_ref().and_then(SealedTip::get_stored_key)
        };
        let stored_key = get_stored_key(submission);
        let error = self.source.submit(submission, Some(entry), stop).await.err();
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
                (submission.tip, submission.sealed, submission.fingerprint) = (None, None, None);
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
