//! The order in which a driver sends the messages for one peer.

use std::collections::BTreeMap;

use super::Message;
use super::transfer::{self, ObjectId};

type Items = BTreeMap<(Option<ObjectId>, u64), QueuedMessage>;

pub struct QueuedMessage {
    pub message: Message,
    pub encoded_length: usize,
}

/// Messages leave in ascending order of [`Message::get_shard_object`], and repeats after all others. The
/// first message sets the queue's priority on the uplink, so a repeat would otherwise delay first sends.
#[derive(Default)]
pub struct MessageQueue {
    /// By object and sequence number.
    first_sends: Items,
    /// By object and shard index.
    repeats: Items,
    /// It follows all `repeats`. An honest peer awaits one at a time, so a later one replaces it.
    copy_response: Option<QueuedMessage>,
    pushed_count: u64,
}

impl MessageQueue {
    /// Drops a repeat while an equal one or a first send of its object waits. So the queue holds one
    /// copy of a fragment, however often the peer requests it.
    pub fn push_message(&mut self, queued: QueuedMessage) {
        if queued.message.is_copy_response() {
            self.copy_response = Some(queued);
            return;
        }
        let object = queued.message.get_shard_object();
        self.pushed_count += 1;
        let Message::Transfer(transfer::Message::Shard { index, is_repeat: true, .. }) =
            queued.message
        else {
            self.first_sends.insert((object, self.pushed_count), queued);
            return;
        };
        if self.first_sends.range((object, 0)..=(object, u64::MAX)).next().is_none() {
            self.repeats.entry((object, index.into())).or_insert(queued);
        }
    }

    pub fn get_first(&mut self) -> Option<&mut QueuedMessage> {
        self.first_sends
            .values_mut()
            .chain(self.repeats.values_mut())
            .chain(&mut self.copy_response)
            .next()
    }

    pub fn pop_first(&mut self) -> Option<QueuedMessage> {
        let item = self.first_sends.pop_first().or_else(|| self.repeats.pop_first());
        item.map(|(_, queued)| queued).or_else(|| self.copy_response.take())
    }

    pub fn remove_shards(&mut self, object: ObjectId) -> Vec<QueuedMessage> {
        let keys = (Some(object), 0)..=(Some(object), u64::MAX);
        let first_sends = self.first_sends.extract_if(keys.clone(), |_, _| true);
        first_sends
            .chain(self.repeats.extract_if(keys, |_, _| true))
            .map(|(_, queued)| queued)
            .collect()
    }
}
