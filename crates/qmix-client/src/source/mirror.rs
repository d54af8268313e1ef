//! Fetching the directory without letting its mirror choose when a source posts.
//!
//! A download runs in the background, and the source waits a fixed time however long it takes.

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
    download: Mutex<Option<JoinHandle<()>>>,
}

impl Mirror {
    pub fn new(config: &ClientConfig) -> Self {
        let window = if config.proxy.is_some() { PROXIED_WINDOW } else { DIRECT_WINDOW };
        let loader = Arc::new(DirectoryLoader::new(config.clone()));
        Self { loader, location: config.directory.clone(), window, download: Mutex::default() }
    }

    /// Returns the first directory. Without a cache, the window is twice as long. A later arrival
    /// is an error if `late_timeout` is given, which limits the wait for it.
    pub async fn load(&self, late_timeout: Option<Duration>) -> Result<Arc<Directory>, LoadError> {
        let DirectoryLocation::Url(url) = &self.location else {
            return self.loader.load_and_log_warning().await;
        };
        if let Some(cached) = self.loader.load_cache() {
            self.poll().await;
            return Ok(self.loader.get_directory().unwrap_or(cached));
        }
        let (window, start_time) = (2 * self.window, Instant::now());
        let build_error = |cause| LoadError::Download { url: url.to_string(), cause };
        let limit = late_timeout.map_or(Duration::MAX, |limit| limit.max(window));
        let result = timeout(limit, self.loader.load_and_log_warning()).await;
        let directory =
            result.map_err(|_| build_error(format!("no answer within {limit:?}")))??;
        if late_timeout.is_some() && start_time.elapsed() > window {
            return Err(build_error(format!(
                "it took over {window:?}, which would let the mirror choose when the tip is posted; \
                 the directory is cached now, so run the command again later"
            )));
        }
        sleep_until(start_time + window).await;
        Ok(directory)
    }

    /// Fetches the directory into `loader`, which must have a copy. A failure is logged.
    pub async fn poll(&self) {
        let loader = self.loader.clone();
        let fetch = async move { drop(loader.load_and_log_warning().await) };
        if matches!(self.location, DirectoryLocation::Path(_)) {
            return fetch.await;
        }
        {
            let mut download = self.download.lock().expect("no code panics under the lock");
            if download.as_ref().is_none_or(JoinHandle::is_finished) {
                *download = Some(tokio::spawn(fetch));
            }
        }
        sleep(self.window).await;
    }

    pub async fn wait_for_download(&self) {
        let download = self.download.lock().expect("no code panics under the lock").take();
        if let Some(download) = download {
            download.await.ok();
        }
    }
}
