//! The newest directory, indexed for sending.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};

use qmix_crypto::PublicIdentity;
use qmix_protocol::committee::Committee;
use qmix_protocol::directory::{
    Cascade, CascadeState, Directory, Mailbox, MailboxState, RelayDescriptor,
};
use qmix_protocol::{CascadeId, GroupIndex, MemberSet};

use crate::InputError;
use crate::epoch::VerificationCache;
use crate::health::cascade_history::CascadeHistory;
use crate::source::Network;

impl Network {
    /// Returns the identities of the entry group of cascade `id`, or none if neither the current
    /// directory nor the cached one lists it.
    pub fn find_entry_identities(&self, id: CascadeId) -> Vec<PublicIdentity> {
        let view = self.get_view();
        let mut directories = std::iter::once(&view.directory).chain(&self.cached_directory);
        let members = directories.find_map(|directory| directory.get_cascade(id)?.groups.first());
        members.into_iter().flatten().map(|relay| relay.identity.clone()).collect()
    }
}

/// One directory version.
pub(crate) struct DirectoryView {
    pub directory: Arc<Directory>,
    /// A linear search would take a time that depends on the recipient.
    mailbox_indexes: Arc<HashMap<String, usize>>,
    /// The index of the key that each mailbox has replaced, if any.
    predecessor_indexes: Arc<[Option<usize>]>,
    /// Built on first use, in the directory's order.
    cascades: Vec<OnceLock<Option<Arc<CascadeView>>>>,
}

impl DirectoryView {
    pub fn new(directory: Arc<Directory>) -> Arc<Self> {
        let mut mailbox_indexes = HashMap::new();
        let names = directory.mailboxes.iter().map(|mailbox| mailbox.name.clone());
        let predecessor_indexes =
            names.zip(0..).map(|(name, index)| mailbox_indexes.insert(name, index)).collect();
        let cascades = vec![OnceLock::new(); directory.cascades.len()];
        let mailbox_indexes = mailbox_indexes.into();
        Arc::new(Self { directory, mailbox_indexes, predecessor_indexes, cascades })
    }

    /// The result shares the indexes and the verified certificates with `self`.
    pub fn clone_without_history(&self) -> Arc<Self> {
        let clone_cascade = |view: &Arc<CascadeView>| {
            Arc::new(CascadeView {
                entry_members: view.entry_members.clone(),
                committees: view.committees.clone(),
                cache: view.cache.clone(),
                history: CascadeHistory::default(),
                ..**view
            })
        };
        let cascades = self.directory.cascades.iter();
        Arc::new(Self {
            directory: self.directory.clone(),
            mailbox_indexes: self.mailbox_indexes.clone(),
            predecessor_indexes: self.predecessor_indexes.clone(),
            cascades: cascades
                .map(|item| self.get_cascade(item.id).map(clone_cascade).into())
                .collect(),
        })
    }

    pub fn find_mailbox(&self, name: &str) -> Result<&Mailbox, InputError> {
        let mailboxes = &self.directory.mailboxes;
        match self.mailbox_indexes.get(name).map(|&index| &mailboxes[index]) {
            Some(mailbox) if mailbox.state == MailboxState::Open => Ok(mailbox),
            Some(_) => Err(InputError::RetiredMailbox { name: name.into() }),
            None => Err(InputError::UnknownMailbox {
                name: name.into(),
                mailbox_count: mailboxes.len(),
            }),
        }
    }

    /// Like [`Self::find_mailbox`], but returns a replaced key that was still open in `version`. All
    /// sources of an epoch then use the same key, whichever later versions a mirror has given them.
    pub fn find_mailbox_at(&self, name: &str, version: u64) -> Result<&Mailbox, InputError> {
        let (mut mailbox, mut index) = (self.find_mailbox(name)?, self.mailbox_indexes[name]);
        while mailbox.added_version > version
            && let Some(predecessor_index) = self.predecessor_indexes[index]
            && let predecessor = &self.directory.mailboxes[predecessor_index]
            && predecessor.is_closed_by_replacement
            && predecessor.state == MailboxState::Closed
        {
            (mailbox, index) = (predecessor, predecessor_index);
        }
        Ok(mailbox)
    }

    /// Iterates over the cascades of large packets, or over the standard ones.
    fn iter_cascades(&self, is_large: bool) -> impl Iterator<Item = &Cascade> {
        self.directory.cascades.iter().filter(move |item| item.has_large_packets() == is_large)
    }

