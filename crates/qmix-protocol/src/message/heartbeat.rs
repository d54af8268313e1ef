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
    /// Its open epoch, and the lanes of that in which it signs no further block.
    pub closed_lanes: (Epoch, MemberSet),
    /// The batches that its group has accepted and it has not decided.
    pub undecided_batch_count: u8,
    /// In the entry group, the packet hashes of all earlier epochs have expired.
    pub first_retained_epoch: Epoch,
    /// In the entry group, this directory version or a later one has the cascade active.
    pub activation_version: u64,
    /// Its group has certified every batch up to this one.
    pub certified_batch: BatchNumber,
    /// The typical one-way delay of its links to its group.
    pub link_delay_ms: Option<u16>,
    /// In the entry group, the packets per 1,000 s that its controller allows each lane.
    pub lane_rate_millihertz: Option<u64>,
    pub slow_resource: Option<Resource>,
    /// The time that its processor needs for a packet, or 0 if it keeps up.
    pub packet_nanoseconds: u32,
    /// The time of the fastest of its latest writes, or 0 if that is short.
    pub write_ms: u32,
}

/// What delays a member's work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Resource {
    Processor,
    Disk,
    Link,
}

impl Resource {
    pub const ALL: [Self; 3] = [Self::Processor, Self::Disk, Self::Link];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Processor => "processor",
            Self::Disk => "disk",
            Self::Link => "link",
        }
    }
}

/// What the entry's admission needs to know of one group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GroupHealth {
    /// The group has certified every batch up to this one.
    pub certified_batch: BatchNumber,
    /// The (f+1)-th lowest [`OwnState::link_delay_ms`].
    pub link_delay_ms: Option<u16>,
    /// The values of the slowest member that the group needs.
    pub packet_nanoseconds: u32,
    pub write_ms: u32,
    /// The members that name each of [`Resource::ALL`] as slow.
    pub slow_members: [MemberSet; 3],
}

/// Measures the round trip between two members of a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Probe {
    Request { nonce: u64 },
    Response { nonce: u64 },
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
    /// The member's own group first.
    pub groups: Vec<GroupHealth>,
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
