//! The tips and packets that wait in a scheduler, and their states.

use std::collections::VecDeque;
use std::time::Duration;

use qmix_crypto::TipId;
use serde::Serialize;
use tokio::time::Instant;

use super::submission::PostGate;
use super::{ClaimedEntry, ContentKind, OutboxEntry, Pacing, SendError};

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "state", content = "reason", rename_all = "snake_case")]
pub enum TipState {
    /// Nothing is posted. The tip waits for a slot, or for the health check in its slot.
    Queued,
    /// Like `Queued`, after the network refused the tip's last slot.
    Refused(String),
    /// A packet of the tip may have been posted, and has no receipt yet.
    Pending,
    Saved,
    /// The tip will not be delivered.
    Failed(String),
    /// The tip waits for [`super::Scheduler::confirm_tip`], because it may be for one of these mailboxes,
    /// which have closed or replaced their keys.
    UncertainRecipient(Vec<String>),
    /// The tip waits for [`super::Scheduler::confirm_tip`], because it may have been delivered.
    Expired,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct TipStatus {
    /// The tip's identifier, or the name of an earlier run's outbox entry.
    pub id: TipId,
    /// Increases with each tip, and stays the same in later runs.
    pub number: u32,
    /// `None` for a tip of an earlier run.
    pub mailbox: Option<String>,
    pub kind: ContentKind,
    /// The index of the part that is being sent, and the number of parts.
    pub progress: (usize, usize),
    #[serde(flatten)]
    pub state: TipState,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct SchedulerStatus {
    /// Oldest first.
    pub tips: Vec<TipStatus>,
    /// `None` without cover.
    pub next_slot_seconds: Option<f64>,
    pub slot_interval_seconds: Option<f64>,
    /// The estimated times until the next packet of a tip, and between two such packets.
    pub next_tip_seconds: Option<f64>,
    pub tip_interval_seconds: Option<f64>,
    /// The interval is longer than configured, because of an overload.
    pub is_slowed: bool,
    /// The number of stored tips that this scheduler does not send, because they require a proxy.
    pub proxy_tip_count: usize,
    pub saved_cover_count: u64,
    /// The reason for which the latest slot was refused, if it was.
    pub refusal: Option<String>,
}

pub(super) struct Job {
    pub id: TipId,
    pub mailbox: Option<String>,
    pub claim: ClaimedEntry,
}

impl Job {
    pub fn new(claim: ClaimedEntry) -> Self {
        let mailbox = claim.submission.tip.as_ref().map(|tip| tip.mailbox.clone());
        Self { id: claim.tip_id().unwrap_or(TipId(claim.entry.name)), mailbox, claim }
    }
}

pub(super) struct RunningTip {
    pub id: TipId,
    pub post_gate: PostGate,
    pub entry: OutboxEntry,
}

#[derive(Default)]
pub(super) struct JobQueues {
    /// Tips without a packet.
    pub queued: VecDeque<Job>,
    /// Tips and cover with a packet.
    pub unsettled: VecDeque<Job>,
    /// Tips that wait for the user.
    pub held: VecDeque<Job>,
    /// Tips that are in a slot.
    pub running: Vec<RunningTip>,
    pub was_last_slot_retry: bool,
    /// `None` without cover.
    pub pacing: Option<Pacing>,
    pub next_slot_time: Option<Instant>,
    /// Earlier slots take no tip from `queued`.
    pub next_tip_time: Option<Instant>,
    pub status: SchedulerStatus,
}

impl JobQueues {
    /// Does nothing for cover, which is not listed.
    pub fn set_tip_state(&mut self, job: &Job, state: TipState) {
        let (kind, progress) = (job.claim.kind(), job.claim.submission.count_parts());
        if let Some(status) = self.status.tips.iter_mut().find(|status| status.id == job.id) {
            (status.state, status.progress) = (state, progress);
        } else if kind != ContentKind::Cover {
            let (id, number, mailbox) = (job.id, job.claim.submission.number, job.mailbox.clone());
            self.status.tips.push(TipStatus { id, number, mailbox, kind, progress, state });
        }
    }

    pub fn build_status(&self) -> SchedulerStatus {
        let mut status = self.status.clone();
        for tip in &mut status.tips {
            if self.running.iter().any(|item| item.id == tip.id && item.post_gate.is_posted()) {
                tip.state = TipState::Pending;
            }
        }
        if let Some(pacing) = &self.pacing {
            let count_seconds_until = |time: Instant| (time - Instant::now()).as_secs_f64();
            status.next_slot_seconds = self.next_slot_time.map(count_seconds_until);
            status.next_tip_seconds =
                self.next_slot_time.max(self.next_tip_time).map(count_seconds_until);
            status.slot_interval_seconds = Some(pacing.get_slot_interval().as_secs_f64());
            status.tip_interval_seconds = Some(pacing.estimate_tip_interval().as_secs_f64());
            status.is_slowed = pacing.is_slowed();
        }
        status
    }

    /// Records that `job` has a slot. A tip without a packet can be discarded until it is posted.
    pub fn start_job(&mut self, job: &mut Job) {
        let ClaimedEntry { entry, submission } = &mut job.claim;
        if submission.kind != ContentKind::Cover && submission.packet.is_none() {
            submission.post_gate = PostGate::default();
            let post_gate = submission.post_gate.clone();
            self.running.push(RunningTip { id: job.id, post_gate, entry: entry.clone() });
            self.delay_next_tip(Pacing::get_min_tip_gap);
        }
    }

    /// Returns the entry of tip `id` if it is in a slot and will now never be posted.
    pub fn discard_running_tip(&mut self, id: TipId) -> Option<OutboxEntry> {
        let index =
            self.running.iter().position(|tip| tip.id == id && tip.post_gate.try_discard())?;
        self.status.tips.retain(|tip| tip.id != id);
        Some(self.running.remove(index).entry)
    }

    pub fn delay_next_tip(&mut self, get_gap: impl FnOnce(&Pacing) -> Duration) {
        let gap = self.pacing.as_ref().map(get_gap);
        self.next_tip_time = self.next_tip_time.max(gap.map(|gap| Instant::now() + gap));
    }

    /// Adds `job` to the list in which it waits after `error`.
    pub fn add_job(&mut self, job: Job, error: Option<SendError>) {
        let has_packet = job.claim.submission.packet.is_some();
        let state = match &error {
            Some(SendError::Expired) => TipState::Expired,
            _ if has_packet => TipState::Pending,
            None => TipState::Queued,
            Some(error @ (SendError::Refused(_) | SendError::Outbox(_))) => {
                TipState::Refused(error.to_plain_text())
            }
            Some(SendError::UncertainRecipient { names }) => {
                TipState::UncertainRecipient(names.clone())
            }
            Some(error) => TipState::Failed(error.to_plain_text()),
        };
        self.set_tip_state(&job, state.clone());
        match (state, error) {
            (TipState::Pending, _) => self.unsettled.push_back(job),
            (_, Some(SendError::Refused(error))) if !error.depends_on_recipient() => {
                self.queued.push_front(job)
            }
            (TipState::Queued | TipState::Refused(_), _) => self.queued.push_back(job),
            _ => self.held.push_back(job),
        }
    }
}

pub(super) fn take_job(jobs: &mut VecDeque<Job>, id: TipId) -> Option<Job> {
    jobs.remove(jobs.iter().position(|job| job.id == id)?)
}
