//! What a draft needs from all published versions, without reading each of them for every edit.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result};
use qmix_client::files::write_public_file;
use qmix_protocol::CascadeId;
use serde::{Deserialize, Serialize};

use super::read_signed_directory;

#[derive(Serialize, Deserialize)]
pub(super) struct VersionSummary {
    /// The length and modification time of the version's file, which a restore or a fork changes.
    file_state: (u64, SystemTime),
    pub max_cascade_id: Option<CascadeId>,
    pub reply_cascade_ids: Vec<CascadeId>,
}

/// Returns the summary of each of `versions`, in their order. The file at `cache_path` is only a cache:
/// it may be missing, damaged or read-only.
pub(super) fn summarize_versions(
    cache_path: &Path,
    versions: impl Iterator<Item = (u64, PathBuf)>,
) -> Result<Vec<VersionSummary>> {
    let mut cached: BTreeMap<u64, VersionSummary> =
        serde_json::from_slice(&fs::read(cache_path).unwrap_or_default()).unwrap_or_default();
    let (mut summaries, mut has_changed) = (BTreeMap::new(), false);
    for (version, path) in versions {
        let file_state = (fs::metadata(&path).and_then(|item| Ok((item.len(), item.modified()?))))
            .with_context(|| format!("cannot read {}", path.display()))?;
        let summary = cached.remove(&version).filter(|summary| summary.file_state == file_state);
        has_changed |= summary.is_none();
        summaries.insert(version, summary.map_or_else(|| read_summary(&path, file_state), Ok)?);
    }
    if has_changed {
        drop(write_public_file(cache_path, &serde_json::to_vec(&summaries)?));
    }
    Ok(summaries.into_values().collect())
}

fn read_summary(path: &Path, file_state: (u64, SystemTime)) -> Result<VersionSummary> {
    let signed = read_signed_directory(path)?;
    let directory = signed.get_unverified();
    Ok(VersionSummary {
        file_state,
        max_cascade_id: directory.iter_cascade_ids().max(),
        reply_cascade_ids: directory.reply_cascades.iter().map(|item| item.id).collect(),
    })
}

#[cfg(test)]
mod tests {
    use qmix_protocol::directory::{Directory, EndedCascade, SignedDirectory};

    use super::*;

    #[test]
    fn cache_spares_only_the_reading_of_an_unchanged_file() {
        let root = tempfile::tempdir().unwrap();
        let (cache_path, path) = (root.path().join("cache"), root.path().join("1.bin"));
        let write_file = |id, modification_time| {
            let ended = EndedCascade { id: CascadeId(id), last_batch: None, ended_version: 1 };
            let directory = Directory { ended_cascades: vec![ended], ..Directory::default() };
            fs::write(&path, SignedDirectory::new(directory).encode()).unwrap();
            let file = fs::File::options().write(true).open(&path).unwrap();
            file.set_modified(modification_time).unwrap();
        };
        let read_max_id = || {
            let summaries = summarize_versions(&cache_path, [(1, path.clone())].into_iter());
            summaries.unwrap()[0].max_cascade_id.unwrap().0
        };
        write_file(5, SystemTime::now());
        assert_eq!(read_max_id(), 5);
        write_file(6, SystemTime::UNIX_EPOCH);
        assert_eq!(read_max_id(), 6);
        write_file(7, SystemTime::UNIX_EPOCH);
        assert_eq!(read_max_id(), 6);
        fs::write(&cache_path, "damaged").unwrap();
        assert_eq!(read_max_id(), 7);
    }
}
