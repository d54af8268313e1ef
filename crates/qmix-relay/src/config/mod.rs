//! The relay's configuration file.

pub mod identity_file;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};

use anyhow::Result;
use qmix_client::config::ClientConfig;
use qmix_client::files::{get_parent_directory, read_toml, write_public_file};
use serde::{Deserialize, Serialize};

pub use crate::buckets::ArchiveConfig;

pub const DEFAULT_BANDWIDTH_MBIT: NonZeroU32 = NonZeroU32::new(1000).unwrap();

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
    /// The rate in Mbit/s at which this machine can send to other relays, and receive from them.
    #[serde(default = "get_default_bandwidth")]
    pub bandwidth_mbit: NonZeroU32,
    /// How long an exit member keeps acknowledged batches, if it has space. The default is 7 days.
    pub retention_hours: Option<u32>,
    /// The directory's location and the keys that sign it, as in `client.toml`.
    pub network: ClientConfig,
    pub archive: Option<ArchiveConfig>,
    pub link_delay: Option<LinkDelayConfig>,
}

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

fn get_default_bandwidth() -> NonZeroU32 {
    DEFAULT_BANDWIDTH_MBIT
}

impl RelayConfig {
    pub fn load(path: &Path) -> Result<Self> {
        let mut config: Self = read_toml(path)?;
        let base_directory = get_parent_directory(path);
        config.network.cache.get_or_insert_with(|| config.data_directory.join("directory"));
        config.network = config.network.resolve(path)?;
        config.identity_key_file = base_directory.join(&config.identity_key_file);
        config.data_directory = base_directory.join(&config.data_directory);
        if let Some(archive) = &mut config.archive {
            archive.resolve_location(base_directory);
        }
        Ok(config)
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        Ok(write_public_file(path, toml::to_string(self)?.as_bytes())?)
    }

    pub(crate) fn get_thread_count(&self) -> usize {
        let thread_count = self.thread_count.or(std::thread::available_parallelism().ok());
        thread_count.map_or(1, NonZeroUsize::get)
    }
}
