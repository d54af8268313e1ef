//! Sends everything except heartbeats, so that its peers take it for missing while it uses their links.

use qmix_protocol::{Message, Peer};

use super::adversary::{Adversary, Attack};

pub(super) struct OmitHeartbeats;

impl Attack for OmitHeartbeats {
    fn intercept_message(
        &mut self,
        adversary: &mut Adversary,
        _: Peer,
        message: Message,
    ) -> Option<Message> {
        match message {
            Message::Heartbeat(_) => adversary.drop_message(),
            _ => Some(message),
        }
    }
}
