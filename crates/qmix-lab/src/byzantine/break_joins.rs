//! Makes honest members skip the layers after each direct join in which a colluder leaves.
//!
//! The colluders send all other steps promptly to the members that are no victims, and attest the true
//! output. So the victims learn the output before they have computed their layers. The colluders then
//! send no data of the output, which thus needs every honest holder of the last layer.

use std::time::Duration;

use qmix_protocol::join::Join;
use qmix_protocol::transfer::{self, ObjectId, Part};
use qmix_protocol::{Message, Peer};

use super::adversary::{Adversary, Attack};
use super::forgery::forge_fragment;

/// A late chunk arrives when the joiner's next join has usually passed.
const LATE_DELAY: Duration = Duration::from_secs(3);

pub(super) struct BreakJoins;

fn is_broken(adversary: &Adversary, step: u8) -> bool {
    let join = Join::new(adversary.signer().committee.layout, step.into());
    join.and_then(|join| join.direct_sender).is_some_and(|item| adversary.colluders.contains(item))
}

impl Attack for BreakJoins {
    fn intercept_message(
        &mut self,
        adversary: &mut Adversary,
        to: Peer,
        message: Message,
    ) -> Option<Message> {
        let Message::Transfer(
            ref original @ (transfer::Message::Header {
                object: ObjectId::Batch(batch, part), ..
            }
            | transfer::Message::Shard {
                object: ObjectId::Batch(batch, part), ..
            }),
        ) = message
        else {
            return Some(message);
        };
        let is_shard = message.is_bulk();
        match part {
            _ if adversary.is_colluder(to) => Some(message),
            // The slices of one batch get different treatments, and both colluders choose the same.
            Part::Step { step, slice } if is_broken(adversary, step) => {
                match (batch.0 + u64::from(slice)) % 3 {
                    0 if is_shard => adversary.drop_message(),
                    1 if is_shard => adversary.delay_message(to, message, LATE_DELAY),
                    2 if let Some(forged) = forge_fragment(original) => {
                        adversary.replace_message(forged)
                    }
                    _ => Some(message),
                }
            }
            Part::Step { .. } if adversary.is_victim(to) => adversary.drop_message(),
            Part::Handoff | Part::Output => adversary.drop_message(),
            _ => Some(message),
        }
    }
}
