//! Fetching the directory without letting its mirror choose when a source posts.
//!
//! A download runs in the background, and the source waits a fixed time however long it takes.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use qmix_protocol::directory::Directory;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::config::{ClientConfig, DirectoryLocation};
use crate::directory::{DirectoryLoader, LoadError};

const DIRECT_WINDOW: Duration = Duration::from_secs(2);
/// Tor first builds a circuit.
const PROXIED_WINDOW: Duration = Duration::from_secs(6);

pub(super) struct Mirror {
    pub loader: Arc<DirectoryLoader>,
    location: DirectoryLocation,
    /// The time for which a source waits for a URL.
    window: Duration,
    /// The latest download from the first mirror that answers, and the latest from all.
    downloads: [Mutex<Option<JoinHandle<()>>>; 2],
    /// The end of the first wait for a URL, until [`Self::take_recent_load`] is called.
    load_time: Mutex<Option<Instant>>,
    /// The newest version that needs no [`Self::pad_update`].
    padded_version: AtomicU64,
}

impl Mirror {
    pub fn new(config: &ClientConfig) -> Self {
        let window = if config.proxy.is_some() { PROXIED_WINDOW } else { DIRECT_WINDOW };
        let loader = Arc::new(DirectoryLoader::new(config.clone()));
        let (downloads, load_time, padded_version) = Default::default();
        let location = config.directory.clone();
        Self { loader, location, window, downloads, load_time, padded_version }
    }

    /// Returns the first directory. Without a cache, the window is twice as long. A later arrival
    /// is an error if `late_timeout` is given, which limits the wait for it.
    pub async fn load(&self, late_timeout: Option<Duration>) -> Result<Arc<Directory>, LoadError> {
        let DirectoryLocation::Url(url) = &self.location else {
            return self.loader.load_and_log_warning().await;
        };
        if let Some(cached) = self.loader.load_cache() {
            self.poll().await;
            self.record_load(cached.version);
            return Ok(self.loader.get_directory().unwrap_or(cached));
        }
        let (window, start_time) = (2 * self.window, Instant::now());
        let build_error = |cause| LoadError::Download { url: url.to_string(), cause };
        let limit = late_timeout.map_or(Duration::MAX, |limit| limit.max(window));
        let result = timeout(limit, self.loader.load_and_log_warning()).await;
        let directory =
            result.map_err(|_| build_error(format!("no answer within {limit:?}")))??;
        if late_timeout.is_some() && start_time.elapsed() > window {
            let advice = if self.loader.has_cache() {
                "the directory is cached now, so run the command again later"
            } else {
                "set `cache` in client.toml to a writable file, and run the command twice"
            };
            return Err(build_error(format!(
                "it took over {window:?}, which would let the mirror choose when the tip is posted; \
                 {advice}"
            )));
        }
        sleep_until(start_time + window).await;
        self.record_load(directory.version);
        Ok(directory)
    }

    fn record_load(&self, first_version: u64) {
        self.padded_version.store(first_version, Relaxed);
        *self.load_time.lock().expect("no code panics under the lock") = Some(Instant::now());
    }

    /// Returns `true`, at most once, if [`Self::load`] has just waited for the mirror.
    pub fn take_recent_load(&self) -> bool {
        let load_time = self.load_time.lock().expect("no code panics under the lock").take();
        load_time.is_some_and(|time| time.elapsed() < 2 * self.window)
    }

    /// If `version` is new, waits until a fixed time after `start_time`. A source from which the
    /// mirror withholds the version uses that time to fetch it from a gateway.
    pub async fn pad_update(&self, version: u64, start_time: Instant) {
        if matches!(self.location, DirectoryLocation::Url(_))
            && version > self.padded_version.load(Relaxed)
        {
            sleep_until(start_time + self.window * 3 / 2).await;
            self.padded_version.fetch_max(version, Relaxed);
        }
    }

    /// Fetches the directory into `loader`, which must have a copy. A failure is logged.
    pub async fn poll(&self) {
        let loader = self.loader.clone();
        self.run_download(0, async move { drop(loader.load_and_log_warning().await) }).await;
    }

    /// Like [`Self::poll`], but continues after a mirror that has the known version.
    pub async fn poll_all(&self) {
        let loader = self.loader.clone();
        self.run_download(1, async move { loader.search_mirrors().await }).await;
    }

    async fn run_download(&self, index: usize, fetch: impl Future<Output = ()> + Send + 'static) {
        if matches!(self.location, DirectoryLocation::Path(_)) {
            return fetch.await;
        }
        {
            let mut download = self.downloads[index].lock().expect("no code panics under the lock");
            if download.as_ref().is_none_or(JoinHandle::is_finished) {
                *download = Some(tokio::spawn(fetch));
            }
        }
        sleep(self.window).await;
    }

    pub async fn wait_for_download(&self) {
        for download in &self.downloads {
            let download = download.lock().expect("no code panics under the lock").take();
            if let Some(download) = download {
                download.await.ok();
            }
        }
    }
}
