//! The tips and packets that wait in a scheduler, and their states.

use std::collections::VecDeque;

use qmix_crypto::TipId;
use serde::Serialize;
use tokio::time::Instant;

use super::{ClaimedEntry, ContentKind, SendError};

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "state", content = "reason", rename_all = "snake_case")]
pub enum TipState {
    /// Nothing is posted, and the tip waits for a slot.
    Queued,
    /// Like `Queued`, after the network refused the tip's last slot.
    Refused(String),
    /// The tip has had its slot and has no receipt yet.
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

#[derive(Default)]
pub(super) struct JobQueues {
    /// Tips without a packet.
    pub queued: VecDeque<Job>,
    /// Tips and cover with a packet.
    pub unsettled: VecDeque<Job>,
    /// Tips that wait for the user.
    pub held: VecDeque<Job>,
    pub was_last_slot_retry: bool,
    pub next_slot_time: Option<Instant>,
    pub status: SchedulerStatus,
}

impl JobQueues {
    /// Does nothing for cover, which is not listed.
    pub fn set_tip_state(&mut self, job: &Job, state: TipState) {
        let (kind, progress) = (job.claim.kind(), job.claim.submission.count_parts());
        if let Some(status) = self.status.tips.iter_mut().find(|status| status.id == job.id) {
            (status.state, status.progress) = (state, progress);
        } else if kind != ContentKind::Cover {
            let mailbox = job.mailbox.clone();
            self.status.tips.push(TipStatus { id: job.id, mailbox, kind, progress, state });
        }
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
