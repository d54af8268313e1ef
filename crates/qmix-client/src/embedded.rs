//! The slot in the `qmix-source` executable that holds a network's configuration.
//!
//! The slot is initialized data, so filling it needs no compiler, works for the executable of any
//! operating system, and leaves a file that can be code-signed.

use std::path::PathBuf;

use crate::config::{ClientConfig, DirectoryLocation};

const MARKER: &[u8] = b"\xffqmix embedded client.toml, version 1\xff";
const SLOT_BYTES: usize = 64 << 10;
const MAX_CONTENT_BYTES: usize = SLOT_BYTES - MARKER.len();

#[derive(Debug, thiserror::Error)]
pub enum EmbedError {
    #[error("the directory is the file {}, which sources lack; configure a URL", path.display())]
    LocalDirectory { path: PathBuf },
    #[error("the configuration has {length} bytes; the limit is {MAX_CONTENT_BYTES}")]
    TooLarge { length: usize },
    #[error("the program is not qmix-source, or already has a configuration")]
    NoEmptySlot,
    #[error(transparent)]
    Encode(#[from] toml::ser::Error),
}

/// `MARKER`, the content of a `client.toml`, and zero bytes.
pub type Slot = [u8; SLOT_BYTES];

pub const fn build_empty_slot() -> Slot {
    let mut slot = [0; SLOT_BYTES];
    slot.split_at_mut(MARKER.len()).0.copy_from_slice(MARKER);
    slot
}

/// Returns the content of the `client.toml` in `slot`, or `None` if `slot` is empty.
pub fn read_slot(slot: &Slot) -> Option<&[u8]> {
    slot[MARKER.len()..].split(|&byte| byte == 0).next().filter(|content| !content.is_empty())
}

/// Fills every empty slot of `executable`. A universal binary for macOS has one per architecture.
pub fn embed_config(executable: &mut [u8], config: &ClientConfig) -> Result<(), EmbedError> {
    if let DirectoryLocation::Path(path) = &config.directory {
        return Err(EmbedError::LocalDirectory { path: path.clone() });
    }
    // A cache path belongs to the computer on which `config` was loaded.
    let content = ClientConfig { cache: None, ..config.clone() }.to_toml()?;
    if content.len() > MAX_CONTENT_BYTES {
        return Err(EmbedError::TooLarge { length: content.len() });
    }
    let offsets: Vec<_> = memchr::memmem::find_iter(executable, &build_empty_slot()).collect();
    for offset in &offsets {
        executable[offset + MARKER.len()..][..content.len()].copy_from_slice(content.as_bytes());
    }
    if offsets.is_empty() { Err(EmbedError::NoEmptySlot) } else { Ok(()) }
}
