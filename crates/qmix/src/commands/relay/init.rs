//! `qmix relay init`.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::num::NonZeroU32;
use std::path::{self, PathBuf};

use anyhow::{Result, anyhow, ensure};
use qmix_client::config::{ClientConfig, DirectoryLocation};
use qmix_client::files::FileError;
use qmix_crypto::IdentitySecret;
use qmix_protocol::directory::RelayDescriptor;
use qmix_relay::RelayConfig;
use qmix_relay::config::DEFAULT_BANDWIDTH_MBIT;
use qmix_relay::identity_file::{read_identity_file, write_identity_file};

use crate::authority::write_descriptor;

const IDENTITY_FILE: &str = "identity.key";

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// Where to write identity.key, relay.toml and descriptor.toml; an existing identity.key is kept
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// The network's client.toml, from its authority
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// The relay's public name
    #[arg(long)]
    name: String,
    /// The DNS name or IP address at which others reach this machine
    #[arg(long)]
    host: String,
    /// The TCP port for other relays
    #[arg(long, value_name = "PORT", default_value_t = 7400)]
    peer_port: u16,
    /// The TCP port for sources and newsrooms
    #[arg(long, value_name = "PORT", default_value_t = 7443)]
    public_port: u16,
    /// The rate at which this machine can send to other relays, and receive from them
    #[arg(long, value_name = "MBIT_PER_SECOND", default_value_t = DEFAULT_BANDWIDTH_MBIT)]
    bandwidth_mbit: NonZeroU32,
    /// Where the relay stores its data [default: DIR/data]
    #[arg(long, value_name = "DIR")]
    data_directory: Option<PathBuf>,
}

impl Arguments {
    pub fn run(self) -> Result<()> {
        let (config_path, identity_path) =
            (self.dir.join("relay.toml"), self.dir.join(IDENTITY_FILE));
        ensure!(!config_path.exists(), FileError::Exists { path: config_path });
        let config = self.build_config()?;
        let data_directory = path::absolute(self.dir.join(&config.data_directory))?;
        ensure!(
            !path::absolute(&self.dir)?.starts_with(&data_directory),
            "--dir must be outside --data-directory {}, so that the identity key survives its loss",
            data_directory.display()
        );
        ensure!(
            self.peer_port != self.public_port,
            "--peer-port and --public-port are both {}",
            self.peer_port
        );

        let has_identity = identity_path.exists();
        let identity = if has_identity {
            read_identity_file(&identity_path)?
        } else {
            IdentitySecret::generate(&mut rand::rng())
        };
        let descriptor = RelayDescriptor {
            name: self.name.clone(),
            identity: identity.get_public(),
            peer_address: self.format_address(self.peer_port),
            public_address: self.format_address(self.public_port),
        };
        descriptor.validate().map_err(|reason| anyhow!(reason))?;
        if !has_identity {
            write_identity_file(&identity_path, &identity)?;
        }
        let descriptor_path = self.dir.join("descriptor.toml");
        write_descriptor(&descriptor_path, descriptor)?;
        config.save(&config_path)?;

        println!(
            "Relay {:?} has fingerprint {}.",
            self.name,
            identity.get_public().compute_fingerprint()
        );
        println!("1. Back up {} and keep it secret.", identity_path.display());
        println!("2. Send {} to the directory authority.", descriptor_path.display());
        println!("3. Open TCP ports {} and {}.", self.peer_port, self.public_port);
        println!("4. Run: qmix relay run --config {}", config_path.display());
        Ok(())
    }

    fn build_config(&self) -> Result<RelayConfig> {
        let mut network =
            ClientConfig { proxy: None, cache: None, ..ClientConfig::load(&self.network)? };
        if let DirectoryLocation::Path(path) = &mut network.directory {
            *path = path::absolute(&path)?;
        }
        // A public address may be translated, so only a loopback address is bound directly.
        let listen_ip: IpAddr = match self.parse_host_ip() {
            Some(ip) if ip.is_loopback() => ip,
            Some(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
            _ if self.host == "localhost" => Ipv4Addr::LOCALHOST.into(),
            _ => Ipv4Addr::UNSPECIFIED.into(),
        };
        Ok(RelayConfig {
            identity_key_file: IDENTITY_FILE.into(),
            data_directory: self
                .data_directory
                .as_ref()
                .map_or(Ok("data".into()), path::absolute)?,
            peer_listen_address: SocketAddr::new(listen_ip, self.peer_port),
            public_listen_address: SocketAddr::new(listen_ip, self.public_port),
            thread_count: None,
            bandwidth_mbit: self.bandwidth_mbit,
            network,
            archive: None,
            link_delay: None,
        })
    }

    fn parse_host_ip(&self) -> Option<IpAddr> {
        self.host.trim_matches(['[', ']']).parse().ok()
    }

    fn format_address(&self, port: u16) -> String {
        self.parse_host_ip().map_or_else(
            || format!("{}:{port}", self.host),
            |ip| SocketAddr::new(ip, port).to_string(),
        )
    }
}
