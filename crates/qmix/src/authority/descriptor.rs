//! The public descriptor file that a relay operator sends to the authority.

use std::path::Path;

use anyhow::Result;
use qmix_client::files::{FileError, read_toml, write_public_file};
use qmix_crypto::LayerLayout;
use qmix_protocol::directory::RelayDescriptor;
use serde::{Deserialize, Serialize};

/// Version 1 has no `max_layer_order`.
const FORMAT_VERSION: u32 = 2;

#[derive(Serialize, Deserialize)]
pub struct DescriptorFile {
    format_version: u32,
    max_layer_order: Option<u32>,
    pub relay: RelayDescriptor,
}

impl DescriptorFile {
    /// Returns the highest `layer_order` of the release that wrote the file. In a cascade with a
    /// higher one, that release would bind its seeds to another order, and stop at its upgrade.
    pub fn get_max_layer_order(&self) -> u32 {
        // Release 0.3 added both the bandwidth and order 2.
        self.relay.bandwidth_mbit.map_or(1, |_| self.max_layer_order.unwrap_or(2))
    }
}

pub fn write_descriptor(path: &Path, relay: RelayDescriptor) -> Result<()> {
    let (format_version, max_layer_order) = (FORMAT_VERSION, Some(LayerLayout::LATEST_ORDER));
    let text = toml::to_string(&DescriptorFile { format_version, max_layer_order, relay })?;
    Ok(write_public_file(path, text.as_bytes())?)
}

/// Reads a descriptor and checks its name, addresses, keys and proof of possession.
pub fn read_descriptor(path: &Path) -> Result<DescriptorFile, FileError> {
    let file: DescriptorFile = read_toml(path)?;
    let DescriptorFile { format_version, relay, .. } = &file;
    if !(1..=FORMAT_VERSION).contains(format_version) {
        let reason = format!("format_version is {format_version}; expected 1 to {FORMAT_VERSION}");
        return Err(FileError::invalid(path, reason));
    }
    relay.validate().map_err(|reason| FileError::invalid(path, reason))?;
    relay.identity.validate().map_err(|error| FileError::invalid(path, error))?;
    Ok(file)
}
