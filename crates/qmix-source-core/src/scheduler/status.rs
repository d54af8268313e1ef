//! What a scheduler shows its user.

use qmix_crypto::TipId;
use serde::Serialize;

use crate::{ContentKind, EntryName, TracingRisk};

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "state", content = "reason", rename_all = "snake_case")]
pub enum TipState {
    /// Nothing is posted. The tip waits for a slot, or for the health check in its slot.
    Queued,
    /// Like `Queued`, after the network refused the tip's last slot.
    Refused(String),
    /// The tip's next packet can be linked to another one. It waits until the risk ends, or for
    /// [`crate::SchedulerCore::accept_tracing_risk`].
    Traceable(TracingRisk),
    /// A packet of the tip may have been posted, and has no receipt yet.
    Pending,
    Saved,
    /// The tip will not be delivered.
    Failed(String),
    /// The tip waits for [`crate::SchedulerCore::confirm_tip`], because it may be for one of these mailboxes,
    /// which have closed or replaced their keys.
    UncertainRecipient(Vec<String>),
    /// The tip waits for [`crate::SchedulerCore::confirm_tip`], because it may have been delivered.
    Expired,
    /// The tip waits for [`crate::SchedulerCore::confirm_tip`], because it may have been written for a
    /// proxy, or a run with one has started while only this process had its text. See [`SendError::UnknownRoute`].
    UnknownRoute,
    /// The tip is discarded, but a later run would send it, because its entry cannot be removed yet.
    Undeleted(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct TipStatus {
    /// The tip's identifier, or the name of an earlier run's outbox entry.
    pub id: TipId,
    /// Stays the same in later runs, and differs for each tip.
    #[serde(with = "hex")]
    pub entry_name: EntryName,
    /// The number of queued tips that take a slot before this one. `None` unless it waits for a slot.
    pub queue_index: Option<usize>,
    /// Increases with each tip, and stays the same in later runs.
    pub number: u32,
    /// `None` for a tip of an earlier run.
    pub mailbox: Option<String>,
    pub kind: ContentKind,
    /// The index of the part that is being sent, and the number of parts.
    pub progress: (usize, usize),
    /// All remaining parts leave in one large packet.
    pub is_large: bool,
    /// A packet of the current part may have been posted.
    pub has_packet: bool,
    /// The outbox keeps a record of the saved tip, for the command that stored it.
    pub is_unreported: bool,
    #[serde(flatten)]
    pub state: TipState,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct SchedulerStatus {
    /// Oldest first.
    pub tips: Vec<TipStatus>,
    /// `None` without cover.
    pub next_slot_seconds: Option<f64>,
    pub slot_interval_seconds: Option<f64>,
    /// The estimated times until the next packet of a tip, and between two such packets.
    pub next_tip_seconds: Option<f64>,
    pub tip_interval_seconds: Option<f64>,
    /// The mean time between two large cover packets. `None` without those.
    pub large_interval_seconds: Option<f64>,
    /// The network has an active or draining cascade of large packets.
    pub takes_large_packets: bool,
    /// The interval is longer than configured, because of an overload.
    pub is_slowed: bool,
    /// While there is one, long tips and follow-ups wait.
    pub tracing_risk: Option<TracingRisk>,
    /// The number of stored tips that this scheduler does not send, because they require a proxy.
    pub proxy_tip_count: usize,
    /// The number of stored tips that another process is sending.
    pub locked_tip_count: usize,
    /// The number of saved tips whose record waits for `qmix source resume`.
    pub unreported_tip_count: usize,
    /// One for each entry that cannot be read or locked.
    pub outbox_errors: Vec<String>,
    pub saved_cover_count: u64,
    /// The reason for which the latest slot was refused, if it was.
    pub refusal: Option<String>,
}

/// See the fields of [`SchedulerStatus`] with the same names.
pub struct UnclaimedCounts {
    pub proxy_tip_count: usize,
    pub locked_tip_count: usize,
    pub unreported_tip_count: usize,
}
