//! What each message, job and write is about. This is all that the tracer knows of the protocol.
//!
//! A member handles several inputs in one poll, and does not say which caused which action. So the
//! tracer takes the input whose subject is closest to the action's.

use std::hash::{DefaultHasher, Hash, Hasher};

use qmix_protocol::blob::BlobId;
use qmix_protocol::context::encode;
use qmix_protocol::job::{DecryptedInput, EntryOutput, JobOutput, MixingOutput, TransferOutput};
use qmix_protocol::message::transfer::{ObjectId, Part};
use qmix_protocol::message::{agreement, entry, handoff, transfer};
use qmix_protocol::{BatchNumber, Message};

use super::trace::{MessageKey, Milestone};

/// No object has so many shards. The junk of a flood has random indexes.
const MAX_SHARD_INDEX: u32 = 1 << 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Topic {
    Agreement,
    /// A vote to end a view.
    Timeout,
    Slice(u8),
    /// A batch's input or output, or the signatures on those.
    Data,
    LaneBlock,
    /// It may concern any batch.
    Other,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Subject {
    pub batch: Option<u32>,
    pub topic: Topic,
}

/// A message that can be on a batch's path.
pub struct TracedMessage {
    pub subject: Subject,
    pub key: MessageKey,
    /// Distinguishes the shards that share `key`.
    pub shard_index: u32,
    pub is_request: bool,
}

impl Subject {
    const LANE_BLOCK: Self = Self { batch: None, topic: Topic::LaneBlock };

    pub fn new(batch: BatchNumber, topic: Topic) -> Self {
        Self { batch: Some(batch.0 as u32), topic }
    }

    /// Returns how likely an input with this subject caused an action with the subject `effect`.
    /// The result is 0 if it cannot have.
    pub fn rank_as_cause(self, effect: Self) -> u8 {
        use Topic::*;
        match (self.topic, effect.topic) {
            (Other, _) | (_, Other) | (LaneBlock, Data) | (Agreement, LaneBlock) => 1,
            (cause, Timeout) if cause != Timeout => 0,
            (Slice(_), Agreement) => 0,
            topics if self.batch == effect.batch => match topics {
                (cause, effect) if cause == effect => 4,
                (Timeout, Agreement) => 4,
                (Slice(_), Slice(_)) => 1,
                (Agreement | Timeout, _) | (_, Agreement) => 2,
                _ => 3,
            },
            // Batches are decided and filtered in order.
            (Agreement, Agreement) | (Data, Data) => {
                u8::from(self.batch.map(|batch| batch.wrapping_add(1)) == effect.batch)
            }
            _ => 0,
        }
    }

    pub fn from_milestone(batch: u32, milestone: Milestone) -> Self {
        let topic = if milestone == Milestone::Decision { Topic::Agreement } else { Topic::Data };
        Self { batch: Some(batch), topic }
    }

    pub fn from_blob(id: BlobId) -> Option<Self> {
        match id {
            BlobId::Block { .. } => Some(Self::LANE_BLOCK),
            BlobId::Input { batch } | BlobId::Hashes { batch } => {
                Some(Self::new(batch, Topic::Data))
            }
            _ => None,
        }
    }

    pub fn from_job(output: &JobOutput) -> Option<Self> {
        Some(match *output {
            JobOutput::Mixing(MixingOutput::Peeled { batch, slice, .. }) => {
                Self::new(batch, Topic::Slice(slice))
            }
            JobOutput::Mixing(
                MixingOutput::Filtered { batch, .. } | MixingOutput::Merged { batch, .. },
            )
            | JobOutput::Handoff(DecryptedInput { batch, .. })
            | JobOutput::Entry(EntryOutput::LaneCover { batch, .. }) => {
                Self::new(batch, Topic::Data)
            }
            JobOutput::Transfer(
                TransferOutput::Encoded { object, .. } | TransferOutput::Decoded { object, .. },
            ) => Self::from_object(object),
            JobOutput::Entry(EntryOutput::Verified { .. }) => Self::LANE_BLOCK,
            JobOutput::Entry(EntryOutput::Inclusion { .. }) | JobOutput::Repair(_) => return None,
            _ => Self { batch: None, topic: Topic::Other },
        })
    }

    fn from_object(object: ObjectId) -> Self {
        match object {
            ObjectId::Batch(batch, Part::Step { slice, .. }) => {
                Self::new(batch, Topic::Slice(slice))
            }
            ObjectId::Batch(batch, _) => Self::new(batch, Topic::Data),
            _ => Self::LANE_BLOCK,
        }
    }

    fn from_agreement(message: &agreement::Message) -> Option<Self> {
        use agreement::Message::*;
        Some(match message {
            Report(signed) => Self::new(signed.report.batch, Topic::Agreement),
            View { batch, message: agreement::ViewMessage::Timeout(_), .. } => {
                Self::new(*batch, Topic::Timeout)
            }
            Value { batch, .. } | View { batch, .. } => Self::new(*batch, Topic::Agreement),
            Decide { decision, .. } => {
                Self::new(decision.commits.statement.batch, Topic::Agreement)
            }
            _ => return None,
        })
    }

    fn from_handoff(message: &handoff::Message) -> Self {
        use handoff::Message::*;
        let position = match message {
            BatchSignature { statement, .. } | PublicationSignature { statement, .. } => {
                statement.position
            }
            Key { batch, .. } => return Self::new(*batch, Topic::Data),
            BatchCertificate(certificate) => certificate.statement.position,
            AcceptanceSignature { statement, .. } => statement.position,
            AcceptanceCertificate(certificate) => certificate.statement.position,
            _ => return Self { batch: None, topic: Topic::Other },
        };
        Self::new(position.number, Topic::Data)
    }
}

impl TracedMessage {
    /// Returns `None` for periodic messages, and for those of receipts, keys and recovery.
    pub fn from_message(message: &Message) -> Option<Self> {
        let subject = match message {
            Message::Transfer(message) => return Self::from_transfer(message),
            Message::Entry(entry::Message::Block(block)) => {
                let header = &block.header;
                return Some(Self::new(Subject::LANE_BLOCK, header.height, encode(header)));
            }
            Message::Agreement(message) => Subject::from_agreement(message)?,
            Message::Attestation(attestation) => Subject::new(attestation.batch, Topic::Data),
            Message::Handoff(message) => Subject::from_handoff(message),
            _ => return None,
        };
        (!message.is_bulk()).then(|| Self::new(subject, 0, encode(message)))
    }

    fn from_transfer(message: &transfer::Message) -> Option<Self> {
        let (object, shard_index) = match *message {
            transfer::Message::Shard { object, index, .. } if index < MAX_SHARD_INDEX => {
                (object, index)
            }
            transfer::Message::Header { object, .. }
            | transfer::Message::Request { object, .. }
            | transfer::Message::HeaderRequest { object } => (object, 0),
            _ => return None,
        };
        let height = if let ObjectId::Block { height, .. } = object { height } else { 0 };
        let identity = (std::mem::discriminant(message), encode(&object));
        let is_request = matches!(
            message,
            transfer::Message::Request { .. } | transfer::Message::HeaderRequest { .. }
        );
        Some(Self {
            shard_index,
            is_request,
            ..Self::new(Subject::from_object(object), height, identity)
        })
    }

    fn new(subject: Subject, height: u64, identity: impl Hash) -> Self {
        let mut hasher = DefaultHasher::new();
        identity.hash(&mut hasher);
        let sequence = subject.batch.unwrap_or(height as u32);
        Self {
            subject,
            key: MessageKey { sequence, hash: hasher.finish() as u16 },
            shard_index: 0,
            is_request: false,
        }
    }
}
