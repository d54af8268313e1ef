//! The `client.toml` file.

use std::fmt;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::time::Duration;

use qmix_protocol::directory::{Authorities, validate_address};
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use url::Url;

use crate::files::{FileError, get_parent_directory, read_toml};

/// The scheme of a URL that names a relay's public address, as in `relay://relay.example.org:443`.
pub const RELAY_SCHEME: &str = "relay";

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
        let url = Url::parse(text).ok().filter(|url| match url.scheme() {
            RELAY_SCHEME => validate_address(url.authority()).is_ok(),
            scheme => matches!(scheme, "http" | "https"),
        });
        url.map(Self::Url).ok_or_else(|| {
            format!("{text:?} is not a path, an HTTP(S) URL or {RELAY_SCHEME}://HOST:PORT")
        })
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
    /// Further URLs of the directory, for when `directory` fails or is slow.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub mirrors: Vec<DirectoryLocation>,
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
    pub const DEFAULT_URL_POLL_SECONDS: u32 = 30;

    /// Returns a configuration without a proxy or a cache path.
    pub fn new(directory: DirectoryLocation, authorities: Authorities) -> Self {
        Self {
            directory,
            mirrors: Vec::new(),
            proxy: None,
            cache: None,
            poll_seconds: None,
            authorities,
        }
    }

    /// Checks `authorities`, and that a path is the only location.
    pub fn validate(&self) -> Result<(), String> {
        let is_path =
            |location: &&DirectoryLocation| matches!(location, DirectoryLocation::Path(_));
        if !self.mirrors.is_empty()
            && let Some(path) = self.iter_locations().find(is_path)
        {
            return Err(format!("{path}: with several mirrors, each must be a URL"));
        }
        self.authorities.validate().map_err(|error| error.to_string())
    }

    /// Iterates over `directory` and `mirrors`.
    pub fn iter_locations(&self) -> impl Iterator<Item = &DirectoryLocation> {
        std::iter::once(&self.directory).chain(&self.mirrors)
    }

    /// Returns the web servers in their listed order, then the relays in random order.
    pub(crate) fn order_locations(&self) -> Vec<&DirectoryLocation> {
        let (mut relays, servers): (Vec<_>, _) = self.iter_locations().partition(
            |location| matches!(location, DirectoryLocation::Url(url) if url.scheme() == RELAY_SCHEME),
        );
        relays.shuffle(&mut rand::rng());
        [servers, relays].concat()
    }

    /// Returns `poll_seconds`, which defaults to 2 for a path and 30 for a URL.
    pub fn get_poll_interval(&self) -> Duration {
        let default_seconds = match self.directory {
            DirectoryLocation::Path(_) => 2,
            DirectoryLocation::Url(_) => Self::DEFAULT_URL_POLL_SECONDS,
        };
        Duration::from_secs(self.poll_seconds.map_or(default_seconds, NonZeroU32::get).into())
    }

    /// Reads and checks the file at `path`, and resolves relative paths against its directory.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        read_toml::<Self>(path)?.resolve(path)
    }

    /// Like [`Self::load`], for a value that is part of the file at `path`.
    pub fn resolve(mut self, path: &Path) -> Result<Self, FileError> {
        self.validate().map_err(|error| FileError::invalid(path, error))?;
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
