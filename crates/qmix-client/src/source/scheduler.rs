//! Continuous operation: one packet per slot of a Poisson process, whether or not a tip is waiting.
//!
//! A slot carries the oldest queued tip, or else cover. Both take the same path through the health
//! check, the outbox, the retries and the replacement of an excluded packet. A tip that is refused
//! waits for the next slot, as the next cover packet would. Packets that have no receipt at the end
//! of their attempt share every second slot, so they neither add traffic nor block new tips.

use std::pin::pin;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use futures_util::future::{join_all, select};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use qmix_crypto::{MAX_PART_BYTES, MAX_TIP_BYTES, TipId};
use qmix_protocol::directory::{Mailbox, MailboxState};
use rand::Rng;
use rand::seq::IteratorRandom;
use tokio::sync::{Notify, OnceCell};
use tokio::time::{Instant, sleep, sleep_until};

use super::jobs::{Job, JobQueues, SchedulerStatus, TipState, take_job};
use super::sealed::{Fingerprint, MAX_V1_CASCADE_COUNT, needs_v1_seal};
use super::submission::Submission;
use super::thread::check_replies;
use super::{
    ClaimedEntry, ContentKind, InputError, MAX_TEXT_BYTES, Outbox, SendError, Source, Thread, Tip,
};
use crate::files::FileError;

/// The default mean time between two slots, and so the mean time for which a tip waits.
pub const DEFAULT_SLOT_INTERVAL: Duration = Duration::from_secs(120);
/// Without cover, the mean time after which refused and unsettled tips are tried again.
const RETRY_INTERVAL: Duration = Duration::from_secs(15);

/// Sends tips and cover for as long as [`Scheduler::run`] runs.
pub struct Scheduler {
    source: Source,
    outbox: Outbox,
    slot_interval: Option<Duration>,
    state: Mutex<JobQueues>,
    /// One for each tip of this run, with the identifier of its thread. Locked while a tip is added.
    fingerprints: tokio::sync::Mutex<Vec<(Fingerprint, Option<[u8; 32]>)>>,
    epoch_probe: OnceCell<()>,
    tip_added: Notify,
}

impl Scheduler {
    /// Takes over the entries of `outbox`, and seals those that hold a text. `slot_interval` is the
    /// mean time between slots; with `None` there is no cover, and tips are sent at once.
    pub async fn open(
        source: Source,
        outbox: Outbox,
        slot_interval: Option<Duration>,
    ) -> Result<Self, FileError> {
        let claims = outbox.claim_entries(source.get_directory().network)?;
        let (state, fingerprints, epoch_probe, tip_added) = Default::default();
        let scheduler =
            Self { source, outbox, slot_interval, state, fingerprints, epoch_probe, tip_added };
        for mut claim in claims {
            if claim.submission.tip.is_some()
                && let Err(error) = scheduler.store_tip(&mut claim).await
            {
                tracing::warn!("{} is not sealed yet: {error}", claim.path().display());
            }
            scheduler.add_job(Job::new(claim));
        }
        Ok(scheduler)
    }

