//! Continuous operation: one packet per slot of a Poisson process, whether or not a tip is waiting.
//!
//! A slot carries the oldest queued tip, or else cover. Both take the same path through the health
//! check, the outbox, the retries and the replacement of an excluded packet. A tip that is refused
//! waits for the next slot, as the next cover packet would.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use qmix_crypto::TipId;
use rand::Rng;
use serde::Serialize;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

use super::submission::Submission;
use super::tip::Content;
use super::{Outbox, OutboxEntry, RefusalError, SendError, Source, Tip};
use crate::files::FileError;

/// The default mean time between two slots, and so the mean time for which a tip waits.
pub const DEFAULT_SLOT_INTERVAL: Duration = Duration::from_secs(120);
/// Without cover, the time after which a refused tip is tried again.
const REFUSAL_RETRY_INTERVAL: Duration = Duration::from_secs(15);

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "state", content = "reason", rename_all = "lowercase")]
pub enum TipState {
    /// Nothing is posted, and the tip waits for a slot.
    Queued,
    /// Like `Queued`, after the network refused the tip's last slot.
    Refused(String),
    /// The tip has its slot and no receipt yet.
    Pending,
    Saved,
    /// The tip will not be delivered.
    Failed(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct TipStatus {
    pub id: TipId,
    /// `None` for an earlier run's packet whose content was not stored. It may be cover.
    pub mailbox: Option<String>,
    #[serde(flatten)]
    pub state: TipState,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct SchedulerStatus {
    /// Oldest first.
    pub tips: Vec<TipStatus>,
    /// `None` without cover.
    pub next_slot_seconds: Option<f64>,
    pub saved_cover_count: u64,
    /// The reason for which the latest slot was refused, if it was.
    pub refusal: Option<String>,
}

struct Job {
    /// The tip's identifier, or a random one if `entry` has none.
    id: TipId,
    submission: Submission,
    entry: OutboxEntry,
}

impl Job {
    fn new(submission: Submission, entry: OutboxEntry) -> Self {
        Self { id: entry.tip_id().unwrap_or_else(|| TipId(rand::random())), submission, entry }
    }
}

#[derive(Default)]
struct State {
    /// Tips without a packet.
    queue: VecDeque<Job>,
    /// Packets of earlier runs. They need no slot.
    resumed: Vec<Job>,
    next_slot_time: Option<Instant>,
    status: SchedulerStatus,
}

impl State {
    /// Does nothing for cover, which is not listed.
    fn set_tip_state(&mut self, id: TipId, state: TipState) {
        if let Some(tip) = self.status.tips.iter_mut().find(|tip| tip.id == id) {
            tip.state = state;
        }
    }

    fn add_job(&mut self, job: Job) {
        let has_packet = job.submission.packet.is_some();
        let (id, state) = (job.id, if has_packet { TipState::Pending } else { TipState::Queued });
        match &job.submission.content {
            Some(Content::Cover) => {}
            Some(Content::Tip(tip)) => {
                self.status.tips.push(TipStatus { id, mailbox: Some(tip.mailbox.clone()), state });
            }
            None => self.status.tips.push(TipStatus { id, mailbox: None, state }),
        }
        if has_packet { self.resumed.push(job) } else { self.queue.push_back(job) }
    }
}

/// Sends tips and cover for as long as [`Scheduler::run`] runs.
pub struct Scheduler {
    source: Source,
    outbox: Outbox,
    slot_interval: Option<Duration>,
    state: Mutex<State>,
    tip_added: Notify,
}

impl Scheduler {
    /// Takes over the entries of `outbox`. `slot_interval` is the mean time between slots; with
    /// `None` there is no cover, and tips are sent at once.
    pub fn new(
        source: Source,
        outbox: Outbox,
        slot_interval: Option<Duration>,
    ) -> Result<Self, FileError> {
        let mut state = State::default();
        for entry in outbox.claim_entries(source.get_directory().network)? {
            state.add_job(Job::new(entry.read_submission()?, entry));
        }
        Ok(Self { source, outbox, slot_interval, state: state.into(), tip_added: Notify::new() })
    }

    /// Queues `tip` in memory. With cover, this causes no network traffic.
    pub fn enqueue_tip(&self, tip: Tip) -> Result<(), SendError> {
        let view = self.source.network.get_view();
        view.find_mailbox(&tip.mailbox)?;
        let entry = self.outbox.create_entry(Some(tip.id), view.directory.network)?;
        self.lock_state().add_job(Job::new(Submission::from_tip(tip), entry));
        self.tip_added.notify_one();
        Ok(())
    }

    /// Discards a tip that has not been posted. Returns `false` if `id` is not in the queue.
    pub async fn cancel_tip(&self, id: TipId) -> Result<bool, FileError> {
        let job = {
            let mut state = self.lock_state();
            let index = state.queue.iter().position(|job| job.id == id);
            let Some(job) = index.and_then(|index| state.queue.remove(index)) else {
                return Ok(false);
            };
            state.status.tips.retain(|tip| tip.id != id);
            job
        };
        job.entry.remove().await.map(|()| true)
    }

    pub fn get_status(&self) -> SchedulerStatus {
        let state = self.lock_state();
        let slot_time = state.next_slot_time.filter(|_| self.slot_interval.is_some());
        let next_slot_seconds = slot_time.map(|time| (time - Instant::now()).as_secs_f64());
        SchedulerStatus { next_slot_seconds, ..state.status.clone() }
    }

    /// Runs until `stop` completes, then stores the pending and queued tips in the outbox.
    pub async fn run(&self, stop: impl Future<Output = ()>) -> Result<(), FileError> {
        let stop = pin!(stop);
        let stop = stop.shared();
        let resumed = std::mem::take(&mut self.lock_state().resumed);
        let mut jobs: FuturesUnordered<_> =
            resumed.into_iter().map(|job| self.run_job(job, stop.clone())).collect();
        let mut slot_time = self.schedule_slot();
        // Without cover, the queued tips of an earlier run leave at once.
        self.tip_added.notify_one();
        loop {
            tokio::select! {
                () = stop.clone() => break,
                Some(()) = jobs.next() => continue,
                () = sleep_until(slot_time) => slot_time = self.schedule_slot(),
                () = self.tip_added.notified(), if self.slot_interval.is_none() => {}
            }
            jobs.extend(self.fill_slot().into_iter().map(|job| self.run_job(job, stop.clone())));
        }
        jobs.count().await;
        let queue = std::mem::take(&mut self.lock_state().queue);
        for job in queue {
            job.entry.suspend(job.submission).await?;
        }
        Ok(())
    }

    fn schedule_slot(&self) -> Instant {
        let delay = self.slot_interval.map_or(REFUSAL_RETRY_INTERVAL, |mean| {
            mean.mul_f64(rand::rng().sample(rand_distr::Exp1))
        });
        *self.lock_state().next_slot_time.insert(Instant::now() + delay)
    }

    fn fill_slot(&self) -> Vec<Job> {
        let mut state = self.lock_state();
        if self.slot_interval.is_none() {
            return state.queue.drain(..).collect();
        }
        let create_cover = || {
            let network = self.source.get_directory().network;
            let entry = self.outbox.create_entry(None, network);
            let entry = entry.inspect_err(|error| tracing::warn!("outbox: {error}")).ok()?;
            Some(Job::new(Submission { packet: None, content: Some(Content::Cover) }, entry))
        };
        state.queue.pop_front().or_else(create_cover).into_iter().collect()
    }

    async fn run_job(&self, job: Job, stop: impl Future<Output = ()>) {
        let (id, is_cover) = (job.id, job.submission.content == Some(Content::Cover));
        self.lock_state().set_tip_state(id, TipState::Pending);
        let result = self.source.submit(job.submission.clone(), Some(&job.entry), stop).await;
        let mut state = self.lock_state();
        let tip_state = match result {
            Ok(_) => {
                state.status.saved_cover_count += u64::from(is_cover);
                state.status.refusal = None;
                TipState::Saved
            }
            Err(SendError::Refused(error)) => {
                if !is_cover {
                    state.queue.push_front(job);
                }
                if !matches!(error, RefusalError::MailboxNotOpen { .. }) {
                    state.status.refusal = Some(error.to_string());
                }
                TipState::Refused(error.to_string())
            }
            Err(SendError::Pending { .. }) => TipState::Pending,
            Err(error) => TipState::Failed(error.to_string()),
        };
        state.set_tip_state(id, tip_state);
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no code panics under the lock")
    }
}
