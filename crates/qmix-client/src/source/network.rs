//! The newest directory, indexed for sending.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use qmix_crypto::PublicIdentity;
use qmix_protocol::committee::Committee;
use qmix_protocol::directory::{
    Cascade, CascadeState, Directory, Mailbox, MailboxState, RelayDescriptor,
};
use qmix_protocol::{CascadeId, GroupIndex, MemberSet};
use tokio::sync::{Mutex, watch};
use tokio::time::Instant;

use super::cascade_history::CascadeHistory;
use super::clock::NetworkClock;
use super::congestion::CongestionDetector;
use super::epoch::VerificationCache;
use super::mirror::Mirror;
use super::{InputError, Source};
use crate::directory::LoadError;

/// The state that all clones of a source share.
pub(super) struct Network {
    pub mirror: Mirror,
    pub clock: NetworkClock,
    pub congestion: CongestionDetector,
    /// The time at which the last wait for the mirror ended. Locked during a wait.
    fetch_time: Mutex<Instant>,
    view: watch::Sender<Arc<DirectoryView>>,
    /// The version that the cache had at the start. It may list a cascade that has since been removed.
    cached_directory: Option<Arc<Directory>>,
    /// Whether f+1 members of one entry group have reported an overload of the same request.
    has_overload: AtomicBool,
    /// The f+1 members that have last reported an overload, if not all of them were authenticated.
    pub overload_claim: watch::Sender<Option<(CascadeId, MemberSet)>>,
}

impl Network {
    /// See [`Mirror::load`] for `late_timeout`.
    pub async fn load(mirror: Mirror, late_timeout: Option<Duration>) -> Result<Self, LoadError> {
        let cached_directory = mirror.loader.load_cache();
        let view = watch::Sender::new(DirectoryView::new(mirror.load(late_timeout).await?));
        let (clock, congestion, has_overload, overload_claim) = Default::default();
        let fetch_time = Mutex::new(Instant::now());
        Ok(Self {
            mirror,
            clock,
            congestion,
            fetch_time,
            view,
            cached_directory,
            has_overload,
            overload_claim,
        })
    }

    pub fn record_overload(&self) {
        self.has_overload.store(true, Ordering::Relaxed);
    }

    /// Returns whether an overload was recorded since the previous call.
    pub fn take_overload(&self) -> bool {
        self.has_overload.swap(false, Ordering::Relaxed)
    }

    pub fn get_view(&self) -> Arc<DirectoryView> {
        self.view.borrow().clone()
    }

    /// Returns the identities of the entry group of cascade `id`, or none if neither the current
    /// directory nor the cached one lists it.
    pub fn find_entry_identities(&self, id: CascadeId) -> Vec<PublicIdentity> {
        let view = self.get_view();
        let mut directories = std::iter::once(&view.directory).chain(&self.cached_directory);
        let members = directories.find_map(|directory| directory.get_cascade(id)?.groups.first());
        members.into_iter().flatten().map(|relay| relay.identity.clone()).collect()
    }

    pub fn get_version(&self) -> u64 {
        self.view.borrow().directory.version
    }

    /// Fetches the directory unless the last fetch ended less than `min_interval` ago.
    pub async fn refresh(&self, min_interval: Duration) {
        let mut fetch_time = self.fetch_time.lock().await;
        if fetch_time.elapsed() >= min_interval {
            self.poll_mirror().await;
            *fetch_time = Instant::now();
        }
    }

    /// Like [`Self::refresh`], but waits for `min_interval` to pass instead of skipping the fetch.
    /// Concurrent callers share one fetch.
    pub async fn wait_for_refresh(&self, min_interval: Duration) {
        let call_time = Instant::now();
        let mut fetch_time = self.fetch_time.lock().await;
        if *fetch_time <= call_time {
            tokio::time::sleep_until(*fetch_time + min_interval).await;
            self.poll_mirror().await;
            *fetch_time = Instant::now();
        }
    }

    /// Adopts the directory file that `relay` served, if it is valid and newer.
    pub fn import_file(&self, bytes: &[u8], relay: &RelayDescriptor) {
        if let Err(error) = self.mirror.loader.import_file(bytes, &relay.name) {
            tracing::warn!("{error}");
        }
        self.update_view();
    }

