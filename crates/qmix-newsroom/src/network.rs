//! The exit groups of a network, kept current with the directory.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures_util::future::{OptionFuture, join};
use qmix_protocol::CascadeId;
use qmix_protocol::committee::Committee;
use qmix_protocol::directory::Directory;
use qmix_protocol::mailbox::BucketGroup;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::NewsroomError;
use super::directory_sync::{DirectorySync, get_request_timeout};
use super::dormancy::OpenSetWatch;
use super::outages::CHECK_INTERVAL;
use qmix_client::buckets::ExitGroup;
use qmix_client::config::ClientConfig;

pub(super) type ExitGroups = BTreeMap<CascadeId, Arc<ExitGroup>>;

/// Connections, verified certificates and the directory, which all followers in a process share.
/// Its background tasks stop when the last clone is dropped.
#[derive(Clone)]
pub struct ExitNetwork {
    pub(super) directory: watch::Receiver<Arc<Directory>>,
    pub(super) groups: watch::Receiver<ExitGroups>,
    /// The directory version that `groups` reflects.
    applied_version: watch::Receiver<u64>,
    pub(super) open_set: OpenSetWatch,
    pub(super) proxy: Option<String>,
    directory_sync: Option<Arc<DirectorySync>>,
    _tasks: Arc<JoinSet<()>>,
}

impl ExitNetwork {
    /// Loads the directory and polls the mirror and the relays for new versions.
    pub async fn open(config: &ClientConfig) -> Result<Self, NewsroomError> {
        let sync = Arc::new(DirectorySync::load(config).await?);
        timeout(get_request_timeout(config.proxy.as_deref()), sync.clone().poll_relays())
            .await
            .ok();
        let mut tasks = JoinSet::new();
        tasks.spawn(sync.clone().poll_continuously());
        let network = Self::start(sync.directory.subscribe(), config.proxy.clone(), None, tasks);
        Ok(Self { directory_sync: Some(sync), ..network })
    }

    /// Follows the verified directories in `directory`, through the SOCKS5 `proxy` if there is one.
    /// Must be called in a Tokio runtime.
    pub fn new(directory: watch::Receiver<Arc<Directory>>, proxy: Option<String>) -> Self {
        Self::start(directory, proxy, None, JoinSet::new())
    }

    /// Returns a network with connections of its own, for load generators. It shares the verified
    /// certificates, and gets new directories for as long as `self` exists. Must be called in a Tokio
    /// runtime.
    pub fn open_separate_connections(&self) -> Self {
        let shared_groups = Some(self.groups.clone());
        Self::start(self.directory.clone(), self.proxy.clone(), shared_groups, JoinSet::new())
    }

    /// Makes the requests that one more `serve` process, started at a random time, would make beside
    /// its downloads. This is for load generators, and never returns.
    pub async fn run_background_requests(&self) {
        let polls =
            self.directory_sync.clone().map(|sync| sync.poll_relays_continuously(rand::random()));
        let watch_outages = async {
            sleep(CHECK_INTERVAL.mul_f64(rand::random())).await;
            self.watch_outages(&watch::Sender::default()).await
        };
        join(OptionFuture::from(polls), watch_outages).await;
    }

    fn start(
        directory: watch::Receiver<Arc<Directory>>,
        proxy: Option<String>,
        shared_groups: Option<watch::Receiver<ExitGroups>>,
        mut tasks: JoinSet<()>,
    ) -> Self {
        let (sender, groups) = watch::channel(ExitGroups::new());
        let (version_sender, applied_version) = watch::channel(0);
        let (mut watchers, group_proxy) = (BTreeMap::new(), proxy.clone());
        let open_set = OpenSetWatch::new(directory.borrow().clone());
        let shared_set = open_set.clone();
        let mut apply_directory = move |directory: &Arc<Directory>| {
            shared_set.set_directory(directory.clone());
            let mut groups = sender.borrow().clone();
            groups.retain(|&id, _| directory.get_bucket_group(id).is_some());
            watchers.retain(|id, _| groups.contains_key(id));
            for listed in directory.list_bucket_groups() {
                if let Some(group) = groups.get(&listed.cascade) {
                    group.update_relays(listed.relays);
                } else if let Some(committee) = (shared_groups.as_ref())
                    .and_then(|shared| {
                        Some(shared.borrow().get(&listed.cascade)?.committee.clone())
                    })
                    .or_else(|| build_committee(directory, listed))
                {
                    let group =
                        Arc::new(ExitGroup::new(committee, listed.relays, group_proxy.clone()));
                    groups.insert(listed.cascade, group.clone());
                    let watcher: &mut JoinSet<()> = watchers.entry(listed.cascade).or_default();
                    watcher.spawn(shared_set.watch_group(group));
                }
            }
            sender.send_replace(groups);
            version_sender.send_replace(directory.version);
        };
        let mut updates = directory.clone();
        apply_directory(&updates.borrow_and_update());
        tasks.spawn(async move {
            while updates.changed().await.is_ok() {
                apply_directory(&updates.borrow_and_update());
            }
            // The closure owns the watchers, which must outlive the directory's sender.
            std::future::pending().await
        });
        Self {
            directory,
            groups,
            applied_version,
            open_set,
            proxy,
            directory_sync: None,
            _tasks: Arc::new(tasks),
        }
    }

    pub fn get_directory(&self) -> Arc<Directory> {
        self.directory.borrow().clone()
    }

    /// Returns [`ExitGroup::list_received_bytes`] for each cascade.
    pub fn list_received_bytes(&self) -> BTreeMap<CascadeId, Vec<u64>> {
        self.groups.borrow().iter().map(|(&id, group)| (id, group.list_received_bytes())).collect()
    }

    /// Waits until new followers use directory `version` or a later one.
    pub async fn wait_for_version(&self, version: u64) {
        let mut receiver = self.applied_version.clone();
        receiver
            .wait_for(|&applied| applied >= version)
            .await
            .expect("self owns the sender's task");
    }

    /// Asks the relays for a newer directory now, and returns the newest version.
    pub async fn confirm_directory(&self) -> Result<u64, NewsroomError> {
        let is_confirmed = match self.directory_sync.clone() {
            Some(sync) => sync.poll_relays().await,
            None => true,
        };
        let directory_version = self.get_directory().version;
        self.wait_for_version(directory_version).await;
        (is_confirmed.then_some(directory_version))
            .ok_or(NewsroomError::UnconfirmedDirectory { directory_version })
    }
}

fn build_committee(directory: &Directory, listed: BucketGroup) -> Option<Arc<Committee>> {
    let log_error =
        |error: &_| tracing::error!("cannot follow cascade {}: {error}", listed.cascade);
    listed.build_committee(directory.network).inspect_err(log_error).ok()
}
