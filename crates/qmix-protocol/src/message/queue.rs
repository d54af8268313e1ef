//! The order in which a driver sends the messages for one peer.

use std::collections::BTreeMap;

use super::Message;
use super::transfer::{self, ObjectId};

/// Orders the items of one object.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Position {
    FirstSend { sequence_number: u64 },
    Repeat { index: u32 },
}

const FIRST_POSITION: Position = Position::FirstSend { sequence_number: 0 };
const LAST_POSITION: Position = Position::Repeat { index: u32::MAX };

pub struct QueuedMessage {
    pub message: Message,
    pub encoded_length: usize,
}

/// Messages leave in ascending order of [`Message::get_shard_object`].
#[derive(Default)]
pub struct MessageQueue {
    items: BTreeMap<(Option<ObjectId>, Position), QueuedMessage>,
    /// It follows all `items`. An honest peer awaits one at a time, so a later one replaces it.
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
        let position = match queued.message {
            Message::Transfer(transfer::Message::Shard { index, is_repeat: true, .. }) => {
                let first_sends = (object, FIRST_POSITION)..(object, Position::Repeat { index: 0 });
                if self.items.range(first_sends).next().is_some() {
                    return;
                }
                Position::Repeat { index }
            }
            _ => Position::FirstSend { sequence_number: self.pushed_count },
        };
        self.items.entry((object, position)).or_insert(queued);
    }

    pub fn get_first(&mut self) -> Option<&mut QueuedMessage> {
        self.items.values_mut().next().or(self.copy_response.as_mut())
    }

    pub fn pop_first(&mut self) -> Option<QueuedMessage> {
        self.items.pop_first().map(|(_, queued)| queued).or_else(|| self.copy_response.take())
    }

    pub fn remove_shards(&mut self, object: ObjectId) -> Vec<QueuedMessage> {
        let keys = (Some(object), FIRST_POSITION)..=(Some(object), LAST_POSITION);
        self.items.extract_if(keys, |_, _| true).map(|(_, queued)| queued).collect()
    }
}
