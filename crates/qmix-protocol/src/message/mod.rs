//! Messages between members.

pub mod agreement;
pub mod attestation;
pub mod entry;
pub mod handoff;
pub mod heartbeat;
pub mod keys;
pub mod queue;
pub mod recovery;
pub mod repair;
pub mod status;
pub mod transfer;

use borsh::{BorshDeserialize, BorshSerialize};

/// Upper bound on an encoded message for which [`Message::is_bulk`] is false.
pub const MAX_CONTROL_MESSAGE_BYTES: usize = 512 << 10;
/// Upper bound on an encoded message for which [`Message::is_bulk`] is true.
pub const MAX_BULK_MESSAGE_BYTES: usize = qmix_crypto::MAX_CHUNK_BYTES + (64 << 10);

/// A message on an authenticated link. Cloning does not copy packet data.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize, derive_more::From)]
pub enum Message {
    Recovery(recovery::Message),
    Agreement(agreement::Message),
    Entry(entry::Message),
    Opening(entry::OpeningSignature),
    Keys(keys::Message),
    Attestation(attestation::Attestation),
    Transfer(transfer::Message),
    Handoff(Box<handoff::Message>),
    Heartbeat(heartbeat::Heartbeat),
    Probe(heartbeat::Probe),
    /// Asks the receiver to resend: the sender may have dropped its messages, as it does at start.
    Resynchronize,
    Repair(repair::Message),
    Status(status::Message),
}

impl Message {
    /// Returns whether the encoding holds seeds or contributions to them.
    pub fn has_secrets(&self) -> bool {
        matches!(self, Self::Keys(keys::Message::Dealing(_) | keys::Message::Secrets(_)))
    }

    /// Bulk messages may be reordered. Control messages to one peer stay in order and never queue
    /// behind bulk messages.
    pub fn is_bulk(&self) -> bool {
        match self {
            Self::Entry(message) => message.is_bulk(),
            _ => self.get_shard_object().is_some() || self.is_copy_response(),
        }
    }

    /// Returns the object of a shard. A peer's bulk messages leave in ascending order of this value,
    /// so lane blocks, for which sources wait, go first, and then the oldest batch.
    pub fn get_shard_object(&self) -> Option<transfer::ObjectId> {
        match self {
            Self::Transfer(transfer::Message::Shard { object, .. }) => Some(*object),
            _ => None,
        }
    }

    /// Returns whether this is a repeated shard or a part of a whole copy. A faulty peer can request
    /// any number of those, so they yield to the messages for other peers.
    pub fn is_repeat(&self) -> bool {
        matches!(self, Self::Transfer(transfer::Message::Shard { kind, .. }) if *kind != transfer::SendKind::First)
            || self.is_copy_response()
    }

    fn is_copy_response(&self) -> bool {
        matches!(self, Self::Repair(repair::Message::Response { .. }))
    }
}

impl From<handoff::Message> for Message {
    fn from(message: handoff::Message) -> Self {
        Self::Handoff(Box::new(message))
    }
}
