//! Changes to the data directory of a relay that is not running.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use walkdir::WalkDir;

/// The offset and length of the marker with which each frame of a record log starts.
const MARKER_RANGE: std::ops::Range<usize> = 12..20;
/// The offset of the payload's length in a frame, after the marker and the checksum.
const LENGTH_OFFSET: usize = 40;

/// Succeeds if `directory` does not exist.
pub fn remove_directory(directory: &Path) -> Result<()> {
    if directory.exists() {
        fs::remove_dir_all(directory)
            .with_context(|| format!("cannot remove {}", directory.display()))?;
    }
    Ok(())
}

pub fn replace_directory(directory: &Path, replacement: &Path) -> Result<()> {
    remove_directory(directory)?;
    fs::rename(replacement, directory)
        .with_context(|| format!("cannot rename {}", replacement.display()))
}

/// A missing `source` gives an empty `destination`.
pub fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    fs::create_dir_all(destination)?;
    for entry in WalkDir::new(source).into_iter().flatten() {
        let target = destination.join(entry.path().strip_prefix(source)?);
        let result = match entry.file_type().is_dir() {
            true => fs::create_dir_all(target),
            false => fs::copy(entry.path(), target).map(drop),
        };
        result.with_context(|| format!("cannot copy {}", entry.path().display()))?;
    }
    Ok(())
}

/// Returns the total length of the files. Those that disappear during the scan count as 0.
pub fn measure_directory(directory: &Path) -> u64 {
    let entries = WalkDir::new(directory).into_iter().flatten();
    entries.filter_map(|entry| entry.metadata().ok()).map(|metadata| metadata.len()).sum()
}

/// Appends the first half of a frame to the record log, as a power loss during a write would.
pub fn tear_record_log(data_directory: &Path, cascade: u32) -> Result<()> {
    let path = data_directory.join(format!("cascade-{cascade}/records"));
    let context = || format!("cannot tear the record log {}", path.display());
    let mut log = fs::read(&path).with_context(context)?;
    let frame = find_last_frame(&log).with_context(context)?;
    log.truncate(frame.end);
    log.extend_from_within(frame.start..frame.start.midpoint(frame.end));
    fs::write(&path, log).with_context(context)
}

fn find_last_frame(log: &[u8]) -> Option<std::ops::Range<usize>> {
    let marker = log.get(MARKER_RANGE)?;
    let start = log.windows(marker.len()).rposition(|window| window == marker)?;
    let length_bytes = log.get(start + LENGTH_OFFSET..)?.first_chunk()?;
    let end =
        start + LENGTH_OFFSET + length_bytes.len() + u32::from_le_bytes(*length_bytes) as usize;
    (end <= log.len()).then_some(start..end)
}
