//! A bounded queue of outgoing messages that several connections may share.

use std::collections::VecDeque;

use parking_lot::Mutex;
use qmix_protocol::Message;
use tokio::sync::Notify;
use tokio::time::Instant;

pub struct QueuedMessage {
    pub message: Message,
    pub encoded_length: usize,
    /// Set by the development link delay.
    pub send_time: Option<Instant>,
}

impl QueuedMessage {
    fn count_bytes(&self) -> usize {
        self.encoded_length + size_of::<Self>()
    }
}

pub struct SendQueue {
    max_bytes: usize,
    state: Mutex<State>,
    /// Wakes connections in the order in which they became idle, which keeps all of them warm.
    available: Notify,
}

#[derive(Default)]
struct State {
    messages: VecDeque<QueuedMessage>,
    /// The number of urgent messages, which are at the front.
    urgent_count: usize,
    byte_count: usize,
}

impl SendQueue {
    pub fn new(max_bytes: usize) -> Self {
        Self { max_bytes, state: Mutex::default(), available: Notify::new() }
    }

    /// Returns `false`, and drops `message`, if the queue is full.
    pub fn push_message(&self, message: QueuedMessage) -> bool {
        let mut state = self.state.lock();
        let byte_count = state.byte_count + message.count_bytes();
        if byte_count > self.max_bytes {
            return false;
        }
        state.byte_count = byte_count;
        // A source waits for its block's receipt, so blocks pass the chunks of whole batches.
        if matches!(&message.message, Message::Entry(entry) if entry.is_bulk()) {
            let index = state.urgent_count;
            state.messages.insert(index, message);
            state.urgent_count += 1;
        } else {
            state.messages.push_back(message);
        }
        drop(state);
        self.available.notify_one();
        true
    }

    /// Returns the next message if `predicate` accepts it.
    pub fn pop_message_if(
        &self,
        predicate: impl FnOnce(&mut QueuedMessage) -> bool,
    ) -> Option<QueuedMessage> {
        let mut state = self.state.lock();
        let message = state.messages.pop_front_if(predicate)?;
        state.urgent_count = state.urgent_count.saturating_sub(1);
        state.byte_count -= message.count_bytes();
        Some(message)
    }

    /// Cancelling it loses no message.
    pub async fn wait_for_message(&self) -> QueuedMessage {
        loop {
            let mut notified = std::pin::pin!(self.available.notified());
            if let Some(message) = self.pop_message_if(|_| true) {
                return message;
            }
            notified.as_mut().enable();
            if let Some(message) = self.pop_message_if(|_| true) {
                return message;
            }
            notified.await;
        }
    }

    pub fn clear(&self) {
        let _messages = std::mem::take(&mut *self.state.lock());
    }
}
