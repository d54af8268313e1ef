//! `qmix relay init`.

use std::num::NonZeroU32;
use std::path::{self, PathBuf};

use anyhow::{Result, anyhow, ensure};
use qmix_client::config::{ClientConfig, DirectoryLocation};
use qmix_client::files::FileError;
use qmix_crypto::IdentitySecret;
use qmix_protocol::directory::RelayDescriptor;
use qmix_relay::RelayConfig;
use qmix_relay::config::ArchiveConfig;
use qmix_relay::identity_file::{read_identity_file, write_identity_file};

use super::host::Host;
use super::storage::{describe_storage, find_storage_directory};
use super::{CONFIG_FILE, DESCRIPTOR_FILE};
use crate::authority::{check_min_bandwidth, is_present, write_descriptor};
use crate::outln;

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
    host: Host,
    /// The UDP port for other relays
    #[arg(long, value_name = "PORT", default_value_t = 7400)]
    peer_port: u16,
    /// The TCP port for sources and newsrooms; Tor's reduced exit policy allows 8443 and 443
    #[arg(long, value_name = "PORT", default_value_t = 8443)]
    public_port: u16,
    /// The rate at which this machine can send and receive at the same time
    #[arg(long, value_name = "MBIT_PER_SECOND")]
    bandwidth_mbit: NonZeroU32,
    /// Where the relay stores its data [default: DIR/data]
    #[arg(long, value_name = "DIR")]
    data_directory: Option<PathBuf>,
    /// A path or s3://BUCKET/PREFIX where an exit relay stores the tips of absent newsrooms
    #[arg(long, value_name = "LOCATION")]
    archive: Option<String>,
}

impl Arguments {
    pub fn run(self) -> Result<()> {
        let (config_path, identity_path) =
            (self.dir.join(CONFIG_FILE), self.dir.join(IDENTITY_FILE));
        ensure!(!is_present(&config_path)?, FileError::Exists { path: config_path });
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
        let storage_advice = describe_storage(find_storage_directory(&config, &data_directory)?)?;

        let has_identity = is_present(&identity_path)?;
        let identity = if has_identity {
            read_identity_file(&identity_path)?
        } else {
            IdentitySecret::generate(&mut rand::rng())
        };
        let descriptor = RelayDescriptor {
            name: self.name.clone(),
            identity: identity.get_public(),
            peer_address: self.host.format_address(self.peer_port),
            public_address: self.host.format_address(self.public_port),
            bandwidth_mbit: Some(self.bandwidth_mbit),
        };
        descriptor.validate().map_err(|reason| anyhow!(reason))?;
        check_min_bandwidth(&descriptor)?;
        if !has_identity {
            write_identity_file(&identity_path, &identity)?;
        }
        let descriptor_path = self.dir.join(DESCRIPTOR_FILE);
        write_descriptor(&descriptor_path, descriptor)?;
        config.save(&config_path)?;

        outln!(
            "Relay {:?} has fingerprint {}.",
            self.name,
            identity.get_public().compute_fingerprint()
        );
        outln!("1. Back up {} and keep it secret.", identity_path.display());
        outln!("2. Send {} to the directory authority.", descriptor_path.display());
        outln!("3. Open UDP port {} and TCP port {}.", self.peer_port, self.public_port);
        outln!("4. Run: qmix relay run --config {}", config_path.display());
        outln!("5. Run: qmix relay check --config {}", config_path.display());
        outln!("{storage_advice}");
        if has_identity {
            outln!(
                "The new {CONFIG_FILE} lacks the relay's earlier settings, such as [archive]. \
                 `qmix relay move` keeps them."
            );
        }
        Ok(())
    }

    fn build_config(&self) -> Result<RelayConfig> {
        let mut network =
            ClientConfig { proxy: None, cache: None, ..ClientConfig::load(&self.network)? };
        if let DirectoryLocation::Path(path) = &mut network.directory {
            *path = path::absolute(&path)?;
        }
        let mut archive = self.archive.clone().map(ArchiveConfig::new);
        if let Some(archive) = &mut archive {
            archive.resolve_location(&std::env::current_dir()?);
        }
        Ok(RelayConfig {
            identity_key_file: IDENTITY_FILE.into(),
            data_directory: self
                .data_directory
                .as_ref()
                .map_or(Ok("data".into()), path::absolute)?,
            peer_listen_address: self.host.get_listen_address(self.peer_port),
            public_listen_address: self.host.get_listen_address(self.public_port),
            thread_count: None,
            bandwidth_mbit: self.bandwidth_mbit,
            network,
            retention_hours: None,
            archive,
        })
    }
}