    /// Seals `tip`, stores it durably and queues it. With cover, this causes no network traffic.
    /// Returns its identifier, or that of an equal tip of this run that still waits for its receipt.
    pub async fn enqueue_tip(&self, tip: Tip) -> Result<TipId, SendError> {
        let view = self.source.network.get_view();
        view.find_mailbox(&tip.mailbox)?;
        let mut fingerprints = self.fingerprints.lock().await;
        let is_active = |id: &TipId| {
            self.lock_state().status.tips.iter().any(|status| {
                status.id == *id
                    && matches!(
                        status.state,
                        TipState::Queued | TipState::Refused(_) | TipState::Pending
                    )
            })
        };
        let thread_id = tip.thread.as_ref().map(|thread| thread.id);
        for (fingerprint, earlier_thread_id) in fingerprints.iter() {
            if let Some(id) = fingerprint.recover_id(&tip).filter(is_active) {
                let is_same_thread = *earlier_thread_id == thread_id;
                return is_same_thread.then_some(id).ok_or(InputError::RepeatedTip.into());
            }
        }
        fingerprints.push((Fingerprint::new(&tip), thread_id));
        let (id, entry) = (tip.id, self.outbox.create_entry(view.directory.network)?);
        let mut claim = ClaimedEntry { entry, submission: Submission::from_tip(tip) };
        if let Err(error) = self.store_tip(&mut claim).await {
            claim.entry.remove().await?;
            return Err(error);
        }
        let mut job = Job::new(claim);
        if job.claim.submission.count_parts().1 > 1 {
            // The parts leave in their stored form.
            job.claim.submission.tip = None;
        }
        self.add_job(job);
        Ok(id)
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

    /// Parts need the version 2 seal, and an outbox that stores them. With `has_thread`, it fails
    /// unless `mailbox` can reply.
    pub fn get_text_limit(&self, mailbox: &Mailbox, has_thread: bool) -> Result<usize, InputError> {
        if has_thread {
            check_replies(&self.source.get_directory(), mailbox)?;
        }
        Ok(match (!needs_v1_seal(mailbox) && self.outbox.keeps_text(), has_thread) {
            (true, _) => MAX_TEXT_BYTES,
            (false, true) => MAX_PART_BYTES,
            (false, false) => MAX_TIP_BYTES,
        })
    }

    /// Discards a tip that is queued or waits for the user. Returns `false` if `id` is no such tip.
    pub async fn cancel_tip(&self, id: TipId) -> Result<bool, FileError> {
        let job = {
            let state = &mut *self.lock_state();
            take_job(&mut state.queued, id).or_else(|| take_job(&mut state.held, id))
        };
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
        let state = self.lock_state();
        let slot_time = state.next_slot_time.filter(|_| self.slot_interval.is_some());
        let next_slot_seconds = slot_time.map(|time| (time - Instant::now()).as_secs_f64());
        let slot_interval_seconds = self.slot_interval.as_ref().map(Duration::as_secs_f64);
        SchedulerStatus { next_slot_seconds, slot_interval_seconds, ..state.status.clone() }
    }

    /// Runs until `stop` completes.
    pub async fn run(&self, stop: impl Future<Output = ()>) {
        let stop = pin!(stop);
        let stop = stop.shared();
        let mut epoch_probe = pin!(self.probe_epochs().fuse());
        let mut jobs = FuturesUnordered::new();
        let mut slot_time = self.schedule_slot();
        loop {
            tokio::select! {
                () = stop.clone() => break,
                () = &mut epoch_probe => continue,
                Some(()) = jobs.next() => continue,
                () = sleep_until(slot_time) => slot_time = self.schedule_slot(),
                () = self.tip_added.notified(), if self.slot_interval.is_none() => {}
            }
            jobs.extend(self.fill_slot().into_iter().map(|job| self.run_job(job, stop.clone())));
        }
        jobs.count().await;
    }

    /// Learns the epochs for which version 1 entries are sealed. With cover this happens once, at the
    /// start, so that a new tip causes no traffic.
    async fn probe_epochs(&self) {
        let probe = async || {
            let view = self.source.network.get_view();
            let mut mailboxes = view.directory.mailboxes.iter();
            if mailboxes
                .any(|mailbox| mailbox.state == MailboxState::Open && needs_v1_seal(mailbox))
            {
                let active_ids = view.partition_cascades().0.into_iter();
                let ids = active_ids.choose_multiple(&mut rand::rng(), MAX_V1_CASCADE_COUNT);
                join_all(ids.into_iter().map(|id| self.source.check_cascade(id))).await;
            }
        };
        self.epoch_probe.get_or_init(probe).await;
        if self.slot_interval.is_none() && self.source.network.list_known_epochs().is_empty() {
            probe().await;
        }
    }

    async fn store_tip(&self, claim: &mut ClaimedEntry) -> Result<(), SendError> {
        self.probe_epochs().await;
        self.source.store_submission(&mut claim.submission, &claim.entry).await
    }

    fn add_job(&self, job: Job) {
        let error = job.claim.submission.check_sendable(&self.source.network.get_view()).err();
        self.lock_state().add_job(job, error);
        self.tip_added.notify_one();
    }

    fn schedule_slot(&self) -> Instant {
        let delay = match self.slot_interval {
            Some(mean) => mean.mul_f64(rand::rng().sample(rand_distr::Exp1)),
            None => RETRY_INTERVAL.mul_f64(rand::random_range(0.0..2.0)),
        };
        *self.lock_state().next_slot_time.insert(Instant::now() + delay)
    }

    fn fill_slot(&self) -> Vec<Job> {
        let state = &mut *self.lock_state();
        if self.slot_interval.is_none() {
            return state.unsettled.drain(..).chain(state.queued.drain(..)).collect();
        }
        state.was_last_slot_retry = !state.was_last_slot_retry && !state.unsettled.is_empty();
        let jobs = if state.was_last_slot_retry { &mut state.unsettled } else { &mut state.queued };
        let create_cover = || {
            let entry = self.outbox.create_entry(self.source.get_directory().network);
            let entry = entry.inspect_err(|error| tracing::warn!("outbox: {error}")).ok()?;
            Some(Job::new(ClaimedEntry { entry, submission: Submission::new_cover() }))
        };
        jobs.pop_front().or_else(create_cover).into_iter().collect()
    }

    async fn run_job(&self, mut job: Job, stop: impl Future<Output = ()> + Unpin) {
        self.lock_state().set_tip_state(&job, TipState::Pending);
        let ClaimedEntry { entry, submission } = &mut job.claim;
        let is_cover = submission.kind == ContentKind::Cover;
        let attempt_timeout = pin!(sleep(2 * self.source.timing.request_timeout));
        let stop = select(stop, attempt_timeout).map(drop);
        let error = self.source.submit(submission, Some(entry), stop).await.err();
        // The entry stays without its tip, so that the failure is reported after a restart too.
        if let Some(SendError::Input(_) | SendError::Excluded) = error {
            (submission.tip, submission.sealed, submission.fingerprint) = (None, None, None);
            if let Err(error) = entry.store(submission).await {
                tracing::warn!("outbox: {error}");
            }
        }
        let mut state = self.lock_state();
        match &error {
            None => {
                state.status.saved_cover_count += u64::from(is_cover);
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
