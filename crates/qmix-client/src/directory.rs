//! Fetching, verifying and caching the directory.

use std::sync::Arc;
use std::time::Duration;

use qmix_protocol::directory::{Directory, DirectoryError, MAX_DIRECTORY_BYTES, SignedDirectory};
use reqwest::{Proxy, Url};

use crate::config::{ClientConfig, DirectoryLocation};
use crate::files::{FileError, read_bytes, write_public_file};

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

/// Follows the published directory and never returns an older version than before.
#[derive(Debug)]
pub struct DirectoryLoader {
    config: ClientConfig,
    newest: Option<Arc<Directory>>,
}

impl DirectoryLoader {
    pub fn new(config: ClientConfig) -> Self {
        Self { config, newest: None }
    }

    /// Fetches and verifies the directory. If the mirror is down, or serves a rollback or an
    /// invalid file, returns the newest known copy with a warning; fails only if there is none.
    /// The `Arc` stays the same while the version does.
    pub async fn load(&mut self) -> Result<LoadedDirectory, LoadError> {
        let cached_bytes = self.read_cache();
        let fetched = match &self.config.directory {
            DirectoryLocation::Path(path) => {
                read_bytes(path, MAX_DIRECTORY_BYTES).map(Some).map_err(LoadError::from)
            }
            DirectoryLocation::Url(url) => {
                let download = download(url, self.config.proxy.as_deref(), self.newest.as_deref());
                download.await.map_err(|cause| LoadError::Download { url: url.to_string(), cause })
            }
        };
        let outcome = fetched.and_then(|bytes| {
            let Some(bytes) = bytes.filter(|bytes| cached_bytes.as_ref() != Some(bytes)) else {
                return Ok(());
            };
            // Another process may have cached a newer version during the download.
            self.read_cache();
            let location = self.config.directory.to_string();
            self.accept(&bytes).map_err(|cause| LoadError::Refused { location, cause })?;
            self.config.cache.as_ref().map_or(Ok(()), |path| Ok(write_public_file(path, &bytes)?))
        });
        match (self.newest.clone(), outcome.err()) {
            (Some(directory), warning) => Ok(LoadedDirectory { directory, warning }),
            (None, error) => Err(error.expect("a successful load stores its directory")),
        }
    }

    /// Returns the newest known copy without contacting the mirror.
    pub fn load_cached(&mut self) -> Option<Arc<Directory>> {
        self.read_cache();
        self.newest.clone()
    }

    /// Accepts the cached directory and returns its bytes. A missing or invalid cache is ignored,
    /// and the next fetched directory replaces it.
    fn read_cache(&mut self) -> Option<Vec<u8>> {
        let bytes = read_bytes(self.config.cache.as_ref()?, MAX_DIRECTORY_BYTES).ok()?;
        self.accept(&bytes).is_ok().then_some(bytes)
    }

    fn accept(&mut self, bytes: &[u8]) -> Result<(), DirectoryError> {
        let directory = SignedDirectory::decode(bytes)?.verify(&self.config.authorities)?;
        if let Some(newest) = &self.newest {
            newest.validate_successor(&directory)?;
        }
        if self.newest.as_ref().is_none_or(|newest| newest.version < directory.version) {
            self.newest = Some(Arc::new(directory));
        }
        Ok(())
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
        .referer(false)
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
