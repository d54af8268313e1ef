//! The bounded, fair queue between I/O tasks and a member's thread.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use qmix_protocol::api::{Request, Response};
use qmix_protocol::{Input, Message, Peer};
use tokio::sync::{OwnedSemaphorePermit, oneshot};

/// The retry time of a refusal that the member's state machine did not produce.
pub const RETRY_AFTER_MS: u32 = 1000;
/// Further client requests are refused.
const MAX_QUEUED_REQUEST_COUNT: usize = 4096;

pub type PendingRequest = (Request, oneshot::Sender<Response>);

#[derive(Default)]
pub struct InputQueue {
    state: Mutex<State>,
    condition: Condvar,
}

#[derive(Default)]
struct State {
    /// Inputs of the relay itself, whose number the member's own actions bound.
    local: VecDeque<Input>,
    /// Control messages, then bulk messages.
    messages: [FairQueue; 2],
    requests: VecDeque<PendingRequest>,
    is_closed: bool,
}

/// Start-time fair queuing: peers get equal shares of the member's time, whatever their messages
/// cost to handle.
#[derive(Default)]
struct FairQueue {
    peers: BTreeMap<Peer, PeerQueue>,
    virtual_time: Duration,
    message_count: usize,
}

#[derive(Default)]
struct PeerQueue {
    /// Each permit returns the message's bytes to the peer's budget.
    messages: VecDeque<(Message, OwnedSemaphorePermit)>,
    virtual_time: Duration,
}

impl FairQueue {
    fn push_message(&mut self, peer: Peer, message: Message, permit: OwnedSemaphorePermit) {
        let queue = self.peers.entry(peer).or_default();
        queue.virtual_time = queue.virtual_time.max(self.virtual_time);
        queue.messages.push_back((message, permit));
        self.message_count += 1;
    }

    fn pop_message(&mut self) -> Option<(Peer, (Message, OwnedSemaphorePermit))> {
        self.message_count = self.message_count.checked_sub(1)?;
        let waiting = self.peers.iter_mut().filter(|(_, queue)| !queue.messages.is_empty());
        let (&peer, queue) = waiting.min_by_key(|(_, queue)| queue.virtual_time)?;
        self.virtual_time = queue.virtual_time;
        Some((peer, queue.messages.pop_front()?))
    }
}

impl InputQueue {
    pub fn push_local(&self, input: Input) {
        let mut state = self.state.lock();
        let is_queued = |peer| {
            state
                .local
                .iter()
                .any(|other| matches!(other, Input::Connected(other) if *other == peer))
        };
        if !matches!(input, Input::Connected(peer) if is_queued(peer)) {
            state.local.push_back(input);
            self.condition.notify_one();
        }
    }

    pub fn push_message(&self, peer: Peer, message: Message, permit: OwnedSemaphorePermit) {
        let class_index = usize::from(message.is_bulk());
        self.state.lock().messages[class_index].push_message(peer, message, permit);
        self.condition.notify_one();
    }

    /// Returns `false` if the queue is full. A closed queue drops `request`.
    pub fn push_request(&self, request: PendingRequest) -> bool {
        let mut state = self.state.lock();
        let has_capacity = state.requests.len() < MAX_QUEUED_REQUEST_COUNT;
        if has_capacity && !state.is_closed {
            state.requests.push_back(request);
            self.condition.notify_one();
        }
        has_capacity
    }

    /// Adds to a queued count, so that a suspended member's queue does not grow.
    pub fn record_refused_status_check(&self) {
        let local = &mut self.state.lock().local;
        match local.back_mut() {
            Some(Input::RefusedStatusChecks(count)) => *count = count.saturating_add(1),
            _ => local.push_back(Input::RefusedStatusChecks(1)),
        }
    }

    pub fn take_local_inputs(&self) -> VecDeque<Input> {
        std::mem::take(&mut self.state.lock().local)
    }

    pub fn pop_request(&self) -> Option<PendingRequest> {
        self.state.lock().requests.pop_front()
    }

    /// Passes messages of one class to `handle` until none is left or `budget` has elapsed.
    pub fn drain_messages(&self, is_bulk: bool, budget: Duration, mut handle: impl FnMut(Input)) {
        let class_index = usize::from(is_bulk);
        let mut spent = Duration::ZERO;
        let mut state = self.state.lock();
        while spent < budget
            && let Some((from, (message, permit))) = state.messages[class_index].pop_message()
        {
            let cost = parking_lot::MutexGuard::unlocked(&mut state, || {
                let start = Instant::now();
                handle(Input::Message { from, message });
                drop(permit);
                start.elapsed()
            });
            state.messages[class_index].peers.entry(from).or_default().virtual_time += cost;
            spent += cost;
        }
    }

    /// Blocks until an input is queued or `deadline` has passed.
    pub fn wait_for_input(&self, deadline: Instant) {
        let is_empty = |state: &mut State| {
            state.local.is_empty()
                && state.requests.is_empty()
                && state.messages.iter().all(|queue| queue.message_count == 0)
        };
        self.condition.wait_while_until(&mut self.state.lock(), is_empty, deadline);
    }

    /// Drops all queued inputs and all later requests.
    pub fn close(&self) {
        *self.state.lock() = State { is_closed: true, ..State::default() };
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use qmix_protocol::{GroupIndex, MemberIndex};
    use tokio::sync::Semaphore;

    use super::*;

    #[test]
    fn message_does_not_wait_behind_the_flood_of_another_peer() {
        let (queue, budget) = (InputQueue::default(), Arc::new(Semaphore::new(101)));
        for member in std::iter::repeat_n(0, 100).chain([1]).map(MemberIndex) {
            let permit = budget.clone().try_acquire_owned().unwrap();
            queue.push_message(
                Peer { group: GroupIndex(0), member },
                Message::Resynchronize,
                permit,
            );
        }
        let mut senders = Vec::new();
        queue.drain_messages(false, Duration::MAX, |input| {
            let Input::Message { from, .. } = input else { panic!("unexpected input {input:?}") };
            senders.push(from.member.0);
            std::thread::sleep(Duration::from_micros(10));
        });
        assert_eq!((&senders[..2], senders.len()), (&[0, 1][..], 101));
    }
}
