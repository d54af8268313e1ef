//! Spreads the signed directory among the relays of all cascades, and serves it to sources, so that
//! a mirror cannot keep a version from some of them.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use axum::Router;
use axum::extract::{DefaultBodyLimit, State};
use axum::http::{StatusCode, Uri};
use axum::routing::get;
use bytes::Bytes;
use qmix_client::connection::Connection;
use qmix_client::directory::{
    CHUNKS_SUFFIX, DirectoryFile, DirectoryLoader, LoadError, MirrorFile, RELAY_FILE_PATH,
    RELAY_VERSION_PATH,
};
use qmix_protocol::api::MemberStatus;
use qmix_protocol::context::encode;
use qmix_protocol::directory::{
    Cascade, Directory, MAX_DIRECTORY_BYTES, RelayDescriptor, SignedDirectory,
};
use rand::seq::IteratorRandom;
use tokio::sync::{Mutex, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

/// The time between two exchanges after a new version. It grows by a quarter with each exchange.
const MIN_EXCHANGE_INTERVAL: Duration = Duration::from_millis(100);
const MAX_EXCHANGE_INTERVAL: Duration = Duration::from_secs(10);
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(30);
/// The time between two requests to one peer for a version that a member needs.
const FETCH_RETRY_DELAY: Duration = Duration::from_millis(200);

pub struct Gossip {
    /// Has a directory once the relay has started.
    pub loader: DirectoryLoader,
    /// Anyone can upload a file, so only one is verified at a time.
    upload_lock: Arc<Mutex<()>>,
    /// The same for the relay's own downloads, which no queue of uploads may delay.
    download_lock: Arc<Mutex<()>>,
}

impl Gossip {
    pub fn new(loader: DirectoryLoader) -> Self {
        Self { loader, upload_lock: Arc::default(), download_lock: Arc::default() }
    }

    /// Compares versions with one random relay after another.
    pub async fn run_exchanges(self: Arc<Self>) {
        let (mut updates, mut exchanges) = (self.loader.watch_file(), JoinSet::new());
        let mut interval = MIN_EXCHANGE_INTERVAL;
        loop {
            interval = tokio::select! {
                _ = updates.changed() => MIN_EXCHANGE_INTERVAL,
                () = sleep(interval) => (interval + interval / 4).min(MAX_EXCHANGE_INTERVAL),
            };
            // A failed exchange needs no retry, since other exchanges replace it.
            while exchanges.try_join_next().is_some() {}
            let directory = self.get_file().directory;
            let relays = directory.cascades.iter().flat_map(Cascade::iter_members);
            if let Some(peer) = relays.choose(&mut rand::rng()).cloned() {
                exchanges.spawn(timeout(EXCHANGE_TIMEOUT, self.clone().exchange_files(peer)));
            }
        }
    }

    /// Asks a peer for its directory whenever the epoch keys in `statuses` name a newer version, or an
    /// activation is missing. An entry member needs that version for its vote and its acknowledgements,
    /// and an honest member of its group has it.
    pub async fn fetch_missing_versions(
        self: Arc<Self>,
        mut statuses: watch::Receiver<Arc<MemberStatus>>,
        find_relay: impl Fn(&Directory) -> Option<RelayDescriptor>,
    ) {
        let is_version_missing = |status: &Arc<MemberStatus>| {
            let own_version = self.get_file().directory.version;
            status.is_activation_missing
                || status
                    .epoch_keys
                    .values()
                    .any(|keys| keys.get_min_directory_version() > own_version)
        };
        while statuses.wait_for(is_version_missing).await.is_ok() {
            let directory = self.get_file().directory;
            let Some(relay) = find_relay(&directory) else { return };
            timeout(EXCHANGE_TIMEOUT, self.clone().exchange_files(relay)).await.ok();
            sleep(FETCH_RETRY_DELAY).await;
        }
    }

    /// An upload is needed because the older directory of `peer` may not list this relay.
    async fn exchange_files(self: Arc<Self>, peer: RelayDescriptor) -> Result<()> {
        let mut connection = Connection::open(&peer, None).await?;
        let peer_version: u64 = connection.get_borsh(RELAY_VERSION_PATH, size_of::<u64>()).await?;
        let DirectoryFile { directory, bytes, .. } = self.get_file();
        if peer_version < directory.version {
            connection.post(RELAY_FILE_PATH, bytes, 0).await?;
        } else if peer_version > directory.version {
            let bytes = connection.get(RELAY_FILE_PATH, MAX_DIRECTORY_BYTES).await?;
            self.clone().import_file(bytes, &self.download_lock).await?;
        }
        Ok(())
    }

    /// Ignores a file that does not claim a newer version.
    async fn import_file(self: Arc<Self>, bytes: Bytes, lock: &Arc<Mutex<()>>) -> Result<()> {
        let guard = lock.clone().lock_owned().await;
        let own_version = self.get_version();
        if SignedDirectory::peek_version(&bytes).is_some_and(|(_, version)| version <= own_version)
        {
            return Ok(());
        }
        let import = move || {
            let _guard = guard;
            self.loader.import_file(&bytes, "the received directory")
        };
        match tokio::task::spawn_blocking(import).await? {
            // The version is in use, and the cache's path is not for the sender.
            Err(LoadError::File(error)) => tracing::warn!("{error}"),
            result => result?,
        }
        Ok(())
    }

    /// Returns 0 while the relay waits for its first directory.
    fn get_version(&self) -> u64 {
        self.loader.get_directory().map_or(0, |directory| directory.version)
    }

    /// # Panics
    /// If the loader has no directory.
    pub fn get_file(&self) -> DirectoryFile {
        self.loader.watch_file().borrow().clone().expect("the loader has a directory")
    }
}

pub fn build_router(gossip: Arc<Gossip>) -> Router {
    let get_file = async |State(gossip): State<Arc<Gossip>>, uri: Uri| {
        let file = gossip.loader.watch_file().borrow().clone();
        let name = uri.path().strip_prefix(RELAY_FILE_PATH).and_then(MirrorFile::parse_suffix);
        let content = || file?.get_mirror_files().0.get(&name?).cloned();
        content().ok_or(StatusCode::NOT_FOUND)
    };
    let get_version = async |State(gossip): State<Arc<Gossip>>| encode(&gossip.get_version());
    let post_file = async |State(gossip): State<Arc<Gossip>>, bytes: Bytes| {
        let result = gossip.clone().import_file(bytes, &gossip.upload_lock).await;
        result.map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))
    };
    Router::new()
        .route(RELAY_FILE_PATH, get(get_file).post(post_file))
        .route(&format!("{RELAY_FILE_PATH}{CHUNKS_SUFFIX}/{{name}}"), get(get_file))
        .route(RELAY_VERSION_PATH, get(get_version))
        .layer(DefaultBodyLimit::max(MAX_DIRECTORY_BYTES))
        .with_state(gossip)
}

#[cfg(test)]
impl Gossip {
    /// Occupies the queue of uploads, as a flood of them does.
    pub(crate) async fn block_uploads(&self) -> impl Drop {
        self.upload_lock.clone().lock_owned().await
    }
}
