//! The schedule on which an open page checks for replies.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_channel::mpsc;
use futures_util::future::ready;
use futures_util::{FutureExt, StreamExt};
use qmix_protocol::Time;
use qmix_protocol::directory::Parameters;
use rand::Rng;

use super::OpenedReply;
use super::check::{CheckResult, Conversation, require_mailbox};
use crate::source::{EntryStorage, Session};
use crate::{BoxedRng, InputError, Now, SourceCore, Task, Thread, lock_value};

/// The monotonic clock of most systems stops while the computer sleeps. A larger difference from the
/// system clock counts as such a sleep.
const MAX_CLOCK_DIFFERENCE: Duration = Duration::from_secs(5);
const CLOCK_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A round's replies stay current for this long after the next round is due, while that one runs.
const GRACE_PERIOD: Duration = Duration::from_secs(15);
/// A search runs a new round if the last one is older, as when the network has stretched the interval.
/// A failed round counts too: a dummy is not repeated, so a bridge that blocks could tell them apart.
const MAX_SEARCH_AGE: Duration = Duration::from_mins(15);
/// A longer round, as in a process that was stopped, may lack replies that were published meanwhile.
const MAX_ROUND_DURATION: Duration = Duration::from_mins(5);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FeedStatus {
    /// The number of finished rounds.
    pub round_count: u64,
    /// The round has succeeded, and is not stale. Otherwise a missing reply may exist.
    pub is_complete: bool,
    /// There is no round yet, or it is older than the schedule allows, as after the computer has slept.
    pub is_stale: bool,
    /// The network has too many replies to search without the newsroom's name.
    pub needs_mailbox: bool,
    /// The mean time between rounds. `None` if the directory has no reply cascade.
    pub round_interval: Option<Duration>,
    /// The cause of the round's failure.
    pub error: Option<String>,
}

struct Round {
    /// `None` for a dummy.
    conversation: Option<Conversation>,
    result: CheckResult,
    start: Now,
    end_time: Time,
    /// The time from `start` at which the round is stale.
    max_age: Duration,
}

impl Round {
    fn is_stale(&self, now: Now) -> bool {
        let age = now.time.since(self.start.time);
        age >= self.max_age
            || now.unix_time.abs_diff(self.start.unix_time + age) > MAX_CLOCK_DIFFERENCE
    }

    /// Returns whether a round for `conversation` would have retrieved no more.
    fn covers_conversation(&self, conversation: &Option<Conversation>) -> bool {
        let has_all_replies = self.result.is_whole && self.result.error.is_none();
        conversation.is_none() || self.conversation == *conversation || has_all_replies
    }
}

#[derive(Default)]
struct State {
    round_count: u64,
    /// Oldest first. Each tab may show another conversation.
    rounds: Vec<Round>,
    /// The argument of the last search since the start of the last round.
    request: Option<Conversation>,
    /// That search has found no recent round.
    is_round_requested: bool,
}

impl State {
    /// Returns the newest round that has looked for the replies of `conversation`.
    fn find_round(&self, conversation: &Option<Conversation>) -> Option<&Round> {
        self.rounds.iter().rfind(|round| round.covers_conversation(conversation))
    }

    fn take_request(&mut self) -> Option<Conversation> {
        self.is_round_requested = false;
        self.request.take()
    }

    fn add_round(&mut self, round: Round, now: Now) {
        // A search during the round may need no other.
        self.is_round_requested &= !round.covers_conversation(&self.request);
        self.rounds.retain(|item| item.conversation != round.conversation && !item.is_stale(now));
        self.rounds.push(round);
        self.round_count += 1;
    }

    fn needs_round(&self, now: Now) -> bool {
        self.is_round_requested || self.rounds.last().is_some_and(|round| round.is_stale(now))
    }
}

/// Sends nothing at its start. It then runs a round at random times, and after the computer has slept.
/// A round checks the conversation that was last searched, or else is a dummy that looks the same.
#[derive(Clone)]
pub struct ReplyFeed {
    source: SourceCore,
    state: Arc<Mutex<State>>,
    wakeups: mpsc::UnboundedSender<()>,
}

fn get_epoch_duration(parameters: &Parameters) -> Duration {
    Duration::from_secs(parameters.epoch_seconds.into())
}

impl SourceCore {
    /// Returns one epoch, stretched twice as much as the network has stretched the page interval. The dummy
    /// checks of 2 million pages then take under half of an exit member's one thread on two cores. Near its
    /// capacity, the retries of refused checks would keep it overloaded.
    fn compute_round_interval(&self) -> Option<Duration> {
        let directory = self.get_directory();
        let parameters = &directory.get_reply_cascade()?.parameters;
        let page_interval_ms = self.get_page_interval().unwrap_or_default().as_millis() as f64;
        let factor = page_interval_ms / f64::from(parameters.page_interval_ms.max(1));
        Some(get_epoch_duration(parameters).mul_f64(2.0 * factor.max(1.0) - 1.0))
    }

