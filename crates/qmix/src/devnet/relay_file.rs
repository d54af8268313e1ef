//! The `relay.toml` of a development network: a relay's configuration and its emulated links.

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use qmix_client::files::{read_toml, write_public_file};
use qmix_netem::{Emulator, LinkSettings};
use qmix_relay::{Environment, RelayConfig};
use serde::Serialize;

const LINK_TABLE: &str = "link_delay";

#[derive(Serialize)]
pub struct RelayFile {
    #[serde(flatten)]
    pub config: RelayConfig,
    pub link_delay: Option<LinkSettings>,
}

impl RelayFile {
    pub fn load(path: &Path) -> Result<Self> {
        let mut table: toml::Table = read_toml(path)?;
        let Some(links) = table.remove(LINK_TABLE) else {
            return Ok(Self { config: RelayConfig::load(path)?, link_delay: None });
        };
        let locate = |error| anyhow::anyhow!("{}: {error}", path.display());
        let config = table.try_into::<RelayConfig>().map_err(locate)?.resolve_paths(path)?;
        Ok(Self { config, link_delay: Some(links.try_into().map_err(locate)?) })
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        Ok(write_public_file(path, toml::to_string(self)?.as_bytes())?)
    }

    /// Runs the relay as the whole process, until SIGINT or SIGTERM.
    pub fn run_relay(self) -> Result<()> {
        let mut environment = Environment::new(&self.config);
        if let Some(settings) = self.link_delay {
            environment = emulate_links(environment, Emulator::new(settings));
        }
        qmix_relay::run_relay(environment, self.config)
    }
}

/// Passes the datagrams of `environment` through `emulator`.
pub fn emulate_links(environment: Environment, emulator: Emulator) -> Environment {
    Environment {
        bind_socket: Arc::new(move |address, peer_name| {
            Ok(emulator.wrap_socket((environment.bind_socket)(address, peer_name)?, peer_name))
        }),
        ..environment
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn released_file_keeps_its_delays_and_gets_the_default_bandwidth() {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/samples/devnet-relay-v1.toml");
        let RelayFile { config, link_delay } = RelayFile::load(Path::new(path)).unwrap();
        assert_eq!(config.bandwidth_mbit.get(), 1000);
        assert_eq!(link_delay.unwrap().delay_ms["relay-0-0-1"], 40);
    }
}
