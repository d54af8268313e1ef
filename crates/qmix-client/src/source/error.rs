//! The reasons for which a tip has no receipt.

use qmix_crypto::MAX_TIP_BYTES;
use qmix_protocol::CascadeId;
use qmix_protocol::api::RefusalReason;

use super::Packet;
use crate::files::FileError;

#[derive(Debug, thiserror::Error)]
pub enum SendError {
    #[error(transparent)]
    Input(#[from] InputError),
    /// Nothing was posted.
    #[error("refused: {0}")]
    Refused(#[from] RefusalError),
    /// The packet was posted and may be delivered. Sending the tip again in a new packet could let
    /// an observer link both to the sender.
    #[error("the packet was posted but has no receipt: {reason}")]
    Pending { packet: Packet, reason: String },
    /// The packet will never be delivered, and the tip's text is not available for a new one.
    #[error("the packet's epoch closed without it, so the tip must be sent again")]
    Excluded,
    #[error("outbox: {0}")]
    Outbox(#[from] FileError),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InputError {
    #[error("the tip has {length} bytes; expected 1 to {MAX_TIP_BYTES}")]
    TipLength { length: usize },
    #[error("mailbox {name:?} is not among the {mailbox_count} mailboxes of the directory")]
    UnknownMailbox { name: String, mailbox_count: usize },
    #[error("mailbox {name:?} is retired")]
    RetiredMailbox { name: String },
    #[error("the directory lists an invalid key for mailbox {name:?}")]
    InvalidMailboxKey { name: String },
}

/// Why no cascade takes a packet now.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RefusalError {
    #[error("cascade {cascade}: {reason}")]
    Refusing { cascade: CascadeId, reason: RefusalReason },
    #[error("cascade {cascade}: more than {fault_count} entry members are unreachable ({cause})")]
    Unreachable { cascade: CascadeId, fault_count: usize, cause: String },
    #[error("cascade {cascade}: the entry members disagree on the epoch")]
    EpochDisputed { cascade: CascadeId },
    #[error("the directory has no active cascade")]
    NoActiveCascade,
    #[error("the directory does not list cascade {cascade}")]
    UnknownCascade { cascade: CascadeId },
    #[error("the relays use directory version {required_version}; the mirror has only {version}")]
    DirectoryOutdated { version: u64, required_version: u64 },
    #[error("mailbox {name:?} is new and opens with a later epoch")]
    MailboxNotOpen { name: String },
    #[error("the timeout expired or the command was interrupted before the packet was posted")]
    Stopped,
}
