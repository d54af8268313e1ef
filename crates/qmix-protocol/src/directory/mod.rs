//! The signed list of relays, cascades, mailboxes and parameters.

mod authorities;
pub mod capacity;
mod encoding;
mod error;
mod large_packets;
mod list_limits;
mod names;
mod parameters;
mod replies;
mod signed;
mod validation;

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::num::NonZeroU32;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qmix_crypto::{CryptoError, Digest, LayerLayout, MailboxPublicKey, PublicIdentity};
use serde::{Deserialize, Serialize};

pub use authorities::{Authorities, AuthorityKey, AuthoritySet};
pub use error::DirectoryError;
pub use list_limits::MAX_CASCADE_COUNT;
pub use names::{compute_skeletons, fold_name};
pub use parameters::Parameters;
pub use replies::ReplyCascade;
pub use signed::{MAX_DIRECTORY_BYTES, SignedDirectory};
pub use validation::{validate_address, validate_name};

use crate::committee::Committee;
use crate::ids::{BatchNumber, BucketIndex, CascadeId, GroupIndex};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Directory {
    /// Random identifier of the network, which every signature covers.
    pub network: Digest,
    pub version: u64,
    pub cascades: Vec<Cascade>,
    /// Buckets are numbered `0..bucket_count`. The count never decreases.
    pub bucket_count: u32,
    /// A newsroom that has replaced its key has several entries with one name. The last is current.
    pub mailboxes: Vec<Mailbox>,
    pub removed_cascades: Vec<RemovedCascade>,
    /// Every set of authority keys that the network has had, oldest first. Empty until they change.
    pub authority_sets: Vec<AuthoritySet>,
    /// Sources read the replies of all these cascades, and newsrooms post to the last.
    pub reply_cascades: Vec<ReplyCascade>,
    /// Replies may have alternated among the reply cascades up to this one. Encoded among the named values
    /// of the first cascade.
    pub resumed_reply_cascade: Option<CascadeId>,
    /// The cascades whose buckets no relay serves any more.
    pub ended_cascades: Vec<EndedCascade>,
    /// The addresses from which bridges connect to relays, which give each a quota of connections.
    /// Encoded among the named values of the first cascade.
    pub bridge_addresses: BTreeSet<IpAddr>,
}

/// Only `state`, `admission_rate` with its override, the page intervals and the members' addresses and
/// bandwidths may change between directory versions.
/// To replace a member, the authority adds a cascade with the new membership and drains the old one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cascade {
    pub id: CascadeId,
    pub state: CascadeState,
    pub parameters: Parameters,
    /// The members of each group, entry group first. A relay may serve several cascades.
    #[borsh(deserialize_with = "list_limits::decode_groups")]
    pub groups: Vec<Vec<RelayDescriptor>>,
}

/// A cascade whose members have stopped. The exit group of `custodian` serves its buckets.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RemovedCascade {
    pub id: CascadeId,
    /// The members that signed its batches.
    pub exit_identities: Vec<PublicIdentity>,
    pub last_batch: BatchNumber,
    pub custodian: CascadeId,
    /// The version that removed it, if it had not drained. Tips may then be lost, or in batches after
    /// `last_batch`. Encoded among the named values of `custodian`.
    #[borsh(skip)]
    pub undrained_version: Option<u32>,
}

/// The record from which an inbox learns that it lacks batches that it can no longer fetch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EndedCascade {
    pub id: CascadeId,
    /// No later batch holds a tip. `None` if the cascade was removed before it had drained.
    pub last_batch: Option<BatchNumber>,
    /// The cascade has no tip for a key that this directory version or a later one added.
    pub ended_version: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum CascadeState {
    /// Sources choose it for new packets.
    Active,
    /// It refuses new packets and keeps its keys current.
    Standby,
    /// Sources choose it until it has closed its epoch. Then it only serves its buckets.
    Draining,
    /// It takes packets while the [open set](crate::open_set) has it. Encoded as `Standby` with a named
    /// value, so that clients of release 0.4 read it as that.
    Reserve,
}

