//! The tips and packets that wait in a scheduler.

use std::collections::{HashSet, VecDeque};
use std::time::Duration;

use qmix_crypto::TipId;
use qmix_protocol::{CascadeId, Time};

use crate::submission::PostGate;
use crate::{
    ContentKind, EntryName, Job, Pacing, Packet, ProxyRequirement, SchedulerStatus, SendError,
    SlotContent, Submission, TipState, TipStatus,
};

/// Each claim holds an open file, so further cover waits without one. Dropping it instead would show
/// gateways which packets are tips.
pub(super) const MAX_CLAIMED_UNSETTLED_COUNT: usize = 64;

/// A packet that waits for a retry.
pub(super) struct UnsettledPacket<E> {
    pub cascade: CascadeId,
    pub content: SlotContent<E>,
}

pub(super) struct RunningTip<E> {
    pub id: TipId,
    post_gate: PostGate,
    entry: E,
}

pub(super) struct JobQueues<E> {
    /// Tips without a packet.
    pub queued: VecDeque<Job<E>>,
    /// Tips and cover with a packet.
    pub unsettled: VecDeque<UnsettledPacket<E>>,
    /// Tips that wait for the user.
    pub held: VecDeque<Job<E>>,
    /// Tips that are in a slot.
    pub running: Vec<RunningTip<E>>,
    /// The entries of discarded tips, until they are removed.
    pub discarded: Vec<(TipId, E)>,
    /// The entries whose proxy marker the driver has yet to remove.
    pub unmarked_entries: Vec<E>,
    /// The highest number that a tip has had in this run.
    pub max_number: u32,
    /// `None` without cover.
    pub pacing: Option<Pacing>,
    pub next_slot_time: Option<Time>,
    /// Earlier slots take no tip from `queued`.
    pub next_tip_time: Option<Time>,
    /// `None` without large cover.
    pub next_large_slot_time: Option<Time>,
    pub takes_large_packets: bool,
    pub status: SchedulerStatus,
}

impl<E: Clone> JobQueues<E> {
    pub fn new(pacing: Option<Pacing>) -> Self {
        Self {
            queued: VecDeque::new(),
            unsettled: VecDeque::new(),
            held: VecDeque::new(),
            running: Vec::new(),
            discarded: Vec::new(),
            unmarked_entries: Vec::new(),
            max_number: 0,
            pacing,
            next_slot_time: None,
            next_tip_time: None,
            next_large_slot_time: None,
            takes_large_packets: false,
            status: SchedulerStatus::default(),
        }
    }

    /// Does nothing for cover, which is not listed.
    pub fn set_tip_state(&mut self, job: &Job<E>, state: TipState) {
        let (kind, progress) = (job.submission.kind, job.submission.count_parts());
        if kind == ContentKind::Cover {
            return;
        }
        let has_packet =
            job.submission.get_packet().is_some() || job.submission.has_abandoned_packet;
        let is_large = self.uses_large_packet(job);
        if let Some(status) = self.status.tips.iter_mut().find(|status| status.id == job.id) {
            status.is_large = is_large;
            (status.state, status.progress, status.has_packet) = (state, progress, has_packet);
        } else {
            let (id, mailbox) = (job.id, job.mailbox.clone());
            let Submission { number, is_unreported, .. } = job.submission;
            self.max_number = self.max_number.max(number);
            self.status.tips.push(TipStatus {
                id,
                entry_name: job.entry_name,
                queue_index: None,
                number,
                mailbox,
                kind,
                progress,
                is_large,
                has_packet,
                is_unreported,
                state,
            });
        }
    }

    pub fn list_released_names(&self) -> HashSet<EntryName> {
        let get_name = |packet: &UnsettledPacket<E>| match packet.content {
            SlotContent::ReleasedCover(name) => Some(name),
            _ => None,
        };
        self.unsettled.iter().filter_map(get_name).collect()
    }

    /// Unlocks the waiting entries that another process has bound to its proxy.
    pub fn release_proxy_jobs(&mut self, has_proxy_marker: impl Fn(&E) -> bool) {
        let has_marker = |job: &Job<E>| has_proxy_marker(&job.entry);
        let mut jobs = Vec::new();
        for queue in [&mut self.queued, &mut self.held] {
            while let Some(index) = queue.iter().position(has_marker) {
                jobs.extend(queue.remove(index));
            }
        }
        for packet in std::mem::take(&mut self.unsettled) {
            match packet.content {
                SlotContent::Job(job) if has_marker(&job) => jobs.push(*job),
                _ => self.unsettled.push_back(packet),
            }
        }
        jobs.into_iter().for_each(|job| self.add_job(job, Some(SendError::ProxyRequired)));
    }

