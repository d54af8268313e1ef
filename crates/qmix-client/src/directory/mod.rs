//! Fetching, verifying and caching the directory.

pub mod download;
mod hedging;
pub(crate) mod mirror_client;

use std::fmt::Display;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use qmix_crypto::Digest;
use qmix_protocol::directory::{Directory, DirectoryError, MAX_DIRECTORY_BYTES, SignedDirectory};
pub use qmix_source_core::{
    CHUNKS_SUFFIX, MirrorFile, MirrorFiles, RELAY_FILE_PATH, RELAY_VERSION_PATH,
};
use qmix_source_core::{DownloadError, MirrorScope, download_directory, download_whole_file};
use tokio::sync::watch;
use tokio::time::timeout;
use url::Url;

use crate::config::{ClientConfig, DirectoryLocation};
use crate::files::{FileError, read_bytes, write_public_file};
use download::{HttpMirror, write_prefix};
use hedging::{HedgedDownloads, SharedProgress};
use mirror_client::{DOWNLOAD_TIMEOUT, build_timeout_error};

/// Time after which another mirror is asked. Several fit in the time for which a source waits.
const DIRECT_HEDGE_DELAY: Duration = Duration::from_secs(1);
const PROXY_HEDGE_DELAY: Duration = Duration::from_secs(3);

#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error("cannot download the directory from {url}: {cause}")]
    Download { url: String, cause: String },
    #[error("{location}: {cause}")]
    Refused { location: String, cause: DirectoryError },
}

/// The newest verified directory.
#[derive(Debug)]
pub struct LoadedDirectory {
    pub directory: Arc<Directory>,
    /// Why `directory` is an earlier copy instead of the mirror's, or could not be cached.
    pub warning: Option<LoadError>,
}

/// Loads the directory once. See [`DirectoryLoader::load`].
pub async fn load_directory(config: &ClientConfig) -> Result<LoadedDirectory, LoadError> {
    DirectoryLoader::new(config.clone()).load().await
}

/// A verified directory and its signed encoding.
#[derive(Clone, Debug)]
pub struct DirectoryFile {
    pub directory: Arc<Directory>,
    pub bytes: Bytes,
    /// The digest that the authorities signed.
    pub digest: Digest,
    mirror_files: Arc<OnceLock<MirrorFiles>>,
}

impl DirectoryFile {
    pub fn get_mirror_files(&self) -> &MirrorFiles {
        self.mirror_files.get_or_init(|| MirrorFiles::new(&self.bytes))
    }
}

/// Follows the published directory and never returns an older version than before.
#[derive(Debug)]
pub struct DirectoryLoader {
    config: ClientConfig,
    newest: watch::Sender<Option<DirectoryFile>>,
    /// Keeps an older version from replacing a newer one in the cache.
    cache_lock: Mutex<()>,
    uses_chunks: bool,
}

impl DirectoryLoader {
    pub fn new(config: ClientConfig) -> Self {
        let (newest, cache_lock) = (watch::Sender::new(None), Mutex::default());
        Self { config, newest, cache_lock, uses_chunks: false }
    }

    /// Like [`Self::new`], but it resumes downloads, and fetches only the chunks that have changed.
    /// Other programs read the whole file, so that a mirror's outdated index cannot stop a publication.
    pub fn for_source(config: ClientConfig) -> Self {
        Self { uses_chunks: true, ..Self::new(config) }
    }

    /// Fetches and verifies the directory. If every mirror is down, or serves a rollback or an
    /// invalid file, returns the newest known copy with a warning; fails only if there is none.
    /// The `Arc` stays the same while the version does.
    pub async fn load(&self) -> Result<LoadedDirectory, LoadError> {
        let outcome = self.poll_mirrors(MirrorScope::First).await;
        match (self.get_directory(), outcome.err()) {
            (Some(directory), warning) => Ok(LoadedDirectory { directory, warning }),
            (None, error) => Err(error.expect("a successful load stores its directory")),
        }
    }

    /// Returns after the first valid file, which must be a newer one with [`MirrorScope::All`]. Once
    /// every mirror has been asked, it returns the first error, if there was one.
    pub(crate) async fn poll_mirrors(&self, scope: MirrorScope) -> Result<(), LoadError> {
        let known = self.get_directory().filter(|_| scope == MirrorScope::All);
        let min_version = known.map_or(0, |known| known.version.saturating_add(1));
        let cached_bytes = self.read_cache();
        let has_min_version =
            || self.get_directory().is_some_and(|known| known.version >= min_version);
        let delay =
            if self.config.proxy.is_some() { PROXY_HEDGE_DELAY } else { DIRECT_HEDGE_DELAY };
        let locations = self.config.order_locations();
        let mut downloads = HedgedDownloads::new(locations.len(), delay, |index, progress| {
            self.fetch_file(locations[index], cached_bytes.as_deref(), scope, progress).boxed()
        });
        let mut first_error = None;
        while let Some(result) = downloads.wait_for_result().await {
            match result {
                Ok(()) if has_min_version() => return Ok(()),
                Ok(()) => {}
                Err(error @ LoadError::File(_)) => return Err(error),
                Err(error) => first_error = first_error.or(Some(error)),
            }
        }
        first_error.map_or(Ok(()), Err)
    }

