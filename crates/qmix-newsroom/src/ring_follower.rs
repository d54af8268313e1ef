//! Fills one inbox with the tips for every key of a [`KeyRing`].

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::{join_all, select_all};
use qmix_protocol::CascadeId;
use qmix_protocol::directory::MailboxState;

use super::follower::{Opening, Scope};
use super::{
    CascadeProgress, ExitNetwork, Follower, FollowerMonitor, Inbox, KeyRing, NewsroomError,
};

/// One [`Follower`] for each key that the directory lists at the start, except replaced keys whose
/// tips have all arrived and that have no rescan.
///
/// It also follows an entry with another acknowledgement key, whose tips could be deleted at any
/// time. The caller must report [`KeyRing::list_problems`].
pub struct RingFollower {
    followers: Vec<Follower>,
    monitor: RingMonitor,
}

impl RingFollower {
    /// See [`Follower::start`].
    pub fn start(
        network: &ExitNetwork,
        keys: &KeyRing,
        inbox: &Inbox,
    ) -> Result<Self, NewsroomError> {
        Self::start_followers(network, keys, inbox, Opening::InBackground)
    }

    /// See [`Follower::start_download`].
    pub fn start_download(
        network: &ExitNetwork,
        keys: &KeyRing,
        inbox: &Inbox,
    ) -> Result<Self, NewsroomError> {
        Self::start_followers(network, keys, inbox, Opening::Never)
    }

    fn start_followers(
        network: &ExitNetwork,
        keys: &KeyRing,
        inbox: &Inbox,
        opening: Opening,
    ) -> Result<Self, NewsroomError> {
        let directory = network.get_directory();
        let (mut followers, mut monitors) = (Vec::new(), Vec::new());
        let pairs = keys.list_mailboxes(&directory)?;
        inbox.bind_keys(&directory, keys)?;
        for (mailbox, key) in pairs {
            let bound_key = inbox.bind_key(&directory, mailbox)?;
            let is_complete = bound_key.is_complete && !followers.is_empty();
            if is_complete && !has_rescan(network, &bound_key.inbox)? {
                continue;
            }
            let scope = if is_complete { Scope::OnlyRescan } else { Scope::AllBatches };
            let mailboxes = vec![(mailbox, key.clone(), inbox.clone())];
            let follower = Follower::start_tasks(network, mailboxes, opening, scope)?;
            monitors.push(KeyMonitor {
                monitor: follower.get_monitor(),
                inbox: bound_key.inbox,
                is_retired: mailbox.state == MailboxState::Retired
                    && !followers.is_empty()
                    && !is_complete,
            });
            followers.push(follower);
        }
        Ok(Self { followers, monitor: RingMonitor(monitors) })
    }

    /// Waits until the inbox may have new tips. Cancelling the call loses nothing. After an error,
    /// drop the follower and start another.
    pub async fn wait_for_arrival(&mut self) -> Result<(), NewsroomError> {
        let arrivals = self.followers.iter_mut().map(|item| Box::pin(item.wait_for_arrival()));
        select_all(arrivals).await.0.map(drop)
    }

    pub fn get_monitor(&self) -> RingMonitor {
        self.monitor.clone()
    }

    /// See [`Follower::finish`].
    pub async fn finish(self) {
        join_all(self.followers.into_iter().map(Follower::finish)).await;
    }
}

/// Returns whether the key of `inbox` has a rescan in a cascade that the relays still serve.
fn has_rescan(network: &ExitNetwork, inbox: &Inbox) -> Result<bool, NewsroomError> {
    let cursors = inbox.list_rescan_cursors()?;
    Ok(cursors.keys().any(|cascade| network.groups.borrow().contains_key(cascade)))
}

#[derive(Clone)]
struct KeyMonitor {
    monitor: FollowerMonitor,
    inbox: Inbox,
    /// The key was retired before the follower started, is not complete, and the ring has a newer one.
    is_retired: bool,
}

/// Observes a [`RingFollower`]. It keeps the connections to the relays open.
#[derive(Clone)]
pub struct RingMonitor(Vec<KeyMonitor>);

impl RingMonitor {
    /// See [`FollowerMonitor::wait_until_caught_up`].
    pub async fn wait_until_caught_up(&self, stall_timeout: Duration) -> BTreeSet<CascadeId> {
        let waits = self.0.iter().map(|key| key.monitor.wait_until_caught_up(stall_timeout));
        join_all(waits).await.into_iter().flatten().collect()
    }

    /// Returns whether [`RingProgress::complete_retired_keys`] would end the download for a key.
    pub fn has_retired_keys(&self) -> bool {
        self.0.iter().any(|key| key.is_retired)
    }

    pub fn get_progress(&self) -> RingProgress {
        let describe_key = |key: &KeyMonitor| KeyProgress {
            cascades: key.monitor.get_progress(),
            inbox: key.inbox.clone(),
            is_retired: key.is_retired,
        };
        RingProgress(self.0.iter().map(describe_key).collect())
    }
}

struct KeyProgress {
    cascades: Vec<CascadeProgress>,
    inbox: Inbox,
    is_retired: bool,
}

/// A snapshot of a [`RingFollower`]. The methods that return a `Result` block.
#[derive(Default)]
pub struct RingProgress(Vec<KeyProgress>);

impl RingProgress {
    fn iter_cascades(&self) -> impl Iterator<Item = (&Inbox, &CascadeProgress)> {
        self.0.iter().flat_map(|key| key.cascades.iter().map(|cascade| (&key.inbox, cascade)))
    }

    pub fn is_reachable(&self) -> bool {
        self.iter_cascades().all(|(_, item)| item.is_reachable)
    }

    pub fn count_undownloaded_batches(&self) -> u64 {
        self.iter_cascades().map(|(_, item)| item.latest_batch.0 - item.stored_batch.0).sum()
    }

    /// Also counts the batches that are still in the spool.
    pub fn count_unopened_batches(&self) -> Result<u64, NewsroomError> {
        let count_batches = |(inbox, item): (&Inbox, &CascadeProgress)| {
            Ok(item
                .latest_batch
                .0
                .saturating_sub(inbox.get_reader().get_download_cursor(item.cascade)?.0))
        };
        self.iter_cascades().map(count_batches).sum()
    }

    /// See [`Inbox::verify_cursor`].
    pub fn verify_cursors(&self) -> Result<(), NewsroomError> {
        self.iter_cascades()
            .try_for_each(|(inbox, item)| inbox.verify_cursor(item.cascade, item.stored_batch))
    }

    /// Makes later followers skip the retired keys. The follower must have caught up with every
    /// cascade, and the spool must be drained.
    pub fn complete_retired_keys(&self) -> Result<(), NewsroomError> {
        self.verify_cursors()?;
        self.0.iter().filter(|key| key.is_retired).try_for_each(|key| key.inbox.mark_key_complete())
    }
}
