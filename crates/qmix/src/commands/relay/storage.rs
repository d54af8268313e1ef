//! The storage that an exit relay needs while newsrooms are absent.

use std::path::{self, Path};

use anyhow::{Context, Result};
use qmix_relay::RelayConfig;
use qmix_relay::storage::{LocalVolume, Volume};

use crate::commands::status::format_bytes;

const ABSENCE_DAYS: u64 = 30;
/// A quiet cascade has 17,280 batches a day, each with 2.4 MB of cover and proofs for 500 buckets.
/// With 4,000 newsrooms, nearly every bucket has an absent one.
const DAILY_BYTES: u64 = 42_000_000_000;
pub const EXIT_STORAGE_BYTES: u64 = ABSENCE_DAYS * DAILY_BYTES;

/// Returns where the tips of absent newsrooms are stored. `None` is S3.
pub fn find_storage_directory<'a>(
    config: &'a RelayConfig,
    data_directory: &'a Path,
) -> Result<Option<&'a Path>> {
    config.archive.as_ref().map_or(Ok(Some(data_directory)), |archive| archive.get_directory())
}

/// `directory` may not exist yet.
pub fn measure_free_bytes(directory: &Path) -> Result<u64> {
    (path::absolute(directory)?.ancestors())
        .find_map(|path| LocalVolume(path.into()).measure_free_bytes().ok())
        .with_context(|| format!("cannot measure the free space of {}", directory.display()))
}

/// Compares the need with the free space of `directory`. `None` is S3.
pub fn describe_storage(directory: Option<&Path>) -> Result<String> {
    let need = format!(
        "In an exit group, the relay needs up to {} to store {ABSENCE_DAYS} days for absent newsrooms.",
        format_bytes(EXIT_STORAGE_BYTES)
    );
    let Some(directory) = directory else { return Ok(need) };
    let free_bytes = measure_free_bytes(directory)?;
    Ok(format!("{need}\n{} {}", directory.display(), describe_free_space(free_bytes)))
}

fn describe_free_space(free_bytes: u64) -> String {
    match EXIT_STORAGE_BYTES.saturating_sub(free_bytes) {
        0 => format!("has {} free.", format_bytes(free_bytes)),
        missing_bytes => format!(
            "lacks {} of that, and may be full after {:.1} days. Add space, or an [archive] in S3.",
            format_bytes(missing_bytes),
            free_bytes as f64 / DAILY_BYTES as f64
        ),
    }
}

#[cfg(test)]
mod tests {
    use super::describe_free_space;

    #[test]
    fn small_disk_is_told_what_it_lacks() {
        assert!(
            describe_free_space(84_000_000_000)
                .starts_with("lacks 1176.0 GB of that, and may be full after 2.0 days")
        );
        assert_eq!(describe_free_space(3_000_000_000_000), "has 3000.0 GB free.");
    }
}
