//! A bounded priority queue of outgoing messages, with one consumer.

use parking_lot::Mutex;
use qmix_protocol::message::queue::{MessageQueue, QueuedMessage};
use qmix_protocol::transfer::ObjectId;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::queue_delay::QueueDelay;
use crate::uplink::TrafficClass;

/// Repeats count as 0 bytes, so that they cannot overflow the queue. The member's fragments bound
/// their number.
fn count_bytes(queued: &QueuedMessage) -> usize {
    if queued.message.is_repeat() { 0 } else { queued.encoded_length + size_of_val(queued) }
}

/// Within a traffic class, the queue whose first message has the lowest value gets the uplink.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// Holds the object of a shard, so all other messages precede shards.
    FirstSend(Option<ObjectId>),
    /// Equal for all objects, so that requests for old ones starve no other peer.
    Repeat,
}

impl Priority {
    pub fn get_traffic_class(&self) -> TrafficClass {
        match self {
            Self::FirstSend(_) => TrafficClass::Batch,
            Self::Repeat => TrafficClass::Repeat,
        }
    }
}

pub struct SendQueue {
    max_bytes: usize,
    state: Mutex<State>,
    available: Notify,
}

#[derive(Default)]
struct State {
    messages: MessageQueue,
    byte_count: usize,
    delay: QueueDelay,
}

impl State {
    fn set_byte_count(&mut self, byte_count: usize) {
        self.delay.update(Instant::now(), self.byte_count.saturating_sub(byte_count), byte_count);
        self.byte_count = byte_count;
    }
}

impl SendQueue {
    pub fn new(max_bytes: usize) -> Self {
        Self { max_bytes, state: Mutex::default(), available: Notify::new() }
    }

    /// Returns `false`, and drops `message`, if the queue is full.
    pub fn push_message(&self, message: QueuedMessage) -> bool {
        let mut state = self.state.lock();
        let byte_count = state.byte_count + count_bytes(&message);
        if byte_count > self.max_bytes {
            return false;
        }
        state.messages.push_message(message);
        state.set_byte_count(byte_count);
        drop(state);
        self.available.notify_one();
        true
    }

    pub fn remove_shards(&self, object: ObjectId) {
        let mut state = self.state.lock();
        let removed = state.messages.remove_shards(object);
        let byte_count = state.byte_count - removed.iter().map(count_bytes).sum::<usize>();
        state.set_byte_count(byte_count);
    }

    /// Returns whether messages have recently waited for several seconds.
    pub fn is_backlogged(&self) -> bool {
        self.state.lock().delay.is_backlogged(Instant::now())
    }

    pub fn get_first_priority(&self) -> Option<Priority> {
        self.state.lock().messages.get_first().map(|queued| match &queued.message {
            message if message.is_repeat() => Priority::Repeat,
            message => Priority::FirstSend(message.get_shard_object()),
        })
    }

    pub fn pop_message(&self) -> Option<QueuedMessage> {
        let mut state = self.state.lock();
        let message = state.messages.pop_first()?;
        let byte_count = state.byte_count - count_bytes(&message);
        state.set_byte_count(byte_count);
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
    use qmix_protocol::transfer::{self, Part, SendKind};
    use qmix_protocol::{BatchNumber, Message};

    use super::*;

    fn build_object(batch: u64) -> ObjectId {
        ObjectId::Batch(BatchNumber(batch), Part::Input)
    }

    fn build_shard(batch: u64, index: u32) -> QueuedMessage {
        build_message(batch, index, SendKind::First)
    }

    fn build_repeat(batch: u64, index: u32) -> QueuedMessage {
        build_message(batch, index, SendKind::Repeat)
    }

    fn build_message(batch: u64, index: u32, kind: SendKind) -> QueuedMessage {
        let (object, bytes) = (build_object(batch), vec![0].into());
        let message = transfer::Message::Shard { object, index, bytes, kind }.into();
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
    fn shards_of_a_batch_leave_in_the_order_of_step_plus_slice() {
        let queue = SendQueue::new(usize::MAX);
        for (index, (step, slice)) in (0..).zip([(1, 0), (1, 7), (3, 0), (3, 7), (9, 0)]) {
            let object = ObjectId::Batch(BatchNumber(1), Part::Step { step, slice });
            let (bytes, kind) = (vec![0].into(), SendKind::First);
            let message = transfer::Message::Shard { object, index, bytes, kind }.into();
            assert!(queue.push_message(QueuedMessage { message, encoded_length: 100 }));
        }
        assert_eq!(drain_shards(&queue), [0, 2, 1, 4, 3].map(|index| Some((1, index))));
    }

    #[test]
    fn repeats_are_queued_once_and_take_no_capacity() {
        let queue = SendQueue::new(count_bytes(&build_shard(0, 0)));
        for (batch, index) in [(1, 0), (1, 1), (2, 0), (1, 0), (1, 1)] {
            assert!(queue.push_message(build_repeat(batch, index)));
        }
        assert!(queue.push_message(build_shard(3, 0)) && queue.push_message(build_repeat(3, 0)));
        queue.remove_shards(build_object(2));
        assert_eq!(drain_shards(&queue), [Some((3, 0)), Some((1, 0)), Some((1, 1))]);
    }

    #[test]
    fn repeat_of_an_old_batch_does_not_lower_the_priority_of_a_first_send() {
        let queue = SendQueue::new(usize::MAX);
        assert!(queue.push_message(build_repeat(1, 0)) && queue.push_message(build_shard(2, 0)));
        assert!(queue.get_first_priority() == Some(Priority::FirstSend(Some(build_object(2)))));
    }

    #[test]
    fn replacement_precedes_later_batches_once_and_yields_to_other_peers() {
        let queue = SendQueue::new(usize::MAX);
        for message in
            [build_repeat(1, 0), build_repeat(3, 0), build_shard(2, 0), build_shard(4, 0)]
        {
            assert!(queue.push_message(message));
        }
        for kind in [SendKind::Replacement, SendKind::Replacement, SendKind::Repeat] {
            assert!(queue.push_message(build_message(3, 0, kind)));
        }
        assert!(queue.pop_message().is_some_and(|queued| !queued.message.is_repeat()));
        assert!(queue.get_first_priority() == Some(Priority::Repeat));
        assert_eq!(drain_shards(&queue), [Some((3, 0)), Some((4, 0)), Some((1, 0))]);
    }

    #[test]
    fn removed_shards_take_no_capacity() {
        let queue = SendQueue::new(3 * count_bytes(&build_shard(0, 0)));
        assert!(queue.push_message(build_shard(1, 0)));
        assert!(queue.push_message(build_shard(2, 0)) && queue.push_message(build_shard(2, 1)));
        assert!(!queue.push_message(build_shard(3, 0)));
        queue.remove_shards(build_object(2));
        assert!(queue.push_message(build_shard(3, 0)));
        assert_eq!(drain_shards(&queue), [Some((1, 0)), Some((3, 0))]);
    }
}