    pub fn build_status(&self, now: Time) -> SchedulerStatus {
        let mut status = self.status.clone();
        status.takes_large_packets = self.takes_large_packets;
        for tip in &mut status.tips {
            let queued_job = self.queued.iter().find(|job| job.id == tip.id);
            tip.is_large = queued_job.map_or(tip.is_large, |job| self.uses_large_packet(job));
            let mut due_jobs = self.queued.iter().filter(|job| self.needs_standard_slot(job));
            tip.queue_index = due_jobs.position(|job| job.id == tip.id);
            if self.running.iter().any(|item| item.id == tip.id && item.post_gate.is_posted()) {
                tip.state = TipState::Pending;
            } else if let Some(risk) = self.status.tracing_risk
                && queued_job.is_some_and(|job| self.is_held(job))
            {
                tip.state = TipState::Traceable(risk);
            }
        }
        if let Some(pacing) = &self.pacing {
            let count_seconds_until = |time: Time| time.since(now).as_secs_f64();
            status.next_slot_seconds = self.next_slot_time.map(count_seconds_until);
            status.next_tip_seconds =
                self.next_slot_time.max(self.next_tip_time).map(count_seconds_until);
            status.slot_interval_seconds = Some(pacing.get_slot_interval().as_secs_f64());
            status.tip_interval_seconds = Some(pacing.estimate_tip_interval().as_secs_f64());
            status.is_slowed = pacing.is_slowed();
        }
        status
    }

    pub fn is_held(&self, job: &Job<E>) -> bool {
        self.status.tracing_risk.is_some() && job.is_held_by_risk() && !self.uses_large_packet(job)
    }

    /// Returns whether the packet of the tip `job` is large, or its next one will be.
    pub fn uses_large_packet(&self, job: &Job<E>) -> bool {
        let is_due =
            self.takes_large_packets && job.may_use_large_packet() && !job.has_large_attempt;
        job.submission.get_packet().map_or(is_due, Packet::is_large)
    }

    fn needs_standard_slot(&self, job: &Job<E>) -> bool {
        !self.is_held(job) && !self.uses_large_packet(job)
    }

    /// Removes the first queued tip that may take a slot now.
    pub fn take_due_tip(&mut self, now: Time) -> Option<Job<E>> {
        let index = self.queued.iter().position(|job| self.needs_standard_slot(job))?;
        (self.next_tip_time <= Some(now)).then(|| self.queued.remove(index))?
    }

    /// Records that `job` has a slot. A tip without a packet can be discarded until it is posted.
    pub fn start_job(&mut self, now: Time, job: &mut Job<E>) {
        job.submission.is_large = self.uses_large_packet(job);
        job.has_large_attempt |= job.submission.is_large;
        if let Some(status) = self.status.tips.iter_mut().find(|status| status.id == job.id) {
            status.is_large = job.submission.is_large;
        }
        let Job { id, entry, submission, .. } = job;
        if submission.kind != ContentKind::Cover && submission.get_packet().is_none() {
            submission.post_gate = PostGate::default();
            let post_gate = submission.post_gate.clone();
            self.running.push(RunningTip { id: *id, post_gate, entry: entry.clone() });
            self.delay_next_tip(now, Pacing::get_min_tip_gap);
        }
    }

    /// Moves the entry of tip `id` to `discarded` if it is waiting, or is in a slot and will now
    /// never be posted. Returns whether it is there.
    pub fn discard_tip(&mut self, id: TipId) -> bool {
        let job = take_job(&mut self.queued, id).or_else(|| take_job(&mut self.held, id));
        let index = self.running.iter().position(|tip| tip.id == id && tip.post_gate.try_discard());
        let running_entry = index.map(|index| self.running.remove(index).entry);
        let entry = job.map(|job| job.entry).or(running_entry);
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

    pub fn delay_next_tip(&mut self, now: Time, get_gap: impl FnOnce(&Pacing) -> Duration) {
        let gap = self.pacing.as_ref().map(get_gap);
        self.next_tip_time = self.next_tip_time.max(gap.map(|gap| now + gap));
    }

    /// Adds `job` to the list in which it waits after `error`.
    pub fn add_job(&mut self, mut job: Job<E>, error: Option<SendError>) {
        let posted_id = job.submission.get_packet().map(|packet| packet.cascade);
        let has_packet = posted_id.is_some();
        let state = match &error {
            // No other process could send a tip whose only copy is in this one's memory.
            Some(SendError::ProxyRequired)
                if !has_packet
                    && job.submission.sealed.is_none()
                    && job.submission.tip.is_some() =>
            {
                self.unmarked_entries.push(job.entry.clone());
                if !job.submission.requires_proxy() {
                    job.submission.proxy_requirement = ProxyRequirement::Unknown;
                }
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
            (TipState::Pending, _) if let Some(cascade) = posted_id => {
                let is_released = job.submission.kind == ContentKind::Cover
                    && self.unsettled.len() >= MAX_CLAIMED_UNSETTLED_COUNT;
                let content = match is_released {
                    true => SlotContent::ReleasedCover(job.entry_name),
                    false => SlotContent::Job(job.into()),
                };
                self.unsettled.push_back(UnsettledPacket { cascade, content });
            }
            (_, Some(SendError::Refused(error))) if !error.depends_on_recipient() => {
                self.queued.push_front(job)
            }
            (TipState::Queued | TipState::Refused(_), _) => self.queued.push_back(job),
            _ => self.held.push_back(job),
        }
    }
}

pub(super) fn take_job<E>(jobs: &mut VecDeque<Job<E>>, id: TipId) -> Option<Job<E>> {
    jobs.remove(jobs.iter().position(|job| job.id == id)?)
}