    /// The task ends when the last clone of the feed is dropped.
    pub fn start_reply_feed(&self, rng: BoxedRng) -> (ReplyFeed, Task<()>) {
        let ((wakeups, receiver), state) = (mpsc::unbounded(), Arc::<Mutex<State>>::default());
        let feed = ReplyFeed { source: self.clone(), state: state.clone(), wakeups };
        let run_rounds = async move |session: Session| session.run_rounds(&state, receiver).await;
        (feed, self.start_task(rng, EntryStorage::None, run_rounds))
    }
}

impl Session {
    async fn run_rounds(&self, state: &Mutex<State>, mut wakeups: mpsc::UnboundedReceiver<()>) {
        let mut interval_count = self.draw_interval_count();
        while self.wait_for_round(interval_count, state, &mut wakeups).await.is_some() {
            let (start, conversation) = (self.io.get_now(), lock_value(state).take_request());
            let result = self.run_check(ready(conversation.clone()).boxed().shared()).await;
            interval_count = self.draw_interval_count();
            let (now, delay) =
                (self.io.get_now(), self.get_round_interval().mul_f64(interval_count));
            let duration = now.time.since(start.time);
            let max_age = if duration > MAX_ROUND_DURATION {
                duration
            } else {
                duration + delay + GRACE_PERIOD
            };
            let round = Round { conversation, result, start, end_time: now.time, max_age };
            lock_value(state).add_round(round, now);
        }
    }

    /// Waits for `interval_count` round intervals, or until `state` needs a round. It follows each change
    /// of the interval, which a new page learns only from its first packet. Returns `None` once the feed
    /// is dropped.
    async fn wait_for_round(
        &self,
        interval_count: f64,
        state: &Mutex<State>,
        wakeups: &mut mpsc::UnboundedReceiver<()>,
    ) -> Option<()> {
        let mut interval = self.get_round_interval();
        let mut due_time = self.io.get_time() + interval.mul_f64(interval_count);
        while self.io.get_time() < due_time && !lock_value(state).needs_round(self.io.get_now()) {
            let deadline = due_time.min(self.io.get_time() + CLOCK_POLL_INTERVAL);
            if let Some(wakeup) = self.io.run_until(Some(deadline), wakeups.next()).await {
                wakeup?;
            }
            let old_interval = std::mem::replace(&mut interval, self.get_round_interval());
            if interval != old_interval {
                let (now, factor) = (self.io.get_time(), interval.div_duration_f64(old_interval));
                due_time = now + due_time.since(now).mul_f64(factor);
            }
        }
        Some(())
    }

    fn draw_interval_count(&self) -> f64 {
        self.io.lock_rng().random_range(0.5..1.5)
    }

    fn get_round_interval(&self) -> Duration {
        self.compute_round_interval().unwrap_or(get_epoch_duration(&Parameters::default()))
    }
}

impl ReplyFeed {
    /// Describes the newest round.
    pub fn get_status(&self, now: Now) -> FeedStatus {
        let state = lock_value(&self.state);
        self.build_status(&state, state.rounds.last(), now)
    }

    /// Returns the replies to `thread` that the rounds have retrieved, and makes the next round check
    /// that conversation. If no recent round has, the next one starts at once, in place of the one
    /// that was scheduled. Call it again when `round_count` has risen.
    pub fn open_replies(
        &self,
        now: Now,
        thread: &Thread,
        mailbox_name: Option<&str>,
    ) -> Result<(FeedStatus, Vec<OpenedReply>), InputError> {
        mailbox_name.map(|name| require_mailbox(&self.source.get_directory(), name)).transpose()?;
        let conversation = mailbox_name
            .map(|name| Conversation { thread: thread.clone(), mailbox_name: name.into() });
        let state = &mut *lock_value(&self.state);
        let round = state.find_round(&conversation);
        let mut status = self.build_status(state, round, now);
        status.needs_mailbox =
            conversation.is_none() && round.is_some_and(|round| !round.result.is_whole);
        status.is_complete &= !status.needs_mailbox;
        let replies = round.map(|round| round.result.open_replies(&thread.seed, now.unix_time));
        let is_recent =
            |round: &Round| !round.is_stale(now) && now.time.since(round.end_time) < MAX_SEARCH_AGE;
        let is_round_requested = !round.is_some_and(is_recent);
        (state.request, state.is_round_requested) = (conversation, is_round_requested);
        status.is_stale |= is_round_requested;
        status.is_complete &= !is_round_requested;
        self.wakeups.unbounded_send(()).ok();
        Ok((status, replies.unwrap_or_default()))
    }

    fn build_status(&self, state: &State, round: Option<&Round>, now: Now) -> FeedStatus {
        let is_stale = round.is_none_or(|round| round.is_stale(now));
        let error = round.and_then(|round| round.result.error.as_ref()).map(ToString::to_string);
        FeedStatus {
            round_count: state.round_count,
            is_complete: error.is_none() && !is_stale,
            is_stale,
            needs_mailbox: false,
            round_interval: self.source.compute_round_interval(),
            error,
        }
    }
}
