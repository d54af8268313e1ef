//! Continuous operation: one packet per slot and covered cascade, whether or not a tip is waiting.
//!
//! A slot carries the oldest queued tip, or else cover. Both take the same path through the health
//! check, the outbox, the retries and the replacement of an excluded packet. A tip that is refused
//! waits for a later slot, as the next cover packet would. Packets that have no receipt at the end
//! of their attempt share every second slot, so they neither add traffic nor block new tips.

mod intake;
pub mod jobs;
mod large_packets;
pub mod pacing;
mod queues;
mod slots;
pub mod status;
pub mod tracing_risk;

use std::collections::{HashSet, VecDeque};

use qmix_crypto::TipId;
use qmix_protocol::{CascadeId, Time};

use crate::{
    BoxedRng, ContentKind, CoverMode, EntryName, Fingerprint, Job, JobOutcome, Pacing,
    ProxyRequirement, SchedulerStatus, SendError, SourceCore, TipState,
};
use intake::ListedTip;
use queues::{JobQueues, take_job};
use slots::FirstContact;

pub enum SchedulerEvent<E> {
    /// Slots begin. Tips can be added before.
    Start,
    /// The time of [`SchedulerCore::poll_timeout`] has come. An early one has no effect.
    Timeout,
    /// The result of [`SchedulerCore::create_submission`] is durable.
    TipStored(Job<E>),
    /// The driver has locked an entry of an earlier run or of another process.
    EntryAdopted(Job<E>),
    JobFinished(JobOutcome<E>),
    /// No entry could be created for [`SlotContent::NewCover`].
    CoverNotCreated(SendError),
    /// The entry of [`SlotContent::ReleasedCover`] could not be locked. A later scan finds it again.
    CoverNotClaimed {
        preferred_cascade: Option<CascadeId>,
    },
    /// The result of removing an entry of [`SchedulerCore::list_discarded_entries`].
    EntryRemoved {
        id: TipId,
        error: Option<String>,
    },
}

pub enum SchedulerAction<E> {
    /// The driver runs the task of [`SchedulerCore::start_job`], and reports its output. If it has no
    /// job for `content`, it reports `CoverNotCreated` or `CoverNotClaimed` instead.
    SendPacket { content: SlotContent<E>, preferred_cascade: Option<CascadeId> },
    /// The driver runs the task of [`SourceCore::start_overload_check`]. Anyone on the path can forge
    /// a refused handshake, so that task asks the members again on authenticated connections.
    VerifyOverload,
    /// The entry's tip stays with this process, although another has bound it to a proxy.
    RemoveProxyMarker(E),
}

pub enum SlotContent<E> {
    Job(Box<Job<E>>),
    /// The driver creates an entry, for [`crate::Submission::new_cover`].
    NewCover,
    /// The driver locks and reads this entry again.
    ReleasedCover(EntryName),
}

/// The state of an open page. `E` is the driver's handle of a locked outbox entry, which the
/// scheduler drops when it no longer needs the lock.
pub struct SchedulerCore<E> {
    source: SourceCore,
    cover_mode: CoverMode,
    rng: BoxedRng,
    queues: JobQueues<E>,
    actions: VecDeque<SchedulerAction<E>>,
    /// A tip was queued after the last slot.
    has_new_tip: bool,
    was_last_slot_retry: bool,
    first_contact: FirstContact,
    /// The [`SchedulerAction::SendPacket`] actions for which the driver has not reported a result.
    running_packet_count: usize,
    /// The next slot was scheduled without an open set. It stays empty if the set has a longer interval.
    was_interval_unknown: bool,
    /// Until then, other pages may be slowed by an overload.
    overload_end_time: Option<Time>,
    /// The end of [`crate::TracingRisk::SlowLink`].
    congestion_end_time: Option<Time>,
    /// Until then, other pages may not have learned that the network has shortened the interval.
    long_interval_end_time: Option<Time>,
    listed_tips: Vec<ListedTip>,
    /// The tips of other processes of which this one has refused a copy. Once such an entry is
    /// gone, its tip is saved or discarded.
    foreign_tips: Vec<(EntryName, Fingerprint)>,
}

