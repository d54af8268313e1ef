//! Keeps the directory current from the mirror and from the relays. With a stale mirror alone, a
//! newsroom would not know the cascade that holds its tips.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{join, join_all, ready};
use futures_util::stream::{self, FuturesUnordered, StreamExt};
use qmix_protocol::directory::{Directory, MAX_DIRECTORY_BYTES, RelayDescriptor};
use rand::seq::{IndexedRandom, SliceRandom};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use qmix_client::config::ClientConfig;
use qmix_client::connection::Connection;
use qmix_client::directory::{DirectoryLoader, LoadError, RELAY_FILE_PATH, RELAY_VERSION_PATH};

const MIN_RELAY_POLL_INTERVAL: Duration = Duration::from_secs(10);
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(120);
const PARALLEL_GROUP_COUNT: usize = 2;

/// Returns the limit for a connection and one small request. Tor may have to build a circuit first.
pub(super) fn get_request_timeout(proxy: Option<&str>) -> Duration {
    Duration::from_secs(if proxy.is_some() { 30 } else { 8 })
}

pub(super) struct DirectorySync {
    loader: DirectoryLoader,
    proxy: Option<String>,
    poll_interval: Duration,
    pub directory: watch::Sender<Arc<Directory>>,
}

impl DirectorySync {
    pub async fn load(config: &ClientConfig) -> Result<Self, LoadError> {
        let loader = DirectoryLoader::new(config.clone());
        let directory = watch::Sender::new(loader.load_and_log_warning().await?);
        let poll_interval = config.get_poll_interval();
        Ok(Self { loader, proxy: config.proxy.clone(), poll_interval, directory })
    }

    /// Never returns. A slow mirror does not delay the requests to the relays.
    pub async fn poll_continuously(self: Arc<Self>) {
        let poll_mirror = async {
            loop {
                sleep(self.poll_interval).await;
                drop(self.loader.load().await);
                self.publish_directory();
            }
        };
        join(poll_mirror, self.clone().poll_relays_continuously(1.0)).await;
    }

    /// Never returns. The first poll comes after `phase`, from 0 to 1, of the interval.
    pub async fn poll_relays_continuously(self: Arc<Self>, phase: f64) {
        let interval = self.poll_interval.max(MIN_RELAY_POLL_INTERVAL);
        sleep(interval.mul_f64(phase)).await;
        loop {
            self.poll_random_members().await;
            sleep(interval).await;
        }
    }

    /// Adopts any newer version from f+1 random members of a random exit group. Each request is a
    /// new connection, so asking all members would be much of a newsroom's load on them.
    async fn poll_random_members(&self) {
        let directory = self.directory.borrow().clone();
        let cascade = directory.cascades.choose(&mut rand::rng());
        let relays = cascade.and_then(|item| item.groups.last()).map_or(&[][..], Vec::as_slice);
        let members = relays.choose_multiple(&mut rand::rng(), relays.len().div_ceil(3));
        join_all(members.map(|relay| self.poll_relay(relay))).await;
        self.publish_directory();
    }

    /// Adopts any newer version from the exit groups, in random order. Returns true once f+1 members
    /// of one group, and thus an honest one, have no newer version.
    pub async fn poll_relays(self: Arc<Self>) -> bool {
        let directory = self.directory.borrow().clone();
        let mut groups: Vec<_> =
            directory.cascades.iter().filter_map(|item| item.groups.last().cloned()).collect();
        groups.shuffle(&mut rand::rng());
        let polls = stream::iter(groups).map(|relays| self.poll_group(relays));
        let is_confirmed = polls.buffer_unordered(PARALLEL_GROUP_COUNT).any(ready).await;
        self.publish_directory();
        is_confirmed
    }

    async fn poll_group(&self, relays: Vec<RelayDescriptor>) -> bool {
        let required_count = relays.len().div_ceil(3);
        let polls: FuturesUnordered<_> = relays.iter().map(|item| self.poll_relay(item)).collect();
        polls.filter_map(ready).take(required_count).count().await == required_count
    }

    /// Returns `Some` if the loader now has the version of `relay`, or a later one.
    async fn poll_relay(&self, relay: &RelayDescriptor) -> Option<()> {
        let proxy = self.proxy.as_deref();
        let request_version = async {
            let mut connection = Connection::open(relay, proxy).await.ok()?;
            let version = connection.get_borsh::<u64>(RELAY_VERSION_PATH, size_of::<u64>()).await;
            Some((connection, version.ok()?))
        };
        let (mut connection, version) =
            timeout(get_request_timeout(proxy), request_version).await.ok()??;
        if version > self.loader.get_directory()?.version {
            let download = connection.get(RELAY_FILE_PATH, MAX_DIRECTORY_BYTES);
            let bytes = timeout(DOWNLOAD_TIMEOUT, download).await.ok()?.ok()?;
            if let Err(error) = self.loader.import_file(&bytes, &relay.name) {
                tracing::warn!("{error}");
            }
        }
        (version <= self.loader.get_directory()?.version).then_some(())
    }

    fn publish_directory(&self) {
        self.directory.send_if_modified(|current| {
            let newer = self.loader.get_directory().filter(|item| item.version > current.version);
            newer.map(|directory| *current = directory).is_some()
        });
    }
}
