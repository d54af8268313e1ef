//! The public descriptor file that a relay operator sends to the authority.

use std::path::Path;

use anyhow::Result;
use qmix_client::files::{FileError, read_toml, write_public_file};
use qmix_protocol::directory::RelayDescriptor;
use serde::{Deserialize, Serialize};

const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct DescriptorFile {
    format_version: u32,
    relay: RelayDescriptor,
}

pub fn write_descriptor(path: &Path, relay: RelayDescriptor) -> Result<()> {
    let text = toml::to_string(&DescriptorFile { format_version: FORMAT_VERSION, relay })?;
    Ok(write_public_file(path, text.as_bytes())?)
}

/// Reads a descriptor and checks its name, addresses, keys and proof of possession.
pub fn read_descriptor(path: &Path) -> Result<RelayDescriptor, FileError> {
    let DescriptorFile { format_version, relay } = read_toml(path)?;
    if format_version != FORMAT_VERSION {
        let reason = format!("format_version is {format_version}; expected {FORMAT_VERSION}");
        return Err(FileError::invalid(path, reason));
    }
    relay.validate().map_err(|reason| FileError::invalid(path, reason))?;
    relay.identity.validate().map_err(|error| FileError::invalid(path, error))?;
    Ok(relay)
}