    async fn poll_mirror(&self) {
        self.mirror.poll().await;
        self.update_view();
    }

    /// Adopts the newest version that has arrived. The caller, not the mirror, chooses the time.
    pub fn update_view(&self) {
        self.view.send_modify(|view| {
            if let Some(directory) = self.mirror.loader.get_directory()
                && directory.version > view.directory.version
            {
                *view = DirectoryView::new(directory);
            }
        });
    }
}

impl Source {
    /// Returns `false` if it returned `true` less than `min_interval` ago.
    pub(super) fn try_start_search(&self, min_interval: Duration) -> bool {
        let mut search_time = self.search_time.lock().expect("no code panics under the lock");
        let is_due = search_time.is_none_or(|time| time.elapsed() >= min_interval);
        if is_due {
            *search_time = Some(Instant::now());
        }
        is_due
    }

    /// Like [`Self::get_directory`], after polling the mirror.
    pub async fn refresh_directory(&self) -> Arc<Directory> {
        self.network.refresh(Duration::ZERO).await;
        self.get_directory()
    }

    /// Like [`Self::get_directory`], after asking all mirrors and waiting for their answers. A
    /// mirror chooses how long that takes, so the caller must not post afterwards.
    pub(crate) async fn search_directory(&self) -> Arc<Directory> {
        self.search_newer_directory().await;
        self.wait_for_mirror().await;
        self.network.mirror.loader.get_directory().unwrap_or_else(|| self.get_directory())
    }
}

/// One directory version.
pub(super) struct DirectoryView {
    pub directory: Arc<Directory>,
    /// A linear search would take a time that depends on the recipient.
    mailbox_indexes: HashMap<String, usize>,
    /// The index of the key that each mailbox has replaced, if any.
    predecessor_indexes: Vec<Option<usize>>,
    /// Built on first use, in the directory's order.
    cascades: Vec<OnceLock<Option<Arc<CascadeView>>>>,
}

impl DirectoryView {
    fn new(directory: Arc<Directory>) -> Arc<Self> {
        let mut mailbox_indexes = HashMap::new();
        let names = directory.mailboxes.iter().map(|mailbox| mailbox.name.clone());
        let predecessor_indexes =
            names.zip(0..).map(|(name, index)| mailbox_indexes.insert(name, index)).collect();
        let cascades = vec![OnceLock::new(); directory.cascades.len()];
        Arc::new(Self { directory, mailbox_indexes, predecessor_indexes, cascades })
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

    /// Returns the active cascades and the others.
    pub fn partition_cascades(&self) -> (Vec<CascadeId>, Vec<CascadeId>) {
        let ids = self.directory.cascades.iter().map(|cascade| cascade.id);
        ids.partition(|&id| self.directory.is_cascade_active(id))
    }

    pub fn iter_draining_ids(&self) -> impl Iterator<Item = CascadeId> {
        let cascades = self.directory.cascades.iter();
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
                entry_members: cascade.groups.first()?.clone(),
                committees: cascade.build_committees(self.directory.network).ok()?,
                retained_epoch_count: cascade.parameters.retained_epoch_count,
                cache: VerificationCache::default(),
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
            entry_members.push(relay.unwrap_or_else(|| {
                departed_members.insert(member);
                let (name, peer_address, public_address) = Default::default();
                RelayDescriptor {
                    name,
                    identity: identity.clone(),
                    peer_address,
                    public_address,
                    bandwidth_mbit: None,
                }
            }));
        }
        Some(CascadeView {
            id,
            entry_members,
            committees: vec![committee],
            retained_epoch_count: 0,
            cache: VerificationCache::default(),
            history: CascadeHistory::default(),
            departed_members: Some(departed_members),
        })
    }
}

pub(super) struct CascadeView {
    pub id: CascadeId,
    pub entry_members: Vec<RelayDescriptor>,
    pub committees: Vec<Arc<Committee>>,
    pub retained_epoch_count: u32,
    pub cache: VerificationCache,
    pub history: CascadeHistory,
    /// For a removed cascade, the entry members that serve no other one, and so have no address.
    pub departed_members: Option<MemberSet>,
}

impl CascadeView {
    pub fn entry_committee(&self) -> &Arc<Committee> {
        &self.committees[0]
    }
}
