//! The order in which a driver sends the messages for one peer.

use std::collections::BTreeMap;

use super::Message;
use super::transfer::{self, ObjectId, SendKind};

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
    /// By object and shard index, as are `repeats`.
    replacements: Items,
    repeats: Items,
    /// It follows all `repeats`. An honest peer awaits one at a time, so a later one replaces it.
    copy_response: Option<QueuedMessage>,
    pushed_count: u64,
}

impl MessageQueue {
    /// Drops a repeat or a replacement while an equal one or a first send of its object waits. So the
    /// queue holds one copy of a fragment, however often the peer requests it.
    pub fn push_message(&mut self, queued: QueuedMessage) {
        if queued.message.is_copy_response() {
            self.copy_response = Some(queued);
            return;
        }
        let object = queued.message.get_shard_object();
        self.pushed_count += 1;
        let (kind, key) = match queued.message {
            Message::Transfer(transfer::Message::Shard { index, kind, .. }) => {
                (kind, (object, index.into()))
            }
            _ => Default::default(),
        };
        let is_queued = self.first_sends.range((object, 0)..=(object, u64::MAX)).next().is_some()
            || self.replacements.contains_key(&key);
        match kind {
            SendKind::First => drop(self.first_sends.insert((object, self.pushed_count), queued)),
            _ if is_queued => {}
            SendKind::Replacement => {
                self.repeats.remove(&key);
                self.replacements.insert(key, queued);
            }
            SendKind::Repeat => drop(self.repeats.entry(key).or_insert(queued)),
        }
    }

    fn is_replacement_next(&self) -> bool {
        let get_object = |items: &Items| items.keys().next().map(|key| key.0);
        get_object(&self.replacements)
            .is_some_and(|object| get_object(&self.first_sends).is_none_or(|first| object < first))
    }

    pub fn get_first(&mut self) -> Option<&mut QueuedMessage> {
        let items =
            if self.is_replacement_next() { &mut self.replacements } else { &mut self.first_sends };
        items.values_mut().chain(self.repeats.values_mut()).chain(&mut self.copy_response).next()
    }

    pub fn pop_first(&mut self) -> Option<QueuedMessage> {
        let items =
            if self.is_replacement_next() { &mut self.replacements } else { &mut self.first_sends };
        let item = items.pop_first().or_else(|| self.repeats.pop_first());
        item.map(|(_, queued)| queued).or_else(|| self.copy_response.take())
    }

    pub fn remove_shards(&mut self, object: ObjectId) -> Vec<QueuedMessage> {
        let keys = (Some(object), 0)..=(Some(object), u64::MAX);
        let all_items = [&mut self.first_sends, &mut self.replacements, &mut self.repeats];
        let removed =
            all_items.into_iter().flat_map(|items| items.extract_if(keys.clone(), |_, _| true));
        removed.map(|(_, queued)| queued).collect()
    }
}