impl CascadeState {
    /// Returns whether the cascade can take packets under this directory version.
    pub fn is_in_use(self) -> bool {
        matches!(self, Self::Active | Self::Reserve)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RelayDescriptor {
    pub name: String,
    pub identity: PublicIdentity,
    /// `host:port` for other relays.
    pub peer_address: String,
    /// `host:port` of the HTTPS interface.
    pub public_address: String,
    /// The bandwidth of its link in each direction. Descriptors from before release 0.3 state none.
    /// Encoded in the extension.
    #[borsh(skip)]
    pub bandwidth_mbit: Option<NonZeroU32>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Mailbox {
    pub name: String,
    /// The bucket never changes.
    pub bucket: BucketIndex,
    pub sealing_key: MailboxPublicKey,
    /// The Ed25519 key that signs the newsroom's acknowledgements.
    pub acknowledgement_key: [u8; 32],
    /// The directory version that first listed the mailbox.
    pub added_version: u64,
    pub state: MailboxState,
    /// The highest version of the tip seal that the newsroom opens. Encoded in the extension.
    #[borsh(skip)]
    pub seal_version: u8,
    /// The key was open until the version that added its successor. Encoded in the extension.
    #[borsh(skip)]
    pub is_closed_by_replacement: bool,
}

/// A mailbox never returns to `Open`, and never leaves `Retired`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum MailboxState {
    Open,
    /// Sources refuse it, and it no longer holds back deletion.
    Retired,
    /// Sources refuse it, but relays keep the tips of sources that have an older version.
    Closed,
}

impl Directory {
    pub fn get_cascade(&self, id: CascadeId) -> Option<&Cascade> {
        self.cascades.iter().find(|cascade| cascade.id == id)
    }

    pub fn is_cascade_active(&self, id: CascadeId) -> bool {
        self.get_cascade(id).is_some_and(|cascade| cascade.state == CascadeState::Active)
    }

    /// Returns whether an [open set](crate::open_set) determines the cascades that take packets.
    pub fn has_reserve_cascade(&self) -> bool {
        self.cascades.iter().any(|cascade| cascade.state == CascadeState::Reserve)
    }

    /// Returns the entry with the newest key of the mailbox called `name`.
    pub fn get_mailbox(&self, name: &str) -> Option<&Mailbox> {
        self.mailboxes.iter().rfind(|mailbox| mailbox.name == name)
    }

    /// Iterates over the identifiers of the running, removed and ended cascades.
    pub fn iter_cascade_ids(&self) -> impl Iterator<Item = CascadeId> {
        (self.cascades.iter().map(|cascade| cascade.id))
            .chain(self.removed_cascades.iter().map(|removed| removed.id))
            .chain(self.ended_cascades.iter().map(|ended| ended.id))
    }

    /// Returns the number of times that the authority keys have changed.
    pub fn count_successions(&self) -> usize {
        self.authority_sets.len().saturating_sub(1)
    }
}

impl Cascade {
    /// Builds the committee of every group. Keep the result: it caches verifications.
    pub fn build_committees(&self, network: Digest) -> Result<Vec<Arc<Committee>>, CryptoError> {
        let build = |group| self.build_committee(network, GroupIndex(group)).map(Arc::new);
        (0..self.groups.len() as u8).map(build).collect()
    }

    pub fn build_entry_committee(&self, network: Digest) -> Result<Committee, CryptoError> {
        self.build_committee(network, GroupIndex(0))
    }

    fn build_committee(
        &self,
        network: Digest,
        group: GroupIndex,
    ) -> Result<Committee, CryptoError> {
        let members = self.groups[group.index()].iter();
        let identities = members.map(|member| member.identity.clone()).collect();
        let mut committee = Committee::new(network, self.id, group, identities)?;
        committee.layout =
            LayerLayout::with_order(committee.fault_count(), self.parameters.layer_order)?;
        committee.packet_size = self.parameters.get_packet_size();
        Ok(committee)
    }
}
