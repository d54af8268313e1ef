//! The message in which a member describes itself and the cascade.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::api::RefusalReason;
use crate::ids::{BatchNumber, Epoch, MemberSet};

/// What a member states about itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OwnState {
    pub retired_batch: BatchNumber,
    /// It does not sign everything yet, and needs further batches to get there.
    pub is_abstaining: bool,
    pub is_disk_low: bool,
    /// Its disk completes no write, so it counts toward no quorum.
    pub is_disk_stalled: bool,
    /// Its own lane gets no further certificate in this epoch.
    pub is_lane_stopped: bool,
    /// The batches that its group has accepted and it has not decided.
    pub undecided_batch_count: u8,
    /// In the entry group, the packet hashes of all earlier epochs have expired.
    pub first_retained_epoch: Epoch,
    /// In the entry group, this directory version or a later one has the cascade active.
    pub activation_version: u64,
    /// The time that its processor has recently taken for one layer of one packet, or 0 if it keeps up.
    pub peel_nanoseconds: u32,
}

/// What a member concludes about its own group and all later ones.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CascadeHealth {
    pub unavailable: Option<RefusalReason>,
    /// The last batch that the exit group has certified.
    pub delivered_batch: BatchNumber,
    pub is_batch_requested: bool,
    /// The highest [`OwnState::undecided_batch_count`] of a group.
    pub undecided_batch_count: u8,
    /// The highest [`OwnState::peel_nanoseconds`] that f+1 members of one group reach.
    pub peel_nanoseconds: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Heartbeat {
    pub state: OwnState,
    pub cascade: CascadeHealth,
    /// The sender receives no heartbeats, so it counts as unreachable although its own arrive.
    pub is_isolated: bool,
    /// The sender receives from too few peers to work on a batch, so it counts toward no quorum.
    pub lacks_senders: bool,
    /// The members of its group from which the sender receives no heartbeats.
    pub unheard_members: MemberSet,
}
