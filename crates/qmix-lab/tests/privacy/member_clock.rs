//! A clock for the members of real relays, which a test can pause and advance.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use qmix_protocol::api::{MemberStatus, Request};
use qmix_protocol::driver::StateMachine;
use qmix_protocol::{Action, Input, Time};

/// A paused member is polled at this interval, so that it notices an advance.
const PAUSED_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Equals the relays' clocks until it is paused or advanced.
#[derive(Default)]
pub struct MemberClock {
    pub is_paused: AtomicBool,
    /// The number of packets that the members have received from sources.
    pub submission_count: AtomicUsize,
    total_advance: Mutex<Duration>,
}

impl MemberClock {
    pub fn advance_time(&self, duration: Duration) {
        *self.total_advance.lock().unwrap() += duration;
    }

    pub fn wrap_member(self: Arc<Self>, inner: Box<dyn StateMachine>) -> Box<dyn StateMachine> {
        let (relay_time, unpaused_time) = Default::default();
        Box::new(ClockedMember { inner, clock: self, relay_time, unpaused_time })
    }
}

struct ClockedMember {
    inner: Box<dyn StateMachine>,
    clock: Arc<MemberClock>,
    /// The `now` of the last input or poll.
    relay_time: Time,
    /// `relay_time` without the pauses.
    unpaused_time: Time,
}

impl ClockedMember {
    fn update_time(&mut self, now: Time) -> Time {
        if !self.clock.is_paused.load(SeqCst) {
            self.unpaused_time = self.unpaused_time + now.since(self.relay_time);
        }
        self.relay_time = now;
        self.get_time()
    }

    fn get_time(&self) -> Time {
        self.unpaused_time + *self.clock.total_advance.lock().unwrap()
    }
}

impl StateMachine for ClockedMember {
    fn handle_input(&mut self, now: Time, input: Input) {
        let is_submission = matches!(input, Input::Request { request: Request::Submit { .. }, .. });
        let time = self.update_time(now);
        self.inner.handle_input(time, input);
        self.clock.submission_count.fetch_add(is_submission.into(), SeqCst);
    }

    fn poll_actions(&mut self, now: Time) -> (Vec<Action>, Time) {
        let time = self.update_time(now);
        let (actions, deadline) = self.inner.poll_actions(time);
        let is_paused = self.clock.is_paused.load(SeqCst);
        (actions, now + if is_paused { PAUSED_POLL_INTERVAL } else { deadline.since(time) })
    }

    fn get_status(&self, _now: Time) -> MemberStatus {
        self.inner.get_status(self.get_time())
    }
}
