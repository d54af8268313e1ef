//! The state machine that wraps a lab relay's member and records its causal [`Trace`].
//!
//! The product has no part in it. The wrapper sees every input and action, and wraps each job's
//! function. To learn when the driver releases a poll's messages, which may wait for the disk, it
//! appends a marker event to them.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, Once};
use std::thread::ThreadId;
use std::time::Duration;

use qmix_protocol::api::MemberStatus;
use qmix_protocol::driver::{BlobReader, Event, Job, StateMachine};
use qmix_protocol::{Action, BatchNumber, Input, Message, Peer, Time};
use rustix::time::{ClockId, clock_gettime};

use super::cause::{Cause, InputKind, RepeatCounter, select_cause};
use super::scheduling::{Probe, ThreadStatistics, Timestamp};
use super::topic::{Subject, Topic, TracedMessage};
use super::trace::{
    Breakdown, Category, MessageKey, Milestone, Origin, PeerSet, Reception, Step, Trace,
};
use crate::runner::clock::get_monotonic_seconds;

/// The `stage` of a marker event.
const MARKER_STAGE: &str = "trace marker";
/// An input can cause the actions of this many further polls, if the member asks for them at once.
const MAX_FOLLOWING_POLL_COUNT: u8 = 3;
/// Batches that are further from the latest decided one are a cheater's invention.
const MAX_BATCH_DISTANCE: u32 = 32;
/// A batch's first message often meets a full queue, so later ones must also measure the link.
const MIN_PROBE_INTERVAL_SECONDS: f64 = 0.15;
/// Further repetitions of a message are not recorded, since a flood consists of them.
const MAX_REPEAT_COUNT: u8 = 2;

/// A [`Step`] whose messages the driver has not released yet.
struct PendingStep {
    cause: Cause,
    sends: Vec<(MessageKey, PeerSet)>,
    milestones: Vec<(u32, Milestone)>,
}

#[derive(Default)]
struct SharedState {
    trace: Trace,
    finished_jobs: Vec<Cause>,
    /// By the identifier of their marker, with the member's thread.
    pending_steps: HashMap<u64, (ThreadId, Vec<PendingStep>)>,
    next_marker_id: u64,
}

/// Collects the trace of a relay with one member.
pub struct Tracer {
    probe: Probe,
    probe_start: Once,
    batch_stride: AtomicU32,
    state: Mutex<SharedState>,
}

impl Tracer {
    pub fn new() -> Arc<Self> {
        let tracer = Arc::new(Self {
            probe: Probe::default(),
            probe_start: Once::new(),
            batch_stride: AtomicU32::new(1),
            state: Mutex::default(),
        });
        tracer.take_trace();
        tracer
    }

