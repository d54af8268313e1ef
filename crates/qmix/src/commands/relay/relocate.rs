//! `qmix relay move`.

use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, ensure};
use qmix_client::files::{read_text, write_public_file};
use qmix_relay::identity_file::read_identity_file;
use toml_edit::DocumentMut;

use super::host::Host;
use super::{CONFIG_FILE, DESCRIPTOR_FILE};
use crate::authority::{read_descriptor, write_descriptor};
use crate::devnet::RelayFile;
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
        let (config_path, descriptor_path) =
            (self.dir.join(CONFIG_FILE), self.dir.join(DESCRIPTOR_FILE));
        let config = RelayFile::load(&config_path)?.config;
        let mut descriptor = read_descriptor(&descriptor_path)?;
        ensure!(
            read_identity_file(&config.identity_key_file)?.get_public() == descriptor.identity,
            "{} does not belong to {}",
            descriptor_path.display(),
            config.identity_key_file.display()
        );
        let mut document: DocumentMut = read_text(&config_path)?.parse()?;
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
        write_public_file(&config_path, document.to_string().as_bytes())?;
        write_descriptor(&descriptor_path, descriptor.clone())?;
        outln!(
            "Relay {:?} now has the addresses {peer_address} and {public_address}.",
            descriptor.name
        );
        outln!("Restart it, and send {} to the directory authority.", descriptor_path.display());
        Ok(())
    }
}
