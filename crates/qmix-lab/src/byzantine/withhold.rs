//! Signs and attests, then sends the data partly, slowly or never.

use std::collections::BTreeMap;
use std::time::Duration;

use qmix_protocol::transfer::{self, ObjectId};
use qmix_protocol::window::RETRY_INTERVAL;
use qmix_protocol::{Message, Peer, Time, entry, handoff};

use super::adversary::{Adversary, Attack};

/// A receiver does not ask a sender again whose shards arrive at this interval.
const SHARD_INTERVAL: Duration = RETRY_INTERVAL.saturating_sub(Duration::from_millis(100));
/// Shards that would be delayed for longer are dropped.
const MAX_SHARD_DELAY: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Withhold {
    last_shard_times: BTreeMap<Peer, Time>,
}

/// Returns whether `message` shows a victim a block, which the colluders can certify without it.
pub(super) fn is_hidden_block(adversary: &Adversary, to: Peer, message: &Message) -> bool {
    use entry::Message::{Block, RequestReceipts};

    matches!(message, Message::Entry(Block(_) | RequestReceipts { .. })) && adversary.is_victim(to)
}

impl Attack for Withhold {
    fn intercept_message(
        &mut self,
        adversary: &mut Adversary,
        to: Peer,
        message: Message,
    ) -> Option<Message> {
        match message {
            _ if adversary.is_colluder(to) => Some(message),
            _ if is_hidden_block(adversary, to, &message) => adversary.drop_message(),
            Message::Transfer(transfer::Message::Shard {
                object: ObjectId::Batch(batch, _),
                index,
                ..
            }) => match batch.0 % 4 {
                // The others certify and retire the batch while the victims lack its data.
                0 if !adversary.is_victim(to) => Some(message),
                1 if index > 0 => Some(message),
                2 => {
                    let last_time = self.last_shard_times.entry(to).or_default();
                    let delay = last_time.since(adversary.now) + SHARD_INTERVAL;
                    if delay > MAX_SHARD_DELAY {
                        return adversary.drop_message();
                    }
                    *last_time = adversary.now + delay;
                    adversary.delay_message(to, message, delay)
                }
                _ => adversary.drop_message(),
            },
            Message::Transfer(transfer::Message::Shard { .. } | transfer::Message::Done { .. }) => {
                adversary.drop_message()
            }
            Message::Handoff(ref original)
                if matches!(**original, handoff::Message::Key { .. }) =>
            {
                adversary.drop_message()
            }
            _ => Some(message),
        }
    }
}