    fn lock_state(&self) -> MutexGuard<'_, SharedState> {
        self.state.lock().expect("no code panics while holding the tracer's lock")
    }

    /// Records only the batches whose number is a multiple of `stride`.
    pub fn set_batch_stride(&self, stride: u32) {
        self.batch_stride.store(stride, Relaxed);
    }

    /// Returns what has been recorded since the previous call.
    pub fn take_trace(&self) -> Trace {
        let next = Trace { base_seconds: get_monotonic_seconds(), ..Trace::default() };
        std::mem::replace(&mut self.lock_state().trace, next)
    }

    /// Rayon's global pool must have been configured.
    pub fn wrap_member(self: &Arc<Self>, member: Box<dyn StateMachine>) -> Box<dyn StateMachine> {
        let tracer = self.clone();
        let run_probe = move || {
            tracer.probe.run_forever(|start_seconds, seconds| {
                let trace = &mut tracer.lock_state().trace;
                trace.stalls.push((trace.to_offset_ms(start_seconds), (seconds * 1e3) as u32));
            })
        };
        self.probe_start.call_once(|| drop(std::thread::spawn(run_probe)));
        Box::new(TracedMember::new(self.clone(), member))
    }

    /// Returns whether `event` is a marker, and completes the steps that waited for it.
    pub fn handle_marker(&self, event: &Event) -> bool {
        let Event::StageFinished { batch: BatchNumber(id), stage, .. } = event else {
            return false;
        };
        if stage != MARKER_STAGE {
            return false;
        }
        let (now, mut state) = (self.probe.get_timestamp(), self.lock_state());
        let Some((member_thread, steps)) = state.pending_steps.remove(id) else { return true };
        // The member's thread releases the messages itself if no write is pending.
        let is_member_thread = member_thread == std::thread::current().id();
        let category = if is_member_thread { Category::Computing } else { Category::Disk };
        for PendingStep { mut cause, sends, milestones } in steps {
            cause.advance_to(now, category, 0.0);
            let durations_ms = cause.breakdown.0.map(|seconds| (seconds * 1e3).round() as u32);
            let end_ms = state.trace.to_offset_ms(now.seconds);
            let step = Step { origin: cause.origin, durations_ms, end_ms, sends, milestones };
            state.trace.steps.push(step);
        }
        true
    }

    fn build_marker(&self, steps: Vec<PendingStep>) -> Action {
        let mut state = self.lock_state();
        let id = state.next_marker_id;
        state.next_marker_id += 1;
        state.pending_steps.insert(id, (std::thread::current().id(), steps));
        let (batch, stage) = (BatchNumber(id), MARKER_STAGE.into());
        Action::Emit(Event::StageFinished { batch, stage, duration: Duration::ZERO })
    }

    /// Only a job's output shows what it was about, so it takes along all `causes` of its poll.
    fn wrap_job(self: &Arc<Self>, job: Job, causes: Arc<[Cause]>, poll_end: Timestamp) -> Job {
        let (tracer, function) = (self.clone(), job.function);
        let function = Box::new(move |reader: &dyn BlobReader| {
            let start = tracer.probe.get_timestamp();
            let ((output, mut continuation), wait_fraction) =
                tracer.probe.measure_core_wait(|| function(reader));
            if let Some(subject) = Subject::from_job(&output) {
                let end = tracer.probe.get_timestamp();
                let mut cause = select_cause(&causes, subject)
                    .map_or(Cause::new(subject, Origin::Unknown, poll_end), |index| causes[index]);
                cause.advance_to(start, Category::CoreWait, 0.0);
                let core_wait = wait_fraction * (end.seconds - start.seconds);
                cause.advance_to(end, Category::Computing, core_wait);
                let cause = cause.continue_as(subject);
                tracer.lock_state().finished_jobs.push(cause);
                continuation = continuation.map(|job| tracer.wrap_job(job, [cause].into(), end));
            }
            (output, continuation)
        });
        Job { function, ..job }
    }
}

/// The inputs between two polls, and the second poll.
#[derive(Clone, Copy)]
struct Round {
    start: Timestamp,
    start_cpu_seconds: f64,
    /// The time that the member's thread spent in a run queue just before the round.
    wake_delay: f64,
}

pub fn get_thread_cpu_seconds() -> f64 {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default().as_secs_f64()
}

struct TracedMember {
    tracer: Arc<Tracer>,
    member: Box<dyn StateMachine>,
    /// Of the member's thread, once that runs.
    thread: Option<ThreadStatistics>,
    /// The thread's total time in a run queue at the start of the previous round, plus the time for
    /// which that round did not compute.
    counted_queue_seconds: f64,
    round: Option<Round>,
    deadline: Time,
    decided_batch: u32,
    /// The inputs that may cause the actions of the next poll, from the oldest to the latest.
    causes: Vec<Cause>,
    /// The latest input about each subject, from which a timer is taken to run.
    latest_causes: BTreeMap<Subject, Cause>,
    pending_writes: VecDeque<Cause>,
    arrivals: RepeatCounter,
    departures: RepeatCounter,
    /// The time from which each peer's next control message is a probe.
    probe_times: BTreeMap<Peer, f64>,
}

impl TracedMember {
    fn new(tracer: Arc<Tracer>, member: Box<dyn StateMachine>) -> Self {
        Self {
            tracer,
            member,
            thread: None,
            counted_queue_seconds: 0.0,
            round: None,
            deadline: Time::default(),
            decided_batch: 0,
            causes: Vec::new(),
            latest_causes: BTreeMap::new(),
            pending_writes: VecDeque::new(),
            arrivals: RepeatCounter::default(),
            departures: RepeatCounter::default(),
            probe_times: BTreeMap::new(),
        }
    }

    fn is_plausible(&self, subject: Subject) -> bool {
        subject.batch.is_none_or(|batch| batch.abs_diff(self.decided_batch) <= MAX_BATCH_DISTANCE)
    }

    fn is_recorded(&self, subject: Subject) -> bool {
        let stride = self.tracer.batch_stride.load(Relaxed);
        self.is_plausible(subject) && subject.batch.is_none_or(|batch| batch.is_multiple_of(stride))
    }

