//! A bounded priority queue of outgoing messages, with one consumer.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use qmix_protocol::Message;
use qmix_protocol::transfer::ObjectId;
use tokio::sync::Notify;

pub struct QueuedMessage {
    pub message: Message,
    pub encoded_length: usize,
}

impl QueuedMessage {
    fn count_bytes(&self) -> usize {
        self.encoded_length + size_of::<Self>()
    }
}

/// The object of a shard. Messages leave in ascending order, so all others precede shards.
pub type Priority = Option<ObjectId>;

pub struct SendQueue {
    max_bytes: usize,
    state: Mutex<State>,
    available: Notify,
}

#[derive(Default)]
struct State {
    messages: BTreeMap<(Priority, u64), QueuedMessage>,
    next_sequence_number: u64,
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
        let key = (message.message.get_shard_object(), state.next_sequence_number);
        state.next_sequence_number += 1;
        state.messages.insert(key, message);
        state.byte_count = byte_count;
        drop(state);
        self.available.notify_one();
        true
    }

    pub fn remove_shards(&self, object: ObjectId) {
        let mut state = self.state.lock();
        let range = (Some(object), 0)..=(Some(object), u64::MAX);
        let removed = state.messages.extract_if(range, |_, _| true);
        let removed_bytes: usize = removed.map(|(_, message)| message.count_bytes()).sum();
        state.byte_count -= removed_bytes;
    }

    pub fn get_first_priority(&self) -> Option<Priority> {
        self.state.lock().messages.first_key_value().map(|(&(priority, _), _)| priority)
    }

    pub fn pop_message(&self) -> Option<QueuedMessage> {
        let mut state = self.state.lock();
        let (_, message) = state.messages.pop_first()?;
        state.byte_count -= message.count_bytes();
        Some(message)
    }

    /// Cancelling it loses no message.
    pub async fn wait_for_message(&self) -> QueuedMessage {
        loop {
            match self.pop_message() {
                Some(message) => return message,
                None => self.available.notified().await,
            }
        }
    }

    pub fn clear(&self) {
        let _messages = std::mem::take(&mut *self.state.lock());
    }
}

#[cfg(test)]
mod tests {
    use qmix_protocol::BatchNumber;
    use qmix_protocol::transfer::{self, Part};

    use super::*;

    fn build_object(batch: u64) -> ObjectId {
        ObjectId::Batch(BatchNumber(batch), Part::Input)
    }

    fn build_shard(batch: u64, index: u32) -> QueuedMessage {
        let (object, bytes) = (build_object(batch), vec![0].into());
        let message = transfer::Message::Shard { object, index, bytes }.into();
        QueuedMessage { message, encoded_length: 100 }
    }

    fn drain_shards(queue: &SendQueue) -> Vec<Option<(u64, u32)>> {
        let describe = |queued: QueuedMessage| match queued.message {
            Message::Transfer(transfer::Message::Shard {
                object: ObjectId::Batch(batch, _),
                index,
                ..
            }) => Some((batch.0, index)),
            _ => None,
        };
        std::iter::from_fn(|| queue.pop_message()).map(describe).collect()
    }

    #[test]
    fn other_messages_precede_shards_and_old_batches_precede_new_ones() {
        let queue = SendQueue::new(usize::MAX);
        let other = QueuedMessage { message: Message::Resynchronize, encoded_length: 1 };
        for message in [build_shard(2, 0), build_shard(1, 1), build_shard(1, 0), other] {
            assert!(queue.push_message(message));
        }
        assert_eq!(drain_shards(&queue), [None, Some((1, 1)), Some((1, 0)), Some((2, 0))]);
    }

    #[test]
    fn removed_shards_take_no_capacity() {
        let queue = SendQueue::new(3 * build_shard(0, 0).count_bytes());
        assert!(queue.push_message(build_shard(1, 0)));
        assert!(queue.push_message(build_shard(2, 0)) && queue.push_message(build_shard(2, 1)));
        assert!(!queue.push_message(build_shard(3, 0)));
        queue.remove_shards(build_object(2));
        assert!(queue.push_message(build_shard(3, 0)));
        assert_eq!(drain_shards(&queue), [Some((1, 0)), Some((3, 0))]);
    }
}