    /// Returns the active and reserve cascades of one packet size, and the others.
    pub fn partition_cascades(&self, is_large: bool) -> (Vec<CascadeId>, Vec<CascadeId>) {
        let list_ids = |is_in_use| {
            self.iter_cascades(is_large)
                .filter(|item| item.state.is_in_use() == is_in_use)
                .map(|item| item.id)
                .collect()
        };
        (list_ids(true), list_ids(false))
    }

    pub fn iter_draining_ids(&self, is_large: bool) -> impl Iterator<Item = CascadeId> {
        let cascades = self.iter_cascades(is_large);
        cascades.filter(|cascade| cascade.state == CascadeState::Draining).map(|cascade| cascade.id)
    }

    /// Returns whether this version is from before the cascade `id` was added, which it does not
    /// list. `listing_version` is a version that lists it, or 0 if none is known.
    pub fn precedes_cascade(&self, id: CascadeId, listing_version: u64) -> bool {
        if listing_version > 0 {
            return self.directory.version < listing_version;
        }
        // A new cascade has a higher identifier than all earlier ones.
        self.directory.iter_cascade_ids().all(|known_id| known_id < id)
    }

    /// Returns `None` if the cascade is not listed or has an invalid member key.
    pub fn get_cascade(&self, id: CascadeId) -> Option<&Arc<CascadeView>> {
        let index = self.directory.cascades.iter().position(|cascade| cascade.id == id)?;
        let cascade = &self.directory.cascades[index];
        let build_view = || {
            Some(Arc::new(CascadeView {
                id,
                entry_members: cascade.groups.first()?.iter().cloned().map(Arc::new).collect(),
                committees: cascade.build_committees(self.directory.network).ok()?,
                retained_epoch_count: cascade.parameters.retained_epoch_count,
                cache: Arc::default(),
                history: CascadeHistory::default(),
                departed_members: None,
            }))
        };
        self.cascades[index].get_or_init(build_view).as_ref()
    }

    /// Returns the identities of the entry group of the listed cascade `id`.
    pub fn list_entry_identities(&self, id: CascadeId) -> Vec<PublicIdentity> {
        let members = self.get_cascade(id).into_iter().flat_map(|cascade| &cascade.entry_members);
        members.map(|relay| relay.identity.clone()).collect()
    }

    /// Returns a view for inclusion queries to the removed cascade `id`, whose entry group had
    /// `identities`. Returns `None` if those are no group.
    pub fn build_removed_cascade(
        &self,
        id: CascadeId,
        identities: &[PublicIdentity],
    ) -> Option<CascadeView> {
        let committee =
            Committee::new(self.directory.network, id, GroupIndex(0), identities.into());
        let committee = Arc::new(committee.ok().filter(|item| item.member_count() % 3 == 1)?);
        let (mut entry_members, mut departed_members) = (Vec::new(), MemberSet::EMPTY);
        for (member, identity) in committee.members().iter().zip(identities) {
            let mut relays = self.directory.cascades.iter().flat_map(Cascade::iter_members);
            let relay = relays.find(|relay| relay.identity == *identity).cloned();
            entry_members.push(Arc::new(relay.unwrap_or_else(|| {
                departed_members.insert(member);
                let (name, peer_address, public_address) = Default::default();
                RelayDescriptor {
                    name,
                    identity: identity.clone(),
                    peer_address,
                    public_address,
                    bandwidth_mbit: None,
                }
            })));
        }
        Some(CascadeView {
            id,
            entry_members,
            committees: vec![committee],
            retained_epoch_count: 0,
            cache: Arc::default(),
            history: CascadeHistory::default(),
            departed_members: Some(departed_members),
        })
    }
}

pub(crate) struct CascadeView {
    pub id: CascadeId,
    pub entry_members: Vec<Arc<RelayDescriptor>>,
    pub committees: Vec<Arc<Committee>>,
    pub retained_epoch_count: u32,
    pub cache: Arc<VerificationCache>,
    pub history: CascadeHistory,
    /// For a removed cascade, the entry members that serve no other one, and so have no address.
    pub departed_members: Option<MemberSet>,
}

impl CascadeView {
    pub fn entry_committee(&self) -> &Arc<Committee> {
        &self.committees[0]
    }

    pub fn has_large_packets(&self) -> bool {
        self.entry_committee().packet_size.is_large()
    }
}
