//! Takes all data and sends only heartbeats, so that its peers spend bandwidth on it for nothing.

use qmix_protocol::{Message, Peer};

use super::adversary::{Adversary, Attack};

pub(super) struct Silent;

impl Attack for Silent {
    fn intercept_message(
        &mut self,
        adversary: &mut Adversary,
        _: Peer,
        message: Message,
    ) -> Option<Message> {
        match message {
            Message::Heartbeat(_) => Some(message),
            _ => adversary.drop_message(),
        }
    }
}