    /// Starts a round unless one is open.
    fn ensure_round(&mut self) -> Round {
        if let Some(round) = self.round {
            return round;
        }
        let thread = self.thread.get_or_insert_with(ThreadStatistics::open_for_current_thread);
        let queue_seconds = thread.read_seconds()[1];
        let counted_seconds = std::mem::replace(&mut self.counted_queue_seconds, queue_seconds);
        let wake_delay = (queue_seconds - counted_seconds).max(0.0);
        let (start, start_cpu_seconds) =
            (self.tracer.probe.get_timestamp(), get_thread_cpu_seconds());
        for cause in &mut self.causes {
            cause.advance_to(start, Category::Timers, wake_delay);
        }
        *self.round.insert(Round { start, start_cpu_seconds, wake_delay })
    }

    fn trace_message(&mut self, from: Peer, message: &Message, round: Round) -> Option<Cause> {
        let traced = TracedMessage::from_message(message)?;
        let (subject, repeat_count) = (traced.subject, self.arrivals.count_repeats(from, &traced));
        let reception = Reception { from, key: traced.key, repeat_count };
        // Batch 0 precedes the recording, so its first send may be missing.
        if subject.batch > Some(0)
            && (!message.is_bulk() && repeat_count == 0 && self.is_recorded(subject))
            && self.probe_times.get(&from).is_none_or(|&time| time <= round.start.seconds)
        {
            self.probe_times.insert(from, round.start.seconds + MIN_PROBE_INTERVAL_SECONDS);
            let trace = &mut self.tracer.lock_state().trace;
            trace.probes.push((trace.to_offset_ms(get_monotonic_seconds()), reception));
        }
        let breakdown = Breakdown::from_parts(&[(Category::CoreWait, round.wake_delay)]);
        let origin = if repeat_count <= MAX_REPEAT_COUNT {
            Origin::Message(reception)
        } else {
            Origin::Unknown
        };
        let is_redundant = repeat_count > 0 || traced.is_request;
        let kind = if is_redundant { InputKind::RepeatOrRequest } else { InputKind::Message };
        Some(Cause { breakdown, kind, ..Cause::new(subject, origin, round.start) })
    }

    fn finish_write(&mut self, subject: Subject, round: Round) -> Option<Cause> {
        let index = self.pending_writes.iter().position(|cause| cause.subject == subject)?;
        let mut cause = self.pending_writes.remove(index)?;
        cause.advance_to(round.start, Category::Disk, round.wake_delay);
        Some(cause)
    }

    fn trace_input(&mut self, input: &Input, round: Round) -> Option<Cause> {
        match input {
            Input::Message { from, message } => self.trace_message(*from, message, round),
            Input::BlobStored(id) => self.finish_write(Subject::from_blob(*id)?, round),
            Input::OutputStored(batch) => {
                self.finish_write(Subject::new(*batch, Topic::Data), round)
            }
            Input::JobFinished(output) => {
                let subject = Subject::from_job(output)?;
                let jobs = &mut self.tracer.lock_state().finished_jobs;
                let mut cause = jobs.remove(jobs.iter().position(|job| job.subject == subject)?);
                // The driver collects inputs for a few milliseconds.
                cause.advance_to(round.start, Category::Timers, round.wake_delay);
                Some(cause)
            }
            _ => None,
        }
    }

    /// Returns the index in `causes` of the cause of `effect`. Without a matching input, it adds one:
    /// a timer that has run since the latest input about the subject, if one has expired.
    fn find_cause(&mut self, effect: Subject, has_timer_expired: bool, end: Timestamp) -> usize {
        if let Some(index) = select_cause(&self.causes, effect) {
            return index;
        }
        let (origin, category) = match has_timer_expired {
            true => (Origin::Timer, Category::Timers),
            false => (Origin::Unknown, Category::Unexplained),
        };
        let batch = effect.batch.or(Some(self.decided_batch));
        let topic = match effect.topic {
            Topic::Timeout | Topic::LaneBlock => Topic::Agreement,
            topic => topic,
        };
        let same_batch = self.latest_causes.values().filter(|cause| cause.subject.batch == batch);
        let latest = (self.latest_causes.get(&Subject { batch, topic }))
            .or_else(|| same_batch.max_by(|a, b| a.time.seconds.total_cmp(&b.time.seconds)));
        let mut cause = latest.copied().unwrap_or(Cause::new(effect, origin, end));
        // A stall does not delay a timer, unless the timer expires in it.
        cause.time.stalled_seconds = end.stalled_seconds;
        cause.advance_to(end, category, 0.0);
        self.causes.push(cause.continue_as(effect));
        self.causes.len() - 1
    }

