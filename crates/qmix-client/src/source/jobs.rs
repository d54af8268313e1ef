//! The tips and packets that wait in a scheduler, and their states.

use std::collections::{HashSet, VecDeque};
use std::time::Duration;

use qmix_crypto::TipId;
use serde::Serialize;
use tokio::time::Instant;

use super::outbox_entry::EntryName;
use super::sealed::Fingerprint;
use super::submission::{PostGate, Submission};
use super::{ClaimedEntry, ContentKind, OutboxEntry, Pacing, SendError, TracingRisk};

/// Each claim holds an open file, so further cover waits without one. Dropping it instead would show
/// gateways which packets are tips.
pub(super) const MAX_CLAIMED_UNSETTLED_COUNT: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "state", content = "reason", rename_all = "snake_case")]
pub enum TipState {
    /// Nothing is posted. The tip waits for a slot, or for the health check in its slot.
    Queued,
    /// Like `Queued`, after the network refused the tip's last slot.
    Refused(String),
    /// The tip's next packet can be linked to another one. It waits until the risk ends, or for
    /// [`super::Scheduler::accept_tracing_risk`].
    Traceable(TracingRisk),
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
    /// The tip waits for [`super::Scheduler::confirm_tip`], because it may have been written for a
    /// proxy, or a run with one has started while only this process had its text. See [`SendError::UnknownRoute`].
    UnknownRoute,
    /// The tip is discarded, but a later run would send it, because its entry cannot be removed yet.
    Undeleted(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct TipStatus {
    /// The tip's identifier, or the name of an earlier run's outbox entry.
    pub id: TipId,
    /// Stays the same in later runs, and differs for each tip.
    #[serde(with = "hex")]
    pub entry_name: EntryName,
    /// The number of queued tips that take a slot before this one. `None` unless it waits for a slot.
    pub queue_index: Option<usize>,
    /// Increases with each tip, and stays the same in later runs.
    pub number: u32,
    /// `None` for a tip of an earlier run.
    pub mailbox: Option<String>,
    pub kind: ContentKind,
    /// The index of the part that is being sent, and the number of parts.
    pub progress: (usize, usize),
    /// A packet of the current part may have been posted.
    pub has_packet: bool,
    /// The outbox keeps a record of the saved tip, for the command that stored it.
    pub is_unreported: bool,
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
    /// While there is one, long tips and follow-ups wait.
    pub tracing_risk: Option<TracingRisk>,
    /// The number of stored tips that this scheduler does not send, because they require a proxy.
    pub proxy_tip_count: usize,
    /// The number of stored tips that another process is sending.
    pub locked_tip_count: usize,
    /// The number of saved tips whose record waits for `qmix source resume`.
    pub unreported_tip_count: usize,
    /// One for each entry that cannot be read or locked.
    pub outbox_errors: Vec<String>,
    pub saved_cover_count: u64,
    /// The reason for which the latest slot was refused, if it was.
    pub refusal: Option<String>,
}

pub(super) struct Job {
    pub id: TipId,
    pub mailbox: Option<String>,
    pub claim: ClaimedEntry,
    /// The user has chosen to send the tip's remaining packets despite a [`TracingRisk`].
    pub accepts_tracing_risk: bool,
}

impl Job {
    pub fn new(claim: ClaimedEntry) -> Self {
        let mailbox = claim.submission.tip.as_ref().map(|tip| tip.mailbox.clone());
        Self {
            id: claim.tip_id().unwrap_or(TipId(claim.entry.name)),
            mailbox,
            claim,
            accepts_tracing_risk: false,
        }
    }

    /// Returns whether the next packet waits during a [`TracingRisk`]. The outbox does not record
    /// whether a tip is a follow-up, so each one of an earlier run may be. The first part of a long
    /// tip waits too, since it cannot be taken back if the user then declines to send the others.
    pub fn is_held_by_risk(&self) -> bool {
        let submission = &self.claim.submission;
        let may_be_follow_up = (submission.tip.as_ref())
            .is_none_or(|tip| tip.thread.as_ref().is_some_and(|thread| thread.is_follow_up));
        !self.accepts_tracing_risk && (may_be_follow_up || submission.count_parts().1 > 1)
    }
}

/// A packet that waits for a retry.
pub(super) enum UnsettledPacket {
    Claimed(Box<Job>),
    /// Cover whose entry is claimed again for the retry.
    Released(EntryName),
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
    pub unsettled: VecDeque<UnsettledPacket>,
    /// Tips that wait for the user.
    pub held: VecDeque<Job>,
    /// Tips that are in a slot.
    pub running: Vec<RunningTip>,
    /// The entries of discarded tips, until they are removed.
    pub discarded: Vec<(TipId, OutboxEntry)>,
    /// The tips of other processes of which this one has refused a copy. Once such an entry is
    /// gone, its tip is saved or discarded.
    pub foreign_tips: Vec<(EntryName, Fingerprint)>,
    /// The highest number that a tip has had in this run.
    pub max_number: u32,
    pub was_last_slot_retry: bool,
    /// `None` without cover.
    pub pacing: Option<Pacing>,
    pub next_slot_time: Option<Instant>,
    /// Earlier slots take no tip from `queued`.
    pub next_tip_time: Option<Instant>,
    /// Until then, other pages may be slowed by an overload.
    pub overload_end_time: Option<Instant>,
    /// The end of [`TracingRisk::SlowLink`].
    pub congestion_end_time: Option<Instant>,
    pub status: SchedulerStatus,
}

impl JobQueues {
    /// Does nothing for cover, which is not listed.
    pub fn set_tip_state(&mut self, job: &Job, state: TipState) {
        let (kind, progress) = (job.claim.kind(), job.claim.submission.count_parts());
        if kind == ContentKind::Cover {
            return;
        }
        let Submission { packet, has_abandoned_packet, .. } = &job.claim.submission;
        let has_packet = packet.is_some() || *has_abandoned_packet;
        if let Some(status) = self.status.tips.iter_mut().find(|status| status.id == job.id) {
            (status.state, status.progress, status.has_packet) = (state, progress, has_packet);
        } else {
            let (id, mailbox) = (job.id, job.mailbox.clone());
            let Submission { number, is_unreported, .. } = job.claim.submission;
            self.max_number = self.max_number.max(number);
            self.status.tips.push(TipStatus {
                id,
                entry_name: job.claim.entry.name,
                queue_index: None,
                number,
                mailbox,
                kind,
                progress,
                has_packet,
                is_unreported,
                state,
            });
        }
    }

    pub fn has_unknown_route_tip(&self) -> bool {
        self.held.iter().any(|job| job.claim.submission.is_route_unknown)
    }

    pub fn list_released_names(&self) -> HashSet<EntryName> {
        let get_name = |packet: &UnsettledPacket| match packet {
            UnsettledPacket::Claimed(_) => None,
            UnsettledPacket::Released(name) => Some(*name),
        };
        self.unsettled.iter().filter_map(get_name).collect()
    }

    /// Unlocks the waiting entries that another process has bound to its proxy.
    pub fn release_proxy_jobs(&mut self) {
        let has_marker = |job: &Job| job.claim.entry.has_proxy_marker();
        let mut jobs = Vec::new();
        for queue in [&mut self.queued, &mut self.held] {
            while let Some(index) = queue.iter().position(has_marker) {
                jobs.extend(queue.remove(index));
            }
        }
        for packet in std::mem::take(&mut self.unsettled) {
            match packet {
                UnsettledPacket::Claimed(job) if has_marker(&job) => jobs.push(*job),
                packet => self.unsettled.push_back(packet),
            }
        }
        jobs.into_iter().for_each(|job| self.add_job(job, Some(SendError::ProxyRequired)));
    }

    pub fn build_status(&self) -> SchedulerStatus {
        let mut status = self.status.clone();
        for tip in &mut status.tips {
            let mut due_jobs = self.queued.iter().filter(|job| !self.is_held(job));
            tip.queue_index = due_jobs.position(|job| job.id == tip.id);
            if self.running.iter().any(|item| item.id == tip.id && item.post_gate.is_posted()) {
                tip.state = TipState::Pending;
            } else if let Some(risk) = self.status.tracing_risk
                && self.queued.iter().any(|job| job.id == tip.id && job.is_held_by_risk())
            {
                tip.state = TipState::Traceable(risk);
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

    fn is_held(&self, job: &Job) -> bool {
        self.status.tracing_risk.is_some() && job.is_held_by_risk()
    }

    /// Removes the first queued tip that may take a slot now.
    pub fn take_due_tip(&mut self) -> Option<Job> {
        let index = self.queued.iter().position(|job| !self.is_held(job))?;
        (self.next_tip_time <= Some(Instant::now())).then(|| self.queued.remove(index))?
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

    /// Moves the entry of tip `id` to `discarded` if it is waiting, or is in a slot and will now
    /// never be posted. Returns whether it is there.
    pub fn discard_tip(&mut self, id: TipId) -> bool {
        let job = take_job(&mut self.queued, id).or_else(|| take_job(&mut self.held, id));
        let index = self.running.iter().position(|tip| tip.id == id && tip.post_gate.try_discard());
        let running_entry = index.map(|index| self.running.remove(index).entry);
        let entry = job.map(|job| job.claim.entry).or(running_entry);
        self.discarded.extend(entry.map(|entry| (id, entry)));
        self.discarded.iter().any(|(discarded_id, _)| *discarded_id == id)
    }

    /// Records the result of removing the entry of the discarded tip `id`.
    pub fn finish_discard(&mut self, id: TipId, error: Option<String>) {
        let Some(index) = self.discarded.iter().position(|item| item.0 == id) else { return };
        let Some(error) = error else {
            self.discarded.remove(index);
            return self.status.tips.retain(|tip| tip.id != id);
        };
        if let Some(tip) = self.status.tips.iter_mut().find(|tip| tip.id == id) {
            tip.state = TipState::Undeleted(error);
        }
    }

    pub fn delay_next_tip(&mut self, get_gap: impl FnOnce(&Pacing) -> Duration) {
        let gap = self.pacing.as_ref().map(get_gap);
        self.next_tip_time = self.next_tip_time.max(gap.map(|gap| Instant::now() + gap));
    }

    /// Adds `job` to the list in which it waits after `error`.
    pub fn add_job(&mut self, mut job: Job, error: Option<SendError>) {
        let has_packet = job.claim.submission.packet.is_some();
        let state = match &error {
            // No other process could send a tip whose only copy is in this one's memory.
            Some(SendError::ProxyRequired)
                if !has_packet
                    && job.claim.submission.sealed.is_none()
                    && job.claim.tip_id().is_some() =>
            {
                job.claim.entry.remove_proxy_marker();
                job.claim.submission.is_route_unknown = true;
                TipState::UnknownRoute
            }
            Some(SendError::ProxyRequired) => {
                return self.status.tips.retain(|tip| tip.id != job.id);
            }
            Some(SendError::UnknownRoute) => TipState::UnknownRoute,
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
            (TipState::Pending, _)
                if job.claim.kind() == ContentKind::Cover
                    && self.unsettled.len() >= MAX_CLAIMED_UNSETTLED_COUNT =>
            {
                self.unsettled.push_back(UnsettledPacket::Released(job.claim.entry.name))
            }
            (TipState::Pending, _) => {
                self.unsettled.push_back(UnsettledPacket::Claimed(job.into()))
            }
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