impl<E: Clone> SchedulerCore<E> {
    pub fn new(rng: BoxedRng, source: SourceCore, cover_mode: CoverMode) -> Self {
        let tracks_congestion = cover_mode != CoverMode::Off;
        let source = SourceCore { tracks_congestion, ..source };
        let mut queues = JobQueues::new(Pacing::select(cover_mode, &source));
        queues.takes_large_packets = source.get_directory().takes_large_packets();
        Self {
            source,
            cover_mode,
            rng,
            queues,
            actions: VecDeque::new(),
            has_new_tip: false,
            was_last_slot_retry: false,
            first_contact: FirstContact::INITIAL,
            running_packet_count: 0,
            was_interval_unknown: false,
            overload_end_time: None,
            congestion_end_time: None,
            long_interval_end_time: None,
            listed_tips: Vec::new(),
            foreign_tips: Vec::new(),
        }
    }

    /// Call [`Self::poll_action`] until it returns `None`, and then [`Self::poll_timeout`], after each
    /// event and after each other method that takes `&mut self`.
    pub fn handle_event(&mut self, now: Time, event: SchedulerEvent<E>) {
        self.queues.takes_large_packets = self.source.get_directory().takes_large_packets();
        if let SchedulerEvent::JobFinished(_)
        | SchedulerEvent::CoverNotCreated(_)
        | SchedulerEvent::CoverNotClaimed { .. } = event
        {
            self.running_packet_count -= 1;
        }
        match event {
            SchedulerEvent::Start => self.schedule_first_slot(now),
            SchedulerEvent::Timeout => self.handle_timeout(now),
            SchedulerEvent::TipStored(job) => self.add_job(job),
            SchedulerEvent::EntryAdopted(job) => self.adopt_job(now, job),
            SchedulerEvent::JobFinished(outcome) => self.finish_job(now, outcome),
            SchedulerEvent::CoverNotCreated(error) => {
                self.queues.status.refusal = Some(error.to_plain_text());
            }
            SchedulerEvent::CoverNotClaimed { preferred_cascade } => {
                if self.cover_mode != CoverMode::Off {
                    self.send_packet(now, SlotContent::NewCover, preferred_cascade);
                }
            }
            SchedulerEvent::EntryRemoved { id, error } => self.queues.finish_discard(id, error),
        }
    }

    pub fn poll_action(&mut self) -> Option<SchedulerAction<E>> {
        let unmarked_entry = self.queues.unmarked_entries.pop();
        unmarked_entry.map(SchedulerAction::RemoveProxyMarker).or_else(|| self.actions.pop_front())
    }

    /// Returns the time at which the scheduler needs [`SchedulerEvent::Timeout`]. It may have passed.
    pub fn poll_timeout(&self) -> Option<Time> {
        let slot_time = self.queues.next_slot_time?;
        let time = if self.is_tip_due() { Time::default() } else { slot_time };
        Some(self.get_large_timeout().map_or(time, |large_time| large_time.min(time)))
    }

    pub fn get_status(&self, now: Time) -> SchedulerStatus {
        self.queues.build_status(now)
    }

    /// Discards a tip that has no unsettled packet, or waits for the user. Returns `false` if `id`
    /// is no such tip, or if it has more saved parts than the `saved_part_count` that the user has seen.
    pub fn discard_tip(&mut self, id: TipId, saved_part_count: usize) -> bool {
        let mut tips = self.queues.status.tips.iter();
        tips.any(|tip| tip.id == id && tip.progress.0 <= saved_part_count)
            && self.queues.discard_tip(id)
    }

    /// Returns the entries that the driver must remove, since a later run would send them.
    pub fn list_discarded_entries(&self) -> Vec<(TipId, E)> {
        self.queues.discarded.clone()
    }