    async fn fetch_file(
        &self,
        location: &DirectoryLocation,
        cached_bytes: Option<&[u8]>,
        scope: MirrorScope,
        progress: SharedProgress,
    ) -> Result<(), LoadError> {
        let bytes = match location {
            DirectoryLocation::Path(path) => Some(read_bytes(path, MAX_DIRECTORY_BYTES)?),
            DirectoryLocation::Url(url) => {
                let result = self.download_file(url, scope, progress).await;
                let url = url.to_string();
                result.map_err(|cause| LoadError::Download { url, cause: cause.to_string() })?
            }
        };
        let bytes = bytes.filter(|bytes| cached_bytes != Some(bytes));
        bytes.map_or(Ok(()), |bytes| self.import_file(&bytes, location))
    }

    async fn download_file(
        &self,
        url: &Url,
        scope: MirrorScope,
        progress: SharedProgress,
    ) -> Result<Option<Vec<u8>>, DownloadError> {
        let mirror =
            HttpMirror::new(url, self.config.proxy.as_deref(), self.get_prefix_path(), progress);
        let known_file = self.newest.borrow().as_ref().map(|known| known.bytes.clone());
        let known_file = known_file.unwrap_or_default();
        if !self.uses_chunks {
            return download_whole_file(&mirror, &known_file).await;
        }
        let download = timeout(DOWNLOAD_TIMEOUT, download_directory(&mirror, &known_file, scope));
        download.await.map_err(build_timeout_error)?
    }

    /// Returns the file that holds the start of an interrupted download.
    fn get_prefix_path(&self) -> Option<PathBuf> {
        let cache = self.config.cache.as_ref().filter(|_| self.uses_chunks)?;
        Some(cache.with_added_extension("partial"))
    }

    /// Like [`Self::load`], but logs the warning instead of returning it.
    pub async fn load_and_log_warning(&self) -> Result<Arc<Directory>, LoadError> {
        let LoadedDirectory { directory, warning } = self.load().await?;
        if let Some(warning) = warning {
            tracing::warn!("using directory version {}: {warning}", directory.version);
        }
        Ok(directory)
    }

    /// Verifies and caches a directory file. `location` names its origin in an error.
    pub fn import_file(&self, bytes: &[u8], location: impl Display) -> Result<(), LoadError> {
        let build_error = |cause| LoadError::Refused { location: location.to_string(), cause };
        let file = self.verify_file(bytes).map_err(build_error)?;
        let _guard = self.cache_lock.lock().expect("no code panics under the lock");
        // Another process may have cached a newer version.
        self.read_cache();
        self.accept_file(file).map_err(build_error)?;
        if let Some(path) = self.get_prefix_path() {
            write_prefix(&path, &[]);
        }
        self.config.cache.as_ref().map_or(Ok(()), |path| Ok(write_public_file(path, bytes)?))
    }

    /// Returns the newest copy in memory or in the cache, without network access.
    pub fn load_cache(&self) -> Option<Arc<Directory>> {
        self.read_cache();
        self.get_directory()
    }

    /// Returns whether a later process would find the newest copy in the cache.
    pub(crate) fn has_cache(&self) -> bool {
        self.read_cache().is_some()
    }

    /// Returns the newest copy in memory.
    pub fn get_directory(&self) -> Option<Arc<Directory>> {
        self.newest.borrow().as_ref().map(|file| file.directory.clone())
    }

    /// Returns a receiver of the newest copy in memory.
    pub fn watch_file(&self) -> watch::Receiver<Option<DirectoryFile>> {
        self.newest.subscribe()
    }

    /// Accepts the cached directory and returns its bytes. A missing or invalid cache is ignored,
    /// and the next fetched directory replaces it.
    fn read_cache(&self) -> Option<Vec<u8>> {
        let bytes = read_bytes(self.config.cache.as_ref()?, MAX_DIRECTORY_BYTES).ok()?;
        self.accept_file(self.verify_file(&bytes).ok()?).is_ok().then_some(bytes)
    }

    fn verify_file(&self, bytes: &[u8]) -> Result<DirectoryFile, DirectoryError> {
        // Nearly every poll finds the known file, whose verification time grows with the network.
        if let Some(known) = self.newest.borrow().as_ref().filter(|known| known.bytes == bytes) {
            return Ok(known.clone());
        }
        let mut signed = SignedDirectory::decode(bytes)?;
        signed.remove_foreign_signatures(&self.config.authorities);
        let (bytes, digest) = (signed.encode().into(), signed.compute_digest());
        let directory = Arc::new(signed.verify(&self.config.authorities)?);
        Ok(DirectoryFile { directory, bytes, digest, mirror_files: Arc::default() })
    }

    fn accept_file(&self, file: DirectoryFile) -> Result<(), DirectoryError> {
        let mut result = Ok(());
        self.newest.send_if_modified(|newest| {
            if let Some(DirectoryFile { directory: known, .. }) = newest {
                if Arc::ptr_eq(known, &file.directory) {
                    return false;
                }
                result = known.validate_successor(&file.directory);
                if result.is_err() || known.version == file.directory.version {
                    return false;
                }
            }
            *newest = Some(file);
            true
        });
        result
    }
}