    fn trace_actions(
        &mut self,
        actions: Vec<Action>,
        has_timer_expired: bool,
        end: Timestamp,
    ) -> Vec<Action> {
        let (mut steps, mut job_causes) = (BTreeMap::<usize, PendingStep>::new(), None);
        let mut traced_actions = Vec::with_capacity(actions.len() + 1);
        for action in actions {
            let (message, milestone) = match &action {
                Action::Send { to, message } => {
                    let traced = TracedMessage::from_message(message).filter(|item| {
                        self.departures.count_repeats(*to, item) <= MAX_REPEAT_COUNT
                    });
                    (traced.map(|traced| (*to, traced)), None)
                }
                Action::Emit(event) => (None, Milestone::from_event(event)),
                _ => (None, None),
            };
            if let Some((batch, Milestone::Decision)) = milestone {
                self.decided_batch = batch;
                let min_batch = Some(batch.saturating_sub(MAX_BATCH_DISTANCE));
                self.latest_causes.retain(|subject, _| subject.batch >= min_batch);
            }
            let subject = (message.as_ref().map(|(_, traced)| traced.subject))
                .or(milestone.map(|(batch, milestone)| Subject::from_milestone(batch, milestone)));
            if let Some(subject) = subject.filter(|&subject| self.is_recorded(subject)) {
                let index = self.find_cause(subject, has_timer_expired, end);
                let (cause, sends, milestones) = (self.causes[index], Vec::new(), Vec::new());
                let step = steps.entry(index).or_insert(PendingStep { cause, sends, milestones });
                step.milestones.extend(milestone);
                if let Some((to, traced)) = message {
                    step.add_send(to, traced.key);
                }
            }
            let written_subject = match action {
                Action::StoreBlob { id, .. } => Subject::from_blob(id),
                Action::StoreOutput { batch, .. } => Some(Subject::new(batch, Topic::Data)),
                _ => None,
            };
            if let Some(subject) = written_subject {
                let index = self.find_cause(subject, has_timer_expired, end);
                self.pending_writes.push_back(self.causes[index].continue_as(subject));
            }
            traced_actions.push(match action {
                Action::RunJob(job) => {
                    let causes = job_causes.get_or_insert_with(|| Arc::from(&self.causes[..]));
                    Action::RunJob(self.tracer.wrap_job(job, Arc::clone(causes), end))
                }
                action => action,
            });
        }
        if !steps.is_empty() {
            traced_actions.push(self.tracer.build_marker(steps.into_values().collect()));
        }
        traced_actions
    }
}

impl PendingStep {
    fn add_send(&mut self, to: Peer, key: MessageKey) {
        let index = self.sends.iter().position(|send| send.0 == key).unwrap_or_else(|| {
            self.sends.push((key, PeerSet::default()));
            self.sends.len() - 1
        });
        self.sends[index].1.insert(to);
    }
}

impl StateMachine for TracedMember {
    fn handle_input(&mut self, now: Time, input: Input) {
        let round = self.ensure_round();
        if let Some(cause) = self.trace_input(&input, round)
            && self.is_plausible(cause.subject)
        {
            let get_key = |cause: &Cause| (cause.subject, cause.kind);
            self.causes.retain(|other| get_key(other) != get_key(&cause));
            self.causes.push(cause);
            if cause.kind != InputKind::RepeatOrRequest && cause.subject.topic != Topic::Timeout {
                self.latest_causes.insert(cause.subject, cause);
            }
        }
        self.member.handle_input(now, input);
    }

    fn poll_actions(&mut self, now: Time) -> (Vec<Action>, Time) {
        let round = self.ensure_round();
        let (actions, deadline) = self.member.poll_actions(now);
        let end = self.tracer.probe.get_timestamp();
        let cpu_seconds = get_thread_cpu_seconds() - round.start_cpu_seconds;
        let core_wait = (end.seconds - round.start.seconds - cpu_seconds).max(0.0);
        self.counted_queue_seconds += core_wait;
        for cause in &mut self.causes {
            cause.advance_to(end, Category::Computing, core_wait);
        }
        let has_timer_expired = now >= std::mem::replace(&mut self.deadline, deadline);
        let actions = self.trace_actions(actions, has_timer_expired, end);
        self.causes.retain_mut(|cause| {
            cause.poll_count += 1;
            deadline <= now && cause.poll_count <= MAX_FOLLOWING_POLL_COUNT
        });
        self.round = None;
        (actions, deadline)
    }

    fn get_status(&self, now: Time) -> MemberStatus {
        self.member.get_status(now)
    }
}
