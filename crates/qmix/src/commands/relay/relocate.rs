//! `qmix relay move`.

use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, ensure};
use qmix_protocol::directory::RelayDescriptor;

use super::files::RelayFiles;
use super::host::Host;
use crate::outln;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The directory with the relay's relay.toml and descriptor.toml
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// The DNS name or IP address at which others reach this machine
    #[arg(long)]
    host: Host,
    /// The UDP port for other relays [default: the port in descriptor.toml]
    #[arg(long, value_name = "PORT")]
    peer_port: Option<u16>,
    /// The TCP port for sources and newsrooms [default: the port in descriptor.toml]
    #[arg(long, value_name = "PORT")]
    public_port: Option<u16>,
}

impl Arguments {
    pub fn run(self) -> Result<()> {
        let mut files = RelayFiles::load(&self.dir)?;
        let RelayFiles { config, document, descriptor, .. } = &mut files;
        for (key, listen_address, address, new_port) in [
            (
                "peer_listen_address",
                config.peer_listen_address,
                &mut descriptor.peer_address,
                self.peer_port,
            ),
            (
                "public_listen_address",
                config.public_listen_address,
                &mut descriptor.public_address,
                self.public_port,
            ),
        ] {
            // The two ports differ behind a router that forwards them.
            let old_port =
                address.rsplit_once(':').context("the address has no port")?.1.parse()?;
            *address = self.host.format_address(new_port.unwrap_or(old_port));
            let listen_port = new_port.unwrap_or(listen_address.port());
            document[key] = toml_edit::value(self.host.get_listen_address(listen_port).to_string());
        }
        descriptor.validate().map_err(|reason| anyhow!(reason))?;
        let (peer_address, public_address) = (&descriptor.peer_address, &descriptor.public_address);
        ensure!(
            peer_address != public_address,
            "--peer-port and --public-port both give {peer_address}"
        );
        let advice = files.save()?;
        let RelayDescriptor { name, peer_address, public_address, .. } = files.descriptor;
        outln!("Relay {name:?} now has the addresses {peer_address} and {public_address}.");
        outln!("{advice}");
        Ok(())
    }
}
