//! Delays the same batches in every group, in agreement, mixing and handoff at once.
//!
//! The colluders' reports and lanes stay prompt, so each batch has blocks that f honest members must
//! fetch. Their heartbeats ask for an early end of the epoch, whose last batch waits longest.

use std::time::Duration;

use qmix_protocol::agreement::{self, ViewMessage};
use qmix_protocol::transfer::{self, ObjectId};
use qmix_protocol::{BatchNumber, Message, Peer, handoff};

use super::adversary::{Adversary, Attack};
use super::withhold::is_hidden_block;

/// A late message arrives after honest ones have replaced it, and before it is requested again.
const LATE_DELAY: Duration = Duration::from_millis(1500);
/// The timing repeats after this many batches. It is coprime to the length of the leader rotation.
const CYCLE_BATCH_COUNT: u64 = 13;

pub(super) struct Stall;

/// Returns the batch that `message` takes through a view, a layer or a handoff.
fn get_advanced_batch(message: &Message) -> Option<BatchNumber> {
    match message {
        Message::Agreement(
            agreement::Message::View { batch, .. } | agreement::Message::Value { batch, .. },
        )
        | Message::Transfer(
            transfer::Message::Header { object: ObjectId::Batch(batch, _), .. }
            | transfer::Message::Shard { object: ObjectId::Batch(batch, _), .. },
        ) => Some(*batch),
        Message::Agreement(agreement::Message::Decide { decision, .. }) => {
            Some(decision.commits.statement.batch)
        }
        Message::Attestation(attestation) => Some(attestation.batch),
        Message::Handoff(message) => Some(match &**message {
            handoff::Message::BatchSignature { statement, .. } => statement.position.number,
            handoff::Message::BatchCertificate(item) => item.statement.position.number,
            handoff::Message::AcceptanceSignature { statement, .. } => statement.position.number,
            handoff::Message::AcceptanceCertificate(item) => item.statement.position.number,
            _ => return None,
        }),
        _ => None,
    }
}

impl Attack for Stall {
    fn intercept_message(
        &mut self,
        adversary: &mut Adversary,
        to: Peer,
        message: Message,
    ) -> Option<Message> {
        let cycle_index = get_advanced_batch(&message).map(|batch| batch.0 % CYCLE_BATCH_COUNT);
        let is_first_colluder = adversary.colluders.iter().next() == Some(adversary.own_index());
        match (message, cycle_index) {
            (message, _) if adversary.is_colluder(to) => Some(message),
            (Message::Heartbeat(mut heartbeat), _) => {
                heartbeat.state.is_abstaining = true;
                adversary.replace_message(heartbeat)
            }
            (Message::Transfer(transfer::Message::Done { .. }), _) => adversary.drop_message(),
            (message, _) if is_hidden_block(adversary, to, &message) => adversary.drop_message(),
            (message, None | Some(0)) => Some(message),
            // A proposal that reaches too few members for a quorum gets the longer timeout.
            (
                message @ Message::Agreement(
                    agreement::Message::Value { .. }
                    | agreement::Message::View { message: ViewMessage::Propose { .. }, .. },
                ),
                _,
            ) if !adversary.is_victim(to) => Some(message),
            (message, Some(index @ 11..)) if is_first_colluder == (index == 11) => {
                adversary.delay_message(to, message, LATE_DELAY)
            }
            _ => adversary.drop_message(),
        }
    }
}
