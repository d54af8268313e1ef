//! Directory downloads that continue in the background.

use std::sync::{Arc, Mutex};

use qmix_source_core::MirrorScope;
use tokio::task::JoinHandle;

use super::lock_value;
use crate::config::{ClientConfig, DirectoryLocation};
use crate::directory::DirectoryLoader;

pub(in crate::source) struct Mirror {
    pub loader: Arc<DirectoryLoader>,
    /// The mirror is a server, and not a local file.
    pub is_remote: bool,
    /// The latest download of each [`MirrorScope::get_download_index`].
    downloads: [Mutex<Option<JoinHandle<()>>>; 2],
}

impl Mirror {
    pub fn new(config: &ClientConfig) -> Self {
        Self {
            loader: DirectoryLoader::for_source(config.clone()).into(),
            is_remote: matches!(config.directory, DirectoryLocation::Url(_)),
            downloads: Default::default(),
        }
    }

    /// Fetches the directory into `loader`, which must have a copy. A failure is logged.
    pub async fn fetch_directory(&self, scope: MirrorScope) {
        let loader = self.loader.clone();
        let fetch = async move {
            if let Err(error) = loader.poll_mirrors(scope).await {
                let version = loader.get_directory().map_or(0, |known| known.version);
                tracing::warn!("using directory version {version}: {error}");
            }
        };
        if !self.is_remote {
            return fetch.await;
        }
        let mut download = lock_value(&self.downloads[scope.get_download_index()]);
        if download.as_ref().is_none_or(JoinHandle::is_finished) {
            *download = Some(tokio::spawn(fetch));
        }
    }

    pub async fn wait_for_download(&self) {
        for download in &self.downloads {
            let download = lock_value(download).take();
            if let Some(download) = download {
                download.await.ok();
            }
        }
    }
}
