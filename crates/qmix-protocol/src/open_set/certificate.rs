//! Votes on an open set, and the certificate that they form for its successor.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use qmix_crypto::Signature;

use super::successor::derive_successor;
use super::{OpenSet, Rank};
use crate::committee::{Committee, Statement};
use crate::directory::{Directory, MAX_CASCADE_COUNT};
use crate::ids::{CascadeId, MemberIndex};

/// Upper bound on the encoding of a valid certificate.
pub const MAX_CERTIFICATE_BYTES: usize = 64 << 10;

/// What a member has found out about a cascade.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub enum Condition {
    /// The member's directory lacks it.
    #[default]
    Unlisted,
    /// It cannot take packets, or has finished closing.
    Unavailable,
    /// It takes packets, but the directory deactivates it.
    Draining,
    /// It takes packets, or would if it were opened.
    Ready,
    /// It is ready, and the directory lists it as active.
    Pinned,
}

/// One entry member's opinion on the successor of the set with rank `base`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    pub base: Rank,
    /// The number of cascades that should be open and not closing.
    pub open_count: u32,
    pub page_interval_ms: Option<u32>,
    /// The set should get a successor even if nothing else changes.
    pub is_renewal_due: bool,
    pub conditions: BTreeMap<CascadeId, Condition>,
}

impl Statement for Vote {
    const DOMAIN: &'static str = "qmix/open-set-vote";
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedVote {
    pub vote: Vote,
    pub signature: Signature,
}

impl SignedVote {
    pub(super) fn is_valid(&self, entry_committee: &Committee, member: MemberIndex) -> bool {
        self.vote.conditions.len() <= MAX_CASCADE_COUNT
            && entry_committee.verify(member, &self.vote, &self.signature).is_some()
    }
}

/// Votes of 2f+1 or more members of one entry group, which determine a successor of `base`. The
/// members need not agree, so no leader is needed. Decoding does not verify it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OpenSetCertificate {
    /// An honest member votes only on a set that it has verified.
    pub base: OpenSet,
    /// The cascade whose entry group has voted.
    pub cascade: CascadeId,
    pub votes: BTreeMap<MemberIndex, SignedVote>,
}

impl OpenSetCertificate {
    /// Like [`Self::verify`], with the entry group that `directory` lists. It takes under 1 ms.
    pub fn verify_with_directory(self, directory: &Directory) -> Option<CertifiedOpenSet> {
        let cascade = directory.get_cascade(self.cascade)?;
        self.verify(&cascade.build_entry_committee(directory.network).ok()?)
    }

    /// Requires valid votes on `base` of 2f+1 members, which change or renew it. `entry_committee`
    /// must be that of `self.cascade`.
    pub fn verify(self, entry_committee: &Committee) -> Option<CertifiedOpenSet> {
        let base_rank = self.base.compute_rank();
        let is_valid = |(&member, signed): (_, &SignedVote)| {
            signed.vote.base == base_rank && signed.is_valid(entry_committee, member)
        };
        if self.cascade != entry_committee.cascade
            || self.votes.len() < entry_committee.quorum_size()
            || !self.votes.iter().all(is_valid)
        {
            return None;
        }
        let votes = Vec::from_iter(self.votes.values().map(|signed| &signed.vote));
        let set = derive_successor(&self.base, &votes, entry_committee.fault_count())?;
        Some(CertifiedOpenSet { rank: set.compute_rank(), set, certificate: Some(self) })
    }
}

/// A set that follows from a valid certificate or from the directory. Only this module creates one.
#[derive(Clone, Debug, PartialEq, Eq, derive_more::Deref)]
pub struct CertifiedOpenSet {
    #[deref]
    set: OpenSet,
    rank: Rank,
    certificate: Option<OpenSetCertificate>,
}

impl CertifiedOpenSet {
    /// Returns the set that applies before the first certificate, or `None` if `directory` has no
    /// reserve cascade.
    pub fn build_initial(directory: &Directory) -> Option<Self> {
        let set = OpenSet::build_initial(directory)?;
        Some(Self { rank: set.compute_rank(), set, certificate: None })
    }

    pub fn get_rank(&self) -> Rank {
        self.rank
    }

    /// Returns whether `other` replaces this set.
    pub fn is_older_than(&self, other: &Self) -> bool {
        self.rank < other.rank
    }

    /// Returns `None` for the initial set.
    pub fn get_certificate(&self) -> Option<&OpenSetCertificate> {
        self.certificate.as_ref()
    }
}
