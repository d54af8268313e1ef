//! The relay's configuration file.

pub mod identity_file;

use std::net::SocketAddr;
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};

use anyhow::Result;
use qmix_client::config::ClientConfig;
use qmix_client::files::{get_parent_directory, read_toml, write_public_file};
use serde::{Deserialize, Serialize};

pub use crate::buckets::ArchiveConfig;

/// The bandwidth of a configuration from release 0.1, which states none.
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
}

fn get_default_bandwidth() -> NonZeroU32 {
    DEFAULT_BANDWIDTH_MBIT
}

impl RelayConfig {
    pub fn load(path: &Path) -> Result<Self> {
        read_toml::<Self>(path)?.resolve_paths(path)
    }

    /// `path` is the file that holds this configuration.
    pub fn resolve_paths(mut self, path: &Path) -> Result<Self> {
        let base_directory = get_parent_directory(path);
        self.network.cache.get_or_insert_with(|| self.data_directory.join("directory"));
        self.network = self.network.resolve(path)?;
        self.identity_key_file = base_directory.join(&self.identity_key_file);
        self.data_directory = base_directory.join(&self.data_directory);
        if let Some(archive) = &mut self.archive {
            archive.resolve_location(base_directory);
        }
        Ok(self)
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        Ok(write_public_file(path, toml::to_string(self)?.as_bytes())?)
    }

    pub fn get_thread_count(&self) -> usize {
        let thread_count = self.thread_count.or(std::thread::available_parallelism().ok());
        thread_count.map_or(1, NonZeroUsize::get)
    }
}
