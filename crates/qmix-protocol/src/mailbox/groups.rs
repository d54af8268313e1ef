//! Which relays serve the buckets of each cascade, whether it runs or is removed.

use std::sync::Arc;

use qmix_crypto::{CryptoError, Digest, PublicIdentity};

use crate::committee::Committee;
use crate::directory::{Directory, RelayDescriptor};
use crate::ids::{CascadeId, GroupIndex};

#[derive(Clone, Copy, Debug)]
pub struct BucketGroup<'a> {
    pub cascade: CascadeId,
    /// The exit group of the cascade, or of its custodian.
    pub relays: &'a [RelayDescriptor],
    group: GroupIndex,
    /// The exit members of a removed cascade.
    former_identities: Option<&'a [PublicIdentity]>,
}

impl BucketGroup<'_> {
    /// Builds the committee that certifies the cascade's batches.
    pub fn build_committee(&self, network: Digest) -> Result<Arc<Committee>, CryptoError> {
        let identities = match self.former_identities {
            Some(identities) => identities.to_vec(),
            None => self.relays.iter().map(|relay| relay.identity.clone()).collect(),
        };
        Committee::new(network, self.cascade, self.group, identities).map(Arc::new)
    }
}

impl Directory {
    pub fn get_bucket_group(&self, cascade: CascadeId) -> Option<BucketGroup<'_>> {
        let removed = self.removed_cascades.iter().find(|removed| removed.id == cascade);
        let groups =
            &self.get_cascade(removed.map_or(cascade, |removed| removed.custodian))?.groups;
        Some(BucketGroup {
            cascade,
            relays: groups.last()?,
            // Signatures cover the group's index, so a custodian has as many groups as the cascade had.
            group: GroupIndex(groups.len() as u8 - 1),
            former_identities: removed.map(|removed| &removed.exit_identities[..]),
        })
    }

    pub fn list_bucket_groups(&self) -> Vec<BucketGroup<'_>> {
        let removed_ids = self.removed_cascades.iter().map(|removed| removed.id);
        let ids = self.cascades.iter().map(|cascade| cascade.id).chain(removed_ids);
        ids.filter_map(|id| self.get_bucket_group(id)).collect()
    }
}
