//! Tells a newer format from a damaged version field, which has no checksum.

use std::path::Path;

use anyhow::{Result, ensure};

/// A higher value can only be damage.
const MAX_VERSION: u32 = 255;

/// Fails if a newer release wrote the file at `path`, whose version field has `stored_version`.
///
/// Each format version is twice the last, so no single flipped bit turns one into the next. That next
/// one is always refused. Any other value counts as damage if the rest of the file `has_current_layout`.
pub fn refuse_newer_format(
    path: &Path,
    stored_version: u32,
    current_version: u32,
    has_current_layout: bool,
) -> Result<()> {
    let is_newer = (current_version + 1..=MAX_VERSION).contains(&stored_version)
        && (stored_version == 2 * current_version || !has_current_layout);
    ensure!(
        !is_newer,
        "{} has format version {stored_version}; this program reads version {current_version}",
        path.display()
    );
    Ok(())
}
