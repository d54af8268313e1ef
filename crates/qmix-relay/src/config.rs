//! The relay's configuration file.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use qmix_crypto::PublicIdentity;
use serde::{Deserialize, Serialize};

/// Relative paths in the file are relative to the file's directory.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RelayConfig {
    /// Keep this file outside `data_directory`: a relay recovers from the loss of its data only
    /// while it has its identity key.
    pub identity_key_file: PathBuf,
    pub data_directory: PathBuf,
    /// The local address for other relays.
    pub peer_listen_address: SocketAddr,
    /// The local address of the HTTPS interface.
    pub public_listen_address: SocketAddr,
    /// The number of threads for computation. The default is the number of cores.
    pub thread_count: Option<NonZeroUsize>,
    pub network: NetworkConfig,
    pub archive: Option<ArchiveConfig>,
    pub link_delay: Option<LinkDelayConfig>,
}

/// The directory's location and the keys that sign it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NetworkConfig {
    pub directory: String,
    pub authorities: Vec<PublicIdentity>,
    pub threshold: usize,
}

/// The bucket store's archive.
pub type ArchiveConfig = toml::Table;

/// Slows the messages that this relay sends to other relays, for development networks only.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LinkDelayConfig {
    /// Upper bound of a random addition to each delay.
    pub jitter_ms: u32,
    /// Cap on the relay's traffic with all other relays, in each direction.
    pub bandwidth_mbit: Option<NonZeroU32>,
    /// The one-way delay to each relay, by its name in the directory. The default is 0.
    pub delay_ms: BTreeMap<String, u32>,
}

impl RelayConfig {
    pub fn load(path: &Path) -> Result<Self> {
        let text = std::fs::read_to_string(path)
            .with_context(|| format!("cannot read the relay configuration {}", path.display()))?;
        let mut config: Self = toml::from_str(text.trim_start_matches('\u{feff}'))
            .with_context(|| format!("the relay configuration {} is invalid", path.display()))?;
        let base_directory = path.parent().unwrap_or(Path::new(""));
        config.identity_key_file = base_directory.join(&config.identity_key_file);
        config.data_directory = base_directory.join(&config.data_directory);
        Ok(config)
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        std::fs::write(path, toml::to_string(self)?)
            .with_context(|| format!("cannot write the relay configuration {}", path.display()))
    }
}
