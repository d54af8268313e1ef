//! The requests of one directory download to a web server or a relay, and its prefix on disk.

use std::fs;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use qmix_protocol::directory::MAX_DIRECTORY_BYTES;
use qmix_source_core::{DownloadError, MirrorAccess, MirrorFile, download_whole_file};
use url::Url;

use super::RELAY_FILE_PATH;
use super::hedging::SharedProgress;
use super::mirror_client::MirrorClient;
use crate::config::RELAY_SCHEME;
use crate::files::read_bytes;

/// Downloads `url` on a new connection. Stops and returns `None` as soon as the file shows the
/// version of `known_file`, which spares the mirror most of each poll.
pub async fn download_file(
    url: &Url,
    proxy: Option<&str>,
    known_file: &[u8],
) -> Result<Option<Vec<u8>>, DownloadError> {
    download_whole_file(&HttpMirror::new(url, proxy, None, Default::default()), known_file).await
}

pub(super) struct HttpMirror {
    client: MirrorClient,
    file_url: Url,
    /// Without it, an interrupted download starts again.
    prefix_path: Option<PathBuf>,
    progress: SharedProgress,
}

impl HttpMirror {
    pub fn new(
        url: &Url,
        proxy: Option<&str>,
        prefix_path: Option<PathBuf>,
        progress: SharedProgress,
    ) -> Self {
        let file_url = match url.scheme() {
            RELAY_SCHEME => {
                Url::parse(&format!("https://{}{RELAY_FILE_PATH}", url.authority())).ok()
            }
            _ => None,
        };
        let file_url = file_url.unwrap_or_else(|| url.clone());
        Self { client: MirrorClient::new(url, proxy), file_url, prefix_path, progress }
    }
}

impl MirrorAccess for HttpMirror {
    async fn download_file(
        &self,
        file: MirrorFile,
        append_bytes: impl FnMut(&[u8], Option<u64>) -> bool + Send,
    ) -> Result<(), DownloadError> {
        let mut url = self.file_url.clone();
        url.set_path(&(self.file_url.path().to_owned() + &file.format_suffix()));
        self.client.download_file(url.as_str(), append_bytes).await.map(drop)
    }

    fn read_prefix(&self) -> Bytes {
        let read = |path: &PathBuf| read_bytes(path, MAX_DIRECTORY_BYTES).ok();
        self.prefix_path.as_ref().and_then(read).unwrap_or_default().into()
    }

    fn store_prefix(&self, prefix: &[u8]) {
        if let Some(path) = &self.prefix_path {
            write_prefix(path, prefix);
        }
    }

    fn report_progress(&self, new_bytes: usize, remaining_bytes: u64) {
        let mut progress = self.progress.lock().expect("no code panics under the lock");
        progress.received_bytes += new_bytes;
        progress.remaining_bytes = remaining_bytes;
    }
}

/// The write is neither atomic nor synced, and its failure is ignored: the next download compares the
/// content with the index, so damage only makes that longer.
pub(super) fn write_prefix(path: &Path, prefix: &[u8]) {
    drop(if prefix.is_empty() { fs::remove_file(path) } else { fs::write(path, prefix) });
}
