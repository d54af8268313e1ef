//! Delays proposals to just under their timeout, and batch certificates by as much.

use std::time::Duration;

use qmix_protocol::agreement::{self, ViewMessage};
use qmix_protocol::{Message, Peer, handoff};

use super::adversary::{Adversary, Attack};

/// Fractions of the proposal timeout, by batch. With the link delay, the first arrives just in time
/// everywhere, and the last only at the nearest members.
const TIMEOUT_FRACTIONS: [f64; 3] = [0.55, 0.75, 0.92];

pub(super) struct SlowLeader;

impl Attack for SlowLeader {
    fn intercept_message(
        &mut self,
        adversary: &mut Adversary,
        to: Peer,
        message: Message,
    ) -> Option<Message> {
        let timeout = Duration::from_millis(adversary.config.parameters.delta_ms.into()) * 2;
        let delay = match &message {
            Message::Agreement(agreement::Message::View {
                batch,
                message: ViewMessage::Propose { .. },
                ..
            }) => timeout.mul_f64(TIMEOUT_FRACTIONS[batch.index() % TIMEOUT_FRACTIONS.len()]),
            Message::Handoff(item)
                if matches!(**item, handoff::Message::BatchCertificate { .. })
                    && to.group != adversary.own_group() =>
            {
                timeout
            }
            _ => return Some(message),
        };
        adversary.delay_message(to, message, delay)
    }
}
