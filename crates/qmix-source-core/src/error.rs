//! The reasons for which a tip has no receipt.

use qmix_crypto::{MAX_PART_BYTES, MAX_TIP_BYTES};
use qmix_protocol::CascadeId;
use qmix_protocol::api::RefusalReason;

use crate::Packet;

/// The cause of a failed [`crate::Operation`], which only the driver interprets.
pub type DriverError = Box<dyn std::error::Error + Send + Sync>;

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
    #[error("the network never took the tip, so it must be sent again")]
    Excluded,
    #[error(
        "the newsroom gets the first {saved_count} of the tip's {part_count} parts, and the others \
         cannot be sent"
    )]
    PartlySent { saved_count: usize, part_count: usize },
    /// The packet's epoch is no longer retained, or too few members of its removed cascade answer.
    #[error(
        "the relays can no longer say whether they took the tip, so it may have arrived and is not sent again"
    )]
    Expired,
    /// A sealed tip does not name its recipient, so the user must rule out `names`.
    #[error("the stored tip may be for {names:?}, which closed or replaced their keys")]
    UncertainRecipient { names: Vec<String> },
    #[error("the stored tip's mailbox closed or replaced its key")]
    ClosedRecipient,
    #[error(
        "the stored tip was written for Tor or another proxy, and never leaves without one; use the \
         Tor edition, or set `proxy` in client.toml"
    )]
    ProxyRequired,
    #[error(
        "an earlier release stored the tip, and did not record whether it was written for Tor; use \
         Tor, or pass --allow-direct to send it without a proxy"
    )]
    UnknownRoute,
    #[error("outbox: {0}")]
    Outbox(#[source] DriverError),
}

impl SendError {
    /// Returns the reason for a reader who does not know how the network works.
    pub fn to_plain_text(&self) -> String {
        use InputError::{RepliesUnsupported, RetiredMailbox};
        match self {
            Self::Refused(error) => error.to_plain_text(),
            Self::Outbox(error) => format!("this computer cannot store packets ({error})"),
            Self::Input(RetiredMailbox { .. }) | Self::ClosedRecipient => {
                "the newsroom has closed or changed its key; if it is still listed, write the tip again".into()
            }
            Self::Input(RepliesUnsupported { .. }) => {
                "this newsroom cannot answer or receive follow-ups; write it a new tip instead".into()
            }
            _ => self.to_string(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InputError {
    #[error("the tip has {length} bytes; expected 1 to {MAX_TIP_BYTES}")]
    TipLength { length: usize },
    #[error("the text has {length} bytes; expected 1 to {limit} for this mailbox")]
    TextLength { length: usize, limit: usize },
    #[error("mailbox {name:?} is not among the {mailbox_count} mailboxes of the directory")]
    UnknownMailbox { name: String, mailbox_count: usize },
    #[error("mailbox {name:?} is closed and takes no more tips")]
    RetiredMailbox { name: String },
    #[error("the directory lists an invalid key for mailbox {name:?}")]
    InvalidMailboxKey { name: String },
    #[error("the sealed tip in the outbox is damaged: {0}")]
    InvalidStoredEntry(qmix_crypto::CryptoError),
    #[error("the tip has {length} bytes; expected 1 to {MAX_PART_BYTES} with a passphrase")]
    ThreadTipLength { length: usize },
    #[error(
        "mailbox {name:?} cannot reply or receive follow-ups; send the tip without a passphrase"
    )]
    RepliesUnsupported { name: String },
    #[error(
        "the same tip is already waiting, as tip {number}; to send it with another passphrase, \
         discard that tip first"
    )]
    RepeatedTip { number: u32 },
    #[error("the same tip is already saved, as tip {number}, and the newsroom gets it once")]
    SavedTip { number: u32 },
    #[error(
        "another run of qmix has or had the same tip, and may deliver it; if you have discarded it \
         there, change the text to send it from here"
    )]
    ForeignTip,
    #[error(
        "a `qmix source send` that may have the same tip was suspended or slow; continue or end it, \
         and send this tip afterwards only if it is another"
    )]
    StalledCommand,
    #[error(
        "the text contains a passphrase of seven words, with which the newsroom could read your \
         answers and write as you; remove those words"
    )]
    PassphraseInTip,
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
    #[error("cascade {cascade}: its relays must upgrade before they take this program's packets")]
    RelaysOutdated { cascade: CascadeId },
    #[error("the directory has no active cascade")]
    NoActiveCascade,
    #[error("the directory has no active cascade of large packets")]
    NoLargeCascade,
    #[error("the directory does not list cascade {cascade}")]
    UnknownCascade { cascade: CascadeId },
    #[error("the relays use directory version {required_version}; the mirror has only {version}")]
    DirectoryOutdated { version: u64, required_version: u64 },
    #[error("mailbox {name:?} is new and opens with a later epoch")]
    MailboxNotOpen { name: String },
    #[error("mailbox {name:?} has closed its key, and has no new one yet")]
    MailboxClosed { name: String },
    #[error("the timeout expired or the command was interrupted before the packet was posted")]
    Stopped,
    #[error("the directory is older than the stored tip")]
    RecipientNotListed,
    #[error("the parts of a long tip leave only with `qmix source serve`")]
    LongTip,
    #[error(
        "the page holds this tip back, since a follow-up could be traced now; decide with `qmix source serve`"
    )]
    HeldTip,
}

impl RefusalError {
    pub(crate) fn to_plain_text(&self) -> String {
        let text = match self {
            Self::Refusing { reason: RefusalReason::Overloaded, .. } => "the network is busy",
            Self::Unreachable { .. } | Self::Stopped => {
                "the network cannot be reached; check your internet connection, and Tor or another \
                 SOCKS5 proxy if you use one"
            }
            Self::RelaysOutdated { .. } => "the network is not yet upgraded for this program",
            Self::MailboxNotOpen { .. } => {
                "the newsroom's key is new and opens within about a minute"
            }
            Self::MailboxClosed { .. } => "the newsroom has closed its key and has no new one yet",
            Self::HeldTip => "a long tip or a follow-up could be traced now",
            _ => "a part of the network is out of service",
        };
        text.into()
    }

    pub(crate) fn is_overload(&self) -> bool {
        matches!(self, Self::Refusing { reason: RefusalReason::Overloaded, .. })
    }

    /// Returns whether the network took a cover packet instead of the tip.
    pub(crate) fn depends_on_recipient(&self) -> bool {
        matches!(
            self,
            Self::MailboxNotOpen { .. }
                | Self::MailboxClosed { .. }
                | Self::RecipientNotListed
                | Self::HeldTip
        )
    }
}
