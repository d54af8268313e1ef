//! Fetching, verifying and caching the directory.

use std::fmt::Display;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use qmix_protocol::directory::{Directory, DirectoryError, MAX_DIRECTORY_BYTES, SignedDirectory};
use reqwest::redirect::Policy;
use reqwest::{Proxy, Url};
use tokio::sync::watch;

use crate::config::{ClientConfig, DirectoryLocation};
use crate::files::{FileError, read_bytes, write_public_file};

/// The path at which every relay serves its directory file, and accepts a newer one.
pub const RELAY_FILE_PATH: &str = "/v1/directory";
/// The path at which every relay serves the version of that file.
pub const RELAY_VERSION_PATH: &str = "/v1/directory/version";

/// Limit on the time without progress of a direct download.
const DIRECT_STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// Tor may have to build a circuit first.
const PROXY_STALL_TIMEOUT: Duration = Duration::from_secs(45);
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(120);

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
}

/// Follows the published directory and never returns an older version than before.
#[derive(Debug)]
pub struct DirectoryLoader {
    config: ClientConfig,
    newest: watch::Sender<Option<DirectoryFile>>,
    /// Keeps an older version from replacing a newer one in the cache.
    cache_lock: Mutex<()>,
}

impl DirectoryLoader {
    pub fn new(config: ClientConfig) -> Self {
        Self { config, newest: watch::Sender::new(None), cache_lock: Mutex::default() }
    }

    /// Fetches and verifies the directory. If the mirror is down, or serves a rollback or an
    /// invalid file, returns the newest known copy with a warning; fails only if there is none.
    /// The `Arc` stays the same while the version does.
    pub async fn load(&self) -> Result<LoadedDirectory, LoadError> {
        let cached_bytes = self.read_cache();
        let fetched = match &self.config.directory {
            DirectoryLocation::Path(path) => {
                read_bytes(path, MAX_DIRECTORY_BYTES).map(Some).map_err(LoadError::from)
            }
            DirectoryLocation::Url(url) => {
                let known = self.get_directory();
                let download = download(url, self.config.proxy.as_deref(), known.as_deref());
                download.await.map_err(|cause| LoadError::Download { url: url.to_string(), cause })
            }
        };
        let outcome = fetched.and_then(|bytes| {
            let bytes = bytes.filter(|bytes| cached_bytes.as_ref() != Some(bytes));
            bytes.map_or(Ok(()), |bytes| self.import_file(&bytes, &self.config.directory))
        });
        match (self.get_directory(), outcome.err()) {
            (Some(directory), warning) => Ok(LoadedDirectory { directory, warning }),
            (None, error) => Err(error.expect("a successful load stores its directory")),
        }
    }

    /// Like [`Self::load`], but logs the warning instead of returning it.
    pub(crate) async fn load_and_log_warning(&self) -> Result<Arc<Directory>, LoadError> {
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
        self.config.cache.as_ref().map_or(Ok(()), |path| Ok(write_public_file(path, bytes)?))
    }

    /// Returns the newest copy in memory or in the cache, without network access.
    pub fn load_cache(&self) -> Option<Arc<Directory>> {
        self.read_cache();
        self.get_directory()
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
        let mut signed = SignedDirectory::decode(bytes)?;
        signed.remove_foreign_signatures(&self.config.authorities);
        let bytes = signed.encode().into();
        let directory = Arc::new(signed.verify(&self.config.authorities)?);
        Ok(DirectoryFile { directory, bytes })
    }

    fn accept_file(&self, file: DirectoryFile) -> Result<(), DirectoryError> {
        let mut result = Ok(());
        self.newest.send_if_modified(|newest| {
            if let Some(DirectoryFile { directory: known, .. }) = newest {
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

/// Downloads `url` on a new connection, without cookies or validators that could identify the
/// client. Proxy settings in the environment are ignored. Stops and returns `None` as soon as
/// the file shows the version of `known`, which spares the mirror most of each poll.
async fn download(
    url: &Url,
    proxy: Option<&str>,
    known: Option<&Directory>,
) -> Result<Option<Vec<u8>>, String> {
    let stall_timeout = if proxy.is_some() { PROXY_STALL_TIMEOUT } else { DIRECT_STALL_TIMEOUT };
    let mut builder = reqwest::Client::builder()
        .no_proxy()
        .redirect(Policy::none())
        .connect_timeout(stall_timeout)
        .read_timeout(stall_timeout)
        .timeout(DOWNLOAD_TIMEOUT);
    if let Some(proxy) = proxy {
        // Tor builds a separate circuit for new credentials.
        let username: u128 = rand::random();
        let address = proxy.trim_start_matches("socks5h://");
        let proxy = Proxy::all(format!("socks5h://{username:x}:qmix@{address}"));
        builder = builder.proxy(proxy.map_err(describe_error)?);
    }
    if url.scheme() == "http" {
        // An onion service or a local mirror must work on a system without root certificates.
        builder = builder.tls_certs_only([]);
    }
    let request = builder.build().map_err(describe_error)?.get(url.clone());
    let response = request.send().await.and_then(reqwest::Response::error_for_status);
    let mut response = response.map_err(describe_error)?;
    if response.status().is_redirection() {
        // The mirror could send each client to a host of its choice, with an identifying URL.
        let status = response.status();
        return Err(format!(
            "status {status}: redirects are not followed; configure the final URL"
        ));
    }
    let mut bytes = Vec::new();
    while let Some(chunk) = response.chunk().await.map_err(describe_error)? {
        if bytes.len() + chunk.len() > MAX_DIRECTORY_BYTES {
            return Err(DirectoryError::TooLarge.to_string());
        }
        bytes.extend_from_slice(&chunk);
        let version = SignedDirectory::peek_version(&bytes);
        if known.is_some_and(|known| version == Some((known.network, known.version))) {
            return Ok(None);
        }
    }
    Ok(Some(bytes))
}

/// Returns the messages of `error` and of all its sources.
fn describe_error(error: reqwest::Error) -> String {
    let error: &dyn std::error::Error = &error.without_url();
    let chain = std::iter::successors(Some(error), |error| error.source());
    chain.map(ToString::to_string).collect::<Vec<_>>().join(": ")
}
