//! The statements with which one gateway shows a source what f+1 entry members say now.
//!
//! The gateway puts its sources' nonces into a Merkle tree, and the members sign the root together
//! with their state. See `journal/signed-status.md`.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use qmix_crypto::{Digest, MerkleProof, Signature, hash_bytes};

use crate::api::RefusalReason;
use crate::committee::{Committee, Statement};
use crate::ids::{CascadeId, Epoch, MemberIndex};

/// A random value that a source draws for one connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StatusNonce(pub [u8; 16]);

impl StatusNonce {
    pub fn compute_leaf(&self) -> Digest {
        hash_bytes("qmix/status-nonce", &self.0)
    }
}

/// What a member would answer to a health check.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EntryStatus {
    /// The epoch for new packets, or the reason for which the member takes none.
    pub admission: Result<Epoch, RefusalReason>,
    pub directory_version: u64,
    /// `None` without reserve cascades, and while the member's set may be obsolete.
    pub open_set: Option<OpenSetSummary>,
}

/// What a source needs of an [`OpenSet`](crate::open_set::OpenSet), whose fields it has.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OpenSetSummary {
    pub cascades: Vec<CascadeId>,
    pub page_interval_ms: Option<u32>,
}

/// States that the signer had `status` after it had received `root`.
#[derive(BorshSerialize)]
pub struct StatusStatement<'a> {
    pub root: Digest,
    pub status: &'a EntryStatus,
}

impl Statement for StatusStatement<'_> {
    const DOMAIN: &'static str = "qmix/status";
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedStatus {
    pub status: EntryStatus,
    pub signature: Signature,
}

impl SignedStatus {
    pub fn is_valid(&self, committee: &Committee, member: MemberIndex, root: Digest) -> bool {
        let statement = StatusStatement { root, status: &self.status };
        committee.verify(member, &statement, &self.signature).is_some()
    }
}

/// The result of one round for one nonce. Decoding does not verify it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StatusProof {
    pub path: MerkleProof,
    pub statuses: BTreeMap<MemberIndex, SignedStatus>,
}

impl StatusProof {
    /// Returns the statuses if their members have signed all of them after `nonce` was drawn.
    pub fn verify(
        self,
        entry_committee: &Committee,
        nonce: StatusNonce,
    ) -> Option<BTreeMap<MemberIndex, EntryStatus>> {
        let root = self.path.compute_root(nonce.compute_leaf())?;
        let verify_status = |(member, signed): (MemberIndex, SignedStatus)| {
            signed.is_valid(entry_committee, member, root).then_some((member, signed.status))
        };
        self.statuses.into_iter().map(verify_status).collect()
    }

    /// Returns the epoch for which more than `fault_count` members state that they take packets.
    pub fn find_accepted_epoch(&self, fault_count: usize) -> Option<Epoch> {
        let epochs =
            || self.statuses.values().filter_map(|item| item.status.admission.clone().ok());
        epochs().filter(|&epoch| epochs().filter(|&item| item == epoch).count() > fault_count).max()
    }
}
