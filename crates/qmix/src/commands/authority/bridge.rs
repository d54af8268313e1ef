//! `qmix authority bridge`.

use std::net::IpAddr;

use anyhow::{Result, ensure};
use qmix_protocol::directory::Directory;

#[derive(Debug, clap::Subcommand)]
pub enum BridgeCommand {
    /// Give a bridge a quota of each relay's connections
    Add {
        /// The IP address from which the bridge connects to relays
        address: IpAddr,
    },
    /// End a bridge's quota
    Remove { address: IpAddr },
}

impl BridgeCommand {
    pub fn apply(self, directory: &mut Directory) -> Result<()> {
        let addresses = &mut directory.bridge_addresses;
        match self {
            Self::Add { address } => {
                ensure!(addresses.insert(address.to_canonical()), "{address} is already a bridge");
            }
            Self::Remove { address } => {
                ensure!(addresses.remove(&address.to_canonical()), "{address} is not a bridge");
            }
        }
        Ok(())
    }
}
