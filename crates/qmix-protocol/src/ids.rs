//! Identifiers and the monotonic time type.

use std::fmt;
use std::ops::Add;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// Defines an integer newtype that is encoded and displayed as its value.
#[macro_export]
macro_rules! define_identifier {
    ($(#[$documentation:meta])* $name:ident($integer:ty)) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
        #[derive(serde::Serialize, serde::Deserialize)]
        pub struct $name(pub $integer);

        impl $name {
            /// Returns the successor, saturating.
            pub fn next(self) -> Self {
                Self(self.0.saturating_add(1))
            }

            /// Returns the predecessor, or `None` for 0.
            pub fn previous(self) -> Option<Self> {
                self.0.checked_sub(1).map(Self)
            }

            /// Returns the value as an array index.
            pub fn index(self) -> usize {
                self.0 as usize
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                std::fmt::Display::fmt(&self.0, formatter)
            }
        }
    };
}

define_identifier!(
    /// Names a cascade. The members of a cascade never change, and an identifier is never reused.
    CascadeId(u32)
);
define_identifier!(
    /// Position of a group in its cascade; 0 is the entry.
    GroupIndex(u8)
);
define_identifier!(
    /// Position of a member in its group. An entry member's lane has the same index.
    MemberIndex(u8)
);
define_identifier!(
    /// Batch 0 is the key ceremony and has no packets. A batch keeps its number in every group.
    BatchNumber(u64)
);
define_identifier!(
    /// Lifetime of one set of layer keys. Epoch 0 starts with batch 1.
    Epoch(u64)
);
define_identifier!(
    /// Names a bucket of mailboxes.
    BucketIndex(u32)
);

impl BatchNumber {
    /// The batch in which a group decides its first layer seeds.
    pub const CEREMONY: Self = Self(0);
}

/// Names a client's request at one member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u64);

/// A member of this cascade.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Peer {
    pub group: GroupIndex,
    pub member: MemberIndex,
}

/// A set of members of one group, as a bit mask. Indexes above 7 are never contained.
#[derive(
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct MemberSet(pub u8);

impl MemberSet {
    pub const EMPTY: Self = Self(0);

    /// Returns the members `0..member_count`.
    pub fn all(member_count: usize) -> Self {
        (0..member_count as u8).map(MemberIndex).collect()
    }

    pub fn of(member: MemberIndex) -> Self {
        Self(1u8.checked_shl(member.0.into()).unwrap_or(0))
    }

    pub fn contains(self, member: MemberIndex) -> bool {
        !self.intersection(Self::of(member)).is_empty()
    }

    pub fn insert(&mut self, member: MemberIndex) {
        *self = self.union(Self::of(member));
    }

    pub fn remove(&mut self, member: MemberIndex) {
        *self = self.difference(Self::of(member));
    }

    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn intersection(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    pub fn difference(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Iterates in ascending order.
    pub fn iter(self) -> impl Iterator<Item = MemberIndex> + Clone {
        (0..8).map(MemberIndex).filter(move |&member| self.contains(member))
    }

    /// Leaves out the empty set.
    pub fn iter_subsets(self) -> impl Iterator<Item = Self> {
        (1..=self.0).map(Self).filter(move |subset| subset.difference(self).is_empty())
    }
}

impl FromIterator<MemberIndex> for MemberSet {
    fn from_iter<I: IntoIterator<Item = MemberIndex>>(members: I) -> Self {
        members.into_iter().map(Self::of).fold(Self::EMPTY, Self::union)
    }
}

impl fmt::Debug for MemberSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_set().entries(self.iter().map(|member| member.0)).finish()
    }
}

/// Monotonic time since the driver started. It is never stored or sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Time(pub Duration);

impl Time {
    /// Returns the time elapsed since `earlier`, or zero if `earlier` is later.
    pub fn since(self, earlier: Time) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}

impl Add<Duration> for Time {
    type Output = Time;

    fn add(self, duration: Duration) -> Time {
        Time(self.0.saturating_add(duration))
    }
}
