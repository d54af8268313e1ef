//! A relay's configuration and descriptor, for the commands that change both.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use qmix_client::files::{read_text, write_public_file};
use qmix_protocol::directory::RelayDescriptor;
use qmix_relay::RelayConfig;
use qmix_relay::identity_file::read_identity_file;
use toml_edit::DocumentMut;

use super::{CONFIG_FILE, DESCRIPTOR_FILE};
use crate::authority::{read_descriptor, write_descriptor};
use crate::devnet::RelayFile;

pub struct RelayFiles {
    directory: PathBuf,
    /// The configuration before any change.
    pub config: RelayConfig,
    /// The text of the configuration, which keeps the operator's comments.
    pub document: DocumentMut,
    pub descriptor: RelayDescriptor,
}

impl RelayFiles {
    pub fn load(directory: &Path) -> Result<Self> {
        let (config_path, descriptor_path) =
            (directory.join(CONFIG_FILE), directory.join(DESCRIPTOR_FILE));
        let config = RelayFile::load(&config_path)?.config;
        let descriptor = read_descriptor(&descriptor_path)?.relay;
        ensure!(
            read_identity_file(&config.identity_key_file)?.get_public() == descriptor.identity,
            "{} does not belong to {}",
            descriptor_path.display(),
            config.identity_key_file.display()
        );
        let document = read_text(&config_path)?.parse()?;
        Ok(Self { directory: directory.into(), config, document, descriptor })
    }

    /// Writes `document` and `descriptor`, and returns the operator's next steps.
    pub fn save(&self) -> Result<String> {
        let descriptor_path = self.directory.join(DESCRIPTOR_FILE);
        write_public_file(&self.directory.join(CONFIG_FILE), self.document.to_string().as_bytes())?;
        write_descriptor(&descriptor_path, self.descriptor.clone())?;
        Ok(format!(
            "Restart it, and send {} to the directory authority.",
            descriptor_path.display()
        ))
    }
}