    /// Queues a tip in the state `Expired` or `UnknownRoute`, or records that one in the state
    /// `UncertainRecipient` is for none of `excluded_names`. Returns `false` if `id` does not wait.
    pub fn confirm_tip(&mut self, id: TipId, excluded_names: &[String]) -> bool {
        let Some(mut job) = take_job(&mut self.queues.held, id) else { return false };
        // A confirmation answers only the question that the tip's state has asked.
        if !self.source.has_proxy && job.submission.is_route_unknown() {
            job.submission.proxy_requirement = ProxyRequirement::None;
        } else {
            job.submission.exclude_recipients(&self.source.get_directory(), excluded_names);
            job.submission.abandon_expired_packet();
        }
        self.add_job(job);
        true
    }

    /// Lets the remaining packets of a tip in the state `Traceable` leave in this run. Returns `false`
    /// if `id` is not queued.
    pub fn accept_tracing_risk(&mut self, id: TipId) -> bool {
        let job = self.queues.queued.iter_mut().find(|job| job.id == id);
        job.map(|job| job.accepts_tracing_risk = true).is_some()
    }

    /// Sends the queued tip `id` without a slot, which shows an observer that the packet is a tip. Returns
    /// `false` if `id` is not queued, or is in the state `Traceable`.
    pub fn send_tip_now(&mut self, now: Time, id: TipId) -> bool {
        let is_due = self.queues.queued.iter().any(|job| job.id == id && !self.queues.is_held(job));
        let job = is_due.then(|| take_job(&mut self.queues.queued, id)).flatten();
        job.map(|job| self.send_packet(now, SlotContent::Job(job.into()), None)).is_some()
    }

    /// Drops the waiting entries that another process has bound to its proxy.
    pub fn release_proxy_entries(&mut self, has_proxy_marker: impl Fn(&E) -> bool) {
        if !self.source.has_proxy {
            self.queues.release_proxy_jobs(has_proxy_marker);
        }
    }

    /// Returns the entries that wait for a retry without a lock, which a scan must not adopt.
    pub fn list_released_names(&self) -> HashSet<EntryName> {
        self.queues.list_released_names()
    }

    fn add_job(&mut self, job: Job<E>) {
        let (submission, view) = (&job.submission, self.source.network.get_view());
        // Only the slot's epoch shows whether sources still use a replaced key.
        let result = submission.check_sendable().and(submission.check_recipient(&view, 0));
        let route_error = submission.check_direct_route().err().filter(|_| !self.source.has_proxy);
        self.queues.add_job(job, route_error.or(result.err()));
        self.has_new_tip = true;
    }

    fn finish_job(&mut self, now: Time, JobOutcome { mut job, error }: JobOutcome<E>) {
        if !job.submission.is_large {
            self.first_contact.handle_result(now, error.is_some());
        }
        let queues = &mut self.queues;
        queues.running.retain(|tip| tip.id != job.id);
        // The user may have discarded the tip in a slot that built no packet.
        if !job.submission.post_gate.try_post() {
            job.submission.replace_with_cover();
        }
        match &error {
            None => {
                if job.submission.kind == ContentKind::Cover {
                    queues.status.saved_cover_count += 1;
                } else {
                    queues.delay_next_tip(now, |pacing| pacing.draw_tip_gap(&mut self.rng));
                }
                queues.status.refusal = None;
                // The packet of any earlier part has been removed.
                if job.submission.get_packet().is_some() {
                    return queues.set_tip_state(&job, TipState::Saved);
                }
                self.has_new_tip = true;
            }
            // Short tips can still leave.
            Some(SendError::Refused(_)) if job.submission.is_large => {}
            Some(SendError::Refused(error)) if !error.depends_on_recipient() => {
                queues.status.refusal = Some(error.to_plain_text());
            }
            Some(error @ SendError::Outbox(_)) => {
                queues.status.refusal = Some(error.to_plain_text())
            }
            Some(_) => {}
        }
        if !job.submission.is_finished_cover() {
            queues.add_job(job, error);
        }
    }
}
