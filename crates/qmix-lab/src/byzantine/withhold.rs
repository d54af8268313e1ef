//! Signs and attests, then sends the data partly, slowly or never.

use std::collections::BTreeMap;
use std::time::Duration;

use qmix_protocol::{Message, Peer, Time, entry, transfer};

use super::adversary::{Adversary, Attack};

/// Just under the silence after which a download turns to another source.
const CHUNK_INTERVAL: Duration = Duration::from_millis(1300);
/// Chunks that would be delayed for longer are dropped.
const MAX_CHUNK_DELAY: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Withhold {
    last_chunk_times: BTreeMap<Peer, Time>,
}

impl Attack for Withhold {
    fn intercept_message(
        &mut self,
        adversary: &mut Adversary,
        to: Peer,
        message: Message,
    ) -> Option<Message> {
        use entry::Message::{Block, Cover, FetchedBlock, FetchedCover, Headers, RequestReceipts};

        match &message {
            _ if to.group == adversary.own_group() && adversary.colluders.contains(to.member) => {
                Some(message)
            }
            Message::Entry(Block(_) | Cover { .. } | RequestReceipts { .. })
                if adversary.is_victim(to) =>
            {
                adversary.drop_message()
            }
            Message::Entry(FetchedBlock(_) | FetchedCover { .. } | Headers(_)) => {
                adversary.drop_message()
            }
            Message::Transfer(transfer::Message::Chunk { object, index, .. }) => {
                match object.batch.0 % 3 {
                    0 => adversary.drop_message(),
                    1 if index % 2 == 0 => adversary.drop_message(),
                    1 => Some(message),
                    _ => {
                        let last_time = self.last_chunk_times.entry(to).or_default();
                        let delay = last_time.since(adversary.now) + CHUNK_INTERVAL;
                        if delay > MAX_CHUNK_DELAY {
                            return adversary.drop_message();
                        }
                        *last_time = adversary.now + delay;
                        adversary.delay_message(to, message, delay)
                    }
                }
            }
            _ => Some(message),
        }
    }
}
