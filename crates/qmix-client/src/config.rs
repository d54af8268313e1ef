//! The `client.toml` file.

use std::fmt;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::time::Duration;

use qmix_protocol::directory::{Authorities, validate_address};
use reqwest::Url;
use serde::{Deserialize, Serialize};

use crate::files::{FileError, get_parent_directory, read_toml};

/// Where the signed directory is published.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub enum DirectoryLocation {
    Path(PathBuf),
    Url(Url),
}

impl std::str::FromStr for DirectoryLocation {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if !text.is_empty() && !text.contains("://") {
            return Ok(Self::Path(text.into()));
        }
        let url = Url::parse(text).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
        url.map(Self::Url).ok_or_else(|| format!("{text:?} is neither a path nor an HTTP(S) URL"))
    }
}

impl TryFrom<String> for DirectoryLocation {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<DirectoryLocation> for String {
    fn from(location: DirectoryLocation) -> Self {
        location.to_string()
    }
}

impl fmt::Display for DirectoryLocation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Path(path) => path.display().fmt(formatter),
            Self::Url(url) => url.fmt(formatter),
        }
    }
}

/// What a source, a newsroom or a relay needs to find a network and to trust its directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientConfig {
    pub directory: DirectoryLocation,
    /// `host:port` of a SOCKS5 proxy that carries every connection and resolves every name.
    pub proxy: Option<String>,
    /// The file that holds the newest directory seen. [`Self::load`] defaults it to the path of
    /// the configuration with the extension `cache`; `None` disables the cache.
    pub cache: Option<PathBuf>,
    /// Time between two checks of a relay or newsroom for a new version.
    pub poll_seconds: Option<NonZeroU32>,
    pub authorities: Authorities,
}

impl ClientConfig {
    /// Returns a configuration without a proxy or a cache path.
    pub fn new(directory: DirectoryLocation, authorities: Authorities) -> Self {
        Self { directory, proxy: None, cache: None, poll_seconds: None, authorities }
    }

    /// Returns `poll_seconds`, which defaults to 2 for a path and 30 for a URL.
    pub fn get_poll_interval(&self) -> Duration {
        let default_seconds = match self.directory {
            DirectoryLocation::Path(_) => 2,
            DirectoryLocation::Url(_) => 30,
        };
        Duration::from_secs(self.poll_seconds.map_or(default_seconds, NonZeroU32::get).into())
    }

    /// Reads and checks the file at `path`, and resolves relative paths against its directory.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        read_toml::<Self>(path)?.resolve(path)
    }

    /// Like [`Self::load`], for a value that is part of the file at `path`.
    pub fn resolve(mut self, path: &Path) -> Result<Self, FileError> {
        self.authorities.validate().map_err(|error| FileError::invalid(path, error))?;
        if let Some(proxy) = &mut self.proxy {
            let schemes = ["socks5h://", "socks5://"];
            let address = schemes.iter().find_map(|scheme| proxy.strip_prefix(scheme));
            *proxy = address.unwrap_or(proxy).to_owned();
            validate_address(proxy)
                .map_err(|reason| FileError::invalid(path, format!("proxy: {reason}")))?;
        }
        let parent = get_parent_directory(path);
        if let DirectoryLocation::Path(directory_path) = &mut self.directory {
            *directory_path = parent.join(&directory_path);
        }
        let cache = self.cache.map(|cache| parent.join(cache));
        Ok(Self { cache: Some(cache.unwrap_or_else(|| path.with_extension("cache"))), ..self })
    }

    /// Returns the content of a `client.toml` file.
    pub fn to_toml(&self) -> Result<String, toml::ser::Error> {
        toml::to_string_pretty(self)
    }
}
