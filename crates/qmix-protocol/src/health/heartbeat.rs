//! The message in which a member describes itself, its peers and the cascade.

use borsh::{BorshDeserialize, BorshSerialize};

use super::Rank;
use crate::api::RefusalReason;
use crate::ids::{BatchNumber, MemberSet};

/// What a member states about itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OwnState {
    pub retired_batch: BatchNumber,
    /// It does not sign everything yet, and needs further batches to get there.
    pub is_abstaining: bool,
    /// It lacks keys or hashes, and cannot mix.
    pub is_lagging: bool,
    pub is_disk_low: bool,
    /// The size of its largest batch that is not retired, rounded up.
    pub max_batch_megabyte_count: u16,
    /// It computes nearly all the time, or f+1 members of the previous group are slow sources.
    pub is_saturated: bool,
    /// The members of its group from which it recently had a slow transfer.
    pub slow_sources: MemberSet,
    /// Its downloads take so long that its links could not carry twice as many.
    pub has_slow_links: bool,
    /// The batches that its group has accepted and it has not decided.
    pub undecided_batch_count: u8,
    /// The members that its plan assigns to the last layer.
    pub output_sources: MemberSet,
    /// The length of its transfer timeouts, in percent of their base value.
    pub timeout_percent: u16,
}

/// What a member concludes about its own group and all later ones.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CascadeHealth {
    pub unavailable: Option<RefusalReason>,
    /// The last batch that the exit group has certified.
    pub delivered_batch: BatchNumber,
    pub is_batch_requested: bool,
    /// A group has more saturated members and slow transfers than f faulty members can cause.
    pub is_saturated: bool,
    /// The highest [`OwnState::undecided_batch_count`] of a group.
    pub undecided_batch_count: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Heartbeat {
    pub state: OwnState,
    pub cascade: CascadeHealth,
    /// For each member of the sender's group, how strongly the sender wants it off the mixing plan.
    pub ranks: [Rank; 7],
    /// The sender receives no heartbeats, so it counts as unreachable although its own arrive.
    pub is_isolated: bool,
    pub requests_spare_workers: bool,
}
